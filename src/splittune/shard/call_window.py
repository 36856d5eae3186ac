"""Bounds a shard's calls in progress at the leader, so that it works only on those that can succeed."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

MAX_CONCURRENT_CALLS = 32


class CallWindow:
    """Slow calls shrink it. The newest waiting call starts first, and the others may time out here."""

    def __init__(self) -> None:
        self._max_count = MAX_CONCURRENT_CALLS
        self._active_count = 0
        self._waiters: dict[asyncio.Future[None], None] = {}

    @contextlib.asynccontextmanager
    async def hold_slot(self, target_seconds: float) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        self._waiters[future := loop.create_future()] = None
        self._start_waiters()
        try:
            await future
            start_time, max_count, has_failed = loop.time(), self._max_count, True
            try:
                yield
                has_failed = False
            finally:
                count = math.ceil(max_count * target_seconds / max(loop.time() - start_time, 0.001))
                self._max_count = min(count, self._max_count if has_failed else MAX_CONCURRENT_CALLS)
        finally:
            self._waiters.pop(future, None)
            self._active_count -= future.done() and not future.cancelled()
            self._start_waiters()

    def _start_waiters(self) -> None:
        while self._waiters and self._active_count < self._max_count:
            future, _ = self._waiters.popitem()
            if not future.done():
                self._active_count += 1
                future.set_result(None)
