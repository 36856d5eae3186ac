"""A product with a fixed matrix in 8-bit integers, at twice the bfloat16 rate (journal/int8-products.md).

Both operands are rotated by the same block-diagonal Hadamard matrix, which leaves the product unchanged and
spreads outlier columns. Each row then has one scale. The relative error is about 1.2%, or 1.6% without VNNI.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch

from splittune.kernels.compilation import compile_kernel
from splittune.kernels.hadamard import transform_hadamard
from splittune.kernels.simd import LANE_COUNT, allocate_aligned, prefetch_vector
from splittune.model.backend import has_native_int8

_MAX_BLOCK_SIZE = 1024
_NATIVE_ZERO_POINT = 128
_UNSATURATED_ZERO_POINT = 91
"""Rows then have levels up to 181 and weights up to 90, so the sum of two products fits 16 bits."""
_LEVEL_MARGIN = 2
"""For the rounding, and for the scale's truncation to bfloat16."""
_MIN_SCALE = 2.0**-100
_TYPICAL_ROW_COUNT = 1024
_CENTER_ROW_COUNT = 32
_DITHER_START_COUNT = 4096
_DITHER_ROW_STRIDE = 1237


class CenteredRows(NamedTuple):
    """An operand in 8 bits, less each step's mean row. It suits all matrices with its number of columns."""

    levels: torch.Tensor
    scales: np.ndarray
    step_bounds: np.ndarray
    """The first row of each step, followed by the end of the last. Any further rows are padding."""
    exact_rows: torch.Tensor
    """Each step's first row and its mean row, in turn."""


@compile_kernel(inline="always")
def _decode_value(bits: int, byte_count: int) -> np.float32:
    """In all kernels, bits are an unsigned view of bfloat16 or float32 values."""
    return np.uint32(np.uint32(bits) << (16 if byte_count == 2 else 0)).view(np.float32)


@compile_kernel(inline="always")
def _encode_value(value: np.float32, byte_count: int) -> np.uint32:
    bits = np.float32(value).view(np.uint32)
    return np.uint32(np.uint32(bits + 0x8000) >> 16) if byte_count == 2 else bits


@compile_kernel()
def _select_exact_rows(row_bits: np.ndarray, step_bounds: np.ndarray, exact_bits: np.ndarray) -> None:
    sums, size = np.empty(row_bits.shape[1], np.float32), row_bits.itemsize
    for step in range(len(step_bounds) - 1):
        start, end = step_bounds[step], step_bounds[step + 1]
        row_indexes = range(start + 1, end, max(1, (end - start) // _CENTER_ROW_COUNT))
        sums[:] = 0
        for row_index in row_indexes:
            for index in range(len(sums)):
                sums[index] += _decode_value(row_bits[row_index, index], size)
        factor = np.float32(1) / np.float32(len(row_indexes))
        for index in range(len(sums)):
            exact_bits[2 * step, index] = row_bits[start, index]
            exact_bits[2 * step + 1, index] = _encode_value(sums[index] * factor, size)


@compile_kernel(fastmath={"contract"})
def _restore_rows(
    bits: np.ndarray, scales: np.ndarray, step_bounds: np.ndarray, exact_bits: np.ndarray
) -> None:
    """Scale each row in place and add its step's center. A step's first row is replaced."""
    size, step = bits.itemsize, -1
    for row_index in range(len(bits)):
        row, scale = bits[row_index], scales[row_index]
        if step + 2 < len(step_bounds) and row_index == step_bounds[step + 1]:
            step += 1
            for index in range(len(row)):
                row[index] = exact_bits[2 * step, index]
            continue
        center = exact_bits[2 * step + 1]
        for index in range(len(row)):
            value = _decode_value(row[index], size) * scale + _decode_value(center[index], size)
            row[index] = _encode_value(value, size)


@compile_kernel(fastmath={"contract"})
def _quantize_rows(
    row_bits: np.ndarray,
    step_bounds: np.ndarray,
    exact_bits: np.ndarray,
    signs: np.ndarray,
    block_size: int,
    max_level: int,
    offsets: np.ndarray,
    levels: np.ndarray,
    scales: np.ndarray,
) -> None:
    """Fill `levels` and `scales` with the rotation of `(row - center) * signs`.

    A level is rounded down after an entry of `offsets` is added. Each row starts at another entry.
    """
    column_count = row_bits.shape[1]
    values = allocate_aligned(column_count)
    value_bits = values.view(np.int32)
    words, values_per_word = row_bits.ravel().view(np.float32), 4 // row_bits.itemsize
    size, step = row_bits.itemsize, 0
    for row_index in range(len(row_bits)):
        step += step + 2 < len(step_bounds) and row_index == step_bounds[step + 1]
        row, center = row_bits[row_index], exact_bits[2 * step + 1]
        for index in range(column_count):
            values[index] = (_decode_value(row[index], size) - _decode_value(center[index], size)) * signs[
                index
            ]
        for start in range(0, column_count, block_size):
            # The next row arrives from memory during the transform.
            next_start = ((row_index + 1) * column_count + start) // values_per_word
            for index in range(next_start, next_start + block_size // values_per_word, LANE_COUNT):
                prefetch_vector(words, index)
            transform_hadamard(values[start : start + block_size])
        # The bits of magnitudes are ordered like their values, with NaN last.
        max_bits = np.int32(0)
        for index in range(column_count):
            max_bits = max(max_bits, np.int32(value_bits[index] & 0x7FFFFFFF))
        exact_scale = np.float32(np.int32(max_bits).view(np.float32) / max_level + _MIN_SCALE)
        scales[row_index] = np.uint32(exact_scale.view(np.uint32) & 0xFFFF0000).view(np.float32)
        inverse_scale = np.float32(1) / scales[row_index]
        row_offsets = offsets[row_index * _DITHER_ROW_STRIDE % (len(offsets) - column_count + 1) :]
        for index in range(column_count):
            levels[row_index, index] = np.int32(values[index] * inverse_scale + row_offsets[index])


class Int8Product:
    """Computes `rows @ weight.T` on the CPU. The number of columns must be a multiple of 64."""

    def __init__(self, weight: torch.Tensor, *, is_dithered: bool) -> None:
        """With `is_dithered`, the rounding of the rows is unbiased, at twice the variance."""
        column_count = weight.shape[1]
        random_generator = np.random.default_rng(0)
        self._block_size = 4 ** (round(math.log2(math.gcd(column_count, _MAX_BLOCK_SIZE))) // 2)
        self._signs = random_generator.choice(np.array([-1, 1], np.float32), column_count)
        self._zero_point = _NATIVE_ZERO_POINT if has_native_int8() else _UNSATURATED_ZERO_POINT
        self._offsets = np.full(column_count, self._zero_point + 0.5, np.float32)
        levels, scales, _, _ = self.quantize_rows(weight)
        signed_levels = levels.sub_(self._zero_point).view(torch.int8)
        self._weight = torch.ops.onednn.qlinear_prepack(signed_levels, [_TYPICAL_ROW_COUNT, column_count])
        self._weight_scales = torch.from_numpy(scales) / self._block_size
        self._weight_zero_points = torch.zeros(len(weight), dtype=torch.int64)
        if is_dithered:
            dither = random_generator.random(column_count + _DITHER_START_COUNT, np.float32)
            self._offsets = self._zero_point + dither

    def multiply_rows(self, rows: torch.Tensor) -> torch.Tensor:
        levels, scales, _, _ = self.quantize_rows(rows)
        return self._multiply_levels(levels, rows.dtype).mul_(
            torch.from_numpy(scales[:, None]).to(rows.dtype)
        )

    def multiply_centered_rows(self, operand: CenteredRows, exact_product: torch.Tensor) -> torch.Tensor:
        """`exact_product` is the result for `operand.exact_rows`."""
        product = self._multiply_levels(operand.levels, exact_product.dtype)
        _restore_rows(_view_bits(product), operand.scales, operand.step_bounds, _view_bits(exact_product))
        return product

    def quantize_rows(self, rows: torch.Tensor, step_rows: Sequence[slice] = ()) -> CenteredRows:
        """Without `step_rows`, no center is subtracted."""
        row_bits = _view_bits(rows.contiguous())
        step_bounds = np.array([0, *([item.stop for item in step_rows] or [len(rows)])])
        exact_rows = rows.new_zeros(2 * len(step_bounds) - 2, rows.shape[1])
        exact_bits = _view_bits(exact_rows)
        if step_rows:
            _select_exact_rows(row_bits, step_bounds, exact_bits)
        levels, scales = torch.empty(rows.shape, dtype=torch.uint8), np.empty(len(rows), np.float32)
        rounding = (self._signs, self._block_size, self._zero_point - _LEVEL_MARGIN, self._offsets)
        _quantize_rows(row_bits, step_bounds, exact_bits, *rounding, levels.numpy(), scales)
        return CenteredRows(levels, scales, step_bounds, exact_rows)

    def _multiply_levels(self, levels: torch.Tensor, dtype: torch.dtype) -> torch.Tensor:
        """Return the product without the rows' scales."""
        # The levels are unsigned, because oneDNN multiplies signed ones with its reference kernel.
        return torch.ops.onednn.qlinear_pointwise.default(
            qx=levels,
            x_scale=1.0,
            x_zero_point=self._zero_point,
            qw=self._weight,
            w_scale=self._weight_scales,
            w_zero_point=self._weight_zero_points,
            bias=None,
            output_scale=1.0,
            output_zero_point=0,
            output_dtype=dtype,
            post_op_name="none",
            post_op_args=[],
            post_op_algorithm="",
        )


def _view_bits(matrix: torch.Tensor) -> np.ndarray:
    return matrix.view(torch.uint16 if matrix.dtype is torch.bfloat16 else torch.uint32).numpy()
