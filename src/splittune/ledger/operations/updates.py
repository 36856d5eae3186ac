"""The group commit: which updates the ledger saves, which are duplicates, and which it refuses."""

import dataclasses
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np

from splittune.errors import RefusalCode
from splittune.ledger import events
from splittune.ledger.history import History, pack_phone_update, pack_step
from splittune.ledger.operations.definition import command
from splittune.ledger.operations.lifecycle import halt_run
from splittune.ledger.phone_state import Phone
from splittune.ledger.records import (
    AnyUpdate,
    GroupRecord,
    Outcome,
    PhoneUpdate,
    RunState,
    SavedPhoneUpdate,
    SavedStep,
    ShardUpdate,
    Stream,
)
from splittune.ledger.run_state import RunLedger
from splittune.ledger.submissions import Submission, has_valid_fields
from splittune.ledger.vectors import encode_vector

MAX_COUNTED_STALENESS = 30
"""In rounds. A round's learning rate follows its mean staleness, which one very old update must not set."""

_STATE_REFUSALS = {
    RunState.PAUSED: RefusalCode.RUN_PAUSED,
    RunState.DRAINING: RefusalCode.RUN_CLOSED,
    RunState.SEALED: RefusalCode.RUN_CLOSED,
    RunState.HALTED: RefusalCode.LEDGER_ROLLBACK,
}


class StoredSum(msgspec.Struct, array_like=True, frozen=True):
    """The sum of one stream over all submissions of a group commit."""

    group_id: bytes
    blob_name: str
    rounding_sketch: np.ndarray


class Decision(msgspec.Struct, array_like=True, frozen=True):
    """An `Outcome`, as MessagePack can tell its types apart. With no field set, the update has none yet."""

    step: SavedStep | None = None
    phone_update: SavedPhoneUpdate | None = None
    refusal: RefusalCode | None = None

    @property
    def outcome(self) -> Outcome | None:
        return self.step or self.phone_update or self.refusal


def build_decision(outcome: Outcome | None) -> Decision:
    if isinstance(outcome, SavedStep):
        return Decision(step=outcome)
    return (
        Decision(phone_update=outcome) if isinstance(outcome, SavedPhoneUpdate) else Decision(refusal=outcome)
    )


@command
def commit_updates(
    state: RunLedger, submissions: Sequence[Submission], sums: Mapping[Stream, StoredSum]
) -> tuple[bool, list[Decision]]:
    """Save all updates or none, because a sum cannot be taken apart. Return whether they are saved.

    If they are not, a new update has no outcome, and neither has one whose outcome depends on a new one.
    The submissions' own `gradient_sum` is not read.
    """
    updates = [(item.shard_id, update) for item in submissions for update in item.updates]
    trial = _Trial(state, {update.phone_id for _, update in updates})
    if state.run.lifecycle.state in (RunState.OPEN, RunState.PAUSED):
        for _, update in updates:
            if reason := trial.find_contradiction(update):
                halt_run(state, f"phone {update.phone_id.hex()} {reason}")
    decisions, independent_decisions = [], []
    for shard_id, update in updates:
        decisions.append(trial.decide_update(update, shard_id))
        exceeds_cool_down = decisions[-1].refusal is RefusalCode.RUN_PAUSED and trial.added_token_counts
        is_dependent = exceeds_cool_down or update.phone_id in trial.changed_phone_ids
        independent_decisions.append(Decision() if is_dependent else decisions[-1])
    if trial.accepted_count < len(updates):
        is_refused = any(decision.refusal is RefusalCode.RUN_PAUSED for decision in independent_decisions)
        if is_refused and state.run.lifecycle.state is RunState.OPEN:
            state.change_lifecycle(is_cool_down_complete=True)
        return False, independent_decisions
    state.require_essential_objects()
    state.add_blobs(*(total.blob_name for total in sums.values()))
    for stream, total in sums.items():
        _save_group(state, stream, submissions, total, trial.histories)
    return True, decisions


def _save_group(
    state: RunLedger,
    stream: Stream,
    submissions: Sequence[Submission],
    total: StoredSum,
    histories: Mapping[bytes, History],
) -> None:
    parts = [(item.shard_id, part) for item in submissions if (part := item.sums.get(stream))]
    rows = [
        _build_row(update, sketch, shard_id, histories[update.phone_id])
        for shard_id, part in parts
        for update, sketch in zip(part.updates, part.sketches, strict=True)
    ]
    losses = [
        (update.loss_sum, update.token_count)
        for _, part in parts
        for update in part.updates
        if isinstance(update, ShardUpdate) and update.loss_sum is not None
    ]
    min_number = state.run.streams[stream].version_number - MAX_COUNTED_STALENESS
    group = GroupRecord(
        stream=stream,
        group_id=total.group_id,
        shard_id=",".join(sorted({item.shard_id for item in submissions})),
        update_count=len(rows),
        sample_count=sum(row.sample_count for row in rows),
        token_count=sum(row.token_count for row in rows),
        weighted_token_count=math.fsum(row.weight * row.token_count for row in rows),
        loss_sum=math.fsum(loss_sum for loss_sum, _ in losses),
        loss_token_count=sum(token_count for _, token_count in losses),
        version_sum=sum(max(row.version_number, min_number) for row in rows),
        rounding_sketch=total.rounding_sketch.astype(np.float32),
    )
    state.record_event(events.GroupSaved(group, total.blob_name))
    state.record_event(events.UpdatesSaved(stream, total.group_id, rows))
    for update in (update for _, part in parts for update in part.updates):
        if isinstance(update, ShardUpdate) and update.checkpoint:
            member = msgspec.structs.replace(
                state.ledger.deployment.members[update.phone_id], checkpoint=update.checkpoint
            )
            state.record_event(events.MemberChanged(update.phone_id, member))


def _build_row(update: AnyUpdate, sketch: np.ndarray, shard_id: str, history: History) -> events.UpdateRow:
    step_fields: tuple[Any, ...] = ()
    if isinstance(update, ShardUpdate):
        sample_count, step_fields = update.sample_count, (update.batch_id, update.epoch_index, shard_id)
    else:
        sample_count = sum(
            step.sample_count for step in filter(None, map(history.find_step, update.step_indices))
        )
    return events.UpdateRow(
        update.phone_id,
        tuple(sorted(update.step_indices)),
        update.attempt_id,
        sample_count,
        update.token_count,
        update.version_number,
        float(update.weight),
        encode_vector(sketch),
        *step_fields,
    )


class _Trial:
    """Decides about updates in order, as if the new ones were saved. It does not change the state."""

    def __init__(self, state: RunLedger, phone_ids: set[bytes]) -> None:
        state.phones.require_histories(phone_ids)
        self._state = state
        self._header = state.run.header
        self._progress = state.progress
        self._phones = {key: state.phones.phones.get(key) for key in phone_ids}
        self._added_updates: set[tuple[Stream, bytes]] = set()
        self.histories = {key: state.phones.get_history(key) for key in phone_ids}
        self.added_token_counts = Counter[bytes]()
        self.changed_phone_ids: set[bytes] = set()
        self.accepted_count = 0

    def find_contradiction(self, update: AnyUpdate) -> str | None:
        """Describe what the update proves that the store has lost, if anything."""
        phone = self._phones[update.phone_id] or Phone()
        receipt = update.held_receipt if isinstance(update, ShardUpdate) else None
        if receipt and not phone.is_last_receipt(Stream.SHARD, receipt):
            attempt_id = self.histories[update.phone_id].find_attempt_id(Stream.SHARD, receipt.step_index)
            if attempt_id != receipt.attempt_id:
                return f"holds a receipt for step {receipt.step_index} that the store does not have"
        latest_number = self._state.run.streams[update.stream].version_number
        if update.version_number > latest_number:
            return (
                f"trained on {update.stream} version {update.version_number}, "
                f"but the store ends at version {latest_number}"
            )
        return None

    def decide_update(self, update: AnyUpdate, shard_id: str) -> Decision:
        """Return the update's receipt, that of its original if it is a duplicate, or a refusal."""
        if not has_valid_fields(update):
            return Decision(refusal=RefusalCode.MALFORMED)
        if isinstance(update, ShardUpdate):
            return build_decision(self._decide_step(update, shard_id))
        return build_decision(self._decide_phone_update(update))

    def _decide_step(self, update: ShardUpdate, shard_id: str) -> SavedStep | RefusalCode:
        history = self.histories[update.phone_id]
        original = history.find_step(update.step_index)
        if original and (original.batch_id, original.epoch_index) == (update.batch_id, update.epoch_index):
            return original
        if refusal := self._find_refusal(update):
            return refusal
        if original or history.has_visit(update.batch_id, update.epoch_index):
            return RefusalCode.STEP_CONFLICT
        if update.epoch_index >= self._header.epoch_count:
            return RefusalCode.MALFORMED
        if refusal := self._find_participation_refusal(update):
            return refusal
        if update.lease_number not in (None, self._state.ledger.lease_numbers.get(shard_id)):
            return RefusalCode.ATTEMPT_EXPIRED
        if self._progress.cool_down_start_token_count is not None:
            if self._progress.exceeds_cool_down(update.token_count):
                return RefusalCode.RUN_PAUSED
            token_count = self._progress.acknowledged_token_count + update.token_count
            self._progress = dataclasses.replace(self._progress, acknowledged_token_count=token_count)
        fields: dict[str, Any] = {
            "step_index": update.step_index,
            "attempt_id": update.attempt_id,
            "batch_id": update.batch_id,
            "epoch_index": update.epoch_index,
            "sample_count": update.sample_count,
            "token_count": update.token_count,
        }
        self.added_token_counts[update.phone_id] += update.token_count
        self._accept_update(update, pack_step(**fields))
        return SavedStep(**fields)

    def _decide_phone_update(self, update: PhoneUpdate) -> SavedPhoneUpdate | RefusalCode:
        history = self.histories[update.phone_id]
        indices = tuple(sorted(update.step_indices))
        steps = list(filter(None, map(history.find_step, indices)))
        for step in steps:
            if step.phone_update_index is not None and (
                original := history.find_phone_update(step.step_index)
            ):
                # A delayed update of an earlier session can cover a step after `join` listed it as uncovered.
                return original if original.step_indices == indices else RefusalCode.STEP_CONFLICT
        if refusal := self._find_refusal(update):
            return refusal
        if len(steps) < len(indices):
            return RefusalCode.MALFORMED
        # A delayed attempt of an earlier session can save a step with messages that were since deleted.
        if sum(step.token_count for step in steps) != update.token_count:
            return RefusalCode.STEP_CONFLICT
        if refusal := self._find_participation_refusal(update):
            return refusal
        self._accept_update(update, pack_phone_update(indices, update.attempt_id))
        return SavedPhoneUpdate(attempt_id=update.attempt_id, step_indices=indices)

    def _accept_update(self, update: AnyUpdate, addition: History) -> None:
        self.histories[update.phone_id] += addition
        self.accepted_count += 1
        self.changed_phone_ids.add(update.phone_id)
        self._added_updates.add((update.stream, update.phone_id))

    def _find_participation_refusal(self, update: AnyUpdate) -> RefusalCode | None:
        """With differential privacy, a phone's tokens are limited, and a round holds one of its updates."""
        phone = self._phones[update.phone_id]
        if self._header.max_phone_token_count is None or phone is None:
            return None
        is_in_open_round = (update.stream, update.phone_id) in self._added_updates or (
            update.phone_id in self._state.run.streams[update.stream].unclaimed_phone_ids
        )
        # A phone update covers saved steps once, so the limit on steps also holds in the phone stream.
        if isinstance(update, PhoneUpdate):
            return RefusalCode.AGGREGATION_BACKLOG if is_in_open_round else None
        token_count = phone.token_count + self.added_token_counts[update.phone_id] + update.token_count
        if token_count > self._header.max_phone_token_count:
            return RefusalCode.RUN_CLOSED
        return RefusalCode.AHEAD_OF_RUN if is_in_open_round else None

    def _find_refusal(self, update: AnyUpdate) -> RefusalCode | None:
        phone, run_state = self._phones[update.phone_id], self._state.run.lifecycle.state
        # A credential is valid in all runs, so its phone need not be enrolled in this one.
        if phone is None:
            return _STATE_REFUSALS.get(run_state, RefusalCode.UNAUTHORIZED)
        if phone.participant.is_revoked or phone.participant.is_evaluating:
            return RefusalCode.UNAUTHORIZED
        # A pause ends the phones' sessions, and each sends its summed gradient when it leaves.
        if run_state is RunState.PAUSED and isinstance(update, PhoneUpdate):
            return None
        return _STATE_REFUSALS.get(run_state)
