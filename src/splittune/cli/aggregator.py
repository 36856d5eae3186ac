"""Hold the ledger for the shards, and turn their updates into adapter versions. Run two or more."""

import argparse
from pathlib import Path

from splittune.cli import options
from splittune.processes import configure_allocator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_server_options(parser)
    parser.add_argument(
        "--address",
        type=options.parse_address,
        default=("", 0),
        metavar="HOST:PORT",
        help="where other servers reach it (default: a free port of the address that reaches the store)",
    )
    parser.add_argument("--listen", metavar="HOST", help="default: the host of the address")
    parser.add_argument(
        "--fallback-port",
        type=int,
        metavar="PORT",
        help="answer phones there with a hint while no shard runs, and count them for an autoscaler",
    )
    parser.add_argument(
        "--state-dir",
        type=Path,
        metavar="DIRECTORY",
        help="for its watermark; keep it apart from the store and its backups (default: RUN/aggregator)",
    )


def run_command(arguments: argparse.Namespace) -> None:
    configure_allocator()

    from splittune.aggregator.process import AggregatorAddress, run_aggregator
    from splittune.run.directory import RunDirectory

    host, port = arguments.address
    address = AggregatorAddress(
        host=host.strip("[]"), port=port, listen_host=arguments.listen, fallback_port=arguments.fallback_port
    )
    run_aggregator(
        RunDirectory(arguments.run_directory),
        arguments.model,
        arguments.metrics,
        address,
        arguments.state_dir,
    )
