"""The record of a run, read as plain JSON and by plain SQL. Nothing here imports splittune."""

import contextlib
import json
import sqlite3
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

Row = dict[str, Any]
TABLE_NAMES = ("runs", "updates", "unclaimed_groups", "rounds", "versions", "optimizer_states")


@dataclass
class Limits:
    in_flight_tokens: int
    backlog_tokens: int
    resident_bytes: int


@dataclass
class Record:
    """Binary columns are hexadecimal strings, as in the histories."""

    manifest: Row
    tables: dict[str, list[Row]]
    histories: dict[str, list[Row]]
    """Events by phone ID."""
    metrics: dict[str, list[Row]]
    """Samples by the path of a shard's file."""
    admin_actions: list[Row]
    """Each has `action`, `target`, and the `start_time` and end `time` of its `splittune admin` command."""
    disk_scans: list[Row]
    limits: Limits

    def list_events(self, *names: str) -> list[tuple[str, Row]]:
        return [
            (phone_id, event)
            for phone_id, events in self.histories.items()
            for event in events
            if event["event"] in names
        ]

    def has_refusal(self, phone_id: str, code: str) -> bool:
        return any(event.get("code") == code for event in self.histories[phone_id])

    def index_attempts(self, name: str) -> dict[tuple[str, str], Row]:
        return {(phone_id, event["attempt_id"]): event for phone_id, event in self.list_events(name)}

    def list_saved_steps(self) -> list[tuple[Row, Row, Row]]:
        """Return (update, grant, commit) in step order, for each update that has both events."""
        grants, commits = self.index_attempts("grant"), self.index_attempts("commit")
        return [
            (update, grants[key], commits[key])
            for update in sorted(self.tables["updates"], key=lambda row: row["step_index"])
            if (key := (update["phone_id"], update["attempt_id"])) in grants and key in commits
        ]

    def list_samples(self) -> list[Row]:
        return [sample for samples in self.metrics.values() for sample in samples]

    def list_admin_actions(self, *names: str) -> list[Row]:
        return [action for action in self.admin_actions if action["action"] in names]

    def list_files(self, *, of_phones: bool) -> list[Row]:
        return [
            file for scan in self.disk_scans if scan["holds_phones"] == of_phones for file in scan["files"]
        ]

    def list_shard_references(self) -> list[Row]:
        return [file for file in self.list_files(of_phones=False) if "prefix" in file]


def read_json_lines(path: Path) -> list[Row]:
    """Skip lines that a crash left incomplete."""
    rows = []
    for line in path.read_bytes().splitlines():
        with contextlib.suppress(ValueError):
            rows.append(json.loads(line))
    return rows


def read_tables(store: str) -> dict[str, list[Row]]:
    """Read a store that holds one sealed run. `store` is a PostgreSQL URL or the path of an SQLite file."""
    connection: Any = (
        psycopg.connect(store)
        if store.startswith("postgres")
        else sqlite3.connect(f"file:{store}?mode=ro", uri=True)
    )
    tables = {}
    with contextlib.closing(connection):
        for name in TABLE_NAMES:
            cursor = connection.execute(f"SELECT * FROM {name}")
            columns = [column[0] for column in cursor.description]
            tables[name] = [
                {
                    column: value.hex() if isinstance(value, bytes) else value
                    for column, value in zip(columns, row, strict=True)
                }
                for row in cursor.fetchall()
            ]
    tables["rounds"].sort(key=lambda row: row["number"])
    return tables


def read_record(store: str, directory: Path, limits: Limits) -> Record:
    tables = read_tables(store)
    if len(tables["runs"]) != 1:
        raise SystemExit(f"the store holds {len(tables['runs'])} runs; expected 1")
    histories: dict[str, list[Row]] = {}
    for path in sorted(directory.rglob("history.jsonl")):
        events = read_json_lines(path)
        phone_id = next((event["phone_id"] for event in events if event["event"] == "join"), str(path))
        histories.setdefault(phone_id, []).extend(events)
    return Record(
        manifest=json.loads(bytes.fromhex(tables["runs"][0]["manifest"])),
        tables=tables,
        histories=histories,
        metrics={str(path): read_json_lines(path) for path in sorted(directory.rglob("metrics.jsonl"))},
        admin_actions=[row for path in directory.rglob("admin.jsonl") for row in read_json_lines(path)],
        disk_scans=[json.loads(path.read_bytes()) for path in sorted(directory.rglob("disk_scan*.json"))],
        limits=limits,
    )
