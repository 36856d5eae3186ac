"""`withdraw_phone`: a user's opt-out."""

import contextlib
import itertools
import logging
import random
import time
from pathlib import Path

from splittune.errors import ConfigurationError, RefusalCode, RefusalError, ShardUnreachableError
from splittune.files import sync_directory
from splittune.phone.client.transport import CONNECT_TIMEOUT_SECONDS, Connection, Link
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.state.directory import prepare_withdrawal
from splittune.phone.state.ownership import erase_run_files, erase_state, has_phone_state
from splittune.phone.state.records import PendingWithdrawal
from splittune.phone.state.withdrawals import (
    WITHDRAWALS_DIRECTORY_NAME,
    create_withdrawal_path,
    read_withdrawals,
    record_confirmation,
    write_withdrawal,
)
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.messages import (
    MAX_SMALL_MESSAGE_BYTES,
    PATH_PREFIX,
    Message,
    WithdrawRequest,
    encode_message,
)
from splittune.protocol.replies import decode_reply

WITHDRAWAL_TIMEOUT_SECONDS = 30.0
REQUEST_TIMEOUT_SECONDS = 8.0
MAX_RETRY_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


def withdraw_phone(runtime: PhoneRuntime, directory: str | Path, *, link: Link | None = None) -> bool:
    """Erase the phone's state, and ask the server to revoke the phone and delete its references.

    Return whether a server has confirmed, in this call or an earlier one. Until then the phone's enrolment
    key stays in `directory`, and another call asks again. Acknowledged updates stay in the model.
    """
    directory = Path(directory)
    with report_storage_errors(directory):
        if not (has_phone_state(directory) or (directory / WITHDRAWALS_DIRECTORY_NAME).is_dir()):
            raise ConfigurationError(f"{directory} holds no phone's state; pass the directory of train_phone")
    with lock_phone_directory(directory), report_storage_errors(directory):
        withdrawals = read_withdrawals(directory)
        if has_phone_state(directory):
            path = create_withdrawal_path(directory)
            withdrawal = prepare_withdrawal(directory, runtime)
            # Files without a key are what an interrupted call left, if that call recorded the key.
            if withdrawal.enrolment_key or not withdrawals:
                withdrawals[path] = withdrawal
                _persist_withdrawal(directory, path, withdrawal)
            erase_state(directory)
            sync_directory(directory)
        deadline = time.monotonic() + WITHDRAWAL_TIMEOUT_SECONDS
        for path, withdrawal in withdrawals.items():
            try:
                _send_withdrawal(runtime, withdrawal, link or Link(), deadline)
                record_confirmation(path)
            except (ConfigurationError, RefusalError, ShardUnreachableError) as error:
                logger.warning("no server has confirmed the withdrawal of %s: %s", directory, error)
                write_withdrawal(path, withdrawal)
        return not read_withdrawals(directory)


def _persist_withdrawal(directory: Path, path: Path, withdrawal: PendingWithdrawal) -> None:
    """Write `withdrawal`. On full storage, first delete the phone's files, the snapshot with its key last."""
    for free_space in (erase_run_files, erase_state):
        with contextlib.suppress(OSError):
            write_withdrawal(path, withdrawal)
            return
        free_space(directory)
    # A server may still confirm. Otherwise the caller's next write reports the error.
    with contextlib.suppress(OSError):
        write_withdrawal(path, withdrawal)


def _send_withdrawal(
    runtime: PhoneRuntime, withdrawal: PendingWithdrawal, link: Link, deadline: float
) -> None:
    """Ask the shards in turn until one confirms. Raises the last error at `deadline`."""
    if not withdrawal.enrolment_key:
        raise ConfigurationError("the phone's snapshot was corrupt or missing, so its identity is unknown")
    seed_urls = random.sample(runtime.bundle.shard_urls, len(runtime.bundle.shard_urls))
    urls = dict.fromkeys([*withdrawal.shard_urls, *seed_urls])
    for attempt_index, url in enumerate(itertools.cycle(urls)):
        try:
            connection = Connection(url, runtime.ssl_context, link, CONNECT_TIMEOUT_SECONDS)
            with contextlib.closing(connection):
                status, reply = connection.post(
                    f"{PATH_PREFIX}/withdraw",
                    encode_message(WithdrawRequest(withdrawal.enrolment_key, withdrawal.run_id)),
                    authorization=f"Bearer {runtime.bundle.enrolment_secret}",
                    timeout_seconds=min(REQUEST_TIMEOUT_SECONDS, deadline - time.monotonic()),
                    max_reply_bytes=MAX_SMALL_MESSAGE_BYTES,
                )
            decode_reply(status, reply, Message)
            return
        except (RefusalError, ShardUnreachableError) as error:
            delay_seconds = random.uniform(0.5, 1) * min(0.2 * attempt_index, MAX_RETRY_DELAY_SECONDS)
            is_final = isinstance(error, RefusalError) and error.code is RefusalCode.UNAUTHORIZED
            if is_final or time.monotonic() + delay_seconds >= deadline:
                raise
        time.sleep(delay_seconds)
    raise ConfigurationError(f"{runtime.bundle.directory / 'shards.txt'} lists no shard")
