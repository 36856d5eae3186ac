"""An aggregator fails at each stage of a combined commit, while phones train adapters of pythia-1b's size."""

import pytest

from splittune.ledger.records import Stream
from tests.faults.cluster import FaultCluster
from tests.faults.processes import CommitStage
from tests.faults.random_faults import kill_aggregator, partition_aggregator, pause_aggregator
from tests.store_servers import replicas  # noqa: F401

# ruff: noqa: F811

MODEL_SIZES = {"hidden_size": 128, "block_count": 16}
LARGE_ADAPTERS = {
    "model.lora_rank": 128,
    "model.lora_alpha": 256,
    "training.learning_rate": 1e-3,
    "training.epochs": 2,
}
PRIVACY = {
    "training.differential_privacy.epsilon": 8,
    "training.round_timeout_seconds": 0.5,
    "training.planned_token_count": 1,
}


def isolate_aggregator(cluster, index):
    """Cut the aggregator off from its shards and from the store."""
    name = f"aggregator-{index}"
    proxies = [
        cluster.aggregator_proxies[index],
        *cluster.get_store_proxies(name),
        *cluster.get_route_proxies(name),
    ]
    for proxy in proxies:
        proxy.start_partition()
    return lambda: [proxy.heal_partition() for proxy in proxies]


def inject_at_every_stage(cluster, fault):
    """Shards use aggregator 0, the only one, until its fault. Training must then continue with the other."""
    cluster.running_phone_count = 3
    for stage in CommitStage:
        aggregator = cluster.aggregators[0]
        cluster.wait_for_breakpoint(aggregator, stage)
        cluster.start_aggregator(1)
        end_fault = fault(cluster, 0)
        aggregator.release()
        cluster.wait_for_progress()
        cluster.wait_for_rounds(2)
        end_fault()
        cluster.aggregators.pop(1).kill()
    cluster.finish_and_check()


@pytest.mark.parametrize(
    "fault", [kill_aggregator, pause_aggregator, partition_aggregator, isolate_aggregator]
)
def test_aggregator_fails_at_every_stage_of_a_commit_of_large_sums(tmp_path, replicas, fault):
    with FaultCluster(
        tmp_path, LARGE_ADAPTERS, aggregator_count=1, store=replicas, model_sizes=MODEL_SIZES
    ) as cluster:
        assert cluster.ledger.run_constants.value_counts == {Stream.SHARD: 917_504, Stream.PHONE: 131_072}
        inject_at_every_stage(cluster, fault)


def test_aggregator_killed_at_every_stage_of_a_private_commit(tmp_path):
    with FaultCluster(tmp_path, PRIVACY, aggregator_count=1) as cluster:
        inject_at_every_stage(cluster, kill_aggregator)
