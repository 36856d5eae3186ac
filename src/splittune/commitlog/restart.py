"""Continues a log after a loss: from its last entry, from the part that loads, or in a history that returned.

The caller must write a snapshot with each leader, since a cold start takes the newest one of any history.
"""

import contextlib
import time
from collections.abc import Callable, Collection

import msgspec

from splittune.commitlog import quorum, snapshots
from splittune.commitlog.chain import Chain, is_in_chain
from splittune.commitlog.follower import LogFollower, StateMachine
from splittune.commitlog.foreign_epochs import is_foreign_epoch, remove_foreign_tail
from splittune.commitlog.format import (
    BLOB_PREFIX,
    ENTRY_SUFFIX,
    Claim,
    EncodedEntry,
    Entry,
    LogPosition,
    create_epoch,
    find_history_epoch,
    format_claim_name,
    format_entry_name,
    format_listing_start,
    parse_epoch,
)
from splittune.commitlog.leader import LogLeader, create_successor
from splittune.commitlog.packs import read_entry
from splittune.commitlog.scrubber import find_missing_blobs
from splittune.commitlog.store_set import StoreSet
from splittune.commitlog.tail import list_packed_tails, trace_epochs
from splittune.errors import LedgerRollbackError, NotLeaderError, ObjectLostError


def _format_time_epoch() -> str:
    """Return a lower bound for an epoch that also fences the epochs of a lost part of the log.

    An old or empty store does not list the epoch of a leader that is only cut off. That leader's next entry
    would become the tail, and replace all that was committed since.
    """
    return f"{int(time.time()):010}"


async def fence_lost_epochs(stores: StoreSet, state_machine: StateMachine) -> LogLeader:
    """Load the log, and commit an entry above every earlier epoch. Raises as `LogFollower.claim` does."""
    follower = LogFollower(stores, state_machine)
    while True:
        # An aggregator may claim the log at the same time.
        with contextlib.suppress(NotLeaderError):
            return await follower.claim("", None, _format_time_epoch())


async def restart_log(
    stores: StoreSet, state_machine: StateMachine, create_record: Callable[[bool], bytes]
) -> LogLeader:
    """Fence all leaders, apply the entries up to the first gap, and continue there. All stores must answer.

    `create_record` takes whether no entry is left. Its record commits atomically with the cut.
    """
    epoch = create_epoch(max((await quorum.list_all(stores, "")).find_highest_epoch(), _format_time_epoch()))
    await quorum.commit_object(stores, format_claim_name(epoch), msgspec.msgpack.encode(Claim("", None)), "")
    follower = _PrefixFollower(stores, state_machine)
    if last := await follower.apply_prefix():
        await stores.write_object(last.name, last.content)
        loss_changes = await find_missing_blobs(stores, follower.chain.live_blobs)
        entry = msgspec.structs.replace(create_successor(last, epoch), loss_changes=loss_changes)
    else:
        follower = _PrefixFollower(stores, state_machine)
        await state_machine.restore_snapshot(snapshots.read_parts(stores, []))
        entry = Entry(0, epoch, None, None, 0, 0, 0, 0)
    first = EncodedEntry(
        msgspec.structs.replace(entry, recovery_epoch=epoch, records=[create_record(last is None)])
    )
    await quorum.commit_object(stores, first.name, first.content, format_listing_start(entry.parent))
    follower.chain.append_entry(first)
    return LogLeader(stores, follower.chain, first, None)


async def fill_gap(stores: StoreSet, chain: Chain) -> None:
    """Write again the entries that a leader's store has lost, and record which of their blobs are lost too.

    `chain` is that of the leader, which left a gap when it wrote its last entry into an older copy.
    """
    follower = LogFollower(stores)
    follower.chain = chain.copy()
    await (await follower.claim("", None, is_rolled_back=True)).close()


async def resume_history(
    stores: StoreSet, state_machine: StateMachine, watermarks: Collection[LogPosition]
) -> LogLeader | None:
    """Continue the history that has all `watermarks`, if the store has it and another one hides it.

    That happens if the intact store is merged into an old copy on which a leader was elected.
    """
    newest = max(watermarks, key=lambda position: (position.epoch, position.index))
    recovery_epoch = (
        await read_entry(stores, format_entry_name(newest.epoch, newest.index))
    ).entry.recovery_epoch
    view = await quorum.list_all(stores, "")
    names = await _add_packed_tails(stores, await remove_foreign_tail(stores, view, None, lambda _: False))
    last_names = {parse_epoch(name): name for name in names if name.endswith(ENTRY_SUFFIX)}
    for epoch in (epoch for epoch in reversed(last_names) if epoch >= newest.epoch):
        tail = await read_entry(stores, last_names[epoch])
        if tail.entry.recovery_epoch > recovery_epoch:
            return None
        epoch_starts = await trace_epochs(stores, tail, Chain())
        if all(is_in_chain(position, epoch_starts, tail.entry.index) for position in watermarks):
            break
    else:
        return None
    snapshot_epoch = find_history_epoch(await snapshots.find_newest_manifest(stores))
    hidden_epochs = {*map(parse_epoch, names), snapshot_epoch} - {"", *(epoch for _, epoch in epoch_starts)}
    if not hidden_epochs & {snapshot_epoch, max(last_names)}:
        return None
    stores = StoreSet([member.store for member in stores.members], stores.prefix, hidden_epochs)
    # The tail may be on one replica only, which a quorum need not include.
    await stores.write_object(tail.name, tail.content)
    follower = LogFollower(stores, state_machine, [tail.position])
    await follower.catch_up()
    listings = await stores.gather_results(lambda member: member.list_objects(BLOB_PREFIX), stores.is_all)
    blob_names = {name for name in follower.chain.live_blobs if name.startswith(BLOB_PREFIX)}
    # The history may still be arriving, or consist of entries that its last leader wrote again.
    if blob_names.difference(follower.lost_names, *(listing.names for listing in listings.values())):
        return None
    return await follower.claim("", None)


async def _add_packed_tails(stores: StoreSet, view: quorum.QuorumView) -> list[str]:
    """Return the names of `view`, and those of the entries that end a partial pack of the same store."""
    names = set(view.list_names())
    # The leader of an old copy may have confirmed a majority that never had the pack.
    for name in await list_packed_tails(stores):
        if name not in names and not await is_foreign_epoch(stores, parse_epoch(name)):
            names.add(name)
    return sorted(names)


class _PrefixFollower(LogFollower):
    async def apply_prefix(self) -> EncodedEntry | None:
        """Return the last applied entry, unless the log's creation is incomplete there."""
        self.may_precede_packs = True
        await self._restore_state()
        view = await quorum.list_all(self.stores, format_listing_start(self.chain.position))
        view = await remove_foreign_tail(self.stores, view, self.chain.position, self.contains_position)
        names = await _add_packed_tails(self.stores, view)
        for name in (name for name in reversed(names) if name.endswith(ENTRY_SUFFIX)):
            start = self.chain.position
            with contextlib.suppress(ObjectLostError, LedgerRollbackError):
                tail = await read_entry(self.stores, name)
                epoch_starts = await trace_epochs(self.stores, tail, self.chain)
                if start is None or is_in_chain(start, epoch_starts, tail.entry.index):
                    await self._apply_entries(tail, epoch_starts, tail.entry.index)
            if self.chain.position != start:
                break
        if not self.chain.position:
            return None
        content = self.chain.unpacked_entries[-1]
        last = EncodedEntry(msgspec.msgpack.decode(content, type=Entry), content)
        return None if last.entry.publication_index is None else last
