"""Creates a deployment's log from the contents of an older store's run."""

import asyncio
import dataclasses
import functools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from splittune.commitlog import LogFollower, LogPosition, StoreSet, find_last_record, read_back_log, read_blob
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, NotLeaderError
from splittune.ledger import events
from splittune.ledger.blob_formats import encode_optimizer_vectors, encode_version
from splittune.ledger.creation import begin_log
from splittune.ledger.encoding import decode_value
from splittune.ledger.events import AnyEvent, Lifecycle, RunHeader
from splittune.ledger.opening import open_stores
from splittune.ledger.operations.rounds import locate_rounds
from splittune.ledger.paging import archive_excess
from splittune.ledger.records import (
    AdapterVersion,
    Candidate,
    GroupRecord,
    Revocation,
    RoundRecord,
    Stream,
)
from splittune.ledger.rotations import Rotation
from splittune.ledger.run_state import RunLedger
from splittune.ledger.state import LedgerState
from splittune.ledger.vectors import encode_vector
from splittune.ledger.writer import StateWriter
from splittune.training.optimizer_state import OptimizerState

RECORD_ROW_COUNT = 16_384
UNFINISHED_KEY = "unfinished_import"
"""The deployment has this metadata while a run is replaced."""


@dataclass(frozen=True, kw_only=True)
class RunContents:
    """Each iterable is consumed once, lazily, in the thread that calls `import_run`."""

    header: RunHeader
    rounds: Iterable[RoundRecord]
    """Each stream's in order, from round 0."""
    versions: Iterable[tuple[AdapterVersion, int]]
    """The retained ones, each with its phone version's number."""
    lifecycle: Lifecycle = field(default_factory=Lifecycle)
    rotations: Iterable[Rotation] = ()
    next_run_url: str = ""
    revocations: Iterable[Revocation] = ()
    optimizer_states: Mapping[Stream, OptimizerState] = field(default_factory=dict)
    """Each with the average up to the latest version."""
    groups: Iterable[tuple[GroupRecord, bytes]] = ()
    """The unclaimed ones, each with its encoded sum."""
    candidates: Iterable[tuple[Candidate, np.ndarray]] = ()
    phone_events: Iterable[AnyEvent] = ()


def import_run(
    settings: StoreSettings,
    run_id: bytes,
    contents: RunContents,
    replaced_position: LogPosition | None = None,
) -> None:
    """Create the log, or raise LogExistsError. An interrupted call leaves no run, and can be repeated.

    With `replaced_position`, replace the run in the existing log, whose last record must be there. An
    interrupted call then leaves a part of `contents`. The log only grows, so its watermarks stay valid.
    """

    async def import_and_close() -> None:
        stores = open_stores(settings, run_id, create=True, is_command=True)
        try:
            if replaced_position:
                await _replace_run(stores, run_id, contents, replaced_position)
            else:
                await write_log(stores, run_id, contents)
            if lost_names := await read_back_log(stores):
                raise stores.create_loss_error(min(lost_names))
        finally:
            await stores.close()

    asyncio.run(import_and_close())


async def write_log(stores: StoreSet, run_id: bytes, contents: RunContents) -> None:
    async with begin_log(stores) as writer:
        writer.apply(LedgerState.record_event, events.RunCreated(contents.header, 0), run_id)
        await _record_contents(writer, run_id, contents)


async def _replace_run(stores: StoreSet, run_id: bytes, contents: RunContents, position: LogPosition) -> None:
    async def require_unchanged_log() -> None:
        if await find_last_record(stores) != position:
            raise NotLeaderError("another process has changed the log since its comparison")

    def recreate_run(state: LedgerState) -> None:
        state.record_event(events.MetadataWritten(UNFINISHED_KEY, b""))
        state.record_event(events.RunDeleted(), run_id)
        state.record_event(events.RunCreated(contents.header, state.get_log_index()), run_id)

    # This first check keeps the claim from fencing an import that is in progress.
    await require_unchanged_log()
    state = LedgerState()
    writer = StateWriter(state, await LogFollower(stores, state).claim("", None))
    try:
        await require_unchanged_log()
        writer.apply(recreate_run)
        # These outlive the run, and the log has the first ones.
        contents = dataclasses.replace(
            contents,
            rotations=list(contents.rotations)[len(state.deployment.summary.rotations) :],
            revocations=list(contents.revocations)[state.deployment.revocation_count :],
        )
        await _record_contents(writer, run_id, contents)
        writer.apply(LedgerState.record_event, events.MetadataWritten(UNFINISHED_KEY, None))
        await writer.leader.write_snapshot(state.cut_snapshot())
    finally:
        await writer.leader.close()


async def _record_contents(writer: StateWriter, run_id: bytes, contents: RunContents) -> None:
    await _record_events(writer, run_id, _iterate_run_events(contents))
    await _record_vectors(writer, run_id, contents)
    await _record_events(writer, run_id, contents.phone_events)


def _apply_events(state: RunLedger, batch: Iterable[AnyEvent], blob_names: Iterable[str] = ()) -> None:
    state.add_blobs(*blob_names)
    for event in batch:
        state.record_event(event)


async def _record_events(writer: StateWriter, run_id: bytes, all_events: Iterable[AnyEvent]) -> None:
    for batch in _split_batches(all_events):
        writer.apply(_apply_events, batch, run_id=run_id)
        await archive_excess(writer)
        await writer.leader.commit()


def _split_batches(all_events: Iterable[AnyEvent]) -> Iterator[list[AnyEvent]]:
    batch, row_count = [], 0
    for event in all_events:
        batch.append(event)
        row_count += len(event.rows) if isinstance(event, events.UpdatesSaved) else 1
        if row_count >= RECORD_ROW_COUNT:
            yield batch
            batch, row_count = [], 0
    yield batch


def _iterate_run_events(contents: RunContents) -> Iterator[AnyEvent]:
    yield events.LifecycleChanged(contents.lifecycle)
    yield events.StatusChanged(events.DeploymentStatus(next_run_url=contents.next_run_url))
    yield from map(events.RotationAdded, contents.rotations)
    for revocation in contents.revocations:
        yield events.RevocationAdded(revocation.phone_id, revocation.is_revoked)
    round_counts = Counter[Stream]()
    for record in contents.rounds:
        if record.number != round_counts[record.stream]:
            raise LedgerRollbackError(f"the store lacks {record.stream} round {round_counts[record.stream]}")
        round_counts[record.stream] += 1
        yield events.RoundCommitted(record)


async def _record_vectors(writer: StateWriter, run_id: bytes, contents: RunContents) -> None:
    record_events = functools.partial(writer.apply, _apply_events, run_id=run_id)
    for version, phone_version_number in contents.versions:
        name = await writer.write_blob(encode_version(version))
        record = await _find_round(writer, run_id, version.stream, version.number)
        stored = events.StoredVersion(
            version.number, version.digest, record.content_digest, phone_version_number, name
        )
        record_events([events.VersionsChanged(version.stream, stored)], [name])
    for stream, state in contents.optimizer_states.items():
        names = [
            await writer.write_blob(blob)
            for blob in (encode_vector(state.average), encode_optimizer_vectors(state))
        ]
        optimizer = events.StoredOptimizer(state.scalars, names[0], (), names[1])
        record_events([events.OptimizerChanged(stream, optimizer)], names)
    for group, encoded_sum in contents.groups:
        name = await writer.write_blob(encoded_sum)
        record_events([events.GroupSaved(group, name)], [name])
    for candidate, weights in contents.candidates:
        name = await writer.write_blob(encode_vector(weights))
        record_events([events.CandidateAdded(candidate, name)], [name])


async def _find_round(writer: StateWriter, run_id: bytes, stream: Stream, number: int) -> RoundRecord:
    pages, records = locate_rounds(writer.state.runs[run_id], stream, number)
    if pages:
        records = decode_value(await read_blob(writer.stores, pages[0].blob_name), list[RoundRecord])
    if not records:
        raise LedgerRollbackError(f"the store has {stream} version {number}, but lacks its round")
    return records[number - records[0].number]
