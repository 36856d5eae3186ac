"""Calls of the ledger from a shard's event loop."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.node import require_manifest
from splittune.ledger.operations import Operation, lifecycle
from splittune.ledger.submissions import RunConstants
from splittune.protocol import aggregation
from splittune.rpc.access import RunAccess
from splittune.rpc.leader import LeaderClient
from splittune.shard.refusals import build_retryable_refusal

MAX_PENDING_CALLS = 1024
MAX_CONCURRENT_CALLS = 32
"""Fewer than a transport's connections, so that phones' requests cannot delay a renewal or a commit."""

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class StoreClient:
    """Bounds the calls that phones' requests cause, and turns the ledger's errors into refusals.

    A call returns, or raises RefusalError, within `timeout_seconds`. One that waits for that long never runs.
    """

    def __init__(self, leader: LeaderClient, access: RunAccess) -> None:
        self.leader = leader
        self._run_constants: RunConstants | None = None
        self._access = access
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="ledger")
        self._free_calls = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._pending_count = 0

    def get_run_constants(self) -> RunConstants:
        assert self._run_constants is not None, "a shard has no view before load_run_constants"
        return self._run_constants

    async def load_run_constants(self) -> None:
        """Raises ConfigurationError if this shard's manifest is not the run's."""
        if self._run_constants is None:
            stored = await self.leader.call_operation(lifecycle.read_manifest)
            require_manifest(self._access.run_id, stored, self._access.manifest)
            self._run_constants = await self.leader.call_operation(lifecycle.read_run_constants)

    async def call_ledger(
        self, operation: Operation[Parameters, Result], *arguments: Parameters.args, **_: Parameters.kwargs
    ) -> Result:
        async with self._admit_call():
            return await self.leader.call_operation(operation, *arguments)

    async def call_method(self, method: aggregation.Method[Any, Result], request: object) -> Result:
        async with self._admit_call():
            return await self.leader.call_method(method, request)

    async def run_with_ledger(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Call `function(ledger, *arguments)` in a thread, for the methods that transfer vectors or lists."""
        ledger = Ledger(_LeaderConnection(self.leader, asyncio.get_running_loop()), self._access.run_id)
        async with self._admit_call():
            return await asyncio.wrap_future(self._executor.submit(function, ledger, *arguments))

    @contextlib.asynccontextmanager
    async def _admit_call(self) -> AsyncIterator[None]:
        if self._pending_count >= MAX_PENDING_CALLS:
            raise build_retryable_refusal(RefusalCode.OVERLOADED, "too many calls wait for the store")
        self._pending_count += 1
        try:
            async with asyncio.timeout(self.leader.timeout_seconds), self._free_calls:
                yield
        except (StoreUnavailableError, TimeoutError) as error:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE) from error
        except LedgerRollbackError as error:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, str(error)) from error
        finally:
            self._pending_count -= 1


class _LeaderConnection:
    """Gives a thread the ledger's operations and blobs, all from the leader."""

    def __init__(self, leader: LeaderClient, loop: asyncio.AbstractEventLoop) -> None:
        self._leader = leader
        self._loop = loop

    def call(self, operation: Operation[..., Result], *arguments: Any) -> Result:
        return self._run_coroutine(self._leader.call_operation(operation, *arguments))

    def read_blobs(self, names: Sequence[str]) -> list[bytes]:
        return self._run_coroutine(self._leader.call_method(aggregation.READ_BLOBS, list(names)))

    def write_blobs(self, contents: Sequence[bytes]) -> list[str]:
        return self._run_coroutine(self._leader.call_method(aggregation.WRITE_BLOBS, list(contents)))

    def iterate_records(self) -> Iterator[bytes]:
        raise AssertionError("a shard does not read the log")

    def close(self) -> None:
        """The shard closes the leader's client."""

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        # The loop may stop first, when the shard exits.
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(
            2 * self._leader.timeout_seconds
        )
