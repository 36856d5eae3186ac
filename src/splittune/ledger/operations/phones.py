"""A phone's plan, saved steps, references and traffic."""

import time
from collections.abc import Mapping, Sequence

import msgspec

from splittune.ledger import events
from splittune.ledger.operations.definition import command, peek, query, scan
from splittune.ledger.phone_state import Phone
from splittune.ledger.records import (
    Participation,
    PhoneRecord,
    PhoneResumption,
    PhoneTraffic,
    SavedPhoneUpdate,
    SavedStep,
    StoredReceipt,
    Stream,
)
from splittune.ledger.run_state import RunLedger
from splittune.ledger.state import LedgerState


def _change_participant(state: RunLedger, phone_id: bytes, phone: Phone, **fields: object) -> None:
    participant = msgspec.structs.replace(phone.participant, **fields)
    if participant != phone.participant:
        state.record_event(events.ParticipantChanged(phone_id, participant))
        phone.participant = participant


def write_plan(state: RunLedger, phone_id: bytes, planned_token_count: int) -> PhoneRecord:
    """Record as much of an enrolled phone's plan as it may train."""
    phone = state.phones.phones[phone_id]
    if phone.participant.is_revoked or phone.participant.is_evaluating:
        planned_token_count = 0
    elif (limit := state.run.header.max_phone_token_count) is not None:
        planned_token_count = min(planned_token_count, limit)
    planned_token_count = max(planned_token_count, phone.token_count)
    if planned_token_count != phone.planned_token_count:
        _change_participant(state, phone_id, phone, planned_token_count=planned_token_count)
        if planned_token_count == phone.token_count:
            # The phone has cancelled its remaining steps.
            record_completion(state, phone_id)
    return phone.build_record(phone_id)


@command
def report_plan(state: RunLedger, phone_id: bytes, planned_token_count: int) -> PhoneRecord | None:
    """Record the phone's tokens over all epochs, saved ones included. Return None if it is unknown."""
    return write_plan(state, phone_id, planned_token_count) if phone_id in state.phones.phones else None


@command
def resume_phone(
    state: RunLedger,
    phone_id: bytes,
    planned_token_count: int,
    held_receipts: Mapping[Stream, StoredReceipt],
    start_index: int,
    limit: int,
    version_numbers: Mapping[Stream, int] | None = None,
) -> PhoneResumption | None:
    """Do `has_receipt`, `list_saved_steps`, `read_version_digest`, `read_checkpoint` and `report_plan`.

    For a phone that knows all its receipts and has not changed its plan, it loads and writes nothing.
    """
    missing_receipts = {
        stream: receipt
        for stream, receipt in held_receipts.items()
        if not has_receipt(state, stream, phone_id, receipt)
    }
    saved_steps = list_saved_steps(state, phone_id, start_index, limit)
    digests = {key: state.find_version_digest(key, number) for key, number in (version_numbers or {}).items()}
    if report_plan(state, phone_id, planned_token_count) is None:
        return None
    return PhoneResumption(
        missing_receipts=missing_receipts,
        saved_steps=saved_steps,
        checkpoint=read_checkpoint(state.ledger, phone_id),
        version_digests=digests,
    )


@query
def read_checkpoint(state: LedgerState, phone_id: bytes) -> bytes:
    return (state.deployment.members.get(phone_id) or events.Member()).checkpoint


@query
def read_phone(state: RunLedger, phone_id: bytes) -> PhoneRecord | None:
    return phone.build_record(phone_id) if (phone := state.phones.phones.get(phone_id)) else None


@query
def read_participation(state: RunLedger, phone_id: bytes) -> Participation:
    """`has_unclaimed_update` is known only with differential privacy."""
    return Participation(
        token_count=(state.phones.phones.get(phone_id) or Phone()).token_count,
        has_unclaimed_update=any(phone_id in item.unclaimed_phone_ids for item in state.run.streams.values()),
    )


@query
def read_largest_participation(state: RunLedger) -> int:
    """Return the most tokens that one phone has saved."""
    return state.run.phones.max_token_count


@query
def list_saved_steps(
    state: RunLedger, phone_id: bytes, start_index: int = 0, limit: int | None = None
) -> list[SavedStep]:
    """Return the phone's first `limit` steps from `start_index` on, in index order."""
    phone = state.phones.phones.get(phone_id)
    if phone is None or start_index > phone.highest_step_index:
        return []
    return state.phones.get_history(phone_id).list_steps(start_index, limit)


@query
def has_receipt(state: RunLedger, stream: Stream, phone_id: bytes, receipt: StoredReceipt) -> bool:
    """Return whether the update of `stream` that covers the receipt's step has its attempt ID."""
    if (phone := state.phones.phones.get(phone_id)) is None:
        return False
    if phone.is_last_receipt(stream, receipt):
        return True
    return (
        state.phones.get_history(phone_id).find_attempt_id(stream, receipt.step_index) == receipt.attempt_id
    )


@query
def find_saved_step(state: RunLedger, phone_id: bytes, step_index: int) -> SavedStep | None:
    return state.phones.get_history(phone_id).find_step(step_index)


@query
def find_phone_update(state: RunLedger, phone_id: bytes, step_index: int) -> SavedPhoneUpdate | None:
    """Return the phone update that covers a step."""
    return state.phones.get_history(phone_id).find_phone_update(step_index)


@command
def record_completion(state: RunLedger, phone_id: bytes) -> None:
    """Record that the phone needs no reference of the steps that are saved so far."""
    if phone := state.phones.phones.get(phone_id):
        _change_participant(state, phone_id, phone, finished_step_index=phone.highest_step_index)


def _find_phones(state: RunLedger, phone_ids: Sequence[bytes]) -> dict[bytes, Phone]:
    return {key: phone for key in phone_ids if (phone := state.phones.phones.get(key))}


@peek
def peek_finished_phones(state: RunLedger, phone_ids: Sequence[bytes]) -> set[bytes]:
    """Return those of the phones that have finished at least once, or have no planned tokens left."""
    return {
        phone_id
        for phone_id, phone in _find_phones(state, phone_ids).items()
        if phone.participant.finished_step_index is not None or phone.planned_token_count == phone.token_count
    }


@peek
def peek_active_batches(state: RunLedger, phone_ids: Sequence[bytes]) -> set[tuple[bytes, bytes]]:
    """Return the phone and batch IDs with an epoch left, and a step since the phone's last completion."""
    start_indices = {}
    for phone_id, phone in _find_phones(state, phone_ids).items():
        finished_index = phone.participant.finished_step_index
        if finished_index != phone.highest_step_index:
            start_indices[phone_id] = 0 if finished_index is None else finished_index + 1
    state.phones.require_histories(start_indices)
    last_epoch_index = state.run.header.epoch_count - 1
    batches: set[tuple[bytes, bytes]] = set()
    for phone_id, start_index in start_indices.items():
        steps = list_saved_steps(state, phone_id, start_index)
        complete_ids = {step.batch_id for step in steps if step.epoch_index >= last_epoch_index}
        batches.update((phone_id, step.batch_id) for step in steps if step.batch_id not in complete_ids)
    return batches


@command
def add_traffic(
    state: RunLedger, process_id: bytes, sequence_number: int, byte_counts: Mapping[bytes, tuple[int, int]]
) -> None:
    """Add uplink and downlink bytes by phone ID, if `sequence_number` exceeds the shard process's last."""
    if sequence_number > state.run.phones.sequence_numbers.get(process_id, -1):
        known_counts = {key: counts for key, counts in byte_counts.items() if key in state.phones.phones}
        state.record_event(events.TrafficAdded(process_id, sequence_number, time.time(), known_counts))


@scan
def read_traffic(state: RunLedger) -> list[PhoneTraffic]:
    return [
        PhoneTraffic(
            is_evaluating=phone.participant.is_evaluating,
            uplink_bytes=phone.traffic[0],
            downlink_bytes=phone.traffic[1],
        )
        for _, phone in state.phones.phones.items()
        if phone.traffic
    ]
