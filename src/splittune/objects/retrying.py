"""The one layer that retries the transient errors of a service, such as a 503 or a dropped connection."""

import asyncio
import functools
import random
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from splittune.errors import StoreUnavailableError
from splittune.objects.interface import Listing, ObjectStore, bills_requests

RETRY_DELAYS_SECONDS = (0.0, 0.02, 0.08, 0.3)
MAX_TIMEOUT_RETRY_COUNT = 2

Result = TypeVar("Result")


class RetryingStore:
    """A failed request may take effect at any later time, so its repetition allows no new outcome.

    A server retries only within `timeout_seconds`, since it must notice an outage, and then handles that.
    With `retries_timeouts`, a request may exceed it, once the store has answered any.
    """

    def __init__(self, store: ObjectStore, timeout_seconds: float, *, retries_timeouts: bool) -> None:
        self.is_billed = bills_requests(store)
        self._store = store
        self._timeout_seconds = timeout_seconds
        self._retries_timeouts = retries_timeouts
        self._has_answered = False

    async def put_object(self, name: str, sealed: bytes) -> None:
        await self._retry_request(functools.partial(self._store.put_object, name, sealed))

    async def get_object(self, name: str) -> bytes | None:
        return await self._retry_request(functools.partial(self._store.get_object, name))

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        return await self._retry_request(functools.partial(self._store.list_objects, prefix, start_after))

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        await self._retry_request(functools.partial(self._store.delete_objects, names, required_name))

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        await self._store.confirm_boot(prefix, boot_id)

    async def close(self) -> None:
        await self._store.close()

    async def _retry_request(self, send_request: Callable[[], Awaitable[Result]]) -> Result:
        get_time = asyncio.get_running_loop().time
        timeout_count = 1 + MAX_TIMEOUT_RETRY_COUNT * (self._retries_timeouts and self._has_answered)
        # No attempt begins in the last half, so that none follows the last request that has timed out.
        deadline = get_time() + (timeout_count - 0.5) * self._timeout_seconds
        delays = iter(RETRY_DELAYS_SECONDS)
        while True:
            try:
                result = await send_request()
            except StoreUnavailableError:
                delay_seconds = next(delays, None)
                if delay_seconds is None or get_time() + delay_seconds > deadline:
                    raise
                await asyncio.sleep(delay_seconds * random.uniform(0.5, 1))
            else:
                self._has_answered = True
                return result
