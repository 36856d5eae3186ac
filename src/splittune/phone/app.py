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
from splittune.phone.client.stopping import CallStoppedError, StopEvent, raise_if_stopped
from splittune.phone.client.transport import Link
from splittune.phone.data.dataset import Message, parse_messages
from splittune.phone.deployment_client import DeploymentClient, find_deployment, select_enrolment
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.opening import has_held_phone, open_state
from splittune.phone.session.trainer import PhoneResult, SessionOptions, run_session
from splittune.phone.session.withdrawal import withdraw_identity
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState, is_same_deployment
from splittune.phone.storage import report_storage_errors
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
    next_call_seconds: float
    """When the app should call again."""

    @property
    def training(self) -> PhoneResult | None:
        """The last of `runs`."""
        return next(reversed(self.runs.values()), None)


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
    options = SessionOptions(
        settings=settings.phone,
        max_bytes=max_bytes,
        stop_event=stop_event,
        observer=observer,
        enrolment_token=None,
        link=Link(),
        hooks=hooks or PhoneHooks(),
        epoch_interval_seconds=settings.phone.epoch_interval_seconds,
    )

    @functools.cache
    def get_client() -> DeploymentClient:
        return DeploymentClient(
            directory=directory,
            enrolment=select_enrolment(shipped_path, directory),
            link=options.link,
            max_bytes=max_bytes,
            stop_event=stop_event,
            timeout_seconds=options.settings.offline_timeout_seconds,
        )

    def train_in_run(state: PhoneState, run: ListedRun, new_messages: list[ListedMessage]) -> PhoneResult:
        client = get_client()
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
            options, max_bytes=client.unspent_bytes, enrolment_token=token, listed_urls=list_shard_urls(run)
        )
        return run_session(state, runtime, new_messages, run_options)

    # The threads of the first requests would leave their arenas to the session.
    share_one_heap()
    results: dict[str, PhoneResult] = {}
    with report_storage_errors(directory), contextlib.suppress(CallStoppedError, ByteLimitError):
        load_runtime = import_app_directory(directory, messages, get_client)
        with open_state(directory / "state", parsed_messages, load_runtime) as state:
            if state.database.is_empty:
                # The phone's ID selects its runs.
                state.database.commit()
            delays = [IDLE_DELAY_SECONDS, *_visit_runs(state, get_client(), train_in_run, results)]
            if options.epoch_interval_seconds and not all(result.is_finished for result in results.values()):
                delays.append(options.epoch_interval_seconds)
            return SessionResult(runs=results, next_call_seconds=min(delays))
    return SessionResult(runs=results, next_call_seconds=RETRY_DELAY_SECONDS)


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
    open_runs = [run for run in state.runs.values() if not run.record.is_text_erased]
    known_urls = [shard.url for run in open_runs for shard in run.progress.shards[:1]]
    held_runs = {run_id: state.has_text(run_id) for run_id in state.runs}
    try:
        listing = client.list_runs(state.identity, known_urls, held_runs)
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
            listing = client.list_runs(state.identity, known_urls)
    # An evaluating phone keeps a closed run until it has scored the last version.
    has_ended = all(
        run.state == "halted" or (run.state == "closed" and run not in assignments) for run in listing.runs
    )
    if has_ended and listing.next_run_url and client.follow_announcement(listing.next_run_url):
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
        if (
            run is None
            or (run.state == "closed" and not run.shards)
            or (run.state == "halted" and select_run(next(iter(run.audience.locales), "")))
        ):
            state.close_run(held, has_ended=run is None or run.state == "closed")
        elif not held.record.is_text_erased:
            assignments[run] = []
        elif run in audiences:
            # The operator has restored a store from before the run's end.
            state.delete_run(held)
    unconfirmed_keys = {key for batch in state.identity.unconfirmed_batches for key in batch.message_keys}
    for message in state.listed_messages or ():
        may_be_new = state.messages.is_available(message) or message.key in unconfirmed_keys
        if may_be_new and (run := select_run(message.locale)):
            assignments.setdefault(run, []).append(message)
    return assignments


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
