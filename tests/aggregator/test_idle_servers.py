"""What renewals cost the store, and what an idle shard's view still promises."""

import asyncio

from splittune.aggregator import following, leadership
from splittune.aggregator.leadership import Leadership
from splittune.errors import StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.node import LedgerNode
from splittune.ledger.records import RunState
from splittune.protocol import aggregation
from splittune.protocol.aggregation import ShardReport
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_isolated_leader import hold_lease, start_leader_and_follower
from tests.aggregator.test_server import build_steps_submission
from tests.ledger.fixtures import RUN_ID


def test_follower_gets_the_log_from_the_leader(tmp_path, monkeypatch):
    async def skip_catch_up(node):
        return True

    async def scenario(servers):
        await start_leader_and_follower(servers)
        (follower,) = set(servers.tasks) - {servers.get_leader()}
        await wait_for_condition(lambda: follower._following._entry_time > 0)
        monkeypatch.setattr(LedgerNode, "catch_up", skip_catch_up)
        await servers.aggregators.commit_submission(build_steps_submission(range(3)))
        await wait_for_condition(lambda: follower.collect_metrics().get(f"version@{RUN_ID.hex()}"))

    run_with_servers(create_access(tmp_path), scenario, 0)


def test_follower_without_the_store_fails_its_health_check_and_leaves_the_fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(following, "MAX_ENTRY_AGE_SECONDS", 3600)

    async def fail_listing(*_, **__):
        raise StoreUnavailableError("no route to host")

    async def scenario(servers):
        await start_leader_and_follower(servers)
        (follower,) = set(servers.tasks) - {leader := servers.get_leader()}
        await wait_for_condition(lambda: follower._following._entry_time > 0)
        follower._stores.gather_results = fail_listing
        await wait_for_condition(lambda: len(leader.leadership.fleet.list_aggregators()) == 1)
        assert not follower.has_store_contact()

    run_with_servers(create_access(tmp_path, lease_seconds=5), scenario, 0)


def test_idle_servers_cause_no_request_to_the_store(tmp_path, monkeypatch):
    """The log's own checks remain. A slow machine must not make them, or the renewals, look outdated."""
    monkeypatch.setattr(leadership, "MAX_CONFIRMATION_AGE_SECONDS", 3600)
    monkeypatch.setattr(following, "MAX_ENTRY_AGE_SECONDS", 3600)
    monkeypatch.setattr(following, "STORE_CHECK_SECONDS", 3600)
    monkeypatch.setattr("splittune.rpc.leader.SLOW_REPLY_SECONDS", 3600)
    catch_up, confirm, call = LedgerNode.catch_up, LedgerNode.confirm_leadership, LedgerNode.call
    answer_request = Leadership.answer_request
    requests, paths = [], []

    async def record_catch_up(node):
        requests.append("catch_up")
        return await catch_up(node)

    async def record_confirmation(node):
        if node.leader.confirmed_time is not None:
            requests.append("confirmation")
        return await confirm(node)

    async def record_call(node, function, *arguments, **keywords):
        if isinstance(getattr(function, "__self__", None), Leadership):
            requests.append(function.__name__)
        return await call(node, function, *arguments, **keywords)

    async def record_path(leadership, path, body):
        paths.append(path)
        return await answer_request(leadership, path, body)

    async def scenario(servers):
        await start_leader_and_follower(servers)
        (follower,) = set(servers.tasks) - {servers.get_leader()}
        async with hold_lease(servers.access, "a", 2):
            await wait_for_condition(lambda: follower._following._entry_time > 0)
            monkeypatch.setattr(LedgerNode, "catch_up", record_catch_up)
            monkeypatch.setattr(LedgerNode, "confirm_leadership", record_confirmation)
            monkeypatch.setattr(LedgerNode, "call", record_call)
            monkeypatch.setattr(Leadership, "answer_request", record_path)
            await wait_for_condition(lambda: paths.count(aggregation.RENEW_AGGREGATOR.path) >= 4)
            await wait_for_condition(lambda: paths.count(aggregation.RENEW_SHARD.path) >= 4)
            assert not requests

    run_with_servers(create_access(tmp_path), scenario, 0)


def test_idle_renewal_states_its_age_and_has_no_uncommitted_change(tmp_path, monkeypatch):
    monkeypatch.setattr(leadership, "MAX_CONFIRMATION_AGE_SECONDS", 3600)
    report = ShardReport(shard_id="a", is_idle=True)

    async def scenario(servers):
        async def renew_lease():
            return await servers.leader.call_method(aggregation.RENEW_SHARD, report)

        node = servers.get_leader()._node
        assert (await renew_lease()).age_seconds == 0
        async with asyncio.timeout(60):
            while (await renew_lease()).age_seconds < 0.05:
                await asyncio.sleep(0.05)
        index, body = node.position.index, aggregation.encode_message(report)
        node.apply(Ledger.set_run_state, RunState.PAUSED, run_id=RUN_ID)
        reply = await servers.get_leader().leadership.answer_request(aggregation.RENEW_SHARD.path, body)
        renewal = aggregation.decode_message(reply, aggregation.Renewal)
        assert (renewal.view.runs[RUN_ID].run_state, renewal.age_seconds) == (RunState.PAUSED, 0)
        assert node.position.index > index

    run_with_servers(create_access(tmp_path), scenario)
