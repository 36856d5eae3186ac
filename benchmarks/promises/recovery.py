"""Measures the time from a fault until every affected phone has a new step acknowledged.

The model is tiny and the shards have spare capacity, so the result is detection, failover and rerouting.
Run: python -m benchmarks.promises.recovery
"""

import argparse
import functools
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from splittune.phone.history import GrantEvent, ReceiptEvent
from splittune.simulation.replicated_store import ReplicatedStore
from tests.faults.cluster import FaultCluster

LINK_NAMES = ["4g"] * 3 + ["3g"] * 6
FAULT_INTERVAL_SECONDS = 8
SETTINGS = {"training.epochs": 1000, "training.pace_phones": False}
"""Pacing would delay the phones on faster links, which is not part of a recovery."""


def measure_recovery(cluster, phone_indices, start_time):
    """Return, by link, the seconds until the last phone's first receipt of an attempt granted after now."""
    fault_end_time, seconds = time.time() + 0.5, defaultdict(float)

    def find_receipt(index):
        grants = cluster.read_events(index, GrantEvent)
        attempt_ids = {grant.attempt_id for grant in grants if grant.time > fault_end_time}
        receipts = cluster.read_events(index, ReceiptEvent)
        return next((receipt for receipt in receipts if receipt.attempt_id in attempt_ids), None)

    for index in phone_indices:
        while (receipt := find_receipt(index)) is None:
            cluster.wait_for_duration(1)
        seconds[LINK_NAMES[index]] = max(seconds[LINK_NAMES[index]], receipt.time - start_time)
    return seconds


def find_busiest_shard(cluster):
    """Return the index of the shard with the most phones, and those phones' indexes."""
    shard_indices = {index: cluster.find_current_shard(index) for index in cluster.phones}
    ((target, _),) = Counter(shard_indices.values()).most_common(1)
    return target, [index for index, shard_index in shard_indices.items() if shard_index == target]


def measure_shard_fault(cluster, is_killed):
    target, affected = find_busiest_shard(cluster)
    shard = cluster.shards.pop(target)
    start_time = time.time()
    (shard.kill if is_killed else shard.pause)()
    seconds = measure_recovery(cluster, affected, start_time)
    shard.kill()
    cluster.start_shard(target)
    return seconds


def measure_aggregator_partition(cluster):
    target, affected = find_busiest_shard(cluster)
    proxies = cluster.get_route_proxies(f"shard-{target}")
    start_time = time.time()
    for proxy in proxies:
        proxy.start_partition()
    seconds = measure_recovery(cluster, affected, start_time)
    for proxy in proxies:
        proxy.heal_partition()
    return seconds


def measure_leader_fault(cluster, is_killed):
    index = cluster.wait_for_leader()
    leader = cluster.aggregators.pop(index)
    start_time = time.time()
    (leader.kill if is_killed else leader.pause)()
    seconds = measure_recovery(cluster, cluster.phones, start_time)
    leader.kill()
    cluster.start_aggregator(index)
    return seconds


def measure_leader_partition(cluster):
    """The leader still reaches the store and its follower."""
    index = cluster.wait_for_leader()
    proxies = [cluster.get_route_proxies(shard.name)[index] for shard in cluster.shards.values()]
    start_time = time.time()
    for proxy in proxies:
        proxy.start_partition()
    # Steps continue for a while through the follower, even if no election follows.
    cluster.wait_until(lambda: cluster.find_leader() != index)
    seconds = measure_recovery(cluster, cluster.phones, start_time)
    for proxy in proxies:
        proxy.heal_partition()
    return seconds


def measure_member_fault(cluster, is_killed):
    store = cluster.store
    start_time = time.time()
    (store.kill_member if is_killed else store.pause_member)(0)
    seconds = measure_recovery(cluster, cluster.phones, start_time)
    store.restore_members()
    return seconds


FAULTS = {
    "shard-killed": functools.partial(measure_shard_fault, is_killed=True),
    "shard-paused": functools.partial(measure_shard_fault, is_killed=False),
    "shard-without-aggregators": measure_aggregator_partition,
    "leader-killed": functools.partial(measure_leader_fault, is_killed=True),
    "leader-paused": functools.partial(measure_leader_fault, is_killed=False),
    "leader-without-shards": measure_leader_partition,
    "member-killed": functools.partial(measure_member_fault, is_killed=True),
    "member-paused": functools.partial(measure_member_fault, is_killed=False),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as store_directory,
        tempfile.TemporaryDirectory() as directory,
        ReplicatedStore(Path(store_directory)) as store,
        FaultCluster(Path(directory), SETTINGS, store=store) as cluster,
    ):
        for index, link_name in enumerate(LINK_NAMES):
            cluster.start_phone(index, link_name=link_name)
        cluster.wait_for_progress()
        for fault in arguments.faults * arguments.repeats:
            cluster.wait_for_duration(FAULT_INTERVAL_SECONDS)
            seconds = FAULTS[fault](cluster)
            figures = ", ".join(f"{name} {value:.1f} s" for name, value in sorted(seconds.items()))
            print(f"{fault}: {figures}", flush=True)
        print(cluster.verify_run().format_report())


if __name__ == "__main__":
    main()
