"""Divides a shared limit among clients, so that the client with the most items loses one first."""

from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar

Item = TypeVar("Item")


def rank_by_client(items: Sequence[Item], get_client: Callable[[Item], Hashable]) -> list[tuple[int, Item]]:
    """Pair each of `items`, which are oldest first, with the number of its client's newer ones."""
    remaining_counts = Counter(map(get_client, items))
    ranked = []
    for item in items:
        remaining_counts[get_client(item)] -= 1
        ranked.append((remaining_counts[get_client(item)], item))
    return ranked


def select_excess_items(
    items: Sequence[Item], get_client: Callable[[Item], Hashable], limit: int
) -> list[Item]:
    """Return the oldest items of the clients with the most, without which `limit` items remain."""
    ranked = sorted(rank_by_client(items, get_client), key=lambda pair: -pair[0])
    return [item for _, item in ranked[: max(len(items) - limit, 0)]]
