"""Load the commit path with real vectors, while timers stand in for the gradient passes.

    python -m benchmarks.scale.ledger_load --store replicated --shards 16 --shape pythia-1b \\
        --pass-seconds 0.01 --computing-tokens 155000
    python -m benchmarks.scale.ledger_load --store file:a --shards 2 --rounds-per-second 4

Each aggregator is a process, and by default each shard. With `--pass-seconds`, the loop is closed: a pass
starts whenever the limit allows. Otherwise passes end at random times. `--store replicated` starts three
members on this machine. The output is one JSON object. The script fails if `verify` finds a violation, or if
the ledger's updates are not the acknowledged ones. `--fault` kills or pauses the leader halfway through.

On several machines, give each the same `--run-name`, and its own `--local-shards` and `--aggregators`. Each
then reports the receipts of its own shards.
"""

import argparse
import asyncio
import contextlib
import gc
import hashlib
import json
import logging
import math
import multiprocessing
import os
import secrets
import signal
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop

from benchmarks.scale.loaded_shard import (
    PHONES_PER_SHARD,
    Load,
    LoadedShard,
    ShardTimes,
    create_gradients,
    retry_until_available,
)
from splittune.aggregator.optimizer_process import OptimizerProcesses
from splittune.aggregator.process import bind_committers
from splittune.aggregator.server import AggregatorAddress, AggregatorServer
from splittune.audit.verification import verify_run
from splittune.commitlog import LogTip, read_tip
from splittune.commitlog.store_set import Member
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT, TrainingSettings
from splittune.errors import SplittuneError
from splittune.event_loop import run_server_loop
from splittune.ledger.client import Ledger
from splittune.ledger.creation import create_run
from splittune.ledger.records import RunState, Stream
from splittune.processes import configure_allocator, exit_with_parent, raise_open_file_limit
from splittune.protocol.aggregation import decode_address
from splittune.rpc.commands import open_command_ledger
from splittune.rpc.watermark import Watermark
from splittune.simulation.replicated_store import ReplicatedStore
from splittune.training.stream_optimizer import StreamOptimizer

SHAPES = {"load-test": (32, 3), "pythia-14m": (128, 6), "distilgpt2": (768, 6), "pythia-1b": (2048, 16)}
"""Hidden size and block count."""
RANK = 8
PHONE_BLOCK_COUNT = 2
SHARD_ROUNDS_PER_PHONE_ROUND = 8
WARM_UP_SECONDS = 2.0
"""A closed loop is measured after this time plus two passes."""


def start_session() -> None:
    """Linux shares the processors among sessions, so many shards cannot starve an aggregator."""
    os.setsid()
    exit_with_parent()


def run_shards(load: Load, shard_indices: range) -> list[ShardTimes]:
    async def commit_steps() -> list[ShardTimes]:
        return await asyncio.gather(*(LoadedShard(load, index).commit_steps() for index in shard_indices))

    start_session()
    return uvloop.run(commit_steps())


def run_aggregator(load: Load) -> None:
    def quantize(weights: np.ndarray, previous: bytes) -> bytes:
        return weights.astype(np.float16).tobytes()

    async def serve() -> None:
        create_committers = bind_committers(load.training, optimizers, quantize)
        await AggregatorServer(load.access, Watermark(), lambda header: create_committers).serve(
            AggregatorAddress()
        )

    start_session()
    optimizers = {stream: StreamOptimizer(load.training, shapes) for stream, shapes in load.shapes.items()}
    processes = OptimizerProcesses()
    for optimizer in optimizers.values():
        processes.attach_optimizer(optimizer)
    run_server_loop(serve())


def delay_store_requests(delay_seconds: float) -> None:
    """Stand in for a cloud bucket, in this process and those that it forks."""

    def add_delay(request: Any) -> Any:
        async def send_late(*arguments: Any) -> Any:
            await asyncio.sleep(delay_seconds)
            return await request(*arguments)

        return send_late

    for name in ("put_object", "get_content", "list_objects", "delete_objects"):
        setattr(Member, name, add_delay(getattr(Member, name)))


async def read_log_tip(load: Load) -> LogTip:
    stores = load.access.open_stores()
    try:
        return await read_tip(stores)
    finally:
        await stores.close()


def find_leader(load: Load, aggregators: list[psutil.Process]) -> psutil.Process:
    port = int(decode_address(asyncio.run(read_log_tip(load)).address).url.rpartition(":")[2])
    return next(item for item in aggregators if any(row.laddr.port == port for row in item.net_connections()))


def wait_for_first_update(load: Load) -> None:
    with open_command_ledger(load.access) as ledger:
        while not retry_until_available(ledger.read_status).update_count:
            time.sleep(0.5)


def measure_cores(load: Load, aggregators: list[psutil.Process]) -> dict[str, float]:
    """Return the cores that the leader and the mean follower use in the second quarter of the load."""

    def read_cpu_seconds() -> np.ndarray:
        return np.array([sum(item.cpu_times()[:2]) for item in aggregators])

    wait_for_first_update(load)
    time.sleep(load.warm_up_seconds + load.duration_seconds / 4)
    start_time, start_seconds = time.monotonic(), read_cpu_seconds()
    time.sleep(load.duration_seconds / 4)
    cores = (read_cpu_seconds() - start_seconds) / (time.monotonic() - start_time)
    with contextlib.suppress(StopIteration):
        leader_cores = cores[aggregators.index(find_leader(load, aggregators))]
        follower_cores = (cores.sum() - leader_cores) / max(len(cores) - 1, 1)
        return {"leader_cores": round(leader_cores, 3), "follower_cores": round(follower_cores, 3)}
    return {}


def slow_down_leader(load: Load, aggregators: list[psutil.Process], cores: set[int], factor: int) -> None:
    """Each leader shares the lowest of `cores` with `factor - 1` busy processes. Runs until it is killed."""

    def occupy_core() -> None:
        start_session()
        os.sched_setaffinity(0, [min(cores)])
        while True:
            pass

    exit_with_parent()
    wait_for_first_update(load)
    for _ in range(factor - 1):
        multiprocessing.get_context("fork").Process(target=occupy_core).start()
    while True:
        with contextlib.suppress(SplittuneError, psutil.Error, ValueError, StopIteration):
            leader = find_leader(load, aggregators)
            for process in aggregators:
                for thread in process.threads():
                    os.sched_setaffinity(
                        thread.id, {min(cores)} if process is leader else cores - {min(cores)}
                    )
        time.sleep(1)


def measure_version_delays(ledger: Ledger, shard_indices: range, shards: list[ShardTimes]) -> list[float]:
    """Return the seconds from the end of each pass until its shard held the version of its round."""
    numbers = {key: record.number for record in ledger.list_rounds(Stream.SHARD) for key in record.group_ids}
    step_numbers = {
        (step.phone_id, step.step_index): numbers[step.group_id]
        for step in ledger.iterate_updates()
        if int.from_bytes(step.phone_id) // PHONES_PER_SHARD in shard_indices
    }
    assert step_numbers.keys() == {key for times in shards for key in times.pass_end_times}
    return [
        times.adoption_times[step_numbers[key]] - pass_end_time
        for times in shards
        for key, pass_end_time in times.pass_end_times.items()
        if step_numbers[key] < len(times.adoption_times)
    ]


def compute_quantiles(seconds: list[float]) -> dict[str, float]:
    return {
        f"p{percent}": round(1000 * float(np.percentile(seconds, percent)), 1)
        for percent in (50, 99, 100)
        if seconds
    }


def create_loaded_run(load: Load) -> None:
    phone_weights = np.zeros(load.count_values(Stream.PHONE), np.float32)
    create_run(
        load.store,
        load.run_id,
        b"",
        epoch_count=1,
        phone_weights=phone_weights,
        shard_weights=np.zeros(load.count_values(Stream.SHARD), np.float32),
        phone_canonical=bytes(2 * phone_weights.size),
    )


def summarize_receipts(load: Load, shards: list[ShardTimes]) -> dict[str, Any]:
    latencies = [seconds for times in shards for seconds in times.acknowledgement_seconds]
    check_in_seconds = np.array([seconds for times in shards for seconds in times.check_in_seconds])
    counter_names = [name for name in shards[0].counters if name.endswith("_total")]
    return {
        "step_count": len(latencies),
        "acknowledged_tokens_per_second": round(
            len(latencies) * NOMINAL_STEP_TOKEN_COUNT / load.duration_seconds
        ),
        "update_keys_per_second": round(
            len(latencies) * (1 + 1 / load.steps_per_phone_update) / load.duration_seconds
        ),
        "longest_gap_seconds": round(
            float(np.diff(sorted(time for times in shards for time in times.receipt_times)).max()), 2
        ),
        "acknowledgement_milliseconds": compute_quantiles(latencies),
        "check_in_count": len(check_in_seconds),
        "check_in_count_within_2_seconds": int(np.count_nonzero(check_in_seconds <= 2)),
        "check_in_milliseconds": compute_quantiles(check_in_seconds[np.isfinite(check_in_seconds)].tolist()),
        "shard_counters": {name: sum(times.counters[name] for times in shards) for name in counter_names},
    }


def summarize_rounds(ledger: Ledger) -> dict[str, Any]:
    rounds = {stream: ledger.list_rounds(stream) for stream in Stream}
    # The last round waits for the end of the load.
    round_seconds = np.diff([record.committed_at for record in rounds[Stream.SHARD][:-1]])
    return {
        "shard_rounds_per_second": round(len(round_seconds) / (round_seconds.sum() or 1), 2),
        "round_counts": {stream: len(records) for stream, records in rounds.items()},
        "group_count": sum(len(record.group_ids) for record in rounds[Stream.SHARD]),
        "mean_staleness": round(np.mean([record.mean_staleness for record in rounds[Stream.SHARD]]), 2),
        "round_interval_milliseconds": compute_quantiles(round_seconds.tolist()),
    }


def run_load(
    load: Load,
    shard_indices: range,
    max_process_count: int,
    aggregator_count: int,
    fault: str | None,
    leader_slowdown: int = 0,
) -> dict[str, Any]:
    cores = os.sched_getaffinity(0)
    if leader_slowdown:
        for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores - {min(cores)})
    retry_until_available(create_loaded_run, load)
    for stream in Stream:
        create_gradients(load.count_values(stream))
    gc.freeze()
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_aggregator, args=(load,), daemon=True) for _ in range(aggregator_count)
    ]
    for process in processes:
        process.start()
    aggregators = [psutil.Process(process.pid) for process in processes]
    if leader_slowdown:
        arguments = (load, aggregators, cores, leader_slowdown)
        processes.append(context.Process(target=slow_down_leader, args=arguments))
        processes[-1].start()
    process_count = min(len(shard_indices), max_process_count)
    with ProcessPoolExecutor(max(process_count, 1), context) as pool:
        parts = [shard_indices[index::process_count] for index in range(process_count)]
        results = pool.map(run_shards, [load] * process_count, parts)
        core_counts = measure_cores(load, aggregators) if shard_indices else {}
        if fault:
            find_leader(load, aggregators).send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        shards = [times for part in results for times in part]
    cpu_seconds = [round(sum(item.cpu_times()[:2]), 1) for item in aggregators]
    epoch_number = int(asyncio.run(read_log_tip(load)).epoch.partition("-")[0])
    with open_command_ledger(load.access) as ledger:
        while (status := retry_until_available(ledger.read_status)).state not in (
            RunState.SEALED,
            RunState.HALTED,
        ):
            if shards and not status.shards:
                ledger.set_run_state(RunState.DRAINING)
            time.sleep(0.5)
        findings = verify_run(ledger, RunSettings(), [], allows_subset=True)
        assert not findings.violation_counts, findings.format_report()
        result = summarize_rounds(ledger)
        if shards:
            delays = measure_version_delays(ledger, shard_indices, shards)
            result |= summarize_receipts(load, shards) | {
                "version_delay_milliseconds": compute_quantiles(delays)
            }
    for process in processes:
        process.kill()
    return result | core_counts | {"aggregator_cpu_seconds": cpu_seconds, "last_epoch_number": epoch_number}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--store", required=True, help="URL of a store, or 'replicated'")
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--shape", choices=SHAPES, default="distilgpt2")
    parser.add_argument("--steps-per-second", type=float, default=5.0, help="of each shard")
    parser.add_argument("--steps-per-phone-update", type=int, default=Load.steps_per_phone_update)
    parser.add_argument("--rounds-per-second", type=float, default=1.25, help="sets the shard round's size")
    parser.add_argument("--seconds", type=float, default=60.0)
    parser.add_argument("--write-budget", type=float, default=StoreSettings.write_budget_bytes_per_second)
    parser.add_argument("--pass-seconds", type=float, help="duration of a pass; closes the loop")
    parser.add_argument("--computing-tokens", type=int, default=155_000, help="the limit of a closed loop")
    parser.add_argument("--workers", type=int, default=sys.maxsize, help="of each shard (default: no limit)")
    parser.add_argument("--processes", type=int, default=sys.maxsize, help="that the shards share")
    parser.add_argument("--aggregators", type=int, default=2, help="on this machine")
    parser.add_argument("--local-shards", type=int, nargs=2, metavar=("START", "END"), help="default: all")
    parser.add_argument("--store-delay", type=float, default=0, help="seconds added to each store request")
    parser.add_argument("--fault", choices=["kill", "pause"])
    parser.add_argument("--rejoining-phones", type=int, default=0, help="of each shard, after an outage")
    parser.add_argument("--check-ins-per-second", type=float, default=0, help="of the fleet")
    parser.add_argument("--leader-slowdown", type=int, default=0, help="N gives the leader 1/N of a core")
    parser.add_argument("--run-name", default=secrets.token_hex(), help="default: a new run")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    hidden_size, block_count = SHAPES[arguments.shape]
    block_shapes = [(RANK, hidden_size), (3 * hidden_size, RANK)]
    round_step_count = arguments.shards * arguments.steps_per_second / arguments.rounds_per_second
    round_token_count = math.ceil(round_step_count * NOMINAL_STEP_TOKEN_COUNT)
    limits: dict[str, Any] = {"round_token_count": round_token_count}
    if arguments.pass_seconds:
        limits = {"computing_token_count": arguments.computing_tokens}
        round_token_count = math.ceil(arguments.computing_tokens / 2)
    if arguments.store_delay:
        delay_store_requests(arguments.store_delay)
    logging.basicConfig(level=logging.INFO, format="%(relativeCreated)6d ms %(message)s")
    configure_allocator()
    raise_open_file_limit()
    with contextlib.ExitStack() as stack:
        url = arguments.store
        if url == "replicated":
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            url = stack.enter_context(ReplicatedStore(directory)).url
        load = Load(
            store=StoreSettings(url=url, write_budget_bytes_per_second=arguments.write_budget),
            run_id=hashlib.sha256(arguments.run_name.encode()).digest()[:16],
            training=TrainingSettings(
                **limits,
                phone_round_token_count=SHARD_ROUNDS_PER_PHONE_ROUND * round_token_count,
                learning_rate=1e-3,
            ),
            shapes={
                Stream.PHONE: block_shapes * PHONE_BLOCK_COUNT,
                Stream.SHARD: block_shapes * (block_count - PHONE_BLOCK_COUNT),
            },
            steps_per_second=arguments.steps_per_second,
            steps_per_phone_update=arguments.steps_per_phone_update,
            shard_count=arguments.shards,
            pass_seconds=arguments.pass_seconds,
            worker_count=arguments.workers,
            rejoining_phone_count=arguments.rejoining_phones,
            check_ins_per_second=arguments.check_ins_per_second / arguments.shards,
            warm_up_seconds=WARM_UP_SECONDS + 2 * arguments.pass_seconds if arguments.pass_seconds else 0,
            duration_seconds=arguments.seconds,
        )
        shard_indices = range(*arguments.local_shards or [arguments.shards])
        counts = (arguments.processes, arguments.aggregators)
        print(json.dumps(run_load(load, shard_indices, *counts, arguments.fault, arguments.leader_slowdown)))


if __name__ == "__main__":
    main()
