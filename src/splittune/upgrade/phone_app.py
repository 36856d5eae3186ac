"""Converts the lists of message times that the example app kept in releases 0.3.0 and 0.4.0.

The times become message IDs. The first call's messages are all that they are compared with.
"""

import contextlib
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.phone_state import open_database_state
from splittune.phone.state.records import MessageRecord
from splittune.phone.storage import lock_phone_directory
from splittune.upgrade.phone_messages import match_imported_text
from splittune.upgrade.phone_state import import_phone_state

_EARLIER_RUN_FILE_NAMES = ("used-times", "cutoff-time")
_CURRENT_RUN_FILE_NAMES = ("next-used-times", "sent-times", "next-cutoff-time")
"""The state directory knows better, as long as it holds the messages."""


def import_app_files(
    directory: Path,
    state_directory: Path,
    messages: Sequence[Message],
    load_runtime: Callable[[], TextRuntime],
) -> None:
    names = (*_EARLIER_RUN_FILE_NAMES, *_CURRENT_RUN_FILE_NAMES)
    if not any((directory / name).exists() for name in names):
        return
    with lock_phone_directory(state_directory):
        import_phone_state(state_directory, load_runtime, None)
        with open_database_state(state_directory) as state:
            listed = state.messages.list_messages(parse_messages(messages))

            def mark_trained(file_names: Sequence[str]) -> None:
                for name in file_names:
                    times = _read_times(directory / name)
                    cutoff_time = max(times) if times and "cutoff" in name else None
                    for (message_id, _), item in zip(messages, listed, strict=True):
                        is_number = isinstance(message_id, int | float)
                        is_used = message_id in times or (
                            is_number and cutoff_time is not None and float(message_id) <= cutoff_time
                        )
                        if is_used and state.messages.get_record(item.key) is None:
                            state.messages.set_record(item.key, MessageRecord(True, is_trained=True))

            mark_trained(_EARLIER_RUN_FILE_NAMES)
            match_imported_text(state, listed, load_runtime)
            mark_trained(_CURRENT_RUN_FILE_NAMES)
            state.database.commit()
    if (directory / "erasure-enrolment.json").exists():
        shutil.rmtree(directory / "files", ignore_errors=True)
    for name in ("erasure-enrolment.json", *names):
        (directory / name).unlink(missing_ok=True)


def _read_times(path: Path) -> set[float]:
    """A damaged list is ignored. `next-used-times` also has the entries of `used-times`."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        return set(map(float, path.read_text().split()))
    return set()
