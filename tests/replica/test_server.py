"""The members' protocol: its messages, limits and failures, and the HTTP of earlier releases."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestServer
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.config.replicated_store import MemberAddress
from splittune.errors import StoreUnavailableError
from splittune.objects.replica_client import create_replica_clients
from splittune.objects.replica_connection import MessageConnection
from splittune.objects.replica_protocol import RELEASE_MISMATCH_MESSAGE, Method, Request, create_tls_context
from splittune.replica import server as server_module
from splittune.replica.server import MAX_SMALL_BODY_BYTES, Route
from tests.replica.serving import PASSWORD, TIMEOUT_SECONDS, serve_routes, wait_for_condition

ECHO, WAIT = Request(Method.PUT), Request(Method.GET)


async def echo_body(call):
    return call.body


async def wait_for_disconnection(call):
    await wait_for_condition(lambda: not call.connection.transport)


ROUTES = {ECHO.method: Route(echo_body, 2**25), WAIT.method: Route(wait_for_disconnection, 2**25)}


class RecordingConnection(MessageConnection):
    def __init__(self):
        super().__init__()
        self.received, self.sent = [], bytearray()
        self.connection_made(SimpleNamespace(write=self.sent.extend, is_closing=bool, abort=bool))

    def receive_head(self, head, body_size, is_body_complete):
        self.received.append(head)
        return True

    def receive_body(self, body):
        self.received.append(body)

    def refuse_protocol(self):
        self.abort_connection()


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.binary(), st.binary()), max_size=3), st.integers(1, 40), st.binary(max_size=30))
def test_messages_arrive_in_pieces_of_any_size_and_other_bytes_raise_nothing(messages, piece_size, garbage):
    async def send_messages():
        connection = RecordingConnection()
        for head, body in messages:
            connection.sent.clear()
            connection.send_message(head, body)
            for start in range(0, len(connection.sent), piece_size):
                connection.data_received(bytes(connection.sent[start : start + piece_size]))
        assert connection.received == [part for message in messages for part in message]
        connection.data_received(garbage)

    asyncio.run(send_messages())


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_concurrent_bodies_of_any_size_return_intact_and_reuse_their_connections(run_loop):
    bodies = [random.Random(size).randbytes(size) for size in (0, 1, 2**15 + 1, 2**21, 2**21 + 1, 2**24)]

    async def send_requests():
        async with serve_routes(ROUTES) as (server, client):
            for _ in range(2):
                assert await asyncio.gather(*(client.send_request(ECHO, body) for body in bodies)) == bodies
            assert len(server.connections) == len(bodies)
            for connection in list(server.connections):
                connection.abort_connection()
            assert await client.send_request(ECHO, b"after a restart") == b"after a restart"

    run_loop(send_requests())


def test_limits_refuse_requests_until_others_have_ended(monkeypatch):
    monkeypatch.setattr(server_module, "MAX_REQUEST_COUNT", 2)
    monkeypatch.setattr(server_module, "MAX_PENDING_BYTES", MAX_SMALL_BODY_BYTES)
    large_body, calls = bytes(MAX_SMALL_BODY_BYTES + 1), []

    async def record_and_wait(call):
        calls.append(call)
        await wait_for_disconnection(call)
        calls.remove(call)

    async def send_requests():
        async with serve_routes(ROUTES | {WAIT.method: Route(record_and_wait, 2**25)}) as (_, client):
            requests = []
            for body, message in ((large_body, "bytes waiting"), (b"", "2 requests")):
                assert await client.send_request(ECHO, b"small") == b"small"
                requests.append(asyncio.create_task(client.send_request(WAIT, body)))
                await wait_for_condition(lambda: len(calls) == len(requests))
                with pytest.raises(StoreUnavailableError, match=message):
                    await client.send_request(ECHO, body)
            for request in requests:
                request.cancel()
            await wait_for_condition(lambda: not calls)
            with pytest.raises(StoreUnavailableError, match="does not serve STATUS"):
                await client.read_status()
            assert await client.send_request(ECHO, large_body) == large_body

    asyncio.run(send_requests())


def test_body_that_never_ends_frees_its_request(monkeypatch):
    monkeypatch.setattr(server_module, "MAX_REQUEST_COUNT", 1)
    monkeypatch.setattr(server_module, "BODY_TIMEOUT_SECONDS", 0)

    async def send_requests():
        async with serve_routes(ROUTES) as (_, client):
            context = create_tls_context(PASSWORD, is_server=False)
            reader, writer = await asyncio.open_connection("127.0.0.1", client.address.port, ssl=context)
            writer.write(b"\2\0\0\0\7\0\0\0\x91\1half")
            with contextlib.suppress(ConnectionError):
                assert await reader.read() == b""
            writer.close()
            assert await client.send_request(ECHO) == b""

    asyncio.run(send_requests())


def test_request_that_times_out_closes_its_connection():
    async def send_requests():
        async with serve_routes(ROUTES) as (server, client):
            await client.send_request(ECHO)
            client._timeout_seconds = 0
            with pytest.raises(StoreUnavailableError, match="did not respond"):
                await client.send_request(WAIT)
            await wait_for_condition(lambda: not server.connections)

    asyncio.run(send_requests())


def test_earlier_release_is_refused_clearly_at_either_end():
    async def send_requests():
        async with serve_routes(ROUTES) as (_, client), aiohttp.ClientSession() as session:
            context = create_tls_context(PASSWORD, is_server=False)
            response = await session.get(f"https://{client.address}/v1/status", ssl=context)
            assert (response.status, await response.text()) == (400, RELEASE_MISMATCH_MESSAGE)
            assert response.headers["Splittune-Member"] == "member"
        old_member = TestServer(web.Application(), host="127.0.0.1")
        await old_member.start_server(ssl=create_tls_context(PASSWORD, is_server=True))
        address = MemberAddress(host="127.0.0.1", port=old_member.port)
        (client,) = create_replica_clients([address], PASSWORD, TIMEOUT_SECONDS)
        with pytest.raises(StoreUnavailableError, match=RELEASE_MISMATCH_MESSAGE):
            await client.read_status()
        await old_member.close()

    asyncio.run(send_requests())
