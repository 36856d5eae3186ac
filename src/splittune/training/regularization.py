"""How strongly a run is regularized, by its text for each adapter weight (journal/regularization.md)."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from splittune.config.training import TrainingSettings
from splittune.training.progress import RunProgress

MIN_TOKENS_PER_WEIGHT = 0.04
MAX_TOKENS_PER_WEIGHT = 200
"""Tokens of an epoch. No rule changes outside this range, in which they were measured."""
USEFUL_EPOCH_COUNT = 2.8
"""Epochs after which a run with one token for each weight begins to overfit."""
USEFUL_EPOCH_EXPONENT = 0.2
MAX_EPOCH_RATIO = 2
"""A run of more than this multiple of those epochs follows the same path in shorter steps."""
MIN_WEIGHT_DECAY = 0.3
WEIGHT_DECAY_PER_USEFUL_EPOCHS = 4.5
"""Times the fraction of the run that lies past the useful epochs."""
MIN_WHITENING_EXPONENT = 0.4
INITIAL_ADAPTER_TOKENS_PER_WEIGHT = 30
"""A run from an initial adapter gets the full rate from this size on."""
REFIT_EXCESS_LOSS_NATS = 0.1
"""From this `AdapterFit.excess_loss` on, it has the rate and the decay of a run from the base model."""


@dataclass(frozen=True, kw_only=True)
class Regularization:
    learning_rate: float
    """The peak rate."""
    weight_decay: float = 0.0
    visit_factor: float = 1.0
    """Scales each visit's step and decay, since repeated visits add up a sample's own noise."""
    dilation_factor: float = 1.0
    """The epochs for which the other values were chosen, over those of the run."""
    whitening_exponent: float = 1.0
    """Whitening favours the axes of low variance, which single samples determine."""


RegularizationPlanner = Callable[[RunProgress, float], Regularization]


def plan_regularization(
    settings: TrainingSettings,
    progress: RunProgress,
    excess_loss_nats: float = 0.0,
    *,
    default_learning_rate: float,
    adapter_value_count: int,
    has_initial_adapter: bool,
    predates_size_rules: bool = False,
) -> Regularization:
    """A configured `learning_rate` or `weight_decay` replaces the default one."""
    if predates_size_rules and settings.learning_rate:
        # The operator chose this rate for a release that did not scale it by the run's size.
        weight_decay = MIN_WEIGHT_DECAY * min(settings.learning_rate / default_learning_rate, 1.0)
        weight_decay = 0.0 if has_initial_adapter else weight_decay
        return Regularization(
            learning_rate=settings.learning_rate,
            weight_decay=weight_decay if settings.weight_decay is None else settings.weight_decay,
        )
    tokens_per_weight = progress.reported_token_count / settings.epochs / adapter_value_count
    tokens_per_weight = min(max(tokens_per_weight, MIN_TOKENS_PER_WEIGHT), MAX_TOKENS_PER_WEIGHT)
    useful_epoch_count = USEFUL_EPOCH_COUNT * tokens_per_weight**USEFUL_EPOCH_EXPONENT
    epoch_count = min(settings.epochs, MAX_EPOCH_RATIO * useful_epoch_count)
    useful_fraction = min(useful_epoch_count / epoch_count, 1.0)
    # An initial adapter holds what earlier text has taught. Decay would erase that, and so would long steps.
    refit_fraction = min(excess_loss_nats / REFIT_EXCESS_LOSS_NATS, 1.0) if has_initial_adapter else 1.0
    text_fraction = min(tokens_per_weight / INITIAL_ADAPTER_TOKENS_PER_WEIGHT, 1.0)
    rate_fraction = max(math.sqrt(text_fraction), refit_fraction)
    learning_rate = settings.learning_rate or default_learning_rate * rate_fraction
    weight_decay = WEIGHT_DECAY_PER_USEFUL_EPOCHS / useful_epoch_count * (1 - useful_fraction)
    weight_decay = max(weight_decay, MIN_WEIGHT_DECAY) * min(learning_rate / default_learning_rate, 1.0)
    weight_decay *= refit_fraction
    return Regularization(
        learning_rate=learning_rate,
        weight_decay=weight_decay if settings.weight_decay is None else settings.weight_decay,
        visit_factor=math.sqrt(useful_fraction),
        dilation_factor=epoch_count / settings.epochs,
        whitening_exponent=min(max(math.sqrt(tokens_per_weight), MIN_WHITENING_EXPONENT), 1.0),
    )
