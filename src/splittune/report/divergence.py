"""Recognizes a diverged run without the operator's text (journal/bugs/diverged-adapter-is-exported.md)."""

import statistics
from collections.abc import Sequence

import torch

from splittune import example
from splittune.codec.weights.calibration_text import read_message_groups
from splittune.config.data import DataFileSettings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.ledger.records import Stream
from splittune.report.evaluation import Evaluator
from splittune.report.held_out import HeldOutText, build_evaluation_batches, read_held_out_file
from splittune.report.rounds import summarize_rounds
from splittune.report.verdicts import Verdict
from splittune.report.version_selection import VersionSelection
from splittune.run.directory import RunDirectory

LATE_ROUND_FRACTION = 0.25
MAX_EXAMPLE_PERPLEXITY_RATIO = 1.25
MAX_MULTILINGUAL_PERPLEXITY_RATIO = 20
"""Gains on the example's slang can hide damage. Good runs forget other languages too, but far less."""


def require_no_divergence(
    run: RunDirectory,
    selection: VersionSelection,
    verdicts: Sequence[Verdict],
    model_name: str | None,
    alternative: str,
) -> None:
    """Raise if there are no `verdicts`, and both the training loss and that on a bundled text have risen.

    Neither suffices: the first follows the languages of the active phones, and the second is not the users'.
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
    with run.open_ledger() as ledger:
        start_weights = ledger.read_adapters(0).weights
    weight_sets = list(map(torch.tensor, (start_weights, selection.adapters.weights)))
    evaluator = Evaluator(spec, ComputeSettings())
    example_text = read_held_out_file(example.HELD_OUT_PATH, DataFileSettings())
    multilingual_text = HeldOutText({"": [text for group in read_message_groups() for text in group]}, None)
    for name, text, max_ratio in (
        ("English", example_text, MAX_EXAMPLE_PERPLEXITY_RATIO),
        ("multilingual", multilingual_text, MAX_MULTILINGUAL_PERPLEXITY_RATIO),
    ):
        start, selected = evaluator.evaluate_all(weight_sets, build_evaluation_batches(text, spec).batches)
        if selected.perplexity > max_ratio * start.perplexity:
            raise ConfigurationError(
                f"{selection.label} has diverged: the training loss rose from {losses[0]:.2f} to "
                f"{late_loss:.2f}, and perplexity on the bundled {name} text from {start.perplexity:.4g} to "
                f"{selected.perplexity:.4g}. Try a lower --learning-rate. {alternative}"
            )
