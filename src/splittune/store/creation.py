"""Opening a store, and creating a run in it."""

import numpy as np
import sqlalchemy as sa

from splittune.config.store import SQLITE_PREFIX, StoreSettings
from splittune.errors import ConfigurationError
from splittune.store import schema
from splittune.store.database import Access, Database
from splittune.store.records import INITIAL_OPTIMIZER_STATE, RunState
from splittune.store.rounds import build_version, compute_content_digest
from splittune.store.sketch import SKETCH_SIZE
from splittune.store.sqlite import SqliteDatabase

SCHEMA_LOCK = b"splittune schema"


def open_database(settings: StoreSettings, *, create: bool = False) -> Database:
    """Return the store's back end without connecting to it."""
    if settings.url.startswith(SQLITE_PREFIX):
        return SqliteDatabase(settings, create=create)
    # Importing psycopg takes 0.1 s, which a run on SQLite does not need to pay.
    from splittune.store.postgresql import PostgresqlDatabase

    return PostgresqlDatabase(settings)


def migrate_database(database: Database) -> None:
    with database.open_transaction(Access.UNCONFIRMED_READ) as connection:
        if schema.is_schema_current(connection):
            return
    with database.open_transaction(Access.WRITE) as connection:
        database.acquire_lock(connection, SCHEMA_LOCK, shared=False)
        schema.upgrade_schema(connection)


def create_run(
    settings: StoreSettings, run_id: bytes, manifest: bytes, weights: np.ndarray, phone_canonical: bytes
) -> None:
    """Create an open run at version 0. Repeating the call with the same manifest changes nothing."""
    version = build_version(0, run_id, np.asarray(weights, np.float32), phone_canonical)
    first_round = {column.name: 0 for column in schema.rounds.c if not column.primary_key} | {
        "number": 0,
        "digest": version.digest,
        "content_digest": compute_content_digest(version.weights, phone_canonical),
        "loss": None,
        "sketch": np.zeros(SKETCH_SIZE),
        "group_ids": (),
    }
    database = open_database(settings, create=True)
    try:
        with database.open_transaction(Access.WRITE) as connection:
            database.acquire_lock(connection, SCHEMA_LOCK, shared=False)
            schema.create_schema(connection)
            schema.upgrade_schema(connection)
            stored = connection.scalar(
                sa.select(schema.runs.c.manifest).where(schema.runs.c.run_id == run_id)
            )
            if stored == manifest:
                return
            if stored is not None:
                raise ConfigurationError(f"run {run_id.hex()} already exists with other settings")
            for statement in (
                schema.runs.insert().values(
                    state=RunState.OPEN.value,
                    halt_reason="",
                    value_count=version.weights.size,
                    manifest=manifest,
                ),
                schema.rounds.insert().values(first_round | {"committed_at": database.current_time}),
                schema.versions.insert().values(vars(version)),
                schema.optimizer_states.insert().values(
                    version_digest=version.digest, **vars(INITIAL_OPTIMIZER_STATE)
                ),
            ):
                connection.execute(statement.values(run_id=run_id))
    finally:
        database.close()
