"""A trial restore from a physical backup, beside the running original."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import reserve_shard_urls
from splittune.store.records import RunState
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import ManualPhone, retry_refused
from tests.faults.test_store_rollback import copy_database
from tests.polling import wait_until


@pytest.mark.parametrize("server_role", ["aggregator", "shard"])
def test_trial_restore_uses_no_server_of_the_original(tmp_path, server_role):
    # The copied leases must outlast the start of the trial's shard.
    values = {"codec.name": "none", "store.lease_seconds": 600}
    with start_harness(tmp_path, values) as harness, reserve_shard_urls(1) as (url,):
        wait_until(lambda: harness.ledger.renew_lease(None).aggregators)
        trial = RunDirectory(tmp_path / "trial")
        for name in ("phone", "server"):
            shutil.copytree(harness.run.path / name, trial.path / name)
        store_path = trial.path / "store.sqlite"
        copy_database(harness.run.path / "store.sqlite", store_path)
        with closing(sqlite3.connect(store_path)) as connection, connection:
            # A copy of PostgreSQL's data directory has the store ID that the run has recorded.
            connection.execute("UPDATE runs SET store_id = ?", [str(store_path.stat().st_ino)])
            connection.execute("UPDATE shard_leases SET claimed_token_count = 0, claimed_phone_count = 0")
        harness.run = trial
        harness.start_shard(1, url)
        with trial.open_ledger() as ledger:
            wait_until(lambda: len(ledger.read_status().shards) == 2)
            with ManualPhone(harness, url) as phone:
                if server_role == "shard":
                    reply = retry_refused(lambda: phone.join(preferred_shard_id="shard-0"))
                    assert [shard.url for shard in reply.shards] == [url]
                else:
                    retry_refused(phone.run_step)
                    assert ledger.read_status().update_count == 1
        assert harness.ledger.read_status().state is RunState.OPEN
