"""The group commit: which updates the ledger saves, which are duplicates, and which it refuses."""

import dataclasses
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from splittune.errors import RefusalCode
from splittune.ledger import events
from splittune.ledger.events import UpdateRow
from splittune.ledger.history import pack_phone_update, pack_step
from splittune.ledger.operations.definition import command
from splittune.ledger.operations.lifecycle import halt_run
from splittune.ledger.records import GroupRecord, Outcome, RunState, SavedPhoneUpdate, SavedStep, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.submissions import SubmittedUpdate, has_valid_fields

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
    updates: list[SubmittedUpdate]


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


def build_receipts(stream: Stream, updates: Iterable[SubmittedUpdate]) -> list[Outcome]:
    rows = [update.row for update in updates]
    if stream is Stream.PHONE:
        return [SavedPhoneUpdate(attempt_id=row.attempt_id, step_indices=row.step_indices) for row in rows]
    return [
        SavedStep(
            step_index=row.step_indices[0],
            attempt_id=row.attempt_id,
            batch_id=row.batch_id,
            epoch_index=row.epoch_index,
            sample_count=row.sample_count,
            token_count=row.token_count,
        )
        for row in rows
    ]


@command
def commit_updates(
    state: RunLedger, shard_ids: str, sums: Mapping[Stream, StoredSum]
) -> dict[Stream, list[Decision]] | None:
    """Save all updates and return None, or save none, because a sum cannot be taken apart.

    Then a new update has no outcome, and neither has one whose outcome depends on a new one.
    """
    trial = _Trial(state, {update.row.phone_id for total in sums.values() for update in total.updates})
    if state.run.lifecycle.state in (RunState.OPEN, RunState.PAUSED):
        for stream, total in sums.items():
            for update in total.updates:
                if reason := trial.find_contradiction(stream, update):
                    halt_run(state, f"phone {update.row.phone_id.hex()} {reason}")
    outcomes = {key: trial.decide_updates(key, total.updates) for key, total in sums.items()}
    if any(len(trial.rows[stream]) < len(total.updates) for stream, total in sums.items()):
        is_refused = any(RefusalCode.RUN_PAUSED in items for items in outcomes.values())
        if is_refused and state.run.lifecycle.state is RunState.OPEN:
            state.change_lifecycle(is_cool_down_complete=True)
        return {stream: list(map(build_decision, items)) for stream, items in outcomes.items()}
    state.require_essential_objects()
    state.add_blobs(*(total.blob_name for total in sums.values()))
    for stream, total in sums.items():
        _save_group(state, stream, shard_ids, total, trial.rows[stream])
    return None


def _save_group(
    state: RunLedger, stream: Stream, shard_ids: str, total: StoredSum, rows: list[UpdateRow]
) -> None:
    losses = [(item.loss_sum, item.row.token_count) for item in total.updates if item.loss_sum is not None]
    min_number = state.run.streams[stream].version_number - MAX_COUNTED_STALENESS
    group = GroupRecord(
        stream=stream,
        group_id=total.group_id,
        shard_id=shard_ids,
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
    members = state.ledger.deployment.members
    for update in total.updates:
        if update.checkpoint:
            member = msgspec.structs.replace(members[update.row.phone_id], checkpoint=update.checkpoint)
            state.record_event(events.MemberChanged(update.row.phone_id, member))


class _Trial:
    """Decides about updates in order, as if the new ones were saved. It does not change the state.

    A decision is the row of a new update, the receipt of a duplicate's original, or a refusal.
    """

    def __init__(self, state: RunLedger, phone_ids: set[bytes]) -> None:
        phones = state.phones
        phones.require_histories(phone_ids)
        self.rows: dict[Stream, list[UpdateRow]] = {stream: [] for stream in Stream}
        """Of the new updates."""
        self._state = state
        self._header = state.run.header
        self._progress = state.progress
        self._version_numbers = state.version_numbers
        self._phones = {key: phones.phones.get(key) for key in phone_ids}
        self._histories = {key: phones.get_history(key) for key in phone_ids}
        self._added_token_counts: dict[Stream, dict[bytes, int]] = {stream: {} for stream in Stream}
        """By phone ID."""

    def find_contradiction(self, stream: Stream, update: SubmittedUpdate) -> str | None:
        """Describe what the update proves that the store has lost, if anything."""
        row, receipt = update.row, update.held_receipt
        phone = self._phones[row.phone_id]
        if receipt and not (phone and phone.last_step == receipt):
            step_index, attempt_id = receipt
            if self._histories[row.phone_id].find_attempt_id(Stream.SHARD, step_index) != attempt_id:
                return f"holds a receipt for step {step_index} that the store does not have"
        if row.version_number > self._version_numbers[stream]:
            return (
                f"trained on {stream} version {row.version_number}, "
                f"but the store ends at version {self._version_numbers[stream]}"
            )
        return None

    def decide_updates(self, stream: Stream, updates: list[SubmittedUpdate]) -> list[Outcome | None]:
        """Return the outcome of each update, or None if it is new or depends on a new one."""
        decide = self._decide_step if stream is Stream.SHARD else self._decide_phone_update
        rows, added_counts = self.rows[stream], self._added_token_counts
        outcomes: list[Outcome | None] = []
        for update in updates:
            phone_id = update.row.phone_id
            decision = decide(update) if has_valid_fields(stream, update) else RefusalCode.MALFORMED
            if isinstance(decision, UpdateRow):
                rows.append(decision)
                added_counts[stream][phone_id] = added_counts[stream].get(phone_id, 0) + decision.token_count
                outcomes.append(None)
            else:
                exceeds_cool_down = decision is RefusalCode.RUN_PAUSED and self.rows[Stream.SHARD]
                is_dependent = exceeds_cool_down or any(phone_id in item for item in added_counts.values())
                outcomes.append(None if is_dependent else decision)
        return outcomes

    def _decide_step(self, update: SubmittedUpdate) -> UpdateRow | SavedStep | RefusalCode:
        row = update.row
        history = self._histories[row.phone_id]
        original = history.find_step(row.step_indices[0])
        if original and (original.batch_id, original.epoch_index) == (row.batch_id, row.epoch_index):
            return original
        if refusal := self._find_refusal(Stream.SHARD, row):
            return refusal
        if original or history.has_visit(row.batch_id, row.epoch_index):
            return RefusalCode.STEP_CONFLICT
        if row.epoch_index >= self._header.epoch_count:
            return RefusalCode.MALFORMED
        if refusal := self._find_participation_refusal(Stream.SHARD, row):
            return refusal
        if update.lease_number not in (None, self._state.ledger.lease_numbers.get(row.shard_id)):
            return RefusalCode.ATTEMPT_EXPIRED
        if self._progress.cool_down_start_token_count is not None:
            if self._progress.exceeds_cool_down(row.token_count):
                return RefusalCode.RUN_PAUSED
            token_count = self._progress.acknowledged_token_count + row.token_count
            self._progress = dataclasses.replace(self._progress, acknowledged_token_count=token_count)
        self._histories[row.phone_id] = history + pack_step(
            row.step_indices[0],
            row.attempt_id,
            row.batch_id,
            row.epoch_index,
            row.sample_count,
            row.token_count,
        )
        return row

    def _decide_phone_update(self, update: SubmittedUpdate) -> UpdateRow | SavedPhoneUpdate | RefusalCode:
        row = update.row
        history, indices = self._histories[row.phone_id], row.step_indices
        for index in indices:
            if original := history.find_phone_update(index):
                # A delayed update of an earlier session can cover a step after `join` listed it as uncovered.
                return original if original.step_indices == indices else RefusalCode.STEP_CONFLICT
        if refusal := self._find_refusal(Stream.PHONE, row):
            return refusal
        if (counts := history.sum_counts(indices)) is None:
            return RefusalCode.MALFORMED
        sample_count, token_count = counts
        # A delayed attempt of an earlier session can save a step with messages that were since deleted.
        if token_count != row.token_count:
            return RefusalCode.STEP_CONFLICT
        if refusal := self._find_participation_refusal(Stream.PHONE, row):
            return refusal
        self._histories[row.phone_id] = history + pack_phone_update(indices, row.attempt_id)
        return msgspec.structs.replace(row, sample_count=sample_count)

    def _find_participation_refusal(self, stream: Stream, row: UpdateRow) -> RefusalCode | None:
        """With differential privacy, a phone's tokens are limited, and a round holds one of its updates."""
        if self._header.max_phone_token_count is None or (phone := self._phones[row.phone_id]) is None:
            return None
        added_token_count = self._added_token_counts[stream].get(row.phone_id, 0)
        is_in_open_round = added_token_count or (
            row.phone_id in self._state.run.streams[stream].unclaimed_phone_ids
        )
        # A phone update covers saved steps once, so the limit on steps also holds in the phone stream.
        if stream is Stream.PHONE:
            return RefusalCode.AGGREGATION_BACKLOG if is_in_open_round else None
        if phone.token_count + added_token_count + row.token_count > self._header.max_phone_token_count:
            return RefusalCode.RUN_CLOSED
        return RefusalCode.AHEAD_OF_RUN if is_in_open_round else None

    def _find_refusal(self, stream: Stream, row: UpdateRow) -> RefusalCode | None:
        phone, run_state = self._phones[row.phone_id], self._state.run.lifecycle.state
        # A credential is valid in all runs, so its phone need not be enrolled in this one.
        if phone is None:
            return _STATE_REFUSALS.get(run_state, RefusalCode.UNAUTHORIZED)
        if phone.participant.is_revoked or phone.participant.is_evaluating:
            return RefusalCode.UNAUTHORIZED
        # A pause ends the phones' sessions, and each sends its summed gradient when it leaves.
        if run_state is RunState.PAUSED and stream is Stream.PHONE:
            return None
        return _STATE_REFUSALS.get(run_state)
