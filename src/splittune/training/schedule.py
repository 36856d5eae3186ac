"""The learning rate, the weight decay and the averaging weight of a round (journal/schedule.md).

No rule uses `planned_token_count`, so a wrong hint cannot change them.
"""

import math
from dataclasses import dataclass

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT, TrainingSettings
from splittune.training.progress import RunProgress
from splittune.training.regularization import Regularization

FULL_RATE_ROUND_TOKEN_COUNT = 4096
MIN_FULL_RATE_ROUND_COUNT = 35
"""A short run moves the adapters at least as far as this many rounds at the full rate."""
WARM_UP_ROUND_COUNT = 6
MIN_WARM_UP_WEIGHT = 0.05
"""A round with a lower mean weight barely moves the adapters, so it does not count."""
MIN_ROUND_WEIGHT = 1e-6
"""Keeps the covariances of a first round within the range of float32."""
MIN_TRAINED_FRACTION = 0.1
"""A run in which all weights are low must still take short steps."""
MIN_DECAY_FACTOR = 0.05
MAX_UNDAMPED_STALENESS = 3.0
"""In rounds. Past it the learning rate falls in proportion, to avoid divergence (journal/staleness.md)."""
MAX_DECAY_EPOCH_FRACTION = 0.03
"""A round counts as at most this part of an epoch, or a tiny data set would forget its earlier rounds."""
AVERAGE_EXPONENT = 32
"""A version's weight in the average grows with this power of the tokens before it, in a fully mixed run."""
MIN_AVERAGE_EXPONENT = 2
SHORT_RUN_TOKEN_COUNT = 100_000
SHORT_RUN_POWER = 1.5
"""The exponent is at least this power of that count over the averaged tokens, as a short run improves."""
FULL_OVERLAP_FRACTION = 2 / 3
"""The peak of the remaining tokens over the reported ones, from which a run counts as fully mixed."""


@dataclass(frozen=True, kw_only=True)
class RoundCounts:
    token_count: float
    weighted_token_count: float
    """Sum over the round's updates of their weight times their tokens."""
    mean_staleness: float = 0.0
    """Rounds since the versions on which the gradients were computed."""

    @property
    def mean_weight(self) -> float:
        return self.weighted_token_count / self.token_count


@dataclass(frozen=True, kw_only=True)
class ScheduleState:
    """What one stream's schedule keeps between rounds."""

    round_count: float
    averaged_token_count: float
    reported_token_count: float
    peak_remaining_token_count: float
    decay_token_count: float = 0
    """The remaining tokens at which the rate would be at its peak. 0 stands for their peak."""


@dataclass(frozen=True, kw_only=True)
class RoundSchedule:
    learning_rate: float
    weight_decay_factor: float
    average_weight: float
    """Of the new version in the running average."""
    state: ScheduleState


def create_schedule_state(progress: RunProgress) -> ScheduleState:
    """Return the state before a first round, which in a migrated run follows acknowledged tokens."""
    return ScheduleState(
        round_count=0,
        averaged_token_count=0,
        reported_token_count=progress.reported_token_count,
        peak_remaining_token_count=progress.reported_token_count,
    )


def compute_round_weight(settings: TrainingSettings, counts: RoundCounts) -> float:
    """Return the fraction of a round by which the momentum and the covariances advance."""
    # A private round hides its updates' weights, and has the full noise.
    return 1.0 if settings.differential_privacy.is_enabled else max(counts.mean_weight, MIN_ROUND_WEIGHT)


def schedule_round(
    settings: TrainingSettings,
    regularization: Regularization,
    previous: ScheduleState,
    counts: RoundCounts,
    progress: RunProgress,
) -> RoundSchedule:
    state = _advance_state(previous, counts, progress)
    run_fraction = counts.token_count / max(progress.reported_token_count, counts.token_count)
    warm_up = min(max(state.round_count, 1) / WARM_UP_ROUND_COUNT, 1.0)
    remaining_fraction = progress.remaining_token_count / state.decay_token_count
    decay = max(remaining_fraction * (1 - progress.cool_down_fraction), MIN_DECAY_FACTOR)
    damping = MAX_UNDAMPED_STALENESS / max(counts.mean_staleness, MAX_UNDAMPED_STALENESS)
    trained_fraction = _estimate_trained_fraction(settings, state, progress)
    factor = warm_up * decay * damping * min(counts.mean_weight / trained_fraction, 1.0)
    size_factor = _compute_size_factor(regularization, counts.token_count, run_fraction / trained_fraction)
    epoch_fraction = regularization.visit_factor * settings.epochs * run_fraction
    weight_decay = regularization.weight_decay * min(epoch_fraction, MAX_DECAY_EPOCH_FRACTION)
    average_exponent = _compute_average_exponent(state)
    earlier_fraction = previous.averaged_token_count / (state.averaged_token_count or 1)
    return RoundSchedule(
        learning_rate=regularization.learning_rate * size_factor * factor,
        weight_decay_factor=math.exp(-weight_decay * regularization.dilation_factor * factor),
        average_weight=1 - earlier_fraction ** (average_exponent + 1),
        state=state,
    )


def _advance_state(state: ScheduleState, counts: RoundCounts, progress: RunProgress) -> ScheduleState:
    """The rate falls linearly with the remaining tokens. New plans count with the peak rate.

    So it is the mean remaining fraction of the open plans: a linear decay if all phones join early, about a
    half while they replace each other, and a decay for each phone if they arrive one at a time.
    """
    remaining_token_count = max(progress.remaining_token_count, 1)
    reported_change = progress.reported_token_count - state.reported_token_count
    # A cancelled plan leaves both counts. Otherwise one huge report would lower the rate for good.
    cancelled_token_count = max(-reported_change, 0)
    decay_token_count = (state.decay_token_count or state.peak_remaining_token_count) - cancelled_token_count
    if reported_change > 0:
        new_token_count = min(reported_change, remaining_token_count)
        old_token_count = remaining_token_count - new_token_count
        old_decay = old_token_count / max(decay_token_count, 1)
        decay = (old_decay * old_token_count + new_token_count) / remaining_token_count
        decay_token_count = remaining_token_count / decay
    return ScheduleState(
        round_count=state.round_count + (counts.mean_weight >= MIN_WARM_UP_WEIGHT),
        averaged_token_count=state.averaged_token_count + counts.token_count * counts.mean_weight**2,
        reported_token_count=progress.reported_token_count,
        peak_remaining_token_count=max(
            state.peak_remaining_token_count - cancelled_token_count, remaining_token_count
        ),
        decay_token_count=max(decay_token_count, remaining_token_count),
    )


def _estimate_trained_fraction(
    settings: TrainingSettings, state: ScheduleState, progress: RunProgress
) -> float:
    """Return the part of the run's tokens that have had a weight (journal/update-weights.md).

    The others would make a short run look long, and lower the mean weight of the rounds that they share.
    """
    if settings.differential_privacy.is_enabled:
        return 1.0
    fraction = state.averaged_token_count / max(progress.acknowledged_token_count, 1)
    return min(max(fraction, MIN_TRAINED_FRACTION), 1.0)


def _compute_average_exponent(state: ScheduleState) -> float:
    """The average reaches far back only if phones replace each other, since late versions fit late phones.

    Otherwise the falling rate removes the noise, and a long average lags (journal/export-average.md).
    """
    # A late plan raises the rate again, and so lowers `decay_token_count`. Later versions are then noisy.
    open_token_count = min(state.peak_remaining_token_count, state.decay_token_count)
    overlap = (open_token_count + 1) / (state.reported_token_count + 1)
    return max(
        AVERAGE_EXPONENT * min(overlap / FULL_OVERLAP_FRACTION, 1.0) ** 3,
        (SHORT_RUN_TOKEN_COUNT / max(state.averaged_token_count, 1)) ** SHORT_RUN_POWER,
        MIN_AVERAGE_EXPONENT,
    )


def _compute_size_factor(regularization: Regularization, token_count: float, run_fraction: float) -> float:
    """A step is normalized, and a gradient's signal-to-noise ratio grows with the root of its tokens.

    So a dilated run takes the step of the undilated run's round, scaled to the same total signal.
    """
    dilation = regularization.dilation_factor
    size_ratio = min(max(dilation, NOMINAL_STEP_TOKEN_COUNT / token_count), 1.0)
    factor = regularization.visit_factor * math.sqrt(size_ratio * token_count / FULL_RATE_ROUND_TOKEN_COUNT)
    short_run_factor = MIN_FULL_RATE_ROUND_COUNT * run_fraction * size_ratio / dilation
    return min(max(factor, short_run_factor), 1.0) * dilation / math.sqrt(size_ratio)
