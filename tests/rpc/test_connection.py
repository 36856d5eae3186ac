"""Both ends of a connection to an aggregator, with a handler in place of the ledger."""

import asyncio
import contextlib
import ssl
import urllib.parse
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.aggregator import api
from splittune.aggregator.api import AggregatorApi
from splittune.errors import FrameError, StoreUnavailableError
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, ErrorReply
from splittune.rpc import framing
from splittune.rpc.connection import AggregatorGoneError
from splittune.rpc.transport import Transport
from splittune.rpc.watermark import Watermark
from tests.aggregator.local_servers import SIGNING_KEY, wait_for_condition


def run_with_server(scenario, upload_timeout_seconds=60, silence_timeout_seconds=60):
    """The server returns each request's body. Those to "/wait" wait for `released` first."""

    async def run_scenario():
        async def handle_request(path, body, position, is_from_shard):
            if path == "/wait":
                peers.waiting_count += 1
                try:
                    await peers.released.wait()
                finally:
                    peers.waiting_count -= 1
            assert path != "/bug"
            return body, None

        server = AggregatorApi(handle_request, upload_timeout_seconds)
        transport = Transport(SIGNING_KEY, Watermark(), silence_timeout_seconds=silence_timeout_seconds)
        async with (
            server.serve_clients("127.0.0.1", 0, None, SIGNING_KEY) as contact,
            asyncio.timeout(120),
        ):
            peers = SimpleNamespace(
                server=server,
                contact=contact,
                transport=transport,
                released=asyncio.Event(),
                waiting_count=0,
                send_request=lambda path, body=b"": transport.send_request(contact, path, body),
            )
            try:
                await scenario(peers)
            finally:
                await transport.close()

    asyncio.run(run_scenario())


@contextlib.asynccontextmanager
async def open_tls_connection(contact):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    url = urllib.parse.urlsplit(contact.url)
    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


async def read_until_closed(reader):
    with contextlib.suppress(ConnectionError):
        await reader.read()


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 2**64 - 1), st.binary(), st.binary())), st.lists(st.integers(0, 200))
)
def test_frames_do_not_depend_on_how_their_bytes_arrive(frames, offsets):
    async def encode_frames():
        for frame in frames:
            protocol.send_frame(*frame)
        await asyncio.sleep(0)

    protocol, stream, received = framing.FrameProtocol(), bytearray(), []
    protocol.transport = SimpleNamespace(
        is_closing=bool, writelines=lambda parts: stream.extend(b"".join(parts))
    )
    protocol.receive_frame = lambda *frame: received.append(frame)
    asyncio.run(encode_frames())
    for start, end in zip([0, *sorted(offsets)], [*sorted(offsets), None], strict=True):
        protocol.data_received(stream[start:end])
    assert received == frames


def test_requests_of_any_size_share_a_connection_and_overtake_a_waiting_one():
    async def scenario(peers):
        waiting = asyncio.create_task(peers.send_request("/wait", b"first"))
        bodies = [bytes([index]) * 8**index for index in range(9)] * 2
        assert await asyncio.gather(*(peers.send_request("/", body) for body in bodies)) == bodies
        peers.released.set()
        assert await waiting == b"first" and len(peers.server.connections) == 1

    run_with_server(scenario)


def test_cancelled_request_stops_its_handler_and_keeps_the_connection():
    async def scenario(peers):
        request = asyncio.create_task(peers.send_request("/wait"))
        await wait_for_condition(lambda: peers.waiting_count)
        connections = list(peers.server.connections)
        request.cancel()
        await wait_for_condition(lambda: not peers.waiting_count)
        await peers.send_request("/")
        assert list(peers.server.connections) == connections

    run_with_server(scenario)


def test_heartbeats_keep_a_slow_request_and_silence_ends_it():
    async def scenario(peers):
        request = asyncio.create_task(peers.send_request("/wait"))
        assert not (await asyncio.wait([request], timeout=3))[0]
        (connection,) = peers.server.connections
        connection.count_tick = lambda: None
        with pytest.raises(StoreUnavailableError, match="silent"):
            await request
        assert await peers.send_request("/", b"body") == b"body"

    run_with_server(scenario, silence_timeout_seconds=2)


def test_bug_in_a_handler_fails_only_its_request(caplog):
    async def scenario(peers):
        with pytest.raises(StoreUnavailableError, match="AssertionError"):
            await peers.send_request("/bug")
        assert await peers.send_request("/", b"body") == b"body"

    run_with_server(scenario)
    assert "the request /bug has failed" in caplog.text


def test_other_process_on_the_port_gets_no_token():
    async def scenario(peers):
        contact = AggregatorContact(peers.contact.url, bytes(32), peers.contact.access_token)
        with pytest.raises(AggregatorGoneError):
            await peers.transport.send_request(contact, "/wait", b"")
        assert not any(connection.is_authenticated for connection in peers.server.connections)

    run_with_server(scenario)


def test_client_of_the_previous_protocol_is_told_to_upgrade():
    async def scenario(peers):
        async with aiohttp.ClientSession() as session:
            response = await session.post(peers.contact.url + "/v3/renew-shard", data=b"\xc0", ssl=False)
            error = aggregation.decode_message(await response.read(), ErrorReply)
        assert (response.status, error.type_name) == (422, "FrameError")
        assert "all servers need the same release" in error.message

    run_with_server(scenario)


def test_server_of_the_previous_protocol_is_reported():
    async def scenario(peers):
        context, digest = api._create_tls_context()
        await (runner := web.AppRunner(web.Application())).setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
            contact = AggregatorContact(f"https://127.0.0.1:{runner.addresses[0][1]}", digest, b"")
            with pytest.raises(FrameError, match="all servers need the same release"):
                await peers.transport.send_request(contact, "/", b"")
        finally:
            await runner.cleanup()

    run_with_server(scenario)


@pytest.mark.parametrize(("byte_count", "timeout_seconds"), [(10, 0.5), (8000, 3600)], ids=["old", "large"])
def test_connection_without_a_token_is_closed(monkeypatch, byte_count, timeout_seconds):
    async def scenario(peers):
        async with open_tls_connection(peers.contact) as (reader, writer):
            writer.write(b"a" * byte_count)
            await read_until_closed(reader)

    monkeypatch.setattr(api, "UNAUTHENTICATED_TIMEOUT_SECONDS", timeout_seconds)
    run_with_server(scenario)


def test_oldest_connection_without_a_token_is_closed_first(monkeypatch):
    async def scenario(peers):
        await peers.send_request("/")
        async with open_tls_connection(peers.contact) as (reader, _), open_tls_connection(peers.contact):
            await read_until_closed(reader)
            assert [connection.is_authenticated for connection in peers.server.connections] == [True, False]

    monkeypatch.setattr(api, "UNAUTHENTICATED_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(api, "MAX_UNAUTHENTICATED_COUNT", 1)
    run_with_server(scenario)


def test_half_uploaded_request_times_out():
    async def scenario(peers):
        async with open_tls_connection(peers.contact) as (reader, writer):
            writer.write(framing.build_preamble(SIGNING_KEY, peers.contact))
            writer.write(framing.FRAME_PREFIX.pack(2, 0, 1) + b"a")
            await read_until_closed(reader)

    run_with_server(scenario, upload_timeout_seconds=0.5)
