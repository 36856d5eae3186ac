"""Compares two models on groups of users, with confidence intervals over the users."""

import math
import statistics
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from splittune.evaluation.sums import MAX_MEAN_LOSS, Evaluation, EvaluationSums

MIN_REGRESSION_NATS = 0.01
ERROR_PROBABILITY = 0.05
ALL_USERS = "All users"
LIGHT_USERS = "Light users"
HEAVY_USERS = "Heavy users"
_OTHER_LOCALES = "Other locales"


class UserResult(NamedTuple):
    """Two models' sums on one user's text in one locale."""

    user: Hashable
    locale: str
    size: int
    """Any measure that grows with the user's text in all locales."""
    baseline_sums: EvaluationSums
    sums: EvaluationSums


@dataclass(frozen=True)
class Estimate:
    value: float
    interval: tuple[float, float] | None
    """At 95% confidence. None for a single user."""


@dataclass(frozen=True, kw_only=True)
class GroupResult:
    name: str
    user_count: int
    baseline: Evaluation
    evaluation: Evaluation
    perplexity: Estimate
    perplexity_change: Estimate
    """Relative to the baseline's. The other changes are differences."""
    top3_accuracy_change: Estimate
    keystroke_savings_change: Estimate
    is_worse: bool
    """Perplexity rose by over 1%, and significantly after Bonferroni's correction for the other groups."""


def list_group_regressions(groups: Sequence[GroupResult], baseline: str = "the run's start") -> list[str]:
    """Leave out the group of all users, which has rules of its own."""
    return [
        f"{group.name}: significantly WORSE than {baseline}. On {group.user_count:,} users, "
        f"perplexity rose from {group.baseline.perplexity:.4g} to {group.evaluation.perplexity:.4g}."
        for group in groups[1:]
        if group.is_worse
    ]


def compare_groups(results: Sequence[UserResult], min_group_size: int = 1) -> tuple[GroupResult, ...]:
    """Return the figures of all users, of each locale, and of light and heavy users.

    No group, and no sum or difference of groups, has fewer than `min_group_size` of `results`, which must
    have at least that many.
    """
    groups = _select_groups(results, min_group_size)
    return tuple(_compare_group(name, members, len(groups)) for name, members in groups.items())


def compute_t_quantile(probability: float, degrees_of_freedom: int) -> float:
    """Return the bound that Student's |t| exceeds with `probability`."""
    # With t = sqrt(degrees_of_freedom) tan(angle), the angle's density is a power of its cosine.
    angles = np.linspace(0, min(math.pi / 2, 12 / math.sqrt(degrees_of_freedom)), 20_001)
    masses = np.cos((angles[1:] + angles[:-1]) / 2) ** (degrees_of_freedom - 1)
    angle = np.interp(1 - probability, masses.cumsum() / masses.sum(), angles[1:])
    return math.sqrt(degrees_of_freedom) * math.tan(angle)


def measure_ratio(numerators: np.ndarray, denominators: np.ndarray) -> tuple[float, float]:
    """Return the ratio of two sums over at least two users, and its standard error.

    The jackknife allows for users of very different sizes.
    """
    top, bottom = numerators.sum(), denominators.sum()
    variance = (len(numerators) - 1) * np.var((top - numerators) / (bottom - denominators))
    return float(top / bottom), math.sqrt(variance)


def _select_groups(results: Sequence[UserResult], min_group_size: int) -> dict[str, list[UserResult]]:
    groups = {ALL_USERS: list(results)}
    locales = _group_by_locale(results, min_group_size)
    if len(locales) > 1:
        groups |= locales
    median_size = statistics.median_low({item.user: item.size for item in results}.values())
    light: list[UserResult] = []
    heavy: list[UserResult] = []
    for members in locales.values():
        parts = [[item for item in members if (item.size > median_size) == flag] for flag in (False, True)]
        # Otherwise a difference between locales and sizes could isolate the smaller part.
        if all(len(part) >= min_group_size for part in parts if part):
            light += parts[0]
            heavy += parts[1]
    return groups | {LIGHT_USERS: light, HEAVY_USERS: heavy} if light and heavy else groups


def _group_by_locale(results: Iterable[UserResult], min_group_size: int) -> dict[str, list[UserResult]]:
    by_locale = defaultdict[str, list[UserResult]](list)
    for result in results:
        by_locale[result.locale].append(result)
    others = by_locale.pop("", [])
    for locale in sorted(by_locale, key=lambda locale: (len(by_locale[locale]), locale)):
        if len(by_locale[locale]) < min_group_size or 0 < len(others) < min_group_size:
            others += by_locale.pop(locale)
    groups = {f"Locale {locale}": by_locale[locale] for locale in sorted(by_locale)}
    return groups | {_OTHER_LOCALES: others} if others else groups


def _compare_group(name: str, members: Iterable[UserResult], group_count: int) -> GroupResult:
    baselines = defaultdict[Hashable, EvaluationSums](EvaluationSums)
    sums = defaultdict[Hashable, EvaluationSums](EvaluationSums)
    for member in members:
        baselines[member.user] += member.baseline_sums
        sums[member.user] += member.sums

    def estimate_change(field: str, count_field: str, probability: float = ERROR_PROBABILITY) -> Estimate:
        changes = [getattr(sums[user], field) - getattr(baselines[user], field) for user in sums]
        return _estimate_ratio(changes, [getattr(item, count_field) for item in sums.values()], probability)

    loss = _estimate_ratio(
        [item.loss_sum for item in sums.values()], [item.token_count for item in sums.values()]
    )
    rise = estimate_change("loss_sum", "token_count", ERROR_PROBABILITY / group_count)
    return GroupResult(
        name=name,
        user_count=len(sums),
        baseline=sum(baselines.values(), EvaluationSums()).compute_evaluation(),
        evaluation=sum(sums.values(), EvaluationSums()).compute_evaluation(),
        perplexity=_exponentiate(loss, 0),
        perplexity_change=_exponentiate(estimate_change("loss_sum", "token_count"), -1),
        top3_accuracy_change=estimate_change("top3_word_count", "word_count"),
        keystroke_savings_change=estimate_change("saved_keystroke_count", "keystroke_count"),
        is_worse=rise.value > MIN_REGRESSION_NATS and rise.interval is not None and rise.interval[0] > 0,
    )


def _estimate_ratio(
    numerators: Sequence[float], denominators: Sequence[int], probability: float = ERROR_PROBABILITY
) -> Estimate:
    top, bottom = np.array([numerators, denominators], float)[:, np.array(denominators) > 0]
    if len(top) < 2:
        return Estimate(float(top.sum() / max(bottom.sum(), 1)), None)
    ratio, standard_error = measure_ratio(top, bottom)
    margin = compute_t_quantile(probability, len(top) - 1) * standard_error
    return Estimate(ratio, (ratio - margin, ratio + margin))


def _exponentiate(loss: Estimate, offset: int) -> Estimate:
    value, *bounds = (
        math.exp(min(item, MAX_MEAN_LOSS)) + offset for item in (loss.value, *(loss.interval or ()))
    )
    return Estimate(value, (bounds[0], bounds[1]) if bounds else None)
