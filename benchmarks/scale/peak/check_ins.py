"""Stand-in phones that arrive at random times, and speak the real protocol over a new TLS connection.

A check-in is `runs`, `join` and `admit`, as in `run_phone_session`, on one connection unless the phone is
referred to another shard. It ends with the first grant or hint.
A returning phone has a new plan, holds old versions, and prefers a shard that no longer exists. A stand-in
obeys its hints, and trains real steps on one fixed batch. It sends no phone update, and keeps no reference.
"""

import asyncio
import contextlib
import dataclasses
import json
import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO
from urllib.parse import urlsplit

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.scale.peak.enrolment import PLANNED_TOKEN_COUNT, derive_enrolment_key
from splittune.codec.interface import Reference, StepContext
from splittune.errors import RefusalError, ShardUnreachableError
from splittune.ledger.records import Stream
from splittune.model.batch import build_token_batch
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.step.computation import PhoneComputation
from splittune.protocol import messages
from splittune.protocol.messages import AdmitReply, JoinReply, Message, MessageType, StepReply, StepRequest
from splittune.protocol.phone_ids import derive_phone_id
from splittune.protocol.refusals import REFUSAL_RULES
from splittune.protocol.replies import decode_reply
from splittune.protocol.runs import RunsReply, RunsRequest, build_request_path
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring

HEDGE_SECONDS = 1.0
"""A stand-in gives up a TCP connection after this time, and asks another shard."""
REQUEST_TIMEOUT_SECONDS = 15.0
NEW_PHONE_FRACTION = 0.1
MESSAGES = [f"I will be there at {index} and call you from the station." for index in range(200)]
FAILURES = (OSError, TimeoutError, asyncio.IncompleteReadError, ShardUnreachableError)


@dataclasses.dataclass(frozen=True, kw_only=True)
class Burst:
    phone_indices: range
    """Of enrolled phones."""
    start_time: float
    seconds: float
    end_time: float
    """When the stand-ins that train stop."""


class Connection:
    """Reconnects when the URL changes."""

    def __init__(self, runtime: PhoneRuntime, token: str) -> None:
        self.token = token
        self._runtime = runtime
        self._url = ""

    def close(self) -> None:
        if self._url:
            self._url = ""
            self._writer.close()

    async def send_request(
        self, url: str, name: str, message: Message, reply_type: type[MessageType]
    ) -> MessageType:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            if url != self._url:
                self.close()
                address = urlsplit(url)
                async with asyncio.timeout(HEDGE_SECONDS):
                    self._reader, self._writer = await asyncio.open_connection(address.hostname, address.port)
                self._url = url
                await self._writer.start_tls(self._runtime.ssl_context, server_hostname=address.hostname)
            body = messages.encode_message(message)
            path = build_request_path(self._runtime.bundle.run_id, name)
            head = f"POST {path} HTTP/1.1\r\nHost: shard\r\nAuthorization: Bearer {self.token}\r\n"
            self._writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            reply_head = await self._reader.readuntil(b"\r\n\r\n")
            byte_count = int(reply_head.lower().partition(b"content-length:")[2].split()[0])
            reply = await self._reader.readexactly(byte_count)
            return decode_reply(int(reply_head.split()[1]), reply, reply_type)


class StandInFleet:
    def __init__(self, run: RunDirectory, version_digests: dict[Stream, list[bytes]], output: TextIO) -> None:
        self._runtime = PhoneRuntime(run.bundle)
        self._keyring = Keyring(run.server_configuration, run.ledger_access.log_id)
        self._version_digests = version_digests
        self._output = output
        self._batch = build_token_batch(self._runtime.build_batches(MESSAGES)[0])
        self._adapters = np.zeros(self._runtime.spec.phone_layout.value_count, np.float32)
        self._executor = ThreadPoolExecutor(1)
        self._create_computation(AdmitReply(())).run_forward()

    async def run_burst(self, burst: Burst) -> None:
        times = sorted(burst.start_time + burst.seconds * random.random() for _ in burst.phone_indices)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(burst.end_time - time.time()), asyncio.TaskGroup() as group:
                for index, arrival_time in zip(burst.phone_indices, times, strict=True):
                    await asyncio.sleep(arrival_time - time.time())
                    group.create_task(self._run_phone(index, arrival_time, burst.end_time))

    async def _run_phone(self, phone_index: int, arrival_time: float, end_time: float) -> None:
        """Latencies count from `arrival_time`, so that an overloaded client cannot hide any."""
        row: dict[str, Any] = {"time": arrival_time, "start_seconds": time.time() - arrival_time}
        join, connection = self._create_phone(phone_index)
        token_count, url, step_index, is_displaced = self._batch.layout.token_count, "", 0, False
        try:
            while step_index * token_count < PLANNED_TOKEN_COUNT:
                try:
                    asked_url = ""
                    if "runs_seconds" not in row:
                        asked_url = await self._list_runs(connection, join)
                        row["runs_seconds"] = time.time() - arrival_time
                    if not url:
                        url, join, step_index = await self._join_run(connection, join, asked_url)
                        row.setdefault("join_seconds", time.time() - arrival_time)
                    request = self._build_admission(join, step_index, is_displaced)
                    reply = await connection.send_request(url, "admit", request, AdmitReply)
                    row.setdefault("answer", ["grant", time.time() - arrival_time, 0])
                    await self._run_step(connection, url, request.offers[0].attempt_id, reply)
                    self._write_row({"time": time.time(), "tokens": token_count})
                    step_index, is_displaced = step_index + 1, False
                    hint_seconds = (reply.next_step_delay_milliseconds or 0) / 1000
                except RefusalError as refusal:
                    hint_seconds = refusal.retry_after_seconds
                    if hint_seconds:
                        row.setdefault("answer", [refusal.code, time.time() - arrival_time, hint_seconds])
                    if not refusal.retry_after_seconds or REFUSAL_RULES[refusal.code].requires_join:
                        url, is_displaced = "", step_index > 0
                except FAILURES:
                    connection.close()
                    join = replace(join, unreachable_urls=(url,) if url else ())
                    url, is_displaced, hint_seconds = "", step_index > 0, random.random() / 5
                if time.time() + hint_seconds > end_time:
                    return
                await asyncio.sleep(hint_seconds)
        finally:
            connection.close()
            self._write_row(row)

    def _create_phone(self, phone_index: int) -> tuple[messages.JoinRequest, Connection]:
        bundle = self._runtime.bundle
        join = messages.JoinRequest(
            bundle.manifest_digest, None, PLANNED_TOKEN_COUNT + 1, role="train", is_deferrable=True
        )
        if random.random() < NEW_PHONE_FRACTION:
            join = replace(join, enrolment_key=secrets.token_bytes(32))
            return join, Connection(self._runtime, bundle.enrolment_secret)
        stamps = {
            stream: self._keyring.get_run_signer(bundle.run_id).sign_version(
                stream, number := random.randrange(len(digests)), digests[number]
            )
            for stream, digests in self._version_digests.items()
        }
        join = replace(
            join,
            preferred_shard_id="former",
            highest_phone_version=stamps[Stream.PHONE],
            highest_shard_version=stamps[Stream.SHARD],
        )
        phone_id = derive_phone_id(derive_enrolment_key(phone_index))
        return join, Connection(self._runtime, self._keyring.signer.issue_credential(phone_id))

    async def _list_runs(self, connection: Connection, join: messages.JoinRequest) -> str:
        url = random.choice(self._runtime.bundle.shard_urls)
        held_runs = {} if join.enrolment_key else {self._runtime.bundle.run_id: True}
        await connection.send_request(url, "runs", RunsRequest(join.enrolment_key, held_runs), RunsReply)
        return url

    async def _join_run(
        self, connection: Connection, join: messages.JoinRequest, asked_url: str
    ) -> tuple[str, messages.JoinRequest, int]:
        """Return the phone's shard, its next `join`, and its next step index."""
        url = asked_url or random.choice(self._runtime.bundle.shard_urls)
        reply = await connection.send_request(url, "join", join, JoinReply)
        if reply.enrolment:
            connection.token = reply.enrolment.credential
        join = replace(
            join, enrolment_key=None, is_deferrable=False, preferred_shard_id=reply.shards[0].shard_id
        )
        return reply.shards[0].url, join, len(reply.saved_steps)

    def _build_admission(
        self, join: messages.JoinRequest, step_index: int, is_displaced: bool
    ) -> messages.AdmitRequest:
        layout = self._batch.layout
        offer = messages.StepOffer(
            secrets.token_bytes(8),
            step_index,
            0,
            step_index.to_bytes(16),
            layout.sample_row_counts,
            bytes(32),
        )
        return messages.AdmitRequest(
            (offer,),
            PLANNED_TOKEN_COUNT - step_index * layout.token_count,
            highest_phone_version=join.highest_phone_version,
            highest_shard_version=join.highest_shard_version,
            is_displaced=is_displaced,
        )

    def _create_computation(self, reply: AdmitReply) -> PhoneComputation:
        context = StepContext(
            layout=self._batch.layout,
            reference=Reference(digest=reply.grants[0].reference_digest) if reply.grants else Reference(),
            epoch_index=0,
            random_generator=np.random.default_rng(),
            run_progress=reply.run_progress_percent / 100,
            gradient_noise_factor=reply.gradient_noise_percent / 100,
        )
        return PhoneComputation(self._runtime, self._batch, self._adapters, context)

    async def _run_step(self, connection: Connection, url: str, attempt_id: bytes, grant: AdmitReply) -> None:
        loop, computation = asyncio.get_running_loop(), self._create_computation(grant)
        frame = await loop.run_in_executor(self._executor, computation.run_forward)
        reply = await connection.send_request(
            url, f"forward/{attempt_id.hex()}", StepRequest(frame), StepReply
        )
        if reply.receipt is None:
            frame = b""
            if computation.exchanges_head_tensors:
                frame = await loop.run_in_executor(
                    self._executor, computation.run_head, reply.frame, np.array
                )
            index = reply.audit_sample_index
            rows = None if index is None else computation.encode_audit_rows(index)
            request = StepRequest(frame, audit_rows=rows)
            await connection.send_request(url, f"backward/{attempt_id.hex()}", request, StepReply)

    def _write_row(self, row: dict[str, Any]) -> None:
        print(json.dumps(row), file=self._output)


def read_version_digests(run: RunDirectory) -> dict[Stream, list[bytes]]:
    with run.open_ledger() as ledger:
        return {stream: [record.digest for record in ledger.iterate_rounds(stream)] for stream in Stream}


def run_stand_ins(run: RunDirectory, digests: dict[Stream, list[bytes]], burst: Burst, path: Path) -> None:
    """Write a row for each check-in, and one for each saved step."""
    with path.open("w") as output:
        uvloop.run(StandInFleet(run, digests, output).run_burst(burst))
