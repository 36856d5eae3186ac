"""Which updates the ledger saves, which are duplicates, and which it refuses. No I/O."""

import copy
import dataclasses
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from splittune.errors import RefusalCode
from splittune.store.records import (
    PhoneRecord,
    PhoneUpdate,
    RunState,
    SavedPhoneUpdate,
    SavedStep,
    ShardUpdate,
    Stream,
)
from splittune.training.progress import RunProgress

AnyUpdate = ShardUpdate | PhoneUpdate
Outcome = SavedStep | SavedPhoneUpdate | RefusalCode

MAX_INTEGER = 2**31 - 1
MAX_MAGNITUDE = 1e18
"""Larger gradient values could overflow float32 when they are summed or squared."""

_STATE_REFUSALS = {
    RunState.PAUSED: RefusalCode.RUN_PAUSED,
    RunState.DRAINING: RefusalCode.RUN_CLOSED,
    RunState.SEALED: RefusalCode.RUN_CLOSED,
    RunState.HALTED: RefusalCode.LEDGER_ROLLBACK,
}


def is_storable(update: AnyUpdate, value_count: int) -> bool:
    """Return whether the update's values fit their columns and cannot make a sum overflow."""
    if isinstance(update, ShardUpdate):
        indices: tuple[int, ...] = (update.step_index, update.epoch_index)
        is_consistent = (
            0 < update.sample_count <= update.token_count
            and 0 <= update.discounted_token_count < update.token_count
            and abs(update.loss_sum or 0.0) < MAX_MAGNITUDE
        )
    else:
        indices = update.step_indices
        is_consistent = 0 < len(indices) == len(set(indices))
    return (
        is_consistent
        and all(0 <= index <= MAX_INTEGER for index in (*indices, update.version_number))
        and 0 < update.token_count <= MAX_INTEGER
        and 0 <= update.weight <= 1
        and update.gradient.shape == (value_count,)
        and bool(-MAX_MAGNITUDE < update.gradient.min() <= update.gradient.max() < MAX_MAGNITUDE)
    )


@dataclass(kw_only=True)
class LedgerExcerpt:
    """The rows that decide about some updates. Accepting an update changes them as its commit will."""

    run_state: RunState
    epoch_count: int
    version_numbers: Mapping[Stream, int]
    phones: dict[bytes, PhoneRecord]
    steps: dict[tuple[bytes, int], SavedStep] = field(default_factory=dict)
    """By phone ID and step index."""
    phone_updates: dict[tuple[bytes, int], SavedPhoneUpdate] = field(default_factory=dict)
    """By phone ID and lowest step index."""
    max_phone_token_count: int | None = None
    """The participation limit. It also lets a round hold only one update of a phone."""
    unclaimed_phones: set[tuple[Stream, bytes]] = field(default_factory=set)
    """Needed only with a participation limit."""
    lease_expiry_count: int | None = None
    """Of the shard whose updates are being decided, or None if its lease has expired."""
    progress: RunProgress = field(default_factory=RunProgress)
    """Needed only in a cool-down."""
    accepted_count: int = 0
    _visits: set[tuple[bytes, bytes, int]] = field(default_factory=set)

    def add_steps(self, steps: Iterable[tuple[bytes, SavedStep]]) -> None:
        for phone_id, step in steps:
            self.steps[phone_id, step.step_index] = step
            self._visits.add((phone_id, step.batch_id, step.epoch_index))

    def find_contradiction(self, update: AnyUpdate) -> str | None:
        """Describe what the update proves that the store has lost, if anything."""
        if update.phone_id not in self.phones:
            return "holds a credential, but the store has no record of its enrolment"
        if isinstance(update, ShardUpdate) and (receipt := update.held_receipt):
            step = self.steps.get((update.phone_id, receipt.step_index))
            if step is None or step.attempt_id != receipt.attempt_id:
                return f"holds a receipt for step {receipt.step_index} that the store does not have"
        latest_number = self.version_numbers[update.stream]
        if update.version_number > latest_number:
            return (
                f"trained on {update.stream} version {update.version_number}, "
                f"but the store ends at version {latest_number}"
            )
        return None

    def decide_together(self, updates: Sequence[AnyUpdate]) -> tuple[list[Outcome | None], bool]:
        """Accept all of `updates` or none. Return their outcomes, and whether they are accepted.

        If they are not, a new update has no outcome, and neither has a later update of the same phone,
        nor a step that exceeds the cool-down together with the new ones.
        """
        trial = LedgerExcerpt(**{name: copy.copy(value) for name, value in vars(self).items()})
        outcomes: list[Outcome | None] = []
        independent_outcomes: list[Outcome | None] = []
        changed_phone_ids = set()
        for update in updates:
            previous_count = trial.accepted_count
            outcomes.append(trial.decide_update(update))
            if trial.accepted_count > previous_count:
                changed_phone_ids.add(update.phone_id)
            exceeds_cool_down = outcomes[-1] is RefusalCode.RUN_PAUSED and trial.progress != self.progress
            is_dependent = exceeds_cool_down or update.phone_id in changed_phone_ids
            independent_outcomes.append(None if is_dependent else outcomes[-1])
        if trial.accepted_count < self.accepted_count + len(updates):
            return independent_outcomes, False
        vars(self).update(vars(trial))
        return outcomes, True

    def decide_update(self, update: AnyUpdate) -> Outcome:
        """Return the update's receipt, that of its original if it is a duplicate, or a refusal."""
        if isinstance(update, ShardUpdate):
            return self._decide_shard_update(update)
        return self._decide_phone_update(update)

    def _decide_shard_update(self, update: ShardUpdate) -> Outcome:
        original = self.steps.get((update.phone_id, update.step_index))
        if original and (original.batch_id, original.epoch_index) == (update.batch_id, update.epoch_index):
            return original
        if refusal := self._find_refusal(update):
            return refusal
        if original or (update.phone_id, update.batch_id, update.epoch_index) in self._visits:
            return RefusalCode.STEP_CONFLICT
        if update.epoch_index >= self.epoch_count:
            return RefusalCode.MALFORMED
        if refusal := self._find_participation_refusal(update):
            return refusal
        if update.lease_expiry_count not in (None, self.lease_expiry_count):
            return RefusalCode.ATTEMPT_EXPIRED
        if self.progress.exceeds_cool_down(update.token_count):
            return RefusalCode.RUN_PAUSED
        run_token_count = self.progress.acknowledged_token_count + update.token_count
        self.progress = dataclasses.replace(self.progress, acknowledged_token_count=run_token_count)
        step = SavedStep(
            step_index=update.step_index,
            attempt_id=update.attempt_id,
            batch_id=update.batch_id,
            epoch_index=update.epoch_index,
            sample_count=update.sample_count,
            token_count=update.token_count,
        )
        self.add_steps([(update.phone_id, step)])
        phone = self.phones[update.phone_id]
        # The discount depends on the text and has no noise, so a private run's schedule must not use it.
        if update.discounted_token_count and self.max_phone_token_count is None:
            discounted_token_count = (phone.discounted_token_count or 0) + update.discounted_token_count
            phone = dataclasses.replace(phone, discounted_token_count=discounted_token_count)
        token_count = phone.acknowledged_token_count + update.token_count
        self.phones[update.phone_id] = dataclasses.replace(
            phone,
            planned_token_count=max(phone.planned_token_count, token_count),
            acknowledged_token_count=token_count,
            step_count=phone.step_count + 1,
        )
        self._accept_update(update)
        return step

    def _decide_phone_update(self, update: PhoneUpdate) -> Outcome:
        keys = [(update.phone_id, index) for index in sorted(update.step_indices)]
        steps = [self.steps[key] for key in keys if key in self.steps]
        for step in steps:
            if step.phone_update_index is not None:
                original = self.phone_updates[update.phone_id, step.phone_update_index]
                is_duplicate = set(original.step_indices) == set(update.step_indices)
                # A delayed update of an earlier session can cover a step after `join` listed it as uncovered.
                return original if is_duplicate else RefusalCode.STEP_CONFLICT
        if refusal := self._find_refusal(update):
            return refusal
        if len(steps) < len(keys):
            return RefusalCode.MALFORMED
        # A delayed attempt of an earlier session can save a step with messages that were since deleted.
        if sum(step.token_count for step in steps) != update.token_count:
            return RefusalCode.STEP_CONFLICT
        if refusal := self._find_participation_refusal(update):
            return refusal
        saved = SavedPhoneUpdate(attempt_id=update.attempt_id, step_indices=tuple(index for _, index in keys))
        self.phone_updates[keys[0]] = saved
        for key, step in zip(keys, steps, strict=True):
            self.steps[key] = dataclasses.replace(step, phone_update_index=saved.step_indices[0])
        self._accept_update(update)
        return saved

    def _accept_update(self, update: AnyUpdate) -> None:
        self.accepted_count += 1
        self.unclaimed_phones.add((update.stream, update.phone_id))

    def _find_participation_refusal(self, update: AnyUpdate) -> RefusalCode | None:
        if self.max_phone_token_count is None:
            return None
        is_in_open_round = (update.stream, update.phone_id) in self.unclaimed_phones
        # A phone update covers saved steps once, so the limit on steps also holds in the phone stream.
        if isinstance(update, PhoneUpdate):
            return RefusalCode.AGGREGATION_BACKLOG if is_in_open_round else None
        token_count = self.phones[update.phone_id].acknowledged_token_count + update.token_count
        if token_count > self.max_phone_token_count:
            return RefusalCode.RUN_CLOSED
        return RefusalCode.AHEAD_OF_RUN if is_in_open_round else None

    def _find_refusal(self, update: AnyUpdate) -> RefusalCode | None:
        phone = self.phones.get(update.phone_id)
        if phone and (phone.is_revoked or phone.is_evaluating):
            return RefusalCode.UNAUTHORIZED
        # A pause ends the phones' sessions, and each sends its summed gradient when it leaves.
        if self.run_state is RunState.PAUSED and isinstance(update, PhoneUpdate):
            return None
        return _STATE_REFUSALS.get(self.run_state)
