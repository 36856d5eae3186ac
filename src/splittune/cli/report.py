"""Write report.html and summary.json for a finished or running run."""

import argparse
from pathlib import Path

from splittune.cli import options
from splittune.cli.output import print_rows, print_warnings
from splittune.files import require_separate_paths
from splittune.report.comparison import SUMMARY_FILE_NAME


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_histories_option(parser)
    parser.add_argument("--output-dir", type=Path, metavar="DIRECTORY", help="default: the run's directory")
    options.add_run_directory_argument(parser)
    options.add_evaluation_options(parser)


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)

    from splittune.cli.progress import describe_summary, open_progress_display
    from splittune.report.held_out import read_held_out
    from splittune.report.results import REPORT_FILE_NAME, write_report
    from splittune.report.user_sums import USER_SUMS_FILE_NAME
    from splittune.run.directory import RunDirectory

    run = RunDirectory(arguments.run_directory)
    spec = run.bundle.inspect_model(arguments.model)
    output_directory = arguments.output_dir or run.path
    output_paths = [
        output_directory / name for name in (REPORT_FILE_NAME, SUMMARY_FILE_NAME, USER_SUMS_FILE_NAME)
    ]
    require_separate_paths([arguments.eval_data, arguments.config], output_paths)
    with open_progress_display() as observer:
        summary = write_report(
            run,
            spec,
            read_held_out(run, arguments.eval_data, settings.data),
            record_directories=arguments.histories or [run.path],
            output_directory=output_directory,
            device=settings.compute.device,
            on_progress=observer.report_task,
        )
    print_rows(describe_summary(summary) | {"Report": output_directory / REPORT_FILE_NAME})
    print_warnings(summary.warnings)
