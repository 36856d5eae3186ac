"""Reads the committed prefix of the log, and takes the log over."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterable
from typing import Protocol

import msgspec

from splittune.commitlog import quorum, snapshots
from splittune.commitlog.chain import (
    Chain,
    ChainReader,
    EpochStarts,
    create_rollback_error,
    is_in_chain,
    read_entries,
    require_parent,
)
from splittune.commitlog.claiming import claim_epoch
from splittune.commitlog.foreign_epochs import remove_foreign_tail, require_own_epoch
from splittune.commitlog.format import (
    ENTRY_SUFFIX,
    Claim,
    EncodedEntry,
    Entry,
    LogPosition,
    decode_object,
    format_claim_name,
    format_entry_name,
    format_listing_start,
    parse_epoch,
    parse_index,
)
from splittune.commitlog.leader import COLLECTION_INTERVAL_SECONDS, LogLeader, create_successor
from splittune.commitlog.scrubber import check_after_rollback, check_unapplied_entries, find_missing_blobs
from splittune.commitlog.store_set import StoreSet
from splittune.commitlog.tail import find_packed_tail, find_tail, list_packed_tails, trace_epochs
from splittune.errors import LogNotFoundError, NotLeaderError, ObjectLostError, StoreUnavailableError
from splittune.futures import suppress_exception_log

UNDECIDED_RETRY_DELAYS_SECONDS = (0.01, 0.05, 0.2)

logger = logging.getLogger(__name__)


class StateMachine(Protocol):
    """Gets only committed records. It must not read blobs, since those of old records are deleted."""

    def apply_record(self, record: bytes) -> None: ...

    async def restore_snapshot(self, parts: AsyncIterator[bytes]) -> None:
        """Replace the whole state. It is called again if `parts` raises. No parts mean the empty state."""


class LogTip(msgspec.Struct, frozen=True):
    """Changes whenever an entry is committed or an epoch is claimed."""

    epoch: str
    address: str
    """What the claimant of `epoch` passed to `claim`."""
    index: int
    """The index of the last entry, which may be uncommitted."""
    has_entry: bool = True
    """Whether the claimant has written its first entry."""


class LogFollower(ChainReader):
    """Applies committed records to `state_machine`. Its methods must not run concurrently.

    `watermarks` are positions that are known to be committed. A log that lacks one is refused.
    """

    def __init__(
        self,
        stores: StoreSet,
        state_machine: StateMachine | None = None,
        watermarks: Iterable[LogPosition] = (),
    ) -> None:
        super().__init__(stores, Chain())
        self.tip = LogTip("", "", -1)
        """As of the last `catch_up`. It never moves back, though quorums differ in uncommitted objects."""
        self._state_machine = state_machine
        self._watermarks = list(watermarks)
        self._is_state_dirty = False
        self._has_loaded = False
        self._has_claimed = False
        self.may_precede_packs = False
        """Whether it starts from a snapshot that precedes packs, which a copy of the log then needs too."""
        self._tail: EncodedEntry | None = None
        self._highest_packed_epoch = ""
        """Of the listed partial packs. A claim must exceed it, even if `log/` has no object of it."""
        self._claim: tuple[str, Claim] | None = None

    def add_watermark(self, position: LogPosition) -> None:
        """Make the next `catch_up` or `claim` reach `position`, or raise `LedgerRollbackError`."""
        self._watermarks.append(position)

    async def catch_up(self) -> bool:
        """Apply the committed entries, without writing to the store.

        Return whether they include all that was committed before the call. They may not while the
        reachable stores disagree about the last entry. A later entry or the stores' repair decides it.
        """
        tail_index = await self._load_log()
        for delay_seconds in UNDECIDED_RETRY_DELAYS_SECONDS:
            if self.chain.next_index > tail_index:
                break
            await asyncio.sleep(delay_seconds)
            tail_index = min(tail_index, await self._follow_log())
        if self.chain.next_index <= tail_index and self.stores.may_await_all:
            # A store with a failed disk lists from memory, so it may be in every first quorum.
            with contextlib.suppress(StoreUnavailableError):
                tail_index = min(tail_index, await self._follow_log(awaits_all=True))
        if not self.chain.position:
            raise StoreUnavailableError("the entry that completes the log's creation has not committed yet")
        return self.chain.next_index > tail_index

    def apply_committed_entries(self, contents: Iterable[bytes]) -> None:
        """Apply those of a leader's `list_recent_entries` that extend the chain, without any request.

        The entries of an epoch above that of `tip` are left to `catch_up`, which also reads its claim.
        """
        assert self._has_loaded and not self._has_claimed
        for content in contents:
            encoded = EncodedEntry(decode_object("from the leader", content, Entry), content)
            entry, tip = encoded.entry, self.tip
            if entry.parent == self.chain.position and entry.epoch <= tip.epoch:
                self._apply_entry(encoded)
                has_entry = tip.has_entry or entry.epoch == tip.epoch
                self.tip = LogTip(tip.epoch, tip.address, max(tip.index, entry.index), has_entry)

    async def is_behind_snapshot(self) -> bool:
        """Return whether a new follower would skip entries that this one has yet to read."""
        name = await snapshots.find_newest_manifest(self.stores)
        return bool(name) and parse_index(name) >= self.chain.next_index

    async def claim(
        self,
        address: str = "",
        collection_interval_seconds: float | None = COLLECTION_INTERVAL_SECONDS,
        recovery_floor: str = "",
        failed_epoch: str | None = None,
        *,
        is_rolled_back: bool = False,
    ) -> LogLeader:
        """Fence all earlier leaders, apply their entries, and hand the state machine to a new leader.

        It is safe at any time. After a `StoreUnavailableError`, the follower remains usable. With
        `recovery_floor`, which the store need not list, the new epoch is above that and is a recovery.
        With `failed_epoch`, it raises `NotLeaderError` instead of fencing a later claim that it sees.
        With `is_rolled_back`, it looks for lost entries and blobs even if the tail's parent is stored.
        """
        # A first load proves that the store has no gap.
        may_hide_gap = self._has_loaded
        await self._load_log()
        if failed_epoch is not None and self.tip.epoch > failed_epoch:
            raise NotLeaderError(f"the epoch {self.tip.epoch} has already replaced {failed_epoch}")
        # A scrubber writes lost entries again, but not their blobs. The search precedes the claim, since an
        # aggregator soon replaces a claimant that commits no entry.
        loss_changes = await find_missing_blobs(self.stores, self.chain.live_blobs) if recovery_floor else {}
        watermarks = list(self._watermarks)
        highest_epoch = max(self.tip.epoch, recovery_floor)
        epoch, view, listed_tail = await claim_epoch(self.stores, address, highest_epoch, self.chain)
        packed_tail = await self._find_packed_tail(view, listed_tail)
        if self._highest_packed_epoch > epoch:
            raise NotLeaderError(f"the epoch {self._highest_packed_epoch} is above this process's {epoch}")
        tail, epoch_starts = await self._trace_chain(packed_tail or listed_tail, watermarks)
        check = suppress_exception_log(
            asyncio.create_task(
                check_unapplied_entries(self.stores, self.chain, tail, epoch_starts)
                if recovery_floor
                else check_after_rollback(self.stores, self.chain, tail, epoch, is_rolled_back, may_hide_gap)
            )
        )
        try:
            # The tail may be on one replica or in a partial pack only, and the new entry commits it.
            if len(self.stores.members) > 1 or tail is not listed_tail:
                await self.stores.write_object(tail.name, tail.content)
            first = EncodedEntry(
                msgspec.structs.replace(
                    create_successor(tail, epoch),
                    loss_changes=loss_changes | await check,
                    recovery_epoch=epoch if recovery_floor else tail.entry.recovery_epoch,
                )
            )
        finally:
            check.cancel()
        view = await quorum.commit_object(
            self.stores, first.name, first.content, format_listing_start(tail.position)
        )
        if format_claim_name(epoch) not in view.list_names():
            await require_own_epoch(self.stores, epoch)
        await self._apply_entries(tail, epoch_starts, tail.entry.index)
        self.chain.append_entry(first)
        for name in sorted(self.lost_names & first.entry.loss_changes.keys()):
            logger.error("%s", self.stores.create_loss_error(name))
        self._has_claimed = True
        return LogLeader(self.stores, self.chain, first, collection_interval_seconds)

    async def _load_log(self) -> int:
        """Do `_follow_log`. A snapshot that precedes packs is used only if an entry before it is lost."""
        try:
            return await self._follow_log()
        except ObjectLostError:
            if self._has_loaded or self.may_precede_packs or not await self.is_behind_snapshot():
                raise
        self.may_precede_packs = self._is_state_dirty = True
        self.chain = Chain()
        return await self._follow_log()

    async def _follow_log(self, *, awaits_all: bool = False) -> int:
        """Apply what one listing proves to be committed, and return the index of the tail."""
        assert not self._has_claimed, "the state machine belongs to the leader; create a new LogFollower"
        if not self.chain.position:
            await self._restore_state()
        # A watermark that arrives after the listing has begun may be missing from it.
        watermarks, start_after = list(self._watermarks), format_listing_start(self.chain.position)
        view = await (quorum.list_all if awaits_all else quorum.list_quorum)(self.stores, start_after)
        epoch = max(self.tip.epoch, view.find_highest_epoch())
        # While the store has the last applied entry and no later epoch, only `claim` spends a request on it.
        names = view.list_names()
        if start_after + ENTRY_SUFFIX not in names or parse_epoch(names[-1]) != parse_epoch(start_after):
            view = await remove_foreign_tail(self.stores, view, self.chain.position, self.contains_position)
        tail = await find_tail(self.stores, view, start_after, cached=self._tail)
        # Polls save the request for the partial packs, unless a committed entry is missing.
        required_names = (
            format_entry_name(position.epoch, position.index)
            for position in filter(None, [self.chain.position, *watermarks])
        )
        is_tail_current = self._has_loaded and tail and all(name <= tail.name for name in required_names)
        packed_tail = None if is_tail_current else await self._find_packed_tail(view, tail)
        tail, epoch_starts = await self._trace_chain(packed_tail or tail, watermarks)
        self._tail, entry = tail, tail.entry

        epoch = max(epoch, self._highest_packed_epoch)
        claim = await self._read_claim(epoch)
        has_entry = entry.epoch == epoch or (self.tip.epoch == epoch and self.tip.has_entry)
        self.tip = LogTip(epoch, claim.address, max(self.tip.index, entry.index), has_entry)

        indices = [position.index for position in watermarks]
        if claim.committed_position and is_in_chain(claim.committed_position, epoch_starts, entry.index):
            indices.append(claim.committed_position.index)
        if packed_tail or quorum.is_committed(self.stores, view, tail.name):
            indices.append(entry.index)
        committed_index = max([_infer_committed_index(epoch_starts, entry.index), *indices])
        if entry.publication_index is not None and committed_index >= entry.publication_index:
            await self._apply_entries(tail, epoch_starts, committed_index)
            del self._watermarks[: len(watermarks)]
            self._has_loaded = True
        return entry.index

    async def _find_packed_tail(
        self, view: quorum.QuorumView, listed_tail: EncodedEntry | None
    ) -> EncodedEntry | None:
        names = await list_packed_tails(self.stores, view, max(self.chain.next_index - 1, 0))
        self._highest_packed_epoch = max([self._highest_packed_epoch, *map(parse_epoch, names)])
        return await find_packed_tail(self.stores, names, listed_tail)

    async def _restore_state(self) -> None:
        async def restore_parts(part_names: list[str]) -> None:
            if self._state_machine:
                self._is_state_dirty = True
                async with contextlib.aclosing(snapshots.read_parts(self.stores, part_names)) as parts:
                    await self._state_machine.restore_snapshot(parts)
                self._is_state_dirty = False

        async def restore_snapshot(manifest: snapshots.Manifest) -> Chain:
            await restore_parts(manifest.part_names)
            if not (chain := manifest.chain).unpacked_entries:
                with contextlib.suppress(ObjectLostError):
                    name = chain.get_entry_name(chain.next_index - 1)
                    chain.unpacked_entries.append(await self.stores.read_object(name))
            return chain

        chain = await snapshots.use_newest_snapshot(
            self.stores, restore_snapshot, may_precede_packs=self.may_precede_packs
        )
        self.chain = chain or Chain()
        if self._is_state_dirty:
            await restore_parts([])

    async def _trace_chain(
        self, tail: EncodedEntry | None, watermarks: list[LogPosition]
    ) -> tuple[EncodedEntry, EpochStarts]:
        """Check that `tail` ends a published log that has the applied entries and `watermarks`."""
        required = [self.chain.position, *watermarks] if self.chain.position else watermarks
        if not tail or tail.entry.publication_index is None:
            raise create_rollback_error(required[0]) if required else _create_not_found_error(self.stores)
        epoch_starts = await trace_epochs(self.stores, tail, self.chain)
        for position in required:
            if not is_in_chain(position, epoch_starts, tail.entry.index):
                raise create_rollback_error(position)
        return tail, epoch_starts

    async def _apply_entries(self, tail: EncodedEntry, epoch_starts: EpochStarts, last_index: int) -> None:
        indices = range(self.chain.next_index, min(last_index + 1, tail.entry.index))
        async with contextlib.aclosing(read_entries(self.stores, epoch_starts, indices)) as entries:
            async for encoded in entries:
                self._apply_entry(encoded)
        if self.chain.next_index == last_index == tail.entry.index:
            self._apply_entry(tail)

    def _apply_entry(self, encoded: EncodedEntry) -> None:
        require_parent(encoded, self.chain.position)
        if self._state_machine:
            for record in encoded.entry.records:
                self._state_machine.apply_record(record)
        self.chain.append_entry(encoded)

    async def _read_claim(self, epoch: str) -> Claim:
        if not self._claim or self._claim[0] != epoch:
            try:
                self._claim = epoch, await _read_claim(self.stores, epoch)
            except StoreUnavailableError:
                # The claim holds only hints, and its only copy may be on an unreachable store.
                return Claim("", None)
        return self._claim[1]


async def read_tip(stores: StoreSet, *, include_packs: bool = False) -> LogTip:
    """Find the leader in four requests, without reading any entry.

    With `include_packs`, one more request makes the index cover entries that only a partial pack has.
    """
    view = await quorum.list_quorum(stores, await snapshots.find_listing_start(stores))
    entry_names = [name for name in view.list_names() if name.endswith(ENTRY_SUFFIX)]
    if include_packs or not entry_names:
        entry_names = sorted(entry_names + await list_packed_tails(stores, view))
    if not entry_names:
        raise _create_not_found_error(stores)
    epoch = max(view.find_highest_epoch(), parse_epoch(entry_names[-1]))
    address = (await _read_claim(stores, epoch)).address
    return LogTip(epoch, address, parse_index(entry_names[-1]), parse_epoch(entry_names[-1]) == epoch)


async def _read_claim(stores: StoreSet, epoch: str) -> Claim:
    name = format_claim_name(epoch)
    try:
        return decode_object(name, await stores.read_object(name), Claim)
    except ObjectLostError:
        return Claim("", None)


def _infer_committed_index(epoch_starts: EpochStarts, index: int) -> int:
    """Return the last index of the chain that has a successor of the same epoch, or -1."""
    for first_index, _ in reversed(epoch_starts):
        if first_index < index:
            break
        index = first_index - 1
    return max(index - 1, -1)


def _create_not_found_error(stores: StoreSet) -> LogNotFoundError:
    return LogNotFoundError(
        f"the store has no log under {stores.prefix!r}; check the store's URL, or restore a backup"
    )
