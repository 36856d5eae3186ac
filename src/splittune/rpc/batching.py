"""Sends any number of the ledger's operations in a few requests (journal/connection-storm.md).

Each request in progress needs a connection, and one that is cancelled costs a new TLS handshake.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable

from splittune.errors import SplittuneError
from splittune.futures import suppress_exception_log
from splittune.protocol.aggregation import EncodedCall

MAX_BATCH_CALL_COUNT = 64
"""It bounds the time for which one batch holds the leader's event loop."""

SendBatch = Callable[[list[EncodedCall]], Awaitable[list[bytes | None]]]


class CallBatcher:
    """`send_batch` must have a timeout. A sender starts its batches at least `interval_seconds` apart.

    With `target_seconds`, slow batches shrink and take the newest calls, so that an overloaded leader works
    only on calls whose callers still wait. The others time out here.
    """

    def __init__(
        self,
        send_batch: SendBatch,
        sender_count: int,
        interval_seconds: float = 0.0,
        target_seconds: float | None = None,
    ) -> None:
        self._target_seconds = target_seconds
        self._max_call_count = 1 if target_seconds else MAX_BATCH_CALL_COUNT
        self._send_batch = send_batch
        self._sender_count = sender_count
        self._interval_seconds = interval_seconds
        self._queued: dict[asyncio.Future[bytes | None], EncodedCall] = {}
        self._senders: set[asyncio.Task[None] | None] = set()

    async def send_call(self, call: EncodedCall) -> bytes | None:
        """Return None if the operation failed. Cancelling drops a queued call, and leaves a batch alone."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = call
        if len(self._senders) < self._sender_count:
            self._senders.add(suppress_exception_log(asyncio.create_task(self._send_queued_calls())))
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    async def _send_queued_calls(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            while self._queued:
                queued = reversed(self._queued) if self._target_seconds else iter(self._queued)
                futures, start_time = list(itertools.islice(queued, self._max_call_count)), loop.time()
                try:
                    results = await self._send_batch(list(map(self._queued.pop, futures)))
                except SplittuneError as error:
                    for future in (future for future in futures if not future.done()):
                        future.set_exception(error)
                else:
                    for future, result in zip(futures, results, strict=True):
                        if not future.done():
                            future.set_result(result)
                if self._target_seconds:
                    call_count = len(futures) * self._target_seconds / max(loop.time() - start_time, 0.001)
                    self._max_call_count = min(math.ceil(call_count), MAX_BATCH_CALL_COUNT)
                if len(self._queued) < MAX_BATCH_CALL_COUNT:
                    await asyncio.sleep(start_time + self._interval_seconds - loop.time())
        finally:
            self._senders.remove(asyncio.current_task())
