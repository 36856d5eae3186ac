"""Faults of the replicated store, and of the servers' links to it, while phones train."""

import time

import pytest

from splittune.phone.history import FailureEvent, GrantEvent, ReceiptEvent, RefusalEvent
from splittune.protocol.messages import StepStage
from tests.faults.cluster import FaultCluster
from tests.faults.processes import RoundStage
from tests.faults.random_faults import PROCESS_FAULTS, run_random_faults
from tests.faults.test_step_faults import LONG_LEASES, ONE_STEP_AT_A_TIME, check_two_attempts
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

MAX_REROUTE_SECONDS = 10
PARTITION_STAGES = [StepStage.ADMITTED, StepStage.BEFORE_COMMIT]

pytestmark = pytest.mark.replicated_store


@pytest.fixture
def store(replicated_store):  # noqa: F811
    return replicated_store


@pytest.mark.parametrize(
    ("fault", "stage"), [("wipe_member", StepStage.COMMITTED), ("pause_member", StepStage.BEFORE_COMMIT)]
)
def test_primary_lost_during_a_commit(tmp_path, store, fault, stage):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 3
        cluster.wait_for_rounds(3)
        primary_index = store.find_primary()
        cluster.wait_for_breakpoint(cluster.shards[0], stage)
        getattr(store, fault)(primary_index)
        cluster.shards[0].release()
        cluster.wait_for_progress()
        cluster.wait_for_rounds(3)
        assert store.find_primary() != primary_index
        store.restore_members()
        cluster.wait_for_progress()
        cluster.finish_and_check()


def test_primary_without_standbys_acknowledges_nothing_that_a_failover_loses(tmp_path, store):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 3
        cluster.wait_for_rounds(3)
        primary_index = store.find_primary()
        standby_indices = [index for index in range(3) if index != primary_index]
        cluster.wait_for_breakpoint(cluster.shards[0], StepStage.BEFORE_COMMIT)
        store.kill_member(*standby_indices)
        cluster.shards[0].release()
        # The commit times out with its rows on the primary alone, and the phones ask for their outcome.
        cluster.wait_for_duration(1.5 * cluster.settings.store.timeout_seconds)
        store.wipe_member(primary_index)
        # Two restarted members are no quorum, so the primary returns too, with its empty disk.
        for index in range(3):
            store.restart_member(index)
        cluster.wait_for_progress()
        cluster.finish_and_check()


def test_servers_partitioned_from_the_store(tmp_path, store):
    with FaultCluster(tmp_path, store=store, aggregator_count=1) as cluster:
        cluster.running_phone_count = 3
        for process, stage in (
            (cluster.shards[0], StepStage.BEFORE_COMMIT),
            (cluster.aggregators[0], RoundStage.IN_TRANSACTION),
        ):
            cluster.wait_for_breakpoint(process, stage)
            for proxy in cluster.get_store_proxies(process.name):
                proxy.start_partition()
            process.release()
            if process is cluster.aggregators[0]:
                cluster.start_aggregator(1)
            cluster.wait_for_rounds(3)
            cluster.wait_for_progress()
            for proxy in cluster.get_store_proxies(process.name):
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
    """Partition shard 0 from the store, and return the time until each phone has a receipt of shard 1."""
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
        proxies = cluster.get_store_proxies("shard-0")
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


def partition_primary(cluster, index):
    """Cut the primary off from one shard and one aggregator."""
    primary_index = cluster.store.find_primary()
    proxies = [
        cluster.get_store_proxies(f"{role}-{index}")[primary_index] for role in ("shard", "aggregator")
    ]
    for proxy in proxies:
        proxy.start_partition()
    return lambda: [proxy.heal_partition() for proxy in proxies]


def reset_store(cluster, index):
    for role in ("shard", "aggregator"):
        for proxy in cluster.get_store_proxies(f"{role}-{index}"):
            proxy.reset_connections()
    return lambda: None


def restart_primary(cluster, index):
    cluster.store.restart_member(cluster.store.find_primary())
    return cluster.store.restore_members


def test_random_faults(tmp_path, store):
    with FaultCluster(tmp_path, store=store) as cluster:
        cluster.running_phone_count = 4
        cluster.wait_for_progress()
        faults = [*PROCESS_FAULTS, partition_primary, reset_store, restart_primary]
        run_random_faults(cluster, seed=3, faults=faults, repeat_count=1)
        cluster.finish_and_check()
