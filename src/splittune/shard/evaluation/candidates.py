"""A shard's view of the candidates and their results. It creates a candidate when a phone needs one."""

import asyncio
import contextlib
import math
import random
import time
from dataclasses import dataclass, field
from typing import NoReturn

from splittune.config.run import RunSettings
from splittune.errors import RefusalError
from splittune.evaluation.results import FederatedResults, read_federated_results
from splittune.evaluation.schedule import compute_due_token_count, compute_return_delay
from splittune.ledger.client import Ledger
from splittune.ledger.records import Candidate, RunState
from splittune.protocol.refusals import draw_backoff_seconds
from splittune.shard.run_tracker import RunTracker
from splittune.shard.store_client import StoreClient
from splittune.training.progress import estimate_run_length

REFRESH_INTERVAL_SECONDS = 5.0
MAX_FLEET_REPORTS_PER_SECOND = 10_000
"""Each refresh reads all reports from the leader, so many shards with many reports refresh less often."""
FIGURE_NAMES = ("perplexity", "top1_accuracy", "top3_accuracy", "keystroke_savings")


@dataclass(kw_only=True)
class CandidateTracker:
    settings: RunSettings
    store: StoreClient
    run_tracker: RunTracker
    results: FederatedResults = field(default_factory=FederatedResults)
    _combined_count: int | None = None
    """The reports in `results`, or None before the first read."""
    _first_request: tuple[float, int] | None = None
    """Its time, and the run's acknowledged tokens then."""
    _close_time: float = math.inf
    """The time of the first request after the run was closed."""
    _lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def fetch_newest_candidate(self) -> Candidate:
        if self._first_request is None:
            self._first_request = (time.monotonic(), self.run_tracker.view.progress.acknowledged_token_count)
        candidates = await self.store.call_ledger(Ledger.list_candidates)
        if candidates and not self._is_successor_due(candidates[-1]):
            return candidates[-1]
        # One request copies the adapters, and the others then find the copy.
        async with self._lock:
            while True:
                candidates = await self.store.call_ledger(Ledger.list_candidates)
                if candidates and not self._is_successor_due(candidates[-1]):
                    return candidates[-1]
                await self.store.run_with_ledger(Ledger.add_candidate, len(candidates))

    def estimate_successor_delay(self, newest: Candidate) -> float:
        view = self.run_tracker.view
        assert self._first_request is not None
        start_time, start_token_count = self._first_request
        token_count = view.progress.acknowledged_token_count
        run_token_count = estimate_run_length(self.settings.training, view.progress)
        remaining_token_count = min(self._compute_due_token_count(newest), run_token_count) - token_count
        now = time.monotonic()
        if view.run_state in (RunState.DRAINING, RunState.SEALED):
            self._close_time = min(self._close_time, now)
            return draw_backoff_seconds(now - self._close_time)
        observed_token_count = token_count - start_token_count
        delay_seconds = compute_return_delay(remaining_token_count, observed_token_count, now - start_time)
        return delay_seconds * random.uniform(1.0, 1.1)

    async def fetch_baseline_indexes(self, newest_index: int) -> list[int]:
        if self._combined_count is None:
            await self._refresh_results()
        return self.results.list_baseline_indexes(newest_index)

    async def follow_reports(self) -> NoReturn:
        while True:
            with contextlib.suppress(RefusalError):
                await self._refresh_results()
            fleet_report_count = (self._combined_count or 0) * len(self.run_tracker.shards)
            await asyncio.sleep(
                max(REFRESH_INTERVAL_SECONDS, fleet_report_count / MAX_FLEET_REPORTS_PER_SECOND)
            )

    async def _refresh_results(self) -> None:
        report_count = await self.store.call_ledger(Ledger.count_evaluation_reports)
        if report_count != self._combined_count:
            self.results = await self.store.run_with_ledger(read_federated_results, self.settings.evaluation)
            self._combined_count = report_count

    def collect_metrics(self) -> dict[str, float]:
        """The figures are 0 until enough phones have reported."""
        latest = self.results.latest
        metrics: dict[str, float] = {
            "evaluation_phones": latest.phone_count if latest else 0,
            "evaluation_version": latest.candidate.shard_version_number if latest else 0,
            "evaluation_worse_than_start": float(latest.is_worse_than_start) if latest else 0,
        }
        for name in FIGURE_NAMES:
            metrics[f"evaluation_{name}"] = getattr(latest.evaluation, name) if latest else 0
            metrics[f"evaluation_start_{name}"] = getattr(latest.start_evaluation, name) if latest else 0
        return metrics

    def _is_successor_due(self, newest: Candidate) -> bool:
        view = self.run_tracker.view
        if view.run_state in (RunState.DRAINING, RunState.SEALED):
            return view.run_state is RunState.SEALED and not newest.is_final
        return view.progress.acknowledged_token_count >= self._compute_due_token_count(newest)

    def _compute_due_token_count(self, newest: Candidate) -> int:
        run_token_count = estimate_run_length(self.settings.training, self.run_tracker.view.progress)
        return compute_due_token_count(
            newest.token_count, run_token_count, self.settings.evaluation.interval_count
        )
