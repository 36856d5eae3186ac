"""A product with a fixed matrix in 8-bit integers, at twice the bfloat16 rate (journal/int8-products.md).

Both operands are rotated by the same block-diagonal Hadamard matrix, which leaves the product unchanged and
spreads outlier columns. Each row then has one scale. The relative error is about 1.2%, or 1.6% without VNNI.
"""

import math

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
_DITHER_START_COUNT = 4096
_DITHER_ROW_STRIDE = 1237


@compile_kernel(fastmath={"contract"})
def _quantize_rows(
    row_bits: np.ndarray,
    center: np.ndarray,
    signs: np.ndarray,
    block_size: int,
    max_level: int,
    offsets: np.ndarray,
    levels: np.ndarray,
    scales: np.ndarray,
) -> None:
    """Fill `levels` and `scales` with the rotation of `(row - center) * signs`, for bfloat16 rows.

    A level is rounded down after an entry of `offsets` is added. Each row starts at another entry.
    """
    column_count = row_bits.shape[1]
    values = allocate_aligned(column_count)
    value_bits = values.view(np.int32)
    value_pairs = row_bits.ravel().view(np.float32)
    for row_index in range(len(row_bits)):
        for index in range(column_count):
            value = np.uint32(np.uint32(row_bits[row_index, index]) << 16).view(np.float32)
            values[index] = (value - center[index]) * signs[index]
        for start in range(0, column_count, block_size):
            # The next row arrives from memory during the transform.
            next_start = ((row_index + 1) * column_count + start) // 2
            for index in range(next_start, next_start + block_size // 2, LANE_COUNT):
                prefetch_vector(value_pairs, index)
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
        self._zero_center = torch.zeros(column_count, dtype=torch.float32)
        self._zero_point = _NATIVE_ZERO_POINT if has_native_int8() else _UNSATURATED_ZERO_POINT
        self._offsets = np.full(column_count, self._zero_point + 0.5, np.float32)
        levels, scales = self._quantize_matrix(weight, self._zero_center)
        signed_levels = levels.sub_(self._zero_point).view(torch.int8)
        self._weight = torch.ops.onednn.qlinear_prepack(signed_levels, [_TYPICAL_ROW_COUNT, column_count])
        self._weight_scales = scales / self._block_size
        self._weight_zero_points = torch.zeros(len(weight), dtype=torch.int64)
        if is_dithered:
            dither = random_generator.random(column_count + _DITHER_START_COUNT, np.float32)
            self._offsets = self._zero_point + dither

    def multiply_rows(self, rows: torch.Tensor) -> torch.Tensor:
        product, scales = self._multiply_levels(rows, self._zero_center)
        return product.mul_(scales)

    def multiply_centered_rows(
        self, rows: torch.Tensor, center: torch.Tensor, center_result: torch.Tensor
    ) -> torch.Tensor:
        """Return `(rows - center) @ weight.T + center_result`."""
        product, scales = self._multiply_levels(rows, center.float())
        return torch.addcmul(center_result, product, scales, out=product)

    def _multiply_levels(self, rows: torch.Tensor, center: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the product without the rows' scales, and those scales."""
        levels, scales = self._quantize_matrix(rows, center)
        # The levels are unsigned, because oneDNN multiplies signed ones with its reference kernel.
        product = torch.ops.onednn.qlinear_pointwise.default(
            qx=levels,
            x_scale=1.0,
            x_zero_point=self._zero_point,
            qw=self._weight,
            w_scale=self._weight_scales,
            w_zero_point=self._weight_zero_points,
            bias=None,
            output_scale=1.0,
            output_zero_point=0,
            output_dtype=rows.dtype,
            post_op_name="none",
            post_op_args=[],
            post_op_algorithm="",
        )
        return product, scales.to(rows.dtype)[:, None]

    def _quantize_matrix(
        self, matrix: torch.Tensor, center: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        levels = torch.empty(matrix.shape, dtype=torch.uint8)
        scales = torch.empty(len(matrix), dtype=torch.float32)
        _quantize_rows(
            matrix.to(torch.bfloat16).contiguous().view(torch.uint16).numpy(),
            center.numpy(),
            self._signs,
            self._block_size,
            self._zero_point - _LEVEL_MARGIN,
            self._offsets,
            levels.numpy(),
            scales.numpy(),
        )
        return levels, scales
