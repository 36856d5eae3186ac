"""The reference of a step on a shard: its selection at admission, and its next version after the commit."""

import asyncio
import contextlib
from collections.abc import Container, Sequence

from splittune.codec.interface import Dictionary, Reference
from splittune.errors import ConfigurationError
from splittune.futures import run_by_size
from splittune.ledger.client import Ledger
from splittune.monitoring import create_counters
from splittune.protocol.manifest import PhoneBundle
from splittune.protocol.messages import StepOffer
from splittune.references.chain import ReferenceName, compute_root_digest, extend_reference, match_reference
from splittune.references.names import ReferenceOwner
from splittune.references.pages import (
    build_dictionary,
    build_page_id,
    build_page_name,
    create_page,
    list_page_ids,
)
from splittune.references.refresh import is_refresh_due
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.shard.step.attempts import Attempt
from splittune.shard.store_client import StoreClient

COUNTER_NAMES = (
    "reference_matches_total",
    "reference_mismatches_total",
    "reference_refreshes_total",
    "dictionary_page_matches_total",
    "dictionary_page_mismatches_total",
)
MAX_PREFETCH_COUNT = 4
_MAX_DICTIONARY_BYTES = 64 * 2**20
"""An attempt loads no further page once it holds this much. An honest phone of a 1B model names 30 MB."""


class StepReferences:
    def __init__(
        self,
        bundle: PhoneBundle,
        buffer: ReferenceBuffer,
        max_age: int,
        revoked_phone_ids: Container[bytes],
        store: StoreClient,
    ) -> None:
        self._store = store
        self._revoked_phone_ids = revoked_phone_ids
        self._run_id = bundle.run_id
        self._profile_digest = bytes.fromhex(bundle.manifest.profile_digest)
        self._epoch_count = bundle.manifest.settings.training.epochs
        self._buffer = buffer
        self._max_age = max_age
        self._prefetches: set[asyncio.Task[Reference | None]] = set()
        self._counters = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return dict(self._counters)

    async def select_reference(self, phone_id: bytes, offer: StepOffer) -> Reference:
        """Return the reference that the phone names, or an empty one, which asks for keyframes."""
        if offer.reference_version > 0:
            reference = await self._load_reference(phone_id, offer)
            if reference is None:
                self._counters["reference_mismatches_total"] += 1
            elif is_refresh_due(reference, offer.batch_id, self._max_age):
                self._counters["reference_refreshes_total"] += 1
            else:
                self._counters["reference_matches_total"] += 1
                return reference
        return Reference(digest=self._compute_root_digest(phone_id, offer.batch_id))

    def prefetch_references(self, phone_id: bytes, offers: Sequence[StepOffer]) -> None:
        """Read them during the pass of the request that carries `offers`, which are admitted after it."""
        for offer in offers[:MAX_PREFETCH_COUNT]:
            owner = ReferenceOwner(phone_id, self._run_id, offer.batch_id)
            if offer.reference_version > 0 and not self._buffer.has_entry(owner):
                task = asyncio.create_task(self._load_reference(phone_id, offer))
                self._prefetches.add(task)
                task.add_done_callback(self._prefetches.discard)

    async def select_dictionary(self, phone_id: bytes, offer: StepOffer) -> tuple[Dictionary | None, int]:
        """For a step without a reference: return the offered pages that this shard holds, and their mask."""
        if offer.dictionary is None:
            return None, 0
        pages: dict[int, Reference] = {}
        for name in offer.dictionary.page_names:
            if sum(len(part) for page in pages.values() for part in page.links) > _MAX_DICTIONARY_BYTES:
                break
            if page := await self._load_page(phone_id, name, offer.dictionary.key):
                pages[name[0]] = page
        self._counters["dictionary_page_matches_total"] += len(pages)
        self._counters["dictionary_page_mismatches_total"] += len(offer.dictionary.page_names) - len(pages)
        root_digest = self._compute_root_digest(phone_id, offer.batch_id)
        dictionary = build_dictionary(root_digest, pages.values(), offer.dictionary.merges_pages)
        return dictionary, sum(1 << slot for slot in pages)

    async def delete_replaced_pages(self, phone_id: bytes, offer: StepOffer) -> None:
        mask = offer.dictionary.replaced_mask if offer.dictionary else 0
        page_ids = [page_id for slot, page_id in enumerate(list_page_ids(self._run_id)) if mask >> slot & 1]
        self._buffer.delete_batches(phone_id, self._run_id, page_ids)

    async def store_page(self, attempt: Attempt, parts: tuple[bytes, ...]) -> None:
        offered = attempt.offer.dictionary
        assert offered is not None
        page_id = build_page_id(self._run_id, offered.slot)
        root_digest = self._compute_root_digest(attempt.phone_id, page_id)
        page = await run_by_size(sum(map(len, parts)), create_page, root_digest, parts)
        await self._store_reference(attempt.phone_id, page_id, page, offered.key)

    async def append_link(self, attempt: Attempt, link: tuple[bytes, bytes]) -> None:
        """Store the reference after a saved attempt. After the last epoch, delete it."""
        offer = attempt.offer
        if offer.epoch_index + 1 == self._epoch_count:
            await self.delete_reference(attempt)
            return
        reference = extend_reference(attempt.context.reference, *link)
        await self._store_reference(attempt.phone_id, offer.batch_id, reference, offer.reference_key)

    async def delete_reference(self, attempt: Attempt) -> None:
        self._buffer.delete_batches(attempt.phone_id, self._run_id, [attempt.offer.batch_id])

    async def delete_batches(self, phone_id: bytes, batch_ids: Sequence[bytes]) -> None:
        """Delete all that holds rows of these batches: their references, and every page.

        The phone forgets the IDs after the reply. So if a store fails, the ledger orders the sweep to delete.
        """
        deleted_ids = [*batch_ids, *list_page_ids(self._run_id)] if batch_ids else []
        if deleted_ids and not await self._buffer.erase_batches(phone_id, self._run_id, deleted_ids):
            # A ledger that was recovered from a backup may lack the phone.
            with contextlib.suppress(ConfigurationError):
                await self._store.call_ledger(Ledger.delete_phone_references, phone_id)

    def prepare_move(self, phone_id: bytes) -> None:
        self._buffer.start_flush(phone_id)

    async def end_session(self, phone_id: bytes, *, is_finished: bool) -> None:
        if is_finished:
            self._buffer.delete_phone(phone_id, self._run_id)
        await self._buffer.release_phone(phone_id)

    async def _load_reference(self, phone_id: bytes, offer: StepOffer) -> Reference | None:
        root_digest = self._compute_root_digest(phone_id, offer.batch_id)
        name = ReferenceName(offer.reference_version, offer.reference_digest)
        return await self._buffer.load_reference(
            ReferenceOwner(phone_id, self._run_id, offer.batch_id),
            root_digest,
            offer.reference_key,
            lambda stored: match_reference(stored, root_digest, name),
        )

    async def _load_page(self, phone_id: bytes, name: bytes, key: bytes) -> Reference | None:
        page_id = build_page_id(self._run_id, name[0])
        return await self._buffer.load_reference(
            ReferenceOwner(phone_id, self._run_id, page_id),
            self._compute_root_digest(phone_id, page_id),
            key,
            lambda page: page if build_page_name(name[0], page) == name else None,
        )

    async def _store_reference(
        self, phone_id: bytes, batch_id: bytes, reference: Reference, key: bytes
    ) -> None:
        owner = ReferenceOwner(phone_id, self._run_id, batch_id)
        content = await self._buffer.encrypt_reference(owner, reference, key)
        # The deletion for a revocation during the step would precede this write.
        if phone_id not in self._revoked_phone_ids:
            self._buffer.store_content(owner, content)

    def _compute_root_digest(self, phone_id: bytes, batch_id: bytes) -> bytes:
        return compute_root_digest(self._run_id, self._profile_digest, phone_id, batch_id)
