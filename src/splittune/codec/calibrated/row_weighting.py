"""Moves the cut gradient's bits to the combinations of rows that matter most to the phone's adapters.

Rows with nearly equal activations reach the adapter gradient through nearly equal Jacobians, so their sum
matters more than their differences. The activation's keyframe has already found those sums, for both sides.
"""

import numpy as np

from splittune.codec.calibrated.matrix_code import MatrixCode
from splittune.codec.calibrated.payload import Payload
from splittune.codec.calibrated.row_groups import build_group_rotations, mark_first_rows
from splittune.codec.calibrated.row_rotations import rotate_rows

_WEIGHT_FLOOR = 0.3
_GROUP_CORRELATION = 0.7
"""Assumed between two rows of a group."""


class RowWeighting:
    """An invertible transform of the rows, from the code of a cut activation. Both methods work in place."""

    def __init__(self, rotations: np.ndarray, energies: np.ndarray) -> None:
        """`energies` are those of the activation's rotated rows, over their mean."""
        self._rotations = rotations
        self._scales = np.sqrt(energies + _WEIGHT_FLOOR).astype(np.float32)[:, None]
        self._scales[0] = np.maximum(self._scales[0], 1)

    def transform_rows(self, coefficients: np.ndarray) -> None:
        rotate_rows(coefficients, self._rotations, False)
        coefficients *= self._scales

    def restore_rows(self, coefficients: np.ndarray) -> None:
        coefficients /= self._scales
        rotate_rows(coefficients, self._rotations, True)


def derive_row_weighting(keyframe: Payload) -> RowWeighting | None:
    """Return None unless the first layer of `keyframe` is a matrix code of all rows."""
    for layer in keyframe.layers[:1]:
        if isinstance(layer.code, MatrixCode) and layer.is_covered.all():
            return RowWeighting(layer.code.rotations, layer.code.classes.compute_row_factors())
    return None


def derive_group_weighting(labels: np.ndarray) -> RowWeighting:
    """For a predicted keyframe, whose code has the rotations of the residual and not of the activation."""
    sum_energies = mark_first_rows(labels) * np.bincount(labels)[labels]
    return RowWeighting(build_group_rotations(labels), 1 + _GROUP_CORRELATION * (sum_energies - 1))
