"""A run in the SQLite file or the PostgreSQL service that its URL names."""

import contextlib
import time
from pathlib import Path

from splittune.errors import ConfigurationError, LedgerRollbackError, StoreUnavailableError
from splittune.upgrade.store.consistency import find_inconsistency
from splittune.upgrade.store.snapshot import FENCED_STATE_COLUMN, Snapshot, read_run_states
from splittune.upgrade.store.sql_stores import SqlStore, open_sql_store

FENCED_SCHEMA_VERSION = 5
"""Earlier releases refuse to start on it."""
IMPORTED_STATE_PREFIX = "imported:"
MOVED_STATE_PREFIX = "moved:"
MAX_ATTEMPT_COUNT = 3
MAX_RENEWAL_INTERVAL_SECONDS = 3.0


class SqlSource:
    def __init__(self, url: str, run_id: bytes) -> None:
        self._url = url
        self._run_id = run_id

    def has_pending_run(self) -> bool:
        """Return whether the tables have the run, and neither an import nor a move has closed it there."""
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(StoreUnavailableError):
                return self._read_pending_flag()
        return self._read_pending_flag()

    def _read_pending_flag(self) -> bool:
        with open_sql_store(self._url, is_writable=False) as store:
            state = read_run_states(store).get(self._run_id) if store else None
        return state is not None and not state.startswith((IMPORTED_STATE_PREFIX, MOVED_STATE_PREFIX))

    def write_snapshot(self, path: Path, *, is_final: bool, has_log: bool) -> bool:
        """Return False if there is no run to import. With `is_final`, no old server can change it later."""
        with open_sql_store(self._url, is_writable=is_final) as store:
            if store is None:
                return False
            with store.open_transaction(is_write=False):
                state = read_run_states(store).get(self._run_id)
                is_fenced = FENCED_STATE_COLUMN in store.list_columns("runs")
            if state is None or state.startswith(IMPORTED_STATE_PREFIX):
                return False
            needs_fence = is_final and not is_fenced
            if needs_fence:
                _require_no_servers(store)
            # The fence commits only after the copy, so the old release can still use a store that is refused.
            with store.open_transaction(is_write=needs_fence), Snapshot(path) as snapshot:
                if needs_fence:
                    _fence_old_releases(store)
                snapshot.copy_run(store, self._run_id)
                (run,) = snapshot.iterate_rows("runs")
                if run["state"].startswith(MOVED_STATE_PREFIX):
                    raise ConfigurationError(
                        f"run {self._run_id.hex()} has moved out of this store; "
                        "use the server/ directory that `admin set-store` wrote"
                    )
                if inconsistency := find_inconsistency(snapshot):
                    remedy = (
                        "keep its log with `splittune admin RUN recover`" if has_log else "restore a backup"
                    )
                    raise LedgerRollbackError(
                        f"the old store is damaged ({inconsistency}), and was not changed; {remedy}, "
                        "or export the adapter with the release that wrote it"
                    )
            return not run["state"].startswith(IMPORTED_STATE_PREFIX)

    def mark_imported(self) -> None:
        """Keep a later loss of the log from being taken for a run that is yet to be imported."""
        with open_sql_store(self._url, is_writable=True) as store:
            assert store
            with store.open_transaction(is_write=True):
                _fence_old_releases(store)
                store.execute(
                    f"UPDATE runs SET {FENCED_STATE_COLUMN} = '{IMPORTED_STATE_PREFIX}' || "
                    f"replace({FENCED_STATE_COLUMN}, '{IMPORTED_STATE_PREFIX}', '') WHERE run_id = ?",
                    [self._run_id],
                )


def _require_no_servers(store: SqlStore) -> None:
    """The fence would stop them safely, but an operator's new `admin` must not do that by accident."""

    def read_leases() -> set[tuple[object, ...]]:
        with store.open_transaction(is_write=False):
            names = [name for name in ("shard_leases", "aggregator_leases") if store.list_columns(name)]
            return {tuple(row) for name in names for row in store.iterate_rows(f"SELECT * FROM {name}")}

    if earlier_leases := read_leases():
        time.sleep(MAX_RENEWAL_INTERVAL_SECONDS)
        if read_leases() - earlier_leases:
            raise ConfigurationError(
                "the store needs an upgrade, but servers of an older release use it; "
                "stop all their shards and aggregators first"
            )


def _fence_old_releases(store: SqlStore) -> None:
    """The rename waits for their open transactions, and fails all later ones, also of a paused server."""
    # This statement's lock orders concurrent upgrades.
    store.execute(f"UPDATE schema_version SET version = {FENCED_SCHEMA_VERSION}")
    if "state" in store.list_columns("runs"):
        store.execute(f"ALTER TABLE runs RENAME COLUMN state TO {FENCED_STATE_COLUMN}")
