"""Load the three members of `splittune store` as a large run does, without shards or a ledger.

    python -m benchmarks.scale.store_load --blobs-per-second 200 --blob-bytes 20000
    python -m benchmarks.scale.store_load --earlier-entries 60000 --replace-member

A real leader commits each blob, reads it once, and then removes it. Followers read every entry.
The output is one JSON object. With `--replace-member`, the last member then loses its disk.
"""

import argparse
import asyncio
import collections
import json
import os
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from splittune.commitlog import LogFollower, StoreSet, create_log, read_blob, write_blob
from splittune.config.store import StoreSettings
from splittune.errors import StoreUnavailableError
from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import seal_object
from splittune.objects.opening import open_object_stores
from splittune.processes import configure_allocator, raise_open_file_limit
from splittune.replica.disk import OBJECTS_DIRECTORY_NAME
from splittune.replica.status import read_member_statuses
from splittune.simulation.replicated_store import ReplicatedStore

RECORD_BYTES = 5000
FOLLOWER_INTERVAL_SECONDS = 0.1
MAX_PENDING_BLOB_COUNT = 64
MAX_REPAIR_SECONDS = 300


def write_earlier_log(store, entry_count):
    """Leave what a release without packs would. The members share the files, which saves time."""
    directories = [
        ObjectDirectory(member.directory / OBJECTS_DIRECTORY_NAME, create=True) for member in store.members
    ]
    for index in range(entry_count):
        name = f"earlier/log/{1:010}-{0:016}-{index:012}.entry"
        paths = [directory.get_path(name) for directory in directories]
        for path in paths if index % 100 == 0 else ():
            path.parent.mkdir(parents=True)
        paths[0].write_bytes(seal_object(name, bytes(1000)))
        for path in paths[1:]:
            os.link(paths[0], path)


def count_files(store, index, prefix):
    directory = store.members[index].directory / OBJECTS_DIRECTORY_NAME / prefix
    return sum(len(names) for _, _, names in os.walk(directory))


def compute_quantiles(seconds):
    return {f"p{percent}": round(1000 * np.percentile(seconds, percent), 1) for percent in (50, 99, 100)}


class Load:
    def __init__(self, store, arguments):
        self._store, self._arguments = store, arguments
        self._durations = collections.defaultdict(list)
        self._failure_count = 0
        self._removed_names = []

    def open_stores(self):
        return StoreSet(open_object_stores(StoreSettings(url=self._store.url)), "run/")

    async def time_call(self, name, call):
        start_time = time.monotonic()
        result = await call
        self._durations[name].append(time.monotonic() - start_time)
        return result

    async def wait_for_next_entry(self):
        """Otherwise a faster store would get more entries."""
        await asyncio.sleep(-time.monotonic() % (1 / self._arguments.entries_per_second))

    async def use_blob(self, leader, content):
        try:
            name = await self.time_call("put", write_blob(leader.stores, content, leader.position.index))
            await self.wait_for_next_entry()
            leader.submit(bytes(RECORD_BYTES), [name], self._removed_names)
            self._removed_names.clear()
            await self.time_call("commit", leader.commit())
            await self.time_call("get", read_blob(leader.stores, name))
            self._removed_names.append(name)
        except StoreUnavailableError:
            self._failure_count += 1

    async def write_blobs(self, leader):
        content, tasks, next_time = os.urandom(self._arguments.blob_bytes), set(), time.monotonic()
        while True:
            if len(tasks) < MAX_PENDING_BLOB_COUNT:
                tasks.add(task := asyncio.create_task(self.use_blob(leader, content)))
                task.add_done_callback(tasks.discard)
            next_time += random.expovariate(self._arguments.blobs_per_second)
            await asyncio.sleep(next_time - time.monotonic())

    async def follow_log(self):
        follower = LogFollower(self.open_stores())
        while True:
            await asyncio.gather(
                follower.catch_up(), asyncio.sleep(FOLLOWER_INTERVAL_SECONDS), return_exceptions=True
            )

    async def measure_steady_load(self, leader):
        processes, healthy_counts, blob_counts = psutil.Process().children(), [], []
        start_time, start_index = time.monotonic(), leader.position.index
        for process in (own_process := psutil.Process(), *processes):
            process.cpu_percent()
        while time.monotonic() < start_time + self._arguments.seconds:
            await asyncio.sleep(1)
            statuses = await asyncio.to_thread(read_member_statuses, self._store.url)
            healthy_counts.append(sum(not status.problems for status in statuses.values()))
            blob_counts.append(await asyncio.to_thread(count_files, self._store, 0, "run/blobs"))
        seconds = time.monotonic() - start_time
        return {
            "member_cores": [round(process.cpu_percent() / 100, 2) for process in processes],
            "client_cores": round(own_process.cpu_percent() / 100, 2),
            "blobs_per_second": round(len(self._durations["get"]) / seconds),
            "entries_per_second": round((leader.position.index - start_index) / seconds),
            "healthy_fraction": round(np.mean(healthy_counts) / 3, 2),
            "max_blob_count": max(blob_counts),
            "failure_count": self._failure_count,
            **{f"{name}_milliseconds": compute_quantiles(item) for name, item in self._durations.items()},
        }

    def replace_member(self):
        """Return the seconds until it is healthy, and how many of the earlier entries it has then."""
        self._store.wipe_member(2)
        self._durations.clear()
        self._store.restart_member(2)
        start_time, address = time.monotonic(), self._store.members[2].address
        while read_member_statuses(self._store.url)[address].problems:
            if time.monotonic() > start_time + MAX_REPAIR_SECONDS:
                break
            time.sleep(0.5)
        return {
            "repair_seconds": round(time.monotonic() - start_time, 1),
            "commit_milliseconds_during_repair": compute_quantiles(self._durations["commit"]),
            "repaired_entry_count": count_files(self._store, 2, "earlier"),
        }

    async def run_load(self):
        async with create_log(self.open_stores()):
            pass
        leader = await LogFollower(self.open_stores()).claim()
        coroutines = [
            self.write_blobs(leader),
            *(self.follow_log() for _ in range(self._arguments.followers)),
        ]
        tasks = list(map(asyncio.create_task, coroutines))
        result = await self.measure_steady_load(leader)
        if self._arguments.replace_member:
            result |= await asyncio.to_thread(self.replace_member)
        assert not any(task.done() for task in tasks)
        return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--blobs-per-second", type=float, default=200)
    parser.add_argument("--blob-bytes", type=int, default=20_000, help="1800000 for pythia-1b's sums")
    parser.add_argument("--entries-per-second", type=float, default=50, help="a target")
    parser.add_argument("--followers", type=int, default=5)
    parser.add_argument("--earlier-entries", type=int, default=0)
    parser.add_argument("--replace-member", action="store_true")
    parser.add_argument("--seconds", type=float, default=40)
    arguments = parser.parse_args()
    configure_allocator()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        if arguments.earlier_entries:
            store.kill_member(0, 1, 2)
            write_earlier_log(store, arguments.earlier_entries)
            store.restore_members()
        print(json.dumps(uvloop.run(Load(store, arguments).run_load())), flush=True)


if __name__ == "__main__":
    main()
