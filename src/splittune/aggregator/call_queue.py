"""The leader's queue of the ledger's operations that phones and operators cause."""

import asyncio
import itertools
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from splittune.ledger.node import Call

MAX_BATCH_CALL_COUNT = 32
"""It bounds the work that precedes a renewal or a commit in one iteration of the event loop."""
BATCH_INTERVAL_SECONDS = 0.01


class CallQueue:
    """Starts a call at once when idle. Under load, the calls of each interval share one wait for the log."""

    def __init__(self, call_batch: Callable[[Sequence[Call]], Coroutine[Any, Any, list[Any]]]) -> None:
        """`call_batch` returns the result or the exception of each call."""
        self._call_batch = call_batch
        self._queued: dict[asyncio.Future[Any], Call] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_scheduled = False

    async def submit_call(self, call: Call) -> Any:
        """Cancelling drops a call that is still queued."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = call
        if not self._is_scheduled:
            self._start_batch()
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    def _start_batch(self) -> None:
        self._is_scheduled = bool(self._queued)
        if futures := list(itertools.islice(self._queued, MAX_BATCH_CALL_COUNT)):
            task = asyncio.create_task(self._answer_batch(futures, list(map(self._queued.pop, futures))))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.remove)
            task.get_loop().call_later(0 if self._queued else BATCH_INTERVAL_SECONDS, self._start_batch)

    async def _answer_batch(self, futures: list[asyncio.Future[Any]], calls: list[Call]) -> None:
        try:
            results = await self._call_batch(calls)
        except Exception as error:
            results = [error] * len(calls)
        for future, result in zip(futures, results, strict=True):
            if future.done():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)
