"""Random faults under load, on the embedded store."""

import pytest

from tests.faults.cluster import FaultCluster
from tests.faults.random_faults import PROCESS_FAULTS, run_random_faults


@pytest.mark.parametrize(("seed", "values"), [(1, {}), (2, {"codec.name": "svd"})], ids=["default", "svd"])
def test_random_faults(tmp_path, seed, values):
    with FaultCluster(tmp_path, values) as cluster:
        cluster.running_phone_count = 4
        cluster.wait_for_progress()
        run_random_faults(cluster, seed, PROCESS_FAULTS, repeat_count=2)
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
