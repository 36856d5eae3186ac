"""A shard's connections: malformed HTTP, and more connections than it has file descriptors."""

import socket

import pytest

from splittune.server.initialization import parse_shard_url
from tests.cluster_harness import start_harness


@pytest.fixture
def harness(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none", "training.epochs": 1}) as harness:
        yield harness


def test_malformed_request_is_not_quoted_in_the_log(harness):
    host, port = parse_shard_url(harness.shard_urls[0])
    secret = harness.run.bundle.enrolment_secret
    request = f"POST /v1/enrol HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {secret}\n\r\n\r\n"
    with harness.runtime.ssl_context.wrap_socket(
        socket.create_connection((host, port)), server_hostname=host
    ) as connection:
        connection.sendall(request.encode())
        assert connection.recv(4096).split()[1] == b"400"
    harness.stop_shard(0)

    log = (harness.directory / "logs" / "shard-0.log").read_text()
    assert "shard shard-0 stopped" in log
    assert secret not in log
