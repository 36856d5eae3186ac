"""Run the replicated store: one member with --host, otherwise all three on this machine."""

import argparse
import signal
import threading
from pathlib import Path

from splittune.config.replicated_store import DEFAULT_PORT, MemberSettings, parse_address
from splittune.errors import ConfigurationError
from splittune.files import read_text_file, replace_file


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--state-dir", type=Path, required=True, metavar="DIRECTORY", help="for the data and the file `url`"
    )
    parser.add_argument("--host", metavar="HOST[:PORT]", help=f"this member (default port: {DEFAULT_PORT})")
    parser.add_argument("--peers", nargs=2, metavar="HOST[:PORT]", help="the other two members")
    parser.add_argument(
        "--secret-file", type=Path, metavar="FILE", help="random text, the same on all members"
    )


def run_command(arguments: argparse.Namespace) -> None:
    directory = arguments.state_dir.resolve()
    member_options = (arguments.host, arguments.peers, arguments.secret_file)
    if all(member_options):
        from splittune.replication.supervisor import run_member

        settings = MemberSettings(
            address=parse_address(arguments.host),
            peers=tuple(map(parse_address, arguments.peers)),
            directory=directory,
            secret=read_text_file(arguments.secret_file).strip(),
        )
        run_member(settings, threading.Event())
    elif any(member_options):
        raise ConfigurationError("--host, --peers and --secret-file go together; give all three or none")
    else:
        from splittune.simulation.replicated_store import ReplicatedStore

        with ReplicatedStore(directory) as store:
            replace_file(directory / "url", f"{store.url}\n".encode())
            print(f"The store is ready. Its URL is in {directory / 'url'}. Press Ctrl-C to stop.", flush=True)
            signal.pause()
