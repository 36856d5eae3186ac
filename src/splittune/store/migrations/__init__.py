"""Upgrades of a store that an earlier release wrote."""

from collections.abc import Callable

import sqlalchemy as sa

from splittune.store import schema
from splittune.store.migrations.additions import add_missing_definitions
from splittune.store.migrations.two_streams import split_into_streams

MIGRATIONS: dict[int, Callable[[sa.Connection], None]] = {
    1: split_into_streams,
    2: add_missing_definitions,
    3: add_missing_definitions,
}
"""`MIGRATIONS[n]` upgrades schema version n to n + 1, inside the caller's transaction."""


def read_schema_version(connection: sa.Connection) -> int:
    return connection.execute(sa.select(schema.schema_version.c.version)).scalar_one()


def upgrade_schema(connection: sa.Connection) -> None:
    """Apply the pending migrations. The caller holds the schema lock."""
    stored_version = read_schema_version(connection)
    schema.require_supported_version(stored_version)
    for version in range(stored_version, schema.SCHEMA_VERSION):
        MIGRATIONS[version](connection)
        connection.execute(schema.schema_version.update().values(version=version + 1))
