"""Moves a phone's head gradient from the hidden state that the phone received to the shard's current one.

For a frozen linear head `W` under cross-entropy, the gradient `g` at `h'` gives the gradient at any other `h`
as `g - e(h') + e(h)`, where `e(h) = softmax(h W^T) W`. The difference between `h` and `h'` may be coding
error, a newer adapter version, or a later visit of the batch.
"""

from typing import NamedTuple

import numpy as np
import torch

from splittune.model.batch import EARLIER_RUN_COPY_COUNT, BatchLayout
from splittune.model.head import OutputHead, Prediction
from splittune.model.operations import Array

MAX_KNOWN_PHRASE_LOSS = 1.5
"""In nats. A phone's further copies of a phrase are trained on only if the model already predicts it this
well. It is then among the four likeliest continuations, so they cannot be what makes it a suggestion
(journal/bugs/changed-and-likely-secrets.md)."""


class CorrectedGradient(NamedTuple):
    gradient: torch.Tensor
    """float32 [row_count, hidden_size]."""
    loss_sum: float
    """Estimate of the cross-entropy at the current hidden state, summed over the batch's tokens."""


@np.errstate(all="ignore")
def add_prediction_term(
    label_term: torch.Tensor,
    final_hidden: torch.Tensor,
    exact_head: OutputHead,
    layout: BatchLayout,
    prediction: Prediction | None = None,
) -> CorrectedGradient:
    """Return the gradient of the loss at `final_hidden`.

    If the phone's head is quantized, `exact_head` must be the result of its `replace_logit_weights`.
    `prediction` is that head's at `final_hidden`, if the caller already has it. It is overwritten.
    """
    prediction = prediction or exact_head.compute_prediction(final_hidden)
    gradient, hidden = scale_bos_row(prediction.expected_rows.numpy(), layout), final_hidden.numpy()
    gradient += label_term.numpy()
    loss_sum = exact_head.estimate_loss_sum(
        final_hidden, prediction.expected_rows, layout, prediction.entropies
    )
    if layout.repetitions:
        rows, copy_counts = np.array(layout.repetitions).T
        losses = prediction.entropies.numpy()[rows] + np.vecdot(hidden[rows], gradient[rows])
        # One copy of an earlier run's label is judged alone, or shared phrases would be forgotten.
        is_earlier = copy_counts == EARLIER_RUN_COPY_COUNT
        max_losses = MAX_KNOWN_PHRASE_LOSS - (sum_phrase_losses(rows, losses) - losses) * ~is_earlier
        is_masked = losses > max_losses
        gradient[rows[is_masked]] = 0
        # Training only on the labels that the model predicts would make it overconfident.
        is_censored = is_masked & (max_losses > 0)
        gradient[rows[is_censored]] = exact_head.estimate_censored_gradient(
            hidden[rows[is_censored]], max_losses[is_censored]
        )
    return CorrectedGradient(prediction.expected_rows, loss_sum)


def sum_phrase_losses(rows: np.ndarray, losses: np.ndarray) -> np.ndarray:
    """Return, for each row, the total loss of its run of consecutive `rows`."""
    phrase_indices = (np.diff(rows, prepend=rows[:1]) > 1).cumsum()
    return np.bincount(phrase_indices, losses)[phrase_indices]


def scale_bos_row(rows: Array, layout: BatchLayout) -> Array:
    """Row 0 predicts the first token of every sample, so it counts once for each label. Works in place."""
    rows[0] *= layout.first_label_count
    return rows
