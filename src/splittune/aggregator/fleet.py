"""The leader's knowledge of the running shards and aggregators, and their shares of the limits. No I/O."""

import dataclasses
import itertools
import math
import secrets
from collections import defaultdict, deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from splittune.aggregator.shares import (
    KEYFRAME_WINDOW_SECONDS,
    KeyframeBucket,
    SharedLimit,
    compute_fractions,
)
from splittune.aggregator.slow_shards import select_slow_shards
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import (
    AggregatorContact,
    Membership,
    RunReport,
    ShardReport,
    Shares,
)

MAX_CLOCK_STEP_SECONDS = 1.25
"""A longer gap between two calls counts as this long, since a leader that was paused renewed no lease."""
PLAN_SECONDS_PER_SHARD = 0.001
"""Planning takes time in proportion to the shards, so it is repeated this much less often for each."""
MAX_LISTED_LOAD_COUNT = 32
"""A renewal has the loads of this many shards, in rotation, so its size does not grow with the fleet."""
MAX_CHANGE_COUNT = 4096
MAX_FORMER_PROCESS_COUNT = 4096
RENEWAL_TRANSIT_SECONDS = 1.0
"""The part of a lease in which its shard no longer admits steps. An inherited one does without it."""


class StoredLease(NamedTuple):
    """What the ledger keeps of a lease."""

    lease: ShardLease
    number: int
    process_id: bytes = b""


@dataclass(kw_only=True)
class _Member:
    lease: ShardLease
    lease_number: int
    process_id: bytes
    renewal_time: float
    report: ShardReport | None = None
    """None until the shard has renewed its lease at this leader."""
    run_leases: dict[bytes, ShardLease] = field(default_factory=dict)


@dataclass
class _RunLimits:
    tokens: SharedLimit[str] = field(default_factory=SharedLimit)
    phones: SharedLimit[str] = field(default_factory=SharedLimit)
    fractions: dict[str, float] = field(default_factory=dict)
    queued_phone_count: int = 0
    slow_shard_ids: set[str] = field(default_factory=set)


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
        self._former_processes: dict[tuple[str, bytes], bool] = {}
        """By shard and process ID, whether it has released its lease. Otherwise another process took it."""
        self._drained_processes = deque[tuple[str, bytes]](maxlen=MAX_FORMER_PROCESS_COUNT)
        """The shard and process IDs of draining leases that have expired."""
        self._membership_number = secrets.randbits(62)
        """It starts at random, so that a number from another leader matches none."""
        self._changed_ids = deque[str](maxlen=MAX_CHANGE_COUNT)
        """For each of the latest numbers, the shard whose lease, drain or set of runs changed."""
        self._aggregator_times: dict[AggregatorContact, float] = {}
        self._listed_aggregators: Collection[AggregatorContact] | None = None
        """Those in the last renewal of a lease, unless the last lease was released."""
        self._writers: set[AggregatorContact] = set()
        self._shard_request_count = 0
        """Of those in progress. A slow store delays them, and is no silence of the shards."""
        self._shard_request_time = 0.0
        self._run_limits: dict[bytes, _RunLimits] = {}
        self._keyframes = SharedLimit[tuple[str, bytes]]()
        self._bucket = KeyframeBucket()
        self._keyframe_bytes_per_second = 0.0

    def list_shards(
        self, run_id: bytes | None = None, among: Iterable[ShardLease] | None = None
    ) -> tuple[ShardLease, ...]:
        """Return all shards, or those that serve a run or have yet to report, with its loads."""
        members = (
            self._members.values() if among is None else (self._members[item.shard_id] for item in among)
        )
        leases = (
            member.run_leases.get(run_id) if run_id and member.report else member.lease for member in members
        )
        return tuple(filter(None, leases))

    def count_phones(self) -> int:
        """Count those that the shards serve or expect back. Thread-safe."""
        reports = filter(None, (member.report for member in list(self._members.values())))
        return sum(
            run.phone_count + run.deferred_phone_count for report in reports for run in report.runs.values()
        )

    def list_runs_with_phones(self) -> set[bytes]:
        reports = filter(None, (member.report for member in self._members.values()))
        return {run_id for report in reports for run_id, run in report.runs.items() if run.phone_count}

    def list_aggregators(self) -> tuple[AggregatorContact, ...]:
        return tuple(self._aggregator_times)

    def build_membership(self, report: ShardReport | None = None) -> Membership:
        """Return the changes since the membership that `report` names, or else the whole list."""
        shard_ids, removed_ids = list(self._members), None
        change_count = self._membership_number - report.membership_number if report else -1
        if report and 0 <= change_count <= len(self._changed_ids) and len(shard_ids) > MAX_LISTED_LOAD_COUNT:
            changed_ids = frozenset(itertools.islice(self._changed_ids, change_count))
            removed_ids = changed_ids.difference(self._members)
            start_index = report.sequence_number * MAX_LISTED_LOAD_COUNT % len(shard_ids)
            rotated_ids = (shard_ids * 2)[start_index : start_index + MAX_LISTED_LOAD_COUNT]
            shard_ids = list((changed_ids - removed_ids).union(rotated_ids))
        return Membership(
            tuple(self._members[shard_id].lease for shard_id in shard_ids),
            self.list_aggregators(),
            frozenset(self._unreported_ids.intersection(shard_ids)),
            self._membership_number,
            removed_ids,
        )

    def find_lease(self, shard_id: str) -> StoredLease | None:
        member = self._members.get(shard_id)
        return None if member is None else StoredLease(member.lease, member.lease_number, member.process_id)

    def has_lease(self, report: ShardReport) -> bool:
        member = self._members.get(report.shard_id)
        return member is not None and member.process_id == report.process_id

    def needs_new_lease(self, report: ShardReport) -> bool:
        """Only a process that has just started takes another's lease. Raises RefusalError for the others."""
        if self.has_lease(report):
            return False
        member = self._members.get(report.shard_id)
        has_released = self._former_processes.get((report.shard_id, report.process_id))
        if has_released:
            raise RefusalError(RefusalCode.STORE_UNAVAILABLE, "this process has released its lease")
        if member and (report.lease_number or has_released is not None):
            raise RefusalError(
                RefusalCode.STORE_UNAVAILABLE,
                f"a later process at {member.lease.url} has the shard ID {report.shard_id!r}; "
                "stop one of the two, or give it another --id",
            )
        return True

    def add_shard(
        self, lease: ShardLease, lease_number: int, process_id: bytes = b"", *, is_inherited: bool = False
    ) -> None:
        """Replace any earlier lease of the shard. `is_inherited` marks one that another leader granted."""
        self.retire_process(lease.shard_id, has_released=False)
        if (lease.shard_id, process_id) in self._drained_processes:
            lease = dataclasses.replace(lease, is_draining=True)
        self._members[lease.shard_id] = _Member(
            lease=lease, lease_number=lease_number, process_id=process_id, renewal_time=self._time
        )
        if is_inherited:
            self._members[lease.shard_id].renewal_time -= RENEWAL_TRANSIT_SECONDS
            self._unreported_ids.add(lease.shard_id)

    def retire_process(self, shard_id: str, *, has_released: bool) -> None:
        """Remove the shard, and remember its process, whose renewals may still arrive."""
        if member := self._members.get(shard_id):
            self._former_processes[shard_id, member.process_id] = has_released
            if len(self._former_processes) > MAX_FORMER_PROCESS_COUNT:
                del self._former_processes[next(iter(self._former_processes))]
        self.remove_shard(shard_id)
        if has_released and not self._members:
            self._listed_aggregators = None

    def remove_shard(self, shard_id: str) -> None:
        if member := self._members.pop(shard_id, None):
            self._release_shares(shard_id, member.run_leases)
        self._unreported_ids.discard(shard_id)
        self._record_change(shard_id)
        self._next_plan_time = -math.inf

    def drain_shard(self, shard_id: str) -> None:
        member = self._members[shard_id]
        self._record_change(shard_id)
        member.lease = dataclasses.replace(member.lease, is_draining=True)
        for run_id, lease in member.run_leases.items():
            member.run_leases[run_id] = dataclasses.replace(lease, is_draining=True)

    def renew_aggregator(self, contact: AggregatorContact, now: float, *, is_writing: bool = False) -> None:
        self._advance_clock(now)
        self._aggregator_times[contact] = self._time
        (self._writers.add if is_writing else self._writers.discard)(contact)

    def is_unknown_to_lost_shards(self, contact: AggregatorContact) -> bool:
        """If the shards are only cut off from this leader, they cannot tell that follower."""
        listed = self._listed_aggregators
        return not self._members and listed is not None and contact not in listed

    def count_writers(self) -> int:
        """Count the followers that commit submissions."""
        return len(self._writers)

    def record_shard_request(self, now: float, *, has_ended: bool) -> None:
        self._advance_clock(now)
        self._shard_request_count += -1 if has_ended else 1
        self._shard_request_time = self._time

    def get_shard_silence_seconds(self) -> float:
        return 0.0 if self._shard_request_count else self._time - self._shard_request_time

    def expire_leases(self, now: float) -> list[str]:
        """Call it periodically. Remove the leases that were not renewed, and return their shards' IDs."""
        self._advance_clock(now)
        min_time = self._time - self._lease_seconds
        self._aggregator_times = {
            key: time for key, time in self._aggregator_times.items() if time > min_time
        }
        self._writers &= self._aggregator_times.keys()
        expired_ids = [key for key, member in self._members.items() if member.renewal_time <= min_time]
        for shard_id in expired_ids:
            if (member := self._members[shard_id]).lease.is_draining:
                self._drained_processes.append((shard_id, member.process_id))
            self.remove_shard(shard_id)
        return expired_ids

    def record_report(self, report: ShardReport, now: float) -> bool:
        """Renew the lease of a shard that has one. Return False for a report that a later one overtook."""
        self._advance_clock(now)
        shard_id = report.shard_id
        member = self._members[shard_id]
        if member.report is not None and report.sequence_number <= member.report.sequence_number:
            return False
        previous_runs = member.report.runs if member.report else {}
        if report.runs.keys() != previous_runs.keys():
            self._release_shares(shard_id, previous_runs.keys() - report.runs.keys())
            self._next_plan_time = -math.inf
        is_draining = member.lease.is_draining or report.is_draining
        has_changed = report.runs.keys() != previous_runs.keys() or is_draining != member.lease.is_draining
        if has_changed or member.report is None:
            self._record_change(shard_id)
        member.lease = _build_lease(report, report.runs.values(), is_draining)
        previous_leases = member.run_leases
        member.run_leases = {
            key: _build_lease(report, [run], is_draining or self._is_slow(shard_id, key))
            for key, run in report.runs.items()
        }
        if any(
            lease.is_draining != previous_leases.get(key, lease).is_draining
            for key, lease in member.run_leases.items()
        ):
            self._record_change(shard_id)
        member.report, member.renewal_time = report, self._time
        self._listed_aggregators = self.list_aggregators()
        self._unreported_ids.discard(shard_id)
        for run_id, run in report.runs.items():
            added_bytes = run.keyframe_total_bytes - previous_runs.get(run_id, run).keyframe_total_bytes
            if added_bytes > 0:
                self._record_keyframe_bytes(added_bytes)
            limits = self._run_limits.get(run_id) or self._run_limits.setdefault(run_id, _RunLimits())
            limits.tokens.record_holding(shard_id, run.demands[0].held_count)
            limits.phones.record_holding(shard_id, run.demands[1].held_count)
            self._keyframes.record_holding((shard_id, run_id), run.demands[2].held_count)
        return True

    def grant_shares(self, report: ShardReport) -> dict[bytes, Shares]:
        """Follows `record_report`. Return none if the shard must keep its shares as they are."""
        if self._unreported_ids or not report.runs:
            return {}
        if self._time >= self._next_plan_time:
            self._plan_shares(report)
        shard_id, shares = report.shard_id, {}
        for run_id, run in report.runs.items():
            limits = self._run_limits[run_id]
            shares[run_id] = Shares(
                limits.fractions[shard_id],
                limits.tokens.grant_share(shard_id, run.demands[0]),
                limits.phones.grant_share(shard_id, run.demands[1]),
                self._keyframes.grant_share((shard_id, run_id), run.demands[2]),
                limits.queued_phone_count,
            )
        return shares

    def _is_slow(self, shard_id: str, run_id: bytes) -> bool:
        return run_id in self._run_limits and shard_id in self._run_limits[run_id].slow_shard_ids

    def _record_change(self, shard_id: str) -> None:
        self._membership_number += 1
        self._changed_ids.appendleft(shard_id)

    def _release_shares(self, shard_id: str, run_ids: Iterable[bytes]) -> None:
        """The keyframe bytes that the shard could still send count as sent."""
        for run_id in run_ids:
            self._run_limits[run_id].tokens.remove_shard(shard_id)
            self._run_limits[run_id].phones.remove_shard(shard_id)
            self._record_keyframe_bytes(self._keyframes.remove_shard((shard_id, run_id)))

    def _plan_shares(self, latest: ShardReport) -> None:
        reports = {
            (shard_id, run_id): run
            for shard_id, member in self._members.items()
            for run_id, run in (member.report.runs.items() if member.report else ())
        }
        elapsed_seconds, self._plan_time = self._time - self._plan_time, self._time
        self._next_plan_time = self._time + PLAN_SECONDS_PER_SHARD * len(reports)
        reports_by_run: dict[bytes, dict[str, RunReport]] = defaultdict(dict)
        for (shard_id, run_id), run in reports.items():
            reports_by_run[run_id][shard_id] = run
        self._run_limits = {run_id: self._run_limits[run_id] for run_id in reports_by_run}
        for run_id, runs in reports_by_run.items():
            limits, newest = self._run_limits[run_id], runs.get(latest.shard_id) or next(iter(runs.values()))
            limits.queued_phone_count = sum(run.phone_count for run in runs.values())
            limits.slow_shard_ids = select_slow_shards(
                {key: run for key, run in runs.items() if not self._members[key].lease.is_draining},
                limits.slow_shard_ids,
            )
            limits.fractions = compute_fractions(
                {key: run.load * (key not in limits.slow_shard_ids) for key, run in runs.items()}
            )
            for index, (limit, count) in enumerate(
                ((limits.tokens, newest.token_limit), (limits.phones, newest.phone_limit))
            ):
                demands = {key: run.demands[index] for key, run in runs.items()}
                limit.plan_targets(count, demands, limits.fractions, elapsed_seconds)
        rate = min(run.keyframe_bytes_per_second for run in reports.values())
        self._keyframe_bytes_per_second = rate
        used_bytes = self._bucket.count_used_bytes(rate, self._time)
        self._keyframes.plan_targets(
            max(int(KEYFRAME_WINDOW_SECONDS * rate) - used_bytes, 0),
            {key: run.demands[2] for key, run in reports.items()},
            compute_fractions({key: run.load for key, run in reports.items()}),
            elapsed_seconds,
            allows_oversized_step=not used_bytes,
        )

    def _record_keyframe_bytes(self, byte_count: int) -> None:
        self._bucket.count_used_bytes(self._keyframe_bytes_per_second, self._time)
        self._bucket.record_bytes(byte_count, self._time)
        self._keyframes.lower_limit(byte_count)

    def _advance_clock(self, now: float) -> None:
        self._time += min(now - self._call_time, MAX_CLOCK_STEP_SECONDS)
        self._call_time = now


def _build_lease(report: ShardReport, runs: Collection[RunReport], is_draining: bool) -> ShardLease:
    return ShardLease(
        shard_id=report.shard_id,
        url=report.url,
        load=sum(run.load for run in runs),
        computing_token_count=sum(run.computing_token_count for run in runs),
        admitted_token_count=sum(run.admitted_token_count for run in runs),
        is_draining=is_draining,
    )
