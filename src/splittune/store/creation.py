"""Opening a store, and creating a run in it."""

import contextlib
import dataclasses
import secrets
import time

import numpy as np
import sqlalchemy as sa

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.store import SQLITE_PREFIX, StoreSettings
from splittune.errors import ConfigurationError
from splittune.store import schema
from splittune.store.database import Access, Database
from splittune.store.migrations import read_schema_version, upgrade_schema
from splittune.store.migrations.clients import build_migration_url, list_active_clients
from splittune.store.phones import build_totals_insert
from splittune.store.records import RunState, Stream
from splittune.store.rounds import compute_version_digest
from splittune.store.sketch import SKETCH_SIZE
from splittune.store.sqlite import SqliteDatabase
from splittune.store.versions import compute_content_digest
from splittune.training.differential_privacy import NOISE_SEED_BYTES

SCHEMA_LOCK = b"splittune schema"
MIGRATION_TIMEOUT_SECONDS = 3600.0
"""A migration copies every update in one transaction, which `timeout_seconds` would interrupt."""
MIN_IDLE_SECONDS = 3.0
"""A running shard or aggregator uses the store more often than this."""
IDLE_TIMEOUT_SECONDS = 10.0


def open_database(settings: StoreSettings, *, create: bool = False) -> Database:
    """Return the store's back end without connecting to it."""
    if settings.url.startswith(SQLITE_PREFIX):
        return SqliteDatabase(settings, create=create)
    # Importing psycopg takes 0.1 s, which a run on SQLite avoids.
    from splittune.store.postgresql import PostgresqlDatabase

    return PostgresqlDatabase(settings)


def migrate_database(database: Database, settings: StoreSettings) -> None:
    """Upgrade an older store, unless processes of the older release still use it."""
    if _has_current_schema(database):
        return
    # This process must not count as one of those.
    database.close()
    url = build_migration_url(settings.url)
    migration_settings = dataclasses.replace(settings, url=url, timeout_seconds=MIGRATION_TIMEOUT_SECONDS)
    deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
    with contextlib.closing(open_database(migration_settings)) as migrated:
        while addresses := list_active_clients(migrated, MIN_IDLE_SECONDS):
            if _has_current_schema(migrated):
                return
            if time.monotonic() > deadline:
                raise ConfigurationError(
                    f"the store needs an upgrade to schema version {schema.SCHEMA_VERSION}, but an older "
                    f"release uses it from {', '.join(addresses)}; stop all shards and aggregators first"
                )
            migrated.close()
            time.sleep(0.25)
        with migrated.open_transaction(Access.WRITE) as connection:
            migrated.acquire_lock(connection, SCHEMA_LOCK, shared=False)
            upgrade_schema(connection)


def _has_current_schema(database: Database) -> bool:
    with database.open_transaction(Access.UNCONFIRMED_READ) as connection:
        stored_version = read_schema_version(connection)
    schema.require_supported_version(stored_version)
    return stored_version == schema.SCHEMA_VERSION


def create_run(
    settings: StoreSettings,
    run_id: bytes,
    manifest: bytes,
    *,
    epoch_count: int,
    phone_weights: np.ndarray,
    shard_weights: np.ndarray,
    phone_canonical: bytes,
    privacy: DifferentialPrivacySettings | None = None,
) -> None:
    """Create an open run at version 0. Repeating the call with the same manifest changes nothing."""
    privacy_limits = {}
    if privacy is not None and privacy.is_enabled:
        privacy_limits = {
            "clip_norm": privacy.clip_norm,
            "max_phone_token_count": privacy.max_phone_token_count,
        }
    with contextlib.closing(open_database(settings, create=True)) as database:
        with database.open_transaction(Access.WRITE) as connection:
            database.acquire_lock(connection, SCHEMA_LOCK, shared=False)
            schema.create_schema(connection)
        migrate_database(database, settings)
        with database.open_transaction(Access.WRITE) as connection:
            database.acquire_lock(connection, run_id, shared=False)
            stored = connection.scalar(sa.select(schema.runs.c.manifest).filter_by(run_id=run_id))
            if stored == manifest:
                return
            if stored is not None:
                raise ConfigurationError(f"run {run_id.hex()} already exists with other settings")
            for statement in (
                schema.runs.insert().values(
                    state=RunState.OPEN.value,
                    halt_reason="",
                    epoch_count=epoch_count,
                    shard_value_count=shard_weights.size,
                    phone_value_count=phone_weights.size,
                    legacy_version_count=0,
                    next_run_url="",
                    manifest=manifest,
                    **privacy_limits,
                ),
                *_build_stream_inserts(database, run_id, Stream.SHARD, shard_weights, b""),
                *_build_stream_inserts(database, run_id, Stream.PHONE, phone_weights, phone_canonical),
            ):
                connection.execute(statement.values(run_id=run_id))
            connection.execute(build_totals_insert(run_id))


def _build_stream_inserts(
    database: Database, run_id: bytes, stream: Stream, weights: np.ndarray, canonical: bytes
) -> list[sa.Insert]:
    content_digest = compute_content_digest(weights, canonical)
    digest = compute_version_digest(run_id, content_digest)
    zero_counts = {
        column.name: 0 for column in schema.rounds.c if not column.primary_key and not column.nullable
    }
    statements = (
        schema.rounds.insert()
        .values(zero_counts)
        .values(
            number=0,
            digest=digest,
            content_digest=content_digest,
            committed_at=database.current_time,
            sketch=np.zeros(SKETCH_SIZE),
            group_ids=(),
        ),
        schema.versions.insert().values(
            number=0, digest=digest, phone_version_number=0, canonical=canonical, weights=weights
        ),
        schema.stream_heads.insert().values(
            version_digest=digest,
            noise_seed=secrets.token_bytes(NOISE_SEED_BYTES),
            scalars={},
            average=np.zeros(0),
        ),
        schema.optimizer_states.insert().values(momentum=np.zeros(0), covariances=np.zeros(0)),
    )
    return [statement.values(stream=stream) for statement in statements]
