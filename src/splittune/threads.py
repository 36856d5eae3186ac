"""Threads that return futures. Unlike a `ThreadPoolExecutor`'s, they run after the main thread ends."""

import functools
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any, TypeVar

Result = TypeVar("Result")
_EXIT_POLL_SECONDS = 0.0002
_JobQueue = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]


def start_thread(job: Callable[[], Result], name: str, *, is_daemon: bool = False) -> Future[Result]:
    future: Future[Result] = Future()
    threading.Thread(target=_complete_future, args=(future, job), name=name, daemon=is_daemon or None).start()
    return future


class ThreadPool(Executor):
    """Its threads end at `shutdown`, or with its last reference. Only daemons may be idle at the exit."""

    def __init__(
        self, thread_count: int, name: str, initialize: Callable[[], None], *, is_daemon: bool = False
    ) -> None:
        self._jobs: _JobQueue = queue.SimpleQueue()
        self._pending: weakref.WeakSet[Future[Any]] = weakref.WeakSet()
        self._create_thread = functools.partial(
            threading.Thread, target=_run_jobs, args=(self._jobs, initialize), name=name, daemon=is_daemon
        )
        self._threads: list[threading.Thread] = []
        self._stop_threads = weakref.finalize(self, self._jobs.put, None)
        self.add_threads(thread_count)

    def add_threads(self, min_thread_count: int) -> None:
        while len(self._threads) < min_thread_count:
            (thread := self._create_thread()).start()
            self._threads.append(thread)

    def submit(self, function: Callable[..., Result], /, *arguments: Any, **options: Any) -> Future[Result]:
        future: Future[Result] = Future()
        self._pending.add(future)
        self._jobs.put((future, functools.partial(function, *arguments, **options)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        for future in list(self._pending) if cancel_futures else ():
            future.cancel()
        self._stop_threads()
        if wait:
            for thread in self._threads:
                _join_native_thread(thread)
            # The system may reuse their IDs before another call.
            self._threads = []


def _join_native_thread(thread: threading.Thread) -> None:
    """Before Python 3.13, `join` returns before the destructors of the thread's native state have run.

    MKL's takes a spin lock. A child that is forked meanwhile would wait for that lock forever.
    """
    thread.join()
    while os.access(f"/proc/self/task/{thread.native_id}", os.F_OK):
        time.sleep(_EXIT_POLL_SECONDS)


def _run_jobs(jobs: _JobQueue, initialize: Callable[[], None]) -> None:
    initialize()
    while item := jobs.get():
        _complete_future(*item)
        # An idle thread must not keep its last job's tensors.
        del item
    jobs.put(None)


def _complete_future(future: Future[Result], job: Callable[[], Result]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(job())
        except BaseException as error:
            future.set_exception(error)
