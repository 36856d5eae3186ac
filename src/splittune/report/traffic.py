"""Totals of the phones' histories: bytes, latency, errors and refusals."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.interface import TensorKind
from splittune.ledger.records import PhoneTraffic
from splittune.model.spec import ModelSpec
from splittune.phone.history import (
    AnyEvent,
    CommitEvent,
    DatasetEvent,
    GrantEvent,
    JoinEvent,
    PhoneUpdateEvent,
    ReceiptEvent,
    RefusalEvent,
    RepetitionEvent,
    StartEvent,
    StepEndEvent,
    read_history,
)


def count_uncompressed_payloads(spec: ModelSpec, row_count: int, step_count: int) -> dict[str, int]:
    """Return the bytes of each tensor, and of the adapter gradients, at 16 bits a value."""
    sizes = {
        kind.name.lower(): count_half_precision_bytes(row_count, spec.hidden_size) for kind in TensorKind
    }
    return sizes | {"adapter_gradient": count_half_precision_bytes(step_count, spec.phone_layout.value_count)}


@dataclass(kw_only=True)
class TrafficTotals:
    """Socket bytes cover every attempt and request. Payload bytes cover the attempts that sent a commit."""

    uplink_bytes: int = 0
    downlink_bytes: int = 0
    evaluation_bytes: int = 0
    """The evaluating phones' part of the two fields above. No other field counts those phones."""
    sample_count: int = 0
    repeated_token_count: int = 0
    excluded_sample_count: int = 0
    row_counts: Counter[int] = field(default_factory=Counter)
    """Of acknowledged steps, by epoch index, as is `step_counts`."""
    step_counts: Counter[int] = field(default_factory=Counter)
    activation_errors: "array[float]" = field(default_factory=lambda: array("d"))
    compute_seconds: float = 0.0
    codec_seconds: float = 0.0
    recorded_phone_count: int = 0
    source: Literal["histories", "shards"] = "histories"
    """Of `phone_bytes` and the first three fields."""
    phone_bytes: list[int] = field(default_factory=list)
    latencies_seconds: "array[float]" = field(default_factory=lambda: array("f"))
    payload_bytes: defaultdict[str, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    """By payload name, then epoch index."""
    refusal_counts: Counter[str] = field(default_factory=Counter)
    active_intervals: list[list[float]] = field(default_factory=list)
    """First and last event time of each start of a phone."""

    @property
    def training_seconds(self) -> float:
        """Time during which any phone ran, so the pause before a resumption is left out."""
        total_seconds = 0.0
        covered_until = 0.0
        for start, end in sorted(self.active_intervals):
            total_seconds += max(0.0, end - max(start, covered_until))
            covered_until = max(covered_until, end)
        return total_seconds

    def add_history(self, path: Path, *older_copies: Path) -> None:
        """Events that only `older_copies` have count too."""
        events = list(read_history(path))
        for copy_path in older_copies:
            known_events = set(map(msgspec.json.encode, events))
            events += (
                event for event in read_history(copy_path) if msgspec.json.encode(event) not in known_events
            )
            events.sort(key=lambda event: event.time)
        if not any(isinstance(event, JoinEvent | GrantEvent) for event in events):
            # The phone never enrolled, so it is not one of the run's phones.
            return
        traffic = PhoneTraffic(
            is_evaluating=any(isinstance(event, JoinEvent) and event.is_evaluating for event in events),
            uplink_bytes=sum(event.uplink_bytes for event in events),
            downlink_bytes=sum(event.downlink_bytes for event in events),
        )
        self._add_socket_bytes(traffic)
        if not traffic.is_evaluating:
            self.recorded_phone_count += 1
            self._add_training_events(events)

    def apply_shard_counts(self, phones: list[PhoneTraffic]) -> None:
        """Replace the socket bytes with the shards' counts, if those cover more training phones."""
        if (
            sum(phone.uplink_bytes > 0 and not phone.is_evaluating for phone in phones)
            > self.recorded_phone_count
        ):
            self.source = "shards"
            self.uplink_bytes = self.downlink_bytes = self.evaluation_bytes = 0
            self.phone_bytes.clear()
            for phone in phones:
                self._add_socket_bytes(phone)

    def _add_socket_bytes(self, phone: PhoneTraffic) -> None:
        self.uplink_bytes += phone.uplink_bytes
        self.downlink_bytes += phone.downlink_bytes
        if phone.is_evaluating:
            self.evaluation_bytes += phone.uplink_bytes + phone.downlink_bytes
        else:
            self.phone_bytes.append(phone.uplink_bytes + phone.downlink_bytes)

    def _add_training_events(self, events: Iterable[AnyEvent]) -> None:
        sample_count = excluded_sample_count = repeated_token_count = sync_bytes = 0
        commits: dict[str, CommitEvent] = {}
        saved_attempt_ids: set[str] = set()
        for event in events:
            match event:
                case StartEvent():
                    self.active_intervals.append([event.time, event.time])
                case DatasetEvent():
                    excluded_sample_count = event.excluded_sample_count
                    repeated_token_count = event.repeated_token_count
                case RepetitionEvent():
                    repeated_token_count = event.repeated_token_count
                case JoinEvent():
                    sample_count = event.sample_count or sample_count
                    saved_attempt_ids.update(attempt_id for _, attempt_id in event.saved_steps)
                case GrantEvent():
                    sync_bytes += event.sync_bytes
                case CommitEvent():
                    self._add_commit(event, sync_bytes)
                    commits[event.attempt_id] = event
                    sync_bytes = 0
                case StepEndEvent():
                    self._add_step_part(
                        event, {"cut_gradient": event.cut_gradient_bytes, "audit": event.audit_bytes}
                    )
                case PhoneUpdateEvent():
                    self.payload_bytes["adapter_gradient"][event.epoch_index] += event.frame_bytes
                case ReceiptEvent():
                    self.latencies_seconds.append(event.latency_seconds)
                    saved_attempt_ids.add(event.attempt_id)
                case RefusalEvent():
                    self.refusal_counts[event.code] += 1
            if self.active_intervals:
                self.active_intervals[-1][1] = max(self.active_intervals[-1][1], event.time)
        self.sample_count += sample_count
        self.excluded_sample_count += excluded_sample_count
        self.repeated_token_count += repeated_token_count
        for commit in commits.values():
            if commit.attempt_id in saved_attempt_ids:
                self.row_counts[commit.epoch_index] += commit.row_count
                self.step_counts[commit.epoch_index] += 1

    def _add_commit(self, event: CommitEvent, sync_bytes: int) -> None:
        sizes = {kind.name.lower(): event.frame_bytes[kind] for kind in TensorKind}
        self._add_step_part(event, sizes | {"adapter_gradient": 0, "audit": 0, "adapter_sync": sync_bytes})
        self.activation_errors.append(event.activation_error)

    def _add_step_part(self, event: CommitEvent | StepEndEvent, sizes: dict[str, int]) -> None:
        for name, byte_count in sizes.items():
            self.payload_bytes[name][event.epoch_index] += byte_count
        self.compute_seconds += event.compute_seconds
        self.codec_seconds += event.codec_seconds


def sum_histories(paths: Iterable[Path]) -> TrafficTotals:
    totals = TrafficTotals()
    for path in paths:
        totals.add_history(path)
    return totals
