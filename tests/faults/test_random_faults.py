"""Random faults under load, on the store of one machine."""

import pytest

from tests.faults.cluster import FaultCluster
from tests.faults.random_faults import PROCESS_FAULTS, run_random_faults
from tests.faults.test_commit_faults import LARGE_ADAPTERS, MODEL_SIZES
from tests.shard.test_pass_processes import FORKING_SETTINGS, requires_cores


@pytest.mark.parametrize(("seed", "values"), [(1, {}), (2, {"codec.name": "svd"})], ids=["default", "svd"])
def test_random_faults(tmp_path, seed, values):
    with FaultCluster(tmp_path, values) as cluster:
        cluster.running_phone_count = 4
        cluster.wait_for_progress()
        run_random_faults(cluster, seed, PROCESS_FAULTS, repeat_count=2)
        cluster.finish_and_check()


@requires_cores
def test_random_faults_with_forked_passes_and_large_streams(tmp_path):
    values = LARGE_ADAPTERS | FORKING_SETTINGS | {"shard.worker_count": 2, "samples.batch_token_count": 256}
    with FaultCluster(tmp_path, values, model_sizes=MODEL_SIZES) as cluster:
        cluster.running_phone_count = 3
        cluster.wait_for_progress()
        servers = [*cluster.shards.values(), *cluster.aggregators.values()]
        cluster.wait_until(lambda: all(server.list_children() for server in servers))
        cluster.wait_until(lambda: len(cluster.ledger.read_status().shards) == 2)
        cluster.wait_for_rounds(1)
        # A shard uses its last worker first. An aggregator's only child runs its optimizer.
        for server in (cluster.shards[1], cluster.aggregators[0]):
            server.list_children()[-1].kill()
        run_random_faults(cluster, 4, PROCESS_FAULTS, repeat_count=1)
        cluster.finish_and_check()


def test_all_processes_killed_at_once(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.running_phone_count = 4
        for round_count in (3, 5, 7):
            cluster.wait_for_rounds(round_count)
            phone_indices = range(len(cluster.phones))
            cluster.kill_processes()
            cluster.start_servers()
            for index in phone_indices:
                cluster.start_phone(index)
        cluster.finish_and_check()
