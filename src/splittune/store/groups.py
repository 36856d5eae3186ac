"""The group commit: the transaction after which updates of both streams are acknowledged."""

import dataclasses
import math
import secrets
from collections.abc import Sequence
from typing import Any

from splittune.errors import RefusalCode
from splittune.store import schema
from splittune.store.column_types import GROUP_ID_BYTES
from splittune.store.database import WriteConflictError
from splittune.store.leases import request_expiry_counts
from splittune.store.optimistic_locking import start_optimistic_reads
from splittune.store.phones import request_phones, write_phones
from splittune.store.records import PhoneUpdate, RunState, ShardUpdate, Stream
from splittune.store.steps import (
    STEP_KEY,
    VISIT_KEY,
    find_unclaimed_phones,
    read_phone_updates,
    request_saved_steps,
)
from splittune.store.submissions import RunConstants, StreamSum, Submission, combine_sums
from splittune.store.transaction import RunTransaction
from splittune.store.update_rules import AnyUpdate, LedgerExcerpt, Outcome
from splittune.training.progress import RunProgress

MAX_COUNTED_STALENESS = 30
"""In rounds. A round's learning rate follows its mean staleness, which one very old update must not set."""
SERIAL_COOL_DOWN_TOKEN_COUNT = 2**22
"""A cool-down's last tokens, which need the run's exclusive lock. Concurrent commits hold fewer in total."""


class GroupCommit:
    """Submissions that are committed together. The constructor adds their sums, before any lock is held."""

    def __init__(self, run: RunConstants, submissions: Sequence[Submission]) -> None:
        self.outcomes: list[list[Outcome | None]] = []
        """For each submission, the result of a `Submit` function. Valid once the transaction is confirmed."""
        self.groups: dict[Stream, tuple[bytes, bytes]] = {}
        """The ID and the encoded sum of each inserted group."""
        self._run = run
        self._submissions = submissions
        self._candidates = [update for submission in submissions for update in submission.updates]
        self._sums = self._combine_submissions(submissions)

    def write_updates(self, transaction: RunTransaction, shared_lock: bool | None) -> None:
        """Store the new updates and their sums, or raise WriteConflictError if that needs a stronger lock.

        `shared_lock` is the mode in which the caller holds the run's lock, or None in an optimistic commit.
        """
        self.outcomes, self.groups = [], {}
        is_optimistic = shared_lock is None
        phone_ids = {update.phone_id for update in self._candidates}
        defer_validation = start_optimistic_reads(transaction, phone_ids) if is_optimistic else None
        submitter_ids = {submission.shard_id for submission in self._submissions}
        fetch_expiry_counts = request_expiry_counts(transaction, submitter_ids)
        excerpt = self._read_excerpt(transaction, phone_ids, not is_optimistic)
        if shared_lock is not False and _is_near_cool_down_end(excerpt.progress):
            raise WriteConflictError("the end of the cool-down needs the run's exclusive lock")
        expiry_counts = fetch_expiry_counts()
        stored_phones = dict(excerpt.phones)
        halt_reason = None
        for update in self._candidates:
            accepts_updates = excerpt.run_state in (RunState.OPEN, RunState.PAUSED)
            if accepts_updates and (reason := excerpt.find_contradiction(update)):
                halt_reason = f"phone {update.phone_id.hex()} {reason}"
                excerpt.run_state = RunState.HALTED
        accepted = []
        for submission in self._submissions:
            excerpt.lease_expiry_count = expiry_counts.get(submission.shard_id)
            outcomes, is_accepted = excerpt.decide_together(submission.updates)
            self.outcomes.append(outcomes)
            if is_accepted:
                accepted.append(submission)
            elif excerpt.run_state is RunState.OPEN and RefusalCode.RUN_PAUSED in outcomes:
                excerpt.progress = dataclasses.replace(excerpt.progress, is_cool_down_complete=True)
                transaction.update_rows(schema.runs, is_cool_down_complete=True)
        sums = self._sums if len(accepted) == len(self._submissions) else self._combine_submissions(accepted)
        shard_ids = ",".join(sorted({submission.shard_id for submission in accepted}))
        rows = {
            stream: self._insert_group(transaction, excerpt, total, shard_ids)
            for stream, total in sums.items()
        }
        if defer_validation:
            defer_validation()
        if halt_reason:
            transaction.halt_run(halt_reason)
        for stream, total in sums.items():
            transaction.insert_rows(schema.UPDATE_TABLES[stream], rows[stream])
            _cover_steps(transaction, total.updates)
        saved_phone_ids = {update.phone_id for submission in accepted for update in submission.updates}
        write_phones(transaction, stored_phones, [excerpt.phones[key] for key in saved_phone_ids])

    def _combine_submissions(self, submissions: Sequence[Submission]) -> dict[Stream, StreamSum[Any]]:
        return {
            stream: combine_sums(self._run, stream, sums)
            for stream in Stream
            if (sums := [submission.sums[stream] for submission in submissions if stream in submission.sums])
        }

    def _read_excerpt(
        self, transaction: RunTransaction, phone_ids: set[bytes], locks_rows: bool
    ) -> LedgerExcerpt:
        """Read the candidates' phones, and every saved step and phone update that they refer to."""
        shard_updates = [update for update in self._candidates if isinstance(update, ShardUpdate)]
        covered_keys = {
            (update.phone_id, index)
            for update in self._candidates
            if isinstance(update, PhoneUpdate)
            for index in update.step_indices
        }
        step_keys = {
            (update.phone_id, step.step_index)
            for update in shard_updates
            for step in (update, update.held_receipt)
            if step is not None
        }
        visit_keys = {(update.phone_id, update.batch_id, update.epoch_index) for update in shard_updates}
        fetch_phones = request_phones(transaction, phone_ids, locks_rows=locks_rows)
        fetch_steps = request_saved_steps(transaction, STEP_KEY, step_keys | covered_keys)
        fetch_visits = request_saved_steps(transaction, VISIT_KEY, visit_keys)
        excerpt = LedgerExcerpt(
            run_state=transaction.run_state,
            epoch_count=transaction.run_row.epoch_count,
            version_numbers=transaction.version_numbers,
            phones=fetch_phones(),
            max_phone_token_count=transaction.run_row.max_phone_token_count,
        )
        if shard_updates and transaction.run_row.cool_down_start_token_count is not None:
            excerpt.progress = transaction.progress
        excerpt.add_steps(fetch_steps() + fetch_visits())
        if excerpt.max_phone_token_count is not None:
            excerpt.unclaimed_phones = find_unclaimed_phones(transaction, list(excerpt.phones))
        covering_keys = {
            (key[0], step.phone_update_index)
            for key in covered_keys
            if (step := excerpt.steps.get(key)) and step.phone_update_index is not None
        }
        excerpt.phone_updates = read_phone_updates(transaction, covering_keys)
        return excerpt

    def _insert_group(
        self, transaction: RunTransaction, excerpt: LedgerExcerpt, total: StreamSum[Any], shard_ids: str
    ) -> list[dict[str, Any]]:
        """Insert the sum, and return the rows of its updates."""
        updates = total.updates
        stream = updates[0].stream
        group_id = secrets.token_bytes(GROUP_ID_BYTES)
        self.groups[stream] = (group_id, total.gradient_sum)
        rows = [
            _build_update_row(update, excerpt) | {"group_id": group_id, "sketch": sketch}
            for update, sketch in zip(updates, total.sketches, strict=True)
        ]
        losses = [
            (update.loss_sum, update.token_count)
            for update in updates
            if isinstance(update, ShardUpdate) and update.loss_sum is not None
        ]
        min_number = excerpt.version_numbers[stream] - MAX_COUNTED_STALENESS
        transaction.insert_row(
            schema.unclaimed_groups,
            group_id=group_id,
            stream=stream,
            shard_id=shard_ids,
            update_count=len(updates),
            sample_count=sum(row["sample_count"] for row in rows),
            token_count=sum(update.token_count for update in updates),
            weighted_token_count=math.fsum(update.weight * update.token_count for update in updates),
            loss_sum=math.fsum(loss_sum for loss_sum, _ in losses),
            loss_token_count=sum(token_count for _, token_count in losses),
            version_sum=sum(max(update.version_number, min_number) for update in updates),
            rounding_sketch=total.rounding_sketch,
            gradient_sum=total.gradient_sum,
        )
        return rows


def _is_near_cool_down_end(progress: RunProgress) -> bool:
    later_token_count = progress.acknowledged_token_count + SERIAL_COOL_DOWN_TOKEN_COUNT
    return dataclasses.replace(progress, acknowledged_token_count=later_token_count).exceeds_cool_down(0)


def _build_update_row(update: AnyUpdate, excerpt: LedgerExcerpt) -> dict[str, Any]:
    steps = [excerpt.steps[update.phone_id, index] for index in update.step_indices]
    row = {
        "phone_id": update.phone_id,
        "step_index": min(update.step_indices),
        "attempt_id": update.attempt_id,
        "sample_count": sum(step.sample_count for step in steps),
        "token_count": update.token_count,
        "version_number": update.version_number,
        "weight": float(update.weight),
    }
    if isinstance(update, ShardUpdate):
        row |= {"batch_id": update.batch_id, "epoch_index": update.epoch_index}
    return row


def _cover_steps(transaction: RunTransaction, updates: Sequence[AnyUpdate]) -> None:
    """Record in each step's row the phone update that covers it."""
    rows = [
        {
            "phone_id": update.phone_id,
            "step_index": index,
            "phone_update_index": lowest_index,
        }
        for update in updates
        if isinstance(update, PhoneUpdate)
        for lowest_index in [min(update.step_indices)]
        for index in update.step_indices
    ]
    transaction.replace_columns(schema.shard_updates, rows)
