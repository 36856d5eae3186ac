"""Turns phones' histories and shards' metrics logs into arrays over time, for the load benchmarks."""

import itertools
import json
import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from splittune.errors import RefusalCode
from splittune.phone.history import (
    HISTORY_FILE_NAME,
    AnyEvent,
    CommitEvent,
    DatasetEvent,
    ExitEvent,
    FailureEvent,
    GrantEvent,
    JoinEvent,
    PhoneReceiptEvent,
    ReceiptEvent,
    RefusalEvent,
    StartEvent,
    StepEndEvent,
    read_history,
)
from splittune.report.records import find_record_files

REQUEST_OVERHEAD_BYTES = 180
"""HTTP headers and the TLS record of a small request, rounded up."""

Table = dict[str, np.ndarray]
"""Columns of equal length. Times are Unix seconds."""


@dataclass(frozen=True)
class ShardLog:
    shard_id: str
    """The name of the shard's state directory."""
    columns: Table

    def get_increase(self, name: str, start_time: float, end_time: float) -> float:
        """Return the interpolated increase of a counter."""
        start, end = np.interp([start_time, end_time], self.columns["time"], self.columns[name])
        return float(end - start)


@dataclass(kw_only=True)
class Timeline:
    steps: Table
    """Acknowledged steps: time, latency, service_seconds, tokens, samples, phone, shard, compute_seconds,
    and, since the phone's previous acknowledgement, gap_seconds and failed_requests (those without a reply).

    `latency` begins with the phone's first request for the step, or with its session's `join`. It includes
    every later wait, across sessions, except a sleep until the step is due.
    """
    sessions: Table
    """Those that used the network: start, end, phone."""
    open_waits: Table = field(default_factory=dict)
    """Those for a step that began with a failure or a refusal, and that no receipt ended: start."""
    shard_ids: list[str]
    """Indexed by the column `shard`."""
    shard_logs: list[ShardLog]
    totals: Counter[str]

    @property
    def start_time(self) -> float:
        return float(self.sessions["start"].min())

    @property
    def end_time(self) -> float:
        return float(self.steps["time"].max())

    def select_steps(self, start_time: float, end_time: float) -> Table:
        is_selected = (self.steps["time"] >= start_time) & (self.steps["time"] < end_time)
        return {name: column[is_selected] for name, column in self.steps.items()}

    def count_running_phones(self, times: np.ndarray) -> np.ndarray:
        started_counts = np.searchsorted(np.sort(self.sessions["start"]), times)
        return started_counts - np.searchsorted(np.sort(self.sessions["end"]), times)

    def get_version_number(self, metric_name: str, time: float) -> int:
        """Return the highest version that a shard had logged by `time`."""
        columns = (log.columns[metric_name][log.columns["time"] <= time] for log in self.shard_logs)
        return int(max((column.max(initial=0) for column in columns), default=0))

    def count_rounds(self, metric_name: str, start_time: float, end_time: float) -> int:
        start_number = self.get_version_number(metric_name, start_time)
        return self.get_version_number(metric_name, end_time) - start_number

    def sum_shard_increases(self, name: str, start_time: float, end_time: float) -> float:
        return sum(log.get_increase(name, start_time, end_time) for log in self.shard_logs)


@dataclass
class _TableBuilder:
    columns: defaultdict[str, "array[float]"] = field(default_factory=lambda: defaultdict(lambda: array("d")))

    def add_row(self, **values: float) -> None:
        for name, value in values.items():
            self.columns[name].append(value)

    def build_table(self) -> Table:
        return {name: np.array(column) for name, column in self.columns.items()}


@dataclass
class _Wait:
    """A phone's wait for its next acknowledgement."""

    start_time: float = math.inf
    failed_request_count: int = 0
    has_grant: bool = False
    is_interrupted: bool = False
    """Whether a request failed or was refused."""


class _HistoryReader:
    def __init__(self) -> None:
        self.steps = _TableBuilder()
        self.sessions = _TableBuilder()
        self.open_waits = _TableBuilder()
        self.totals = Counter[str]()
        self.shard_indexes: dict[str, int] = {}

    def add_history(self, path: Path) -> None:
        events = list(read_history(path))
        phone_index = self.totals["phones"]
        self._add_totals(events)
        self._add_sessions(phone_index, events)
        self._add_steps(phone_index, events)

    def _add_totals(self, events: list[AnyEvent]) -> None:
        totals = self.totals
        totals["phones"] += 1
        totals["finished_phones"] += any(type(event) is ExitEvent and event.is_finished for event in events)
        totals["evaluating_phones"] += any(
            type(event) is JoinEvent and event.is_evaluating for event in events
        )
        for event in events:
            totals["uplink_bytes"] += event.uplink_bytes
            totals["downlink_bytes"] += event.downlink_bytes
            match event:
                case PhoneReceiptEvent():
                    totals["phone_updates"] += 1
                case RefusalEvent():
                    totals[f"refusals:{event.code}"] += 1
                    totals["refusals_without_hint"] += event.retry_after_seconds <= 0
                    totals["refused_uplink_bytes"] += event.request_bytes + REQUEST_OVERHEAD_BYTES
                case FailureEvent():
                    totals[f"unanswered_requests:{event.request}"] += 1

    def _add_sessions(self, phone_index: int, events: list[AnyEvent]) -> None:
        start_indexes = [index for index, event in enumerate(events) if type(event) is StartEvent]
        for start_index, end_index in itertools.pairwise([*start_indexes, len(events)]):
            session = events[start_index:end_index]
            if any(event.uplink_bytes for event in session):
                self.sessions.add_row(start=session[0].time, end=session[-1].time, phone=phone_index)

    def _add_steps(self, phone_index: int, events: list[AnyEvent]) -> None:
        grants = {event.attempt_id: event for event in events if type(event) is GrantEvent}
        commits = {event.attempt_id: event for event in events if type(event) is CommitEvent}
        ends = {event.attempt_id: event.compute_seconds for event in events if type(event) is StepEndEvent}
        previous_time = None
        end = ReceiptEvent(step_index=-1, attempt_id="", latency_seconds=0)
        *pairs, (_, last_wait) = pair_receipts_with_waits([*events, end])
        if last_wait.is_interrupted:
            self.open_waits.add_row(start=last_wait.start_time)
        for receipt, wait in pairs:
            latency = max(receipt.latency_seconds, receipt.time - wait.start_time)
            grant = grants[receipt.attempt_id]
            commit = commits[receipt.attempt_id]
            self.totals["later_epoch_steps"] += commit.epoch_index > 0
            self.totals["steps_with_reference"] += commit.reference_version > 0
            self.steps.add_row(
                time=receipt.time,
                latency=latency,
                gap_seconds=latency if previous_time is None else receipt.time - previous_time,
                failed_requests=wait.failed_request_count,
                service_seconds=receipt.time - grant.time,
                tokens=commit.token_count,
                samples=commit.sample_count,
                phone=phone_index,
                shard=self.shard_indexes.setdefault(grant.shard_id, len(self.shard_indexes)),
                compute_seconds=commit.compute_seconds + ends.get(receipt.attempt_id, 0.0),
            )
            previous_time = receipt.time


def pair_receipts_with_waits(events: list[AnyEvent]) -> Iterator[tuple[ReceiptEvent, _Wait]]:
    """A receipt's own `latency_seconds` omits the session's `join`, and refusals in earlier sessions."""
    wait = _Wait()
    is_deferred = False
    for event in events:
        match event:
            case DatasetEvent():
                wait = wait if is_deferred else _Wait(event.time)
                is_deferred = False
            case RefusalEvent(code=RefusalCode.AHEAD_OF_RUN) if not wait.has_grant:
                wait = _Wait()
            case RefusalEvent(request="update"):
                # The phone may be about to sleep until its next step is due.
                pass
            case RefusalEvent() | FailureEvent():
                wait.start_time = min(wait.start_time, event.time)
                wait.failed_request_count += type(event) is FailureEvent
                wait.is_interrupted = True
            case GrantEvent():
                wait.has_grant = True
            case ReceiptEvent():
                yield event, wait
                wait = _Wait()
            case ExitEvent():
                is_deferred = wait.is_interrupted


def _read_shard_log(path: Path) -> ShardLog:
    # The last element is empty, or a line that is still being written.
    rows = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    return ShardLog(
        path.parent.name, {name: np.array([row.get(name, 0) for row in rows]) for name in rows[-1]}
    )


def load_timeline(directories: Iterable[Path]) -> Timeline:
    """Read every history and metrics log under `directories`. No shard may have restarted."""
    reader = _HistoryReader()
    shard_logs = []
    for path in sorted(find_record_files(directories)):
        if path.name == HISTORY_FILE_NAME:
            reader.add_history(path)
        else:
            shard_logs.append(_read_shard_log(path))
    return Timeline(
        steps=reader.steps.build_table(),
        sessions=reader.sessions.build_table(),
        open_waits=reader.open_waits.build_table(),
        shard_ids=list(reader.shard_indexes),
        shard_logs=shard_logs,
        totals=reader.totals,
    )


def compute_percentile(values: np.ndarray, percent: float) -> float | None:
    return round(float(np.percentile(values, percent)), 3) if len(values) else None


def summarize_window(timeline: Timeline, start_time: float, end_time: float) -> dict[str, float | None]:
    """Return rates and latencies of the steps that were acknowledged between the two times."""
    steps = timeline.select_steps(start_time, end_time)
    seconds = end_time - start_time
    session_starts = timeline.sessions["start"]
    session_count = np.count_nonzero((session_starts >= start_time) & (session_starts < end_time))
    step_count = max(len(steps["time"]), 1)
    shard_seconds = timeline.sum_shard_increases("cpu_seconds_total", start_time, end_time)
    return {
        "seconds": round(seconds, 1),
        "mean_running_phones": round(timeline.count_running_phones(np.linspace(start_time, end_time)).mean()),
        "steps_per_second": round(len(steps["time"]) / seconds, 1),
        "tokens_per_second": round(steps["tokens"].sum() / seconds),
        "sessions_per_second": round(session_count / seconds, 1),
        "shard_rounds": timeline.count_rounds("version", start_time, end_time),
        "phone_rounds": timeline.count_rounds("phone_version", start_time, end_time),
        "latency_p50_seconds": compute_percentile(steps["latency"], 50),
        "latency_p99_seconds": compute_percentile(steps["latency"], 99),
        "receipt_gap_p50_seconds": compute_percentile(steps["gap_seconds"], 50),
        "receipt_gap_p99_seconds": compute_percentile(steps["gap_seconds"], 99),
        "admitted_p50_seconds": compute_percentile(steps["service_seconds"], 50),
        "admitted_p99_seconds": compute_percentile(steps["service_seconds"], 99),
        "busy_shard_cores": round(shard_seconds / seconds, 2),
        "live_shards": round(timeline.sum_shard_increases("time", start_time, end_time) / seconds, 2),
        "shard_cpu_milliseconds_per_step": round(1000 * shard_seconds / step_count, 1),
        "phone_compute_milliseconds_per_step": round(1000 * steps["compute_seconds"].sum() / step_count, 1),
    }
