"""Finds and deletes the blobs and snapshots that no committed state will need."""

import asyncio
import contextlib

from splittune.commitlog.store_set import Member, StoreSet
from splittune.errors import StoreUnavailableError

Inventory = dict[Member, set[str]]


async def list_inventory(stores: StoreSet, prefix: str) -> Inventory:
    """Return the names on each reachable store. The others keep their garbage until a later pass."""
    inventory: Inventory = {}

    async def list_member(member: Member) -> None:
        with contextlib.suppress(StoreUnavailableError):
            inventory[member] = set((await member.list_objects(prefix)).names)

    await asyncio.gather(*map(list_member, stores.members))
    return inventory


def merge_names(inventory: Inventory) -> set[str]:
    return set().union(*inventory.values())


async def delete_garbage(inventory: Inventory, garbage_names: set[str]) -> bool:
    """Return whether each store of `inventory` has deleted its part of `garbage_names`."""

    async def delete_from_member(member: Member) -> bool:
        try:
            if names := inventory[member] & garbage_names:
                await member.delete_objects(names)
        except StoreUnavailableError:
            return False
        return True

    return all(await asyncio.gather(*map(delete_from_member, inventory)))
