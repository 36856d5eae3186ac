"""Clipping, noise and accounting of user-level differential privacy (docs/operating/security.md).

The ledger clips an update of t tokens to the norm `clip_norm * sqrt(t)`, lets a round hold one update of a
phone, and saves at most `max_phone_token_count` tokens of a phone in each stream. The squares of a phone's
effects on all of a stream's round sums therefore add up to at most `clip_norm**2 * max_phone_token_count`.
Every round sum gets Gaussian noise of the same deviation. Gaussian mechanisms compose exactly, also when they
are adaptive: the whole run is as private as one whose squared sensitivity is that total.
"""

import dataclasses
import hashlib
import math
from collections.abc import Collection
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.training.update_weight import compute_clip_factor

if TYPE_CHECKING:
    from splittune.training.stream_optimizer import RoundSum

PHONE_STREAM_BUDGET_SHARE = 0.25
"""Of the squared ratio of sensitivity to noise. The shard stream has the rest."""
ROUNDING_MARGIN = 1e-3
"""Updates are clipped this far below the accounted bound, because their sums are rounded to float32."""
NOISE_SEED_BYTES = 32


class NoiseDeviations(NamedTuple):
    """Standard deviation of the noise on each value of a round's gradient sum."""

    phone: float
    shard: float


def compute_clip_weight(gradient: np.ndarray, token_count: int, clip_norm: float) -> float:
    """Return an update's weight. It must depend on no other update, or one phone could change the others'."""
    return compute_clip_factor(gradient, token_count, (1 - ROUNDING_MARGIN) * clip_norm)


def compute_noise_deviations(settings: DifferentialPrivacySettings) -> NoiseDeviations:
    """Return the noise with which a phone that reaches the participation limit spends `settings.epsilon`."""
    # The import takes a second, which a run without differential privacy avoids.
    import dp_accounting

    noise_multiplier = dp_accounting.get_sigma_gaussian(settings.epsilon, settings.delta)
    deviation = noise_multiplier * settings.clip_norm * math.sqrt(settings.max_phone_token_count)
    return NoiseDeviations(
        phone=deviation / math.sqrt(PHONE_STREAM_BUDGET_SHARE),
        shard=deviation / math.sqrt(1 - PHONE_STREAM_BUDGET_SHARE),
    )


def compute_spent_epsilon(settings: DifferentialPrivacySettings, token_count: int) -> float:
    """Return the epsilon, at `settings.delta`, of a phone with `token_count` tokens in each stream."""
    import dp_accounting

    if token_count == 0:
        return 0.0
    sensitivity = settings.clip_norm * math.sqrt(token_count)
    ratio = math.hypot(*(sensitivity / deviation for deviation in compute_noise_deviations(settings)))
    return float(dp_accounting.get_epsilon_gaussian(1 / ratio, settings.delta))


def derive_noise(seed: bytes, group_ids: Collection[bytes], value_count: int) -> np.ndarray:
    """Return float64 standard normal values, expanded from a round's secret seed with SHAKE-256.

    Recomputing a round repeats its noise, so two results cannot be averaged. A round of other groups gets
    independent noise, so two results cannot be subtracted.
    """
    assert len(seed) == NOISE_SEED_BYTES
    pair_count = math.ceil(value_count / 2)
    random_bytes = hashlib.shake_256(seed + b"".join(sorted(group_ids))).digest(16 * pair_count)
    uniforms = (np.frombuffer(random_bytes, "<u8").reshape(2, pair_count) + 0.5) / 2.0**64
    radii = np.sqrt(-2 * np.log(uniforms[0]))
    angles = 2 * np.pi * uniforms[1]
    return np.concatenate([radii * np.cos(angles), radii * np.sin(angles)])[:value_count]


def add_noise(round_sum: "RoundSum", noise: np.ndarray, round_token_count: int) -> "RoundSum":
    """Return all that the optimizer may see of a round. The updates' weights would reveal their norms.

    The noise does not shrink with the round, so a short one counts as a full one with missing gradients.
    """
    return dataclasses.replace(
        round_sum,
        gradient_sum=round_sum.gradient_sum + noise,
        token_count=max(round_sum.token_count, round_token_count),
        weighted_token_count=round_sum.token_count,
    )
