"""A seeded linear sketch. The sketch of a sum of gradients is the sum of their sketches."""

import functools
import hashlib
import math

import numpy as np

SKETCH_SIZE = 16
MAX_BLOCK_SIZE = 1024


@functools.lru_cache(maxsize=4)
def _derive_signs(seed: bytes, value_count: int) -> np.ndarray:
    random_bytes = hashlib.shake_256(b"splittune sketch 1" + seed).digest((value_count + 7) // 8)
    bits = np.unpackbits(np.frombuffer(random_bytes, np.uint8), count=value_count)
    return 1 - 2 * bits.astype(np.float32)


def compute_sketch(gradient: np.ndarray, seed: bytes) -> np.ndarray:
    """Return float32 [SKETCH_SIZE]: sums of consecutive segments of `gradient` under pseudorandom signs.

    The expected squared norm of the sketch equals the squared norm of `gradient`.
    """
    vectors = [gradient.astype(np.float32, copy=False), _derive_signs(seed, gradient.size)]
    if padding_size := -gradient.size % SKETCH_SIZE:
        vectors = [np.pad(vector, (0, padding_size)) for vector in vectors]
    # Short dot products keep the rounding error near that of a pairwise sum.
    block_size = math.gcd(vectors[0].size // SKETCH_SIZE, MAX_BLOCK_SIZE)
    values, signs = (vector.reshape(SKETCH_SIZE, -1, block_size) for vector in vectors)
    return np.vecdot(values, signs).sum(axis=1)
