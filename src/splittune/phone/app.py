"""The two calls of an app that leaves its package, its runs and its trained messages to the library."""

import contextlib
import dataclasses
import functools
import gc
import logging
import random
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from splittune.codec.decoded_file import DECODED_DIRECTORY_NAME, truncate_decoded_source
from splittune.config.audience import select_audience
from splittune.config.loading import Settings
from splittune.errors import (
    ByteLimitError,
    ConcurrentCallError,
    ConfigurationError,
    DataError,
    PhoneStorageError,
    RefusalError,
    SplittuneError,
)
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.shard_order import list_shard_urls
from splittune.phone.client.stopping import CallStoppedError, StopEvent, raise_if_stopped, require_limit
from splittune.phone.client.transport import Link
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.deployment_client import DeploymentClient, find_deployment
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.opening import has_held_phone, open_state
from splittune.phone.session.trainer import PhoneResult, SessionOptions, run_session
from splittune.phone.session.withdrawal import withdraw_identity
from splittune.phone.state.checkpoint import record_lost_ids
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState, is_same_deployment
from splittune.phone.storage import report_storage_errors
from splittune.phone.stored_enrolment import select_enrolment
from splittune.processes import share_one_heap
from splittune.protocol.phone_ids import derive_phone_id
from splittune.protocol.refusals import REFUSAL_RULES
from splittune.protocol.runs import ListedRun
from splittune.upgrade.phone_app import import_app_directory

RETRY_DELAY_SECONDS = 900.0
IDLE_DELAY_SECONDS = 86_400.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class SessionResult:
    runs: dict[str, PhoneResult]
    """Of this call's sessions in their order, by run ID."""
    training: PhoneResult | None
    """The last of `runs`, or without a session the stored progress. None until the package is loaded."""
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
    hooks: PhoneHooks | None = None,
) -> SessionResult:
    """Erase deleted messages, give new ones to the deployment's runs, download their package, and train.

    `messages` are all that the app has, and `enrolment_path` may be of any run of the deployment.
    """
    messages = list(messages) if isinstance(messages, Iterator) else messages
    parsed_messages = parse_messages(messages)
    if any(message.encoded_id is None for message in parsed_messages):
        raise DataError("a message is a plain string; pass Message(id, text), so that no run repeats it")
    if not isinstance(settings := Settings() if settings is None else settings, Settings):
        raise ConfigurationError(f"settings has type {type(settings).__name__}; pass build_settings(...)")
    require_methods("stop_event", stop_event, "is_set", "wait")
    require_methods("fetch_enrolment_token", fetch_enrolment_token, "__call__")
    shipped_path, directory = parse_path("enrolment_path", enrolment_path), _parse_app_directory(directory)
    require_limit("max_bytes", max_bytes)
    options = SessionOptions(
        settings=settings.phone,
        max_bytes=max_bytes,
        stop_event=stop_event,
        observer=observer,
        enrolment_token=None,
        link=Link(max_bytes),
        hooks=hooks or PhoneHooks(),
        epoch_interval_seconds=settings.phone.epoch_interval_seconds,
    )

    has_started_loading = False

    @functools.cache
    def get_client() -> DeploymentClient:
        return DeploymentClient(
            directory=directory,
            enrolment=select_enrolment(shipped_path, directory),
            link=options.link,
            stop_event=stop_event,
            timeout_seconds=options.settings.offline_timeout_seconds,
        )

    def train_in_run(state: PhoneState, run: ListedRun, new_messages: list[ListedMessage]) -> PhoneResult:
        nonlocal has_started_loading
        client, has_started_loading = get_client(), True
        raise_if_stopped(stop_event)
        bundle = client.download_package(run)
        # An ended session's reference cycles, such as its exceptions' tracebacks, still hold its runtime.
        gc.collect()
        runtime = PhoneRuntime(bundle, settings.compute, stop_event=stop_event)
        for entry in bundle.files.entries.values():
            truncate_decoded_source(
                bundle.files.directory / entry.digest, bundle.directory / DECODED_DIRECTORY_NAME
            )
        token = _fetch_optional_token(fetch_enrolment_token)
        run_options = dataclasses.replace(
            options,
            max_bytes=client.link.unspent_bytes,
            enrolment_token=token,
            listed_urls=list_shard_urls(run),
        )
        result = run_session(state, runtime, new_messages, run_options)
        announced_url = client.listing.next_run_url if client.listing else None
        return dataclasses.replace(result, next_run_url=result.next_run_url or announced_url)

    # The threads of the first requests would leave their arenas to the session.
    share_one_heap()
    results: dict[str, PhoneResult] = {}
    training, delays = None, [RETRY_DELAY_SECONDS]
    with (
        report_storage_errors(directory),
        options.link.share_connection(),
        contextlib.suppress(CallStoppedError, ByteLimitError),
    ):
        load_runtime = import_app_directory(directory, messages, get_client)
        with open_state(directory / "state", parsed_messages, load_runtime) as state:
            if state.database.is_empty:
                # The phone's ID selects its runs.
                state.database.commit()
            client, is_complete = get_client(), False
            with contextlib.suppress(CallStoppedError, ByteLimitError):
                delays = [IDLE_DELAY_SECONDS, *_visit_runs(state, client, train_in_run, results)]
                is_complete = True
            if options.epoch_interval_seconds and not all(result.is_finished for result in results.values()):
                delays.append(options.epoch_interval_seconds)
            if not (results or has_started_loading) and (is_complete or state.run):
                training = _summarize_state(state, client, has_work=min(delays) < IDLE_DELAY_SECONDS)
    training = next(reversed(results.values()), training)
    return SessionResult(runs=results, training=training, next_call_seconds=min(delays))


def withdraw_user(enrolment_path: str | Path, directory: str | Path) -> bool:
    """`withdraw_phone` for a directory of `run_phone_session`. It returns True if no phone was enrolled."""
    shipped_path, directory = parse_path("enrolment_path", enrolment_path), _parse_app_directory(directory)
    with report_storage_errors(directory):
        return not has_held_phone(directory / "state") or withdraw_identity(
            functools.partial(find_deployment, shipped_path, directory),
            directory / "state",
            Link(),
        )


def _visit_runs(
    state: PhoneState,
    client: DeploymentClient,
    train_in_run: Callable[[PhoneState, ListedRun, list[ListedMessage]], PhoneResult],
    results: dict[str, PhoneResult],
) -> Iterator[float]:
    """Add one session of each of the phone's runs to `results`, and yield the delays that they ask for.

    A run's error leaves the others alone. It is raised if no open run had a session.
    """
    if not (state.runs or any(message.text for message in state.listed_messages or ())):
        return
    try:
        listing = client.list_runs(state)
    except RefusalError as refusal:
        if not REFUSAL_RULES[refusal.code].is_temporary:
            raise
        yield refusal.retry_after_seconds or RETRY_DELAY_SECONDS
        return
    errors: list[SplittuneError] = []
    visited_ids: set[bytes] = set()
    # Another deployment's list would end the phone's runs, although its announcement may lead back to them.
    if (
        not is_same_deployment(state.identity.deployment_id, client.enrolment.create_bundle(client.directory))
        and all(run.state in ("halted", "closed") for run in listing.runs)
        and listing.next_run_url
        and client.follow_announcement(listing.next_run_url)
    ):
        yield from _visit_runs(state, client, train_in_run, results)
        return
    while True:
        assignments = _assign_messages(state, listing.runs)
        unvisited = [run for run in assignments if run.run_id not in visited_ids]
        if not unvisited:
            break
        # A closed run returns its unsent messages. Among the others, none may always get `max_bytes` first.
        run = min(unvisited, key=lambda item: (item.state != "closed", random.random()))
        visited_ids.add(run.run_id)
        try:
            if run.state != "halted" and not run.shards:
                yield RETRY_DELAY_SECONDS
                continue
            if run.run_id not in state.runs:
                client.describe_run(run)
                client.delete_unused_files(
                    [item for item in listing.runs if item is run or state.has_text(item.run_id)]
                )
            result = results[run.run_id.hex()] = train_in_run(state, run, assignments[run])
        except (PhoneStorageError, ConcurrentCallError, ByteLimitError):
            raise
        except SplittuneError as error:
            errors.append(error)
            if run.state == "closed" and not error.is_retryable:
                state.close_run(state.runs[run.run_id])
            yield RETRY_DELAY_SECONDS if error.is_retryable else IDLE_DELAY_SECONDS
            continue
        if result.retry_after_seconds is not None:
            yield result.retry_after_seconds
        if result.is_run_closed and run.state != "closed":
            listing = client.list_runs(state, may_be_stale=False)
    # An evaluating phone keeps a closed run until it has scored the last version.
    has_ended = all(
        run.state == "halted" or (run.state == "closed" and run not in assignments) for run in listing.runs
    )
    if has_ended and listing.next_run_url:
        if state.identity.deployment_id and not any(run.state == "halted" for run in listing.runs):
            # The next deployment cannot tell a restored phone what it has sent to this one.
            record_lost_ids(state, client.fetch_checkpoint(state))
        if client.follow_announcement(listing.next_run_url):
            yield from _visit_runs(state, client, train_in_run, results)
            return
    if errors and all(result.is_run_closed for result in results.values()):
        raise errors[-1]
    for cause in errors:
        logger.warning("no training in one of the phone's runs: %s", cause)


def _assign_messages(
    state: PhoneState, listed_runs: Sequence[ListedRun]
) -> dict[ListedRun, list[ListedMessage]]:
    """Close the runs that have ended, and return the phone's other runs, each with its new messages."""
    audiences = {run: run.audience for run in listed_runs if run.state in ("open", "paused")}
    phone_id = derive_phone_id(state.identity.enrolment_key)
    select_run = functools.cache(functools.partial(select_audience, audiences, phone_id))
    runs_by_id = {run.run_id: run for run in listed_runs}
    assignments: dict[ListedRun, list[ListedMessage]] = {}
    for held in list(state.runs.values()):
        run = runs_by_id.get(held.run_id)
        # An evaluating phone waits for a shard to score the last version, until the run is archived.
        if (
            run is None
            or (run.state == "closed" and not run.shards and not held.progress.is_evaluating)
            or (run.state == "halted" and select_run(next(iter(run.audience.locales), "")))
        ):
            state.close_run(held, has_ended=run is None or run.state == "closed")
        elif not held.record.is_text_erased:
            assignments[run] = []
            if not held.progress.is_evaluating and run in audiences:
                listed = state.listed_messages or ()
                state.release_unsent_ids(
                    held, {item.key for item in listed if select_run(item.locale) not in (run, None)}
                )
        elif run in audiences:
            # The operator has restored a store from before the run's end.
            state.delete_run(held)
    unconfirmed_keys = {key for batch in state.identity.unconfirmed_batches for key in batch.message_keys}
    for message in state.listed_messages or ():
        may_be_new = state.messages.is_available(message) or message.key in unconfirmed_keys
        if may_be_new and (run := select_run(message.locale)):
            assignments.setdefault(run, []).append(message)
    return assignments


def _summarize_state(state: PhoneState, client: DeploymentClient, *, has_work: bool) -> PhoneResult:
    """For a call without a session. `has_work` says that a run may still take steps or messages."""
    run, listing = state.run, client.listing
    is_run_closed = bool(run and run.record.is_text_erased) or bool(
        listing and all(item.state == "closed" for item in listing.runs)
    )
    is_evaluating = bool(run and run.progress.is_evaluating)
    saved_count = run.saved_step_count if run else 0
    untrained_indexes = state.list_untrained_indexes(is_run_closed)
    is_idle = not (
        untrained_indexes or is_evaluating or (run and (run.remaining_step_count or run.read_sums()))
    )
    return PhoneResult(
        acknowledged_step_count=saved_count,
        planned_step_count=saved_count + run.remaining_step_count if run and not is_evaluating else 0,
        is_finished=is_run_closed or is_idle or not has_work,
        uplink_bytes=client.link.uplink_bytes,
        downlink_bytes=client.link.downlink_bytes,
        is_run_closed=is_run_closed,
        next_run_url=listing.next_run_url if listing else None,
        deleted_message_count=state.deleted_message_count,
        is_evaluating=is_evaluating,
        untrained_message_indexes=untrained_indexes,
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


def _fetch_optional_token(fetch_token: Callable[[], str | None] | None) -> str | None:
    try:
        return fetch_token() if fetch_token else None
    except Exception as error:
        # An enrolled phone needs no token.
        logger.warning("fetch_enrolment_token failed: %r", error)
        return None
