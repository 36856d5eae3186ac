"""Runs independent single-threaded tasks on the threads of one step.

OpenMP divides an operation equally and waits for its slowest thread. A task goes to whichever thread is free.
"""

import contextlib
import threading
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

import torch

from splittune.model.backend import set_thread_count, use_single_thread
from splittune.processes import count_usable_cores
from splittune.threads import ThreadPool

Item = TypeVar("Item")
Result = TypeVar("Result")

_thread_state = threading.local()


@contextlib.contextmanager
def open_task_pool(max_thread_count: int) -> Iterator[ThreadPool]:
    """Yield a pool whose threads start no OpenMP team and end with the context, so a fork may follow."""
    thread_count = min(max_thread_count, count_usable_cores())
    with use_single_thread(), ThreadPool(thread_count, "task", lambda: set_thread_count(1)) as pool:
        try:
            yield pool
        except BaseException:
            pool.shutdown(cancel_futures=True)
            raise


@contextlib.contextmanager
def map_tasks(function: Callable[[Item], Result], items: Collection[Item]) -> Iterator[Iterator[Result]]:
    """Yield the results in order. Inside the context, the caller's own operations use one thread.

    Like OpenMP's, the pool belongs to the calling thread, has its `torch.get_num_threads()` threads,
    and does not survive a fork.
    """
    thread_count = torch.get_num_threads()
    if min(thread_count, len(items)) == 1:
        yield map(function, items)
        return
    executors = vars(_thread_state).setdefault("executors", {})
    if thread_count not in executors:
        executors[thread_count] = ThreadPool(
            thread_count, "task", lambda: set_thread_count(1), is_daemon=True
        )
    with use_single_thread():
        yield executors[thread_count].map(function, items)
