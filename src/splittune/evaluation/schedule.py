"""When a candidate is due, and which candidates a phone evaluates."""

import math
from collections.abc import Sequence

from splittune.evaluation.results import START_INDEX
from splittune.ledger.records import EvaluationReport

MAX_REPORTS_PER_CANDIDATE = 4
"""Of one phone, on average. It bounds the rows of a phone whose batch changes all the time."""
MIN_DELAY_SECONDS = 0.5
MAX_DELAY_SECONDS = 3600.0


def compute_due_token_count(newest_token_count: int, run_token_count: int, interval_count: int) -> int:
    """Return the acknowledged tokens at which the candidate after the newest one is created."""
    return newest_token_count + math.ceil(run_token_count / interval_count)


def compute_return_delay(
    remaining_token_count: int, observed_token_count: int, observed_seconds: float
) -> float:
    """Return when the next candidate is expected. The delay is at most twice the observed time."""
    ratio = remaining_token_count / observed_token_count if observed_token_count else 1.0
    # A run that waits for its last phones, or for the operator, is polled less and less often.
    return min(max(min(max(ratio, 0.1), 2.0) * observed_seconds, MIN_DELAY_SECONDS), MAX_DELAY_SECONDS)


def select_candidate(
    reports: Sequence[EvaluationReport], batch_id: bytes, baseline_indexes: Sequence[int], newest_index: int
) -> int | None:
    """Return the next candidate for the phone that sent `reports`, or None if it is up to date.

    The newest candidate is compared with the start and with the baselines, so those come first.
    """
    has_newest = any(report.candidate_index == newest_index for report in reports)
    # With each candidate, a phone may have to score all earlier ones again.
    max_count = max(MAX_REPORTS_PER_CANDIDATE, newest_index // 2 + 2)
    if has_newest or len(reports) >= max_count * (newest_index + 1):
        return None
    reported_indexes = {report.candidate_index for report in reports if report.batch_id == batch_id}
    return min({START_INDEX, *baseline_indexes, newest_index} - reported_indexes)
