"""How many requests a phone adds while shards refuse or stay silent."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import pytest

from splittune.config.data import SampleSettings
from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.phone.client import shard_client
from splittune.phone.client.byte_budget import ByteBudget
from splittune.phone.client.transport import Connection, Link, create_client_context
from splittune.phone.session.shard_selection import ShardSelector
from splittune.phone.workers import Workers
from splittune.protocol.messages import PATH_PREFIX, JoinReply, Message, ShardAddress, encode_message
from tests.phone.test_dialing import resolve_to
from tests.phone.test_transport import AUTHORITY, start_server

SHARDS = [ShardAddress(str(index), f"https://shard-{index}.test") for index in range(6)]
HINT_SECONDS = 0.5
PING_PATH = f"{PATH_PREFIX}/ping"
PENDING_REQUEST_COUNT = 4


@pytest.mark.parametrize(("refusal_count", "expected_wait_count"), [(0, 0), (2, 0), (3, 1), (5, 3)])
def test_join_waits_for_the_hints_once_several_shards_refuse(monkeypatch, refusal_count, expected_wait_count):
    waits = []

    async def answer_join(url, *arguments, **options):
        if url != SHARDS[refusal_count].url:
            raise RefusalError(RefusalCode.STORE_UNAVAILABLE, retry_after_seconds=HINT_SECONDS)
        return JoinReply([SHARDS[refusal_count]], None)

    async def record_wait(seconds):
        waits.append(seconds)

    monkeypatch.setattr(asyncio, "sleep", record_wait)
    assert asyncio.run(ShardSelector((), None).ask_shards(SHARDS, answer_join)).shards == [
        SHARDS[refusal_count]
    ]
    assert waits == [HINT_SECONDS] * expected_wait_count


def run_with_client(send_requests, max_bytes=None, ssl_context=None, run_id=bytes(16)):
    runtime = SimpleNamespace(
        bundle=SimpleNamespace(run_id=run_id),
        ssl_context=ssl_context or create_client_context(AUTHORITY[0]),
        settings=SimpleNamespace(samples=SampleSettings()),
        spec=SimpleNamespace(hidden_size=8, phone_layout=SimpleNamespace(value_count=8)),
    )
    history = SimpleNamespace(record_event=lambda event: None)
    with contextlib.closing(Workers(contextlib.nullcontext)) as workers:
        client = shard_client.ShardClient(runtime, Link(), ByteBudget(max_bytes), history, workers)
        return asyncio.run(send_requests(client))


@pytest.mark.parametrize("answers_probe", [True, False])
def test_pending_requests_share_one_probe_in_each_interval(monkeypatch, answers_probe):
    paths = []
    may_answer_probe = threading.Event()
    may_answer_requests = threading.Event()

    class SilentConnection(Connection):
        silent_seconds = 7200.0

        def post(self, path, body, **options):
            paths.append(path)
            (may_answer_probe if path == PING_PATH else may_answer_requests).wait(60)
            if not answers_probe:
                raise ShardUnreachableError(f"no reply to {path}")
            return 200, encode_message(Message())

    async def send_requests(client):
        requests = (
            client.send_request(SHARDS[0].url, "update", None, Message, token="")
            for _ in range(PENDING_REQUEST_COUNT)
        )
        outcomes = asyncio.gather(*requests, return_exceptions=True)
        async with asyncio.timeout(60):
            while len(paths) <= PENDING_REQUEST_COUNT:
                await asyncio.sleep(0.01)
        may_answer_probe.set()
        await asyncio.wait([outcomes], timeout=0.5 if answers_probe else 60)
        may_answer_requests.set()
        return await outcomes

    monkeypatch.setattr(shard_client, "Connection", SilentConnection)
    monkeypatch.setattr(shard_client, "LIVENESS_INTERVAL_SECONDS", 3600.0)
    outcomes = run_with_client(send_requests)
    assert paths.count(PING_PATH) == 1
    expected = Message() if answers_probe else ShardUnreachableError(f"no reply to {PING_PATH}")
    assert list(map(repr, outcomes)) == [repr(expected)] * PENDING_REQUEST_COUNT


@pytest.mark.parametrize("path", ["check", "join", "leave"])
@pytest.mark.parametrize(("max_bytes", "message"), [(30_000, PING_PATH), (8_000, "no bytes for a probe")])
def test_byte_limit_does_not_keep_a_request_on_a_silent_shard(monkeypatch, path, max_bytes, message):
    is_finished = threading.Event()

    class SilentConnection(Connection):
        silent_seconds = 7200.0

        def post(self, path, body, **options):
            if path != PING_PATH:
                is_finished.wait(60)
            raise ShardUnreachableError(f"no reply to {path}")

    async def send_request(client):
        try:
            async with asyncio.timeout(30):
                await client.send_request(SHARDS[0].url, path, None, Message, token="")
        finally:
            is_finished.set()

    monkeypatch.setattr(shard_client, "Connection", SilentConnection)
    monkeypatch.setattr(shard_client, "PROBE_RESERVATION_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(ShardUnreachableError, match=message):
        run_with_client(send_request, max_bytes)


def test_probe_fits_its_reservation_with_a_large_certificate(tmp_path):
    hosts = ["127.0.0.1", *(f"shard-{index:03}.train.keyboard.example" for index in range(300))]

    async def send_requests(client):
        await client.send_request(url, "join", Message(), Message, token="")
        client.close_connections()
        return await client.send_request(url, "ping", Message(), Message, token="")

    with start_server(tmp_path, hosts) as server:
        url = f"https://127.0.0.1:{server.server_port}"
        assert run_with_client(send_requests, max_bytes=20_000_000) == Message()


def test_join_uses_the_second_address_after_a_server_error(tmp_path, monkeypatch):
    async def join_twice(client):
        with pytest.raises(ShardUnreachableError, match="503"):
            await client.send_request("https://127.0.0.1", "join", Message(), Message, token="")
        return await client.send_request("https://127.0.0.1", "join", Message(), Message, token="")

    with start_server(tmp_path) as failing_server, start_server(tmp_path) as server:
        failing_server.status = 503
        resolve_to(monkeypatch, [failing_server.server_address, server.server_address])
        assert run_with_client(join_twice) == Message()
