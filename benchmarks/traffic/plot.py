"""The plot of bytes against perplexity."""

from pathlib import Path
from statistics import fmean

from matplotlib.figure import Figure

from benchmarks.traffic.comparison import BASELINE_CODEC, Comparison
from benchmarks.traffic.plan import SAMPLE_FORMS
from splittune.config.codec import CODEC_NAMES

PLOTTED_MODEL = "distilgpt2"


def write_plot(comparisons: list[Comparison], path: Path) -> None:
    plotted = [c for c in comparisons if c.scenario == "main" and c.model == PLOTTED_MODEL]
    colours = {family: f"C{index}" for index, family in enumerate(sorted({c.family for c in plotted}))}
    figure = Figure(figsize=(11, 4.6), layout="constrained")
    handles = {}
    for axes, samples in zip(figure.subplots(1, len(SAMPLE_FORMS), sharey=True), SAMPLE_FORMS, strict=True):
        for comparison in (c for c in plotted if c.samples == samples):
            colour, is_own = colours[comparison.family], comparison.codec in CODEC_NAMES
            point = (comparison.bytes_per_phone / 1e6, 100 * fmean(comparison.perplexity_increases))
            style = {"marker": "D" if is_own else "o", "color": colour, "linestyle": "", "markersize": 7}
            axes.plot(*point, **style, markerfacecolor=colour if comparison.has_equal_accuracy else "none")
            (handles[comparison.family],) = axes.plot([], [], **style)
            if is_own:
                label = f"{comparison.codec}, {comparison.traffic_ratio:.1f}x"
                axes.annotate(label, point, xytext=(0, -16), textcoords="offset points", ha="center")
        axes.set_xscale("log")
        axes.set_yscale("symlog", linthresh=1)
        axes.xaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.margins(0.18, 0.12)
        axes.grid(alpha=0.3)
        axes.set(title=f"{PLOTTED_MODEL}, {samples} samples", xlabel="MB per phone, whole run")
    figure.axes[0].set_ylabel(f"Perplexity against {BASELINE_CODEC}, %")
    figure.legend(handles.values(), handles, loc="outside right upper", title="Filled: equal accuracy")
    figure.savefig(path, dpi=100)
