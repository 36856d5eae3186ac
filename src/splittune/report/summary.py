"""The contents of `summary.json`."""

from dataclasses import dataclass

import numpy as np

from splittune.model.spec import ModelSpec
from splittune.protocol.manifest import PhoneBundle
from splittune.report.evaluation import Evaluation
from splittune.report.traffic import TrafficTotals, count_uncompressed_payloads
from splittune.store.records import RunStatus

SUMMARY_FORMAT_VERSION = 1


@dataclass(frozen=True, kw_only=True)
class Summary:
    format_version: int = SUMMARY_FORMAT_VERSION
    model: str
    codec: str
    phone_count: int
    recorded_phone_count: int
    """Phones whose history was found. `sample_count`, bytes, times, refusals and errors cover only those."""
    sample_count: int
    epoch_count: int
    acknowledged_sample_count: int
    """Over all epochs, as is `acknowledged_token_count`."""
    acknowledged_token_count: int
    acknowledged_step_count: int
    round_count: int
    uplink_bytes: int
    """Of all phones, at the socket, with TLS, headers, refusals and retries. Likewise `downlink_bytes`."""
    downlink_bytes: int
    bytes_per_phone_mean: float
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
    base_perplexity: float
    perplexity: float
    base_top1_accuracy: float
    top1_accuracy: float
    base_top3_accuracy: float
    top3_accuracy: float
    error_bound: float
    max_activation_error: float


def build_summary(
    bundle: PhoneBundle,
    spec: ModelSpec,
    status: RunStatus,
    traffic: TrafficTotals,
    base: Evaluation,
    final: Evaluation,
) -> Summary:
    settings, training_seconds = bundle.manifest.settings, traffic.training_seconds
    latencies = np.percentile(traffic.latencies_seconds or [0.0], [50, 99])
    uncompressed = count_uncompressed_payloads(spec, traffic.row_counts.total(), traffic.step_counts.total())
    return Summary(
        model=settings.model.name,
        codec=settings.codec.name,
        phone_count=status.phone_count,
        recorded_phone_count=len(traffic.phone_bytes),
        sample_count=traffic.sample_count,
        epoch_count=settings.training.epochs,
        acknowledged_sample_count=status.sample_count,
        acknowledged_token_count=status.token_count,
        acknowledged_step_count=status.update_count,
        round_count=status.version_number,
        uplink_bytes=traffic.uplink_bytes,
        downlink_bytes=traffic.downlink_bytes,
        bytes_per_phone_mean=float(np.mean(traffic.phone_bytes or [0])),
        bytes_per_phone_p99=float(np.percentile(traffic.phone_bytes or [0], 99)),
        uncompressed_bytes=sum(uncompressed.values()),
        payload_bytes_by_epoch={
            name: [counts[epoch_index] for epoch_index in range(settings.training.epochs)]
            for name, counts in traffic.payload_bytes.items()
        },
        one_time_download_bytes=spec.phone_weight_bytes + len(bundle.profile),
        profile_bytes=len(bundle.profile),
        training_seconds=training_seconds,
        tokens_per_second=status.token_count / training_seconds if training_seconds else 0.0,
        phone_compute_seconds=traffic.compute_seconds,
        phone_codec_seconds=traffic.codec_seconds,
        step_latency_p50_seconds=float(latencies[0]),
        step_latency_p99_seconds=float(latencies[1]),
        refusal_counts=dict(traffic.refusal_counts),
        base_perplexity=base.perplexity,
        perplexity=final.perplexity,
        base_top1_accuracy=base.top1_accuracy,
        top1_accuracy=final.top1_accuracy,
        base_top3_accuracy=base.top3_accuracy,
        top3_accuracy=final.top3_accuracy,
        error_bound=settings.codec.error_bound,
        max_activation_error=max(traffic.activation_errors, default=0.0),
    )
