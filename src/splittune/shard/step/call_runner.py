"""Runs the passes and the coding of a shard's steps for its event loop (journal/narrow-passes.md)."""

import asyncio
import time
from collections.abc import Callable, Hashable
from concurrent.futures import Executor, Future
from typing import Any, TypeVar

Result = TypeVar("Result")

MAX_INLINE_SECONDS = 0.025
POLL_COUNT = 8
"""Iterations of the event loop before each inline call. A request or a commit's reply takes several."""
MAX_KIND_COUNT = 256


class CallRunner:
    """Runs calls on `executor`.

    With `shares_core`, a thread would only take turns with the event loop, and each would evict the other's
    caches. Calls then run one at a time, and the short ones on the loop's own thread.
    """

    def __init__(self, executor: Executor, shares_core: bool = False) -> None:
        self._executor = executor
        self._shares_core = shares_core
        self._lock = asyncio.Lock()
        self._last_call: Future[Any] | None = None
        """On the executor. It may outlast its caller's cancellation."""
        self._last_costs: dict[Hashable, tuple[float, int]] = {}
        """The processor seconds and the size of each kind's last call."""

    async def run_call(self, kind: Hashable, size: int, function: Callable[[], Result]) -> Result:
        """Within a `kind`, the time of a call must grow about in proportion to `size`, or slower."""
        if not self._shares_core:
            return await asyncio.wrap_future(self._executor.submit(function))

        def run_timed() -> Result:
            start_seconds = time.thread_time()
            result = function()
            if len(self._last_costs) >= MAX_KIND_COUNT:
                self._last_costs.clear()
            self._last_costs[kind] = time.thread_time() - start_seconds, size
            return result

        async with self._lock:
            if self._is_executor_idle() and self._is_short(kind, size):
                for _ in range(POLL_COUNT):
                    await asyncio.sleep(0)
                return run_timed()
            self._last_call = self._executor.submit(run_timed)
            return await asyncio.wrap_future(self._last_call)

    def submit_cleanup(self, function: Callable[[], object]) -> None:
        """Run a short function after the calls that have started, if the executor has one thread."""
        if self._shares_core and self._is_executor_idle():
            function()
        else:
            self._executor.submit(function)

    def _is_executor_idle(self) -> bool:
        if self._last_call is not None and self._last_call.done():
            self._last_call = None
        return self._last_call is None

    def _is_short(self, kind: Hashable, size: int) -> bool:
        seconds, last_size = self._last_costs.get(kind, (MAX_INLINE_SECONDS, size))
        return seconds * max(1, size / last_size) < MAX_INLINE_SECONDS
