"""The ledger of one run: its phones, updates, rounds, versions and shard leases.

Group commits hold the run's lock in shared mode, and state changes hold it exclusively. So shards never
wait for each other, and no update is accepted after a pause, a revocation or the start of draining.
"""

import dataclasses
import functools
from collections.abc import Sequence

import sqlalchemy as sa

from splittune.errors import ConfigurationError, RefusalCode
from splittune.store.creation import create_run
from splittune.store.database import Access
from splittune.store.groups import Group
from splittune.store.leases import limit_reservation, write_lease
from splittune.store.reader import LedgerReader
from splittune.store.records import (
    AllowanceRequest,
    ClusterView,
    RoundProposal,
    RunState,
    ShardLease,
    StoredReceipt,
    Update,
)
from splittune.store.rounds import RoundConflictError, commit_round
from splittune.store.schema import phones, revocations, rounds, runs, shard_leases, unclaimed_groups

__all__ = ["Ledger", "create_run"]

_REVOCATION_COUNT = sa.func.coalesce(sa.func.max(revocations.c.entry_index) + 1, 0)
_SOURCE_STATES = {
    RunState.OPEN: (RunState.OPEN, RunState.PAUSED),
    RunState.PAUSED: (RunState.OPEN, RunState.PAUSED),
    RunState.DRAINING: (RunState.OPEN, RunState.PAUSED, RunState.DRAINING),
}


class Ledger(LedgerReader):
    """Adds the write operations. Each is safe to retry after a StoreUnavailableError."""

    @functools.cached_property
    def _value_count(self) -> int:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            return transaction.value_count

    def enrol_phone(self, phone_id: bytes) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            statement = self._database.build_insert(phones).on_conflict_do_nothing()
            transaction.connection.execute(
                statement, {"run_id": self.run_id, "phone_id": phone_id, "is_revoked": False}
            )

    def commit_group(self, shard_id: str, updates: Sequence[Update]) -> list[StoredReceipt | RefusalCode]:
        """Return a receipt or a refusal for each update. A duplicate always gets the original receipt."""
        group = Group(self.run_id, shard_id, updates, self._value_count)
        with self._open_transaction(Access.WRITE, shared_lock=True) as transaction:
            return group.commit(transaction)

    def commit_round(self, proposal: RoundProposal) -> bool:
        """Return False, changing nothing, if the proposal is out of date or the run is halted."""
        try:
            with self._open_transaction(Access.WRITE) as transaction:
                commit_round(transaction, proposal)
        except RoundConflictError:
            return False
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

    def halt_run(self, reason: str) -> None:
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            transaction.halt_run(reason)

    def renew_lease(self, lease: ShardLease, request: AllowanceRequest) -> ClusterView:
        with self._open_transaction(Access.WRITE) as transaction:
            reservation = write_lease(transaction, lease, request, self.settings.lease_seconds)
            unclaimed_token_count = transaction.read_value(
                unclaimed_groups, sa.func.sum(unclaimed_groups.c.token_count)
            )
            view = ClusterView(
                run_state=transaction.run_state,
                version_number=transaction.version_number,
                claimed_token_count=transaction.read_value(
                    rounds, rounds.c.total_token_count, rounds.c.number == transaction.version_number
                ),
                unclaimed_token_count=int(unclaimed_token_count or 0),
                allowance_token_count=reservation.held_token_count,
                shards=self._read_current_leases(transaction),
                revocation_count=transaction.read_value(revocations, _REVOCATION_COUNT),
            )
        if reservation.token_count == reservation.held_token_count:
            return view
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            confirmed = limit_reservation(transaction, lease.shard_id, reservation, request.limit_token_count)
        return dataclasses.replace(view, allowance_token_count=confirmed.token_count)

    def release_lease(self, shard_id: str) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            transaction.delete_rows(shard_leases, shard_leases.c.shard_id == shard_id)

    def drain_shard(self, shard_id: str) -> None:
        """Mark a shard's lease as draining until it is released. The shard sees this in its next view."""
        with self._open_transaction(Access.WRITE) as transaction:
            if not transaction.update_rows(
                shard_leases, shard_leases.c.shard_id == shard_id, is_draining=True, is_drain_requested=True
            ):
                shard_ids = [lease.shard_id for lease in self._read_current_leases(transaction)]
                raise ConfigurationError(f"shard_id is {shard_id!r}; the run's shards are {shard_ids}")

    def revoke_phone(self, phone_id: bytes) -> None:
        """Refuse the phone's future updates and delete its references. Its acknowledged updates stay."""
        self._append_revocation(phone_id, is_revoked=True)

    def delete_phone_references(self, phone_id: bytes) -> None:
        self._append_revocation(phone_id, is_revoked=False)

    def _append_revocation(self, phone_id: bytes, *, is_revoked: bool) -> None:
        # The exclusive lock also makes entries visible in index order, without gaps.
        with self._open_transaction(Access.WRITE, shared_lock=False) as transaction:
            was_revoked = transaction.read_value(phones, phones.c.is_revoked, phones.c.phone_id == phone_id)
            if was_revoked is None:
                raise ConfigurationError(f"phone_id is {phone_id.hex()}; no such phone is enrolled")
            is_revoked = is_revoked or was_revoked
            transaction.update_rows(phones, phones.c.phone_id == phone_id, is_revoked=is_revoked)
            entry_index = transaction.read_value(revocations, _REVOCATION_COUNT)
            transaction.insert_row(
                revocations, entry_index=entry_index, phone_id=phone_id, is_revoked=is_revoked
            )
