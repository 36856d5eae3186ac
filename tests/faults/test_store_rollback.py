"""A store that comes back old or empty halts the run."""

import sqlite3
from contextlib import closing

import pytest

from splittune.audit.findings import Check
from splittune.phone.history import ReceiptEvent
from splittune.shard.watermark import WATERMARK_FILE_NAME, WatermarkFile
from splittune.store.records import RunState
from splittune.store.rotations import Rotation, SecretKind
from tests.cluster_harness import run_command
from tests.faults.cluster import FaultCluster
from tests.faults.processes import ROLLBACK_EXIT_CODE


def copy_database(source_path, target_path):
    with closing(sqlite3.connect(source_path)) as source, closing(sqlite3.connect(target_path)) as target:
        source.backup(target)


def train_past_backup(cluster, backup_path):
    """Train one epoch, back up the store, and train another."""
    cluster.start_phone(0, max_epochs=1)
    cluster.wait_for_phones()
    copy_database(cluster.run.path / "store.sqlite", backup_path)
    cluster.start_phone(0, max_epochs=1)
    cluster.wait_for_phones()


def get_watermark_path(cluster):
    return cluster.run.path / "shards" / "shard-0" / WATERMARK_FILE_NAME


def restore_store_and_shard(cluster, backup_path):
    """Afterwards, only phones know of the lost steps."""
    cluster.kill_processes()
    copy_database(backup_path, cluster.run.path / "store.sqlite")
    get_watermark_path(cluster).unlink(missing_ok=True)


def assert_phone_is_refused(cluster, index):
    receipt_count = len(cluster.read_events(index, ReceiptEvent))
    phone = cluster.start_phone(index)
    cluster.wait_until(lambda: phone.exit_code is not None, allowed_exit_codes=(None, 0, ROLLBACK_EXIT_CODE))
    assert phone.exit_code == ROLLBACK_EXIT_CODE
    assert len(cluster.read_events(index, ReceiptEvent)) == receipt_count


@pytest.mark.parametrize("aggregator_count", [0, 1], ids=["updates lost", "versions lost"])
def test_phone_halts_a_run_that_restarts_on_an_old_store(tmp_path, aggregator_count):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=aggregator_count) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        restore_store_and_shard(cluster, tmp_path / "backup")
        update_count = cluster.ledger.read_status().update_count
        cluster.start_servers()
        assert_phone_is_refused(cluster, 0)
        cluster.start_shard(0)
        assert_phone_is_refused(cluster, 1)
        status = cluster.ledger.read_status()
        assert (status.state, status.update_count) == (RunState.HALTED, update_count)
        assert Check.ACKNOWLEDGED_SAVED in cluster.verify_run().violation_counts


def test_running_shard_halts_a_run_whose_store_is_replaced(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        result = run_command("verify", cluster.run.path)
        assert (result.returncode, "1 of 1 phones" in result.stdout) == (0, True), result
        copy_database(tmp_path / "backup", cluster.run.path / "store.sqlite")
        cluster.wait_until(lambda: cluster.ledger.read_status().state is RunState.HALTED)
        assert_phone_is_refused(cluster, 1)
        result = run_command("verify", cluster.run.path)
        assert (result.returncode, "FAILED  every acknowledged step" in result.stdout) == (1, True), result


@pytest.mark.parametrize("leaves_empty_file", [True, False])
def test_no_run_starts_on_an_empty_store(tmp_path, leaves_empty_file):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        cluster.kill_processes()
        cluster.ledger.close()
        for path in cluster.run.path.glob("store.sqlite*"):
            path.unlink()
        if leaves_empty_file:
            (cluster.run.path / "store.sqlite").touch()
        cluster.start_servers()
        assert_phone_is_refused(cluster, 0)
        assert_phone_is_refused(cluster, 1)
        assert run_command("verify", cluster.run.path).returncode == 1


def test_restarted_shard_halts_an_old_store_before_any_phone_trains_on_it(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        token_count = cluster.ledger.read_status().token_count

        def is_watermark_saved():
            watermark = WatermarkFile(get_watermark_path(cluster), cluster.ledger.run_id).latest
            return watermark.counts.get("acknowledged tokens") == token_count

        cluster.wait_until(is_watermark_saved)
        cluster.kill_processes()
        copy_database(tmp_path / "backup", cluster.run.path / "store.sqlite")
        cluster.start_servers()
        assert_phone_is_refused(cluster, 1)
        assert "acknowledged tokens" in cluster.ledger.read_status().halt_reason


@pytest.mark.parametrize("loses_rotation", [False, True])
def test_phone_with_a_receipt_of_a_retired_key_does_not_train_on_an_old_store(tmp_path, loses_rotation):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        if loses_rotation:
            cluster.ledger.append_rotation(Rotation(SecretKind.SIGNING_KEY, b"lost salt"))
            cluster.start_phone(0, max_epochs=1)
            cluster.wait_for_phones()
        restore_store_and_shard(cluster, tmp_path / "backup")
        cluster.ledger.append_rotation(Rotation(SecretKind.SIGNING_KEY, b"salt"))
        cluster.start_servers()
        for _ in range(2):
            assert_phone_is_refused(cluster, 0)
        assert (tmp_path / "logs" / "shard-0.log").read_text().count("under a retired key") == 1
        assert cluster.ledger.read_status().state is RunState.OPEN
        cluster.ledger.set_run_state(RunState.DRAINING)
        cluster.start_phone(0)
        cluster.wait_for_phones()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record contradicts the old store")
def test_no_phone_trains_on_an_old_store_after_the_shards_disks_are_lost(tmp_path):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=0) as cluster:
        train_past_backup(cluster, tmp_path / "backup")
        restore_store_and_shard(cluster, tmp_path / "backup")
        cluster.start_servers()
        phone = cluster.start_phone(1, max_epochs=1)
        cluster.wait_until(
            lambda: phone.exit_code is not None, allowed_exit_codes=(None, 0, ROLLBACK_EXIT_CODE)
        )
        assert phone.exit_code == ROLLBACK_EXIT_CODE
