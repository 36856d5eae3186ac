"""A model of each entry's variance: a factor for its column, times one for its row within a band of columns.

Rows differ in their spectrum: a sum of repeated rows is nearly white, and their differences are not.
"""

import functools
from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.row_kernels import compute_column_variances, compute_weighted_column_energies
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Int32Matrix, Int32Vector, Int64Vector

_CLASSES_PER_OCTAVE = 2
MAX_CLASS = 40
_MAX_BAND_COUNT = 5
_MIN_BAND_COLUMN_COUNT = 96
_GROUP_VALUE_COUNT = 128
"""Neighbouring columns share a class, so that a class costs few bits for each value of a short matrix."""


@dataclass(frozen=True)
class VarianceClasses:
    """A class is twice the base-2 logarithm of a factor over the median factor."""

    row_classes: np.ndarray
    """int32 [band_count, row_count]."""
    column_classes: np.ndarray
    """int32 [column_count]."""

    @property
    def shape(self) -> tuple[int, int]:
        return self.row_classes.shape[1], len(self.column_classes)

    def compute_row_factors(self) -> np.ndarray:
        """Return each row's variance over the mean row's, averaged over the columns."""
        factors = np.exp2(self.row_classes / _CLASSES_PER_OCTAVE)
        bands = [locate_band(band, len(factors), self.shape[1]) for band in range(len(factors))]
        widths = [end - start for start, end in bands]
        return np.average(factors / factors.mean(axis=1, keepdims=True), axis=0, weights=widths)


@export_kernel()
def locate_band(band: int, band_count: int, column_count: int) -> tuple[int, int]:
    """Return its first column and its end. The variance falls fastest at first, so the ends double."""
    return column_count >> (band_count - band) if band else 0, column_count >> (band_count - band - 1)


@compile_kernel()
def measure_class_range(classes: np.ndarray) -> tuple[int, int]:
    """Return the smallest class, and the count of classes from it to the largest."""
    min_class = max_class = classes[0]
    for index in range(len(classes)):
        min_class, max_class = min(min_class, classes[index]), max(max_class, classes[index])
    return min_class, max_class - min_class + 1


def classify_variances(matrix: np.ndarray, uses_bands: bool) -> VarianceClasses:
    band_count, widths = _count_bands(matrix.shape[1], uses_bands), _list_column_groups(*matrix.shape)[1]
    return VarianceClasses(*_fit_classes(matrix, compute_column_variances(matrix), band_count, widths))


@export_kernel(fastmath={"reassoc", "contract"})
def _fit_classes(
    matrix: Float32Matrix, variances: Float32Vector, band_count: int, group_widths: Int64Vector
) -> tuple[Int32Matrix, Int32Vector]:
    row_count, column_count = matrix.shape
    floor = np.float32(0.02 * min(_sum_values(variances) / column_count, 1.0) + 1e-20)
    row_classes, column_factors = (
        np.empty((band_count, row_count), np.int32),
        np.empty(column_count, np.float32),
    )
    row_factors, row_weights = np.empty(row_count, np.float32), np.empty(row_count, np.float32)
    for band in range(band_count):
        start, end = locate_band(band, band_count, column_count)
        column_weights = np.empty(end - start, np.float32)
        for column in range(end - start):
            column_weights[column] = np.float32(1) / (variances[start + column] + floor)
        min_factor = floor * np.float32(_sum_values(column_weights))
        for row in range(row_count):
            energy = np.float32(0)
            for column in range(end - start):
                value = matrix[row, np.uint64(start + column)]
                energy += value * value * column_weights[column]
            row_factors[row] = energy + min_factor
        offset, weighted_sum = np.float32(0.1 * _sum_values(row_factors) / row_count), np.float32(0)
        for row in range(row_count):
            row_weights[row] = np.float32(1) / (row_factors[row] + offset)
            weighted_sum += row_weights[row] * row_factors[row]
        scale = _round_to_classes(row_factors, row_classes[band]) / weighted_sum
        for row in range(row_count):
            row_weights[row] *= scale
        for column, energy in enumerate(compute_weighted_column_energies(matrix, start, end, row_weights)):
            column_factors[start + column] = energy
    group_factors, end = np.empty(len(group_widths), np.float32), 0
    for group, width in enumerate(group_widths):
        group_factors[group], end = (
            _sum_values(column_factors[end : end + width]) / width + 1e-30,
            end + width,
        )
    group_classes, column_classes = np.empty(len(group_widths), np.int32), np.empty(column_count, np.int32)
    _round_to_classes(group_factors, group_classes)
    for group in range(len(group_widths) - 1, -1, -1):
        column_classes[end - group_widths[group] : end] = group_classes[group]
        end -= group_widths[group]
    return row_classes, column_classes


def write_classes(writer: SymbolWriter, classes: VarianceClasses) -> None:
    writer.write_uniform(len(classes.row_classes) > 1, 2)
    for band, row_classes in enumerate(classes.row_classes):
        writer.write(row_classes - classes.row_classes[band - 1] if band else row_classes)
    writer.write_differences(classes.column_classes[_list_column_groups(*classes.shape)[0]])


def read_classes(reader: SymbolReader, row_count: int, column_count: int) -> VarianceClasses:
    band_count = _count_bands(column_count, reader.read_uniform(1, 2)[0])
    row_classes = np.empty((band_count, row_count), np.int32)
    for band in range(band_count):
        row_classes[band] = reader.read((row_count,)) + (row_classes[band - 1] if band else 0)
    widths = _list_column_groups(row_count, column_count)[1]
    column_classes = reader.read_differences(len(widths)).repeat(widths)
    if max(np.abs(row_classes).max(), np.abs(column_classes).max()) > MAX_CLASS:
        raise FrameError(f"a variance class is outside {-MAX_CLASS} to {MAX_CLASS}")
    return VarianceClasses(row_classes, column_classes.astype(np.int32))


@compile_kernel(fastmath={"reassoc"})
def _sum_values(values: np.ndarray) -> float:
    total = 0.0
    for index in range(len(values)):
        total += values[index]
    return total


@compile_kernel()
def _find_order_statistic(values: np.ndarray, rank: int) -> np.float32:
    """Return `sorted(values)[rank]` of non-negative float32, by a bisection of its bits, which vectorizes."""
    patterns, result = values.view(np.int32), 0
    for bit in range(30, -1, -1):
        limit, smaller_count = np.int32(result | 1 << bit), np.int32(0)
        for index in range(len(patterns)):
            smaller_count = np.int32(smaller_count + (patterns[index] < limit))
        result |= int(smaller_count <= rank) << bit
    return np.int32(result).view(np.float32)


@compile_kernel()
def _round_to_classes(factors: np.ndarray, classes: np.ndarray) -> np.float32:
    """Fill `classes`, and return the median of `factors`."""
    count = len(factors)
    median = np.float32(0.5) * (
        _find_order_statistic(factors, (count - 1) // 2) + _find_order_statistic(factors, count // 2)
    )
    for index in range(count):
        # The exponent of the ratio's fourth power is twice the class, less 1 or 0.
        ratio = np.float64(factors[index] / median)
        exponent = (np.float64(ratio * ratio * (ratio * ratio)).view(np.int64) >> 52 & 0x7FF) - 1023
        classes[index] = min(max((exponent + 1) >> 1, -MAX_CLASS), MAX_CLASS)
    return median


def _count_bands(column_count: int, uses_bands: bool) -> int:
    max_count = _MAX_BAND_COUNT if uses_bands else 1
    return min(max((column_count // _MIN_BAND_COLUMN_COUNT).bit_length(), 1), max_count)


def _list_column_groups(row_count: int, column_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the first column and the width of each group."""
    return _divide_columns(column_count, 1 + _GROUP_VALUE_COUNT // row_count)


@functools.lru_cache(maxsize=16)
def _divide_columns(column_count: int, max_width: int) -> tuple[np.ndarray, np.ndarray]:
    starts, start = [], 0
    while start < column_count:
        starts.append(start)
        start += min(1 + start // 8, max_width)
    return np.array(starts), np.diff(starts, append=column_count)
