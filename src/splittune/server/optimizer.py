"""The arithmetic of a round: clipping, the learning-rate schedule and Adam."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from splittune.config.training import TrainingSettings
from splittune.store.records import OptimizerState

FIRST_MOMENT_DECAY = 0.7
SECOND_MOMENT_DECAY = 0.9
EPSILON = 1e-8
WARM_UP_FRACTION = 0.1
MIN_WARM_UP_ROUND_COUNT = 5
UNPLANNED_WARM_UP_ROUND_COUNT = 10
MIN_LEARNING_RATE_FRACTION = 0.05
MAX_UNDAMPED_STALENESS = 2.5
"""In rounds. Past it the learning rate falls in proportion, or Adam would diverge (journal/staleness.md)."""

Project = Callable[[np.ndarray], np.ndarray]
"""Projects a gradient or a change of the weights onto the subspace in which they may move."""


@dataclass(frozen=True, kw_only=True)
class OptimizerStep:
    weights: np.ndarray
    state: OptimizerState
    learning_rate: float
    gradient_norm: float


def compute_norm(vector: np.ndarray) -> float:
    return math.sqrt(np.einsum("i,i->", vector, vector, dtype=np.float64))


def clip_gradient(gradient: np.ndarray, max_norm: float) -> np.ndarray:
    """Return `gradient` scaled down to at most `max_norm`. A non-finite gradient is returned unchanged."""
    norm = compute_norm(gradient)
    return gradient * (max_norm / norm) if max_norm < norm < math.inf else gradient


def compute_learning_rate(
    settings: TrainingSettings, applied_token_count: int, token_count: int, staleness: float
) -> float:
    """Return the learning rate of a round of `token_count` tokens that follows `applied_token_count` tokens.

    The rate rises linearly, then falls linearly to a floor, where it stays if the plan is exceeded.
    """
    assert settings.learning_rate is not None, "call TrainingSettings.fit_to_model first"
    round_token_count = settings.resolved_round_token_count
    if settings.planned_token_count is None:
        warm_up_token_count, decay = float(UNPLANNED_WARM_UP_ROUND_COUNT * round_token_count), 1.0
    else:
        warm_up_token_count = max(
            WARM_UP_FRACTION * settings.planned_token_count, MIN_WARM_UP_ROUND_COUNT * round_token_count
        )
        decay = max(1 - applied_token_count / settings.planned_token_count, MIN_LEARNING_RATE_FRACTION)
    warm_up = min((applied_token_count + token_count) / warm_up_token_count, 1.0)
    fullness = token_count / round_token_count
    damping = MAX_UNDAMPED_STALENESS / max(staleness, MAX_UNDAMPED_STALENESS)
    # Many small rounds move as far as one full round. An oversized round gains only by its lower noise.
    return settings.learning_rate * warm_up * decay * damping * min(fullness, math.sqrt(fullness))


def apply_adam(
    settings: TrainingSettings,
    weights: np.ndarray,
    state: OptimizerState,
    gradient_sum: np.ndarray,
    token_count: int,
    applied_token_count: int,
    staleness: float = 0.0,
    project: Project = np.asarray,
) -> OptimizerStep:
    """Apply the mean gradient of `token_count` tokens. The arguments are not modified.

    `staleness` is the mean number of rounds since the version on which the gradients were computed.
    The moments decay per token, not per round, so a round of a few tokens has little influence on them.
    """
    mean_gradient = project((gradient_sum / token_count).astype(np.float32))
    gradient = clip_gradient(mean_gradient, settings.max_gradient_norm)
    fullness = token_count / settings.resolved_round_token_count
    step_count = state.step_count + fullness
    first_moment = state.first_moment + (1 - FIRST_MOMENT_DECAY**fullness) * (gradient - state.first_moment)
    second_moment = state.second_moment + (1 - SECOND_MOMENT_DECAY**fullness) * (
        gradient**2 - state.second_moment
    )
    learning_rate = compute_learning_rate(settings, applied_token_count, token_count, staleness)
    denominator = np.sqrt(second_moment / (1 - SECOND_MOMENT_DECAY**step_count)) + EPSILON
    change = learning_rate / (1 - FIRST_MOMENT_DECAY**step_count) * first_moment / denominator
    return OptimizerStep(
        weights=weights - project(change),
        state=OptimizerState(first_moment=first_moment, second_moment=second_moment, step_count=step_count),
        learning_rate=learning_rate,
        gradient_norm=compute_norm(mean_gradient),
    )
