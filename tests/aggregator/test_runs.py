"""Runs come and go while real aggregators stay up."""

import asyncio
import contextlib
import shutil

import pytest

from splittune.aggregator.process import bind_committers
from splittune.config.store_url import get_store_directory
from splittune.errors import (
    ModelError,
    RunNotFoundError,
    SplittuneError,
)
from splittune.ledger.creation import restart_deployment
from splittune.ledger.records import RunState, Stream
from splittune.objects.files import ObjectDirectory
from splittune.protocol import aggregation
from splittune.rpc.commands import open_command_ledger
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.aggregator.test_server import RUN, use_only_follower
from tests.ledger.fixtures import (
    OPTIMIZERS,
    RUN_ID,
    TRAINING,
    add_small_run,
    build_receipt,
    build_submission,
    build_update,
    copy_store,
    quantize,
)
from tests.polling import wait_until


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


@pytest.fixture
def ledger(access):
    with open_command_ledger(access) as opened:
        yield opened


async def commit_steps(servers, run_id, step_index=0):
    updates = [build_update(index, step_index) for index in range(3)]
    submission = build_submission(RUN._replace(run_id=run_id), "a", updates)
    assert await servers.aggregators.commit_submission(submission) == [build_receipt(step_index)] * 3


async def train_round(servers, run_id, step_index=0):
    await commit_steps(servers, run_id, step_index)
    async with asyncio.timeout(60):
        while (
            version := await servers.aggregators.wait_for_version(run_id, Stream.SHARD, step_index)
        ) is None:
            pass
    return version


def test_new_runs_train_through_a_follower_and_outlast_the_leader(access, ledger):
    run_ids = [RUN_ID, b"second", b"third"]

    async def scenario(servers):
        runs = [ledger, *[await asyncio.to_thread(add_small_run, ledger, key) for key in run_ids[1:]]]
        # The command has not loaded the state, whose size follows the phones.
        assert not ledger.connection.node.has_state
        use_only_follower(servers)
        for step_index in range(2):
            versions = await asyncio.gather(*(train_round(servers, key, step_index) for key in run_ids))
            for run, version in zip(runs, versions, strict=True):
                assert version.digest == await asyncio.to_thread(
                    run.read_version_digest, Stream.SHARD, step_index + 1
                )
            if step_index == 0:
                assert servers.get_leader().collect_metrics()["elections_won_total"] == 1
                await servers.stop_aggregator(servers.get_leader())
        metrics = servers.get_leader().collect_metrics()
        names = ("run_state:open", "run_acknowledged_tokens", "run_loss", "version")
        assert {tuple(metrics[f"{name}@{key.hex()}"] for name in names) for key in run_ids} == {
            (1, 600, 3, 2)
        }

    run_with_servers(access, scenario, 2)


def test_servers_drop_an_archived_run_and_an_operator_still_reads_it(access, ledger):
    def archive_run():
        ledger.set_run_state(RunState.DRAINING)
        wait_until(lambda: ledger.read_status().state is RunState.SEALED)
        ledger.archive_run()

    async def scenario(servers):
        await asyncio.to_thread(add_small_run, ledger, b"next")
        await train_round(servers, RUN_ID)
        await asyncio.to_thread(archive_run)
        assert list((await servers.renew_lease()).view.runs) == [b"next"]
        request = aggregation.encode_message(aggregation.VersionRequest(RUN_ID, Stream.SHARD, 0, False))
        with pytest.raises(RunNotFoundError):
            await servers.leader.send_request(aggregation.VERSION_PATH, request)
        assert await asyncio.to_thread(ledger.list_saved_steps, b"phone-0") == [build_receipt()]
        await asyncio.to_thread(ledger.delete_run)
        await train_round(servers, b"next")
        assert not [key for key in servers.get_leader().collect_metrics() if RUN_ID.hex() in key]

    run_with_servers(access, scenario)


@pytest.mark.parametrize("failing_stage", ["load", "permission", "round"])
def test_run_whose_rounds_fail_leaves_the_others_alone(access, ledger, failing_stage):
    def load_run(header):
        if b"failing" not in header.manifest:
            return bind_committers(TRAINING, OPTIMIZERS, quantize)
        if failing_stage == "load":
            raise ModelError("the checkpoint is missing")
        if failing_stage == "permission":
            raise PermissionError(13, "Permission denied")
        return bind_committers(TRAINING, dict.fromkeys(Stream), quantize)

    async def scenario(servers):
        await servers.start_aggregators(load_run=load_run)
        await asyncio.to_thread(add_small_run, ledger, b"failing")
        await commit_steps(servers, b"failing")
        leader = servers.get_leader()
        await wait_for_condition(lambda: leader.collect_metrics()[f"run_failed@{b'failing'.hex()}"])
        await train_round(servers, RUN_ID)
        assert leader.leadership and leader.collect_metrics()["elections_won_total"] == 1

    run_with_servers(access, scenario, 0)


def test_run_without_updates_is_sealed_although_its_model_does_not_load(access, ledger):
    def load_run(header):
        raise ModelError("the checkpoint is missing")

    async def scenario(servers):
        await servers.start_aggregators(load_run=load_run)
        await asyncio.to_thread(ledger.set_run_state, RunState.DRAINING)
        await asyncio.to_thread(wait_until, lambda: ledger.read_status().state is RunState.SEALED)

    run_with_servers(access, scenario, 0)


@pytest.mark.parametrize("replacement", ["empty", "backup", "scrubbed backup"])
def test_running_aggregators_serve_a_new_run_after_the_recovery_of_a_lost_store(
    access, ledger, tmp_path, replacement
):
    """A scrubbed backup has the entries that a running leader writes again, but not their blobs."""
    directory = get_store_directory(access.store.url)

    def recover_store():
        restart_deployment(access.store, RUN_ID, may_discard_entries=True)
        ledger.recover_deployment()
        add_small_run(ledger, b"recovered")

    async def scenario(servers):
        await train_round(servers, RUN_ID)
        if replacement == "scrubbed backup":
            store, backup = (ObjectDirectory(path, create=False) for path in (directory, tmp_path / "backup"))
            for name in store.iterate_names(f"{RUN_ID.hex()}/log/"):
                backup.write_object(name, store.read_object(name))
        shutil.rmtree(directory.rename(tmp_path / "lost"), ignore_errors=True)
        if replacement != "empty":
            (tmp_path / "backup").rename(directory)
        await asyncio.to_thread(recover_store)
        servers.aggregators.follow_membership((await servers.renew_lease()).membership, "a")
        await train_round(servers, b"recovered")
        view = (await servers.renew_lease()).view
        states = {key: run.run_state for key, run in view.runs.items()}
        assert states.pop(b"recovered") is RunState.OPEN and set(states.values()) <= {RunState.HALTED}
        assert (
            not view.halt_reason and servers.leader.transport.watermark.position.generation == view.generation
        )

    copy_store(directory, tmp_path / "backup")
    run_with_servers(access, scenario, 2)


def test_watermark_that_arrives_after_a_recovery_halts_only_the_earlier_runs(access, tmp_path):
    directory = get_store_directory(access.store.url)

    def recover_store(run_id):
        restart_deployment(access.store, RUN_ID, may_discard_entries=False)
        with open_command_ledger(access) as command_ledger:
            command_ledger.recover_deployment()
            add_small_run(command_ledger, run_id)

    async def scenario(servers):
        await train_round(servers, RUN_ID)
        await servers.stop_all_aggregators()
        copy_store(tmp_path / "backup", directory)
        for run_id in (b"recovered", b"recovered again"):
            await asyncio.to_thread(recover_store, run_id)
        await servers.start_aggregators()
        view = (await servers.renew_lease()).view
        assert [run.run_state for run in view.runs.values()] == ["halted", "open", "open"]
        assert not view.halt_reason
        await train_round(servers, b"recovered")

    copy_store(directory, tmp_path / "backup")
    run_with_servers(access, scenario)


def test_aggregator_that_started_on_a_halted_copy_commits_rounds_once_the_intact_store_returns(
    access, tmp_path
):
    directory = get_store_directory(access.store.url)
    copy_store(directory, tmp_path / "old")
    # The intact store has had more leaders since the copy, so its epoch fences the copy's.
    for _ in range(5):
        with open_command_ledger(access) as ledger:
            ledger.set_run_state(RunState.OPEN)
    directory.rename(tmp_path / "intact")
    (tmp_path / "old").rename(directory)
    with open_command_ledger(access) as ledger:
        ledger.halt_deployment("an old copy")

    async def scenario(servers):
        (server,) = servers.tasks
        await wait_for_condition(lambda: server.collect_metrics().get(f"run_state:halted@{RUN_ID.hex()}"))
        directory.rename(tmp_path / "halted")
        (tmp_path / "intact").rename(directory)
        await wait_for_condition(lambda: server.collect_metrics().get(f"run_state:open@{RUN_ID.hex()}"))
        await train_round(servers, RUN_ID)

    run_with_servers(access, scenario)


def test_leader_of_an_old_copy_does_not_replace_the_history_of_the_returning_store(access, tmp_path):
    directory = get_store_directory(access.store.url)
    with open_command_ledger(access) as ledger:
        ledger.set_run_state(RunState.OPEN)
        copy_store(directory, tmp_path / "old")
        ledger.commit_group("s", [build_update()])
    directory.rename(tmp_path / "intact")
    (tmp_path / "old").rename(directory)

    async def scenario(servers):
        directory.rename(tmp_path / "old")
        (tmp_path / "intact").rename(directory)
        with contextlib.suppress(SplittuneError):
            await servers.leader.transport.call_method(
                servers.leader.leader, aggregation.CONFIRM_LEADERSHIP, None
            )

    run_with_servers(access, scenario)
    with open_command_ledger(access) as ledger:
        assert ledger.read_status().update_count == 1


def test_running_aggregators_continue_the_run_once_the_intact_store_replaces_a_halted_copy(access, tmp_path):
    directory = get_store_directory(access.store.url)
    with open_command_ledger(access) as ledger:
        ledger.set_run_state(RunState.OPEN)
        copy_store(directory, tmp_path / "old")
        ledger.commit_group("s", [build_update(3)])
    directory.rename(tmp_path / "intact")
    (tmp_path / "old").rename(directory)
    with open_command_ledger(access) as ledger:
        ledger.halt_deployment("an old copy")

    async def scenario(servers):
        directory.rename(tmp_path / "old")
        (tmp_path / "intact").rename(directory)
        await wait_for_condition(
            lambda: all(
                item.collect_metrics().get(f"run_state:open@{RUN_ID.hex()}") for item in servers.tasks
            )
        )
        servers.aggregators.follow_membership((await servers.renew_lease()).membership, "a")
        await train_round(servers, RUN_ID)

    run_with_servers(access, scenario, 2)
    with open_command_ledger(access) as ledger:
        assert ledger.read_status().update_count == 4
