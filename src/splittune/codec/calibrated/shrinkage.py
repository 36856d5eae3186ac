"""Corrects the shrinkage of a cut activation's least-squares code (journal/noise-targets.md).

That code shrinks weak coefficients towards zero, and the adapters would fit the shrinkage. The correction
applies to the decoded output only, so that the reference remains the best predictor of the next visit.
"""

import numpy as np

from splittune.codec.calibrated.matrix_code import RowStructure
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.levels import expand_levels, round_to_levels
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Float64Matrix, Int32Vector

CLASS_COUNT = 48
MAX_GAIN_LEVEL = 511
_LEVELS_PER_OCTAVE = 256
_GAIN_EXPONENT = 0.4
"""0.5 restores the variance, and 1 the mean. The adapter gradient's bias is smallest near this value."""
_MIN_SHRINKAGE_FACTOR = 0.25
"""Coefficients that kept less of their size are mostly noise."""


def fit_class_gains(target: np.ndarray, coefficients: np.ndarray, keyframe: RowStructure) -> np.ndarray:
    """Return the gain level of each variance class."""
    rotated = [target.copy(), coefficients.copy()]
    for matrix in rotated:
        rotate_rows(matrix, keyframe.rotations, False)
    energies, products = np.sum(
        [_sum_class_products(*rotated, *band) for band in keyframe.classes.iterate_bands()], axis=0
    )
    factors = np.divide(products, energies, out=np.ones(CLASS_COUNT), where=products > 0)
    gains = factors.clip(_MIN_SHRINKAGE_FACTOR, 1) ** -_GAIN_EXPONENT
    return round_to_levels(gains, levels_per_octave=_LEVELS_PER_OCTAVE).clip(0, MAX_GAIN_LEVEL)


def apply_class_gains(coefficients: np.ndarray, keyframe: RowStructure, gain_levels: np.ndarray) -> None:
    """Multiply `coefficients` in place, in the rotated rows of `keyframe`."""
    gains = expand_levels(gain_levels, _LEVELS_PER_OCTAVE).astype(np.float32)
    rotate_rows(coefficients, keyframe.rotations, False)
    for band in keyframe.classes.iterate_bands():
        _multiply_classes(coefficients, gains, *band)
    rotate_rows(coefficients, keyframe.rotations, True)


@compile_kernel()
def _compute_class_index(row_class: int, column_class: int) -> int:
    return min(max(row_class + column_class + CLASS_COUNT // 2, 0), CLASS_COUNT - 1)


@export_kernel()
def _sum_class_products(
    target: Float32Matrix,
    decoded: Float32Matrix,
    first_column: int,
    row_classes: Int32Vector,
    column_classes: Int32Vector,
) -> Float64Matrix:
    """Return each class's sums of `target * target` and of `target * decoded`."""
    sums = np.zeros((2, CLASS_COUNT))
    for row, row_class in enumerate(row_classes):
        for column, column_class in enumerate(column_classes, first_column):
            index = _compute_class_index(row_class, column_class)
            value = np.float64(target[row, column])
            sums[0, index] += value * value
            sums[1, index] += value * decoded[row, column]
    return sums


@export_kernel()
def _multiply_classes(
    matrix: Float32Matrix,
    gains: Float32Vector,
    first_column: int,
    row_classes: Int32Vector,
    column_classes: Int32Vector,
) -> None:
    for row, row_class in enumerate(row_classes):
        for column, column_class in enumerate(column_classes, first_column):
            matrix[row, column] *= gains[_compute_class_index(row_class, column_class)]
