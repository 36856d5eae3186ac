"""Time a commit in a short and a long log, on each kind of store.

    python -m benchmarks.scale.log_length --entries 1000000

Each log has its own directory, bucket prefix, database or three members. Its history is generated, and is
stored as a leader leaves it: packs, a snapshot, and an object for each unpacked entry. The long log is
extended until its last timed commit nearly fills a pack, which is the worst case. The logs then take turns
to commit, each under a real leader with its collector and scrubber. The output is one JSON object a store.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from splittune.commitlog import LogFollower, LogLeader, StoreSet, create_log, packs
from splittune.commitlog.chain import map_concurrently
from splittune.commitlog.format import EncodedEntry, format_pack_name
from splittune.commitlog.leader import create_successor
from splittune.commitlog.packs import read_entry
from splittune.commitlog.snapshots import write_snapshot
from splittune.config.store import StoreSettings
from splittune.objects.opening import open_object_stores
from splittune.simulation.replicated_store import ReplicatedStore
from tests.store_servers import PostgresqlServer, S3Server

STORE_KINDS = ("directory", "replicas", "postgresql", "s3")
SHORT_ENTRY_COUNT = 1000
RECORD = bytes(32)
WRITE_COUNT = 8


async def generate_log(stores: StoreSet, entry_count: int) -> None:
    async with create_log(stores) as leader:
        pass
    chain, epoch = leader.chain, leader.position.epoch
    head = await read_entry(stores, chain.get_entry_name(chain.next_index - 1))
    while chain.next_index < entry_count:
        entry = msgspec.structs.replace(create_successor(head, epoch), records=[RECORD])
        if len(chain.unpacked_entries) >= packs.MAX_PACK_ENTRY_COUNT:
            contents = packs.select_full_pack(chain.unpacked_entries)
            indices = range(chain.packed_count, chain.packed_count + len(contents))
            name = format_pack_name(indices, epoch)
            await stores.write_object(name, msgspec.msgpack.encode(contents))
            entry = msgspec.structs.replace(entry, blob_changes={name: True}, packed_count=indices.stop)
        chain.append_entry(head := EncodedEntry(entry))

    async def write_entry(index: int) -> None:
        content = chain.unpacked_entries[index - chain.packed_count]
        await stores.write_object(chain.get_entry_name(index), content)

    async for _ in map_concurrently(write_entry, range(chain.packed_count, entry_count), WRITE_COUNT):
        pass
    await write_snapshot(stores, chain, [])


async def time_commit(leader: LogLeader) -> float:
    start_time = time.perf_counter()
    leader.submit(RECORD)
    await leader.commit()
    return time.perf_counter() - start_time


async def compare_logs(urls: list[str], entry_counts: list[int], commit_count: int) -> dict[str, object]:
    async with contextlib.AsyncExitStack() as stack:
        logs = []
        for url, entry_count in zip(urls, entry_counts, strict=True):
            settings = StoreSettings(url=url, timeout_seconds=60)
            logs.append(StoreSet(open_object_stores(settings, create=True), "timed/"))
            stack.push_async_callback(logs[-1].close)
            await generate_log(logs[-1], entry_count)
        leaders = [await LogFollower(stores).claim() for stores in logs]
        for leader in leaders:
            stack.push_async_callback(leader.close)
        rows = [[await time_commit(leader) for leader in leaders] for _ in range(commit_count)]
    result: dict[str, object] = {"entry_counts": entry_counts}
    for name, summarize in (("median", statistics.median), ("mean", statistics.mean)):
        short_seconds, long_seconds = map(summarize, zip(*rows, strict=True))
        result[f"{name}_milliseconds"] = [round(1000 * short_seconds, 2), round(1000 * long_seconds, 2)]
        result[f"{name}_ratio"] = round(long_seconds / short_seconds, 2)
    return result


def create_store(kind: str, stack: contextlib.ExitStack) -> str:
    if kind == "postgresql":
        return stack.enter_context(PostgresqlServer()).create_database()
    if kind == "s3":
        return stack.enter_context(S3Server()).create_url()
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    return f"file:{directory}" if kind == "directory" else stack.enter_context(ReplicatedStore(directory)).url


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--entries", type=int, default=1_000_000, help="a million take 0.3 GB a copy")
    parser.add_argument("--commits", type=int, default=400, help="timed in each log")
    parser.add_argument("--stores", nargs="+", choices=STORE_KINDS, default=STORE_KINDS)
    arguments = parser.parse_args()
    padding_count = -(arguments.entries + arguments.commits + 2) % packs.MAX_PACK_ENTRY_COUNT
    entry_counts = [SHORT_ENTRY_COUNT - arguments.commits // 2, arguments.entries + padding_count]
    for kind in arguments.stores:
        with contextlib.ExitStack() as stack:
            urls = [create_store(kind, stack) for _ in entry_counts]
            result = uvloop.run(compare_logs(urls, entry_counts, arguments.commits))
        print(json.dumps({"store": kind} | result), flush=True)


if __name__ == "__main__":
    main()
