"""The weight of an update in its round. No other update affects it (journal/update-weights.md)."""

import math

import numpy as np

from splittune.errors import FrameError
from splittune.model.batch import BatchLayout


def count_weighted_tokens(layout: BatchLayout, is_plausible: bool) -> int:
    """Return a step's tokens times the fraction of its rows that have no repetition mark.

    The optimizer normalizes every round, so it would scale the gradient of repeated text to a full step.
    `is_plausible` is the result of `is_head_gradient_plausible`.
    """
    unmarked_fraction = 1 - len(layout.repetitions) / (layout.row_count - 1)
    return round(unmarked_fraction * layout.token_count) if is_plausible else 0


def compute_update_weight(
    gradient: np.ndarray, token_count: int, weighted_token_count: int, clip_norm: float
) -> float:
    """Return a weight from 0 to 1 for `gradient`, which is a sum over `token_count` tokens.

    `weighted_token_count` is the sum of `count_weighted_tokens` over its steps. Raises FrameError.
    """
    if weighted_token_count > token_count:
        raise FrameError(f"weighted_token_count is {weighted_token_count}; expected at most {token_count}")
    return weighted_token_count / token_count * compute_clip_factor(gradient, token_count, clip_norm)


def compute_clip_factor(gradient: np.ndarray, token_count: int, clip_norm: float) -> float:
    """Return the factor that limits the norm of `gradient` to `clip_norm * sqrt(token_count)`.

    A step's gradient is mostly sampling noise, whose norm grows with the square root of its tokens.
    """
    norm = compute_norm(gradient)
    if not math.isfinite(norm):
        raise FrameError("the adapter gradient is not finite")
    max_norm = clip_norm * math.sqrt(token_count)
    return max_norm / max(norm, max_norm)


def compute_norm(vector: np.ndarray) -> float:
    return math.sqrt(np.einsum("i,i->", vector, vector, dtype=np.float64))
