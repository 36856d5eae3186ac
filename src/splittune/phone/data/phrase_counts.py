"""Tables of counts under keyed, truncated hashes. Without the key, they reveal no phrase."""

from collections.abc import Sequence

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
    def __init__(self, key: bytes = bytes(16), tables: Sequence[bytes] = ()) -> None:
        self.tables = list(tables)
        """Each has ascending hashes, then their counts. It is over twice as large as the next one, so the
        bytes that change for an added phrase are logarithmic in the total."""
        self._key = key

    def get_counts(self, phrases: np.ndarray) -> np.ndarray:
        return self._get_hash_counts(hash_phrases(self._key, phrases))

    def add_phrases(self, phrases: np.ndarray) -> np.ndarray:
        """Count `phrases`, uint64 [count, 2], and return the number of earlier occurrences of each."""
        hashes = hash_phrases(self._key, phrases)
        order = hashes.argsort(kind="stable")
        distinct, starts, added_counts = np.unique(hashes[order], return_index=True, return_counts=True)
        stored_counts = self._get_hash_counts(distinct)
        earlier_counts = np.empty_like(order)
        earlier_counts[order] = np.arange(len(order)) + (stored_counts - starts).repeat(added_counts)
        while self.tables and len((table := _decode_table(self.tables[-1]))[0]) <= 2 * len(distinct):
            distinct, indices = np.unique(np.append(table[0], distinct), return_inverse=True)
            added_counts = np.bincount(indices, np.append(table[1], added_counts)).astype(np.int64)
            self.tables.pop()
        if len(distinct):
            added_counts = np.minimum(added_counts, np.iinfo(_COUNT_TYPE).max).astype(_COUNT_TYPE)
            self.tables.append(distinct.tobytes() + added_counts.tobytes())
        return earlier_counts

    def _get_hash_counts(self, hashes: np.ndarray) -> np.ndarray:
        counts = np.zeros(len(hashes), np.int64)
        for stored_hashes, stored_counts in map(_decode_table, self.tables):
            indices = np.minimum(stored_hashes.searchsorted(hashes), len(stored_hashes) - 1)
            counts += stored_counts[indices] * (stored_hashes[indices] == hashes)
        return counts


def _decode_table(table: bytes) -> tuple[np.ndarray, np.ndarray]:
    hashes = np.frombuffer(table, _HASH_TYPE, len(table) // (_HASH_TYPE.itemsize + _COUNT_TYPE.itemsize))
    return hashes, np.frombuffer(table, _COUNT_TYPE, offset=hashes.nbytes)
