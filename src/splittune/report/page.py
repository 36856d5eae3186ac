"""`report.html`: one self-contained page with no script."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import jinja2

from splittune.config.loading import flatten_settings
from splittune.evaluation.sums import Evaluation
from splittune.ledger.records import RunStatus
from splittune.model.spec import ModelSpec
from splittune.protocol.manifest import RunManifest
from splittune.report import charts
from splittune.report.group_table import build_group_table
from splittune.report.held_out import Suggestion
from splittune.report.quality import PERPLEXITY_LABELS
from splittune.report.records import PACING_COUNTER_NAME, select_refusal_counts
from splittune.report.summary import Summary
from splittune.report.timeline import Timeline
from splittune.report.traffic import TrafficTotals, count_uncompressed_payloads
from splittune.report.units import format_bytes, format_duration, format_perplexity, format_saving
from splittune.report.version_selection import VersionSelection

NARROW_CHART_INCHES = (3.9, 2.35)
WIDE_CHART_INCHES = (6.0, 2.5)


@dataclass(frozen=True, kw_only=True)
class ReportData:
    manifest: RunManifest
    spec: ModelSpec
    status: RunStatus
    summary: Summary
    selection: VersionSelection
    curve: dict[int, Evaluation]
    """On held-out text. By version number, as is `training_losses`."""
    training_losses: dict[int, float]
    suggestions: list[Suggestion]
    traffic: TrafficTotals
    timeline: Timeline | None


def _format_name(name: str) -> str:
    return name.replace("_", " ").capitalize()


def _render_charts(data: ReportData) -> dict[str, str]:
    """Return the image of each chart whose records are present."""
    images = {}
    summary = data.summary
    traffic = data.traffic
    timeline = data.timeline

    def add_chart(name: str, size: tuple[float, float], draw: Callable[..., None], *arguments: Any) -> None:
        images[name] = charts.render_chart(lambda axes: draw(axes, *arguments), *size)

    federated_curve = {
        item.candidate.shard_version_number: item.evaluation for item in summary.federated_results
    }
    if curve := data.curve or federated_curve:
        add_chart("perplexity", NARROW_CHART_INCHES, charts.draw_perplexity, curve)
        add_chart("accuracy", NARROW_CHART_INCHES, charts.draw_accuracy, curve)
    if data.training_losses:
        add_chart("loss", WIDE_CHART_INCHES, charts.draw_training_loss, data.training_losses)
    if traffic.latencies_seconds:
        payloads = {_format_name(name): counts for name, counts in summary.payload_bytes_by_epoch.items()}
        by_epoch = [
            count_uncompressed_payloads(data.spec, traffic.row_counts[index], traffic.step_counts[index])
            for index in range(summary.epoch_count)
        ]
        epoch_totals = [sum(sizes.values()) for sizes in by_epoch]
        sent = {name: sum(counts) for name, counts in payloads.items()}
        uncompressed = {
            _format_name(name): sum(sizes.get(name, 0) for sizes in by_epoch)
            for name in summary.payload_bytes_by_epoch
        }
        percentiles = {"Median": summary.step_latency_p50_seconds, "p99": summary.step_latency_p99_seconds}
        add_chart("epoch-bytes", WIDE_CHART_INCHES, charts.draw_epoch_bytes, payloads, epoch_totals)
        add_chart("payload-bytes", WIDE_CHART_INCHES, charts.draw_payload_bytes, sent, uncompressed)
        add_chart(
            "error", NARROW_CHART_INCHES, charts.draw_errors, traffic.activation_errors, summary.error_bound
        )
        add_chart("latency", WIDE_CHART_INCHES, charts.draw_latencies, traffic.latencies_seconds, percentiles)
    if timeline is not None:
        get_increases = timeline.get_increases
        keyframe_steps = get_increases("keyframe_steps_total")
        series_by_chart = {
            "keyframes": {
                "Keyframes": keyframe_steps,
                "Residuals": get_increases("acknowledged_steps_total") - keyframe_steps,
            },
            "refusals": {
                code: get_increases(f"refusals_total:{code}")
                for code in select_refusal_counts(timeline.sum_counters())
            },
            "evictions": {
                "Refused writes": get_increases("reference_refused_writes_total"),
                "Misses": get_increases("reference_mismatches_total"),
                "Refreshes": get_increases("reference_refreshes_total"),
            },
        }
        for name, series in series_by_chart.items():
            add_chart(name, NARROW_CHART_INCHES, charts.draw_counts_over_time, timeline, series)
    return images


@functools.cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("splittune.report", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        bytes=format_bytes,
        duration=format_duration,
        saving=format_saving,
        name=_format_name,
        number="{:,.0f}".format,
        perplexity=format_perplexity,
        percent="{:.1%}".format,
    )
    return environment.get_template("report.html.jinja")


def render_page(data: ReportData) -> str:
    counters = data.timeline.sum_counters() if data.timeline else None
    return _load_template().render(
        vars(data),
        images=_render_charts(data),
        settings=flatten_settings(data.manifest.settings),
        perplexity_title=PERPLEXITY_LABELS[data.summary.evaluation_source],
        group_table=build_group_table(data.summary.groups),
        counters=counters,
        paced_step_count=counters[PACING_COUNTER_NAME] if counters else 0,
    )
