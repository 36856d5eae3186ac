"""The reference of a step on a shard: its selection at admission, and its next version after the commit."""

from collections.abc import Container, Iterable

from splittune.codec.interface import Reference
from splittune.monitoring import create_counters
from splittune.protocol.manifest import PhoneBundle
from splittune.protocol.messages import StepOffer
from splittune.references.chain import ReferenceName, compute_root_digest, extend_reference, match_reference
from splittune.references.refresh import is_refresh_due
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.step.attempts import Attempt

COUNTER_NAMES = ("reference_matches_total", "reference_mismatches_total", "reference_refreshes_total")


class StepReferences:
    def __init__(
        self,
        bundle: PhoneBundle,
        storage: ReferenceStorage,
        max_age: int,
        revoked_phone_ids: Container[bytes],
    ) -> None:
        self._revoked_phone_ids = revoked_phone_ids
        self._run_id = bundle.run_id
        self._profile_digest = bytes.fromhex(bundle.manifest.profile_digest)
        self._epoch_count = bundle.manifest.settings.training.epochs
        self._storage = storage
        self._max_age = max_age
        self._counters = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return {**self._storage.collect_metrics(), **self._counters}

    async def select_reference(self, phone_id: bytes, offer: StepOffer) -> Reference:
        """Return the reference that the phone names, or an empty one, which asks for keyframes."""
        root_digest = compute_root_digest(self._run_id, self._profile_digest, phone_id, offer.batch_id)
        if offer.reference_version > 0:
            stored = await self._storage.load_reference(
                phone_id, offer.batch_id, root_digest, offer.reference_key
            )
            name = ReferenceName(offer.reference_version, offer.reference_digest)
            reference = match_reference(stored, root_digest, name)
            if reference is None:
                self._counters["reference_mismatches_total"] += 1
            elif is_refresh_due(reference, offer.batch_id, self._max_age):
                self._counters["reference_refreshes_total"] += 1
            else:
                self._counters["reference_matches_total"] += 1
                return reference
        return Reference(digest=root_digest)

    async def append_link(self, attempt: Attempt, link: tuple[bytes, bytes]) -> None:
        """Store the reference after a saved attempt. After the last epoch, delete it."""
        offer = attempt.offer
        if offer.epoch_index + 1 == self._epoch_count:
            await self.delete_batches(attempt.phone_id, [offer.batch_id])
            return
        # The deletion for a revocation during the step would precede this write.
        if attempt.phone_id not in self._revoked_phone_ids:
            reference = extend_reference(attempt.context.reference, *link)
            await self._storage.store_reference(
                attempt.phone_id, offer.batch_id, reference, offer.reference_key
            )

    async def delete_batches(self, phone_id: bytes, batch_ids: Iterable[bytes]) -> None:
        for batch_id in batch_ids:
            await self._storage.delete_batch(phone_id, batch_id)

    async def delete_phone(self, phone_id: bytes) -> None:
        await self._storage.delete_phone(phone_id)
