"""Opens a state directory and erases the messages that the app no longer lists."""

import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from splittune.errors import ConcurrentCallError, DataError, PhoneStorageError
from splittune.phone.client.transport import Link
from splittune.phone.data.dataset import ParsedMessage
from splittune.phone.history import DatasetEvent, HistoryWriter
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.files import (
    FAILED_ERASURE_FILE_NAME,
    has_phone_files,
    require_no_foreign_paths,
)
from splittune.phone.state.phone_state import PhoneState, open_database_state, require_same_deployment
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.withdrawals import has_withdrawals
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade.phone_messages import match_imported_text
from splittune.upgrade.phone_state import has_old_files, import_phone_state

logger = logging.getLogger(__name__)


def has_held_phone(directory: Path) -> bool:
    has_database = any(directory.glob("splittune-phone.*"))
    return (
        has_database or has_phone_files(directory) or has_withdrawals(directory) or has_old_files(directory)
    )


@contextlib.contextmanager
def lock_for_erasure(directory: Path) -> Iterator[None]:
    """If the lock or the body fails, no call sends a request until a later erasure succeeds."""
    failure_path = directory / FAILED_ERASURE_FILE_NAME
    try:
        with report_storage_errors(directory):
            # One that is recorded during the body is that of a later call.
            has_earlier_failure = failure_path.exists()
        with lock_phone_directory(directory), report_storage_errors(directory):
            yield
            if has_earlier_failure:
                failure_path.unlink(missing_ok=True)
    except (PhoneStorageError, ConcurrentCallError):
        with contextlib.suppress(OSError):
            failure_path.touch()
        raise


@contextlib.contextmanager
def open_state(
    directory: Path,
    messages: Sequence[ParsedMessage] | None,
    load_runtime: Callable[[], TextRuntime],
    bundle: PhoneBundle | None = None,
) -> Iterator[PhoneState]:
    """Erase what `messages` does not list. Only an old format needs `load_runtime`.

    With `bundle`, the directory of another deployment is refused first.
    """
    with contextlib.ExitStack() as stack:
        with (
            lock_for_erasure(directory) if messages is not None else lock_phone_directory(directory),
            report_storage_errors(directory),
        ):
            if not has_held_phone(directory):
                require_no_foreign_paths(directory)
            import_phone_state(directory, load_runtime, bundle, messages)
            state = stack.enter_context(open_database_state(directory))
            if bundle is not None:
                require_same_deployment(state.identity.deployment_id, bundle, directory)
            if messages is not None:
                listed = state.messages.list_messages(messages)
                match_imported_text(state, listed, load_runtime)
                state.erase_unlisted(listed)
                # An older call may not have stored its list yet.
                state.database.interrupt_other_calls()
            elif (directory / FAILED_ERASURE_FILE_NAME).exists() and any(map(state.has_text, state.runs)):
                raise DataError(
                    "messages is None, but an earlier call failed to erase deleted messages from "
                    f"{directory}; pass the current messages"
                )
        if not messages and state.deleted_message_count:
            logger.warning("messages is empty, so all text in %s was erased", directory)
        yield state


def open_history(state: PhoneState, run: PhoneRun, link: Link) -> contextlib.closing[HistoryWriter]:
    with state.database.lock_if_current():
        (path := state.directory / run.record.history_path).parent.mkdir(parents=True, exist_ok=True)
        return contextlib.closing(HistoryWriter(path, link, run.run_id.hex()))


def build_dataset_event(run: PhoneRun, added_count: int, deleted_count: int) -> DatasetEvent:
    batches = {} if run.record.is_text_erased else run.list_planned_batches()
    return DatasetEvent(
        batch_sizes={key.hex(): (batch.sample_count, batch.token_count) for key, batch in batches.items()},
        excluded_sample_count=0,
        repeated_token_count=run.repeated_token_count,
        added_message_count=added_count,
        deleted_message_count=deleted_count,
    )
