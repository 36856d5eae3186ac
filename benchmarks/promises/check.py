"""Check the record of a run against docs/operating/guarantees.md, independently of `splittune verify`.

    python -m benchmarks.promises.check RECORDS --control CONTROL_RECORDS --self-test

RECORDS holds every machine's directory of records (see machine.py). A check without a comparison fails.
`LATE` marks a missed time limit, and `FAIL` any other violation.
"""

import argparse
import collections
import itertools
import pickle
import statistics
import sys
from collections.abc import Callable
from pathlib import Path
from types import ModuleType

from benchmarks.promises.checks import (
    administration,
    aggregation,
    apps,
    decoding,
    durability,
    exports,
    limits,
    operations,
    privacy,
    runs,
    sessions,
)
from benchmarks.promises.mutations import EXTENDED_MUTATIONS, MUTATIONS
from benchmarks.promises.record import Comparisons, Record, read_record


def collect_checks(*modules: ModuleType) -> dict[str, Callable[[Record], Comparisons]]:
    return {
        name.removeprefix("check_"): check
        for module in modules
        for name, check in vars(module).items()
        if name.startswith("check_")
    }


CHECKS = collect_checks(durability, aggregation, decoding, limits, sessions, administration, privacy)
EXTENDED_CHECKS = collect_checks(runs, apps, exports, operations)
"""They need the whole schedule of faults, and several runs."""
TIMED_CHECKS = ("faults_under_load", "failover", "leader_outage", "rerouting", "stop_time", "app_stop_time")
"""A loaded machine can exceed their limits."""


def list_checked_records(name: str, record: Record) -> list[Record]:
    is_for_each_run = hasattr((CHECKS | EXTENDED_CHECKS)[name], "is_for_each_run")
    return list(record.index_runs().values()) if is_for_each_run else [record]


def run_check(name: str, record: Record) -> tuple[int, list[object]]:
    """Return the number of comparisons, and the subjects of those that failed."""
    check = (CHECKS | EXTENDED_CHECKS)[name]
    comparisons = [pair for part in list_checked_records(name, record) for pair in check(part)]
    return len(comparisons), [subject for holds, subject in comparisons if not holds]


def detects_mutation(name: str, record: Record) -> bool:
    """A check of each run is tried on the first."""
    record = list_checked_records(name, record)[0]
    # Several times faster than copy.deepcopy.
    mutated = pickle.loads(pickle.dumps(record))
    (MUTATIONS | EXTENDED_MUTATIONS)[name](mutated)
    return len(run_check(name, mutated)[1]) > len(run_check(name, record)[1])


def measure_recovery_seconds(record: Record, start_time: float, end_time: float) -> list[float]:
    """Return each session's time from its first failed request in the period to a later request's receipt."""
    failure_times: dict[int, float] = {}
    seconds: dict[int, float] = {}
    for row in record.exchanges:
        key = id(row["session"])
        has_failed = (
            "reply_time" not in row or row["reply"].get("refusal", {}).get("code") == "store_unavailable"
        )
        if has_failed and start_time - 1 < row["time"] < end_time - 1:
            failure_times.setdefault(key, max(row["time"], start_time))
        elif "receipt" in row["reply"] and key in failure_times:
            seconds.setdefault(key, row["reply_time"] - failure_times[key])
    return sorted(seconds.values())


def print_summary(record: Record) -> None:
    counts = {name: len(rows) for name, rows in record.tables.items() if name.endswith(("updates", "rounds"))}
    counts["phones"] = len({row["phone_id"] for row in record.tables["shard_updates"]})
    counts |= {"sessions": len(record.sessions), "requests": len(record.exchanges)}
    counts["residual_steps"] = sum(attempt.grant["version"] > 0 for attempt in record.list_saved_attempts())
    counts["max_keyframe_window_bytes"] = max(count for _, count in limits.list_keyframe_windows(record))
    counts["max_hedged_commits"] = max(sample["hedged_commits_total"] for sample in record.list_samples())
    print(counts)
    for plan, run in record.index_runs().items():
        figures = {
            "tokens": run.list_rounds("shard")[-1]["total_token_count"],
            "max_admitted_tokens": max(count for _, count in limits.list_admitted_token_counts(run)),
        }
        for name, adapters in (
            ("perplexity", record.adapters),
            ("control_perplexity", record.control_adapters),
        ):
            if row := adapters.get(plan.name):
                figures["base_perplexity"] = round(row["base_perplexities"][plan.locale], 2)
                figures[name] = round(row["perplexities"][plan.locale], 2)
        print(plan.name, figures)
    print(dict(collections.Counter(refusal["code"] for _, refusal in record.list_refusals())))
    receipt_intervals = list(itertools.pairwise(durability.list_receipt_times(record)))
    for index, episode in enumerate(record.deployment.episodes):
        start_time, end_time = map(record.get_episode_time, (index, index + 1))
        gaps = [
            later - time for time, later in receipt_intervals if start_time < later and time < end_time - 1
        ]
        recovery = ""
        if seconds := measure_recovery_seconds(record, start_time, end_time):
            median = statistics.median(seconds)
            recovery = f"; {len(seconds)} sessions recovered, median {median:.1f} s, last {seconds[-1]:.1f} s"
        primaries = [
            row["machine"]
            for row in record.list_faults("episode")
            if row["episode_index"] == index and "primary" in row["aliases"]
        ]
        faults = ", ".join(" ".join([fault.kind, *fault.targets]) for fault in episode)
        outage = f"outage {max(gaps, default=0):.1f} s"
        print(f"{index:2} {faults} (primary {' '.join(primaries)}): {outage}{recovery}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--self-test", action="store_true", help="plant a violation of each check in a copy")
    parser.add_argument("--control", type=Path, help="the records of `rehearsal --control-of`")
    arguments = parser.parse_args()
    record = read_record(arguments.directory, arguments.control)
    print_summary(record)
    has_failed = False
    for name in CHECKS | EXTENDED_CHECKS if len(record.deployment.runs) > 1 else CHECKS:
        count, violations = run_check(name, record)
        holds = count > 0 and not violations
        note = ""
        if arguments.self_test and count:
            is_detected = detects_mutation(name, record)
            note = "; planted violation " + ("detected" if is_detected else "MISSED")
            holds &= is_detected
        verdict = "ok  " if holds else "LATE" if violations and name in TIMED_CHECKS else "FAIL"
        print(f"{verdict} {name}: {len(violations)} of {count} comparisons failed{note}")
        for subject in violations[:3]:
            print(f"       {subject}")
        has_failed |= not holds
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
