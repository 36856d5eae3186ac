import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.loading import build_settings
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT, TrainingSettings
from splittune.errors import ConfigurationError
from splittune.protocol.manifest import RunManifest, decode_manifest, encode_manifest
from splittune.run.initialization import initialize_run
from splittune.training.progress import RunProgress, estimate_run_length
from splittune.training.round_plan import (
    compute_max_round_count,
    compute_private_idle_timeout_seconds,
    describe_round_limit,
    plan_rounds,
)
from splittune.training.schedule import MAX_UNDAMPED_STALENESS

LONG_RUN = RunProgress(reported_token_count=10**9)
TOKEN_COUNTS = st.integers(0, 10**12)


@given(TOKEN_COUNTS, TOKEN_COUNTS, TOKEN_COUNTS)
def test_every_round_can_fill_and_is_not_damped_for_staleness(reported, computing, admitted):
    plan = plan_rounds(TrainingSettings(), RunProgress(reported_token_count=reported), computing, admitted)
    assert 1 <= plan.shard_round_token_count < plan.max_unclaimed_token_count
    assert 1 <= plan.max_summed_token_count <= plan.phone_round_token_count
    assert plan.max_computing_token_count <= plan.max_admitted_token_count
    for in_flight_token_count, round_token_count in (
        (min(computing, plan.max_computing_token_count), plan.shard_round_token_count),
        (min(admitted, plan.max_admitted_token_count), plan.phone_round_token_count),
    ):
        assert in_flight_token_count / round_token_count < MAX_UNDAMPED_STALENESS


def test_slow_links_enlarge_only_the_rounds_of_the_phone_stream():
    fast, slow = (plan_rounds(TrainingSettings(), LONG_RUN, 8000, admitted) for admitted in (40_000, 400_000))
    assert fast.shard_round_token_count == slow.shard_round_token_count == 4000
    assert slow.phone_round_token_count == 10 * fast.phone_round_token_count


def test_target_fleet_has_a_step_in_flight_on_every_active_phone():
    progress = RunProgress(reported_token_count=20_000_000 * 14 * 3)
    assert (
        plan_rounds(TrainingSettings(), progress).max_admitted_token_count >= 5000 * NOMINAL_STEP_TOKEN_COUNT
    )


@pytest.mark.parametrize(
    ("token_count", "expected_limit"),
    [
        (3000, 100),
        (250_000, 1500),
        (10**6, 2048),
        (2_400_000, 3000),
        (16 * 10**6, 20_000),
        (10**10, 1_600_000),
    ],
)
def test_computing_limit_grows_with_the_run(token_count, expected_limit):
    plan = plan_rounds(TrainingSettings(), RunProgress(reported_token_count=token_count))
    assert plan.max_computing_token_count == expected_limit


@pytest.mark.parametrize(
    ("hint", "reported", "acknowledged", "expected_limit"),
    [
        (160, 40, 0, 100_000),
        (900, 40, 0, 200_000),
        (900, 100, 0, 480_000),
        (900, 300, 300, 375_000),
        (900, 500, 500, 480_000),
    ],
)
def test_large_plan_lifts_the_computing_limit_while_reported_tokens_remain(
    hint, reported, acknowledged, expected_limit
):
    settings = TrainingSettings(planned_token_count=hint * 10**6)
    progress = RunProgress(
        reported_token_count=reported * 10**6, acknowledged_token_count=acknowledged * 10**6
    )
    assert plan_rounds(settings, progress).max_computing_token_count == expected_limit


def test_high_hint_loses_its_effect_as_the_plans_run_out():
    progress = RunProgress(reported_token_count=100, acknowledged_token_count=90)
    assert estimate_run_length(TrainingSettings(planned_token_count=1000), progress) == 110


def test_configured_round_sizes_set_the_limits_unless_those_are_configured_too():
    sizes = {"round_token_count": 100, "phone_round_token_count": 700}
    plan = plan_rounds(TrainingSettings(**sizes), LONG_RUN, 10**6, 10**6)
    assert (plan.shard_round_token_count, plan.phone_round_token_count) == (100, 700)
    assert (plan.max_computing_token_count, plan.max_admitted_token_count) == (200, 1400)
    plan = plan_rounds(TrainingSettings(**sizes, computing_token_count=5, in_flight_token_count=6), LONG_RUN)
    assert (plan.max_computing_token_count, plan.max_admitted_token_count) == (5, 6)


@pytest.mark.parametrize(
    ("hint", "reported", "expected"),
    [(None, 0, 1), (500, 0, 500), (None, 100, 100), (10, 100, 100), (150, 100, 150), (1000, 100, 200)],
)
def test_reported_tokens_correct_the_hint(hint, reported, expected):
    progress = RunProgress(reported_token_count=reported)
    assert estimate_run_length(TrainingSettings(planned_token_count=hint), progress) == expected


@pytest.mark.parametrize(("acknowledged_token_count", "expected_seconds"), [(0, 60), (900, 6), (999, 2)])
def test_private_idle_timeout_falls_with_the_remaining_tokens(acknowledged_token_count, expected_seconds):
    progress = RunProgress(reported_token_count=1000, acknowledged_token_count=acknowledged_token_count)
    timeout_seconds = compute_private_idle_timeout_seconds(TrainingSettings(), progress)
    assert timeout_seconds == pytest.approx(expected_seconds)


def count_private_rounds(planned_token_count):
    """40,000 phones arrive in turn, and each round takes all of its tokens from the next ones."""
    privacy = DifferentialPrivacySettings(epsilon=10)
    settings = TrainingSettings(planned_token_count=planned_token_count, differential_privacy=privacy)
    round_count = token_count = 0
    while token_count < 40_000 * 1000:
        progress = RunProgress(
            reported_token_count=token_count + 100_000, acknowledged_token_count=token_count
        )
        token_count += plan_rounds(settings, progress).shard_round_token_count
        round_count += 1
    return round_count


def test_private_run_with_gradual_arrivals_has_round_count_rounds():
    assert count_private_rounds(40_000 * 1000) == pytest.approx(100, abs=1)


@pytest.mark.parametrize(("is_old", "expected_token_count"), [(True, 10_000), (False, 80_000)])
def test_private_run_of_release_0_3_0_ignores_its_uncapped_plan(is_old, expected_token_count):
    values = {"training.planned_token_count": 8 * 10**6, "training.differential_privacy.epsilon": 10}
    settings = build_settings(values).get_run_settings()
    manifest = RunManifest(run_id="", model_digest="", profile_digest="", settings=settings)
    fields = json.loads(encode_manifest(manifest))
    if is_old:
        fields["format_version"] = 2
        fields["settings"]["training"]["differential_privacy"] = {"epsilon": 10, "round_count": 100}
    training = decode_manifest(json.dumps(fields).encode()).settings.training
    plan = plan_rounds(training, RunProgress(reported_token_count=10**6))
    assert plan.shard_round_token_count == expected_token_count


@pytest.mark.parametrize(
    ("values", "expected_round_count"),
    [
        ({}, 200),
        ({"differential_privacy.round_count": 1}, 2),
        ({"round_token_count": 1000}, 2000),
        ({"round_token_count": 10**6}, 200),
    ],
)
def test_private_run_has_at_most_twice_its_planned_rounds(values, expected_round_count):
    values = values | {"planned_token_count": 10**6, "differential_privacy.epsilon": 10}
    settings = build_settings({f"training.{name}": value for name, value in values.items()}).training
    assert compute_max_round_count(settings) == expected_round_count
    assert f"limit of {expected_round_count} noisy rounds" in describe_round_limit(settings)


def test_run_without_privacy_has_no_round_limit():
    assert compute_max_round_count(TrainingSettings(planned_token_count=10**6)) is None


def test_private_run_without_a_plan_is_refused_before_anything_is_written(tmp_path):
    settings = build_settings({"training.differential_privacy.epsilon": 10})
    with pytest.raises(ConfigurationError, match="pass --planned-tokens"):
        initialize_run(
            tmp_path, settings.get_run_settings(), settings.store, shard_urls=["https://localhost:1"]
        )
    assert not any(tmp_path.iterdir())
