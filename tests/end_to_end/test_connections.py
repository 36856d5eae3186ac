"""A shard's connections: malformed HTTP, and more connections than it has file descriptors."""

import contextlib
import resource
import socket
import sys
import time

import psutil
import pytest

from splittune.codec.frames import get_max_frame_bytes
from splittune.processes import raise_open_file_limit
from splittune.protocol.messages import MAX_SMALL_MESSAGE_BYTES, PATH_PREFIX
from splittune.protocol.runs import build_request_path
from splittune.protocol.shard_url import parse_shard_url
from splittune.shard.api.request_reader import MESSAGE_BUDGET_BYTES
from tests.cluster_harness import create_messages, run_command, start_harness
from tests.end_to_end.manual_phone import ManualPhone
from tests.polling import wait_until


@pytest.fixture
def harness(tmp_path, request):
    values = {"codec.name": "none", "training.epochs": 1} | getattr(request, "param", {})
    with start_harness(tmp_path, values) as harness:
        yield harness


def test_malformed_request_is_not_quoted_in_the_log(harness):
    host, port = parse_shard_url(harness.shard_urls[0])[:2]
    secret = harness.run.bundle.enrolment_secret
    request = f"POST {PATH_PREFIX}/join HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {secret}\n\r\n\r\n"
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


@pytest.mark.parametrize("harness", [{"samples.batch_token_count": 8192}], indirect=True)
def test_stalled_uploads_of_one_phone_block_neither_others_nor_the_operator(harness):
    address = parse_shard_url(harness.shard_urls[0])[:2]
    body_bytes = MAX_SMALL_MESSAGE_BYTES + get_max_frame_bytes(
        harness.settings.samples.max_batch_token_count, harness.runtime.spec.hidden_size
    )
    sizes = [body_bytes] * (MESSAGE_BUDGET_BYTES // body_bytes) + [
        body_bytes >> shift for shift in range(20)
    ] * 2
    raise_open_file_limit()
    with ManualPhone(harness) as phone, contextlib.ExitStack() as stack:
        for size in sizes:
            connection = harness.runtime.ssl_context.wrap_socket(
                socket.create_connection(address), server_hostname=address[0]
            )
            path = build_request_path(harness.ledger.run_id, "evaluation/forward")
            head = f"POST {path} HTTP/1.1\r\nHost: a\r\nContent-Length: {size}\r\n"
            stack.enter_context(connection).sendall(
                f"{head}Authorization: Bearer {phone.token}\r\n\r\n".encode()
            )
        with ManualPhone(harness) as other:
            assert other.join().shards
        result = run_command("admin", harness.run.path, "revoke-phone", phone.phone_id.hex())
        assert result.returncode == 0, result.stderr
