"""Corrects the shrinkage of a cut activation's least-squares code (journal/noise-targets.md).

That code shrinks weak coefficients towards zero, and the adapters would fit the shrinkage. The correction
applies to the decoded output only, so that the reference remains the best predictor of the next visit.
"""

import numpy as np

from splittune.codec.calibrated.matrix_code import RowStructure
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.variance_classes import locate_band, measure_class_range
from splittune.codec.levels import expand_levels, round_to_levels
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Float64Matrix, Int32Matrix, Int32Vector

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
    classes = keyframe.classes
    energies, products = _sum_class_products(*rotated, classes.row_classes, classes.column_classes)
    factors = np.divide(products, energies, out=np.ones(CLASS_COUNT), where=products > 0)
    gains = factors.clip(_MIN_SHRINKAGE_FACTOR, 1) ** -_GAIN_EXPONENT
    return round_to_levels(gains, levels_per_octave=_LEVELS_PER_OCTAVE).clip(0, MAX_GAIN_LEVEL)


def apply_class_gains(coefficients: np.ndarray, keyframe: RowStructure, gain_levels: np.ndarray) -> None:
    """Multiply `coefficients` in place, in the rotated rows of `keyframe`."""
    gains = expand_levels(gain_levels, _LEVELS_PER_OCTAVE).astype(np.float32)
    rotate_rows(coefficients, keyframe.rotations, False)
    _multiply_classes(coefficients, gains, keyframe.classes.row_classes, keyframe.classes.column_classes)
    rotate_rows(coefficients, keyframe.rotations, True)


@compile_kernel()
def _compute_class_index(row_class: int, column_class: int) -> int:
    return min(max(row_class + column_class + CLASS_COUNT // 2, 0), CLASS_COUNT - 1)


@export_kernel()
def _sum_class_products(
    target: Float32Matrix, decoded: Float32Matrix, row_classes: Int32Matrix, column_classes: Int32Vector
) -> Float64Matrix:
    """Return each class's sums of `target * target` and of `target * decoded`."""
    sums = np.zeros((2, CLASS_COUNT))
    for band, classes in enumerate(row_classes):
        start, end = locate_band(band, len(row_classes), len(column_classes))
        min_class, class_count = measure_class_range(classes)
        column_sums = np.zeros((class_count, 2, end - start))
        for row, row_class in enumerate(classes):
            energies, products = column_sums[row_class - min_class, 0], column_sums[row_class - min_class, 1]
            for column in range(end - start):
                value = np.float64(target[row, np.uint64(start + column)])
                energies[column] += value * value
                products[column] += value * decoded[row, np.uint64(start + column)]
        for key in range(class_count):
            for column in range(end - start):
                index = _compute_class_index(min_class + key, column_classes[start + column])
                sums[0, index] += column_sums[key, 0, column]
                sums[1, index] += column_sums[key, 1, column]
    return sums


@export_kernel()
def _multiply_classes(
    matrix: Float32Matrix, gains: Float32Vector, row_classes: Int32Matrix, column_classes: Int32Vector
) -> None:
    for band, classes in enumerate(row_classes):
        start, end = locate_band(band, len(row_classes), len(column_classes))
        min_class, class_count = measure_class_range(classes)
        factors = np.empty((class_count, end - start), np.float32)
        for key in range(class_count):
            for column in range(end - start):
                factors[key, column] = gains[
                    _compute_class_index(min_class + key, column_classes[start + column])
                ]
        for row, row_class in enumerate(classes):
            for column in range(end - start):
                matrix[row, np.uint64(start + column)] *= factors[np.uint64(row_class - min_class), column]
