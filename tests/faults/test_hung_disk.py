"""Every operation on a shard's references blocks, as on a disk that hangs."""

import threading

from splittune.references.directory import CacheDirectory
from tests.faults.cluster import FaultCluster
from tests.faults.processes import serve_shard


def serve_shard_with_a_hung_disk(*arguments):
    for name in ("read_file", "write_file", "delete_file", "move_to_trash"):
        setattr(CacheDirectory, name, lambda *_: threading.Event().wait())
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
