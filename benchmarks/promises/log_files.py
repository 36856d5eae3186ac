"""Reads one store member's files as tables, by the stored format alone. Nothing here imports splittune."""

import collections
import hashlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.promises.json_lines import Row

CHECKSUM_BYTES = 32
RUN_CREATED, LIFECYCLE_CHANGED, UPDATES_SAVED, GROUP_SAVED, ROUND_COMMITTED = 0, 1, 3, 4, 5
VERSIONS_CHANGED, RUN_SELECTED, MEMBER_CHANGED = 6, 15, 32
UPDATE_COLUMNS = (
    *("phone_id", "step_indices", "attempt_id", "sample_count", "token_count", "version_number", "weight"),
    *("sketch", "batch_id", "epoch_index", "shard_id", "group_id"),
)

Tables = dict[str, list[Row]]


def read_object(run_directory: Path, name: str, path: Path) -> bytes:
    """Raise OSError if the object is missing or damaged."""
    sealed = path.read_bytes()
    content = sealed[CHECKSUM_BYTES:]
    if (
        sealed[:CHECKSUM_BYTES]
        != hashlib.sha256(f"{run_directory.name}/{name}\0".encode() + content).digest()
    ):
        raise OSError(f"{path} does not match its checksum")
    return content


def iterate_events(run_directory: Path) -> Iterator[list[Any]]:
    """Yield the events of the hash chain that ends at the last entry of the highest epoch."""
    paths = {path.name: path for path in (run_directory / "log").rglob("*.entry")}
    pack_paths = sorted(path for path in (run_directory / "packs").glob("*") if not path.suffix)
    packed: dict[str, bytes] = {}
    name, digest = max(paths), None
    entries = []
    while name is not None:
        while name not in paths and name not in packed:
            if not pack_paths:
                raise FileNotFoundError(f"{run_directory} lacks the entry {name}")
            path = pack_paths.pop()
            for content in msgspec.msgpack.decode(read_object(run_directory, f"packs/{path.name}", path)):
                packed["{epoch}-{index:012}.entry".format_map(msgspec.msgpack.decode(content))] = content
        content = packed.get(name) or read_object(run_directory, f"log/{name}", paths[name])
        assert digest in (None, hashlib.sha256(content).digest()), f"{name} breaks the hash chain"
        entries.append(msgspec.msgpack.decode(content))
        parent = entries[-1]["parent"]
        name, digest = (
            (f"{parent['epoch']}-{parent['index']:012}.entry", parent["digest"]) if parent else (None, None)
        )
    for entry in reversed(entries):
        for record in entry["records"]:
            yield from msgspec.msgpack.decode(record)


def read_tables(member_directory: Path) -> Tables:
    """Binary values become hexadecimal strings. Raises OSError while the member lacks an object.

    All tables but `phones` have the column `run_id`.
    """
    (run_directory,) = (member_directory / "objects").glob("[0-9a-f]*")
    tables: Tables = collections.defaultdict(list)
    events_by_run, phones = collections.defaultdict(list), {}
    run_id = b""
    for tag, *fields in iterate_events(run_directory):
        if tag == RUN_SELECTED:
            (run_id,) = fields
        elif tag == MEMBER_CHANGED:
            phones[fields[0]] = {"phone_id": fields[0], "is_revoked": fields[1][1]}
        elif tag < RUN_SELECTED:
            events_by_run[run_id].append((tag, fields))
    for run_id, events in events_by_run.items():
        for name, rows in _build_run_tables(run_directory, events).items():
            tables[name] += [row | {"run_id": run_id} for row in rows]
    tables["phones"] = list(phones.values())
    return {
        name: [
            {key: value.hex() if isinstance(value, bytes) else value for key, value in row.items()}
            for row in rows
        ]
        for name, rows in tables.items()
    }


def _build_run_tables(run_directory: Path, events: list[tuple[int, list[Any]]]) -> Tables:
    run: Row = {"state": "open", "halt_reason": "", "is_archived": False}
    tables: Tables = collections.defaultdict(list, {name: [] for name in ("shard_updates", "phone_updates")})
    groups, versions = {}, {}
    for tag, fields in events:
        if tag == RUN_CREATED:
            run["manifest"] = fields[0][0]
        elif tag == LIFECYCLE_CHANGED:
            run["state"], run["halt_reason"], _, _, _, run["is_archived"] = fields[0][:6]
        elif tag == UPDATES_SAVED:
            stream, group_id, rows = fields
            for values in rows:
                row = dict(zip(UPDATE_COLUMNS, values, strict=True))
                tables[f"{stream}_updates"].append(
                    row | {"step_index": row["step_indices"][0], "group_id": group_id}
                )
        elif tag == GROUP_SAVED:
            groups[fields[0]["group_id"]] = fields[0]
        elif tag == ROUND_COMMITTED:
            tables["rounds"].append(fields[0] | {"group_ids": b"".join(fields[0]["group_ids"])})
            for group_id in fields[0]["group_ids"]:
                groups.pop(group_id, None)
        elif tag == VERSIONS_CHANGED:
            stream, (number, digest, _, phone_version_number, blob_name), pruned_numbers = fields
            versions[stream, number] = (digest, phone_version_number, blob_name)
            for pruned_number in pruned_numbers:
                del versions[stream, pruned_number]

    update_indices = {
        (row["phone_id"], index): row["step_index"]
        for row in tables["phone_updates"]
        for index in row["step_indices"]
    }
    for row in tables["shard_updates"]:
        row["phone_update_index"] = update_indices.get((row["phone_id"], row["step_index"]))
    heads = {}
    for (stream, number), (digest, phone_version_number, blob_name) in sorted(versions.items()):
        weights, canonical = msgspec.msgpack.decode(
            read_object(run_directory, blob_name, run_directory / blob_name)
        )
        tables["versions"].append(
            {"stream": stream, "number": number, "weights": weights, "canonical": canonical}
            | {"phone_version_number": phone_version_number}
        )
        heads[stream] = {"stream": stream, "version_digest": digest}
    return tables | {
        "runs": [run],
        "unclaimed_groups": list(groups.values()),
        "stream_heads": list(heads.values()),
    }
