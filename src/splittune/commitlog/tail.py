"""Finds the last entry of the log, which is the one with the highest epoch and index.

A partial pack has only committed entries, so its last one is the tail if the stores list no higher entry.
"""

from splittune.commitlog import quorum
from splittune.commitlog.chain import Chain, EpochStarts
from splittune.commitlog.foreign_epochs import is_foreign_epoch
from splittune.commitlog.format import (
    ENTRY_SUFFIX,
    LOG_PREFIX,
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    EncodedEntry,
    format_entry_name,
    parse_epoch,
    parse_last_entry_name,
)
from splittune.commitlog.packs import read_entry
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import ObjectLostError


async def find_tail(
    stores: StoreSet,
    view: quorum.QuorumView,
    start_after: str,
    *,
    cached: EncodedEntry | None = None,
    claim_name: str = "",
) -> EncodedEntry | None:
    """Return an entry whose chain includes all that was committed before `view` was requested.

    If `view` proves the claim `claim_name`, it also includes all that lower epochs will ever commit.
    """
    for name in reversed(view.list_names()):
        if cached and cached.name == name:
            return cached
        if not name.endswith(ENTRY_SUFFIX):
            continue
        try:
            return await read_entry(stores, name)
        except ObjectLostError:
            if not view.is_stable_and_total:
                view = await quorum.list_all(stores, start_after)
                return await find_tail(stores, view, start_after, cached=cached, claim_name=claim_name)
            if not await _is_abandoned(stores, view, name, start_after, claim_name):
                raise
    return None


async def list_packed_tails(
    stores: StoreSet, view: quorum.QuorumView | None = None, min_index: int = 0
) -> list[str]:
    """Return the name of each partial pack's last entry, from `min_index` on, in ascending order.

    All stores must answer unless `view` has a confirmed quorum, since a restarted one may have lost the pack.
    """
    listings = await stores.gather_results(
        lambda member: member.list_objects(PACK_PREFIX, f"{PACK_PREFIX}{min_index:012}"),
        stores.is_majority if view and quorum.is_confirmed_quorum(stores, view.listings) else stores.is_all,
    )
    names = (name for listing in listings.values() for name in listing.names)
    return sorted({parse_last_entry_name(name) for name in names if name.endswith(PARTIAL_SUFFIX)})


async def find_packed_tail(
    stores: StoreSet, packed_names: list[str], tail: EncodedEntry | None
) -> EncodedEntry | None:
    """Return the highest entry of `packed_names` that is not foreign, unless `tail` is higher.

    Raises `ObjectLostError` if that entry has no intact copy, since the pack's name proves its commit.
    """
    for name in reversed(packed_names):
        if tail and name <= tail.name:
            return tail if name == tail.name else None
        if not await is_foreign_epoch(stores, parse_epoch(name)):
            return await read_entry(stores, name)
    return None


async def trace_epochs(stores: StoreSet, tail: EncodedEntry, chain: Chain) -> EpochStarts:
    """Return the epochs of the chain that ends with `tail`, assuming that it extends `chain`."""
    entry = tail.entry
    starts = [(entry.first_epoch_index, entry.epoch)]
    while (parent := entry.epoch_parent) and parent.index >= chain.next_index:
        entry = (await read_entry(stores, format_entry_name(parent.epoch, parent.index))).entry
        starts.insert(0, (entry.first_epoch_index, entry.epoch))
    return [start for start in chain.epoch_starts if start[0] < starts[0][0]] + starts


async def _is_abandoned(
    stores: StoreSet, view: quorum.QuorumView, name: str, start_after: str, claim_name: str
) -> bool:
    """Whether an entry without an intact copy is on a minority only, and so was never committed."""

    def describe_copies(listings: quorum.Listings) -> dict[Member, tuple[str, bool]]:
        return {member: (listing.boot_id, name in listing.names) for member, listing in listings.items()}

    holders = [member for member, listing in view.listings.items() if name in listing.names]
    if stores.is_majority(holders):
        return False
    # A store without the claim could still receive the entry, and complete its commit.
    if claim_name and not all(claim_name in listing.names for listing in view.listings.values()):
        return False
    # The reads are not simultaneous, so they miss a copy that repair has moved between the stores.
    listings = await stores.gather_results(
        lambda member: member.list_objects(LOG_PREFIX, start_after), stores.is_all
    )
    return describe_copies(listings) == describe_copies(view.listings)
