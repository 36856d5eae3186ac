"""Train as one phone on one user's messages."""

import argparse
import contextlib
import functools
import hashlib
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.config.data import DataFileSettings
from splittune.errors import DataError, NoMessagesError, SplittuneError
from splittune.files import read_text_file, replace_file
from splittune.processes import configure_allocator

if TYPE_CHECKING:
    from splittune.phone.runtime import TextRuntime

PACKAGE_DIRECTORY_NAME = "package"
_UNUSED_MODULE_NAMES = ("scipy", "cffi")
"""numba imports these if they are installed, which takes 20 MB. No kernel needs them."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_phone_options(parser, "the `phone` directory written by `init`, or its `enrolment.json`")
    parser.add_argument("--user", help="whose messages to use, if the file has several users")
    parser.add_argument(
        "--enrolment-token-file", type=Path, metavar="FILE", help="if the run requires tokens"
    )
    options.add_setting_options(parser, "--link", *options.COLUMN_OPTIONS)


def _digest_user(user: str) -> bytes:
    return hashlib.sha256(user.encode(errors="surrogatepass")).digest()


def _record_user(state_directory: Path, user: str) -> None:
    """Full storage must not keep the session from erasing text."""
    from splittune.phone.state.ownership import USER_FILE_NAME

    path = state_directory / USER_FILE_NAME
    with contextlib.suppress(OSError):
        if not (path.exists() and path.read_bytes() == _digest_user(user)):
            path.unlink(missing_ok=True)
            state_directory.mkdir(parents=True, exist_ok=True)
            replace_file(path, _digest_user(user))


def _read_user_messages(
    arguments: argparse.Namespace, settings: DataFileSettings
) -> tuple[str, dict[str, list[str]]]:
    """Return the user's messages, or else all others' if the file has lost the rows of the phone's user."""
    from splittune.phone.data.reader import normalize_user, read_messages
    from splittune.phone.state.ownership import USER_FILE_NAME, has_phone_state
    from splittune.phone.storage import report_storage_errors

    user = normalize_user(arguments.user or "")
    path = arguments.state_dir / USER_FILE_NAME
    with report_storage_errors(arguments.state_dir):
        has_state = has_phone_state(arguments.state_dir)
        is_stored_user = has_state and (not path.exists() or path.read_bytes() == _digest_user(user))
    try:
        messages = read_messages(arguments.data, settings)
    except NoMessagesError:
        if is_stored_user or (has_state and not user):
            return user, {}
        raise
    if arguments.user is None and len(messages) == 1:
        (user,) = messages
    if user not in messages and not (user and is_stored_user):
        raise DataError(
            f"{arguments.data} has {len(messages)} users; name one with --user, such as {min(messages)!r}"
        )
    return user, {user: messages[user]} if user in messages else messages


def _require_no_other_owner(
    arguments: argparse.Namespace, messages_by_user: dict[str, list[str]], runtime: "TextRuntime"
) -> None:
    """Without a record of the user, one who has most of the stored tokens shows that `--user` is mistyped."""
    from splittune.phone.data.dataset import list_stored_messages
    from splittune.phone.state.directory import read_stored_batches
    from splittune.phone.state.migration import encode_as_stored
    from splittune.phone.state.ownership import USER_FILE_NAME
    from splittune.phone.storage import report_storage_errors

    with report_storage_errors(arguments.state_dir):
        if (arguments.state_dir / USER_FILE_NAME).exists():
            return
        batches = read_stored_batches(arguments.state_dir, runtime)
    stored = set(list_stored_messages(batches, runtime.spec, runtime.settings.samples))
    for user, messages in messages_by_user.items() if stored else ():
        shared = stored.intersection(map(tuple, encode_as_stored(messages, batches, runtime)))
        if 2 * sum(map(len, shared)) > sum(map(len, stored)):
            raise DataError(
                f"{arguments.data} has no rows of --user {arguments.user!r}, and {arguments.state_dir} "
                f"holds the messages of {user!r}"
            )


def _erase_with_installed_package(
    arguments: argparse.Namespace,
    directory: Path,
    messages: list[str],
    messages_by_user: dict[str, list[str]],
) -> None:
    from splittune.phone.runtime import TextRuntime
    from splittune.phone.session.trainer import erase_unlisted_messages
    from splittune.protocol.manifest import read_phone_bundle

    runtime = TextRuntime(read_phone_bundle(directory), arguments.model)
    if not messages:
        _require_no_other_owner(arguments, messages_by_user, runtime)
    erase_unlisted_messages(lambda: runtime, messages, arguments.state_dir)


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)
    token = arguments.enrolment_token_file and read_text_file(arguments.enrolment_token_file).strip()
    configure_allocator()
    for name in _UNUSED_MODULE_NAMES:
        # An entry of None makes the import raise ModuleNotFoundError.
        sys.modules.setdefault(name, None)  # type: ignore[arg-type]

    import random

    from splittune.phone.download import download_phone_package
    from splittune.phone.runtime import DECODED_DIRECTORY_NAME, load_phone_runtime
    from splittune.phone.session.trainer import train_phone
    from splittune.simulation.link import create_link

    user, messages_by_user = _read_user_messages(arguments, settings.data)
    messages = messages_by_user.get(user, [])
    link = create_link(settings.fleet.link, random.Random())
    bundle_directory = arguments.bundle_directory
    if not bundle_directory.is_dir():
        bundle_directory = arguments.state_dir / PACKAGE_DIRECTORY_NAME
        try:
            download = download_phone_package(
                arguments.bundle_directory,
                bundle_directory,
                timeout_seconds=settings.phone.offline_timeout_seconds,
                link=link,
            )
        except (SplittuneError, OSError, KeyboardInterrupt):
            with contextlib.suppress(SplittuneError, OSError):
                _erase_with_installed_package(arguments, bundle_directory, messages, messages_by_user)
            raise
        print(f"Downloaded {download.downloaded_bytes:,} bytes to {bundle_directory}", flush=True)
    decoded_directory = arguments.state_dir / DECODED_DIRECTORY_NAME
    runtime = load_phone_runtime(
        bundle_directory, settings.compute, arguments.model, decoded_directory=decoded_directory
    )
    run_session = functools.partial(
        train_phone,
        runtime,
        directory=arguments.state_dir,
        settings=settings.phone,
        enrolment_token=token,
        link=link,
    )
    if messages:
        _record_user(arguments.state_dir, user)
    else:
        _require_no_other_owner(arguments, messages_by_user, runtime)
    result = run_session(messages)
    if result.is_evaluating:
        print("This phone evaluates each new version until the run ends, and does not train", flush=True)
    while result.retry_after_seconds is not None:
        time.sleep(result.retry_after_seconds)
        result = run_session(None)
    if not result.is_evaluating:
        print(f"{result.acknowledged_step_count} of {result.planned_step_count} steps are acknowledged")
    if result.is_run_closed:
        print(
            "The run has ended"
            + (f"; the next one is at {result.next_run_url}" if result.next_run_url else "")
        )
