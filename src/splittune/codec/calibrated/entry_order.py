"""Copies a matrix to or from the order of its blocks: by descending sum of classes, then column, then row."""

import numpy as np

from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.variance_classes import (
    MAX_CLASS,
    VarianceClasses,
    locate_band,
    measure_class_range,
)
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Float32Matrix,
    Float32Vector,
    Int32Matrix,
    Int32Vector,
    Int64Vector,
)
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    interleave_vectors,
    load_vector,
    prefetch_vector,
    store_vector,
)

_MAX_CLASS_SUM = 2 * MAX_CLASS
_SORT_COLUMN_COUNT = 512
_TILE_COLUMN_COUNT = 128
"""All rows of this many columns fit in a 1 MB cache, for a batch of the default size."""
_PREFETCH_ROW_COUNT = 6


def sort_entries(matrix: np.ndarray, classes: VarianceClasses, values: np.ndarray) -> None:
    """Fill the start of float32 `values` with the entries of `matrix`."""
    _sort_bands(matrix, classes.row_classes, classes.column_classes, values)


def add_entries(
    values: np.ndarray,
    classes: VarianceClasses,
    rotations: np.ndarray,
    scales: np.ndarray,
    rows: np.ndarray,
    destination: np.ndarray,
) -> None:
    """Invert `sort_entries`, undo `rotations`, multiply by `scales`, and add to `destination[rows]`."""
    assert len(values) >= len(rows) * classes.shape[1] + LANE_COUNT, "vector loads need padding in `values`"
    _add_bands(values, classes.row_classes, classes.column_classes, rotations, scales, rows, destination)


@export_kernel()
def _sort_bands(
    matrix: Float32Matrix, row_classes: Int32Matrix, column_classes: Int32Vector, values: Float32Vector
) -> None:
    positions = _locate_class_sums(row_classes, column_classes)
    for band in range(len(row_classes)):
        first_column, ranks, row_counts, starts = _plan_band(row_classes, column_classes, band, positions)
        sorted_rows = np.empty_like(ranks)
        for row, rank in enumerate(ranks):
            sorted_rows[rank] = row
        _scatter_rows(matrix, first_column, sorted_rows, row_counts, starts, values)


@export_kernel()
def _add_bands(
    values: Float32Vector,
    row_classes: Int32Matrix,
    column_classes: Int32Vector,
    rotations: Int32Matrix,
    scales: Float32Vector,
    rows: Int64Vector,
    destination: Float32Matrix,
) -> None:
    positions, tile_rotations = _locate_class_sums(row_classes, column_classes), rotations.copy()
    for band in range(len(row_classes)):
        first_column, ranks, row_counts, starts = _plan_band(row_classes, column_classes, band, positions)
        for index in range(len(rotations)):
            tile_rotations[index, 0] = ranks[rotations[index, 0]]
            tile_rotations[index, 1] = ranks[rotations[index, 1]]
        _add_tiles(values, first_column, starts, row_counts, ranks, tile_rotations, scales, rows, destination)


@compile_kernel()
def _count_row_keys(classes: np.ndarray) -> tuple[int, np.ndarray]:
    """Return the largest class, and the rows of each key. A row's key is its class's distance from that."""
    min_class, class_count = measure_class_range(classes)
    max_class, row_counts = min_class + class_count - 1, np.zeros(class_count, np.int64)
    for row_class in classes:
        row_counts[np.uint64(max_class - row_class)] += 1
    return max_class, row_counts


@compile_kernel()
def _locate_class_sums(row_classes: np.ndarray, column_classes: np.ndarray) -> np.ndarray:
    """Return the first sorted index of each sum of classes, at `_MAX_CLASS_SUM` less that sum."""
    positions = np.zeros(2 * _MAX_CLASS_SUM + 2, np.int64)
    for band in range(len(row_classes)):
        max_class, row_counts = _count_row_keys(row_classes[band])
        start, end = locate_band(band, len(row_classes), len(column_classes))
        for column_class in column_classes[start:end]:
            for key, row_count in enumerate(row_counts):
                positions[1 + _MAX_CLASS_SUM - max_class - column_class + key] += row_count
    for index in range(1, len(positions)):
        positions[index] += positions[index - 1]
    return positions


@compile_kernel()
def _plan_band(
    row_classes: np.ndarray, column_classes: np.ndarray, band: int, positions: np.ndarray
) -> tuple[int, np.ndarray, np.ndarray, np.ndarray]:
    """Return its first column, each row's rank when sorted by key, the rows of each key, and `starts`.

    A column's rows of one key are contiguous once sorted, from `starts[key, column]`.
    `positions` is advanced.
    """
    max_class, row_counts = _count_row_keys(row_classes[band])
    start, end = locate_band(band, len(row_classes), len(column_classes))
    starts = np.empty((len(row_counts), end - start), np.uint32)
    for column, column_class in enumerate(column_classes[start:end]):
        for key, row_count in enumerate(row_counts):
            index = _MAX_CLASS_SUM - max_class - column_class + key
            starts[key, column] = positions[index]
            positions[index] += row_count
    next_ranks, ranks = np.zeros_like(row_counts), np.empty(row_classes.shape[1], np.int64)
    for key in range(1, len(row_counts)):
        next_ranks[key] = next_ranks[key - 1] + row_counts[key - 1]
    for row, row_class in enumerate(row_classes[band]):
        ranks[row] = next_ranks[np.uint64(max_class - row_class)]
        next_ranks[np.uint64(max_class - row_class)] += 1
    return start, ranks, row_counts, starts


@compile_kernel()
def _scatter_rows(
    matrix: np.ndarray,
    first_column: int,
    sorted_rows: np.ndarray,
    row_counts: np.ndarray,
    key_starts: np.ndarray,
    values: np.ndarray,
) -> None:
    entries, column_count = matrix.reshape(-1), matrix.shape[1]
    for key, row_count in enumerate(row_counts):
        rows, sorted_rows = sorted_rows[:row_count], sorted_rows[row_count:]
        for first in range(0, key_starts.shape[1], _SORT_COLUMN_COUNT):
            starts = key_starts[key, first : first + _SORT_COLUMN_COUNT]
            for index, row in enumerate(rows):
                offset = row * column_count + first_column + first
                for column in range(len(starts)):
                    values[np.uint64(starts[column] + index)] = entries[np.uint64(offset + column)]


@compile_kernel()
def _fill_tile(
    values: np.ndarray, starts: np.ndarray, row_counts: np.ndarray, first: int, tile: np.ndarray
) -> None:
    """Copy the columns from `first` on into `tile`, whose rows are sorted by key.

    It transposes squares of 16 by 16 entries. What a square holds past the end of its runs is overwritten by
    the next key's rows, or falls in the tile's 16 spare rows. Past the last column, that column is repeated.
    """
    entries, last_column, width = tile.reshape(-1), starts.shape[1] - 1, tile.shape[1]
    square, scratch = allocate_aligned(256), allocate_aligned(256)
    for column in range(0, min(width, starts.shape[1] - first), LANE_COUNT):
        key_start = 0
        for key, row_count in enumerate(row_counts):
            for row in range(0, row_count, LANE_COUNT):
                for lane in range(LANE_COUNT):
                    run = np.uint64(min(first + column + lane, last_column))
                    next_run = np.uint64(min(first + column + lane + LANE_COUNT, last_column))
                    prefetch_vector(values, starts[key, next_run] + row)
                    store_vector(square, 16 * lane, load_vector(values, starts[key, run] + row))
                _interleave_square(square, scratch, 0, LANE_COUNT)
                _interleave_square(scratch, entries, (key_start + row) * width + column, width)
            key_start += row_count


@compile_kernel(inline="always")
def _interleave_square(square: np.ndarray, destination: np.ndarray, start: int, stride: int) -> None:
    """Interleave the quarters of 16 vectors. Doing so twice transposes them."""
    for index in range(4):
        left = interleave_vectors(load_vector(square, 16 * index), load_vector(square, 16 * index + 128))
        right = interleave_vectors(
            load_vector(square, 16 * index + 64), load_vector(square, 16 * index + 192)
        )
        for half in range(2):
            low, high = interleave_vectors(left[half], right[half])
            store_vector(destination, start + (4 * index + 2 * half) * stride, low)
            store_vector(destination, start + (4 * index + 2 * half + 1) * stride, high)


@compile_kernel()
def _add_tiles(
    values: np.ndarray,
    first_column: int,
    starts: np.ndarray,
    row_counts: np.ndarray,
    tile_rows: np.ndarray,
    tile_rotations: np.ndarray,
    scales: np.ndarray,
    rows: np.ndarray,
    destination: np.ndarray,
) -> None:
    entries, column_count = destination.reshape(-1)[first_column:], destination.shape[1]
    width = min(_TILE_COLUMN_COUNT, -(-starts.shape[1] // LANE_COUNT) * LANE_COUNT)
    tile = allocate_aligned((len(rows) + LANE_COUNT) * width).reshape(-1, width)
    for first in range(0, starts.shape[1], width):
        _fill_tile(values, starts, row_counts, first, tile)
        rotate_rows(tile, tile_rotations, np.bool_(True))
        for index, row in enumerate(rows):
            offset, tile_row, scale = row * column_count + first, tile_rows[index], scales[index]
            for column in range(0, width, LANE_COUNT):
                prefetch_vector(entries, offset + _PREFETCH_ROW_COUNT * column_count + column)
            for column in range(min(width, starts.shape[1] - first)):
                entries[np.uint64(offset + column)] += scale * tile[tile_row, column]
