"""Run the replicated store: one member with --host, otherwise all three on this machine."""

import argparse
import signal
import threading
from pathlib import Path

from splittune.cli.options import add_metrics_option
from splittune.errors import ConfigurationError
from splittune.files import read_text_file, replace_file
from splittune.replication.settings import DEFAULT_PORT, MemberSettings, parse_address


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action",
        nargs="?",
        choices=("run", "status", "recover"),
        default="run",
        help="status: show a running member's view; recover: force an election without a quorum",
    )
    parser.add_argument(
        "--state-dir", type=Path, required=True, metavar="DIRECTORY", help="for the data and the file `url`"
    )
    parser.add_argument("--host", metavar="HOST[:PORT]", help=f"this member (default port: {DEFAULT_PORT})")
    parser.add_argument("--peers", nargs=2, metavar="HOST[:PORT]", help="the other two members")
    parser.add_argument(
        "--secret-file", type=Path, metavar="FILE", help="random text, the same on all members"
    )
    parser.add_argument(
        "--peer-timeout",
        type=float,
        metavar="SECONDS",
        help=f"silence after which a peer is unreachable (default: {MemberSettings.peer_timeout_seconds:g})",
    )
    add_metrics_option(parser)
    parser.add_argument(
        "--accept-data-loss", action="store_true", help="without it, recover only shows what may be lost"
    )


def run_command(arguments: argparse.Namespace) -> None:
    directory = arguments.state_dir.resolve()
    member_options = (arguments.host, arguments.peers, arguments.secret_file)
    if arguments.accept_data_loss and arguments.action != "recover":
        raise ConfigurationError("--accept-data-loss applies only to `splittune store recover`")
    if arguments.action == "status":
        from splittune.replication.data_directory import list_set_aside_data
        from splittune.replication.status import describe_store, read_status

        print(describe_store(read_status(directory)))
        for path in list_set_aside_data(directory):
            print(f"Replaced data is kept in {path}")
    elif arguments.action == "recover":
        _recover_store(directory, accepts_data_loss=arguments.accept_data_loss)
    elif all(member_options):
        _run_member(directory, arguments)
    elif any(member_options):
        raise ConfigurationError("--host, --peers and --secret-file go together; give all three or none")
    elif arguments.metrics or arguments.peer_timeout is not None:
        raise ConfigurationError("--metrics and --peer-timeout apply to one member; give --host too")
    else:
        _run_local_store(directory)


def _run_member(directory: Path, arguments: argparse.Namespace) -> None:
    from splittune.replication.supervisor import run_member

    timeout_seconds = arguments.peer_timeout
    settings = MemberSettings(
        address=parse_address(arguments.host),
        peers=tuple(map(parse_address, arguments.peers)),
        directory=directory,
        secret=read_text_file(arguments.secret_file).strip(),
        metrics_address=arguments.metrics,
        peer_timeout_seconds=MemberSettings.peer_timeout_seconds
        if timeout_seconds is None
        else timeout_seconds,
    )
    stop = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        # A KeyboardInterrupt is lost inside a finalizer. The interrupted thread may hold the event's lock.
        signal.signal(signal_number, lambda *_: threading.Thread(target=stop.set).start())
    run_member(settings, stop)
    raise KeyboardInterrupt


def _run_local_store(directory: Path) -> None:
    from splittune.replication.local_store import ReplicatedStore

    with ReplicatedStore(directory) as store:
        replace_file(directory / "url", f"{store.url}\n".encode())
        print(f"The store is ready. Its URL is in {directory / 'url'}. Press Ctrl-C to stop.", flush=True)
        signal.pause()


def _recover_store(directory: Path, *, accepts_data_loss: bool) -> None:
    from splittune.replication.recovery import describe_possible_loss, request_recovery, select_survivors
    from splittune.replication.status import describe_store, read_status

    status = read_status(directory)
    print(describe_store(status))
    survivors = select_survivors(status)
    print(describe_possible_loss(status, survivors))
    if not accepts_data_loss:
        raise ConfigurationError("nothing was changed; start the missing member, or add --accept-data-loss")
    request_recovery(directory, survivors)
    print("The election is forced. `splittune store status` shows its result.")
