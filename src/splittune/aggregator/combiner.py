"""Commits the submissions of all of an aggregator's shards together."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.monitoring import create_counters
from splittune.store.groups import GroupCommit
from splittune.store.ledger import Ledger
from splittune.store.submissions import Submission
from splittune.store.update_rules import Outcome


class CommitCombiner:
    """Commits at once when idle. Under load, one transaction takes all submissions since the previous one."""

    def __init__(self, ledger: Ledger, on_commit: Callable[[GroupCommit], None]) -> None:
        self.aggregator_count = 1
        """The aggregators that share `write_budget_bytes_per_second`."""
        self.counters = create_counters(["group_commits_total", "submissions_total"])
        self._ledger = ledger
        self._on_commit = on_commit
        self._queued: dict[asyncio.Future[list[Outcome | None]], Submission] = {}
        self._has_submissions = asyncio.Event()

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return once the transaction is confirmed. Cancelling drops a submission that is still queued."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = submission
        self._has_submissions.set()
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    async def run(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        executor = ThreadPoolExecutor(1, thread_name_prefix="group-commit")
        while True:
            await self._has_submissions.wait()
            self._has_submissions.clear()
            batch, self._queued = self._queued, {}
            if not batch:
                continue
            start_time = loop.time()
            try:
                submissions = list(batch.values())
                commit = await loop.run_in_executor(executor, self._ledger.commit_submissions, submissions)
            except (StoreUnavailableError, LedgerRollbackError) as error:
                for future in batch:
                    if not future.done():
                        future.set_exception(error)
                continue
            for future, outcomes in zip(batch, commit.outcomes, strict=True):
                if not future.done():
                    future.set_result(outcomes)
            self._on_commit(commit)
            self.counters.update(group_commits_total=1, submissions_total=len(batch))
            fleet_bytes = self.aggregator_count * sum(len(total) for _, total in commit.groups.values())
            budget_seconds = fleet_bytes / self._ledger.settings.write_budget_bytes_per_second
            await asyncio.sleep(start_time + budget_seconds - loop.time())
