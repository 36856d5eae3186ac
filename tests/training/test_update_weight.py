import math

import numpy as np
import pytest

from splittune.config.training import TrainingSettings
from splittune.errors import FrameError
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, BatchLayout
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress
from splittune.training.stream_optimizer import RoundSum, StreamOptimizer
from splittune.training.update_weight import (
    compute_norm,
    compute_share_factor,
    count_weighted_tokens,
    weigh_update,
)

CLIP_NORM = 3.0
VOCABULARY_SIZE = 50_257


def create_gradient(norm):
    return np.full(4, norm / 2, np.float32)


@pytest.mark.parametrize("token_count", [2, 100, 4096])
@pytest.mark.parametrize("norm_ratio", [0, 1e-15, 0.99, 1.5, -20, 1e30])
def test_gradient_is_clipped_and_keeps_the_weight_of_its_steps(token_count, norm_ratio):
    max_norm = CLIP_NORM * math.sqrt(token_count)
    gradient = create_gradient(norm_ratio * max_norm)
    update = weigh_update(gradient, token_count, token_count // 2, CLIP_NORM)
    assert update.gradient == pytest.approx(
        create_gradient(np.clip(norm_ratio, -1, 1) * max_norm), abs=0, rel=1e-5
    )
    assert (update.weight, update.is_clipped) == (0.5, abs(norm_ratio) > 1)
    assert np.array_equal(gradient, create_gradient(norm_ratio * max_norm))


@pytest.mark.parametrize("value", [math.nan, math.inf])
def test_gradient_that_is_not_finite_is_refused_even_with_weight_0(value):
    with pytest.raises(FrameError, match="not finite"):
        weigh_update(create_gradient(value), 100, 0, CLIP_NORM)


def test_weight_above_1_is_refused():
    with pytest.raises(FrameError, match="weighted_token_count is 101; expected at most 100"):
        weigh_update(create_gradient(1), 100, 101, CLIP_NORM)


@pytest.mark.parametrize("copy_count", [4, EARLIER_RUN_COPY_COUNT])
@pytest.mark.parametrize(
    ("marked_row_count", "expected_token_count"), [(0, 200), (75, 200), (140, 4), (150, 0)]
)
def test_first_labels_do_not_raise_the_weight_of_short_repeated_messages(
    copy_count, marked_row_count, expected_token_count
):
    layout = BatchLayout((3,) * 50, tuple((row, copy_count) for row in range(1, 1 + marked_row_count)))
    assert count_weighted_tokens(layout, 0, VOCABULARY_SIZE) == expected_token_count


@pytest.mark.parametrize(
    ("loss", "expected_token_count"),
    [(-50, 1000), (8.9, 1000), (math.log(VOCABULARY_SIZE), 1000), (12, 128), (14, 6), (1e30, 1)],
)
def test_only_a_loss_above_that_of_a_uniform_prediction_lowers_the_weight(loss, expected_token_count):
    """Loss spikes of distilgpt2 have reached 8.9, and random tokens have 14."""
    assert count_weighted_tokens(BatchLayout((999,)), 1000 * loss, VOCABULARY_SIZE) == expected_token_count


def test_single_rows_between_marks_do_not_count_as_new_text():
    layout = BatchLayout((99,), tuple((row, EARLIER_RUN_COPY_COUNT) for row in range(1, 100, 2)))
    assert count_weighted_tokens(layout, 0, VOCABULARY_SIZE) == 0


@pytest.mark.parametrize("loss_sum", [math.nan, math.inf, -math.inf])
def test_loss_that_is_not_finite_gives_a_valid_count(loss_sum):
    assert 0 <= count_weighted_tokens(BatchLayout((9,)), loss_sum, VOCABULARY_SIZE) <= 10


@pytest.mark.parametrize(
    ("peak_phone_count", "planned_token_count", "queued_phone_count", "expected_factor"),
    [
        pytest.param(100, 300, 20, 1, id="many-queued-phones"),
        pytest.param(100, 300, 10, 0.5, id="few-queued-phones"),
        pytest.param(100, 300, 1, 0.05, id="large-phone-alone"),
        pytest.param(100, 100, 1, 0.25, id="twice-the-maximum-share"),
        pytest.param(100, 50, 1, 1, id="maximum-share"),
        pytest.param(10, 300, 1, 1, id="phones-replace-each-other"),
        pytest.param(3, 999, 1, 1, id="three-phones"),
        pytest.param(100, 0, 1, 1, id="unknown-plan"),
        pytest.param(100, 2**60, 0, 0.05**2, id="unreported-plan"),
    ],
)
def test_only_a_large_phone_among_few_queued_phones_is_weighted_down(
    peak_phone_count, planned_token_count, queued_phone_count, expected_factor
):
    progress = RunProgress(reported_token_count=1000, phone_count=100)
    factor = compute_share_factor(planned_token_count, queued_phone_count, peak_phone_count, progress)
    assert factor == pytest.approx(expected_factor)


@pytest.mark.parametrize("progress", [RunProgress(), RunProgress(reported_token_count=1000, phone_count=3)])
def test_run_of_three_phones_has_the_full_weight_although_moves_have_raised_the_peak(progress):
    assert compute_share_factor(1000, 1, 6, progress) == 1


@pytest.mark.parametrize("low_weight", [0.0, 1e-30, 0.01])
def test_rounds_with_a_low_weight_preserve_the_weights_and_the_optimizer_state(low_weight):
    generator = np.random.default_rng(0)
    optimizer = StreamOptimizer(TrainingSettings(learning_rate=0.01), [(2, 8), (8, 2)])
    weights, state, steps = generator.standard_normal(32, np.float32), OptimizerState(), []
    for weight in (low_weight, 1.0, 1.0, low_weight, low_weight):
        gradient_sum = weight * generator.standard_normal(32, np.float32)
        round_sum = RoundSum(gradient_sum=gradient_sum, token_count=100, weighted_token_count=100 * weight)
        steps.append(optimizer.apply_round(weights, state, round_sum, RunProgress(reported_token_count=500)))
        weights, state = steps[-1].weights, steps[-1].state
    trained = steps[2]
    step_norm = compute_norm(trained.weights - steps[1].weights)
    assert compute_norm(weights - trained.weights) < 0.05 * step_norm
    assert compute_norm(state.average - trained.state.average) < 0.05 * step_norm
    assert compute_norm(state.momentum - trained.state.momentum) < 0.05 * compute_norm(state.momentum)
    assert state.covariances[0] == pytest.approx(trained.state.covariances[0], rel=0.2)
