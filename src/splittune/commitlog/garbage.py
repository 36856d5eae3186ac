"""Packs old entries, and deletes the entries, blobs and snapshots that no committed state will need."""

import asyncio
import collections
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING

import msgspec

from splittune.commitlog import packs, snapshots
from splittune.commitlog.chain import find_epoch
from splittune.commitlog.format import (
    BLOB_PREFIX,
    ENTRY_SUFFIX,
    LOG_PREFIX,
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    PIN_MARKER,
    SNAPSHOT_PREFIX,
    UPLOAD_MARKER,
    find_history_epoch,
    format_claim_name,
    format_pack_name,
    parse_blob_index,
    parse_index,
    parse_last_entry_name,
    parse_pack_indices,
    parse_position,
)
from splittune.commitlog.store_set import Member
from splittune.errors import StoreUnavailableError

if TYPE_CHECKING:
    from splittune.commitlog.leader import LogLeader

PACKING_INTERVAL_SECONDS = 0.5
MIN_MINORITY_WAIT_SECONDS = 0.5
"""A periodic pass waits for the last stores as long as for the majority, or at least this long."""
WARNING_INTERVAL_SECONDS = 600.0
MAX_FAILED_SNAPSHOT_COUNT = 64
GARBAGE_PASS_COUNT = 3
"""So many passes without a new entry leave no garbage."""
IDLE_NAMES_PER_INTERVAL = 2000

logger = logging.getLogger(__name__)

Inventory = dict[Member, set[str]]


class GarbageCollector:
    def __init__(self, leader: "LogLeader") -> None:
        self.failed_deletion_count = 0
        """Of objects, each once for every attempt."""
        self.failed_snapshot_stems = collections.deque[str](maxlen=MAX_FAILED_SNAPSHOT_COUNT)
        self._warning_time = -math.inf
        self._leader = leader
        self._stores = leader.stores
        self._chain = leader.chain
        self._previous_unreferenced_blobs: set[str] = set()
        self._previous_index = 0
        self._previous_packed_count = 0
        self._previous_partial_packs: set[str] = set()
        self._pin_names: set[str] = set()

    async def pack_periodically(self) -> None:
        chain, packed_count = self._chain, self._chain.packed_count
        while True:
            await asyncio.sleep(PACKING_INTERVAL_SECONDS)
            with contextlib.suppress(StoreUnavailableError):
                while contents := packs.select_full_pack(
                    chain.unpacked_entries[packed_count - chain.packed_count :]
                ):
                    indices = range(packed_count, packed_count + len(contents))
                    name = format_pack_name(indices, find_epoch(chain.epoch_starts, indices[-1]))
                    await self._stores.write_object(name, msgspec.msgpack.encode(contents))
                    packed_count = indices.stop
                    self._leader.submit_changes(blob_changes={name: True}, packed_count=packed_count)

    async def collect_periodically(self, interval_seconds: float) -> None:
        """An idle bucket's rate of listed pages does not grow with its live objects."""
        index = idle_count = 0
        while True:
            await asyncio.sleep(interval_seconds)
            index, idle_count = self._chain.next_index, (idle_count + 1) * (index == self._chain.next_index)
            period = 1 + len(self._chain.live_blobs) // IDLE_NAMES_PER_INTERVAL
            if not self._stores.is_billed or idle_count < GARBAGE_PASS_COUNT or not idle_count % period:
                await self.collect_garbage(immediately=False)

    async def collect_garbage(self, *, immediately: bool) -> bool:
        is_complete = not self._leader.is_collection_restricted and await self._collect_blobs(immediately)
        is_complete &= await self._collect_entries(immediately)
        is_complete &= await self._collect_partial_packs(immediately)
        inventory = await self._list_inventory(SNAPSHOT_PREFIX, immediately)
        names = _merge_names(inventory)
        failed_names = {name for name in names if name.rpartition(".")[0] in self.failed_snapshot_stems}
        obsolete_names = snapshots.select_obsolete_names(names - failed_names) | failed_names
        pinned_index = self._find_pinned_index()
        obsolete_names = {name for name in obsolete_names if parse_index(name) > pinned_index}
        return await self._delete_garbage(inventory, obsolete_names, immediately) and is_complete

    def _find_pinned_index(self) -> int:
        return max((parse_blob_index(name) for name in self._pin_names if PIN_MARKER in name), default=-1)

    async def _collect_blobs(self, immediately: bool) -> bool:
        leader = self._leader
        expected_names = {name for name in self._chain.live_blobs if name.startswith(BLOB_PREFIX)}
        inventory = await self._list_inventory(BLOB_PREFIX, immediately)
        self._stores.suspect_names += sorted(expected_names - _merge_names(inventory))
        if immediately:
            await leader.commit()
        pin_names = {name for name in _merge_names(inventory) if PIN_MARKER in name or UPLOAD_MARKER in name}
        expired_pin_names = pin_names if immediately else pin_names & self._pin_names
        self._pin_names = set() if immediately else pin_names
        unreferenced = _merge_names(inventory) - self._chain.live_blobs - pin_names
        if any(parse_blob_index(name) >= leader.blob_floor_index for name in unreferenced):
            upload_indices = [
                parse_blob_index(name) for name in pin_names - expired_pin_names if UPLOAD_MARKER in name
            ]
            floor_index = self._chain.next_index if immediately else self._previous_index
            await leader.raise_blob_floor(min([floor_index, *upload_indices]))
        # No leader adds a blob below the committed floor, so even a deposed one may delete these.
        unreferenced -= self._chain.live_blobs
        deletable = {name for name in unreferenced if parse_blob_index(name) < leader.blob_floor_index}
        if not immediately:
            deletable &= self._previous_unreferenced_blobs
        pinned_index = self._find_pinned_index()
        deletable = {name for name in deletable if parse_blob_index(name) > pinned_index} | expired_pin_names
        self._previous_unreferenced_blobs, self._previous_index = unreferenced, leader.position.index
        return await self._delete_garbage(inventory, deletable, immediately) and self._stores.is_all(
            inventory
        )

    async def _collect_entries(self, immediately: bool) -> bool:
        """Followers have one interval to read an entry, which is cheaper than its pack."""
        packed_count = self._chain.packed_count if immediately else self._previous_packed_count
        self._previous_packed_count = self._chain.packed_count
        unpacked_indices = range(self._chain.packed_count, self._chain.next_index)
        expected_names = set(map(self._chain.get_entry_name, unpacked_indices[-packs.MAX_PACK_ENTRY_COUNT :]))
        inventory = await self._list_inventory(LOG_PREFIX, immediately)
        self._stores.suspect_names += sorted(expected_names - _merge_names(inventory))
        if not packed_count:
            return True
        # The last packed entry may be the last entry's parent, which each commit lists.
        end_name = self._chain.get_entry_name(packed_count - 1)
        names = {name for name in _merge_names(inventory) if name < end_name and name.endswith(ENTRY_SUFFIX)}
        # No pack has the entries before a snapshot that precedes packs, if the log was loaded from that.
        ranges = (parse_pack_indices(name) for name in self._chain.live_blobs if name.startswith(PACK_PREFIX))
        first_index = min((indices.start for indices in ranges), default=math.inf)
        return await self._delete_garbage(
            inventory, {name for name in names if parse_index(name) >= first_index}, immediately
        )

    async def _collect_partial_packs(self, immediately: bool) -> bool:
        """A reader has one interval to read the one that it has listed.

        The newest one may be a successor's or foreign, so the newest one of this chain is retained too.
        """
        expected_names = {name for name in self._chain.live_blobs if name.startswith(PACK_PREFIX)}
        inventory = await self._list_inventory(PACK_PREFIX, immediately)
        self._stores.suspect_names += sorted(expected_names - _merge_names(inventory))
        names = {name for name in _merge_names(inventory) if name.endswith(PARTIAL_SUFFIX)}
        own_names = {
            name
            for name in names
            if self._chain.contains_position(parse_position(parse_last_entry_name(name)))
        }
        obsolete = names - {max(group, key=parse_last_entry_name, default="") for group in (names, own_names)}
        deletable = obsolete if immediately else obsolete & self._previous_partial_packs
        self._previous_partial_packs = obsolete
        return await self._delete_garbage(inventory, deletable, immediately)

    async def _delete_garbage(self, inventory: Inventory, garbage_names: set[str], immediately: bool) -> bool:
        """Return whether each store of `inventory` has deleted its part of `garbage_names`."""
        if self._leader.is_collection_restricted:
            epoch = self._leader.position.epoch
            garbage_names = {name for name in garbage_names if find_history_epoch(name) == epoch}
        # A request may reach a replacement of the store, in which these objects are live.
        required_names = {self._leader.previous_name}
        if len(self._stores.members) > 1:
            # A replica with a full disk lacks the entries.
            required_names.add(format_claim_name(self._leader.position.epoch))

        remaining = {member: names & garbage_names for member, names in inventory.items()}
        errors: dict[Member, StoreUnavailableError] = {}

        async def delete_from_member(member: Member) -> None:
            try:
                if names := remaining[member]:
                    for required_name in sorted(required_names):
                        await member.delete_objects(names, required_name)
                del remaining[member]
            except StoreUnavailableError as error:
                errors[member] = error

        await self._run_on_members(delete_from_member, inventory, immediately)
        for member, names in remaining.items():
            self._record_failed_deletion(
                len(names), errors.get(member) or "a store is slower than the others"
            )
        return not remaining

    async def _list_inventory(self, prefix: str, immediately: bool) -> Inventory:
        """Return the names on each store that answers. The others keep their garbage until a later pass."""
        inventory: Inventory = {}

        async def list_member(member: Member) -> None:
            with contextlib.suppress(StoreUnavailableError):
                inventory[member] = set((await member.list_objects(prefix)).names)

        await self._run_on_members(list_member, self._stores.members, immediately)
        return inventory

    async def _run_on_members(
        self, operation: Callable[[Member], Awaitable[None]], members: Iterable[Member], awaits_all: bool
    ) -> None:
        """Unless `awaits_all`, cancel it on a slow minority, which must not delay the others' deletions."""
        get_time = asyncio.get_running_loop().time
        start_time, tasks = get_time(), [asyncio.ensure_future(operation(member)) for member in members]
        try:
            pending = set(tasks)
            while pending and (awaits_all or len(tasks) - len(pending) < self._stores.majority_count):
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if pending:
                await asyncio.wait(pending, timeout=max(get_time() - start_time, MIN_MINORITY_WAIT_SECONDS))
            for task in tasks:
                if task.done():
                    task.result()
        finally:
            for task in tasks:
                task.cancel()

    def _record_failed_deletion(self, object_count: int, cause: object) -> None:
        self.failed_deletion_count += object_count
        if (now := asyncio.get_running_loop().time()) > self._warning_time + WARNING_INTERVAL_SECONDS:
            self._warning_time = now
            logger.warning(
                "the store keeps %d obsolete objects, such as gradient sums: %s", object_count, cause
            )


def _merge_names(inventory: Inventory) -> set[str]:
    return set().union(*inventory.values())
