import dataclasses

import pytest

from splittune.config.loading import build_settings
from splittune.training.progress import RunProgress
from splittune.training.round_plan import plan_rounds
from splittune.training.traffic_plan import DATA_RICH_TOKENS_PER_WEIGHT, TrafficPlan, plan_traffic

WEIGHT_COUNT = 10_000
DATA_RICH_TOKEN_COUNT = 3 * DATA_RICH_TOKENS_PER_WEIGHT * WEIGHT_COUNT
RULE = {"codec.calibrated.data_rich_noise_factor": 8, "codec.calibrated.data_rich_phone_fraction": 0.25}


def create_plan(relative_size, completed_fraction, values=None):
    token_count = round(relative_size * DATA_RICH_TOKEN_COUNT)
    progress = RunProgress(
        reported_token_count=token_count, acknowledged_token_count=round(completed_fraction * token_count)
    )
    return plan_traffic(build_settings(RULE | (values or {})), WEIGHT_COUNT, progress)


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


@pytest.mark.parametrize(
    ("relative_size", "noise_factor", "end_fraction"), [(0.5, 4, 0.5), (1, 8, 0.25), (50, 8, 0.25)]
)
def test_plan_follows_the_size_up_to_the_largest_measured_one(relative_size, noise_factor, end_fraction):
    before = create_plan(relative_size, 0.9 * end_fraction)
    after = create_plan(relative_size, 1.1 * end_fraction)
    assert (before.gradient_noise_factor, before.run_progress) == pytest.approx((noise_factor, 0.9))
    assert before.trains_phone_adapters
    assert after == dataclasses.replace(before, run_progress=1, trains_phone_adapters=False)


@pytest.mark.parametrize(
    ("relative_size", "round_count", "expected_lag"),
    [(0.9, 1700, 0), (1, 200, 0), (10, 1700, 6), (10, 10**5, 8)],
)
def test_only_a_data_rich_run_of_many_rounds_allows_a_version_lag(relative_size, round_count, expected_lag):
    plan = create_plan(relative_size, 0.5, {"codec.calibrated.data_rich_phone_fraction": 1})
    round_token_count = round(relative_size * DATA_RICH_TOKEN_COUNT / round_count)
    assert plan.compute_max_version_lag(round_token_count) == expected_lag


def test_assumed_size_gives_a_small_run_the_plan_of_a_large_one():
    plan = create_plan(0.01, 0.1, {"codec.calibrated.assumed_tokens_per_weight": 2400})
    scaled_plan = dataclasses.replace(plan, phone_end_token_count=1000 * plan.phone_end_token_count)
    assert scaled_plan == create_plan(10, 0.1)


def test_shorter_schedule_of_the_phone_stream_keeps_its_number_of_rounds():
    def compute_admitted_limit(acknowledged_token_count, end_token_count):
        progress = RunProgress(reported_token_count=10**7, acknowledged_token_count=acknowledged_token_count)
        plan = plan_rounds(build_settings({}).training, progress, phone_end_token_count=end_token_count)
        return plan.max_admitted_token_count

    assert 5 * compute_admitted_limit(0, 2 * 10**6) == compute_admitted_limit(0, None)
    assert compute_admitted_limit(3 * 10**6, 2 * 10**6) == compute_admitted_limit(0, None)
