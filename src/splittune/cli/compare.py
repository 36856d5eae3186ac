"""Show the results of several runs side by side, against the first."""

import argparse
from pathlib import Path

from splittune.cli import options
from splittune.cli.output import print_json, print_table, print_warnings
from splittune.report.comparison import build_comparison, list_comparison_warnings, read_run_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "run_directories", nargs="+", type=Path, metavar="RUN", help="directory with a summary.json"
    )
    options.add_json_option(parser)


def run_command(arguments: argparse.Namespace) -> None:
    from splittune.report.group_table import build_group_comparison

    results = list(map(read_run_result, arguments.run_directories))
    if arguments.json:
        print_json(results)
    else:
        print_table(build_comparison(results))
        if rows := build_group_comparison(results):
            print()
            print_table(rows)
    print_warnings(list_comparison_warnings(results))
