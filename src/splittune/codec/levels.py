"""Positive numbers as integer levels on a piecewise-linear logarithmic scale. Decoding is exact."""

import numpy as np

LEVELS_PER_OCTAVE = 16


def expand_levels(levels: np.ndarray | int, levels_per_octave: int = LEVELS_PER_OCTAVE) -> np.ndarray:
    """Return float64 `(1 + level % n / n) * 2**(level // n)`, where `n` is `levels_per_octave`."""
    octaves, remainders = np.divmod(levels, levels_per_octave)
    return np.ldexp(1 + remainders / levels_per_octave, octaves)


def round_to_levels(
    values: np.ndarray | float, offsets: np.ndarray | float = 0.5, levels_per_octave: int = LEVELS_PER_OCTAVE
) -> np.ndarray:
    """Return int32 levels of positive `values`. Offsets that are uniform on [0, 1) round without bias."""
    mantissas, exponents = np.frexp(values)
    return np.floor(levels_per_octave * (exponents + 2 * mantissas - 2) + offsets).astype(np.int32)
