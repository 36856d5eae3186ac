"""Who may take part: enrolment, revocation, the rotation of secrets, and what passes to the next run."""

import msgspec

from splittune.errors import ConfigurationError, RefusalCode, RefusalError
from splittune.ledger import events
from splittune.ledger.events import Member, Participant
from splittune.ledger.operations.definition import command, query, scan
from splittune.ledger.operations.phones import write_plan
from splittune.ledger.records import EnrolmentPolicy, PhoneRecord, Revocation, RevokedPhone, UsedToken
from splittune.ledger.rotations import INHERITED_SECRET_KINDS, Rotation, SecretKind
from splittune.ledger.state import LedgerState

MAX_WITHDRAWN_PHONE_COUNT = 100_000
"""Beyond it, only a phone of this or an earlier run may withdraw. Any `enrolment_key` yields a phone ID."""


@command
def enrol_phone(
    state: LedgerState,
    phone_id: bytes,
    is_evaluating: bool = False,
    planned_token_count: int = 0,
    token_id: bytes | None = None,
) -> PhoneRecord:
    """Enrol the phone and record its plan. A repeated enrolment keeps the first role."""
    if phone_id not in state.phones.phones:
        if token_id in state.deployment.token_owners:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "enrolment_token has already enrolled another phone")
        state.record_event(events.MemberChanged(phone_id, Member(token_id, owns_token=True)))
        state.record_event(events.ParticipantChanged(phone_id, Participant(is_evaluating), is_enrolment=True))
    return write_plan(state, phone_id, planned_token_count)


@command
def revoke_phone(state: LedgerState, phone_id: bytes) -> None:
    """Refuse the phone's future updates and delete its references. Its acknowledged updates stay.

    A phone of an earlier run takes back its token, unless that has enrolled another phone.
    """
    member = _require_member(state, phone_id)
    owns_token = member.owns_token or member.token_id not in state.deployment.token_owners
    _exclude_phone(state, phone_id, Member(member.token_id, owns_token, is_revoked=True))


@command
def withdraw_phone(state: LedgerState, phone_id: bytes) -> None:
    """Revoke the phone at its own request, also before it enrols, unless it is already revoked."""
    member = state.deployment.members.get(phone_id)
    if member is None and state.deployment.summary.withdrawn_count >= MAX_WITHDRAWN_PHONE_COUNT:
        raise RefusalError(
            RefusalCode.UNAUTHORIZED,
            f"the phone has never enrolled, and the run already has {MAX_WITHDRAWN_PHONE_COUNT} withdrawals",
        )
    if member is None or not member.is_revoked:
        withdrawn = msgspec.structs.replace(member or Member(), is_revoked=True, is_withdrawn=True)
        _exclude_phone(state, phone_id, withdrawn)


@command
def delete_phone_references(state: LedgerState, phone_id: bytes) -> None:
    """Order all shards to delete the phone's references."""
    state.record_event(events.RevocationAdded(phone_id, _require_member(state, phone_id).is_revoked))


def _require_member(state: LedgerState, phone_id: bytes) -> Member:
    if (member := state.deployment.members.get(phone_id)) is None:
        raise ConfigurationError(f"phone_id is {phone_id.hex()}; no such phone is enrolled")
    return member


def _exclude_phone(state: LedgerState, phone_id: bytes, member: Member) -> None:
    state.record_event(events.MemberChanged(phone_id, member))
    state.record_event(events.RevocationAdded(phone_id, is_revoked=True))
    participant = phone.participant if (phone := state.phones.phones.get(phone_id)) else Participant()
    state.record_event(
        events.ParticipantChanged(phone_id, msgspec.structs.replace(participant, is_revoked=True))
    )
    write_plan(state, phone_id, 0)


@query
def is_phone_revoked(state: LedgerState, phone_id: bytes) -> bool:
    member = state.deployment.members.get(phone_id)
    return member is not None and member.is_revoked


@query
def list_revocations(state: LedgerState, start_index: int = 0, limit: int | None = None) -> list[Revocation]:
    indices = range(max(start_index, 0), state.deployment.revocation_count)
    return [state.deployment.get_revocation(index) for index in indices[:limit]]


@scan
def list_used_tokens(state: LedgerState) -> list[UsedToken]:
    return [
        UsedToken(token_id=token_id, phone_id=phone_id, is_revoked=is_phone_revoked(state, phone_id))
        for token_id, phone_id in sorted(state.deployment.token_owners.items())
    ]


@scan
def read_enrolment_policy(state: LedgerState) -> EnrolmentPolicy:
    revoked_phones, former_phones = [], []
    for phone_id, member in state.deployment.members.items():
        if not member.is_revoked:
            former_phones.append(RevokedPhone(phone_id=phone_id, token_id=member.token_id))
        elif not member.is_withdrawn:
            token_id = member.token_id if member.owns_token else None
            revoked_phones.append(RevokedPhone(phone_id=phone_id, token_id=token_id))
    rotations = tuple(item for item in list_rotations(state) if item.kind in INHERITED_SECRET_KINDS)
    return EnrolmentPolicy(rotations=rotations, revoked_phones=revoked_phones, former_phones=former_phones)


@query
def list_rotations(state: LedgerState) -> tuple[Rotation, ...]:
    return state.deployment.summary.rotations


@command
def append_rotation(state: LedgerState, rotation: Rotation) -> None:
    state.record_event(events.RotationAdded(rotation))


@command
def retire_previous_values(state: LedgerState, kind: SecretKind) -> None:
    """Leave only the newest value valid."""
    if values := [rotation.value for rotation in list_rotations(state) if rotation.kind is kind]:
        append_rotation(state, Rotation(kind, values[-1]))


@command
def announce_next_run(state: LedgerState, url: str) -> None:
    state.record_event(events.NextRunAnnounced(url))


@query
def read_next_run_url(state: LedgerState) -> str:
    return state.deployment.summary.next_run_url


@command
def write_metadata(state: LedgerState, key: str, value: bytes | None) -> None:
    """Store a small value for the servers, or delete it if `value` is None."""
    if state.deployment.metadata.get(key) != value:
        state.record_event(events.MetadataWritten(key, value))


@query
def read_metadata(state: LedgerState) -> dict[str, bytes]:
    return dict(state.deployment.metadata)
