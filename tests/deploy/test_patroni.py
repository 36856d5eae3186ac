"""The ledger's fault suite on stock Patroni, and what an old disk does there."""

import tempfile
import time
from pathlib import Path

import pytest

from splittune.audit.findings import Check
from splittune.store.records import RunState
from tests.commit_load import CommitLoad
from tests.deploy.patroni_store import PatroniStore
from tests.faults import test_store_faults
from tests.faults.cluster import FaultCluster
from tests.faults.processes import ROLLBACK_EXIT_CODE
from tests.faults.test_store_faults import *  # noqa: F403
from tests.faults.test_store_rollback import assert_phone_is_refused
from tests.polling import wait_until


@pytest.fixture(scope="module")
def running_store():
    with tempfile.TemporaryDirectory() as directory, PatroniStore(Path(directory)) as store:
        yield store


def test_primary_without_standbys_acknowledges_nothing_that_a_failover_loses(tmp_path, store, monkeypatch):
    """Patroni promotes nobody once it has had no synchronous standby, so the operator names the last one."""
    candidate = store.find_synchronous_standby()
    restart_member = store.restart_member

    def restart_and_fail_over(index):
        restart_member(index)
        if index == 2:
            store.force_failover(candidate)

    monkeypatch.setattr(store, "restart_member", restart_and_fail_over)
    test_store_faults.test_primary_without_standbys_acknowledges_nothing_that_a_failover_loses(
        tmp_path, store
    )


def test_deposed_primary_that_takes_the_vacant_leader_key_erases_no_commit(store):
    deposed = store.find_primary()
    others = {0, 1, 2} - {deposed}
    with CommitLoad(store.url) as load:
        store.pause_member(deposed)
        successor = store.find_primary()
        load.wait_for_commits()
        store.kill_member(*others)
        # The successor's lease is 20 s.
        time.sleep(23)
        store.resume_member(deposed)
        store.restart_member(successor)
        # The standby could take a vacant key too, and would then diverge from the successor.
        wait_until(store.has_leader_key)
        store.restart_member(*others - {successor})
        time.sleep(15)
        store.kill_member(deposed)
        store.force_failover(successor)
        load.wait_for_commits()
        assert load.find_lost_commits() == set()


def test_promotion_of_an_old_disk_loses_commits_and_halts_the_run(tmp_path, store):
    with FaultCluster(tmp_path, store=store, shard_count=1, aggregator_count=1) as cluster:
        primary, standby = store.find_primary(), store.find_synchronous_standby()
        store.kill_member(*{0, 1, 2} - {primary, standby})
        store.snapshot_member(standby)
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        cluster.kill_processes()
        store.kill_member(primary)
        store.roll_back_member(standby)
        for index in {0, 1, 2} - {primary}:
            store.restart_member(index)
        assert store.find_primary() == standby
        cluster.start_servers()
        assert_phone_is_refused(cluster, 0)
        cluster.wait_until(
            lambda: cluster.ledger.read_status().state is RunState.HALTED,
            allowed_exit_codes=(None, 0, ROLLBACK_EXIT_CODE),
        )
        assert Check.ACKNOWLEDGED_SAVED in cluster.verify_run().violation_counts
