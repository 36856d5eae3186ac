"""Copies of the state at a committed position. They only save replay time, so any may be lost."""

from collections.abc import AsyncGenerator, AsyncIterable, Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec

from splittune.commitlog.chain import Chain, map_concurrently
from splittune.commitlog.foreign_epochs import is_foreign_epoch
from splittune.commitlog.format import (
    ENTRY_SUFFIX,
    MANIFEST_SUFFIX,
    SNAPSHOT_PREFIX,
    StoredObject,
    create_snapshot_stem,
    decode_object,
    format_entry_name,
    parse_epoch,
    parse_index,
)
from splittune.commitlog.store_set import StoreSet
from splittune.errors import ObjectLostError, StoreUnavailableError

PART_PREFETCH_COUNT = 8
RETAINED_SNAPSHOT_COUNT = 2

Result = TypeVar("Result")


class Manifest(StoredObject):
    name: str
    chain: Chain
    part_names: list[str]


async def write_snapshot(
    stores: StoreSet, chain: Chain, parts: Iterable[bytes] | AsyncIterable[bytes], stem: str = ""
) -> int:
    """Return the size of the parts in bytes."""
    assert chain.position
    stem = stem or create_snapshot_stem(chain.position)
    manifest, size_bytes = Manifest(stem + MANIFEST_SUFFIX, chain, []), 0
    async for part in parts if isinstance(parts, AsyncIterable) else _iterate_asynchronously(parts):
        manifest.part_names.append(f"{stem}.{len(manifest.part_names):06}")
        await stores.write_object(manifest.part_names[-1], part)
        size_bytes += len(part)
    await write_manifest(stores, manifest)
    return size_bytes


async def write_manifest(stores: StoreSet, manifest: Manifest) -> None:
    await stores.write_object(manifest.name, msgspec.msgpack.encode(manifest))


def read_parts(stores: StoreSet, part_names: list[str]) -> AsyncGenerator[bytes, None]:
    return map_concurrently(stores.read_object, part_names, PART_PREFETCH_COUNT)


async def use_newest_snapshot(
    stores: StoreSet,
    use_snapshot: Callable[[Manifest], Awaitable[Result]],
    *,
    may_precede_packs: bool = False,
) -> Result | None:
    """Call `use_snapshot`, newest first, until it succeeds. Return None if every snapshot is lost."""
    failed_names: set[str] = set()
    outage = None
    # The listing is repeated, because a leader may have replaced the snapshots meanwhile.
    while name := await find_newest_manifest(stores, failed_names):
        try:
            manifest = decode_object(name, await stores.read_object(name), Manifest)
            if manifest.chain.unpacked_entries or may_precede_packs:
                return await use_snapshot(manifest)
            # It precedes packs, so all its entries still have their own objects, and are yet to be packed.
            failed_names.add(name)
        except StoreUnavailableError as error:
            failed_names.add(name)
            outage = outage if isinstance(error, ObjectLostError) else error
    if outage:
        # Waiting for the outage to end is faster than a replay of the whole history.
        raise outage
    return None


async def find_newest_manifest(stores: StoreSet, excluded_names: Iterable[str] = ()) -> str:
    for name in sorted(set(await _list_manifests(stores)).difference(excluded_names), reverse=True):
        if not await is_foreign_epoch(stores, parse_epoch(name)):
            return name
    return ""


async def find_listing_start(stores: StoreSet) -> str:
    """Return a `start_after` for `log/` that omits the entries before the newest snapshot."""
    name = await find_newest_manifest(stores)
    return name and format_entry_name(parse_epoch(name), parse_index(name)).removesuffix(ENTRY_SUFFIX)


def select_obsolete_names(names: set[str]) -> set[str]:
    """Return the objects of all snapshots that precede the retained ones."""
    manifest_names = sorted(name for name in names if name.endswith(MANIFEST_SUFFIX))
    if len(manifest_names) < RETAINED_SNAPSHOT_COUNT:
        return set()
    oldest_stem = manifest_names[-RETAINED_SNAPSHOT_COUNT].removesuffix(MANIFEST_SUFFIX)
    return {name for name in names if name < oldest_stem}


async def _list_manifests(stores: StoreSet) -> list[str]:
    listings = await stores.gather_results(
        lambda member: member.list_objects(SNAPSHOT_PREFIX), stores.is_majority
    )
    return [name for listing in listings.values() for name in listing.names if name.endswith(MANIFEST_SUFFIX)]


async def _iterate_asynchronously(parts: Iterable[bytes]) -> AsyncGenerator[bytes, None]:
    for part in parts:
        yield part
