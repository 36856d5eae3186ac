"""Creates a run's log from its contents: those of a new run, or of an older store."""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from splittune.commitlog import StoreSet, create_log, read_blob
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError
from splittune.ledger import events
from splittune.ledger.blob_formats import encode_optimizer_vectors, encode_version
from splittune.ledger.encoding import decode_value
from splittune.ledger.events import AnyEvent, Lifecycle, Member, Participant, RunHeader
from splittune.ledger.opening import open_stores
from splittune.ledger.operations.rounds import locate_rounds
from splittune.ledger.paging import archive_excess
from splittune.ledger.records import (
    AdapterVersion,
    Candidate,
    EvaluationReport,
    GroupRecord,
    PhoneRecord,
    Revocation,
    RevokedPhone,
    RoundRecord,
    ShardUpdateRecord,
    Stream,
    UpdateRecord,
)
from splittune.ledger.rotations import Rotation
from splittune.ledger.state import LedgerState
from splittune.ledger.vectors import encode_vector
from splittune.ledger.writer import StateWriter
from splittune.training.optimizer_state import OptimizerState

RECORD_EVENT_COUNT = 4096


@dataclass(frozen=True, kw_only=True)
class ImportedPhone:
    record: PhoneRecord
    """Its acknowledged counts follow from `steps`."""
    token_id: bytes | None = None
    is_withdrawn: bool = False
    finished_step_index: int | None = None
    traffic: tuple[int, int] | None = None
    """Uplink and downlink bytes."""
    steps: Sequence[ShardUpdateRecord] = ()
    phone_updates: Sequence[UpdateRecord] = ()
    reports: Sequence[EvaluationReport] = ()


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
    former_phones: Iterable[RevokedPhone] = ()
    optimizer_states: Mapping[Stream, OptimizerState] = field(default_factory=dict)
    """Each with the average up to the latest version."""
    groups: Iterable[tuple[GroupRecord, bytes]] = ()
    """The unclaimed ones, each with its encoded sum."""
    candidates: Iterable[tuple[Candidate, np.ndarray]] = ()
    phones: Iterable[ImportedPhone] = ()


def import_run(settings: StoreSettings, run_id: bytes, contents: RunContents) -> None:
    """Create the log, or raise LogExistsError. An interrupted call leaves no run, and can be repeated."""

    async def import_and_close() -> None:
        stores = open_stores(settings, run_id, create=True)
        try:
            await write_log(stores, run_id, contents)
        finally:
            await stores.close()

    asyncio.run(import_and_close())


async def write_log(stores: StoreSet, run_id: bytes, contents: RunContents) -> None:
    async with create_log(stores) as leader:
        writer = StateWriter(LedgerState(), leader)
        await _record_events(writer, _iterate_run_events(run_id, contents))
        await _record_vectors(writer, contents)
        await _record_events(writer, _iterate_phone_events(contents.phones))
        await leader.publish()
        if leader.is_snapshot_due:
            await leader.write_snapshot(writer.state.cut_snapshot())


def _apply_events(state: LedgerState, batch: Iterable[AnyEvent], blob_names: Iterable[str] = ()) -> None:
    state.add_blobs(*blob_names)
    for event in batch:
        state.record_event(event)


async def _record_events(writer: StateWriter, remaining: Iterator[AnyEvent]) -> None:
    while batch := list(itertools.islice(remaining, RECORD_EVENT_COUNT)):
        writer.apply(_apply_events, batch)
        await archive_excess(writer)
        await writer.leader.commit()


def _iterate_run_events(run_id: bytes, contents: RunContents) -> Iterator[AnyEvent]:
    yield events.RunCreated(events.FORMAT_VERSION, run_id, contents.header)
    yield events.LifecycleChanged(contents.lifecycle)
    yield events.NextRunAnnounced(contents.next_run_url)
    yield from map(events.RotationAdded, contents.rotations)
    for revocation in contents.revocations:
        yield events.RevocationAdded(revocation.phone_id, revocation.is_revoked)
    for phone in contents.former_phones:
        yield events.MemberChanged(phone.phone_id, Member(phone.token_id))
    round_counts = Counter[Stream]()
    for record in contents.rounds:
        if record.number != round_counts[record.stream]:
            raise LedgerRollbackError(f"the store lacks {record.stream} round {round_counts[record.stream]}")
        round_counts[record.stream] += 1
        yield events.RoundCommitted(record)


async def _record_vectors(writer: StateWriter, contents: RunContents) -> None:
    for version, phone_version_number in contents.versions:
        name = await writer.write_blob(encode_version(version))
        record = await _find_round(writer, version.stream, version.number)
        stored = events.StoredVersion(
            version.number, version.digest, record.content_digest, phone_version_number, name
        )
        writer.apply(_apply_events, [events.VersionsChanged(version.stream, stored)], [name])
    for stream, state in contents.optimizer_states.items():
        names = [
            await writer.write_blob(blob)
            for blob in (encode_vector(state.average), encode_optimizer_vectors(state))
        ]
        optimizer = events.StoredOptimizer(state.scalars, names[0], (), names[1])
        writer.apply(_apply_events, [events.OptimizerChanged(stream, optimizer)], names)
    for group, encoded_sum in contents.groups:
        name = await writer.write_blob(encoded_sum)
        writer.apply(_apply_events, [events.GroupSaved(group, name)], [name])
    for candidate, weights in contents.candidates:
        name = await writer.write_blob(encode_vector(weights))
        writer.apply(_apply_events, [events.CandidateAdded(candidate, name)], [name])


async def _find_round(writer: StateWriter, stream: Stream, number: int) -> RoundRecord:
    pages, records = locate_rounds(writer.state, stream, number)
    if pages:
        records = decode_value(await read_blob(writer.stores, pages[0].blob_name), list[RoundRecord])
    if not records:
        raise LedgerRollbackError(f"the store has {stream} version {number}, but lacks its round")
    return records[number - records[0].number]


def _iterate_phone_events(phones: Iterable[ImportedPhone]) -> Iterator[AnyEvent]:
    for phone in phones:
        record, phone_id = phone.record, phone.record.phone_id
        yield events.MemberChanged(
            phone_id, Member(phone.token_id, True, record.is_revoked, phone.is_withdrawn)
        )
        participant = Participant(
            record.is_evaluating, record.is_revoked, record.planned_token_count, phone.finished_step_index
        )
        # An inherited revocation or a withdrawal also gives a row to a phone that never enrolled.
        has_enrolled = not record.is_revoked or bool(phone.steps or phone.traffic)
        yield events.ParticipantChanged(phone_id, participant, has_enrolled)
        covered_indices = defaultdict(list)
        for step in phone.steps:
            covered_indices[step.phone_update_index].append(step.step_index)
            row = _build_row(step, [step.step_index], step.batch_id, step.epoch_index)
            yield events.UpdatesSaved(Stream.SHARD, step.group_id, [row])
        for update in phone.phone_updates:
            row = _build_row(update, covered_indices[update.step_index] or [update.step_index])
            yield events.UpdatesSaved(Stream.PHONE, update.group_id, [row])
        yield from map(events.ReportSaved, phone.reports)
        if phone.traffic:
            yield events.TrafficAdded(b"", 0, 0.0, {phone_id: phone.traffic})


def _build_row(
    update: UpdateRecord, step_indices: list[int], batch_id: bytes = b"", epoch_index: int = 0
) -> events.UpdateRow:
    return events.UpdateRow(
        update.phone_id,
        tuple(sorted(step_indices)),
        update.attempt_id,
        update.sample_count,
        update.token_count,
        update.version_number,
        update.weight,
        encode_vector(update.sketch),
        batch_id,
        epoch_index,
    )
