"""A lossy, keyed record of the phrases that a phone has had in any run (journal/secrets-across-runs.md)."""

import secrets

import numpy as np

from splittune.phone.data.phrase_counts import hash_phrases

NOISE_EXPONENT = 3
"""A new filter has each bit set with probability 2**-3, so a hit is at most 3 bits of evidence."""
MIN_FILTER_BYTES = 1 << 18
FILTER_BYTES_PER_TOKEN = 8


def create_filter_content(token_count: int) -> bytes:
    """Return noise that no key reproduces. The size never changes, since the phrases cannot be listed."""
    byte_count = max(MIN_FILTER_BYTES, FILTER_BYTES_PER_TOKEN * token_count)
    noise = np.frombuffer(secrets.token_bytes(NOISE_EXPONENT * byte_count), np.uint8)
    return np.bitwise_and.reduce(noise.reshape(NOISE_EXPONENT, byte_count)).tobytes()


class PhraseFilter:
    """A Bloom filter with one hash function. `phrases` are uint64 [count, 2]."""

    def __init__(self, key: bytes, content: bytes) -> None:
        self._key = key
        self._bytes = np.frombuffer(content, np.uint8).copy()

    def encode_content(self) -> bytes:
        return self._bytes.tobytes()

    def contains_phrases(self, phrases: np.ndarray) -> np.ndarray:
        byte_indices, masks = self._locate_bits(phrases)
        return self._bytes[byte_indices] & masks > 0

    def add_phrases(self, phrases: np.ndarray) -> None:
        np.bitwise_or.at(self._bytes, *self._locate_bits(phrases))

    def _locate_bits(self, phrases: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        byte_indices, bit_indices = np.divmod(hash_phrases(self._key, phrases), 8)
        return byte_indices % len(self._bytes), (1 << bit_indices).astype(np.uint8)
