"""A phone's plan, saved steps, references and traffic."""

import time
from collections.abc import Mapping, Sequence

import msgspec

from splittune.ledger import events
from splittune.ledger.operations.definition import command, peek, query, scan
from splittune.ledger.phone_state import Phone
from splittune.ledger.records import (
    Participation,
    PhoneCompletion,
    PhoneRecord,
    PhoneResumption,
    PhoneTraffic,
    SavedPhoneUpdate,
    SavedStep,
    StoredReceipt,
    Stream,
)
from splittune.ledger.state import LedgerState

MAX_FORMER_SHARD_COUNT = 8
"""A shard that drops out of the list deletes the phone's references when the phone has finished."""
MAX_SHARD_ID_LENGTH = 256


def _change_participant(state: LedgerState, phone_id: bytes, phone: Phone, **fields: object) -> None:
    participant = msgspec.structs.replace(phone.participant, **fields)
    if participant != phone.participant:
        state.record_event(events.ParticipantChanged(phone_id, participant))
        phone.participant = participant


def write_plan(state: LedgerState, phone_id: bytes, planned_token_count: int) -> PhoneRecord:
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
def report_plan(state: LedgerState, phone_id: bytes, planned_token_count: int) -> PhoneRecord | None:
    """Record the phone's tokens over all epochs, saved ones included. Return None if it is unknown."""
    return write_plan(state, phone_id, planned_token_count) if phone_id in state.phones.phones else None


@command
def resume_phone(
    state: LedgerState,
    phone_id: bytes,
    planned_token_count: int,
    held_receipts: Mapping[Stream, StoredReceipt],
    start_index: int,
    limit: int,
) -> PhoneResumption | None:
    """Do `has_receipt`, `list_saved_steps` and `report_plan`.

    For a phone that knows all its receipts and has not changed its plan, it loads and writes nothing.
    """
    missing_receipts = {
        stream: receipt
        for stream, receipt in held_receipts.items()
        if not has_receipt(state, stream, phone_id, receipt)
    }
    saved_steps = list_saved_steps(state, phone_id, start_index, limit)
    if report_plan(state, phone_id, planned_token_count) is None:
        return None
    return PhoneResumption(missing_receipts=missing_receipts, saved_steps=saved_steps)


@query
def read_phone(state: LedgerState, phone_id: bytes) -> PhoneRecord | None:
    return phone.build_record(phone_id) if (phone := state.phones.phones.get(phone_id)) else None


@query
def read_participation(state: LedgerState, phone_id: bytes) -> Participation:
    """`has_unclaimed_update` is known only with differential privacy."""
    return Participation(
        token_count=(state.phones.phones.get(phone_id) or Phone()).token_count,
        has_unclaimed_update=any(phone_id in item.unclaimed_phone_ids for item in state.run.streams.values()),
    )


@query
def read_largest_participation(state: LedgerState) -> int:
    """Return the most tokens that one phone has saved."""
    return state.run.phones.max_token_count


@query
def list_saved_steps(
    state: LedgerState, phone_id: bytes, start_index: int = 0, limit: int | None = None
) -> list[SavedStep]:
    """Return the phone's first `limit` steps from `start_index` on, in index order."""
    phone = state.phones.phones.get(phone_id)
    if phone is None or start_index > phone.highest_step_index:
        return []
    return state.phones.get_history(phone_id).list_steps(start_index, limit)


@query
def has_receipt(state: LedgerState, stream: Stream, phone_id: bytes, receipt: StoredReceipt) -> bool:
    """Return whether the update of `stream` that covers the receipt's step has its attempt ID."""
    if (phone := state.phones.phones.get(phone_id)) is None:
        return False
    if phone.is_last_receipt(stream, receipt):
        return True
    return (
        state.phones.get_history(phone_id).find_attempt_id(stream, receipt.step_index) == receipt.attempt_id
    )


@query
def find_saved_step(state: LedgerState, phone_id: bytes, step_index: int) -> SavedStep | None:
    return state.phones.get_history(phone_id).find_step(step_index)


@query
def find_phone_update(state: LedgerState, phone_id: bytes, step_index: int) -> SavedPhoneUpdate | None:
    """Return the phone update that covers a step."""
    return state.phones.get_history(phone_id).find_phone_update(step_index)


@command
def record_completion(state: LedgerState, phone_id: bytes) -> None:
    """Record that the phone needs no reference of the steps that are saved so far."""
    if phone := state.phones.phones.get(phone_id):
        _change_participant(state, phone_id, phone, finished_step_index=phone.highest_step_index)


@command
def record_former_shards(state: LedgerState, phone_id: bytes, shard_ids: Sequence[str]) -> None:
    """Record that these shards must delete the phone's references, until they save another of its steps."""
    if phone := state.phones.phones.get(phone_id):
        all_ids = dict.fromkeys((*phone.participant.former_shard_ids, *shard_ids))
        valid_ids = tuple(key for key in all_ids if len(key) <= MAX_SHARD_ID_LENGTH)
        _change_participant(state, phone_id, phone, former_shard_ids=valid_ids[-MAX_FORMER_SHARD_COUNT:])


def _find_phones(state: LedgerState, phone_ids: Sequence[bytes]) -> dict[bytes, Phone]:
    return {key: phone for key in phone_ids if (phone := state.phones.phones.get(key))}


@peek
def peek_completions(state: LedgerState, phone_ids: Sequence[bytes]) -> list[PhoneCompletion]:
    """Return those of the phones that have finished, or have left a shard."""
    completions = (
        PhoneCompletion(
            phone_id=phone_id,
            step_count=phone.step_count,
            finished_step_index=phone.participant.finished_step_index,
            has_finished=phone.participant.finished_step_index is not None
            or phone.planned_token_count == phone.token_count,
            former_shard_ids=phone.participant.former_shard_ids,
        )
        for phone_id, phone in _find_phones(state, phone_ids).items()
    )
    return [item for item in completions if item.has_finished or item.former_shard_ids]


@peek
def peek_active_batches(state: LedgerState, phone_ids: Sequence[bytes]) -> set[tuple[bytes, bytes]]:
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
    state: LedgerState, process_id: bytes, sequence_number: int, byte_counts: Mapping[bytes, tuple[int, int]]
) -> None:
    """Add uplink and downlink bytes by phone ID, if `sequence_number` exceeds the shard process's last."""
    if sequence_number > state.run.phones.sequence_numbers.get(process_id, -1):
        known_counts = {key: counts for key, counts in byte_counts.items() if key in state.phones.phones}
        state.record_event(events.TrafficAdded(process_id, sequence_number, time.time(), known_counts))


@scan
def read_traffic(state: LedgerState) -> list[PhoneTraffic]:
    # An inherited revocation or a withdrawal also gives a row to a phone that never enrolled in this run.
    return [
        PhoneTraffic(
            is_evaluating=phone.participant.is_evaluating,
            uplink_bytes=phone.traffic[0],
            downlink_bytes=phone.traffic[1],
        )
        for _, phone in state.phones.phones.items()
        if phone.traffic
        and (not phone.participant.is_revoked or phone.participant.is_evaluating or phone.step_count)
    ]


@scan
def list_segments(state: LedgerState) -> list[str]:
    """Return the names of the blobs that hold archived histories."""
    return [segment.blob_name for segment in state.run.phones.segments.values()]
