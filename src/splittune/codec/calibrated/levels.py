"""Positive numbers as integer levels on a piecewise-linear logarithmic scale. Decoding is exact."""

import numpy as np

LEVELS_PER_OCTAVE = 16


def expand_levels(levels: np.ndarray) -> np.ndarray:
    """Return float64 `(1 + level % 16 / 16) * 2**(level // 16)`."""
    octaves, remainders = np.divmod(levels, LEVELS_PER_OCTAVE)
    return np.ldexp(1 + remainders / LEVELS_PER_OCTAVE, octaves)


def round_to_levels(values: np.ndarray, offsets: np.ndarray | float = 0.5) -> np.ndarray:
    """Return int32 levels of positive `values`. Offsets that are uniform on [0, 1) round without bias."""
    mantissas, exponents = np.frexp(values)
    return np.floor(LEVELS_PER_OCTAVE * (exponents + 2 * mantissas - 2) + offsets).astype(np.int32)
