"""Every operation on a shard's references blocks, as on a disk that hangs."""

import contextlib
import os
import re
import threading
import urllib.request

from splittune.monitoring import METRICS_FILE_NAME
from splittune.objects.cache_directory import DirectoryCache
from tests.cluster_harness import create_messages, start_harness
from tests.faults.cluster import FaultCluster
from tests.faults.processes import serve_shard
from tests.faults.proxy import reserve_port
from tests.polling import wait_until


def serve_shard_with_a_hung_disk(*arguments):
    run_in_thread = DirectoryCache._run_in_thread
    DirectoryCache._run_in_thread = lambda cache, *_: run_in_thread(cache, threading.Event().wait)
    serve_shard(*arguments)


def test_phones_train_with_keyframes_while_the_reference_disk_hangs(tmp_path):
    with FaultCluster(tmp_path, shard_count=1) as cluster:
        cluster.start_phone(0, max_epochs=2)
        cluster.wait_for_phones()
        cluster.start_shard(0, serve_shard_with_a_hung_disk)
        for index in range(2):
            cluster.start_phone(index)
        cluster.wait_for_phones()
        cluster.finish_and_check()


def test_shard_with_a_hung_metrics_file_serves_current_metrics_and_drains(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness, reserve_port() as port:
        harness.stop_shard(0)
        path = harness.get_shard_directory(0) / METRICS_FILE_NAME
        path.unlink()
        # Opening a FIFO without a reader blocks.
        os.mkfifo(path)
        harness.start_shard(0, None, "--metrics", f"127.0.0.1:{port}")
        assert harness.train_phone(0, create_messages(4)).is_finished

        def reports_steps():
            with (
                contextlib.suppress(OSError),
                urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as reply,
            ):
                return re.search(rb"\nsplittune_shard_acknowledged_steps_total\{\S+\} [1-9]", reply.read())

        wait_until(reports_steps, timeout_seconds=30)
        harness.drain_shard("shard-0")
        assert harness.cluster.processes["shard-0"].wait(120) == 0
        assert not harness.ledger.read_status().shards
