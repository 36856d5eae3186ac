"""Conversions between float32 and scaled float16, each in one pass. They round as `astype` does."""

import numpy as np

from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Uint16Matrix

_EXPONENT_BIAS_DIFFERENCE = (127 - 15) << 23
_DROPPED_BIT_COUNT = 13
_MIN_NORMAL_BITS = 0x0400
_INFINITY_BITS = 0x7C00
_SUBNORMAL_STEP = 2.0**-24


@export_kernel()
def narrow_rows(matrix: Float32Matrix, scales: Float32Vector, max_magnitude: float) -> Uint16Matrix:
    """Return the float16 bits of finite `matrix * scales[:, None]`, clipped to `max_magnitude`."""
    patterns = np.empty(matrix.shape, np.uint16)
    for row, scale in enumerate(scales):
        for column in range(matrix.shape[1]):
            value = np.float32(matrix[row, column] * scale)
            magnitude = np.float32(min(abs(value), np.float32(max_magnitude)))
            bits = np.int32(magnitude.view(np.int32) - _EXPONENT_BIAS_DIFFERENCE)
            # Ties round to even.
            normal = np.int32(bits + 0x0FFF + (bits >> _DROPPED_BIT_COUNT & 1)) >> _DROPPED_BIT_COUNT
            # The spacing of float32 above 1/2 is that of float16's subnormals.
            subnormal = np.float32(magnitude + np.float32(0.5)).view(np.int32)
            is_subnormal = magnitude < np.float32(_MIN_NORMAL_BITS * _SUBNORMAL_STEP)
            sign = value.view(np.int32) >> 16 & 0x8000
            patterns[row, column] = np.uint16(subnormal if is_subnormal else normal) | sign
    return patterns


@export_kernel()
def widen_rows(patterns: Uint16Matrix, scales: Float32Vector) -> Float32Matrix:
    """Return the float16 values with these bits, times `scales[:, None]`. NaN becomes infinity."""
    matrix = np.empty(patterns.shape, np.float32)
    for row, scale in enumerate(scales):
        for column in range(patterns.shape[1]):
            bits = np.int32(patterns[row, column] & 0x7FFF)
            magnitude = np.int32((bits << _DROPPED_BIT_COUNT) + _EXPONENT_BIAS_DIFFERENCE).view(np.float32)
            magnitude = (
                np.float32(bits) * np.float32(_SUBNORMAL_STEP) if bits < _MIN_NORMAL_BITS else magnitude
            )
            magnitude = np.float32(np.inf) if bits >= _INFINITY_BITS else magnitude
            matrix[row, column] = (-magnitude if patterns[row, column] >> 15 else magnitude) * scale
    return matrix
