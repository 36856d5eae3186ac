import contextlib
import random
import socket
import sys
from urllib.parse import urlsplit

import pytest

from splittune.config.replicated_store import MEMBER_COUNT, PORTS_PER_MEMBER
from splittune.simulation.local_cluster import LOOPBACK_HOST, LocalCluster, reserve_shard_urls
from splittune.simulation.replicated_store import reserve_port_range


def test_child_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "argparse.py").write_text("raise SystemExit(7)")
    monkeypatch.chdir(tmp_path)
    with LocalCluster(tmp_path / "logs") as cluster:
        cluster.start_process("version", ["--version"])
        assert cluster.processes["version"].wait() == 0


@pytest.mark.skipif(sys.platform != "linux", reason="ports are reserved on Linux only")
def test_a_reserved_port_is_in_use_but_a_shard_can_listen_on_it():
    with reserve_shard_urls(1) as (url,):
        address = (LOOPBACK_HOST, urlsplit(url).port)
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(address)
        with socket.create_server(address), socket.create_connection(address):
            pass


@pytest.mark.skipif(sys.platform != "linux", reason="ports are reserved on Linux only")
def test_stores_that_draw_the_same_ports_get_disjoint_ones(monkeypatch):
    monkeypatch.setattr(random, "SystemRandom", lambda: random_source)
    with contextlib.ExitStack() as stack:
        first_ports = []
        for _ in range(2):
            random_source = random.Random(0)
            first_ports.append(reserve_port_range(stack, MEMBER_COUNT * PORTS_PER_MEMBER))
    assert abs(first_ports[0] - first_ports[1]) >= MEMBER_COUNT * PORTS_PER_MEMBER
