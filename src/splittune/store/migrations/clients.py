"""Finds the processes that still use a store, which a migration would break."""

import time
import urllib.parse
from typing import Any

import sqlalchemy as sa

from splittune.config.store import SQLITE_PREFIX
from splittune.store.database import Access, Database
from splittune.store.sqlite import SqliteDatabase

MAX_RENEWAL_INTERVAL_SECONDS = 3.0

_LEASE_TABLE_NAMES = ("shard_leases", "aggregator_leases")
_NAME_SUFFIX = "-migration"
_SELECT_ACTIVE_CLIENTS = sa.text(
    "SELECT DISTINCT coalesce(host(client_addr), 'localhost') FROM pg_stat_activity "
    "WHERE usename = current_user AND datname = current_database() "
    f"AND application_name || '{_NAME_SUFFIX}' = current_setting('application_name') "
    "AND (state <> 'idle' OR state_change > clock_timestamp() - make_interval(secs => :interval_seconds))"
)


def build_migration_url(url: str) -> str:
    """Change the `application_name`, so that processes that wait to migrate do not count each other."""
    if url.startswith(SQLITE_PREFIX):
        return url
    # Importing psycopg takes 0.1 s, which a run on SQLite avoids.
    from splittune.store.postgresql import parse_url

    name = parse_url(url).get("application_name", "splittune") + _NAME_SUFFIX
    separator = "" if url.endswith(("?", "&")) else "&" if "?" in url.rpartition("@")[2] else "?"
    return f"{url}{separator}application_name={urllib.parse.quote(name)}"


def has_lease_renewals(database: Database, run_id: bytes | None = None) -> bool:
    """Wait, and return whether a server renewed its lease in `run_id`, or by default in any run."""
    earlier_rows = _read_lease_rows(database)
    time.sleep(MAX_RENEWAL_INTERVAL_SECONDS)
    return any(run_id in (None, row.run_id) for row in _read_lease_rows(database) - earlier_rows)


def _read_lease_rows(database: Database) -> set[sa.Row[Any]]:
    """Works with every schema version."""
    with database.open_transaction(Access.UNCONFIRMED_READ) as connection:
        names = filter(sa.inspect(connection).has_table, _LEASE_TABLE_NAMES)
        return {row for name in names for row in connection.exec_driver_sql(f"SELECT * FROM {name}")}


def list_active_clients(database: Database, interval_seconds: float) -> list[str]:
    """Return the addresses of recent clients. `database` has the result of `build_migration_url`."""
    if isinstance(database, SqliteDatabase):
        return ["localhost"] if database.has_other_connections() else []
    with database.open_transaction(Access.UNCONFIRMED_READ) as connection:
        addresses = sorted(connection.scalars(_SELECT_ACTIVE_CLIENTS, {"interval_seconds": interval_seconds}))
    # A pooler may have given this process the connection of an older one.
    return addresses or (["an unknown address"] if has_lease_renewals(database) else [])
