"""A store that comes back old, empty or damaged stops the run."""

import shutil

import pytest

from splittune.audit.findings import Check
from splittune.commitlog.format import Entry, decode_object
from splittune.config.store_url import get_store_directory
from splittune.errors import ObjectLostError
from splittune.ledger.records import RunState
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.objects.cache import CACHE_DIRECTORY_NAME
from splittune.phone.history import ReceiptEvent, RefusalEvent
from splittune.rpc.watermark import WATERMARK_FILE_NAME, read_watermark
from splittune.shard.deployment_tracker import DeploymentTracker
from tests.cluster_harness import run_command
from tests.faults.cluster import FaultCluster
from tests.faults.processes import ROLLBACK_EXIT_CODE, serve_shard
from tests.ledger.fixtures import delete_partial_packs

EXIT_CODES = (None, 0, ROLLBACK_EXIT_CODE)


def get_store_path(cluster):
    return get_store_directory(cluster.run.ledger_access.store.url)


def back_up_store(cluster, backup_path):
    for aggregator in cluster.aggregators.values():
        aggregator.pause()
    # Shards still write references.
    shutil.copytree(get_store_path(cluster), backup_path, ignore=shutil.ignore_patterns(CACHE_DIRECTORY_NAME))
    for aggregator in cluster.aggregators.values():
        aggregator.resume()


def replace_store(cluster, backup_path):
    """Return where the replaced contents are. A running server never sees a partly copied store."""
    path = get_store_path(cluster)
    copy_path = shutil.copytree(backup_path, path.with_name("copy"))
    replaced_path = path.with_name("replaced")
    shutil.rmtree(replaced_path, ignore_errors=True)
    path.rename(replaced_path)
    copy_path.rename(path)
    cluster.reopen_ledger()
    return replaced_path


def train_past_backup(cluster, backup_path):
    """Train one epoch, back up the store, and train another."""
    cluster.start_phone(0, max_epochs=1)
    cluster.wait_for_phones()
    back_up_store(cluster, backup_path)
    cluster.start_phone(0, max_epochs=1)
    cluster.wait_for_phones()


def stop_servers(cluster, surviving_roles=()):
    """Kill all processes, and delete the state directories of the roles that are not listed."""
    cluster.ledger.connection.read_position()
    node = cluster.ledger.connection.node
    last_entry = decode_object("", (node.leader or node.follower).chain.unpacked_entries[-1], Entry)
    index = last_entry.get_acknowledged_index()
    for role in surviving_roles:
        path = cluster.run.path / f"{role}s" / f"{role}-0" / WATERMARK_FILE_NAME
        cluster.wait_until(lambda path=path: read_watermark(path, cluster.ledger.run_id).index >= index)
    cluster.kill_processes()
    for role in {"shard", "aggregator"}.difference(surviving_roles):
        shutil.rmtree(cluster.run.path / f"{role}s")


def assert_phone_is_refused(cluster, index):
    receipt_count = len(cluster.read_events(index, ReceiptEvent))
    phone = cluster.start_phone(index)
    cluster.wait_until(lambda: phone.exit_code is not None, allowed_exit_codes=EXIT_CODES)
    assert phone.exit_code == ROLLBACK_EXIT_CODE
    assert len(cluster.read_events(index, ReceiptEvent)) == receipt_count
    del cluster.phones[index]


@pytest.mark.parametrize("aggregator_count", [0, 1], ids=["updates lost", "versions lost"])
def test_phone_halts_a_run_that_restarts_on_an_old_store(tmp_path, aggregator_count):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=aggregator_count) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        stop_servers(cluster)
        replace_store(cluster, tmp_path / "backup")
        update_count = cluster.ledger.read_status().update_count
        cluster.start_servers()
        assert_phone_is_refused(cluster, 0)
        cluster.start_shard(0)
        assert_phone_is_refused(cluster, 1)
        status = cluster.ledger.read_status()
        assert (status.state, status.update_count) == (RunState.HALTED, update_count)
        assert Check.ACKNOWLEDGED_SAVED in cluster.verify_run().violation_counts


@pytest.mark.parametrize("aggregator_count", [1, 2])
def test_running_servers_stop_a_run_whose_store_is_replaced(tmp_path, aggregator_count):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=aggregator_count) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        result = run_command("verify", cluster.run.path)
        assert (result.returncode, "1 of 1 phones" in result.stdout) == (0, True), result
        replace_store(cluster, tmp_path / "backup")

        def has_stopped():
            """A leader may append an entry before it notices. The log then has a gap, and does not load.

            The leader or its successor may fill the gap from its memory, and finds the latest version lost.
            """
            try:
                status = cluster.ledger.read_status()
                return status.state is RunState.HALTED or status.lost_object_count > 0
            except ObjectLostError:
                return True

        cluster.wait_until(has_stopped)
        assert_phone_is_refused(cluster, 1)
        result = run_command("verify", cluster.run.path)
        if "missing or damaged" in result.stdout + result.stderr:
            assert result.returncode, result
        else:
            assert (result.returncode, "FAILED  every acknowledged step" in result.stdout) == (1, True), (
                result
            )


@pytest.mark.parametrize("leaves_empty_directory", [True, False])
def test_no_run_starts_on_an_empty_store(tmp_path, leaves_empty_directory):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        cluster.kill_processes()
        shutil.rmtree(get_store_path(cluster))
        if leaves_empty_directory:
            get_store_path(cluster).mkdir()
        cluster.start_servers()
        assert_phone_is_refused(cluster, 0)
        assert_phone_is_refused(cluster, 1)
        assert run_command("verify", cluster.run.path).returncode == 1
        assert not list(get_store_path(cluster).glob("*"))


@pytest.mark.parametrize("role", ["shard", "aggregator"])
def test_one_watermark_halts_an_old_store_before_any_phone_trains_on_it(tmp_path, role):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        stop_servers(cluster, [role])
        replace_store(cluster, tmp_path / "backup")
        cluster.start_servers()
        assert_phone_is_refused(cluster, 1)
        assert "which it had confirmed" in cluster.ledger.read_status().halt_reason


def test_watermark_halts_an_old_store_that_has_since_grown_past_it(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        stop_servers(cluster, ["aggregator"])
        watermark_path = cluster.run.path / "aggregators" / "aggregator-0" / WATERMARK_FILE_NAME
        index = read_watermark(watermark_path, cluster.ledger.run_id).index
        replace_store(cluster, tmp_path / "backup")
        cluster.start_aggregator(1)
        while cluster.ledger.connection.read_position().index <= index:
            cluster.ledger.announce_next_run("")
        cluster.start_aggregator(0)
        cluster.wait_until(lambda: cluster.ledger.read_status().state is RunState.HALTED)


@pytest.mark.parametrize("old_copy_is_mounted", [False, True])
def test_run_continues_once_its_store_returns_intact(tmp_path, old_copy_is_mounted):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        (tmp_path / "empty").mkdir()
        stop_servers(cluster, ["shard", "aggregator"])
        intact_path = replace_store(cluster, tmp_path / ("backup" if old_copy_is_mounted else "empty"))
        intact_path = intact_path.rename(tmp_path / "intact")
        cluster.start_servers()
        assert_phone_is_refused(cluster, 1)
        shutil.rmtree(cluster.get_phone_directory(1))
        if old_copy_is_mounted:
            cluster.kill_processes()
        replace_store(cluster, intact_path)
        if old_copy_is_mounted:
            cluster.start_servers()
        cluster.wait_for_leader()
        cluster.start_phone(0)
        cluster.finish_and_check()


def serve_shard_with_stale_halt(*arguments):
    """While halted, the shard renews its lease only on demand."""
    wait_for_next_renewal = DeploymentTracker._wait_for_next_renewal

    async def wait_for_demand(tracker, start_time):
        if tracker.halt_reason:
            await tracker._refresh_requested.wait()
        await wait_for_next_renewal(tracker, start_time)

    DeploymentTracker._wait_for_next_renewal = wait_for_demand
    serve_shard(*arguments)


def test_phone_that_precedes_the_first_renewal_on_a_returned_store_is_served(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1) as cluster:
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        (tmp_path / "empty").mkdir()
        stop_servers(cluster, ["shard", "aggregator"])
        intact_path = replace_store(cluster, tmp_path / "empty").rename(tmp_path / "intact")
        cluster.start_shard(0, serve_shard_with_stale_halt)
        cluster.wait_until(lambda: "ledger_rollback" in (tmp_path / "logs" / "shard-0.log").read_text())
        replace_store(cluster, intact_path)
        cluster.start_aggregator(0)
        cluster.wait_for_leader()
        cluster.start_phone(0)
        cluster.finish_and_check()


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "deleted"])
@pytest.mark.parametrize("entry_index", [-1, 10], ids=["last entry", "earlier entry"])
def test_damaged_entry_stops_a_run_that_has_only_new_shards(tmp_path, damage, entry_index):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1) as cluster:
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        stop_servers(cluster, ["aggregator"])
        watermark_path = cluster.run.path / "aggregators" / "aggregator-0" / WATERMARK_FILE_NAME
        last_index = read_watermark(watermark_path, cluster.ledger.run_id).index
        paths = sorted(get_store_path(cluster).rglob("*.entry"), key=lambda path: path.name)
        for path in paths[last_index + 1 :]:
            path.unlink()
        path = paths[: last_index + 1][entry_index]
        delete_partial_packs(get_store_path(cluster))
        size_bytes = path.stat().st_size
        if damage == "deleted":
            path.unlink()
        else:
            path.write_bytes(
                bytes(size_bytes) if damage == "zeroed" else path.read_bytes()[: size_bytes // 2]
            )
        cluster.start_servers()
        cluster.wait_until(lambda: "ledger_rollback" in (tmp_path / "logs" / "aggregator-0.log").read_text())
        phone = cluster.start_phone(1)
        cluster.wait_until(
            lambda: phone.exit_code is not None or cluster.read_events(1, RefusalEvent),
            allowed_exit_codes=EXIT_CODES,
        )
        assert not cluster.read_events(1, ReceiptEvent)
        assert run_command("verify", cluster.run.path).returncode != 0


@pytest.mark.parametrize("loses_rotation", [False, True])
def test_phone_with_a_receipt_of_a_retired_key_does_not_train_on_an_old_store(tmp_path, loses_rotation):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        if loses_rotation:
            cluster.ledger.append_rotation(Rotation(SecretKind.SIGNING_KEY, b"lost salt"))
            cluster.start_phone(0, max_epochs=1)
            cluster.wait_for_phones()
        stop_servers(cluster)
        replace_store(cluster, tmp_path / "backup")
        cluster.ledger.append_rotation(Rotation(SecretKind.SIGNING_KEY, b"salt"))
        cluster.start_servers()
        for _ in range(2):
            assert_phone_is_refused(cluster, 0)
        assert (tmp_path / "logs" / "shard-0.log").read_text().count("under a retired key") == 1
        assert cluster.ledger.read_status().state is RunState.OPEN
        cluster.ledger.set_run_state(RunState.DRAINING)
        cluster.start_phone(0)
        cluster.wait_for_phones()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no server has a record of the lost steps"
)
def test_old_store_without_any_watermark_acknowledges_no_step(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        stop_servers(cluster)
        replace_store(cluster, tmp_path / "backup")
        cluster.start_servers()
        phone = cluster.start_phone(1, max_epochs=1)
        cluster.wait_until(lambda: phone.exit_code is not None, allowed_exit_codes=EXIT_CODES)
        if receipts := cluster.read_events(1, ReceiptEvent):
            pytest.fail(f"the old store has issued {len(receipts)} receipts to a new phone")
        assert phone.exit_code == ROLLBACK_EXIT_CODE


def test_old_store_without_any_watermark_serves_phones_until_one_contradicts_it(tmp_path):
    """No server can distinguish this store from one that was stopped at the backup."""
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        stop_servers(cluster)
        replace_store(cluster, tmp_path / "backup")
        cluster.start_servers()
        cluster.start_phone(1, max_epochs=1)
        cluster.wait_for_phones()
        assert cluster.read_events(1, ReceiptEvent)
        assert Check.ACKNOWLEDGED_SAVED in cluster.verify_run().violation_counts
        for index in (0, 1):
            assert_phone_is_refused(cluster, index)
        assert cluster.ledger.read_status().state is RunState.HALTED
