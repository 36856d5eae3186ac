"""The ledger's tables."""

from collections.abc import Collection
from typing import Any

import sqlalchemy as sa

from splittune.errors import ConfigurationError
from splittune.store.column_types import CompactVector, GroupIdList, ProgressJson, Vector
from splittune.store.records import Stream

SCHEMA_VERSION = 4

LARGE_STREAM_VALUE_COUNT = 2**16
"""A stream with at least this many weights stores 16-bit gradient sums, and its optimizer state less often.

Smaller streams are far from the store's write limit, so they stay reproducible bit for bit.
"""

PHONE_PARTITION_COUNT = 64
"""A row stays locked during its writer's replication wait, so one row of totals would serialize all joins."""

metadata = sa.MetaData()

_STREAM = sa.Enum(
    Stream, native_enum=False, values_callable=lambda streams: [stream.value for stream in streams]
)


def _define_table(name: str, key: dict[str, Any], nullable: Collection[str] = (), **columns: Any) -> sa.Table:
    """Define a table whose primary key is `run_id` and `key`."""
    return sa.Table(
        name,
        metadata,
        *(
            sa.Column(column, column_type, primary_key=True)
            for column, column_type in {"run_id": sa.LargeBinary, **key}.items()
        ),
        *(
            sa.Column(column, column_type, nullable=column in nullable)
            for column, column_type in columns.items()
        ),
    )


schema_version = sa.Table("schema_version", metadata, sa.Column("version", sa.Integer, nullable=False))

# Vectors are the last columns, so that SQLite reads the others without following overflow pages.
runs = _define_table(
    "runs",
    {},
    nullable=[
        "cool_down_start_token_count",
        "is_cool_down_complete",
        "clip_norm",
        "max_phone_token_count",
        "rotations",
        "store_id",
    ],
    state=sa.Text,
    halt_reason=sa.Text,
    epoch_count=sa.Integer,
    shard_value_count=sa.Integer,
    phone_value_count=sa.Integer,
    # Versions below this number come from schema version 1. Their digests cover the weights of both streams.
    legacy_version_count=sa.Integer,
    cool_down_start_token_count=sa.BigInteger,
    is_cool_down_complete=sa.Boolean,
    # Both are null without differential privacy.
    clip_norm=sa.Double,
    max_phone_token_count=sa.BigInteger,
    next_run_url=sa.Text,
    # The store in which the run's leases were written.
    store_id=sa.Text,
    rotations=sa.LargeBinary,
    manifest=sa.LargeBinary,
)
phones = _define_table(
    "phones",
    {"phone_id": sa.LargeBinary},
    nullable=[
        "token_id",
        "is_withdrawn",
        "finished_step_index",
        "discounted_token_count",
        "estimated_discounted_token_count",
    ],
    token_id=sa.LargeBinary,
    is_revoked=sa.Boolean,
    # True if the phone revoked itself, which does not exclude its user from later runs.
    is_withdrawn=sa.Boolean,
    is_evaluating=sa.Boolean,
    planned_token_count=sa.BigInteger,
    acknowledged_token_count=sa.BigInteger,
    step_count=sa.Integer,
    # The highest saved step when the phone last had none left. The references up to it are obsolete.
    finished_step_index=sa.Integer,
    discounted_token_count=sa.BigInteger,
    estimated_discounted_token_count=sa.BigInteger,
)
phones.append_constraint(sa.UniqueConstraint("run_id", "token_id"))
# The phones of earlier runs, which the operator may revoke before they return.
former_phones = _define_table(
    "former_phones", {"phone_id": sa.LargeBinary}, nullable=["token_id"], token_id=sa.LargeBinary
)
# Summed over the partitions: the number of phones that train, and their `planned_token_count`.
phone_totals = _define_table(
    "phone_totals",
    {"partition_index": sa.Integer},
    nullable=["discounted_token_count", "planned_discounted_token_count"],
    phone_count=sa.Integer,
    reported_token_count=sa.BigInteger,
    discounted_token_count=sa.BigInteger,
    planned_discounted_token_count=sa.BigInteger,
)
# The bytes at the sockets of one shard process, since its start.
phone_traffic = _define_table(
    "phone_traffic",
    {"phone_id": sa.LargeBinary, "process_id": sa.LargeBinary},
    uplink_bytes=sa.BigInteger,
    downlink_bytes=sa.BigInteger,
    updated_at=sa.Double,
)
revocations = _define_table(
    "revocations",
    {"entry_index": sa.Integer},
    nullable=["shard_id"],
    phone_id=sa.LargeBinary,
    is_revoked=sa.Boolean,
    shard_id=sa.Text,
)
shard_leases = _define_table(
    "shard_leases",
    {"shard_id": sa.Text},
    nullable=[
        "claimed_token_count",
        "claimed_phone_count",
        "claimed_keyframe_bytes",
        "keyframe_budget_bytes",
        "demanded_phone_count",
        "expiry_count",
    ],
    url=sa.Text,
    load=sa.Double,
    computing_token_count=sa.BigInteger,
    admitted_token_count=sa.BigInteger,
    claimed_token_count=sa.BigInteger,
    claimed_phone_count=sa.BigInteger,
    claimed_keyframe_bytes=sa.Double,
    keyframe_budget_bytes=sa.Double,
    demanded_phone_count=sa.BigInteger,
    expiry_count=sa.BigInteger,
    is_draining=sa.Boolean,
    is_drain_requested=sa.Boolean,
    is_expired=sa.Boolean,
    renewal_id=sa.LargeBinary,
    renewed_at=sa.Double,
)
aggregator_leases = _define_table(
    "aggregator_leases",
    {"url": sa.Text},
    certificate_digest=sa.LargeBinary,
    access_token=sa.Text,
    renewal_id=sa.LargeBinary,
)
# One row for each aggregator process. It outlasts the lease, so that a later process learns of an outage.
aggregator_contacts = _define_table(
    "aggregator_contacts",
    {"certificate_digest": sa.LargeBinary},
    renewed_at=sa.Double,
    backoff_seconds=sa.Double,
)

_UPDATE_KEY = {"phone_id": sa.LargeBinary, "step_index": sa.Integer}
_UPDATE_COLUMNS: dict[str, Any] = {
    "attempt_id": sa.LargeBinary,
    "sample_count": sa.Integer,
    "token_count": sa.Integer,
    "version_number": sa.Integer,
    "weight": sa.Double,
    "group_id": sa.LargeBinary,
    "sketch": Vector,
}
shard_updates = _define_table(
    "shard_updates",
    _UPDATE_KEY,
    nullable=["phone_update_index"],
    batch_id=sa.LargeBinary,
    epoch_index=sa.Integer,
    phone_update_index=sa.Integer,
    **_UPDATE_COLUMNS,
)
shard_updates.append_constraint(sa.UniqueConstraint("run_id", "phone_id", "batch_id", "epoch_index"))
phone_updates = _define_table("phone_updates", _UPDATE_KEY, **_UPDATE_COLUMNS)
UPDATE_TABLES = {Stream.SHARD: shard_updates, Stream.PHONE: phone_updates}

unclaimed_groups = _define_table(
    "unclaimed_groups",
    {"group_id": sa.LargeBinary},
    stream=_STREAM,
    shard_id=sa.Text,
    update_count=sa.Integer,
    sample_count=sa.BigInteger,
    token_count=sa.BigInteger,
    weighted_token_count=sa.Double,
    loss_sum=sa.Double,
    loss_token_count=sa.BigInteger,
    version_sum=sa.BigInteger,
    rounding_sketch=Vector,
    gradient_sum=CompactVector,
)
rounds = _define_table(
    "rounds",
    {"stream": _STREAM, "number": sa.Integer},
    nullable=["loss", "progress"],
    digest=sa.LargeBinary,
    content_digest=sa.LargeBinary,
    committed_at=sa.Double,
    update_count=sa.BigInteger,
    sample_count=sa.BigInteger,
    token_count=sa.BigInteger,
    weighted_token_count=sa.Double,
    total_update_count=sa.BigInteger,
    total_sample_count=sa.BigInteger,
    total_token_count=sa.BigInteger,
    loss=sa.Double,
    learning_rate=sa.Double,
    gradient_norm=sa.Double,
    mean_staleness=sa.Double,
    progress=ProgressJson,
    sketch=Vector,
    group_ids=GroupIdList,
)
versions = _define_table(
    "versions",
    {"stream": _STREAM, "number": sa.Integer},
    digest=sa.LargeBinary,
    # The latest version of the phone stream when this version was committed.
    phone_version_number=sa.Integer,
    canonical=sa.LargeBinary,
    weights=Vector,
)
stream_heads = _define_table(
    "stream_heads",
    {"stream": _STREAM},
    nullable=["pending_average_weights", "pending_digest", "average_digest"],
    version_digest=sa.LargeBinary,
    noise_seed=sa.LargeBinary,
    scalars=sa.JSON,
    pending_average_weights=sa.JSON,
    # These two, `state_digest` and `weights_digest` are null for values from schema version 3 or earlier.
    pending_digest=sa.LargeBinary,
    average_digest=sa.LargeBinary,
    average=Vector,
)
optimizer_states = _define_table(
    "optimizer_states",
    {"stream": _STREAM},
    nullable=["state_digest"],
    state_digest=sa.LargeBinary,
    momentum=Vector,
    covariances=Vector,
)
# The parts continue the `covariances` of `optimizer_states`.
covariance_parts = _define_table(
    "covariance_parts", {"stream": _STREAM, "part_index": sa.Integer}, covariances=Vector
)
evaluation_candidates = _define_table(
    "evaluation_candidates",
    {"candidate_index": sa.Integer},
    nullable=["weights_digest"],
    shard_version_number=sa.Integer,
    phone_version_number=sa.Integer,
    token_count=sa.BigInteger,
    is_final=sa.Boolean,
    weights_digest=sa.LargeBinary,
    weights=Vector,
)
evaluation_reports = _define_table(
    "evaluation_reports",
    {"phone_id": sa.LargeBinary, "candidate_index": sa.Integer, "batch_id": sa.LargeBinary},
    sums=sa.LargeBinary,
)

# Vectors are incompressible, and their rows are deleted within seconds, so PostgreSQL must vacuum them early.
for _table in (unclaimed_groups, versions, stream_heads, optimizer_states, covariance_parts):
    _actions = [
        f"ALTER {column.name} SET STORAGE EXTERNAL"
        for column in _table.columns
        if isinstance(column.type, Vector)
    ]
    _actions.append("SET (autovacuum_vacuum_cost_delay = 0, vacuum_truncate = false)")
    _statement = sa.DDL(f"ALTER TABLE {_table.name} {', '.join(_actions)}")
    sa.event.listen(_table, "after_create", _statement.execute_if(dialect="postgresql"))


def create_schema(connection: sa.Connection) -> None:
    if not sa.inspect(connection).has_table(schema_version.name):
        metadata.create_all(connection, checkfirst=False)
        connection.execute(schema_version.insert().values(version=SCHEMA_VERSION))


def require_supported_version(stored_version: int) -> None:
    if stored_version > SCHEMA_VERSION:
        raise ConfigurationError(
            f"the store has schema version {stored_version}, and this release supports up to "
            f"{SCHEMA_VERSION}; upgrade splittune"
        )
