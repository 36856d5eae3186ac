"""The calls on a state directory that need no runtime and send no request."""

from collections.abc import Callable, Sequence
from pathlib import Path

from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.runtime import TextRuntime, read_bundle
from splittune.phone.session.opening import open_state, record_erasure
from splittune.phone.state.files import DATABASE_FILE_NAME, MARKER_FILE_NAME, read_marker
from splittune.phone.storage import report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade.phone_state import read_old_identity


def read_phone_run_id(directory: str | Path) -> str | None:
    """Return the manifest's `run_id` of the last session, or None if `directory` identifies no phone."""
    directory = parse_path("directory", directory)
    with report_storage_errors(directory):
        return read_run_id(directory).hex() or None


def read_run_id(directory: Path) -> bytes:
    """It needs no lock, since it does not open the database."""
    if old_identity := read_old_identity(directory):
        return old_identity.run_id if old_identity.has_identity else b""
    marker = read_marker(directory)
    return marker.run_id if marker else b""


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
    if messages is not None and has_stored_state(directory):
        with report_storage_errors(directory):
            bundle = read_bundle(path)
        erase_unlisted_messages(
            lambda: TextRuntime(bundle), messages, directory, bundle, record_sent_messages
        )


def has_stored_state(directory: Path) -> bool:
    with report_storage_errors(directory):
        return any((directory / name).exists() for name in (DATABASE_FILE_NAME, MARKER_FILE_NAME))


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
        with open_state(directory, parsed_messages, load_runtime, bundle) as opened:
            record_erasure(opened)
            run = opened.state.run
            if record_sent_messages and run and run.progress.enrolment and not run.record.is_text_erased:
                record_sent_messages(opened.state.list_sent_indexes(opened.messages))
