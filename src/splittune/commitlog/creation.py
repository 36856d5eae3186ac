"""Creates a log. A server that finds none never does, since the store may only have lost it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from splittune.commitlog import quorum
from splittune.commitlog.chain import Chain
from splittune.commitlog.claiming import claim_epoch
from splittune.commitlog.follower import LogFollower
from splittune.commitlog.format import LOG_PREFIX, EncodedEntry, Entry
from splittune.commitlog.leader import LogLeader
from splittune.commitlog.snapshots import find_listing_start
from splittune.commitlog.store_set import StoreSet
from splittune.commitlog.tail import find_tail, list_packed_tails
from splittune.errors import LogExistsError


@contextlib.asynccontextmanager
async def create_log(stores: StoreSet) -> AsyncIterator[LogLeader]:
    """Yield the leader of an empty log, which others see only after the block or `LogLeader.publish`.

    An interrupted creation can be repeated, and of concurrent ones at most one succeeds.
    """
    # This first check keeps the claim from fencing the leader of an existing log.
    if await has_log(stores):
        raise _create_exists_error(stores)
    view = await quorum.list_quorum(stores, "")
    epoch, _, tail = await claim_epoch(stores, "", view.find_highest_epoch(), Chain())
    if _is_published(tail):
        # A concurrent creation has won. Until an entry follows this claim, readers cannot decide its tail.
        await (await LogFollower(stores).claim()).close()
        raise _create_exists_error(stores)
    first, chain = EncodedEntry(Entry(0, epoch, None, None, None, 0, 0, 0)), Chain()
    await quorum.commit_object(stores, first.name, first.content, "")
    chain.append_entry(first)
    leader = LogLeader(stores, chain, first, None)
    try:
        yield leader
        await leader.publish()
    finally:
        await leader.close()


async def confirm_unused_prefix(stores: StoreSet) -> None:
    """No replica can have forgotten an object of a log that nobody has written yet, so each may count."""
    listings = await stores.gather_results(lambda member: member.list_objects(LOG_PREFIX), stores.is_majority)
    await asyncio.gather(
        *(member.confirm_boot(LOG_PREFIX, item.boot_id) for member, item in listings.items())
    )


async def has_log(stores: StoreSet) -> bool:
    """Return whether a log's creation was completed, without replaying it."""
    if await find_listing_start(stores):
        return True
    view = await quorum.list_quorum(stores, "")
    # Only a published log has partial packs.
    return _is_published(await find_tail(stores, view, "")) or bool(await list_packed_tails(stores, view))


def _create_exists_error(stores: StoreSet) -> LogExistsError:
    return LogExistsError(f"the store already has a log under {stores.prefix!r}; use an empty store")


def _is_published(tail: EncodedEntry | None) -> bool:
    return tail is not None and tail.entry.publication_index is not None
