"""Converts the records and snapshots of ledger format 5, in which a log had one run, as they are read.

Watermarks and backups name positions of such a log, so it is continued instead of rewritten.
"""

import hashlib
from collections.abc import Iterator
from typing import Any

import msgspec

from splittune.ledger import events
from splittune.ledger.deployment_state import DeploymentState, DeploymentSummary
from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.events import AnyEvent, Event, Row, RunHeader
from splittune.ledger.records import RunState
from splittune.ledger.run_state import RunSummary


class _Lifecycle(Row, frozen=True):
    state: RunState
    halt_reason: str
    cool_down_start_token_count: int | None
    is_cool_down_complete: bool
    has_reached_round_limit: bool
    moved_to: str


class _Member(Row, frozen=True):
    token_id: bytes | None
    owns_token: bool
    """False for a phone of an earlier run that had not returned."""
    is_revoked: bool
    is_withdrawn: bool


class _RunCreated(Event, tag=0, frozen=True):
    format_version: int
    run_id: bytes
    header: RunHeader


class _LifecycleChanged(Event, tag=1, frozen=True):
    lifecycle: _Lifecycle


class _MemberChanged(Event, tag=32, frozen=True):
    phone_id: bytes
    member: _Member


class _NextRunAnnounced(Event, tag=35, frozen=True):
    url: str


_Event = (
    _RunCreated
    | _LifecycleChanged
    | _MemberChanged
    | _NextRunAnnounced
    | events.ParticipantChanged
    | events.UpdatesSaved
    | events.GroupSaved
    | events.RoundCommitted
    | events.VersionsChanged
    | events.OptimizerChanged
    | events.CandidateAdded
    | events.ReportSaved
    | events.TrafficAdded
    | events.HistoriesArchived
    | events.RoundsArchived
    | events.RevocationAdded
    | events.RotationAdded
    | events.MetadataWritten
)


def find_created_run(record: bytes) -> bytes:
    """Return the ID of the run if `record` is the first of a log of format 5."""
    try:
        return decode_value(decode_value(record, list[msgspec.Raw])[0], _RunCreated).run_id
    except msgspec.ValidationError:
        return b""


def convert_record(record: bytes, deployment: DeploymentState) -> Iterator[AnyEvent] | None:
    """Return None for a record of a later format. Apply each event to `deployment` before taking the next."""
    try:
        decoded = decode_value(record, list[_Event])
    except msgspec.ValidationError:
        return None
    return (converted for event in decoded for converted in _convert_event(event, deployment))


def convert_summaries(deployment: msgspec.Raw, run: msgspec.Raw) -> tuple[DeploymentSummary, RunSummary]:
    """Convert the first part of a snapshot."""
    fields: dict[str, Any] = decode_value(run, dict[str, msgspec.Raw])
    *lifecycle, moved_to = msgspec.structs.astuple(decode_value(fields["lifecycle"], _Lifecycle))
    digest = hashlib.sha256(decode_value(fields["header"], RunHeader).manifest).digest()
    fields |= {"lifecycle": lifecycle, "manifest_digest": digest, "first_log_index": 0}
    run_summary = decode_value(encode_value(fields), RunSummary)
    summary = decode_value(deployment, DeploymentSummary)
    url = decode_value(decode_value(deployment, dict[str, msgspec.Raw])["next_run_url"], str)
    summary.status = events.DeploymentStatus(moved_to=moved_to, next_run_url=url)
    summary.format_5_run_id = run_summary.run_id
    return summary, run_summary


def convert_members(deployment: DeploymentState) -> None:
    """Convert the rows that a snapshot has put into `deployment.members`."""
    for phone_id, encoded in deployment.members.rows.items():
        token_id, _, is_revoked, is_withdrawn = msgspec.structs.astuple(decode_value(encoded, _Member))
        deployment.members[phone_id] = events.Member(token_id, is_revoked, is_withdrawn)
        if token_id is not None and token_id not in deployment.token_owners:
            deployment.token_owners[token_id] = phone_id


def _convert_event(event: _Event, deployment: DeploymentState) -> Iterator[AnyEvent]:
    match event:
        case _RunCreated():
            yield events.RunCreated(event.header, 0)
        case _LifecycleChanged(lifecycle):
            yield events.LifecycleChanged(events.Lifecycle(*msgspec.structs.astuple(lifecycle)[:-1]))
            yield events.StatusChanged(
                msgspec.structs.replace(deployment.status, moved_to=lifecycle.moved_to)
            )
        case _NextRunAnnounced(url):
            yield events.StatusChanged(msgspec.structs.replace(deployment.status, next_run_url=url))
        case _MemberChanged(phone_id, member):
            token_id, owns_token, is_revoked, is_withdrawn = msgspec.structs.astuple(member)
            yield events.MemberChanged(phone_id, events.Member(token_id, is_revoked, is_withdrawn))
            if token_id is not None and (owns_token or token_id not in deployment.token_owners):
                yield events.TokenAssigned(token_id, phone_id)
        case _:
            yield event
