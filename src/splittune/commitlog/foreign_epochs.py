"""Recognizes the epochs that were claimed in another copy of the store.

A PUT has no condition, so a process whose store is replaced writes into the replacement before it can notice.
It never writes its claim there, which distinguishes its objects from the store's own. Nor does it write both
a partial pack and the marker or blobs that precede it, which identify an epoch whose claim was deleted.
"""

import contextlib
import itertools
from collections.abc import Callable

from splittune.commitlog import quorum
from splittune.commitlog.format import (
    BLOB_PREFIX,
    ENTRY_SUFFIX,
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    Entry,
    LogPosition,
    decode_object,
    format_claim_name,
    format_entry_name,
    format_marker_name,
    parse_blob_index,
    parse_epoch,
    parse_pack_indices,
    parse_position,
)
from splittune.commitlog.packs import read_entry, read_pack
from splittune.commitlog.store_set import StoreSet
from splittune.errors import LedgerRollbackError, ObjectLostError, StoreUnavailableError

MAX_FOREIGN_ENTRY_COUNT = 2
"""The leader's entry in flight, and a claimant's copy of its parent. With more, only the claim was lost."""

ContainsPosition = Callable[[LogPosition], bool]


async def is_foreign_epoch(
    stores: StoreSet, epoch: str, contains_position: ContainsPosition | None = None
) -> bool | None:
    """Return whether `epoch` belongs to another history than the store's, or None if that has no entry.

    `contains_position` describes a chain that ends in `epoch`. A prefix of it is the same history.
    """
    with contextlib.suppress(StoreUnavailableError):
        await stores.read_object(format_claim_name(epoch))
        return False
    for list_stores in (quorum.list_quorum, quorum.list_all):
        names = (await list_stores(stores, "")).list_names()
        if format_claim_name(epoch) in names:
            return False
        own_names = await _select_own_entries(stores, names)
        if not own_names:
            return None
        if epoch in map(parse_epoch, own_names):
            return False
        if contains_position and contains_position(parse_position(own_names[-1])):
            return False
    return not await _has_own_partial_pack(stores, epoch, own_names[-1])


async def require_own_epoch(
    stores: StoreSet, epoch: str, contains_position: ContainsPosition | None = None
) -> None:
    is_foreign = await is_foreign_epoch(stores, epoch, contains_position)
    if is_foreign is None:
        # It may be between two mounts, so that the caller's next request would reach the replacement.
        raise StoreUnavailableError(f"the store has no entry under {stores.prefix!r}")
    if is_foreign:
        raise LedgerRollbackError(
            f"the store was replaced by one with another history, which has no claim of epoch {epoch}"
        )


async def remove_foreign_tail(
    stores: StoreSet,
    view: quorum.QuorumView,
    position: LogPosition | None,
    contains_position: ContainsPosition,
) -> quorum.QuorumView:
    """Return `view` without the foreign epochs at its end. The caller's chain ends at `position`."""
    names = view.list_names()
    for epoch in sorted({parse_epoch(name) for name in names if name.endswith(ENTRY_SUFFIX)}, reverse=True):
        is_applied = position is not None and position.epoch == epoch
        if format_claim_name(epoch) in names or not await is_foreign_epoch(
            stores, epoch, contains_position if is_applied else None
        ):
            break
        view = view.remove_epoch(epoch)
    return view


async def _select_own_entries(stores: StoreSet, names: list[str]) -> list[str]:
    own_names: list[str] = []
    for epoch, group in itertools.groupby(names, parse_epoch):
        epoch_names = list(group)
        if (
            epoch_names[0] == format_claim_name(epoch)
            or len(epoch_names) > MAX_FOREIGN_ENTRY_COUNT
            or not own_names
            or await _may_follow_entry(stores, epoch_names[0], own_names[-1])
        ):
            own_names += [name for name in epoch_names if name.endswith(ENTRY_SUFFIX)]
    return own_names


async def _may_follow_entry(stores: StoreSet, name: str, parent_name: str) -> bool:
    """An epoch that begins after the store's last entry replaces nothing, wherever it was claimed."""
    try:
        parent = decode_object(name, await stores.read_object(name), Entry).epoch_parent
    except ObjectLostError:
        return True
    return parent is not None and format_entry_name(parent.epoch, parent.index) == parent_name


async def _has_own_partial_pack(stores: StoreSet, epoch: str, last_name: str) -> bool:
    """Whether a partial pack of `epoch` continues the store's entry `last_name`, or was written to it.

    A partial pack has only committed entries, and a blob or a full pack is stored before the entry that adds
    it. Those that precede the fork from `last_name` are in both histories, so they prove nothing.
    """
    pack_names = await _list_all_names(stores, PACK_PREFIX)
    for name in sorted((name for name in pack_names if name.endswith(epoch + PARTIAL_SUFFIX)), reverse=True):
        with contextlib.suppress(ObjectLostError):
            await stores.read_object(format_marker_name(epoch))
            return True
        with contextlib.suppress(ObjectLostError):
            entries = [encoded.entry for encoded in await read_pack(stores, name)]
            last = (await read_entry(stores, last_name)).entry
            fork_index = await _find_fork_index(stores, entries[-1], last)
            if fork_index > last.index:
                return True
            added_names = _select_added_names(entries, fork_index)
            return bool(added_names) and added_names <= pack_names | await _list_all_names(
                stores, BLOB_PREFIX
            )
    return False


async def _find_fork_index(stores: StoreSet, first: Entry, second: Entry) -> int:
    """Return the number of entries that the chains of `first` and `second` have in common."""
    while first.epoch != second.epoch:
        first, second = sorted((first, second), key=lambda entry: entry.epoch)
        if not (parent := second.epoch_parent):
            return 0
        second = (await read_entry(stores, format_entry_name(parent.epoch, parent.index))).entry
    return min(first.index, second.index) + 1


def _select_added_names(entries: list[Entry], first_index: int) -> set[str]:
    """Return the live blobs and packs that `entries` add, if their index is at least `first_index`."""
    changes = {name: is_live for entry in entries for name, is_live in entry.blob_changes.items()}
    return {
        name
        for name, is_live in changes.items()
        if is_live
        and (parse_blob_index(name) if name.startswith(BLOB_PREFIX) else parse_pack_indices(name)[-1])
        >= first_index
    }


async def _list_all_names(stores: StoreSet, prefix: str) -> set[str]:
    listings = await stores.gather_results(lambda member: member.list_objects(prefix), stores.is_all)
    return {name for listing in listings.values() for name in listing.names}
