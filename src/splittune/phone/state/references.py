"""The references of a phone's batches."""

import time
from collections.abc import Collection, Iterable

from splittune.codec.interface import Reference
from splittune.phone.data.dataset import StoredBatch
from splittune.phone.state.directory import PhoneState
from splittune.phone.state.ownership import REFERENCES_DIRECTORY_NAME
from splittune.protocol.manifest import PhoneBundle
from splittune.references.cache import ReferenceCache
from splittune.references.chain import compute_root_digest

_OWNER_ID = b"\0"
"""Stands for the phone's ID in the cache, so that a deletion does not depend on the enrolment record."""


class BatchReferences:
    def __init__(self, state: PhoneState, bundle: PhoneBundle, budget_bytes: int) -> None:
        self._progress = state.progress
        self._bundle = bundle
        self._cache = ReferenceCache(state.directory / REFERENCES_DIRECTORY_NAME, budget_bytes, time.time)

    def build_empty_reference(self, batch: StoredBatch) -> Reference:
        assert self._progress.enrolment is not None
        profile_digest = bytes.fromhex(self._bundle.manifest.profile_digest)
        phone_id = self._progress.enrolment.phone_id
        return Reference(
            digest=compute_root_digest(self._bundle.run_id, profile_digest, phone_id, batch.batch_id)
        )

    def load_reference(self, batch: StoredBatch) -> Reference:
        """Return the stored reference, or the empty one."""
        empty = self.build_empty_reference(batch)
        return (
            self._cache.load_reference(_OWNER_ID, batch.batch_id, empty.digest, batch.reference_key) or empty
        )

    def store_reference(self, batch: StoredBatch, reference: Reference) -> None:
        self._cache.store_reference(_OWNER_ID, batch.batch_id, reference, batch.reference_key)

    def delete_references(self, batch_ids: Iterable[bytes]) -> None:
        for batch_id in batch_ids:
            self._cache.discard(_OWNER_ID, batch_id)

    def drop_references(self, batch_ids: Collection[bytes]) -> None:
        """Delete the references, and the shard's copies with the next request."""
        self.delete_references(batch_ids)
        if self._progress.used_shard_ids:
            self._progress.dropped_batch_ids.update(batch_ids)

    def delete_all_references(self) -> None:
        self._cache.delete_phone(_OWNER_ID)

    def close(self) -> None:
        self._cache.close()
