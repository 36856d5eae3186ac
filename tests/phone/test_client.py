from types import SimpleNamespace

import pytest

from splittune.config.run import RunSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.phone import client
from splittune.phone.transport import Link
from splittune.protocol.messages import DiscoverReply, ShardAddress

SHARDS = [ShardAddress(str(index), f"https://127.0.0.1:{index + 1}") for index in range(8)]


@pytest.mark.parametrize(("refusal_count", "expected_wait_count"), [(0, 0), (2, 0), (3, 1), (7, 5)])
def test_discovery_waits_for_the_hints_once_several_shards_refuse(
    monkeypatch, refusal_count, expected_wait_count
):
    runtime = SimpleNamespace(
        settings=RunSettings(),
        spec=SimpleNamespace(hidden_size=8, phone_layout=SimpleNamespace(value_count=8)),
        bundle=SimpleNamespace(shard_urls=[], enrolment_secret=""),
        ssl_context=None,
    )
    shard_client, waits = client.ShardClient(runtime, Link(), None, SHARDS), []

    def answer_request(connection, *arguments, **keywords):
        if connection.url != SHARDS[refusal_count].url:
            raise RefusalError(RefusalCode.STORE_UNAVAILABLE, retry_after_seconds=0.5)
        return DiscoverReply([SHARDS[refusal_count]])

    monkeypatch.setattr(shard_client, "send_request", answer_request)
    monkeypatch.setattr(client.time, "sleep", waits.append)
    shard_client.find_shard()
    assert shard_client.shard == SHARDS[refusal_count]
    assert waits == [0.5] * expected_wait_count
