import dataclasses

import numpy as np
import pytest
import torch

from splittune.config.training import TrainingSettings
from splittune.server import optimizer
from splittune.server.optimizer import apply_adam, clip_gradient, compute_learning_rate
from splittune.store.records import OptimizerState

ROUND_TOKEN_COUNT = 1000
SETTINGS = TrainingSettings(
    planned_token_count=100_000, round_token_count=ROUND_TOKEN_COUNT, learning_rate=0.01
)


def build_state(value_count):
    zeros = np.zeros(value_count, np.float32)
    return OptimizerState(first_moment=zeros, second_moment=zeros, step_count=0)


def test_full_rounds_equal_torch_adam_with_clipping():
    random_generator = np.random.default_rng(0)
    weights, state = random_generator.standard_normal(50, np.float32), build_state(50)
    expected = torch.tensor(weights, requires_grad=True)
    betas = (optimizer.FIRST_MOMENT_DECAY, optimizer.SECOND_MOMENT_DECAY)
    reference = torch.optim.Adam([expected], betas=betas, eps=optimizer.EPSILON)
    for index in range(30):
        gradient = random_generator.standard_normal(50, np.float32) * (1.0 if index % 3 else 0.01)
        step = apply_adam(
            SETTINGS,
            weights,
            state,
            gradient * ROUND_TOKEN_COUNT,
            ROUND_TOKEN_COUNT,
            index * ROUND_TOKEN_COUNT,
        )
        weights, state = step.weights, step.state
        expected.grad = torch.tensor(gradient)
        norm = torch.nn.utils.clip_grad_norm_([expected], SETTINGS.max_gradient_norm)
        reference.param_groups[0]["lr"] = step.learning_rate
        reference.step()
        assert step.gradient_norm == pytest.approx(float(norm), rel=1e-5)
    assert weights.dtype == state.first_moment.dtype == state.second_moment.dtype == np.float32
    np.testing.assert_allclose(weights, expected.detach(), atol=1e-5)


def test_schedule_warms_up_decays_and_keeps_a_floor_past_the_plan():
    rates = [
        compute_learning_rate(SETTINGS, index * ROUND_TOKEN_COUNT, ROUND_TOKEN_COUNT, 0)
        for index in range(300)
    ]
    peak_index = int(np.argmax(rates))
    assert 0 < rates[0] < 0.2 * rates[peak_index]
    assert 0.8 * SETTINGS.learning_rate < rates[peak_index] <= SETTINGS.learning_rate
    assert rates[peak_index:] == sorted(rates[peak_index:], reverse=True)
    assert (
        rates[100]
        == rates[-1]
        == pytest.approx(optimizer.MIN_LEARNING_RATE_FRACTION * SETTINGS.learning_rate)
    )
    unplanned = dataclasses.replace(SETTINGS, planned_token_count=None)
    assert compute_learning_rate(unplanned, 10**9, ROUND_TOKEN_COUNT, 0) == SETTINGS.learning_rate


@pytest.mark.parametrize(
    ("fullness", "staleness_ratio", "expected_ratio"), [(0.25, 0, 0.25), (4, 0, 2), (1, 1, 1), (1, 4, 0.25)]
)
def test_learning_rate_follows_fullness_and_staleness(fullness, staleness_ratio, expected_ratio):
    staleness = staleness_ratio * optimizer.MAX_UNDAMPED_STALENESS
    rate = compute_learning_rate(SETTINGS, 50_000, int(fullness * ROUND_TOKEN_COUNT), staleness)
    assert rate == pytest.approx(
        expected_ratio * compute_learning_rate(SETTINGS, 50_000, ROUND_TOKEN_COUNT, 0)
    )


@pytest.mark.parametrize("gradient_value", [0.0, 1e-30, 1e18])
def test_extreme_gradient_of_one_token_moves_the_weights_by_little(gradient_value):
    step = apply_adam(
        SETTINGS, np.zeros(4, np.float32), build_state(4), np.full(4, gradient_value), 1, 50_000
    )
    assert np.abs(step.weights).max() <= SETTINGS.learning_rate / ROUND_TOKEN_COUNT
    assert np.isfinite(step.state.second_moment).all()


def test_clipping_keeps_the_direction_where_the_squared_norm_overflows_float32():
    np.testing.assert_allclose(clip_gradient(np.array([3e30, 4e30], np.float32), 1.0), [0.6, 0.8], rtol=1e-6)
