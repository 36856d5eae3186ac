"""The deployment as a whole: its runs, their files, its store, and its recovery from a loss."""

import time
from collections.abc import Mapping, Sequence

import numpy as np

from splittune.errors import ConfigurationError, LedgerRollbackError, RunNotFoundError
from splittune.ledger import events
from splittune.ledger.operations import lifecycle
from splittune.ledger.operations.definition import command, ordered_command, peek, query
from splittune.ledger.records import DeploymentView, ListedRun, RoundRecord, Stream
from splittune.ledger.sketch import SKETCH_SIZE
from splittune.ledger.state import LedgerState


@ordered_command
def save_run(
    state: LedgerState,
    run_id: bytes,
    header: events.RunHeader,
    versions: Mapping[Stream, events.StoredVersion],
) -> None:
    """Create an open run with these versions 0. Repeating the call with the same manifest changes nothing."""
    if existing := state.runs.get(run_id):
        if existing.run.header.manifest != header.manifest:
            raise ConfigurationError(f"run {run_id.hex()} already exists with other settings")
        return
    require_unhalted(state)
    if any(list_missing_file_parts(state, parts) for parts in header.file_parts.values()):
        raise ConfigurationError("a file of the new run was deleted with another run; repeat the command")
    state.add_blobs(*(version.blob_name for version in versions.values()))
    state.record_event(events.RunCreated(header, state.get_log_index()), run_id)
    for stream, version in versions.items():
        record = RoundRecord(
            stream=stream,
            digest=version.digest,
            content_digest=version.content_digest,
            committed_at=time.time(),
            sketch=np.zeros(SKETCH_SIZE, np.float32),
        )
        state.record_event(events.RoundCommitted(record), run_id)
        state.record_event(events.VersionsChanged(stream, version), run_id)


@query
def list_runs(state: LedgerState) -> list[ListedRun]:
    return [
        ListedRun(run_id=run_id, audience=run.run.header.audience, status=lifecycle.read_status(run))
        for run_id, run in state.runs.items()
    ]


@query
def read_deployment_view(state: LedgerState) -> DeploymentView:
    deployment = state.deployment
    return DeploymentView(
        generation=deployment.status.generation,
        halt_reason=deployment.status.halt_reason,
        revocation_count=deployment.revocation_count,
        next_run_url=deployment.status.next_run_url,
        rotations=deployment.summary.rotations,
        runs={run_id: lifecycle.read_view(run) for run_id, run in state.live_runs.items()},
    )


@peek
def peek_log_index(state: LedgerState) -> int:
    return state.get_log_index()


@peek
def list_missing_file_parts(state: LedgerState, digests: Sequence[bytes]) -> list[bytes]:
    names = state.deployment.summary.file_parts
    return [digest for digest in digests if digest not in names or names[digest] in state.lost_names]


@query
def locate_file_parts(state: LedgerState, digests: Sequence[bytes]) -> list[str]:
    if not state.deployment.summary.file_parts.keys() >= set(digests):
        raise RunNotFoundError(
            "the store lacks a file: its run was deleted, or `admin recover` must store it"
        )
    return [state.deployment.summary.file_parts[digest] for digest in digests]


@command
def save_file_part(state: LedgerState, digest: bytes, blob_name: str) -> None:
    if list_missing_file_parts(state, [digest]):
        state.add_blobs(blob_name)
        state.record_event(events.FilePartSaved(digest, blob_name))


@ordered_command
def halt_deployment(state: LedgerState, reason: str) -> None:
    """Halt every run that is not archived, and refuse new ones. It keeps the first reason."""
    state.change_status(halt_reason=state.deployment.status.halt_reason or reason)
    for run in state.live_runs.values():
        lifecycle.halt_run(run, reason)


@command
def halt_generation(state: LedgerState, generation: int, reason: str) -> None:
    """The log lacks an entry of `generation`. After a recovery, that halts only the runs that preceded it."""
    if generation >= state.deployment.status.generation:
        halt_deployment(state, reason)
    for run in state.live_runs.values():
        if run.run.generation <= generation:
            lifecycle.halt_run(run, reason)


@ordered_command
def recover_deployment(state: LedgerState) -> None:
    """Accept the log as it is, and give up its lost objects. A run that lacks any of its own is halted."""
    if lost_names := set(state.lost_names):
        for digest, name in list(state.deployment.summary.file_parts.items()):
            if name in lost_names:
                state.record_event(events.FilePartSaved(digest, None))
        for run in state.live_runs.values():
            if not run.has_ended and (names := run.list_lost_essential_blobs()):
                lifecycle.halt_run(run, f"the store has lost {min(names)}")
        state.changes.removed_blobs += sorted(lost_names)
    # The lost part of the log may have had recoveries too. With a wrong clock, it only halts again.
    generation = max(state.deployment.status.generation + 1, time.time_ns() // 10**6)
    state.change_status(generation=generation, halt_reason="")


def require_unhalted(state: LedgerState) -> None:
    if reason := state.deployment.status.halt_reason:
        raise LedgerRollbackError(f"the deployment is halted ({reason}); use `splittune admin RUN recover`")


@ordered_command
def announce_next_run(state: LedgerState, url: str) -> None:
    state.change_status(next_run_url=url)


@ordered_command
def set_moved_to(state: LedgerState, description: str) -> None:
    """Close the log in this store, or open it again if `description` is empty."""
    if description and (moved_to := state.deployment.status.moved_to) not in ("", description):
        raise ConfigurationError(f"another `admin set-store` has moved the run to {moved_to}")
    state.change_status(moved_to=description)


@query
def read_moved_to(state: LedgerState) -> str:
    return state.deployment.status.moved_to


@ordered_command
def write_metadata(state: LedgerState, key: str, value: bytes | None) -> None:
    """Store a small value for the servers, or delete it if `value` is None."""
    if state.deployment.metadata.get(key) != value:
        state.record_event(events.MetadataWritten(key, value))


@query
def read_metadata(state: LedgerState) -> dict[str, bytes]:
    return dict(state.deployment.metadata)
