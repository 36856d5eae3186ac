"""Backup and restore, which both copy a committed prefix of a log into another store."""

import collections
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable

import msgspec

from splittune.commitlog import quorum, snapshots
from splittune.commitlog.chain import ENTRY_PREFETCH_COUNT, Chain, map_concurrently
from splittune.commitlog.follower import LogFollower
from splittune.commitlog.format import (
    BLOB_PREFIX,
    CLAIM_SUFFIX,
    ENTRY_SUFFIX,
    LOG_PREFIX,
    MANIFEST_SUFFIX,
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    SNAPSHOT_PREFIX,
    Claim,
    Entry,
    LogPosition,
    format_claim_name,
    format_entry_name,
    parse_epoch,
    parse_index,
    parse_last_entry_name,
    parse_pack_indices,
    parse_position,
)
from splittune.commitlog.packs import list_packs
from splittune.commitlog.pins import MAX_INDEX, Pin
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import (
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    ObjectLostError,
    StoreUnavailableError,
)

CONCURRENT_BLOB_COUNT = 6
"""Fewer than the connections to a database, so that a pin never waits for a transfer."""
MAX_BLOB_ROUND_COUNT = 20


CheckLosses = Callable[[StoreSet, set[str]], Awaitable[None]]
"""Gets the live blobs and packs that a store has lost, and raises unless a copy may lack them."""
ResumeHistory = Callable[[StoreSet, list[LogPosition]], Awaitable[object]]
"""Makes a store continue the history that has the positions, if another one hides it."""


async def refuse_losses(stores: StoreSet, names: set[str]) -> None:
    raise stores.create_loss_error(min(names))


async def copy_log(
    source: StoreSet,
    destination: StoreSet,
    watermarks: Iterable[LogPosition] = (),
    check_losses: CheckLosses = refuse_losses,
    *,
    keeps_position: bool = False,
    resume_history: ResumeHistory | None = None,
) -> LogPosition:
    """Copy all that was committed before the call, read the copy back, and return its last position.

    It writes only pins to `source`, whose leader may run, and deletes nothing. `destination` is empty, or has
    an earlier, interrupted or damaged copy, which is completed. One PUT moves it to the new position.
    With `keeps_position`, the copy ends before that PUT. With `resume_history`, the destination may have
    entries that the source lacks, which are given up.
    """
    stored_names, last_name = await _list_destination(destination)
    follower, pin = LogFollower(source, None, watermarks), Pin(source)
    intact_names: set[str] = set()

    async def advance_position() -> None:
        pin.index = MAX_INDEX
        await _catch_up(follower)
        pin.index = follower.position.index

    async def copy_object(name: str) -> None:
        if name in stored_names and await _is_intact(destination, name):
            intact_names.add(name)
        else:
            content = follower.chain.find_unpacked_entry(name) or await source.read_object(name)
            await destination.write_object(name, content)

    async def copy_parts(manifest: snapshots.Manifest) -> snapshots.Manifest:
        if (position := manifest.chain.position) and not follower.contains_position(position):
            follower.add_watermark(position)
            await advance_position()
        await _run_concurrently(copy_object, manifest.part_names, CONCURRENT_BLOB_COUNT)
        return manifest

    async with pin.keep_renewed():
        await advance_position()
        last_position = parse_position(last_name) if last_name and not resume_history else None
        if last_position and not follower.contains_position(last_position):
            raise LogExistsError(
                f"the destination has the entry {destination.prefix}{last_name}, which the source lacks; "
                "use an empty destination"
            )
        # What the leader may delete comes first. The follower has the unpacked entries in memory.
        manifest = await snapshots.use_newest_snapshot(
            source, copy_parts, may_precede_packs=follower.may_precede_packs
        )
        lost_names = await _visit_live_blobs(follower, copy_object, advance_position)
    if lost_names:
        await check_losses(source, lost_names)
    if keeps_position:
        return follower.position

    # Readers ignore the objects of an epoch without a claim. These claims omit the source's addresses.
    for epoch in sorted({follower.position.epoch, *([parse_epoch(manifest.name)] if manifest else [])}):
        if (name := format_claim_name(epoch)) not in stored_names or not await _is_intact(destination, name):
            # If the copy ends here, readers could no longer tell that the earlier last entry is committed.
            is_hidden = last_position is not None and last_position.epoch < epoch
            claim = Claim("", last_position if is_hidden else None)
            await destination.write_object(name, msgspec.msgpack.encode(claim))
    # Entries alone would end an interrupted copy at a gap, or at a position whose blobs were not copied.
    chain = follower.chain
    if chain.has_packing_backlog:
        # The last entry alone makes an interrupted copy fail at its gap.
        chain = msgspec.structs.replace(chain, unpacked_entries=chain.unpacked_entries[-1:])
    await destination.write_object(*chain.encode_partial_pack())
    if manifest:
        await snapshots.write_manifest(destination, manifest)
    *names, last_name = _list_unpacked_names(follower.chain)
    await _run_concurrently(copy_object, names, ENTRY_PREFETCH_COUNT)
    if resume_history:
        await resume_history(destination, [follower.position])
    if missing_names := await read_back_log(destination, follower.position, intact_names | lost_names):
        raise ObjectLostError(
            f"the destination has confirmed {destination.prefix}{min(missing_names)}, but does not return it"
        )
    # The last entry marks the copy as finished.
    await copy_object(last_name)
    return follower.position


async def read_back_log(
    stores: StoreSet, position: LogPosition | None = None, skipped_names: Collection[str] = ()
) -> set[str]:
    """Read all that a cold start reads, and the live blobs and packs. Return those that are lost.

    Raises `LedgerRollbackError` if the log lacks `position`.
    """
    follower = LogFollower(stores, _SnapshotReader())

    async def read_blob(name: str) -> None:
        if name not in skipped_names:
            await stores.read_object(name)

    await _catch_up(follower)
    if position and not follower.contains_position(position):
        raise LedgerRollbackError(
            f"the destination lacks entry {position.index} of epoch {position.epoch}, and ends with entry "
            f"{follower.position.index} of epoch {follower.position.epoch}; use an empty destination"
        )
    return await _visit_live_blobs(follower, read_blob, lambda: _catch_up(follower))


async def find_last_record(stores: StoreSet, content: bytes = b"") -> LogPosition:
    """Return the position of the last entry with a record that contains `content`."""
    follower = LogFollower(stores)
    await _catch_up(follower)
    first_index = follower.chain.packed_count
    while True:
        entries = follower.iterate_entries(first_index)
        positions = [
            position async for position, records in entries if any(content in item for item in records)
        ]
        if positions or not first_index:
            return positions[-1] if positions else follower.position
        first_index = max(2 * first_index - follower.chain.next_index, 0)


async def find_last_acknowledgement(stores: StoreSet) -> LogPosition:
    follower = LogFollower(stores)
    await _catch_up(follower)
    entry = msgspec.msgpack.decode(follower.chain.unpacked_entries[-1], type=Entry)
    return parse_position(follower.chain.get_entry_name(entry.get_acknowledged_index()))


async def repair_log(source: StoreSet, destination: StoreSet) -> int:
    """Put back the claims, entries, packs and live blobs that `destination` has lost. Return their number.

    Its last entry stays the same, so it is safe beside a leader. Raises `ObjectLostError` if it cannot be
    opened afterwards.
    """
    stored_names, last_name = await _list_destination(destination)
    original, repaired = LogFollower(source), LogFollower(destination)
    await original.catch_up()
    repaired_names: set[str] = set()

    lost_names: list[str] = []

    async def check_object(name: str) -> None:
        try:
            await destination.read_object(name)
        except ObjectLostError:
            lost_names.append(name)

    async def repair_object(name: str) -> None:
        # The source's own losses are for the leader to report.
        with contextlib.suppress(ObjectLostError):
            content = original.chain.find_unpacked_entry(name) or _build_pack(original.chain, name)
            await destination.write_object(name, content or await source.read_object(name))
            repaired_names.add(name)

    async def find_lost_objects(names: Iterable[str], max_call_count: int) -> list[str]:
        lost_names.clear()
        await _run_concurrently(check_object, names, max_call_count)
        return sorted(lost_names)

    async def repair_blobs(names: Iterable[str]) -> None:
        names = await find_lost_objects(names, CONCURRENT_BLOB_COUNT)
        await _run_concurrently(repair_object, names, CONCURRENT_BLOB_COUNT)

    last_index = parse_index(last_name) if last_name else -1
    packs = {name for name in original.chain.live_blobs if name.startswith(PACK_PREFIX)}
    names = [name for name in packs if parse_pack_indices(name)[-1] < last_index]
    names += [name for name in stored_names if _has_pack_entries(original.chain, name)]
    claim_names = [
        name for name in (await quorum.list_quorum(source, "")).list_names() if name.endswith(CLAIM_SUFFIX)
    ]
    names += sorted(name for name in claim_names if name < last_name)
    log_names = await find_lost_objects(names, CONCURRENT_BLOB_COUNT)
    # Entries that are in a pack of the destination are not lost.
    first_index = original.chain.packed_count
    for name in await list_packs(destination, first_index):
        if not name.endswith(PARTIAL_SUFFIX):
            first_index = max(first_index, parse_pack_indices(name).stop)
    names = [name for name in _list_unpacked_names(original.chain) if name <= last_name]
    log_names += await find_lost_objects(
        [name for name in names if parse_index(name) >= first_index], ENTRY_PREFETCH_COUNT
    )
    if log_names:
        # A leader may start once the log opens, and would give up an average or a momentum that is missing.
        await repair_blobs(original.chain.live_blobs - packs)
        await _run_concurrently(repair_object, log_names, CONCURRENT_BLOB_COUNT)
    try:
        await repaired.catch_up()
    except LogNotFoundError:
        return 0
    except ObjectLostError as error:
        # `restart_log` continues before the gap, which is usually at the source's position.
        await repair_blobs(original.chain.live_blobs - packs)
        raise ObjectLostError(
            f"the backup is restored, but later entries follow a gap ({error}). Without a newer backup, give "
            "them up with `splittune admin RUN recover --discard-entries`"
        ) from None
    await repair_blobs((repaired.chain.live_blobs & original.chain.live_blobs) - packs)
    await repair_blobs(name for name in repaired.chain.live_blobs if _has_pack_entries(original.chain, name))
    # Where the two histories differ, the objects were not lost, and no reader follows them.
    epochs = (epoch for _, epoch in repaired.chain.epoch_starts)
    own_names = {*_list_unpacked_names(repaired.chain), *map(format_claim_name, epochs)}
    return len(repaired_names & (own_names | repaired.chain.live_blobs))


def _has_pack_entries(chain: Chain, name: str) -> bool:
    """Whether `name` is a full pack of entries that are still unpacked in `chain`."""
    if not name.startswith(PACK_PREFIX) or name.endswith(PARTIAL_SUFFIX):
        return False
    last_entry = chain.find_unpacked_entry(parse_last_entry_name(name))
    return last_entry is not None and parse_pack_indices(name).start >= chain.packed_count


def _build_pack(chain: Chain, name: str) -> bytes | None:
    if not _has_pack_entries(chain, name):
        return None
    offsets = (index - chain.packed_count for index in parse_pack_indices(name))
    return msgspec.msgpack.encode([chain.unpacked_entries[offset] for offset in offsets])


class _SnapshotReader:
    def apply_record(self, record: bytes) -> None:
        pass

    async def restore_snapshot(self, parts: AsyncIterator[bytes]) -> None:
        async for _ in parts:
            pass


async def _catch_up(follower: LogFollower) -> None:
    if not await follower.catch_up():
        raise StoreUnavailableError("the stores disagree about the last entry; retry, or start an aggregator")


async def _is_intact(stores: StoreSet, name: str) -> bool:
    with contextlib.suppress(StoreUnavailableError):
        await stores.read_object(name)
        return True
    return False


def _list_unpacked_names(chain: Chain) -> list[str]:
    return list(map(chain.get_entry_name, range(chain.packed_count, chain.next_index)))


async def _list_destination(stores: StoreSet) -> tuple[set[str], str]:
    """Return the names that a majority has, and the highest entry that any store's names prove."""

    async def list_names(member: Member) -> list[str]:
        prefixes = (LOG_PREFIX, BLOB_PREFIX, PACK_PREFIX, SNAPSHOT_PREFIX)
        return [name for prefix in prefixes for name in (await member.list_objects(prefix)).names]

    listings = await stores.gather_results(list_names, stores.is_all)
    counts = collections.Counter(itertools.chain(*listings.values()))
    packed_names = [parse_last_entry_name(name) for name in counts if name.endswith(PARTIAL_SUFFIX)]
    manifest_names = (name for name in counts if name.endswith(MANIFEST_SUFFIX))
    packed_names += [format_entry_name(parse_epoch(name), parse_index(name)) for name in manifest_names]
    last_name = max([*(name for name in counts if name.endswith(ENTRY_SUFFIX)), *packed_names], default="")
    return {name for name, count in counts.items() if count >= stores.majority_count}, last_name


async def _visit_live_blobs(
    follower: LogFollower,
    visit_blob: Callable[[str], Awaitable[None]],
    advance_position: Callable[[], Awaitable[None]],
) -> set[str]:
    """Visit the blobs of the follower's position, which advances if one was deleted. Return the lost ones."""
    visited_names: set[str] = set()
    errors: dict[str, StoreUnavailableError] = {}

    async def visit_and_record(name: str) -> None:
        try:
            await visit_blob(name)
            visited_names.add(name)
        except StoreUnavailableError as error:
            errors[name] = error

    for _ in range(MAX_BLOB_ROUND_COUNT):
        errors.clear()
        # The newest blobs are the first to be removed.
        names = sorted(follower.chain.live_blobs - visited_names, reverse=True)
        await _run_concurrently(visit_and_record, names, CONCURRENT_BLOB_COUNT)
        if not errors:
            return set()
        outages = [error for error in errors.values() if not isinstance(error, ObjectLostError)]
        latest = LogFollower(follower.stores)
        await latest.catch_up()
        if not errors.keys() <= latest.chain.live_blobs:
            await advance_position()
        elif not outages:
            return set(errors)
    raise next(iter(outages), None) or StoreUnavailableError(
        f"the leader deleted blobs before they were read, {MAX_BLOB_ROUND_COUNT} times; the store is intact. "
        "Pause the runs, or allow this command to write to the store, so that it can retain them"
    )


async def _run_concurrently(
    function: Callable[[str], Awaitable[None]], names: Iterable[str], max_call_count: int
) -> None:
    async with contextlib.aclosing(map_concurrently(function, names, max_call_count)) as results:
        async for _ in results:
            pass
