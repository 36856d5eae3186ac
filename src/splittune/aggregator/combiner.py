"""Commits the submissions of all of an aggregator's shards together."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.ledger.client import GroupCommit, Ledger
from splittune.ledger.records import Outcome
from splittune.ledger.submissions import Submission, compute_commit_interval
from splittune.monitoring import create_counters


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
        self._has_submissions = asyncio.Event()
        self._commit_seconds = 0.0
        self._reply_times: dict[str, float] = {}
        self._turnaround_seconds: dict[str, float] = {}
        """By shard ID, the time from a reply to the shard's next submission."""

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return once the commit is confirmed. Cancelling drops a submission that is still queued."""
        future = asyncio.get_running_loop().create_future()
        self._queued[future] = submission
        reply_time = self._reply_times.get(submission.shard_id, -math.inf)
        self._turnaround_seconds[submission.shard_id] = time.monotonic() - reply_time
        self._has_submissions.set()
        try:
            return await future
        finally:
            self._queued.pop(future, None)

    async def run(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        executor = ThreadPoolExecutor(1, thread_name_prefix="group-commit")
        while True:
            await self._wait_for_shards(set())
            batch, self._queued = self._queued, {}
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
            self._commit_seconds = loop.time() - start_time
            shard_ids = {submission.shard_id for submission in submissions}
            self._reply_times |= dict.fromkeys(shard_ids, time.monotonic())
            self.counters.update(group_commits_total=1, submissions_total=len(batch))
            byte_count = sum(len(total) for _, total in commit.groups.values())
            budget_seconds = compute_commit_interval(self._settings, byte_count, self._count_aggregators())
            await asyncio.sleep(start_time + budget_seconds - loop.time())
            # A busy shard submits again at once. If it missed the next commit, it would wait for two.
            busy_ids = {key for key in shard_ids if self._turnaround_seconds[key] < self._commit_seconds}
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(start_time + 2 * self._commit_seconds):
                    await self._wait_for_shards(busy_ids)

    async def _wait_for_shards(self, shard_ids: set[str]) -> None:
        """Return once the queue is not empty, and has a submission of each of `shard_ids`."""
        while not self._queued or shard_ids - {submission.shard_id for submission in self._queued.values()}:
            self._has_submissions.clear()
            await self._has_submissions.wait()
