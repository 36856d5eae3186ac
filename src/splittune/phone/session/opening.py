"""Opens a state directory and erases the messages that the app no longer lists."""

import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from splittune.errors import DataError, PhoneStorageError
from splittune.phone.client.transport import Link
from splittune.phone.history import HISTORY_FILE_NAME, DatasetEvent, HistoryWriter
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.files import (
    FAILED_ERASURE_FILE_NAME,
    has_phone_files,
    require_no_foreign_paths,
)
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState, open_database_state, require_related_run
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.withdrawals import has_withdrawals
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade.phone_messages import match_imported_text
from splittune.upgrade.phone_state import has_old_files, import_phone_state

logger = logging.getLogger(__name__)


class OpenState(NamedTuple):
    state: PhoneState
    messages: list[ListedMessage]
    deleted_message_count: int


def has_held_phone(directory: Path) -> bool:
    has_database = any(directory.glob("splittune-phone.*"))
    return (
        has_database or has_phone_files(directory) or has_withdrawals(directory) or has_old_files(directory)
    )


@contextlib.contextmanager
def open_state(
    directory: Path,
    messages: Sequence[tuple[bytes | None, str]] | None,
    load_runtime: Callable[[], TextRuntime],
    bundle: PhoneBundle | None = None,
) -> Iterator[OpenState]:
    """Lock `directory`, and erase what `messages` does not list. Only an old format needs `load_runtime`.

    With `bundle`, the directory of an unrelated run is refused first.
    """
    failure_path = directory / FAILED_ERASURE_FILE_NAME
    with lock_phone_directory(directory), contextlib.ExitStack() as stack:
        try:
            with report_storage_errors(directory):
                if not has_held_phone(directory):
                    require_no_foreign_paths(directory)
                import_phone_state(directory, load_runtime, bundle)
                state = stack.enter_context(open_database_state(directory))
                if bundle is not None:
                    require_related_run(state.run_id, bundle, directory)
                listed = state.messages.list_messages(messages or ())
                deleted_count = 0
                if messages is not None:
                    match_imported_text(state, listed, load_runtime)
                    deleted_count = state.erase_unlisted(listed)
                    failure_path.unlink(missing_ok=True)
        except PhoneStorageError:
            with contextlib.suppress(OSError):
                if messages is not None:
                    failure_path.touch()
            raise
        if failure_path.exists() and state.run and not state.run.record.is_text_erased:
            raise DataError(
                f"messages is None, but an earlier call failed to erase deleted messages from {directory}; "
                "pass the current messages"
            )
        if not messages and deleted_count:
            logger.warning("messages is empty, so all text in %s was erased", directory)
        yield OpenState(state, listed, deleted_count)


def record_erasure(opened: OpenState) -> None:
    """Write the history's event for a call that starts no session."""
    if opened.deleted_message_count and (run := opened.state.run):
        with contextlib.suppress(OSError):
            history = HistoryWriter(opened.state.directory / HISTORY_FILE_NAME, Link(), run.run_id.hex())
            with contextlib.closing(history):
                history.record_dataset(build_dataset_event(run, 0, opened.deleted_message_count))


def build_dataset_event(run: PhoneRun, added_count: int, deleted_count: int) -> DatasetEvent:
    batches = {} if run.record.is_text_erased else run.list_planned_batches()
    return DatasetEvent(
        batch_sizes={key.hex(): (batch.sample_count, batch.token_count) for key, batch in batches.items()},
        excluded_sample_count=0,
        repeated_token_count=run.repeated_token_count,
        added_message_count=added_count,
        deleted_message_count=deleted_count,
    )
