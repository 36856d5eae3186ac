"""Moves a run to a copy of its store, so that only the copy accepts updates."""

import contextlib
import dataclasses
import hashlib
from collections.abc import Callable
from typing import TypeVar

import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError, StoreUnavailableError
from splittune.store import schema
from splittune.store.creation import migrate_database, open_database
from splittune.store.database import Access
from splittune.store.migrations.clients import has_lease_renewals
from splittune.store.records import RunState, Stream
from splittune.store.transaction import MOVED_STATE_PREFIX, RunTransaction

MAX_ATTEMPT_COUNT = 3
"""After a timeout on a deposed primary, the next attempt starts with another host."""
MIN_TIMEOUT_SECONDS = 60.0

Result = TypeVar("Result")
Summary = dict[str, object]

_TRANSIENT_TABLES = (
    schema.shard_leases,
    schema.aggregator_leases,
    schema.aggregator_contacts,
    schema.phone_traffic,
)


class StoreCopy:
    """A run's rows in one store, also if the run is closed there."""

    def __init__(self, settings: StoreSettings, run_id: bytes) -> None:
        self._settings = settings
        self._run_id = run_id
        # Counting the rows of a large run takes longer than a server's transaction.
        timeout_seconds = max(settings.timeout_seconds, MIN_TIMEOUT_SECONDS)
        self._database = open_database(dataclasses.replace(settings, timeout_seconds=timeout_seconds))

    def close(self) -> None:
        self._database.close()

    def has_running_servers(self) -> bool:
        return has_lease_renewals(self._database, self._run_id)

    def run_transaction(self, operation: Callable[[RunTransaction], Result]) -> Result:
        """Apply an idempotent `operation` under the run's exclusive lock, which excludes group commits."""
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(StoreUnavailableError):
                return self._attempt_transaction(operation)
        return self._attempt_transaction(operation)

    def _attempt_transaction(self, operation: Callable[[RunTransaction], Result]) -> Result:
        migrate_database(self._database, self._settings)
        with self._database.open_transaction(Access.WRITE) as connection:
            self._database.acquire_lock(connection, self._run_id, shared=False)
            transaction = RunTransaction(self._database, connection, self._run_id)
            transaction.require_run(allows_moved=True)
            return operation(transaction)


def move_run(source: StoreCopy, target: StoreCopy, *, is_source_lost: bool = False) -> str | None:
    """Close the run in `source` and open it in `target`, unless the two differ. Safe to repeat.

    `is_source_lost` is the operator's statement that no server can use the run's latest store. If `source`
    was not compared, return the reason.
    """
    target.run_transaction(_require_constraints)
    target_summary = target.run_transaction(_read_summary)
    target_token_count = target.run_transaction(_count_tokens)
    may_open_target = is_source_lost or not target.run_transaction(_is_moved)

    def close_source(transaction: RunTransaction) -> None:
        # With another copy of the run's directory, the move may be complete and the target in use.
        token_count = _count_tokens(transaction)
        if was_moved and token_count <= target_token_count:
            return
        # A store that has rolled back may give way to a newer backup, and with `is_source_lost` to any.
        is_halted = _read_state(transaction) is RunState.HALTED
        if token_count >= target_token_count and not (is_source_lost and is_halted):
            _require_equal_summaries(_read_summary(transaction), target_summary)
        elif not (is_source_lost or is_halted):
            raise ConfigurationError(
                f"the new store has {target_token_count} acknowledged tokens, and the old one only "
                f"{token_count}. If the old store has rolled back, stop all servers and add --old-store-lost"
            )
        transaction.update_rows(schema.runs, state=MOVED_STATE_PREFIX + _read_state(transaction))

    source_error, was_moved = None, False
    try:
        was_moved = source.run_transaction(_is_moved)
    except LedgerRollbackError as error:
        source_error = str(error)
    except StoreUnavailableError as error:
        source_error = str(error)
        if not is_source_lost:
            raise ConfigurationError(
                f"the old store can be neither compared with the new one nor closed ({error}). Make it "
                "reachable and writable. If it is lost, add --old-store-lost, which gives up all that the "
                "new store lacks"
            ) from None
    if (source_error or was_moved) and not may_open_target:
        raise ConfigurationError(
            "the run has moved out of the new store, and may be open in another; name that store. "
            "If it is lost, or no store has the run open, add --old-store-lost"
        )
    if source_error is None:
        must_be_unused = is_source_lost and source.run_transaction(_read_state) is not RunState.HALTED
        if must_be_unused and not was_moved and source.has_running_servers():
            raise ConfigurationError(
                "--old-store-lost was given, but servers still use the old store, and `set-store` would "
                "close the run there; stop all shards and aggregators first"
            )
        source.run_transaction(close_source)
    # Both URLs may name one store, and a dump of a closed run restores as closed.
    target.run_transaction(
        lambda transaction: transaction.update_rows(schema.runs, state=_read_state(transaction).value)
    )
    return source_error


def _require_constraints(transaction: RunTransaction) -> None:
    """pg_restore creates the keys last, so an interrupted restore lacks some."""
    inspector = sa.inspect(transaction.connection)
    for table in _list_run_tables():
        unique_count = sum(isinstance(constraint, sa.UniqueConstraint) for constraint in table.constraints)
        if not (
            inspector.has_table(table.name)
            and inspector.get_pk_constraint(table.name)["constrained_columns"]
            and len(inspector.get_unique_constraints(table.name)) >= unique_count
        ):
            raise ConfigurationError(
                f"the new store lacks the table {table.name} or one of its keys; "
                "restore the dump again, into an empty database"
            )


def _list_run_tables() -> list[sa.Table]:
    return [table for table in schema.metadata.sorted_tables if "run_id" in table.columns]


def _is_moved(transaction: RunTransaction) -> bool:
    return transaction.read_value(schema.runs, schema.runs.c.state).startswith(MOVED_STATE_PREFIX)


def _read_state(transaction: RunTransaction) -> RunState:
    return RunState(transaction.read_value(schema.runs, schema.runs.c.state).removeprefix(MOVED_STATE_PREFIX))


def _count_tokens(transaction: RunTransaction) -> int:
    phones = schema.phones
    return int(transaction.read_value(phones, sa.func.sum(phones.c.acknowledged_token_count)) or 0)


def _read_summary(transaction: RunTransaction) -> Summary:
    """Return values that every acknowledged write changes, and the row counts of the ledger's tables."""
    phones, rounds = schema.phones, schema.rounds
    rotations = transaction.read_value(schema.runs, schema.runs.c.rotations)
    summary: Summary = {
        "acknowledged token count": _count_tokens(transaction),
        "phone count": transaction.read_value(phones, sa.func.count()),
        "rotation digest": hashlib.sha256(rotations or b"").hexdigest()[:16],
        "next run URL": transaction.read_value(schema.runs, schema.runs.c.next_run_url),
        "cool-down start": transaction.read_value(schema.runs, schema.runs.c.cool_down_start_token_count),
    }
    state = _read_state(transaction)
    summary["final state"] = None if state in (RunState.OPEN, RunState.PAUSED) else state.value
    for stream in Stream:
        latest_number = sa.func.max(rounds.c.number)
        summary[f"{stream} version"] = transaction.read_value(
            rounds, latest_number, rounds.c.stream == stream
        )
    for table in _list_run_tables():
        if table not in _TRANSIENT_TABLES:
            summary[f"row count of {table.name}"] = transaction.read_value(table, sa.func.count())
    return summary


def _require_equal_summaries(source: Summary, target: Summary) -> None:
    differences = [
        f"{name} is {target[name]!r}, not {value!r}"
        for name, value in source.items()
        if target[name] != value
    ]
    if differences:
        raise ConfigurationError(
            f"the new store is not a current copy of the run's store: {'; '.join(differences)}. Stop all "
            "shards and aggregators, dump the current primary, and restore that dump into an empty database"
        )
