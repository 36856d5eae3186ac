"""A shard's claims on the limits of the whole fleet (journal/fleet-limit-claims.md). No I/O."""

import dataclasses
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.shard.admission.capacity import TokenReservation
from splittune.shard.admission.keyframe_budget import WINDOW_SECONDS
from splittune.store.records import ShardClaim, ShardLease

ROTATION_STEP_COUNT = 8
"""Steps per active phone, after which the remainder of `active_phone_limit` goes to the next shards."""


class ResourceCounts(NamedTuple):
    token_count: int
    phone_count: int
    keyframe_bytes: int
    """In one window."""


def compute_phone_share(
    shard_id: str, demands: Mapping[str, int], phone_limit: int, acknowledged_token_count: int
) -> int:
    """Return a max-min fair share of `phone_limit`, plus an equal part of what no shard demands."""
    spare_count = phone_limit - sum(demands.values())
    if spare_count >= 0:
        return demands[shard_id] + (spare_count + sorted(demands).index(shard_id)) // len(demands)
    limited_ids = sorted(demands, key=demands.__getitem__, reverse=True)
    remaining_count = phone_limit
    while demands[limited_ids[-1]] <= remaining_count // len(limited_ids):
        remaining_count -= demands[limited_ids.pop()]
    if shard_id not in limited_ids:
        return demands[shard_id]
    offset = acknowledged_token_count // (ROTATION_STEP_COUNT * NOMINAL_STEP_TOKEN_COUNT * phone_limit)
    rank = (sorted(limited_ids).index(shard_id) + offset) % len(limited_ids)
    return (remaining_count + rank) // len(limited_ids)


def has_starved_peer(shard_id: str, leases: Sequence[ShardLease]) -> bool:
    """Return whether this shard has recently admitted steps, while another admitted none of its waiting ones.

    Consecutive steps above a share would hold the other shard's tokens without a gap. The mean in
    `admitted_token_count` decays to 0, so a peer that waits for another reason blocks only for a while.
    """
    idle_leases = [lease for lease in leases if not lease.admitted_token_count]
    return all(lease.shard_id != shard_id for lease in idle_leases) and any(
        lease.demanded_phone_count and lease.claimed_phone_count for lease in idle_leases
    )


class FleetClaims:
    """Claims on tokens and phones end with their lease. One on keyframe bytes lasts for another window."""

    def __init__(self, shard_id: str) -> None:
        self._shard_id = shard_id
        self._reservations = (
            TokenReservation(),
            TokenReservation(min_count=0),
            TokenReservation(min_count=0),
        )
        self._keyframe_budget_bytes = 0
        self.expiry_count = 0
        self._expiry_times: dict[ShardClaim, float] = {}
        """When this shard first saw each claim as expired."""

    @property
    def reserved_counts(self) -> ResourceCounts:
        return ResourceCounts(*(reservation.token_count for reservation in self._reservations))

    def add_claims(self, lease: ShardLease, requested: ResourceCounts, used: ResourceCounts) -> ShardLease:
        claims = ResourceCounts(*map(TokenReservation.claim_tokens, self._reservations, requested, used))
        return dataclasses.replace(
            lease,
            claimed_token_count=claims.token_count,
            claimed_phone_count=claims.phone_count,
            claimed_keyframe_bytes=float(claims.keyframe_bytes),
            keyframe_budget_bytes=float(self._keyframe_budget_bytes),
        )

    def confirm_claims(self, claims: Sequence[ShardClaim], limits: ResourceCounts, now: float) -> bool:
        """Call after a renewal. Return False if the lease had expired, which has ended all earlier claims."""
        self._expiry_times = {
            claim: self._expiry_times.get(claim, now) for claim in claims if claim.is_expired
        }
        previous_expiry_count = self.expiry_count
        token_count, phone_count, keyframe_bytes = limits
        self._keyframe_budget_bytes = limits.keyframe_bytes
        for claim in claims:
            if claim.shard_id == self._shard_id:
                self.expiry_count = claim.expiry_count
                continue
            if not claim.is_expired:
                token_count -= claim.claimed_token_count
                phone_count -= claim.claimed_phone_count
            if now - self._expiry_times.get(claim, now) <= WINDOW_SECONDS:
                # A claim on a larger budget counts as the same share of this shard's.
                budget_bytes = max(claim.keyframe_budget_bytes, limits.keyframe_bytes)
                keyframe_bytes -= claim.claimed_keyframe_bytes * limits.keyframe_bytes // budget_bytes
        has_kept_lease = self.expiry_count == previous_expiry_count
        unclaimed_counts = (token_count, phone_count, keyframe_bytes)
        for reservation, unclaimed_count in zip(self._reservations, unclaimed_counts, strict=True):
            reservation.confirm_claim(unclaimed_count if has_kept_lease else 0)
        return has_kept_lease
