"""The workers and the memory that all runs of a shard share, on its event loop."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from splittune.shard.admission.capacity import RunUsage
from splittune.shard.admission.pass_speed import PassSpeed
from splittune.shard.admission.workers import Job, Pass, RunWork, WorkerScheduler

AVERAGED_JOB_COUNT = 8


class ShardResources:
    def __init__(
        self,
        worker_count: int,
        max_admitted_token_count: int,
        pass_batch_count: int = 1,
        divides_passes: bool = False,
    ) -> None:
        self.worker_count = worker_count
        self.pass_batch_count = pass_batch_count
        self.computing_batch_count = worker_count * pass_batch_count
        self.max_admitted_token_count = max_admitted_token_count
        self.mean_job_seconds = 1.0
        self.speed = PassSpeed()
        self.usages: dict[RunWork, RunUsage] = {}
        """Of the runs with an admitted or waiting step."""
        self._scheduler = WorkerScheduler(worker_count, divides_passes)
        self._start_events: dict[Job, asyncio.Event] = {}

    @property
    def is_saturated(self) -> bool:
        """Whether passes wait for a worker, so that another shard's workers would add throughput."""
        return self._scheduler.is_saturated

    def collect_metrics(self) -> dict[str, float]:
        return {
            "workers": self.worker_count,
            "busy_workers": self._scheduler.busy_worker_count,
            "queued_passes": self._scheduler.queued_count,
        }

    @contextlib.asynccontextmanager
    async def use_worker(self, job: Job) -> AsyncIterator[Pass]:
        """Wait for a worker, and hold it for one pass."""
        self._start_events[job] = asyncio.Event()
        self._scheduler.add_job(job)
        try:
            self.start_jobs()
            await self._start_events[job].wait()
            start_time, started = time.monotonic(), self._scheduler.get_pass(job)
            self.speed.start_pass(started, started.token_count, started.worker_count, start_time)
            try:
                yield started
                self.speed.end_pass(started, time.monotonic(), has_gradient=job.is_gradient_pass)
            finally:
                self.speed.end_pass(started, time.monotonic(), has_gradient=False)
            duration_seconds = time.monotonic() - start_time
            self.mean_job_seconds += (duration_seconds - self.mean_job_seconds) / AVERAGED_JOB_COUNT
        finally:
            del self._start_events[job]
            self._scheduler.remove_job(job)
            self.start_jobs()

    def start_jobs(self) -> None:
        """Call it after a change of a run's limit on gradient passes, or of its use of that limit."""
        for job in self._scheduler.start_jobs():
            self._start_events[job].set()
