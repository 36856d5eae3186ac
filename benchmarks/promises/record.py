"""The record of a run, read as plain JSON. Nothing here imports splittune."""

import dataclasses
import hashlib
import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.promises.deployment import Deployment, RunPlan, get_role
from benchmarks.promises.json_lines import Row, read_rows
from benchmarks.promises.log_files import Tables

STREAMS = ("shard", "phone")
TABLE_NAMES = (
    "runs",
    "shard_updates",
    "phone_updates",
    "unclaimed_groups",
    "rounds",
    "versions",
    "stream_heads",
)
Comparisons = Iterator[tuple[bool, object]]
"""What a check yields: whether each comparison holds, and its subject."""


def digest_tables(tables: Tables) -> dict[str, str]:
    return {
        name: hashlib.sha256("".join(sorted(map(json.dumps, tables[name]))).encode()).hexdigest()
        for name in TABLE_NAMES
    }


def digest_sorted_values(vectors: list[np.ndarray]) -> str:
    """The digest does not depend on how the values are divided into tensors."""
    return hashlib.sha256((np.sort(np.concatenate(vectors).astype("<f4")) + 0).tobytes()).hexdigest()


def for_each_run(check: Callable[["Record"], Comparisons]) -> Callable[["Record"], Comparisons]:
    """Mark a check that gets the record of one run at a time."""
    check.is_for_each_run = True
    return check


@dataclass
class Attempt:
    """One granted attempt of a step, as it crossed the network."""

    phone_id: str
    offer: Row
    grant: Row
    admission: Row
    """The exchange that carried the offer and the grant."""
    exchanges: list[Row]
    """`forward`, and `backward` if there was one."""

    @property
    def token_count(self) -> int:
        return sum(self.offer["row_counts"]) + len(self.offer["row_counts"])

    @property
    def has_receipt(self) -> bool:
        return any("receipt" in exchange["reply"] for exchange in self.exchanges)


@dataclass(kw_only=True)
class Record:
    deployment: Deployment
    tables: Tables
    sessions: list[Row]
    """Calls of the public API, in each phone's order. One that returned has a `result`."""
    exchanges: list[Row]
    """By `start_time`. `time` is that of the request's last byte. Without `reply_time`, `reply` is empty."""
    metrics: dict[str, list[Row]]
    faults: list[Row]
    """The rows of every machine's `faults.jsonl`."""
    member_digests: list[dict[str, str]]
    disk_scans: dict[str, Row]
    restored_tables: Tables
    """After all three disks of the sealed run were replaced by old ones, and phones returned."""
    restored_exchanges: list[Row]
    commands: list[Row]
    """Each try of an operator's command."""
    adapters: dict[str, Row]
    """By run name, as `adapters.py` measures them."""
    control_adapters: dict[str, Row]
    """The same of a rehearsal without faults."""

    @property
    def manifest(self) -> Row:
        """Of the first run."""
        return json.loads(bytes.fromhex(self.tables["runs"][0]["manifest"]))

    @property
    def run_id(self) -> str:
        """Of the first run."""
        return self.tables["runs"][0].get("run_id") or self.manifest["run_id"]

    def index_runs(self) -> dict[RunPlan, "Record"]:
        run_ids = [json.loads(bytes.fromhex(row["manifest"]))["run_id"] for row in self.tables["runs"]]
        # An audience's runs are planned in the order of their creation.
        plans, runs = list(self.deployment.runs), {}
        for run in map(self.select_run, run_ids):
            (language,) = run.manifest.get("audience", {}).get("locales") or [""]
            plan = next(plan for plan in plans if plan.locale.startswith(language))
            plans.remove(plan)
            runs[plan] = run
        return runs

    def select_run(self, run_id: str) -> "Record":
        """Return a record that shares this one's rows, without those that name another run."""

        def select_rows(rows: list[Row]) -> list[Row]:
            return [row for row in rows if row.get("run_id") in (None, run_id)]

        run_tag = int(run_id[:12], 16)
        return dataclasses.replace(
            self,
            tables={name: select_rows(rows) for name, rows in self.tables.items()},
            exchanges=select_rows(self.exchanges),
            metrics={
                name: [row for row in rows if row.get("run_tag", run_tag) == run_tag]
                for name, rows in self.metrics.items()
            },
            restored_tables={name: select_rows(rows) for name, rows in self.restored_tables.items()},
            restored_exchanges=select_rows(self.restored_exchanges),
        )

    def list_rounds(self, stream: str) -> list[Row]:
        rounds = (row for row in self.tables["rounds"] if row["stream"] == stream)
        return sorted(rounds, key=lambda row: row["number"])

    def index_updates(self, stream: str) -> dict[tuple[str, int], Row]:
        return {(row["phone_id"], row["step_index"]): row for row in self.tables[f"{stream}_updates"]}

    def index_attempts(self) -> dict[str, Attempt]:
        attempts = {}
        for exchange in self.exchanges:
            offers = exchange["request"].get("admission", {}).get("offers", [])
            grants = exchange["reply"].get("admission", {}).get("grants", [])
            for offer, grant in zip(offers, grants, strict=False):
                attempts[offer["attempt_id"]] = Attempt(exchange["phone_id"], offer, grant, exchange, [])
            if exchange["name"] in ("forward", "backward"):
                attempts[exchange["attempt_id"]].exchanges.append(exchange)
        return attempts

    def list_saved_attempts(self) -> list[Attempt]:
        saved_ids = {row["attempt_id"] for row in self.tables["shard_updates"]}
        return [attempt for attempt_id, attempt in self.index_attempts().items() if attempt_id in saved_ids]

    def list_replies(self, *path: str) -> list[tuple[Row, Any]]:
        """Return each exchange whose reply has a value under the nested keys `path`, with that value."""
        pairs = [(exchange, exchange["reply"]) for exchange in self.exchanges]
        for key in path:
            pairs = [(exchange, value[key]) for exchange, value in pairs if key in value]
        return pairs

    def list_versions(self, stream: str) -> list[tuple[Row, Row]]:
        return self.list_replies(
            *(["shard_version"] if stream == "shard" else ["admission", "sync", "version"])
        )

    def list_refusals(self) -> list[tuple[Row, Row]]:
        return [
            pair for path in ([], ["admission"], ["update"]) for pair in self.list_replies(*path, "refusal")
        ]

    def list_results(self, key: str) -> list[tuple[Row, Row]]:
        """Return each session whose result has `key`, with that result."""
        return [(session, session["result"]) for session in self.sessions if key in session.get("result", {})]

    def list_faults(self, *kinds: str) -> list[Row]:
        return [fault for fault in self.faults if fault["kind"] in kinds]

    def list_samples(self) -> list[Row]:
        return [sample for samples in self.metrics.values() for sample in samples]

    def list_files(self, *roles: str) -> list[Row]:
        return [
            file
            for name, scan in self.disk_scans.items()
            if get_role(name) in roles
            for file in scan["files"]
        ]

    def get_episode_time(self, index: int) -> float:
        return min(fault["time"] for fault in self.list_faults("start")) + self.deployment.get_episode_start(
            index
        )


def read_slot(path: Path, shard_names: dict[str, str]) -> tuple[list[Row], list[Row]]:
    """Return the sessions and the exchanges of one slot of keyboards."""
    sessions: list[Row] = []
    exchanges: dict[str, Row] = {}
    for row in read_rows(path):
        if row["event"] == "session":
            sessions.append(row | {"machine": path.parent.name})
        elif row["event"] == "request":
            exchanges[row["id"]] = row | {
                "session": sessions[-1],
                "shard": shard_names[row["address"]],
                "reply": {},
            }
        elif row["event"] == "reply":
            exchanges[row["id"]] |= {
                "reply": row["reply"],
                "reply_time": row["time"],
                "reply_size": row["size"],
            }
        elif row["event"] == "unparsed_request":
            sessions[-1].setdefault("unparsed_requests", []).append(row)
        elif row["event"] == "unparsed_reply":
            sessions[-1].setdefault("unparsed_replies", []).append(row)
        else:
            sessions[-1][row["event"]] = row
    phone_ids = {}
    for exchange in exchanges.values():
        if enrolment := exchange["reply"].get("enrolment"):
            phone_ids[enrolment["token_digest"]] = enrolment["phone_id"]
        if renewal := exchange["reply"].get("renewal"):
            phone_ids[renewal["token_digest"]] = exchange["request"]["phone_id"]
        phone_id = phone_ids.get((enrolment or exchange)["token_digest"])
        exchange["phone_id"] = exchange["request"].get("phone_id", phone_id)
    return sessions, list(exchanges.values())


def read_adapters(directory: Path) -> dict[str, Row]:
    return {
        name: row
        for path in directory.glob("*/adapters.json")
        for name, row in json.loads(path.read_bytes()).items()
    }


def read_record(directory: Path, control_directory: Path | None = None) -> Record:
    """`directory` has one subdirectory for each machine, as `machine.py` writes it."""

    def read_documents(name: str) -> dict[str, Any]:
        return {
            path.parent.name: json.loads(path.read_bytes()) for path in sorted(directory.glob(f"*/{name}"))
        }

    (deployment_values,) = read_documents("deployment.json").values()
    deployment = msgspec.convert(deployment_values, Deployment)
    (tables,) = read_documents("ledger.json").values()
    (restored_tables,) = read_documents("restored_ledger.json").values()
    disk_scans = read_documents("disk_scan.json")
    shard_names = {deployment.addresses[name]: name for name in deployment.list_machines("shard")}
    slots = [read_slot(path, shard_names) for path in sorted(directory.glob("*/slot*.jsonl"))]
    exchanges = sorted((row for _, rows in slots for row in rows), key=lambda row: row["start_time"])

    def follows_restore(session: Row) -> bool:
        return session["time"] > disk_scans[session["machine"]]["time"]

    return Record(
        deployment=deployment,
        tables=tables,
        sessions=[row for rows, _ in slots for row in rows if not follows_restore(row)],
        exchanges=[row for row in exchanges if not follows_restore(row["session"])],
        metrics={
            path.parent.name: [
                row for row in read_rows(path) if row["time"] < disk_scans[path.parent.name]["time"]
            ]
            for path in sorted(directory.glob("*/metrics.jsonl"))
        },
        faults=[
            row | {"machine": path.parent.name}
            for path in sorted(directory.glob("*/faults.jsonl"))
            for row in read_rows(path)
        ],
        member_digests=list(read_documents("member.json").values()),
        disk_scans=disk_scans,
        restored_tables=restored_tables,
        restored_exchanges=[row for row in exchanges if follows_restore(row["session"])],
        commands=[row for path in sorted(directory.glob("*/commands.jsonl")) for row in read_rows(path)],
        adapters=read_adapters(directory),
        control_adapters=read_adapters(control_directory) if control_directory else {},
    )
