import asyncio
import contextlib
import os
import resource
import socket
import sys
import time
from types import SimpleNamespace
from unittest import mock

import pytest
import uvloop
from aiohttp import web

from splittune.phone.client.transport import create_client_context
from splittune.protocol.evaluation import EvaluationOutput
from splittune.protocol.messages import Message
from splittune.run.certificates import create_authority, create_server_context, issue_server_certificate
from splittune.run.credentials import Signer
from splittune.shard.api import acceptor, listener
from splittune.shard.api.authentication import Authenticator
from splittune.shard.api.response_writer import ResponseWriter
from splittune.shard.drain import DrainState
from tests.faults.proxy import reserve_port

SIGNER = Signer(b"key", b"run")
CREDENTIAL = SIGNER.issue_credential(bytes(16))


class Server(contextlib.AsyncExitStack):
    """Serves `/ping` without a token, and every other path with a phone's credential."""

    def __init__(self, directory, host="127.0.0.1"):
        super().__init__()
        authority = create_authority()
        paths = (directory / "certificate.pem", directory / "key.pem")
        for path, pem in zip(paths, issue_server_certificate(*authority, ["127.0.0.1", "::1"]), strict=True):
            path.write_text(pem)
        self._server_context = create_server_context(*paths)
        self._client_context = create_client_context(authority[0])
        self._host = host
        tracker = SimpleNamespace(has_view=True, revoked_phone_ids=())
        self._authenticator = Authenticator(SimpleNamespace(signer=SIGNER), tracker)

    async def __aenter__(self):
        async def respond(request):
            return await ResponseWriter(
                DrainState(), SimpleNamespace(draw_hint=lambda code: None)
            ).build_response(self._handle_request, request)

        application = web.Application()
        application.router.add_post("/{name}", respond)
        self._port = self.enter_context(reserve_port())
        self.runner = await listener.start_listener(application, self._host, self._port, self._server_context)
        self.push_async_callback(self.runner.cleanup)
        return self

    async def open_client(self, host="127.0.0.1", uses_tls=True, connected=None):
        context = self._client_context if uses_tls else None
        if connected:
            client = await asyncio.open_connection(sock=connected, ssl=context, server_hostname=host)
        else:
            client = await asyncio.open_connection(host, self._port, ssl=context)
        self.callback(client[1].close)
        return client

    def open_socket(self):
        """The connection stays in the backlog until the event loop runs."""
        return self.enter_context(socket.create_connection(("127.0.0.1", self._port)))

    def close_excess_connections(self, now):
        listener.close_excess_connections(self.runner, now)

    async def _handle_request(self, request):
        if request.path != "/ping":
            self._authenticator.authenticate_phone(request)
        return EvaluationOutput(bytes(100_000), 0.0) if request.path == "/large" else Message()


async def send_request(client, path, token="", extra_headers=""):
    reader, writer = client
    head = f"POST /{path} HTTP/1.1\r\nHost:a\r\nContent-Length:0\r\nAuthorization:Bearer {token}\r\n"
    writer.write(f"{head}{extra_headers}\r\n".encode())
    reply_head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(reply_head.partition(b"Content-Length:")[2].split()[0]))
    return int(reply_head.split()[1])


def test_only_connections_with_a_valid_token_may_stay_idle(tmp_path):
    async def check_connections():
        async with Server(tmp_path) as server:
            start_time = time.monotonic()
            clients = [await server.open_client() for _ in range(5)]
            silent, slow, pinging, unauthorized, authenticated = clients
            slow[1].write(b"POST /adm")
            assert await send_request(pinging, "ping") == 200
            assert await send_request(unauthorized, "admit", "wrong") == 401
            assert await send_request(authenticated, "admit", CREDENTIAL) == 200

            server.close_excess_connections(start_time + listener.UNAUTHENTICATED_TIMEOUT_SECONDS - 1)
            connections = server.runner.server.connections
            assert [connection.transport.is_closing() for connection in connections] == [False] * len(clients)

            server.close_excess_connections(time.monotonic() + listener.UNAUTHENTICATED_TIMEOUT_SECONDS)
            for reader, _ in (silent, slow, pinging, unauthorized):
                assert await reader.read() == b""
            assert await send_request(authenticated, "ping") == 200

    uvloop.run(check_connections())


def test_connections_within_the_shared_limit_are_not_ranked(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "MAX_SHARED_CONNECTIONS", 2)
    monkeypatch.setattr(listener, "select_excess_items", select_items := mock.Mock(return_value=[]))

    async def check_connections():
        async with Server(tmp_path) as server:
            for expected_call_count in (0, 0, 1):
                await send_request(await server.open_client(), "admit", CREDENTIAL)
                server.close_excess_connections(0)
                assert select_items.call_count == expected_call_count

    uvloop.run(check_connections())


def test_oldest_unauthenticated_connections_are_closed_past_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "MAX_UNAUTHENTICATED_CONNECTIONS", 2)

    async def check_connections():
        async with Server(tmp_path) as server:
            clients = []
            for token in (CREDENTIAL, "", "", ""):
                clients.append(await server.open_client())
                await send_request(clients[-1], "admit", token)

            server.close_excess_connections(0)

            assert await clients.pop(1)[0].read() == b""
            assert [await send_request(client, "ping") for client in clients] == [200] * 3

    uvloop.run(check_connections())


def test_oldest_unfinished_handshakes_are_closed_past_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(acceptor, "MAX_HANDSHAKE_COUNT", 2)

    async def check_connections():
        async with Server(tmp_path) as server, asyncio.timeout(30):
            established = await server.open_client()
            assert await send_request(established, "ping") == 200
            readers = [(await server.open_client(uses_tls=False))[0] for _ in range(4)]

            assert [await reader.read() for reader in readers[:2]] == [b""] * 2
            assert await send_request(established, "ping") == 200
            assert not any(reader.at_eof() for reader in readers[2:])
            assert await send_request(await server.open_client(), "ping") == 200

    uvloop.run(check_connections())


@pytest.mark.parametrize(
    "headers",
    [f"X:{'a' * 8000}", "".join(f"X-{index}:a\r\n" for index in range(100))],
    ids=["long header", "many headers"],
)
def test_large_request_head_is_refused_before_it_ends(tmp_path, headers):
    async def check_refusal():
        async with Server(tmp_path) as server, asyncio.timeout(30):
            reader, writer = await server.open_client()
            writer.write(f"POST /ping HTTP/1.1\r\n{headers}".encode())
            assert (await reader.read()).split()[1] == b"400"

    uvloop.run(check_refusal())


@pytest.mark.parametrize(
    "head",
    [b"POST /ping HTTP/1.1\r\nX:", b"POST /admit HTTP/1.1\r\nHost:a\r\nContent-Length:2000000\r\n\r\n"],
    ids=["header", "body"],
)
def test_large_unauthenticated_request_frees_its_connection_without_the_client(tmp_path, head):
    async def check_connection():
        async with Server(tmp_path) as server:
            client = await server.open_client()
            assert await send_request(client, "ping") == 200
            (connection,) = server.runner.server.connections
            client[1].transport.pause_reading()

            transport = connection.transport = mock.Mock(wraps=connection.transport)

            connection.data_received(head + b"a" * 200_000)

            async with asyncio.timeout(180):
                while server.runner.server.connections:
                    await asyncio.sleep(0.01)
            # An orderly close would take 10 s for the body, and 30 s for the client's TLS alert.
            assert next(name for name, *_ in transport.method_calls if name in ("abort", "close")) == "abort"

    uvloop.run(check_connection())


def test_reply_above_the_requested_size_is_withheld(tmp_path):
    async def check_replies():
        async with Server(tmp_path) as server:
            client = await server.open_client()
            assert await send_request(client, "ping", extra_headers="Max-Reply-Bytes:0\r\n") == 406
            assert await send_request(client, "ping", extra_headers="Max-Reply-Bytes:1\r\n") == 200

    uvloop.run(check_replies())


def test_default_listener_accepts_both_address_families(tmp_path):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs an IPv6 loopback address")

    async def check_addresses():
        async with Server(tmp_path, host=None) as server:
            for host in ("127.0.0.1", "::1"):
                assert await send_request(await server.open_client(host), "ping") == 200

    uvloop.run(check_addresses())


def test_open_connection_is_served_while_a_new_one_waits_for_the_accept_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(acceptor, "ACCEPT_INTERVAL_SECONDS", 3600)

    async def check_connections():
        async with Server(tmp_path) as server:
            client = await server.open_client()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(server.open_client(), 0.3)
            assert await send_request(client, "ping") == 200

    uvloop.run(check_connections())


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
@pytest.mark.parametrize(
    ("is_closed", "max_backlog_seconds", "expected_count"),
    [(True, 3600, 0), (False, -1, 2), (False, 3600, 8)],
)
def test_abandoned_connections_and_the_head_of_a_stale_backlog_get_no_handshake(
    tmp_path, monkeypatch, is_closed, max_backlog_seconds, expected_count
):
    monkeypatch.setattr(acceptor, "MAX_BACKLOG_SECONDS", max_backlog_seconds, raising=False)
    monkeypatch.setattr(acceptor, "MIN_SHED_BACKLOG_COUNT", 2, raising=False)
    protocols = mock.Mock(wraps=listener._Connection)

    async def count_handshakes():
        async with Server(tmp_path) as server:
            clients = [server.open_socket() for _ in range(8)]
            for client in clients * is_closed:
                client.close()
            monkeypatch.setattr(listener, "_Connection", protocols)
            await server.open_client(connected=server.open_socket())
            return protocols.call_count - 1

    assert uvloop.run(count_handshakes()) == expected_count


def test_highest_descriptors_stay_free_for_the_server(tmp_path, monkeypatch):
    async def check_connections():
        async with Server(tmp_path) as server:
            client = await server.open_client()
            with monkeypatch.context() as patch:
                os.close(free_descriptor := os.dup(0))
                patch.setattr(resource, "getrlimit", lambda _: (free_descriptor + 1,) * 2)
                with pytest.raises(ConnectionError):
                    await server.open_client()
                assert await send_request(client, "ping") == 200
            assert await send_request(await server.open_client(), "ping") == 200

    uvloop.run(check_connections())


def test_idle_connections_are_closed_sooner_while_descriptors_are_scarce(tmp_path, monkeypatch):
    async def check_connections():
        async with Server(tmp_path) as server:
            for _ in range(2):
                assert await send_request(await server.open_client(), "admit", CREDENTIAL) == 200
            connections = server.runner.server.connections
            connections[1].data_received(b"POST /adm")
            transports = [connection.transport for connection in connections]
            for limit, idle_seconds, expected in ((5, 600, False), (4, -600, False), (4, 600, True)):
                monkeypatch.setattr(resource, "getrlimit", lambda _, limit=limit: (limit, limit))
                server.close_excess_connections(time.monotonic() + idle_seconds)
                assert [transport.is_closing() for transport in transports] == [expected, False]

    uvloop.run(check_connections())


@pytest.mark.parametrize(
    ("connection_counts", "expected_counts_at_trim"),
    [([0, 1400, 900, 500, 500, 1, 1], [500, 1]), ([5000, 3000, 5000, 3000], []), ([60, 0, 60, 0], [])],
)
def test_heap_is_trimmed_only_after_a_burst_of_connections(
    monkeypatch, connection_counts, expected_counts_at_trim
):
    server = SimpleNamespace(connections=[])
    remaining_counts = list(connection_counts)
    counts_at_trim = []

    def update_connections(runner, now):
        if not remaining_counts:
            raise asyncio.CancelledError
        server.connections = [None] * remaining_counts.pop(0)

    monkeypatch.setattr(listener, "SWEEP_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(listener, "close_excess_connections", update_connections)
    monkeypatch.setattr(
        listener, "release_free_memory", lambda: counts_at_trim.append(len(server.connections))
    )
    with pytest.raises(asyncio.CancelledError):
        uvloop.run(listener.enforce_connection_limits(SimpleNamespace(server=server)))
    assert counts_at_trim == expected_counts_at_trim


@pytest.mark.parametrize(
    ("path", "limits"),
    [
        ("admit", {"RESERVED_CONNECTIONS_PER_PHONE": 1, "MAX_SHARED_CONNECTIONS": 1}),
        ("large", {"MAX_LARGE_REPLIES_PER_PHONE": 2}),
    ],
)
def test_one_phone_loses_its_oldest_connections_past_its_limit(tmp_path, monkeypatch, path, limits):
    for name, value in limits.items():
        monkeypatch.setattr(listener, name, value, raising=False)

    async def check_connections():
        async with Server(tmp_path) as server:
            for token in (SIGNER.issue_credential(b"a" * 16), *[CREDENTIAL] * 4):
                assert await send_request(await server.open_client(), path, token) == 200
            transports = [connection.transport for connection in server.runner.server.connections]

            server.close_excess_connections(0)

            assert [transport.is_closing() for transport in transports] == [False, True, True, False, False]

    uvloop.run(check_connections())
