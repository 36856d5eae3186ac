"""Moves the cut gradient's bits to the combinations of rows that matter most to the phone's adapters.

Rows with nearly equal activations reach the adapter gradient through nearly equal Jacobians, so their sum
matters more than their differences. The activation's keyframe has already found those sums, for both sides.
"""

import numpy as np

from splittune.codec.calibrated.matrix_code import MatrixCode
from splittune.codec.calibrated.payload import Payload
from splittune.codec.calibrated.row_rotations import rotate_rows

_WEIGHT_FLOOR = 0.3


class RowWeighting:
    """An invertible transform of the rows, from the code of a cut activation. Both methods work in place."""

    def __init__(self, code: MatrixCode) -> None:
        self._rotations = code.rotations
        self._scales = np.sqrt(code.classes.compute_row_factors() + _WEIGHT_FLOOR).astype(np.float32)[:, None]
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
            return RowWeighting(layer.code)
    return None
