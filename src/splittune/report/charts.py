"""The report's charts. Each function draws on one set of axes."""

import base64
import io
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from splittune.evaluation.sums import Evaluation
from splittune.report.matplotlib_backend import defer_backend_selection
from splittune.report.timeline import Timeline
from splittune.report.units import format_bytes, format_duration, format_saving

with defer_backend_selection():
    import matplotlib.style
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure
    from matplotlib.rcsetup import cycler
    from matplotlib.ticker import FuncFormatter, MaxNLocator, NullLocator, PercentFormatter

COLORS = ("#4f46e5", "#0d9488", "#f59e0b", "#db2777", "#0ea5e9", "#84cc16", "#64748b")
TEXT_COLOR = "#475569"
MUTED_COLOR = "#cbd5e1"
GRID_COLOR = "#eef1f6"
LIMIT_COLOR = "#dc2626"
MAX_LOSS_POINT_COUNT = 200
MAX_LABELLED_EPOCH_COUNT = 12
HISTOGRAM_BIN_COUNT = 40
STYLE: dict[Any, Any] = {
    "svg.fonttype": "none",
    "svg.hashsalt": "splittune",
    "font.size": 8.5,
    "font.sans-serif": ["Inter", "Segoe UI", "Helvetica Neue", "Arial", "DejaVu Sans"],
    "axes.prop_cycle": cycler(color=COLORS),
    "axes.edgecolor": MUTED_COLOR,
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.axisbelow": True,
    "grid.color": GRID_COLOR,
    "legend.frameon": False,
    "legend.fontsize": 8,
    "legend.handlelength": 0.9,
    "legend.columnspacing": 1.0,
    "legend.handletextpad": 0.4,
    "lines.markersize": 4,
    "lines.linewidth": 2,
    "ytick.left": False,
    **{f"axes.spines.{side}": False for side in ("top", "right", "left")},
    **dict.fromkeys(("text.color", "axes.labelcolor", "xtick.labelcolor", "ytick.labelcolor"), TEXT_COLOR),
    "xtick.color": MUTED_COLOR,
}


def render_chart(draw: Callable[[Axes], None], width_inches: float, height_inches: float) -> str:
    """Return an SVG image as a data URL."""
    with matplotlib.style.context(["default", STYLE]):
        figure = Figure(figsize=(width_inches, height_inches), layout="constrained")
        axes = figure.subplots()
        draw(axes)
        if axes.get_legend_handles_labels()[1]:
            figure.legend(loc="outside upper left", ncols=int(width_inches / 1.25))
        buffer = io.BytesIO()
        figure.savefig(buffer, format="svg", transparent=True, metadata={"Date": None, "Creator": None})
    return "data:image/svg+xml;base64," + base64.b64encode(buffer.getvalue()).decode()


def _label_rounds(axes: Axes) -> None:
    axes.set_xlabel("Round")
    axes.xaxis.set_major_locator(MaxNLocator(6, integer=True))


def draw_perplexity(axes: Axes, curve: Mapping[int, Evaluation]) -> None:
    values = [evaluation.perplexity for evaluation in curve.values()]
    axes.plot(list(curve), values, marker="o")
    axes.fill_between(list(curve), values, alpha=0.08)
    axes.set_ylim(bottom=0)
    _label_rounds(axes)


def draw_accuracy(axes: Axes, curve: Mapping[int, Evaluation]) -> None:
    axes.plot(list(curve), [item.top3_accuracy for item in curve.values()], marker="o", label="Top 3")
    axes.plot(list(curve), [item.top1_accuracy for item in curve.values()], marker="o", label="Top 1")
    axes.plot(
        list(curve), [item.keystroke_savings for item in curve.values()], marker="o", label="Keystrokes saved"
    )
    axes.set_ylim(0, axes.get_ylim()[1] * 1.08)
    axes.yaxis.set_major_locator(MaxNLocator(6, steps=[1, 2, 5, 10]))
    axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    _label_rounds(axes)


def draw_training_loss(axes: Axes, losses: Mapping[int, float]) -> None:
    groups = np.array_split(np.array(list(losses.items())), min(len(losses), MAX_LOSS_POINT_COUNT))
    numbers, means = np.array([group.mean(axis=0) for group in groups]).T
    axes.plot(numbers, means, linewidth=1.5, marker="o" if len(numbers) == 1 else "")
    _label_rounds(axes)


def draw_epoch_bytes(axes: Axes, payloads: Mapping[str, list[int]], uncompressed: Sequence[int]) -> None:
    epochs = np.arange(1, len(uncompressed) + 1)
    totals = np.zeros(len(uncompressed))
    for name, byte_counts in payloads.items():
        axes.bar(epochs, byte_counts, 0.55, bottom=totals, label=name)
        totals = totals + byte_counts
    for epoch, total, limit in zip(epochs, totals, uncompressed, strict=True):
        if limit and len(epochs) <= MAX_LABELLED_EPOCH_COUNT:
            offset: dict[str, Any] = {"xytext": (0, 3), "textcoords": "offset points"}
            label = format_saving(total, limit).replace(" ", "\n" if len(epochs) > 6 else " ")
            axes.annotate(label, (epoch, total), ha="center", weight="bold", **offset)
    axes.set(xlabel="Epoch", ylim=(0, totals.max() * 1.25))
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: format_bytes(value)))


def draw_payload_bytes(axes: Axes, sent: Mapping[str, int], uncompressed: Mapping[str, int]) -> None:
    names = list(sent)
    axes.barh(names, [uncompressed[name] for name in names], 0.62, color="#e2e8f0", label="16-bit size")
    bars = axes.barh(names, list(sent.values()), 0.62, color=COLORS[: len(names)])
    axes.bar_label(bars, [format_bytes(count) for count in sent.values()], padding=4)
    axes.set_xlim(0, max(1.2 * max(sent.values()), 1.02 * max(uncompressed.values())))
    axes.invert_yaxis()
    axes.grid(False)
    axes.xaxis.set_major_locator(MaxNLocator(4))
    axes.xaxis.set_major_formatter(FuncFormatter(lambda value, _: format_bytes(value)))


def draw_errors(axes: Axes, errors: Sequence[float], error_bound: float) -> None:
    limit = 1.1 * max(error_bound, max(errors))
    axes.hist(errors, HISTOGRAM_BIN_COUNT + 4, range=(0, limit), rwidth=0.9)
    axes.axvline(
        error_bound, color=LIMIT_COLOR, linestyle="--", linewidth=1.2, label=f"Bound {error_bound:g}"
    )
    axes.set(xlabel="Relative error of a step's worst sample", ylabel="Steps", xlim=(0, limit))
    axes.xaxis.set_major_locator(MaxNLocator(5))
    axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))


def draw_latencies(axes: Axes, latencies: Sequence[float], percentiles: Mapping[str, float]) -> None:
    values = np.maximum(latencies, 1e-3)
    axes.hist(
        values, np.geomspace(values.min() / 1.3, values.max() * 1.3, HISTOGRAM_BIN_COUNT).tolist(), rwidth=0.9
    )
    for (name, seconds), color in zip(percentiles.items(), COLORS[1:], strict=False):
        axes.axvline(
            seconds, color=color, linestyle="--", linewidth=1.2, label=f"{name} {format_duration(seconds)}"
        )
    axes.set(xscale="log", xlabel="Seconds", ylabel="Steps")
    axes.set_xticks([float(f"{tick:.2g}") for tick in np.geomspace(values.min(), values.max(), 5)])
    axes.xaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
    axes.xaxis.set_minor_locator(NullLocator())
    axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))


def draw_counts_over_time(axes: Axes, timeline: Timeline, series: Mapping[str, np.ndarray]) -> None:
    edges = timeline.edges_seconds
    unit, unit_seconds = next(
        item for item in (("Hours", 3600), ("Minutes", 60), ("Seconds", 1)) if edges[-1] > 2 * item[1] - 1
    )
    totals = np.zeros(len(edges) - 1)
    for name, counts in series.items():
        label = f"{name} ({counts.sum():,.0f})"
        axes.bar(
            edges[:-1] / unit_seconds,
            counts,
            0.9 * edges[1] / unit_seconds,
            totals,
            align="edge",
            label=label,
        )
        totals = totals + counts
    if not totals.any():
        axes.text(0.5, 0.5, "None", transform=axes.transAxes, ha="center", fontsize=11)
    axes.set(xlabel=unit, ylabel=f"Per {format_duration(edges[1])}")
    axes.set(xlim=(0, edges[-1] / unit_seconds), ylim=(0, max(1, totals.max()) * 1.05))
    axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))
