"""Copies a matrix to or from the order of its blocks: by descending sum of classes, then column, then row."""

import numba
import numpy as np

_TILE_SIZE = 32


def sort_entries(
    matrix: np.ndarray, row_classes: np.ndarray, column_classes: np.ndarray, values: np.ndarray
) -> None:
    """Fill the start of float32 `values` with the entries of `matrix`."""
    rows, class_starts, column_keys = _group_rows(row_classes, column_classes)
    columns = np.empty(matrix.shape[::-1], np.float32)
    _copy_transposed(matrix, rows, columns, False)
    _copy_runs(columns, class_starts, column_keys, values, False)


def restore_entries(values: np.ndarray, row_classes: np.ndarray, column_classes: np.ndarray) -> np.ndarray:
    """Invert `sort_entries`."""
    rows, class_starts, column_keys = _group_rows(row_classes, column_classes)
    columns = np.empty((len(column_classes), len(rows)), np.float32)
    _copy_runs(columns, class_starts, column_keys, values, True)
    matrix = np.empty(columns.shape[::-1], np.float32)
    _copy_transposed(matrix, rows, columns, True)
    return matrix


def _group_rows(
    row_classes: np.ndarray, column_classes: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the rows by ascending class, where each class starts, and the columns' classes from 0."""
    class_starts = np.concatenate([[0], np.cumsum(np.bincount(row_classes - row_classes.min()))])
    column_keys = (column_classes - column_classes.min()).astype(np.int64)
    return np.argsort(row_classes, kind="stable"), class_starts, column_keys


@numba.njit(cache=True, nogil=True)
def _copy_transposed(matrix: np.ndarray, rows: np.ndarray, columns: np.ndarray, is_inverse: bool) -> None:
    """Make `columns` equal `matrix[rows].T`, or the inverse. Tiles keep both arrays in the cache."""
    for start in range(0, len(columns), _TILE_SIZE):
        tile = columns[start : start + _TILE_SIZE]
        for index in range(len(rows)):
            entries = matrix[rows[index], start : start + _TILE_SIZE]
            if is_inverse:
                for offset in range(len(entries)):
                    entries[offset] = tile[offset, index]
            else:
                for offset in range(len(entries)):
                    tile[offset, index] = entries[offset]


@numba.njit(cache=True, nogil=True)
def _copy_runs(
    columns: np.ndarray,
    class_starts: np.ndarray,
    column_keys: np.ndarray,
    values: np.ndarray,
    is_inverse: bool,
) -> None:
    """Copy `columns` to `values`, or the inverse. A column's rows of one class are contiguous in both."""
    class_count, position = len(class_starts) - 1, 0
    for class_sum in range(class_count + column_keys.max() - 1, -1, -1):
        for column in range(len(columns)):
            row_class = class_sum - column_keys[column]
            if 0 <= row_class < class_count:
                run = columns[column, class_starts[row_class] : class_starts[row_class + 1]]
                sorted_run = values[position : position + len(run)]
                source, destination = (sorted_run, run) if is_inverse else (run, sorted_run)
                for index in range(len(run)):
                    destination[index] = source[index]
                position += len(run)
