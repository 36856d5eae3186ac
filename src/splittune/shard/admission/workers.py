"""Assigns a shard's workers to the passes of admitted steps. No I/O, and not thread-safe."""

from dataclasses import dataclass

from splittune.shard.admission.queue import Slot


@dataclass(eq=False, frozen=True)
class Job:
    slot: Slot
    is_gradient_pass: bool


class WorkerScheduler:
    """Starts the job of the oldest slot first.

    A gradient pass's tokens count against `max_gradient_token_count` until its slot is released, which is
    after its commit. The limit is rounded to the nearest whole pass, or else each shard would leave half a
    pass unused. Other jobs use the workers that the limit leaves idle.
    """

    def __init__(self, worker_count: int) -> None:
        self.gradient_token_count = 0
        self.local_token_count = 0
        """Of the jobs that are queued or running."""
        self._worker_count = worker_count
        self._queued: list[Job] = []
        self._running: set[Job] = set()
        self._gradient_slots: set[Slot] = set()

    @property
    def is_saturated(self) -> bool:
        return bool(self._queued) and len(self._running) == self._worker_count

    def add_job(self, job: Job) -> None:
        self._queued.append(job)
        self._queued.sort(key=lambda job: job.slot.admitted_at)
        self.local_token_count += job.slot.token_count

    def remove_job(self, job: Job) -> None:
        if job in self._running:
            self._running.remove(job)
        else:
            self._queued.remove(job)
        self.local_token_count -= job.slot.token_count

    def release_slot(self, slot: Slot) -> None:
        if slot in self._gradient_slots:
            self._gradient_slots.remove(slot)
            self.gradient_token_count -= slot.token_count

    def start_jobs(self, max_gradient_token_count: float) -> list[Job]:
        """Return the queued jobs that get a worker now. No gradient pass overtakes another."""
        started = []
        is_gradient_limited = False
        for job in list(self._queued):
            if len(self._running) == self._worker_count:
                break
            if job.is_gradient_pass and job.slot not in self._gradient_slots:
                token_count = self.gradient_token_count + job.slot.token_count / 2
                is_gradient_limited |= bool(self._gradient_slots) and token_count > max_gradient_token_count
                if is_gradient_limited:
                    continue
                self._gradient_slots.add(job.slot)
                self.gradient_token_count += job.slot.token_count
            self._queued.remove(job)
            self._running.add(job)
            started.append(job)
        return started
