"""Batches a shard's updates of both streams into submissions."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import Any

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.protocol.refusals import REFUSAL_RULES
from splittune.store.ledger import Ledger
from splittune.store.records import PhoneUpdate, SavedPhoneUpdate, SavedStep, ShardUpdate
from splittune.store.submissions import Submission, UpdateGroup
from splittune.store.update_rules import AnyUpdate, Outcome

logger = logging.getLogger(__name__)

MAX_PENDING_UPDATE_COUNT = 1024
MAX_PENDING_BYTES = 2**30
RETRY_SECONDS = 1.0
FAILURE_REPORT_SECONDS = 15.0
"""A failed commit counts for this long unless a later one succeeds, since none may follow."""
SUM_INTERVAL_SECONDS = 0.02
"""While a submission awaits its reply, the queued updates are added to the next one this often."""


class GroupCommitter:
    """Submits at once when idle. Under load, one submission takes all updates since the previous one.

    A commit raises RefusalError at the latest after the store's `timeout_seconds`. After STORE_UNAVAILABLE or
    a cancellation, an update that was submitted may still be stored.
    """

    def __init__(
        self,
        ledger: Ledger,
        shard_id: str,
        submit: Callable[[Submission], Coroutine[Any, Any, list[Outcome | None]]],
    ) -> None:
        self._ledger = ledger
        self._shard_id = shard_id
        self._submit = submit
        self._queued: dict[asyncio.Future[Outcome], AnyUpdate] = {}
        self._committing: dict[asyncio.Future[Outcome], AnyUpdate] = {}
        self._next_group: UpdateGroup | None = None
        """Only the commit thread uses it."""
        self._pending_bytes = 0
        self._has_updates = asyncio.Event()
        self._stopped: Future[Any] = Future()
        self._is_store_available = True
        self._failure_time = -math.inf
        self._group_count = 0
        self._store_error_count = 0

    @property
    def is_failing(self) -> bool:
        return not self._is_store_available and time.monotonic() - self._failure_time < FAILURE_REPORT_SECONDS

    def collect_metrics(self) -> dict[str, float]:
        return {
            "pending_updates": len(self._queued) + len(self._committing),
            "group_commits_total": self._group_count,
            "store_errors_total": self._store_error_count,
        }

    async def commit_shard_update(self, update: ShardUpdate) -> SavedStep:
        """Return the step's durable receipt, which may name another attempt."""
        receipt = await self._commit_update(update)
        assert isinstance(receipt, SavedStep)
        return receipt

    async def commit_phone_update(self, update: PhoneUpdate) -> SavedPhoneUpdate:
        """Return the durable receipt of the phone update of these steps, which may name another attempt."""
        receipt = await self._commit_update(update)
        assert isinstance(receipt, SavedPhoneUpdate)
        return receipt

    async def _commit_update(self, update: AnyUpdate) -> SavedStep | SavedPhoneUpdate:
        if self._stopped.done():
            raise self._build_refusal(RefusalCode.STORE_UNAVAILABLE, "the shard is stopping")
        pending_count = len(self._queued) + len(self._committing)
        if pending_count >= MAX_PENDING_UPDATE_COUNT or self._pending_bytes >= MAX_PENDING_BYTES:
            raise self._build_refusal(RefusalCode.OVERLOADED, f"{pending_count} updates await their commit")
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._queued[future] = update
        self._pending_bytes += update.gradient.nbytes
        self._has_updates.set()
        try:
            async with asyncio.timeout(self._ledger.settings.timeout_seconds):
                outcome = await future
        except TimeoutError:
            outcome = RefusalCode.STORE_UNAVAILABLE
        finally:
            self._queued.pop(future, None)
            self._pending_bytes -= update.gradient.nbytes
        if isinstance(outcome, RefusalCode):
            raise self._build_refusal(outcome)
        return outcome

    async def run(self) -> None:
        """Commit groups until cancelled."""
        # A dedicated thread keeps the sums from queuing behind other work in the loop's default executor.
        executor = ThreadPoolExecutor(1, thread_name_prefix="group-commit")
        loop = asyncio.get_running_loop()
        try:
            while True:
                await self._has_updates.wait()
                self._has_updates.clear()
                self._committing, self._queued = self._queued, {}
                if updates := list(self._committing.values()):
                    outcomes = await loop.run_in_executor(executor, self._commit_group, updates, loop)
                    _resolve_futures(list(self._committing), outcomes)
                    self._committing = {}
        finally:
            futures = [*self._committing, *self._queued]
            _resolve_futures(futures, [RefusalCode.STORE_UNAVAILABLE] * len(futures))
            self._stopped.set_result(None)
            executor.shutdown(wait=False)

    def _commit_group(self, updates: list[AnyUpdate], loop: asyncio.AbstractEventLoop) -> list[Outcome]:
        def submit(submission: Submission) -> list[Outcome | None]:
            if not self._stopped.done():
                reply = asyncio.run_coroutine_threadsafe(self._submit(submission), loop)
                while not wait([reply, self._stopped], SUM_INTERVAL_SECONDS, FIRST_COMPLETED).done:
                    self._next_group = self._sum_updates(list(self._queued.values()))
            if self._stopped.done():
                return [RefusalCode.STORE_UNAVAILABLE] * len(submission.updates)
            return reply.result()

        try:
            outcomes = self._ledger.commit_group(self._shard_id, self._sum_updates(updates), submit)
        except StoreUnavailableError as error:
            if self._is_store_available:
                logger.warning("refusing commits: %s", error)
            self._failure_time = time.monotonic()
            self._is_store_available = False
            self._store_error_count += 1
            return [RefusalCode.STORE_UNAVAILABLE] * len(updates)
        except LedgerRollbackError as error:
            logger.error("refusing commits: %s", error)
            return [RefusalCode.LEDGER_ROLLBACK] * len(updates)
        self._is_store_available = True
        self._group_count += 1
        return outcomes

    def _sum_updates(self, updates: list[AnyUpdate]) -> UpdateGroup:
        """Take over `_next_group`, unless one of its updates was cancelled."""
        group, self._next_group = self._next_group, None
        if group is None or list(map(id, group)) != list(map(id, updates[: len(group)])):
            group = UpdateGroup(self._ledger.run_constants)
        group.add_updates(updates[len(group) :])
        return group

    def _build_refusal(self, code: RefusalCode, detail: str = "") -> RefusalError:
        if not REFUSAL_RULES[code].is_temporary:
            return RefusalError(code, detail)
        return RefusalError(code, detail, RETRY_SECONDS * random.uniform(0.5, 1.5))


def _resolve_futures(futures: Sequence[asyncio.Future[Outcome]], outcomes: Sequence[Outcome]) -> None:
    for future, outcome in zip(futures, outcomes, strict=True):
        if not future.done():
            future.set_result(outcome)
