"""The specified generator of dither and other randomness that both ends of a link must reproduce."""

import hashlib
import math

import numpy as np

SEED_BYTES = 8


def generate_dither(seed: bytes, shape: tuple[int, ...]) -> np.ndarray:
    """Return int8 `shape`: the SHAKE-128 output for `seed`, in row-major order."""
    return np.frombuffer(hashlib.shake_128(seed).digest(math.prod(shape)), np.int8).reshape(shape)


def scale_dither(dither: np.ndarray) -> np.ndarray:
    """Return float32 offsets, uniform on 256 points that are symmetric within (-1/2, 1/2).

    `round(x + offset) - offset` then has the expectation `x`, rounded to a multiple of 1/256.
    """
    return (dither.astype(np.float32) + 0.5) / 256
