"""Entry point. Commands import torch only when they run, so that `--help` answers at once."""

import argparse
import atexit
import gc
import importlib
import io
import logging
import sys
from collections.abc import Sequence
from typing import NoReturn

from splittune import __version__
from splittune.cli.interrupts import interrupt_on_signals
from splittune.errors import SplittuneError, explain_missing_dependency
from splittune.processes import configure_library_threads

COMMAND_NAMES = (
    "simulate",
    "plan",
    "status",
    "export",
    "evaluate",
    "suggest",
    "report",
    "compare",
    "init",
    "store",
    "shard",
    "aggregator",
    "phone",
    "fleet",
    "admin",
    "verify",
    "audit-privacy",
)
"""Each has a module with a docstring, `add_arguments(parser)` and `run_command(arguments)`."""
USAGE_ERROR_STATUS = 2
INTERRUPTED_STATUS = 130


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="splittune", description="Split federated LoRA fine-tuning.")
    parser.add_argument("--version", action="version", version=f"splittune {__version__}")
    subparsers = parser.add_subparsers(title="commands", required=True, metavar="COMMAND")
    for name in COMMAND_NAMES:
        module = importlib.import_module(f"splittune.cli.{name.replace('-', '_')}")
        subparser = subparsers.add_parser(name, help=module.__doc__, description=module.__doc__)
        module.add_arguments(subparser)
        subparser.set_defaults(command_name=name, run_command=module.run_command)
    return parser


def main(argv: Sequence[str] | None = None) -> NoReturn:
    arguments = build_parser().parse_args(argv)
    configure_library_threads(arguments.command_name)
    # The interpreter's last collections would take over a second for the objects of torch and numba.
    atexit.register(gc.freeze)
    if isinstance(sys.stdout, io.TextIOWrapper):
        # Paths and suggested words may have characters that the locale lacks.
        sys.stdout.reconfigure(errors="backslashreplace")
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("splittune").setLevel(logging.INFO)
    try:
        with interrupt_on_signals(), explain_missing_dependency():
            sys.exit(arguments.run_command(arguments))
    except (SplittuneError, OSError) as error:
        print(f"splittune: error: {error}", file=sys.stderr)
        sys.exit(USAGE_ERROR_STATUS)
    except KeyboardInterrupt:
        print("splittune: stopped; the same command resumes", file=sys.stderr)
        sys.exit(INTERRUPTED_STATUS)
