"""Measure what each request costs the leader, and `verify`, in a ledger of a given size.

    python -m benchmarks.scale.growth DIRECTORY --phones 1000000 --steps 6700000 --former-shards 60000

The steps are recorded without the rules' checks, with zero gradients, and the product commits their rounds.
Requests go to an aggregator's HTTPS port. Their processor time includes the client's and the store's.
A second call reuses the directory.
"""

import argparse
import asyncio
import dataclasses
import json
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from benchmarks.scale.ledger_size import (
    RUN_ID,
    TOKEN_COUNT,
    VALUE_COUNT,
    WAVE_PHONE_COUNT,
    build_rows,
    create_empty_run,
    enrol_phones,
    get_peak_megabytes,
    get_phone_id,
)
from splittune.aggregator.server import AggregatorAddress, AggregatorServer
from splittune.aggregator.service import Aggregator
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.config.training import TrainingSettings
from splittune.ledger import events
from splittune.ledger.client import Ledger
from splittune.ledger.connection import NodeConnection
from splittune.ledger.opening import open_ledger, open_node
from splittune.ledger.records import GroupRecord, ShardUpdate, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.sketch import SKETCH_SIZE
from splittune.ledger.vectors import encode_compact_vector
from splittune.protocol import aggregation
from splittune.protocol.aggregation import RunReport, ShardReport
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.shard.store_client import StoreClient
from splittune.training.stream_optimizer import StreamOptimizer

GROUP_UPDATE_COUNT = 50
STEPS_PER_PHONE_UPDATE = 4
LIVE_SHARD_COUNT = 50
REQUEST_COUNT = 300
ZEROS = np.zeros(VALUE_COUNT, np.float32)


def record_groups(state: RunLedger, phone_ids: Sequence[bytes], stream: Stream, blob_name: str) -> None:
    """All groups share one sum, and one round claims them."""
    rows = build_rows(state, phone_ids, stream, STEPS_PER_PHONE_UPDATE)
    state.add_blobs(blob_name)
    for start in range(0, len(rows), GROUP_UPDATE_COUNT):
        part = rows[start : start + GROUP_UPDATE_COUNT]
        token_count = sum(row.token_count for row in part)
        group = GroupRecord(
            stream=stream,
            group_id=random.randbytes(16),
            shard_id="",
            update_count=len(part),
            sample_count=sum(row.sample_count for row in part),
            token_count=token_count,
            weighted_token_count=token_count,
            loss_sum=0.0,
            loss_token_count=0,
            version_sum=0,
            rounding_sketch=np.zeros(SKETCH_SIZE, np.float32),
        )
        state.record_event(events.GroupSaved(group, blob_name))
        state.record_event(events.UpdatesSaved(stream, group.group_id, part))


async def fill_ledger(settings: StoreSettings, phone_count: int, step_count: int) -> None:
    node = open_node(settings, RUN_ID)
    await node.claim_leadership()
    training = TrainingSettings(round_token_count=1, phone_round_token_count=1, learning_rate=1e-3)
    aggregator = Aggregator(
        Ledger(NodeConnection(node, asyncio.get_running_loop()), RUN_ID),
        training,
        {
            stream: StreamOptimizer(training, [(2, VALUE_COUNT // 4), (VALUE_COUNT // 4, 2)])
            for stream in Stream
        },
        lambda weights, previous: weights.tobytes(),
    )
    for start in range(0, phone_count, WAVE_PHONE_COUNT):
        wave = list(map(get_phone_id, range(phone_count)[start : start + WAVE_PHONE_COUNT]))
        await node.call(enrol_phones, wave, run_id=RUN_ID)
        for index, first in enumerate(range(0, step_count * len(wave) // phone_count, len(wave)), 1):
            phone_ids = wave[: step_count * len(wave) // phone_count - first]
            for stream in [Stream.SHARD] + [Stream.PHONE] * (index % STEPS_PER_PHONE_UPDATE == 0):
                [name] = await node.write_blobs([encode_compact_vector(ZEROS, is_rounded=False)])
                await node.call(record_groups, phone_ids, stream, name, run_id=RUN_ID)
            await asyncio.to_thread(aggregator.poll_ledger)
    await node.close()


async def measure_requests(settings: StoreSettings, phone_count: int, former_count: int) -> dict[str, float]:
    """Return the median processor milliseconds of each request."""
    access = RunAccess(settings, RUN_ID, manifest=b"", signing_key=RUN_ID)
    server = AggregatorServer(access, Watermark(), lambda header: lambda ledger, **keywords: [])
    serving = asyncio.create_task(server.serve(AggregatorAddress()))
    leader = access.create_leader_client(Watermark())
    store = StoreClient(leader, RUN_ID)
    ledger = store.create_ledger()
    reports = [
        ShardReport(shard_id=str(index), runs={RUN_ID: RunReport()}) for index in range(LIVE_SHARD_COUNT)
    ]

    async def renew_lease(report: ShardReport) -> ShardReport:
        renewal = await leader.call_method(aggregation.RENEW_SHARD, report)
        return ShardReport(
            shard_id=report.shard_id,
            runs=report.runs,
            lease_number=renewal.lease_number,
            sequence_number=report.sequence_number + 1,
            membership_number=renewal.membership.number,
        )

    async def replace_shard(index: int) -> None:
        report = await renew_lease(ShardReport(shard_id=f"former-{index}", runs={RUN_ID: RunReport()}))
        await store.call_ledger(Ledger.add_traffic, index.to_bytes(8), 0, {})
        await leader.call_method(aggregation.RELEASE_SHARD, report)

    async def renew_live_shard(index: int) -> None:
        reports[index % LIVE_SHARD_COUNT] = await renew_lease(reports[index % LIVE_SHARD_COUNT])

    def draw_phone_id() -> bytes:
        return get_phone_id(random.randrange(phone_count))

    def commit_step() -> None:
        update = ShardUpdate(
            phone_id=draw_phone_id(),
            attempt_id=random.randbytes(8),
            step_index=random.getrandbits(30),
            batch_id=random.randbytes(16),
            epoch_index=0,
            sample_count=80,
            token_count=TOKEN_COUNT,
            loss_sum=None,
            version_number=0,
            gradient=ZEROS,
        )
        assert dataclasses.is_dataclass(ledger.commit_group("0", [update])[0])

    requests: dict[str, Callable[[int], Awaitable[Any]]] = {
        "renew": renew_live_shard,
        "replace_shard": lambda index: replace_shard(former_count + index),
        "enrol": lambda _: store.call_ledger(Ledger.enrol_phone, random.randbytes(16), False, 1),
        "join": lambda index: store.call_ledger(
            Ledger.resume_phone, draw_phone_id(), 10**7 + index, {}, 99, 9
        ),
        "join_with_history": lambda _: store.call_ledger(Ledger.resume_phone, draw_phone_id(), 1, {}, 0, 256),
        "commit": lambda _: asyncio.to_thread(commit_step),
        "withdraw_unknown": lambda _: store.call_ledger(Ledger.withdraw_phone, random.randbytes(16)),
        "status": lambda _: store.call_ledger(Ledger.read_status),
        "activity": lambda _: store.call_ledger(Ledger.read_activity),
    }
    await leader.call_method(aggregation.CONFIRM_LEADERSHIP, None)
    for start in range(0, former_count, LIVE_SHARD_COUNT):
        await asyncio.gather(*map(replace_shard, range(start, start + LIVE_SHARD_COUNT)))
    milliseconds = {}
    for name, send_request in requests.items():
        seconds = []
        for index in range(REQUEST_COUNT):
            start_seconds = time.process_time()
            await send_request(index)
            seconds.append(time.process_time() - start_seconds)
        milliseconds[name] = round(1000 * float(np.median(seconds)), 2)
    serving.cancel()
    await asyncio.wait([serving])
    await leader.close()
    return milliseconds


def measure_verification(settings: StoreSettings) -> dict[str, Any]:
    start_time, start_seconds = time.monotonic(), time.process_time()
    with open_ledger(settings, RUN_ID) as ledger:
        findings = verify_run(ledger, RunSettings(), [], allows_subset=True)
    assert not findings.violation_counts, findings.format_report()
    return {
        "phones": findings.phone_count,
        "updates": dict(findings.update_counts),
        "seconds": round(time.monotonic() - start_time, 1),
        "processor_seconds": round(time.process_time() - start_seconds, 1),
        "peak_megabytes": get_peak_megabytes(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--phones", type=int, default=100_000)
    parser.add_argument("--steps", type=int, default=670_000)
    parser.add_argument("--former-shards", type=int, default=6000)
    parser.add_argument(
        "--measure", nargs="*", choices=["verify", "requests"], default=["verify", "requests"]
    )
    arguments = parser.parse_args()
    settings = StoreSettings(url=f"file://{arguments.directory.resolve()}", timeout_seconds=600)
    if not arguments.directory.exists():
        create_empty_run(settings)
        uvloop.run(fill_ledger(settings, arguments.phones, arguments.steps))
    result = {}
    if "verify" in arguments.measure:
        result["verify"] = measure_verification(settings)
    if "requests" in arguments.measure:
        result["requests"] = uvloop.run(measure_requests(settings, arguments.phones, arguments.former_shards))
    print(json.dumps(result))


if __name__ == "__main__":
    main()
