"""Reads the `summary.json` files of runs, and compares them."""

import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from splittune.config.loading import flatten_table
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, read_text_file
from splittune.report.units import format_bytes, format_duration, format_perplexity

SUMMARY_FILE_NAME = "summary.json"
_FIGURES: dict[str, tuple[str, Callable[[float], str]]] = {
    "initial_perplexity": ("Perplexity before", format_perplexity),
    "perplexity": ("Perplexity", format_perplexity),
    "top1_accuracy": ("Next word, top 1", "{:.1%}".format),
    "top3_accuracy": ("Next word, top 3", "{:.1%}".format),
    "keystroke_savings": ("Keystrokes saved", "{:.1%}".format),
    "bytes_per_phone_mean": ("Traffic per phone", format_bytes),
    "one_time_download_bytes": ("One-time download", format_bytes),
    "training_seconds": ("Training time", format_duration),
    "step_latency_p99_seconds": ("Step latency, p99", format_duration),
    "phone_count": ("Phones", "{:,}".format),
    "acknowledged_token_count": ("Acknowledged tokens", "{:,}".format),
}


class _CollectionFields(msgspec.Struct):
    """The fields of a summary or a manifest that this module iterates over."""

    settings: dict[str, Any] = {}
    warnings: list[str] = []
    evaluation_text_digest: str | None = None


def read_run_result(directory: Path) -> dict[str, Any]:
    """Return a run's summary, with its settings if the directory holds the run."""
    summary_path = directory / SUMMARY_FILE_NAME
    if not summary_path.is_file():
        raise ConfigurationError(f"{directory} has no summary.json; run `splittune report {directory}` first")
    summary = _read_json_object(summary_path)
    if summary.get("format_version") == 1:
        # Format 1 counted tokens, not words.
        summary |= {"top1_accuracy": None, "top3_accuracy": None}
    manifest_path = directory / "phone" / "manifest.json"
    settings = _read_json_object(manifest_path).get("settings", {}) if manifest_path.is_file() else {}
    return {"run": str(directory), **summary, "settings": flatten_table(settings)}


def read_reported_warnings(directory: Path, version_number: int) -> list[str]:
    """Return the warnings of the run's last report, if that evaluated `version_number`."""
    path = directory / SUMMARY_FILE_NAME
    summary = _read_json_object(path) if path.is_file() else {}
    is_current = summary.get("exported_version_number", version_number) == version_number
    return summary.get("warnings", []) if is_current else []


def build_comparison(results: Sequence[dict[str, Any]]) -> list[list[str]]:
    """Return rows with a column for each run: its figures against the first run's, and differing settings."""
    rows = [["", *(result["run"] for result in results)]]
    for name, (label, format_value) in _FIGURES.items():
        values = [value if isinstance(value := result.get(name), int | float) else None for result in results]
        cells = ["-" if value is None else format_value(value) for value in values]
        for index, value in enumerate(values):
            if values[0] and value is not None and cells[index] != cells[0]:
                cells[index] += f" ({value / values[0] - 1:+.1%})"
        rows.append([label, *cells])
    for name in results[0]["settings"]:
        cells = [str(result["settings"].get(name, "-")) for result in results]
        if len(set(cells) - {"-"}) > 1:
            rows.append([name, *("default" if cell == "None" else cell for cell in cells)])
    return rows


def list_comparison_warnings(results: Sequence[dict[str, Any]]) -> list[str]:
    warnings = [
        f"{result['run']}: {warning}" for result in results for warning in result.get("warnings") or ()
    ]
    advice = "Run `splittune report` on each with the same --eval-data."
    sources = {(result.get("evaluation_source"), result.get("evaluation_token_count")) for result in results}
    digests = {result.get("evaluation_text_digest") for result in results}
    if len(sources) > 1 or len(digests - {None}) > 1:
        warnings.append(
            f"The runs were evaluated on different tokens, so their accuracy is not comparable. {advice}"
        )
    elif None in digests and len(results) > 1 and results[0].get("evaluation_source"):
        warnings.append(f"The summaries do not identify their evaluation text, which may differ. {advice}")
    sample_lengths = {
        None
        if result.get("scores_whole_messages")
        else result.get("settings", {}).get("samples.max_sample_tokens", 0)
        for result in results
        if result.get("evaluation_source")
    }
    if len(sample_lengths) > 1:
        warnings.append(
            f"An earlier release's report divided long messages, so accuracy is not comparable. {advice}"
        )
    return warnings


def _read_json_object(path: Path) -> dict[str, Any]:
    text = read_text_file(path)
    try:
        content = json.loads(text)
        msgspec.convert(content, _CollectionFields)
    except DECODE_ERRORS as error:
        raise ConfigurationError(f"{path} does not hold a JSON object in its format: {error}") from None
    return content
