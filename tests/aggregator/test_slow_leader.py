"""A large fleet must not answer a slow leader with more requests or connections."""

import asyncio
from types import SimpleNamespace

import pytest

from splittune.aggregator.api import _Connection
from splittune.aggregator.leadership import Leadership
from splittune.errors import NotLeaderError, StoreUnavailableError
from splittune.ledger.records import ShardLease, Stream
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Membership
from splittune.shard import aggregator_client
from splittune.shard.aggregator_client import AggregatorClient
from tests.aggregator.local_servers import create_access, run_with_servers

CONTACTS = tuple(
    AggregatorContact(url=f"https://{index}.test", certificate_digest=bytes(32), access_token=b"")
    for index in range(4)
)
SHARDS = tuple(ShardLease(shard_id=f"{index:02}", url="", load=0) for index in range(84))


def list_asked_contacts(monkeypatch, aggregator_lists, error):
    """Return the aggregators that get a shard's requests after these renewals, if all fail with `error`."""
    monkeypatch.setattr(aggregator_client, "RETRY_SECONDS", 0)
    monkeypatch.setattr(aggregator_client, "DEMOTION_SECONDS", 3600)
    contacts = set()

    async def refuse_request(contact, *_, **__):
        contacts.add(contact)
        raise error

    async def request_versions():
        for _ in CONTACTS:
            await client.wait_for_version(bytes(16), Stream.SHARD, 0)

    client = AggregatorClient(SimpleNamespace(send_request=refuse_request), 5)
    for aggregators in aggregator_lists:
        client.follow_membership(Membership(SHARDS, aggregators), "00")
    asyncio.run(request_versions())
    return contacts


@pytest.mark.parametrize(
    ("aggregator_lists", "new_leader_seconds", "expected_contacts"),
    [
        ([CONTACTS], 0, CONTACTS[1:]),
        ([CONTACTS, CONTACTS[1:2]], 3600, CONTACTS[2:]),
        ([CONTACTS, CONTACTS[1:2]], 0, CONTACTS[1:2]),
    ],
)
def test_large_fleet_uses_the_leader_only_once_it_has_had_time_to_list_followers(
    monkeypatch, aggregator_lists, new_leader_seconds, expected_contacts
):
    monkeypatch.setattr(aggregator_client, "NEW_LEADER_SECONDS", new_leader_seconds)
    assert list_asked_contacts(monkeypatch, aggregator_lists, StoreUnavailableError()) == {*expected_contacts}


def test_large_fleet_stays_with_a_follower_that_has_yet_to_reach_the_new_leader(monkeypatch):
    assert list_asked_contacts(monkeypatch, [CONTACTS], NotLeaderError()) == {CONTACTS[1]}


def test_abandoned_renewals_cost_a_stalled_leader_no_new_connections(tmp_path, monkeypatch):
    connection_made, connections, stalled_paths = _Connection.connection_made, [], asyncio.Queue()

    async def stall_request(leadership, path, body):
        stalled_paths.put_nowait(path)
        await asyncio.Future()

    async def scenario(servers):
        monkeypatch.setattr(Leadership, "answer_request", stall_request)
        monkeypatch.setattr(
            _Connection, "connection_made", lambda *items: connections.append(connection_made(*items))
        )
        for _ in range(5):
            renewal = asyncio.create_task(servers.leader.call_method(aggregation.RENEW_SHARD, None, 60))
            await asyncio.wait_for(stalled_paths.get(), 60)
            renewal.cancel()
            await asyncio.wait([renewal])

    run_with_servers(create_access(tmp_path), scenario)
    assert len(connections) <= 1
