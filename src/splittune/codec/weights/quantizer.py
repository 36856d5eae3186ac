"""Quantizes a matrix so that the error of every value adds the same expected loss.

The columns are rounded in order, and later ones compensate the errors of earlier ones, as in GPTQ
(Frantar et al., arXiv 2210.17323).
"""

from dataclasses import dataclass

import numpy as np
import torch

from splittune.codec.weights.matrix_format import COEFFICIENT_STEP, MatrixGrid, encode_steps
from splittune.codec.weights.row_feedback import RowFeedback
from splittune.codec.weights.row_prediction import ParentSearch
from splittune.codec.weights.trellis import (
    count_full_stages,
    count_tile_rows,
    estimate_error_energies,
    round_column,
)
from splittune.codec.weights.water_filling import WaterFilling

_MAX_SYMBOL_DEVIATION = 512.0
"""It limits a row to 10 bits a value."""
_SAMPLE_ROW_COUNT = 10_000
_STAGE_ROW_COUNT = 3072
_MAX_FEEDBACK_STAGE_COUNT = 6
_LEAF_COLUMN_COUNT = 16


@dataclass(frozen=True)
class Sensitivity:
    """An error `e` in row `i` of a matrix raises the loss by `row_weights[i] * e @ column_moment @ e / 2`."""

    row_weights: torch.Tensor
    column_moment: torch.Tensor
    """Positive definite."""
    row_blocks: torch.Tensor | None = None
    """The diagonal blocks of a metric for the rows, whose diagonal is `row_weights`. See `RowFeedback`."""


def quantize_matrix(
    matrix: torch.Tensor, sensitivity: Sensitivity, nats_per_value: float, predicts_rows: bool = False
) -> tuple[MatrixGrid, np.ndarray]:
    """Return the grid, and the symbols as float32 integers.

    With `predicts_rows`, rows are coded in stages of falling weight, each as a difference from earlier rows.
    With `sensitivity.row_blocks`, each stage instead compensates the errors of the earlier ones.
    """
    row_count, column_count = matrix.shape
    search = ParentSearch((row_count, column_count))
    row_feedback = _plan_row_feedback(sensitivity.row_blocks, row_count, column_count)
    row_weights = sensitivity.row_weights if row_feedback is None else row_feedback.row_weights
    parent_count = search.parent_count if predicts_rows and row_count > _STAGE_ROW_COUNT else 0
    if row_feedback is not None:
        matrix = matrix.to(torch.float32, copy=True, memory_format=torch.contiguous_format)
        row_stages = row_feedback.row_stages
    elif parent_count:
        row_stages = row_weights.argsort(descending=True, stable=True).argsort() // _STAGE_ROW_COUNT
    else:
        row_stages = torch.zeros(row_count, dtype=torch.int64)
    distortions = 2 * nats_per_value / row_weights
    sample = slice(None, None, 1 + row_count // _SAMPLE_ROW_COUNT)
    mean_row = matrix[sample].mean(0, dtype=torch.float32)
    filling = WaterFilling(matrix[sample] - mean_row, distortions[sample], sensitivity.column_moment)
    # `factor` is lower triangular, and `factor.T @ factor` is the metric.
    factor = torch.linalg.cholesky(filling.metric.flip(0, 1), upper=True).flip(0, 1).float()
    grid = MatrixGrid(
        mean_row=mean_row.numpy(),
        row_step_indices=np.zeros(row_count, np.int32),
        column_step_indices=encode_steps(1 / factor.diag().numpy()),
        tile_row_count=count_tile_rows(int(row_stages.bincount().max()), column_count),
        row_stages=row_stages.numpy(),
        parents=np.zeros((row_count, parent_count), np.int32),
        coefficients=np.zeros((row_count, parent_count), np.int32),
    )
    feedback = factor.numpy() * grid.column_steps
    feedback /= feedback.diagonal().copy()[:, None]
    symbols, multiples = np.empty((2, row_count, column_count), np.float32)
    for stage_index, indices in enumerate(grid.list_stages()):
        rows = (matrix[indices] - mean_row).contiguous()
        prediction = np.zeros(rows.shape)
        if stage_index and parent_count:
            grid.parents[indices], coefficients = search.select_parents(rows / filling.column_scales)
            grid.coefficients[indices] = (coefficients / COEFFICIENT_STEP).round().clamp(-1000, 1000)
            prediction = grid.predict_rows(indices, multiples.__getitem__)
        predicted = prediction.astype(np.float32)
        residuals, energies = filling.attenuate_rows(
            rows - torch.from_numpy(predicted * grid.column_steps), distortions[indices]
        )
        values = residuals.numpy() / grid.column_steps + predicted
        offsets, symbols[indices] = _round_stage(
            grid, indices, values, prediction, energies.numpy(), feedback
        )
        multiples[indices] = offsets + grid.symbol_stride * symbols[indices]
        decoded = torch.from_numpy(multiples[indices] * grid.row_steps[indices, None] * grid.column_steps)
        if parent_count:
            search.add_rows(torch.from_numpy(indices), decoded / filling.column_scales)
        if row_feedback is not None:
            row_feedback.compensate_errors(matrix, stage_index, decoded - rows)
    return grid, symbols


def _plan_row_feedback(blocks: torch.Tensor | None, row_count: int, column_count: int) -> RowFeedback | None:
    """Return None if stages would shorten the trellis's paths."""
    if blocks is None:
        return None
    stage_count = min(count_full_stages(row_count, column_count), blocks.shape[1], _MAX_FEEDBACK_STAGE_COUNT)
    return RowFeedback(blocks, stage_count) if stage_count > 1 else None


def _round_stage(
    grid: MatrixGrid,
    indices: np.ndarray,
    values: np.ndarray,
    prediction: np.ndarray,
    error_energies: np.ndarray,
    feedback: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Set the rows' steps in `grid`, and return their rounded predictions and their symbols.

    `values` and `prediction` are in column steps.
    """
    steps = np.sqrt(error_energies / estimate_error_energies(len(values), grid.tile_row_count))
    min_steps = np.sqrt(np.square(values).mean(1)) / _MAX_SYMBOL_DEVIATION
    grid.row_step_indices[indices] = encode_steps(np.maximum(steps, min_steps) / grid.symbol_stride)
    row_steps = grid.row_steps[indices, None]
    offsets = np.rint(prediction / row_steps).astype(np.float32)
    columns = np.ascontiguousarray(((values / row_steps - offsets) / grid.symbol_stride).T)
    symbols = columns.copy()
    _round_columns(columns, symbols, feedback, grid.tile_row_count)
    return offsets, symbols.T


def _round_columns(
    values: np.ndarray, targets: np.ndarray, feedback: np.ndarray, tile_row_count: int
) -> None:
    """Round `targets` in place. Each column first receives `feedback` times the earlier columns' errors."""
    if len(values) <= _LEAF_COLUMN_COUNT:
        errors = np.empty_like(values)
        for index, target in enumerate(targets):
            target += np.einsum("i,ij->j", feedback[index, :index], errors[:index])
            target[:] = round_column(target, tile_row_count)
            errors[index] = values[index] - target
        return
    first, second = slice(len(values) // 2), slice(len(values) // 2, None)
    _round_columns(values[first], targets[first], feedback[first, first], tile_row_count)
    targets[second] += (
        torch.from_numpy(feedback[second, first]) @ torch.from_numpy(values[first] - targets[first])
    ).numpy()
    _round_columns(values[second], targets[second], feedback[second, second], tile_row_count)
