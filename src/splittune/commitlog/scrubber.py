"""Reads back all objects that a cold start, `verify` or a backup needs, at a bounded rate.

A commit reads only names, and a follower only new entries. So nothing else notices that an object is lost.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import secrets
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING

from splittune.commitlog import snapshots
from splittune.commitlog.chain import Chain, EpochStarts, map_concurrently, read_entries
from splittune.commitlog.foreign_epochs import require_own_epoch
from splittune.commitlog.format import (
    BLOB_PREFIX,
    LOG_PREFIX,
    PACK_PREFIX,
    EncodedEntry,
    decode_object,
    format_entry_name,
    format_marker_name,
)
from splittune.commitlog.store_set import StoreSet
from splittune.errors import ObjectLostError, StoreUnavailableError
from splittune.futures import run_until_first_ends

if TYPE_CHECKING:
    from splittune.commitlog.leader import LogLeader

READS_PER_SECOND = 16
READ_BYTES_PER_SECOND = 2 * 2**20
"""Both limits apply to each of the scrubber's four reading loops, whatever the log's length."""
SUSPECT_PASSES_PER_INTERVAL = 10
PARTIAL_PACK_BYTES_PER_SECOND = 2**20
CONCURRENT_READ_COUNT = 32
MAX_LISTED_ENTRY_COUNT = 4096
"""By a claimant. Only a log that precedes packs has more unpacked ones."""
IDLE_PAUSE_INTERVAL_COUNT = 2
"""Between two reads of one loop from an idle bucket. The collector's listings still find missing objects."""

logger = logging.getLogger(__name__)


class Scrubber:
    def __init__(self, leader: "LogLeader", interval_seconds: float) -> None:
        self._leader = leader
        self._stores = leader.stores
        self._chain = leader.chain
        self._interval_seconds = interval_seconds
        self._copied_count = leader.chain.next_index
        self._has_marker = False
        self._unreported_names: set[str] = set()

    async def run(self) -> None:
        """Each kind of object has its own loop, so that a long history does not delay the others."""

        async def repeat_pass(run_pass: Callable[[], Awaitable[None]], delay_seconds: float) -> None:
            while True:
                await asyncio.sleep(delay_seconds)
                with contextlib.suppress(StoreUnavailableError):
                    await run_pass()

        short_delay_seconds = self._interval_seconds / SUSPECT_PASSES_PER_INTERVAL
        await run_until_first_ends(
            repeat_pass(self._write_partial_pack, short_delay_seconds),
            repeat_pass(self._check_suspects, short_delay_seconds),
            repeat_pass(self._report_losses, short_delay_seconds),
            repeat_pass(self._check_entries, short_delay_seconds),
            repeat_pass(self._check_snapshot, self._interval_seconds),
            repeat_pass(self._check_blobs, self._interval_seconds),
        )

    async def _write_partial_pack(self) -> None:
        """Copy all unpacked entries in one request, so that a loss need not wait for a pass over them."""
        chain = self._chain
        if self._copied_count == chain.next_index or chain.has_packing_backlog:
            return
        if not self._has_marker:
            await self._stores.write_object(format_marker_name(self._leader.position.epoch), b"")
            self._has_marker = True
        # After a rollback, the leader stops here. So a replaced store gets the marker or the pack, not both.
        await self._leader.commit()
        (name, content), entry_count = chain.encode_partial_pack(), chain.next_index
        await self._stores.write_object(name, content)
        self._copied_count = entry_count
        await asyncio.sleep(len(content) / PARTIAL_PACK_BYTES_PER_SECOND)

    async def _check_suspects(self) -> None:
        names = {*self._stores.suspect_names, *self._chain.lost_names}
        self._stores.suspect_names.clear()
        await self._check_objects(sorted(names), may_idle=False)

    async def _check_entries(self) -> None:
        indices = range(self._chain.packed_count, self._chain.next_index)
        await self._check_objects(map(self._chain.get_entry_name, reversed(indices)))

    async def _check_blobs(self) -> None:
        names = sorted(self._chain.live_blobs)
        # With a fixed start, leaders that are replaced during each pass would never reach the last names.
        offset = int(secrets.token_hex(4), 16) % max(len(names), 1)
        names = names[offset:] + names[:offset]
        # `_check_suspects` reads the lost ones.
        await self._check_objects(name for name in names if name not in self._chain.lost_names)

    async def _check_objects(self, names: Iterable[str], *, may_idle: bool = True) -> None:
        for name in names:
            if name in self._chain.live_blobs or self._chain.find_unpacked_entry(name):
                with contextlib.suppress(StoreUnavailableError):
                    await self._check_object(name)
                if may_idle:
                    await self._pause_while_idle()

    async def _pause_while_idle(self) -> None:
        """The log counts as idle once all its entries have their second copy."""
        for _ in range(IDLE_PAUSE_INTERVAL_COUNT * SUSPECT_PASSES_PER_INTERVAL):
            if not self._stores.is_billed or self._copied_count != self._chain.next_index:
                return
            await asyncio.sleep(self._interval_seconds / SUSPECT_PASSES_PER_INTERVAL)

    async def _check_object(self, name: str) -> None:
        """Pause only if the object's state was known, since damage is seldom confined to one object."""
        chain = self._chain
        try:
            content = await self._stores.read_object(name)
        except ObjectLostError:
            content = None
        except StoreUnavailableError:
            await _pause_after_read(b"")
            raise
        if content is None and (content := chain.find_unpacked_entry(name)):
            await require_own_epoch(self._stores, self._leader.position.epoch, chain.contains_position)
            logger.warning("the store has lost the entry %s, which the leader writes again", name)
            await self._stores.write_object(name, content)
        elif (content is None) != (name in chain.lost_names):
            self._record_loss(name, content is None)
        else:
            await _pause_after_read(content or b"")

    def _record_loss(self, name: str, is_lost: bool) -> None:
        """The pass does not wait for the commit, so that many losses share an entry."""
        if name not in self._chain.live_blobs:
            return
        self._leader.submit_changes(loss_changes={name: is_lost})
        if is_lost and name.startswith(PACK_PREFIX):
            # A cold start may need the pack until then.
            self._leader.request_snapshot()
        self._unreported_names.add(name)

    async def _report_losses(self) -> None:
        """Only after a commit, since a deposed leader also misses what its successor has deleted."""
        if names := self._unreported_names.copy():
            await self._leader.commit()
            self._unreported_names -= names
            for name in sorted(names & self._chain.lost_names):
                logger.error("%s", self._stores.create_loss_error(name))

    async def _check_snapshot(self) -> None:
        await self._pause_while_idle()
        is_expected = self._leader.snapshot_size_bytes > 0
        name = await snapshots.find_newest_manifest(self._stores)
        with contextlib.suppress(ObjectLostError):
            if name:
                content = await self._stores.read_object(name)
                await _pause_after_read(content)
                for part_name in decode_object(name, content, snapshots.Manifest).part_names:
                    await self._pause_while_idle()
                    await _pause_after_read(await self._stores.read_object(part_name))
            if name or not is_expected:
                return
        # A snapshot that was replaced meanwhile may have been deleted.
        if name == await snapshots.find_newest_manifest(self._stores):
            logger.warning("the store has lost the newest snapshot, which the leader replaces")
            self._leader.request_snapshot()


async def check_after_rollback(
    stores: StoreSet, chain: Chain, tail: EncodedEntry, epoch: str, is_rolled_back: bool, may_hide_gap: bool
) -> dict[str, bool]:
    """Return a claimant's `loss_changes`, and write its lost entries again, if the log has a gap.

    The previous leader has then stopped at a rollback, which the claimant's memory would hide for a while.
    Unless `may_hide_gap`, only the tail's parent can be lost.
    """
    parent = tail.entry.parent
    parent_names = [format_entry_name(parent.epoch, parent.index)] if parent else []

    async def select_unlisted_entries() -> list[str]:
        """Another process may already have written the parent again, but not yet the entries before it."""
        indices = range(max(chain.packed_count, tail.entry.packed_count), chain.next_index)
        if not may_hide_gap or not (
            names := list(map(chain.get_entry_name, indices[-MAX_LISTED_ENTRY_COUNT:]))
        ):
            return []
        unlisted_names, _ = await _select_unlisted(stores, LOG_PREFIX, set(names))
        return await _select_lost(stores, unlisted_names[-CONCURRENT_READ_COUNT:])

    if not is_rolled_back and not any(
        await asyncio.gather(_select_lost(stores, parent_names), select_unlisted_entries())
    ):
        return {}
    names = map(chain.get_entry_name, range(chain.packed_count, chain.next_index))
    contents = dict(zip(names, chain.unpacked_entries, strict=True))
    for name in await _select_lost(stores, list(contents)):
        await require_own_epoch(stores, epoch)
        await stores.write_object(name, contents[name])
    return await find_missing_blobs(stores, {*chain.live_blobs, *tail.entry.blob_changes})


async def check_unapplied_entries(
    stores: StoreSet, chain: Chain, tail: EncodedEntry, epoch_starts: EpochStarts
) -> dict[str, bool]:
    """Return `loss_changes` for the blobs that the entries after `chain` add."""
    changes: dict[str, bool] = {}
    async for encoded in read_entries(stores, epoch_starts, range(chain.next_index, tail.entry.index)):
        changes |= encoded.entry.blob_changes
    if tail.position != chain.position:
        changes |= tail.entry.blob_changes
    return await find_missing_blobs(stores, (name for name, is_live in changes.items() if is_live))


async def find_missing_blobs(stores: StoreSet, names: Iterable[str]) -> dict[str, bool]:
    """Return `loss_changes` for the blobs of `names` that no store has."""
    if not (blob_names := {name for name in names if name.startswith(BLOB_PREFIX)}):
        return {}
    missing_names, has_listed_all = await _select_unlisted(stores, BLOB_PREFIX, blob_names)
    return dict.fromkeys(missing_names if has_listed_all else await _select_lost(stores, missing_names), True)


async def _select_unlisted(stores: StoreSet, prefix: str, names: set[str]) -> tuple[list[str], bool]:
    """Return those that a majority does not list, in order, and whether all stores have answered."""
    start_after = min(names)[:-1]
    listings = await stores.gather_results(
        lambda member: member.list_objects(prefix, start_after), stores.is_majority
    )
    return sorted(names.difference(*(item.names for item in listings.values()))), stores.is_all(listings)


async def _select_lost(stores: StoreSet, names: list[str]) -> list[str]:
    results = map_concurrently(functools.partial(_is_lost, stores), names, CONCURRENT_READ_COUNT)
    async with contextlib.aclosing(results):
        return list(itertools.compress(names, [is_lost async for is_lost in results]))


async def _is_lost(stores: StoreSet, name: str) -> bool:
    with contextlib.suppress(StoreUnavailableError):
        try:
            await stores.read_object(name)
        except ObjectLostError:
            return True
    return False


async def _pause_after_read(content: bytes) -> None:
    await asyncio.sleep(max(1 / READS_PER_SECOND, len(content) / READ_BYTES_PER_SECOND))
