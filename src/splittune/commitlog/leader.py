"""The log's only writer: group commit, confirmation of restarted replicas, and snapshots."""

import asyncio
import bisect
import collections
import contextlib
import dataclasses
import itertools
import logging
from collections.abc import AsyncIterable, Coroutine, Iterable
from typing import Any

import msgspec

from splittune.commitlog import quorum, snapshots
from splittune.commitlog.chain import Chain, ChainReader, create_rollback_error, update_names
from splittune.commitlog.foreign_epochs import require_own_epoch
from splittune.commitlog.format import (
    FORMAT_VERSION,
    LOG_PREFIX,
    EncodedEntry,
    Entry,
    LogPosition,
    create_snapshot_stem,
    format_claim_name,
    format_entry_name,
    format_listing_start,
    parse_blob_index,
    parse_position,
)
from splittune.commitlog.garbage import GarbageCollector
from splittune.commitlog.scrubber import Scrubber
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import NotLeaderError, StaleBlobError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.objects.interface import Listing

logger = logging.getLogger(__name__)

COLLECTION_INTERVAL_SECONDS = 10.0
IDLE_CHECK_INTERVAL_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 0.1
MAX_BATCH_SIZE_BYTES = 4 * 2**20
ENTRY_OVERHEAD_BYTES = 4096
"""Added to each entry's replay size, so that snapshots also bound the number of entries to list and read."""
MIN_SNAPSHOT_INTERVAL_BYTES = 2 * 2**20
"""At most 512 entries, each of which costs a cold start one request for each copy that it tries."""
SNAPSHOT_TO_REPLAY_RATIO = 8
SHORT_REPLAY_BYTES = 32 * 2**20
"""It takes about 1.5 s. Up to it, the ratio is 2, since a busy leader would otherwise write snapshots without
a pause."""


@dataclasses.dataclass
class _Batch:
    records: list[bytes] = dataclasses.field(default_factory=list)
    blob_changes: dict[str, bool] = dataclasses.field(default_factory=dict)
    loss_changes: dict[str, bool] = dataclasses.field(default_factory=dict)
    header_changes: dict[str, int | None] = dataclasses.field(default_factory=dict)
    """New values for fields of `Entry`, which later entries inherit."""
    size_bytes: int = 0
    is_publication: bool = False
    ends_at_snapshot: bool = False
    is_committed: bool = False
    has_ended: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    """Also set when the leader stops."""
    snapshot_chain: Chain | None = None
    snapshot_replay_size_bytes: int = 0

    @property
    def has_changes(self) -> bool:
        return bool(self.records or self.header_changes or self.blob_changes or self.loss_changes)


class LogLeader(ChainReader):
    """Created by `LogFollower.claim` and `create_log`. The caller applies its own records."""

    def __init__(
        self, stores: StoreSet, chain: Chain, head: EncodedEntry, collection_interval_seconds: float | None
    ) -> None:
        super().__init__(stores, chain)
        self.is_collection_restricted = False
        """Limits deletions to this epoch's entries, packs and snapshots, which no other history needs."""
        self._head = head
        self._batches = collections.deque([_Batch()])
        """Those whose commit has not begun. The last one takes new records."""
        self._running_batch = _Batch()
        self._confirmed_time: float | None = None
        self._has_work = asyncio.Event()
        self._submitted_live_blobs = set(chain.live_blobs)
        self._submitted_blob_floor_index = head.entry.blob_floor_index
        self._replay_size_bytes = head.entry.replay_size_bytes
        self.snapshot_size_bytes = head.entry.snapshot_size_bytes
        self._snapshot_lock = asyncio.Lock()
        self._snapshot_retry_time = 0.0
        self._unconfirmed_boot_ids: dict[Member, str] = {}
        self._confirmable_boot_ids: dict[Member, str] = {}
        self._collector = GarbageCollector(self)
        self._task = suppress_exception_log(asyncio.create_task(self._run(collection_interval_seconds)))
        self._task.add_done_callback(self._end_batches)

    @property
    def is_snapshot_due(self) -> bool:
        is_due = self._replay_size_bytes > self._max_replay_size_bytes
        is_due &= self._task.get_loop().time() >= self._snapshot_retry_time
        return is_due and not (self._snapshot_lock.locked() or self.chain.has_packing_backlog)

    @property
    def failed_deletion_count(self) -> int:
        return self._collector.failed_deletion_count

    @property
    def blob_floor_index(self) -> int:
        """The committed floor."""
        return self._head.entry.blob_floor_index

    @property
    def acknowledged_position(self) -> LogPosition:
        """The last committed entry that has a record with `is_acknowledged`. It has no digest."""
        return parse_position(self.chain.get_entry_name(self._head.entry.get_acknowledged_index()))

    @property
    def confirmed_time(self) -> float | None:
        """The loop's time before which no other leader existed, or None while a change is uncommitted."""
        batches = (self._running_batch, *self._batches)
        has_changes = any(batch.has_changes and not batch.is_committed for batch in batches)
        return None if has_changes or self._task.done() else self._confirmed_time

    @property
    def previous_name(self) -> str:
        """The epoch's object before the last entry. Unlike that entry, it reaches no replaced store."""
        return _format_previous_name(self._head.entry.parent, self.position.epoch)

    @property
    def _max_replay_size_bytes(self) -> int:
        size_bytes = self.snapshot_size_bytes
        short_bytes = min(size_bytes // 2, SHORT_REPLAY_BYTES)
        return max(MIN_SNAPSHOT_INTERVAL_BYTES, short_bytes, size_bytes // SNAPSHOT_TO_REPLAY_RATIO)

    def list_recent_entries(self, start_index: int, max_bytes: int) -> list[bytes]:
        """Return the first committed entries from `start_index` on, or none if that one is packed."""
        offset = start_index - self.chain.packed_count
        contents = self.chain.unpacked_entries[offset:] if offset >= 0 else []
        return contents[: bisect.bisect(list(itertools.accumulate(map(len, contents))), max_bytes)]

    def request_snapshot(self) -> None:
        """Make a snapshot due. The new entry lets successors know, and its name sort after all others."""
        self._replay_size_bytes = max(self._replay_size_bytes, self._max_replay_size_bytes + 1)
        self.submit_changes(replay_size_bytes=self._replay_size_bytes)

    def submit_changes(
        self,
        blob_changes: dict[str, bool] | None = None,
        loss_changes: dict[str, bool] | None = None,
        **header_changes: int,
    ) -> None:
        """Queue changes of the log's own state. The arguments are fields of `Entry`."""
        batch = self._batches[-1]
        update_names(self._submitted_live_blobs, blob_changes or {})
        batch.blob_changes |= blob_changes or {}
        batch.loss_changes |= loss_changes or {}
        batch.header_changes |= header_changes
        self._has_work.set()

    def submit_empty_entry(self) -> None:
        self.submit_changes(blob_floor_index=self._submitted_blob_floor_index)

    async def raise_blob_floor(self, index: int) -> None:
        self._submitted_blob_floor_index = max(self._submitted_blob_floor_index, index)
        self.submit_empty_entry()
        await self.commit()

    def check_blob(self, name: str) -> None:
        """Raise `StaleBlobError` unless `submit` would accept `name` now."""
        index = parse_blob_index(name)
        if index < self._submitted_blob_floor_index and name not in self._submitted_live_blobs:
            raise StaleBlobError(
                f"the blob {name} was written at log index {index}, and unreferenced blobs below "
                f"{self._submitted_blob_floor_index} are deleted; write it again"
            )

    def submit(
        self,
        record: bytes,
        added_blobs: Iterable[str] = (),
        removed_blobs: Iterable[str] = (),
        *,
        is_acknowledged: bool = True,
    ) -> None:
        """Queue a record. It commits atomically with its changes to the set of live blobs."""
        blob_changes = dict.fromkeys(added_blobs, True)
        for name in blob_changes:
            self.check_blob(name)
        if self._batches[-1].size_bytes >= MAX_BATCH_SIZE_BYTES:
            self._batches.append(_Batch())
        self.submit_changes(blob_changes | dict.fromkeys(removed_blobs, False))
        self._batches[-1].records.append(record)
        self._batches[-1].size_bytes += len(record)
        if is_acknowledged:
            self._batches[-1].header_changes["acknowledged_index"] = None

    async def commit(self) -> LogPosition:
        """Return once all submitted records are committed, and no other leader preceded this call.

        It waits through outages, and may be cancelled. After an error, the leader has stopped, and the
        caller's state may be ahead of the log.
        """
        await self._wait_for_batch(self._batches[-1])
        return self.position

    async def publish(self) -> None:
        """Commit the submitted records, and make a log from `create_log` visible to others."""
        self._batches[-1].is_publication = True
        await self.commit()

    def write_snapshot(self, parts: Iterable[bytes] | AsyncIterable[bytes]) -> Coroutine[Any, Any, None]:
        """`parts` is the state after exactly the records that were submitted before this call."""
        assert self._head.entry.publication_index is not None, "call publish first"
        batch = self._batches[-1]
        batch.ends_at_snapshot = True
        self._batches.append(_Batch())
        return self._write_snapshot(batch, parts)

    async def collect_garbage(self, *, immediately: bool = False) -> bool:
        """Delete unreferenced blobs, packed entries and old snapshots. Return whether all stores took part.

        With `immediately`, readers of removed blobs and writers of new ones get no grace period.
        """
        return await self._collector.collect_garbage(immediately=immediately)

    async def wait_until_stopped(self) -> None:
        """Raise `NotLeaderError` after a takeover or `close`, or `LedgerRollbackError`."""
        await asyncio.wait([self._task])
        if self._task.cancelled():
            raise NotLeaderError("this process has stopped leading the log")
        self._task.result()

    async def close(self) -> None:
        """Stop at once. The outcome of uncommitted records is unknown."""
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _wait_for_batch(self, batch: _Batch) -> None:
        self._has_work.set()
        if not self._task.done():
            await batch.has_ended.wait()
        if not batch.is_committed:
            await self.wait_until_stopped()

    def _end_batches(self, _: object) -> None:
        for batch in (self._running_batch, *self._batches):
            batch.has_ended.set()

    async def _write_snapshot(self, batch: _Batch, parts: Iterable[bytes] | AsyncIterable[bytes]) -> None:
        async with self._snapshot_lock:
            await self._wait_for_batch(batch)
            assert batch.snapshot_chain and batch.snapshot_chain.position
            stem = create_snapshot_stem(batch.snapshot_chain.position)
            try:
                size_bytes = await snapshots.write_snapshot(self.stores, batch.snapshot_chain, parts, stem)
            except StoreUnavailableError:
                # On a minority, its parts would take the space that the others need to recover.
                self._collector.failed_snapshot_stems.append(stem)
                self._snapshot_retry_time = asyncio.get_running_loop().time() + COLLECTION_INTERVAL_SECONDS
                raise
            self.snapshot_size_bytes = size_bytes
            self._replay_size_bytes = max(self._replay_size_bytes - batch.snapshot_replay_size_bytes, 0)

    async def _run(self, collection_interval_seconds: float | None) -> None:
        coroutines = [self._commit_batches(), self._collector.pack_periodically()]
        if collection_interval_seconds:
            coroutines.append(self._collector.collect_periodically(collection_interval_seconds))
            coroutines.append(Scrubber(self, collection_interval_seconds).run())
        tasks = [suppress_exception_log(asyncio.create_task(coroutine)) for coroutine in coroutines]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _commit_batches(self) -> None:
        while True:
            if len(self._batches) == 1:
                # An idle leader writes nothing, but lists the log to find successors and restarted replicas.
                delay_seconds = (
                    RETRY_INTERVAL_SECONDS if self._unconfirmed_boot_ids else IDLE_CHECK_INTERVAL_SECONDS
                )
                timer = asyncio.get_running_loop().call_later(delay_seconds, self._has_work.set)
                try:
                    await self._has_work.wait()
                finally:
                    timer.cancel()
            batch = self._running_batch = self._batches.popleft()
            if not self._batches:
                self._has_work.clear()
                self._batches.append(_Batch())
            start_time = asyncio.get_running_loop().time()
            await self._commit_batch(batch)
            self._confirmed_time = start_time
            batch.is_committed = True
            batch.has_ended.set()

    async def _commit_batch(self, batch: _Batch) -> None:
        if batch.is_publication and self._head.entry.publication_index is None:
            batch.header_changes["publication_index"] = self.chain.next_index
        if batch.has_changes:
            sizes = {
                "replay_size_bytes": self._replay_size_bytes,
                "snapshot_size_bytes": self.snapshot_size_bytes,
            }
            entry = msgspec.structs.replace(
                create_successor(self._head, self._head.entry.epoch),
                records=batch.records,
                blob_changes=batch.blob_changes,
                loss_changes=batch.loss_changes,
                **batch.header_changes | sizes,
            )
            encoded = EncodedEntry(entry)
            await self._commit_entry(encoded)
            self._head = encoded
            self.chain.append_entry(encoded)
            self._replay_size_bytes += len(encoded.content) + ENTRY_OVERHEAD_BYTES
        else:
            await self._commit_entry(self._head)
        if batch.ends_at_snapshot:
            batch.snapshot_chain = self.chain.copy()
            batch.snapshot_replay_size_bytes = self._replay_size_bytes

    async def _commit_entry(self, encoded: EncodedEntry) -> None:
        """Retry until it succeeds, because a name must never get a second content.

        The leader of an unpublished log stops instead, since its creation is repeated in a new epoch.
        """
        is_outage = False
        while True:
            try:
                await self._attempt_commit(encoded)
            except NotLeaderError:
                raise
            except StoreUnavailableError as error:
                if self._head.entry.publication_index is None:
                    raise
                if not is_outage:
                    logger.warning("The log cannot commit, and retries: %s", error)
                is_outage = True
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            else:
                if is_outage:
                    logger.info("The log commits again")
                return

    async def _attempt_commit(self, encoded: EncodedEntry) -> None:
        # A boot becomes confirmable through a commit that began after the boot was seen. That proves that
        # the replica has not forgotten the claim of a higher epoch. It must also have the entry, which
        # fences the lower epochs.
        seen_boot_ids, confirmable_boot_ids = dict(self._unconfirmed_boot_ids), self._confirmable_boot_ids

        async def confirm_replica(member: Member, listing: Listing) -> None:
            if listing.is_confirmed:
                self._unconfirmed_boot_ids.pop(member, None)
                return
            if self._unconfirmed_boot_ids.get(member) != listing.boot_id:
                self._unconfirmed_boot_ids[member] = listing.boot_id
                self._has_work.set()
            if confirmable_boot_ids.get(member) == listing.boot_id and encoded.name in listing.names:
                with contextlib.suppress(StoreUnavailableError):
                    await member.confirm_boot(LOG_PREFIX, listing.boot_id)

        parent = encoded.entry.parent
        start_after = format_listing_start(parent)
        view = await quorum.commit_object(
            self.stores,
            encoded.name,
            encoded.content,
            start_after,
            is_new=encoded is not self._head,
            observe_listing=confirm_replica,
        )
        if parent:
            await self._require_same_store(view, parent)
        self._confirmable_boot_ids = seen_boot_ids

    async def _require_same_store(self, view: quorum.QuorumView, parent: LogPosition) -> None:
        """Stop after the first entry that was written to a replaced store."""
        epoch, names = self.position.epoch, view.list_names()
        parent_name = format_entry_name(parent.epoch, parent.index)
        if _format_previous_name(parent, epoch) not in names or not quorum.is_confirmed_quorum(
            self.stores, view.listings
        ):
            await require_own_epoch(self.stores, epoch, self.contains_position)
        if self.stores.is_all(view.listings) and parent_name not in names:
            view = await quorum.list_all(self.stores, format_listing_start(parent))
            if parent_name not in view.list_names():
                raise create_rollback_error(parent)


def _format_previous_name(parent: LogPosition | None, epoch: str) -> str:
    return (
        format_entry_name(epoch, parent.index)
        if parent and parent.epoch == epoch
        else format_claim_name(epoch)
    )


def create_successor(parent: EncodedEntry, epoch: str) -> Entry:
    """Return an entry of `epoch` that follows `parent` and changes nothing."""
    return msgspec.structs.replace(
        parent.entry,
        format_version=FORMAT_VERSION,
        index=parent.entry.index + 1,
        epoch=epoch,
        parent=parent.position,
        epoch_parent=parent.entry.epoch_parent if epoch == parent.entry.epoch else parent.position,
        acknowledged_index=parent.entry.get_acknowledged_index(),
        blob_changes={},
        loss_changes={},
        records=[],
    )
