import msgspec
import numpy as np
import pytest

from splittune.config.evaluation import EvaluationSettings
from splittune.evaluation.results import combine_reports
from splittune.evaluation.schedule import select_candidate
from splittune.evaluation.sums import MAX_MEAN_LOSS, EvaluationSums, PhoneReport
from splittune.ledger.records import Candidate, EvaluationReport


def create_report(phone_index, candidate_index, loss=1.0, batch_id=b"batch"):
    sums = msgspec.msgpack.encode(EvaluationSums(token_count=100, loss_sum=100 * float(loss)))
    return EvaluationReport(
        phone_id=bytes([phone_index]), candidate_index=candidate_index, batch_id=batch_id, sums=sums
    )


def combine_losses(losses_by_candidate):
    """A loss of NaN stands for a phone that did not report."""
    candidates = [
        Candidate(
            candidate_index=index,
            shard_version_number=index,
            phone_version_number=index,
            token_count=0,
            is_final=False,
        )
        for index in range(len(losses_by_candidate))
    ]
    reports = [
        create_report(phone_index, candidate_index, loss)
        for (candidate_index, phone_index), loss in np.ndenumerate(losses_by_candidate)
        if not np.isnan(loss)
    ]
    return combine_reports(candidates, reports, min_group_size=5)


def test_small_groups_are_not_shown():
    results = combine_losses([[4.0] * 5, [3.0] * 4 + [np.nan]])
    assert [result.candidate.candidate_index for result in results.results] == [0]


def test_small_locale_is_shown_only_together_with_another():
    locales = ["en"] * 12 + ["de"] * 5 + ["pt"] * 2
    reports = [
        EvaluationReport(
            phone_id=bytes([phone_index]),
            candidate_index=index,
            batch_id=b"batch",
            sums=msgspec.msgpack.encode(
                PhoneReport(100, 400.0 - 50 * index, size_class=8 + phone_index % 2, locale=locale)
            ),
        )
        for phone_index, locale in enumerate(locales)
        for index in (0, 1)
    ]
    results = combine_reports(
        [item.candidate for item in combine_losses([[1.0] * 5] * 2).results], reports, 5
    )

    groups = results.compare_groups(results.latest)

    assert {group.name: group.user_count for group in groups} == {
        "All users": 19,
        "Locale en": 12,
        "Other locales": 7,
        "Light users": 6,
        "Heavy users": 6,
    }
    assert groups[1].perplexity_change.value == pytest.approx(np.expm1(-0.5))


def test_candidate_is_compared_with_the_start_on_the_same_phones():
    latest = combine_losses([[2.0] * 5 + [6.0] * 5, [np.nan] * 5 + [5.0] * 5]).latest
    assert (latest.start_evaluation.loss, latest.evaluation.loss, latest.is_worse_than_start) == (6, 5, False)


@pytest.mark.parametrize(
    ("mean_losses", "expected_index", "expected_warning_count"),
    [
        ([4, 3.5, 3.4], 2, 0),
        ([4, 3.5, 3.6], 1, 0),
        ([4, 3.5, 9], 1, 1),
        ([4, 5, 4.5], 0, 1),
        ([4, 5, 3], 2, 0),
    ],
)
def test_best_candidate(mean_losses, expected_index, expected_warning_count):
    random_generator = np.random.default_rng(0)
    losses = (
        np.array(mean_losses)[:, None]
        + random_generator.normal(0, 1, 12)
        + random_generator.normal(0, 0.03, (3, 12))
    )
    results = combine_losses(losses)
    assert (results.best_candidate_index, results.has_regressed) == (expected_index, expected_index != 2)
    assert len(results.list_warnings()) == expected_warning_count


@pytest.mark.parametrize(("phone_count", "max_count"), [(5, 15), (20, 2)])
def test_noise_rarely_displaces_an_equally_good_final_candidate(phone_count, max_count):
    noise = np.random.default_rng(0).normal(0, 0.03, (500, 3, phone_count))
    assert (
        sum(combine_losses(losses).has_regressed for losses in noise + np.array([[4], [3], [3]])) <= max_count
    )


@pytest.mark.parametrize(("honest_loss", "false_loss", "expected"), [(3.9, 50, False), (4.5, 0, True)])
def test_one_false_report_does_not_change_the_verdict(honest_loss, false_loss, expected):
    assert combine_losses([[4.0] * 12, [honest_loss] * 11 + [false_loss]]).is_worse_than_start == expected


def test_phone_evaluates_the_start_the_best_and_the_newest_candidate_on_one_batch():
    reports = [create_report(0, 0, batch_id=b"old"), create_report(0, 2, batch_id=b"old")]
    while (index := select_candidate(reports, b"batch", baseline_indexes=[2], newest_index=5)) is not None:
        reports.append(create_report(0, index))
    assert [report.candidate_index for report in reports[2:]] == [0, 2, 5]
    assert select_candidate(reports, b"changed", baseline_indexes=[2], newest_index=5) is None


def test_role_follows_the_share_except_in_a_small_fleet():
    settings = EvaluationSettings()
    phone_ids = [np.random.default_rng(seed).bytes(16) for seed in range(10_000)]
    assert sum(settings.selects_phone("auto", phone_id, 200) for phone_id in phone_ids) == pytest.approx(
        200, abs=45
    )
    assert not any(settings.selects_phone("auto", phone_id, 199) for phone_id in phone_ids)
    assert not settings.selects_phone("train", bytes(16), 200)


def test_loss_that_is_not_a_number_counts_as_the_largest():
    assert EvaluationSums(token_count=2).replace_loss_sum(np.nan).compute_evaluation().loss == MAX_MEAN_LOSS
    assert not EvaluationSums(token_count=2, loss_sum=np.nan).is_consistent


def test_first_reports_of_the_newest_candidate_do_not_change_its_baseline():
    results = combine_losses([[4.0] * 9, [3.0] * 9, [3.0] * 5 + [np.nan] * 4])
    assert results.best_candidate_index == 2
    assert [results.list_baseline_indexes(newest_index) for newest_index in (2, 3)] == [[0, 1], [1, 2]]


@pytest.mark.parametrize(("phone_count", "required_count"), [(21, 11), (200, 20), (6, 5)])
def test_export_waits_for_half_of_the_evaluating_phones(phone_count, required_count):
    for count in (required_count - 1, required_count):
        results = combine_losses([[4.0] * phone_count, [3.0] * count + [np.nan] * (phone_count - count)])
        assert results.is_decided(results.find_result(1, 1)) == (count == required_count)


def create_noisy_regression(report_count):
    """Return the losses of up to 21 phones, of which only the first prefers this candidate to a loss of 3."""
    return [2.0] + [3.15] * (report_count - 1) + [np.nan] * (21 - report_count)


def test_insignificant_regression_awaits_all_phones_that_are_not_revoked():
    results = combine_losses([[4.0] * 21, [3.0] * 21, create_noisy_regression(11)])
    assert not results.has_regressed
    assert [results.is_decided(results.latest, phone_count) for phone_count in (21, 11)] == [False, True]


def test_phones_score_all_candidates_since_the_last_decided_one():
    results = combine_losses([[4.0] * 21, [3.0] * 21, *[create_noisy_regression(5)] * 2])
    assert results.list_baseline_indexes(4) == [1, 2, 3]
