"""Lets threads use a `LedgerNode`."""

import asyncio
import contextlib
import random
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterator, Sequence
from typing import Any, Protocol, TypeVar

from splittune.commitlog import LogPosition
from splittune.errors import NotLeaderError, RunNotFoundError, StoreUnavailableError
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import Operation, OperationKind
from splittune.ledger.operations.routing import apply_in_order
from splittune.ledger.ordering import send_in_order

MAX_CLAIM_COUNT = 10
CLAIM_BACKOFF_SECONDS = 0.02
RECORD_BATCH_BYTES = 2**22

Result = TypeVar("Result")
RemoteCall = Callable[[Operation[..., Any], bytes, Sequence[Any]], Awaitable[Any]]
FindLeader = Callable[[LedgerNode], Awaitable[RemoteCall | None]]
"""Returns the function that calls an operation on the leader, or None if no server leads."""


class Connection(Protocol):
    """How a blocking client reaches the ledger. Thread-safe."""

    def call(self, operation: Operation[..., Result], run_id: bytes, *args: Any) -> Result: ...

    def read_blobs(self, names: Sequence[str]) -> list[bytes]: ...

    def write_blobs(self, contents: Sequence[bytes]) -> list[str]: ...

    def iterate_records(self, first_index: int = 0) -> Iterator[bytes]:
        """Yield the records from entry `first_index` on that were committed before the first is requested."""

    def close(self) -> None: ...


class NodeConnection:
    """Calls operations on a node that leads. A subclass routes them otherwise in `call_operation`."""

    def __init__(self, node: LedgerNode, loop: asyncio.AbstractEventLoop) -> None:
        self.node = node
        self._loop = loop

    async def call_operation(
        self, operation: Operation[..., Result], run_id: bytes, args: Sequence[Any]
    ) -> Result:
        return await self.node.call(operation, *args, run_id=run_id)

    def call(self, operation: Operation[..., Result], run_id: bytes, *args: Any) -> Result:
        return self.run_coroutine(self.call_operation(operation, run_id, args))

    def read_blobs(self, names: Sequence[str]) -> list[bytes]:
        return self.run_coroutine(self.node.read_blobs(names))

    def write_blobs(self, contents: Sequence[bytes]) -> list[str]:
        return self.run_coroutine(self.node.write_blobs(contents))

    def iterate_records(self, first_index: int = 0) -> Iterator[bytes]:
        batches = self._iterate_batches(first_index)
        try:
            while batch := self.run_coroutine(_get_next_batch(batches)):
                yield from batch
        finally:
            if not self._loop.is_closed():
                self.run_coroutine(batches.aclose())

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def close(self) -> None:
        """The node belongs to the caller."""

    def read_position(self) -> LogPosition:
        """Return a committed position that covers all that was acknowledged before the call."""
        return self.run_coroutine(self._confirm_position())

    async def _confirm_position(self) -> LogPosition:
        with contextlib.suppress(NotLeaderError):
            await self.node.confirm_leadership()
        await self._catch_up()
        return self.node.position

    async def _iterate_batches(self, first_index: int) -> AsyncGenerator[list[bytes], None]:
        await self._confirm_position()
        batch: list[bytes] = []
        byte_count = 0
        log = self.node.leader or self.node.follower
        async with contextlib.aclosing(log.iterate_entries(first_index)) as entries:
            async for _, records in entries:
                batch += records
                byte_count += sum(map(len, records))
                if byte_count >= RECORD_BATCH_BYTES:
                    yield batch
                    batch, byte_count = [], 0
        yield batch

    async def _catch_up(self) -> None:
        if not await self.node.catch_up():
            raise StoreUnavailableError(
                "the reachable stores disagree about the log's last entry; start an aggregator, or make all "
                "members of the store reachable"
            )


class StandaloneConnection(NodeConnection):
    """Has its own node and event loop, and works whether or not servers run.

    If no server leads, it answers a read from the log, without writing, and becomes the leader for a write.
    """

    def __init__(self, node: LedgerNode, find_leader: FindLeader | None = None) -> None:
        super().__init__(node, asyncio.new_event_loop())
        self._find_leader = find_leader
        self._thread = threading.Thread(target=self._loop.run_forever, name="ledger", daemon=True)
        self._thread.start()

    def call(self, operation: Operation[..., Any], run_id: bytes, *args: Any) -> Any:
        if not operation.is_ordered:
            return super().call(operation, run_id, *args)
        return call_in_order(self, operation, run_id, args)

    async def call_operation(
        self, operation: Operation[..., Result], run_id: bytes, args: Sequence[Any]
    ) -> Result:
        for attempt_index in range(MAX_CLAIM_COUNT - 1):
            try:
                return await self._attempt_operation(operation, run_id, args)
            except NotLeaderError:
                await asyncio.sleep(random.uniform(0, CLAIM_BACKOFF_SECONDS * attempt_index**2))
        return await self._attempt_operation(operation, run_id, args)

    def close(self) -> None:
        if self._thread.is_alive():
            self.run_coroutine(self._shut_down())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _attempt_operation(
        self, operation: Operation[..., Result], run_id: bytes, args: Sequence[Any]
    ) -> Result:
        node = self.node
        is_local = node.is_leader or operation.kind is OperationKind.SCAN
        if self._find_leader and not is_local and (call_remotely := await self._find_leader(node)):
            try:
                return await call_remotely(operation, run_id, args)
            except RunNotFoundError:
                # A server does not load an archived run.
                if operation.kind is OperationKind.COMMAND:
                    raise
        if operation.kind is OperationKind.COMMAND:
            await node.claim_leadership()
        if not node.is_leader:
            await self._catch_up()
        if not node.is_leader:
            return await node.read_locally(operation, *args, run_id=run_id)
        if operation.kind is OperationKind.PEEK:
            # Another process may have taken over without this one noticing yet.
            await node.confirm_leadership()
        return await node.call(operation, *args, run_id=run_id)

    async def _shut_down(self) -> None:
        await self.node.close()
        if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        await self._loop.shutdown_asyncgens()


def call_in_order(
    connection: Connection,
    operation: Operation[..., None],
    run_id: bytes,
    args: Sequence[Any],
    command_id: bytes = b"",
) -> None:
    """`command_id` is that of a command which may already have been applied."""
    call = (operation.name, operation.encode_arguments(run_id, args))
    send_in_order(lambda order: connection.call(apply_in_order, run_id, order, *call), command_id)


async def _get_next_batch(batches: AsyncGenerator[list[bytes], None]) -> list[bytes]:
    return await anext(batches, [])
