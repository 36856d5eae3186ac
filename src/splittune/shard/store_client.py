"""Calls of the ledger from a shard's event loop."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import Any, ParamSpec, TypeVar

from splittune.errors import (
    LedgerRollbackError,
    RefusalCode,
    RefusalError,
    RunNotFoundError,
    StoreUnavailableError,
)
from splittune.ledger.client import Ledger
from splittune.ledger.operations import Operation
from splittune.protocol import aggregation
from splittune.rpc.leader import LeaderClient
from splittune.shard.call_window import CallWindow
from splittune.shard.refusals import build_retryable_refusal

MAX_PENDING_CALLS = 1024
TARGET_CALL_FRACTION = 0.4
"""Of the timeout. Slower calls reduce the number in progress."""

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


@dataclass
class _CallQueue:
    window: CallWindow = field(default_factory=CallWindow)
    pending_count: int = 0
    executor: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(1, "ledger"))


@dataclass(frozen=True)
class StoreClient:
    """Bounds the calls that phones' requests cause, and turns the ledger's errors into refusals.

    A call returns, or raises RefusalError, within `timeout_seconds`.
    """

    leader: LeaderClient
    run_id: bytes = b""
    """The deployment's operations need none."""
    _queue: _CallQueue = field(default_factory=_CallQueue)

    def select_run(self, run_id: bytes) -> "StoreClient":
        """Return a client that shares this one's limits."""
        return replace(self, run_id=run_id)

    def create_ledger(self) -> Ledger:
        """Return a blocking client for another thread. Its calls count against no limit."""
        return Ledger(_LeaderConnection(self.leader, asyncio.get_running_loop()), self.run_id)

    async def call_ledger(
        self, operation: Operation[Parameters, Result], *arguments: Parameters.args, **_: Parameters.kwargs
    ) -> Result:
        async with self._admit_call():
            return await self.leader.call_operation(operation, self.run_id, *arguments)

    async def call_method(self, method: aggregation.Method[Any, Result], request: object) -> Result:
        async with self._admit_call():
            return await self.leader.call_method(method, request)

    async def run_with_ledger(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Call `function(ledger, *arguments)` in a thread, for the methods that transfer vectors or lists."""
        async with self._admit_call():
            call = self._queue.executor.submit(function, self.create_ledger(), *arguments)
            return await asyncio.wrap_future(call)

    @contextlib.asynccontextmanager
    async def _admit_call(self) -> AsyncIterator[None]:
        if self._queue.pending_count >= MAX_PENDING_CALLS:
            raise build_retryable_refusal(RefusalCode.OVERLOADED, "too many calls wait for the store")
        self._queue.pending_count += 1
        try:
            timeout_seconds = self.leader.timeout_seconds
            async with (
                asyncio.timeout(timeout_seconds),
                self._queue.window.hold_slot(TARGET_CALL_FRACTION * timeout_seconds),
            ):
                yield
        except (StoreUnavailableError, TimeoutError) as error:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE) from error
        except LedgerRollbackError as error:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, str(error)) from error
        except RunNotFoundError as error:
            raise RefusalError(RefusalCode.RUN_CLOSED, str(error)) from error
        finally:
            self._queue.pending_count -= 1


class _LeaderConnection:
    """Gives a thread the ledger's operations and blobs, all from the leader."""

    def __init__(self, leader: LeaderClient, loop: asyncio.AbstractEventLoop) -> None:
        self._leader = leader
        self._loop = loop

    def call(self, operation: Operation[..., Result], run_id: bytes, *arguments: Any) -> Result:
        return self._run_coroutine(self._leader.call_operation(operation, run_id, *arguments))

    def read_blobs(self, names: Sequence[str]) -> list[bytes]:
        return self._run_coroutine(self._leader.call_method(aggregation.READ_BLOBS, list(names)))

    def write_blobs(self, contents: Sequence[bytes]) -> list[str]:
        return self._run_coroutine(self._leader.call_method(aggregation.WRITE_BLOBS, list(contents)))

    def iterate_records(self, first_index: int = 0) -> Iterator[bytes]:
        raise AssertionError("a shard does not read the log")

    def close(self) -> None:
        """The shard closes the leader's client."""

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        # The loop may stop first, when the shard exits.
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(
            2 * self._leader.timeout_seconds
        )
