import itertools
import random
import statistics

import pytest

from splittune.config.loading import build_settings
from splittune.training.progress import RunProgress
from splittune.training.round_plan import plan_rounds
from splittune.training.traffic_plan import (
    DATA_RICH_TOKENS_PER_WEIGHT,
    MIN_TRAINED_TOKENS_PER_PHONE_WEIGHT,
    TrafficPlan,
    plan_traffic,
)

WEIGHT_COUNT = 10_000
PHONE_WEIGHT_COUNT = 1250
DATA_RICH_TOKEN_COUNT = 3 * DATA_RICH_TOKENS_PER_WEIGHT * WEIGHT_COUNT
RULE = {"codec.calibrated.data_rich_noise_factor": 8, "codec.calibrated.data_rich_phone_fraction": 0.25}
PHONE_IDS = [random.Random(index).randbytes(16) for index in range(1000)]


def create_plan(relative_size, completed_fraction, values=None, hidden_size=768):
    token_count = round(relative_size * DATA_RICH_TOKEN_COUNT)
    progress = RunProgress(
        reported_token_count=token_count, acknowledged_token_count=round(completed_fraction * token_count)
    )
    return plan_traffic(
        build_settings(RULE | (values or {})), WEIGHT_COUNT, PHONE_WEIGHT_COUNT, hidden_size, progress
    )


@pytest.mark.parametrize(
    ("relative_size", "values"),
    [
        (0.02, {}),
        (0.1, {"training.planned_token_count": 10**12}),
        (5, {"codec.name": "none"}),
        (5, {"training.differential_privacy.epsilon": 8}),
        (5, {"codec.calibrated.assumed_tokens_per_weight": 0}),
        (5, dict.fromkeys(RULE, 1)),
    ],
)
def test_small_uncompressed_or_private_run_keeps_every_gradient_and_its_precision(relative_size, values):
    assert create_plan(relative_size, 1, values) == TrafficPlan(run_progress=1)


@pytest.mark.parametrize(("relative_size", "noise_factor"), [(0.5, 4), (1, 8), (50, 8)])
def test_noise_follows_the_size_up_to_the_largest_measured_one(relative_size, noise_factor):
    assert create_plan(relative_size, 0.5).gradient_noise_factor == pytest.approx(noise_factor)


@pytest.mark.parametrize(
    ("hidden_size", "relative_size", "noise_factor"),
    [
        (1024, 0.01, 1),
        (1280, 0.01, 0.8),
        (2048, 0.01, 0.5),
        (8192, 0.01, 0.5),
        (1024, 1, 8),
        (2048, 0.4, 0.8),
        (2048, 1, 2),
        (8192, 1, 2),
    ],
)
def test_wide_model_has_less_noise(hidden_size, relative_size, noise_factor):
    plan = create_plan(relative_size, 0.5, hidden_size=hidden_size)
    assert plan.gradient_noise_factor == pytest.approx(noise_factor)


@pytest.mark.parametrize(("surplus_factor", "expected_fraction"), [(0.5, 1), (2, 0.5), (4, 0.25), (99, 0.25)])
def test_phone_stream_keeps_its_tokens_for_each_weight(surplus_factor, expected_fraction):
    token_count = surplus_factor * MIN_TRAINED_TOKENS_PER_PHONE_WEIGHT * PHONE_WEIGHT_COUNT
    plan = create_plan(token_count / DATA_RICH_TOKEN_COUNT, 0.5)
    assert plan.phone_step_fraction == pytest.approx(expected_fraction)


@pytest.mark.parametrize("fraction", [0.25, 0.7, 1])
@pytest.mark.parametrize("step_count", [3, 35, 315])
def test_every_step_index_trains_on_the_fraction_of_the_phones(fraction, step_count):
    plan = TrafficPlan(run_progress=0, phone_step_fraction=fraction)
    for step_index in (0, 1, step_count - 1):
        selections = [plan.trains_phone_adapters(phone_id, step_index, step_count) for phone_id in PHONE_IDS]
        assert statistics.fmean(selections) == pytest.approx(fraction, abs=0.04)


def test_every_phone_of_the_reference_job_trains_in_10_blocks_of_8_steps():
    plan = TrafficPlan(run_progress=0, phone_step_fraction=0.25)
    for phone_id in PHONE_IDS[:50]:
        selections = [plan.trains_phone_adapters(phone_id, index, 320) for index in range(320)]
        assert [len(list(steps)) for trains, steps in itertools.groupby(selections) if trains] == [8] * 10


@pytest.mark.parametrize(
    ("relative_size", "round_count", "expected_lags"),
    [(0.9, 1700, (0, 0)), (1, 200, (0, 0)), (1, 1700, (6, 6)), (10, 1705, (6, 170)), (10, 3005, (8, 300))],
)
def test_only_a_data_rich_run_allows_a_version_lag(relative_size, round_count, expected_lags):
    """The lags are those of a step that trains the phone's adapters, and of one that does not."""
    plan = create_plan(relative_size, 0.5)
    round_token_count = round(plan.phone_step_fraction * relative_size * DATA_RICH_TOKEN_COUNT / round_count)
    lags = tuple(plan.compute_max_version_lag(round_token_count, trains) for trains in (True, False))
    assert lags == expected_lags


def test_assumed_size_gives_a_small_run_the_plan_of_a_large_one():
    plan = create_plan(0.01, 0.1, {"codec.calibrated.assumed_tokens_per_weight": 2400})
    assert (plan.gradient_noise_factor, plan.phone_step_fraction) == (8, 0.25)


def test_phone_stream_keeps_its_number_of_rounds_with_a_fraction_of_the_steps():
    progress = RunProgress(reported_token_count=10**7)
    full, sampled = (
        plan_rounds(build_settings({}).training, progress, 8192, 65536, item) for item in (1, 0.25)
    )
    assert full.phone_round_token_count == 4 * sampled.phone_round_token_count
    assert full.shard_round_token_count == sampled.shard_round_token_count
