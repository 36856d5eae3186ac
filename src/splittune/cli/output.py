"""Results on standard output, and warnings on standard error."""

import json
import sys
from collections.abc import Iterable, Mapping, Sequence

REGRESSION_STATUS = 1
"""The exit status of a command whose adapters are worse than the run's start."""


def print_rows(rows: Mapping[str, object]) -> None:
    width = max(map(len, rows))
    for label, value in rows.items():
        print(f"{label:<{width}}  {value}")


def print_json(value: object) -> None:
    print(json.dumps(value, indent=2))


def print_table(rows: Sequence[Sequence[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def print_warnings(warnings: Iterable[str]) -> None:
    for warning in warnings:
        text = f"WARNING: {warning}"
        print(f"\033[1;31m{text}\033[0m" if sys.stderr.isatty() else text, file=sys.stderr)
