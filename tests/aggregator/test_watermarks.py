"""A store that has all that was acknowledged continues its runs, whatever else the servers have seen."""

import asyncio
import contextlib
import dataclasses
import types

import pytest

from splittune.aggregator import retained_blobs
from splittune.commitlog.restart import fill_gap
from splittune.commitlog.scrubber import Scrubber
from splittune.config.store_url import get_store_directory
from splittune.errors import RefusalError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState, Stream
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.protocol.aggregation import ShardReport
from splittune.rpc.commands import open_command_ledger
from splittune.rpc.watermark import Watermark
from splittune.run.store_copies import back_up_run, move_run
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.run_tracker import RunTracker
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_differential_privacy import PRIVACY
from tests.aggregator.test_server import build_steps_submission, read_status
from tests.cluster_harness import list_files
from tests.ledger.fixtures import (
    PHONE_IDS,
    RUN_ID,
    build_receipt,
    build_update,
    copy_store,
    open_new_run,
    propose_round,
)

pytestmark = pytest.mark.usefixtures("keep_view_current")


@pytest.fixture
def keep_view_current(monkeypatch):
    monkeypatch.setattr("splittune.shard.deployment_tracker.MAX_VIEW_AGE_SECONDS", 3600)


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


def select_store(access, directory):
    return dataclasses.replace(access, store=dataclasses.replace(access.store, url=f"file:{directory}"))


def run_with_saved_watermarks(access, directory, scenario):
    """Start one aggregator, which computes no rounds, and a shard's client from their state directories."""
    watermarks = [Watermark(directory / name / "watermark.json", RUN_ID) for name in ("aggregator", "shard")]

    async def start_and_run(servers):
        servers.launch_aggregator({}, watermark=watermarks[0])
        await servers.start_aggregators(0)
        return await scenario(servers)

    try:
        return run_with_servers(access, start_and_run, 0, watermark=watermarks[1])
    finally:
        for watermark in watermarks:
            watermark.close(60)


async def run_as_command(access, function):
    def open_and_run():
        with open_command_ledger(access) as ledger:
            return function(ledger)

    return await asyncio.to_thread(open_and_run)


def commit_round(ledger):
    assert ledger.commit_round(propose_round(ledger))


LATER_CHANGES = {
    "pause": (lambda ledger: ledger.set_run_state(RunState.PAUSED), RunState.OPEN),
    "round": (commit_round, RunState.OPEN),
    "plan": (lambda ledger: ledger.report_plan(PHONE_IDS[0], 12_345), RunState.OPEN),
    "step": (lambda ledger: ledger.commit_group("a", [build_update(1)]), RunState.HALTED),
    "enrolment": (lambda ledger: ledger.enrol_phone(b"new"), RunState.HALTED),
    "withdrawal": (lambda ledger: ledger.withdraw_phone(PHONE_IDS[1]), RunState.HALTED),
    "rotation": (
        lambda ledger: ledger.append_rotation(Rotation(SecretKind.TOKEN_KEY, b"k")),
        RunState.HALTED,
    ),
    "private round": (commit_round, RunState.HALTED),
}


@pytest.mark.parametrize("name", LATER_CHANGES)
def test_backup_continues_the_run_unless_an_acknowledgement_followed_it(access, tmp_path, name):
    if name == "private round":
        access = select_store(access, tmp_path / "private")
        open_new_run(access.store, PRIVACY).close()
    backup, (make_change, expected_state) = select_store(access, tmp_path / "backup"), LATER_CHANGES[name]

    async def back_up_and_continue(servers):
        await run_as_command(access, lambda ledger: ledger.commit_group("a", [build_update()]))
        await asyncio.to_thread(back_up_run, access, backup.store)
        await run_as_command(access, make_change)
        await servers.renew_lease()

    run_with_saved_watermarks(access, tmp_path, back_up_and_continue)
    status = run_with_saved_watermarks(backup, tmp_path, read_status)
    assert (status.state, status.update_count) == (expected_state, 1)


def test_new_leader_gives_a_new_shard_the_last_acknowledged_position(access, tmp_path):
    old_copy = select_store(access, tmp_path / "old")
    copy_store(get_store_directory(access.store.url), tmp_path / "old")
    with open_ledger(access.store, RUN_ID) as ledger:
        ledger.commit_group("a", [build_update()])
    run_with_saved_watermarks(access, tmp_path, read_status)
    assert run_with_saved_watermarks(old_copy, tmp_path, read_status).state is RunState.HALTED


def test_servers_that_ran_during_a_move_continue_in_the_new_store(access, tmp_path):
    target = select_store(access, tmp_path / "target")

    async def move_beside_servers(servers):
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await asyncio.to_thread(move_run, access, target.store)
        await servers.get_leader()._node.leader.raise_blob_floor(1)
        await servers.aggregators.wait_for_version(RUN_ID, Stream.SHARD, -1)

    async def commit_step(servers):
        return await servers.aggregators.commit_submission(build_steps_submission([1]))

    run_with_saved_watermarks(access, tmp_path, move_beside_servers)
    assert run_with_saved_watermarks(target, tmp_path, commit_step) == [build_receipt()]


@contextlib.asynccontextmanager
async def follow_run(servers):
    """Yield a shard's tracker of the run, and the task that ends when the shard must load the run again."""
    deployment = DeploymentTracker("a", servers.store, servers.aggregators)
    renewals = asyncio.create_task(deployment.hold_lease(lambda: ShardReport(shard_id="a"), lambda *_: None))
    tracker = RunTracker(deployment, RUN_ID)
    following = asyncio.create_task(tracker.follow_run())
    try:
        await wait_for_condition(lambda: tracker.has_view)
        yield tracker, following
    finally:
        renewals.cancel()
        following.cancel()


async def replace_store(servers, replacement_directory):
    await servers.stop_all_aggregators()
    copy_store(replacement_directory, get_store_directory(servers.access.store.url))
    await servers.start_aggregators(optimizers={})


def test_running_shard_drops_a_version_that_the_restored_store_lacks(access, tmp_path):
    with open_ledger(access.store, RUN_ID) as ledger:
        ledger.commit_group("a", [build_update()])
        back_up_run(access, select_store(access, tmp_path / "backup").store)
        commit_round(ledger)

    async def scenario(servers):
        async with follow_run(servers) as (tracker, following):
            assert tracker.shard_version.number == 1
            await replace_store(servers, tmp_path / "backup")
            with pytest.raises(StoreUnavailableError, match="loads the run again"):
                await asyncio.wait_for(following, 60)
        async with follow_run(servers) as (tracker, _):
            assert tracker.shard_version.number == 0
        assert (await read_status(servers)).state is RunState.OPEN

    run_with_servers(access, scenario, optimizers={})


def test_running_aggregator_drops_a_version_that_the_restored_store_lacks(access, tmp_path, monkeypatch):
    # A leader that writes into the replacement first puts the lost entries back.
    for name in ("scrubber.Scrubber.run", "garbage.GarbageCollector.collect_periodically"):
        monkeypatch.setattr(f"splittune.commitlog.{name}", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr("splittune.aggregator.retry_hints.RetryHints.record_contact", lambda *_: None)
    directory = get_store_directory(access.store.url)
    with open_ledger(access.store, RUN_ID) as ledger:
        ledger.commit_group("a", [build_update()])
        back_up_run(access, select_store(access, tmp_path / "backup").store)
        commit_round(ledger)

    async def wait_for_version(servers, number):
        async with asyncio.timeout(60):
            while True:
                version = await servers.aggregators.wait_for_version(RUN_ID, Stream.SHARD, -1)
                if version and version.number == number:
                    return
                await asyncio.sleep(0.05)

    async def scenario(servers):
        await wait_for_version(servers, 1)
        directory.rename(tmp_path / "lost")
        (tmp_path / "backup").rename(directory)
        await wait_for_version(servers, 0)
        assert await servers.aggregators.commit_submission(build_steps_submission([1])) == [build_receipt()]

    run_with_servers(access, scenario, optimizers={})


@pytest.mark.parametrize("is_deployment_halted", [False, True])
def test_shard_that_halted_an_old_copy_does_not_halt_the_intact_store(access, tmp_path, is_deployment_halted):
    directory = get_store_directory(access.store.url)
    with open_ledger(access.store, RUN_ID) as ledger:
        copy_store(directory, tmp_path / "old")
        ledger.commit_group("a", [build_update()])
    directory.rename(tmp_path / "intact")
    (tmp_path / "old").rename(directory)

    async def scenario(servers):
        async with follow_run(servers) as (tracker, following):
            halt = tracker.deployment.halt_deployment if is_deployment_halted else tracker.halt_run
            with pytest.raises(RefusalError, match="ledger_rollback"):
                await halt("a phone holds a later receipt")
            await tracker.deployment.refresh_view()
            await replace_store(servers, tmp_path / "intact")
            await tracker.deployment.refresh_view()
            status = await read_status(servers)
            assert (status.state, status.update_count) == (RunState.OPEN, 1)
            assert tracker.deployment.halt_reason is None
            with pytest.raises(StoreUnavailableError, match="loads the run again"):
                await asyncio.wait_for(following, 60)

    run_with_servers(access, scenario, optimizers={})


def test_round_after_a_complete_backup_survives_its_restore_under_the_leader(access, tmp_path):
    """The leader puts the round's entry back, after which the backup's sums count as applied."""
    directory, backup = get_store_directory(access.store.url), select_store(access, tmp_path / "backup")

    async def scenario(servers):
        server = servers.get_leader()
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await asyncio.to_thread(back_up_run, access, backup.store)
        earlier_names = set(server._node.leader.chain.live_blobs)
        await run_as_command(access, commit_round)
        added_names = server._node.leader.chain.live_blobs - earlier_names
        await wait_for_condition(lambda: added_names <= server._retained_blobs.contents.keys())
        for index in range(3):
            await servers.store.call_ledger(Ledger.announce_next_run, str(index))
        directory.rename(tmp_path / "lost")
        (tmp_path / "backup").rename(directory)
        await wait_for_condition(
            lambda: all((directory / RUN_ID.hex() / name).exists() for name in added_names)
        )
        await wait_for_condition(lambda: server.leadership and not server._node.lost_names)
        assert await servers.aggregators.commit_submission(build_steps_submission([1])) == [build_receipt()]

    run_with_servers(access, scenario, optimizers={})
    with open_ledger(access.store, RUN_ID) as ledger:
        assert ledger.read_adapters().shard_version_number == 1


def pause_scrubbers(monkeypatch):
    """Return the event that lets them begin their first pass."""
    is_resumed, run_scrubber = asyncio.Event(), Scrubber.run

    async def run_after_pause(scrubber):
        await is_resumed.wait()
        await run_scrubber(scrubber)

    monkeypatch.setattr(Scrubber, "run", run_after_pause)
    return is_resumed


def test_round_directly_before_the_loss_survives_a_restore_under_the_leader(access, tmp_path, monkeypatch):
    """The store is lost before the retention's next interval."""
    is_resumed = asyncio.Event()

    async def sleep_after_pause(seconds):
        await is_resumed.wait()
        await asyncio.sleep(seconds)

    monkeypatch.setattr(retained_blobs, "asyncio", types.SimpleNamespace(sleep=sleep_after_pause))
    is_scrubbing = pause_scrubbers(monkeypatch)
    directory, backup = get_store_directory(access.store.url), select_store(access, tmp_path / "backup")

    async def scenario(servers):
        server = servers.get_leader()
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await asyncio.to_thread(back_up_run, access, backup.store)
        earlier_names = set(server._node.leader.chain.live_blobs)
        await asyncio.to_thread(commit_round, Ledger(server._connection, RUN_ID))
        added_names = server._node.leader.chain.live_blobs - earlier_names
        for index in range(3):
            await servers.store.call_ledger(Ledger.announce_next_run, str(index))
        election_count = server._election_count
        directory.rename(tmp_path / "lost")
        (tmp_path / "backup").rename(directory)
        await wait_for_condition(lambda: server._election_count > election_count)
        assert server._node.lost_names == added_names
        is_resumed.set()
        await wait_for_condition(
            lambda: all((directory / RUN_ID.hex() / name).exists() for name in added_names)
        )
        is_scrubbing.set()
        await wait_for_condition(lambda: server.leadership and not server._node.lost_names)
        assert await servers.aggregators.commit_submission(build_steps_submission([1])) == [build_receipt()]
        return await read_status(servers)

    assert run_with_servers(access, scenario, optimizers={}).lost_object_count == 0


@pytest.mark.parametrize("repairer", ["former leader", "scrubber", None])
def test_update_survives_a_gap_across_which_a_follower_has_claimed(access, tmp_path, monkeypatch, repairer):
    """Without a `repairer`, both aggregators stop before the new leader's scrubber begins."""
    is_scrubbing = pause_scrubbers(monkeypatch)
    directory, backup = get_store_directory(access.store.url), select_store(access, tmp_path / "backup")

    async def scenario(servers):
        leader, follower = servers.get_leader(), servers.launch_aggregator({})
        catch_up, polling_lock = follower._node.catch_up, asyncio.Lock()
        is_tail_rewritten, is_gap_filled = asyncio.Event(), asyncio.Event()

        async def catch_up_with_lock():
            async with polling_lock:
                return await catch_up()

        async def rewrite_tail_and_fill_gap(stores, chain):
            for index in (-2, -1):
                name = chain.get_entry_name(chain.next_index + index)
                await stores.write_object(name, chain.unpacked_entries[index])
            is_tail_rewritten.set()
            await wait_for_condition(lambda: repairer == "former leader" and follower._election_count)
            await fill_gap(stores, chain)
            is_gap_filled.set()

        monkeypatch.setattr(follower._node, "catch_up", catch_up_with_lock)
        monkeypatch.setattr(
            follower._following._detector, "should_claim", lambda *_: is_tail_rewritten.is_set()
        )
        monkeypatch.setattr("splittune.aggregator.server.fill_gap", rewrite_tail_and_fill_gap)
        await servers.aggregators.commit_submission(build_steps_submission([0]))
        await asyncio.to_thread(back_up_run, access, backup.store)
        for index in range(6):
            await servers.store.call_ledger(Ledger.announce_next_run, str(index))
        index = leader._node.position.index
        await wait_for_condition(lambda: follower._node.has_state and follower._node.position.index >= index)
        async with polling_lock:
            directory.rename(tmp_path / "lost")
            (tmp_path / "backup").rename(directory)
            await wait_for_condition(is_tail_rewritten.is_set)
        await wait_for_condition(
            is_gap_filled.is_set if repairer == "former leader" else lambda: follower.leadership
        )
        await servers.stop_aggregator(leader)
        await servers.start_aggregators(0)
        receipts = await servers.aggregators.commit_submission(build_steps_submission([1]))
        assert receipts == [build_receipt()]
        if repairer == "scrubber":
            is_scrubbing.set()
            names = {path.name for path in (tmp_path / "lost").rglob("*.entry")}
            await wait_for_condition(lambda: names <= {path.name for path in list_files(directory)})

    run_with_servers(access, scenario, optimizers={})
    with open_ledger(access.store, RUN_ID) as ledger:
        assert ledger.read_status().update_count == 2
