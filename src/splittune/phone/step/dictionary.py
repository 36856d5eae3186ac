"""A session's pages of the dictionary, in memory and in the phone's reference cache."""

from collections.abc import Mapping

from splittune.codec.interface import Dictionary, Reference
from splittune.config.codec import PAGE_SLOT_COUNT
from splittune.phone.context import SessionContext
from splittune.protocol.messages import DictionaryOffer
from splittune.references.chain import compute_root_digest
from splittune.references.pages import (
    PagePlan,
    PageTable,
    build_dictionary,
    build_page_id,
    build_page_name,
    create_page,
)


class SessionDictionary:
    def __init__(self, context: SessionContext) -> None:
        self._context = context
        self._table: PageTable | None = None
        """From the first offer on."""
        self._replaced_mask = 0

    def build_empty_reference(self, batch_id: bytes) -> Reference:
        bundle, enrolment = self._context.runtime.bundle, self._context.run.progress.enrolment
        assert enrolment is not None
        profile_digest = bytes.fromhex(bundle.manifest.profile_digest)
        return Reference(
            digest=compute_root_digest(bundle.run_id, profile_digest, enrolment.phone_id, batch_id)
        )

    def plan_page(self, batch_id: bytes) -> PagePlan | None:
        """A phone with a single batch has no use for a dictionary."""
        has_use = self._context.runtime.settings.codec.uses_dictionary and len(self._context.run.batches) > 1
        return self._load_table().plan_page(batch_id) if has_use else None

    def release_slot(self, batch_id: bytes) -> None:
        if self._table is not None:
            self._table.release_slot(batch_id)

    def release_all_slots(self) -> None:
        """Call while no step is offered or in flight."""
        if self._table is not None:
            self._table = PageTable(self._table.pages)

    def build_offer(self, plan: PagePlan) -> DictionaryOffer:
        names = tuple(build_page_name(slot, page) for slot, page in plan.pages.items())
        replaced_mask, self._replaced_mask = self._replaced_mask, 0
        key = self._context.run.record.dictionary_key
        return DictionaryOffer(key, names, plan.slot, plan.merges_pages, replaced_mask)

    def accept_pages(self, batch_id: bytes, plan: PagePlan, page_mask: int) -> Dictionary:
        """Return the dictionary of the granted pages, and delete the others."""
        missing = {slot: page for slot, page in plan.pages.items() if not page_mask >> slot & 1}
        self._delete_files(self._load_table().drop_pages(missing))
        pages = (page for slot, page in plan.pages.items() if slot not in missing)
        return build_dictionary(self.build_empty_reference(batch_id).digest, pages, plan.merges_pages)

    def store_page(self, plan: PagePlan, parts: tuple[bytes, ...]) -> None:
        page_id = build_page_id(self._context.run.run_id, plan.slot)
        page = create_page(self.build_empty_reference(page_id).digest, parts)
        self._context.references.store_reference(page_id, self._context.run.record.dictionary_key, page)
        self._delete_files(self._load_table().add_page(plan, page))

    def _delete_files(self, slots: list[int]) -> None:
        for slot in slots:
            self._replaced_mask |= 1 << slot
            self._context.references.delete_reference(build_page_id(self._context.run.run_id, slot))

    def _load_table(self) -> PageTable:
        if self._table is None:
            self._table = PageTable(self._read_pages())
            # An earlier session may have ended before it told the shard.
            unused_slots = (
                set(range(PAGE_SLOT_COUNT)).difference(self._table.pages) if self._table.pages else ()
            )
            self._replaced_mask = sum(1 << slot for slot in unused_slots)
        return self._table

    def _read_pages(self) -> Mapping[int, Reference]:
        run, pages = self._context.run, {}
        for slot in range(PAGE_SLOT_COUNT):
            page_id = build_page_id(run.run_id, slot)
            empty = self.build_empty_reference(page_id)
            pages[slot] = self._context.references.load_reference(page_id, run.record.dictionary_key, empty)
        return {slot: page for slot, page in pages.items() if page.links}
