"""The committed prefix of the log, and the reading of its entries."""

import asyncio
import bisect
import collections
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec

from splittune.commitlog.format import EncodedEntry, Entry, LogPosition, decode_object, format_entry_name
from splittune.commitlog.store_set import StoreSet
from splittune.errors import LedgerRollbackError
from splittune.futures import suppress_exception_log

ENTRY_PREFETCH_COUNT = 32

Item = TypeVar("Item")
Result = TypeVar("Result")
EpochStarts = list[tuple[int, str]]
"""The first index of each epoch that has entries in a chain, in ascending order."""


class Chain(msgspec.Struct):
    """What the log itself derives from its entries up to `position`."""

    position: LogPosition | None = None
    epoch_starts: EpochStarts = []
    live_blobs: set[str] = set()

    @property
    def next_index(self) -> int:
        return self.position.index + 1 if self.position else 0

    def copy(self) -> "Chain":
        return Chain(self.position, list(self.epoch_starts), set(self.live_blobs))

    def contains_position(self, position: LogPosition) -> bool:
        return is_in_chain(position, self.epoch_starts, self.next_index - 1)

    def append_entry(self, encoded: EncodedEntry) -> None:
        entry = encoded.entry
        if entry.index == entry.first_epoch_index:
            self.epoch_starts.append((entry.index, entry.epoch))
        update_live_blobs(self.live_blobs, entry.blob_changes)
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

    def get_parent_name(self) -> str:
        """Return the name of the entry before `position`, which no leader writes again if it is lost."""
        index = max(self.position.index - 1, 0)
        return format_entry_name(find_epoch(self.chain.epoch_starts, index), index)

    async def iterate_entries(
        self, first_index: int = 0
    ) -> AsyncGenerator[tuple[LogPosition, list[bytes]], None]:
        """Yield the records of each entry up to the current position, and check the hash chain."""
        indices = range(first_index, self.chain.next_index)
        async with contextlib.aclosing(
            read_entries(self.stores, self.chain.epoch_starts, indices)
        ) as entries:
            async for encoded in entries:
                yield encoded.position, encoded.entry.records


def update_live_blobs(live_blobs: set[str], blob_changes: dict[str, bool]) -> None:
    for name, is_live in blob_changes.items():
        if is_live:
            live_blobs.add(name)
        else:
            live_blobs.discard(name)


def find_epoch(epoch_starts: EpochStarts, index: int) -> str:
    return epoch_starts[bisect.bisect_right(epoch_starts, index, key=lambda start: start[0]) - 1][1]


def is_in_chain(position: LogPosition, epoch_starts: EpochStarts, last_index: int) -> bool:
    # An epoch has one writer, which gives an index one content. So the digests need no comparison.
    return 0 <= position.index <= last_index and find_epoch(epoch_starts, position.index) == position.epoch


async def read_entry(stores: StoreSet, name: str) -> EncodedEntry:
    content = await stores.read_object(name)
    return EncodedEntry(decode_object(name, content, Entry), content)


async def read_entries(
    stores: StoreSet, epoch_starts: EpochStarts, indices: range
) -> AsyncGenerator[EncodedEntry, None]:
    names = (format_entry_name(find_epoch(epoch_starts, index), index) for index in indices)
    previous = None
    entries = map_concurrently(lambda name: read_entry(stores, name), names, ENTRY_PREFETCH_COUNT)
    async with contextlib.aclosing(entries):
        async for encoded in entries:
            if previous:
                require_parent(encoded, previous.position)
            yield encoded
            previous = encoded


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
