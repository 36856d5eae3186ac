"""A large fleet must not answer a slow leader with more requests or connections."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from splittune.aggregator.api import _Connection
from splittune.aggregator.leadership import Leadership
from splittune.aggregator.served_run import ServedRun
from splittune.errors import NotLeaderError, StoreUnavailableError
from splittune.ledger import client
from splittune.ledger.node import LedgerNode
from splittune.ledger.records import ShardLease, Stream
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Membership
from splittune.shard import aggregator_client
from splittune.shard.aggregator_client import AggregatorClient
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_server import build_steps_submission, use_only_follower
from tests.ledger.fixtures import RUN_ID, build_receipt
from tests.rpc.test_overload import run_in_virtual_time

CONTACTS = tuple(
    AggregatorContact(url=f"https://{index}.test", certificate_digest=bytes(32), access_token=b"")
    for index in range(4)
)
SHARDS = tuple(ShardLease(shard_id=f"{index:02}", url="", load=0) for index in range(84))


def list_asked_contacts(monkeypatch, aggregator_lists, error):
    """Return the aggregators that get a shard's requests after these renewals, if all fail with `error`."""
    monkeypatch.setattr(aggregator_client, "RETRY_SECONDS", 0)
    monkeypatch.setattr(aggregator_client, "DEMOTION_SECONDS", 3600)
    contacts = []

    async def refuse_request(contact, *_, **__):
        contacts.append(contact)
        raise error

    async def request_versions():
        for _ in CONTACTS:
            await aggregators_client.wait_for_version(bytes(16), Stream.SHARD, 0)

    aggregators_client = AggregatorClient(SimpleNamespace(send_request=refuse_request), 5)
    for aggregators in aggregator_lists:
        aggregators_client.follow_membership(Membership(SHARDS, aggregators), "00")
    asyncio.run(request_versions())
    return contacts


@pytest.mark.parametrize(
    ("aggregator_lists", "new_leader_seconds", "expected_contacts"),
    [
        ([CONTACTS], 0, (*CONTACTS[1:], CONTACTS[0])),
        ([CONTACTS, CONTACTS[1:2]], 3600, (*CONTACTS[2:], CONTACTS[1], CONTACTS[2])),
        ([CONTACTS, CONTACTS[1:2]], 0, CONTACTS[1:2] * 4),
    ],
)
def test_large_fleet_uses_the_leader_only_after_all_known_followers(
    monkeypatch, aggregator_lists, new_leader_seconds, expected_contacts
):
    monkeypatch.setattr(aggregator_client, "NEW_LEADER_SECONDS", new_leader_seconds)
    assert list_asked_contacts(monkeypatch, aggregator_lists, StoreUnavailableError()) == [*expected_contacts]


def test_large_fleet_stays_with_a_follower_that_has_yet_to_reach_the_new_leader(monkeypatch):
    assert list_asked_contacts(monkeypatch, [CONTACTS], NotLeaderError()) == [CONTACTS[1]] * 4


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


def test_known_duplicate_does_not_make_other_submissions_be_summed_again(tmp_path, monkeypatch):
    combine_sums, group_sizes = client.combine_sums, []

    def record_group(run, stream, sums):
        group_sizes.append(len(sums))
        return combine_sums(run, stream, sums)

    async def scenario(servers):
        (follower,) = set(servers.tasks) - {servers.get_leader()}
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await wait_for_condition(lambda: follower.collect_metrics().get(f"unclaimed_tokens@{RUN_ID.hex()}"))
        monkeypatch.setattr(client, "combine_sums", record_group)
        combiner = follower._runs[RUN_ID].combiner
        commits = (combiner.commit_submission(build_steps_submission([index])) for index in range(5))
        assert await asyncio.gather(*commits) == [[build_receipt()]] * 5

    run_with_servers(create_access(tmp_path), scenario, 2, optimizers={})
    assert sorted(group_sizes) == [1, 4]


def test_leader_reads_no_small_sum_from_the_store(tmp_path, monkeypatch):
    read_blobs, contents = LedgerNode.read_blobs, []

    async def record_blobs(node, names):
        contents.extend(blobs := await read_blobs(node, names))
        return blobs

    async def scenario(servers):
        use_only_follower(servers)
        await servers.aggregators.commit_submission(submission)
        while await servers.aggregators.wait_for_version(RUN_ID, Stream.SHARD, 0) is None:
            pass

    submission = build_steps_submission(range(3))
    monkeypatch.setattr(LedgerNode, "read_blobs", record_blobs)
    run_with_servers(create_access(tmp_path), scenario, 2)
    assert contents and submission.shard_sum.gradient_sum not in contents


@pytest.mark.parametrize(("sum_bytes", "follower_count"), [(4096, 2), (2**21, 3)])
def test_fleet_with_small_sums_uses_fewer_followers(sum_bytes, follower_count):
    submission = build_steps_submission([0])
    submission = replace(submission, shard_sum=replace(submission.shard_sum, gradient_sum=bytes(sum_bytes)))

    async def find_contact(shard_id):
        transport = mock.AsyncMock()
        transport.send_request.return_value = aggregation.encode_outcomes([])
        aggregators = AggregatorClient(transport, 60)
        for _ in range(2):
            aggregators.follow_membership(Membership(SHARDS[:60], CONTACTS), shard_id)
            await aggregators.commit_submission(submission)
        return transport.send_request.call_args.args[0]

    counts = Counter(asyncio.run(find_contact(lease.shard_id)) for lease in SHARDS[:60])
    assert counts == dict.fromkeys(CONTACTS[1 : 1 + follower_count], 60 // follower_count)


@pytest.mark.parametrize(("silent_seconds", "expected_count"), [(0, 1), (1, 2)])
def test_submission_is_repeated_for_silence_but_not_for_a_change_of_rank(
    monkeypatch, silent_seconds, expected_count
):
    contacts = []
    monkeypatch.setattr(aggregator_client, "MIN_HEDGE_SECONDS", 3600)

    async def answer_late(contact, *_):
        contacts.append(contact)
        aggregators.follow_membership(Membership(SHARDS, CONTACTS), "01")
        await asyncio.sleep(0.9)
        return aggregation.encode_outcomes([])

    transport = SimpleNamespace(
        send_request=answer_late,
        get_silent_seconds=lambda contact, _: silent_seconds * (contact == CONTACTS[1]),
    )
    aggregators = AggregatorClient(transport, 60)
    aggregators.follow_membership(Membership(SHARDS, CONTACTS), "00")
    run_in_virtual_time(aggregators.commit_submission(build_steps_submission([0])))
    assert len(contacts) == expected_count


def test_follower_stops_waiting_for_the_versions_of_a_replaced_leader():
    async def scenario():
        async def hang_request(contact, *_):
            asked.put_nowait(contact)
            await asyncio.Future()

        asked, leaders = asyncio.Queue(), [CONTACTS[0]]
        run = ServedRun(SimpleNamespace(run_id=RUN_ID), None, None, None, None)
        run.feeds[Stream.SHARD] = SimpleNamespace(is_used=True, number=0)
        transport = SimpleNamespace(send_request=hang_request)
        task = asyncio.create_task(run._follow_versions(Stream.SHARD, transport, lambda: leaders[-1]))
        assert await asked.get() == CONTACTS[0]
        leaders.append(CONTACTS[1])
        assert await asyncio.wait_for(asked.get(), 1) == CONTACTS[1]
        task.cancel()

    run_in_virtual_time(scenario())
