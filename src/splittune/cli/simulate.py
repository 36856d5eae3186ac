"""Train on one machine with simulated phones, then export and evaluate the adapter."""

import argparse
from pathlib import Path

from splittune import example
from splittune.cli import options
from splittune.cli.output import REGRESSION_STATUS, print_rows, print_warnings
from splittune.cli.overall_progress import SIMULATION_TASK_WEIGHTS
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
    parser.add_argument(
        "--run-per-locale",
        action="store_true",
        help="train one adapter for each locale of the data, in subdirectories, on the same servers",
    )
    options.add_initial_adapter_option(parser)
    options.add_setting_options(
        parser,
        *options.RUN_OPTIONS,
        "--planned-tokens",
        *options.FLEET_OPTIONS,
        "--shards",
        "--device",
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
            from splittune.cli.progress import describe_locales, describe_summary, open_progress_display
            from splittune.report.results import REPORT_FILE_NAME
            from splittune.simulation.output_directory import ADAPTER_DIRECTORY_NAME, check_output_directory
            from splittune.simulation.simulate import run_simulation

        check_output_directory(
            output_directory, [arguments.config], has_run_per_locale=arguments.run_per_locale
        )
        with open_progress_display(SIMULATION_TASK_WEIGHTS) as observer:
            summaries = run_simulation(
                cluster,
                arguments.data or example.TRAIN_PATH,
                output_directory,
                settings,
                evaluation_data=arguments.eval_data or (None if arguments.data else example.HELD_OUT_PATH),
                initial_adapter=arguments.initial_adapter,
                observer=observer,
                has_run_per_locale=arguments.run_per_locale,
            )
    if arguments.run_per_locale:
        print_rows(describe_locales({path.name: summary for path, summary in summaries.items()}))
        print(f"Each locale's adapter and report are in {output_directory / 'LOCALE'}")
        print_warnings([f"{path.name}: {text}" for path, item in summaries.items() for text in item.warnings])
        return REGRESSION_STATUS if any(item.is_worse_than_start for item in summaries.values()) else 0
    summary = summaries[output_directory]
    paths = {
        "Adapter": output_directory / ADAPTER_DIRECTORY_NAME,
        "Report": output_directory / REPORT_FILE_NAME,
    }
    privacy = {"Privacy": str(summary.differential_privacy)} if summary.differential_privacy else {}
    print_rows(describe_summary(summary) | privacy | paths)
    print_warnings(summary.warnings)
    return REGRESSION_STATUS if summary.is_worse_than_start else 0
