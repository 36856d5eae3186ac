"""Elementwise work on float32 matrices, each in one pass and with no temporary matrix."""

from typing import Any

import numpy as np

from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Float64Vector, Int64Vector
from splittune.kernels.simd import (
    LANE_COUNT,
    add_unfused,
    allocate_aligned,
    broadcast_value,
    load_vector,
    multiply_unfused,
    store_vector,
)

# `reassoc` lets a sum vectorize. Unlike `fastmath=True`, it keeps NaN and infinity, which callers check for.
_SUM_FLAGS = {"reassoc", "contract"}
_PANEL_WIDTH = 4 * LANE_COUNT
_GROUP_ROW_COUNT = 8


@export_kernel(fastmath=_SUM_FLAGS)
def compute_row_energies(matrix: Float32Matrix, subtrahend: Float32Matrix | None) -> Float64Vector:
    """Return float64 [row_count]: the squared norms of the rows of `matrix - subtrahend`."""
    energies = np.empty(len(matrix))
    for row in range(len(matrix)):
        energy = 0.0
        for column in range(matrix.shape[1]):
            value = matrix[row, column]
            if subtrahend is not None:
                value -= subtrahend[row, column]
            energy += np.float64(value) * np.float64(value)
        energies[row] = energy
    return energies


@export_kernel(fastmath=_SUM_FLAGS)
def compute_weighted_column_energies(
    matrix: Float32Matrix, start: int, end: int, row_weights: Float32Vector
) -> Float32Vector:
    """Return float32 `row_weights @ matrix[:, start:end] ** 2`."""
    energies = np.zeros(end - start, np.float32)
    for row, weight in enumerate(row_weights):
        values = matrix[row, start:]
        for column in range(len(energies)):
            energies[column] += values[column] * values[column] * weight
    return energies


def compute_column_variances(matrix: np.ndarray) -> np.ndarray:
    """Return the float32 mean square of each column."""
    row_weights = np.full(len(matrix), 1 / len(matrix), np.float32)
    return compute_weighted_column_energies(matrix, 0, matrix.shape[1], row_weights)


@export_kernel(fastmath=_SUM_FLAGS)
def divide_rows(
    matrix: Float32Matrix,
    subtrahend: Float32Matrix | None,
    rows: Int64Vector,
    divisors: Float32Vector,
    limit: float,
) -> tuple[Float32Matrix, bool]:
    """Return `(matrix - subtrahend)[rows] / divisors[:, None]`, and whether it is within `limit`."""
    quotients, is_in_range = np.empty((len(rows), matrix.shape[1]), np.float32), True
    for index, row in enumerate(rows):
        factor = np.float32(1) / divisors[index]
        for column in range(matrix.shape[1]):
            value = matrix[row, column]
            if subtrahend is not None:
                value -= subtrahend[row, column]
            quotients[index, column] = value * factor
            is_in_range &= abs(value * factor) < np.float32(limit)
    return quotients, is_in_range


@compile_kernel(inline="always")
def _add_scaled(total: Any, factor: Any, vector: Any) -> Any:
    return add_unfused(total, multiply_unfused(factor, vector))


@export_kernel()
def add_low_rank_matrix(destination: Float32Matrix, left: Float32Matrix, right: Float32Matrix) -> None:
    """`destination += left @ right`, term by term. Unlike a BLAS product, it rounds alike everywhere."""
    row_count, width = destination.shape
    rank, vector_width, entries = len(right), width - width % _PANEL_WIDTH, destination.reshape(-1)
    # Each panel of `right` is contiguous, and stays in the first cache for a group of rows.
    panels = allocate_aligned(rank * vector_width)
    for term in range(rank):
        for column in range(0, vector_width, LANE_COUNT):
            lane = column % _PANEL_WIDTH
            store_vector(
                panels, (column - lane) * rank + term * _PANEL_WIDTH + lane, load_vector(right[term], column)
            )
    for first_row in range(0, row_count, _GROUP_ROW_COUNT):
        for column in range(0, vector_width, _PANEL_WIDTH):
            for row in range(first_row, min(first_row + _GROUP_ROW_COUNT, row_count)):
                start = row * width + column
                first, second = load_vector(entries, start), load_vector(entries, start + 16)
                third, fourth = load_vector(entries, start + 32), load_vector(entries, start + 48)
                for term in range(rank):
                    factor, offset = broadcast_value(left[row, term]), column * rank + term * _PANEL_WIDTH
                    first = _add_scaled(first, factor, load_vector(panels, offset))
                    second = _add_scaled(second, factor, load_vector(panels, offset + 16))
                    third = _add_scaled(third, factor, load_vector(panels, offset + 32))
                    fourth = _add_scaled(fourth, factor, load_vector(panels, offset + 48))
                for index, vector in enumerate((first, second, third, fourth)):
                    store_vector(entries, start + LANE_COUNT * index, vector)
    for row in range(row_count):
        for term in range(rank):
            for column in range(vector_width, width):
                destination[row, column] += left[row, term] * right[term, column]
