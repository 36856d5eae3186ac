"""Commits together what an aggregator's shards submit for one run."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, RunNotFoundError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.records import Outcome
from splittune.ledger.submissions import Submission, compute_commit_interval
from splittune.monitoring import create_counters
from splittune.protocol.commit_pipeline import LARGE_SUM_BYTES, MAX_COMMIT_COUNT, CommitPipeline

WRITER_INTERVAL_SECONDS = 0.025
"""Between an aggregator's commits, for each other one that commits. Each costs the store two blobs."""
MIN_COMMIT_COST_BYTES = LARGE_SUM_BYTES // 2
"""The store's requests make a smaller commit cost as much as this."""


class CommitCombiner:
    """Commits at once when idle. Under load, one commit takes all submissions since the previous one."""

    def __init__(
        self,
        ledger: Ledger,
        settings: StoreSettings,
        has_saved_update: Callable[[Submission], bool],
        count_writers: Callable[[], int],
        count_aggregators: Callable[[], int],
    ) -> None:
        """A writer is a busy run on one aggregator. All share `write_budget_bytes_per_second`.

        `count_aggregators` counts those that commit. `has_saved_update` may miss the latest updates.
        """
        self._settings = settings
        self._count_writers = count_writers
        self._count_aggregators = count_aggregators
        self.counters = create_counters(["group_commits_total", "submissions_total"])
        self.commit_time = -math.inf
        """When the last commit began."""
        self._ledger = ledger
        self._has_saved_update = has_saved_update
        self._queued: dict[asyncio.Future[list[Outcome | None]], Submission] = {}
        self._pipeline = CommitPipeline()
        self._executor = ThreadPoolExecutor(2 * MAX_COMMIT_COUNT, thread_name_prefix="group-commit")

    def collect_metrics(self) -> dict[str, float]:
        return {
            **self.counters,
            "queued_submissions": len(self._queued),
            "running_commits": self._pipeline.commit_count,
        }

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return once the commit is confirmed. Cancelling drops a submission that is still queued."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = submission
        sum_bytes = sum(len(total.gradient_sum) for total in submission.sums.values())
        self._pipeline.announce_work(max(sum_bytes, MIN_COMMIT_COST_BYTES))
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    async def run(self) -> NoReturn:
        await self._pipeline.run(lambda: self._queued, self._start_commit)

    def _start_commit(self) -> tuple[Awaitable[object], float]:
        batch, self._queued = self._queued, {}
        self.commit_time = time.monotonic()
        sizes = {key: len(total.gradient_sum) for item in batch.values() for key, total in item.sums.items()}
        seconds = compute_commit_interval(self._settings, sum(sizes.values()), self._count_writers())
        min_seconds = (self._count_aggregators() - 1) * WRITER_INTERVAL_SECONDS
        # The ledger refuses a whole sum for one duplicate, so the other submissions must not share it.
        repeated = {
            future: batch.pop(future) for future in list(batch) if self._has_saved_update(batch[future])
        }
        commits = map(self._commit_batch, filter(None, (batch, repeated)))
        return asyncio.gather(*commits), max(seconds, min_seconds)

    async def _commit_batch(self, batch: dict[asyncio.Future[list[Outcome | None]], Submission]) -> None:
        try:
            pending = self._executor.submit(self._ledger.commit_submissions, list(batch.values()))
            commit = await asyncio.wrap_future(pending)
        except (StoreUnavailableError, LedgerRollbackError, RunNotFoundError) as error:
            for future in batch:
                if not future.done():
                    future.set_exception(error)
            return
        for future, outcomes in zip(batch, commit.outcomes, strict=True):
            if not future.done():
                future.set_result(outcomes)
        self.counters.update(group_commits_total=1, submissions_total=len(batch))
