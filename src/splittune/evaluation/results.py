"""Combines the phones' reports into figures for each candidate, and selects the best candidate."""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from splittune.config.evaluation import EvaluationSettings
from splittune.evaluation.groups import (
    MIN_REGRESSION_NATS,
    GroupResult,
    UserResult,
    compare_groups,
    measure_ratio,
)
from splittune.evaluation.sums import Evaluation, EvaluationSums, PhoneReport
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import Candidate, EvaluationReport

START_INDEX = 0
MIN_REGRESSION_STANDARD_ERRORS = 3.0
MAX_PHONE_DIFFERENCE_NATS = 0.5
"""Bounds the influence of one phone's report on a comparison."""
MAX_REQUIRED_PHONE_COUNT = 20
"""An export waits for half of the evaluating phones, up to this many. One of five can hide a regression."""

_Reports = Mapping[tuple[bytes, bytes], PhoneReport]
"""Of one candidate, by phone ID and batch ID."""
_Pairs = dict[bytes, tuple[PhoneReport, PhoneReport]]
"""By phone ID: its reports on an earlier and a later candidate."""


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
    counted_pairs: Mapping[int, _Pairs] = field(default_factory=dict, repr=False)
    """The reports that each result counts, by candidate index."""
    min_group_size: int = 1
    confirming_phone_counts: Mapping[tuple[int, int], int] = field(default_factory=dict)
    """Phones that compared an accepted candidate with an earlier one, if their mean loss did not rise.

    The key is the earlier index, then the later one.
    """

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

    def compare_groups(self, result: CandidateResult) -> tuple[GroupResult, ...]:
        """Return a result's figures for groups of its phones, against the run's start."""
        users = [
            UserResult(phone_id, report.locale, report.size_class, start, report)
            for phone_id, (start, report) in self.counted_pairs[result.candidate.candidate_index].items()
        ]
        return compare_groups(users, self.min_group_size)

    def is_decided(self, result: CandidateResult | None, max_phone_count: int = sys.maxsize) -> bool:
        """Return whether enough phones have evaluated a candidate, out of at most `max_phone_count`."""
        if result is None:
            return False
        is_undecided = result.candidate.candidate_index in self.undecided_indexes
        return result.phone_count >= self._count_required_phones(max_phone_count, requires_all=is_undecided)

    def _count_required_phones(self, max_phone_count: int, *, requires_all: bool) -> int:
        phone_count = min(max(item.phone_count for item in self.results), max_phone_count)
        return phone_count if requires_all else min(math.ceil(phone_count / 2), MAX_REQUIRED_PHONE_COUNT)

    def is_export_decided(
        self, result: CandidateResult | None, unrevoked_phone_count: int, is_revoked: Callable[[bytes], bool]
    ) -> bool:
        """Return whether the last version is decided, and no baseline's verdict can change the export."""
        if result is None:
            return False

        def count_possible_reporters(item: CandidateResult) -> int:
            # A revoked phone's report does not replace the missing report of another phone.
            reporter_ids = self.counted_pairs[item.candidate.candidate_index]
            return unrevoked_phone_count + sum(map(is_revoked, reporter_ids))

        max_phone_count = count_possible_reporters(result)
        if not self.is_decided(result, max_phone_count):
            return False
        last_index = result.candidate.candidate_index
        baseline_indexes = self.list_baseline_indexes(last_index)
        required_count = self._count_required_phones(max_phone_count, requires_all=False)
        confirming_counts = (
            self.confirming_phone_counts.get((index, last_index), 0) for index in baseline_indexes
        )
        return all(count >= required_count for count in confirming_counts) or all(
            self.is_decided(item, count_possible_reporters(item))
            for item in self.results
            if item.candidate.candidate_index in self.undecided_indexes.intersection(baseline_indexes)
        )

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
        return [
            describe_regression(
                label, latest.start_evaluation.perplexity, latest.evaluation.perplexity, source
            )
        ]


def format_version_label(version_number: int, *, is_average: bool) -> str:
    """`--version N` selects version N itself, which differs from the average up to it."""
    return f"Average up to version {version_number}" if is_average else f"Version {version_number}"


def is_perplexity_worse(start_perplexity: float, perplexity: float) -> bool:
    """For two figures on the same text, which have no sampling error."""
    return not perplexity <= start_perplexity * math.exp(MIN_REGRESSION_NATS)


def describe_regression(label: str, start_perplexity: float, perplexity: float, source: str) -> str:
    return (
        f"{label} is WORSE than the run's start: on {source}, perplexity rose from "
        f"{start_perplexity:.4g} to {perplexity:.4g}. "
        "Try a lower --learning-rate or fewer --epochs."
    )


def read_federated_results(ledger: LedgerReader, settings: EvaluationSettings) -> FederatedResults:
    return combine_reports(
        ledger.list_candidates(), ledger.list_evaluation_reports(), settings.min_group_size
    )


def is_regression(pairs: Sequence[tuple[EvaluationSums, EvaluationSums]]) -> bool:
    """Return whether the loss rose by more than noise explains. Each pair is one phone's, earlier first."""
    mean_rise, standard_error = _measure_loss_rise(pairs)
    return mean_rise - MIN_REGRESSION_STANDARD_ERRORS * standard_error > MIN_REGRESSION_NATS


def _measure_loss_rise(pairs: Sequence[tuple[EvaluationSums, EvaluationSums]]) -> tuple[float, float]:
    """Return the mean rise of the loss, and its standard error."""
    token_counts = np.array([later.token_count for _, later in pairs], float)
    rises = np.array([later.loss_sum - earlier.loss_sum for earlier, later in pairs])
    max_rises = MAX_PHONE_DIFFERENCE_NATS * token_counts
    return measure_ratio(rises.clip(-max_rises, max_rises), token_counts)


def combine_reports(
    candidates: Iterable[Candidate], reports: Iterable[EvaluationReport], min_group_size: int
) -> FederatedResults:
    """A candidate becomes the best unless it is a regression from the best before it."""
    sums_by_candidate = defaultdict[int, dict[tuple[bytes, bytes], PhoneReport]](dict)
    for report in reports:
        sums = msgspec.msgpack.decode(report.sums, type=PhoneReport)
        sums_by_candidate[report.candidate_index][report.phone_id, report.batch_id] = sums
    results = []
    accepted_indexes = [START_INDEX]
    undecided_indexes = set()
    counted_pairs = {}
    confirming_phone_counts = {}
    for candidate in candidates:
        index = candidate.candidate_index
        pairs_by_index = {
            earlier_index: _pair_reports(sums_by_candidate[earlier_index], sums_by_candidate[index])
            for earlier_index in accepted_indexes
        }
        comparisons = {
            earlier_index: list(pairs.values())
            for earlier_index, pairs in pairs_by_index.items()
            if len(pairs) >= min_group_size
        }
        if (start_pairs := comparisons.get(START_INDEX)) is None:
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
        counted_pairs[index] = pairs_by_index[START_INDEX]
        best_index = accepted_indexes[-1]
        best_pairs = comparisons.get(best_index)
        if result.is_worse_than_start or (best_pairs and is_regression(best_pairs)):
            continue
        accepted_indexes.append(index)
        for earlier_index, pairs in comparisons.items():
            if _measure_loss_rise(pairs)[0] <= MIN_REGRESSION_NATS:
                confirming_phone_counts[earlier_index, index] = len(pairs)
            elif earlier_index == best_index:
                undecided_indexes.add(index)
    return FederatedResults(
        results=tuple(results),
        accepted_indexes=tuple(accepted_indexes),
        undecided_indexes=frozenset(undecided_indexes),
        counted_pairs=counted_pairs,
        min_group_size=min_group_size,
        confirming_phone_counts=confirming_phone_counts,
    )


def _pair_reports(earlier: _Reports, later: _Reports) -> _Pairs:
    """Return one pair for each phone that evaluated both candidates on the same batch, by phone ID."""
    return {key[0]: (earlier[key], sums) for key, sums in sorted(later.items()) if key in earlier}
