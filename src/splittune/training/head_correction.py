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
from splittune.training.update_weight import scale_old_rows

MAX_KNOWN_PHRASE_LOSS = 4.0
"""In nats. A phone's further copies of a phrase are trained on only if the model already predicts it this
well, as it does once several phones have typed it (journal/memorization.md)."""
MAX_KNOWN_LABEL_LOSS = 1.5
"""A run trains on one copy of an earlier run's label that the model predicts this well, whatever surrounds
it. Shared phrases would otherwise be forgotten (journal/secrets-across-runs.md)."""
MIN_FLIPPED_ROW_FRACTION = 0.01
"""Of the rows, those with an estimated loss below -1 nat. A flipped head gradient has 4% or more."""
MAX_SIGN_TEST_STRIDE = 16
MIN_SIGN_TEST_ROW_COUNT = 8
"""A small part of a divided pass has a smaller stride."""
MIN_SIGN_TEST_MARGIN = 3
"""The tested rows that indicate a flipped sign must outnumber the others by this count."""


class PhoneHead(Protocol):
    def compute_expected_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return the term of the phone's head gradient that does not depend on the labels."""


class CorrectedGradient(NamedTuple):
    gradient: torch.Tensor
    """float32 [row_count, hidden_size]."""
    loss_sum: float
    """Estimate of the cross-entropy at the current hidden state, summed over the batch's tokens."""
    masked_row_count: int
    """Rows whose labels the phrase limit has removed."""
    is_plausible: bool
    """Whether the gradient passes `OutputHead.is_gradient_plausible`, and its sign is not flipped."""


def compute_cancelled_rows(coder: StepCoder, phone_head: PhoneHead) -> torch.Tensor:
    """Return `e(h')`. It depends on neither the phone's reply nor the current adapters."""
    sent_hidden = torch.from_numpy(coder.decode_latest(TensorKind.FINAL_HIDDEN))
    return _scale_bos_row(phone_head.compute_expected_rows(sent_hidden), coder.context.layout)


def correct_head_gradient(
    coder: StepCoder,
    frame: bytes | None,
    final_hidden: torch.Tensor,
    *,
    phone_head: PhoneHead,
    exact_head: OutputHead,
) -> CorrectedGradient:
    """Return the gradient of the loss at `final_hidden`. A shard calls the two functions separately."""
    label_term = decode_label_term(coder, frame, phone_head)
    return add_prediction_term(label_term, final_hidden, exact_head, coder.context.layout)


def decode_label_term(
    coder: StepCoder, frame: bytes | None, phone_head: PhoneHead, cancelled_rows: torch.Tensor | None = None
) -> torch.Tensor:
    """Return `g - e(h')`, which does not depend on the current adapters. Raises FrameError.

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
            return torch.from_numpy(gradient - stored_rows)
    else:
        gradient = coder.decode(TensorKind.HEAD_GRADIENT, frame)
    if cancelled_rows is None:
        cancelled_rows = compute_cancelled_rows(coder, phone_head)
    coder.store_derived_rows(cancelled_rows.numpy())
    return torch.from_numpy(gradient) - cancelled_rows


def add_prediction_term(
    label_term: torch.Tensor, final_hidden: torch.Tensor, exact_head: OutputHead, layout: BatchLayout
) -> CorrectedGradient:
    """If the phone's head is quantized, `exact_head` must be the result of its `replace_logit_weights`."""
    prediction = exact_head.compute_prediction(final_hidden)
    gradient = _scale_bos_row(prediction.expected_rows, layout).add_(label_term)
    loss_sum = exact_head.estimate_loss_sum(final_hidden, gradient, layout, prediction.entropies)
    row_losses = prediction.entropies + (final_hidden * gradient).sum(1)
    is_flipped = _is_gradient_flipped(gradient[1:], label_term[1:], row_losses[1:], exact_head)
    masked_row_count = 0
    if layout.repetitions:
        rows, copy_counts = torch.tensor(layout.repetitions).T.contiguous()
        losses = row_losses[rows]
        is_earlier = copy_counts == EARLIER_RUN_COPY_COUNT
        phrase_losses = sum_phrase_losses(rows, losses)
        is_masked = phrase_losses > MAX_KNOWN_PHRASE_LOSS
        is_masked &= ~(is_earlier & (losses <= MAX_KNOWN_LABEL_LOSS))
        gradient[rows[is_masked]] = 0
        masked_row_count = int(is_masked.sum())
        # Training only on the labels that the model predicts would make it overconfident.
        is_censored = is_masked & is_earlier
        min_losses = MAX_KNOWN_PHRASE_LOSS - phrase_losses + losses
        gradient[rows[is_censored]] = exact_head.estimate_censored_gradient(
            final_hidden[rows[is_censored]], min_losses[is_censored].clamp_(min=MAX_KNOWN_LABEL_LOSS)
        )
    scale_old_rows(gradient, layout)
    is_plausible = not is_flipped and exact_head.is_gradient_plausible(gradient, loss_sum, layout)
    return CorrectedGradient(gradient, loss_sum, masked_row_count, is_plausible)


def _is_gradient_flipped(
    gradient: torch.Tensor, label_term: torch.Tensor, row_losses: torch.Tensor, head: OutputHead
) -> bool:
    """Return whether `-gradient` fits the head's rows better (journal/bug-flipped-outlier.md).

    A row's `e(h) - g` is the weight's row of its label, up to coding error. Negative `row_losses` are only
    a cheap precondition, since coding error can cause them too.
    """
    if (row_losses < -1).sum() <= MIN_FLIPPED_ROW_FRACTION * len(row_losses):
        return False
    stride = min(max(len(gradient) // MIN_SIGN_TEST_ROW_COUNT, 1), MAX_SIGN_TEST_STRIDE)
    label_rows = -label_term[::stride]
    points = torch.cat([label_rows, label_rows + 2 * gradient[::stride]])
    distances, flipped_distances = head.compute_row_distances(points).chunk(2)
    return bool((distances - flipped_distances).sign().sum() >= MIN_SIGN_TEST_MARGIN)


def sum_phrase_losses(rows: torch.Tensor, losses: torch.Tensor) -> torch.Tensor:
    """Return, for each row, the total loss of its run of consecutive `rows`."""
    phrase_indices = (rows.diff(prepend=rows[:1]) > 1).cumsum(0)
    return torch.bincount(phrase_indices, losses)[phrase_indices]


def _scale_bos_row(rows: torch.Tensor, layout: BatchLayout) -> torch.Tensor:
    """Row 0 predicts the first token of every sample, so it counts once for each label. Works in place."""
    rows[0] *= layout.first_label_count
    return rows
