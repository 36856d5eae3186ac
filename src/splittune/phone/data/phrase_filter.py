"""A lossy, keyed record of a phone's phrases in all runs (journal/bugs/secrets-across-runs.md)."""

import secrets
from collections.abc import Iterable

import numpy as np

from splittune.phone.data.phrase_counts import hash_phrases

NOISE_EXPONENT = 3
"""A new filter has each bit set with probability 2**-3, so a hit is at most 3 bits of evidence."""
MIN_FILTER_BYTES = 1 << 18
FILTER_BYTES_PER_TOKEN = 8
_HASH_TYPE = np.dtype("<u4")


def create_filter_content(token_count: int) -> bytes:
    """Return noise that no key reproduces. The size never changes, since the phrases cannot be listed."""
    byte_count = max(MIN_FILTER_BYTES, FILTER_BYTES_PER_TOKEN * token_count)
    noise = np.frombuffer(secrets.token_bytes(NOISE_EXPONENT * byte_count), np.uint8)
    return np.bitwise_and.reduce(noise.reshape(NOISE_EXPONENT, byte_count)).tobytes()


def add_filter_hashes(content: bytes, encoded_hashes: Iterable[bytes]) -> bytes:
    """Add results of `encode_filter_hashes`. It needs no key, so it also works offline."""
    hashes = np.frombuffer(b"".join(encoded_hashes), _HASH_TYPE)
    if not hashes.size:
        return content
    values = np.frombuffer(content, np.uint8).copy()
    np.bitwise_or.at(values, *_locate_bits(hashes, len(values)))
    return values.tobytes()


def encode_filter_hashes(hashes: np.ndarray) -> bytes:
    return hashes.astype(_HASH_TYPE).tobytes()


class PhraseFilter:
    """A Bloom filter with one hash function."""

    def __init__(self, key: bytes, content: bytes) -> None:
        self._key = key
        self._values = np.frombuffer(content, np.uint8)

    def hash_phrases(self, phrases: np.ndarray) -> np.ndarray:
        return hash_phrases(self._key, phrases)

    def contains_phrases(self, phrases: np.ndarray) -> np.ndarray:
        """`phrases` are uint64 [count, 2]."""
        byte_indices, masks = _locate_bits(self.hash_phrases(phrases), len(self._values))
        return self._values[byte_indices] & masks > 0


def _locate_bits(hashes: np.ndarray, byte_count: int) -> tuple[np.ndarray, np.ndarray]:
    byte_indices, bit_indices = np.divmod(hashes, 8)
    return byte_indices % byte_count, (1 << bit_indices).astype(np.uint8)
