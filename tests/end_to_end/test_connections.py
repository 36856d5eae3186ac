"""A shard's connections: malformed HTTP, and more connections than it has file descriptors."""

import contextlib
import resource
import socket
import sys
import time

import psutil
import pytest

from splittune.protocol.shard_url import parse_shard_url
from tests.cluster_harness import create_messages, start_harness
from tests.polling import wait_until


@pytest.fixture
def harness(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none", "training.epochs": 1}) as harness:
        yield harness


def test_malformed_request_is_not_quoted_in_the_log(harness):
    host, port = parse_shard_url(harness.shard_urls[0])[:2]
    secret = harness.run.bundle.enrolment_secret
    request = f"POST /v3/join HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {secret}\n\r\n\r\n"
    with harness.runtime.ssl_context.wrap_socket(
        socket.create_connection((host, port)), server_hostname=host
    ) as connection:
        connection.sendall(request.encode())
        assert connection.recv(4096).split()[1] == b"400"
    harness.stop_shard(0)

    log = (harness.directory / "logs" / "shard-0.log").read_text()
    assert "shard shard-0 stopped" in log
    assert secret not in log


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_shard_survives_running_out_of_file_descriptors(harness):
    process = psutil.Process(harness.cluster.processes["shard-0"].pid)
    limit = process.num_fds() + 32
    process.rlimit(psutil.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as stack:
        # Long enough for several samples of the metrics and renewals of the lease.
        for _ in range(4 * limit):
            stack.enter_context(socket.create_connection(parse_shard_url(harness.shard_urls[0])[:2]))
            time.sleep(1 / limit)

    wait_until(lambda: process.num_fds() < limit - 16)
    assert harness.cluster.processes["shard-0"].poll() is None
    assert harness.train_phone(0, create_messages(5)).is_finished


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_shard_raises_its_soft_limit_on_open_files(harness):
    harness.stop_shard(0)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1] - 1, limits[1]))
    try:
        harness.start_shard(0)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    harness.wait_for_shards(1)

    process_id = harness.cluster.processes["shard-0"].pid
    assert resource.prlimit(process_id, resource.RLIMIT_NOFILE) == (limits[1], limits[1])
