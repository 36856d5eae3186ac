import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from splittune.simulation.local_cluster import LocalCluster, reserve_shard_urls
from tests.cluster_harness import Harness, create_messages, wait_until

SHARD_WITH_AN_ENDLESS_PASS = """
import threading
from splittune.cli.main import main
from splittune.model.parts import ShardModel

def block_forever(*arguments):
    print("computing", flush=True)
    threading.Event().wait()

ShardModel.compute_output = block_forever
main()
"""


def test_sigterm_ends_a_shard_without_waiting_for_its_running_pass(tmp_path):
    with reserve_shard_urls(1) as urls, ThreadPoolExecutor(1) as executor:
        harness = Harness(tmp_path, LocalCluster(tmp_path / "logs"), {}, urls)
        arguments = ["shard", harness.run.path, "--url", urls[0], "--listen", "127.0.0.1"]
        arguments += ["--state-dir", harness.get_shard_directory(0), "--config", harness.config_path]
        stop_event = threading.Event()
        with (
            harness.cluster,
            subprocess.Popen(
                [sys.executable, "-c", SHARD_WITH_AN_ENDLESS_PASS, *arguments], stdout=subprocess.PIPE
            ) as shard,
        ):
            try:
                harness.cluster.start_process("aggregator", ["aggregator", harness.run.path])
                harness.wait_for_shards(1)
                executor.submit(harness.train_phone, 0, create_messages(5), stop_event=stop_event)
                assert shard.stdout.readline().startswith(b"computing")

                shard.terminate()

                wait_until(lambda: shard.poll() is not None)
                assert shard.returncode == 0
            finally:
                shard.kill()
                stop_event.set()
                harness.ledger.close()
