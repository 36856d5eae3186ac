"""Run the replicated store: one member with --host, otherwise all three on this machine."""

import argparse
import signal
from pathlib import Path

from splittune.cli.options import add_metrics_option
from splittune.config.replicated_store import DEFAULT_PORT, MemberSettings, parse_address
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.files import read_text_file, replace_file


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action",
        nargs="?",
        choices=("run", "status", "recover"),
        default="run",
        help="status: show every member's state; recover: allow an upgrade from a single intact disk",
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
        help=f"timeout of a request to a peer (default: {MemberSettings.peer_timeout_seconds:g})",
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
        _print_status(directory)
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
    from splittune.replica.process import run_member
    from splittune.upgrade.store.member_data import export_member_data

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
    run_member(settings, export_member_data)
    raise KeyboardInterrupt


def _run_local_store(directory: Path) -> None:
    from splittune.simulation.replicated_store import ReplicatedStore

    with ReplicatedStore(directory) as store:
        replace_file(directory / "url", f"{store.url}\n".encode())
        print(f"The store is ready. Its URL is in {directory / 'url'}. Press Ctrl-C to stop.", flush=True)
        signal.pause()


def _read_url(directory: Path) -> str:
    if not (directory / "url").exists():
        raise ConfigurationError(f"no store member runs in --state-dir {directory}")
    return read_text_file(directory / "url").strip()


def _print_status(directory: Path) -> None:
    from splittune.replica.status import describe_member, read_member_statuses

    statuses = read_member_statuses(_read_url(directory))
    if not any(status.metrics for status in statuses.values()):
        causes = "; ".join(f"{address}: {status.problems[0]}" for address, status in statuses.items())
        raise StoreUnavailableError(f"no member of the store in --state-dir {directory} answers ({causes})")
    healthy_count = sum(not status.problems for status in statuses.values())
    print(f"The store keeps {healthy_count} copies. Commits need 2 members.")
    for address, status in statuses.items():
        print(f"{address}: {describe_member(status)}")


def _recover_store(directory: Path, *, accepts_data_loss: bool) -> None:
    from splittune.config.store import StoreSettings
    from splittune.upgrade.store.member_source import recover_exports

    descriptions = recover_exports(
        StoreSettings(url=_read_url(directory)), accepts_data_loss=accepts_data_loss
    )
    if not descriptions:
        raise ConfigurationError("the store needs no forced recovery")
    print(*descriptions, sep="\n")
    if not accepts_data_loss:
        raise ConfigurationError("nothing was changed; repair a member's data, or add --accept-data-loss")
    print("The next aggregator that starts imports that data.")
