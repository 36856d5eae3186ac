"""Measure one shard's reference cache at scale, and its hit rate with 40% of the working set.

    python -m benchmarks.scale.reference_cache [--directory PATH]

The default is 5,000 phones of 500 packed samples: 2.5 million samples in 315,000 files. Links are 8 KB, far
smaller than a real model's, so that the files fit in 4 GB; the index does not depend on their size.
"""

import argparse
import gc
import json
import multiprocessing
import random
import subprocess
import tempfile
import time
import tracemalloc
from collections import OrderedDict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from splittune.codec.interface import Reference
from splittune.references.cache import ReferenceCache
from splittune.references.chain import compute_root_digest, extend_reference
from splittune.references.directory import CacheDirectory
from splittune.references.index import EVICTION_SHARE

KEY = bytes(32)
FIRST_LINK = bytes(8000)
BATCHES_PER_PHONE = 63


class SimulatedClock:
    now = 0.0

    def __call__(self) -> float:
        return self.now


def build_identity(phone_index: int, batch_index: int) -> tuple[bytes, bytes, bytes]:
    phone_id = phone_index.to_bytes(16)
    batch_id = batch_index.to_bytes(16)
    return phone_id, batch_id, compute_root_digest(b"run", b"", phone_id, batch_id)


def measure_disk_bytes(directory: Path) -> int:
    return 1024 * int(subprocess.run(["du", "-sk", directory], capture_output=True).stdout.split()[0])


def summarize_latency(seconds: list[float]) -> dict[str, int]:
    return {f"p{rank}_us": round(1e6 * np.percentile(seconds, rank)) for rank in (50, 99, 100)}


def print_result(name: str, **values: object) -> None:
    print(json.dumps({"measurement": name, **values}), flush=True)


def time_lookup(cache: ReferenceCache, phone_index: int) -> float:
    identity = build_identity(phone_index, random.randrange(BATCHES_PER_PHONE))
    start = time.perf_counter()
    reference = cache.load_reference(*identity, KEY)
    elapsed_seconds = time.perf_counter() - start
    assert reference is not None and reference.links == (FIRST_LINK,)
    return elapsed_seconds


def time_phone_stores(cache: ReferenceCache, phone_index: int) -> list[float]:
    seconds = []
    for batch_index in range(BATCHES_PER_PHONE):
        phone_id, batch_id, root_digest = build_identity(phone_index, batch_index)
        reference = extend_reference(Reference(digest=root_digest), FIRST_LINK, b"")
        start = time.perf_counter()
        cache.store_reference(phone_id, batch_id, reference, KEY)
        seconds.append(time.perf_counter() - start)
    return seconds


def measure_scale(directory: Path, phone_count: int) -> None:
    """Fill the cache; then half of the phones vanish, and new ones take their space."""
    costs = CacheDirectory(directory)
    phone_bytes = BATCHES_PER_PHONE * costs.compute_cost(len(FIRST_LINK) + 100) + costs.phone_overhead_bytes
    budget_bytes = int((phone_count + 1) * phone_bytes / EVICTION_SHARE)
    clock = SimulatedClock()
    cache = ReferenceCache(directory, budget_bytes, clock)
    for phone_index in range(phone_count):
        time_phone_stores(cache, phone_index)
        if phone_index + 1 in (phone_count // 100, phone_count // 10, phone_count):
            seconds = [time_lookup(cache, random.randrange(phone_index + 1)) for _ in range(20_000)]
            print_result("lookup", phone_count=phone_index + 1, **summarize_latency(seconds))

    active_count = phone_count // 2
    lookup_seconds = []
    store_seconds = []
    for arrival_index in range(active_count):
        clock.now += 2
        for phone_index in range(arrival_index % 25, active_count, 25):
            lookup_seconds.append(time_lookup(cache, phone_index))
        store_seconds += time_phone_stores(cache, phone_count + arrival_index)
    cache.close()
    print_result("lookup under eviction", **summarize_latency(lookup_seconds))
    print_result("store under eviction", **summarize_latency(store_seconds))
    print_result("after eviction", disk_bytes=measure_disk_bytes(directory), **cache.collect_metrics())
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(measure_restart, directory, budget_bytes, active_count).result()


def measure_restart(directory: Path, budget_bytes: int, active_count: int) -> None:
    start = time.perf_counter()
    cache = ReferenceCache(directory, budget_bytes)
    seconds = [time_lookup(cache, 0)]
    first_hit_seconds = time.perf_counter() - start
    while not cache.collect_metrics()["reference_index_complete"]:
        seconds.append(time_lookup(cache, random.randrange(active_count)))
        time.sleep(0.001)
    print_result(
        "restart",
        first_hit_seconds=round(first_hit_seconds, 4),
        rebuild_seconds=round(time.perf_counter() - start, 2),
        lookup_count=len(seconds),
        **summarize_latency(seconds),
    )
    tracemalloc.start()
    cache = ReferenceCache(directory, budget_bytes)
    cache.wait_until_idle()
    index_bytes, peak_bytes = tracemalloc.get_traced_memory()
    print_result("index memory", index_bytes=index_bytes, rebuild_peak_bytes=peak_bytes)


def run_epochs(cache: ReferenceCache, clock: SimulatedClock, visits: list[tuple[int, int]]) -> list[float]:
    """Return the hit rate of each of 4 epochs. A step takes 1 s, and a later link is 10% of the first."""
    hit_rates = []
    for _ in range(4):
        hit_count = 0
        for visit in visits:
            clock.now += 1
            phone_id, batch_id, root_digest = build_identity(*visit)
            held = cache.load_reference(phone_id, batch_id, root_digest, KEY)
            hit_count += held is not None
            link = bytes(5_000 if held else 50_000)
            reference = extend_reference(held or Reference(digest=root_digest), link, b"")
            cache.store_reference(phone_id, batch_id, reference, KEY)
            cache.wait_until_idle()
        hit_rates.append(round(hit_count / len(visits), 3))
    return hit_rates


def compute_lru_hit_rate(visits: list[tuple[int, int]]) -> float:
    """Return the second epoch's hit rate in an LRU cache that holds 40% of the references."""
    entries: OrderedDict[tuple[int, int], bool] = OrderedDict()
    hit_count = 0
    for visit in visits * 2:
        hit_count += entries.pop(visit, False)
        entries[visit] = True
        if len(entries) > 0.4 * len(visits):
            entries.popitem(last=False)
    return hit_count / len(visits)


def measure_hit_rate(directory: Path) -> None:
    """The working set is the disk use after one epoch, the smallest that it ever is."""
    batch_counts = [max(1, round(random.lognormvariate(1.5, 1))) for _ in range(600)]
    sequential = [(phone, batch) for phone, count in enumerate(batch_counts) for batch in range(count)]
    schedules = {
        "phones in turn": sequential,
        "phones interleaved": random.sample(sequential, len(sequential)),
    }
    costs = CacheDirectory(directory)
    working_set_bytes = len(sequential) * costs.compute_cost(50_100) + 600 * costs.phone_overhead_bytes
    budget_bytes = int(0.4 * working_set_bytes)
    for name, visits in schedules.items():
        clock = SimulatedClock()
        hit_rates = run_epochs(ReferenceCache(directory / name, budget_bytes, clock), clock, visits)
        print_result(
            f"hit rate, {name}",
            by_epoch=hit_rates,
            lru=compute_lru_hit_rate(visits),
            disk_share_of_budget=round(measure_disk_bytes(directory / name) / budget_bytes, 3),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--directory", type=Path, help="parent of the temporary files")
    parser.add_argument("--phones", type=int, default=5000)
    arguments = parser.parse_args()
    random.seed(0)
    gc.freeze()  # A full collection over the objects of torch would count as the slowest operation.
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        measure_hit_rate(Path(directory) / "hit_rate")
        measure_scale(Path(directory) / "scale", arguments.phones)


if __name__ == "__main__":
    main()
