"""Discrete-event simulation of a fleet against one shard's admission queue."""

import bisect
import collections
import dataclasses
import heapq
import itertools
import math
from random import Random

from splittune.aggregator.fleet import Fleet
from splittune.errors import RefusalError
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import Demand, RunReport, ShardReport
from splittune.shard.admission.capacity import Capacity
from splittune.shard.admission.keyframe_budget import KeyframeBudget
from splittune.shard.admission.queue import AdmissionQueue, Outcome, Slot

FAILOVER_TIME = 100.0


class EventLoop:
    """Runs generators. A generator yields seconds to sleep, or None to block until it is resumed."""

    def __init__(self):
        self.now = 0.0
        self.current_process = None
        self._events = []
        self._sequence = itertools.count()

    def resume(self, process, delay_seconds=0.0, value=None):
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._sequence), process, value))

    def run(self):
        while self._events:
            self.now, _, process, value = heapq.heappop(self._events)
            self.current_process = process
            assert self.now < 100_000, "the simulation does not terminate"
            try:
                delay_seconds = process.send(value)
            except StopIteration:
                continue
            if delay_seconds is not None:
                self.resume(process, delay_seconds)


@dataclasses.dataclass(frozen=True, kw_only=True)
class Workload:
    capacity_step_count: int = 32
    load_factor: float = 10
    steps_per_phone: int = 20
    slow_fraction: float = 0.2
    fast_link_seconds: float = 0.6
    slow_link_seconds: float = 6.0
    shard_seconds: float = 0.03
    outage: tuple[float, float] = (0.0, 0.0)
    moved_phone_count: int = 0
    """Phones of a lost shard, which arrive at `FAILOVER_TIME`."""
    step_counts: tuple[int, ...] = ()
    """Of each phone. Replaces `load_factor` and `steps_per_phone`."""
    online_phone_count: float = math.inf
    """A phone that is finished, or whose hint exceeds `max_online_wait_seconds`, is replaced by another."""
    max_online_wait_seconds: float = math.inf
    active_phone_limit: int = 10_000
    keyframe_bytes_per_second: float | None = None
    """If set, every step sends keyframes of 400 to 450 bytes per token."""
    seed: int = 0


def create_capacity(token_count, **overrides):
    values = {
        "phone_token_count": math.inf,
        "large_phone_token_count": overrides.get("phone_token_count", math.inf),
        "gradient_token_count": math.inf,
        "active_phone_count": 100_000,
        "keyframe_bytes_per_second": 1e9,
    }
    return Capacity(admitted_token_count=token_count, **values | overrides)


class UnboundedQueue:
    """The peak: every step waits on the shard without limit, so capacity is never idle."""

    def __init__(self, capacity, keyframes):
        self.admitted_token_count = 0
        self._max_token_count = capacity.admitted_token_count
        self._waiting = collections.deque()

    @property
    def waiting_count(self):
        return len(self._waiting)

    def request_slot(self, slot, *, may_wait, now):
        self._waiting.append(slot)
        return slot in self._admit_slots()

    def release_slot(self, slot, outcome, now):
        self.admitted_token_count -= slot.token_count
        return self._admit_slots()

    def poll_slots(self, capacity, now):
        return []

    def remove_phone(self, phone_id, now):
        pass

    def _admit_slots(self):
        admitted = []
        while (
            self._waiting
            and self.admitted_token_count + self._waiting[0].token_count <= self._max_token_count
        ):
            admitted.append(self._waiting.popleft())
            self.admitted_token_count += admitted[-1].token_count
        return admitted


Completion = collections.namedtuple("Completion", "time token_count phone_index")


class AdmissionSimulation:
    """All phones start in one second. A step holds its tokens for its link time and its shard time."""

    def __init__(self, workload, create_queue=AdmissionQueue):
        self.workload = workload
        self._capacity = create_capacity(
            workload.capacity_step_count * 1024,
            active_phone_count=workload.active_phone_limit,
            keyframe_bytes_per_second=workload.keyframe_bytes_per_second or 1e9,
        )
        self._keyframes = KeyframeBudget(6144)
        self._keyframes.max_total_bytes = 0
        self.queue = create_queue(self._capacity, self._keyframes)
        initial_count = round(workload.load_factor * workload.capacity_step_count)
        step_counts = workload.step_counts or (workload.steps_per_phone,) * initial_count
        self._initial_phone_count = len(step_counts)
        step_counts += (workload.steps_per_phone,) * workload.moved_phone_count
        self.phone_count = len(step_counts)
        self.finished_count = self.max_waiting_count = self.max_admitted_token_count = self.session_count = 0
        self.completions = []
        self.refusals = []
        self.latencies = []
        self.failover_latencies = []
        self.keyframe_records = []
        self.refusals_by_step = collections.Counter()
        self.active_counts = []
        self.max_active_count = self._active_count = 0
        """Of phones between a grant and the end of its step, counted without the queue."""
        self._online_count = 0
        self._offline_processes = collections.deque()
        self._loop = EventLoop()
        self._shard_free_at = 0.0
        self._processes = list(itertools.starmap(self._run_phone, enumerate(step_counts)))
        random = Random(workload.seed)
        for phone_index, process in enumerate(self._processes):
            start_time = FAILOVER_TIME if phone_index >= self._initial_phone_count else 0.0
            self._loop.resume(process, start_time + random.random())
        self._loop.resume(self._run_poller())
        self._loop.run()

    def compute_goodput(self):
        return self.count_tokens(0, math.inf) / self.completions[-1].time

    def count_tokens(self, start, end):
        return sum(step.token_count for step in self.completions if start <= step.time < end)

    def count_effective_phones(self, part_count=10):
        """Return, for each part of the run, the number of equal phones that would be as diverse."""
        size = len(self.completions) / part_count
        counts = []
        for index in range(part_count):
            steps = self.completions[round(index * size) : round((index + 1) * size)]
            step_counts = collections.Counter(step.phone_index for step in steps).values()
            counts.append(len(steps) ** 2 / sum(count**2 for count in step_counts))
        return counts

    def compute_max_window_bytes(self, window_seconds=10.0):
        times = [time for time, _ in self.keyframe_records]
        totals = [0, *itertools.accumulate(byte_count for _, byte_count in self.keyframe_records)]
        return max(
            totals[bisect.bisect_right(times, time + window_seconds)] - totals[index]
            for index, time in enumerate(times)
        )

    def compute_keyframe_rate(self, fraction=0.9):
        records = self.keyframe_records[: round(fraction * len(self.keyframe_records))]
        return sum(byte_count for _, byte_count in records) / records[-1][0]

    def _run_poller(self):
        """It also renews the shard's lease at a leader, for the grant of keyframe bytes."""
        fleet, keyframes = Fleet(math.inf, 0.0), self._keyframes
        lease = ShardLease(shard_id="a", url="", load=1)
        fleet.add_shard(lease, 1)
        sequence_numbers = itertools.count()
        while self.finished_count < self.phone_count:
            held_bytes = max(keyframes.max_total_bytes - keyframes.recorded_bytes, keyframes.reserved_bytes)
            run = RunReport(
                load=lease.load,
                demands=(Demand(), Demand(), Demand(held_bytes, keyframes.step_bytes, True)),
                keyframe_total_bytes=keyframes.recorded_bytes,
                keyframe_bytes_per_second=self._capacity.keyframe_bytes_per_second,
            )
            report = ShardReport(shard_id="a", sequence_number=next(sequence_numbers), runs={b"run": run})
            fleet.record_report(report, self._loop.now)
            shares = fleet.grant_shares(report)[b"run"]
            keyframes.max_total_bytes = keyframes.recorded_bytes + shares.keyframe_bytes
            self._resume_slots(self.queue.poll_slots(self._capacity, self._loop.now))
            self.active_counts.append(self._active_count)
            yield 0.1

    def _resume_slots(self, results):
        for slot, refusal in results:
            self._loop.resume(self._processes[int(slot.phone_id)], value=refusal)

    def _start_session(self):
        self.session_count += 1
        if self._online_count < self.workload.online_phone_count:
            self._online_count += 1
        else:
            self._offline_processes.append(self._loop.current_process)
            yield None

    def _end_session(self):
        if self._offline_processes:
            self._loop.resume(self._offline_processes.popleft())
        else:
            self._online_count -= 1

    def _wait_for_hint(self, hint_seconds):
        is_offline = hint_seconds > self.workload.max_online_wait_seconds
        if is_offline:
            self._end_session()
        yield hint_seconds
        if is_offline:
            yield from self._start_session()

    def _run_phone(self, phone_index, step_count):
        workload = self.workload
        loop = self._loop
        random = Random(f"{workload.seed}/{phone_index}")
        is_slow = random.random() < workload.slow_fraction
        link_seconds = workload.slow_link_seconds if is_slow else workload.fast_link_seconds
        round_trip_seconds = 0.3 if is_slow else 0.05
        is_pipelined = False
        hint_end_time = 0.0
        token_counts = [random.randint(700, 1024) for _ in range(step_count)]
        yield from self._start_session()
        for step_index, token_count in enumerate(token_counts):
            started_at = loop.now
            if step_index and not is_pipelined:
                yield from self._wait_for_hint(max(hint_end_time - loop.now, 0.0) + round_trip_seconds)
            slot = Slot(
                phone_id=b"%d" % phone_index,
                token_count=token_count,
                remaining_token_count=sum(token_counts[step_index + 1 :]),
                remaining_step_count=step_count - step_index - 1,
                sends_keyframes=workload.keyframe_bytes_per_second is not None,
            )
            yield from self._wait_for_admission(slot, is_pipelined, round_trip_seconds)
            is_pipelined = slot.next_step_delay_seconds is None
            hint_end_time = loop.now + (slot.next_step_delay_seconds or 0.0)
            self._active_count += 1
            self.max_active_count = max(self.max_active_count, self._active_count)
            yield from self._run_step(slot, link_seconds, random)
            self._active_count -= 1
            self.completions.append(Completion(loop.now, token_count, phone_index))
            self.latencies.append(loop.now - started_at)
            if phone_index >= self._initial_phone_count and step_index == 0:
                self.failover_latencies.append(loop.now - started_at)
            admitted = self.queue.release_slot(slot, Outcome.COMPLETED, loop.now)
            self._resume_slots([(other, None) for other in admitted])
        self.queue.remove_phone(slot.phone_id, loop.now)
        self._end_session()
        self.finished_count += 1

    def _run_step(self, slot, link_seconds, random):
        workload = self.workload
        loop = self._loop
        yield link_seconds * random.uniform(0.3, 0.7)
        self._record_keyframe(slot, random)
        if workload.outage[0] <= loop.now < workload.outage[1]:
            yield workload.outage[1] - loop.now
        self._shard_free_at = max(self._shard_free_at, loop.now) + workload.shard_seconds
        yield self._shard_free_at - loop.now + link_seconds * random.uniform(0.3, 0.7)
        self._record_keyframe(slot, random)

    def _record_keyframe(self, slot, random):
        if slot.sends_keyframes:
            byte_count = round(slot.token_count * random.uniform(200, 225))
            self.keyframe_records.append((self._loop.now, byte_count))
            self._keyframes.record_bytes(slot, byte_count)

    def _wait_for_admission(self, slot, is_pipelined, round_trip_seconds):
        while True:
            try:
                is_admitted = self.queue.request_slot(slot, may_wait=not is_pipelined, now=self._loop.now)
                self.max_waiting_count = max(self.max_waiting_count, self.queue.waiting_count)
                refusal = None if is_admitted else (yield None)
            except RefusalError as error:
                refusal = error
            self.max_admitted_token_count = max(
                self.max_admitted_token_count, self.queue.admitted_token_count
            )
            if refusal is None:
                return
            self.refusals.append(refusal)
            self.refusals_by_step[slot] += 1
            is_pipelined = False
            yield from self._wait_for_hint(refusal.retry_after_seconds + round_trip_seconds)
