"""The choice of a shard for a phone."""

import math
import random
import statistics
from collections.abc import Sequence
from urllib.parse import urlsplit

from splittune.ledger.records import ShardLease
from splittune.protocol.messages import JoinRequest, ShardAddress

FALLBACK_SHARD_COUNT = 4
REFERRAL_HALF_LIFE_SECONDS = 1.0
OWN_LOAD_FACTOR = 0.8
"""Favours this shard for a phone that has lost its own, which spares the phone a second TLS handshake."""
MAX_TARGET_LOAD_RATIO = 0.75
"""A phone moves to a shard that then has less than this part of the load that its own shard has now."""
BUSY_MOVE_INTERVAL_SECONDS = 30.0
"""A phone with steps in flight can take this long to leave, and until then no shard's load shows its move."""


class Router:
    """Keeps a phone on the shard that has queued it, and sends other phones to lightly loaded shards.

    Reported loads lag. So recent referrals count as load, and the choice is the better of two random shards,
    which keeps a wave of phones from all going to the same one.
    """

    def __init__(self, shard_id: str, worker_count: int, random_source: random.Random) -> None:
        """`worker_count` is this shard's, and stands in for that of the others."""
        self._worker_count = worker_count
        self._shard_id = shard_id
        self._random = random_source
        self._referrals: dict[str, float] = {}
        self._decay_time = 0.0
        self._overload_time = math.inf
        """Since when this shard's load has been above the mean without a phone's move."""

    def choose_shards(
        self, request: JoinRequest, leases: Sequence[ShardLease], now: float
    ) -> list[ShardAddress]:
        """Return the chosen shard, then fallbacks. Empty if no shard is usable."""
        # The phone has reached this shard, whatever it reports about its URL.
        silent_urls = set(request.unreachable_urls) - {lease.url for lease in leases if self._is_own(lease)}
        usable = [lease for lease in leases if not lease.is_draining and lease.url not in silent_urls]
        if not usable:
            return []
        silent_hosts = {urlsplit(lease.url).hostname for lease in leases if lease.url in silent_urls}
        if silent_hosts:
            usable = [lease for lease in usable if urlsplit(lease.url).hostname not in silent_hosts] or usable
        self._random.shuffle(usable)
        chosen = next((lease for lease in usable if lease.shard_id == request.preferred_shard_id), None)
        if chosen is None:
            loads = self._estimate_loads(leases, now)
            if request.preferred_shard_id is not None and self._shard_id in loads:
                # Such a phone asks a random fallback, so this shard is itself a random choice.
                usable.sort(key=self._is_own, reverse=True)
                loads[self._shard_id] *= OWN_LOAD_FACTOR
            chosen = min(usable[:2], key=lambda lease: loads[lease.shard_id])
            self._referrals[chosen.shard_id] += max(request.planned_token_count, 1) / self._worker_count
        usable.remove(chosen)
        shards = _add_fallbacks(chosen, usable)
        return [ShardAddress(lease.shard_id, lease.url) for lease in shards]

    def choose_rebalancing_target(
        self,
        remaining_token_count: int,
        leases: Sequence[ShardLease],
        now: float,
        *,
        has_step_in_flight: bool = False,
    ) -> ShardLease | None:
        """Return the shard to which one of this shard's phones should move, if any."""
        loads = self._estimate_loads([lease for lease in leases if not lease.is_draining], now)
        if self._shard_id not in loads or loads[self._shard_id] < statistics.fmean(loads.values()):
            self._overload_time = math.inf
            return None
        self._overload_time = min(self._overload_time, now)
        if not has_step_in_flight:
            target_id = min(loads, key=loads.__getitem__)
        elif now >= self._overload_time + BUSY_MOVE_INTERVAL_SECONDS:
            # The referral decays before the phone arrives, so all shards would choose the least loaded one.
            target_id = self._random.choice(list(loads))
        else:
            return None
        phone_load = remaining_token_count / self._worker_count
        if loads[target_id] + phone_load >= MAX_TARGET_LOAD_RATIO * loads[self._shard_id]:
            return None
        # Every shard sees the same target, and may send it a phone at the same time.
        self._referrals[target_id] += len(loads) * phone_load
        self._overload_time = now
        return next(lease for lease in leases if lease.shard_id == target_id)

    def _is_own(self, lease: ShardLease) -> bool:
        return lease.shard_id == self._shard_id

    def _estimate_loads(self, leases: Sequence[ShardLease], now: float) -> dict[str, float]:
        decay = 0.5 ** (max(0.0, now - self._decay_time) / REFERRAL_HALF_LIFE_SECONDS)
        self._referrals = {
            lease.shard_id: self._referrals.get(lease.shard_id, 0.0) * decay for lease in leases
        }
        self._decay_time = now
        return {lease.shard_id: lease.load + self._referrals[lease.shard_id] for lease in leases}


def _add_fallbacks(chosen: ShardLease, others: Sequence[ShardLease]) -> list[ShardLease]:
    """Prefer shards on different machines, since those of one machine fail together."""
    by_host = {urlsplit(chosen.url).hostname: chosen}
    for lease in others:
        if len(by_host) <= FALLBACK_SHARD_COUNT:
            by_host.setdefault(urlsplit(lease.url).hostname, lease)
    leases = {lease.shard_id: lease for lease in (*by_host.values(), *others)}
    return list(leases.values())[: 1 + FALLBACK_SHARD_COUNT]
