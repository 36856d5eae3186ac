"""Schema version 1 to 2: one stream of rounds becomes two.

Every old update becomes an update of both streams, and every old round a round of both with its old digest.
So the receipts and version stamps that phones hold stay valid, and both streams continue the numbering.
"""

import json
import secrets
from typing import Any

import numpy as np
import sqlalchemy as sa

from splittune.store import schema
from splittune.store.column_types import GROUP_ID_BYTES
from splittune.store.phones import build_totals_insert
from splittune.store.records import Stream
from splittune.store.sketch import compute_sketch

_OLD_TABLE_NAMES = (
    "runs",
    "phones",
    "revocations",
    "shard_leases",
    "updates",
    "unclaimed_groups",
    "rounds",
    "versions",
    "optimizer_states",
)


def split_into_streams(connection: sa.Connection) -> None:
    old_tables = {}
    for name in _OLD_TABLE_NAMES:
        connection.exec_driver_sql(f"ALTER TABLE {name} RENAME TO old_{name}")
        column_names = connection.exec_driver_sql(f"SELECT * FROM old_{name} LIMIT 0").keys()
        old_tables[name] = sa.table(f"old_{name}", *map(sa.column, column_names))
    schema.metadata.create_all(connection)
    _rename_repeated_batches(connection, old_tables["updates"])
    _copy_bookkeeping(connection, old_tables)
    for run in connection.execute(old_tables["runs"].select()).all():
        _RunMigration(connection, old_tables, run).migrate_run()
    for table in old_tables.values():
        connection.exec_driver_sql(f"DROP TABLE {table.name}")


def _rename_repeated_batches(connection: sa.Connection, updates: sa.TableClause) -> None:
    """Give a new batch ID to each repetition within an epoch, which schema version 1 acknowledged."""
    visit_number = sa.func.row_number().over(
        partition_by=list(updates.c["run_id", "phone_id", "batch_id", "epoch_index"]),
        order_by=updates.c.step_index,
    )
    columns = updates.c["run_id", "phone_id", "step_index", "batch_id"]
    visits = sa.select(*columns, visit_number.label("visit_number")).subquery()
    for row in connection.execute(sa.select(visits).where(visits.c.visit_number > 1)).all():
        statement = updates.update().filter_by(
            run_id=row.run_id, phone_id=row.phone_id, step_index=row.step_index
        )
        connection.execute(statement.values(batch_id=secrets.token_bytes(len(row.batch_id))))


def _copy_bookkeeping(connection: sa.Connection, old_tables: dict[str, sa.TableClause]) -> None:
    """Copy, for all runs at once, the tables that hold no adapter-sized vector."""

    def copy_rows(source: sa.TableClause, target: sa.Table, **values: Any) -> None:
        columns = {name: source.c[name] for name in set(target.c.keys()) & set(source.c.keys())} | {
            name: sa.cast(value, target.c[name].type) for name, value in values.items()
        }
        connection.execute(target.insert().from_select(list(columns), sa.select(*columns.values())))

    phones, updates, rounds = (old_tables[name] for name in ("phones", "updates", "rounds"))
    is_own_update = (updates.c.run_id == phones.c.run_id) & (updates.c.phone_id == phones.c.phone_id)
    token_count, step_count = (
        sa.select(total).select_from(updates).where(is_own_update).scalar_subquery()
        for total in (sa.func.coalesce(sa.func.sum(updates.c.token_count), 0), sa.func.count())
    )
    copy_rows(
        phones,
        schema.phones,
        is_evaluating=False,
        planned_token_count=token_count,
        acknowledged_token_count=token_count,
        step_count=step_count,
    )
    copy_rows(old_tables["revocations"], schema.revocations)
    copy_rows(
        old_tables["shard_leases"],
        schema.shard_leases,
        computing_token_count=0,
        admitted_token_count=0,
        is_expired=True,
        renewal_id=b"",
        renewed_at=0.0,
    )
    copy_rows(updates, schema.shard_updates, weight=1.0, phone_update_index=updates.c.step_index)
    copy_rows(updates, schema.phone_updates, weight=1.0)
    for stream in Stream:
        copy_rows(rounds, schema.rounds, stream=stream, weighted_token_count=rounds.c.token_count)


def _count_phone_values(settings: dict[str, Any], canonical_bytes: int, value_count: int) -> int:
    """Derive the size of the phone's adapters, which schema version 1 did not store."""
    if settings["codec"]["name"] != "calibrated":
        # The canonical form is one exponent byte, and 2 bytes for each value.
        return (canonical_bytes - 1) // 2
    # It is 2 bytes for each value and for each module. A block has 1 or 2 modules, and all blocks are equal.
    block_count = settings["model"]["cut_block"]
    block_sizes = (canonical_bytes // (2 * block_count) - module_count for module_count in (1, 2))
    return block_count * next(size for size in block_sizes if value_count % size == 0)


class _RunMigration:
    """Splits the vectors of one run, reading one row at a time."""

    def __init__(self, connection: sa.Connection, old_tables: dict[str, sa.TableClause], run: Any) -> None:
        self._connection = connection
        self._old_tables = old_tables
        self._run = run
        self._settings = json.loads(run.manifest)["settings"]
        self._version_numbers = self._list_keys("versions", "number")
        self._latest_version = self._read_row("versions", number=max(self._version_numbers))
        self._phone_value_count = _count_phone_values(
            self._settings, len(self._latest_version.phone_canonical), run.value_count
        )

    def migrate_run(self) -> None:
        run = self._run
        phones = schema.phones
        totals = sa.select(sa.func.count(), sa.func.sum(phones.c.planned_token_count))
        phone_count, token_count = self._connection.execute(totals.where(phones.c.run_id == run.run_id)).one()
        self._connection.execute(build_totals_insert(run.run_id, phone_count, int(token_count or 0)))
        self._insert_row(
            schema.runs,
            state=run.state,
            halt_reason=run.halt_reason,
            epoch_count=self._settings["training"]["epochs"],
            shard_value_count=run.value_count - self._phone_value_count,
            phone_value_count=self._phone_value_count,
            legacy_version_count=self._latest_version.number + 1,
            next_run_url="",
            manifest=run.manifest,
        )
        for number in self._version_numbers:
            self._split_version(self._read_row("versions", number=number))
        self._split_optimizer_state(self._read_row("optimizer_states"))
        for group_id in self._list_keys("unclaimed_groups", "group_id"):
            self._split_group(self._read_row("unclaimed_groups", group_id=group_id))

    def _split_version(self, version: Any) -> None:
        for stream, weights in self._split_vector(version.weights).items():
            self._insert_row(
                schema.versions,
                stream=stream,
                number=version.number,
                digest=version.digest,
                phone_version_number=version.number,
                canonical=version.phone_canonical if stream is Stream.PHONE else b"",
                weights=weights,
            )

    def _split_optimizer_state(self, state: Any) -> None:
        covariances = self._split_vector(state.covariances)
        for stream, momentum in self._split_vector(state.momentum).items():
            self._insert_row(
                schema.optimizer_states, stream=stream, momentum=momentum, covariances=covariances[stream]
            )
            self._insert_row(
                schema.stream_heads,
                stream=stream,
                version_digest=state.version_digest,
                noise_seed=b"",
                scalars={},
                average=np.zeros(0),
            )

    def _split_group(self, group: Any) -> None:
        run_id = self._run.run_id
        joint_sketch = compute_sketch(np.frombuffer(group.gradient_sum, "<f4").astype(np.float64), run_id)
        copied = {name: value for name, value in group._asdict().items() if name in schema.unclaimed_groups.c}
        for stream, gradient_sum in self._split_vector(group.gradient_sum).items():
            group_id = group.group_id if stream is Stream.SHARD else secrets.token_bytes(GROUP_ID_BYTES)
            # The updates keep their sketches, which cover both streams. The other stream's part is therefore
            # accounted for like a rounding error of the stored sum.
            changes = {
                "group_id": group_id,
                "stream": stream,
                "weighted_token_count": group.token_count,
                "rounding_sketch": compute_sketch(gradient_sum.astype(np.float64), run_id) - joint_sketch,
                "gradient_sum": gradient_sum,
            }
            self._insert_row(schema.unclaimed_groups, **copied | changes)
            statement = schema.UPDATE_TABLES[stream].update().values(group_id=group_id)
            self._connection.execute(statement.filter_by(run_id=run_id, group_id=group.group_id))

    def _split_vector(self, stored: bytes) -> dict[Stream, np.ndarray]:
        """Split a vector that has equally many values for each block."""
        vector = np.frombuffer(stored, "<f4")
        index = vector.size * self._phone_value_count // self._run.value_count
        return {Stream.PHONE: vector[:index], Stream.SHARD: vector[index:]}

    def _list_keys(self, table_name: str, column_name: str) -> list[Any]:
        query = sa.select(self._old_tables[table_name].c[column_name]).filter_by(run_id=self._run.run_id)
        return list(self._connection.scalars(query))

    def _read_row(self, table_name: str, **key: Any) -> Any:
        query = self._old_tables[table_name].select().filter_by(run_id=self._run.run_id, **key)
        return self._connection.execute(query).one()

    def _insert_row(self, table: sa.Table, **values: Any) -> None:
        self._connection.execute(table.insert(), {"run_id": self._run.run_id} | values)
