import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.evaluation.groups import UserResult, compare_groups, compute_t_quantile, list_group_regressions
from splittune.evaluation.sums import EvaluationSums


def create_result(user, locale="", token_count=100, rise=0.0, size=None):
    baseline = EvaluationSums(token_count, 4.0 * token_count)
    sums = EvaluationSums(token_count, (4.0 + rise) * token_count)
    return UserResult(user, locale, token_count if size is None else size, baseline, sums)


@pytest.mark.parametrize(
    ("probability", "degrees_of_freedom", "expected"),
    [(0.05, 1, 12.706), (0.05, 4, 2.776), (0.01, 10, 3.169), (0.001, 2, 31.599), (0.05, 100_000, 1.960)],
)
def test_t_quantile_matches_published_tables(probability, degrees_of_freedom, expected):
    assert compute_t_quantile(probability, degrees_of_freedom) == pytest.approx(expected, rel=2e-3)


def test_interval_covers_the_true_change_with_users_of_very_different_sizes():
    generator = np.random.default_rng(1)
    covered_count = 0
    for _ in range(300):
        token_counts = np.ceil(generator.lognormal(5, 1.2, 12)).astype(int).tolist()
        results = [
            create_result(user, token_count=count, rise=generator.normal(-0.2, 0.1), size=1)
            for user, count in enumerate(token_counts)
        ]
        low, high = compare_groups(results)[0].perplexity_change.interval
        covered_count += low < np.expm1(-0.2) < high
    assert 0.89 < covered_count / 300 < 0.99


def test_worse_locale_is_found_although_the_total_improves():
    rises = {"en": [-0.5, -0.4] * 10, "pt": [0.1, 0.12, 0.11, 0.09], "de": [0.3, -0.1, 0.2], "fr": [0.5]}
    groups = compare_groups(
        [
            create_result((locale, index), locale, rise=rise)
            for locale, values in rises.items()
            for index, rise in enumerate(values)
        ]
    )
    assert groups[0].perplexity_change.interval[1] < 0
    [message] = list_group_regressions(groups)
    assert message.startswith("Locale pt: significantly WORSE than the run's start. On 4 users")


def test_user_with_two_locales_counts_once_in_each_group():
    results = [
        create_result("a", "en", size=200),
        create_result("a", "pt", size=200),
        create_result("b", "en"),
    ]
    assert {
        group.name: (group.user_count, group.evaluation.token_count) for group in compare_groups(results)
    } == {
        "All users": (2, 300),
        "Locale en": (2, 200),
        "Locale pt": (1, 100),
        "Light users": (1, 100),
        "Heavy users": (1, 200),
    }


@given(
    st.lists(st.tuples(st.sampled_from(["", "en", "pt", "de"]), st.integers(1, 3)), min_size=3, max_size=30)
)
def test_no_combination_of_groups_isolates_fewer_phones_than_the_minimum(phones):
    # Each phone's token count is one bit, so a group's total names its members.
    results = [
        create_result(index, locale, 1 << index, size=size) for index, (locale, size) in enumerate(phones)
    ]
    totals = [group.evaluation.token_count for group in compare_groups(results, min_group_size=3)]
    memberships = [tuple(total >> index & 1 for total in totals) for index in range(len(phones))]
    assert min(map(memberships.count, memberships)) >= 3
