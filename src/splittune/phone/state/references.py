"""The references of a phone's batches. They are files, which a phone may lose at any time."""

from collections.abc import Iterable
from pathlib import Path

from splittune.codec.interface import Reference
from splittune.errors import ConcurrentCallError
from splittune.phone.state.database import Database
from splittune.phone.state.files import REFERENCES_DIRECTORY_NAME
from splittune.references.cache import OWNER_ID, ReferenceCache


class BatchReferences:
    def __init__(self, directory: Path, budget_bytes: int, database: Database) -> None:
        self._database = database
        self._cache = ReferenceCache(directory / REFERENCES_DIRECTORY_NAME, budget_bytes)

    def load_reference(self, batch_id: bytes, key: bytes, empty: Reference) -> Reference:
        return self._cache.load_reference(batch_id, empty.digest, key) or empty

    def store_reference(self, batch_id: bytes, key: bytes, reference: Reference) -> None:
        self._cache.store_reference(batch_id, reference, key)
        try:
            self._database.require_current()
        except ConcurrentCallError:
            # That call may have erased the batch's text and its key.
            self.delete_reference(batch_id)
            raise

    def delete_reference(self, batch_id: bytes) -> None:
        self._cache.delete_reference(batch_id)


def delete_reference_files(directory: Path, batch_ids: Iterable[bytes]) -> None:
    """It needs no free space."""
    stems = set(map(bytes.hex, batch_ids))
    for path in (directory / REFERENCES_DIRECTORY_NAME / OWNER_ID.hex()).glob("*"):
        if path.name.partition(".")[0] in stems:
            path.unlink(missing_ok=True)
