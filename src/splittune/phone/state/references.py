"""The references of a phone's batches. They are files, which a phone may lose at any time."""

import time
from collections.abc import Iterable
from pathlib import Path

from splittune.codec.interface import Reference
from splittune.phone.state.files import REFERENCES_DIRECTORY_NAME
from splittune.references.cache import ReferenceCache

_OWNER_ID = b"\0"
"""Stands for the phone's ID in the cache, so that a deletion does not depend on the enrolment record."""


class BatchReferences:
    def __init__(self, directory: Path, budget_bytes: int) -> None:
        self._cache = ReferenceCache(directory / REFERENCES_DIRECTORY_NAME, budget_bytes, time.time)

    def load_reference(self, batch_id: bytes, key: bytes, empty: Reference) -> Reference:
        return self._cache.load_reference(_OWNER_ID, batch_id, empty.digest, key) or empty

    def store_reference(self, batch_id: bytes, key: bytes, reference: Reference) -> None:
        self._cache.store_reference(_OWNER_ID, batch_id, reference, key)

    def delete_reference(self, batch_id: bytes) -> None:
        self._cache.discard(_OWNER_ID, batch_id)

    def delete_all_references(self) -> None:
        self._cache.delete_phone(_OWNER_ID)

    def close(self) -> None:
        self._cache.close()


def delete_reference_files(directory: Path, batch_ids: Iterable[bytes]) -> None:
    """For an erasure outside a session. It needs no free space."""
    for batch_id in batch_ids:
        for path in (directory / REFERENCES_DIRECTORY_NAME / _OWNER_ID.hex()).glob(f"{batch_id.hex()}.*"):
            path.unlink()
