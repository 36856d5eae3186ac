"""Turns the rows of a snapshot into the records that the ledger imports."""

import dataclasses
import functools
import json
import logging
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
import numpy as np

from splittune.ledger import events, records
from splittune.ledger.events import AnyEvent, Lifecycle, Member, Participant, RunHeader, UpdateRow
from splittune.ledger.records import RunState, Stream
from splittune.ledger.rotations import Rotation
from splittune.ledger.vectors import GROUP_ID_BYTES, compute_content_digest, decode_vector
from splittune.training.optimizer_state import OptimizerState, update_average
from splittune.training.progress import RunProgress
from splittune.upgrade.store.importing import RunContents
from splittune.upgrade.store.snapshot import Row, Snapshot

logger = logging.getLogger(__name__)

Record = TypeVar("Record")

_DECODERS: dict[str, Any] = {
    "stream": Stream,
    "sketch": decode_vector,
    "rounding_sketch": decode_vector,
    "weights": decode_vector,
    "progress": lambda text: text and _build_record(RunProgress, json.loads(text)),
    "group_ids": lambda ids: tuple(
        ids[start : start + GROUP_ID_BYTES] for start in range(0, len(ids), GROUP_ID_BYTES)
    ),
}


def read_run_contents(snapshot: Snapshot) -> RunContents:
    """The snapshot must stay open until the contents have been imported."""
    (run,) = snapshot.iterate_rows("runs")
    candidate_count = _count_intact_candidates(snapshot)
    return RunContents(
        header=RunHeader(
            manifest=run["manifest"],
            epoch_count=run["epoch_count"],
            value_counts={stream: run[f"{stream}_value_count"] for stream in Stream},
            clip_norm=run.get("clip_norm"),
            max_phone_token_count=run.get("max_phone_token_count"),
            joint_version_count=run["legacy_version_count"],
        ),
        lifecycle=Lifecycle(
            state=RunState(run["state"]),
            halt_reason=run["halt_reason"],
            cool_down_start_token_count=run.get("cool_down_start_token_count"),
            is_cool_down_complete=bool(run.get("is_cool_down_complete")),
        ),
        rotations=msgspec.msgpack.decode(run["rotations"], type=list[Rotation])
        if run.get("rotations")
        else (),
        next_run_url=run.get("next_run_url", ""),
        # An order to one shard concerned only its cache of references, whose format has changed.
        revocations=(
            _build_record(records.Revocation, row)
            for row in snapshot.iterate_rows("revocations", "entry_index")
            if row.get("shard_id") is None
        ),
        rounds=(
            _build_record(records.RoundRecord, {"progress": None} | row)
            for row in snapshot.iterate_rows("rounds", "stream, number")
        ),
        versions=(
            (_build_record(records.AdapterVersion, row), row["phone_version_number"])
            for row in snapshot.iterate_rows("versions", "stream, number")
        ),
        optimizer_states={stream: _read_optimizer_state(snapshot, stream) for stream in Stream},
        groups=(
            (_build_record(records.GroupRecord, row), row["gradient_sum"])
            for row in snapshot.iterate_rows("unclaimed_groups")
        ),
        candidates=(
            (_build_record(records.Candidate, row), decode_vector(row["weights"]))
            for row in snapshot.iterate_rows("evaluation_candidates", "candidate_index")
            if row["candidate_index"] < candidate_count
        ),
        phone_events=_iterate_phone_events(snapshot, candidate_count),
    )


@functools.cache
def _list_decoders(record_type: Any) -> list[tuple[str, Any]]:
    names = [field.name for field in dataclasses.fields(record_type)]
    return [(name, bool if name.startswith("is_") else _DECODERS.get(name)) for name in names]


def _build_record(record_type: type[Record], row: Row) -> Record:
    """Columns that are no field are dropped. Fields that are no column keep their defaults."""
    decoders = _list_decoders(record_type)  # type: ignore[arg-type]
    return record_type(
        **{name: decode(row[name]) if decode else row[name] for name, decode in decoders if name in row}
    )


def _iterate_phone_events(snapshot: Snapshot, candidate_count: int) -> Iterator[AnyEvent]:
    """A later record of a phone or token replaces an earlier one, so the phones of earlier runs are first."""
    rows = [row for row in snapshot.iterate_rows("earlier_phones") if not row["is_revoked"]]
    for row in (
        *sorted(rows, key=lambda row: bool(row.get("token_id"))),
        *snapshot.iterate_rows("former_phones"),
    ):
        yield from _iterate_member_events(row["phone_id"], Member(row.get("token_id")))
    for row in snapshot.iterate_rows("phones", "phone_id"):
        member = Member(row.get("token_id"), bool(row["is_revoked"]), bool(row.get("is_withdrawn")))
        yield from _iterate_member_events(row["phone_id"], member)
        yield from _iterate_participant_events(snapshot, row, candidate_count)


def _iterate_member_events(phone_id: bytes, member: Member) -> Iterator[AnyEvent]:
    yield events.MemberChanged(phone_id, member)
    if member.token_id is not None:
        yield events.TokenAssigned(member.token_id, phone_id)


def _iterate_participant_events(snapshot: Snapshot, phone: Row, candidate_count: int) -> Iterator[AnyEvent]:
    record = _build_record(records.PhoneRecord, phone)
    phone_id = record.phone_id
    traffic = list(snapshot.iterate_rows("phone_traffic", phone_id=phone_id))
    if record.is_revoked and not (record.is_evaluating or record.step_count or traffic):
        # An inherited revocation or a withdrawal also gave a row to a phone that never enrolled.
        return
    participant = Participant(
        record.is_evaluating, record.is_revoked, record.planned_token_count, phone.get("finished_step_index")
    )
    yield events.ParticipantChanged(phone_id, participant, is_enrolment=True)
    for stream, rows in _read_update_rows(snapshot, phone_id).items():
        yield events.UpdatesSaved(stream, b"", rows)
    for row in snapshot.iterate_rows("evaluation_reports", phone_id=phone_id):
        if row["candidate_index"] < candidate_count:
            yield events.ReportSaved(_build_record(records.EvaluationReport, row))
    if traffic:
        counts = sum(row["uplink_bytes"] for row in traffic), sum(row["downlink_bytes"] for row in traffic)
        yield events.TrafficAdded(b"", 0, 0.0, {phone_id: counts})


def _read_update_rows(snapshot: Snapshot, phone_id: bytes) -> dict[Stream, list[UpdateRow]]:
    """Nearly all of a large store is these rows, so they are read as tuples."""

    def select_rows(columns: str, table_name: str) -> Iterator[Any]:
        shared = "attempt_id, sample_count, token_count, version_number, weight, sketch"
        query = f"SELECT group_id, step_index, {columns.format(shared)} FROM {table_name} WHERE phone_id = ?"
        return snapshot.connection.execute(f"{query} ORDER BY step_index", [phone_id])

    steps, covered_indices = [], defaultdict(list)
    for row in select_rows("phone_update_index, {}, batch_id, epoch_index", "shard_updates"):
        covered_indices[row[2]].append(row[1])
        steps.append(UpdateRow(phone_id, row[1:2], *row[3:], group_id=row[0]))  # type: ignore[misc]
    phone_updates = [
        UpdateRow(phone_id, tuple(covered_indices[row[1]]) or row[1:2], *row[2:], group_id=row[0])  # type: ignore[misc]
        for row in select_rows("{}", "phone_updates")
    ]
    return {Stream.SHARD: steps, Stream.PHONE: phone_updates}


def _matches_digest(digest: bytes | None, weights: np.ndarray, canonical: bytes = b"") -> bool:
    """Values from schema version 3 or earlier have no digest."""
    return digest in (None, compute_content_digest(weights, canonical))


def _count_intact_candidates(snapshot: Snapshot) -> int:
    """A damaged candidate must not get a valid checksum, and later ones are found by their index."""
    count = 0
    for row in snapshot.iterate_rows("evaluation_candidates", "candidate_index"):
        if not _matches_digest(row.get("weights_digest"), decode_vector(row["weights"])):
            logger.error("evaluation candidate %d is damaged, so it and later ones are not imported", count)
            break
        count = row["candidate_index"] + 1
    return count


def _read_optimizer_state(snapshot: Snapshot, stream: Stream) -> OptimizerState:
    """A vector that does not match its digest restarts, as it did in the release that wrote it."""
    (state,) = snapshot.iterate_rows("optimizer_states", stream=stream)
    (head,) = snapshot.iterate_rows("stream_heads", stream=stream)
    parts = snapshot.iterate_rows("covariance_parts", "part_index", stream=stream)
    momentum = decode_vector(state["momentum"])
    covariances = decode_vector(b"".join(row["covariances"] for row in (state, *parts)))
    if not _matches_digest(state.get("state_digest"), covariances, compute_content_digest(momentum, b"")):
        logger.error("the momentum and covariances of the %s stream are damaged, and restart", stream)
        momentum = covariances = decode_vector(b"")
    if (average := _read_average(snapshot, stream, head)) is None:
        logger.error("the running average of the %s stream is damaged, and restarts", stream)
        average = decode_vector(b"")
    return OptimizerState(
        momentum=momentum, covariances=covariances, average=average, scalars=json.loads(head["scalars"])
    )


def _read_average(snapshot: Snapshot, stream: Stream, head: Row) -> np.ndarray | None:
    """Return the stored average with the versions that were pending, or None if any of that is damaged."""
    average = decode_vector(head["average"])
    pending_weights = json.loads(head.get("pending_average_weights") or "null") or []
    if not (
        _matches_digest(head.get("average_digest"), average)
        and _matches_digest(head.get("pending_digest"), np.array(pending_weights))
    ):
        return None
    rounds = snapshot.iterate_rows("rounds", "number DESC", stream=stream)
    for average_weight, latest in reversed(list(zip(reversed(pending_weights), rounds, strict=False))):
        version = snapshot.find_row("versions", stream=stream, number=latest["number"])
        if version is None:
            return None
        weights = decode_vector(version["weights"])
        if not _matches_digest(latest["content_digest"], weights, version["canonical"]):
            return None
        average = update_average(average, weights, average_weight)
    return average
