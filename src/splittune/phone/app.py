"""The two calls of an app that leaves its package, its runs and its trained messages to the library."""

import contextlib
import functools
import hashlib
import logging
import random
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from splittune.config.loading import Settings
from splittune.config.phone import PhoneSettings
from splittune.errors import ConfigurationError, DataError, DownloadError
from splittune.files import replace_file
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.downloader import Downloader, DownloadStoppedError
from splittune.phone.client.stopping import StopEvent, require_limit
from splittune.phone.client.transport import Link
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.download import fetch_enrolment_file, fetch_package
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import TextRuntime, load_phone_runtime, read_bundle
from splittune.phone.session.erasure import erase_unlisted_messages, read_run_id
from splittune.phone.session.opening import has_held_phone
from splittune.phone.session.trainer import PhoneResult, train_phone
from splittune.phone.session.withdrawal import withdraw_identity
from splittune.phone.state.phone_state import is_related_run, require_related_run
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.enrolment_file import ENROLMENT_FILE_NAME, EnrolmentFile, read_enrolment_file
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade.phone_app import import_app_files

DOWNLOAD_DELAY_SECONDS = 900.0
IDLE_DELAY_SECONDS = 86_400.0
_CURRENT_FILE_NAME = "current-enrolment.json"
"""Of the run that the phone follows. It is written before that run's package is downloaded."""
_DIGEST_FILE_NAME = "shipped-enrolment-digest"
"""Of the app's enrolment file at the last call, since only a changed one replaces the current one."""

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class SessionResult:
    training: PhoneResult | None
    """Of the latest run. None if `max_bytes` or `stop_event` ended the call during a download."""
    next_call_seconds: float
    """When the app should call again."""


def run_phone_session(
    enrolment_path: str | Path,
    messages: Sequence[Message],
    directory: str | Path,
    settings: Settings | None = None,
    *,
    max_bytes: int | None = None,
    stop_event: StopEvent | None = None,
    observer: ProgressObserver | None = None,
    fetch_enrolment_token: Callable[[], str | None] | None = None,
) -> SessionResult:
    """Erase deleted messages, download or repair the package, follow the operator's runs, and train.

    `messages` are all that the app has, and `enrolment_path` may be from any earlier run.
    """
    messages = list(messages) if isinstance(messages, Iterator) else messages
    if any(message_id is None for message_id, _ in parse_messages(messages)):
        raise DataError("a message is a plain string; pass Message(id, text), so that no run repeats it")
    if not isinstance(settings, Settings | None):
        raise ConfigurationError(f"settings has type {type(settings).__name__}; pass build_settings(...)")
    require_limit("max_bytes", max_bytes)
    require_methods("stop_event", stop_event, "is_set", "wait")
    require_methods("fetch_enrolment_token", fetch_enrolment_token, "__call__")
    shipped_path, directory = parse_path("enrolment_path", enrolment_path), _parse_app_directory(directory)
    state_directory, package_directory = directory / "state", directory / "package"
    timeout_seconds = (settings.phone if settings else PhoneSettings()).offline_timeout_seconds
    link = Link()

    def count_unspent_bytes() -> int | None:
        return None if max_bytes is None else max(max_bytes - link.uplink_bytes - link.downlink_bytes, 0)

    def download(fetch: Callable[[Downloader], Result]) -> Result:
        downloader = Downloader(link, count_unspent_bytes(), stop_event or threading.Event(), timeout_seconds)
        with contextlib.closing(downloader):
            return fetch(downloader)

    def fetch_enrolment(known: EnrolmentFile, url: str | None = None) -> EnrolmentFile:
        """By default, ask a shard for the run that it serves."""
        url = url or f"{random.choice(known.shard_urls).rstrip('/')}/{ENROLMENT_FILE_NAME}"
        fetched = download(
            lambda downloader: fetch_enrolment_file(downloader, url, known.create_bundle(directory))
        )
        require_related_run(read_run_id(state_directory), fetched.create_bundle(directory), directory)
        return fetched

    def erase_messages() -> None:
        load_runtime = functools.cache(lambda: TextRuntime(read_bundle(package_directory)))
        import_app_files(directory, state_directory, messages, load_runtime)
        erase_unlisted_messages(load_runtime, messages, state_directory)

    with (
        lock_phone_directory(directory),
        report_storage_errors(directory),
        contextlib.suppress(DownloadStoppedError),
    ):
        is_erased = False
        # The state of an earlier release cannot be read without its package.
        with contextlib.suppress(ConfigurationError):
            erase_messages()
            is_erased = True
        enrolment, shipped_digest = _select_enrolment(shipped_path, directory)
        if not is_related_run(read_run_id(state_directory), enrolment.create_bundle(directory)):
            enrolment = fetch_enrolment(enrolment)
        result, manifests = None, set()
        while enrolment.manifest not in manifests:
            manifests.add(enrolment.manifest)
            _update_file(directory / _CURRENT_FILE_NAME, msgspec.json.encode(enrolment))
            _update_file(directory / _DIGEST_FILE_NAME, shipped_digest)
            _delete_damaged_run_files(enrolment.create_bundle(package_directory))
            try:
                download(
                    functools.partial(
                        fetch_package, enrolment=enrolment, directory=package_directory, on_progress=None
                    )
                )
            except DownloadError as error:
                # The servers may have moved on to a run with another package.
                if error.is_retryable or (enrolment := fetch_enrolment(enrolment)).manifest in manifests:
                    raise
                continue
            if not is_erased:
                erase_messages()
            result = train_phone(
                load_phone_runtime(package_directory, settings),
                messages,
                state_directory,
                settings,
                max_bytes=count_unspent_bytes(),
                stop_event=stop_event,
                observer=observer,
                enrolment_token=_fetch_optional_token(fetch_enrolment_token),
                link=link,
            )
            if result.is_run_closed and result.next_run_url:
                enrolment = fetch_enrolment(enrolment, result.next_run_url)
        assert result is not None
        delay_seconds = result.retry_after_seconds
        return SessionResult(
            training=result, next_call_seconds=IDLE_DELAY_SECONDS if delay_seconds is None else delay_seconds
        )
    return SessionResult(training=None, next_call_seconds=DOWNLOAD_DELAY_SECONDS)


def withdraw_user(enrolment_path: str | Path, directory: str | Path) -> bool:
    """`withdraw_phone` for a directory of `run_phone_session`. It returns True if no phone was enrolled."""
    shipped_path, directory = parse_path("enrolment_path", enrolment_path), _parse_app_directory(directory)
    with lock_phone_directory(directory), report_storage_errors(directory):
        return not has_held_phone(directory / "state") or withdraw_identity(
            lambda: _select_enrolment(shipped_path, directory)[0].create_bundle(directory),
            directory / "state",
            Link(),
        )


def _parse_app_directory(value: object) -> Path:
    directory = parse_path("directory", value)
    with report_storage_errors(directory):
        if has_held_phone(directory):
            raise ConfigurationError(
                f"{directory} is a state directory of train_phone; "
                "move it to `state` in a new directory, and pass that one"
            )
    return directory


def _select_enrolment(shipped_path: Path, directory: Path) -> tuple[EnrolmentFile, bytes]:
    """Return the current enrolment, or a changed shipped one that is not older, and the digest to record."""
    current, stored_digest = None, b""
    with contextlib.suppress(ConfigurationError, OSError):
        current = read_enrolment_file(directory / _CURRENT_FILE_NAME)
        stored_digest = (directory / _DIGEST_FILE_NAME).read_bytes()
    try:
        shipped = read_enrolment_file(shipped_path)
    except ConfigurationError as error:
        if current is None:
            raise
        logger.warning("keeping the current run: %s", error)
        return current, stored_digest
    digest = hashlib.sha256(shipped_path.read_bytes()).digest()
    if current is None or (
        digest != stored_digest
        and is_related_run(current.create_bundle(directory).run_id, shipped.create_bundle(directory))
    ):
        return shipped, digest
    return current, digest


def _delete_damaged_run_files(bundle: PhoneBundle) -> None:
    """A download would take them for the app's own files."""
    try:
        read_bundle(bundle.directory)
    except ConfigurationError:
        for name in bundle.encode_run_files():
            (bundle.directory / name).unlink(missing_ok=True)


def _update_file(path: Path, content: bytes) -> None:
    """An unchanged file needs no free space."""
    if not (path.exists() and path.read_bytes() == content):
        replace_file(path, content)


def _fetch_optional_token(fetch_token: Callable[[], str | None] | None) -> str | None:
    try:
        return fetch_token() if fetch_token else None
    except Exception as error:
        # An enrolled phone needs no token.
        logger.warning("fetch_enrolment_token failed: %r", error)
        return None
