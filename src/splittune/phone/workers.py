"""The threads on which a session's event loop runs blocking work. They never touch the session's state."""

import asyncio
import concurrent.futures
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, TypeVar

import numpy as np

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.phone.memory import HeapTrimmer
from splittune.threads import ThreadPool

CLOSE_TIMEOUT_SECONDS = 0.05

Result = TypeVar("Result")


def use_default_arithmetic() -> np.errstate:
    """Suspend the NumPy error handling that an app has set for the calling thread."""
    return np.errstate(all="warn", under="ignore")


class Workers:
    def __init__(
        self,
        enter_compute: Callable[[], AbstractContextManager[object]],
        computation_count: int = 1,
    ) -> None:
        self._enter_compute = enter_compute
        self._heap_trimmer = HeapTrimmer()
        self._is_closed = False
        self._jobs: set[concurrent.futures.Future[Any]] = set()
        self._compute_threads = ThreadPool(computation_count, "phone-compute", lambda: None)
        is_daemon = threading.current_thread().daemon
        self._request_threads = ThreadPool(0, "phone-request", lambda: None, is_daemon=is_daemon)
        self._request_jobs: set[concurrent.futures.Future[Any]] = set()

    def run_computation(self, job: Callable[[], Result]) -> asyncio.Future[Result]:
        """Start `job` after the computations that were submitted before it."""
        return self._track_job(self._compute_threads.submit(self._compute, job))

    def run_blocking(self, job: Callable[[], Result]) -> asyncio.Future[Result]:
        """Run `job` at once."""
        self._request_threads.add_threads(len(self._request_jobs) + 1)
        future = self._request_threads.submit(job)
        self._request_jobs.add(future)
        future.add_done_callback(self._request_jobs.discard)
        return self._track_job(future)

    def trim_heap(self) -> None:
        """Return free memory to the system, because the phone is about to wait."""
        if self._heap_trimmer.exceeds_idle_growth:
            self._compute_threads.submit(self._heap_trimmer.trim_heap)

    def close(self) -> None:
        """End the threads. A job that outlasts `CLOSE_TIMEOUT_SECONDS` finishes in the background."""
        if not self._is_closed:
            self._is_closed = True
            is_idle = not concurrent.futures.wait(self._jobs.copy(), CLOSE_TIMEOUT_SECONDS).not_done
            for threads in (self._compute_threads, self._request_threads):
                threads.shutdown(wait=is_idle, cancel_futures=True)

    def _track_job(self, job: concurrent.futures.Future[Result]) -> asyncio.Future[Result]:
        self._jobs.add(job)
        job.add_done_callback(self._jobs.discard)
        return asyncio.wrap_future(job)

    def _compute(self, job: Callable[[], Result]) -> Result:
        with self._enter_compute(), use_single_blas_thread():
            if self._is_closed:
                raise asyncio.CancelledError
            result = job()
            self._heap_trimmer.limit_growth()
        return result
