"""A child process that imports a command's modules, and then waits for the command's arguments.

The imports take several seconds, in which the parent prepares the run.
"""

import importlib
import json
import os
import sys
from pathlib import Path

from splittune.cli.main import main
from splittune.processes import configure_allocator, configure_library_threads, freeze_new_objects

_MODULE_NAMES = {
    "shard": ("shard.process", "model.int8_product", "model.softmax_sampling", "codec.calibrated.codec"),
    "aggregator": ("aggregator.process", "codec.calibrated.codec"),
    "fleet": ("simulation.fleet", "cli.progress", "codec.calibrated.codec"),
}


def run_standby(command_name: str) -> None:
    """Standard input gives a JSON array: the log file's path, and the arguments of `splittune`."""
    configure_library_threads(command_name)
    if command_name != "aggregator":
        configure_allocator()
    try:
        with freeze_new_objects():
            for module_name in _MODULE_NAMES[command_name]:
                importlib.import_module(f"splittune.{module_name}")
    finally:
        # A failed import is reported in the log too.
        log_path, *arguments = json.load(sys.stdin)
        with Path(log_path).open("ab") as log_file:
            for stream in (sys.stdout, sys.stderr):
                os.dup2(log_file.fileno(), stream.fileno())
    main(arguments)


if __name__ == "__main__":
    run_standby(sys.argv[1])
