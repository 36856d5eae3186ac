"""Connects a run's admission queue to the shard's event loop and resources, and measures its load."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Hashable
from typing import NoReturn

from splittune.errors import RefusalCode, RefusalError
from splittune.protocol.aggregation import NO_SHARES, Demand, Shares
from splittune.shard.admission.capacity import FleetLimits, RunUsage, ShardLimits, compute_capacity
from splittune.shard.admission.deferral import Deferrals
from splittune.shard.admission.keyframe_budget import KeyframeBudget
from splittune.shard.admission.queue import AdmissionQueue, Outcome, Slot
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.admission.workers import Job, Pass, RunWork

TICK_SECONDS = 0.05
TIME_CONSTANT_JOB_COUNT = 2
"""Loads are averaged over this many job durations, so capacity grows about as fast as workers take steps."""
MIN_TIME_CONSTANT_SECONDS = 0.25
RETURN_INTERVAL_FRACTION = 0.7
"""Of a phone's time on the shard. An early return costs a check-in, and a late one leaves the shard idle."""
SPARE_KEYFRAME_SECONDS = 1.0
"""A lost shard's share of keyframe bytes counts as sent, so without a shortage it asks for only this much."""


class Admission:
    def __init__(
        self,
        resources: ShardResources,
        batch_token_count: int,
        get_fleet_limits: Callable[[], FleetLimits],
        initial_keyframe_bytes_per_token: float,
        *,
        paces_phones: bool = True,
        queued_phone_limit: float = math.inf,
    ) -> None:
        self.deferrals = Deferrals(queued_phone_limit, random.Random())
        self.mean_admitted_token_count = 0.0
        self.mean_gradient_token_count = 0.0
        self._peak_phone_count = 0
        self._mean_remote_token_count = 0.0
        self._resources = resources
        self._limits = ShardLimits(
            resources.computing_batch_count, resources.max_admitted_token_count, batch_token_count
        )
        self._get_fleet_limits = get_fleet_limits
        self._shares = NO_SHARES
        self._max_step_token_count = 0
        self._capacity = compute_capacity(self._limits, get_fleet_limits(), NO_SHARES, 0.0)
        self._keyframes = KeyframeBudget(initial_keyframe_bytes_per_token)
        self._keyframes.max_total_bytes = 0
        self._queue = AdmissionQueue(self._capacity, self._keyframes, paces_phones=paces_phones)
        self._work = RunWork(max_pass_token_count=resources.pass_batch_count * batch_token_count)
        self._suspended_slots: set[Slot] = set()
        self._waiters: dict[Slot, asyncio.Future[None]] = {}

    @property
    def admitted_token_count(self) -> int:
        return self._queue.admitted_token_count

    @property
    def load(self) -> float:
        """The queued phones' remaining tokens per worker."""
        return self._queue.remaining_token_count / self._limits.worker_count

    @property
    def phone_count(self) -> int:
        return self._queue.phone_count

    @property
    def is_saturated(self) -> bool:
        return self._resources.is_saturated

    @property
    def is_full(self) -> bool:
        return self.phone_count >= self.deferrals.max_phone_count

    def sample_phone_counts(self) -> tuple[int, int]:
        """Return the queued phones of all shards, and the highest count that this method has returned."""
        # The leader's sum lags by a lease renewal.
        phone_count = max(self._shares.queued_phone_count, self.phone_count)
        self._peak_phone_count = max(self._peak_phone_count, phone_count)
        return phone_count, self._peak_phone_count

    def has_vacancy(self, phone_id: bytes) -> bool:
        return not self.is_full or self._queue.has_phone(phone_id)

    def defer_phone(self, remaining_token_count: int) -> RefusalError:
        phone_seconds = RETURN_INTERVAL_FRACTION * self._queue.estimate_phone_seconds(remaining_token_count)
        hint_seconds = self.deferrals.draw_hint(phone_seconds, time.monotonic())
        return RefusalError(RefusalCode.TOO_MANY_PHONES, retry_after_seconds=hint_seconds)

    async def acquire_slot(self, slot: Slot, *, may_wait: bool) -> None:
        """Return once `slot` is admitted, or raise `RefusalError`. A check-in waits behind no other step."""
        if self._queue.waiting_count and not (slot.is_displaced or self._queue.has_phone(slot.phone_id)):
            may_wait = False
        self._max_step_token_count = max(self._max_step_token_count, slot.token_count)
        if self._queue.request_slot(slot, may_wait=may_wait, now=time.monotonic()):
            return
        self._waiters[slot] = asyncio.Future()
        try:
            await self._waiters[slot]
        except asyncio.CancelledError:
            self.release_slot(slot, Outcome.FAILED)
            raise
        finally:
            del self._waiters[slot]

    def release_slot(self, slot: Slot, outcome: Outcome) -> None:
        """Idempotent."""
        self._suspended_slots.discard(slot)
        self._work.release_slot(slot)
        self._resources.start_jobs()
        for admitted in self._queue.release_slot(slot, outcome, time.monotonic()):
            self._wake_waiter(admitted, None)

    def suspend_slot(self, slot: Slot) -> bool:
        """Give a slow phone's share to other steps. Its own step keeps only its memory, until `release_slot`.

        Return False, and change nothing, if such steps would hold over half of the run's memory.
        """
        if self._suspended_token_count + slot.token_count > self._capacity.memory_token_count / 2:
            return False
        self.release_slot(slot, Outcome.EXPIRED)
        self._suspended_slots.add(slot)
        return True

    @property
    def _suspended_token_count(self) -> int:
        return sum(slot.token_count for slot in self._suspended_slots)

    def use_worker(
        self, slot: Slot, *, is_gradient_pass: bool, kind: Hashable = None
    ) -> contextlib.AbstractAsyncContextManager[Pass]:
        """Wait for a worker, and hold it for one pass."""
        return self._resources.use_worker(Job(self._work, slot, is_gradient_pass, kind))

    def record_keyframe_bytes(self, slot: Slot, byte_count: int) -> None:
        self._keyframes.record_bytes(slot, byte_count)

    def release_unused_keyframe_bytes(self, slot: Slot) -> None:
        self._keyframes.release_unused_bytes(slot)

    @property
    def keyframe_total_bytes(self) -> int:
        return self._keyframes.recorded_bytes

    def measure_demands(self) -> tuple[Demand, Demand, Demand]:
        """Return the demands for tokens, phones and keyframe bytes. An idle shard needs no whole step."""
        queue, keyframes, shares = self._queue, self._keyframes, self._shares
        slots = queue.list_slots()
        has_work = bool(slots) or self.load > 0
        sends_keyframes = any(slot.may_send_keyframes and slot.admitted_at == math.inf for slot in slots)
        unspent_bytes = int(keyframes.max_total_bytes) - keyframes.recorded_bytes
        spare_bytes = keyframes.step_bytes + int(
            SPARE_KEYFRAME_SECONDS * self._capacity.keyframe_bytes_per_second
        )
        max_bytes = (
            None if queue.lacks_keyframe_bytes(time.monotonic()) else keyframes.reserved_bytes + spare_bytes
        )
        token_count = max(shares.token_count, queue.admitted_token_count)
        return (
            Demand(token_count, has_work * self._max_step_token_count, bool(slots)),
            Demand(max(shares.phone_count, queue.active_phone_count), int(has_work), bool(slots)),
            Demand(
                max(unspent_bytes, keyframes.reserved_bytes),
                has_work * keyframes.step_bytes,
                sends_keyframes,
                max_bytes,
            ),
        )

    def apply_shares(self, shares: Shares, keyframe_total_bytes: int) -> None:
        """`keyframe_total_bytes` is the value in the report that `shares` answers."""
        self._shares = shares
        self._keyframes.max_total_bytes = keyframe_total_bytes + shares.keyframe_bytes
        self._poll_slots()

    def remove_phone(self, phone_id: bytes) -> None:
        self._queue.remove_phone(phone_id, time.monotonic())

    def collect_metrics(self) -> dict[str, float]:
        return {
            "active_phones": self._queue.active_phone_count,
            "queued_phones": self._queue.phone_count,
            "in_flight_tokens": self._queue.admitted_token_count,
            "suspended_tokens": self._suspended_token_count,
            "gradient_tokens": self._work.gradient_token_count,
            "waiting_steps": self._queue.waiting_count,
            "worker_pending_tokens": self._work.local_token_count,
            "unreserved_keyframe_bytes_total": self._keyframes.unreserved_bytes,
        }

    async def run(self) -> NoReturn:
        """Update the capacity, and admit or refuse waiting slots."""
        try:
            while True:
                start_time = time.monotonic()
                await asyncio.sleep(TICK_SECONDS)
                self._update_means(time.monotonic() - start_time)
                self._poll_slots()
        finally:
            self._resources.usages.pop(self._work, None)

    def _poll_slots(self) -> None:
        other_runs = [usage for work, usage in self._resources.usages.items() if work is not self._work]
        self._capacity = compute_capacity(
            self._limits,
            self._get_fleet_limits(),
            self._shares,
            self._mean_remote_token_count,
            other_runs,
            self._suspended_token_count,
        )
        for slot, refusal in self._queue.poll_slots(self._capacity, time.monotonic()):
            self._wake_waiter(slot, refusal)
        self._work.max_gradient_token_count = self._capacity.gradient_token_count
        self._resources.start_jobs()

    def _update_means(self, elapsed_seconds: float) -> None:
        time_constant = max(
            TIME_CONSTANT_JOB_COUNT * self._resources.mean_job_seconds, MIN_TIME_CONSTANT_SECONDS
        )
        weight = -math.expm1(-elapsed_seconds / time_constant)
        admitted_token_count = self._queue.admitted_token_count
        gradient_token_count = self._work.gradient_token_count
        remote_token_count = max(admitted_token_count - self._work.local_token_count, 0)
        self.mean_admitted_token_count += weight * (admitted_token_count - self.mean_admitted_token_count)
        self.mean_gradient_token_count += weight * (gradient_token_count - self.mean_gradient_token_count)
        self._mean_remote_token_count += weight * (remote_token_count - self._mean_remote_token_count)
        if self._queue.list_slots() or self._suspended_slots:
            local_token_count = self.mean_admitted_token_count - self._mean_remote_token_count
            held_token_count = self.mean_admitted_token_count + self._suspended_token_count
            self._resources.usages[self._work] = RunUsage(held_token_count, local_token_count)
        else:
            self._resources.usages.pop(self._work, None)

    def _wake_waiter(self, slot: Slot, refusal: RefusalError | None) -> None:
        waiter = self._waiters[slot]
        if waiter.cancelled():
            return
        if refusal is None:
            waiter.set_result(None)
        else:
            waiter.set_exception(refusal)
