"""The ledger's read operations."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Self

import numpy as np
import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError
from splittune.store.creation import migrate_database, open_database
from splittune.store.database import Access
from splittune.store.records import (
    AdapterVersion,
    Backlog,
    Checkpoint,
    GroupRecord,
    OptimizerState,
    PhoneRecord,
    Revocation,
    RoundRecord,
    RunStatus,
    ShardLease,
    StoredReceipt,
    UpdateRecord,
)
from splittune.store.schema import (
    optimizer_states,
    phones,
    revocations,
    rounds,
    runs,
    shard_leases,
    unclaimed_groups,
    updates,
    versions,
)
from splittune.store.transaction import RunTransaction

UPDATE_PAGE_SIZE = 5000
ROUND_PAGE_SIZE = 200
RECENT_LOSS_ROUND_COUNT = 10


class LedgerReader:
    """Blocking and thread-safe. Results are durable, except those of the `peek_` methods.

    Every method raises StoreUnavailableError on an unknown outcome, and LedgerRollbackError if the store
    does not hold the run. The constructor does not connect.
    """

    def __init__(self, settings: StoreSettings, run_id: bytes) -> None:
        self.settings = settings
        self.run_id = run_id
        self._database = open_database(settings)
        self._is_migrated = False

    def close(self) -> None:
        self._database.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @contextlib.contextmanager
    def _open_transaction(
        self, access: Access = Access.READ, *, shared_lock: bool | None = None
    ) -> Iterator[RunTransaction]:
        """`shared_lock` selects the mode of the run's lock, which is taken before the state is read."""
        if not self._is_migrated:
            migrate_database(self._database)
            self._is_migrated = True
        with self._database.open_transaction(access) as connection:
            if shared_lock is not None:
                self._database.acquire_lock(connection, self.run_id, shared=shared_lock)
            yield RunTransaction(self._database, connection, self.run_id)

    def read_manifest(self) -> bytes:
        with self._open_transaction() as transaction:
            return transaction.read_value(runs, runs.c.manifest)

    def read_phone(self, phone_id: bytes) -> PhoneRecord | None:
        with self._open_transaction() as transaction:
            is_revoked = transaction.read_value(phones, phones.c.is_revoked, phones.c.phone_id == phone_id)
            receipts = transaction.read_records(
                updates,
                StoredReceipt,
                updates.c.phone_id == phone_id,
                order_by=[updates.c.step_index.desc()],
                limit=1,
            )
        if is_revoked is None:
            return None
        return PhoneRecord(is_revoked=is_revoked, last_receipt=next(iter(receipts), None))

    def find_receipt(self, phone_id: bytes, step_index: int) -> StoredReceipt | None:
        with self._open_transaction() as transaction:
            receipts = transaction.read_records(
                updates, StoredReceipt, updates.c.phone_id == phone_id, updates.c.step_index == step_index
            )
        return next(iter(receipts), None)

    def find_version(self, number: int | None = None) -> AdapterVersion | None:
        """Return a version, by default the latest, or None if it is pruned or does not exist yet."""
        with self._open_transaction() as transaction:
            number = transaction.version_number if number is None else number
            return next(
                iter(transaction.read_records(versions, AdapterVersion, versions.c.number == number)), None
            )

    def read_version(self, number: int | None = None) -> AdapterVersion:
        version = self.find_version(number)
        if version is None:
            raise ConfigurationError(
                f"version is {number}; the store retains {self.list_retained_versions()}"
            )
        return version

    def read_version_digest(self, number: int) -> bytes | None:
        """Return the digest of any version, pruned or not, or None if it does not exist."""
        with self._open_transaction() as transaction:
            return transaction.read_value(rounds, rounds.c.digest, rounds.c.number == number)

    def list_retained_versions(self) -> list[int]:
        with self._open_transaction() as transaction:
            return sorted(
                transaction.connection.scalars(transaction.select_rows(versions, [versions.c.number]))
            )

    def list_revocations(self, start_index: int = 0) -> list[Revocation]:
        index = revocations.c.entry_index
        with self._open_transaction() as transaction:
            return transaction.read_records(revocations, Revocation, index >= start_index, order_by=[index])

    def read_status(self) -> RunStatus:
        """Return the run's totals, in a time that does not depend on the number of updates or rounds."""
        with self._open_transaction() as transaction:
            recent = transaction.read_records(
                rounds, RoundRecord, order_by=[rounds.c.number.desc()], limit=RECENT_LOSS_ROUND_COUNT
            )
            groups = transaction.read_records(unclaimed_groups, GroupRecord)
            losses = [record.loss for record in recent if record.loss is not None]
            unclaimed_token_count = sum(group.token_count for group in groups)
            return RunStatus(
                state=transaction.run_state,
                halt_reason=transaction.read_value(runs, runs.c.halt_reason),
                version_number=transaction.version_number,
                phone_count=transaction.read_value(phones, sa.func.count()),
                update_count=recent[0].total_update_count + sum(group.update_count for group in groups),
                sample_count=recent[0].total_sample_count + sum(group.sample_count for group in groups),
                token_count=recent[0].total_token_count + unclaimed_token_count,
                unclaimed_token_count=unclaimed_token_count,
                recent_loss=sum(losses) / len(losses) if losses else None,
                shards=self._read_current_leases(transaction),
            )

    def _read_current_leases(self, transaction: RunTransaction) -> tuple[ShardLease, ...]:
        is_current = shard_leases.c.expires_at > self._database.current_time
        return tuple(
            transaction.read_records(shard_leases, ShardLease, is_current, order_by=[shard_leases.c.shard_id])
        )

    def iterate_rounds(self, start_number: int = 0) -> Iterator[RoundRecord]:
        """Yield rounds in order, one transaction for each page."""
        while True:
            with self._open_transaction() as transaction:
                page = transaction.read_records(
                    rounds,
                    RoundRecord,
                    rounds.c.number >= start_number,
                    order_by=[rounds.c.number],
                    limit=ROUND_PAGE_SIZE,
                )
            yield from page
            if len(page) < ROUND_PAGE_SIZE:
                return
            start_number = page[-1].number + 1

    def list_rounds(self) -> list[RoundRecord]:
        """Return the rounds that applied updates: all but round 0."""
        return list(self.iterate_rounds(1))

    def iterate_updates(self) -> Iterator[UpdateRecord]:
        """Yield updates ordered by phone ID and step index, one transaction for each page."""
        key_columns = [updates.c.phone_id, updates.c.step_index]
        last_key = (b"", -1)
        while True:
            with self._open_transaction() as transaction:
                page = transaction.read_records(
                    updates,
                    UpdateRecord,
                    sa.tuple_(*key_columns) > last_key,
                    order_by=key_columns,
                    limit=UPDATE_PAGE_SIZE,
                )
            yield from page
            if len(page) < UPDATE_PAGE_SIZE:
                return
            last_key = (page[-1].phone_id, page[-1].step_index)

    def peek_backlog(self) -> Backlog:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            groups = transaction.read_records(
                unclaimed_groups, GroupRecord, order_by=[unclaimed_groups.c.committed_at]
            )
        return Backlog(
            run_state=transaction.run_state, version_number=transaction.version_number, groups=tuple(groups)
        )

    def peek_gradient_sums(self, group_ids: Sequence[bytes]) -> dict[bytes, np.ndarray]:
        """Return the sums of those groups that are still unclaimed."""
        group_id = unclaimed_groups.c.group_id
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            query = transaction.select_rows(
                unclaimed_groups, [group_id, unclaimed_groups.c.gradient_sum], group_id.in_(group_ids)
            )
            return {row.group_id: row.gradient_sum for row in transaction.connection.execute(query)}

    def peek_checkpoint(self) -> Checkpoint:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            number = transaction.version_number
            return Checkpoint(
                version=transaction.read_records(versions, AdapterVersion, versions.c.number == number)[0],
                optimizer=transaction.read_records(optimizer_states, OptimizerState)[0],
                total_token_count=transaction.read_value(
                    rounds, rounds.c.total_token_count, rounds.c.number == number
                ),
            )
