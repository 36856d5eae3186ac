"""The ledger's tables and their migrations."""

from collections.abc import Callable
from typing import Any

import numpy as np
import sqlalchemy as sa

from splittune.errors import ConfigurationError

SCHEMA_VERSION = 1
MIGRATIONS: dict[int, Callable[[sa.Connection], None]] = {}
"""`MIGRATIONS[n]` upgrades schema version n to n + 1, inside the caller's transaction."""

GROUP_ID_BYTES = 16


class Vector(sa.TypeDecorator[np.ndarray]):
    """A flat array, stored as little-endian float32."""

    impl = sa.LargeBinary
    cache_ok = True

    def process_bind_param(self, value: Any, dialect: sa.Dialect) -> bytes:
        return np.asarray(value, "<f4").tobytes()

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> np.ndarray:
        return np.frombuffer(value, "<f4").copy()


class GroupIdList(sa.TypeDecorator[tuple[bytes, ...]]):
    """Group IDs, stored concatenated."""

    impl = sa.LargeBinary
    cache_ok = True

    def process_bind_param(self, value: Any, dialect: sa.Dialect) -> bytes:
        return b"".join(value)

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> tuple[bytes, ...]:
        return tuple(value[start : start + GROUP_ID_BYTES] for start in range(0, len(value), GROUP_ID_BYTES))


metadata = sa.MetaData()


def _define_table(name: str, key: dict[str, Any], **columns: Any) -> sa.Table:
    """Define a table whose primary key is `run_id` and `key`. Only a column named `loss` is nullable."""
    return sa.Table(
        name,
        metadata,
        *(
            sa.Column(column, column_type, primary_key=True)
            for column, column_type in {"run_id": sa.LargeBinary, **key}.items()
        ),
        *(
            sa.Column(column, column_type, nullable=column == "loss")
            for column, column_type in columns.items()
        ),
    )


schema_version = sa.Table("schema_version", metadata, sa.Column("version", sa.Integer, nullable=False))

# Vectors are the last columns, so that SQLite reads the others without following overflow pages.
runs = _define_table(
    "runs", {}, state=sa.Text, halt_reason=sa.Text, value_count=sa.Integer, manifest=sa.LargeBinary
)
phones = _define_table("phones", {"phone_id": sa.LargeBinary}, is_revoked=sa.Boolean)
revocations = _define_table(
    "revocations", {"entry_index": sa.Integer}, phone_id=sa.LargeBinary, is_revoked=sa.Boolean
)
shard_leases = _define_table(
    "shard_leases",
    {"shard_id": sa.Text},
    url=sa.Text,
    load=sa.Double,
    demand_token_count=sa.BigInteger,
    reserved_token_count=sa.BigInteger,
    is_draining=sa.Boolean,
    is_drain_requested=sa.Boolean,
    expires_at=sa.Double,
)
updates = _define_table(
    "updates",
    {"phone_id": sa.LargeBinary, "step_index": sa.Integer},
    attempt_id=sa.LargeBinary,
    batch_id=sa.LargeBinary,
    epoch_index=sa.Integer,
    sample_count=sa.Integer,
    token_count=sa.Integer,
    version_number=sa.Integer,
    group_id=sa.LargeBinary,
    sketch=Vector,
)
unclaimed_groups = _define_table(
    "unclaimed_groups",
    {"group_id": sa.LargeBinary},
    shard_id=sa.Text,
    committed_at=sa.Double,
    update_count=sa.Integer,
    sample_count=sa.BigInteger,
    token_count=sa.BigInteger,
    loss_sum=sa.Double,
    loss_token_count=sa.BigInteger,
    version_sum=sa.BigInteger,
    gradient_sum=Vector,
)
rounds = _define_table(
    "rounds",
    {"number": sa.Integer},
    digest=sa.LargeBinary,
    content_digest=sa.LargeBinary,
    committed_at=sa.Double,
    update_count=sa.BigInteger,
    sample_count=sa.BigInteger,
    token_count=sa.BigInteger,
    total_update_count=sa.BigInteger,
    total_sample_count=sa.BigInteger,
    total_token_count=sa.BigInteger,
    loss=sa.Double,
    learning_rate=sa.Double,
    gradient_norm=sa.Double,
    mean_staleness=sa.Double,
    sketch=Vector,
    group_ids=GroupIdList,
)
versions = _define_table(
    "versions", {"number": sa.Integer}, digest=sa.LargeBinary, phone_canonical=sa.LargeBinary, weights=Vector
)
optimizer_states = _define_table(
    "optimizer_states", {}, version_digest=sa.LargeBinary, momentum=Vector, covariances=Vector
)

# Vectors are incompressible, and their rows are deleted within seconds, so PostgreSQL must vacuum them early.
for _table in (unclaimed_groups, versions, optimizer_states):
    _actions = [f"ALTER {c.name} SET STORAGE EXTERNAL" for c in _table.columns if isinstance(c.type, Vector)]
    _actions.append("SET (autovacuum_vacuum_cost_delay = 0, vacuum_truncate = false)")
    _statement = sa.DDL(f"ALTER TABLE {_table.name} {', '.join(_actions)}")
    sa.event.listen(_table, "after_create", _statement.execute_if(dialect="postgresql"))


def create_schema(connection: sa.Connection) -> None:
    if not sa.inspect(connection).has_table(schema_version.name):
        metadata.create_all(connection, checkfirst=False)
        connection.execute(schema_version.insert().values(version=SCHEMA_VERSION))


def is_schema_current(connection: sa.Connection) -> bool:
    return connection.scalar(sa.select(schema_version.c.version)) == SCHEMA_VERSION


def upgrade_schema(connection: sa.Connection) -> None:
    """Apply the pending migrations. The caller holds the schema lock."""
    stored_version = connection.execute(sa.select(schema_version.c.version)).scalar_one()
    if stored_version > SCHEMA_VERSION:
        raise ConfigurationError(
            f"the store has schema version {stored_version}, and this release supports up to "
            f"{SCHEMA_VERSION}; upgrade splittune"
        )
    for version in range(stored_version, SCHEMA_VERSION):
        MIGRATIONS[version](connection)
        connection.execute(schema_version.update().values(version=version + 1))
