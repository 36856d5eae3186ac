"""A loss in the store that the operator can repair has no permanent effect on servers or phones."""

import asyncio
import contextlib
import dataclasses

import pytest

from splittune.commitlog.follower import LogFollower
from splittune.commitlog.restart import fill_gap
from splittune.config.store_url import get_store_directory
from splittune.errors import RefusalCode, RefusalError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.operations import lifecycle
from splittune.ledger.records import RunState
from splittune.protocol.aggregation import ShardReport
from splittune.rpc.commands import open_command_ledger
from splittune.rpc.watermark import Watermark
from splittune.run.store_copies import back_up_run
from splittune.shard.api.deployment_service import DeploymentService
from splittune.shard.deployment_tracker import DeploymentTracker
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_server import build_steps_submission, count_damage_reports, read_status
from tests.cluster_harness import list_files
from tests.ledger.fixtures import (
    RUN_ID,
    add_small_run,
    build_receipt,
    copy_store,
    delete_partial_packs,
    seal_small_run,
)


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


@contextlib.asynccontextmanager
async def serve_run_list(servers):
    """Yield a function that returns a shard's reply to `runs`."""
    tracker = DeploymentTracker("a", servers.store, servers.aggregators)
    task = asyncio.create_task(tracker.hold_lease(lambda: ShardReport(shard_id="a"), lambda *_: None))

    async def list_runs():
        while True:
            try:
                return await DeploymentService(tracker, None, None).list_runs(None)
            except RefusalError as refusal:
                if refusal.code is not RefusalCode.STORE_UNAVAILABLE:
                    raise
                await tracker.wait_for_renewal()

    try:
        yield list_runs
    finally:
        task.cancel()


def test_run_that_needs_a_lost_blob_is_listed_as_paused_until_recovery_halts_it(access, tmp_path):
    """A phone erases its text of a halted run."""

    async def scenario(servers):
        earlier_paths = set(tmp_path.rglob("blobs/*"))
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        [path] = set(tmp_path.rglob("blobs/*")) - earlier_paths
        path.write_bytes(b"")
        await wait_for_condition(lambda: count_damage_reports(servers))
        while not (await read_status(servers)).lost_object_count:
            await asyncio.sleep(0.05)
        async with serve_run_list(servers) as list_runs:
            assert [run.state for run in (await list_runs()).runs] == ["paused"]
            await servers.store.call_ledger(Ledger.recover_deployment)
            assert [run.state for run in (await list_runs()).runs] == ["halted"]

    run_with_servers(access, scenario)


def test_halted_deployment_lists_no_runs_unless_it_has_a_successor(access):
    """Its store may be an old copy, and a phone erases its text of a run that is not listed."""

    async def scenario(servers):
        await servers.store.call_ledger(Ledger.halt_deployment, "a test")
        async with serve_run_list(servers) as list_runs:
            with pytest.raises(RefusalError, match="ledger_rollback"):
                await list_runs()
            await servers.store.call_ledger(Ledger.announce_next_run, "https://example.com/enrolment.json")
            assert (await list_runs()).next_run_url

    run_with_servers(access, scenario)


def test_follower_behind_a_lost_pack_loads_a_newer_snapshot(access, monkeypatch):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 4)
    directory, catch_up = get_store_directory(access.store.url), LogFollower.catch_up

    async def scenario(servers):
        leader, is_resumed = servers.get_leader(), asyncio.Event()

        async def catch_up_after_pause(follower):
            await is_resumed.wait()
            return await catch_up(follower)

        monkeypatch.setattr(LogFollower, "catch_up", catch_up_after_pause)
        log = leader._node.leader
        # A call that began before the patch may still apply the next entries.
        first_index = log.position.index + 8
        while log.chain.packed_count < first_index + 8:
            await servers.store.call_ledger(Ledger.announce_next_run, str(log.position.index))
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await log.collect_garbage(immediately=True)
        for path in directory.rglob("packs/*"):
            path.write_bytes(b"")
        log.request_snapshot()
        await wait_for_condition(lambda: list(directory.rglob("*.manifest")))
        await servers.stop_aggregator(leader)
        is_resumed.set()
        await wait_for_condition(lambda: any(server.leadership for server in servers.tasks))
        assert (await read_status(servers)).update_count == 1

    run_with_servers(access, scenario, 2)


def test_update_that_follows_a_lost_entry_survives_a_restart(access, tmp_path, monkeypatch):
    # A slow scrubber stands in for a long log, whose pass takes minutes.
    monkeypatch.setattr("splittune.commitlog.scrubber.READS_PER_SECOND", 0.001)
    delete_partial_packs(tmp_path)

    async def scenario(servers):
        min(tmp_path.rglob("*.entry")).write_bytes(b"")
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await wait_for_condition(lambda: list(tmp_path.rglob("packs/*.partial")))

    run_with_servers(access, scenario)
    with open_command_ledger(access) as ledger:
        assert ledger.read_status().update_count == 1


def test_commands_and_aggregators_keep_an_update_whose_entry_was_deleted(access, tmp_path):
    async def commit_update(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        index = servers.get_leader()._node.position.index
        await wait_for_condition(
            lambda: any(int(path.name[:12]) >= index for path in tmp_path.rglob("packs/*.partial"))
        )

    async def check_update(servers):
        status = await read_status(servers)
        assert status.state is not RunState.HALTED and status.update_count == 1

    run_with_servers(access, commit_update)
    last_index = max(int(path.name[:12]) for path in tmp_path.rglob("packs/*.partial"))
    for path in list(tmp_path.rglob("*.entry")):
        if 0 < int(path.stem[-12:]) <= last_index:
            path.unlink()
    with open_command_ledger(access) as ledger:
        assert ledger.read_status().update_count == 1
    run_with_servers(access, check_update)


def test_leader_whose_only_run_is_halted_deletes_no_blob(access):
    async def scenario(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        leader = servers.get_leader()._node.leader
        await wait_for_condition(lambda: not leader.is_collection_restricted)
        await servers.store.call_ledger(Ledger.halt_run, "a phone holds a later receipt")
        await wait_for_condition(lambda: servers.get_leader()._node.leader.is_collection_restricted)

    run_with_servers(access, scenario)


@pytest.mark.parametrize("is_leader_running", [False, True])
def test_run_continues_once_the_intact_store_is_copied_over_a_halted_one(access, tmp_path, is_leader_running):
    directory = get_store_directory(access.store.url)
    copy_store(directory, tmp_path / "old")

    async def scenario(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        node, watermark = servers.get_leader()._node, servers.get_leader()._watermark
        await node.leader.write_snapshot(node.state.cut_snapshot())
        await servers.stop_all_aggregators()
        directory.rename(tmp_path / "intact")
        (tmp_path / "old").rename(directory)
        # The copy gets the higher epoch.
        await asyncio.to_thread(pause_and_resume_run, access)
        await servers.start_aggregators()
        assert (await read_status(servers)).state is RunState.HALTED
        if not is_leader_running:
            await servers.stop_all_aggregators()
        for path in sorted(list_files(tmp_path / "intact")):
            name = path.relative_to(tmp_path / "intact")
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            path.replace(directory / name)
        if not is_leader_running:
            servers.launch_aggregator(watermark=watermark)
            await servers.start_aggregators(0)
        async with asyncio.timeout(60):
            while (status := await read_status(servers)).state is RunState.HALTED:
                await asyncio.sleep(0.05)
        assert status.update_count == 1
        await servers.aggregators.commit_submission(build_steps_submission([1]))

    run_with_servers(access, scenario)
    assert run_with_servers(access, read_status).update_count == 2


def pause_and_resume_run(access):
    for state in (RunState.PAUSED, RunState.OPEN):
        with open_command_ledger(access) as ledger:
            ledger.set_run_state(state)


def test_aggregator_takes_no_watermark_from_an_old_copy_that_has_served_no_client(access, tmp_path):
    directory = get_store_directory(access.store.url)
    copy_store(directory, tmp_path / "old")
    pause_and_resume_run(access)
    directory.rename(tmp_path / "intact")
    (tmp_path / "old").rename(directory)

    def read_run_status():
        with open_command_ledger(access) as ledger:
            return ledger.read_status()

    async def scenario(servers):
        launched = [servers.launch_aggregator() for _ in range(2)]
        await wait_for_condition(lambda: all(server.has_store_contact() for server in launched))
        await asyncio.to_thread(read_run_status)
        await servers.stop_all_aggregators()
        directory.rename(tmp_path / "old")
        (tmp_path / "intact").rename(directory)
        for server in launched:
            servers.launch_aggregator(watermark=server._watermark)
        await servers.start_aggregators(0)
        assert (await read_status(servers)).state is RunState.OPEN
        await wait_for_condition(lambda: all(server._watermark.position for server in launched))

    run_with_servers(access, scenario, 0)


def test_old_copy_that_has_served_no_client_deletes_no_blob_of_the_merged_intact_store(access, tmp_path):
    directory, intact_directory = get_store_directory(access.store.url), tmp_path / "intact"
    copy_store(directory, tmp_path / "old")

    async def scenario(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await servers.stop_all_aggregators()
        directory.rename(intact_directory)
        (tmp_path / "old").rename(directory)
        await start_leader_with_a_higher_epoch(servers)
        await wait_for_condition(lambda: servers.get_leader()._node.leader.is_collection_restricted)
        names = [path.relative_to(intact_directory) for path in sorted(list_files(intact_directory))]
        for name in names:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (intact_directory / name).replace(directory / name)
        leader = servers.get_leader()._node.leader
        # Each iteration stands for one collection interval.
        for _ in range(6):
            await leader.collect_garbage()
        return [directory / name for name in names if "blobs" in name.parts]

    async def start_leader_with_a_higher_epoch(servers):
        for _ in range(3):
            await servers.stop_all_aggregators()
            server = servers.launch_aggregator()
            await wait_for_condition(lambda server=server: server.leadership)

    paths = run_with_servers(access, scenario)
    assert paths and all(path.read_bytes() for path in paths)


@pytest.mark.parametrize("is_shard_restarted", [False, True])
def test_shard_repeats_the_withdrawals_that_a_recovery_has_lost(access, tmp_path, is_shard_restarted):
    directory, phone_id = get_store_directory(access.store.url), b"phone-0"
    copy_store(directory, tmp_path / "old")

    def recover_store():
        copy_store(tmp_path / "old", directory)
        with open_command_ledger(access) as ledger:
            ledger.recover_deployment()
            assert not ledger.is_phone_revoked(phone_id)

    async def check_revocation(servers):
        async with serve_run_list(servers) as list_runs:
            await list_runs()
            assert await servers.store.call_ledger(Ledger.is_phone_revoked, phone_id)

    async def scenario(servers):
        async with serve_run_list(servers) as list_runs:
            await servers.store.call_ledger(Ledger.withdraw_phone, phone_id)
            await list_runs()
            await servers.stop_all_aggregators()
            await asyncio.to_thread(recover_store)
            if not is_shard_restarted:
                await servers.start_aggregators()
                await list_runs()
                assert await servers.store.call_ledger(Ledger.is_phone_revoked, phone_id)

    for run_scenario in (scenario, check_revocation):
        with contextlib.closing(Watermark(tmp_path / "shard" / "watermark.json", RUN_ID)) as watermark:
            run_with_servers(access, run_scenario, watermark=watermark)
            watermark.close(60)


def test_shard_repeats_an_old_copys_revocations_in_the_intact_store(access, tmp_path, monkeypatch):
    monkeypatch.setattr("splittune.shard.deployment_tracker.MAX_VIEW_AGE_SECONDS", 60)
    directory = get_store_directory(access.store.url)
    copy_store(directory, tmp_path / "old")

    async def scenario(servers):
        async def replace_store(name, saved_name):
            await servers.stop_all_aggregators()
            directory.rename(tmp_path / saved_name)
            (tmp_path / name).rename(directory)
            await servers.start_aggregators()

        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await replace_store("old", "intact")
        tracker = DeploymentTracker("a", servers.store, servers.aggregators)
        await servers.store.call_ledger(Ledger.revoke_phone, b"phone-0")
        assert (await tracker._renew_lease(None, 0)).view.halt_reason
        await replace_store("intact", "old")
        # It has the same index among the revocations.
        await servers.store.call_ledger(Ledger.revoke_phone, b"phone-1")
        assert not (await tracker._renew_lease(None, 0)).view.halt_reason
        assert tracker.revoked_phone_ids == {b"phone-0", b"phone-1"}
        assert await servers.store.call_ledger(Ledger.is_phone_revoked, b"phone-0")

    run_with_servers(access, scenario)


def test_deletion_of_a_run_with_a_lost_blob_never_blocks_another_run(access):
    def delete_and_read_view(state):
        state.lost_names.add(state.runs[RUN_ID].list_blob_names()[0])
        lifecycle.delete_run(state.runs[RUN_ID])
        return lifecycle.read_view(state.runs[b"intact"])

    with open_command_ledger(access) as ledger:
        add_small_run(ledger, b"intact")
        seal_small_run(ledger)
        view = ledger.connection.run_coroutine(ledger.connection.node.call(delete_and_read_view))
    assert view.run_state is RunState.OPEN


@pytest.mark.parametrize("is_parent_rewritten", [False, True])
def test_only_aggregator_fills_the_gap_that_it_leaves_in_a_backup(
    access, tmp_path, monkeypatch, is_parent_rewritten
):
    """Its scrubber would also do so, if it came before the leader's next commit."""
    monkeypatch.setattr("splittune.commitlog.scrubber.Scrubber.run", lambda _: asyncio.Event().wait())
    directory = get_store_directory(access.store.url)

    async def rewrite_parent_and_fill_gap(stores, chain):
        for index in (-2, -1):
            await stores.write_object(
                chain.get_entry_name(chain.next_index + index), chain.unpacked_entries[index]
            )
        await fill_gap(stores, chain)

    if is_parent_rewritten:
        # The scrubber begins with the newest entries, and ends with the leadership.
        monkeypatch.setattr("splittune.aggregator.server.fill_gap", rewrite_parent_and_fill_gap)

    async def scenario(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        backup = dataclasses.replace(access.store, url=f"file:{tmp_path}/backup")
        await asyncio.to_thread(back_up_run, access, backup)
        for index in range(4):
            await servers.store.call_ledger(Ledger.announce_next_run, str(index))
        directory.rename(tmp_path / "lost")
        (tmp_path / "backup").rename(directory)
        (server,) = servers.tasks
        await wait_for_condition(lambda: server.collect_metrics()["elections_won_total"] >= 2)
        assert await servers.aggregators.commit_submission(build_steps_submission([1])) == [build_receipt()]

    run_with_servers(access, scenario, optimizers={})
    with open_command_ledger(access) as ledger:
        assert ledger.read_status().update_count == 2


def test_deletions_that_fail_are_logged_once_and_counted(access, monkeypatch, caplog):
    async def refuse_deletion(*arguments):
        raise StoreUnavailableError("NotImplemented")

    async def scenario(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        server = servers.get_leader()
        await wait_for_condition(lambda: not server._node.leader.is_collection_restricted)
        monkeypatch.setattr("splittune.objects.directory.DirectoryStore.delete_objects", refuse_deletion)
        await server._node.write_blobs([b"garbage"])
        for _ in range(2):
            assert not await server._node.leader.collect_garbage(immediately=True)
        assert server.collect_metrics()["failed_deletions_total"] >= 2

    run_with_servers(access, scenario)
    assert caplog.text.count("NotImplemented") == 1
