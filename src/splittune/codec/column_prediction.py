"""Lossless coding of integer matrices whose few columns are correlated, as the changes of LoRA matrices are.

Each column is predicted, in integer arithmetic, from the columns before it and from a base matrix that both
ends hold. The prediction's integer part is subtracted, and its fraction centres the entropy coder's table.
"""

from collections.abc import Sequence

import numpy as np

from splittune.codec.entropy import SymbolReader, SymbolWriter

_WINDOW_COLUMN_COUNT = 8
"""Columns are predicted within consecutive groups of this size, so the cost is linear in the rank."""
_COEFFICIENT_UNIT = 8
"""In 256ths."""
_MAX_COEFFICIENT = 127
_MAX_PREDICTION = 2**20
_COEFFICIENT_BITS = 5


def _select_predictors(matrix: np.ndarray, base: np.ndarray, column_index: int) -> np.ndarray:
    start = column_index - column_index % _WINDOW_COLUMN_COUNT
    return np.hstack([matrix[:, start:column_index], base[:, start : start + _WINDOW_COLUMN_COUNT]])


def _fit_coefficients(predictors: np.ndarray, column: np.ndarray) -> np.ndarray:
    """Return least-squares coefficients, or zeros if they would cost more bits than they save."""
    predictors = predictors.astype(np.float64)
    gram = predictors.T @ predictors
    gram += np.diag(1 + 1e-3 * gram.diagonal())
    coefficients = np.rint(np.linalg.solve(gram, predictors.T @ column) * 256 / _COEFFICIENT_UNIT)
    coefficients = np.clip(coefficients, -_MAX_COEFFICIENT, _MAX_COEFFICIENT).astype(np.int64)
    residual = column - predictors @ coefficients * _COEFFICIENT_UNIT / 256
    saved_bits = (
        len(column) / 2 * np.log2((np.square(column).mean() + 0.2) / (np.square(residual).mean() + 0.2))
    )
    return coefficients * (saved_bits > _COEFFICIENT_BITS * len(coefficients))


def _predict_column(
    predictors: Sequence[np.ndarray], coefficients: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the integer parts, the int8 fractions and the contexts of one column of all matrices."""
    sums = np.concatenate([matrix @ row for matrix, row in zip(predictors, coefficients, strict=True)])
    integers, fractions = np.divmod(sums * _COEFFICIENT_UNIT + 128, 256)
    contexts = np.repeat(np.arange(len(predictors)).astype(np.uint8), [len(matrix) for matrix in predictors])
    return np.clip(integers, -_MAX_PREDICTION, _MAX_PREDICTION), (fractions - 128).astype(np.int8), contexts


def write_predicted_columns(
    writer: SymbolWriter, matrices: Sequence[np.ndarray], bases: Sequence[np.ndarray]
) -> None:
    """Write int64 matrices of equal column count. Each base has the shape of its matrix."""
    for index in range(matrices[0].shape[1]):
        predictors = [_select_predictors(*pair, index) for pair in zip(matrices, bases, strict=True)]
        columns = [matrix[:, index] for matrix in matrices]
        coefficients = np.stack([_fit_coefficients(*pair) for pair in zip(predictors, columns, strict=True)])
        writer.write(coefficients)
        integers, fractions, contexts = _predict_column(predictors, coefficients)
        writer.write(np.concatenate(columns) - integers, contexts, fractions if coefficients.any() else None)


def read_predicted_columns(
    reader: SymbolReader, matrices: Sequence[np.ndarray], bases: Sequence[np.ndarray]
) -> None:
    """Fill `matrices` in place."""
    boundaries = np.cumsum([len(matrix) for matrix in matrices])[:-1]
    for index in range(matrices[0].shape[1]):
        predictors = [_select_predictors(*pair, index) for pair in zip(matrices, bases, strict=True)]
        coefficients = reader.read((len(matrices), predictors[0].shape[1]))
        integers, fractions, contexts = _predict_column(predictors, coefficients)
        values = integers + reader.read(integers.shape, contexts, fractions if coefficients.any() else None)
        for matrix, column in zip(matrices, np.split(values, boundaries), strict=True):
            matrix[:, index] = column
