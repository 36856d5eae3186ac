"""Keeps a slow phone's attempts alive while it computes (journal/slow-phones.md)."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NoReturn

from splittune.phone.client.retry_policy import REQUEST_ERRORS

EXTENSION_FRACTION = 0.5
RETRY_FRACTION = 0.1
"""Both are of the shard's turn timeout."""


class TurnExtender:
    """A turn lasts from a shard's reply to the attempt's next request."""

    def __init__(self, send_extension: Callable[[], Awaitable[object]]) -> None:
        self.timeout_seconds = math.inf
        self._send_extension = send_extension
        self._start_times: dict[bytes, float] = {}
        """By attempt ID. An extension restarts every turn."""
        self._has_turn = asyncio.Event()

    def start_turns(self, attempt_ids: Iterable[bytes]) -> None:
        self._start_times |= dict.fromkeys(attempt_ids, time.monotonic())
        self._has_turn.set()

    def end_turn(self, attempt_id: bytes) -> None:
        self._start_times.pop(attempt_id, None)

    async def extend_turns(self) -> NoReturn:
        """Cancel it only when no attempt is left, since that may close a connection that they depend on."""
        self._start_times.clear()
        while True:
            while not self._start_times:
                self._has_turn.clear()
                await self._has_turn.wait()
            now = time.monotonic()
            due_time = min(self._start_times.values()) + EXTENSION_FRACTION * self.timeout_seconds
            if now < due_time:
                await asyncio.sleep(due_time - now)
                continue
            # The step's own request reports a failure of the shard.
            with contextlib.suppress(*REQUEST_ERRORS):
                await self._send_extension()
                self._start_times = {key: max(start, now) for key, start in self._start_times.items()}
            await asyncio.sleep(RETRY_FRACTION * self.timeout_seconds)
