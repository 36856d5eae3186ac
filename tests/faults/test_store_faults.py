"""Faults of the replicated store, and of the servers' links to it, while phones train."""

import asyncio
import time

import pytest

from splittune.phone.history import FailureEvent, GrantEvent, ReceiptEvent, RefusalEvent
from splittune.protocol import aggregation
from splittune.protocol.messages import StepStage
from splittune.rpc.watermark import Watermark
from splittune.shard.deployment_tracker import MAX_VIEW_AGE_SECONDS
from tests.faults.cluster import FaultCluster
from tests.faults.processes import RoundStage
from tests.faults.random_faults import PROCESS_FAULTS, run_random_faults
from tests.faults.test_step_faults import LONG_LEASES, ONE_STEP_AT_A_TIME, check_two_attempts
from tests.store_servers import replicas  # noqa: F401

MAX_REROUTE_SECONDS = 10
PARTITION_STAGES = [StepStage.ADMITTED, StepStage.BEFORE_COMMIT]


@pytest.fixture
def store(replicas):  # noqa: F811
    return replicas


@pytest.mark.parametrize(
    ("fault", "stage"), [("wipe_member", StepStage.COMMITTED), ("pause_member", StepStage.BEFORE_COMMIT)]
)
def test_replica_lost_during_a_commit(tmp_path, store, fault, stage):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 3
        cluster.wait_for_rounds(3)
        cluster.wait_for_breakpoint(cluster.shards[0], stage)
        getattr(store, fault)(0)
        cluster.shards[0].release()
        cluster.wait_for_progress()
        cluster.wait_for_rounds(3)
        store.restore_members()
        cluster.wait_for_progress()
        cluster.finish_and_check()


def test_write_to_one_replica_is_not_acknowledged_and_may_be_lost(tmp_path, store):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 3
        cluster.wait_for_rounds(3)
        cluster.wait_for_breakpoint(cluster.shards[0], StepStage.BEFORE_COMMIT)
        store.kill_member(1, 2)
        cluster.shards[0].release()
        # The commit times out with its objects on one replica, and the phones ask for their outcome.
        cluster.wait_for_duration(1.5 * cluster.settings.store.timeout_seconds)
        store.wipe_member(0)
        # Two restarted members are no quorum, so the third returns too, with its empty disk.
        for index in range(3):
            store.restart_member(index)
        cluster.wait_for_progress()
        cluster.finish_and_check()


def list_ledger_proxies(cluster, name):
    """Return the proxies of all connections that a server opens."""
    return [*cluster.get_store_proxies(name), *cluster.get_route_proxies(name)]


def test_servers_partitioned_from_the_store(tmp_path, store):
    with FaultCluster(tmp_path, store=store, aggregator_count=1) as cluster:
        cluster.running_phone_count = 3
        for process, stage in (
            (cluster.shards[0], StepStage.BEFORE_COMMIT),
            (cluster.aggregators[0], RoundStage.IN_TRANSACTION),
        ):
            cluster.wait_for_breakpoint(process, stage)
            proxies = list_ledger_proxies(cluster, process.name)
            for proxy in proxies:
                proxy.start_partition()
            process.release()
            if process is cluster.aggregators[0]:
                cluster.start_aggregator(1)
            cluster.wait_for_rounds(3)
            cluster.wait_for_progress()
            for proxy in proxies:
                proxy.heal_partition()
        cluster.aggregators.pop(1).kill()
        cluster.wait_for_rounds(3)
        cluster.finish_and_check()


def is_interrupted(cluster, phone_index, partition_time):
    """Return whether a request failed after `partition_time`, while the phone's last grant was shard 0's."""
    shard_id = None
    for event in cluster.read_events(phone_index, GrantEvent | RefusalEvent | FailureEvent):
        if isinstance(event, GrantEvent):
            shard_id = event.shard_id
            continue
        has_failed = isinstance(event, FailureEvent) or event.code == "store_unavailable"
        if has_failed and shard_id == "shard-0" and event.time > partition_time:
            return True
    return False


def measure_reroute_seconds(tmp_path, store, stage):
    """Partition shard 0 from the ledger, and return the time until each phone has a receipt of shard 1."""
    with FaultCluster(tmp_path, {"training.epochs": 12}, store=store) as cluster:
        cluster.shards.pop(1).kill()
        for index in range(4):
            cluster.start_phone(index, max_epochs=1)
        cluster.wait_for_phones()
        cluster.start_shard(1)
        cluster.wait_until(lambda: len(cluster.ledger.read_status().shards) == 2)
        for index in range(4):
            cluster.start_phone(index, link_name="4g")
        cluster.wait_for_progress()
        cluster.wait_for_breakpoint(cluster.shards[0], stage)
        proxies = list_ledger_proxies(cluster, "shard-0")
        for proxy in proxies:
            proxy.start_partition()
        partition_time = time.time()
        cluster.shards[0].release()
        cluster.wait_for_phones()
        for proxy in proxies:
            proxy.heal_partition()
        cluster.finish_and_check()

        assert any(is_interrupted(cluster, index, partition_time) for index in cluster.phones)
        receipt_times = []
        for index in cluster.phones:
            # Rebalancing may have moved a phone earlier, so only attempts after the partition count.
            grants = [
                grant for grant in cluster.read_events(index, GrantEvent) if grant.time > partition_time
            ]
            attempt_ids = {grant.attempt_id for grant in grants if grant.shard_id == "shard-1"}
            receipts = cluster.read_events(index, ReceiptEvent)
            receipt_times.append(min(event.time for event in receipts if event.attempt_id in attempt_ids))
        return max(receipt_times) - partition_time


@pytest.mark.parametrize("stage", PARTITION_STAGES)
def test_phones_of_a_shard_without_the_store_are_acknowledged_by_another(tmp_path, store, stage):
    assert measure_reroute_seconds(tmp_path, store, stage) <= MAX_REROUTE_SECONDS


async def count_listed_aggregators(cluster):
    client = cluster.run.ledger_access.create_leader_client(Watermark(), is_shard=False)
    try:
        return len((await client.call_method(aggregation.RENEW_SHARD, None)).membership.aggregators)
    finally:
        await client.close()


def test_leader_that_no_shard_reaches_is_replaced(tmp_path, store):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 3
        for _ in range(2):
            # Shards learn of the follower from the leader, and grant steps only with a recent view.
            cluster.wait_until(lambda: asyncio.run(count_listed_aggregators(cluster)) == 2)
            cluster.wait_for_duration(MAX_VIEW_AGE_SECONDS)
            cluster.wait_for_progress()
            index = cluster.wait_for_leader()
            proxies = [cluster.get_route_proxies(shard.name)[index] for shard in cluster.shards.values()]
            for proxy in proxies:
                proxy.start_partition()
            cluster.wait_until(lambda index=index: cluster.find_leader() != index)
            cluster.wait_for_progress()
            cluster.wait_for_rounds(3)
            for proxy in proxies:
                proxy.heal_partition()
        cluster.finish_and_check()


def test_aggregator_paused_in_its_transaction_blocks_no_other(tmp_path, store):
    with FaultCluster(tmp_path, store=store, aggregator_count=1) as cluster:
        cluster.running_phone_count = 2
        cluster.wait_for_breakpoint(cluster.aggregators[0], RoundStage.IN_TRANSACTION)
        cluster.aggregators[0].pause()
        cluster.aggregators[0].release()
        cluster.start_aggregator(1)
        cluster.wait_for_rounds(3)
        cluster.aggregators[0].resume()
        cluster.aggregators.pop(1).kill()
        cluster.wait_for_rounds(3)
        cluster.finish_and_check()


def test_two_attempts_commit_concurrently(tmp_path, store):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME | LONG_LEASES, store=store) as cluster:
        check_two_attempts(cluster, "either")


def partition_replica(cluster, index):
    """Cut a replica off from one shard and one aggregator."""
    proxies = [cluster.get_store_proxies(f"{role}-{index}")[index] for role in ("shard", "aggregator")]
    for proxy in proxies:
        proxy.start_partition()
    return lambda: [proxy.heal_partition() for proxy in proxies]


def reset_store(cluster, index):
    for role in ("shard", "aggregator"):
        for proxy in list_ledger_proxies(cluster, f"{role}-{index}"):
            proxy.reset_connections()
    return lambda: None


def restart_replica(cluster, index):
    cluster.store.restart_member(index)
    return cluster.store.restore_members


def test_random_faults(tmp_path, store):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 4
        cluster.wait_for_progress()
        faults = [*PROCESS_FAULTS, partition_replica, reset_store, restart_replica]
        run_random_faults(cluster, seed=3, faults=faults, repeat_count=1)
        cluster.finish_and_check()
