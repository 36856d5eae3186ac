"""A shard's commit path with synthetic gradients. It records every attempt, receipt, read and version.

The record is also the state of its phones: after a restart, they continue, and repeat acknowledged steps.
Updates carry no held receipt, so only the log and the watermarks protect them.
"""

import asyncio
import contextlib
import hashlib
import json
import logging
import random
import secrets
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

import numpy as np

from splittune.errors import RefusalError
from splittune.ledger.client import Ledger
from splittune.ledger.records import PhoneUpdate, ShardUpdate, Stream
from splittune.protocol.aggregation import RunReport, Shares
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.run.directory import RunDirectory
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.drain import DrainState
from splittune.shard.lease import LeaseHolder
from splittune.shard.run_tracker import RunTracker
from splittune.shard.step.group_commit import GroupCommitter
from splittune.shard.store_client import StoreClient

PHONE_COUNT = 3
STEP_TOKEN_COUNT = 128
STEPS_PER_PHONE_UPDATE = 4
MEAN_PAUSE_SECONDS = 0.1
RETRY_SECONDS = 0.1
REPEAT_PROBABILITY = 0.1
READ_PROBABILITY = 0.1

Event = dict[str, Any]


def create_gradient(attempt_id: bytes, value_count: int) -> np.ndarray:
    return np.random.default_rng(list(attempt_id)).standard_normal(value_count, np.float32)


def select_run_events(events: Sequence[Event], run_index: int) -> list[Event]:
    return [event for event in events if event["run"] == run_index]


def read_events(path: Path, offset: int = 0) -> tuple[list[Event], int]:
    """Return the complete lines after `offset`, and the offset after them."""
    if not path.exists():
        return [], offset
    with path.open("rb") as file:
        file.seek(offset)
        content = file.read()
    content = content[: content.rfind(b"\n") + 1]
    return list(map(json.loads, content.splitlines())), offset + len(content)


def run_client(run_paths: Sequence[Path], name: str, record_path: Path, watermark_path: Path) -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    accesses = [RunDirectory(path).ledger_access for path in run_paths]
    asyncio.run(_serve_runs(accesses, name, record_path, watermark_path))


async def _serve_runs(
    accesses: Sequence[RunAccess], name: str, record_path: Path, watermark_path: Path
) -> None:
    earlier_events, complete_size = read_events(record_path)
    record = record_path.open("ab", buffering=0)
    record.truncate(complete_size)
    leader = accesses[0].create_leader_client(Watermark(watermark_path, accesses[0].log_id))
    aggregators = AggregatorClient(leader.transport, leader.timeout_seconds)
    deployment = DeploymentTracker(name, StoreClient(leader), aggregators)
    runs = {
        access.run_id: RecordingRun(RunTracker(deployment, access.run_id), index, record, earlier_events)
        for index, access in enumerate(accesses)
    }
    lease = LeaseHolder(name, "", DrainState(), runs)
    async with asyncio.TaskGroup() as group:
        group.create_task(deployment.hold_lease(lease.build_report, lease.apply_renewal))
        for run in runs.values():
            group.create_task(run.commit_forever())


class RecordingRun:
    """All runs have the same phone IDs and step indices, so the check finds an update in the wrong run."""

    def __init__(
        self, tracker: RunTracker, run_index: int, record: BinaryIO, earlier_events: Sequence[Event]
    ) -> None:
        deployment = tracker.deployment
        self._name = deployment.shard_id
        self._run_index = run_index
        self._record = record
        self._earlier_events = select_run_events(earlier_events, run_index)
        self._random = random.Random(f"{self._name} {run_index} {len(earlier_events)}")
        self._tracker = tracker
        self._store = tracker.store
        self._leader = deployment.store.leader
        self._committer = GroupCommitter(
            lambda: tracker.constants,
            self._name,
            deployment.aggregators.commit_submission,
            self._leader.timeout_seconds,
        )

    async def commit_forever(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._tracker.follow_run())
            group.create_task(self._committer.run())
            group.create_task(self._record_state())
            while not self._tracker.has_view:
                await asyncio.sleep(RETRY_SECONDS)
            for index in range(PHONE_COUNT):
                group.create_task(self._run_phone(hashlib.md5(f"{self._name} {index}".encode()).digest()))

    def _record_event(self, kind: str, **fields: Any) -> None:
        event = {"kind": kind, "time": time.time(), "run": self._run_index, **fields}
        self._record.write(json.dumps(event, default=bytes.hex).encode() + b"\n")

    def build_report(self) -> RunReport:
        return RunReport()

    def apply_shares(self, shares: Shares, report: RunReport) -> None:
        """It admits no steps."""

    def expire_attempts(self) -> None:
        """The ledger refuses the updates of an expired lease."""

    async def _record_state(self) -> NoReturn:
        tracker, is_halted, digests = self._tracker, False, set()
        while True:
            if bool(tracker.halt_reason) != is_halted:
                is_halted = bool(tracker.halt_reason)
                self._record_event("halt" if is_halted else "resumption")
            for version in (tracker.shard_version, tracker.phone_version) if tracker.has_view else ():
                if version.digest not in digests:
                    digests.add(version.digest)
                    self._record_event(
                        "version", stream=version.stream, number=version.number, digest=version.digest
                    )
            await asyncio.sleep(0.02)

    async def _run_phone(self, phone_id: bytes) -> NoReturn:
        events = [event for event in self._earlier_events if event.get("phone_id") == phone_id.hex()]
        saved_indices = sorted({event["step_index"] for event in events if event["kind"] == "receipt"})
        while not events:
            with contextlib.suppress(RefusalError):
                await self._store.call_ledger(Ledger.enrol_phone, phone_id, False, 2**31)
                break
            await asyncio.sleep(RETRY_SECONDS)
        # The step that was in progress at a kill is sent again, and so is the last acknowledged one.
        step_index = max(saved_indices, default=0)
        uncovered_indices: list[int] = []
        while True:
            await asyncio.sleep(self._random.expovariate(1 / MEAN_PAUSE_SECONDS))
            await self._save_update(Stream.SHARD, phone_id, (step_index,))
            if step_index not in saved_indices[-1:]:
                saved_indices.append(step_index)
                uncovered_indices.append(step_index)
            if self._random.random() < READ_PROBABILITY:
                await self._read_step(phone_id, step_index)
            if self._random.random() < REPEAT_PROBABILITY:
                candidates = self._random.choice([saved_indices, saved_indices[-10:]])
                await self._save_update(Stream.SHARD, phone_id, (self._random.choice(candidates),))
            if len(uncovered_indices) == STEPS_PER_PHONE_UPDATE:
                for _ in range(1 + (self._random.random() < REPEAT_PROBABILITY)):
                    await self._save_update(Stream.PHONE, phone_id, tuple(uncovered_indices))
                uncovered_indices = []
            step_index += 1

    async def _read_step(self, phone_id: bytes, step_index: int) -> None:
        with contextlib.suppress(RefusalError):
            step = await self._store.call_ledger(Ledger.find_saved_step, phone_id, step_index)
            self._record_event(
                "read", phone_id=phone_id, step_index=step_index, attempt_id=step and step.attempt_id
            )

    async def _save_update(self, stream: Stream, phone_id: bytes, step_indices: tuple[int, ...]) -> None:
        """Send new attempts until one gets a receipt. Even a halted shard sends them, to test the leader."""
        key = {"stream": stream, "phone_id": phone_id, "step_index": step_indices[0]}
        while True:
            attempt_id = secrets.token_bytes(8)
            self._record_event("attempt", attempt_id=attempt_id, **key)
            try:
                saved_id = await self._commit_attempt(stream, phone_id, step_indices, attempt_id)
            except RefusalError as refusal:
                self._record_event("refusal", code=refusal.code, **key)
                await asyncio.sleep(RETRY_SECONDS)
            else:
                leader_url = self._leader.leader and self._leader.leader.url
                is_new = saved_id == attempt_id
                self._record_event("receipt", attempt_id=saved_id, is_new=is_new, leader=leader_url, **key)
                return

    async def _commit_attempt(
        self, stream: Stream, phone_id: bytes, step_indices: tuple[int, ...], attempt_id: bytes
    ) -> bytes:
        version = self._tracker.shard_version if stream is Stream.SHARD else self._tracker.phone_version
        fields: dict[str, Any] = {
            "phone_id": phone_id,
            "attempt_id": attempt_id,
            "token_count": STEP_TOKEN_COUNT * len(step_indices),
            # An update on a version that the store lacks would halt the run without a watermark.
            "version_number": 0,
            "gradient": create_gradient(attempt_id, version.weights.size),
        }
        if stream is Stream.PHONE:
            phone_update = PhoneUpdate(step_indices=step_indices, **fields)
            return (await self._committer.commit_phone_update(phone_update)).attempt_id
        update = ShardUpdate(
            step_index=step_indices[0],
            batch_id=step_indices[0].to_bytes(16),
            epoch_index=0,
            sample_count=8,
            loss_sum=300.0,
            **fields,
        )
        return (await self._committer.commit_shard_update(update)).attempt_id
