"""Markdown tables of the accuracy benchmark's records."""

import math
from collections.abc import Iterator
from statistics import mean
from typing import Any

from benchmarks.accuracy.cases import CASE_NAMES

BASELINE_CASES = {
    "centralized": [],
    "none": ["centralized"],
    "default": ["none", "centralized"],
    "codec-alone": ["none"],
    "package-alone": ["none"],
    "unsteered-none": ["centralized"],
    "unsteered": ["unsteered-none", "centralized"],
    "512-active-none": ["512-synchronous"],
    "512-active": ["512-synchronous"],
    "512-synchronous": [],
}
"""Any other case is compared with `default`."""

Record = dict[str, Any]
Runs = dict[str, dict[int, Record]]
"""Of one model and corpus, by case and seed."""


def group_runs(records: list[Record]) -> dict[str, Runs]:
    """Of centralized runs with one seed, the best one counts, which favours the baseline."""
    groups: dict[str, Runs] = {}
    for record in sorted(records, key=lambda record: CASE_NAMES.index(record["case"])):
        name = f"{record['model'].rpartition('/')[2]}, {record['corpus']}"
        runs = groups.setdefault(name, {}).setdefault(record["case"], {})
        previous = runs.get(record["seed"], record)
        if record["case"] != "centralized" or record["perplexity"] <= previous["perplexity"]:
            runs[record["seed"]] = record
    return dict(sorted(groups.items()))


def compute_loss_reduction(record: Record) -> float:
    return math.log(record["base_perplexity"] / record["perplexity"])


def format_comparison(pairs: list[tuple[Record, Record]]) -> str:
    changes = [run["perplexity"] / baseline["perplexity"] - 1 for run, baseline in pairs]
    run_reduction, baseline_reduction = (
        sum(map(compute_loss_reduction, records)) for records in zip(*pairs, strict=True)
    )
    return f"{mean(changes):+.2%} (worst {max(changes):+.2%}), {run_reduction / baseline_reduction:.1%} kept"


def pair_runs(records: dict[int, Record], baselines: dict[int, Record]) -> list[tuple[Record, Record]]:
    """Pair by seed, except that every run is compared with the best centralized run of any seed."""
    best = min(baselines.values(), key=lambda record: record["perplexity"], default=None)
    if best is not None and best["case"] == "centralized":
        return [(record, best) for record in records.values()]
    return [(records[seed], baselines[seed]) for seed in records.keys() & baselines]


def iterate_accuracy_rows(runs: Runs) -> Iterator[list[str]]:
    for case, records in runs.items():
        comparisons = []
        for baseline_case in BASELINE_CASES.get(case, ["default"]):
            if pairs := pair_runs(records, runs.get(baseline_case, {})):
                comparisons.append(f"{baseline_case}: {format_comparison(pairs)}")
        perplexities = ", ".join(f"{records[seed]['perplexity']:.2f} ({seed})" for seed in sorted(records))
        yield [case, perplexities, "; ".join(comparisons)]


def iterate_traffic_rows(runs: Runs) -> Iterator[list[str]]:
    for case in ("none", "default", "unsteered-none", "unsteered"):
        if summaries := [record["summary"] for record in runs.get(case, {}).values()]:
            training_bytes = mean(summary["bytes_per_phone_mean"] for summary in summaries)
            download_bytes = mean(summary["one_time_download_bytes"] for summary in summaries)
            sizes = (training_bytes, download_bytes, training_bytes + download_bytes)
            yield [case, *(f"{size / 1e6:.2f}" for size in sizes)]


def format_tables(records: list[Record]) -> str:
    tables = []
    for headers, iterate_rows in (
        (["Perplexity (seed)", "Change of perplexity, and loss reduction, against"], iterate_accuracy_rows),
        (["Training MB per phone", "Download MB", "Total MB"], iterate_traffic_rows),
    ):
        rows = [["Model and corpus", "Case", *headers], ["---"] * (2 + len(headers))]
        rows += [[name, *row] for name, runs in group_runs(records).items() for row in iterate_rows(runs)]
        tables.append("\n".join(f"| {' | '.join(row)} |" for row in rows))
    return "\n\n".join(tables)
