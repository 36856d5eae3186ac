"""Runs the calibration's independent tasks, one thread each."""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import torch

from splittune.model.backend import use_single_thread

_MAX_THREAD_COUNT = 12
"""A task of a 1B model holds about 1 GB."""

Result = TypeVar("Result")


def map_in_threads(function: Callable[..., Result], *arguments: Iterable[object]) -> Iterator[Result]:
    """Like `map`. Threads that share one operation would stall each other on a busy machine."""
    thread_count = min(torch.get_num_threads(), _MAX_THREAD_COUNT)
    with use_single_thread(), ThreadPoolExecutor(thread_count) as executor:
        yield from executor.map(function, *arguments)
