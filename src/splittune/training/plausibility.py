"""Whether any labels can cause the head gradient that a phone has sent (journal/flipped-gradients.md).

After row 0, a row of that gradient is `e - w`. `e` is the expected row of the head at the hidden state that
the phone received, and `w` is the head's row of the label. The test uses nothing else, so it has the same
result in every visit of a batch, and reveals no label.
"""

from splittune.model.head import OutputHead
from splittune.training.head_correction import ReceivedGradient

NOISE_MARGIN = 2
"""On the longest row that a label can cause. A coarse codec's noise lengthens the rows."""
TESTED_ROW_COUNT = 4
MAX_FLIPPED_RESIDUAL_RATIO = 0.5
"""The squared sine to the best-aligned row of the head, under the opposite sign over under the sent one."""
MIN_RESIDUAL = 0.02
"""Rounding decides between two smaller squared sines, as when the model predicts two tokens only."""


def is_head_gradient_plausible(received: ReceivedGradient, head: OutputHead) -> bool:
    """`head` has the phone's weights.

    Coding noise is equally far from the head's rows under both signs, so it makes the gradient plausible.
    """
    gradient, expected_rows = received
    norms = gradient[1:].norm(dim=1)
    if not norms.square().mean().sqrt() <= NOISE_MARGIN * head.compute_max_row_distance():
        return False
    # The longest rows have the least relative noise.
    rows = 1 + norms.topk(min(TESTED_ROW_COUNT, len(norms))).indices
    cosines = head.compute_best_cosines(expected_rows[rows], -gradient[rows])
    residual, flipped_residual = (1 - cosines.clamp(min=0).square()).mean(1).clamp(min=MIN_RESIDUAL)
    return bool(flipped_residual > MAX_FLIPPED_RESIDUAL_RATIO * residual)
