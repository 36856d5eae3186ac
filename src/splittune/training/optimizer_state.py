"""What a stream's optimizer carries from one round to the next. The ledger stores it."""

from dataclasses import dataclass, field

import numpy as np


def _create_empty_vector() -> np.ndarray:
    return np.zeros(0, np.float32)


@dataclass(frozen=True, kw_only=True)
class OptimizerState:
    """Flat float32 vectors, which are empty before the first round."""

    momentum: np.ndarray = field(default_factory=_create_empty_vector)
    covariances: np.ndarray = field(default_factory=_create_empty_vector)
    average: np.ndarray = field(default_factory=_create_empty_vector)
    """The weights to export."""
    scalars: dict[str, float] = field(default_factory=dict)


def update_average(average: np.ndarray, weights: np.ndarray, average_weight: float) -> np.ndarray:
    """Return the running average after a version with `weights`. `average` may be empty."""
    return average + np.float32(average_weight) * (weights - average) if average.size else weights
