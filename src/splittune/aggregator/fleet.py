"""The leader's knowledge of the running shards and aggregators, and their shares of the limits. No I/O."""

import dataclasses
import math
from collections.abc import Mapping
from dataclasses import dataclass

from splittune.aggregator.shares import (
    KEYFRAME_WINDOW_SECONDS,
    KeyframeBucket,
    SharedLimit,
    compute_fractions,
)
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import AggregatorContact, Demand, Membership, ShardReport, Shares

MAX_CLOCK_STEP_SECONDS = 1.25
"""A longer gap between two calls counts as this long, since a leader that was paused renewed no lease."""
PLAN_SECONDS_PER_SHARD = 0.001
"""Planning takes time in proportion to the shards, so it is repeated this much less often for each."""


@dataclass(kw_only=True)
class _Member:
    lease: ShardLease
    lease_number: int
    renewal_time: float
    report: ShardReport | None = None
    """None until the shard has renewed its lease at this leader."""


class Fleet:
    """The caller keeps the IDs and URLs of the leases in the ledger, so that the next leader knows them.

    That leader raises no share until each of those shards has reported what it holds, or lost its lease.
    """

    def __init__(self, lease_seconds: float, now: float) -> None:
        self._lease_seconds = lease_seconds
        self._call_time = now
        self._time = 0.0
        self._plan_time = 0.0
        self._next_plan_time = -math.inf
        self._members: dict[str, _Member] = {}
        self._unreported_ids: set[str] = set()
        self._aggregator_times: dict[AggregatorContact, float] = {}
        self._fractions: dict[str, float] = {}
        self._limits = (SharedLimit(), SharedLimit(), SharedLimit())
        """Of admitted tokens, active phones and keyframe bytes."""
        self._bucket = KeyframeBucket()
        self._keyframe_bytes_per_second = 0.0

    def list_shards(self) -> tuple[ShardLease, ...]:
        return tuple(member.lease for member in self._members.values())

    def list_aggregators(self) -> tuple[AggregatorContact, ...]:
        return tuple(self._aggregator_times)

    def build_membership(self) -> Membership:
        return Membership(self.list_shards(), self.list_aggregators(), frozenset(self._unreported_ids))

    def find_lease(self, shard_id: str) -> tuple[ShardLease, int] | None:
        member = self._members.get(shard_id)
        return None if member is None else (member.lease, member.lease_number)

    def add_shard(self, lease: ShardLease, lease_number: int, *, is_inherited: bool = False) -> None:
        """Replace any earlier lease of the shard. `is_inherited` marks one that another leader granted."""
        self.remove_shard(lease.shard_id)
        self._members[lease.shard_id] = _Member(
            lease=lease, lease_number=lease_number, renewal_time=self._time
        )
        if is_inherited:
            self._unreported_ids.add(lease.shard_id)

    def remove_shard(self, shard_id: str) -> None:
        """The keyframe bytes that the shard could still send count as sent."""
        self._members.pop(shard_id, None)
        self._unreported_ids.discard(shard_id)
        *_, keyframe_bytes = (limit.remove_shard(shard_id) for limit in self._limits)
        self._record_keyframe_bytes(keyframe_bytes)
        self._next_plan_time = -math.inf

    def drain_shard(self, shard_id: str) -> None:
        member = self._members[shard_id]
        member.lease = dataclasses.replace(member.lease, is_draining=True)

    def renew_aggregator(self, contact: AggregatorContact, now: float) -> None:
        self._advance_clock(now)
        self._aggregator_times[contact] = self._time

    def expire_leases(self, now: float) -> list[str]:
        """Call it periodically. Remove the leases that were not renewed, and return their shards' IDs."""
        self._advance_clock(now)
        min_time = self._time - self._lease_seconds
        self._aggregator_times = {
            key: time for key, time in self._aggregator_times.items() if time > min_time
        }
        expired_ids = [key for key, member in self._members.items() if member.renewal_time <= min_time]
        for shard_id in expired_ids:
            self.remove_shard(shard_id)
        return expired_ids

    def record_report(self, report: ShardReport, now: float) -> bool:
        """Renew the lease of a shard that has one. Return False for a report that a later one overtook."""
        self._advance_clock(now)
        shard_id = report.lease.shard_id
        member = self._members[shard_id]
        previous = member.report
        if previous is not None and report.sequence_number <= previous.sequence_number:
            return False
        is_draining = member.lease.is_draining or report.lease.is_draining
        member.lease = dataclasses.replace(report.lease, is_draining=is_draining)
        member.report, member.renewal_time = report, self._time
        if previous is None:
            self._unreported_ids.discard(shard_id)
            self._next_plan_time = -math.inf
        elif report.keyframe_total_bytes > previous.keyframe_total_bytes:
            self._record_keyframe_bytes(report.keyframe_total_bytes - previous.keyframe_total_bytes)
        for limit, demand in zip(self._limits, report.demands, strict=True):
            limit.record_holding(shard_id, demand.held_count)
        return True

    def grant_shares(self, report: ShardReport) -> Shares | None:
        """Follows `record_report`. Return None if the shard must keep its shares as they are."""
        if self._unreported_ids:
            return None
        if self._time >= self._next_plan_time:
            self._plan_shares(report)
        shard_id = report.lease.shard_id
        token_count, phone_count, keyframe_bytes = (
            limit.grant_share(shard_id, demand)
            for limit, demand in zip(self._limits, report.demands, strict=True)
        )
        return Shares(self._fractions[shard_id], token_count, phone_count, keyframe_bytes)

    def _plan_shares(self, latest: ShardReport) -> None:
        reports: Mapping[str, ShardReport] = {
            shard_id: member.report for shard_id, member in self._members.items() if member.report
        }
        fractions = self._fractions = compute_fractions(
            {key: item.lease.load for key, item in reports.items()}
        )
        elapsed_seconds, self._plan_time = self._time - self._plan_time, self._time
        self._next_plan_time = self._time + PLAN_SECONDS_PER_SHARD * len(reports)
        tokens, phones, keyframes = self._limits

        def collect_demands(index: int) -> dict[str, Demand]:
            return {shard_id: report.demands[index] for shard_id, report in reports.items()}

        tokens.plan_targets(latest.token_limit, collect_demands(0), fractions, elapsed_seconds)
        phones.plan_targets(latest.phone_limit, collect_demands(1), fractions, elapsed_seconds)
        rate = self._keyframe_bytes_per_second = min(
            item.keyframe_bytes_per_second for item in reports.values()
        )
        used_bytes = self._bucket.count_used_bytes(rate, self._time)
        keyframes.plan_targets(
            max(int(KEYFRAME_WINDOW_SECONDS * rate) - used_bytes, 0),
            collect_demands(2),
            fractions,
            elapsed_seconds,
            allows_oversized_step=not used_bytes,
        )

    def _record_keyframe_bytes(self, byte_count: int) -> None:
        self._bucket.count_used_bytes(self._keyframe_bytes_per_second, self._time)
        self._bucket.record_bytes(byte_count, self._time)
        self._limits[2].lower_limit(byte_count)

    def _advance_clock(self, now: float) -> None:
        self._time += min(now - self._call_time, MAX_CLOCK_STEP_SECONDS)
        self._call_time = now
