"""Moves a phone's head gradient from the hidden state that the phone received to the shard's current one.

For a frozen linear head `W` under cross-entropy, the gradient `g` at `h'` gives the gradient at any other `h`
as `g - e(h') + e(h)`, where `e(h) = softmax(h W^T) W`. The difference between `h` and `h'` may be coding
error, a newer adapter version, or a later visit of the batch.
"""

from typing import NamedTuple, Protocol

import torch

from splittune.codec.interface import StepCoder, TensorKind
from splittune.errors import FrameError
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, BatchLayout
from splittune.model.head import OutputHead

MAX_KNOWN_PHRASE_LOSS = 4.0
"""In nats. A phone's further copies of a phrase are trained on only if the model already predicts it this
well, as it does once several phones have typed it (journal/memorization.md)."""
MAX_KNOWN_LABEL_LOSS = 1.5
"""A run trains on one copy of an earlier run's label that the model predicts this well, whatever surrounds
it. Shared phrases would otherwise be forgotten (journal/secrets-across-runs.md)."""


class PhoneHead(Protocol):
    def compute_expected_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return the term of the phone's head gradient that does not depend on the labels."""


class ReceivedGradient(NamedTuple):
    """Both tensors are float32 [row_count, hidden_size]."""

    gradient: torch.Tensor
    """`g`, as the shard decoded it."""
    cancelled_rows: torch.Tensor
    """`e(h')`."""

    def compute_label_term(self) -> torch.Tensor:
        """Return `g - e(h')`, which does not depend on the current adapters."""
        return self.gradient - self.cancelled_rows


class CorrectedGradient(NamedTuple):
    gradient: torch.Tensor
    """float32 [row_count, hidden_size]."""
    loss_sum: float
    """Estimate of the cross-entropy at the current hidden state, summed over the batch's tokens."""


def compute_cancelled_rows(coder: StepCoder, phone_head: PhoneHead) -> torch.Tensor:
    """Return `e(h')`. It depends on neither the phone's reply nor the current adapters."""
    sent_hidden = torch.from_numpy(coder.decode_latest(TensorKind.FINAL_HIDDEN))
    return _scale_bos_row(phone_head.compute_expected_rows(sent_hidden), coder.context.layout)


def decode_head_gradient(
    coder: StepCoder, frame: bytes | None, phone_head: PhoneHead, cancelled_rows: torch.Tensor | None = None
) -> ReceivedGradient:
    """Raises FrameError.

    `coder` is the shard's coder of the attempt, and `frame` the HEAD_GRADIENT frame, which is None unless
    `coder.exchanges_head_tensors`. `phone_head` must have the weights with which the phone computed it.
    `cancelled_rows` is the result of `compute_cancelled_rows`, if the caller already has it.
    """
    if (frame is None) == coder.exchanges_head_tensors:
        problem = "is missing" if frame is None else "is not expected, since the reference holds one"
        raise FrameError(f"the HEAD_GRADIENT frame {problem}")
    if frame is None:
        gradient = coder.decode_latest(TensorKind.HEAD_GRADIENT)
        if (stored_rows := coder.load_derived_rows()) is not None:
            return ReceivedGradient(torch.from_numpy(gradient), torch.from_numpy(stored_rows))
    else:
        gradient = coder.decode(TensorKind.HEAD_GRADIENT, frame)
    if cancelled_rows is None:
        cancelled_rows = compute_cancelled_rows(coder, phone_head)
    coder.store_derived_rows(cancelled_rows.numpy())
    return ReceivedGradient(torch.from_numpy(gradient), cancelled_rows)


def add_prediction_term(
    label_term: torch.Tensor, final_hidden: torch.Tensor, exact_head: OutputHead, layout: BatchLayout
) -> CorrectedGradient:
    """Return the gradient of the loss at `final_hidden`.

    If the phone's head is quantized, `exact_head` must be the result of its `replace_logit_weights`.
    """
    prediction = exact_head.compute_prediction(final_hidden)
    gradient = _scale_bos_row(prediction.expected_rows, layout).add_(label_term)
    loss_sum = exact_head.estimate_loss_sum(final_hidden, gradient, layout, prediction.entropies)
    if layout.repetitions:
        rows, copy_counts = torch.tensor(layout.repetitions).T.contiguous()
        losses = prediction.entropies[rows] + (final_hidden[rows] * gradient[rows]).sum(1)
        is_earlier = copy_counts == EARLIER_RUN_COPY_COUNT
        phrase_losses = sum_phrase_losses(rows, losses)
        is_masked = phrase_losses > MAX_KNOWN_PHRASE_LOSS
        is_masked &= ~(is_earlier & (losses <= MAX_KNOWN_LABEL_LOSS))
        gradient[rows[is_masked]] = 0
        # Training only on the labels that the model predicts would make it overconfident.
        is_censored = is_masked & is_earlier
        min_losses = MAX_KNOWN_PHRASE_LOSS - phrase_losses + losses
        gradient[rows[is_censored]] = exact_head.estimate_censored_gradient(
            final_hidden[rows[is_censored]], min_losses[is_censored].clamp_(min=MAX_KNOWN_LABEL_LOSS)
        )
    return CorrectedGradient(gradient, loss_sum)


def sum_phrase_losses(rows: torch.Tensor, losses: torch.Tensor) -> torch.Tensor:
    """Return, for each row, the total loss of its run of consecutive `rows`."""
    phrase_indices = (rows.diff(prepend=rows[:1]) > 1).cumsum(0)
    return torch.bincount(phrase_indices, losses)[phrase_indices]


def _scale_bos_row(rows: torch.Tensor, layout: BatchLayout) -> torch.Tensor:
    """Row 0 predicts the first token of every sample, so it counts once for each label. Works in place."""
    rows[0] *= layout.first_label_count
    return rows
