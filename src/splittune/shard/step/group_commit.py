"""Batches a shard's updates of both streams into submissions."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor

from splittune.errors import RefusalCode, RefusalError, StoreUnavailableError
from splittune.futures import run_by_size
from splittune.ledger.records import AnyUpdate, Outcome, PhoneUpdate, SavedPhoneUpdate, SavedStep, ShardUpdate
from splittune.ledger.submissions import RunConstants, Submission, plan_submissions
from splittune.protocol.commit_pipeline import CommitPipeline
from splittune.protocol.refusals import REFUSAL_RULES

logger = logging.getLogger(__name__)

MAX_COMMIT_COUNT = 12
"""A step holds its share of the computing limit while it waits, which takes up to 1 / this of a commit."""
MAX_PENDING_UPDATE_COUNT = 1024
MAX_PENDING_BYTES = 2**30
RETRY_SECONDS = 1.0
FAILURE_REPORT_SECONDS = 15.0
"""A failed commit counts for this long unless a later one succeeds, since none may follow."""

Replies = Sequence[Outcome | None]


class GroupCommitter:
    """Submits at once when idle. Under load, one submission takes all updates since the previous one.

    A commit raises RefusalError at the latest after `timeout_seconds`. After STORE_UNAVAILABLE or a
    cancellation, an update that was submitted may still be stored.
    """

    def __init__(
        self,
        get_run: Callable[[], RunConstants],
        shard_id: str,
        submit: Callable[[Submission], Awaitable[Replies]],
        timeout_seconds: float,
    ) -> None:
        self.timeout_seconds = timeout_seconds
        self._get_run = get_run
        self._shard_id = shard_id
        self._submit = submit
        # A dedicated thread keeps the sums from queuing behind other work in the loop's default executor.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="group-sum")
        self._queued: dict[asyncio.Future[Outcome], AnyUpdate] = {}
        self._committing: dict[asyncio.Future[Outcome], AnyUpdate] = {}
        self._pending_bytes = 0
        self._pipeline = CommitPipeline(MAX_COMMIT_COUNT)
        self._is_stopped = False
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
        if self._is_stopped:
            raise self._build_refusal(RefusalCode.STORE_UNAVAILABLE, "the shard no longer serves the run")
        pending_count = len(self._queued) + len(self._committing)
        if pending_count >= MAX_PENDING_UPDATE_COUNT or self._pending_bytes >= MAX_PENDING_BYTES:
            raise self._build_refusal(RefusalCode.OVERLOADED, f"{pending_count} updates await their commit")
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._queued[future] = update
        self._pending_bytes += update.gradient.nbytes
        self._pipeline.announce_work(update.gradient.nbytes)
        try:
            async with asyncio.timeout(self.timeout_seconds):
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
        try:
            await self._pipeline.run(lambda: self._queued, self._start_commit)
        finally:
            self._is_stopped = True
            futures = [*self._committing, *self._queued]
            _resolve_futures(futures, [RefusalCode.STORE_UNAVAILABLE] * len(futures))
            self._executor.shutdown(wait=False)

    def _start_commit(self) -> tuple[Awaitable[None], float]:
        batch, self._queued = self._queued, {}
        self._committing |= batch
        return self._commit_batch(batch), 0.0

    async def _commit_batch(self, batch: dict[asyncio.Future[Outcome], AnyUpdate]) -> None:
        _resolve_futures(list(batch), await self._commit_group(list(batch.values())))
        for future in batch:
            del self._committing[future]

    async def _commit_group(self, updates: list[AnyUpdate]) -> list[Outcome]:
        plan = plan_submissions(self._get_run(), self._shard_id, updates)
        byte_count = sum(update.gradient.nbytes for update in updates)
        step = await run_by_size(byte_count, _advance_plan, plan, None, executor=self._executor)
        while isinstance(step, Submission):
            try:
                replies = await self._submit(step)
            except StoreUnavailableError as error:
                self._record_failure(error)
                return [RefusalCode.STORE_UNAVAILABLE] * len(updates)
            if None in replies:
                step = await run_by_size(byte_count, _advance_plan, plan, replies, executor=self._executor)
            else:
                step = _advance_plan(plan, replies)
        self._is_store_available = True
        self._group_count += 1
        return step

    def _record_failure(self, error: StoreUnavailableError) -> None:
        if self._is_store_available:
            logger.warning("refusing commits: %s", error)
        self._failure_time = time.monotonic()
        self._is_store_available = False
        self._store_error_count += 1

    def _build_refusal(self, code: RefusalCode, detail: str = "") -> RefusalError:
        if not REFUSAL_RULES[code].is_temporary:
            return RefusalError(code, detail)
        return RefusalError(code, detail, RETRY_SECONDS * random.uniform(0.5, 1.5))


def _advance_plan(
    plan: Generator[Submission, Replies, list[Outcome]], replies: Replies | None
) -> Submission | list[Outcome]:
    """Sum the updates that still lack an outcome, or return all outcomes."""
    try:
        return next(plan) if replies is None else plan.send(replies)
    except StopIteration as end:
        return end.value


def _resolve_futures(futures: Sequence[asyncio.Future[Outcome]], outcomes: Sequence[Outcome]) -> None:
    for future, outcome in zip(futures, outcomes, strict=True):
        if not future.done():
            future.set_result(outcome)
