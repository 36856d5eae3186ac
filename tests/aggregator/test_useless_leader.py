"""A leader that commits no rounds gives way, and one that serves the shards stays."""

import asyncio
import dataclasses
import threading
import time
from unittest import mock

import pytest

from splittune.aggregator.fleet import Fleet
from splittune.aggregator.process import bind_committers
from splittune.aggregator.service import Aggregator
from splittune.errors import ConfigurationError, ModelError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState
from splittune.protocol.aggregation import RunReport, ShardReport
from tests.aggregator.local_servers import LEASE, create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_isolated_leader import hold_lease
from tests.aggregator.test_runs import commit_steps
from tests.aggregator.test_server import read_status
from tests.ledger.fixtures import OPTIMIZERS, RUN_ID, TRAINING, quantize


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


@pytest.mark.parametrize("fault", ["timeouts", "hang"])
def test_leader_whose_round_does_not_commit_becomes_a_follower(access, monkeypatch, fault):
    monkeypatch.setattr("splittune.aggregator.server.MIN_STALL_TIMEOUT_SECONDS", 2.0)
    commit_round, is_released = Aggregator._commit_round, threading.Event()

    async def scenario(servers):
        faulty = servers.get_leader()

        def fail_on_first_leader(aggregator, *arguments):
            if aggregator._ledger.connection.node is not faulty._node:
                return commit_round(aggregator, *arguments)
            is_released.wait(0.5 if fault == "timeouts" else None)
            raise StoreUnavailableError("the upload has timed out")

        monkeypatch.setattr(Aggregator, "_commit_round", fail_on_first_leader)
        try:
            await commit_steps(servers, RUN_ID)
            await wait_for_condition(lambda: faulty.leadership is None and faulty._node.has_state)
        finally:
            is_released.set()

    run_with_servers(access, scenario, 2)


def test_leader_that_cannot_load_a_run_gives_way_to_a_follower_that_has(access):
    def refuse_run(header):
        raise ModelError("the checkpoint is missing")

    async def scenario(servers):
        await servers.start_aggregators(load_run=refuse_run)
        follower = servers.launch_aggregator()
        await wait_for_condition(lambda: follower.leadership)

    run_with_servers(access, scenario, 0)


@pytest.mark.parametrize("process_id", [b"drained", b"restarted"])
def test_drain_outlasts_the_lease_of_its_process(process_id):
    fleet = Fleet(lease_seconds=1, now=0)
    fleet.add_shard(LEASE, 1, b"drained")
    fleet.drain_shard(LEASE.shard_id)
    assert fleet.expire_leases(1) == [LEASE.shard_id]
    fleet.add_shard(LEASE, 2, process_id)
    assert fleet.list_shards()[0].is_draining == (process_id == b"drained")


def test_search_for_a_leader_outlasts_a_store_that_has_lost_its_durability(access, monkeypatch):
    async def scenario(servers):
        await servers.stop_all_aggregators()
        read_tip = mock.AsyncMock(side_effect=ConfigurationError("the store has fsync = off"))
        with mock.patch("splittune.rpc.leader.read_tip", read_tip):
            renewal = asyncio.create_task(servers.renew_lease())
            await wait_for_condition(lambda: read_tip.call_count > 1 or renewal.done())
        servers.launch_aggregator()
        assert (await renewal).lease_number

    run_with_servers(access, scenario)


def test_long_search_for_a_leader_does_not_keep_the_store_open(access, monkeypatch):
    """Searching shards would otherwise hold all connections that PostgreSQL allows."""
    monkeypatch.setattr("splittune.rpc.leader.MAX_STORE_HOLD_SECONDS", 0.0, raising=False)
    close = mock.AsyncMock()
    monkeypatch.setattr("splittune.objects.directory.DirectoryStore.close", close)

    async def scenario(servers):
        renewal = asyncio.create_task(servers.renew_lease())
        await wait_for_condition(lambda: close.call_count > 1)
        servers.launch_aggregator()
        assert (await renewal).lease_number

    run_with_servers(access, scenario, 0)


def test_idle_leader_that_its_follower_cannot_reach_keeps_extending_the_log(access, monkeypatch):
    """A follower deposes no leader whose log grows."""
    monkeypatch.setattr("splittune.aggregator.retry_hints.RetryHints.record_contact", lambda *_: None)
    monkeypatch.setattr("splittune.commitlog.leader.GarbageCollector.collect_periodically", wait_forever)
    monkeypatch.setattr("splittune.aggregator.following.Following._renew_periodically", wait_forever)

    async def scenario(servers):
        servers.launch_aggregator()
        async with hold_lease(access, "a", 1):
            await wait_for_condition(lambda: count_entries_of_leader(servers) > 4)

    def count_entries_of_leader(servers):
        chains = [server._node.leader.chain for server in servers.tasks if server._node.leader]
        return max((chain.next_index - chain.epoch_starts[-1][0] for chain in chains), default=0)

    run_with_servers(access, scenario)


async def wait_forever(*arguments):
    await asyncio.Event().wait()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cut-off shard admits steps for 4 s")
def test_new_leader_grants_shares_within_three_seconds_although_a_shard_died_with_its_predecessor():
    fleet = Fleet(lease_seconds=5, now=0)
    for shard_id in ("a", "dead"):
        fleet.add_shard(dataclasses.replace(LEASE, shard_id=shard_id), 1, is_inherited=True)
    for second in range(4):
        report = ShardReport(shard_id="a", sequence_number=second, runs={RUN_ID: RunReport()})
        fleet.record_report(report, second)
        fleet.expire_leases(second)
    assert fleet.grant_shares(report)


@pytest.mark.parametrize("phone_count", [0, 1])
def test_cool_down_waits_for_the_phones_of_a_lost_shard(tmp_path, phone_count):
    settings = dataclasses.replace(TRAINING, round_timeout_seconds=1.0)

    async def scenario(servers):
        await servers.start_aggregators(load_run=lambda _: bind_committers(settings, OPTIMIZERS, quantize))
        await wait_for_condition(lambda: servers.get_leader().leadership._runs)
        await servers.renew_lease(phone_count=phone_count)
        await wait_for_condition(lambda: not servers.get_leader().leadership.fleet.list_shards())
        for step_index in range(10):
            await commit_steps(servers, RUN_ID, step_index)
        await servers.store.call_ledger(Ledger.finish_run)
        if phone_count:
            await asyncio.sleep(4)
            assert (await read_status(servers)).state is RunState.OPEN
        else:
            run = servers.get_leader()._node.state.runs[RUN_ID]
            await wait_for_condition(lambda: run.has_ended)

    run_with_servers(create_access(tmp_path, lease_seconds=5), scenario, 0)


def test_leader_that_is_cut_off_from_the_store_reports_that_it_is_a_standby(access, monkeypatch):
    async def scenario(servers):
        server = servers.get_leader()
        await wait_for_condition(lambda: not server.collect_metrics()["is_standby"])
        monkeypatch.setattr("splittune.commitlog.quorum.commit_object", lambda *_, **__: wait_forever())
        await wait_for_condition(lambda: server.collect_metrics()["is_standby"])

    run_with_servers(access, scenario)


def test_pause_of_a_leader_does_not_raise_its_timeout_for_stalls(access):
    pause_seconds = [0]

    def create_committers(ledger, **keywords):
        bound = bind_committers(TRAINING, OPTIMIZERS, quantize)
        return bound(ledger, clock=lambda: time.monotonic() + pause_seconds[0], **keywords)

    async def scenario(servers):
        await servers.start_aggregators(load_run=lambda _: create_committers)
        server = servers.get_leader()
        await wait_for_condition(lambda: server._runs and server._runs[RUN_ID].committers)
        committer = server._runs[RUN_ID].committers[0]
        await wait_for_condition(lambda: committer.progress_time < time.monotonic())
        pause_seconds[0] = 100
        await wait_for_condition(lambda: committer.progress_time > time.monotonic())
        await server._node.resign()
        await wait_for_condition(lambda: server._election_count == 2)
        assert server._stall_timeout_seconds == 10

    run_with_servers(access, scenario, 0)
