"""Some rows of a frozen matrix, in the form in which they are multiplied."""

import functools
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol, runtime_checkable

import numpy as np

from splittune.kernels.byte_layout import WEIGHT_BIAS
from splittune.kernels.byte_product import multiply_levels, pack_weights, quantize_rows, round_weights

_DITHER_COUNT = 8192
_NEAREST = np.full(_DITHER_COUNT, 0.5, np.float32)
_DITHER = ((np.random.default_rng(0).permutation(_DITHER_COUNT) + 0.5) / _DITHER_COUNT).astype(np.float32)
"""For gradients and probabilities, whose many small entries would be lost by rounding to nearest."""


@runtime_checkable
class GridSource(Protocol):
    """A `RowSource` whose entry [i, j] is `multiple * row_steps[i] * column_steps[j] + mean_row[j]`."""

    row_steps: np.ndarray
    column_steps: np.ndarray
    mean_row: np.ndarray
    fits_bytes: np.ndarray
    """For each row, whether all of its multiples fit int8."""
    row_offsets: np.ndarray
    """Where each row is stored. Reading in this order is fastest."""

    def read_bytes(self, indices: np.ndarray, bias: int) -> np.ndarray:
        """Return uint8 `multiple + bias` for rows that fit. Both sides are padded to a multiple of 64."""


@dataclass
class Operand:
    """The left side of the products with each tile of a matrix."""

    rows: np.ndarray
    quantized: dict[int, tuple[np.ndarray, ...]] = field(default_factory=dict)
    """By the ID of a `GridSource`, or of None for all wide tiles."""


class Tile(Protocol):
    """`columns` gives, for each row of the tile, its column in `outputs` or in `coefficients`."""

    def prepare_products(self) -> None:
        """Compute now what the products would compute on first use, so that forked phones share it."""

    def store_products(self, operand: Operand, outputs: np.ndarray, columns: np.ndarray) -> None:
        """Assign `outputs[:, columns] = operand.rows @ tile.T`."""

    def add_combinations(self, coefficients: np.ndarray, columns: np.ndarray, totals: np.ndarray) -> None:
        """Add `coefficients[:, columns] @ tile` to `totals`."""


@dataclass(frozen=True)
class FloatTile:
    rows: np.ndarray

    def prepare_products(self) -> None:
        pass

    def store_products(self, operand: Operand, outputs: np.ndarray, columns: np.ndarray) -> None:
        if column_range := _find_range(columns):
            np.matmul(operand.rows, self.rows.T, out=outputs[:, column_range])
        else:
            outputs[:, columns] = operand.rows @ self.rows.T

    def add_combinations(self, coefficients: np.ndarray, columns: np.ndarray, totals: np.ndarray) -> None:
        column_range = _find_range(columns)
        totals += (
            coefficients[:, column_range] if column_range else coefficients.take(columns, 1)
        ) @ self.rows


class IntegerTile:
    """Rows of a `GridSource` in 8 bits, or any rows in the wide form."""

    def __init__(
        self, weights: np.ndarray, row_steps: np.ndarray, column_count: int, grid: GridSource | None = None
    ) -> None:
        self._row_steps, self._ones, self._grid = row_steps, np.ones_like(row_steps), grid
        self._column_steps = grid.column_steps if grid else np.ones(column_count, np.float32)
        self._mean_row = grid.mean_row if grid else np.zeros(column_count, np.float32)
        self._level_format = (WEIGHT_BIAS, np.empty(0, np.int8)) if grid else (0, np.empty(0, np.int16))
        self._pack_weights: Callable[[bool], np.ndarray] = functools.partial(pack_weights, weights)

    def prepare_products(self) -> None:
        self._pack_weights = [self._pack_weights(sums_rows) for sums_rows in (False, True)].__getitem__

    def store_products(self, operand: Operand, outputs: np.ndarray, columns: np.ndarray) -> None:
        if id(self._grid) not in operand.quantized:
            operand.quantized[id(self._grid)] = quantize_rows(
                operand.rows, None, self._column_steps, self._mean_row, _NEAREST, *self._level_format
            )
        quantized, weights = operand.quantized[id(self._grid)], self._pack_weights(False)
        multiply_levels(*quantized, weights, self._row_steps, self._ones, outputs, columns, False)

    def add_combinations(self, coefficients: np.ndarray, columns: np.ndarray, totals: np.ndarray) -> None:
        # Tiles must not share their rounding errors.
        dither = _DITHER[zlib.crc32(self._row_steps.data) % (_DITHER_COUNT // 2) :]
        quantized = quantize_rows(
            coefficients, columns, self._row_steps, self._ones, dither, *self._level_format
        )
        weights, all_columns = self._pack_weights(True), np.arange(totals.shape[1])
        multiply_levels(*quantized, weights, self._column_steps, self._mean_row, totals, all_columns, True)


def read_byte_tile(source: GridSource, indices: np.ndarray) -> IntegerTile:
    weights = source.read_bytes(indices, WEIGHT_BIAS)
    return IntegerTile(weights, source.row_steps[indices], len(source.column_steps), source)


def round_wide_tile(rows: np.ndarray) -> IntegerTile:
    weights, row_steps = round_weights(rows)
    return IntegerTile(weights, row_steps, rows.shape[1])


def _find_range(columns: np.ndarray) -> slice | None:
    """`columns` are ascending, as `_plan_tiles` orders those of a `FloatTile`."""
    return slice(columns[0], columns[-1] + 1) if columns[-1] - columns[0] == len(columns) - 1 else None
