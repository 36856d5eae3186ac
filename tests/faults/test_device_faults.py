"""A shard's passes raise errors or never end. This stands in for a lost CUDA context."""

import json
import math

from splittune.model.parts import ShardModel
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.history import GrantEvent
from tests.faults import processes
from tests.faults.cluster import FaultCluster
from tests.faults.slow_device import serve_with_timed_passes, set_pass_seconds


def serve_with_failing_device(observe_stage, run, options):
    run_forward = ShardModel.forward
    failure_path = options["directory"].with_suffix(".failure")

    def run_or_fail(*arguments, **keywords):
        if failure_path.exists():
            if failure_path.read_text() == "once":
                failure_path.unlink()
            raise RuntimeError("CUDA error: unspecified launch failure")
        return run_forward(*arguments, **keywords)

    ShardModel.forward = run_or_fail
    processes.serve_shard(observe_stage, run, options)


def test_shard_survives_one_failed_pass_and_exits_if_all_fail_so_that_its_phones_move(tmp_path):
    cluster = FaultCluster(tmp_path)
    failure_path = cluster.run.path / "shards" / "shard-0.failure"
    with cluster:
        cluster.shards.pop(1).kill()
        cluster.start_shard(0, serve_with_failing_device)
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()

        failure_path.write_text("once")
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        assert not failure_path.exists()

        cluster.start_shard(1)
        cluster.wait_for_leader()
        failure_path.write_text("always")
        failing_shard = cluster.shards.pop(0)
        cluster.callback(failing_shard.kill)
        cluster.start_phone(0)
        cluster.wait_for_phones()
        cluster.wait_until(lambda: failing_shard.exit_code is not None)

        assert failing_shard.exit_code != 0
        assert cluster.find_current_shard(0) == 1
        assert not cluster.verify_run().violation_counts


def test_phones_leave_a_shard_whose_passes_never_end(tmp_path):
    values = {"training.epochs": 1000, "training.pace_phones": False, "codec.name": "none"}
    with FaultCluster(tmp_path, values, aggregator_count=1) as cluster:
        for index in range(2):
            set_pass_seconds(cluster, index, 0)
            cluster.start_shard(index, serve_with_timed_passes)
        cluster.wait_for_leader()

        def has_measurement(index):
            path = cluster.run.path / "shards" / f"shard-{index}" / METRICS_FILE_NAME
            lines = path.read_text().split("\n")[:-1] if path.exists() else []
            return any(json.loads(line).get("pass_token_seconds") for line in lines)

        def has_phones_on_both_shards():
            shard_ids = [
                grants[-1].shard_id
                for index in cluster.phones
                if (grants := cluster.read_events(index, GrantEvent))
            ]
            if len(shard_ids) == len(cluster.phones) and len(set(shard_ids)) < 2:
                cluster.start_phone(len(cluster.phones))
            return len(set(shard_ids)) == 2

        cluster.wait_until(has_phones_on_both_shards)
        cluster.wait_until(lambda: has_measurement(0) and has_measurement(1))
        target_index = cluster.find_current_shard(0)
        set_pass_seconds(cluster, target_index, math.inf)
        cluster.wait_until(
            lambda: all(cluster.find_current_shard(index) != target_index for index in cluster.phones)
        )
        cluster.wait_for_progress()
        assert cluster.shards[target_index].exit_code is None
        assert not cluster.verify_run().violation_counts
