"""The run as a whole: its constants, its state and its totals."""

import time

from splittune.errors import ConfigurationError
from splittune.ledger import events
from splittune.ledger.operations.definition import command, ordered_command, peek, query
from splittune.ledger.phone_state import ACTIVE_WINDOW_SECONDS
from splittune.ledger.records import RunActivity, RunState, RunStatus, RunView, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.stream_state import DAY_SECONDS
from splittune.ledger.submissions import RunConstants

_SOURCE_STATES = {
    RunState.OPEN: (RunState.OPEN, RunState.PAUSED),
    RunState.PAUSED: (RunState.OPEN, RunState.PAUSED),
    RunState.DRAINING: (RunState.OPEN, RunState.PAUSED, RunState.DRAINING),
}


@peek
def read_run_constants(state: RunLedger) -> RunConstants:
    return RunConstants(state.run.run_id, state.run.header.value_counts, state.run.header.clip_norm)


@query
def read_manifest(state: RunLedger) -> bytes:
    return state.run.header.manifest


@query
def read_header(state: RunLedger) -> events.RunHeader:
    return state.run.header


@peek
def read_first_log_index(state: RunLedger) -> int:
    return state.run.first_log_index


@query
def read_view(state: RunLedger) -> RunView:
    """A run counts as halted for as long as the store lacks an object that it needs."""
    is_blocked = not state.has_ended and bool(state.list_blocking_objects())
    return RunView(
        run_state=RunState.HALTED if is_blocked else state.run.lifecycle.state,
        progress=state.progress,
        version_numbers=state.version_numbers,
        unclaimed_token_counts={key: stream.unclaimed_counts[2] for key, stream in state.run.streams.items()},
        manifest_digest=state.run.manifest_digest,
        audience=state.run.header.audience,
        is_blocked=is_blocked,
    )


@query
def read_status(state: RunLedger) -> RunStatus:
    run = state.run
    return RunStatus(
        **vars(run.streams[Stream.SHARD].build_status()),
        state=run.lifecycle.state,
        halt_reason=run.lifecycle.halt_reason,
        phone_count=run.phones.enrolled_count,
        progress=state.progress,
        phone_stream=run.streams[Stream.PHONE].build_status(),
        recent_loss=run.streams[Stream.SHARD].compute_recent_loss(),
        has_reached_round_limit=run.lifecycle.has_reached_round_limit,
        is_archived=run.lifecycle.is_archived,
        lost_object_count=len(state.list_blocking_objects()),
    )


@query
def read_activity(state: RunLedger) -> RunActivity:
    now, stream = time.time(), state.run.streams[Stream.SHARD]
    return RunActivity(
        phone_count=state.run.phones.training_count,
        evaluating_phone_count=state.run.phones.evaluating_count,
        withdrawn_phone_count=state.ledger.deployment.summary.withdrawn_count,
        revoked_phone_count=state.ledger.deployment.summary.revoked_count,
        active_phone_count=0 if state.run.lifecycle.is_archived else state.phones.count_active_phones(now),
        tokens_per_second=stream.compute_token_rate(now, ACTIVE_WINDOW_SECONDS),
        daily_tokens_per_second=stream.compute_token_rate(now, DAY_SECONDS),
    )


@ordered_command
def set_run_state(state: RunLedger, run_state: RunState) -> None:
    """Pause, resume or drain the run. Draining is irreversible, and does nothing to a sealed run."""
    current = state.run.lifecycle.state
    if current in _SOURCE_STATES.get(run_state, ()):
        state.change_lifecycle(state=run_state)
    elif (current, run_state) != (RunState.SEALED, RunState.DRAINING):
        raise ConfigurationError(f"the run is {current} and cannot be set to {run_state}")


@ordered_command
def finish_run(state: RunLedger) -> None:
    """Start the cool-down, after which an aggregator drains the run.

    A run drains at once if it is not open, or has no planned tokens left and all its phone updates.
    """
    progress = state.progress
    expects_updates = progress.reported_token_count > state.run.streams[Stream.PHONE].token_count
    if state.run.lifecycle.state is not RunState.OPEN or not expects_updates:
        set_run_state(state, RunState.DRAINING)
    elif progress.cool_down_start_token_count is None:
        state.change_lifecycle(cool_down_start_token_count=progress.acknowledged_token_count)


@command
def seal_run(state: RunLedger) -> RunState:
    """Seal the run if it is draining and nothing is unclaimed. Return the resulting state."""
    has_groups = any(stream.groups for stream in state.run.streams.values())
    if state.run.lifecycle.state is RunState.DRAINING and not has_groups:
        state.change_lifecycle(state=RunState.SEALED)
    return state.run.lifecycle.state


@command
def halt_run(state: RunLedger, reason: str) -> None:
    """Halt the run, keeping the first reason."""
    if state.run.lifecycle.state is not RunState.HALTED:
        state.change_lifecycle(state=RunState.HALTED, halt_reason=reason)


@ordered_command
def archive_run(state: RunLedger) -> None:
    """Make a run that has ended read-only. Shards drop it, and the leader moves its tables to the store."""
    _require_end(state)
    state.change_lifecycle(is_archived=True)


@ordered_command
def delete_run(state: RunLedger) -> None:
    """Remove a run that has ended, with its adapters and the files that no other run uses."""
    _require_end(state)
    state.record_event(events.RunDeleted())


def _require_end(state: RunLedger) -> None:
    if not state.has_ended:
        raise ConfigurationError(
            f"the run is {state.run.lifecycle.state}; use `admin finish`, and wait until it is sealed"
        )
