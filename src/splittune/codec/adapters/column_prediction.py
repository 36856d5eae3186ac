"""Lossless coding of integer matrices whose few columns are correlated, as the changes of LoRA matrices are.

Each column is predicted, in integer arithmetic, from the columns before it and from a base matrix that both
ends hold. The prediction's integer part is subtracted, and its fraction centres the entropy coder's table.
"""

import math
from collections.abc import Sequence

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float64Matrix, Int8Vector, Int32Matrix, Int32Vector, Int64Vector

_WINDOW_COLUMN_COUNT = 8
"""Columns are predicted within consecutive groups of this size, so the cost is linear in the rank."""
_COEFFICIENT_UNIT = 8
"""In 256ths."""
_MAX_COEFFICIENT = 127
_MAX_PREDICTION = 2**20
_COEFFICIENT_BITS = 5


class _Window:
    """One group of columns of all matrices.

    Each row of `values` is one column of all matrices, concatenated. The bases' columns come last.
    """

    def __init__(self, matrices: Sequence[np.ndarray], bases: Sequence[np.ndarray], columns: slice) -> None:
        self.lengths = np.array([len(matrix) for matrix in matrices], np.int64)
        self.width = matrices[0][:, columns].shape[1]
        self.values = np.empty((2 * self.width, self.lengths.sum()), np.int32)
        for rows, group in ((self.values[: self.width], matrices), (self.values[self.width :], bases)):
            np.concatenate([matrix[:, columns].T for matrix in group], axis=1, out=rows, casting="unsafe")
        self.contexts = np.arange(len(matrices)).astype(np.uint8).repeat(self.lengths)


@export_kernel()
def _predict_column(
    values: Int32Matrix, lengths: Int64Vector, index: int, coefficients: Int32Matrix
) -> tuple[Int32Vector, Int8Vector]:
    """Return the integer parts, and the fractions, which are empty if all coefficients are zero.

    A matrix has coefficients for the `index` columns before this one, and then for its base's columns.
    """
    sums, end, is_predicted = np.zeros(values.shape[1], np.int64), 0, False
    for matrix, length in enumerate(lengths):
        end += length
        for term, coefficient in enumerate(coefficients[matrix]):
            row = term if term < index else term - index + len(values) // 2
            for position in range(np.uint64(end - length), np.uint64(end if coefficient else 0)):
                sums[position] += np.int64(coefficient) * values[row, position] * _COEFFICIENT_UNIT
            is_predicted |= coefficient != 0
    integers, fractions = np.empty(len(sums), np.int32), np.empty(len(sums), np.int8)
    for position in range(len(sums)):
        integers[position] = min(max((sums[position] + 128) >> 8, -_MAX_PREDICTION), _MAX_PREDICTION)
        fractions[position] = sums[position]
    return integers, fractions if is_predicted else fractions[:0]


def _list_windows(column_count: int) -> list[slice]:
    return [
        slice(start, start + _WINDOW_COLUMN_COUNT) for start in range(0, column_count, _WINDOW_COLUMN_COUNT)
    ]


@export_kernel()
def _fit_coefficients(grams: Float64Matrix, lengths: Int64Vector, index: int) -> Int32Matrix:
    """Return each matrix's least-squares coefficients, or zeros if they cost more bits than they save.

    `grams` stacks the Gram matrices of each matrix's part of `_Window.values`.
    """
    size = grams.shape[1]
    count = index + size // 2
    coefficients, system = np.empty((len(lengths), count), np.int32), np.empty((count, count + 1))
    rows = np.arange(count + 1)
    for term in range(index, count + 1):
        rows[term] = term - index + size // 2 if term < count else index
    for matrix, length in enumerate(lengths):
        gram = grams[matrix * size : (matrix + 1) * size]
        for term in range(count):
            for other in range(count + 1):
                system[term, other] = gram[rows[term], rows[other]]
            system[term, term] += 1 + 1e-3 * system[term, term]
        # Gauss-Jordan elimination needs no pivoting, since the system is positive definite.
        for pivot in range(count):
            for term in range(count):
                factor = system[term, pivot] / system[pivot, pivot] if term != pivot else 0.0
                for other in range(pivot, count + 1):
                    system[term, other] -= factor * system[pivot, other]
        for term in range(count):
            solution = np.rint(system[term, count] / system[term, term] * 256 / _COEFFICIENT_UNIT)
            coefficients[matrix, term] = min(max(solution, -_MAX_COEFFICIENT), _MAX_COEFFICIENT)
        energy = residual_energy = gram[index, index] + 0.2 * length
        for term in range(count):
            product = -2 * gram[rows[term], index]
            for other in range(count):
                product += (
                    gram[rows[term], rows[other]] * coefficients[matrix, other] * _COEFFICIENT_UNIT / 256
                )
            residual_energy += product * coefficients[matrix, term] * _COEFFICIENT_UNIT / 256
        if not length / 2 * math.log2(energy / residual_energy) > _COEFFICIENT_BITS * count:
            coefficients[matrix] = 0
    return coefficients


def write_predicted_columns(
    writer: SymbolWriter, matrices: Sequence[np.ndarray], bases: Sequence[np.ndarray]
) -> None:
    """Write int64 matrices of equal column count. Each base has the shape of its matrix."""
    for columns in _list_windows(matrices[0].shape[1]):
        window = _Window(matrices, bases, columns)
        parts = np.split(window.values.astype(np.float64), window.lengths.cumsum()[:-1], axis=1)
        grams = np.concatenate([part @ part.T for part in parts])
        for index in range(window.width):
            coefficients = _fit_coefficients(grams, window.lengths, index)
            writer.write(coefficients)
            integers, fractions = _predict_column(window.values, window.lengths, index, coefficients)
            writer.write(window.values[index] - integers, window.contexts, fractions)


def read_predicted_columns(
    reader: SymbolReader, matrices: Sequence[np.ndarray], bases: Sequence[np.ndarray]
) -> None:
    """Fill `matrices` in place."""
    for columns in _list_windows(matrices[0].shape[1]):
        window = _Window(matrices, bases, columns)
        for index in range(window.width):
            coefficients = reader.read((len(matrices), index + window.width))
            integers, fractions = _predict_column(window.values, window.lengths, index, coefficients)
            window.values[index] = integers + reader.read(window.contexts.shape, window.contexts, fractions)
        for matrix, end in zip(matrices, window.lengths.cumsum().tolist(), strict=True):
            matrix[:, columns] = window.values[: window.width, end - len(matrix) : end].T
