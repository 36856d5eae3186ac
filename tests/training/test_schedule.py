import math
from dataclasses import replace
from statistics import fmean

import pytest

from splittune.config.training import TrainingSettings
from splittune.training.progress import RunProgress
from splittune.training.regularization import Regularization, plan_regularization
from splittune.training.schedule import (
    FULL_RATE_ROUND_TOKEN_COUNT,
    MAX_UNDAMPED_STALENESS,
    MIN_DECAY_FACTOR,
    WARM_UP_ROUND_COUNT,
    RoundCounts,
    ScheduleState,
    create_schedule_state,
    schedule_round,
)

SETTINGS = TrainingSettings()
REGULARIZATION = Regularization(learning_rate=1, weight_decay=1)


def run_schedule(
    reported_round_counts,
    *,
    settings=SETTINGS,
    regularization=REGULARIZATION,
    token_count=FULL_RATE_ROUND_TOKEN_COUNT,
    get_weight=lambda index: 1,
    staleness=0,
    first_index=0,
    cool_down_index=math.inf,
):
    """Each entry of `reported_round_counts` is one round, and gives the reported tokens then, in rounds."""
    rounds = []
    for index, reported_round_count in enumerate(reported_round_counts, first_index):
        progress = RunProgress(
            reported_token_count=reported_round_count * token_count,
            acknowledged_token_count=index * token_count,
            cool_down_start_token_count=cool_down_index * token_count if index >= cool_down_index else None,
        )
        counts = RoundCounts(
            token_count=token_count,
            weighted_token_count=get_weight(index) * token_count,
            mean_staleness=staleness,
        )
        state = rounds[-1].state if rounds else create_schedule_state(progress)
        rounds.append(schedule_round(settings, regularization, state, counts, progress))
    return rounds


def list_rates(reported_round_counts, **options):
    return [schedule.learning_rate for schedule in run_schedule(reported_round_counts, **options)]


@pytest.mark.parametrize("hint", [None, 1, 10**12])
def test_rate_warms_up_and_falls_linearly_if_all_phones_join_early(hint):
    rates = list_rates([200] * 250, settings=TrainingSettings(learning_rate=1, planned_token_count=hint))
    expected = [1 / WARM_UP_ROUND_COUNT, 0.9, 0.5, MIN_DECAY_FACTOR]
    assert [rates[index] for index in (0, 20, 100, 249)] == pytest.approx(expected, rel=1e-3)


def test_rate_is_constant_and_the_average_longer_while_phones_replace_each_other():
    rounds = run_schedule([min(index + 20, 200) for index in range(200)])
    rates = [schedule.learning_rate for schedule in rounds]
    assert rates[80:180] == pytest.approx([0.51] * 100, abs=0.005)
    assert rates[190] == pytest.approx(rates[100] / 2, rel=1e-3)
    assert rounds[-1].average_weight < run_schedule([200] * 200)[-1].average_weight / 2


@pytest.mark.parametrize("small_round_count", [2, 10])
@pytest.mark.parametrize("large_round_count", [100, 1000])
def test_phones_that_arrive_one_at_a_time_after_a_large_one_get_its_mean_rate(
    large_round_count, small_round_count
):
    later_counts = [(index // small_round_count + 1) * small_round_count for index in range(200)]
    rates = list_rates([large_round_count + count for count in [0] * large_round_count + later_counts])
    assert fmean(rates[large_round_count:]) >= fmean(rates[:large_round_count]) > 0.45


def test_small_late_plan_hardly_raises_the_rate():
    assert list_rates([1000] * 800 + [1002])[-1] == pytest.approx(0.2, abs=0.01)


def test_state_stored_by_release_0_2_0_continues_at_its_rate():
    state = ScheduleState(
        round_count=50, averaged_token_count=1e5, reported_token_count=10**6, peak_remaining_token_count=8e5
    )
    counts = RoundCounts(token_count=5000, weighted_token_count=5000)
    progress = RunProgress(reported_token_count=10**6, acknowledged_token_count=800_000)
    schedule = schedule_round(SETTINGS, REGULARIZATION, state, counts, progress)
    assert schedule.learning_rate == pytest.approx(0.25)


def test_rate_recovers_after_a_huge_plan_is_cancelled():
    assert list_rates([200] * 10 + [10**9] * 10 + [200] * 10)[-1] > 0.85


def test_migrated_run_continues_at_its_decayed_rate():
    assert max(list_rates([200] * 40, first_index=160)) < 0.2


def test_cool_down_lowers_the_rate_within_a_twentieth_of_the_run():
    rates = list_rates([10**6] * 211, cool_down_index=200)
    assert rates[200::5] == pytest.approx([1, 0.5, MIN_DECAY_FACTOR], rel=1e-3)


@pytest.mark.parametrize(
    ("start", "acknowledged", "expected"),
    [(None, 1000, False), (0, 0, True), (200, 209, False), (200, 210, True), (990, 1000, True)],
)
def test_cool_down_ends_with_its_tokens_or_with_the_plans(start, acknowledged, expected):
    progress = RunProgress(
        reported_token_count=1000, acknowledged_token_count=acknowledged, cool_down_start_token_count=start
    )
    assert progress.is_cooled_down is expected


@pytest.mark.parametrize(
    ("options", "expected_ratio"),
    [
        ({"token_count": FULL_RATE_ROUND_TOKEN_COUNT // 4}, 0.5),
        ({"token_count": FULL_RATE_ROUND_TOKEN_COUNT * 4}, 1),
        ({"regularization": replace(REGULARIZATION, visit_factor=0.5)}, 0.5),
        ({"staleness": 4 * MAX_UNDAMPED_STALENESS}, 0.25),
        ({"get_weight": lambda index: 0.1 if index == 49 else 1}, 0.1),
        ({"get_weight": lambda index: 0.001}, 0.01 / WARM_UP_ROUND_COUNT),
        ({"get_weight": lambda index: 0}, 0),
    ],
)
def test_rate_follows_the_size_staleness_and_weight_of_a_round(options, expected_ratio):
    rate = list_rates([200] * 50, **options)[-1]
    assert rate == pytest.approx(expected_ratio * list_rates([200] * 50)[-1], rel=1e-3)


@pytest.mark.parametrize(("round_count", "token_count"), [(800, 1024), (200, 4096)])
def test_dilated_run_has_the_total_signal_of_the_shorter_one(round_count, token_count):
    regularization = replace(REGULARIZATION, dilation_factor=0.25)
    rates = list_rates([round_count] * round_count, token_count=token_count, regularization=regularization)
    expected = math.sqrt(1024) * sum(list_rates([200] * 200, token_count=1024))
    assert math.sqrt(token_count) * sum(rates) == pytest.approx(expected, rel=0.02)


def test_weight_decay_of_a_run_does_not_depend_on_its_round_count():
    for round_count in (200, 2000):
        factor = math.prod(entry.weight_decay_factor for entry in run_schedule([round_count] * round_count))
        assert factor == pytest.approx(math.exp(-SETTINGS.epochs / 2), rel=0.05)


@pytest.mark.parametrize("epochs", [40, 1000])
def test_further_epochs_on_little_text_add_no_weight_decay(epochs):
    def compute_total_decay(epochs):
        settings, round_count = TrainingSettings(epochs=epochs), 40 * epochs
        regularization = plan_regularization(
            settings,
            RunProgress(reported_token_count=round_count * FULL_RATE_ROUND_TOKEN_COUNT),
            default_learning_rate=1,
            adapter_value_count=10**6,
            has_initial_adapter=False,
        )
        rounds = run_schedule([round_count] * round_count, settings=settings, regularization=regularization)
        return -sum(math.log(schedule.weight_decay_factor) for schedule in rounds)

    assert compute_total_decay(epochs) == pytest.approx(compute_total_decay(10), rel=0.02)


def test_final_rounds_of_few_phones_hardly_enter_the_average():
    def compute_final_share(weight):
        rounds = run_schedule([200] * 200, get_weight=lambda index: 1 if index < 160 else weight)
        return 1 - math.prod(1 - schedule.average_weight for schedule in rounds[160:])

    assert compute_final_share(0.1) < 0.1 < 0.99 < compute_final_share(1)


@pytest.mark.parametrize(
    ("reported_round_counts", "token_count", "dilation_factor"),
    [
        ([60] * 60, 512, 0.3),
        ([min(index + 8, 24) for index in range(24)], 430, 1.0),
        ([1000] * 1000, 2048, 1.0),
    ],
    ids=["many epochs on little text", "short with phones that replace each other", "long"],
)
def test_average_hardly_lags_a_run_that_still_improves(reported_round_counts, token_count, dilation_factor):
    regularization = replace(REGULARIZATION, dilation_factor=dilation_factor)
    rounds = run_schedule(reported_round_counts, regularization=regularization, token_count=token_count)
    distance = average_distance = 0.0
    for schedule in rounds:
        distance += schedule.learning_rate
        average_distance += schedule.average_weight * (distance - average_distance)
    assert average_distance > 0.985 * distance


def test_average_does_not_follow_the_versions_after_a_late_plan_has_raised_the_rate():
    """The late plan's own rounds have the weight 0, so nothing lowers the rate of the other phones again."""
    rounds = run_schedule([1000] * 960 + [1060] * 100, get_weight=lambda index: index < 1000)
    assert rounds[960].learning_rate > 5 * rounds[959].learning_rate
    assert math.prod(1 - schedule.average_weight for schedule in rounds[960:]) > 0.8


@pytest.mark.parametrize("is_mixed", [False, True])
def test_tokens_with_the_weight_0_do_not_shorten_the_path_of_a_small_run(is_mixed):
    """A repetitive phone has four fifths of the tokens, in rounds of its own or in the others' rounds."""
    expected_distance = sum(list_rates([30] * 30, token_count=500))
    if is_mixed:
        rates = list_rates([30] * 30, token_count=2500, get_weight=lambda index: 0.2)
    else:
        rates = list_rates([150] * 150, token_count=500, get_weight=lambda index: index % 5 == 0)
    assert sum(rates) == pytest.approx(expected_distance, rel=0.1)


def test_run_of_only_low_weights_has_a_positive_rate():
    assert min(list_rates([200] * 50, get_weight=lambda index: 0.04)) > 0


def test_rounds_with_a_negligible_weight_do_not_use_up_the_warm_up():
    rounds = run_schedule([10_000] * 21, get_weight=lambda index: 0.005 if index < 20 else 1)
    assert rounds[-1].learning_rate == pytest.approx(1 / WARM_UP_ROUND_COUNT, rel=0.01)
