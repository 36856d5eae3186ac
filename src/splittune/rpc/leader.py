"""Finds the aggregator that leads, and sends it requests across changes of the leader."""

import asyncio
import contextlib
import math
import random
import secrets
import time
from collections.abc import Callable
from typing import Any

from splittune.commitlog import StoreSet, read_blob, read_tip
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogNotFoundError,
    ObjectLostError,
    StaleBlobError,
    StoreUnavailableError,
)
from splittune.futures import suppress_exception_log
from splittune.ledger.operations import Operation
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Method, Reply, Request
from splittune.rpc.transport import Transport

SLOW_REPLY_SECONDS = 1.0
"""After this time without a reply, the client also looks for another leader."""
PROBE_TIMEOUT_SECONDS = 2.0
PROBE_INTERVAL_SECONDS = 0.1
"""After a failed probe. A follower holds each one for a while, and answers at once if it is elected."""
MIN_STORE_INTERVAL_SECONDS = 0.25
MAX_STORE_INTERVAL_SECONDS = 5.0
MAX_STORE_HOLD_SECONDS = 5.0
"""A longer search connects to the store for each read."""
MAX_FLEET_STORE_READS_PER_SECOND = 10
"""The election needs the store too, so the searching clients must not overload it."""
STORE_INTERVAL_RATIO = 5
"""To the duration of the last read. Clients that start together do not know their number."""


async def verify_leader(transport: Transport, stores: StoreSet, contact: AggregatorContact) -> None:
    """Raise StoreUnavailableError unless `contact` leads, and writes to `stores`.

    A copy of a store names the original's leader, to which a trial's servers must send nothing.
    """
    challenge = secrets.token_bytes(16)
    reply = await transport.send_request(
        contact,
        aggregation.WRITE_BLOBS.path,
        aggregation.encode_message([challenge]),
        exchanges_watermarks=False,
    )
    if await read_blob(stores, aggregation.decode_message(reply, list[str])[0]) != challenge:
        raise StoreUnavailableError(f"the aggregator at {contact.url} uses another store")


class LeaderClient:
    """Asks the aggregators that it knows, and the store. It holds the store open only during that search."""

    def __init__(
        self, transport: Transport, open_stores: Callable[[], StoreSet], timeout_seconds: float
    ) -> None:
        self.transport = transport
        self.timeout_seconds = timeout_seconds
        self.leader: AggregatorContact | None = None
        """The last one that was found."""
        self.aggregators: tuple[AggregatorContact, ...] = ()
        """As a leader has listed them."""
        self.client_count = 1
        self._open_stores = open_stores
        self._search: asyncio.Task[None] | None = None
        self._attempts: set[asyncio.Timeout] = set()
        self._reply_count = 0
        self._failure: Exception = StoreUnavailableError("no aggregator runs")
        self._rollback: Exception | None = None

    async def close(self) -> None:
        if self._search:
            self._search.cancel()
            await asyncio.wait([self._search])
        await self.transport.close()

    async def call_method(
        self, method: Method[Request, Reply], request: Request, timeout_seconds: float | None = None
    ) -> Reply:
        body = await self.send_request(method.path, aggregation.encode_message(request), timeout_seconds)
        return aggregation.decode_message(body, method.reply_type)

    async def call_operation(self, operation: Operation[..., Reply], run_id: bytes, *arguments: Any) -> Reply:
        path = aggregation.LEDGER_PATH + operation.name
        body = operation.encode_arguments(run_id, arguments)
        return operation.decode_result(await self.send_request(path, body))

    async def send_request(self, path: str, body: bytes, timeout_seconds: float | None = None) -> bytes:
        """Repeat the request until a leader answers. So it must be idempotent.

        After the timeout, raises LedgerRollbackError if the log is lost, and else StoreUnavailableError.
        """
        timeout_seconds = timeout_seconds or self.timeout_seconds
        try:
            async with asyncio.timeout(timeout_seconds):
                while True:
                    if (reply := await self._attempt_request(path, body)) is not None:
                        return reply
        except TimeoutError:
            if self._rollback is not None:
                raise LedgerRollbackError(str(self._rollback)) from None
            detail = f"no leader answered within {timeout_seconds:g} s: {self._failure}"
            raise StoreUnavailableError(detail) from None

    async def _attempt_request(self, path: str, body: bytes) -> bytes | None:
        if self.leader is not None:
            timer = asyncio.get_running_loop().call_later(SLOW_REPLY_SECONDS, self._start_search)
            try:
                async with asyncio.timeout(None) as attempt:
                    self._attempts.add(attempt)
                    reply = await self.transport.send_request(self.leader, path, body)
                    self._reply_count += 1
                    return reply
            except TimeoutError:
                return None
            except (ObjectLostError, StaleBlobError):
                raise
            except (StoreUnavailableError, LedgerRollbackError) as error:
                self._record_failure(error)
            finally:
                timer.cancel()
                self._attempts.discard(attempt)
        # A leader that answers probes but fails requests is asked again only at the pace of the probes.
        search = self._start_search()
        await asyncio.wait([search])
        search.result()
        return None

    def _record_failure(self, error: Exception) -> None:
        self._failure = error
        # To a client that has never seen the log, an aggregator may still be importing an older store.
        has_seen_log = self.transport.watermark.position is not None
        if isinstance(error, LedgerRollbackError) or (has_seen_log and isinstance(error, LogNotFoundError)):
            self._rollback = error

    def _start_search(self) -> asyncio.Task[None]:
        if self._search is None or self._search.done():
            self._search = suppress_exception_log(asyncio.create_task(self._find_leader()))
        return self._search

    async def _find_leader(self) -> None:
        known = {contact for contact in (*self.aggregators, self.leader) if contact is not None}
        tasks = [asyncio.create_task(self._probe_until_leader(contact)) for contact in known]
        tasks.append(asyncio.create_task(self._watch_store(known)))
        try:
            leader = await next(iter(asyncio.as_completed(tasks)))
        finally:
            for task in tasks:
                suppress_exception_log(task).cancel()
        self._rollback, self._failure = None, StoreUnavailableError(f"{leader.url} leads, but is slow")
        self.adopt_leader(leader)

    def adopt_leader(self, leader: AggregatorContact) -> None:
        """`leader` must be verified. Requests to the previous one start again."""
        if leader != self.leader:
            self.leader = leader
            while self._attempts:
                self._attempts.pop().reschedule(0.0)

    async def _wait_between_store_reads(self, read_seconds: float = 0.0) -> None:
        interval_seconds = max(
            self.client_count / MAX_FLEET_STORE_READS_PER_SECOND,
            STORE_INTERVAL_RATIO * read_seconds,
            MIN_STORE_INTERVAL_SECONDS,
        )
        await asyncio.sleep(min(interval_seconds, MAX_STORE_INTERVAL_SECONDS) * random.uniform(0.5, 1.0))

    async def _probe_until_leader(self, contact: AggregatorContact) -> AggregatorContact:
        reply_count = self._reply_count
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if contact == self.leader and self._reply_count > reply_count:
                return contact
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                    await self.transport.call_method(contact, aggregation.CONFIRM_LEADERSHIP, None)
                return contact
            except (StoreUnavailableError, LedgerRollbackError) as error:
                self._record_failure(error)
            except TimeoutError:
                pass

    async def _watch_store(self, known: set[AggregatorContact]) -> AggregatorContact:
        """Return a leader that is not in `known`."""
        if known:
            await self._wait_between_store_reads()
        async with contextlib.AsyncExitStack() as stack:
            stores = self._open_stores()
            stack.push_async_callback(stores.close)
            release_time = time.monotonic() + MAX_STORE_HOLD_SECONDS
            while True:
                start_time, end_time = time.monotonic(), math.inf
                try:
                    address = (await read_tip(stores)).address
                    end_time = time.monotonic()
                    if address and (contact := aggregation.decode_address(address)) not in known:
                        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                            await verify_leader(self.transport, stores, contact)
                        return contact
                except (StoreUnavailableError, LedgerRollbackError, LogNotFoundError) as error:
                    self._record_failure(error)
                except ConfigurationError as error:
                    # To a store that was just opened, a loss of durability looks like a wrong setting.
                    if self.leader is None:
                        raise
                    self._record_failure(error)
                except TimeoutError:
                    pass
                read_seconds = min(end_time, time.monotonic()) - start_time
                if time.monotonic() >= release_time:
                    # Searching shards could otherwise hold all connections that an aggregator needs.
                    await stack.aclose()
                    stack.push_async_callback((stores := self._open_stores()).close)
                await self._wait_between_store_reads(read_seconds)
