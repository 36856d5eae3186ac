"""`set-store` loses nothing silently, and leaves the run open in one store."""

import contextlib
import sqlite3
import types

import pytest

from splittune.errors import ConfigurationError
from splittune.run.directory import RunDirectory
from splittune.store.records import RunState, ShardLease
from tests.run.test_operator_commands import copy_database, run  # noqa: F401

# ruff: noqa: F811


def move_store(run, source_name, target_name, **options):
    if source_name:
        copy_database(run.path / source_name, run.path / target_name)
    return RunDirectory(run.path).replace_store_url(f"sqlite:///{target_name}", **options)


def read_state(run):
    with RunDirectory(run.path).open_ledger() as ledger:
        return ledger.read_status().state


def test_unreadable_old_store_needs_the_operators_statement(run):
    copy_database(run.path / "store.sqlite", run.path / "copy")
    configuration = run.server_configuration_path.read_bytes()
    for path in run.path.glob("store.sqlite*"):
        path.write_bytes(b"not a database" * 100)
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        move_store(run, None, "copy")
    assert run.server_configuration_path.read_bytes() == configuration
    assert "not a database" in move_store(run, None, "copy", is_old_store_lost=True)
    assert read_state(run) is RunState.OPEN


def test_run_returns_to_its_old_store_if_the_new_one_is_lost(run):
    move_store(run, "store.sqlite", "second")
    for path in run.path.glob("second*"):
        path.unlink()
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        move_store(run, None, "store.sqlite")
    move_store(run, None, "store.sqlite", is_old_store_lost=True)
    assert read_state(run) is RunState.OPEN


@pytest.mark.parametrize("name", ["store.sqlite", "second"])
def test_outdated_run_directory_reopens_no_store(run, name):
    configuration = run.server_configuration_path.read_bytes()
    move_store(run, "store.sqlite", "second")
    move_store(run, "second", "third")
    run.server_configuration_path.write_bytes(configuration)
    with pytest.raises(ConfigurationError, match="may be open in another"):
        move_store(run, None, name)
    move_store(run, None, "third")
    assert read_state(run) is RunState.OPEN


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ("DELETE FROM versions", "row count of versions is 0"),
        (
            "CREATE TABLE t AS SELECT * FROM rounds; DROP TABLE rounds; ALTER TABLE t RENAME TO rounds",
            "rounds or one of its keys",
        ),
    ],
)
def test_incomplete_restore_is_refused(run, script, message):
    copy_database(run.path / "store.sqlite", run.path / "copy")
    with contextlib.closing(sqlite3.connect(run.path / "copy")) as connection:
        connection.executescript(script)
    with pytest.raises(ConfigurationError, match=message):
        move_store(run, None, "copy")
    assert read_state(run) is RunState.OPEN


def test_copy_that_is_newer_than_a_rolled_back_store_is_not_called_outdated(run):
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"phone")
    copy_database(run.path / "store.sqlite", run.path / "copy")
    with contextlib.closing(sqlite3.connect(run.path / "copy")) as connection:
        connection.executescript("UPDATE phones SET acknowledged_token_count = 100")
    with pytest.raises(ConfigurationError, match=r"rolled back.*--old-store-lost"):
        move_store(run, None, "copy")
    move_store(run, None, "copy", is_old_store_lost=True)
    assert read_state(run) is RunState.OPEN


def test_store_that_servers_use_is_not_closed_as_lost(run, monkeypatch):
    with run.open_ledger() as ledger:
        lease = ShardLease(shard_id="a", url="", load=0)
        clock = types.SimpleNamespace(sleep=lambda seconds: ledger.renew_lease(lease))
        monkeypatch.setattr("splittune.store.migrations.clients.time", clock)
        with pytest.raises(ConfigurationError, match="still use the old store"):
            move_store(run, "store.sqlite", "copy", is_old_store_lost=True)
    assert read_state(run) is RunState.OPEN


def test_halted_store_gives_way_to_an_older_backup(run):
    copy_database(run.path / "store.sqlite", run.path / "copy")
    with run.open_ledger() as ledger:
        ledger.halt_run("test")
    with pytest.raises(ConfigurationError, match="not a current copy"):
        move_store(run, None, "copy")
    move_store(run, None, "copy", is_old_store_lost=True)
    assert read_state(run) is RunState.OPEN
