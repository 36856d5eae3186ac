"""The ledger of one run: its phones, shard leases, and each stream's updates, rounds and versions.

Group commits hold the run's lock in shared mode, and state changes hold it exclusively. So commits wait for
each other only over the same phone, and no update is accepted after a pause or the start of draining.
The last commits of a cool-down also hold it exclusively, so that together they keep to its token limit.
"""

import contextlib
import functools
import time
from collections.abc import Mapping, Sequence
from typing import TypeVar

import sqlalchemy as sa

from splittune.errors import ConfigurationError, RefusalCode, RefusalError
from splittune.store import activity, completions, succession
from splittune.store.creation import create_run
from splittune.store.database import Access, WriteConflictError
from splittune.store.evaluations import EvaluationLedger
from splittune.store.groups import GroupCommit
from splittune.store.leases import (
    LeaseMonitor,
    delete_aggregator_lease,
    expire_copied_leases,
    expire_lease,
    request_aggregator_leases,
    request_claims,
    request_leases,
    write_aggregator_contact,
    write_aggregator_lease,
    write_lease,
)
from splittune.store.optimizer_states import write_optimizer_state
from splittune.store.phones import apply_plan, insert_phone, request_phones, write_plan
from splittune.store.records import (
    AggregatorContact,
    AggregatorLease,
    PhoneRecord,
    PhoneResumption,
    RoundProposal,
    RunState,
    RunView,
    ShardLease,
    StoredReceipt,
    Stream,
    StreamHead,
    UsedToken,
)
from splittune.store.rotations import Rotation, SecretKind, decode_rotations, encode_rotations
from splittune.store.rounds import (
    RoundConflictError,
    commit_round,
    delete_detached_batch,
    is_deletion_deferred,
)
from splittune.store.schema import (
    aggregator_contacts,
    aggregator_leases,
    phones,
    revocations,
    runs,
    shard_leases,
    unclaimed_groups,
)
from splittune.store.steps import request_attempt_id, request_step_range
from splittune.store.submissions import RunConstants, Submission, Submit, submit_updates
from splittune.store.transaction import RUN_ID, RunTransaction
from splittune.store.update_rules import AnyUpdate, Outcome

__all__ = ["Ledger", "create_run"]

Lease = TypeVar("Lease", ShardLease, AggregatorLease)

_RELEASED_RENEWAL_ID = b"released"
_COUNT_REVOCATIONS = sa.select(sa.func.coalesce(sa.func.max(revocations.c.entry_index) + 1, 0)).where(
    revocations.c.run_id == RUN_ID
)
_SOURCE_STATES = {
    RunState.OPEN: (RunState.OPEN, RunState.PAUSED),
    RunState.PAUSED: (RunState.OPEN, RunState.PAUSED),
    RunState.DRAINING: (RunState.OPEN, RunState.PAUSED, RunState.DRAINING),
}


class Ledger(EvaluationLedger):
    """Adds the write operations. Each is safe to retry after a StoreUnavailableError."""

    @functools.cached_property
    def run_constants(self) -> RunConstants:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            run = transaction.run_row
        value_counts = {Stream.SHARD: run.shard_value_count, Stream.PHONE: run.phone_value_count}
        return RunConstants(self.run_id, value_counts, run.clip_norm)

    @functools.cached_property
    def _lease_monitors(self) -> dict[sa.Table, LeaseMonitor]:
        return {
            table: LeaseMonitor(self.settings.lease_seconds) for table in (shard_leases, aggregator_leases)
        }

    def enrol_phone(
        self,
        phone_id: bytes,
        is_evaluating: bool = False,
        planned_token_count: int = 0,
        token_id: bytes | None = None,
    ) -> PhoneRecord:
        """Enrol the phone and record its plan. A repeated enrolment keeps the first role."""
        with self._open_transaction(Access.WRITE) as transaction:
            insert_phone(transaction, phone_id, is_evaluating, token_id)
            record = write_plan(transaction, phone_id, planned_token_count)
        if record is None:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "enrolment_token has already enrolled another phone")
        return record

    def list_used_tokens(self) -> list[UsedToken]:
        with self._open_transaction(is_bulk=True) as transaction:
            has_token = phones.c.token_id.is_not(None)
            return transaction.read_records(phones, UsedToken, has_token, order_by=[phones.c.token_id])

    def report_plan(self, phone_id: bytes, planned_token_count: int) -> PhoneRecord | None:
        """Record the phone's tokens over all epochs, saved ones included. Return None if it is unknown."""
        with self._open_transaction(Access.WRITE) as transaction:
            return write_plan(transaction, phone_id, planned_token_count)

    def resume_phone(
        self,
        phone_id: bytes,
        planned_token_count: int,
        held_receipts: Mapping[Stream, StoredReceipt],
        start_index: int,
        limit: int,
    ) -> PhoneResumption | None:
        """Do `report_plan`, `has_receipt` and `list_saved_steps`.

        A paced phone joins about once for each step, and all phones join after an outage. So with an
        unchanged plan, this takes one round trip and no lock.
        """
        with self._open_transaction(defers_reads=True) as transaction:
            fetch_phones = request_phones(transaction, [phone_id], locks_rows=False)
            fetch_attempt_ids = {
                stream: request_attempt_id(transaction, stream, phone_id, receipt.step_index)
                for stream, receipt in held_receipts.items()
            }
            fetch_steps = request_step_range(transaction, phone_id, start_index, limit)
        transaction.require_run()
        record = fetch_phones().get(phone_id)
        if record is None:
            return None
        if apply_plan(transaction, record, planned_token_count) != record:
            self.report_plan(phone_id, planned_token_count)
        return PhoneResumption(
            missing_receipts={
                stream: receipt
                for stream, receipt in held_receipts.items()
                if fetch_attempt_ids[stream]() != receipt.attempt_id
            },
            saved_steps=fetch_steps(),
        )

    def commit_group(
        self, shard_id: str, updates: Sequence[AnyUpdate], submit: Submit | None = None
    ) -> list[Outcome]:
        """Do `submit_updates`, by default with transactions of this process."""
        return submit_updates(self.run_constants, shard_id, updates, submit or self.commit_submission)

    def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        return self.commit_submissions([submission]).outcomes[0]

    def commit_submissions(self, submissions: Sequence[Submission]) -> GroupCommit:
        """Save, with one sum for each stream, every submission whose updates are all new."""
        commit = GroupCommit(self.run_constants, submissions)
        if self._database.has_concurrent_writes:
            for shared_lock in (None, True):
                with contextlib.suppress(WriteConflictError):
                    return self._write_group(commit, shared_lock)
        return self._write_group(commit, shared_lock=False)

    def _write_group(self, commit: GroupCommit, shared_lock: bool | None) -> GroupCommit:
        with self._open_transaction(Access.WRITE, shared_lock=shared_lock, defers_reads=True) as transaction:
            commit.write_updates(transaction, shared_lock)
        return commit

    def commit_round(self, proposal: RoundProposal) -> bool:
        """Return False, changing nothing, if the proposal is out of date or the run is halted."""
        try:
            with self._open_transaction(Access.WRITE, defers_reads=True) as transaction:
                commit_round(transaction, proposal)
        except RoundConflictError:
            return False
        return True

    def is_deletion_deferred(self, proposal: RoundProposal) -> bool:
        """Return whether `commit_round` leaves the proposal's sums to `delete_detached_groups`."""
        return is_deletion_deferred(self._database, proposal)

    def delete_detached_groups(self) -> int:
        """Delete one batch of the sums that large rounds have applied. Return 0 once none is left."""
        with self._open_transaction(Access.WRITE) as transaction:
            return delete_detached_batch(transaction)

    def save_optimizer_state(self, head: StreamHead, max_round_count: int) -> bool:
        """Save the momentum and covariances. Return False if `max_round_count` rounds followed."""
        max_pause_seconds = self.settings.timeout_seconds if self._database.has_concurrent_writes else 0.0
        with self._open_transaction(Access.WRITE, is_bulk=True) as transaction:
            if transaction.version_numbers[head.version.stream] >= head.version.number + max_round_count:
                return False
            write_optimizer_state(transaction, head.version.stream, head.optimizer, max_pause_seconds)
        return True

    def seal_run(self) -> RunState:
        """Seal the run if it is draining and nothing is unclaimed. Return the resulting state."""
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            if not transaction.read_value(unclaimed_groups, sa.func.count()):
                transaction.update_rows(
                    runs, runs.c.state == RunState.DRAINING.value, state=RunState.SEALED.value
                )
            return RunState(transaction.read_value(runs, runs.c.state))

    def set_run_state(self, state: RunState) -> None:
        """Pause, resume or drain the run. Draining is irreversible, and does nothing to a sealed run."""
        sources = [source.value for source in _SOURCE_STATES.get(state, ())]
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            is_changed = transaction.update_rows(runs, runs.c.state.in_(sources), state=state.value)
        if not is_changed and (transaction.run_state, state) != (RunState.SEALED, RunState.DRAINING):
            raise ConfigurationError(f"the run is {transaction.run_state} and cannot be set to {state}")

    def finish_run(self) -> None:
        """Start the cool-down, after which an aggregator drains the run.

        A run drains at once if it is not open, or has no planned tokens left and all its phone updates.
        """
        covered_token_count = self.read_status().phone_stream.token_count
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            token_count = transaction.progress.acknowledged_token_count
            expects_updates = transaction.progress.reported_token_count > covered_token_count
            if transaction.run_state is RunState.OPEN and expects_updates:
                is_first_request = runs.c.cool_down_start_token_count.is_(None)
                transaction.update_rows(runs, is_first_request, cool_down_start_token_count=token_count)
                return
        self.set_run_state(RunState.DRAINING)

    def announce_next_run(self, url: str) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            transaction.update_rows(runs, next_run_url=url)

    def read_next_run_url(self) -> str:
        with self._open_transaction() as transaction:
            return str(transaction.run_row.next_run_url)

    def read_enrolment_policy(self) -> succession.EnrolmentPolicy:
        with self._open_transaction(is_bulk=True) as transaction:
            return succession.read_enrolment_policy(transaction)

    def write_enrolment_policy(self, policy: succession.EnrolmentPolicy) -> None:
        with self._open_transaction(Access.WRITE, is_bulk=True) as transaction:
            succession.write_enrolment_policy(transaction, policy)

    def write_traffic(self, process_id: bytes, byte_counts: dict[bytes, tuple[int, int]]) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            activity.write_traffic(transaction, process_id, byte_counts)

    def read_traffic(self) -> list[activity.PhoneTraffic]:
        with self._open_transaction(is_bulk=True) as transaction:
            return activity.read_traffic(transaction)

    def read_activity(self) -> activity.RunActivity:
        with self._open_transaction() as transaction:
            return activity.read_activity(transaction)

    def list_rotations(self) -> tuple[Rotation, ...]:
        with self._open_transaction() as transaction:
            return decode_rotations(transaction.run_row.rotations)

    def append_rotation(self, rotation: Rotation) -> None:
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            rotations = decode_rotations(transaction.run_row.rotations)
            transaction.update_rows(runs, rotations=encode_rotations((*rotations, rotation)))

    def retire_previous_values(self, kind: SecretKind) -> None:
        """Leave only the newest value valid. One transaction selects it, so a concurrent rotation stays."""
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            rotations = decode_rotations(transaction.run_row.rotations)
            if values := [rotation.value for rotation in rotations if rotation.kind is kind]:
                retirement = Rotation(kind, values[-1])
                transaction.update_rows(runs, rotations=encode_rotations((*rotations, retirement)))

    def halt_run(self, reason: str) -> None:
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            transaction.halt_run(reason)

    def renew_lease(self, lease: ShardLease | None) -> RunView:
        """Without `lease`, only read the view."""
        with self._open_transaction(Access.WRITE, defers_reads=True) as transaction:
            expire_copied_leases(transaction)
            if lease is not None:
                write_lease(transaction, lease)
            transaction.defer_totals()
            fetch_revocation_count = transaction.defer_statement(_COUNT_REVOCATIONS)
            fetch_claims = request_claims(transaction)
            fetch_aggregators = request_aggregator_leases(transaction)
            fetch_leases = request_leases(transaction)
        self._database.terminate_expired_transactions()
        shards, aggregators = fetch_leases(), fetch_aggregators()
        return RunView(
            run_state=transaction.run_state,
            progress=transaction.progress,
            version_numbers=transaction.version_numbers,
            unclaimed_token_counts=transaction.unclaimed_token_counts,
            shards=self._expire_leases(shard_leases, shards),
            claims=fetch_claims(),
            aggregators=tuple(aggregators.values()),
            lease_urls={key: lease.url for leases in (shards, aggregators) for key, lease in leases.items()},
            revocation_count=fetch_revocation_count()[0][0],
            next_run_url=transaction.run_row.next_run_url,
            rotations=decode_rotations(transaction.run_row.rotations),
        )

    def renew_aggregator_lease(
        self, lease: AggregatorLease, last_contact: AggregatorContact | None = None
    ) -> tuple[dict[Stream, int], int, float]:
        """Return the latest version numbers, the number of aggregators and the store's time.

        Delete expired leases, and record `last_contact`. This renewal may commit without a confirmation.
        """
        with self._open_transaction(Access.WRITE, defers_reads=True) as transaction:
            expire_copied_leases(transaction)
            write_aggregator_lease(transaction, lease)
            if last_contact is not None:
                write_aggregator_contact(transaction, lease, last_contact)
            fetch_leases = request_aggregator_leases(transaction)
            fetch_time = transaction.defer_statement(sa.select(self._database.current_time))
        self._database.terminate_expired_transactions()
        leases = self._expire_leases(aggregator_leases, fetch_leases())
        return transaction.version_numbers, len(leases), fetch_time()[0][0]

    def list_aggregator_contacts(self) -> list[AggregatorContact]:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            return transaction.read_records(aggregator_contacts, AggregatorContact)

    def release_aggregator_lease(self, lease: AggregatorLease) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            delete_aggregator_lease(transaction, access_token=lease.access_token)

    def observe_leases(self) -> tuple[ShardLease, ...]:
        """Return the current leases. Like `renew_lease`, repeated calls expire those that are not renewed."""
        with self._open_transaction(Access.UNCONFIRMED_READ, defers_reads=True) as transaction:
            fetch_leases = request_leases(transaction)
        transaction.require_run()
        return self._expire_leases(shard_leases, fetch_leases())

    def _expire_leases(self, table: sa.Table, leases: dict[bytes, Lease]) -> tuple[Lease, ...]:
        """Expire the leases of `table` that this process saw unrenewed, and return the others."""
        for renewal_id in self._lease_monitors[table].find_expired_renewals(leases, time.monotonic()):
            with self._open_transaction(Access.WRITE, defers_reads=True) as transaction:
                expire_lease(transaction, table, renewal_id)
            del leases[renewal_id]
        return tuple(leases.values())

    def release_lease(self, shard_id: str) -> None:
        """The row stays for `find_known_shards`, since the shard may return with its references."""
        with self._open_transaction(Access.WRITE) as transaction:
            transaction.update_rows(
                shard_leases,
                shard_leases.c.shard_id == shard_id,
                renewal_id=_RELEASED_RENEWAL_ID,
                is_expired=True,
                is_drain_requested=False,
            )

    def find_known_shards(self, shard_ids: Sequence[str]) -> list[str]:
        """Return those of `shard_ids` that have ever held a lease."""
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            column = shard_leases.c.shard_id
            query = transaction.select_rows(shard_leases, [column], column.in_(shard_ids))
            return list(transaction.connection.scalars(query))

    def drain_shard(self, shard_id: str) -> None:
        """Mark a shard's lease as draining until its release or `cancel_drain`. The shard's view shows it."""
        with self._open_transaction(Access.WRITE) as transaction:
            if not transaction.update_rows(
                shard_leases,
                shard_leases.c.shard_id == shard_id,
                shard_leases.c.renewal_id != _RELEASED_RENEWAL_ID,
                is_draining=True,
                is_drain_requested=True,
            ):
                shard_ids = [lease.shard_id for lease in request_leases(transaction)().values()]
                raise ConfigurationError(f"shard_id is {shard_id!r}; the run's shards are {shard_ids}")

    def cancel_drain(self, shard_id: str) -> None:
        """Discard a `drain_shard` request to an earlier process, which ended without releasing its lease."""
        with self._open_transaction(Access.WRITE) as transaction:
            conditions = shard_leases.c.shard_id == shard_id, shard_leases.c.is_drain_requested
            transaction.update_rows(shard_leases, *conditions, is_drain_requested=False)

    def revoke_phone(self, phone_id: bytes, previous_run_ids: Sequence[bytes] = ()) -> None:
        """Refuse the phone's future updates and delete its references. Its acknowledged updates stay."""
        with self._open_transaction(Access.WRITE) as transaction:
            succession.insert_former_phone(transaction, phone_id, previous_run_ids)
            # The lock on the phone's row orders the revocation with the phone's commits.
            transaction.update_rows(
                phones, phones.c.phone_id == phone_id, is_revoked=True, is_withdrawn=False
            )
            write_plan(transaction, phone_id, 0)
            self._append_revocation(transaction, phone_id, None)

    def withdraw_phone(self, phone_id: bytes) -> None:
        """Revoke the phone at its own request, also before it enrols, unless it is already revoked."""
        with self._open_transaction(Access.WRITE) as transaction:
            succession.insert_withdrawing_phone(transaction, phone_id)
            record = write_plan(transaction, phone_id, 0)
            if record is not None and not record.is_revoked:
                is_phone = phones.c.phone_id == phone_id
                transaction.update_rows(phones, is_phone, is_revoked=True, is_withdrawn=True)
                self._append_revocation(transaction, phone_id, None)

    def record_completion(self, phone_id: bytes) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            completions.record_completion(transaction, phone_id)

    def peek_completions(self, phone_ids: Sequence[bytes]) -> list[completions.PhoneCompletion]:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            return completions.read_completions(transaction, phone_ids)

    def peek_active_batches(self, phone_ids: Sequence[bytes]) -> set[tuple[bytes, bytes]]:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            return completions.read_active_batches(transaction, phone_ids)

    def delete_phone_references(self, phone_id: bytes, shard_id: str | None = None) -> None:
        """Order one shard, or by default all, to delete the phone's references.

        A phone may order this of one shard once, and once more for each saved step, which bounds its rows.
        """
        with self._open_transaction(Access.WRITE) as transaction:
            if shard_id is not None:
                record = request_phones(transaction, [phone_id], locks_rows=True)().get(phone_id)
                is_same = (revocations.c.phone_id == phone_id, revocations.c.shard_id == shard_id)
                if (
                    record
                    and transaction.read_value(revocations, sa.func.count(), *is_same) > record.step_count
                ):
                    return
            self._append_revocation(transaction, phone_id, shard_id)

    def _append_revocation(self, transaction: RunTransaction, phone_id: bytes, shard_id: str | None) -> None:
        # The lock makes entries visible in index order, without gaps.
        self._database.acquire_lock(transaction.connection, b"revocations" + self.run_id, shared=False)
        is_revoked = transaction.read_value(phones, phones.c.is_revoked, phones.c.phone_id == phone_id)
        if is_revoked is None:
            raise ConfigurationError(f"phone_id is {phone_id.hex()}; no such phone is enrolled")
        transaction.insert_row(
            revocations,
            entry_index=transaction.execute_statement(_COUNT_REVOCATIONS).scalar_one(),
            phone_id=phone_id,
            is_revoked=is_revoked,
            shard_id=shard_id,
        )
