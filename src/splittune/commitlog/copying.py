"""Backup and restore, which both copy a committed prefix of a log into another store."""

import collections
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable

import msgspec

from splittune.commitlog import quorum, snapshots
from splittune.commitlog.chain import ENTRY_PREFETCH_COUNT, Chain, map_concurrently
from splittune.commitlog.follower import LogFollower
from splittune.commitlog.format import (
    BLOB_PREFIX,
    CLAIM_SUFFIX,
    ENTRY_SUFFIX,
    LOG_PREFIX,
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    SNAPSHOT_PREFIX,
    Claim,
    LogPosition,
    format_claim_name,
    parse_epoch,
    parse_index,
    parse_last_entry_name,
    parse_pack_indices,
    parse_position,
)
from splittune.commitlog.packs import list_packs
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import LogExistsError, LogNotFoundError, ObjectLostError, StoreUnavailableError

CONCURRENT_BLOB_COUNT = 8
MAX_BLOB_ROUND_COUNT = 20


async def copy_log(
    source: StoreSet, destination: StoreSet, watermarks: Iterable[LogPosition] = ()
) -> LogPosition:
    """Copy all that was committed before the call, and return the copy's last position.

    It writes nothing to `source`, whose leader may run, and deletes nothing. `destination` is empty, or has
    an earlier or interrupted copy, which is completed. One PUT moves it to the new position.
    """
    stored_names, last_name = await _list_destination(destination)

    async def copy_object(name: str) -> None:
        if name not in stored_names:
            content = follower.chain.find_unpacked_entry(name) or await source.read_object(name)
            await destination.write_object(name, content)

    async def copy_parts(manifest: snapshots.Manifest) -> snapshots.Manifest:
        await _run_concurrently(copy_object, manifest.part_names, snapshots.PART_PREFETCH_COUNT)
        return manifest

    follower = LogFollower(source, None, watermarks)
    if not await follower.catch_up():
        raise StoreUnavailableError("the stores disagree about the last entry; retry, or start an aggregator")
    if last_name and not follower.contains_position(parse_position(last_name)):
        raise LogExistsError(
            f"the destination has the entry {destination.prefix}{last_name}, which the source lacks; "
            "use an empty destination"
        )
    # What the leader may delete comes first. The follower has the unpacked entries in memory.
    manifest = await snapshots.use_newest_snapshot(source, copy_parts)
    if manifest and manifest.chain.position:
        follower.add_watermark(manifest.chain.position)
        await follower.catch_up()
    await _copy_live_blobs(follower, copy_object)

    # Readers ignore the objects of an epoch without a claim. These claims omit the source's addresses.
    for epoch in sorted({follower.position.epoch, *([parse_epoch(manifest.name)] if manifest else [])}):
        if (name := format_claim_name(epoch)) not in stored_names:
            await destination.write_object(name, msgspec.msgpack.encode(Claim("", None)))
    # Entries alone would end an interrupted copy at a gap, or at a position whose blobs were not copied.
    await destination.write_object(*follower.chain.encode_partial_pack())
    if manifest:
        await snapshots.write_manifest(destination, manifest)
    *names, last_name = _list_unpacked_names(follower.chain)
    await _run_concurrently(copy_object, names, ENTRY_PREFETCH_COUNT)
    # The last entry marks the copy as finished.
    await copy_object(last_name)
    return follower.position


async def repair_log(source: StoreSet, destination: StoreSet) -> int:
    """Put back the claims, entries, packs and live blobs that `destination` has lost. Return their number.

    Its last entry stays the same, so it is safe beside a leader. Raises `ObjectLostError` if it cannot be
    opened afterwards.
    """
    stored_names, last_name = await _list_destination(destination)
    original, repaired = LogFollower(source), LogFollower(destination)
    await original.catch_up()
    repaired_names: set[str] = set()

    async def repair_object(name: str) -> None:
        try:
            await destination.read_object(name)
        except ObjectLostError:
            content = original.chain.find_unpacked_entry(name) or await source.read_object(name)
            await destination.write_object(name, content)
            repaired_names.add(name)

    # The destination may need its packs and entries to be opened, so they come first.
    last_index = parse_index(last_name) if last_name else -1
    packs = {name for name in original.chain.live_blobs if name.startswith(PACK_PREFIX)}
    names = [name for name in packs if parse_pack_indices(name)[-1] < last_index]
    claim_names = [
        name for name in (await quorum.list_quorum(source, "")).list_names() if name.endswith(CLAIM_SUFFIX)
    ]
    names += sorted(name for name in claim_names if name < last_name)
    await _run_concurrently(repair_object, names, CONCURRENT_BLOB_COUNT)
    # Entries that are in a pack of the destination are not lost.
    first_index = original.chain.packed_count
    for name in await list_packs(destination, first_index):
        if not name.endswith(PARTIAL_SUFFIX):
            first_index = max(first_index, parse_pack_indices(name).stop)
    names = [name for name in _list_unpacked_names(original.chain) if name <= last_name]
    await _run_concurrently(
        repair_object, [name for name in names if parse_index(name) >= first_index], ENTRY_PREFETCH_COUNT
    )
    try:
        with contextlib.suppress(LogNotFoundError):
            await repaired.catch_up()
    except ObjectLostError as error:
        # `restart_log` continues before the gap, which is usually at the source's position.
        await _run_concurrently(repair_object, original.chain.live_blobs - packs, CONCURRENT_BLOB_COUNT)
        raise ObjectLostError(
            f"the backup is restored, but later entries follow a gap ({error}). Without a newer backup, give "
            "them up with `splittune admin RUN recover --discard-entries`"
        ) from None
    # Where the two histories differ, the objects were not lost, and no reader follows them.
    epochs = (epoch for _, epoch in repaired.chain.epoch_starts)
    repaired_names &= {
        *_list_unpacked_names(repaired.chain),
        *repaired.chain.live_blobs,
        *map(format_claim_name, epochs),
    }
    # `copy_log` skips a damaged blob of a lost entry, because the destination lists it.
    blob_names = ((repaired.chain.live_blobs | stored_names) & original.chain.live_blobs) - packs
    await _run_concurrently(repair_object, blob_names, CONCURRENT_BLOB_COUNT)
    return len(repaired_names)


def _list_unpacked_names(chain: Chain) -> list[str]:
    return list(map(chain.get_entry_name, range(chain.packed_count, chain.next_index)))


async def _list_destination(stores: StoreSet) -> tuple[set[str], str]:
    """Return the names that a majority has, and the highest entry on any store, also in a partial pack."""

    async def list_names(member: Member) -> list[str]:
        prefixes = (LOG_PREFIX, BLOB_PREFIX, PACK_PREFIX, SNAPSHOT_PREFIX)
        return [name for prefix in prefixes for name in (await member.list_objects(prefix)).names]

    listings = await stores.gather_results(list_names, stores.is_all)
    counts = collections.Counter(itertools.chain(*listings.values()))
    packed_names = [parse_last_entry_name(name) for name in counts if name.endswith(PARTIAL_SUFFIX)]
    last_name = max([*(name for name in counts if name.endswith(ENTRY_SUFFIX)), *packed_names], default="")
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
