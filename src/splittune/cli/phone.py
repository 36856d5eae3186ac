"""Train as one phone on one user's messages."""

import argparse
import contextlib
import functools
import hashlib
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.config.data import DataFileSettings
from splittune.errors import ConfigurationError, DataError, NoMessagesError, SplittuneError
from splittune.files import read_text_file, replace_file
from splittune.processes import configure_allocator

if TYPE_CHECKING:
    from splittune.phone.client.transport import Link
    from splittune.simulation.corpus import Corpus, PackedMessages

PACKAGE_DIRECTORY_NAME = "package"
_SOURCE_DESCRIPTION = "the `phone` directory written by `init`, or its `enrolment.json`"
_UNUSED_MODULE_NAMES = ("scipy", "cffi")
"""numba imports these if they are installed, which takes 20 MB. No kernel needs them."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_phone_options(parser, _SOURCE_DESCRIPTION)
    parser.add_argument("--user", help="whose messages to use, if the file has several users")
    parser.add_argument(
        "--enrolment-token-file", type=Path, metavar="FILE", help="if the run requires tokens"
    )
    options.add_setting_options(parser, "--link", *options.COLUMN_OPTIONS)


def _digest_user(user: str) -> bytes:
    return hashlib.sha256(user.encode(errors="surrogatepass")).digest()


def _record_user(state_directory: Path, user: str) -> None:
    """Full storage must not keep the session from erasing text."""
    from splittune.phone.state.files import USER_FILE_NAME

    path = state_directory / USER_FILE_NAME
    with contextlib.suppress(OSError):
        if not (path.exists() and path.read_bytes() == _digest_user(user)):
            path.unlink(missing_ok=True)
            state_directory.mkdir(parents=True, exist_ok=True)
            replace_file(path, _digest_user(user))


def _read_user_messages(
    arguments: argparse.Namespace, settings: DataFileSettings
) -> tuple[str, Mapping[str, "PackedMessages"]]:
    """Return the phone's user, who may have no row left, and the messages of all users."""
    from splittune.phone.data.reader import normalize_user
    from splittune.phone.state.files import USER_FILE_NAME, has_phone_files
    from splittune.phone.storage import report_storage_errors
    from splittune.simulation.corpus import read_corpus

    user = normalize_user(arguments.user or "")
    path = arguments.state_dir / USER_FILE_NAME
    with report_storage_errors(arguments.state_dir):
        has_state = has_phone_files(arguments.state_dir)
        stored_digest = path.read_bytes() if has_state and path.exists() else None
    is_stored_user = has_state and stored_digest in (None, _digest_user(user))
    try:
        messages = read_corpus(arguments.data, settings, lambda task, fraction: None)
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
    for other_user in messages.keys() - {user}:
        if _digest_user(other_user) == stored_digest:
            raise _build_owner_error(arguments, other_user)
    return user, messages


def _build_owner_error(arguments: argparse.Namespace, owner: str) -> DataError:
    return DataError(
        f"--user is {arguments.user!r}, but {arguments.state_dir} holds the messages of {owner!r}; "
        "pass a separate --state-dir for each user"
    )


def _erase_deleted_rows(
    arguments: argparse.Namespace, user: str, messages_by_user: "Corpus", directory: Path
) -> None:
    """Erase, unless the state is another user's, or unrelated to the run of the package in `directory`.

    Only an old format, or a `--user` with neither rows nor a record, needs that package.
    """
    from splittune.phone.data.batches import encode_message, encode_messages
    from splittune.phone.runtime import TextRuntime
    from splittune.phone.session.erasure import erase_unlisted_messages, find_bundle, has_stored_state
    from splittune.phone.session.opening import open_state
    from splittune.phone.state.files import FAILED_ERASURE_FILE_NAME, USER_FILE_NAME
    from splittune.protocol.manifest import read_phone_bundle

    state_directory: Path = arguments.state_dir
    if not has_stored_state(state_directory):
        return
    bundle = find_bundle(directory)
    load_runtime = functools.cache(lambda: TextRuntime(read_phone_bundle(directory), arguments.model))
    records = (state_directory / name for name in (USER_FILE_NAME, FAILED_ERASURE_FILE_NAME))
    if user not in messages_by_user and not any(map(Path.exists, records)):
        # Without rows or a record of `user`, another user with most stored tokens shows a mistyped `--user`.
        with open_state(state_directory, None, load_runtime, bundle) as state:
            run = state.run
            texts = (
                [run.read_text(key) for key, batch in run.batches.items() if batch.has_text] if run else []
            )
        stored = {tuple(segment.token_ids) for text in texts for segment in text.segments}
        for owner, messages in messages_by_user.items() if stored else ():
            runtime = load_runtime()
            encoding = (runtime.tokenizer, runtime.spec, runtime.settings.samples)
            # A packed batch of an earlier release holds a long message undivided.
            encoded = [
                *encode_messages(messages, *encoding),
                *(encode_message(text, *encoding) for text in messages),
            ]
            if 2 * sum(map(len, stored.intersection(map(tuple, encoded)))) > sum(map(len, stored)):
                raise _build_owner_error(arguments, owner)
    erase_unlisted_messages(load_runtime, list(messages_by_user.get(user, ())), state_directory, bundle)


def _prepare_package(
    arguments: argparse.Namespace, erase_rows: Callable[[Path], None], timeout_seconds: float, link: "Link"
) -> Path:
    """Return the package's directory. Call `erase_rows` first, and again if it needed the package."""
    from splittune.phone.download import download_phone_package
    from splittune.phone.session.erasure import require_directory_of_deployment
    from splittune.protocol.enrolment_file import read_enrolment_file

    source: Path = arguments.bundle_directory
    if source.is_dir():
        erase_rows(source)
        return source
    directory: Path = arguments.state_dir / PACKAGE_DIRECTORY_NAME

    def try_erasure() -> bool:
        with contextlib.suppress(SplittuneError):
            erase_rows(directory)
            return True
        return False

    try:
        if not source.exists():
            raise ConfigurationError(f"{source} does not exist; pass {_SOURCE_DESCRIPTION}")
        enrolment = read_enrolment_file(source)
    except (SplittuneError, OSError):
        try_erasure()
        raise
    require_directory_of_deployment(arguments.state_dir, enrolment.create_bundle(directory))
    is_erased = try_erasure()
    download = download_phone_package(enrolment, directory, timeout_seconds=timeout_seconds, link=link)
    if not is_erased:
        erase_rows(directory)
    print(f"Downloaded {download.downloaded_bytes:,} bytes to {directory}", flush=True)
    return directory


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)
    configure_allocator()
    for name in _UNUSED_MODULE_NAMES:
        # An entry of None makes the import raise ModuleNotFoundError.
        sys.modules.setdefault(name, None)  # type: ignore[arg-type]

    import random

    from splittune.codec.decoded_file import DECODED_DIRECTORY_NAME
    from splittune.phone.data.dataset import ParsedMessage
    from splittune.phone.runtime import load_phone_runtime
    from splittune.phone.session.trainer import train_phone
    from splittune.simulation.link import create_link

    user, messages_by_user = _read_user_messages(arguments, settings.data)
    rows = messages_by_user[user].iterate_with_locales() if user in messages_by_user else ()
    messages = [ParsedMessage(None, text, locale) for text, locale in rows]
    link = create_link(settings.fleet.link, random.Random())
    bundle_directory = _prepare_package(
        arguments,
        functools.partial(_erase_deleted_rows, arguments, user, messages_by_user),
        settings.phone.offline_timeout_seconds,
        link,
    )
    del messages_by_user
    token = arguments.enrolment_token_file and read_text_file(arguments.enrolment_token_file).strip()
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
    result = run_session(messages)  # type: ignore[arg-type]  # The public types have no locale without an ID.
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
