"""The run as a whole: its constants, its state and its totals."""

import time

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.ledger.operations.definition import command, peek, query
from splittune.ledger.phone_state import ACTIVE_WINDOW_SECONDS
from splittune.ledger.records import LedgerView, RunActivity, RunState, RunStatus, Stream
from splittune.ledger.state import LedgerState
from splittune.ledger.stream_state import DAY_SECONDS
from splittune.ledger.submissions import RunConstants

_SOURCE_STATES = {
    RunState.OPEN: (RunState.OPEN, RunState.PAUSED),
    RunState.PAUSED: (RunState.OPEN, RunState.PAUSED),
    RunState.DRAINING: (RunState.OPEN, RunState.PAUSED, RunState.DRAINING),
}


@peek
def read_run_constants(state: LedgerState) -> RunConstants:
    return RunConstants(state.run.run_id, state.run.header.value_counts, state.run.header.clip_norm)


@query
def read_manifest(state: LedgerState) -> bytes:
    return state.run.header.manifest


@peek
def read_joint_version_count(state: LedgerState) -> int:
    """Return the number of versions from format 1, whose digests cover both streams."""
    return state.run.header.joint_version_count


@query
def read_view(state: LedgerState) -> LedgerView:
    return LedgerView(
        run_state=state.run.lifecycle.state,
        progress=state.progress,
        version_numbers=state.version_numbers,
        unclaimed_token_counts={key: stream.unclaimed_counts[2] for key, stream in state.run.streams.items()},
        revocation_count=state.deployment.revocation_count,
        next_run_url=state.deployment.summary.next_run_url,
        rotations=state.deployment.summary.rotations,
    )


@query
def read_status(state: LedgerState) -> RunStatus:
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
    )


@query
def read_activity(state: LedgerState) -> RunActivity:
    now, stream = time.time(), state.run.streams[Stream.SHARD]
    return RunActivity(
        phone_count=state.run.phones.training_count,
        evaluating_phone_count=state.run.phones.evaluating_count,
        withdrawn_phone_count=state.deployment.summary.withdrawn_count,
        revoked_phone_count=state.deployment.summary.revoked_count,
        active_phone_count=state.phones.count_active_phones(now),
        tokens_per_second=stream.compute_token_rate(now, ACTIVE_WINDOW_SECONDS),
        daily_tokens_per_second=stream.compute_token_rate(now, DAY_SECONDS),
    )


@command
def set_run_state(state: LedgerState, run_state: RunState) -> None:
    """Pause, resume or drain the run. Draining is irreversible, and does nothing to a sealed run."""
    current = state.run.lifecycle.state
    if current in _SOURCE_STATES.get(run_state, ()):
        state.change_lifecycle(state=run_state)
    elif (current, run_state) != (RunState.SEALED, RunState.DRAINING):
        raise ConfigurationError(f"the run is {current} and cannot be set to {run_state}")


@command
def finish_run(state: LedgerState) -> None:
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
def seal_run(state: LedgerState) -> RunState:
    """Seal the run if it is draining and nothing is unclaimed. Return the resulting state."""
    has_groups = any(stream.groups for stream in state.run.streams.values())
    if state.run.lifecycle.state is RunState.DRAINING and not has_groups:
        state.change_lifecycle(state=RunState.SEALED)
    return state.run.lifecycle.state


@command
def halt_run(state: LedgerState, reason: str) -> None:
    """Halt the run, keeping the first reason."""
    if state.run.lifecycle.state is not RunState.HALTED:
        state.change_lifecycle(state=RunState.HALTED, halt_reason=reason)


@command
def set_moved_to(state: LedgerState, description: str) -> None:
    """Close the run in this store, or open it again if `description` is empty."""
    state.change_lifecycle(moved_to=description)


@query
def read_moved_to(state: LedgerState) -> str:
    return state.run.lifecycle.moved_to


def require_unmoved(state: LedgerState, function: object) -> None:
    """Raise unless `function` may be called in this store."""
    if state.run.lifecycle.moved_to and function not in (set_moved_to, read_moved_to):
        raise StoreUnavailableError(
            f"the run has moved to {state.run.lifecycle.moved_to}; use the server/ directory that "
            "`admin set-store` wrote"
        )
