"""What a step sends, by the run's tokens for each adapter weight (journal/traffic-by-run-size.md)."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from splittune.config.run import RunSettings
from splittune.model.spec import ModelSpec
from splittune.training.progress import RunProgress

DATA_RICH_TOKENS_PER_WEIGHT = 180
"""Tokens of an epoch. The plan does not change above this size, since larger runs tolerated no more noise."""
MAX_VERSION_LAG_RUN_FRACTION = 1 / 250
"""Slightly longer than a burst in the target fleet (journal/traffic-by-run-size.md)."""
MAX_VERSION_LAG = 8


@dataclass(frozen=True, kw_only=True)
class TrafficPlan:
    run_progress: float
    """The completed fraction of the schedule of the phone's adapters, which alone change the activation."""
    gradient_noise_factor: float = 1.0
    """It multiplies the noise energy of the head gradient, the cut gradient and the adapter gradient."""
    phone_end_token_count: int | None = None
    """Acknowledged tokens at which the phone's adapters complete their schedule, if before the run's end."""
    trains_phone_adapters: bool = True
    """If not, a step has no cut gradient, and so no backward pass on the phone and no phone update."""
    max_lag_token_count: int = 0
    """The tokens of the phone stream by which a phone's adapters may be outdated without a sync."""

    def compute_max_version_lag(self, phone_round_token_count: int) -> int:
        """The lag lets the steps of a burst share one sync and one adapter gradient."""
        return min(self.max_lag_token_count // phone_round_token_count, MAX_VERSION_LAG)


TrafficPlanner = Callable[[RunProgress], TrafficPlan]


def create_traffic_planner(settings: RunSettings, spec: ModelSpec) -> TrafficPlanner:
    return partial(plan_traffic, settings, spec.full_layout.value_count)


def plan_traffic(settings: RunSettings, adapter_value_count: int, progress: RunProgress) -> TrafficPlan:
    """Unbiased noise averages out as a run grows. The size is that of the phones' plans, without the hint."""
    # With differential privacy, its own noise limits what the text can teach, and both streams share rounds.
    if settings.codec.name != "calibrated" or settings.training.differential_privacy.is_enabled:
        return TrafficPlan(run_progress=progress.completed_fraction)
    targets = settings.codec.calibrated
    tokens_per_weight = targets.assumed_tokens_per_weight
    if tokens_per_weight is None:
        tokens_per_weight = progress.reported_token_count / settings.training.epochs / adapter_value_count
    relative_size = min(tokens_per_weight / DATA_RICH_TOKENS_PER_WEIGHT, 1.0)
    noise_factor = max(relative_size * targets.data_rich_noise_factor, 1.0)
    if relative_size <= targets.data_rich_phone_fraction:
        lag_fraction = MAX_VERSION_LAG_RUN_FRACTION if relative_size == 1 and noise_factor > 1 else 0
        return TrafficPlan(
            run_progress=progress.completed_fraction,
            gradient_noise_factor=noise_factor,
            max_lag_token_count=round(lag_fraction * progress.reported_token_count),
        )
    end_token_count = round(targets.data_rich_phone_fraction / relative_size * progress.reported_token_count)
    return TrafficPlan(
        run_progress=progress.truncate_plans(end_token_count).completed_fraction,
        gradient_noise_factor=noise_factor,
        phone_end_token_count=end_token_count,
        trains_phone_adapters=progress.acknowledged_token_count <= end_token_count,
    )
