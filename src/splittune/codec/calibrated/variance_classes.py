"""A model of each entry's variance: a factor for its column, times one for its row within a band of columns.

Rows differ in their spectrum: a sum of repeated rows is nearly white, and their differences are not.
"""

import functools
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.row_kernels import (
    compute_column_variances,
    compute_weighted_column_energies,
    compute_weighted_row_energies,
)
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError

_CLASSES_PER_OCTAVE = 2
_MAX_CLASS = 40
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

    def iterate_bands(self) -> Iterator[tuple[int, np.ndarray, np.ndarray]]:
        """Yield each band's first column, row classes and column classes."""
        bands = _list_bands(len(self.column_classes), len(self.row_classes))
        for band, row_classes in zip(bands, self.row_classes, strict=True):
            yield band.start, row_classes, self.column_classes[band]

    def compute_row_factors(self) -> np.ndarray:
        """Return each row's variance over the mean row's, averaged over the columns."""
        factors = np.exp2(self.row_classes / _CLASSES_PER_OCTAVE)
        widths = [len(column_classes) for _, _, column_classes in self.iterate_bands()]
        return np.average(factors / factors.mean(axis=1, keepdims=True), axis=0, weights=widths)


def classify_variances(matrix: np.ndarray, uses_bands: bool) -> VarianceClasses:
    row_count, column_count = matrix.shape
    variances = compute_column_variances(matrix)
    floor = np.float32(0.02 * min(float(variances.mean()), 1.0) + 1e-20)
    row_classes, column_factors = [], np.empty(column_count)
    for band in _list_bands(column_count, _count_bands(column_count, uses_bands)):
        column_weights = 1 / (variances[band] + floor)
        row_factors = compute_weighted_row_energies(matrix, band.start, column_weights)
        row_factors += floor * column_weights.sum()
        row_weights = 1 / (row_factors + np.float32(0.1) * row_factors.mean())
        row_weights *= _compute_median(row_factors) / (row_weights @ row_factors)
        column_factors[band] = compute_weighted_column_energies(matrix, band.start, band.stop, row_weights)
        row_classes.append(_round_to_classes(row_factors))
    starts, widths = _list_column_groups(row_count, column_count)
    group_classes = _round_to_classes(np.add.reduceat(column_factors, starts) / widths + 1e-30)
    return VarianceClasses(np.stack(row_classes), np.repeat(group_classes, widths))


def write_classes(writer: SymbolWriter, classes: VarianceClasses) -> None:
    writer.write_uniform(len(classes.row_classes) > 1, 2)
    for band, row_classes in enumerate(classes.row_classes):
        writer.write(row_classes - classes.row_classes[band - 1] if band else row_classes)
    writer.write_differences(classes.column_classes[_list_column_groups(*classes.shape)[0]])


def read_classes(reader: SymbolReader, row_count: int, column_count: int) -> VarianceClasses:
    band_count = _count_bands(column_count, reader.read_uniform(1, 2)[0])
    row_classes = np.cumsum([reader.read((row_count,)) for _ in range(band_count)], axis=0)
    widths = _list_column_groups(row_count, column_count)[1]
    column_classes = reader.read_differences(len(widths)).repeat(widths)
    if max(np.abs(row_classes).max(), np.abs(column_classes).max()) > _MAX_CLASS:
        raise FrameError(f"a variance class is outside {-_MAX_CLASS} to {_MAX_CLASS}")
    return VarianceClasses(row_classes.astype(np.int32), column_classes.astype(np.int32))


def _compute_median(values: np.ndarray) -> np.floating:
    """`np.median` takes ten times as long."""
    values = np.sort(values)
    return (values[(len(values) - 1) // 2] + values[len(values) // 2]) / 2


def _round_to_classes(factors: np.ndarray) -> np.ndarray:
    classes = np.rint(_CLASSES_PER_OCTAVE * np.log2(factors / _compute_median(factors)))
    return classes.clip(-_MAX_CLASS, _MAX_CLASS).astype(np.int32)


def _count_bands(column_count: int, uses_bands: bool) -> int:
    max_count = _MAX_BAND_COUNT if uses_bands else 1
    return min(max((column_count // _MIN_BAND_COLUMN_COUNT).bit_length(), 1), max_count)


def _list_bands(column_count: int, band_count: int) -> list[slice]:
    """The variance falls fastest in the first columns, so the ends of the bands double."""
    ends = [column_count >> shift for shift in reversed(range(band_count))]
    return list(itertools.starmap(slice, itertools.pairwise([0, *ends])))


@functools.lru_cache(maxsize=16)
def _list_column_groups(row_count: int, column_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the first column and the width of each group."""
    starts, start = [], 0
    while start < column_count:
        starts.append(start)
        start += 1 + min(start // 8, _GROUP_VALUE_COUNT // row_count)
    return np.array(starts), np.diff(starts, append=column_count)
