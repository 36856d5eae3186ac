"""The order in which a phone tries the shards."""

import random
from collections.abc import Iterable, Sequence

from splittune.protocol.runs import ListedRun


def list_shard_urls(run: ListedRun) -> tuple[str, ...]:
    return tuple(shard.url for shard in run.shards)


def order_shard_urls(
    preferred_urls: Iterable[str], seed_urls: Sequence[str], max_seed_count: int | None = None
) -> list[str]:
    """Return `preferred_urls`, then `seed_urls` in random order. A shard that was down may have returned."""
    shuffled_urls = random.SystemRandom().sample(seed_urls, len(seed_urls))
    return list(dict.fromkeys([*preferred_urls, *shuffled_urls[:max_seed_count]]))
