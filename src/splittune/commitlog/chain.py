"""The committed prefix of the log, and the reading of its entries."""

import asyncio
import bisect
import collections
import contextlib
import copy
import itertools
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec

from splittune.commitlog.foreign_epochs import is_foreign_epoch
from splittune.commitlog.format import (
    ENTRY_SUFFIX,
    PARTIAL_SUFFIX,
    EncodedEntry,
    Entry,
    LogPosition,
    format_entry_name,
    format_pack_name,
    parse_index,
    parse_pack_epoch,
    parse_pack_indices,
)
from splittune.commitlog.packs import list_packs, read_pack, read_unpacked_entry
from splittune.commitlog.store_set import StoreSet
from splittune.errors import LedgerRollbackError, ObjectLostError, StoreUnavailableError
from splittune.futures import suppress_exception_log

ENTRY_PREFETCH_COUNT = 32
PACK_PREFETCH_COUNT = 3
MAX_UNPACKED_BYTES = 2**26
"""Only a log that precedes packs has more, until its first leader has packed it."""

Item = TypeVar("Item")
Result = TypeVar("Result")
EpochStarts = list[tuple[int, str]]
"""The first index of each epoch that has entries in a chain, in ascending order."""


class Chain(msgspec.Struct):
    """What the log itself derives from its entries up to `position`."""

    position: LogPosition | None = None
    epoch_starts: EpochStarts = []
    live_blobs: set[str] = set()
    """With the packs."""
    lost_names: set[str] = set()
    unpacked_entries: list[bytes] = []
    """The contents of the last entries, so that a leader can pack them even if the stores lose them."""

    @property
    def next_index(self) -> int:
        return self.position.index + 1 if self.position else 0

    @property
    def packed_count(self) -> int:
        return self.next_index - len(self.unpacked_entries)

    @property
    def has_packing_backlog(self) -> bool:
        """Whether the unpacked entries are too large for one partial pack or manifest."""
        sizes = itertools.accumulate(map(len, self.unpacked_entries))
        return any(size_bytes > MAX_UNPACKED_BYTES for size_bytes in sizes)

    def copy(self) -> "Chain":
        return Chain(*map(copy.copy, msgspec.structs.astuple(self)))

    def get_entry_name(self, index: int) -> str:
        return format_entry_name(find_epoch(self.epoch_starts, index), index)

    def find_unpacked_entry(self, name: str) -> bytes | None:
        index = parse_index(name) if name.endswith(ENTRY_SUFFIX) else -1
        if self.packed_count <= index < self.next_index and name == self.get_entry_name(index):
            return self.unpacked_entries[index - self.packed_count]
        return None

    def encode_partial_pack(self) -> tuple[str, bytes]:
        """Return the name and the content of a pack with all unpacked entries."""
        name = format_pack_name(range(self.packed_count, self.next_index), self.epoch_starts[-1][1])
        return name + PARTIAL_SUFFIX, msgspec.msgpack.encode(self.unpacked_entries)

    def contains_position(self, position: LogPosition) -> bool:
        return is_in_chain(position, self.epoch_starts, self.next_index - 1)

    def append_entry(self, encoded: EncodedEntry) -> None:
        entry = encoded.entry
        if entry.index == entry.first_epoch_index:
            self.epoch_starts.append((entry.index, entry.epoch))
        update_names(self.live_blobs, entry.blob_changes)
        update_names(self.lost_names, entry.loss_changes)
        self.lost_names &= self.live_blobs
        del self.unpacked_entries[: max(entry.packed_count - self.packed_count, 0)]
        self.unpacked_entries.append(encoded.content)
        self.position = encoded.position


class ChainReader:
    """The read operations that a follower and a leader share."""

    def __init__(self, stores: StoreSet, chain: Chain) -> None:
        self.stores = stores
        self.chain = chain

    @property
    def position(self) -> LogPosition:
        """The last entry that is known to be committed."""
        assert self.chain.position, "catch_up has not returned yet"
        return self.chain.position

    def contains_position(self, position: LogPosition) -> bool:
        """Whether `position` is at or before `self.position`, in the same history."""
        return self.chain.contains_position(position)

    @property
    def lost_names(self) -> set[str]:
        """The live blobs and packs of which a leader has found no intact copy, until one returns.

        The set is updated in place.
        """
        return self.chain.lost_names

    async def iterate_entries(
        self, first_index: int = 0
    ) -> AsyncGenerator[tuple[LogPosition, list[bytes]], None]:
        """Yield the records of each entry up to the current position, and check the hash chain."""
        chain = self.chain.copy()
        indices = range(first_index, chain.packed_count)
        async with contextlib.aclosing(read_entries(self.stores, chain.epoch_starts, indices)) as entries:
            async for encoded in entries:
                yield encoded.position, encoded.entry.records
        for content in chain.unpacked_entries[max(first_index - chain.packed_count, 0) :]:
            encoded = EncodedEntry(msgspec.msgpack.decode(content, type=Entry), content)
            yield encoded.position, encoded.entry.records


def update_names(names: set[str], changes: dict[str, bool]) -> None:
    for name, is_included in changes.items():
        if is_included:
            names.add(name)
        else:
            names.discard(name)


def find_epoch(epoch_starts: EpochStarts, index: int) -> str:
    return epoch_starts[bisect.bisect_right(epoch_starts, index, key=lambda start: start[0]) - 1][1]


def is_in_chain(position: LogPosition, epoch_starts: EpochStarts, last_index: int) -> bool:
    # An epoch has one writer, which gives an index one content. So the digests need no comparison.
    return 0 <= position.index <= last_index and find_epoch(epoch_starts, position.index) == position.epoch


async def read_entries(
    stores: StoreSet, epoch_starts: EpochStarts, indices: range
) -> AsyncGenerator[EncodedEntry, None]:
    previous = None
    lost_packs: dict[str, ObjectLostError] = {}
    while indices:
        entries = _read_first_entries(stores, epoch_starts, indices, lost_packs)
        async with contextlib.aclosing(entries):
            async for encoded in entries:
                if previous:
                    require_parent(encoded, previous.position)
                yield encoded
                previous, indices = encoded, indices[1:]


async def _read_first_entries(
    stores: StoreSet, epoch_starts: EpochStarts, indices: range, lost_packs: dict[str, ObjectLostError]
) -> AsyncGenerator[EncodedEntry, None]:
    """Yield the entries that have their own objects, and then those of consecutive packs.

    It yields at least one, or extends `lost_packs`, so that the next call tries another pack.
    """
    names = (format_entry_name(find_epoch(epoch_starts, index), index) for index in indices)
    entries = map_concurrently(lambda name: read_unpacked_entry(stores, name), names, ENTRY_PREFETCH_COUNT)
    try:
        async with contextlib.aclosing(entries):
            async for encoded in entries:
                yield encoded
                indices = indices[1:]
        return
    except StoreUnavailableError as entry_error:
        pack_names, next_index, error = [], indices.start, entry_error
        for name in await list_packs(stores, next_index):
            packed = parse_pack_indices(name)
            # A pack of another history remains after an interrupted creation. One that ends after
            # `indices` may have an epoch that began after `epoch_starts` was read.
            is_own = parse_pack_epoch(name) == find_epoch(epoch_starts, packed[-1])
            is_newer = parse_pack_epoch(name) > epoch_starts[-1][1]
            if next_index not in packed or next_index not in indices:
                continue
            if name in lost_packs:
                error = lost_packs[name] if isinstance(error, ObjectLostError) else error
            elif is_own or (is_newer and not await is_foreign_epoch(stores, parse_pack_epoch(name))):
                pack_names.append(name)
                next_index = packed.stop
        if not pack_names:
            raise error from None
    packs = map_concurrently(lambda name: read_pack(stores, name), pack_names, PACK_PREFETCH_COUNT)
    async with contextlib.aclosing(packs):
        for name in pack_names:
            try:
                pack = await anext(packs)
            except ObjectLostError as pack_error:
                lost_packs[name] = pack_error
                return
            for encoded in pack:
                if indices and encoded.entry.index == indices.start:
                    yield encoded
                    indices = indices[1:]


def require_parent(encoded: EncodedEntry, parent: LogPosition | None) -> None:
    if encoded.entry.parent != parent:
        raise LedgerRollbackError(f"the entry {encoded.name} does not continue the log's hash chain")


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], max_call_count: int
) -> AsyncGenerator[Result, None]:
    """Yield the results in order, with at most `max_call_count` calls in progress."""
    tasks: collections.deque[asyncio.Future[Result]] = collections.deque()
    try:
        for item in items:
            tasks.append(suppress_exception_log(asyncio.ensure_future(function(item))))
            if len(tasks) == max_call_count:
                yield await tasks.popleft()
        while tasks:
            yield await tasks.popleft()
    finally:
        for task in tasks:
            task.cancel()


def create_rollback_error(position: LogPosition) -> LedgerRollbackError:
    return LedgerRollbackError(
        f"the store lacks the committed entry {position.index} of epoch {position.epoch}: it was rolled "
        "back or replaced. Put its latest contents back"
    )
