"""The time of a failover, and the agreement of `splittune verify` with this check."""

import itertools

from benchmarks.promises.checks.durability import list_receipt_times, list_single_faults
from benchmarks.promises.deployment import get_role
from benchmarks.promises.record import Comparisons, Record

MAX_LEADER_OUTAGE_SECONDS = 5.0


def check_leader_outage(record: Record) -> Comparisons:
    """While one aggregator alone is down or cut off, receipts stop only briefly."""
    intervals = list(itertools.pairwise(list_receipt_times(record)))
    for index, fault in list_single_faults(record):
        if get_role(fault.targets[0]) in ("primary", "aggregator"):
            start_time = record.get_episode_time(index)
            seconds = max(
                later - max(time, start_time)
                for time, later in intervals
                if start_time < later and time < start_time + fault.end_seconds
            )
            yield seconds <= MAX_LEADER_OUTAGE_SECONDS, (index, fault, seconds)


def check_verify_agrees(record: Record) -> Comparisons:
    """No fault makes `verify` report a violation, although histories are old or lost."""
    for row in record.commands:
        if row["command"][0] == "verify":
            yield not row["exit_code"], (row["run"], row["output"])
