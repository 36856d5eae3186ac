"""Plot a summary over time: python -m benchmarks.scale.plot run.json run.png"""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as pyplot
import numpy as np

PANELS = (
    ("Running phones", 1, {"running_phones": None}),
    ("Acknowledged tokens/s\n(thousands)", 1e3, {"tokens_per_second": None}),
    ("Step latency (s)", 1, {"latency_p99_seconds": "p99", "latency_p50_seconds": "p50"}),
    ("Keyframe uplink (MB/s)", 1e6, {"keyframe_bytes_per_second": None}),
    ("Largest shard's\nresident memory (MiB)", 1, {"max_shard_resident_mebibytes": None}),
)
"""Axis label, unit, and the legend label of each series."""
FAULT_COLORS = {"shard_loss": "tab:red", "store_loss": "tab:purple", "aggregator_loss": "tab:green"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summary", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    summary = json.loads(arguments.summary.read_text())
    series = {name: np.array(values, float) for name, values in summary["series"].items()}
    seconds = summary["bin_seconds"] * (np.arange(len(series["running_phones"])) + 0.5)
    figure, all_axes = pyplot.subplots(len(PANELS), sharex=True, figsize=(9, 9), layout="constrained")
    for axes, (axis_label, unit, legend_labels) in zip(all_axes, PANELS, strict=True):
        for name, legend_label in legend_labels.items():
            axes.plot(seconds, series[name] / unit, label=legend_label, linewidth=1.2)
        for kind, color in FAULT_COLORS.items():
            times = [section["at_seconds"] for name, section in summary.items() if name.startswith(kind)]
            for index, time in enumerate(times):
                label = kind.replace("_", " ") if axes is all_axes[0] and not index else None
                axes.axvline(time, color=color, linestyle="--", linewidth=1, label=label)
        axes.set(ylabel=axis_label, ylim=(0, None))
        axes.grid(alpha=0.3)
        if axes.get_legend_handles_labels()[0]:
            axes.legend()
    all_axes[-1].set_xlabel("Seconds since the first phone started")
    figure.savefig(arguments.image, dpi=80)


if __name__ == "__main__":
    main()
