"""Calls of the blocking ledger from a shard's event loop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.shard.refusals import build_retryable_refusal
from splittune.store.ledger import Ledger

THREAD_COUNT = 2
MAX_PENDING_CALLS = 128

Result = TypeVar("Result")


class StoreClient:
    """Bounds the calls that phones' requests cause, and turns the ledger's errors into refusals."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        self._executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix="store")
        # Calls wait here and not in the executor, whose queue would keep those that have timed out.
        self._free_threads = asyncio.Semaphore(THREAD_COUNT)
        self._pending_count = 0

    async def call_ledger(self, method: Callable[..., Result], *arguments: Any) -> Result:
        """Return the method's result, or raise RefusalError within the store's `timeout_seconds`.

        A call that times out or is cancelled before it gets a thread never runs.
        """
        if self._pending_count >= MAX_PENDING_CALLS:
            raise build_retryable_refusal(RefusalCode.OVERLOADED, "too many calls wait for the store")
        self._pending_count += 1
        try:
            async with asyncio.timeout(self.ledger.settings.timeout_seconds):
                await self._free_threads.acquire()
                call = asyncio.get_running_loop().run_in_executor(self._executor, method, *arguments)
                call.add_done_callback(lambda _: self._free_threads.release())
                await asyncio.wait([suppress_exception_log(call)])
                return call.result()
        except (StoreUnavailableError, TimeoutError) as error:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE) from error
        except LedgerRollbackError as error:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, str(error)) from error
        finally:
            self._pending_count -= 1
