"""The log's only writer: group commit, confirmation of restarted replicas, snapshots and collection."""

import asyncio
import collections
import contextlib
import dataclasses
import logging
from collections.abc import AsyncIterable, Coroutine, Iterable
from typing import Any

import msgspec

from splittune.commitlog import garbage, quorum, snapshots
from splittune.commitlog.chain import Chain, ChainReader, create_rollback_error, update_live_blobs
from splittune.commitlog.format import (
    BLOB_PREFIX,
    LOG_PREFIX,
    SNAPSHOT_PREFIX,
    EncodedEntry,
    Entry,
    LogPosition,
    format_entry_name,
    format_listing_start,
    parse_blob_index,
)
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


@dataclasses.dataclass
class _Batch:
    records: list[bytes] = dataclasses.field(default_factory=list)
    blob_changes: dict[str, bool] = dataclasses.field(default_factory=dict)
    header_changes: dict[str, int] = dataclasses.field(default_factory=dict)
    """New values for fields of `Entry`, which later entries inherit."""
    size_bytes: int = 0
    is_publication: bool = False
    ends_at_snapshot: bool = False
    done: asyncio.Future[None] = dataclasses.field(default_factory=asyncio.Future)
    snapshot_chain: Chain | None = None
    snapshot_replay_size_bytes: int = 0


class LogLeader(ChainReader):
    """Created by `LogFollower.claim` and `create_log`. The caller applies its own records."""

    def __init__(
        self, stores: StoreSet, chain: Chain, head: EncodedEntry, collection_interval_seconds: float | None
    ) -> None:
        super().__init__(stores, chain)
        self._head = head
        self._batches = collections.deque([_Batch()])
        """Those whose commit has not begun. The last one takes new records."""
        self._has_work = asyncio.Event()
        self._submitted_live_blobs = set(chain.live_blobs)
        self._submitted_blob_floor_index = head.entry.blob_floor_index
        self._replay_size_bytes = head.entry.replay_size_bytes
        self._snapshot_size_bytes = head.entry.snapshot_size_bytes
        self._snapshot_lock = asyncio.Lock()
        self._unconfirmed_boot_ids: dict[Member, str] = {}
        self._confirmable_boot_ids: dict[Member, str] = {}
        self._previous_unreferenced_blobs: set[str] = set()
        self._previous_collection_index = 0
        self._task = suppress_exception_log(asyncio.create_task(self._run(collection_interval_seconds)))

    @property
    def is_snapshot_due(self) -> bool:
        limit_bytes = max(MIN_SNAPSHOT_INTERVAL_BYTES, self._snapshot_size_bytes // SNAPSHOT_TO_REPLAY_RATIO)
        return self._replay_size_bytes > limit_bytes and not self._snapshot_lock.locked()

    def check_blob(self, name: str) -> None:
        """Raise `StaleBlobError` unless `submit` would accept `name` now."""
        index = parse_blob_index(name)
        if index < self._submitted_blob_floor_index and name not in self._submitted_live_blobs:
            raise StaleBlobError(
                f"the blob {name} was written at log index {index}, and unreferenced blobs below "
                f"{self._submitted_blob_floor_index} are deleted; write it again"
            )

    def submit(
        self, record: bytes, added_blobs: Iterable[str] = (), removed_blobs: Iterable[str] = ()
    ) -> None:
        """Queue a record. It commits atomically with its changes to the set of live blobs."""
        blob_changes = dict.fromkeys(added_blobs, True)
        for name in blob_changes:
            self.check_blob(name)
        blob_changes |= dict.fromkeys(removed_blobs, False)
        update_live_blobs(self._submitted_live_blobs, blob_changes)
        if self._batches[-1].size_bytes >= MAX_BATCH_SIZE_BYTES:
            self._batches.append(_Batch())
        batch = self._batches[-1]
        batch.records.append(record)
        batch.blob_changes |= blob_changes
        batch.size_bytes += len(record)
        self._has_work.set()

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
        """Delete unreferenced blobs and old snapshots. Return whether every store took part.

        With `immediately`, readers of removed blobs and writers of new ones get no grace period.
        """
        inventory = await garbage.list_inventory(self.stores, BLOB_PREFIX)
        if immediately:
            await self.commit()
        unreferenced = garbage.merge_names(inventory) - self.chain.live_blobs
        if any(parse_blob_index(name) >= self._submitted_blob_floor_index for name in unreferenced):
            floor_index = self.position.index + 1 if immediately else self._previous_collection_index
            self._submitted_blob_floor_index = max(self._submitted_blob_floor_index, floor_index)
            self._batches[-1].header_changes["blob_floor_index"] = self._submitted_blob_floor_index
            await self.commit()
        # No leader adds a blob below the committed floor, so even a deposed one may delete these.
        unreferenced -= self.chain.live_blobs
        deletable = {
            name for name in unreferenced if parse_blob_index(name) < self._head.entry.blob_floor_index
        }
        if not immediately:
            deletable &= self._previous_unreferenced_blobs
        self._previous_unreferenced_blobs, self._previous_collection_index = unreferenced, self.position.index
        is_complete = await garbage.delete_garbage(inventory, deletable) and self.stores.is_all(inventory)

        inventory = await garbage.list_inventory(self.stores, SNAPSHOT_PREFIX)
        obsolete = snapshots.select_obsolete_names(garbage.merge_names(inventory))
        return await garbage.delete_garbage(inventory, obsolete) and is_complete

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
        await asyncio.wait([batch.done, self._task], return_when=asyncio.FIRST_COMPLETED)
        if not batch.done.done():
            await self.wait_until_stopped()

    async def _write_snapshot(self, batch: _Batch, parts: Iterable[bytes] | AsyncIterable[bytes]) -> None:
        async with self._snapshot_lock:
            await self._wait_for_batch(batch)
            assert batch.snapshot_chain
            self._snapshot_size_bytes = await snapshots.write_snapshot(
                self.stores, batch.snapshot_chain, parts
            )
            self._replay_size_bytes = max(self._replay_size_bytes - batch.snapshot_replay_size_bytes, 0)

    async def _run(self, collection_interval_seconds: float | None) -> None:
        tasks = [asyncio.create_task(self._commit_batches())]
        if collection_interval_seconds:
            tasks.append(asyncio.create_task(self._collect_periodically(collection_interval_seconds)))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _collect_periodically(self, interval_seconds: float) -> None:
        while True:
            await asyncio.sleep(interval_seconds)
            await self.collect_garbage()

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
            batch = self._batches.popleft()
            if not self._batches:
                self._has_work.clear()
                self._batches.append(_Batch())
            await self._commit_batch(batch)
            batch.done.set_result(None)

    async def _commit_batch(self, batch: _Batch) -> None:
        if batch.is_publication and self._head.entry.publication_index is None:
            batch.header_changes["publication_index"] = self.chain.next_index
        if batch.records or batch.header_changes:
            entry = msgspec.structs.replace(
                create_successor(self._head, self._head.entry.epoch),
                records=batch.records,
                blob_changes=batch.blob_changes,
                replay_size_bytes=self._replay_size_bytes,
                snapshot_size_bytes=self._snapshot_size_bytes,
                **batch.header_changes,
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
        """Retry until it succeeds, because a name must never get a second content."""
        is_outage = False
        while True:
            try:
                await self._attempt_commit(encoded)
            except NotLeaderError:
                raise
            except StoreUnavailableError as error:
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
        if parent and self.stores.is_all(view.listings):
            name = format_entry_name(parent.epoch, parent.index)
            if (
                name not in view.list_names()
                and name not in (await quorum.list_all(self.stores, start_after)).list_names()
            ):
                raise create_rollback_error(parent)
        self._confirmable_boot_ids = seen_boot_ids


def create_successor(parent: EncodedEntry, epoch: str) -> Entry:
    """Return an entry of `epoch` that follows `parent` and changes nothing."""
    return msgspec.structs.replace(
        parent.entry,
        index=parent.entry.index + 1,
        epoch=epoch,
        parent=parent.position,
        epoch_parent=parent.entry.epoch_parent if epoch == parent.entry.epoch else parent.position,
        blob_changes={},
        records=[],
    )
