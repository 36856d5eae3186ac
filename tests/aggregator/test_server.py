"""A shard's clients against real aggregators in this process, over TLS."""

import asyncio
import collections
import contextlib
import dataclasses
import threading
import time

import msgspec
import numpy as np
import pytest

from splittune.aggregator import api, version_feed
from splittune.aggregator.api import _Connection
from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.election import FailureDetector
from splittune.aggregator.following import RENEWAL_SECONDS, Following
from splittune.aggregator.leadership import Leadership
from splittune.commitlog import LogLeader
from splittune.config.store_url import get_store_directory
from splittune.errors import (
    ConfigurationError,
    FrameError,
    LedgerRollbackError,
    NotLeaderError,
    RefusalCode,
    RefusalError,
    RunNotFoundError,
    StoreUnavailableError,
)
from splittune.ledger.client import Ledger
from splittune.ledger.ordering import CommandOrder
from splittune.ledger.records import RunState, Stream
from splittune.ledger.submissions import RunConstants
from splittune.protocol import aggregation
from splittune.protocol.aggregation import Membership
from splittune.rpc.commands import open_command_ledger
from splittune.rpc.transport import Transport
from splittune.rpc.watermark import Watermark
from splittune.shard.api.admin_service import apply_admin_action
from tests.aggregator.local_servers import (
    LEASE,
    SIGNING_KEY,
    create_access,
    run_with_servers,
    wait_for_condition,
)
from tests.ledger.fixtures import (
    PHONE_VALUE_COUNT,
    RUN_ID,
    VALUE_COUNT,
    build_receipt,
    build_submission,
    build_update,
    send_admin_action,
)

RUN = RunConstants(RUN_ID, {Stream.SHARD: VALUE_COUNT, Stream.PHONE: PHONE_VALUE_COUNT}, None)


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


def build_steps_submission(phone_indices, **fields):
    return build_submission(RUN, "a", [build_update(index, **fields) for index in phone_indices])


def use_only_follower(servers):
    follower = servers.leader.aggregators[1]
    servers.aggregators.follow_membership(Membership((), (follower,)), "a")
    return follower


async def read_status(servers):
    return await servers.store.call_ledger(Ledger.read_status)


@pytest.mark.parametrize("role", ["leader", "follower"])
@pytest.mark.parametrize("rounds_weights", [False, True])
def test_any_aggregator_commits_a_sum_and_serves_its_version(access, monkeypatch, role, rounds_weights):
    monkeypatch.setattr(version_feed, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)

    async def receive_version(servers):
        if role == "follower":
            use_only_follower(servers)
        assert (
            await servers.aggregators.commit_submission(build_steps_submission(range(3)))
            == [build_receipt()] * 3
        )
        while (version := await servers.aggregators.wait_for_version(RUN_ID, Stream.SHARD, 0)) is None:
            pass
        return version

    version = run_with_servers(access, receive_version, 2, rounds_weights=rounds_weights)
    with open_command_ledger(access) as ledger:
        stored = ledger.read_version(Stream.SHARD)
    assert (version.number, version.digest) == (1, stored.digest)
    np.testing.assert_allclose(version.weights, stored.weights, rtol=2**-8)
    assert np.array_equal(version.weights, stored.weights) != rounds_weights


def test_follower_takes_over_with_the_leases_and_receipts_of_the_leader(access):
    async def scenario(servers):
        renewal = await servers.renew_lease()
        other = dataclasses.replace(LEASE, shard_id="b")
        await servers.renew_lease(other)
        await send_admin_action(servers.store, "drain-shard", "b")
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await servers.stop_aggregator(servers.get_leader())

        renewed = await servers.renew_lease(lease_number=renewal.lease_number, sequence_number=1)
        assert renewed.membership.shards == (LEASE, dataclasses.replace(other, is_draining=True))
        # Shard b may still use any share.
        assert (renewed.lease_number, renewed.shares) == (renewal.lease_number, {})
        servers.aggregators.follow_membership(renewed.membership, "a")
        for phone_index, attempt_id in ((0, b"b"), (1, b"a")):
            submission = build_steps_submission(
                [phone_index], attempt_id=attempt_id, lease_number=renewal.lease_number
            )
            assert await servers.aggregators.commit_submission(submission) == [build_receipt()]

    run_with_servers(access, scenario, 2)


def test_concurrent_calls_get_their_own_results_and_errors_and_a_new_leader(access):
    async def scenario(servers):
        async def enrol_phones(indices):
            calls = (
                servers.store.call_ledger(Ledger.enrol_phone, index.to_bytes(16), False, index)
                for index in indices
            )
            return await asyncio.gather(*calls, return_exceptions=True)

        await servers.store.call_ledger(Ledger.revoke_phone, bytes(16), True)
        for start in (1000, 2000):
            first, refusal, *others = await enrol_phones([start, 0, *range(start + 1, start + 30)])
            assert [record.planned_token_count for record in (first, *others)] == [*range(start, start + 30)]
            assert isinstance(refusal, RefusalError) and "revoked" in str(refusal)
            await servers.stop_aggregator(servers.get_leader())

    run_with_servers(access, scenario, 3)


def test_batch_commits_once_and_answers_the_calls_beside_a_failed_one(access, monkeypatch):
    commit, commit_counts = LogLeader.commit, collections.Counter()

    async def record_commit(leader):
        if (task := asyncio.current_task()).get_coro().__name__ == "_answer_batch":
            commit_counts[task] += 1
        return await commit(leader)

    def encode_enrolment(run_id, phone_index):
        arguments = (phone_index.to_bytes(16), False, phone_index)
        return Ledger.enrol_phone.name, Ledger.enrol_phone.encode_arguments(run_id, arguments)

    async def scenario(servers):
        await servers.store.call_ledger(Ledger.revoke_phone, bytes(16), True)
        leadership = servers.get_leader().leadership
        await wait_for_condition(lambda: not leadership._calls._is_scheduled)
        calls = [encode_enrolment(RUN_ID, index) for index in (1000, 0, 1001)]
        calls += [encode_enrolment(bytes(16), 1002), ("unknown", b""), (Ledger.enrol_phone.name, b"")]
        calls += [encode_enrolment(RUN_ID, index) for index in range(2000, 2040)]
        monkeypatch.setattr(LogLeader, "commit", record_commit)
        answers = (leadership.answer_request(aggregation.LEDGER_PATH + name, body) for name, body in calls)
        results = await asyncio.gather(*answers, return_exceptions=True)
        # The first call starts at once, and the others in batches of 32.
        assert list(commit_counts.values()) == [1, 1, 1]
        plans = [
            type(item)
            if isinstance(item, Exception)
            else Ledger.enrol_phone.decode_result(item).planned_token_count
            for item in results
        ]
        assert plans == [
            1000,
            RefusalError,
            1001,
            RunNotFoundError,
            FrameError,
            FrameError,
            *range(2000, 2040),
        ]

    run_with_servers(access, scenario)


def test_calls_that_time_out_at_a_stalled_leader_cost_no_connections(access, monkeypatch):
    answer_request, connection_made, connections = Leadership.answer_request, _Connection.connection_made, []
    has_recovered = asyncio.Event()

    async def stall_calls(leadership, path, body):
        if path.startswith(aggregation.LEDGER_PATH):
            await has_recovered.wait()
        return await answer_request(leadership, path, body)

    async def scenario(servers):
        store = servers.store
        await store.call_ledger(Ledger.read_status)
        monkeypatch.setattr(Leadership, "answer_request", stall_calls)
        monkeypatch.setattr(
            _Connection, "connection_made", lambda *items: connections.append(connection_made(*items))
        )
        for _ in range(5):
            calls = [asyncio.create_task(store.call_ledger(Ledger.read_status)) for _ in range(200)]
            assert not (await asyncio.wait(calls, timeout=0.1))[0]
            for call in calls:
                call.cancel()
        has_recovered.set()
        assert (await store.call_ledger(Ledger.read_status)).update_count == 0

    run_with_servers(access, scenario, 3)
    assert len(connections) < 32


def test_follower_that_takes_over_fills_a_gap_from_its_memory(access):
    async def scenario(servers):
        leader = servers.get_leader()
        # The loser of a contested first election would leave an entry that is not in the log.
        await servers.start_aggregators(1)
        (follower,) = set(servers.tasks) - {leader}
        await servers.aggregators.commit_submission(build_steps_submission(range(3)))
        await wait_for_condition(lambda: follower.collect_metrics().get(f"version@{RUN_ID.hex()}"))
        await servers.stop_aggregator(leader)
        paths = sorted(get_store_directory(access.store.url).rglob("*.entry"))[:-1]
        for path in paths:
            path.unlink()
        await wait_for_condition(lambda: follower.leadership)
        assert all(path.exists() for path in paths)

    run_with_servers(access, scenario)
    assert run_with_servers(access, read_status).update_count == 3


def test_newcomers_and_commands_do_not_depose_an_idle_leader(access, monkeypatch):
    """A follower's clock advances with each of its renewals that ends, so a slow machine is no silence."""
    times = collections.defaultdict(float)
    renew_lease, should_claim = Following._renew_lease, FailureDetector.should_claim

    async def renew_and_advance_time(following, *arguments):
        with contextlib.suppress(StoreUnavailableError):
            await renew_lease(following, *arguments)
        times[following._detector] += RENEWAL_SECONDS

    def should_claim_at_own_time(detector, tip, address, now):
        return should_claim(detector, tip, address, times[detector])

    def run_commands():
        with open_command_ledger(access) as ledger:
            ledger.set_run_state(RunState.PAUSED)
            return ledger.read_status()

    async def scenario(servers):
        await servers.renew_lease()
        monkeypatch.setattr(Following, "_renew_lease", renew_and_advance_time)
        monkeypatch.setattr(FailureDetector, "should_claim", should_claim_at_own_time)
        await servers.start_aggregators(2)
        status = await asyncio.to_thread(run_commands)
        assert (status.state, status.shards) == (RunState.PAUSED, (LEASE,))
        end_time = max(times.values()) + 4
        await wait_for_condition(lambda: min(times.values()) > end_time)
        return [server.collect_metrics()["elections_won_total"] for server in servers.tasks]

    assert run_with_servers(access, scenario) == [1, 0, 0]


def test_step_of_a_replaced_lease_is_refused(access):
    async def scenario(servers):
        old_number = (await servers.renew_lease()).lease_number
        assert (await servers.renew_lease(process_id=b"restarted")).lease_number != old_number
        use_only_follower(servers)
        return await servers.aggregators.commit_submission(
            build_steps_submission([0], lease_number=old_number)
        )

    assert run_with_servers(access, scenario, 2) == [RefusalCode.ATTEMPT_EXPIRED]


def test_late_renewal_neither_replaces_a_lease_nor_follows_its_release(access):
    async def scenario(servers):
        number = (await servers.renew_lease()).lease_number
        await servers.renew_lease(lease_number=number, sequence_number=1)
        assert (await servers.renew_lease()).lease_number == number
        report = aggregation.ShardReport(shard_id="a", lease_number=number, sequence_number=3)
        await servers.leader.call_method(aggregation.RELEASE_SHARD, report)
        with pytest.raises(RefusalError, match="has released"):
            await servers.renew_lease(lease_number=number, sequence_number=2)
        assert not (await read_status(servers)).shards

    run_with_servers(access, scenario)


def test_later_of_two_processes_with_one_shard_id_keeps_the_lease(access):
    async def scenario(servers):
        first_number = (await servers.renew_lease(process_id=b"first")).lease_number
        second_number = (await servers.renew_lease(process_id=b"second")).lease_number
        # The first process's first request, which the network has delayed.
        with pytest.raises(RefusalError, match="has the shard ID 'a'"):
            await servers.renew_lease(process_id=b"first")
        await servers.stop_aggregator(servers.get_leader())
        with pytest.raises(RefusalError, match="has the shard ID 'a'"):
            await servers.renew_lease(lease_number=first_number, process_id=b"first")
        assert (await servers.renew_lease(process_id=b"second")).lease_number == second_number
        report = aggregation.ShardReport(shard_id="a", process_id=b"second", lease_number=second_number)
        await servers.leader.call_method(aggregation.RELEASE_SHARD, report)
        assert (await servers.renew_lease(lease_number=first_number, process_id=b"first")).lease_number

    run_with_servers(access, scenario, 2)


def test_late_drain_does_not_stop_a_restarted_shard(access):
    async def scenario(servers):
        await servers.renew_lease()
        request = await send_admin_action(servers.store, "drain-shard", "a")
        assert (await read_status(servers)).shards[0].is_draining
        await servers.renew_lease(process_id=b"restarted")
        await apply_admin_action(servers.store, request)
        assert not (await read_status(servers)).shards[0].is_draining

    run_with_servers(access, scenario)


def test_late_pause_through_a_shard_does_not_override_a_resume(access):
    def resume_run():
        with open_command_ledger(access) as ledger:
            ledger.set_run_state(RunState.OPEN)

    async def scenario(servers):
        request = await send_admin_action(servers.store, "pause", "")
        assert (await read_status(servers)).state is RunState.PAUSED
        await asyncio.to_thread(resume_run)
        for command_id in (request.command_id, b"one that failed"):
            await apply_admin_action(servers.store, msgspec.structs.replace(request, command_id=command_id))
            assert (await read_status(servers)).state is RunState.OPEN

    run_with_servers(access, scenario)


def test_renewal_has_nothing_of_former_shards(access):
    async def scenario(servers):
        fields = {"token_limit": 100, "phone_limit": 10, "keyframe_bytes_per_second": 100}
        first = await servers.renew_lease(dataclasses.replace(LEASE, shard_id="0"), **fields)
        for index in range(20):
            lease = dataclasses.replace(LEASE, shard_id=str(index))
            renewal = first if index == 0 else await servers.renew_lease(lease, **fields)
            assert (renewal.shares, renewal.membership.shards) == ({RUN_ID: (1, 100, 10, 1000, 0)}, (lease,))
            report = aggregation.ShardReport(
                shard_id=lease.shard_id,
                lease_number=renewal.lease_number,
                sequence_number=1,
                runs={RUN_ID: aggregation.RunReport()},
            )
            await servers.leader.call_method(aggregation.RELEASE_SHARD, report)
        return await servers.store.call_ledger(Ledger.read_metadata)

    assert not [key for key in run_with_servers(access, scenario) if key.startswith("lease/")]


def test_errors_of_the_leader_keep_their_class(access):
    async def scenario(servers):
        last_id = await servers.store.call_method(aggregation.DRAIN_SHARD, (CommandOrder(b"id", b""), "b"))
        with pytest.raises(ConfigurationError, match="shard_id is 'b'"):
            await servers.store.call_method(aggregation.DRAIN_SHARD, (CommandOrder(b"id", last_id), "b"))
        await servers.store.call_ledger(Ledger.enrol_phone, b"first", False, 0, b"token")
        with pytest.raises(RefusalError, match="already enrolled") as refusal:
            await servers.store.call_ledger(Ledger.enrol_phone, b"second", False, 0, b"token")
        assert refusal.value.code is RefusalCode.UNAUTHORIZED

    run_with_servers(access, scenario)


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_submission_from_another_history_is_not_saved(access, role):
    async def scenario(servers):
        contact = use_only_follower(servers) if role == "follower" else servers.leader.leader
        watermark = servers.leader.transport.watermark
        watermark.position = msgspec.structs.replace(
            watermark.position, epoch="0000000002-lost", acknowledged=None
        )
        body = aggregation.encode_message(build_steps_submission([0]))
        with pytest.raises(NotLeaderError) if role == "follower" else contextlib.nullcontext():
            await servers.leader.transport.send_request(contact, aggregation.COMMIT_PATH, body)
        status = await read_status(servers)
        assert (status.state, status.update_count) == (RunState.HALTED, 0)

    run_with_servers(access, scenario, 2)


@pytest.mark.parametrize("aggregator_count", [1, 8])
def test_commit_interval_keeps_all_aggregators_within_the_write_budget(access, aggregator_count):
    settings = dataclasses.replace(access.store, write_budget_bytes_per_second=2000)

    async def commit_twice(ledger):
        combiner = CommitCombiner(
            ledger, settings, lambda submission: False, lambda: aggregator_count, lambda: 1
        )
        task = asyncio.create_task(combiner.run())
        for index in range(2):
            await combiner.commit_submission(build_steps_submission([index]))
        task.cancel()

    with open_command_ledger(access) as ledger:
        start_time = time.monotonic()
        asyncio.run(commit_twice(ledger))
    assert time.monotonic() - start_time >= aggregator_count * 4 * VALUE_COUNT / 2000


@pytest.mark.parametrize("is_committed", [False, True])
def test_submission_to_a_stalled_aggregator_is_hedged_and_saved_once(access, monkeypatch, is_committed):
    may_continue = threading.Event()
    has_finished = threading.Event()
    stalls = iter([True])
    commit_submissions = Ledger.commit_submissions

    def stall_first_commit(ledger, submissions):
        if not next(stalls, False):
            return commit_submissions(ledger, submissions)
        commit = commit_submissions(ledger, submissions) if is_committed else None
        assert may_continue.wait(60)
        commit = commit or commit_submissions(ledger, submissions)
        has_finished.set()
        return commit

    async def commit_steps(servers):
        assert (
            await servers.aggregators.commit_submission(build_steps_submission(range(2)))
            == [build_receipt()] * 2
        )
        assert servers.aggregators.counters["hedged_commits_total"] >= 1
        may_continue.set()
        await wait_for_condition(has_finished.is_set)
        assert (await read_status(servers)).update_count == 2

    monkeypatch.setattr(Ledger, "commit_submissions", stall_first_commit)
    run_with_servers(access, commit_steps, 2)


def test_unauthenticated_malformed_and_excess_requests_are_refused(access, monkeypatch):
    valid = build_steps_submission([0])
    truncated = msgspec.structs.replace(
        valid, shard_sum=msgspec.structs.replace(valid.shard_sum, gradient_sum=b"\4")
    )

    async def send_message(contact, message=valid, signing_key=SIGNING_KEY, path=aggregation.COMMIT_PATH):
        transport = Transport(signing_key, Watermark())
        try:
            await transport.send_request(contact, path, aggregation.encode_message(message))
        finally:
            await transport.close()

    async def scenario(servers):
        contact = servers.leader.leader
        for pattern, changes, signing_key in (
            ("token", {}, b"another key"),
            ("token", {"access_token": b"another"}, SIGNING_KEY),
            ("another certificate", {"certificate_digest": bytes(32)}, SIGNING_KEY),
            ("https", {"url": contact.url.replace("https", "http")}, SIGNING_KEY),
        ):
            with pytest.raises(StoreUnavailableError, match=pattern):
                await send_message(msgspec.structs.replace(contact, **changes), valid, signing_key)
        for path in (aggregation.COMMIT_PATH, aggregation.LEDGER_PATH + "enrol_phone", "/v1/commit"):
            for message in (truncated, "text"):
                with pytest.raises(FrameError):
                    await send_message(contact, message, path=path)
        with monkeypatch.context() as patch:
            patch.setattr(api, "RESERVED_BYTES", api.MAX_PENDING_BYTES)
            with pytest.raises(StoreUnavailableError, match="bytes of requests"):
                await send_message(contact, bytes(2 * api.MIN_REQUEST_BYTES))
            assert (await read_status(servers)).update_count == 0
        await send_message(contact)
        assert (await read_status(servers)).update_count == 1

    run_with_servers(access, scenario)


def count_damage_reports(servers):
    return sum(server.collect_metrics()["store_damaged"] for server in servers.tasks)


def test_leader_writes_lost_entries_again(access, tmp_path):
    """It would otherwise acknowledge updates that no restarted aggregator can load."""

    async def scenario(servers):
        await servers.renew_lease()
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        contents = {path: path.read_bytes() for path in tmp_path.rglob("*.entry")}
        # The names remain, as in the memory of a replica, so the leader's listings show no loss.
        for path, content in contents.items():
            path.write_bytes(bytes(len(content)))
        await wait_for_condition(lambda: all(path.read_bytes() == data for path, data in contents.items()))

    async def check_restart(servers):
        status = await read_status(servers)
        assert (status.state, status.update_count) == (RunState.OPEN, 1)

    run_with_servers(access, scenario)
    run_with_servers(access, check_restart)


def test_no_leader_accepts_updates_while_the_store_lacks_a_saved_gradient(access, tmp_path):
    async def scenario(servers):
        await servers.renew_lease()
        earlier_paths = set(tmp_path.rglob("blobs/*"))
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        [path] = set(tmp_path.rglob("blobs/*")) - earlier_paths
        content = path.read_bytes()
        path.write_bytes(bytes(len(content)))
        await wait_for_condition(lambda: count_damage_reports(servers) == 2)
        await servers.stop_aggregator(servers.get_leader())
        await wait_for_condition(lambda: any(server.leadership for server in servers.tasks))
        contact = servers.get_leader().leadership.fleet.list_aggregators()[0]
        submission = aggregation.encode_message(build_steps_submission([1]))
        with pytest.raises(LedgerRollbackError, match=path.name):
            await servers.leader.transport.send_request(contact, aggregation.COMMIT_PATH, submission)
        assert (await servers.renew_lease()).view.runs[RUN_ID].run_state is RunState.HALTED
        assert (await read_status(servers)).update_count == 1

        path.write_bytes(content)
        await wait_for_condition(lambda: count_damage_reports(servers) == 0)
        await servers.renew_lease()
        await servers.aggregators.commit_submission(build_steps_submission([1]))
        status = await read_status(servers)
        assert (status.state, status.update_count) == (RunState.OPEN, 2)

    run_with_servers(access, scenario, count=2)


def test_follower_holds_a_probe_and_answers_it_once_elected(access, monkeypatch):
    monkeypatch.setattr("splittune.aggregator.server.PROBE_HOLD_SECONDS", 60)

    async def scenario(servers):
        follower = servers.leader.aggregators[1]
        probe = asyncio.create_task(
            servers.leader.transport.call_method(follower, aggregation.CONFIRM_LEADERSHIP, None)
        )
        assert not (await asyncio.wait([probe], timeout=0.3))[0]
        await servers.stop_aggregator(servers.get_leader())
        await probe

    run_with_servers(access, scenario, 2)
