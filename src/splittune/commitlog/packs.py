"""Consecutive committed entries in one object, which replaces theirs."""

import msgspec

from splittune.commitlog.format import (
    PACK_PREFIX,
    PARTIAL_SUFFIX,
    EncodedEntry,
    Entry,
    decode_object,
    parse_index,
    parse_pack_indices,
)
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import ObjectLostError, StoreUnavailableError
from splittune.objects.interface import Listing

PACK_SIZE_BYTES = 4 * 2**20
MAX_PACK_ENTRY_COUNT = 1024
"""Each commit lists `log/`, for which MinIO reads the names of all entries that have their own objects."""


def select_full_pack(contents: list[bytes]) -> list[bytes]:
    """Return the first entries if they fill a pack. All leaders select the same, so packs do not overlap."""
    size_bytes = 0
    for count, content in enumerate(contents, 1):
        size_bytes += len(content)
        if size_bytes >= PACK_SIZE_BYTES or count == MAX_PACK_ENTRY_COUNT:
            return contents[:count]
    return []


async def read_pack(stores: StoreSet, name: str) -> list[EncodedEntry]:
    contents = msgspec.msgpack.decode(await stores.read_object(name), type=list[bytes])
    return [EncodedEntry(decode_object(name, content, Entry), content) for content in contents]


async def list_packs(stores: StoreSet, index: int) -> list[str]:
    """Return the packs from the one with the entry at `index` on, or none if no store has that one.

    Partial packs are included only if they have that entry, and follow the others, longest first.
    """

    def select_names(listings: dict[Member, Listing]) -> list[str]:
        names = sorted({name for listing in listings.values() for name in listing.names})
        holders = [name for name in names if index in parse_pack_indices(name)]
        full_names = [name for name in names if holders and not name.endswith(PARTIAL_SUFFIX)]
        return full_names + [name for name in reversed(holders) if name.endswith(PARTIAL_SUFFIX)]

    listings = await stores.gather_results(
        lambda member: member.list_objects(PACK_PREFIX, f"{PACK_PREFIX}{index:012}"),
        lambda results: (
            stores.is_all(results) or (stores.is_majority(results) and bool(select_names(results)))
        ),
    )
    return select_names(listings)


async def read_entry(stores: StoreSet, name: str) -> EncodedEntry:
    """Read an entry from its own object, or else from a pack."""
    try:
        return await read_unpacked_entry(stores, name)
    except StoreUnavailableError as error:
        index, errors = parse_index(name), [error]
    for pack_name in await list_packs(stores, index):
        if index in (indices := parse_pack_indices(pack_name)):
            try:
                encoded = (await read_pack(stores, pack_name))[index - indices.start]
            except StoreUnavailableError as error:
                # It may belong to a history that a recovery has given up, or another pack has the entry too.
                errors.append(error)
            else:
                if encoded.name == name:
                    return encoded
    # An unreachable store may have a copy, so an outage takes precedence over a loss.
    raise min(reversed(errors), key=lambda error: isinstance(error, ObjectLostError))


async def read_unpacked_entry(stores: StoreSet, name: str) -> EncodedEntry:
    content = await stores.read_object(name)
    return EncodedEntry(decode_object(name, content, Entry), content)
