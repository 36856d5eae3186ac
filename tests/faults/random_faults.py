"""Faults drawn from a seed. They overlap, and strike wherever their target happens to be."""

import functools
import random
import shutil

from tests.cluster_harness import get_reference_directory

MAX_GAP_SECONDS = 1.0
MAX_ACTIVE_FAULT_COUNT = 2


def run_random_faults(cluster, seed, faults, repeat_count):
    """Inject each fault `repeat_count` times. A fault returns the function that ends it."""
    random_source = random.Random(seed)
    active = {}
    for fault in random_source.sample(faults * repeat_count, len(faults) * repeat_count):
        index = random_source.randrange(2)
        target = (fault.__name__.rpartition("_")[2], index)
        if target in active or len(active) == MAX_ACTIVE_FAULT_COUNT:
            while active:
                active.popitem()[1]()
            cluster.wait_for_progress()
        active[target] = fault(cluster, index)
        cluster.wait_for_duration(random_source.uniform(0, MAX_GAP_SECONDS))
    for end_fault in active.values():
        end_fault()


def kill_shard(cluster, index):
    cluster.shards.pop(index).kill()
    return functools.partial(cluster.start_shard, index)


def wipe_shard(cluster, index):
    restart_shard = kill_shard(cluster, index)
    shutil.rmtree(cluster.run.path / "shards" / f"shard-{index}", ignore_errors=True)
    if not cluster.store:
        shutil.rmtree(get_reference_directory(cluster.run), ignore_errors=True)
    return restart_shard


def pause_shard(cluster, index):
    cluster.shards[index].pause()
    return cluster.shards[index].resume


def partition_shard(cluster, index):
    cluster.shard_proxies[index].start_partition()
    return cluster.shard_proxies[index].heal_partition


def reset_shard(cluster, index):
    cluster.shard_proxies[index].reset_connections()
    return cluster.shard_proxies[index].reset_connections


def kill_aggregator(cluster, index):
    cluster.aggregators.pop(index).kill()
    return functools.partial(cluster.start_aggregator, index)


def pause_aggregator(cluster, index):
    cluster.aggregators[index].pause()
    return cluster.aggregators[index].resume


def partition_aggregator(cluster, index):
    cluster.aggregator_proxies[index].start_partition()
    return cluster.aggregator_proxies[index].heal_partition


def kill_phone(cluster, index):
    running_indices = cluster.list_running_phones() or list(cluster.phones)
    cluster.start_phone(running_indices[index % len(running_indices)])
    return lambda: None


PROCESS_FAULTS = [
    kill_shard,
    wipe_shard,
    pause_shard,
    partition_shard,
    reset_shard,
    kill_aggregator,
    pause_aggregator,
    kill_phone,
]
