"""`train_phone`: one session with a phone's current messages."""

import contextlib
import functools
import logging
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from splittune.config.loading import Settings
from splittune.config.phone import PhoneSettings
from splittune.errors import ConfigurationError
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.byte_budget import ByteBudget
from splittune.phone.client.retry_policy import RetryPolicy
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.client.stopping import StopEvent, require_limit
from splittune.phone.client.transport import Link
from splittune.phone.context import SessionContext
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.history import ExitEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.opening import build_dataset_event, open_history, open_state
from splittune.phone.session.training import TrainingSession
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState
from splittune.phone.state.references import BatchReferences, delete_reference_files
from splittune.phone.step.marking import PhraseMarker
from splittune.phone.step.plan import StepPlan
from splittune.phone.storage import report_storage_errors
from splittune.phone.workers import Workers, use_default_arithmetic
from splittune.protocol.phone_ids import derive_phone_id
from splittune.references.pages import list_page_ids
from splittune.upgrade.phone_state import require_intended_erasure

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class PhoneResult:
    acknowledged_step_count: int
    """Over all sessions."""
    planned_step_count: int
    """The acknowledged steps, and those that the current messages still need."""
    is_finished: bool
    """True if the run is closed, or the messages need no further step or update. New ones resume training."""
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


@dataclass(frozen=True, kw_only=True)
class SessionOptions:
    """The arguments of `train_phone`."""

    settings: PhoneSettings
    max_bytes: int | None
    stop_event: StopEvent | None
    observer: ProgressObserver | None
    enrolment_token: str | None
    link: Link
    hooks: PhoneHooks
    max_epochs: int | None = None
    epoch_interval_seconds: float = 0.0
    listed_urls: tuple[str, ...] = ()
    """Of the shards that served the run when the call began. They precede the bundle's."""
    record_sent_messages: Callable[[Sequence[int]], None] | None = None

    def __post_init__(self) -> None:
        require_methods("stop_event", self.stop_event, "is_set")
        require_methods("observer", self.observer, "report_task")
        require_methods("record_sent_messages", self.record_sent_messages, "__call__")
        require_limit("max_epochs", self.max_epochs)
        require_limit("max_bytes", self.max_bytes)
        if not isinstance(token := self.enrolment_token, str | None):
            raise ConfigurationError(f"enrolment_token has type {type(token).__name__}; pass a string")


def train_phone(
    runtime: PhoneRuntime,
    messages: Sequence[str | Message] | None,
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
    parsed_messages = None if messages is None else parse_messages(messages)
    settings = settings.phone if isinstance(settings, Settings) else settings
    if not isinstance(settings, PhoneSettings | None):
        raise ConfigurationError(f"settings has type {type(settings).__name__}; pass build_settings(...)")
    directory = parse_path("directory", directory)
    if parsed_messages == []:
        require_intended_erasure(directory)
    options = SessionOptions(
        settings=settings or PhoneSettings(),
        max_epochs=max_epochs,
        max_bytes=max_bytes,
        stop_event=stop_event,
        observer=observer,
        enrolment_token=enrolment_token,
        record_sent_messages=record_sent_messages,
        link=link or Link(),
        hooks=hooks or PhoneHooks(),
    )
    if not isinstance(runtime, PhoneRuntime):
        raise ConfigurationError(f"runtime is {runtime!r}; pass the result of load_phone_runtime")
    bundle, audience = runtime.bundle, runtime.bundle.manifest.audience
    with contextlib.ExitStack() as stack:
        with options.hooks.enter_compute(), report_storage_errors(directory):
            state = stack.enter_context(open_state(directory, parsed_messages, lambda: runtime, bundle))
            state.require_unreplaced_run(bundle)
            # Without the list of runs, only its audience shows which run a new one replaces.
            for run in state.runs.values() if bundle.run_id not in state.runs else ():
                if run.record.audience == audience:
                    state.close_run(run, has_ended=run.run_id.hex() in bundle.manifest.previous_runs)
        is_matching = functools.cache(audience.accepts_locale)
        is_in_share = audience.includes_phone(derive_phone_id(state.identity.enrolment_key))
        if not is_in_share:
            logger.warning("the run is only for %s, so this phone does not train in it", audience)
        return run_session(
            state,
            runtime,
            [item for item in state.listed_messages or () if is_in_share and is_matching(item.locale)],
            options,
        )


@use_default_arithmetic()
def run_session(
    state: PhoneState, runtime: PhoneRuntime, messages: Sequence[ListedMessage], options: SessionOptions
) -> PhoneResult:
    """Add those of `messages` that no run has to the runtime's run, and train in it."""
    if not (state.identity.unconfirmed_batches and messages):
        return _run_session_once(state, runtime, messages, options)
    # Only `join` shows whether their messages are available.
    first = _run_session_once(state, runtime, messages, replace(options, max_epochs=0))
    if state.identity.unconfirmed_batches or first.is_run_closed:
        return first
    state.deleted_message_count = 0
    spent_bytes = first.uplink_bytes + first.downlink_bytes
    max_bytes = None if options.max_bytes is None else options.max_bytes - spent_bytes
    result = _run_session_once(state, runtime, messages, replace(options, max_bytes=max_bytes))
    return replace(
        result,
        deleted_message_count=first.deleted_message_count,
        uplink_bytes=first.uplink_bytes + result.uplink_bytes,
        downlink_bytes=first.downlink_bytes + result.downlink_bytes,
    )


def _run_session_once(
    state: PhoneState, runtime: PhoneRuntime, messages: Sequence[ListedMessage], options: SessionOptions
) -> PhoneResult:
    settings, hooks, link = options.settings, options.hooks, options.link
    initial_uplink_bytes, initial_downlink_bytes = link.uplink_bytes, link.downlink_bytes
    with contextlib.ExitStack() as stack:
        with hooks.enter_compute(), report_storage_errors(state.directory):
            run = state.select_run(runtime.bundle)
            takes_messages = state.listed_messages is not None and not run.record.is_text_erased
            added_count = state.add_messages(run, messages, runtime) if takes_messages else 0
            history = stack.enter_context(open_history(state, run, link))
            references = BatchReferences(state.directory, settings.reference_budget_bytes, state.database)
        history.record_dataset(build_dataset_event(run, added_count, state.deleted_message_count))
        workers = Workers(hooks.enter_compute, hooks.computation_count)
        stack.callback(workers.close)
        record_sent_messages = options.record_sent_messages if takes_messages else None

        def report_sent_batch(batch_id: bytes) -> None:
            if record_sent_messages:
                record_sent_messages(state.list_sent_indexes(batch_id))

        context = SessionContext(
            runtime=runtime,
            settings=settings,
            hooks=hooks,
            observer=options.observer or ProgressObserver(),
            state=state,
            run=run,
            plan=StepPlan(run, runtime.settings.seed),
            marker=PhraseMarker(state, run, runtime),
            references=references,
            history=history,
            client=ShardClient(runtime, link, ByteBudget(options.max_bytes), history, workers),
            retries=RetryPolicy(settings, random.Random()),
            workers=workers,
            enrolment_token=options.enrolment_token,
            listed_urls=options.listed_urls or tuple(link.list_reached_urls(runtime.bundle.shard_urls)),
            report_sent_batch=report_sent_batch,
        )
        session = TrainingSession(context, options.max_epochs, options.epoch_interval_seconds)
        progress, stop_event = run.progress, options.stop_event
        sent_indexes = None
        try:
            # A phone enrols with its first message.
            has_request = run.list_planned_batches() or progress.enrolment or progress.is_run_closed
            needs_checkpoint = messages and state.identity.unconfirmed_batches
            if (has_request or needs_checkpoint) and not (stop_event and stop_event.is_set()):
                session.run_until_stopped(stop_event)
            # An evaluating phone still has work after the run closes.
            is_run_closed = progress.is_run_closed and session.is_finished
            untrained_indexes = state.list_untrained_indexes(is_run_closed)
            if is_run_closed:
                sent_indexes = state.list_sent_indexes()
                with report_storage_errors(state.directory):
                    state.close_run(run, has_ended=True)
        finally:
            try:
                if record_sent_messages and (session.has_joined or sent_indexes is not None):
                    record_sent_messages(sent_indexes or state.list_sent_indexes())
            except Exception as error:
                logger.warning("record_sent_messages failed at the end of the session: %r", error)
        if options.max_bytes and (cause := session.byte_limit_error):
            logger.warning("max_bytes is %d, which allows no progress: %s", options.max_bytes, cause)
        if session.is_finished:
            with contextlib.suppress(OSError):
                delete_reference_files(state.directory, [*run.batches, *list_page_ids(run.run_id)])
        workers.close()
        if any(batch.is_skipped for batch in run.batches.values()):
            history.record_dataset(build_dataset_event(run, 0, 0))
        history.record_event(ExitEvent(is_finished=not run.remaining_step_count))
        return PhoneResult(
            acknowledged_step_count=run.saved_step_count,
            planned_step_count=0
            if progress.is_evaluating
            else run.saved_step_count + run.remaining_step_count,
            is_finished=session.is_finished and not session.has_pending_update,
            uplink_bytes=link.uplink_bytes - initial_uplink_bytes,
            downlink_bytes=link.downlink_bytes - initial_downlink_bytes,
            retry_after_seconds=session.retry_after_seconds,
            is_run_closed=is_run_closed,
            is_evaluating=progress.is_evaluating,
            next_run_url=progress.next_run_url,
            deleted_message_count=state.deleted_message_count,
            is_byte_limit_too_low=session.byte_limit_error is not None,
            untrained_message_indexes=untrained_indexes,
        )
