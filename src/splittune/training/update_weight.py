"""The weight of an update in its round. No other gradient affects it (journal/update-weights.md)."""

import math
from typing import NamedTuple

import numpy as np

from splittune.errors import FrameError
from splittune.model.batch import BatchLayout
from splittune.training.progress import RunProgress

FULL_WEIGHT_UNMARKED_FRACTION = 0.5
"""Ordinary text has some marks too, and a later run's phrase filter marks an eighth of all new rows."""
LOSS_MARGIN_NATS = 0.5
LOSS_EXPONENT = 4
"""A loss that is 1 nat past the margin has a sixteenth of the weight. No loss has the weight 0."""
MAX_PHONE_SHARE = 0.05
MAX_RATIO_TO_EQUAL_SHARE = 3
"""Raises `MAX_PHONE_SHARE` if few phones have trained at once."""


class WeightedUpdate(NamedTuple):
    gradient: np.ndarray
    weight: float
    """From 0 to 1. It multiplies the gradient in the round's sum, and its mean scales the round's step."""
    is_clipped: bool


def count_weighted_tokens(layout: BatchLayout, loss_sum: float, vocabulary_size: int) -> int:
    """Return a step's tokens times its weight, if `is_head_gradient_plausible`. Otherwise the count is 0.

    The optimizer normalizes every round, so it would take a full step on repeated text or on garbage. Random
    tokens have a higher loss than a uniform prediction has, under any model. Language has a far lower one.
    """
    unmarked_fraction = _count_unmarked_rows(layout) / (layout.row_count - 1)
    repetition_factor = min(unmarked_fraction / FULL_WEIGHT_UNMARKED_FRACTION, 1) ** 2
    excess_loss = loss_sum / layout.token_count - math.log(vocabulary_size) - LOSS_MARGIN_NATS
    loss_factor = (1 + max(0, excess_loss)) ** -LOSS_EXPONENT
    return math.ceil(repetition_factor * loss_factor * layout.token_count)


def _count_unmarked_rows(layout: BatchLayout) -> int:
    """A single row between two marks does not count. In packed old text, it has a message's first label."""
    marked_rows = {row for row, _ in layout.repetitions}
    single_row_count = sum(row + 2 in marked_rows and row + 1 not in marked_rows for row in marked_rows)
    return layout.row_count - 1 - len(marked_rows) - single_row_count


def compute_share_factor(
    planned_token_count: float, queued_phone_count: int, peak_phone_count: int, progress: RunProgress
) -> float:
    """Return the factor on the weight of a step whose phone has `planned_token_count` tokens in all epochs.

    Large phones finish last, and the adapters would then fit only them. So a phone above the maximum share of
    the run's plans is weighted down while few phones are queued. Among many, its text is as useful as any.

    `peak_phone_count` is the highest `queued_phone_count` so far. If phones have always come a few at a time,
    the large ones' late steps undo the fit to earlier phones, and need their weight
    (journal/dominant-phones.md).
    """
    # A phone that has moved is briefly queued on two shards.
    phone_count = max(min(peak_phone_count, progress.phone_count), 1)
    max_share = max(MAX_PHONE_SHARE, MAX_RATIO_TO_EQUAL_SHARE / phone_count)
    # `progress` may not include this phone's plan yet.
    plan_share = planned_token_count / max(progress.reported_token_count, planned_token_count, 1)
    plan_factor = (max_share / max(plan_share, max_share)) ** 2
    return min(max(plan_factor, max_share * queued_phone_count), 1.0)


def weigh_update(
    gradient: np.ndarray, token_count: int, weighted_token_count: int, clip_norm: float
) -> WeightedUpdate:
    """`gradient` is a sum over `token_count` tokens, and is not modified. Raises FrameError.

    `weighted_token_count` is the sum of the weighted tokens of the update's steps. Clipping leaves the
    weight alone, or a run whose norms outgrow `clip_norm` would lose its learning rate.
    """
    if weighted_token_count > token_count:
        raise FrameError(f"weighted_token_count is {weighted_token_count}; expected at most {token_count}")
    factor = compute_clip_factor(gradient, token_count, clip_norm)
    clipped_gradient = gradient * np.float32(factor) if factor < 1 else gradient
    return WeightedUpdate(clipped_gradient, weighted_token_count / token_count, factor < 1)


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
