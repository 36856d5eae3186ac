"""The pages of a phone's dictionary: their slots, names and digests (docs/reference/references.md). No I/O.

A page is stored like a reference whose links are the codec's parts, under the ID of its slot.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from splittune.codec.interface import Dictionary, Reference
from splittune.config.codec import PAGE_NAME_BYTES, PAGE_SLOT_COUNT
from splittune.references.chain import compute_chain_digest

MERGED_PAGE_COUNT = 4
"""From this many pages on, the next page replaces them."""


def build_page_id(run_id: bytes, slot: int) -> bytes:
    """No batch ID has this length."""
    return run_id + bytes([slot])


def list_page_ids(run_id: bytes) -> list[bytes]:
    return [build_page_id(run_id, slot) for slot in range(PAGE_SLOT_COUNT)]


def create_page(root_digest: bytes, parts: tuple[bytes, ...]) -> Reference:
    """`root_digest` is that of the slot's ID."""
    return Reference(parts, compute_chain_digest(root_digest, parts))


def build_page_name(slot: int, page: Reference) -> bytes:
    return bytes([slot]) + page.digest[: PAGE_NAME_BYTES - 1]


def build_dictionary(root_digest: bytes, pages: Iterable[Reference], merges_pages: bool) -> Dictionary:
    """`root_digest` is that of the batch."""
    pages = list(pages)
    digest = compute_chain_digest(root_digest, [bytes([merges_pages]), *(page.digest for page in pages)])
    return Dictionary(tuple(page.links for page in pages), digest, merges_pages)


@dataclass(frozen=True)
class PagePlan:
    """What one attempt offers."""

    pages: Mapping[int, Reference]
    """By slot, the oldest first."""
    slot: int
    """For the attempt's own page."""
    merges_pages: bool


class PageTable:
    """The phone's record of its slots. The phone alone assigns them, and the shard obeys."""

    def __init__(self, pages: Mapping[int, Reference] | None = None) -> None:
        self.pages = dict(sorted((pages or {}).items(), key=lambda item: -sum(map(len, item[1].links))))
        self._reservations: dict[object, tuple[int, bool]] = {}
        """The slot and `merges_pages` of each open plan, by batch."""

    def plan_page(self, batch_key: object) -> PagePlan | None:
        """Reserve a slot until `release_slot`. The lowest overwrites any page that the shard has kept."""
        self.release_slot(batch_key)
        reservations = self._reservations.values()
        free_slots = set(range(PAGE_SLOT_COUNT)).difference(self.pages, (slot for slot, _ in reservations))
        merges_pages = len(self.pages) >= MERGED_PAGE_COUNT and not any(merges for _, merges in reservations)
        # The last slot is kept for a page that frees others.
        if len(free_slots) < 2 - merges_pages:
            return None
        self._reservations[batch_key] = (min(free_slots), merges_pages)
        return PagePlan(dict(self.pages), min(free_slots), merges_pages)

    def release_slot(self, batch_key: object) -> None:
        self._reservations.pop(batch_key, None)

    def drop_pages(self, pages: Mapping[int, Reference]) -> list[int]:
        """Return the slots that still held these pages."""
        slots = [slot for slot, page in pages.items() if self.pages.get(slot) is page]
        for slot in slots:
            del self.pages[slot]
        return slots

    def add_page(self, plan: PagePlan, page: Reference) -> list[int]:
        """Return the slots of the pages that `page` replaces."""
        if not plan.merges_pages:
            self.pages[plan.slot] = page
            return []
        slots = self.drop_pages(plan.pages)
        self.pages = {plan.slot: page} | self.pages
        return slots
