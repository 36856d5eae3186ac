"""The rules that decide, from listings of `log/`, what is committed and who is fenced."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from splittune.commitlog.format import ENTRY_SUFFIX, LOG_PREFIX, parse_epoch
from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import NotLeaderError, StoreUnavailableError
from splittune.objects.interface import Listing

Listings = dict[Member, Listing]


class QuorumView(NamedTuple):
    """Listings that include every entry and claim that was committed before they were requested."""

    listings: Listings
    is_stable_and_total: bool
    """Whether every store was listed twice under one boot, so that no copy can have been overlooked."""

    def list_names(self) -> list[str]:
        return sorted({name for listing in self.listings.values() for name in listing.names})

    def find_highest_epoch(self) -> str:
        return max(map(_get_highest_epoch, self.listings.values()))

    def remove_epoch(self, epoch: str) -> "QuorumView":
        listings = {
            member: msgspec.structs.replace(
                listing, names=[name for name in listing.names if parse_epoch(name) != epoch]
            )
            for member, listing in self.listings.items()
        }
        return self._replace(listings=listings)


def is_confirmed_quorum(stores: StoreSet, listings: Listings) -> bool:
    """Whether this is a majority whose confirmed members alone intersect every other majority."""
    confirmed_count = sum(listing.is_confirmed for listing in listings.values())
    return stores.is_majority(listings) and confirmed_count + stores.majority_count > len(stores.members)


def select_holders(listings: Listings, name: str) -> Listings:
    """Return the listings that have `name` and no higher epoch."""
    return {
        member: listing
        for member, listing in listings.items()
        if name in listing.names and _get_highest_epoch(listing) == parse_epoch(name)
    }


def is_committed(stores: StoreSet, view: QuorumView, name: str) -> bool:
    """Whether `view` proves that every higher epoch will find `name`."""
    holders = select_holders(view.listings, name)
    return is_confirmed_quorum(stores, holders) or (
        view.is_stable_and_total
        and stores.is_majority(holders)
        and view.find_highest_epoch() == parse_epoch(name)
    )


async def list_quorum(stores: StoreSet, start_after: str) -> QuorumView:
    listings = await stores.gather_results(
        lambda member: member.list_objects(LOG_PREFIX, start_after),
        lambda results: is_confirmed_quorum(stores, results) or stores.is_all(results),
    )
    if is_confirmed_quorum(stores, listings):
        return QuorumView(listings, False)
    return await repeat_listings(stores, listings, start_after)


async def list_all(stores: StoreSet, start_after: str) -> QuorumView:
    listings = await stores.gather_results(
        lambda member: member.list_objects(LOG_PREFIX, start_after), stores.is_all
    )
    return await repeat_listings(stores, listings, start_after)


async def repeat_listings(stores: StoreSet, previous: Listings, start_after: str) -> QuorumView:
    """List the same stores again. With equal boots, all had their `previous` names at one instant."""
    listings = await stores.gather_results(
        lambda member: member.list_objects(LOG_PREFIX, start_after),
        lambda results: results.keys() >= previous.keys(),
    )
    if any(listings[member].boot_id != listing.boot_id for member, listing in previous.items()):
        raise StoreUnavailableError("a replica restarted between two listings")
    return QuorumView({member: listings[member] for member in previous}, stores.is_all(previous))


async def commit_object(
    stores: StoreSet,
    name: str,
    content: bytes,
    start_after: str,
    *,
    is_new: bool = True,
    observe_listing: Callable[[Member, Listing], Awaitable[None]] | None = None,
) -> QuorumView:
    """Make one attempt to commit a claim or an entry, and return the listings that prove it.

    Unless `is_new`, only the stores that lack the object get it, and the call proves that its epoch was
    still the highest when the call began.
    """
    sealed = stores.seal_object(name, content)
    write_errors: dict[Member, StoreUnavailableError] = {}

    async def write_and_list(member: Member) -> Listing:
        listing = None if is_new else await member.list_objects(LOG_PREFIX, start_after)
        if listing is None or name not in listing.names:
            try:
                listing = await member.put_log_object(name, sealed, start_after)
            except StoreUnavailableError as error:
                # A store with a full disk can still show that it has no higher epoch.
                listing, write_errors[member] = None, error
            listing = listing or await member.list_objects(LOG_PREFIX, start_after)
        _require_highest_epoch(name, _get_highest_epoch(listing))
        if observe_listing:
            await observe_listing(member, listing)
        return listing

    def select_durable_holders(listings: Listings) -> Listings:
        """After a failed fsync, a store lists the object, and loses it at the next mount."""
        return {key: item for key, item in select_holders(listings, name).items() if key not in write_errors}

    def has_quorum_of_holders(listings: Listings) -> bool:
        return is_confirmed_quorum(stores, select_durable_holders(listings))

    listings = await stores.gather_results(
        write_and_list, lambda results: has_quorum_of_holders(results) or stores.is_all(results)
    )
    holders, is_claim = select_durable_holders(listings), not name.endswith(ENTRY_SUFFIX)
    if has_quorum_of_holders(listings):
        # Between the first two listings of a claim, one replica could forget it and be confirmed by the
        # previous leader.
        view = (
            await repeat_listings(stores, holders, start_after) if is_claim else QuorumView(listings, False)
        )
    elif stores.is_all(holders) if is_claim else stores.is_majority(holders):
        # A claim needs all stores here. One without it could complete the commit of an entry that a
        # restarted replica has acknowledged and lost.
        view = await repeat_listings(stores, listings, start_after)
    else:
        reasons = (
            "; ".join(map(str, write_errors.values())) or "the stores acknowledged it, but do not list it"
        )
        raise StoreUnavailableError(f"{stores.prefix}{name} was not stored: {reasons}")
    _require_highest_epoch(name, view.find_highest_epoch())
    return view


def _get_highest_epoch(listing: Listing) -> str:
    return parse_epoch(listing.names[-1]) if listing.names else ""


def _require_highest_epoch(name: str, highest_epoch: str) -> None:
    if highest_epoch > parse_epoch(name):
        raise NotLeaderError(f"the epoch {highest_epoch} has replaced this process's {parse_epoch(name)}")
