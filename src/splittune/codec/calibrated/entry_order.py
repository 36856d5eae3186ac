"""Copies a matrix to or from the order of its blocks: by descending sum of classes, then column, then row."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.variance_classes import VarianceClasses
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Float32Matrix,
    Float32Vector,
    Int32Matrix,
    Int64Vector,
    Uint8Vector,
    Uint32Matrix,
)
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    interleave_vectors,
    load_vector,
    prefetch_vector,
    store_vector,
)

_SORT_COLUMN_COUNT = 512
_TILE_COLUMN_COUNT = 128
"""All rows of this many columns fit in a 1 MB cache, for a batch of the default size."""
_PREFETCH_ROW_COUNT = 6


class _BandOrder(NamedTuple):
    """Keys ascend as classes descend."""

    first_column: int
    sorted_rows: np.ndarray
    row_counts: np.ndarray
    """Of each row key."""
    starts: np.ndarray
    """The result of `_locate_runs`."""


def sort_entries(matrix: np.ndarray, classes: VarianceClasses, values: np.ndarray) -> None:
    """Fill the start of float32 `values` with the entries of `matrix`."""
    for first_column, sorted_rows, row_counts, starts in _plan_order(classes):
        _scatter_rows(matrix, first_column, sorted_rows, row_counts, starts.T.copy(), values)


def add_entries(
    values: np.ndarray,
    classes: VarianceClasses,
    rotations: np.ndarray,
    scales: np.ndarray,
    rows: np.ndarray,
    destination: np.ndarray,
) -> None:
    """Invert `sort_entries`, undo `rotations`, multiply by `scales`, and add to `destination[rows]`."""
    assert len(values) >= math.prod(classes.shape) + LANE_COUNT, "vector loads need padding in `values`"
    for first_column, sorted_rows, row_counts, starts in _plan_order(classes):
        tile_rows = sorted_rows.argsort()
        tile_rotations = rotations.astype(np.int32, "C")
        tile_rotations[:, :2] = tile_rows[rotations[:, :2]]
        _add_tiles(
            values, first_column, starts, row_counts, tile_rows, tile_rotations, scales, rows, destination
        )


def _plan_order(classes: VarianceClasses) -> Iterator[_BandOrder]:
    max_row_class, max_column_class = classes.row_classes.max(), classes.column_classes.max()
    bands = [
        (first_column, (max_row_class - rows).astype(np.uint8), (max_column_class - columns).astype(np.uint8))
        for first_column, rows, columns in classes.iterate_bands()
    ]
    entry_counts = np.zeros(256, np.int64)
    for _, row_keys, column_keys in bands:
        band_counts = np.convolve(np.bincount(row_keys), np.bincount(column_keys))
        entry_counts[: len(band_counts)] += band_counts
    positions = np.cumsum(entry_counts) - entry_counts
    for first_column, row_keys, column_keys in bands:
        row_counts = np.bincount(row_keys)
        starts = _locate_runs(row_counts, column_keys, positions)
        yield _BandOrder(first_column, row_keys.argsort(kind="stable"), row_counts, starts)


@export_kernel()
def _locate_runs(row_counts: Int64Vector, column_keys: Uint8Vector, positions: Int64Vector) -> Uint32Matrix:
    """A column's rows of one key are contiguous once sorted. Return their starts, [column, row key].

    `positions` holds the next free index for each sum of keys, and is advanced.
    """
    starts = np.empty((len(column_keys), len(row_counts)), np.uint32)
    for column, column_key in enumerate(column_keys):
        for row_key, row_count in enumerate(row_counts):
            starts[column, row_key] = positions[row_key + column_key]
            positions[row_key + column_key] += row_count
    return starts


@export_kernel()
def _scatter_rows(
    matrix: Float32Matrix,
    first_column: int,
    sorted_rows: Int64Vector,
    row_counts: Int64Vector,
    key_starts: Uint32Matrix,
    values: Float32Vector,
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
    entries, last_column, width = tile.reshape(-1), len(starts) - 1, tile.shape[1]
    square, scratch = allocate_aligned(256), allocate_aligned(256)
    for column in range(0, min(width, len(starts) - first), LANE_COUNT):
        key_start = 0
        for key, row_count in enumerate(row_counts):
            for row in range(0, row_count, LANE_COUNT):
                for lane in range(LANE_COUNT):
                    run = np.uint64(min(first + column + lane, last_column))
                    next_run = np.uint64(min(first + column + lane + LANE_COUNT, last_column))
                    prefetch_vector(values, starts[next_run, key] + row)
                    store_vector(square, 16 * lane, load_vector(values, starts[run, key] + row))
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


@export_kernel()
def _add_tiles(
    values: Float32Vector,
    first_column: int,
    starts: Uint32Matrix,
    row_counts: Int64Vector,
    tile_rows: Int64Vector,
    tile_rotations: Int32Matrix,
    scales: Float32Vector,
    rows: Int64Vector,
    destination: Float32Matrix,
) -> None:
    entries, column_count = destination.reshape(-1)[first_column:], destination.shape[1]
    width = min(_TILE_COLUMN_COUNT, -(-len(starts) // LANE_COUNT) * LANE_COUNT)
    tile = allocate_aligned((len(rows) + LANE_COUNT) * width).reshape(-1, width)
    for first in range(0, len(starts), width):
        _fill_tile(values, starts, row_counts, first, tile)
        rotate_rows(tile, tile_rotations, np.bool_(True))
        for index, row in enumerate(rows):
            offset, tile_row, scale = row * column_count + first, tile_rows[index], scales[index]
            for column in range(0, width, LANE_COUNT):
                prefetch_vector(entries, offset + _PREFETCH_ROW_COUNT * column_count + column)
            for column in range(min(width, len(starts) - first)):
                entries[np.uint64(offset + column)] += scale * tile[tile_row, column]
