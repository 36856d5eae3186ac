"""A fleet against the real admission, routing and shares of several shards, on a virtual clock.

Timers stand in for passes, commits and links. The run's limits are those of `scale` times as many phones
and shards, divided by `scale`.
"""

import asyncio
import collections
import dataclasses
import itertools
import math
from random import Random
from unittest import mock

from splittune.aggregator.fleet import Fleet
from splittune.config.training import TrainingSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import ShardLease
from splittune.phone.step.window import PipelineLoad, StepWindow
from splittune.protocol.aggregation import RunReport, ShardReport
from splittune.protocol.messages import JoinRequest
from splittune.shard.admission.capacity import FleetLimits
from splittune.shard.admission.queue import Outcome, Slot
from splittune.shard.admission.service import Admission
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.routing import Router
from splittune.simulation.link import LINK_PROFILES, MIXED_PROFILE_WEIGHTS
from splittune.training.progress import RunProgress
from splittune.training.round_plan import plan_rounds
from tests.commitlog.network import VirtualTimeLoop

STEP_TOKEN_COUNT = 1000
FRAME_BYTES = 6000
PACKAGE_BYTES = 650_000
FAILURE_DETECTION_SECONDS = 5.0


@dataclasses.dataclass(frozen=True, kw_only=True)
class FleetWorkload:
    """The defaults are a tenth of the run of docs/operating/capacity.md, at 25 steps a second on a shard."""

    scale: int = 10
    shard_count: int = 6
    phone_count: int = 4000
    active_phone_count: int = 500
    mean_batch_count: float = 8
    batch_count_sigma: float = 1.0
    max_batch_ratio: float = 20
    epoch_count: int = 2
    shard_step_seconds: float = 0.04
    speed_spread: float = 0.25
    """The largest relative difference of a shard's time from `shard_step_seconds`."""
    phone_step_seconds: float = 0.04
    commit_seconds: float = 0.15
    slow_start_time: float = 0.0
    slow_end_time: float = 0.0
    slow_commit_seconds: float = 1.5
    """Between the two times above."""
    killed_fraction: float = 0.1
    max_online_wait_seconds: float = math.inf
    loss_time: float = math.inf
    """When a third of the shards fail."""
    seed: int = 0


class ShardLostError(Exception):
    pass


class SimulatedShard:
    def __init__(self, shard_id, simulation):
        self.shard_id, self._simulation = shard_id, simulation
        self.is_lost = False
        workload = simulation.workload
        position = 2 * int(shard_id) / max(workload.shard_count - 1, 1) - 1
        self._step_seconds = workload.shard_step_seconds * (1 + workload.speed_spread * position)
        self.leases = ()
        self.router = Router(shard_id, 1, Random(f"{simulation.workload.seed} {shard_id}"))
        self._limits = simulation.compute_limits()
        self.admission = Admission(
            ShardResources(1, 65_536),
            1024,
            lambda: self._limits,
            0,
            queued_phone_limit=10_000 / workload.scale,
        )
        self._core = asyncio.Lock()

    async def renew_lease(self, fleet):
        admission, loop = self.admission, asyncio.get_running_loop()
        await asyncio.sleep(self._simulation.random.random())
        for sequence_number in itertools.count():
            if self.is_lost:
                return
            run = RunReport(
                load=admission.load,
                phone_count=admission.phone_count,
                demands=admission.measure_demands(),
                token_limit=self._limits.admitted_token_count,
                phone_limit=5000 // self._simulation.workload.scale,
                keyframe_bytes_per_second=1e9,
            )
            report = ShardReport(
                shard_id=self.shard_id, url=self.shard_id, sequence_number=sequence_number, runs={b"r": run}
            )
            fleet.expire_leases(loop.time())
            fleet.record_report(report, loop.time())
            shares = fleet.grant_shares(report)[b"r"]
            self.leases, self._limits = fleet.list_shards(b"r"), self._simulation.compute_limits()
            admission.apply_shares(shares, 0)
            admission.deferrals.record_counts(
                run.phone_count, shares.queued_phone_count, len(self.leases), loop.time()
            )
            await asyncio.sleep(1.0)

    async def run_pass(self, slot, step_fraction, *, is_gradient_pass):
        """A third of the time is coding, which needs the core but no worker."""
        seconds = step_fraction * self._step_seconds
        await self._use_core(seconds / 3)
        async with self.admission.use_worker(slot, is_gradient_pass=is_gradient_pass, kind=is_gradient_pass):
            await self._use_core(2 * seconds / 3)

    async def _use_core(self, seconds):
        async with self._core:
            await asyncio.sleep(seconds)
        if self.is_lost:
            raise ShardLostError
        self._simulation.busy_seconds[int(asyncio.get_running_loop().time())] += seconds


class SimulatedPhone:
    def __init__(self, index, simulation):
        workload = self._workload = simulation.workload
        self._simulation, self.phone_id = simulation, b"%d" % index
        random = self._random = Random(f"{workload.seed} {index}")
        sigma = workload.batch_count_sigma
        ratio = min(random.lognormvariate(-(sigma**2) / 2, sigma), workload.max_batch_ratio)
        self.batch_count = math.ceil(workload.mean_batch_count * ratio)
        self.step_count = self.batch_count * workload.epoch_count
        self.link = LINK_PROFILES[random.choices(*zip(*MIXED_PROFILE_WEIGHTS.items(), strict=True))[0]]
        self.saved_count = 0
        self.start_time = self.end_time = self.first_receipt_time = math.inf
        self._kill_index = random.randrange(3) if random.random() < workload.killed_fraction else math.inf
        self._shard = self._wait_time = None
        self._uplink, self._core = asyncio.Lock(), asyncio.Lock()

    async def run_session(self):
        """Return the seconds until the next session, or None."""
        loop, simulation = asyncio.get_running_loop(), self._simulation
        if self.start_time == math.inf:
            self.start_time = loop.time()
            await asyncio.sleep(1 + 8e-6 * PACKAGE_BYTES / self.link.downlink_megabits_per_second)
            simulation.reported_token_count += self.step_count * STEP_TOKEN_COUNT
        is_displaced = False
        while True:
            await self._join_run()
            try:
                return await self._run_steps(is_displaced)
            except ShardLostError:
                await asyncio.sleep(simulation.workload.loss_time + FAILURE_DETECTION_SECONDS - loop.time())
            except RefusalError as refusal:
                self._shard = simulation.shards[refusal.detail]
            is_displaced = True

    async def _join_run(self):
        shards = self._simulation.shards
        asked = self._random.choice([shard for shard in shards.values() if not shard.is_lost])
        request = JoinRequest(
            bytes(32),
            None,
            self.step_count * STEP_TOKEN_COUNT,
            preferred_shard_id=self._shard and self._shard.shard_id,
            unreachable_urls=tuple(key for key, shard in shards.items() if shard.is_lost),
        )
        addresses = asked.router.choose_shards(request, asked.leases, asyncio.get_running_loop().time())
        self._shard = shards[addresses[0].shard_id]
        await asyncio.sleep(5 * self.link.round_trip_seconds + self._workload.commit_seconds)

    async def _run_steps(self, is_displaced):
        loop, shard = asyncio.get_running_loop(), self._shard
        window, tasks, self._unencoded_count = StepWindow(min(self.batch_count, 8)), set(), 0
        changed, offered_count, due_time = asyncio.Event(), self.saved_count, 0.0
        try:
            while offered_count < self.step_count:
                tasks = {task for task in tasks if not task.done() or task.result()}
                load = PipelineLoad(
                    step_count=len(tasks), unencoded_step_count=self._unencoded_count, unsent_bytes=0
                )
                if not (count := min(window.count_startable_steps(load), self.step_count - offered_count)):
                    changed.clear()
                    await changed.wait()
                    continue
                if due_time - loop.time() > self._workload.max_online_wait_seconds:
                    return due_time - loop.time()
                await asyncio.sleep(due_time - loop.time())
                self._wait_time = self._wait_time or loop.time()
                await asyncio.sleep(self.link.round_trip_seconds / 2)
                slots, due_time = await self._request_slots(offered_count, count, bool(tasks), is_displaced)
                await asyncio.sleep(self.link.round_trip_seconds / 2)
                window.record_admission(self.link.round_trip_seconds)
                window.record_grants(len(slots), count)
                for slot in slots:
                    if offered_count >= self._kill_index:
                        self._kill_index, self._wait_time = math.inf, None
                        for other in slots[slots.index(slot) :]:
                            shard.admission.release_slot(other, Outcome.FAILED)
                        return None if self._random.random() < 0.2 else 0.0
                    self._unencoded_count += 1
                    tasks.add(loop.create_task(self._run_step(slot, offered_count, window, changed)))
                    offered_count += 1
                if slots:
                    self._simulation.waits.append((loop.time(), loop.time() - self._wait_time))
                    is_displaced, self._wait_time = False, None
        finally:
            await asyncio.gather(*tasks, return_exceptions=True)
        if self.saved_count < self.step_count:
            raise ShardLostError
        shard.admission.remove_phone(self.phone_id)
        self.end_time = loop.time()
        return None

    async def _request_slots(self, first_index, count, has_step_in_flight, is_displaced):
        """Return the admitted slots, and the end of the hint. Raises RefusalError if the phone must move."""
        shard, slots, loop = self._shard, [], asyncio.get_running_loop()
        admission, token_count = shard.admission, (self.step_count - first_index) * STEP_TOKEN_COUNT
        if shard.is_lost:
            raise ShardLostError
        if not (is_displaced or admission.has_vacancy(self.phone_id)):
            self._simulation.refusal_counts["deferred"] += 1
            return [], loop.time() + admission.defer_phone(token_count).retry_after_seconds
        if not is_displaced and admission.is_saturated:
            target = shard.router.choose_rebalancing_target(
                token_count, shard.leases, loop.time(), has_step_in_flight=has_step_in_flight
            )
            if target:
                admission.remove_phone(self.phone_id)
                self._simulation.refusal_counts["rebalanced"] += 1
                raise RefusalError(RefusalCode.REBALANCED, target.shard_id)
        for index in range(first_index, first_index + count):
            slot = Slot(
                phone_id=self.phone_id,
                token_count=STEP_TOKEN_COUNT,
                remaining_token_count=(self.step_count - index - 1) * STEP_TOKEN_COUNT,
                remaining_step_count=self.step_count - index - 1,
                sends_keyframes=False,
                is_displaced=is_displaced,
            )
            try:
                await admission.acquire_slot(slot, may_wait=not slots)
            except RefusalError as refusal:
                self._simulation.refusal_counts[refusal.code] += 1
                if refusal.code is RefusalCode.AHEAD_OF_RUN and not slots:
                    self._wait_time = None
                return slots, loop.time() + refusal.retry_after_seconds
            slots.append(slot)
        return slots, loop.time() + (slots[-1].next_step_delay_seconds or 0.0)

    async def _run_step(self, slot, index, window, changed):
        shard, simulation, loop = self._shard, self._simulation, asyncio.get_running_loop()
        outcome, is_first_visit = Outcome.FAILED, index < self.batch_count
        try:
            await self._compute_step_part()
            self._unencoded_count -= 1
            changed.set()
            await self._upload_frame()
            if is_first_visit:
                await shard.run_pass(slot, 0.4, is_gradient_pass=False)
                await asyncio.sleep(self.link.round_trip_seconds / 2)
                await self._compute_step_part()
                await self._upload_frame()
            await shard.run_pass(slot, 0.8, is_gradient_pass=True)
            workload = self._workload
            is_slow = workload.slow_start_time <= loop.time() < workload.slow_end_time
            commit_seconds = workload.slow_commit_seconds if is_slow else workload.commit_seconds
            await asyncio.sleep(commit_seconds * self._random.uniform(0.5, 1.5))
            outcome = Outcome.COMPLETED
            shard.admission.release_slot(slot, outcome)
            self.saved_count += 1
            simulation.receipts.append((loop.time(), self.phone_id))
            await asyncio.sleep(self.link.round_trip_seconds / 2)
            self.first_receipt_time = min(self.first_receipt_time, loop.time())
            window.record_step(self._workload.phone_step_seconds, FRAME_BYTES)
        finally:
            shard.admission.release_slot(slot, outcome)
            loop.call_soon(changed.set)

    async def _compute_step_part(self):
        async with self._core:
            await asyncio.sleep(self._workload.phone_step_seconds * 2 / 3)

    async def _upload_frame(self):
        async with self._uplink:
            await asyncio.sleep(8e-6 * FRAME_BYTES / self.link.uplink_megabits_per_second)
        await asyncio.sleep(self.link.round_trip_seconds / 2)


class FleetSimulation:
    def __init__(self, workload):
        self.workload, self.random = workload, Random(workload.seed)
        self.reported_token_count = 0
        self.receipts, self.waits = [], []
        """Times with the phone's ID, and times of grants with the seconds since their step was due."""
        self.busy_seconds, self.refusal_counts = collections.Counter(), collections.Counter()
        self.phones = [SimulatedPhone(index, self) for index in range(workload.phone_count)]
        token_count = workload.scale * STEP_TOKEN_COUNT * sum(phone.step_count for phone in self.phones)
        self._settings = TrainingSettings(epochs=workload.epoch_count, planned_token_count=token_count)
        loop = VirtualTimeLoop()
        with (
            mock.patch("time.monotonic", loop.time),
            mock.patch("random.Random", lambda: Random(self.random.random())),
            asyncio.Runner(loop_factory=lambda: loop) as runner,
        ):
            runner.run(self._run_fleet())

    @property
    def duration_seconds(self):
        return self.receipts[-1][0]

    def compute_limits(self):
        scale = self.workload.scale
        progress = RunProgress(
            reported_token_count=scale * self.reported_token_count,
            acknowledged_token_count=scale * STEP_TOKEN_COUNT * len(self.receipts),
        )
        plan = plan_rounds(self._settings, progress)
        return FleetLimits(
            plan.max_admitted_token_count // scale, plan.max_computing_token_count // scale, 1e9
        )

    def compute_busy_fraction(self, start_time, end_time):
        """Of the shards that run at `start_time`."""
        shard_count = self.workload.shard_count
        shard_count -= shard_count // 3 * (start_time >= self.workload.loss_time)
        seconds = range(int(start_time), int(end_time))
        return sum(self.busy_seconds[second] for second in seconds) / len(seconds) / shard_count

    async def _run_fleet(self):
        workload, fleet = self.workload, Fleet(5.0, 0.0)
        self.shards = {key: SimulatedShard(key, self) for key in map(str, range(workload.shard_count))}
        tasks = [asyncio.create_task(self._lose_shards())]
        for shard in self.shards.values():
            fleet.add_shard(ShardLease(shard_id=shard.shard_id, url=shard.shard_id, load=0), 1)
            tasks += map(asyncio.create_task, (shard.renew_lease(fleet), shard.admission.run()))
        sessions = asyncio.Semaphore(workload.active_phone_count)

        async def run_phone(phone, start_delay_seconds):
            delay_seconds = 0.0
            while delay_seconds is not None:
                await asyncio.sleep(delay_seconds)
                async with sessions:
                    await asyncio.sleep(start_delay_seconds)
                    delay_seconds, start_delay_seconds = await phone.run_session(), 0.0

        await asyncio.gather(
            *(
                run_phone(phone, 1 + 10 * self.random.random() if index < workload.active_phone_count else 0)
                for index, phone in enumerate(self.phones)
            )
        )

    async def _lose_shards(self):
        if math.isfinite(self.workload.loss_time):
            await asyncio.sleep(self.workload.loss_time)
            for shard in list(self.shards.values())[: self.workload.shard_count // 3]:
                shard.is_lost = True
