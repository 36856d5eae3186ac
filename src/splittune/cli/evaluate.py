"""Measure a version's perplexity and next-word accuracy against the base model's."""

import argparse
import dataclasses

from splittune.cli import options
from splittune.cli.output import REGRESSION_STATUS, print_json, print_table, print_warnings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError

EVALUATION_FORMAT_VERSION = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_version_option(parser)
    options.add_json_option(parser)
    options.add_evaluation_options(parser)


def run_command(arguments: argparse.Namespace) -> int | None:
    settings = options.read_settings(arguments)

    from splittune.report.evaluation import Evaluator
    from splittune.report.held_out import build_evaluation_batches, read_held_out
    from splittune.report.quality import measure_held_out_quality, read_initial_weights
    from splittune.report.units import format_perplexity
    from splittune.report.verdicts import list_verdicts, record_verdict
    from splittune.report.version_selection import select_version
    from splittune.run.directory import RunDirectory

    run = RunDirectory(arguments.run_directory)
    run_settings = run.bundle.manifest.settings
    with run.open_ledger() as ledger:
        selection = select_version(ledger, run_settings.evaluation, arguments.version)
        initial_weights = read_initial_weights(ledger, run.server_configuration.has_initial_adapter)
    held_out = read_held_out(run, arguments.eval_data, settings.data)
    if held_out is None:
        raise ConfigurationError(
            f"{run.path} has no held-out text; pass --eval-data, or see the federated evaluation in `status`"
        )
    spec = run.bundle.inspect_model(arguments.model)
    batches = build_evaluation_batches(held_out.messages, spec, run_settings.samples)
    evaluator = Evaluator(spec, ComputeSettings(device=settings.compute.device))
    quality = measure_held_out_quality(
        evaluator, batches, held_out.training_overlap, selection, initial_weights
    )
    verdicts = [record_verdict(run, selection, quality), *list_verdicts(run, selection)]
    regressions = [verdict for verdict in verdicts if verdict.is_worse_than_start]
    version_number = selection.adapters.shard_version_number
    if arguments.json:
        header = {"format_version": EVALUATION_FORMAT_VERSION, "version_number": version_number}
        print_json(header | {"is_average": selection.adapters.is_average} | dataclasses.asdict(quality))
    else:
        token_count = sum(batch.layout.token_count for batch in batches)
        rows = [
            [
                f"{token_count:,} tokens",
                "Perplexity",
                "Top-1 word",
                "Top-3 word",
                "Keystrokes saved",
                "End of message",
            ]
        ]
        initial = None if initial_weights is None else quality.initial
        for label, result in (
            ("Base model", quality.base),
            ("Initial adapter", initial),
            (selection.label, quality.tuned),
        ):
            if result is not None:
                shares = (
                    result.top1_accuracy,
                    result.top3_accuracy,
                    result.keystroke_savings,
                    result.end_of_message_accuracy,
                )
                rows.append([label, format_perplexity(result.perplexity), *map("{:.1%}".format, shares)])
        print_table(rows)
    print_warnings(
        quality.warnings + [item.describe_figures() for item in regressions if item.source != quality.source]
    )
    return REGRESSION_STATUS if regressions else None
