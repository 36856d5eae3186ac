"""Schema version 1 to 2, in a snapshot: one stream of rounds becomes two.

Every old update becomes an update of both streams, and every old round a round of both with its old digest.
So the receipts and version stamps that phones hold stay valid, and both streams continue the numbering.
"""

import json
import secrets
import sqlite3
from typing import Any

import numpy as np

from splittune.ledger.records import Stream
from splittune.ledger.sketch import compute_sketch
from splittune.ledger.vectors import GROUP_ID_BYTES, decode_vector, encode_compact_vector, encode_vector

_OLD_TABLE_NAMES = ("runs", "phones", "unclaimed_groups", "rounds", "versions", "optimizer_states")
_SCRIPT = """
-- Schema version 1 acknowledged a batch more than once in an epoch. Each repetition gets a new batch ID.
UPDATE updates SET batch_id = randomblob(length(batch_id)) WHERE rowid IN (
    SELECT rowid FROM (
        SELECT rowid,
            row_number() OVER (PARTITION BY phone_id, batch_id, epoch_index ORDER BY step_index) AS visit
        FROM updates
    ) WHERE visit > 1
);
CREATE TABLE shard_updates AS SELECT *, 1.0 AS weight, step_index AS phone_update_index FROM updates;
CREATE TABLE phone_updates AS SELECT *, 1.0 AS weight FROM updates;
CREATE TABLE phones AS
    SELECT phone_id, is_revoked, 0 AS is_evaluating, count(step_index) AS step_count,
        coalesce(sum(token_count), 0) AS planned_token_count,
        coalesce(sum(token_count), 0) AS acknowledged_token_count
    FROM old_phones LEFT JOIN updates USING (phone_id) GROUP BY phone_id;
CREATE TABLE streams AS SELECT 'shard' AS stream UNION SELECT 'phone';
CREATE TABLE rounds AS SELECT *, 1.0 * token_count AS weighted_token_count FROM old_rounds, streams;
CREATE TABLE stream_heads AS SELECT stream, '{}' AS scalars, x'' AS average FROM streams;
CREATE TABLE optimizer_states AS
    SELECT stream, split_vector(momentum, stream) AS momentum,
        split_vector(covariances, stream) AS covariances
    FROM old_optimizer_states, streams;
CREATE TABLE versions AS
    SELECT stream, number, digest, number AS phone_version_number, split_vector(weights, stream) AS weights,
        iif(stream = 'phone', phone_canonical, x'') AS canonical
    FROM old_versions, streams;
CREATE TABLE unclaimed_groups AS
    SELECT stream, iif(stream = 'shard', group_id, get_phone_group_id(group_id)) AS group_id, shard_id,
        update_count, sample_count, token_count, 1.0 * token_count AS weighted_token_count, loss_sum,
        loss_token_count, version_sum, sketch_other_stream(gradient_sum, stream) AS rounding_sketch,
        encode_sum(split_vector(gradient_sum, stream)) AS gradient_sum
    FROM old_unclaimed_groups, streams;
UPDATE phone_updates SET group_id = get_phone_group_id(group_id)
    WHERE group_id IN (SELECT group_id FROM old_unclaimed_groups);
"""


def count_phone_values(settings: dict[str, Any], canonical_bytes: int, value_count: int) -> int:
    """Derive the size of the phone's adapters, which schema version 1 did not store."""
    if settings["codec"]["name"] != "calibrated":
        # The canonical form is one exponent byte, and 2 bytes for each value.
        return (canonical_bytes - 1) // 2
    # It is 2 bytes for each value and for each module. A block has 1 or 2 modules, and all blocks are equal.
    block_count = settings["model"]["cut_block"]
    block_sizes = (canonical_bytes // (2 * block_count) - module_count for module_count in (1, 2))
    return block_count * next(size for size in block_sizes if value_count % size == 0)


def split_into_streams(connection: sqlite3.Connection, run_id: bytes) -> None:
    for name in _OLD_TABLE_NAMES:
        connection.execute(f"ALTER TABLE {name} RENAME TO old_{name}")
    ((value_count, manifest),) = connection.execute("SELECT value_count, manifest FROM old_runs")
    ((latest_number, canonical_bytes),) = connection.execute(
        "SELECT max(number), length(phone_canonical) FROM old_versions"
    )
    settings = json.loads(manifest)["settings"]
    phone_value_count = count_phone_values(settings, canonical_bytes, value_count)
    phone_group_ids: dict[bytes, bytes] = {}

    def split_vector(stored: bytes, stream: str) -> bytes:
        """Split a vector that has equally many values for each block."""
        index = len(stored) // 4 * phone_value_count // value_count * 4
        return stored[:index] if stream == Stream.PHONE else stored[index:]

    def sketch_other_stream(gradient_sum: bytes, stream: str) -> bytes:
        """The updates' sketches cover both streams, so the other's part counts as a rounding error."""
        own, joint = (
            compute_sketch(decode_vector(vector).astype(np.float64), run_id)
            for vector in (split_vector(gradient_sum, stream), gradient_sum)
        )
        return encode_vector(own - joint)

    def get_phone_group_id(group_id: bytes) -> bytes:
        return phone_group_ids.setdefault(group_id, secrets.token_bytes(GROUP_ID_BYTES))

    def encode_sum(vector: bytes) -> bytes:
        return encode_compact_vector(decode_vector(vector), is_rounded=False)

    for function in (split_vector, sketch_other_stream, get_phone_group_id, encode_sum):
        connection.create_function(function.__name__, -1, function)
    connection.executescript(_SCRIPT)
    connection.execute(
        "CREATE TABLE runs AS SELECT state, halt_reason, manifest, ? AS epoch_count, "
        "? AS legacy_version_count, ? AS phone_value_count, ? AS shard_value_count FROM old_runs",
        [
            settings["training"]["epochs"],
            latest_number + 1,
            phone_value_count,
            value_count - phone_value_count,
        ],
    )
    for name in ("updates", "streams", *(f"old_{name}" for name in _OLD_TABLE_NAMES)):
        connection.execute(f"DROP TABLE {name}")
