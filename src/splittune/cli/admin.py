"""Control a run or its deployment: finish, delete, drain a shard, revoke a phone, rotate a secret."""

import argparse
import contextlib
import dataclasses
import re
import time
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.cli.output import print_json, print_warnings
from splittune.config.store_url import parse_location, require_literal_path
from splittune.errors import ConfigurationError, RunNotFoundError, ShardUnreachableError

if TYPE_CHECKING:
    from splittune.config.store import StoreSettings
    from splittune.run.directory import RunDirectory

SHARD_ACTIONS = {
    "pause": ("refuse new steps until `resume`", None),
    "resume": ("accept steps again", None),
    "finish": ("end training after a short cool-down, and seal the run", None),
    "announce-next-run": ("tell phones the enrolment file of a deployment that replaces this one", "URL"),
    "drain-shard": ("move a shard's phones to the others, and stop it", "SHARD_ID"),
    "revoke-phone": ("refuse a phone from now on, and delete its references", "PHONE_ID"),
    "delete-references": ("delete a phone's references on all shards", "PHONE_ID"),
}
ROTATION_MESSAGES = {
    "enrolment-secret": "Give new phones {run.enrolment_path} or {run.phone_path}",
    "token-key": "Give {run.token_key_path} to the back end that issues enrolment tokens",
    "admin-secret": "The new secret is in {run.admin_secret_path}",
    "signing-key": "Phones renew their credentials by themselves",
}
DISTRIBUTED_SECRETS = ("enrolment-secret", "token-key")
"""A new value of these takes time to reach its users, so the previous one may stay valid."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    parser.add_argument(
        "--run-id", type=_parse_run_id, metavar="ID", help="another run of the deployment, as in `list-runs`"
    )
    subparsers = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    for action, (description, target_name) in SHARD_ACTIONS.items():
        subparser = subparsers.add_parser(action, help=description)
        subparser.add_argument("--shard-url", metavar="URL", help="default: the shards named at `init`")
        if target_name:
            subparser.add_argument("target", metavar=target_name)
        subparser.set_defaults(run_action=_send_action)

    subparser = subparsers.add_parser("list-runs", help="print all runs of the deployment")
    options.add_json_option(subparser)
    subparser.set_defaults(run_action=_list_runs)
    for action, description in (
        ("archive", "stop serving a run that has ended; it can still be exported and verified"),
        ("delete", "remove a run that has ended from the store, with its adapters"),
    ):
        subparsers.add_parser(action, help=description).set_defaults(run_action=_remove_run)
    subparser = subparsers.add_parser(
        "recover", help="accept a lost or old store, so that new runs can start"
    )
    subparser.add_argument(
        "other_runs",
        nargs="*",
        type=Path,
        metavar="RUN",
        help="other directories with records of revocations",
    )
    subparser.add_argument(
        "--discard-entries", action="store_true", help="if the log has a gap, give up all that follows it"
    )
    subparser.set_defaults(run_action=_recover)
    subparser = subparsers.add_parser("renew-certificate", help="issue a new certificate for the shards")
    subparser.add_argument("hosts", nargs="+", metavar="HOST", help="every host that runs a shard")
    subparser.set_defaults(run_action=_renew_certificate)

    subparser = subparsers.add_parser("update-enrolment", help="write enrolment.json from an edited phone/")
    subparser.set_defaults(run_action=_update_enrolment)

    subparser = subparsers.add_parser("backup", help="copy the ledger of all runs, also while servers run")
    subparser.add_argument("location", metavar="LOCATION", help="a new directory, or a store's URL")
    subparser.set_defaults(run_action=_back_up)

    subparser = subparsers.add_parser(
        "restore", help="copy a backup into an empty store, or put lost objects back"
    )
    subparser.add_argument("location", metavar="LOCATION", help="as given to `backup`")
    subparser.add_argument("--store", metavar="URL", help="default: the run's store")
    subparser.set_defaults(run_action=_restore_backup)

    subparser = subparsers.add_parser("set-store", help="move the ledger to another store")
    subparser.add_argument("url", metavar="URL")
    subparser.add_argument(
        "--old-store-lost", action="store_true", help="no server can use the run's latest store again"
    )
    subparser.set_defaults(run_action=_set_store)

    subparser = subparsers.add_parser("rotate", help="replace a secret on all shards")
    subparser.set_defaults(run_action=_change_secret, keep_previous=False)
    secret_parsers = subparser.add_subparsers(dest="secret", required=True)
    for name in ROTATION_MESSAGES:
        subparser = secret_parsers.add_parser(name)
        if name in DISTRIBUTED_SECRETS:
            subparser.add_argument("--keep-previous", action="store_true", help="until `retire-previous`")

    subparser = subparsers.add_parser("retire-previous", help="refuse all values of a secret but the newest")
    subparser.add_argument("secret", choices=DISTRIBUTED_SECRETS)
    subparser.set_defaults(run_action=_change_secret)

    subparser = subparsers.add_parser("require-tokens", help="enrol new phones only with single-use tokens")
    subparser.set_defaults(run_action=_change_secret, secret="token-key")

    subparser = subparsers.add_parser("list-tokens", help="print the used tokens and their phones as CSV")
    subparser.set_defaults(run_action=_list_tokens)


def run_command(arguments: argparse.Namespace) -> None:
    from splittune.run.directory import RunDirectory
    from splittune.run.phone_files import synchronize_authority

    run = RunDirectory(arguments.run_directory)
    print_warnings(synchronize_authority(run))
    arguments.run_action(run, arguments)


def _send_action(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.cli.admin_client import send_admin_request
    from splittune.files import read_text_file
    from splittune.ledger.connection import call_in_order
    from splittune.ledger.ordering import create_command_id
    from splittune.protocol.messages import AdminRequest
    from splittune.run.admin_actions import DRAIN_ACTION, select_operation
    from splittune.run.revocation_records import PHONE_KIND, record_revoked_values

    run_id = arguments.run_id or run.bundle.run_id
    request = AdminRequest(arguments.action, getattr(arguments, "target", ""), run_id, create_command_id())
    try:
        send_admin_request(
            [arguments.shard_url] if arguments.shard_url else run.bundle.shard_urls,
            run.bundle.authority_pem,
            read_text_file(run.admin_secret_path).strip(),
            request,
        )
    except ShardUnreachableError:
        if (
            arguments.shard_url
            or request.action == DRAIN_ACTION
            or not run.server_configuration_path.exists()
        ):
            raise
        print_warnings(["No shard confirmed the action, so it is written to the run's store."])
        operation, values = select_operation(request)
        run.upgrade_store()
        with run.open_ledger() as ledger:
            call_in_order(ledger.connection, operation, run_id, values, request.command_id)
    if arguments.action == "revoke-phone":
        record_revoked_values(run, PHONE_KIND, [bytes.fromhex(arguments.target)])
    print(f"{arguments.action}: done")


def _parse_run_id(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{32}", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a run ID of 32 hexadecimal digits")
    return bytes.fromhex(text)


def _list_runs(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    with run.open_ledger() as ledger:
        runs = ledger.list_runs()
    if arguments.json:
        print_json({"runs": [dataclasses.asdict(item) | {"run_id": item.run_id.hex()} for item in runs]})
        return
    for item in runs:
        status = item.status
        print(
            f"{item.run_id.hex()}  {status.state}{', archived' * status.is_archived}; {item.audience}; "
            f"{status.token_count:,} tokens from {status.phone_count:,} phones"
            + (f"; needs {status.lost_object_count} lost objects" if status.lost_object_count else "")
            + (f"  ({run.path})" if item.run_id == run.bundle.run_id else "")
        )


def _remove_run(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.ledger.client import Ledger

    run.upgrade_store()
    with run.open_ledger() as ledger:
        selected = Ledger(ledger.connection, arguments.run_id or ledger.run_id)
        if arguments.action == "archive":
            selected.archive_run()
        else:
            if all(item.run_id != selected.run_id for item in ledger.list_runs()):
                raise ConfigurationError(
                    f"the deployment has no run {selected.run_id.hex()}; see `list-runs`"
                )
            # If the reply is lost, the repeated operation finds no run.
            with contextlib.suppress(RunNotFoundError):
                selected.delete_run()
    print(f"{arguments.action}: done")


def _recover(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.directory import RunDirectory
    from splittune.run.recovery import recover_deployment

    change_count = recover_deployment(
        [run, *map(RunDirectory, arguments.other_runs)], may_discard_entries=arguments.discard_entries
    )
    print(
        f"recover: done, with {change_count} lost revocations and rotations. Halted runs stay halted; "
        "start new ones with `init --after` or `init --deployment`"
    )


def _renew_certificate(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.initialization import renew_certificate

    if run.certificate_path.exists() and not run.uses_own_authority():
        raise ConfigurationError(
            f"{run.certificate_path} is from another authority than {run.authority_key_path}; renew it with "
            "that authority's tools. To use the run's own authority instead, delete the certificate first"
        )
    renew_certificate(run, run.bundle.authority_pem, arguments.hosts)
    print(f"Copy {run.certificate_path.parent} to the shards, and restart them one at a time")


def _update_enrolment(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.authority_records import record_authorities, require_current_authorities
    from splittune.run.phone_files import update_enrolment_file

    if not run.bundle.has_package:
        # A run of release 0.1.0 has nothing that an enrolment file could download.
        print(f"Give phones {run.phone_path}")
        return
    update_enrolment_file(run)
    run.upgrade_store()
    with run.open_ledger() as ledger:
        record_authorities(ledger, run.bundle)
        require_current_authorities(ledger, run.bundle)
    print(f"Give phones {run.enrolment_path} or {run.phone_path}")


def _build_backup_settings(run: "RunDirectory", location: str) -> "StoreSettings":
    return dataclasses.replace(run.server_configuration.store, url=parse_location(location, Path.cwd()))


def _back_up(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.store_copies import back_up_run, describe_store

    backup = _build_backup_settings(run, arguments.location)
    position = back_up_run(run.ledger_access, backup)
    print(
        f"backup: done, up to entry {position.index}, in {describe_store(backup.url)}. It does not include "
        f"{run.path}; copy that too"
    )


def _restore_backup(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.store_copies import describe_store, restore_run

    access = run.ledger_access
    if arguments.store:
        require_literal_path(arguments.store, run.path)
        store = run.resolve_store(dataclasses.replace(access.store, url=arguments.store))
        access = dataclasses.replace(access, store=store)
    position, repaired_count = restore_run(access, _build_backup_settings(run, arguments.location))
    next_step = ". `set-store` makes the run use that store" if arguments.store else ""
    extent = f"up to entry {position.index}" if position else "and the store keeps its later commits"
    repairs = f". {repaired_count} lost objects are back" if repaired_count else ""
    print(f"restore: done in {describe_store(access.store.url)}, {extent}{repairs}{next_step}")


def _set_store(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.run.directory import RunDirectory
    from splittune.run.store_copies import describe_store

    require_literal_path(arguments.url, run.path)
    if source_error := run.replace_store_url(arguments.url, is_old_store_lost=arguments.old_store_lost):
        print_warnings(
            [
                f"The old store is not closed, or has commits that the new one lacks ({source_error}). "
                "Make sure that no server can use it again."
            ]
        )
    print(
        f"set-store: done, in {describe_store(RunDirectory(run.path).ledger_access.store.url)}. "
        f"Copy {run.server_configuration_path.parent} to the shards and aggregators, and start them"
    )


def _change_secret(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    from splittune.ledger.rotations import SecretKind
    from splittune.run.rotation import require_tokens, retire_previous_values, rotate_secret
    from splittune.shard.deployment_tracker import MAX_VIEW_AGE_SECONDS

    run.upgrade_store()
    kind = SecretKind(arguments.secret)
    message = ROTATION_MESSAGES[kind].format(run=run)
    if arguments.action == "rotate":
        rotate_secret(run, kind, keeps_previous=arguments.keep_previous)
    elif arguments.action == "require-tokens":
        require_tokens(run)
    else:
        retire_previous_values(run, kind)
        message = f"Only the newest {kind} is valid"
    # A shard that has not read the change by then refuses to enrol phones and to admit steps.
    time.sleep(MAX_VIEW_AGE_SECONDS)
    print(f"{arguments.action}: done. {message}")
    with run.open_ledger() as ledger:
        if kind is not SecretKind.SIGNING_KEY and len(ledger.list_runs()) > 1:
            print("The other runs' directories keep the previous value. Create new runs from this one")


def _list_tokens(run: "RunDirectory", arguments: argparse.Namespace) -> None:
    with run.open_ledger() as ledger:
        used_tokens = ledger.list_used_tokens()
    print("token_id,phone_id,state")
    for token in used_tokens:
        print(
            f"{token.token_id.hex()},{token.phone_id.hex()},{'revoked' if token.is_revoked else 'enrolled'}"
        )
