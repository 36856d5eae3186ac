"""Backup and restore, which both copy a committed prefix of a log into another store."""

import collections
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable, Iterator

from splittune.commitlog import snapshots
from splittune.commitlog.chain import ENTRY_PREFETCH_COUNT, Chain, find_epoch, map_concurrently
from splittune.commitlog.follower import LogFollower
from splittune.commitlog.format import (
    BLOB_PREFIX,
    ENTRY_SUFFIX,
    LOG_PREFIX,
    SNAPSHOT_PREFIX,
    LogPosition,
    format_entry_name,
    parse_epoch,
    parse_index,
)
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import LogExistsError, LogNotFoundError, ObjectLostError, StoreUnavailableError

CONCURRENT_BLOB_COUNT = 8
MAX_BLOB_ROUND_COUNT = 20


async def copy_log(
    source: StoreSet, destination: StoreSet, watermarks: Iterable[LogPosition] = ()
) -> LogPosition:
    """Copy all that was committed before the call, and return the copy's last position.

    It writes nothing to `source`, whose leader may run, and deletes nothing. `destination` is empty, or has
    an earlier or interrupted copy, which is completed. It cannot be opened while entries are being copied.
    """
    stored_names, last_name = await _list_destination(destination)

    async def copy_object(name: str) -> None:
        if name not in stored_names:
            await destination.write_object(name, await source.read_object(name))

    async def copy_parts(manifest: snapshots.Manifest) -> snapshots.Manifest:
        await _run_concurrently(copy_object, manifest.part_names, snapshots.PART_PREFETCH_COUNT)
        return manifest

    follower = LogFollower(source, None, watermarks)
    if not await follower.catch_up():
        raise StoreUnavailableError("the stores disagree about the last entry; retry, or start an aggregator")
    if last_name and not follower.contains_position(
        LogPosition(parse_index(last_name), parse_epoch(last_name), b"")
    ):
        raise LogExistsError(
            f"the destination has the entry {destination.prefix}{last_name}, which the source lacks; "
            "use an empty destination"
        )
    # What the leader may delete comes first. Entries are never deleted.
    manifest = await snapshots.use_newest_snapshot(source, copy_parts)
    if manifest and manifest.chain.position:
        follower.add_watermark(manifest.chain.position)
        await follower.catch_up()
    await _copy_live_blobs(follower, copy_object)

    # With the last entry first and the snapshot last, a partial copy has a gap that stops every replay.
    position = follower.position
    await copy_object(format_entry_name(position.epoch, position.index))
    names = itertools.islice(_iterate_entry_names(follower.chain), position.index)
    await _run_concurrently(copy_object, names, ENTRY_PREFETCH_COUNT)
    if manifest:
        await snapshots.write_manifest(destination, manifest)
    return position


async def repair_log(source: StoreSet, destination: StoreSet) -> int:
    """Put back the entries and live blobs that `destination` has lost, and return their number.

    Its last entry stays the same, so it is safe beside a leader. Raises `ObjectLostError` if it cannot be
    opened afterwards.
    """
    _, last_name = await _list_destination(destination)
    original, repaired = LogFollower(source), LogFollower(destination)
    await original.catch_up()
    repaired_names: set[str] = set()

    async def repair_object(name: str) -> None:
        try:
            await destination.read_object(name)
        except ObjectLostError:
            await destination.write_object(name, await source.read_object(name))
            repaired_names.add(name)

    names = (name for name in _iterate_entry_names(original.chain) if name <= last_name)
    await _run_concurrently(repair_object, names, ENTRY_PREFETCH_COUNT)
    with contextlib.suppress(LogNotFoundError):
        await repaired.catch_up()
    # Where the two histories differ, the entries were not lost, and no reader follows them.
    repaired_names.intersection_update(_iterate_entry_names(repaired.chain))
    blob_names = repaired.chain.live_blobs & original.chain.live_blobs
    await _run_concurrently(repair_object, blob_names, CONCURRENT_BLOB_COUNT)
    return len(repaired_names)


def _iterate_entry_names(chain: Chain) -> Iterator[str]:
    return (
        format_entry_name(find_epoch(chain.epoch_starts, index), index) for index in range(chain.next_index)
    )


async def _list_destination(stores: StoreSet) -> tuple[set[str], str]:
    """Return the names that a majority has, and the highest name of an entry on any store."""

    async def list_names(member: Member) -> list[str]:
        prefixes = (LOG_PREFIX, BLOB_PREFIX, SNAPSHOT_PREFIX)
        return [name for prefix in prefixes for name in (await member.list_objects(prefix)).names]

    listings = await stores.gather_results(list_names, stores.is_all)
    counts = collections.Counter(itertools.chain(*listings.values()))
    last_name = max((name for name in counts if name.endswith(ENTRY_SUFFIX)), default="")
    return {name for name, count in counts.items() if count >= stores.majority_count}, last_name


async def _copy_live_blobs(follower: LogFollower, copy_object: Callable[[str], Awaitable[None]]) -> None:
    """Advance `follower` until all blobs of its position are copied, since old ones may be deleted."""
    copied_names: set[str] = set()
    errors: list[StoreUnavailableError] = []

    async def copy_blob(name: str) -> None:
        try:
            await copy_object(name)
            copied_names.add(name)
        except StoreUnavailableError as error:
            errors.append(error)

    for _ in range(MAX_BLOB_ROUND_COUNT):
        errors.clear()
        # The newest blobs are the first to be removed.
        names = sorted(follower.chain.live_blobs - copied_names, reverse=True)
        await _run_concurrently(copy_blob, names, CONCURRENT_BLOB_COUNT)
        if not errors:
            return
        await follower.catch_up()
    raise errors[0]


async def _run_concurrently(
    function: Callable[[str], Awaitable[None]], names: Iterable[str], max_call_count: int
) -> None:
    async with contextlib.aclosing(map_concurrently(function, names, max_call_count)) as results:
        async for _ in results:
            pass
