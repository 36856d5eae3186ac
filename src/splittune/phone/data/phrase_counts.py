"""A table of counts under keyed, truncated hashes. Without the key, it reveals no phrase."""

from collections.abc import Iterable

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

_HASH_TYPE = np.dtype("<u4")
_COUNT_TYPE = np.dtype("<u2")


def hash_phrases(key: bytes, phrases: np.ndarray) -> np.ndarray:
    """Return a 32-bit hash of each row of `phrases`, uint64 [count, 2]."""
    # AES on single blocks is a pseudorandom function that hashes the whole array in one call.
    blocks = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(phrases.astype("<u8").tobytes())
    return np.frombuffer(blocks, _HASH_TYPE)[::4]


class PhraseCounts:
    def __init__(self, key: bytes = bytes(16), content: bytes = b"") -> None:
        """`content` is a result of `encode_table` with the same `key`."""
        self._key = key
        entry_count = len(content) // (_HASH_TYPE.itemsize + _COUNT_TYPE.itemsize)
        self._hashes = np.frombuffer(content, _HASH_TYPE, entry_count)
        """In ascending order, which hides the order of the text."""
        self._counts = np.frombuffer(content, _COUNT_TYPE, offset=self._hashes.nbytes)

    def encode_table(self) -> bytes:
        return self._hashes.tobytes() + self._counts.tobytes()

    def contains_phrases(self, phrases: np.ndarray) -> np.ndarray:
        return self.get_counts(phrases) > 0

    def get_counts(self, phrases: np.ndarray) -> np.ndarray:
        hashes = hash_phrases(self._key, phrases)
        indices = self._hashes.searchsorted(hashes)
        is_stored = indices < self._hashes.searchsorted(hashes, side="right")
        counts = np.zeros(len(hashes), _COUNT_TYPE)
        counts[is_stored] = self._counts[indices[is_stored]]
        return counts

    def subtract_tables(self, contents: Iterable[bytes]) -> None:
        """`contents` are results of `encode_table` for phrases that this table has counted too."""
        counts = self._counts.copy()
        for content in contents:
            other = PhraseCounts(self._key, content)
            indices = self._hashes.searchsorted(other._hashes)
            is_stored = indices < self._hashes.searchsorted(other._hashes, side="right")
            counts[indices[is_stored]] -= np.minimum(counts[indices[is_stored]], other._counts[is_stored])
        self._hashes, self._counts = self._hashes[counts > 0], counts[counts > 0]

    def add_phrases(self, phrases: np.ndarray) -> np.ndarray:
        """Count `phrases`, uint64 [count, 2], and return the number of earlier occurrences of each."""
        hashes = hash_phrases(self._key, phrases)
        order = hashes.argsort(kind="stable")
        distinct, starts, added_counts = np.unique(hashes[order], return_index=True, return_counts=True)
        indices = self._hashes.searchsorted(distinct)
        is_new = indices == self._hashes.searchsorted(distinct, side="right")
        self._hashes = np.insert(self._hashes, indices[is_new], distinct[is_new])
        self._counts = np.insert(self._counts, indices[is_new], 0)

        indices = self._hashes.searchsorted(distinct)
        stored_counts = self._counts[indices]
        self._counts[indices] = np.minimum(stored_counts + added_counts, np.iinfo(_COUNT_TYPE).max)
        earlier_counts = np.empty_like(order)
        earlier_counts[order] = np.arange(len(order)) + (stored_counts - starts).repeat(added_counts)
        return earlier_counts
