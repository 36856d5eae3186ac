"""Train on one machine with simulated phones, then export and evaluate the adapter."""

import argparse
from pathlib import Path

from splittune.cli import options


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data", type=Path, metavar="FILE", help="JSON Lines or CSV (default: a bundled example)"
    )
    parser.add_argument(
        "--eval-data", type=Path, metavar="FILE", help="held-out text (default: a tenth of the users)"
    )
    parser.add_argument(
        "--output-dir",
        type=Path,
        default=Path("runs/example"),
        metavar="DIRECTORY",
        help="where the run is kept; an existing run resumes (default: %(default)s)",
    )
    options.add_initial_adapter_option(parser)
    options.add_setting_options(
        parser, *options.RUN_OPTIONS, *options.FLEET_OPTIONS, "--shards", *options.COLUMN_OPTIONS
    )


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)

    from splittune import example
    from splittune.cli.progress import open_progress_display, print_summary
    from splittune.simulation.simulate import simulate

    with open_progress_display() as observer:
        summary = simulate(
            arguments.data or example.TRAIN_PATH,
            arguments.output_dir,
            settings,
            evaluation_data=arguments.eval_data or (None if arguments.data else example.HELD_OUT_PATH),
            initial_adapter=arguments.initial_adapter,
            observer=observer,
        )
    print_summary(summary, arguments.output_dir)
