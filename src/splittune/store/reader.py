"""The ledger's read operations."""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from typing import Self, TypeVar

import numpy as np
import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError
from splittune.store.creation import migrate_database, open_database
from splittune.store.database import Access
from splittune.store.optimizer_states import read_optimizer_vectors
from splittune.store.records import (
    AdapterVersion,
    Backlog,
    FullAdapters,
    Participation,
    PhoneRecord,
    Revocation,
    RoundRecord,
    RunStatus,
    SavedPhoneUpdate,
    SavedStep,
    ShardUpdateRecord,
    StoredReceipt,
    Stream,
    StreamHead,
    UpdateRecord,
)
from splittune.store.schema import (
    phone_updates,
    phones,
    revocations,
    rounds,
    runs,
    shard_updates,
    stream_heads,
    unclaimed_groups,
)
from splittune.store.status import read_status, request_groups
from splittune.store.steps import (
    find_unclaimed_phones,
    read_phone_updates,
    request_attempt_id,
    request_step_range,
)
from splittune.store.transaction import RUN_ID, RunTransaction
from splittune.store.versions import (
    DamagedWeightsError,
    compute_content_digest,
    find_version,
    find_version_digest,
    list_exportable_versions,
    list_incomplete_versions,
    list_retained_versions,
    read_average,
    read_chain_ends,
    read_full_adapters,
    read_version,
)
from splittune.training.optimizer_state import OptimizerState

UPDATE_PAGE_SIZE = 5000
ROUND_PAGE_SIZE = 200

logger = logging.getLogger(__name__)

AnyUpdateRecord = TypeVar("AnyUpdateRecord", bound=UpdateRecord)

_SELECT_GRADIENT_SUMS = sa.select(unclaimed_groups.c.group_id, unclaimed_groups.c.gradient_sum).where(
    unclaimed_groups.c.run_id == RUN_ID,
    unclaimed_groups.c.group_id.in_(sa.bindparam("group_ids", expanding=True)),
)


class LedgerReader:
    """Blocking and thread-safe. Results are durable, except those of the `peek_` methods.

    Every method raises StoreUnavailableError on an unknown outcome, and LedgerRollbackError if the store
    does not hold the run. The constructor does not connect.
    """

    def __init__(self, settings: StoreSettings, run_id: bytes, manifest: bytes | None = None) -> None:
        """With `manifest`, every transaction raises ConfigurationError unless the run has that one."""
        self.settings = settings
        self.run_id = run_id
        self._database = open_database(settings)
        self._is_migrated = False
        self._unverified_manifest = manifest

    def close(self) -> None:
        self._database.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @contextlib.contextmanager
    def _open_transaction(
        self,
        access: Access = Access.READ,
        *,
        shared_lock: bool | None = None,
        defers_reads: bool = False,
        is_bulk: bool = False,
    ) -> Iterator[RunTransaction]:
        """`shared_lock` selects the mode of the run's lock, which is taken before the state is read.

        With `defers_reads`, the run's row arrives with the caller's first reads, and the caller must use it.
        """
        if not self._is_migrated:
            migrate_database(self._database, self.settings)
            self._is_migrated = True
        with self._database.open_transaction(access, is_bulk=is_bulk) as connection:
            if shared_lock is not None:
                self._database.defer_lock(connection, self.run_id, shared=shared_lock)
            transaction = RunTransaction(self._database, connection, self.run_id)
            if self._unverified_manifest is not None:
                self._verify_manifest(transaction, self._unverified_manifest)
            if not defers_reads:
                transaction.require_run()
            yield transaction

    def _verify_manifest(self, transaction: RunTransaction, manifest: bytes) -> None:
        stored = transaction.read_value(runs, runs.c.manifest)
        # The transaction reports a missing run.
        if stored is None:
            return
        if stored != manifest:
            raise ConfigurationError(
                f"phone/manifest.json differs from the manifest of run {self.run_id.hex()} in the store; "
                "a run's settings cannot change, so restore the file that `init` wrote"
            )
        self._unverified_manifest = None

    def find_local_address(self) -> str:
        return self._database.find_local_address()

    def read_manifest(self) -> bytes:
        with self._open_transaction() as transaction:
            return transaction.read_value(runs, runs.c.manifest)

    def read_joint_version_count(self) -> int:
        """Return the number of versions from schema version 1, whose digests cover both streams."""
        with self._open_transaction() as transaction:
            return transaction.run_row.legacy_version_count

    def read_phone(self, phone_id: bytes) -> PhoneRecord | None:
        with self._open_transaction() as transaction:
            return transaction.find_record(phones, PhoneRecord, phone_id=phone_id)

    def is_phone_revoked(self, phone_id: bytes) -> bool:
        record = self.read_phone(phone_id)
        return record is not None and record.is_revoked

    def read_participation(self, phone_id: bytes) -> Participation:
        with self._open_transaction() as transaction:
            record = transaction.find_record(phones, PhoneRecord, phone_id=phone_id)
            return Participation(
                token_count=record.acknowledged_token_count if record else 0,
                has_unclaimed_update=bool(find_unclaimed_phones(transaction, [phone_id])),
            )

    def read_largest_participation(self) -> int:
        """Return the most tokens that one phone has saved."""
        with self._open_transaction() as transaction:
            return transaction.read_value(phones, sa.func.max(phones.c.acknowledged_token_count)) or 0

    def list_saved_steps(
        self, phone_id: bytes, start_index: int = 0, limit: int | None = None
    ) -> list[SavedStep]:
        """Return the phone's first `limit` steps from `start_index` on, in index order."""
        with self._open_transaction() as transaction:
            return request_step_range(transaction, phone_id, start_index, limit)()

    def has_receipt(self, stream: Stream, phone_id: bytes, receipt: StoredReceipt) -> bool:
        """Return whether the update of `stream` that covers the receipt's step has its attempt ID."""
        with self._open_transaction() as transaction:
            return (
                request_attempt_id(transaction, stream, phone_id, receipt.step_index)() == receipt.attempt_id
            )

    def find_saved_step(self, phone_id: bytes, step_index: int) -> SavedStep | None:
        with self._open_transaction() as transaction:
            return transaction.find_record(shard_updates, SavedStep, phone_id=phone_id, step_index=step_index)

    def find_phone_update(self, phone_id: bytes, step_index: int) -> SavedPhoneUpdate | None:
        """Return the phone update that covers a step."""
        with self._open_transaction() as transaction:
            step = transaction.find_record(shard_updates, SavedStep, phone_id=phone_id, step_index=step_index)
            if step is None or step.phone_update_index is None:
                return None
            key = (phone_id, step.phone_update_index)
            return read_phone_updates(transaction, [key]).get(key)

    def find_version(self, stream: Stream, number: int | None = None) -> AdapterVersion | None:
        """Return a version, by default the latest, or None if it is pruned or does not exist yet."""
        with self._open_transaction() as transaction:
            return find_version(transaction, stream, number)

    def read_version(self, stream: Stream, number: int | None = None) -> AdapterVersion:
        with self._open_transaction() as transaction:
            return read_version(transaction, stream, number)

    def read_latest_descendant(self, held: AdapterVersion) -> AdapterVersion:
        """Return the latest version of a stream. Raises LedgerRollbackError if its chain lacks `held`."""
        with self._open_transaction(defers_reads=True) as transaction:
            held_digest, latest, content_digest = read_chain_ends(transaction, held)
        # Outside the transaction, so that a deposed primary's answer is not taken for a rollback.
        if held_digest != held.digest:
            raise LedgerRollbackError(
                f"the store lacks {held.stream} version {held.number}, which a shard has used"
            )
        if latest.number > held.number and (
            compute_content_digest(latest.weights, latest.canonical) != content_digest
        ):
            raise LedgerRollbackError(f"{held.stream} version {latest.number} does not match its digest")
        return latest

    def read_adapters(self, number: int | None = None) -> FullAdapters:
        """Return both streams' running averages, or shard version `number` with its phone version."""
        with self._open_transaction(is_bulk=True) as transaction:
            return read_full_adapters(transaction, number)

    def find_adapters(self, number: int) -> FullAdapters | None:
        """Like `read_adapters`, but return None if the shard version or its phone version is not retained."""
        with self._open_transaction(is_bulk=True) as transaction:
            is_retained = number in list_exportable_versions(transaction)
            return read_full_adapters(transaction, number) if is_retained else None

    def read_average(self, stream: Stream) -> np.ndarray:
        with self._open_transaction(is_bulk=True) as transaction:
            return read_average(transaction, stream)

    def read_version_digest(self, stream: Stream, number: int) -> bytes | None:
        """Return the digest of any version, pruned or not, or None if it does not exist."""
        with self._open_transaction() as transaction:
            return find_version_digest(transaction, stream, number)

    def list_retained_versions(self, stream: Stream) -> list[int]:
        with self._open_transaction() as transaction:
            return list_retained_versions(transaction, stream)

    def list_exportable_versions(self) -> list[int]:
        with self._open_transaction() as transaction:
            return list_exportable_versions(transaction)

    def list_incomplete_versions(self) -> list[int]:
        with self._open_transaction() as transaction:
            return list_incomplete_versions(transaction)

    def list_revocations(self, start_index: int = 0) -> list[Revocation]:
        index = revocations.c.entry_index
        with self._open_transaction(is_bulk=True) as transaction:
            return transaction.read_records(revocations, Revocation, index >= start_index, order_by=[index])

    def read_status(self) -> RunStatus:
        with self._open_transaction() as transaction:
            return read_status(transaction, self.settings.lease_seconds)

    def iterate_rounds(self, stream: Stream, start_number: int = 0) -> Iterator[RoundRecord]:
        """Yield rounds in order, one transaction for each page."""
        while True:
            with self._open_transaction(is_bulk=True) as transaction:
                page = transaction.read_records(
                    rounds,
                    RoundRecord,
                    rounds.c.stream == stream,
                    rounds.c.number >= start_number,
                    order_by=[rounds.c.number],
                    limit=ROUND_PAGE_SIZE,
                )
            yield from page
            if len(page) < ROUND_PAGE_SIZE:
                return
            start_number = page[-1].number + 1

    def list_rounds(self, stream: Stream) -> list[RoundRecord]:
        """Return the rounds that applied updates: all but round 0."""
        return list(self.iterate_rounds(stream, 1))

    def iterate_updates(self) -> Iterator[ShardUpdateRecord]:
        """Yield the shard updates ordered by phone ID and step index, one transaction for each page."""
        return self._iterate_table(shard_updates, ShardUpdateRecord)

    def iterate_phone_updates(self) -> Iterator[UpdateRecord]:
        """Yield the phone updates in the same order."""
        return self._iterate_table(phone_updates, UpdateRecord)

    def _iterate_table(
        self, table: sa.Table, record_type: type[AnyUpdateRecord]
    ) -> Iterator[AnyUpdateRecord]:
        key_columns = [table.c.phone_id, table.c.step_index]
        last_key = (b"", -1)
        while True:
            with self._open_transaction() as transaction:
                page = transaction.read_records(
                    table,
                    record_type,
                    sa.tuple_(*key_columns) > last_key,
                    order_by=key_columns,
                    limit=UPDATE_PAGE_SIZE,
                )
            yield from page
            if len(page) < UPDATE_PAGE_SIZE:
                return
            last_key = (page[-1].phone_id, page[-1].step_index)

    def peek_backlog(self) -> Backlog:
        with self._open_transaction(Access.UNCONFIRMED_READ, defers_reads=True) as transaction:
            transaction.defer_totals()
            fetch_groups = request_groups(transaction)
        return Backlog(
            groups=fetch_groups(),
            run_state=transaction.run_state,
            progress=transaction.progress,
            version_numbers=transaction.version_numbers,
        )

    def peek_gradient_sums(self, group_ids: Sequence[bytes]) -> dict[bytes, np.ndarray]:
        """Return the sums of those groups that are still unclaimed."""
        with self._open_transaction(Access.UNCONFIRMED_READ, defers_reads=True) as transaction:
            fetch_rows = transaction.defer_statement(_SELECT_GRADIENT_SUMS, group_ids=list(group_ids))
        transaction.require_run()
        return {row.group_id: row.gradient_sum for row in fetch_rows()}

    def peek_head(self, stream: Stream) -> StreamHead:
        with self._open_transaction(Access.UNCONFIRMED_READ, is_bulk=True) as transaction:
            momentum, covariances = read_optimizer_vectors(transaction, stream)
            columns = stream_heads.c["scalars", "noise_seed", "pending_average_weights"]
            query = transaction.select_rows(stream_heads, columns, stream_heads.c.stream == stream)
            row = transaction.execute_statement(query).one()
            version = read_version(transaction, stream)
            try:
                average, is_average_damaged = read_average(transaction, stream), False
            except DamagedWeightsError as error:
                logger.error("the next round restarts the running average, because %s", error)
                average, is_average_damaged = np.zeros(0, np.float32), True
        state = OptimizerState(
            momentum=momentum, covariances=covariances, average=average, scalars=row.scalars
        )
        return StreamHead(
            version=version,
            optimizer=state,
            noise_seed=row.noise_seed,
            pending_average_weights=tuple(row.pending_average_weights or ()),
            is_average_damaged=is_average_damaged,
        )
