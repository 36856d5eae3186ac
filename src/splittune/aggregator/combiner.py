"""Commits the submissions of all of an aggregator's shards together."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.ledger.client import GroupCommit, Ledger
from splittune.ledger.records import Outcome
from splittune.ledger.submissions import Submission, compute_commit_interval
from splittune.monitoring import create_counters
from splittune.protocol.commit_pipeline import CommitPipeline

MAX_COMMIT_COUNT = 6


class CommitCombiner:
    """Commits at once when idle. Under load, one commit takes all submissions since the previous one."""

    def __init__(
        self,
        ledger: Ledger,
        settings: StoreSettings,
        on_commit: Callable[[GroupCommit], None],
        count_aggregators: Callable[[], int],
    ) -> None:
        """The aggregators share `settings.write_budget_bytes_per_second`."""
        self._settings = settings
        self._count_aggregators = count_aggregators
        self.counters = create_counters(["group_commits_total", "submissions_total"])
        self._ledger = ledger
        self._on_commit = on_commit
        self._queued: dict[asyncio.Future[list[Outcome | None]], Submission] = {}
        self._pipeline = CommitPipeline(MAX_COMMIT_COUNT)
        self._executor = ThreadPoolExecutor(MAX_COMMIT_COUNT, thread_name_prefix="group-commit")

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return once the commit is confirmed. Cancelling drops a submission that is still queued."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = submission
        self._pipeline.announce_work()
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    async def run(self) -> NoReturn:
        await self._pipeline.run(lambda: self._queued, self._start_commit)

    def _start_commit(self) -> tuple[Awaitable[None], float]:
        batch, self._queued = self._queued, {}
        sizes = {key: len(total.gradient_sum) for item in batch.values() for key, total in item.sums.items()}
        seconds = compute_commit_interval(self._settings, sum(sizes.values()), self._count_aggregators())
        return self._commit_batch(batch), seconds

    async def _commit_batch(self, batch: dict[asyncio.Future[list[Outcome | None]], Submission]) -> None:
        try:
            pending = self._executor.submit(self._ledger.commit_submissions, list(batch.values()))
            commit = await asyncio.wrap_future(pending)
        except (StoreUnavailableError, LedgerRollbackError) as error:
            for future in batch:
                if not future.done():
                    future.set_exception(error)
            return
        for future, outcomes in zip(batch, commit.outcomes, strict=True):
            if not future.done():
                future.set_result(outcomes)
        self._on_commit(commit)
        self.counters.update(group_commits_total=1, submissions_total=len(batch))
