"""Who may take part: enrolment, revocation and the rotation of secrets, all of which span the runs."""

import msgspec

from splittune.errors import ConfigurationError, RefusalCode, RefusalError
from splittune.ledger import events
from splittune.ledger.events import Member, Participant
from splittune.ledger.operations.definition import command, ordered_command, query, scan
from splittune.ledger.operations.deployment import require_unhalted
from splittune.ledger.operations.phones import write_plan
from splittune.ledger.records import PhoneRecord, Revocation, UsedToken
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.ledger.run_state import RunLedger
from splittune.ledger.state import LedgerState

MAX_WITHDRAWN_PHONE_COUNT = 100_000
"""Beyond it, only a member may withdraw. Any `enrolment_key` yields a phone ID."""


@command
def enrol_phone(
    state: RunLedger,
    phone_id: bytes,
    is_evaluating: bool = False,
    planned_token_count: int = 0,
    token_id: bytes | None = None,
) -> PhoneRecord:
    """Add the phone to the run, and if necessary to the deployment. A repeated call keeps the first role.

    The caller has checked that the phone is a member or may become one. One with a credential needs no
    `token_id`, also if a lost store has forgotten it.
    """
    if phone_id not in state.phones.phones:
        _add_member(state.ledger, phone_id, token_id)
        state.record_event(events.ParticipantChanged(phone_id, Participant(is_evaluating), is_enrolment=True))
    return write_plan(state, phone_id, planned_token_count)


def _add_member(state: LedgerState, phone_id: bytes, token_id: bytes | None) -> None:
    require_unhalted(state)
    if is_phone_revoked(state, phone_id):
        raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone is revoked")
    if is_phone_enrolled(state, phone_id):
        return
    if token_id is None and phone_id in state.deployment.members:
        raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone's enrolment_token has enrolled another phone")
    if token_id is not None:
        if (owner_id := state.deployment.token_owners.get(token_id)) and _keeps_token(state, owner_id):
            raise RefusalError(RefusalCode.UNAUTHORIZED, "enrolment_token has already enrolled another phone")
        state.record_event(events.TokenAssigned(token_id, phone_id))
    state.record_event(events.MemberChanged(phone_id, Member(token_id)))


def _keeps_token(state: LedgerState, phone_id: bytes) -> bool:
    """A user's new phone takes over the token, but not from a revoked phone, or during one of its runs."""
    member = state.deployment.members[phone_id]
    return (member.is_revoked and not member.is_withdrawn) or any(
        not run.has_ended and phone_id in run.phones.phones for run in state.runs.values()
    )


@query
def is_phone_enrolled(state: LedgerState, phone_id: bytes) -> bool:
    """Return whether the phone is a member that needs no enrolment token. It may be revoked."""
    member = state.deployment.members.get(phone_id)
    return member is not None and (
        member.token_id is None or state.deployment.token_owners.get(member.token_id) == phone_id
    )


@ordered_command
def revoke_phone(state: LedgerState, phone_id: bytes, may_be_unknown: bool = False) -> None:
    """Refuse the phone's future updates and delete its references. Its acknowledged updates stay."""
    is_unknown = may_be_unknown and phone_id not in state.deployment.members
    member = Member() if is_unknown else _require_member(state, phone_id)
    _exclude_phone(state, phone_id, Member(member.token_id, is_revoked=True))


@command
def withdraw_phone(state: LedgerState, phone_id: bytes) -> None:
    """Revoke the phone at its own request, also before it enrols, unless it is already revoked."""
    member = state.deployment.members.get(phone_id)
    if member is None and state.deployment.summary.withdrawn_count >= MAX_WITHDRAWN_PHONE_COUNT:
        raise RefusalError(
            RefusalCode.UNAUTHORIZED,
            f"the phone has never enrolled, and there are already {MAX_WITHDRAWN_PHONE_COUNT} withdrawals",
        )
    restore_withdrawals(state, [phone_id])


@command
def restore_withdrawals(state: LedgerState, phone_ids: list[bytes]) -> None:
    """Withdraw those that are not revoked. A shard repeats the ones that the store has lost."""
    for phone_id in phone_ids:
        if not (member := state.deployment.members.get(phone_id) or Member()).is_revoked:
            withdrawn = msgspec.structs.replace(member, is_revoked=True, is_withdrawn=True)
            _exclude_phone(state, phone_id, withdrawn)


@ordered_command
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
    for run in state.live_runs.values():
        if phone := run.phones.phones.get(phone_id):
            participant = msgspec.structs.replace(phone.participant, is_revoked=True)
            run.record_event(events.ParticipantChanged(phone_id, participant))
            write_plan(run, phone_id, 0)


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


@query
def select_unrevoked_phones(state: LedgerState, phone_ids: list[bytes]) -> list[bytes]:
    """Return those that no operator has revoked."""
    members = ((key, state.deployment.members.get(key) or Member()) for key in phone_ids)
    return [key for key, member in members if member.is_withdrawn or not member.is_revoked]


@query
def list_rotations(state: LedgerState) -> tuple[Rotation, ...]:
    return state.deployment.summary.rotations


@ordered_command
def append_rotation(state: LedgerState, rotation: Rotation) -> None:
    """A retry adds no salt again: that would publish the retirement proof of the current signing key."""
    if rotation.kind is not SecretKind.SIGNING_KEY or rotation not in list_rotations(state):
        state.record_event(events.RotationAdded(rotation))


@ordered_command
def retire_previous_values(state: LedgerState, kind: SecretKind) -> None:
    """Leave only the newest value valid."""
    if values := [rotation.value for rotation in list_rotations(state) if rotation.kind is kind]:
        append_rotation(state, Rotation(kind, values[-1]))
