"""Reads the files of `record`, `phone` and `matrix_rate`, and divides each process's time by its use."""

import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.timeline.phone import Span
from benchmarks.timeline.record import Header, Sample

GRID_SECONDS = 0.005


@dataclass(frozen=True)
class ProcessRecord:
    name: str
    header: Header
    samples: list[Sample]
    spans: list[Span]
    flops_per_core_second: float
    """Of the fastest number type."""

    @property
    def end_time(self) -> float:
        return self.samples[-1].time

    @property
    def final_metrics(self) -> dict[str, float]:
        return {name: value for sample in self.samples for name, value in sample.metrics.items()}

    def select_spans(self, *prefixes: str) -> list[Span]:
        return [span for span in self.spans if span.name.startswith(prefixes)]


def read_lines(path: Path) -> list[bytes]:
    """A running process may have left its last line incomplete."""
    return path.read_bytes().split(b"\n")[:-1] if path.exists() else []


def read_records(directory: Path) -> list[ProcessRecord]:
    machines = [json.loads(path.read_text()) for path in directory.rglob("*.rate.json")]
    rates = {machine["host"]: max(machine["flops_per_core_second"].values()) for machine in machines}
    records = []
    for path in sorted(directory.rglob("*.samples.jsonl")):
        name = path.name.removesuffix(".samples.jsonl")
        first_line, *lines = read_lines(path)
        header = msgspec.json.decode(first_line, type=Header)
        samples = [msgspec.json.decode(line, type=Sample) for line in lines]
        span_lines = read_lines(path.with_name(f"{name}.spans.jsonl"))
        spans = [msgspec.json.decode(line, type=Span) for line in span_lines]
        records.append(ProcessRecord(name, header, samples, spans, rates[header.host]))
    return records


def measure_shares(record: ProcessRecord, start_time: float, end_time: float) -> dict[str, float]:
    """Divide the time of the process's cores. Computing is exact; the rest is divided by sampled states."""
    samples = [sample for sample in record.samples if start_time <= sample.time <= end_time]
    core_count = record.header.core_count
    cpu_seconds = max(sample.cpu_seconds for sample in samples) - samples[0].cpu_seconds
    computing = min(cpu_seconds / core_count / (end_time - start_time), 1.0)
    disk = min(np.mean([sample.disk_thread_count for sample in samples]) / core_count, 1 - computing)
    steal_seconds = samples[-1].steal_seconds - samples[0].steal_seconds
    stolen = min(steal_seconds / (end_time - start_time), 1 - computing - disk)
    measured = {"computing": computing, "disk": disk, "waiting: for the hypervisor": stolen}
    if record.header.role == "phone":
        idle = _measure_phone_states(record, start_time, end_time)
        busy = idle.pop("compute")
        idle["waiting: within a computation"] = max(busy - sum(measured.values()), 0.0)
    else:
        idle = Counter[str]()
        for sample in samples:
            idle.update(_classify_server_sample(record.header, sample))
        stopped = max(end_time - record.end_time, 0.0) / (end_time - start_time)
        idle = Counter({name: (1 - stopped) * weight / len(samples) for name, weight in idle.items()})
        idle["stopped"] = stopped
        if busy := idle.pop("pass", 0):
            idle["waiting: idle threads of a running pass"] = max(busy - sum(measured.values()), 0.0)
    scale = (1 - sum(measured.values())) / (sum(idle.values()) or 1)
    return measured | {name: scale * value for name, value in idle.items()}


def _measure_phone_states(record: ProcessRecord, start_time: float, end_time: float) -> Counter[str]:
    """Of the spans that cover a moment, the one that is listed last counts."""
    prefixes_by_state = {
        "waiting: for the shard's files": ("download",),
        "waiting: for admission, in a request": ("request",),
        "waiting: for the shard's reply in a step": ("request forward", "request backward"),
        "sending": ("link",),
        "compute": ("compute",),
    }
    states = {
        "waiting: for admission, between requests": [Span("", record.header.start_time, record.end_time)]
    }
    states |= {state: record.select_spans(*prefixes) for state, prefixes in prefixes_by_state.items()}
    grid = np.zeros(round((end_time - start_time) / GRID_SECONDS), np.int8)
    for code, spans in enumerate(states.values(), start=1):
        for span in spans:
            interval = (span.start_time, span.end_time)
            first, last = (max(round((value - start_time) / GRID_SECONDS), 0) for value in interval)
            grid[first:last] = code
    fractions = np.bincount(grid, minlength=len(states) + 1) / len(grid)
    return Counter(dict(zip(["finished", *states], fractions, strict=True)))


def _classify_server_sample(header: Header, sample: Sample) -> dict[str, float]:
    """Return the fraction of the cores that is in each state. Sending occupies one core."""
    metrics = Counter(sample.metrics)
    busy = metrics["busy_workers"] / max(metrics["workers"], 1)
    sending = min(sample.is_sending / header.core_count, 1 - busy)
    if header.role == "store":
        cause = "for requests"
    elif header.role == "aggregator":
        is_committing = metrics["running_commits"] or metrics["queued_submissions"]
        cause = "within a commit" if is_committing else "for updates and versions"
    elif metrics["queued_passes"]:
        holder = "a commit" if metrics["pending_updates"] else "passes"
        cause = f"at the limit on gradient passes, held by {holder}"
    elif metrics["in_flight_tokens"]:
        cause = "for admitted steps on phones, on links, in coders or in commits"
    else:
        cause = "with no admitted step"
    return {"pass": busy, "sending": sending, f"waiting: {cause}": 1 - busy - sending}
