"""When a shard or an aggregator starts its next group commit."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from typing import NoReturn

MAX_COMMIT_COUNT = 6
MIN_INTERVAL_SECONDS = 0.05
"""Faster commits of large sums never overlap. Each costs a sum of each stream, however few its updates."""
LARGE_SUM_BYTES = 2**19
"""For smaller ones, that interval shrinks in proportion."""


class CommitPipeline:
    """Starts a commit at once when idle. Slow commits overlap, evenly spaced, so that no update waits long.

    See journal/commit-pipeline.md.
    """

    def __init__(self, max_commit_count: int = MAX_COMMIT_COUNT) -> None:
        self._max_commit_count = max_commit_count
        self._commit_count = 0
        self._commit_seconds = math.inf
        """The duration of the last commit."""
        self._has_changed = asyncio.Event()
        self._sum_bytes = 0
        """Of the largest work so far."""

    @property
    def commit_count(self) -> int:
        return self._commit_count

    def announce_work(self, sum_bytes: int = LARGE_SUM_BYTES) -> None:
        self._sum_bytes = max(self._sum_bytes, sum_bytes)
        self._has_changed.set()

    async def run(
        self, has_work: Callable[[], object], start_commit: Callable[[], tuple[Awaitable[object], float]]
    ) -> NoReturn:
        """`start_commit` takes all work. It returns the commit, and the least seconds until the next one."""
        loop = asyncio.get_running_loop()
        start_time = -math.inf
        async with asyncio.TaskGroup() as group:
            while True:
                self._has_changed.clear()
                wait_seconds = self._get_wait_seconds(loop.time() - start_time) if has_work() else math.inf
                if wait_seconds > 0:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(wait_seconds if wait_seconds < math.inf else None):
                            await self._has_changed.wait()
                    continue
                start_time = loop.time()
                commit, min_seconds = start_commit()
                self._commit_count += 1
                group.create_task(self._await_commit(commit, start_time))
                await asyncio.sleep(min_seconds)

    def _get_wait_seconds(self, elapsed_seconds: float) -> float:
        if self._commit_count in (0, self._max_commit_count):
            return math.inf if self._commit_count else 0.0
        min_seconds = MIN_INTERVAL_SECONDS * min(self._sum_bytes / LARGE_SUM_BYTES, 1.0)
        return max(self._commit_seconds / self._max_commit_count, min_seconds) - elapsed_seconds

    async def _await_commit(self, commit: Awaitable[object], start_time: float) -> None:
        await commit
        self._commit_count -= 1
        self._commit_seconds = asyncio.get_running_loop().time() - start_time
        self._has_changed.set()
