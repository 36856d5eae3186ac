"""The contents of `summary.json`."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from splittune.evaluation.groups import GroupResult
from splittune.evaluation.results import CandidateResult
from splittune.ledger.records import RunStatus, Stream
from splittune.model.spec import ModelSpec
from splittune.protocol.manifest import PhoneBundle
from splittune.report.quality import EvaluationSource, Quality
from splittune.report.rounds import RoundHistory
from splittune.report.traffic import TrafficTotals, count_uncompressed_payloads
from splittune.report.version_selection import VersionSelection
from splittune.run.privacy_guarantee import PrivacyGuarantee

SUMMARY_FORMAT_VERSION = 2
FIGURE_NAMES = (
    "perplexity",
    "top1_accuracy",
    "top3_accuracy",
    "keystroke_savings",
    "end_of_message_accuracy",
)


@dataclass(frozen=True, kw_only=True)
class Summary:
    format_version: int = SUMMARY_FORMAT_VERSION
    model: str
    codec: str
    phone_count: int
    recorded_phone_count: int
    """Phones whose history was found. Samples, payloads, times, refusals and errors cover only those."""
    sample_count: int
    repeated_token_count: int
    """Labels of one epoch that repeat a phone's phrase. They count only if the model predicts them."""
    excluded_sample_count: int
    """Samples of one epoch that phones left out."""
    epoch_count: int
    acknowledged_sample_count: int
    """Over all epochs, as is `acknowledged_token_count`."""
    acknowledged_token_count: int
    acknowledged_step_count: int
    round_count: int
    """Of the shard stream, as is `mean_staleness`."""
    mean_staleness: float
    """Rounds between an update's version and the round that applied it."""
    phone_round_count: int
    phone_mean_staleness: float
    exported_version_number: int
    """The exported adapters are the average up to this version of the shard stream."""
    exported_phone_version_number: int
    traffic_source: str
    """Of the next five fields: `histories`, or `shards` if their counts cover more phones."""
    uplink_bytes: int
    """Of all phones, at the socket, with TLS, headers, refusals and retries. Likewise `downlink_bytes`."""
    downlink_bytes: int
    evaluation_bytes: int
    """The evaluating phones' part of the uplink and downlink bytes."""
    bytes_per_phone_mean: float
    """Of training phones."""
    bytes_per_phone_p99: float
    uncompressed_bytes: int
    """Computed: the 16-bit tensors and adapter gradients of the acknowledged steps, with no overhead."""
    payload_bytes_by_epoch: dict[str, list[int]]
    one_time_download_bytes: int
    """For one phone: its part of the base model, and the codec profile."""
    profile_bytes: int
    training_seconds: float
    tokens_per_second: float
    phone_compute_seconds: float
    """Processor time of all phones, of which the codec took `phone_codec_seconds`."""
    phone_codec_seconds: float
    step_latency_p50_seconds: float
    step_latency_p99_seconds: float
    refusal_counts: dict[str, int]
    evaluation_source: EvaluationSource | None
    """What the figures below were measured on. Without a source they are None."""
    evaluation_token_count: int
    evaluation_text_digest: str | None = None
    """Of the operator's evaluation text. The evaluating phones' text has none."""
    scores_whole_messages: bool = True
    """Absent from the summaries of release 0.5.0 and earlier, which divided them at `max_sample_tokens`."""
    base_perplexity: float | None
    """Of the base model. `initial_` figures are of the run's start, which differs with an initial adapter."""
    initial_perplexity: float | None
    perplexity: float | None
    base_top1_accuracy: float | None
    initial_top1_accuracy: float | None
    top1_accuracy: float | None
    base_top3_accuracy: float | None
    initial_top3_accuracy: float | None
    top3_accuracy: float | None
    base_keystroke_savings: float | None
    initial_keystroke_savings: float | None
    keystroke_savings: float | None
    base_end_of_message_accuracy: float | None
    initial_end_of_message_accuracy: float | None
    end_of_message_accuracy: float | None
    groups: tuple[GroupResult, ...] = ()
    """The export against the run's start: for all users, each locale, and light and heavy users."""
    federated_results: tuple[CandidateResult, ...]
    is_worse_than_start: bool
    """Of the run's latest version, even if an earlier one was exported."""
    warnings: list[str]
    error_bound: float
    max_activation_error: float
    differential_privacy: PrivacyGuarantee | None

    @property
    def training_bytes(self) -> int:
        return self.uplink_bytes + self.downlink_bytes - self.evaluation_bytes


def build_summary(
    bundle: PhoneBundle,
    spec: ModelSpec,
    status: RunStatus,
    traffic: TrafficTotals,
    rounds: Mapping[Stream, RoundHistory],
    selection: VersionSelection,
    quality: Quality,
    guarantee: PrivacyGuarantee | None,
) -> Summary:
    settings = bundle.manifest.settings
    training_seconds = traffic.training_seconds
    latencies = np.percentile(traffic.latencies_seconds or [0.0], [50, 99])
    uncompressed = count_uncompressed_payloads(spec, traffic.row_counts.total(), traffic.step_counts.total())
    figures: dict[str, Any] = {
        prefix + name: getattr(evaluation, name, None)
        for prefix, evaluation in (
            ("base_", quality.base),
            ("initial_", quality.initial),
            ("", quality.tuned),
        )
        for name in FIGURE_NAMES
    }
    return Summary(
        model=settings.model.name,
        codec=settings.codec.name,
        phone_count=status.phone_count,
        recorded_phone_count=traffic.recorded_phone_count,
        traffic_source=traffic.source,
        sample_count=traffic.sample_count,
        epoch_count=settings.training.epochs,
        acknowledged_sample_count=status.sample_count,
        acknowledged_token_count=status.token_count,
        acknowledged_step_count=status.update_count,
        repeated_token_count=traffic.repeated_token_count,
        excluded_sample_count=traffic.excluded_sample_count,
        round_count=status.version_number,
        mean_staleness=rounds[Stream.SHARD].mean_staleness,
        phone_round_count=status.phone_stream.version_number,
        phone_mean_staleness=rounds[Stream.PHONE].mean_staleness,
        exported_version_number=selection.adapters.shard_version_number,
        exported_phone_version_number=selection.adapters.phone_version_number,
        evaluation_bytes=traffic.evaluation_bytes,
        uplink_bytes=traffic.uplink_bytes,
        downlink_bytes=traffic.downlink_bytes,
        bytes_per_phone_mean=float(np.mean(traffic.phone_bytes or [0])),
        bytes_per_phone_p99=float(np.percentile(traffic.phone_bytes or [0], 99)),
        uncompressed_bytes=sum(uncompressed.values()),
        payload_bytes_by_epoch={
            name: [counts[epoch_index] for epoch_index in range(settings.training.epochs)]
            for name, counts in traffic.payload_bytes.items()
        },
        one_time_download_bytes=bundle.count_download_bytes(spec),
        profile_bytes=len(bundle.read_profile()),
        training_seconds=training_seconds,
        tokens_per_second=status.token_count / training_seconds if training_seconds else 0.0,
        phone_compute_seconds=traffic.compute_seconds,
        phone_codec_seconds=traffic.codec_seconds,
        step_latency_p50_seconds=float(latencies[0]),
        step_latency_p99_seconds=float(latencies[1]),
        refusal_counts=dict(traffic.refusal_counts),
        evaluation_source=quality.source,
        evaluation_token_count=quality.tuned.token_count if quality.tuned else 0,
        **figures,
        groups=quality.groups,
        federated_results=selection.federated.results,
        is_worse_than_start=quality.is_worse_than_start,
        warnings=quality.warnings,
        error_bound=settings.codec.error_bound,
        max_activation_error=max(traffic.activation_errors, default=0.0),
        differential_privacy=guarantee,
    )
