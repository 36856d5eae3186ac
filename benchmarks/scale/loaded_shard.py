"""A shard whose gradient passes are timers. Everything after a pass is the product's own commit path."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np

from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT, TrainingSettings
from splittune.errors import RefusalError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.records import PhoneUpdate, ShardUpdate, Stream
from splittune.protocol.aggregation import RunReport, Shares
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.run.credentials import Signer
from splittune.shard.admission.queue import Slot
from splittune.shard.admission.workers import Job, RunWork, WorkerScheduler
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.api.traffic_meter import TrafficMeter
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.drain import DrainState
from splittune.shard.lease import LeaseHolder
from splittune.shard.run_gate import RunGate
from splittune.shard.run_tracker import RunTracker
from splittune.shard.step.group_commit import GroupCommitter
from splittune.shard.store_client import StoreClient
from splittune.training.traffic_plan import plan_traffic
from splittune.training.update_weight import weigh_update

CLIP_NORM = 1e6
"""No synthetic update reaches it."""
PHONES_PER_SHARD = 32
STARTS_PER_SECOND = 25
GRADIENT_COUNT = 5
POLL_SECONDS = 0.01
OPEN_LOOP_POLL_SECONDS = 0.04
RETRY_SECONDS = 0.1
AVERAGED_SECONDS = 0.5
MAX_OUTAGE_SECONDS = 30.0

Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class Load:
    store: StoreSettings
    run_id: bytes
    training: TrainingSettings
    shapes: dict[Stream, list[tuple[int, int]]]
    shard_count: int
    steps_per_second: float
    """The rate of one shard in an open loop."""
    pass_seconds: float | None
    """Set in a closed loop."""
    worker_count: int
    steps_per_phone_update: int = 4
    rejoining_phone_count: int = 0
    """Of each shard. After an outage, each repeats its `join` every second until a commit succeeds."""
    check_ins_per_second: float = 0.0
    """Of each shard. A check-in is the ledger's part of a `join` with a new plan."""
    warm_up_seconds: float
    duration_seconds: float

    @property
    def access(self) -> RunAccess:
        return RunAccess(self.store, self.run_id, manifest=b"", signing_key=self.run_id)

    def count_values(self, stream: Stream) -> int:
        return sum(map(math.prod, self.shapes[stream]))


@dataclass
class ShardTimes:
    """Times on the shard's monotonic clock."""

    pass_end_times: dict[tuple[bytes, int], float] = field(default_factory=dict)
    acknowledgement_seconds: list[float] = field(default_factory=list)
    """From the end of a pass to its receipt, for the receipts within the measured period."""
    receipt_times: list[float] = field(default_factory=list)
    """Of those receipts. All processes of a machine have the same monotonic clock."""
    adoption_times: list[float] = field(default_factory=list)
    """For each shard version, when the shard first held it or a later one."""
    check_in_seconds: list[float] = field(default_factory=list)
    """Until the ledger has the plan. Infinite after a refusal."""
    counters: dict[str, float] = field(default_factory=dict)


@functools.cache
def create_gradients(value_count: int) -> np.ndarray:
    return np.random.default_rng(0).standard_normal((GRADIENT_COUNT, value_count), np.float32)


def retry_until_available(call: Callable[..., Result], *arguments: Any) -> Result:
    """Connections time out while hundreds of shards start, and during a failover."""
    deadline = time.monotonic() + MAX_OUTAGE_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(StoreUnavailableError):
            return call(*arguments)
        time.sleep(RETRY_SECONDS)
    return call(*arguments)


class LoadedShard:
    def __init__(self, load: Load, shard_index: int) -> None:
        self._load = load
        self._times = ShardTimes()
        self._random_generator = np.random.default_rng(shard_index)
        self._phone_ids = [
            (shard_index * PHONES_PER_SHARD + index).to_bytes(16) for index in range(PHONES_PER_SHARD)
        ]
        shard_id, drain = str(shard_index), DrainState()
        self._mean_computing_token_count = 0.0
        self._lease = LeaseHolder(shard_id, "", drain, {load.run_id: self})
        self._leader = leader = load.access.create_leader_client(Watermark())
        self._client = AggregatorClient(leader.transport, leader.timeout_seconds, rounds_weights=True)
        store = StoreClient(leader)
        self._deployment = DeploymentTracker(shard_id, store, self._client)
        self._tracker = RunTracker(self._deployment, load.run_id)
        self._store = self._tracker.store
        self._committer = GroupCommitter(
            lambda: self._tracker.constants, shard_id, self._client.commit_submission, leader.timeout_seconds
        )
        value_counts = sum(map(load.count_values, Stream)), load.count_values(Stream.PHONE)
        hidden_size = load.shapes[Stream.PHONE][0][1]
        planner = functools.partial(plan_traffic, RunSettings(), *value_counts, hidden_size)
        self._gate = RunGate(load.training, planner, self._tracker, drain, Signer(b"", load.run_id))
        self._traffic = TrafficMeter(self._store)
        self._workers = WorkerScheduler(load.worker_count)
        self._work = RunWork()
        self._has_capacity = asyncio.Event()
        self._start_time = self._end_time = math.inf

    async def commit_steps(self) -> ShardTimes:
        await asyncio.sleep(self._random_generator.uniform(0, self._load.shard_count / STARTS_PER_SECOND))
        async with asyncio.TaskGroup() as group:
            coroutines = (
                self._deployment.hold_lease(self._lease.build_report, self._lease.apply_renewal),
                self._tracker.follow_run(),
                self._committer.run(),
            )
            background_tasks = list(map(group.create_task, coroutines))
            while not self._tracker.has_view:
                await asyncio.sleep(RETRY_SECONDS)
            for phone_id in self._phone_ids:
                await self._enrol_phone(phone_id)
            while self._tracker.view.progress.phone_count < PHONES_PER_SHARD * self._load.shard_count:
                await asyncio.sleep(RETRY_SECONDS)
            background_tasks.append(group.create_task(self._sample_state()))
            if self._load.check_ins_per_second:
                background_tasks += map(
                    group.create_task, (self._start_check_ins(), self._traffic.save_periodically())
                )
            background_tasks += (
                group.create_task(self._rejoin_after_outages(phone_id))
                for phone_id in itertools.islice(
                    itertools.cycle(self._phone_ids), self._load.rejoining_phone_count
                )
            )
            self._start_time = time.monotonic() + self._load.warm_up_seconds
            self._end_time = self._start_time + self._load.duration_seconds
            await self._start_steps()
            for task in background_tasks:
                task.cancel()
        await self._lease.release_lease(self._leader)
        await self._leader.close()
        self._times.counters = self._committer.collect_metrics() | self._client.counters
        return self._times

    async def _enrol_phone(self, phone_id: bytes) -> None:
        """Like a phone, retry after a refusal that has a hint."""
        while True:
            try:
                await self._store.call_ledger(Ledger.enrol_phone, phone_id, False, 2**31)
                return
            except RefusalError as refusal:
                if not refusal.retry_after_seconds:
                    raise
                await asyncio.sleep(refusal.retry_after_seconds)

    async def _rejoin_after_outages(self, phone_id: bytes) -> None:
        needs_join = False
        while True:
            await asyncio.sleep(self._random_generator.uniform(0.5, 1.0))
            needs_join |= not self._tracker.is_current or self._committer.is_failing
            if needs_join and self._tracker.is_current:
                with contextlib.suppress(RefusalError):
                    await self._store.call_ledger(Ledger.resume_phone, phone_id, 2**31, {}, 2**31, 1)
                    needs_join = False

    async def _start_check_ins(self) -> None:
        arrival_time = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for index in itertools.count():
                arrival_time += self._random_generator.exponential(1 / self._load.check_ins_per_second)
                await asyncio.sleep(arrival_time - time.monotonic())
                group.create_task(self._check_in_phone(index))

    async def _check_in_phone(self, index: int) -> None:
        phone_id, start_time = self._phone_ids[index % PHONES_PER_SHARD], time.monotonic()
        self._traffic.add_bytes(phone_id, 1, 1)
        try:
            await self._store.call_ledger(Ledger.resume_phone, phone_id, 2**31 + index, {}, 2**31, 1)
            self._times.check_in_seconds.append(time.monotonic() - start_time)
        except RefusalError:
            self._times.check_in_seconds.append(math.inf)

    def build_report(self) -> RunReport:
        return RunReport(computing_token_count=round(self._mean_computing_token_count))

    def apply_shares(self, shares: Shares, report: RunReport) -> None:
        """The load follows its own limits."""

    def expire_attempts(self) -> None:
        """Its updates name no lease."""

    async def _start_steps(self) -> None:
        step_indices = itertools.count()
        steps: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            async for job, pass_end_time in (
                self._start_passes() if self._load.pass_seconds else self._draw_arrivals()
            ):
                if not steps:
                    phone_id = self._phone_ids[self._random_generator.zipf(1.5) % PHONES_PER_SHARD]
                index = next(step_indices)
                steps[index] = group.create_task(self._commit_step(phone_id, index, job, pass_end_time))
                if len(steps) == self._load.steps_per_phone_update:
                    group.create_task(self._commit_phone_update(phone_id, steps))
                    steps = {}

    async def _draw_arrivals(self) -> AsyncIterator[tuple[Job | None, float]]:
        """The arrivals do not wait for acknowledgements, so a slow store cannot hide behind a lower load."""
        pass_end_time = time.monotonic()
        while pass_end_time < self._end_time:
            pass_end_time += self._random_generator.exponential(1 / self._load.steps_per_second)
            await asyncio.sleep(pass_end_time - time.monotonic())
            yield None, pass_end_time

    async def _start_passes(self) -> AsyncIterator[tuple[Job | None, float]]:
        """Start a pass whenever the workers, the limit on computing tokens and the backlog allow one."""
        pass_seconds = self._load.pass_seconds or 0.0
        # The passes of a real fleet are not in phase, so the first ones start at random times.
        share = (self._load.training.computing_token_count or 0) / self._load.shard_count
        self._work.max_gradient_token_count = share
        pass_count = min(max(round(share / NOMINAL_STEP_TOKEN_COUNT), 1), self._load.worker_count)
        first_times = sorted(time.monotonic() + self._random_generator.uniform(0, pass_seconds, pass_count))
        while time.monotonic() < self._end_time:
            if first_times:
                await asyncio.sleep(first_times.pop(0) - time.monotonic())
            slot = Slot(
                phone_id=b"",
                token_count=NOMINAL_STEP_TOKEN_COUNT,
                remaining_token_count=0,
                sends_keyframes=False,
            )
            job = Job(self._work, slot, is_gradient_pass=True)
            self._workers.add_job(job)
            await self._wait_for_open_run()
            while not self._workers.start_jobs():
                self._has_capacity.clear()
                await self._has_capacity.wait()
            yield job, time.monotonic() + pass_seconds

    async def _wait_for_open_run(self) -> None:
        while True:
            with contextlib.suppress(RefusalError):
                return self._gate.require_open_run()
            assert self._tracker.halt_reason is None
            await asyncio.sleep(RETRY_SECONDS)

    async def _commit_step(
        self, phone_id: bytes, step_index: int, job: Job | None, pass_end_time: float
    ) -> None:
        update = ShardUpdate(
            phone_id=phone_id,
            attempt_id=secrets.token_bytes(8),
            step_index=step_index,
            batch_id=secrets.token_bytes(16),
            epoch_index=0,
            sample_count=80,
            token_count=NOMINAL_STEP_TOKEN_COUNT,
            loss_sum=3000.0,
            version_number=self._tracker.shard_version.number,
            gradient=create_gradients(self._load.count_values(Stream.SHARD))[step_index % GRADIENT_COUNT],
        )
        if job:
            await asyncio.sleep(pass_end_time - time.monotonic())
            self._workers.remove_job(job)
            self._has_capacity.set()
        await self._save_update(update, self._committer.commit_shard_update)
        if job:
            self._work.release_slot(job.slot)
            self._has_capacity.set()
        self._times.pass_end_times[phone_id, step_index] = pass_end_time
        if self._start_time <= time.monotonic() < self._end_time:
            self._times.receipt_times.append(time.monotonic())
            self._times.acknowledgement_seconds.append(time.monotonic() - pass_end_time)

    async def _commit_phone_update(self, phone_id: bytes, steps: dict[int, asyncio.Task[None]]) -> None:
        await asyncio.gather(*steps.values())
        update = PhoneUpdate(
            phone_id=phone_id,
            attempt_id=secrets.token_bytes(8),
            step_indices=tuple(steps),
            token_count=len(steps) * NOMINAL_STEP_TOKEN_COUNT,
            version_number=self._tracker.phone_version.number,
            gradient=create_gradients(self._load.count_values(Stream.PHONE))[min(steps) % GRADIENT_COUNT],
        )
        await self._save_update(update, self._committer.commit_phone_update)

    async def _save_update(
        self, update: ShardUpdate | PhoneUpdate, commit: Callable[[Any], Awaitable[object]]
    ) -> None:
        """Weigh and commit the update. Like a phone, retry it after a refusal that has a hint."""
        arguments = (update.gradient, update.token_count, update.token_count, CLIP_NORM)
        _, weight, _ = await asyncio.to_thread(weigh_update, *arguments)
        while True:
            try:
                await commit(dataclasses.replace(update, weight=weight))
                return
            except RefusalError as refusal:
                if not refusal.retry_after_seconds:
                    raise
                await asyncio.sleep(refusal.retry_after_seconds)

    async def _sample_state(self) -> None:
        """Record new versions, and report the mean computing tokens, which determine the rounds' size."""
        times = self._times.adoption_times
        pass_seconds = self._load.pass_seconds
        interval_seconds = max(POLL_SECONDS, pass_seconds / 20) if pass_seconds else OPEN_LOOP_POLL_SECONDS
        weight = -math.expm1(-interval_seconds / AVERAGED_SECONDS)
        while True:
            times += [time.monotonic()] * (self._tracker.shard_version.number + 1 - len(times))
            difference = self._work.gradient_token_count - self._mean_computing_token_count
            self._mean_computing_token_count += weight * difference
            await asyncio.sleep(interval_seconds)
