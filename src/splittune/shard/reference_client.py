"""A shard's calls to the cache stores, which may be slow, cut off or hung."""

import asyncio
import functools
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from splittune.futures import suppress_exception_log
from splittune.objects.cache import CacheStore
from splittune.objects.limits import compute_transfer_timeout

CALL_TIMEOUT_SECONDS = 5.0
FAILING_TIMEOUT_SECONDS = 0.1
"""From a failed call until the next successful one, so that an outage delays only one step."""
MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 2.0
"""A failing store gets one call in each backoff, since it may be overloaded by all shards together."""
BACKOFF_RESET_SECONDS = 10.0

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class CacheClient:
    def __init__(self, store: CacheStore) -> None:
        self.store = store
        self.is_failing = False
        self._backoff_seconds = 0.0
        self._failure_time = self._probe_time = -math.inf
        self._calls: set[asyncio.Future[Any]] = set()
        self._timeouts: set[asyncio.Timeout] = set()
        self._free_calls = asyncio.Semaphore(store.max_call_count)

    async def call_store(
        self, operation: Callable[[CacheStore], Awaitable[Result]], byte_count: int = 0
    ) -> Result | None:
        """Return None after an error, a timeout or in a backoff. A started call is never cancelled."""
        timeout_seconds = compute_transfer_timeout(CALL_TIMEOUT_SECONDS, byte_count)
        if was_failing := self.is_failing:
            if time.monotonic() < self._probe_time:
                return None
            self._extend_backoff()
        timeout = asyncio.timeout(FAILING_TIMEOUT_SECONDS if was_failing else timeout_seconds)
        try:
            async with timeout:
                self._timeouts.add(timeout)
                await self._free_calls.acquire()
                call = suppress_exception_log(asyncio.ensure_future(operation(self.store)))
                self._calls.add(call)
                deadline = asyncio.get_running_loop().time() + timeout_seconds
                call.add_done_callback(functools.partial(self._record_outcome, deadline))
                await asyncio.wait([call])
                return None if call.cancelled() or call.exception() else call.result()
        except TimeoutError:
            if not was_failing:
                self._record_failure(f"it did not respond within {timeout_seconds:.3g} s")
                self._shorten_timeouts()
        finally:
            self._timeouts.discard(timeout)
        return None

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        await self.store.close()

    def _shorten_timeouts(self) -> None:
        """Calls that began later in the outage must not wait for their own `CALL_TIMEOUT_SECONDS`."""
        deadline = asyncio.get_running_loop().time() + FAILING_TIMEOUT_SECONDS
        for timeout in self._timeouts:
            if not timeout.expired():
                timeout.reschedule(min(timeout.when() or deadline, deadline))

    def _record_outcome(self, deadline: float, call: asyncio.Future[Any]) -> None:
        self._calls.discard(call)
        self._free_calls.release()
        if call.cancelled():
            return
        if error := call.exception():
            self._record_failure(str(error))
        elif asyncio.get_running_loop().time() < deadline:
            self.is_failing = False

    def _record_failure(self, cause: str) -> None:
        now = time.monotonic()
        if not self.is_failing:
            self.is_failing = True
            if now > self._failure_time + BACKOFF_RESET_SECONDS:
                logger.warning("a store of references fails, which costs keyframes: %s", cause)
                self._backoff_seconds, self._probe_time = 0.0, now
            else:
                self._extend_backoff()
        self._failure_time = now

    def _extend_backoff(self) -> None:
        self._backoff_seconds = min(max(2 * self._backoff_seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
        self._probe_time = time.monotonic() + self._backoff_seconds * random.uniform(0.5, 1.5)


def order_clients(clients: Sequence[CacheClient], phone_id: bytes) -> list[CacheClient]:
    """Return the phone's own store first, the same on every shard, and the failing stores last."""
    offset = int.from_bytes(phone_id[-4:]) % len(clients)
    return sorted((*clients[offset:], *clients[:offset]), key=lambda client: client.is_failing)
