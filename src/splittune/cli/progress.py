"""Progress and results in the terminal: a live display, or log lines if the output is redirected."""

import contextlib
import logging
import math
import time
from collections.abc import Collection, Iterator, Mapping
from typing import TYPE_CHECKING

import numpy as np
from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.spinner import Spinner
from rich.table import Table
from rich.text import Text

from splittune.cli.federated import SHARE_LABELS, describe_federated_results
from splittune.cli.overall_progress import TRAINING_TASK, OverallProgress
from splittune.phone.observer import ProgressObserver, TrainingProgress
from splittune.report.units import format_bytes, format_duration, format_perplexity, format_saving

if TYPE_CHECKING:
    from splittune.report.summary import Summary

LOG_INTERVAL_SECONDS = 10.0
BAR_WIDTH = 36
LABEL_WIDTH = 10

logger = logging.getLogger(__name__)


def describe_training(progress: TrainingProgress) -> dict[str, str]:
    """Return the rows of the display, without those that have no value yet."""
    rows = {
        "Tokens": f"{progress.token_count:,} of {progress.planned_token_count:,}",
        "Phones": f"{progress.active_phone_count:,} active, "
        f"{progress.enrolled_phone_count:,} of {progress.phone_count:,} enrolled",
        "Rounds": f"{progress.round_count:,}",
    }
    if progress.tokens_per_second:
        rows["Tokens"] += f" at {progress.tokens_per_second:,.0f}/s"
    if progress.loss is not None:
        rows["Loss"] = f"{progress.loss:.3f}" + ("" if progress.is_loss_current else " when last measured")
    rows |= describe_federated_results(progress.federated)
    if progress.body_bytes and progress.uncompressed_bytes:
        saving = format_saving(progress.body_bytes, progress.uncompressed_bytes)
        rows["Traffic"] = (
            f"{format_bytes(progress.download_bytes)} of downloads; {format_bytes(progress.body_bytes)} "
            f"of training, {saving} than {format_bytes(progress.uncompressed_bytes)}"
        )
    refusals = sorted(progress.refusal_counts.items(), key=lambda item: -item[1])
    rows["Refusals"] = ", ".join(f"{count:,} {code}" for code, count in refusals) or "none"
    if progress.paced_step_count:
        rows["Pacing"] = f"{progress.paced_step_count:,} deferrals of phones that were ahead"
    if progress.remaining_seconds:
        rows["Time left"] = format_duration(math.ceil(progress.remaining_seconds))
    return rows


class _Display(ProgressObserver):
    def __init__(self, task_weights: Mapping[str, float] | None = None) -> None:
        """With `task_weights`, as for `OverallProgress`, all tasks share one bar."""
        self._overall = OverallProgress(task_weights) if task_weights else None

    def _measure_overall_fraction(self, task: str, fraction: float) -> float:
        return self._overall.advance_task(task, fraction) if self._overall else fraction


class LogObserver(_Display):
    _task = ""
    _next_log_time = 0.0

    def report_task(self, task: str, fraction: float) -> None:
        self._log_line(task, fraction, f"{fraction:.0%}")

    def report_training(self, progress: TrainingProgress) -> None:
        rows = describe_training(progress)
        self._log_line(
            TRAINING_TASK,
            progress.token_count / progress.planned_token_count,
            "; ".join(
                f"{label if label.isupper() else label.lower()} {text}" for label, text in rows.items()
            ),
        )

    def _log_line(self, task: str, fraction: float, text: str) -> None:
        if self._overall:
            text += f"; overall {self._measure_overall_fraction(task, fraction):.0%}"
        if task != self._task or time.monotonic() >= self._next_log_time:
            self._task = task
            self._next_log_time = time.monotonic() + LOG_INTERVAL_SECONDS
            logger.info("%s: %s", task, text)


class LiveObserver(_Display):
    def __init__(self, live: Live, task_weights: Mapping[str, float] | None = None) -> None:
        super().__init__(task_weights)
        self._live = live
        self._spinner = Spinner("dots", style="cyan")
        self._training_rows: dict[str, str] = {}

    def report_task(self, task: str, fraction: float) -> None:
        self._update_display(task, fraction)

    def report_training(self, progress: TrainingProgress) -> None:
        self._training_rows = describe_training(progress)
        self._update_display(TRAINING_TASK, progress.token_count / progress.planned_token_count)

    def _update_display(self, task: str, fraction: float) -> None:
        fraction = self._measure_overall_fraction(task, fraction)
        heading = Table.grid(padding=(0, 1))
        rows = Table.grid(padding=(0, 2))
        display = Table.grid()
        bar = ProgressBar(total=1, completed=fraction, width=BAR_WIDTH, complete_style="cyan")
        heading.add_row(self._spinner, bar, f"{fraction:.0%}", Text(task, "bold"))
        for label, text in self._training_rows.items():
            rows.add_row(
                Text(f"  {label:<{LABEL_WIDTH}}", "dim"), Text(text, "bold red" if label == "WARNING" else "")
            )
        display.add_row(heading)
        display.add_row(rows)
        self._live.update(display)
        # Not earlier, because the download of a model draws progress bars of its own.
        self._live.start()


@contextlib.contextmanager
def open_progress_display(task_weights: Mapping[str, float] | None = None) -> Iterator[ProgressObserver]:
    console = Console(stderr=True)
    if not console.is_interactive:
        yield LogObserver(task_weights)
        return
    live = Live(console=console, refresh_per_second=8, transient=True, redirect_stdout=False)
    try:
        yield LiveObserver(live, task_weights)
    finally:
        live.stop()


def describe_locales(summaries: Mapping[str, "Summary"]) -> dict[str, str]:
    """Each summary has figures for held-out text."""

    def describe_runs(items: Collection["Summary"]) -> str:
        token_counts = [item.evaluation_token_count for item in items]
        losses = np.log(np.array([(item.initial_perplexity, item.perplexity) for item in items], float))
        before, after = map(format_perplexity, np.exp(np.average(losses, 0, token_counts)))
        return (
            f"perplexity {before} before, {after} after; {sum(item.phone_count for item in items):,} phones"
        )

    rows = {locale: describe_runs([summary]) for locale, summary in summaries.items()}
    return rows | {"All locales": describe_runs(summaries.values())}


def describe_summary(summary: "Summary") -> dict[str, str]:
    # Imported here because it needs torch, which a fleet does not load.
    from splittune.report.quality import PERPLEXITY_LABELS

    rows = {}
    if summary.initial_perplexity is None or summary.perplexity is None:
        rows["Evaluation"] = "too few evaluating phones have scored these adapters; wait, or pass --eval-data"
    else:
        label = PERPLEXITY_LABELS[summary.evaluation_source]
        rows[label] = (
            f"{format_perplexity(summary.initial_perplexity)} before, "
            f"{format_perplexity(summary.perplexity)} after"
        )
        for label, name in SHARE_LABELS.items():
            rows[label] = (
                f"{getattr(summary, f'initial_{name}'):.1%} before, {getattr(summary, name):.1%} after"
            )
    if summary.uncompressed_bytes:
        saving = format_saving(summary.training_bytes, summary.uncompressed_bytes)
        download_bytes = summary.one_time_download_bytes
        rows |= {
            "Traffic": f"{format_bytes(download_bytes + summary.bytes_per_phone_mean)} a phone, "
            f"of which {format_bytes(download_bytes)} is the one-time download",
            "Training traffic": f"{format_bytes(summary.bytes_per_phone_mean)} a phone, "
            f"{saving} than 16-bit tensors",
            "Activation error": f"at most {summary.max_activation_error:.3f}; "
            f"the bound is {summary.error_bound:g}",
            "Training time": format_duration(summary.training_seconds),
        }
    if summary.traffic_source == "shards":
        # `uncompressed_bytes` covers only the phones that have a history.
        rows.pop("Training traffic", None)
        rows["Traffic"] = (
            f"{format_bytes(summary.bytes_per_phone_mean)} a phone, counted at the shards, "
            f"and a download of {format_bytes(summary.one_time_download_bytes)}"
        )
    if summary.recorded_phone_count < summary.phone_count:
        rows["Histories"] = (
            f"found for {summary.recorded_phone_count:,} of {summary.phone_count:,} phones; "
            "payloads, error and latency cover only those"
        )
    return rows
