"""Runs a large stream's optimizer in a child process.

In a thread, its thousands of short array operations would each exchange the GIL with the threads that serve
shards, which slows both several times (journal/commit-path.md).
"""

import functools
from concurrent.futures import ThreadPoolExecutor

from splittune.forking import ForkedWorkers
from splittune.processes import count_usable_cores
from splittune.training.stream_optimizer import StreamOptimizer

MIN_VALUE_COUNT = 2**18
MAX_THREAD_COUNT = 4


def move_to_child_process(optimizer: StreamOptimizer) -> None:
    """Make a large `optimizer` compute in a stateless child, which exits with this process.

    Call it before any thread starts or any socket is open, because it forks.
    """
    if optimizer.value_count < MIN_VALUE_COUNT:
        return
    # The pool starts its threads on first use, which is in the child.
    thread_count = min(max(count_usable_cores() // 2, 1), MAX_THREAD_COUNT)
    optimizer.map_matrices = ThreadPoolExecutor(thread_count, "optimizer").map
    workers = ForkedWorkers([optimizer.apply_round], 1)
    apply_round = functools.partial(workers.call_function, optimizer.apply_round)
    optimizer.apply_round = apply_round  # type: ignore[method-assign]
