"""Entry point. Commands import torch only when they run, so that `--help` answers at once."""

import argparse
import atexit
import gc
import importlib
import io
import logging
import os
import signal
import sys
import threading
from collections.abc import Sequence
from typing import NoReturn

from splittune import __version__
from splittune.errors import SplittuneError, explain_missing_dependency
from splittune.processes import configure_library_threads

COMMAND_NAMES = (
    "simulate",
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
INTERRUPT_RETRY_SECONDS = 0.1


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


def _repeat_ignored_interrupt(unraisable: "sys.UnraisableHookArgs") -> None:
    """Python ignores a KeyboardInterrupt in a finalizer or a weak reference's callback."""
    if isinstance(unraisable.exc_value, KeyboardInterrupt):
        timer = threading.Timer(INTERRUPT_RETRY_SECONDS, os.kill, (os.getpid(), signal.SIGTERM))
        timer.daemon = True
        timer.start()
    else:
        sys.__unraisablehook__(unraisable)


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
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.unraisablehook = _repeat_ignored_interrupt
    try:
        with explain_missing_dependency():
            sys.exit(arguments.run_command(arguments))
    except (SplittuneError, OSError) as error:
        print(f"splittune: error: {error}", file=sys.stderr)
        sys.exit(USAGE_ERROR_STATUS)
    except KeyboardInterrupt:
        print("splittune: stopped; the same command resumes", file=sys.stderr)
        sys.exit(INTERRUPTED_STATUS)
