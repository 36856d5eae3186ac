"""`withdraw_phone`: a user's opt-out."""

import contextlib
import logging
import time
from collections.abc import Callable
from pathlib import Path

from splittune.errors import (
    ConfigurationError,
    PhoneStorageError,
    RefusalError,
    ShardUnreachableError,
)
from splittune.files import sync_directory
from splittune.phone.arguments import parse_path
from splittune.phone.client.hedged_request import send_hedged_request
from splittune.phone.client.shard_order import order_shard_urls
from splittune.phone.client.transport import Link
from splittune.phone.runtime import PhoneRuntime, read_bundle
from splittune.phone.session.opening import has_held_phone, lock_for_erasure
from splittune.phone.state import files
from splittune.phone.state.checkpoint import record_withdrawal_checkpoint
from splittune.phone.state.database import discard_database
from splittune.phone.state.phone_state import open_database_state, require_same_deployment
from splittune.phone.state.records import Identity
from splittune.phone.state.withdrawals import (
    PendingWithdrawal,
    read_withdrawals,
    record_confirmation,
    write_withdrawal,
)
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.protocol.messages import (
    PATH_PREFIX,
    WithdrawReply,
    WithdrawRequest,
)
from splittune.upgrade.phone_state import (
    convert_withdrawals,
    delete_old_files,
    read_old_identity,
)

logger = logging.getLogger(__name__)


def withdraw_phone(
    runtime: PhoneRuntime | str | Path, directory: str | Path, *, link: Link | None = None
) -> bool:
    """Erase the phone's state, and ask the server to revoke the phone and delete its references.

    `runtime` may be the path of an enrolment file, or of a package directory, whose `files` are not read.
    Return whether a server has confirmed, in this call or an earlier one. Until then the phone's enrolment
    key stays in `directory`, and another call asks again. Acknowledged updates stay in the model.
    """
    source = runtime.bundle if isinstance(runtime, PhoneRuntime) else parse_path("runtime", runtime)
    directory = parse_path("directory", directory)
    with report_storage_errors(directory):
        if not has_held_phone(directory):
            raise ConfigurationError(f"{directory} holds no phone's state; pass the directory of train_phone")
    return withdraw_identity(
        lambda _: read_bundle(source) if isinstance(source, Path) else source, directory, link or Link()
    )


def withdraw_identity(load_bundle: Callable[[bytes], PhoneBundle], directory: Path, link: Link) -> bool:
    """`load_bundle` takes the ID of the deployment that must confirm."""
    with report_storage_errors(directory):
        with lock_for_erasure(directory):
            _erase_phone(directory)
        is_confirmed = True
        for path, pending in read_withdrawals(directory).items():
            start_time = time.monotonic()
            bundle = load_bundle(pending.deployment_id)
            try:
                if not pending.has_identity:
                    raise ConfigurationError(
                        "the phone's state was corrupt or missing, so its identity is unknown"
                    )
                require_same_deployment(pending.deployment_id, bundle, directory)
                urls = order_shard_urls(pending.shard_urls, bundle.shard_urls)
                request = WithdrawRequest(pending.enrolment_key)
                reply = send_hedged_request(
                    urls,
                    bundle.authority_pem,
                    link,
                    f"{PATH_PREFIX}/withdraw",
                    request,
                    WithdrawReply,
                    token=bundle.enrolment_secret,
                    start_time=start_time,
                )
            except (ConfigurationError, RefusalError, ShardUnreachableError) as error:
                logger.warning("no server has confirmed the withdrawal of %s: %s", directory, error)
                is_confirmed = False
                continue
            # On full storage the file may stay, and the next session then asks again.
            with lock_phone_directory(directory), contextlib.suppress(PhoneStorageError, FileNotFoundError):
                if (directory / files.DATABASE_FILE_NAME).exists():
                    with open_database_state(directory) as state:
                        record_withdrawal_checkpoint(state, reply.checkpoint, pending)
                record_confirmation(path)
        return is_confirmed


def _erase_phone(directory: Path) -> None:
    """Renaming the marker commits the withdrawal. Whatever opens the database afterwards erases it."""
    convert_withdrawals(directory)
    withdrawal = read_old_identity(directory) or _read_identity(directory)
    pending = read_withdrawals(directory)
    # Files without a key are what an interrupted call left, if that call recorded the key.
    if withdrawal and (withdrawal.has_identity or not pending):
        write_withdrawal(directory, withdrawal, directory / files.MARKER_FILE_NAME)
        for path, other in pending.items():
            if not other.has_identity:
                # No server can ever confirm an earlier phone whose key was lost.
                path.unlink()
    if withdrawal:
        (directory / files.MARKER_FILE_NAME).unlink(missing_ok=True)
    delete_old_files(directory)
    for name in (files.USER_FILE_NAME, f"{files.MARKER_FILE_NAME}.partial"):
        (directory / name).unlink(missing_ok=True)
    if withdrawal or pending:
        files.delete_run_files(directory)
    if (directory / files.DATABASE_FILE_NAME).exists():
        try:
            with open_database_state(directory) as state:
                # One may be downloading, before its first run.
                state.database.interrupt_other_calls()
        except (ConfigurationError, PhoneStorageError, OSError):
            discard_database(directory)
    else:
        (directory / files.JOURNAL_FILE_NAME).unlink(missing_ok=True)
    sync_directory(directory)


def _read_identity(directory: Path) -> PendingWithdrawal | None:
    """Return None if the directory has no phone."""
    marker = files.read_marker(directory)
    if (directory / files.DATABASE_FILE_NAME).exists():
        with contextlib.suppress(PhoneStorageError, OSError), open_database_state(directory) as state:
            if state.run is not None:
                urls = tuple(shard.url for shard in state.run.progress.shards)
                return PendingWithdrawal(state.identity.deployment_id, state.identity.enrolment_key, urls)
    if marker is not None:
        return PendingWithdrawal(
            marker.deployment_id or marker.run_id, Identity(secret=marker.secret).enrolment_key
        )
    return PendingWithdrawal() if files.has_phone_files(directory) else None
