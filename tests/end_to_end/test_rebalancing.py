import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from splittune.phone.history import GrantEvent, RefusalEvent
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import create_messages, read_events, start_harness
from tests.polling import wait_until

PHONE_COUNT = 8
SLOW_SHARD_SCRIPT = """
import os
import sys
import time

from splittune.cli.main import main
from splittune.shard.step.model_passes import PassKind
from splittune.shard.step.pass_processes import PassProcesses

marker_path = sys.argv.pop(1)
run_pass = PassProcesses.run_pass


def run_slow_pass(processes, model, kind, steps, *arguments):
    if kind is PassKind.GRADIENT and not os.path.exists(marker_path):
        time.sleep(len(steps))
    return run_pass(processes, model, kind, steps, *arguments)


PassProcesses.run_pass = run_slow_pass
main()
"""


def test_saturated_shard_moves_running_phones_to_an_added_shard(tmp_path):
    values = {"codec.name": "none", "shard.worker_count": 1, "training.in_flight_token_count": 8192}
    marker_path = tmp_path / "full_speed"
    with (
        ThreadPoolExecutor(1) as executor,
        start_harness(tmp_path, values | {"phone.offline_timeout_seconds": 30}) as harness,
        reserve_shard_urls(1) as (new_url,),
    ):
        harness.stop_shard(0)
        command = [sys.executable, "-c", SLOW_SHARD_SCRIPT, marker_path, "shard", harness.run.path]
        command += ["--url", harness.shard_urls[0], "--id", "shard-0", "--listen", "127.0.0.1"]
        command += ["--config", harness.config_path, "--state-dir", harness.get_shard_directory(0)]
        harness.cluster.processes["shard-0"] = subprocess.Popen(command)
        harness.wait_for_shards(1)
        future = executor.submit(
            harness.train_phones, [create_messages(60, seed) for seed in range(PHONE_COUNT)]
        )
        wait_until(lambda: harness.ledger.read_status().update_count >= PHONE_COUNT)

        harness.start_shard(1, new_url)
        wait_until(lambda: "rebalanced" in {event.code for event in read_events(tmp_path, RefusalEvent)})
        marker_path.touch()

        results = future.result()
    assert all(result.acknowledged_step_count == result.planned_step_count for result in results)
    assert {event.shard_id for event in read_events(tmp_path, GrantEvent)} == {"shard-0", "shard-1"}
