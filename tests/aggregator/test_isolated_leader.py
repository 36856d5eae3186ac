"""A follower replaces a leader that no shard reaches, and no other leader that answers it."""

import asyncio
import contextlib
import time
from dataclasses import replace

import pytest

from splittune.aggregator.election import FailureDetector
from splittune.commitlog import LogLeader
from splittune.errors import ModelError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.protocol import aggregation
from splittune.protocol.aggregation import ShardReport
from splittune.rpc.commands import open_command_ledger
from splittune.rpc.watermark import Watermark
from splittune.shard.deployment_tracker import DeploymentTracker
from tests.aggregator.local_servers import LocalServers, create_access, run_with_servers, wait_for_condition

OBSERVATION_SECONDS = 6


@pytest.fixture
def access(tmp_path, monkeypatch):
    """The leader's own silence causes no claim, so a stalled test process causes none."""
    monkeypatch.setattr("splittune.aggregator.election.MAX_JITTER_FRACTION", 1e9)
    should_claim = FailureDetector.should_claim

    def claim_first_epoch_at_once(detector, tip, own_address, now):
        return should_claim(detector, tip, own_address, now) or not tip.address

    monkeypatch.setattr(FailureDetector, "should_claim", claim_first_epoch_at_once)
    return create_access(tmp_path)


def start_partition(shard, contact, is_silent=True):
    send_request = shard.leader.transport.send_request

    async def send_unless_partitioned(destination, *arguments, **keywords):
        if destination != contact:
            return await send_request(destination, *arguments, **keywords)
        if is_silent:
            await asyncio.Future()
        raise StoreUnavailableError("no route to host")

    shard.leader.transport.send_request = send_unless_partitioned


@contextlib.asynccontextmanager
async def hold_lease(access, shard_id, aggregator_count):
    """Yield a shard's clients and its tracker, once it has a lease and knows the aggregators."""
    async with LocalServers(access) as shard:
        tracker = DeploymentTracker(shard_id, shard.store, shard.aggregators)
        task = asyncio.create_task(
            tracker.hold_lease(lambda: ShardReport(shard_id=shard_id), lambda *_: None)
        )
        try:
            await wait_for_condition(
                lambda: (
                    shard_id in tracker.shard_list.leases
                    and len(shard.leader.aggregators) == aggregator_count
                )
            )
            yield shard, tracker
        finally:
            task.cancel()


async def start_leader_and_follower(servers):
    await servers.start_aggregators()
    return (await servers.start_aggregators())[0]


def count_elections(servers):
    return sum(server.collect_metrics()["elections_won_total"] for server in servers.tasks)


@pytest.mark.parametrize("is_silent", [False, True])
def test_shard_that_reaches_only_a_follower_renews_its_lease(access, is_silent):
    def read_status():
        with open_command_ledger(access) as ledger:
            ledger.read_status()

    async def scenario(servers):
        leader = await start_leader_and_follower(servers)
        async with hold_lease(access, "a", 2) as (shard, tracker), asyncio.timeout(60):
            start_partition(shard, leader, is_silent)
            while shard.leader.leader == leader:
                # An operator's commands are no contact with a shard.
                await asyncio.to_thread(read_status)
                await asyncio.sleep(0.25)
            await wait_for_condition(lambda: tracker.has_recent_view)
            await asyncio.sleep(OBSERVATION_SECONDS)
            assert "a" in tracker.shard_list.leases and count_elections(servers) == 2

    run_with_servers(access, scenario, 0)


def test_shard_that_is_cut_off_alone_does_not_depose_the_leader(access):
    async def scenario(servers):
        leader = await start_leader_and_follower(servers)
        async with hold_lease(access, "a", 2) as (shard, tracker), hold_lease(access, "b", 2):
            start_partition(shard, leader)
            await asyncio.sleep(OBSERVATION_SECONDS)
            assert not tracker.has_recent_view and count_elections(servers) == 1

    run_with_servers(access, scenario, 0)


def test_follower_that_searches_for_the_leader_counts_as_no_shard(access):
    async def scenario(servers):
        await start_leader_and_follower(servers)
        client = access.create_leader_client(Watermark(), is_shard=False)
        client.aggregators = servers.leader.aggregators[1:]
        servers.push_async_callback(client.close)
        end_time = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < end_time:
            with pytest.raises(StoreUnavailableError):
                await client.transport.call_method(
                    client.aggregators[0], aggregation.CONFIRM_LEADERSHIP, None
                )
        assert count_elections(servers) == 1

    run_with_servers(access, scenario, 0)


def test_shard_that_waits_for_a_slow_store_does_not_depose_the_leader(access, monkeypatch):
    commit, has_recovered = LogLeader.commit, asyncio.Event()

    async def commit_after_recovery(leader, **options):
        await has_recovered.wait()
        return await commit(leader, **options)

    async def scenario(servers):
        await start_leader_and_follower(servers)
        async with hold_lease(access, "a", 2) as (shard, _):
            monkeypatch.setattr(LogLeader, "commit", commit_after_recovery)
            await asyncio.sleep(3.5)
            has_recovered.set()
            await asyncio.sleep(2)
            await shard.store.call_ledger(Ledger.read_status)
            assert count_elections(servers) == 1

    run_with_servers(access, scenario, 0)


def test_follower_that_starts_during_the_partition_replaces_the_leader(access):
    async def scenario(servers):
        (leader,) = await servers.start_aggregators()
        async with hold_lease(servers.access, "a", 1) as (shard, tracker):
            start_partition(shard, leader)
            # A renewal in progress could still list the follower.
            await wait_for_condition(lambda: not tracker.has_recent_view)
            servers.launch_aggregator()
            await wait_for_condition(lambda: tracker.has_recent_view)
            assert count_elections(servers) == 2

    run_with_servers(replace(access, store=replace(access.store, lease_seconds=5)), scenario, 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="shards learn of followers only from the leader"
)
def test_shard_that_starts_during_the_partition_gets_another_leader(access):
    async def scenario(servers):
        leader = await start_leader_and_follower(servers)
        async with LocalServers(access) as shard:
            start_partition(shard, leader)
            with contextlib.suppress(StoreUnavailableError):
                await shard.leader.call_method(aggregation.RENEW_SHARD, None, OBSERVATION_SECONDS)
            assert count_elections(servers) == 2

    run_with_servers(access, scenario, 0)


def test_leader_that_cannot_load_a_run_gives_way_only_once_a_shard_reaches_the_follower(access):
    def refuse_run(header):
        raise ModelError("the checkpoint is missing")

    async def scenario(servers):
        (leader,) = await servers.start_aggregators(load_run=refuse_run)
        async with hold_lease(access, "a", 1) as (shard, _):
            send_request = shard.leader.transport.send_request

            async def send_to_leader(contact, *arguments, **keywords):
                if contact != leader:
                    raise StoreUnavailableError("no route to host")
                return await send_request(contact, *arguments, **keywords)

            shard.leader.transport.send_request = send_to_leader
            leadership, follower = servers.get_leader().leadership, servers.launch_aggregator()
            await wait_for_condition(lambda: follower._following.verified_contact)
            await asyncio.sleep(3)
            assert next(iter(servers.tasks)).leadership is leadership
            shard.leader.transport.send_request = send_request
            await wait_for_condition(lambda: leadership._has_better_follower)

    run_with_servers(access, scenario, 0)
