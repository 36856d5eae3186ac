"""`withdraw_phone`: a user's opt-out."""

import contextlib
import logging
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from splittune.errors import (
    ConfigurationError,
    PhoneStorageError,
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
)
from splittune.files import sync_directory
from splittune.phone.arguments import parse_path
from splittune.phone.client.transport import CONNECT_TIMEOUT_SECONDS, Connection, Link, create_client_context
from splittune.phone.runtime import PhoneRuntime, read_bundle
from splittune.phone.session.opening import has_held_phone
from splittune.phone.state import files
from splittune.phone.state.database import discard_database
from splittune.phone.state.phone_state import open_database_state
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
    MAX_SMALL_MESSAGE_BYTES,
    PATH_PREFIX,
    Message,
    WithdrawRequest,
    encode_message,
)
from splittune.protocol.replies import decode_reply
from splittune.upgrade.phone_state import (
    convert_withdrawals,
    delete_old_files,
    read_old_identity,
)

WITHDRAWAL_TIMEOUT_SECONDS = 30.0
REQUEST_TIMEOUT_SECONDS = 8.0
MAX_RETRY_DELAY_SECONDS = 2.0
HEDGE_DELAY_SECONDS = 1.0
"""Time without a reply after which the next shard is asked concurrently."""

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
        lambda: read_bundle(source) if isinstance(source, Path) else source, directory, link or Link()
    )


def withdraw_identity(load_bundle: Callable[[], PhoneBundle], directory: Path, link: Link) -> bool:
    with lock_phone_directory(directory), report_storage_errors(directory):
        _erase_phone(directory)
        bundle = load_bundle()
        deadline = time.monotonic() + WITHDRAWAL_TIMEOUT_SECONDS
        is_confirmed = True
        for path, pending in read_withdrawals(directory).items():
            try:
                _send_withdrawal(bundle, pending, link, deadline)
                record_confirmation(path)
            except (ConfigurationError, RefusalError, ShardUnreachableError) as error:
                logger.warning("no server has confirmed the withdrawal of %s: %s", directory, error)
                is_confirmed = False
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
    for name in (files.USER_FILE_NAME, files.FAILED_ERASURE_FILE_NAME, f"{files.MARKER_FILE_NAME}.partial"):
        (directory / name).unlink(missing_ok=True)
    if withdrawal or pending:
        files.delete_run_files(directory)
    if (directory / files.DATABASE_FILE_NAME).exists():
        try:
            with open_database_state(directory):
                pass
        except (ConfigurationError, PhoneStorageError, OSError):
            discard_database(directory)
    sync_directory(directory)


def _read_identity(directory: Path) -> PendingWithdrawal | None:
    """Return None if the directory has no phone."""
    marker = files.read_marker(directory)
    if (directory / files.DATABASE_FILE_NAME).exists():
        with contextlib.suppress(PhoneStorageError, OSError), open_database_state(directory) as state:
            if state.run is not None:
                urls = tuple(shard.url for shard in state.run.progress.shards)
                return PendingWithdrawal(state.run.run_id, state.identity.enrolment_key, urls)
    if marker is not None:
        return PendingWithdrawal(marker.run_id, Identity(secret=marker.secret).enrolment_key)
    return PendingWithdrawal() if files.has_phone_files(directory) else None


def _send_withdrawal(bundle: PhoneBundle, withdrawal: PendingWithdrawal, link: Link, deadline: float) -> None:
    """Ask the shards until one confirms. Raises the last error after `deadline`.

    The requests overlap, because a slow proxy cannot be distinguished from an unreachable shard.
    """
    if not withdrawal.has_identity:
        raise ConfigurationError("the phone's state was corrupt or missing, so its identity is unknown")
    ssl_context = create_client_context(bundle.authority_pem)
    seed_urls = random.sample(bundle.shard_urls, len(bundle.shard_urls))
    idle_urls = deque(dict.fromkeys([*withdrawal.shard_urls, *seed_urls]))
    if not idle_urls:
        raise ConfigurationError(f"{bundle.directory / 'shards.txt'} lists no shard")
    connections: dict[str, Connection] = {}
    outcomes: queue.SimpleQueue[tuple[str, BaseException | None]] = queue.SimpleQueue()

    def send_request(url: str, connection: Connection) -> None:
        try:
            _post_withdrawal(connection, bundle, withdrawal, deadline)
            outcomes.put((url, None))
        except BaseException as error:
            outcomes.put((url, error))

    failure_count = 0
    may_retry = True
    try:
        while True:
            if idle_urls and may_retry:
                url = idle_urls.popleft()
                connections[url] = Connection(url, ssl_context, link, CONNECT_TIMEOUT_SECONDS)
                # `abort` does not interrupt a name lookup or a proxy, which must not delay an exit.
                threading.Thread(target=send_request, args=(url, connections[url]), daemon=True).start()
            try:
                url, error = outcomes.get(timeout=HEDGE_DELAY_SECONDS)
            except queue.Empty:
                may_retry = time.monotonic() < deadline
                continue
            del connections[url]
            if error is None:
                return
            delay_seconds = random.uniform(0.5, 1) * min(0.2 * failure_count, MAX_RETRY_DELAY_SECONDS)
            may_retry = time.monotonic() + delay_seconds < deadline
            if not (_is_transient_error(error) and (may_retry or connections)):
                raise error
            failure_count += 1
            idle_urls.append(url)
            if may_retry:
                time.sleep(delay_seconds)
    finally:
        for connection in connections.values():
            connection.abort()


def _is_transient_error(error: BaseException) -> bool:
    if isinstance(error, RefusalError):
        return error.code is not RefusalCode.UNAUTHORIZED
    return isinstance(error, ShardUnreachableError)


def _post_withdrawal(
    connection: Connection, bundle: PhoneBundle, withdrawal: PendingWithdrawal, deadline: float
) -> None:
    connection.tunnel_timeout_seconds = deadline - time.monotonic()
    with contextlib.closing(connection):
        status, reply = connection.post(
            f"{PATH_PREFIX}/withdraw",
            encode_message(WithdrawRequest(withdrawal.enrolment_key, withdrawal.run_id)),
            authorization=f"Bearer {bundle.enrolment_secret}",
            timeout_seconds=min(REQUEST_TIMEOUT_SECONDS, deadline - time.monotonic()),
            max_reply_bytes=MAX_SMALL_MESSAGE_BYTES,
        )
    decode_reply(status, reply, Message)
