"""Train on one machine with simulated phones, then export and evaluate the adapter."""

import argparse
from pathlib import Path

from splittune import example
from splittune.cli import options
from splittune.cli.output import REGRESSION_STATUS, print_rows, print_warnings
from splittune.processes import freeze_new_objects
from splittune.simulation.local_cluster import LOG_DIRECTORY_NAME, LocalCluster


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
        metavar="DIRECTORY",
        help="where the run is kept; an existing run resumes (default: runs/NAME, after the data file)",
    )
    options.add_initial_adapter_option(parser)
    options.add_setting_options(
        parser,
        *options.RUN_OPTIONS,
        "--planned-tokens",
        *options.FLEET_OPTIONS,
        "--shards",
        *options.COLUMN_OPTIONS,
    )


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.data is None and arguments.config is None:
        arguments.config = example.SETTINGS_PATH
    settings = options.read_settings(arguments)

    default_name = arguments.data.stem if arguments.data else "example"
    output_directory = arguments.output_dir or Path("runs", default_name)
    with LocalCluster(output_directory / LOG_DIRECTORY_NAME) as cluster:
        # The children import their modules while this process imports its own.
        cluster.start_standbys(settings.cluster)

        with freeze_new_objects():
            from splittune.cli.progress import describe_summary, open_progress_display
            from splittune.report.results import REPORT_FILE_NAME
            from splittune.simulation.output_directory import ADAPTER_DIRECTORY_NAME, check_output_directory
            from splittune.simulation.simulate import run_simulation

        check_output_directory(output_directory, [arguments.config])
        with open_progress_display() as observer:
            summary = run_simulation(
                cluster,
                arguments.data or example.TRAIN_PATH,
                output_directory,
                settings,
                evaluation_data=arguments.eval_data or (None if arguments.data else example.HELD_OUT_PATH),
                initial_adapter=arguments.initial_adapter,
                observer=observer,
            )
    paths = {
        "Adapter": output_directory / ADAPTER_DIRECTORY_NAME,
        "Report": output_directory / REPORT_FILE_NAME,
    }
    privacy = {"Privacy": str(summary.differential_privacy)} if summary.differential_privacy else {}
    print_rows(describe_summary(summary) | privacy | paths)
    print_warnings(summary.warnings)
    return REGRESSION_STATUS if summary.is_worse_than_start else 0
