"""Summarize the exported records of all machines.

    python -m benchmarks.scale.peak.summary RECORDS EVENTS.json

The events map names such as `burst:0`, `partition:1`, `destroy:2` or `quiet:3` to Unix times, and `end` to
the time at which the phones were stopped. Rates compare with the `--seconds` before each event.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.scale.summary import (
    BIN_SECONDS,
    RECOVERED_RATIO,
    find_affected_steps,
    measure_recovery,
    summarize_delays,
    summarize_latencies,
)
from benchmarks.scale.timeline import Table, Timeline

MAX_ANSWER_SECONDS = 2.0
MAX_STEP_WAIT_SECONDS = 20.0
FAULT_SECONDS = 60.0


def load_records(directory: Path) -> Timeline:
    parts = [dict(np.load(path)) for path in sorted(directory.rglob("timeline.npz"))]

    def join_tables(key: str) -> Table:
        names = {name for part in parts for name in part if name.startswith(f"{key}.")}
        return {
            name.partition(".")[2]: np.concatenate([part.get(name, []) for part in parts]) for name in names
        }

    totals = Counter[str]()
    for path in directory.rglob("totals.json"):
        totals.update(json.loads(path.read_text()))
    tables = {key: join_tables(key) for key in ("steps", "sessions", "open_waits")}
    return Timeline(**tables, shard_ids=[], shard_logs=[], totals=totals)


def measure_rate(steps: Table, start_time: float, seconds: float) -> int:
    is_selected = (steps["time"] >= start_time) & (steps["time"] < start_time + seconds)
    return round(steps["tokens"][is_selected].sum() / seconds)


def summarize_check_ins(rows: list[dict[str, Any]]) -> dict[str, Any]:
    """A check-in without an answer counts as late."""
    answers = [(row["time"], *row["answer"]) for row in rows if "answer" in row]
    seconds = np.array([item[2] for item in answers])
    return_times = np.array([time + latency + hint for time, _, latency, hint in answers if hint])
    return {
        "count": len(rows),
        "answers": Counter(item[1] for item in answers),
        "fraction_within_2_seconds": round(int(sum(seconds <= MAX_ANSWER_SECONDS)) / len(rows), 4),
        "seconds": summarize_latencies(seconds),
        **{
            name: summarize_latencies(np.array([row[name] for row in rows if name in row]))
            for name in ("start_seconds", "runs_seconds", "join_seconds")
        },
        "hint_seconds": summarize_latencies(np.array([item[3] for item in answers if item[3]])),
        "most_returns_in_one_second": max(Counter(return_times.astype(int).tolist()).values(), default=0),
    }


def summarize_fault(timeline: Timeline, all_steps: Timeline, time: float, rate: float, end: float) -> dict:
    """A wait counts from the fault or the phone's later request, until a receipt or `end`."""
    steps = timeline.steps
    times = np.sort(timeline.select_steps(time - 1, min(time + FAULT_SECONDS, end))["time"])
    is_affected = find_affected_steps(steps, time)
    waits = np.minimum(steps["latency"], steps["time"] - time)[is_affected]
    open_times = timeline.open_waits.get("start", np.zeros(0))
    waits = np.append(waits, end - np.maximum(open_times[open_times < time + FAULT_SECONDS / 2], time))
    return {
        "longest_receipt_gap_seconds": round(np.diff(times).max(), 2),
        "step_wait_seconds": summarize_delays(waits),
        "waits_over_20_seconds": int(np.count_nonzero(waits > MAX_STEP_WAIT_SECONDS)),
        "recovery_seconds": measure_recovery(all_steps, time, RECOVERED_RATIO * rate),
    }


def summarize_peak(directory: Path, event_times: dict[str, float], seconds: float) -> dict[str, Any]:
    timeline = load_records(directory)
    rows = [json.loads(line) for path in directory.rglob("check-ins-*.jsonl") for line in path.open()]
    steps = {
        name: np.append(timeline.steps[name], [row[name] for row in rows if "tokens" in row])
        for name in ("time", "tokens")
    }
    all_steps = Timeline(steps=steps, sessions={}, shard_ids=[], shard_logs=[], totals=Counter())
    start_time, end_time = timeline.start_time, event_times["end"]
    summary: dict[str, Any] = {"totals": dict(sorted(timeline.totals.items()))}
    for name, time in event_times.items():
        rate = measure_rate(steps, time - seconds, seconds)
        summary[name] = event = {
            "at_seconds": round(time - start_time, 1),
            "running_phones": int(timeline.count_running_phones(np.array([time]))[0]),
            "tokens_per_second_before": rate,
            "latency_seconds_before": summarize_latencies(
                timeline.select_steps(time - seconds, time)["latency"]
            ),
        }
        if name.startswith("burst"):
            event["tokens_per_second"] = measure_rate(steps, time, seconds)
            event["tokens_per_second_without_stand_ins"] = measure_rate(timeline.steps, time, seconds)
            arrivals = [row for row in rows if "tokens" not in row and time <= row["time"] <= time + seconds]
            event["check_ins"] = summarize_check_ins(arrivals)
        elif name.startswith(("partition", "destroy")):
            event |= summarize_fault(timeline, all_steps, time, rate, end_time)
    times = np.arange(start_time, end_time - BIN_SECONDS, BIN_SECONDS)
    series = [measure_rate(steps, time, BIN_SECONDS) for time in times]
    return summary | {"bin_seconds": BIN_SECONDS, "tokens_per_second": series}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("records", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    summary = summarize_peak(arguments.records, json.loads(arguments.events.read_text()), arguments.seconds)
    print(
        "{\n" + ",\n".join(f" {json.dumps(key)}: {json.dumps(item)}" for key, item in summary.items()) + "\n}"
    )


if __name__ == "__main__":
    main()
