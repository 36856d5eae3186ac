"""What a step sends, by the run's tokens for each adapter weight.

journal/traffic-by-run-size.md and journal/compression-gate.md have the noise, and
journal/phone-step-sampling.md the steps that train.
"""

import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from splittune.config.calibrated import compute_width_factor
from splittune.config.run import RunSettings
from splittune.model.spec import ModelSpec
from splittune.training.progress import RunProgress

DATA_RICH_TOKENS_PER_WEIGHT = 180
"""Tokens of an epoch. The noise does not change above this size, since larger runs tolerated no more."""
MIN_NOISE_FACTOR = 0.5
"""For a wide model, which tolerates less noise. Its square scales `data_rich_noise_factor`."""
MIN_TRAINED_TOKENS_PER_PHONE_WEIGHT = 7300
"""Tokens of all epochs that the phone stream keeps, for each weight of the phone's adapters."""
BLOCKS_PER_PLAN = 16
MAX_BLOCK_STEP_COUNT = 8
"""A block of steps is as long as a burst of admissions, so that it needs one sync and one phone update."""
MAX_VERSION_LAG_RUN_FRACTION = 1 / 250
"""Slightly longer than a burst in the target fleet."""
MAX_VERSION_LAG = 8
MAX_SKIPPING_LAG_RUN_FRACTION = 0.1
"""For a step that does not train the phone's adapters."""


@dataclass(frozen=True, kw_only=True)
class TrafficPlan:
    run_progress: float
    gradient_noise_factor: float = 1.0
    """It multiplies the noise energy of the head gradient, the cut gradient and the adapter gradient."""
    phone_step_fraction: float = 1.0
    """The other steps have no cut gradient, and so no backward pass on the phone and no phone update."""
    max_lag_token_count: int = 0
    """The tokens of the phone stream by which a phone's adapters may be outdated without a sync."""
    max_skipping_lag_token_count: int = 0
    """The same for a step that does not train them."""

    def trains_phone_adapters(self, phone_id: bytes, step_index: int, planned_step_count: int) -> bool:
        """Select evenly spaced blocks of a phone's steps, from an offset that differs between phones."""
        block_step_count = min(max(planned_step_count // BLOCKS_PER_PLAN, 1), MAX_BLOCK_STEP_COUNT)
        position = zlib.crc32(phone_id) / 2**32 + step_index // block_step_count * self.phone_step_fraction
        return position % 1 < self.phone_step_fraction

    def compute_max_version_lag(self, phone_round_token_count: int, trains_phone_adapters: bool) -> int:
        """The lag lets the steps of a burst share one sync and one adapter gradient."""
        lag = min(self.max_lag_token_count // phone_round_token_count, MAX_VERSION_LAG)
        skipping_lag = self.max_skipping_lag_token_count // phone_round_token_count
        return lag if trains_phone_adapters else max(lag, skipping_lag)


TrafficPlanner = Callable[[RunProgress], TrafficPlan]


def create_traffic_planner(settings: RunSettings, spec: ModelSpec) -> TrafficPlanner:
    value_counts = spec.full_layout.value_count, spec.phone_layout.value_count
    return partial(plan_traffic, settings, *value_counts, spec.hidden_size)


def plan_traffic(
    settings: RunSettings,
    adapter_value_count: int,
    phone_value_count: int,
    hidden_size: int,
    progress: RunProgress,
) -> TrafficPlan:
    """Unbiased noise averages out as a run grows. The size is that of the phones' plans, without the hint."""
    # With differential privacy, its own noise limits what the text can teach, and both streams share rounds.
    if settings.codec.name != "calibrated" or settings.training.differential_privacy.is_enabled:
        return TrafficPlan(run_progress=progress.completed_fraction)
    targets = settings.codec.calibrated
    epoch_count = settings.training.epochs
    tokens_per_weight = targets.assumed_tokens_per_weight
    if tokens_per_weight is None:
        tokens_per_weight = progress.reported_token_count / epoch_count / adapter_value_count
    relative_size = min(tokens_per_weight / DATA_RICH_TOKENS_PER_WEIGHT, 1.0)
    min_noise_factor = max(1 / compute_width_factor(hidden_size), MIN_NOISE_FACTOR)
    data_rich_noise_factor = targets.data_rich_noise_factor * min_noise_factor**2
    noise_factor = max(relative_size * data_rich_noise_factor, min_noise_factor)
    run_token_count = max(tokens_per_weight * epoch_count * adapter_value_count, 1)
    needed_fraction = MIN_TRAINED_TOKENS_PER_PHONE_WEIGHT * phone_value_count / run_token_count
    step_fraction = min(max(needed_fraction, targets.data_rich_phone_fraction), 1.0)
    phone_token_count = step_fraction * progress.reported_token_count
    lag_fraction = MAX_VERSION_LAG_RUN_FRACTION if relative_size == 1 and noise_factor > 1 else 0
    return TrafficPlan(
        run_progress=progress.completed_fraction,
        gradient_noise_factor=noise_factor,
        phone_step_fraction=step_fraction,
        max_lag_token_count=round(lag_fraction * phone_token_count),
        max_skipping_lag_token_count=round(
            MAX_SKIPPING_LAG_RUN_FRACTION * phone_token_count * (step_fraction < 1)
        ),
    )
