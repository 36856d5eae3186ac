"""Print a run's duration, phases, latencies, shares of time and last finishers as Markdown tables.

    python -m benchmarks.timeline DIRECTORY

`DIRECTORY` holds all machines' files, at any depth. The run may still be in progress.
"""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.speed.roofline import count_step_flops, create_batch
from benchmarks.timeline.records import ProcessRecord, measure_shares, read_records
from splittune.config.model import ModelSettings
from splittune.model.spec import ModelSpec, inspect_model
from splittune.simulation.link import LINK_PROFILES

SERVER_ROLES = ("store", "aggregator", "shard")


def print_table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (titles, ["---"] * len(titles), *rows):
        print(
            "| " + " | ".join(f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |"
        )
    print()


def compute_quantile(values: Sequence[float], fraction: float) -> float:
    return float(np.quantile(values, fraction, method="inverted_cdf"))


def print_phases(records: list[ProcessRecord], origin_time: float) -> None:
    phases = defaultdict[str, list[tuple[float, float]]](list)
    for record in records:
        role, start_time = record.header.role, record.header.start_time
        if role == "phone":
            for span in record.select_spans("download", "package decoding", "epoch"):
                phases[span.name].append((span.start_time, span.end_time))
        elif role in SERVER_ROLES:
            ready_samples = (
                item for item in record.samples if item.metrics.get("store_contact", role == "store")
            )
            phases[f"start-up of {role}s"].append(
                (start_time, next(s.time for s in ready_samples if s.metrics))
            )
        else:
            phases[role].append((start_time, record.end_time))
    rows = []
    for name, intervals in sorted(phases.items(), key=lambda item: np.median(item[1], axis=0)[1]):
        end_seconds = [end - origin_time for _, end in intervals]
        marks = [compute_quantile(end_seconds, fraction) for fraction in (0.5, 0.9, 1)]
        median_seconds = compute_quantile([end - start for start, end in intervals], 0.5)
        rows.append([name, len(intervals), *marks, marks[2] - marks[1], median_seconds])
    print_table(["Phase", "Count", "50% done, s", "90%", "Last", "Tail", "Median duration"], rows)


def print_requests(phones: list[ProcessRecord]) -> None:
    durations = defaultdict[str, list[float]](list)
    for phone in phones:
        for span in phone.select_spans("request", "step"):
            status = span.details.get("status", "no reply" if span.name != "step" else 200)
            name = span.name if status == 200 else f"{span.name} ({status})"
            durations[name].append(span.end_time - span.start_time)
    rows = (
        [name, len(values), *(f"{compute_quantile(values, fraction):.2f}" for fraction in (0.5, 0.99, 1))]
        for name, values in sorted(durations.items())
    )
    print_table(["At the phone", "Count", "Median, s", "p99", "Slowest"], rows)


def print_shares(records: list[ProcessRecord], start_time: float, end_time: float) -> None:
    groups = defaultdict[str, list[dict[str, float]]](list)
    for record in records:
        if (role := record.header.role) in ("phone", *SERVER_ROLES):
            name = f"{role} (standby)" if record.final_metrics.get("is_standby") else role
            groups[name].append(measure_shares(record, start_time, end_time))
    rows = []
    for name, shares in sorted(groups.items()):
        totals = Counter[str]()
        for share in shares:
            totals.update({state: value / len(shares) for state, value in share.items()})
        cells = [f"{totals.pop(state, 0):.1%}" for state in ("computing", "sending", "disk")]
        causes = (f"{value:.1%} {state.removeprefix('waiting: ')}" for state, value in totals.most_common())
        rows.append([name, *cells, "; ".join(cause for cause in causes if not cause.startswith("0.0%"))])
    print_table(["Role", "Computing", "Sending", "Disk", "Waiting"], rows)


def print_phones(phones: list[ProcessRecord], origin_time: float) -> None:
    """Print the first phone, the median one and the last tenth."""
    phones = sorted(phones, key=lambda phone: phone.end_time)
    rows = []
    for phone in [phones[0], phones[len(phones) // 2], *phones[math.floor(0.9 * len(phones)) :]]:
        seconds = phone.end_time - phone.header.start_time
        shares = measure_shares(phone, phone.header.start_time, phone.end_time)
        step_counts = Counter(span.details["shard"] for span in phone.select_spans("step"))
        rows.append([
            phone.name,
            phone.end_time - origin_time,
            "".join(span.details["link"] for span in phone.select_spans("download")),
            phone.flops_per_core_second / 1e9,
            seconds * shares["computing"],
            seconds * shares["sending"],
            *(seconds * sum(v for k, v in shares.items() if cause in k) for cause in ("reply", "admission")),
            sum("status" not in span.details for span in phone.select_spans("request")),
            ", ".join(f"{name}: {count}" for name, count in step_counts.items()),
        ])  # fmt: skip
    titles = ["Phone", "End, s", "Link", "GFLOP/s", "Computing, s", "Link, s", "Replies, s", "Admission, s"]
    print_table([*titles, "Failed requests", "Steps by shard"], rows)


def print_shards(shards: list[ProcessRecord], origin_time: float) -> None:
    rows = []
    for shard in shards:
        metrics = Counter(shard.final_metrics)
        token_count = metrics["acknowledged_tokens_total"]
        commit_count = max(metrics["commit_duration_seconds_count"], 1)
        last_sample = next(
            s for s in shard.samples if s.metrics.get("acknowledged_tokens_total") == token_count
        )
        rows.append([
            shard.name,
            last_sample.time - origin_time,
            shard.flops_per_core_second / 1e9,
            token_count,
            token_count / last_sample.cpu_seconds,
            f"{metrics['commit_duration_seconds_sum'] / commit_count:.2f}",
        ])  # fmt: skip
    titles = ["Shard", "Last step, s", "GFLOP/s", "Tokens", "Tokens per CPU second", "Mean commit, s"]
    print_table(titles, sorted(rows, key=lambda row: row[1]))


def print_limit(spec: ModelSpec, shards: list[ProcessRecord], phones: list[ProcessRecord]) -> None:
    """A phone computes its head in the first epoch only. Its link works while it computes."""
    layout = create_batch(spec, True, np.random.default_rng(0)).layout
    shard_flops, phone_flops = (
        count_step_flops(spec, layout, side) / layout.token_count for side in ("shard", "phone")
    )
    token_count = sum(shard.final_metrics["acknowledged_tokens_total"] for shard in shards)
    shard_rate = sum(shard.header.core_count * shard.flops_per_core_second for shard in shards)
    phone_seconds, byte_counts = [], []
    for phone in phones:
        download, training = (span.details for span in phone.select_spans("download", "training"))
        byte_counts.append([item["uplink_bytes"] + item["downlink_bytes"] for item in (download, training)])
        skipped_fraction = 1 - 1 / len(phone.select_spans("epoch"))
        flops = phone_flops - skipped_fraction * 4 * spec.hidden_size * spec.vocabulary_size
        seconds = flops * token_count / len(phones) / phone.flops_per_core_second / phone.header.core_count
        if link := LINK_PROFILES.get(download["link"]):
            upload_seconds = 8e-6 * training["uplink_bytes"] / link.uplink_megabits_per_second
            seconds = max(
                seconds, upload_seconds, 8e-6 * training["downlink_bytes"] / link.downlink_megabits_per_second
            )
            seconds += 8e-6 * download["downlink_bytes"] / link.downlink_megabits_per_second
        phone_seconds.append(seconds)
    download_bytes, training_bytes = np.mean(byte_counts, axis=0)
    rows = [
        ["Acknowledged tokens", token_count],
        ["Shard MFLOP for each token", shard_flops / 1e6],
        ["Limit of the shards' matrix rate, s", shard_flops * token_count / shard_rate],
        ["Limit of the median phone's link and matrix rate, s", compute_quantile(phone_seconds, 0.5)],
        ["The same for the slowest phone, s", max(phone_seconds)],
        ["Mean download bytes", download_bytes],
        ["Mean training bytes", training_bytes],
        ["Most training bytes", float(max(counts[1] for counts in byte_counts))],
    ]
    print_table(["Quantity", "Value"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-1b")
    parser.add_argument("--last-seconds", type=float, help="measure the shares of only this period")
    arguments = parser.parse_args()
    records = read_records(arguments.directory)
    phones, shards = ([item for item in records if item.header.role == role] for role in ("phone", "shard"))
    origin_time = min(record.header.start_time for record in records)
    end_time = compute_quantile([phone.end_time for phone in phones], 0.9)
    start_time = max(phone.header.start_time for phone in phones)
    if arguments.last_seconds:
        start_time = end_time - arguments.last_seconds
    if all(phone.select_spans("epoch") for phone in phones):
        print_limit(inspect_model(ModelSettings(name=arguments.model)), shards, phones)
    print_phases(records, origin_time)
    print_requests(phones)
    print(f"From {start_time - origin_time:,.0f} to {end_time - origin_time:,.0f} s:\n")
    print_shares(records, start_time, end_time)
    print_phones(phones, origin_time)
    print_shards(shards, origin_time)


if __name__ == "__main__":
    main()
