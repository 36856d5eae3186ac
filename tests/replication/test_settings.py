"""Settings with which a member must still recover from a crash, and finish its comparison."""

import tempfile
from pathlib import Path

import pytest

from splittune.replication.local_store import ReplicatedStore
from splittune.replication.processes import find_postgres_directory, run_program
from tests.polling import wait_until
from tests.replicated_store_fixture import find_roles, run_query
from tests.replication.member_faults import get_data_path, read_own_state

pytestmark = pytest.mark.replicated_store


def test_store_without_commit_timestamps_never_turns_them_on():
    """Earlier releases created such stores. No server could recover from a crash soon after the change."""
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        assert run_query(store, store.find_primary(), "SHOW track_commit_timestamp") == "on"
        store.kill_member(0, 1, 2)
        data_path = get_data_path(store, 0)
        for name in ("standby.signal", "postmaster.pid"):
            (data_path / name).unlink(missing_ok=True)
        run_program(
            [find_postgres_directory() / "postgres", "--single", "-D", data_path, "postgres"], data_path
        )
        (store.members[0].directory / "local.conf").write_text("track_commit_timestamp = on")
        store.restart_member(0)
        wait_until(lambda: read_own_state(store, 0).end_lsn)
        assert run_query(store, 0, "SHOW track_commit_timestamp") == "off"


def test_standby_that_archives_its_wal_becomes_a_voter(store):
    _, index, _ = find_roles(store)
    path = store.members[index].directory / "local.conf"
    path.write_text("archive_mode = always\narchive_command = 'true'")
    store.restart_member(index)
    store.wait_until_healthy(timeout_seconds=60)
