"""Recognizes a diverged run without the operator's text (journal/bugs/diverged-adapter-is-exported.md)."""

import statistics
from collections.abc import Sequence

import torch

from splittune import example
from splittune.config.data import DataFileSettings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.ledger.records import Stream
from splittune.report.evaluation import Evaluator
from splittune.report.held_out import build_evaluation_batches, read_held_out_file
from splittune.report.rounds import summarize_rounds
from splittune.report.verdicts import Verdict
from splittune.report.version_selection import VersionSelection
from splittune.run.directory import RunDirectory

LATE_ROUND_FRACTION = 0.25
MAX_EXAMPLE_PERPLEXITY_RATIO = 1.25


def require_no_divergence(
    run: RunDirectory,
    selection: VersionSelection,
    verdicts: Sequence[Verdict],
    model_name: str | None,
    alternative: str,
) -> None:
    """Raise if there are no `verdicts`, and both the training loss and that on the bundled text have risen.

    Neither suffices: the first follows the languages of the active phones, and the second is for English.
    """
    if verdicts:
        return
    with run.open_ledger() as ledger:
        history = summarize_rounds(ledger.iterate_rounds(Stream.SHARD))
    last_number = selection.adapters.shard_version_number
    losses = [loss for number, loss in history.losses.items() if number <= last_number]
    late_losses = losses[int((1 - LATE_ROUND_FRACTION) * len(losses)) :]
    if not losses or (late_loss := statistics.fmean(late_losses)) <= losses[0]:
        return
    spec = run.bundle.inspect_model(model_name)
    text = build_evaluation_batches(read_held_out_file(example.HELD_OUT_PATH, DataFileSettings()), spec)
    with run.open_ledger() as ledger:
        start_weights = torch.tensor(ledger.read_adapters(0).weights)
    start, selected = Evaluator(spec, ComputeSettings()).evaluate_all(
        [start_weights, torch.tensor(selection.adapters.weights)], text.batches
    )
    if selected.perplexity > MAX_EXAMPLE_PERPLEXITY_RATIO * start.perplexity:
        raise ConfigurationError(
            f"{selection.label} has diverged: the training loss rose from {losses[0]:.2f} to "
            f"{late_loss:.2f}, and perplexity on the bundled English text from {start.perplexity:.4g} to "
            f"{selected.perplexity:.4g}. Try a lower --learning-rate. {alternative}"
        )
