"""Probes must detect a lost request, and must not fail a slow request or a slow upload."""

import asyncio
import contextlib
import socket
import time

import pytest

from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.phone.client import shard_client
from splittune.phone.client.transport import Connection, HandshakeError
from splittune.protocol.messages import PATH_PREFIX, AdmitReply, Message, StepRequest, encode_message
from splittune.protocol.shard_url import parse_shard_url
from tests.end_to_end.manual_phone import ManualPhone, build_admission, build_offer, retry_refused
from tests.end_to_end.test_fleet_limits import start_limited_harness
from tests.faults.proxy import TcpProxy
from tests.phone.test_client import run_with_client
from tests.phone.test_transport import Handler, start_server

RECORD_BYTES = 16_384


class FlowDroppingProxy(TcpProxy):
    """Keeps a dropped flow's connections open, and discards its bytes."""

    dropped_sockets = frozenset()

    def drop_open_flows(self):
        self.dropped_sockets = frozenset(self._sockets)

    def _copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source not in self.dropped_sockets:
                    destination.sendall(data)


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_limited_harness(tmp_path_factory.mktemp("run"), 1) as harness:
        yield harness


def test_dropped_flow_fails_although_probes_succeed(harness, monkeypatch):
    async def check_twice(client):
        url = f"https://127.0.0.1:{proxy.port}"
        await client.send_request(url, "check", Message(), Message, token=phone.token)
        proxy.drop_open_flows()
        async with asyncio.timeout(30):
            await client.send_request(url, "check", Message(), Message, token=phone.token)

    monkeypatch.setattr(shard_client, "LIVENESS_INTERVAL_SECONDS", 0.2)
    with (
        ManualPhone(harness) as phone,
        contextlib.closing(FlowDroppingProxy(parse_shard_url(harness.shard_urls[0]).port)) as proxy,
        pytest.raises(ShardUnreachableError, match="was lost") as error,
    ):
        run_with_client(check_twice, ssl_context=harness.runtime.ssl_context, run_id=harness.ledger.run_id)
    assert not error.value.is_timeout, "the phone would leave a healthy shard"


def test_request_that_the_shard_holds_is_not_given_up(harness, monkeypatch):
    async def wait_in_queue(client):
        request = build_admission(build_offer())
        await client.send_request(harness.shard_urls[0], "admit", request, AdmitReply, token=waiter.token)

    monkeypatch.setattr(shard_client, "LIVENESS_INTERVAL_SECONDS", 0.5)
    with ManualPhone(harness) as holder, ManualPhone(harness) as waiter:
        retry_refused(holder.admit, RefusalCode.OVERLOADED)
        with pytest.raises(RefusalError, match="overloaded"):
            run_with_client(
                wait_in_queue, ssl_context=harness.runtime.ssl_context, run_id=harness.ledger.run_id
            )


class SlowUploadHandler(Handler):
    def do_POST(self):
        self.close_connection = True
        if "ping" in self.path:
            return
        unread_bytes = int(self.headers["Content-Length"])
        while unread_bytes:
            time.sleep(0.25)
            unread_bytes -= len(self.rfile.read(min(unread_bytes, RECORD_BYTES)))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n" + encode_message(Message()))


def test_upload_that_the_kernel_still_transmits_is_not_silence(tmp_path):
    async def upload_frame(client):
        request = StepRequest(bytes(20 * RECORD_BYTES))
        url = f"https://127.0.0.1:{server.server_port}"
        return await client.send_request(url, "update", request, Message, token="")

    with start_server(tmp_path) as server:
        server.RequestHandlerClass = SlowUploadHandler
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECORD_BYTES)
        assert run_with_client(upload_frame) == Message()


def test_handshake_that_fails_behind_an_upload_is_repeated(monkeypatch):
    paths, admit_path = [], f"{PATH_PREFIX}/{bytes(16).hex()}/admit"

    class CongestedConnection(Connection):
        idle_seconds = 0.0

        def post(self, path, body, **options):
            paths.append(path)
            if path == admit_path and paths.count(path) == 1:
                raise HandshakeError("timed out")
            deadline = time.monotonic() + 10
            while paths.count(admit_path) < 2 and time.monotonic() < deadline:
                time.sleep(0.01)
            return 200, encode_message(Message())

    async def send_requests(client):
        return await asyncio.gather(
            *(
                client.send_request("https://shard.test", path, None, Message, token="")
                for path in ("update", "admit")
            )
        )

    monkeypatch.setattr(shard_client, "Connection", CongestedConnection)
    assert run_with_client(send_requests) == [Message()] * 2
