"""Whether any labels can cause the head gradient that a phone has sent (journal/flipped-gradients.md).

After row 0, a row of that gradient is `e - w`. `e` is the expected row of the head at the hidden state that
the phone received, and `w` is the head's row of the label. The test uses nothing else, so it has the same
result in every visit of a batch, and reveals no label.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splittune.model.head import OutputHead
from splittune.model.operations import list_slices

NOISE_MARGIN = 2
"""On the longest row that a label can cause. A coarse codec's noise lengthens the rows."""
TESTED_ROW_COUNT = 4
MAX_FLIPPED_RESIDUAL_RATIO = 0.5
"""The squared sine to the best-aligned row of the head, under the opposite sign over under the sent one."""
MIN_RESIDUAL = 0.02
"""Rounding decides between two smaller squared sines, as when the model predicts two tokens only."""


class GradientSample(NamedTuple):
    """All that the test reads of a head gradient. The arrays are float32 [tested rows, hidden_size]."""

    row_norm: float
    """The root mean square over all rows after row 0."""
    gradient_rows: np.ndarray
    expected_rows: np.ndarray


@np.errstate(all="ignore")
def sample_head_gradient(gradient: np.ndarray, expected_rows: np.ndarray) -> GradientSample:
    energies = np.einsum("ij,ij->i", gradient[1:], gradient[1:])
    # The longest rows have the least relative noise.
    rows = 1 + energies.argsort()[-TESTED_ROW_COUNT:]
    return GradientSample(float(np.sqrt(energies.mean())), gradient[rows], expected_rows[rows])


def check_gradient_samples(samples: Sequence[GradientSample], head: OutputHead) -> list[bool]:
    """Return whether each is plausible. `head` has the phone's weights, and is read once.

    Coding noise is equally far from the head's rows under both signs, so it makes the gradient plausible.
    """
    gradients, origins = map(np.concatenate, list(zip(*samples, strict=True))[1:])
    all_cosines = head.compute_best_cosines(origins, -gradients)
    max_row_norm = NOISE_MARGIN * head.compute_max_row_distance()
    verdicts = []
    for sample, rows in zip(samples, list_slices([len(item.gradient_rows) for item in samples]), strict=True):
        residual, flipped_residual = (1 - all_cosines[:, rows].clip(0) ** 2).mean(1).clip(MIN_RESIDUAL)
        verdicts.append(
            sample.row_norm <= max_row_norm and bool(flipped_residual > MAX_FLIPPED_RESIDUAL_RATIO * residual)
        )
    return verdicts
