"""`train_phone`: one session with a phone's current messages."""

import contextlib
import logging
import sys
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from splittune.config.loading import Settings
from splittune.config.phone import PhoneSettings
from splittune.errors import ConfigurationError, DataError
from splittune.model.backend import use_default_arithmetic
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.stopping import StopEvent, require_limit
from splittune.phone.client.transport import Link
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import build_samples
from splittune.phone.data.dataset import DatasetChange, StoredBatch, apply_messages, find_message_batches
from splittune.phone.history import HISTORY_FILE_NAME, DatasetEvent, ExitEvent, HistoryWriter
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime, TextRuntime, read_bundle
from splittune.phone.session.lifecycle import open_session, run_event_loop
from splittune.phone.session.training import TrainingSession
from splittune.phone.state.directory import PhoneState, has_unmigrated_text
from splittune.phone.state.migration import encode_message_parts
from splittune.phone.state.ownership import FAILED_ERASURE_FILE_NAME, SNAPSHOT_FILE_NAME
from splittune.phone.state.references import BatchReferences
from splittune.phone.step.plan import PlannedBatch, StepPlan
from splittune.phone.storage import lock_phone_directory, report_storage_errors

logger = logging.getLogger(__name__)

EncodedMessages = list[list[list[int]]]
"""The token IDs of each part of each message."""


@dataclass(frozen=True, kw_only=True)
class PhoneResult:
    acknowledged_step_count: int
    """Over all sessions."""
    planned_step_count: int
    """The acknowledged steps, and those that the current messages still need."""
    is_finished: bool
    """True if the run is closed, or the current messages need no further step. New ones resume training."""
    uplink_bytes: int = 0
    """Of this session, counted at the socket, as is `downlink_bytes`."""
    downlink_bytes: int = 0
    retry_after_seconds: float | None = None
    """Set if the session ended because the run is paused, or the server asked the phone to return later."""
    is_run_closed: bool = False
    next_run_url: str | None = None
    """Location of the next run's enrolment file, if the operator has announced one."""
    deleted_message_count: int = 0
    """Messages that this session erased because `messages` no longer listed them."""
    is_byte_limit_too_low: bool = False
    """True if `max_bytes` ended the session before its first step or evaluation was saved."""
    is_evaluating: bool = False
    """The phone evaluates the run's versions, and has no steps."""
    untrained_message_indexes: tuple[int, ...] = field(default=(), repr=False)
    """Into `messages`: those of which some part has no acknowledged step in this run."""


def train_phone(
    runtime: PhoneRuntime,
    messages: Sequence[str] | None,
    directory: str | Path,
    settings: Settings | PhoneSettings | None = None,
    *,
    max_epochs: int | None = None,
    max_bytes: int | None = None,
    stop_event: StopEvent | None = None,
    observer: ProgressObserver | None = None,
    enrolment_token: str | None = None,
    record_sent_messages: Callable[[Sequence[int]], None] | None = None,
    link: Link | None = None,
    hooks: PhoneHooks | None = None,
) -> PhoneResult:
    """Train on one user's current `messages`, or on those in `directory` if it is None.

    Messages that are no longer listed are erased before any request is sent. The call blocks until all
    epochs, or `max_epochs` more, are acknowledged. It ends earlier to stay within `max_bytes`, within 1 s of
    `stop_event`, or with `retry_after_seconds`. `enrolment_token` is ignored once the phone is enrolled.
    `record_sent_messages` gets the indexes of all `messages` that this run may have trained on: before a
    request that adds some, and at the end of a session that has joined the run or found it closed.
    """
    _require_message_list(messages)
    require_methods("stop_event", stop_event, "is_set")
    require_methods("observer", observer, "report_task")
    require_methods("record_sent_messages", record_sent_messages, "__call__")
    require_limit("max_epochs", max_epochs)
    require_limit("max_bytes", max_bytes)
    settings = settings.phone if isinstance(settings, Settings) else settings
    if not isinstance(settings, PhoneSettings | None):
        raise ConfigurationError(f"settings has type {type(settings).__name__}; pass build_settings(...)")
    if not isinstance(runtime, PhoneRuntime):
        raise ConfigurationError(f"runtime is {runtime!r}; pass the result of load_phone_runtime")
    if not isinstance(enrolment_token, str | None):
        raise ConfigurationError(f"enrolment_token has type {type(enrolment_token).__name__}; pass a string")
    directory = parse_path("directory", directory)
    if messages is not None:
        messages = list(messages)
    if messages == [] and has_unmigrated_text(directory, runtime):
        raise DataError(
            f"messages is empty, and {directory} is from splittune 0.1.0, which ignored it. An empty list "
            "now erases the text. Pass None to keep the text; after that call, an empty list is accepted"
        )
    link = link or Link()
    initial_uplink_bytes = link.uplink_bytes
    initial_downlink_bytes = link.downlink_bytes

    def report_progress(fraction: float) -> None:
        if observer is not None:
            observer.report_task("training", fraction)

    with (
        use_default_arithmetic(),
        lock_phone_directory(directory),
        open_session(
            runtime,
            directory,
            settings or PhoneSettings(),
            link=link,
            hooks=hooks or PhoneHooks(),
            max_bytes=max_bytes,
            enrolment_token=enrolment_token,
        ) as context,
    ):
        progress = context.state.progress
        message_batch_ids: Sequence[set[bytes] | None]
        if messages is None or context.state.snapshot.is_run_closed:
            change = _update_snapshot(context, None)
            message_batch_ids = [None] * len(messages or ())
            record_sent_messages = None
        else:
            change, message_batch_ids = _store_messages(context, messages)
        _log_full_erasure(messages, change, directory)

        def report_sent_messages(next_batch_id: bytes | None = None) -> None:
            if record_sent_messages is not None:
                record_sent_messages(_list_sent_indexes(context.state, message_batch_ids, next_batch_id))

        context = replace(context, report_sent_batch=report_sent_messages)
        plan = _plan_steps(context, change)
        session = TrainingSession(context, plan, max_epochs, report_progress)
        is_stopped = stop_event is not None and stop_event.is_set()
        try:
            # A phone enrols with its first message.
            if (plan.batches or progress.enrolment or progress.is_run_closed) and not is_stopped:
                run_event_loop(session.run_until_stopped, stop_event)
            # An evaluating phone still has work after the run closes.
            is_run_closed = progress.is_run_closed and session.is_finished
            unsaved_step_count = plan.remaining_step_count or progress.cancelled_step_count
            if is_run_closed:
                progress.cancelled_step_count = unsaved_step_count
                context.state.write_progress()
                with report_storage_errors(directory):
                    context.state.close_run()
        finally:
            try:
                if context.state.sent_batches.has_joined or context.state.snapshot.is_run_closed:
                    report_sent_messages()
            except Exception as error:
                logger.warning("record_sent_messages failed at the end of the session: %r", error)
        if max_bytes and session.byte_limit_error:
            logger.warning(
                "max_bytes is %d, which allows no progress: %s", max_bytes, session.byte_limit_error
            )
        if session.is_finished:
            context.references.delete_all_references()
        context.workers.close()
        context.history.record_event(ExitEvent(is_finished=not plan.remaining_step_count))
        # No `join` will list the unanswered steps of a closed run.
        is_trained = (
            context.state.may_be_trained if is_run_closed else progress.saved_epoch_counts.__contains__
        )
        return PhoneResult(
            acknowledged_step_count=progress.saved_step_count,
            planned_step_count=0
            if progress.is_evaluating
            else progress.saved_step_count + unsaved_step_count,
            is_finished=session.is_finished,
            uplink_bytes=link.uplink_bytes - initial_uplink_bytes,
            downlink_bytes=link.downlink_bytes - initial_downlink_bytes,
            retry_after_seconds=session.retry_after_seconds,
            is_run_closed=is_run_closed,
            is_evaluating=progress.is_evaluating,
            next_run_url=progress.next_run_url,
            deleted_message_count=change.deleted_message_count,
            is_byte_limit_too_low=session.byte_limit_error is not None,
            untrained_message_indexes=tuple(
                index
                for index, batch_ids in enumerate(message_batch_ids)
                if batch_ids is None or not all(map(is_trained, batch_ids))
            ),
        )


def erase_deleted_messages(
    enrolment_path: str | Path,
    messages: Sequence[str] | None,
    directory: str | Path,
    *,
    record_sent_messages: Callable[[Sequence[int]], None] | None = None,
) -> None:
    """Erase the stored messages that `messages` no longer lists, as `train_phone` does, without a runtime.

    The directory `files` beside the enrolment file must have the package's tokenizer and `model.json`.
    `enrolment_path` may also be a package directory. After the erasure, `record_sent_messages` gets the
    indexes of all `messages` that the run may have trained on, if the phone is enrolled and has its text.
    """
    _require_message_list(messages)
    require_methods("record_sent_messages", record_sent_messages, "__call__")
    path = parse_path("enrolment_path", enrolment_path)
    erase_unlisted_messages(
        lambda: TextRuntime(read_bundle(path)),
        messages,
        parse_path("directory", directory),
        record_sent_messages,
    )


def erase_unlisted_messages(
    load_runtime: Callable[[], TextRuntime],
    messages: Sequence[str] | None,
    directory: Path,
    record_sent_messages: Callable[[Sequence[int]], None] | None = None,
) -> None:
    """Call `load_runtime` only if `directory` holds a snapshot."""
    with lock_phone_directory(directory), report_storage_errors(directory):
        if messages is None or not (directory / SNAPSHOT_FILE_NAME).exists():
            return
        runtime = load_runtime()
        state = PhoneState(directory, runtime)
        messages = list(messages)
        encoded_messages = encode_message_parts(messages, state.snapshot.batches, runtime)
        change = _compute_change(state, encoded_messages, runtime)
        batches = change.batches
        change = replace(change, batches=_list_kept_batches(state, change), added_message_count=0)
        references = BatchReferences(state, runtime.bundle, sys.maxsize)
        with contextlib.closing(references):
            _apply_change(state, references, change)
        _log_full_erasure(messages, change, directory)
        if change.deleted_message_count:
            with contextlib.suppress(OSError):
                history = HistoryWriter(directory / HISTORY_FILE_NAME, Link(), runtime.bundle.manifest.run_id)
                with contextlib.closing(history):
                    history.record_dataset(_build_dataset_event(_plan_batches(change, runtime), change))
        if record_sent_messages and state.progress.enrolment and not state.snapshot.is_run_closed:
            batch_ids = find_message_batches(
                batches, encoded_messages, runtime.spec, runtime.settings.samples
            )
            record_sent_messages(_list_sent_indexes(state, batch_ids, None))


def _log_full_erasure(messages: Sequence[str] | None, change: DatasetChange, directory: Path) -> None:
    if messages == [] and change.deleted_message_count:
        logger.warning("messages is empty, so all text in %s was erased; None would keep it", directory)


def _require_message_list(messages: Sequence[str] | None) -> None:
    if isinstance(messages, str | bytes):
        raise DataError("messages is one string; pass a list with one string for each message")
    if not isinstance(messages, Iterable | None):
        raise DataError(f"messages has type {type(messages).__name__}; pass a list of strings, or None")


def _store_messages(
    context: SessionContext, messages: Sequence[str]
) -> tuple[DatasetChange, Sequence[set[bytes]]]:
    """Return the applied change, and each message's batch IDs. The sets are empty if all are trained."""
    runtime, state = context.runtime, context.state
    with context.hooks.enter_compute():
        encoded_messages = encode_message_parts(messages, state.snapshot.batches, runtime)
    change = _update_snapshot(context, encoded_messages)
    batches = state.snapshot.batches
    if all(batch.batch_id in state.progress.saved_epoch_counts for batch in batches):
        return change, [set()] * len(messages)
    with context.hooks.enter_compute():
        return change, find_message_batches(batches, encoded_messages, runtime.spec, runtime.settings.samples)


def _list_sent_indexes(
    state: PhoneState, message_batch_ids: Sequence[set[bytes] | None], next_batch_id: bytes | None
) -> list[int]:
    """Return the messages of which every part may be trained once `next_batch_id` is sent."""
    return [
        index
        for index, batch_ids in enumerate(message_batch_ids)
        if batch_ids is not None and all(map(state.may_be_trained, batch_ids - {next_batch_id}))
    ]


def _update_snapshot(context: SessionContext, messages: EncodedMessages | None) -> DatasetChange:
    state = context.state
    snapshot = state.snapshot
    change = DatasetChange(batches=snapshot.batches, excluded_message_count=snapshot.excluded_sample_count)
    marker_path = state.directory / FAILED_ERASURE_FILE_NAME
    if messages is None and snapshot.batches and marker_path.exists():
        raise DataError(
            f"messages is None, but an earlier call failed to erase deleted messages from {state.directory}; "
            "pass the current messages"
        )
    if messages is not None:
        with context.hooks.enter_compute():
            change = _compute_change(state, messages, context.runtime)
    _apply_change(state, context.references, change)
    return change


def _compute_change(state: PhoneState, messages: EncodedMessages, runtime: TextRuntime) -> DatasetChange:
    parts = [part for message in messages for part in message]
    return apply_messages(state.snapshot.batches, parts, runtime.spec, runtime.settings.samples)


def _list_kept_batches(state: PhoneState, change: DatasetChange) -> list[StoredBatch]:
    stored_ids = {batch.batch_id for batch in state.snapshot.batches}
    return [batch for batch in change.batches if batch.batch_id in stored_ids]


def _apply_change(state: PhoneState, references: BatchReferences, change: DatasetChange) -> None:
    if change.changed_batch_ids:
        # Before the snapshot, so that the next session repeats all of it after a kill.
        references.drop_references(change.changed_batch_ids)
        if state.progress.used_shard_ids:
            state.write_progress()
    with report_storage_errors(state.directory):
        _write_change(state, change)
        (state.directory / FAILED_ERASURE_FILE_NAME).unlink(missing_ok=True)


def _write_change(state: PhoneState, change: DatasetChange) -> None:
    """Deleted messages are erased even if the storage has no space for added ones. Raises OSError."""
    snapshot = state.snapshot
    if (change.batches, change.excluded_message_count) == (snapshot.batches, snapshot.excluded_sample_count):
        return
    kept_batches = _list_kept_batches(state, change)
    changed_ids = set(change.changed_batch_ids)
    snapshot.phrase_filter = state.build_phrase_filter(
        batch for batch in snapshot.batches if batch.batch_id in changed_ids
    )
    snapshot.batches = change.batches
    snapshot.excluded_sample_count = change.excluded_message_count
    if change.changed_batch_ids:
        with contextlib.suppress(OSError):
            state.write_snapshot()
            return
        snapshot.batches = kept_batches
        state.write_erasure()
        if snapshot.batches == change.batches:
            return
        snapshot.batches = change.batches
    state.write_snapshot()


def _plan_steps(context: SessionContext, change: DatasetChange) -> StepPlan:
    settings = context.runtime.settings
    batches = _plan_batches(change, context.runtime)
    context.history.record_dataset(_build_dataset_event(batches, change))
    return StepPlan(batches, context.state.progress, settings.training.epochs, settings.seed)


def _plan_batches(change: DatasetChange, runtime: TextRuntime) -> list[PlannedBatch]:
    return [
        PlannedBatch(stored=batch, samples=samples)
        for batch in change.batches
        if (samples := build_samples(batch.segments, runtime.spec, runtime.settings.samples))
    ]


def _build_dataset_event(batches: Sequence[PlannedBatch], change: DatasetChange) -> DatasetEvent:
    return DatasetEvent(
        batch_sizes={
            batch.stored.batch_id.hex(): (len(batch.samples), batch.token_count) for batch in batches
        },
        excluded_sample_count=change.excluded_message_count,
        repeated_token_count=sum(len(batch.repetitions or ()) for batch in change.batches),
        added_message_count=change.added_message_count,
        deleted_message_count=change.deleted_message_count,
    )
