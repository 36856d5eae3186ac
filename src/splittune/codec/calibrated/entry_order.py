"""Copies a matrix to or from the order of its blocks: by descending sum of classes, then column, then row."""

import numba
import numpy as np

_TILE_COLUMN_COUNT = 512


def sort_entries(
    matrix: np.ndarray, row_classes: np.ndarray, column_classes: np.ndarray, values: np.ndarray
) -> None:
    """Fill the start of float32 `values` with the entries of `matrix`."""
    _copy_entries(matrix, _rank_classes(row_classes), _rank_classes(column_classes), values, False)


def restore_entries(values: np.ndarray, row_classes: np.ndarray, column_classes: np.ndarray) -> np.ndarray:
    """Invert `sort_entries`."""
    matrix = np.empty((len(row_classes), len(column_classes)), np.float32)
    _copy_entries(matrix, _rank_classes(row_classes), _rank_classes(column_classes), values, True)
    return matrix


def _rank_classes(classes: np.ndarray) -> np.ndarray:
    """Return keys that ascend from 0 as the classes descend."""
    return (classes.max() - classes).astype(np.int64)


@numba.njit(cache=True, nogil=True)
def _locate_runs(row_counts: np.ndarray, column_keys: np.ndarray) -> np.ndarray:
    """A column's rows of one key are contiguous once sorted. Return their starts, [row key, column]."""
    positions = np.zeros(len(row_counts) + column_keys.max() + 1, np.int64)
    for column_key in column_keys:
        for row_key, row_count in enumerate(row_counts):
            positions[row_key + column_key + 1] += row_count
    positions = np.cumsum(positions)
    starts = np.empty((len(row_counts), len(column_keys)), np.uint32)
    for column, column_key in enumerate(column_keys):
        for row_key, row_count in enumerate(row_counts):
            starts[row_key, column] = positions[row_key + column_key]
            positions[row_key + column_key] += row_count
    return starts


@numba.njit(cache=True, nogil=True)
def _copy_entries(
    matrix: np.ndarray, row_keys: np.ndarray, column_keys: np.ndarray, values: np.ndarray, is_inverse: bool
) -> None:
    """Copy `matrix` to `values`, or the inverse. The runs of one tile of columns stay in the cache."""
    entries, column_count = matrix.reshape(-1), len(column_keys)
    for row_key, starts in enumerate(_locate_runs(np.bincount(row_keys), column_keys)):
        rows = np.flatnonzero(row_keys == row_key)
        for first in range(0, column_count, _TILE_COLUMN_COUNT):
            tile = starts[first : first + _TILE_COLUMN_COUNT]
            for index, row in enumerate(rows):
                offset = row * column_count + first
                if is_inverse:
                    for column in range(len(tile)):
                        entries[np.uint64(offset + column)] = values[np.uint64(tile[column] + index)]
                else:
                    for column in range(len(tile)):
                        values[np.uint64(tile[column] + index)] = entries[np.uint64(offset + column)]
