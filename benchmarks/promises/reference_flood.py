"""Measures the log's writes to one member of `splittune store` while many shards' references overload it.

    python -m benchmarks.promises.reference_flood --steps-per-second 0 100 3000

The shards are their reference buffers alone, in a few processes. A step reads one reference and writes one.
The member, its cache and the log's client share the last core, and the shards get the others.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from splittune.config.store import StoreSettings
from splittune.objects.interface import seal_object
from splittune.objects.opening import open_cache_stores, open_object_stores
from splittune.references.names import ReferenceOwner
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.simulation.replicated_store import ReplicatedStore

PROCESS_COUNT = 4
PHONES_PER_SHARD = 50
WARM_UP_SECONDS = 10
PUT_INTERVAL_SECONDS = 0.05


async def run_shards(url, steps_per_second, arguments):
    end_time = time.monotonic() + WARM_UP_SECONDS + arguments.seconds
    content, steps = os.urandom(arguments.reference_bytes), set()
    shards = [
        (
            ReferenceBuffer(open_cache_stores(StoreSettings(url=url))[:1], b"log", 2**23),
            [ReferenceOwner(os.urandom(16), bytes(16), bytes(16)) for _ in range(PHONES_PER_SHARD)],
        )
        for _ in range(arguments.shards // PROCESS_COUNT)
    ]

    async def run_step(buffer, owner):
        await buffer.load_reference(owner._replace(batch_id=b"other"), b"", b"", lambda reference: reference)
        buffer.store_content(owner, content)

    next_time = time.monotonic()
    while steps_per_second and time.monotonic() < end_time:
        buffer, owners = random.choice(shards)
        steps.add(step := asyncio.create_task(run_step(buffer, random.choice(owners))))
        step.add_done_callback(steps.discard)
        next_time += PROCESS_COUNT / steps_per_second
        if next_time > time.monotonic() or random.random() < 0.05:
            await asyncio.sleep(next_time - time.monotonic())
    for step in steps:
        step.cancel()
    await asyncio.gather(*(buffer.close(0) for buffer, _ in shards))
    return sum((Counter(buffer.collect_metrics()) for buffer, _ in shards), Counter())


def run_process(*arguments):
    return asyncio.run(run_shards(*arguments))


async def measure_put_latencies(url, duration_seconds):
    """Return the seconds of each of a log's small writes to the first member."""
    member, latencies = open_object_stores(StoreSettings(url=url, timeout_seconds=60))[0], []
    end_time = time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < end_time:
        name = f"test/log/{len(latencies):012}.entry"
        await member.put_object(name, seal_object(name, bytes(2000)))
        latencies.append(time.monotonic() - start_time)
        await asyncio.sleep(PUT_INTERVAL_SECONDS)
    await member.close()
    return latencies


def measure_member(executor, steps_per_second, arguments):
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        store.kill_member(1, 2)
        port = store.members[0].address.port
        (member,) = (
            child
            for child in psutil.Process().children()
            if any(item.laddr.port == port for item in child.net_connections())
        )
        (cache,) = member.children()
        for thread in (*member.threads(), *cache.threads()):
            os.sched_setaffinity(thread.id, {arguments.member_core})
        calls = [
            executor.submit(run_process, store.url, steps_per_second, arguments) for _ in range(PROCESS_COUNT)
        ]
        time.sleep(WARM_UP_SECONDS)
        member.cpu_percent(), cache.cpu_percent()
        other_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {arguments.member_core})
        latencies = asyncio.run(measure_put_latencies(store.url, arguments.seconds))
        os.sched_setaffinity(0, other_cores)
        result = {
            "steps_per_second": steps_per_second,
            "put_milliseconds": {
                f"p{p}": round(1000 * np.percentile(latencies, p), 1) for p in (50, 99, 100)
            },
            "member_cores": round(member.cpu_percent() / 100, 2),
            "cache_cores": round(cache.cpu_percent() / 100, 2),
        }
        write_count = sum(call.result()["reference_writes_total"] for call in calls)
        return result | {"uploads_per_second": round(write_count / (WARM_UP_SECONDS + arguments.seconds))}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps-per-second", type=float, nargs="+", default=[0, 100, 600])
    parser.add_argument("--shards", type=int, default=84)
    parser.add_argument("--reference-bytes", type=int, default=20_000)
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    *other_cores, arguments.member_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        for steps_per_second in arguments.steps_per_second:
            print(json.dumps(measure_member(executor, steps_per_second, arguments)), flush=True)


if __name__ == "__main__":
    main()
