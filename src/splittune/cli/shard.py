"""Serve phones: run the blocks after the cut and commit the updates."""

import argparse
from pathlib import Path

from splittune.cli import options
from splittune.cli.output import print_warnings
from splittune.processes import configure_allocator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_server_options(parser)
    parser.add_argument(
        "--url", required=True, help="where phones reach this shard: https://HOST[:PORT][/PATH]"
    )
    parser.add_argument("--state-dir", type=Path, required=True, metavar="DIRECTORY", help="for references")
    parser.add_argument("--id", help="name of the shard (default: derived from the URL)")
    parser.add_argument("--listen", metavar="HOST", help="default: all IPv4 and IPv6 addresses")
    parser.add_argument("--listen-port", type=int, metavar="PORT", help="default: the port of the URL")
    options.add_setting_options(parser, "--device", "--workers")


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)
    configure_allocator()

    from splittune.run.directory import RunDirectory
    from splittune.run.phone_files import synchronize_authority
    from splittune.shard.process import ShardOptions, run_shard

    shard_options = ShardOptions(
        url=arguments.url,
        directory=arguments.state_dir,
        shard_id=arguments.id,
        listen_host=arguments.listen,
        listen_port=arguments.listen_port,
        monitoring_address=arguments.metrics,
        model_name=arguments.model,
        settings=settings.shard,
        compute=settings.compute,
    )
    run = RunDirectory(arguments.run_directory)
    print_warnings(synchronize_authority(run))
    run_shard(run, shard_options)
