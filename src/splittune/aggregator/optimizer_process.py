"""Runs the optimizers of large streams in child processes.

In a thread, their thousands of short array operations would each exchange the GIL with the threads that serve
shards, which slows both several times (journal/commit-path.md).
"""

import functools
import itertools
import mmap
import pickle
import queue
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from splittune.forking import ForkedWorkers, WorkerExitError
from splittune.processes import count_usable_cores
from splittune.training.stream_optimizer import StreamOptimizer

MIN_VALUE_COUNT = 2**18
MAX_THREAD_COUNT = 4
MAX_PROCESS_COUNT = 8
SHARED_MEMORY_BYTES = 2**30
"""For each process. Only the pages that a round uses take memory."""
MAX_VECTOR_COUNT = 16
"""Bounds a round's arguments and result, apart from the covariances, in multiples of the weights."""

_SharedValue = tuple[bytes, list[int]]
"""A pickle without its arrays, and their offsets in the shared memory."""


class OptimizerProcesses:
    """Stateless children for all runs, which exit with this process.

    Construct it before any thread starts or any socket is open, because it forks.
    """

    def __init__(self) -> None:
        core_count = count_usable_cores()
        process_count = min(max(core_count // MAX_THREAD_COUNT, 2), MAX_PROCESS_COUNT)
        # The pool starts its threads on first use, which is after the fork.
        self._executor = ThreadPoolExecutor(min(max(core_count // 2, 1), MAX_THREAD_COUNT), "optimizer")
        # A socket takes as long to copy a round's 90 MB at the 1B shape as the optimizer takes to compute.
        self._memories = [
            np.frombuffer(mmap.mmap(-1, SHARED_MEMORY_BYTES), np.uint8) for _ in range(process_count)
        ]
        self._free_indices = queue.LifoQueue[int]()
        for index in range(process_count):
            self._free_indices.put(index)
        self._workers = ForkedWorkers([self._serve_round], process_count)

    def attach_optimizer(self, optimizer: StreamOptimizer) -> None:
        """Make `optimizer` compute in a child, if it is large and its rounds fit the shared memory."""
        byte_count = 4 * (2 * optimizer.covariance_value_count + MAX_VECTOR_COUNT * optimizer.value_count)
        if optimizer.value_count >= MIN_VALUE_COUNT and byte_count <= SHARED_MEMORY_BYTES:
            pickled = pickle.dumps(optimizer)
            optimizer.apply_round = functools.partial(self._request_round, optimizer, pickled)  # type: ignore[method-assign]

    def _request_round(self, optimizer: StreamOptimizer, pickled: bytes, *arguments: Any) -> Any:
        index = self._free_indices.get()
        try:
            shared = _share_value(arguments, self._memories[index])
            result = self._workers.call_function(self._serve_round, pickled, index, shared)
            return _copy_value(result, self._memories[index])
        except WorkerExitError:
            return StreamOptimizer.apply_round(optimizer, *arguments)
        finally:
            self._free_indices.put(index)

    def _serve_round(self, pickled: bytes, index: int, arguments: _SharedValue) -> _SharedValue:
        optimizer, memory = pickle.loads(pickled), self._memories[index]
        optimizer.map_matrices = self._executor.map
        # The result follows the arguments, which another child reads again if this one is killed.
        return _share_value(optimizer.apply_round(*_copy_value(arguments, memory)), memory, arguments[1][-1])


def _share_value(value: object, memory: np.ndarray, start_offset: int = 0) -> _SharedValue:
    buffers: list[pickle.PickleBuffer] = []
    header = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    offsets = [start_offset]
    for buffer in buffers:
        offsets.append(offsets[-1] + buffer.raw().nbytes)
        memory[offsets[-2] : offsets[-1]] = buffer.raw()
    return header, offsets


def _copy_value(value: _SharedValue, memory: np.ndarray) -> Any:
    header, offsets = value
    return pickle.loads(
        header, buffers=[memory[start:end].copy() for start, end in itertools.pairwise(offsets)]
    )
