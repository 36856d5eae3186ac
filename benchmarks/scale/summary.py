"""Summarize a run on several machines from its phones' histories and its shards' metrics logs.

    python -m benchmarks.scale.summary RECORDS --output run.json
    python -m benchmarks.scale.summary RECORDS --output run.json --lost-shards SHARD_ID ... --store-loss

Each shard's state directory must be named after its ID. `python -m benchmarks.scale.plot` draws the result.

Most phones sleep on a pacing hint at any time, so recovery is measured for those that needed a step. Phones
that were waiting for one during a fault count from the fault. Those that return later to a lost shard count
from their first request. `running_phones_seconds_from_fault` includes the sleeping phones and their sleep.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.scale.timeline import Table, Timeline, compute_percentile, load_timeline, summarize_window

BIN_SECONDS = 5
KEYFRAME_WINDOW_SECONDS = 10
BASELINE_SECONDS = 60
RECOVERY_SECONDS = 30
RECOVERED_RATIO = 0.9
RAMP_FRACTION = 0.05
DELIVERY_SECONDS = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--lost-shards", nargs="+", default=[], metavar="SHARD_ID")
    parser.add_argument("--store-loss", action="store_true", help="a member of the store failed once at peak")
    parser.add_argument("--aggregator-loss", type=float, nargs="+", default=[], metavar="UNIX_TIME")
    return parser.parse_args()


def find_peak_window(timeline: Timeline) -> tuple[float, float]:
    """Return the period in which the middle 90% of the steps were acknowledged."""
    start_time, end_time = np.quantile(timeline.steps["time"], [RAMP_FRACTION, 1 - RAMP_FRACTION])
    return float(start_time), float(end_time)


def measure_recovery(timeline: Timeline, fault_time: float, tokens_per_second: float) -> float | None:
    """Return the end of the first 5 s window after the fault from which three in a row reach the rate."""
    for offset in range(4 * RECOVERY_SECONDS):
        starts = fault_time + offset + BIN_SECONDS * np.arange(3)
        token_counts = [timeline.select_steps(start, start + BIN_SECONDS)["tokens"].sum() for start in starts]
        if min(token_counts) >= tokens_per_second * BIN_SECONDS:
            return offset + BIN_SECONDS
    return None


def select_next_steps(timeline: Timeline, fault_time: float) -> Table:
    """Return each phone's first step after the fault, without receipts that were already on a link."""
    steps = timeline.select_steps(fault_time + DELIVERY_SECONDS, np.inf)
    order = np.argsort(steps["time"])
    indexes = order[np.unique(steps["phone"][order], return_index=True)[1]]
    return {name: column[indexes] for name, column in steps.items()}


def summarize_delays(delays: np.ndarray) -> dict[str, float | None]:
    return {"phones": len(delays), **summarize_latencies(delays)}


def find_running_phones(timeline: Timeline, time: float) -> np.ndarray:
    sessions = timeline.sessions
    return sessions["phone"][(sessions["start"] <= time) & (sessions["end"] > time)]


def find_phones_of_shards(timeline: Timeline, shard_indexes: list[int], time: float) -> np.ndarray:
    """Return the phones whose latest step at `time` was on one of the shards."""
    steps = timeline.select_steps(-np.inf, time + DELIVERY_SECONDS)
    order = np.argsort(-steps["time"])
    phones, first_indexes = np.unique(steps["phone"][order], return_index=True)
    return phones[np.isin(steps["shard"][order[first_indexes]], shard_indexes)]


def summarize_shard_loss(timeline: Timeline, lost_ids: list[str]) -> dict[str, Any]:
    """The fault's time is that of the lost shards' last grant."""
    lost_indexes = [timeline.shard_ids.index(shard_id) for shard_id in lost_ids]
    grant_times = timeline.steps["time"] - timeline.steps["service_seconds"]
    fault_time = grant_times[np.isin(timeline.steps["shard"], lost_indexes)].max()
    moved_phones = find_phones_of_shards(timeline, lost_indexes, fault_time)
    before = timeline.select_steps(fault_time - BASELINE_SECONDS, fault_time)
    is_surviving = ~np.isin(before["shard"], lost_indexes)
    remaining_rate = before["tokens"][is_surviving].sum() / BASELINE_SECONDS

    next_steps = select_next_steps(timeline, fault_time)
    is_moved = np.isin(next_steps["phone"], moved_phones)
    was_waiting = next_steps["time"] - next_steps["latency"] <= fault_time + DELIVERY_SECONDS
    is_interrupted = was_waiting & (is_moved | (next_steps["failed_requests"] > 0))
    was_running = np.isin(next_steps["phone"], find_running_phones(timeline, fault_time))

    def compute_other_p99(steps: Table) -> float | None:
        return compute_percentile(steps["latency"][~np.isin(steps["phone"], moved_phones)], 99)

    return {
        "at_seconds": round(fault_time - timeline.start_time, 1),
        "lost_shards": len(lost_ids),
        "before": summarize_window(timeline, fault_time - BASELINE_SECONDS, fault_time),
        "after": summarize_window(timeline, fault_time, fault_time + RECOVERY_SECONDS),
        "remaining_tokens_per_second": round(remaining_rate),
        "recovery_seconds": measure_recovery(timeline, fault_time, RECOVERED_RATIO * remaining_rate),
        "other_phones_p99_before_seconds": compute_other_p99(before),
        "other_phones_p99_after_seconds": compute_other_p99(
            timeline.select_steps(fault_time, fault_time + RECOVERY_SECONDS)
        ),
        "waiting_phones_seconds_from_fault": summarize_delays(
            next_steps["time"][is_interrupted] - fault_time
        ),
        "running_phones_seconds_from_fault": summarize_delays(
            next_steps["time"][is_moved & was_running] - fault_time
        ),
        "returning_phones_seconds_from_request": summarize_delays(
            next_steps["latency"][is_moved & ~was_waiting]
        ),
    }


def summarize_store_loss(timeline: Timeline) -> dict[str, Any]:
    """The fault's time is the start of the longest gap between acknowledgements at peak."""
    times = np.sort(timeline.select_steps(*find_peak_window(timeline))["time"])
    fault_time = times[np.diff(times).argmax()]
    before = timeline.select_steps(fault_time - BASELINE_SECONDS, fault_time)
    rate = before["tokens"].sum() / BASELINE_SECONDS
    outage_seconds = np.diff(times).max()
    next_steps = select_next_steps(timeline, fault_time)
    was_waiting = next_steps["time"] - next_steps["latency"] < fault_time + outage_seconds
    was_running = np.isin(next_steps["phone"], find_running_phones(timeline, fault_time))
    return {
        "at_seconds": round(fault_time - timeline.start_time, 1),
        "before": summarize_window(timeline, fault_time - BASELINE_SECONDS, fault_time),
        "outage_seconds": round(outage_seconds, 1),
        "recovery_seconds": measure_recovery(timeline, fault_time, RECOVERED_RATIO * rate),
        "waiting_phones_seconds_from_fault": summarize_delays(next_steps["time"][was_waiting] - fault_time),
        "running_phones_seconds_from_fault": summarize_delays(next_steps["time"][was_running] - fault_time),
    }


def find_affected_steps(steps: Table, fault_time: float) -> np.ndarray:
    """Return a mask of the steps that were pending within `RECOVERY_SECONDS` after the fault."""
    return (steps["time"] > fault_time) & (steps["time"] - steps["latency"] < fault_time + RECOVERY_SECONDS)


def summarize_latencies(latencies: np.ndarray) -> dict[str, float | None]:
    return {f"p{percent}": compute_percentile(latencies, percent) for percent in (50, 90, 99, 100)}


def summarize_aggregator_loss(timeline: Timeline, fault_time: float) -> dict[str, Any]:
    before = summarize_window(timeline, fault_time - BASELINE_SECONDS, fault_time)
    rate = before["tokens_per_second"] or 0
    next_steps = select_next_steps(timeline, fault_time)
    was_waiting = next_steps["time"] - next_steps["latency"] <= fault_time + DELIVERY_SECONDS
    return {
        "at_seconds": round(fault_time - timeline.start_time, 1),
        "before": before,
        "after": summarize_window(timeline, fault_time, fault_time + RECOVERY_SECONDS),
        "recovery_seconds": measure_recovery(timeline, fault_time, RECOVERED_RATIO * rate),
        "waiting_phones_seconds_from_fault": summarize_delays(next_steps["time"][was_waiting] - fault_time),
    }


def split_latencies(timeline: Timeline, faults: dict[str, Any]) -> dict[str, Any]:
    """Return the latencies of the steps around each fault, and of all other steps at peak."""
    steps = timeline.select_steps(*find_peak_window(timeline))
    masks = {
        name: find_affected_steps(steps, timeline.start_time + fault["at_seconds"])
        for name, fault in faults.items()
    }
    masks["no_fault"] = sum(masks.values(), np.zeros(len(steps["time"]))) == 0
    return {name: summarize_latencies(steps["latency"][mask]) for name, mask in masks.items()}


def build_series(timeline: Timeline) -> dict[str, list[float | None]]:
    """Return one value for each `BIN_SECONDS`. Keyframe bytes are counted by the shards."""
    rows = []
    for start in np.arange(timeline.start_time, timeline.end_time, BIN_SECONDS):
        end = start + BIN_SECONDS
        steps = timeline.select_steps(start, end)
        latencies = steps["latency"]
        keyframe_bytes = timeline.sum_shard_increases("keyframe_bytes_total", start, end)
        resident_bytes = [
            np.interp(end, log.columns["time"], log.columns["resident_bytes"]) for log in timeline.shard_logs
        ]
        rows.append(
            {
                "running_phones": int(timeline.count_running_phones(np.array([end]))[0]),
                "tokens_per_second": round(steps["tokens"].sum() / BIN_SECONDS),
                "latency_p50_seconds": compute_percentile(latencies, 50),
                "latency_p99_seconds": compute_percentile(latencies, 99),
                "keyframe_bytes_per_second": round(keyframe_bytes / BIN_SECONDS),
                "max_shard_resident_mebibytes": round(max(resident_bytes) / 2**20),
            }
        )
    return {name: [row[name] for row in rows] for name in rows[0]}


def summarize_run(timeline: Timeline) -> dict[str, Any]:
    times = np.arange(timeline.start_time, timeline.end_time)
    keyframe_bytes = max(
        timeline.sum_shard_increases("keyframe_bytes_total", time, time + KEYFRAME_WINDOW_SECONDS)
        for time in times
    )
    first_second_count = int(timeline.count_running_phones(np.array([timeline.start_time + 1]))[0])
    return {
        "totals": {
            **dict(sorted(timeline.totals.items())),
            "sessions": len(timeline.sessions["start"]),
            "phones_started_in_first_second": first_second_count,
            "max_running_phones": int(timeline.count_running_phones(times).max()),
            "shards": len(timeline.shard_ids),
            "receipts": len(timeline.steps["time"]),
            "samples": int(timeline.steps["samples"].sum()),
            "tokens": int(timeline.steps["tokens"].sum()),
            "package_bytes": round(timeline.sum_shard_increases("package_sent_bytes_total", 0, np.inf)),
            "max_keyframe_bytes_in_10_seconds": round(keyframe_bytes),
        },
        "whole_run": summarize_window(timeline, timeline.start_time, timeline.end_time),
        "peak": summarize_window(timeline, *find_peak_window(timeline)),
    }


def main() -> None:
    arguments = parse_arguments()
    timeline = load_timeline(arguments.directories)
    faults = {}
    if arguments.lost_shards:
        faults["shard_loss"] = summarize_shard_loss(timeline, arguments.lost_shards)
    if arguments.store_loss:
        faults["store_loss"] = summarize_store_loss(timeline)
    for index, fault_time in enumerate(arguments.aggregator_loss):
        faults[f"aggregator_loss:{index}"] = summarize_aggregator_loss(timeline, fault_time)
    summary = {**summarize_run(timeline), **faults, "latency_seconds": split_latencies(timeline, faults)}
    if faults:
        fault_time = timeline.start_time + min(fault["at_seconds"] for fault in faults.values())
        summary["peak_before_faults"] = summarize_window(timeline, find_peak_window(timeline)[0], fault_time)
    print(json.dumps(summary))
    series = build_series(timeline)
    sections = {**summary, "bin_seconds": BIN_SECONDS, "series": series}
    lines = [f" {json.dumps(name)}: {json.dumps(section)}" for name, section in sections.items()]
    arguments.output.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main()
