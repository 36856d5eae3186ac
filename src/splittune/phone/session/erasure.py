"""The calls on a state directory that need no runtime and send no request."""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

from splittune.errors import ConfigurationError
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.transport import Link
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.runtime import TextRuntime, read_bundle
from splittune.phone.session.opening import build_dataset_event, open_history, open_state
from splittune.phone.state.files import DATABASE_FILE_NAME, JOURNAL_FILE_NAME, MARKER_FILE_NAME, read_marker
from splittune.phone.state.phone_state import require_same_deployment
from splittune.phone.storage import report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade.phone_state import has_old_files, read_old_identity


def read_phone_run_id(directory: str | Path) -> str | None:
    """Return the manifest's `run_id` of the last session, or None if `directory` identifies no phone."""
    directory = parse_path("directory", directory)
    with report_storage_errors(directory):
        # The marker needs no lock.
        if old_identity := read_old_identity(directory):
            return old_identity.deployment_id.hex() if old_identity.has_identity else None
        return marker.run_id.hex() if (marker := read_marker(directory)) else None


def require_directory_of_deployment(directory: Path, bundle: PhoneBundle) -> None:
    with report_storage_errors(directory):
        marker = read_marker(directory)
    identifier = (marker and marker.deployment_id) or bytes.fromhex(read_phone_run_id(directory) or "")
    require_same_deployment(identifier, bundle, directory)


def erase_deleted_messages(
    enrolment_path: str | Path,
    messages: Sequence[str | Message] | None,
    directory: str | Path,
    *,
    record_sent_messages: Callable[[Sequence[int]], None] | None = None,
) -> None:
    """Erase the stored messages that `messages` no longer lists, as `train_phone` does, without a runtime.

    `enrolment_path` may also be a package directory. After the erasure, `record_sent_messages` gets the
    indexes of all `messages` that the run may have trained on, if the phone is enrolled and has its text.
    """
    require_methods("record_sent_messages", record_sent_messages, "__call__")
    path, directory = parse_path("enrolment_path", enrolment_path), parse_path("directory", directory)
    if not has_stored_state(directory):
        if has_stored_state(directory / "state"):
            raise ConfigurationError(
                f"{directory} is a directory of run_phone_session; to erase, call that with max_bytes=0"
            )
    elif messages is not None:
        erase_unlisted_messages(
            lambda: TextRuntime(read_bundle(path)),
            messages,
            directory,
            find_bundle(path),
            record_sent_messages,
        )


def find_bundle(path: Path) -> PhoneBundle | None:
    """Return None if `path` is missing or damaged. An erasure uses it only to refuse another deployment."""
    with contextlib.suppress(ConfigurationError, OSError):
        return read_bundle(path)
    return None


def has_stored_state(directory: Path) -> bool:
    with report_storage_errors(directory):
        names = (DATABASE_FILE_NAME, JOURNAL_FILE_NAME, MARKER_FILE_NAME)
        return any((directory / name).exists() for name in names) or has_old_files(directory)


def erase_unlisted_messages(
    load_runtime: Callable[[], TextRuntime],
    messages: Sequence[str | Message],
    directory: Path,
    bundle: PhoneBundle | None = None,
    record_sent_messages: Callable[[Sequence[int]], None] | None = None,
) -> None:
    """The arguments are those of `open_state`."""
    parsed_messages = parse_messages(messages)
    if has_stored_state(directory):
        with open_state(directory, parsed_messages, load_runtime, bundle) as state:
            if (run := state.run) and state.deleted_message_count:
                with contextlib.suppress(OSError), open_history(state, run, Link()) as history:
                    history.record_dataset(build_dataset_event(run, 0, state.deleted_message_count))
            if record_sent_messages and run and run.progress.enrolment and not run.record.is_text_erased:
                record_sent_messages(state.list_sent_indexes())
