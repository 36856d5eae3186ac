"""Optimistic concurrency control for a group commit on PostgreSQL.

The commit reads without locks. It locks and validates in the round trip of its COMMIT, after its sums are
uploaded, so an aggregator that fails meanwhile blocks no other.
"""

from collections.abc import Callable, Collection

import sqlalchemy as sa

from splittune.store.transaction import RUN_ID, RunTransaction

# `xmin` is the last transaction that wrote a row, and every saved update writes its phone's row.
_ROW_VERSIONS = (
    "SELECT coalesce(string_agg(row_version, ','), '') AS row_versions FROM ("
    f"SELECT CAST(xmin AS text) AS row_version FROM phones WHERE run_id = :{RUN_ID.key} "
    "AND phone_id = ANY(:phone_ids) ORDER BY phone_id {locking}) AS selected"
)
_SELECT_ROW_VERSIONS = sa.text(_ROW_VERSIONS.format(locking=""))
# SQL has no assertion, so an invalid cast aborts the transaction. The client raises WriteConflictError.
_VALIDATE_READS = sa.text(
    f"SELECT CAST(CASE WHEN ({_ROW_VERSIONS.format(locking='FOR UPDATE')}) = :row_versions "
    "AND (SELECT state = :run_state AND (cool_down_start_token_count IS NOT NULL) = :is_cooling_down "
    f"FROM runs WHERE run_id = :{RUN_ID.key}) "
    "THEN '0' ELSE 'write conflict; splittune repeats the transaction' END AS integer)"
)


def start_optimistic_reads(transaction: RunTransaction, phone_ids: Collection[bytes]) -> Callable[[], None]:
    """Return a function that defers locking the run and the phones, and checking that none has changed."""
    fetch_rows = transaction.defer_statement(_SELECT_ROW_VERSIONS, phone_ids=list(phone_ids))

    def defer_validation() -> None:
        transaction.database.defer_lock(transaction.connection, transaction.run_id, shared=True)
        transaction.defer_statement(
            _VALIDATE_READS,
            phone_ids=list(phone_ids),
            row_versions=fetch_rows()[0].row_versions,
            run_state=transaction.run_state.value,
            is_cooling_down=transaction.run_row.cool_down_start_token_count is not None,
        )

    return defer_validation
