"""Elementwise work on float32 matrices, each in one pass and with no temporary matrix."""

import numpy as np

from splittune.kernels.compilation import compile_kernel

# `reassoc` lets a sum vectorize. Unlike `fastmath=True`, it keeps NaN and infinity, which callers check for.
_compile_kernel = compile_kernel(fastmath={"reassoc", "contract"})


@_compile_kernel
def compute_row_energies(matrix: np.ndarray, subtrahend: np.ndarray | None) -> np.ndarray:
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


@_compile_kernel
def compute_weighted_row_energies(matrix: np.ndarray, start: int, column_weights: np.ndarray) -> np.ndarray:
    """Return float32 `matrix[:, start : start + len(column_weights)] ** 2 @ column_weights`."""
    energies = np.empty(len(matrix), np.float32)
    for row in range(len(matrix)):
        energy, values = np.float32(0), matrix[row, start:]
        for column in range(len(column_weights)):
            energy += values[column] * values[column] * column_weights[column]
        energies[row] = energy
    return energies


@_compile_kernel
def compute_weighted_column_energies(
    matrix: np.ndarray, start: int, end: int, row_weights: np.ndarray
) -> np.ndarray:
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


@_compile_kernel
def divide_rows(
    matrix: np.ndarray, subtrahend: np.ndarray | None, rows: np.ndarray, divisors: np.ndarray, limit: float
) -> tuple[np.ndarray, bool]:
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
