"""Show the next words that the base model and a run's adapter suggest after a text."""

import argparse

from splittune.cli import options
from splittune.cli.output import print_json, print_table, print_warnings
from splittune.config.model import ComputeSettings


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    parser.add_argument("text", help="the whole words typed so far; may be empty")
    options.add_version_option(parser)
    options.add_local_model_option(parser)
    options.add_json_option(parser)


def run_command(arguments: argparse.Namespace) -> None:
    import torch

    from splittune.phone.data.reader import clean_message
    from splittune.report.evaluation import Evaluator
    from splittune.report.version_selection import select_version
    from splittune.run.directory import RunDirectory

    run = RunDirectory(arguments.run_directory)
    with run.open_ledger() as ledger:
        selection = select_version(ledger, run.bundle.manifest.settings.evaluation, arguments.version)
    evaluator = Evaluator(run.bundle.inspect_model(arguments.model), ComputeSettings())
    text = clean_message(arguments.text)
    [base] = evaluator.suggest_words(None, [text])
    [tuned] = evaluator.suggest_words(torch.tensor(selection.adapters.weights), [text])
    version_number = selection.adapters.shard_version_number
    if arguments.json:
        print_json(
            {
                "version_number": version_number,
                "is_average": selection.adapters.is_average,
                "base": base,
                "tuned": tuned,
            }
        )
    else:
        print_table([["Base model", *base], [selection.label, *tuned]])
    print_warnings(selection.list_warnings())
