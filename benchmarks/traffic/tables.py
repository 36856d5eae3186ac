"""The benchmark's Markdown tables."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import fmean

from benchmarks.traffic.comparison import BASELINE_CODEC, Comparison, Record
from splittune.config.codec import CODEC_NAMES

Row = dict[str, str]


def _format_table(title: str, rows: Iterable[Row]) -> str:
    rows = list(rows)
    if not rows:
        return ""
    lines = [list(rows[0]), ["---"] * len(rows[0]), *(row.values() for row in rows)]
    return f"\n## {title}\n\n" + "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def _build_key_cells(comparison: Comparison) -> Row:
    return {"Model": comparison.model, "Samples": comparison.samples, "Codec": f"`{comparison.codec}`"}


def _format_commits(records: list[Record]) -> str:
    """Return the commit of all `records`, or else that of each seed."""
    commits = [record["commit"] for record in records]
    return commits[0] if len(set(commits)) == 1 else ", ".join(commits)


def _build_accuracy_row(comparison: Comparison) -> Row:
    increases = comparison.perplexity_increases
    max_error = max(record["max_activation_error"] for record in comparison.records)
    return _build_key_cells(comparison) | {
        "MB per phone": f"{comparison.bytes_per_phone / 1e6:.2f}",
        "Ratio": f"{comparison.traffic_ratio:.1f}x",
        "Perplexity": f"{comparison.compute_mean('perplexity'):.2f}",
        "Against `none`": f"{fmean(increases):+.2%}",
        "By seed, %": ", ".join(f"{100 * increase:+.2f}" for increase in increases),
        "Loss reduction kept": f"{comparison.kept_loss_reduction:.1%}",
        "Equal accuracy": "yes" if comparison.has_equal_accuracy else "no",
        "Largest activation error": f"{max_error:.3f}",
        "Commit": _format_commits(comparison.records),
        "Commit of `none`": _format_commits(comparison.baselines),
    }


def _build_breakdown_row(comparison: Comparison) -> Row:
    baseline_bytes = comparison.traffic_ratio * comparison.bytes_per_phone
    profile_bytes = comparison.compute_mean("profile_bytes")
    peft_difference = max(abs(r["peft_perplexity"] / r["perplexity"] - 1) for r in comparison.records)
    return _build_key_cells(comparison) | {
        "Uplink": f"{comparison.compute_ratio('uplink_bytes'):.1f}x",
        "Downlink": f"{comparison.compute_ratio('downlink_bytes'):.1f}x",
        "p99 phone": f"{comparison.compute_mean('bytes_per_phone_p99') / 1e6:.1f} MB, "
        f"{comparison.compute_ratio('bytes_per_phone_p99'):.1f}x",
        "Phones with 10 samples or fewer": f"{comparison.compute_ratio('small_phone_bytes'):.1f}x "
        f"({comparison.compute_mean('small_phone_count'):.0f} phones)",
        "With the profile": f"{baseline_bytes / (comparison.bytes_per_phone + profile_bytes):.1f}x "
        f"({profile_bytes / 1e6:.2f} MB)",
        "Codec's share of phone CPU": f"{comparison.compute_mean('codec_share'):.0%}",
        "Stock PEFT perplexity differs by": f"{peft_difference:.4%}",
    }


def _build_payload_rows(comparison: Comparison) -> Iterator[Row]:
    """Bytes per token of one epoch, for each payload and epoch."""
    payloads = [record["payload_bytes"] for record in comparison.records]
    epoch_count = len(payloads[0]["cut_activation"])
    token_count = comparison.compute_mean("acknowledged_token_count") / epoch_count
    total_bytes = comparison.compute_mean("uplink_bytes", "downlink_bytes")
    epoch_bytes = {
        name.replace("_", " "): [fmean(counts) for counts in zip(*(p[name] for p in payloads), strict=True)]
        for name in payloads[0]
    }
    for name, counts in epoch_bytes.items():
        epochs = {f"Epoch {index + 1}": f"{count / token_count:.1f}" for index, count in enumerate(counts)}
        yield {"Payload": name, **epochs, "Share": f"{sum(counts) / total_bytes:.1%}"}
    overhead_share = 1 - sum(map(sum, epoch_bytes.values())) / total_bytes
    yield {
        "Payload": "TLS, HTTP, refusals, retries",
        **dict.fromkeys(epochs, ""),
        "Share": f"{overhead_share:.1%}",
    }


def write_tables(comparisons: list[Comparison], path: Path) -> None:
    main = [comparison for comparison in comparisons if comparison.scenario == "main"]
    own = [comparison for comparison in main if comparison.codec in CODEC_NAMES]
    compressed = [comparison for comparison in own if comparison.codec != BASELINE_CODEC]
    rivals = [comparison for comparison in main if comparison not in own]
    others = [c for c in comparisons if c.scenario != "main" and c.codec != BASELINE_CODEC]
    tables = [
        _format_table("Codecs", map(_build_accuracy_row, own)),
        _format_table("Rivals", ({"Rival": c.family} | _build_accuracy_row(c) for c in rivals)),
        _format_table("Ratio to `none`, by part", map(_build_breakdown_row, compressed)),
        _format_table("Other scenarios", ({"Scenario": c.scenario} | _build_accuracy_row(c) for c in others)),
        *(
            _format_table(f"Bytes per token: `{c.codec}`, {c.model}, {c.samples}", _build_payload_rows(c))
            for c in compressed
        ),
    ]
    introduction = "Written by `python -m benchmarks.traffic`. docs/compression.md describes the method."
    path.write_text(f"# Traffic and accuracy\n\n{introduction}\n" + "".join(tables))
