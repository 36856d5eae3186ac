"""Assigns a shard's workers to the passes of all its runs' admitted steps. No I/O, and not thread-safe."""

from collections.abc import Hashable
from dataclasses import dataclass, field

from splittune.shard.admission.queue import Slot

MIN_PACKED_TOKEN_COUNT = 64
"""A smaller step counts as this many tokens of a pass, for its own attention bin and adapter gradient."""
MIN_WORKER_TOKEN_COUNT = 128
"""Of a divided pass. Each worker reads all weights, whatever its tokens."""


@dataclass(eq=False, kw_only=True)
class RunWork:
    """One run's use of the workers."""

    max_pass_token_count: int = 0
    """Of a pass of several steps."""
    max_gradient_token_count: float = 0.0
    gradient_token_count: int = 0
    """Of the slots whose gradient pass has started. They count until their release, after the commit."""
    local_token_count: int = 0
    """Of the jobs that are queued or running."""
    virtual_time: int = 0
    gradient_slots: set[Slot] = field(default_factory=set)

    def release_slot(self, slot: Slot) -> None:
        if slot in self.gradient_slots:
            self.gradient_slots.remove(slot)
            self.gradient_token_count -= slot.token_count

    def exceeds_gradient_limit(self, slot: Slot) -> bool:
        """It is rounded to the nearest whole pass, or else each shard would leave half a pass unused."""
        token_count = self.gradient_token_count + slot.token_count / 2
        return bool(self.gradient_slots) and token_count > self.max_gradient_token_count


@dataclass(eq=False, frozen=True)
class Job:
    run: RunWork
    slot: Slot
    is_gradient_pass: bool
    kind: Hashable = None
    """A run's jobs of one kind can share a pass."""

    @property
    def packed_token_count(self) -> int:
        return max(self.slot.token_count, MIN_PACKED_TOKEN_COUNT)


@dataclass(eq=False)
class Pass:
    first_job: Job
    worker_count: int
    token_count: int = 0


class WorkerScheduler:
    """Runs get equal numbers of tokens, by start-time fair queueing. In a run, the oldest slot is first.

    Other jobs use the workers that a run's limit on gradient passes leaves idle. Only the jobs that find
    no idle worker are packed into the passes that start, so none waits for a pass to fill.
    """

    def __init__(self, worker_count: int, divides_passes: bool = False) -> None:
        """With `divides_passes`, a pass takes several workers while too few passes may run to occupy all."""
        self._worker_count = worker_count
        self._divides_passes = divides_passes
        self._queued: list[Job] = []
        self._passes: dict[Job, Pass] = {}
        """Of the running jobs."""
        self._virtual_time = 0

    @property
    def is_saturated(self) -> bool:
        """A divided pass may leave up to half of the workers idle."""
        return bool(self._queued) and 2 * self.busy_worker_count > self._worker_count

    @property
    def busy_worker_count(self) -> int:
        return sum(item.worker_count for item in set(self._passes.values()))

    @property
    def queued_count(self) -> int:
        return len(self._queued)

    def get_pass(self, job: Job) -> Pass:
        return self._passes[job]

    def add_job(self, job: Job) -> None:
        self._queued.append(job)
        self._queued.sort(key=lambda job: job.slot.admitted_at)
        job.run.local_token_count += job.slot.token_count

    def remove_job(self, job: Job) -> None:
        if self._passes.pop(job, None) is None:
            self._queued.remove(job)
        job.run.local_token_count -= job.slot.token_count

    def start_jobs(self) -> list[Job]:
        """Return the queued jobs that get a worker now."""
        started = []
        while (idle_count := self._worker_count - self.busy_worker_count) and (
            jobs := self._list_startable_jobs()
        ):
            job = min(jobs, key=self._get_start_time)
            worker_count = self._count_useful_workers(job)
            if 2 * idle_count <= worker_count:
                break
            self._virtual_time = job.run.virtual_time = self._get_start_time(job)
            self._start_job(job, Pass(job, min(worker_count, idle_count)))
            started.append(job)
        open_passes = [self._passes[job] for job in started]
        while open_passes:
            smallest = min(open_passes, key=lambda item: item.token_count)
            run, kind = smallest.first_job.run, smallest.first_job.kind
            jobs = [job for job in self._list_startable_jobs() if job.run is run and job.kind == kind]
            if jobs and smallest.token_count + jobs[0].packed_token_count <= run.max_pass_token_count:
                self._start_job(jobs[0], smallest)
                started.append(jobs[0])
            else:
                open_passes.remove(smallest)
        return started

    def _count_useful_workers(self, job: Job) -> int:
        """Return the job's share of the workers, by the tokens that can be in passes at once."""
        if not self._divides_passes:
            return 1
        token_count = job.slot.token_count
        concurrent_token_count = sum(
            min(run.local_token_count, max(run.max_gradient_token_count, token_count))
            for run in {other.run for other in (*self._queued, *self._passes)}
        )
        share = round(self._worker_count * token_count / concurrent_token_count)
        return max(1, min(share, round(token_count / MIN_WORKER_TOKEN_COUNT)))

    def _start_job(self, job: Job, started_pass: Pass) -> None:
        run, slot = job.run, job.slot
        run.virtual_time += slot.token_count
        if job.is_gradient_pass and slot not in run.gradient_slots:
            run.gradient_slots.add(slot)
            run.gradient_token_count += slot.token_count
        self._queued.remove(job)
        self._passes[job] = started_pass
        started_pass.token_count += job.packed_token_count

    def _get_start_time(self, job: Job) -> int:
        """A run earns no credit while it has no job that may start."""
        return max(job.run.virtual_time, self._virtual_time)

    def _list_startable_jobs(self) -> list[Job]:
        """No gradient pass overtakes another of its run."""
        jobs = []
        limited_runs = set()
        for job in self._queued:
            is_counted = job.is_gradient_pass and job.slot not in job.run.gradient_slots
            if is_counted and (job.run in limited_runs or job.run.exceeds_gradient_limit(job.slot)):
                limited_runs.add(job.run)
            else:
                jobs.append(job)
        return jobs
