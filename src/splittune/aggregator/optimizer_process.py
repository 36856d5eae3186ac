"""Runs a large stream's optimizer in a child process.

In a thread, its thousands of short array operations would each exchange the GIL with the threads that serve
shards, which slows both several times (journal/commit-path.md).
"""

import itertools
import mmap
import pickle
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from splittune.forking import ForkedWorkers, WorkerExitError
from splittune.processes import count_usable_cores
from splittune.training.stream_optimizer import StreamOptimizer

MIN_VALUE_COUNT = 2**18
MAX_THREAD_COUNT = 4
MAX_VECTOR_COUNT = 16
"""Bounds a round's arguments and result, apart from the covariances, in multiples of the weights."""

_SharedValue = tuple[bytes, list[int]]
"""A pickle without its arrays, and their offsets in the shared memory."""


def move_to_child_process(optimizer: StreamOptimizer) -> None:
    """Make a large `optimizer` compute in a stateless child, which exits with this process.

    Call it before any thread starts or any socket is open, because it forks.
    """
    if optimizer.value_count < MIN_VALUE_COUNT:
        return
    # The pool starts its threads on first use, which is after the fork.
    thread_count = min(max(count_usable_cores() // 2, 1), MAX_THREAD_COUNT)
    optimizer.map_matrices = ThreadPoolExecutor(thread_count, "optimizer").map
    state_value_count = optimizer.covariance_value_count + MAX_VECTOR_COUNT * optimizer.value_count
    # A socket takes as long to copy a round's 90 MB at the 1B shape as the optimizer takes to compute.
    memory = np.frombuffer(mmap.mmap(-1, 4 * state_value_count), np.uint8)

    def serve_round(arguments: _SharedValue) -> _SharedValue:
        return _share_value(StreamOptimizer.apply_round(optimizer, *_copy_value(arguments, memory)), memory)

    def request_round(*arguments: Any) -> Any:
        try:
            return _copy_value(workers.call_function(serve_round, _share_value(arguments, memory)), memory)
        except WorkerExitError:
            return StreamOptimizer.apply_round(optimizer, *arguments)

    workers = ForkedWorkers([serve_round], 1)
    optimizer.apply_round = request_round  # type: ignore[assignment]


def _share_value(value: object, memory: np.ndarray) -> _SharedValue:
    buffers: list[pickle.PickleBuffer] = []
    header = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    offsets = [0]
    for buffer in buffers:
        offsets.append(offsets[-1] + buffer.raw().nbytes)
        memory[offsets[-2] : offsets[-1]] = buffer.raw()
    return header, offsets


def _copy_value(value: _SharedValue, memory: np.ndarray) -> Any:
    header, offsets = value
    return pickle.loads(
        header, buffers=[memory[start:end].copy() for start, end in itertools.pairwise(offsets)]
    )
