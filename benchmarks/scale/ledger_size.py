"""Measure the leader's memory and cold start as a large fleet's steps accumulate.

    python -m benchmarks.scale.ledger_size --directory DIRECTORY --phones 1000000 --nights 5

Each night, every phone saves `--steps-per-night` steps and one phone update, 10,000 phones at a time and in
the same order. The real state machine, paging, snapshots and log run on a directory. To save time and disk
space, the steps are recorded without the rules' checks and without vectors. `--limit-divisor` divides the
limits on the tails and the history cache, so that fewer phones reach them after as many nights.

After each night, the log is filled until its next snapshot is due, which is the worst case. A new process
then starts cold, claims the log, and decides real groups of random phones, whose histories it must load.
The output is one JSON object for each start.
"""

import argparse
import asyncio
import hashlib
import json
import multiprocessing
import random
import resource
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from splittune.commitlog import StoreSet
from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode
from splittune.ledger import events, paging
from splittune.ledger.client import Ledger
from splittune.ledger.connection import NodeConnection
from splittune.ledger.creation import create_run
from splittune.ledger.node import LedgerNode
from splittune.ledger.opening import open_node
from splittune.ledger.operations import enrolment
from splittune.ledger.records import ShardUpdate, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.sketch import SKETCH_SIZE
from splittune.objects.opening import open_object_stores

RUN_ID = bytes(16)
VALUE_COUNT = 16
WAVE_PHONE_COUNT = 10_000
GROUP_UPDATE_COUNT = 150
TOKEN_COUNT = 1024
SKETCH = bytes(4 * SKETCH_SIZE)
PROBE_GROUP_COUNT = 20


class DelayedStore:
    def __init__(self, store: Any, delay_seconds: float) -> None:
        self._store = store
        self._delay_seconds = delay_seconds

    def __getattr__(self, name: str) -> Any:
        async def call_method(*arguments: Any) -> Any:
            await asyncio.sleep(self._delay_seconds)
            return await getattr(self._store, name)(*arguments)

        return call_method


def get_phone_id(index: int) -> bytes:
    return hashlib.sha256(index.to_bytes(8)).digest()[:16]


def enrol_phones(state: RunLedger, phone_ids: Sequence[bytes]) -> None:
    for phone_id in phone_ids:
        enrolment.enrol_phone(state, phone_id, False, 10**6, phone_id[::-1])


def build_rows(
    state: RunLedger, phone_ids: Sequence[bytes], stream: Stream, step_count: int
) -> list[events.UpdateRow]:
    """Give each phone its next step, or the phone update of its last `step_count` steps."""
    state.phones.require_histories(phone_ids)
    rows = []
    for phone_id in phone_ids:
        index = state.phones.phones[phone_id].highest_step_index + 1
        indices = (index,) if stream is Stream.SHARD else tuple(range(index - step_count, index))
        batch_id = random.randbytes(16) if stream is Stream.SHARD else b""
        counts = (80 * len(indices), TOKEN_COUNT * len(indices))
        rows.append(
            events.UpdateRow(phone_id, indices, random.randbytes(8), *counts, 0, 1.0, SKETCH, batch_id)
        )
    return rows


def record_updates(state: RunLedger, phone_ids: Sequence[bytes], stream: Stream, step_count: int) -> None:
    rows = build_rows(state, phone_ids, stream, step_count)
    state.record_event(events.UpdatesSaved(stream, random.randbytes(16), rows))


def create_empty_run(settings: StoreSettings) -> None:
    weights = np.zeros(VALUE_COUNT, np.float32)
    create_run(
        settings,
        RUN_ID,
        b"",
        epoch_count=1,
        phone_weights=weights,
        shard_weights=weights,
        phone_canonical=b"",
    )


async def save_night(
    settings: StoreSettings, phone_count: int, step_count: int, limit_divisor: int, is_first: bool
) -> dict:
    paging.MAX_TAIL_BYTES //= limit_divisor
    paging.MAX_CACHE_BYTES //= limit_divisor
    wave_phone_count, max_cache_bytes = WAVE_PHONE_COUNT // limit_divisor, 0
    node = open_node(settings, RUN_ID)
    await node.claim_leadership()
    phone_ids = list(map(get_phone_id, range(phone_count)))
    for start in range(0, phone_count, wave_phone_count):
        wave = phone_ids[start : start + wave_phone_count]
        if is_first:
            await node.call(enrol_phones, wave, run_id=RUN_ID)
        for stream in [Stream.SHARD] * step_count + [Stream.PHONE]:
            await node.call(record_updates, wave, stream, step_count, run_id=RUN_ID)
            max_cache_bytes = max(max_cache_bytes, node.state.runs[RUN_ID].phones.cache_bytes)
            while node.state.runs[RUN_ID].run.phones.tail_bytes > 1.05 * paging.MAX_TAIL_BYTES:
                await asyncio.sleep(0.01)
    while node.state.runs[RUN_ID].run.phones.tail_bytes > paging.MAX_TAIL_BYTES:
        await asyncio.sleep(0.1)
    assert node.leader
    await node.leader.write_snapshot(node.state.cut_snapshot())
    entry_count = 0
    while not node.leader.is_snapshot_due:
        await node.call(
            record_updates, random.sample(phone_ids, GROUP_UPDATE_COUNT // 5), Stream.SHARD, 0, run_id=RUN_ID
        )
        entry_count += 1
    await node.close()
    return {
        "cache_megabytes": max_cache_bytes // 10**6,
        "replayed_entry_count": entry_count,
        "writer_peak_megabytes": get_peak_megabytes(),
    }


async def measure_start(settings: StoreSettings, phone_count: int, delay_seconds: float) -> dict[str, Any]:
    stores = [DelayedStore(store, delay_seconds) for store in open_object_stores(settings)]
    node = LedgerNode(StoreSet(stores, f"{RUN_ID.hex()}/"), RUN_ID)
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    await node.catch_up()
    result = {
        "delay_milliseconds": 1000 * delay_seconds,
        "start_seconds": round(time.monotonic() - start_time, 2),
        "start_cpu_seconds": round(time.process_time() - start_cpu_seconds, 2),
        "start_peak_megabytes": get_peak_megabytes(),
        "step_count": sum(phone.step_count for _, phone in node.state.runs[RUN_ID].phones.phones.items()),
        "segment_count": len(node.state.runs[RUN_ID].run.phones.segments),
    }
    if delay_seconds:
        start_time = time.monotonic()
        await node.claim_leadership()
        result["claim_seconds"] = round(time.monotonic() - start_time, 2)
        ledger = Ledger(NodeConnection(node, asyncio.get_running_loop()), RUN_ID)
        seconds = [
            await asyncio.to_thread(retry_first_steps, ledger, phone_count) for _ in range(PROBE_GROUP_COUNT)
        ]
        result["cold_group_seconds"] = {"median": round(np.median(seconds), 2), "max": round(max(seconds), 2)}
    await node.close()
    return result


def retry_first_steps(ledger: Ledger, phone_count: int) -> float:
    """Return the seconds for a group that reuses the oldest step index of random phones."""
    phone_ids = [get_phone_id(index) for index in random.sample(range(phone_count), GROUP_UPDATE_COUNT)]
    updates = [
        ShardUpdate(
            phone_id=phone_id,
            attempt_id=b"retry",
            step_index=0,
            batch_id=b"another batch",
            epoch_index=0,
            sample_count=80,
            token_count=TOKEN_COUNT,
            loss_sum=None,
            version_number=0,
            gradient=np.zeros(VALUE_COUNT, np.float32),
        )
        for phone_id in phone_ids
    ]
    start_time = time.monotonic()
    outcomes = ledger.commit_group("s", updates)
    seconds = time.monotonic() - start_time
    assert set(outcomes) == {RefusalCode.STEP_CONFLICT}
    return seconds


def get_peak_megabytes() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 // 10**6


def run_coroutine(function: Any, *arguments: Any) -> dict[str, Any]:
    return uvloop.run(function(*arguments))


def run_in_process(function: Any, *arguments: Any) -> dict[str, Any]:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(run_coroutine, function, *arguments).result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="for the store; 12 GB by default")
    parser.add_argument("--phones", type=int, default=1_000_000)
    parser.add_argument("--nights", type=int, default=5)
    parser.add_argument("--steps-per-night", type=int, default=10)
    parser.add_argument("--limit-divisor", type=int, default=1)
    arguments = parser.parse_args()
    settings = StoreSettings(url=f"file://{arguments.directory.resolve()}", timeout_seconds=600)
    create_empty_run(settings)
    for night_index in range(arguments.nights):
        night = run_in_process(
            save_night,
            settings,
            arguments.phones,
            arguments.steps_per_night,
            arguments.limit_divisor,
            night_index == 0,
        )
        for delay_seconds in (0.0, 0.06):
            start = run_in_process(measure_start, settings, arguments.phones, delay_seconds)
            blob_bytes = sum(path.stat().st_size for path in arguments.directory.glob("*/blobs/*"))
            print(json.dumps(start | night | {"blob_megabytes": blob_bytes // 10**6}), flush=True)


if __name__ == "__main__":
    main()
