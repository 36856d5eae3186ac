"""Positive numbers as integer levels on a piecewise-linear logarithmic scale. Decoding is exact."""

import numpy as np

from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float64Vector, Int32Vector, Int64Vector

LEVELS_PER_OCTAVE = 16
_EXPONENT_BIAS = 1023
_FRACTION_BITS = 52


@compile_kernel(forceinline=True)
def expand_level(level: int, levels_per_octave: int) -> float:
    """Return float64 `(1 + level % n / n) * 2**(level // n)`, where `n` is `levels_per_octave`."""
    exponent = min(max(level // levels_per_octave + _EXPONENT_BIAS, 0), 2 * _EXPONENT_BIAS + 1)
    power = np.int64(exponent << _FRACTION_BITS).view(np.float64)
    return (1 + level % levels_per_octave / levels_per_octave) * power


@compile_kernel(forceinline=True)
def round_to_level(value: float, offset: float, levels_per_octave: int) -> int:
    """Return the level of a positive float64. Offsets that are uniform on [0, 1) round without bias."""
    bits = np.float64(value).view(np.int64)
    mantissa = 1 + (bits & (2**_FRACTION_BITS - 1)) / 2**_FRACTION_BITS
    exponent = (bits >> _FRACTION_BITS) - _EXPONENT_BIAS
    return int(np.floor(levels_per_octave * (exponent + 1 + mantissa - 2) + offset))


def expand_levels(levels: np.ndarray, levels_per_octave: int = LEVELS_PER_OCTAVE) -> np.ndarray:
    return _expand_levels(levels.astype(np.int64), levels_per_octave)


def round_to_levels(
    values: np.ndarray, offsets: np.ndarray | float = 0.5, levels_per_octave: int = LEVELS_PER_OCTAVE
) -> np.ndarray:
    return _round_to_levels(
        values.astype(np.float64), np.full(len(values), offsets, float), levels_per_octave
    )


@export_kernel()
def _expand_levels(levels: Int64Vector, levels_per_octave: int) -> Float64Vector:
    values = np.empty(len(levels))
    for index, level in enumerate(levels):
        values[index] = expand_level(level, levels_per_octave)
    return values


@export_kernel()
def _round_to_levels(values: Float64Vector, offsets: Float64Vector, levels_per_octave: int) -> Int32Vector:
    levels = np.empty(len(values), np.int32)
    for index, value in enumerate(values):
        levels[index] = round_to_level(value, offsets[index], levels_per_octave)
    return levels
