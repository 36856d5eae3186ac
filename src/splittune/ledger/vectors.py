"""The stored forms of vectors, and their digests."""

import hashlib

import numpy as np

from splittune.errors import LedgerRollbackError

GROUP_ID_BYTES = 16
LARGE_STREAM_VALUE_COUNT = 2**16
"""A stream with at least this many weights stores 16-bit gradient sums, and its optimizer state less often.

Smaller streams are far from the store's write limit, so they stay reproducible bit for bit.
"""


class DamagedWeightsError(LedgerRollbackError):
    """A stored vector is lost, or does not match its digest."""


def encode_vector(vector: np.ndarray) -> bytes:
    return np.asarray(vector, "<f4").tobytes()


def decode_vector(encoded: bytes | memoryview) -> np.ndarray:
    return np.frombuffer(encoded, "<f4").copy()


def encode_compact_vector(vector: np.ndarray, *, is_rounded: bool) -> bytes:
    """Return float32 values or the nearest bfloat16 values, and then one byte with the size of each."""
    bits = np.ascontiguousarray(vector, "<f4").view("<u4")
    if is_rounded:
        rounded = bits + np.uint32(0x8000)
        rounded >>= 16
        bits = rounded.astype("<u2")
    return b"".join([bits.data, bytes([bits.itemsize])])


def decode_compact_vector(encoded: bytes) -> np.ndarray:
    item_bytes = encoded[-1]
    bits = np.frombuffer(memoryview(encoded)[:-1], f"<u{item_bytes}")
    return np.left_shift(bits, 32 - 8 * item_bytes, dtype=np.uint32).view(np.float32)


def compute_content_digest(weights: np.ndarray, canonical: bytes) -> bytes:
    digest = hashlib.sha256(np.ascontiguousarray(weights, "<f4").data)
    digest.update(canonical)
    return digest.digest()


def compute_version_digest(parent_digest: bytes, content_digest: bytes) -> bytes:
    """Extend the hash chain. The parent digest of version 0 is the run's ID."""
    return hashlib.sha256(b"splittune version 1" + content_digest + parent_digest).digest()
