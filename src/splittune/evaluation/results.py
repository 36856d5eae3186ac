"""Combines the phones' reports into figures for each candidate, and selects the best candidate."""

import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from splittune.config.evaluation import EvaluationSettings
from splittune.evaluation.sums import Evaluation, EvaluationSums
from splittune.store.evaluations import Candidate, EvaluationLedger, EvaluationReport

START_INDEX = 0
MIN_REGRESSION_NATS = 0.01
MIN_REGRESSION_STANDARD_ERRORS = 3.0
MAX_PHONE_DIFFERENCE_NATS = 0.5
"""Bounds the influence of one phone's report on a comparison."""
MAX_REQUIRED_PHONE_COUNT = 20
"""An export waits for half of the evaluating phones, up to this many. One of five can hide a regression."""

_Reports = Mapping[tuple[bytes, bytes], EvaluationSums]
"""Of one candidate, by phone ID and batch ID."""


@dataclass(frozen=True, kw_only=True)
class CandidateResult:
    candidate: Candidate
    phone_count: int
    evaluation: Evaluation
    start_evaluation: Evaluation
    """Of the run's initial adapters, on the same phones and text."""
    is_worse_than_start: bool


@dataclass(frozen=True, kw_only=True)
class FederatedResults:
    results: tuple[CandidateResult, ...] = ()
    """Of the candidates that enough phones have evaluated, oldest first."""
    accepted_indexes: tuple[int, ...] = (START_INDEX,)
    """Of the candidates that became the best, oldest first."""
    undecided_indexes: frozenset[int] = frozenset()
    """Of the accepted candidates whose mean loss rose, but by no more than noise explains."""

    @property
    def best_candidate_index(self) -> int:
        return self.accepted_indexes[-1]

    @property
    def latest(self) -> CandidateResult | None:
        return self.results[-1] if self.results else None

    @property
    def best(self) -> CandidateResult | None:
        return next(
            (item for item in self.results if item.candidate.candidate_index == self.best_candidate_index),
            None,
        )

    @property
    def has_regressed(self) -> bool:
        """Whether an earlier candidate is better than the latest."""
        return self.latest is not self.best

    @property
    def is_worse_than_start(self) -> bool:
        return self.latest is not None and self.latest.is_worse_than_start

    def find_result(self, shard_version_number: int, phone_version_number: int) -> CandidateResult | None:
        numbers = (shard_version_number, phone_version_number)
        for result in reversed(self.results):
            if (result.candidate.shard_version_number, result.candidate.phone_version_number) == numbers:
                return result
        return None

    def is_decided(self, result: CandidateResult | None, max_phone_count: int = sys.maxsize) -> bool:
        """Return whether enough phones have evaluated a candidate, out of at most `max_phone_count`."""
        if result is None:
            return False
        required_count = min(max(item.phone_count for item in self.results), max_phone_count)
        if result.candidate.candidate_index not in self.undecided_indexes:
            required_count = min(math.ceil(required_count / 2), MAX_REQUIRED_PHONE_COUNT)
        return result.phone_count >= required_count

    def is_export_decided(self, result: CandidateResult | None, max_phone_count: int) -> bool:
        """Return whether the last version is decided, and no baseline of it may still be a regression."""
        if result is None:
            return False
        indexes = self.undecided_indexes.intersection(
            self.list_baseline_indexes(result.candidate.candidate_index)
        )
        baselines = (item for item in self.results if item.candidate.candidate_index in indexes)
        return all(self.is_decided(item, max_phone_count) for item in (result, *baselines))

    def list_baseline_indexes(self, newest_index: int) -> list[int]:
        """Return the best candidate before the newest, and its predecessors back to a decided one."""
        results = {result.candidate.candidate_index: result for result in self.results}
        indexes = [index for index in self.accepted_indexes if index < newest_index]
        decided_indexes = (index for index in indexes[:-1] if self.is_decided(results.get(index)))
        first_index = max(decided_indexes, default=START_INDEX)
        return sorted({index for index in indexes if index >= first_index})

    def list_warnings(self) -> list[str]:
        latest = self.latest
        if latest is None or not latest.is_worse_than_start:
            return []
        label = format_version_label(latest.candidate.shard_version_number, is_average=True)
        source = f"{latest.phone_count:,} evaluating phones"
        return [describe_regression(label, latest.start_evaluation, latest.evaluation, source)]


def format_version_label(version_number: int, *, is_average: bool) -> str:
    """`--version N` selects version N itself, which differs from the average up to it."""
    return f"Average up to version {version_number}" if is_average else f"Version {version_number}"


def describe_regression(label: str, start: Evaluation, evaluation: Evaluation, source: str) -> str:
    return (
        f"{label} is WORSE than the run's start: on {source}, perplexity rose from "
        f"{start.perplexity:.4g} to {evaluation.perplexity:.4g}. "
        "Try a lower --learning-rate or fewer --epochs."
    )


def read_federated_results(ledger: EvaluationLedger, settings: EvaluationSettings) -> FederatedResults:
    return combine_reports(
        ledger.list_candidates(), ledger.list_evaluation_reports(), settings.min_group_size
    )


def is_regression(pairs: Sequence[tuple[EvaluationSums, EvaluationSums]]) -> bool:
    """Return whether the loss rose by more than noise explains. Each pair is one phone's, earlier first."""
    mean_rise, standard_error = _measure_loss_rise(pairs)
    return mean_rise - MIN_REGRESSION_STANDARD_ERRORS * standard_error > MIN_REGRESSION_NATS


def _measure_loss_rise(pairs: Sequence[tuple[EvaluationSums, EvaluationSums]]) -> tuple[float, float]:
    """Return the mean rise of the loss, and its standard error."""
    weights = np.array([later.token_count for _, later in pairs], float)
    rises = np.array([later.loss_sum - earlier.loss_sum for earlier, later in pairs]) / weights
    rises = rises.clip(-MAX_PHONE_DIFFERENCE_NATS, MAX_PHONE_DIFFERENCE_NATS)
    weights /= weights.sum()
    mean_rise = weights @ rises
    variance = np.square(weights * (rises - mean_rise)).sum() * len(pairs) / (len(pairs) - 1)
    return float(mean_rise), math.sqrt(variance)


def combine_reports(
    candidates: Iterable[Candidate], reports: Iterable[EvaluationReport], min_group_size: int
) -> FederatedResults:
    """A candidate becomes the best unless it is a regression from the best before it."""
    sums_by_candidate = defaultdict[int, dict[tuple[bytes, bytes], EvaluationSums]](dict)
    for report in reports:
        sums = msgspec.msgpack.decode(report.sums, type=EvaluationSums)
        sums_by_candidate[report.candidate_index][report.phone_id, report.batch_id] = sums
    results = []
    accepted_indexes = [START_INDEX]
    undecided_indexes = set()
    for candidate in candidates:
        candidate_sums = sums_by_candidate[candidate.candidate_index]
        start_pairs = _pair_reports(sums_by_candidate[START_INDEX], candidate_sums)
        if len(start_pairs) < min_group_size:
            continue
        start_total, total = (sum(column, EvaluationSums()) for column in zip(*start_pairs, strict=True))
        result = CandidateResult(
            candidate=candidate,
            phone_count=len(start_pairs),
            evaluation=total.compute_evaluation(),
            start_evaluation=start_total.compute_evaluation(),
            is_worse_than_start=is_regression(start_pairs),
        )
        results.append(result)
        best_pairs = _pair_reports(sums_by_candidate[accepted_indexes[-1]], candidate_sums)
        if not (
            result.is_worse_than_start or (len(best_pairs) >= min_group_size and is_regression(best_pairs))
        ):
            accepted_indexes.append(candidate.candidate_index)
            if len(best_pairs) >= min_group_size and _measure_loss_rise(best_pairs)[0] > MIN_REGRESSION_NATS:
                undecided_indexes.add(candidate.candidate_index)
    return FederatedResults(
        results=tuple(results),
        accepted_indexes=tuple(accepted_indexes),
        undecided_indexes=frozenset(undecided_indexes),
    )


def _pair_reports(earlier: _Reports, later: _Reports) -> list[tuple[EvaluationSums, EvaluationSums]]:
    """Return one pair for each phone that evaluated both candidates on the same batch."""
    return list(
        {key[0]: (earlier[key], sums) for key, sums in sorted(later.items()) if key in earlier}.values()
    )
