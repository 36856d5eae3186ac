"""Corrupt data is cloned, a failure of the machine is reported, and no data that may matter is deleted."""

import os
import shutil

import psycopg
import pytest

from splittune.replication.processes import find_postgres_directory, find_postgres_version
from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, pause_processes, run_query
from tests.replication.member_faults import (
    describe_status,
    find_postmaster,
    flip_byte,
    get_data_path,
    list_set_aside_paths,
    read_own_state,
    wait_for_sole_standby,
)

pytestmark = pytest.mark.replicated_store

ELECTION_TIMEOUT_SECONDS = 90


def raise_term_number(data_path):
    path = data_path / "splittune_origin.json"
    path.write_text(path.read_text().replace('"synced_term":{"number":', '"synced_term":{"number":9'))


CORRUPTIONS = {
    "control_file": lambda path: flip_byte(path / "global/pg_control", 40),
    "system_identifier": lambda path: flip_byte(path / "global/pg_control", 2),
    "version_file": lambda path: (path / "PG_VERSION").write_text("25\n"),
    "relation_map": lambda path: flip_byte(path / "global/pg_filenode.map", 12),
    "truncated_origin": lambda path: os.truncate(path / "splittune_origin.json", 20),
    "missing_origin": lambda path: (path / "splittune_origin.json").unlink(),
    "missing_origin_and_term": lambda path: [
        (path / name).unlink() for name in ("splittune_origin.json", "../term.json")
    ],
    "term_number": raise_term_number,
}


def test_sole_standby_is_elected_with_a_member_whose_data_is_corrupt(store, load):
    primary, current, corrupt = find_roles(store)
    store.kill_member(corrupt)
    wait_for_sole_standby(store, load, primary)
    store.kill_member(primary)
    CORRUPTIONS["control_file"](get_data_path(store, corrupt))
    store.restart_member(corrupt)
    assert store.find_primary(ELECTION_TIMEOUT_SECONDS) == current


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_store_restarts_with_one_corrupt_disk_and_keeps_its_data(store, load, corruption):
    index = store.find_primary()
    store.kill_member(0, 1, 2)
    data_path = get_data_path(store, index)
    CORRUPTIONS[corruption](data_path)
    inode = data_path.stat().st_ino
    store.restore_members()
    assert list_set_aside_paths(store, index)[-1].stat().st_ino == inode


def test_store_restarts_with_data_that_its_group_may_write(store, load):
    store.kill_member(0, 1, 2)
    for index in range(3):
        get_data_path(store, index).chmod(0o2770)
    store.restore_members()


def test_status_names_a_corrupt_member_and_the_cause(store, load):
    store.kill_member(0, 1, 2)
    CORRUPTIONS["control_file"](get_data_path(store, 1))
    for index in (0, 1):
        store.restart_member(index)
    prefix = f"{store.members[1].address}: detached, damaged data"
    (line,) = wait_until(lambda: [line for line in describe_status(store, 0).splitlines() if prefix in line])
    assert "incorrect checksum in control file" in line


def test_primary_with_a_corrupt_page_is_replaced(store, load):
    primary = store.find_primary()
    run_query(store, primary, "CREATE TABLE pages AS SELECT 7 AS value")
    # The rewrite bypasses the cache, so the next query reads the disk.
    run_query(store, primary, "VACUUM FULL pages")
    path = get_data_path(store, primary) / run_query(store, primary, "SELECT pg_relation_filepath('pages')")
    load.wait_for_commits()
    flip_byte(path, 8184)
    with pytest.raises(psycopg.errors.DataCorrupted):
        run_query(store, primary, "SELECT value FROM pages")
    wait_until(lambda: store.find_primary() != primary)
    assert run_query(store, store.find_primary(), "SELECT value FROM pages") == 7


def test_new_primary_with_a_corrupt_page_that_fails_every_clone_is_replaced(store, load):
    primary, corrupt, empty = find_roles(store)
    relative_path = run_query(
        store, corrupt, "SELECT pg_relation_filepath('information_schema.sql_features')"
    )
    flip_byte(get_data_path(store, corrupt) / relative_path, 4000)
    store.wipe_member(empty)
    wait_for_sole_standby(store, load, primary)
    with pause_processes(find_processes(store, primary, "walsender")):
        run_query(
            store, primary, "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'test', '')"
        )
        store.kill_member(primary)
    store.restart_member(empty)
    wait_until(lambda: "checksum" in describe_status(store, corrupt))
    store.restart_member(primary)
    assert store.find_primary() == primary


def test_status_names_a_corrupt_page_whose_primary_resigns_before_the_clone_ends(store, load):
    primary, corrupt, empty = find_roles(store)
    query = "SELECT pg_relation_filepath('information_schema.sql_features')"
    path = get_data_path(store, corrupt) / run_query(store, corrupt, query)
    flip_byte(path, 4000)
    # These empty pages follow the corrupt one in the clone.
    os.truncate(path, 1 << 30)
    store.wipe_member(empty)
    wait_for_sole_standby(store, load, primary)
    store.kill_member(primary)
    store.restart_member(empty)
    wait_until(lambda: "checksum" in read_own_state(store, corrupt).last_error)
    store.restore_members()
    wait_until(lambda: not read_own_state(store, corrupt).last_error)


@pytest.mark.parametrize("name", ["pg_filenode.map", "PG_VERSION"])
def test_member_that_cannot_open_the_client_database_is_cloned(store, load, name):
    primary = store.find_primary()
    database_oid = run_query(store, primary, "SELECT oid FROM pg_database WHERE datname = 'splittune'")
    inode = get_data_path(store, primary).stat().st_ino
    os.truncate(get_data_path(store, primary) / f"base/{database_oid}" / name, 0)
    wait_until(lambda: inode in [path.stat().st_ino for path in list_set_aside_paths(store, primary)], 90)


def test_error_in_local_conf_is_reported_and_causes_no_clone(store, load):
    primary, index, _ = find_roles(store)
    inode = get_data_path(store, index).stat().st_ino
    path = store.members[index].directory / "local.conf"
    log_path = store.directory / f"member{index}.log"
    try:
        for line, cause in (
            ("max_conections = 700", 'unrecognized configuration parameter "max_conections"'),
            ("shared_preload_libraries = absent", 'could not access file "absent"'),
        ):
            path.write_text(line)
            log_offset = len(log_path.read_text())
            store.restart_member(index)
            wait_until(lambda: log_path.read_text()[log_offset:].count("restarting the server") > 4)  # noqa: B023
            assert cause in describe_status(store, primary)
            assert "cloning" not in log_path.read_text()[log_offset:]
    finally:
        path.unlink()
    store.wait_until_healthy()
    assert get_data_path(store, index).stat().st_ino == inode


def test_running_members_ignore_a_staged_local_conf(store, load):
    primary, standby, _ = find_roles(store)
    paths = [member.directory / "local.conf" for member in store.members]
    try:
        for path in paths:
            path.write_text("max_conections = 700")
        store.kill_member(standby)
        wait_for_sole_standby(store, load, primary)
        assert "max_conections" not in describe_status(store, primary)
        # The server that restarts under its supervisor keeps the member's settings too.
        incarnation = read_own_state(store, primary).incarnation
        find_postmaster(store, primary).kill()
        wait_until(lambda: read_own_state(store, primary).incarnation != incarnation)
        load.wait_for_commits()
    finally:
        for path in paths:
            path.unlink()


def test_clone_that_does_not_start_is_not_repeated(store, load):
    primary, index, _ = find_roles(store)
    log_path = store.directory / f"member{index}.log"
    # The setting is in the data, and has no effect until a server starts.
    run_query(store, primary, "ALTER SYSTEM SET shared_preload_libraries = absent")
    store.wipe_member(index)
    log_offset = len(log_path.read_text())
    store.restart_member(index)
    wait_until(lambda: log_path.read_text()[log_offset:].count("restarting the server") > 5)
    run_query(store, primary, "ALTER SYSTEM RESET ALL")
    set_aside_paths = list_set_aside_paths(store, index)
    store.wipe_member(index)
    assert set_aside_paths == []


def test_deposed_primaries_keep_their_unconfirmed_commits_in_at_most_two_copies(store, load):
    primary = store.find_primary()
    old_names = ["000901-unknown", "000902-unconfirmed", "000903-unconfirmed"]
    shutil.rmtree(store.members[primary].directory / "postgres/set-aside", ignore_errors=True)
    for name in old_names:
        (store.members[primary].directory / "postgres/set-aside" / name).mkdir(parents=True)
    with pause_processes(find_processes(store, primary, "walsender")):
        run_query(store, primary, "SET synchronous_commit = local; CREATE TABLE unconfirmed ()")
        store.kill_member(primary)
    store.find_primary()
    store.restore_members()
    names = [path.name for path in list_set_aside_paths(store, primary)]
    assert names == ["000901-unknown", "000903-unconfirmed", "000904-unconfirmed"]


def test_member_with_another_major_version_is_reported_and_clones_nothing(store, load, monkeypatch):
    primary, index, _ = find_roles(store)
    version = find_postgres_version()
    program_directory = store.directory / "bin"
    program_directory.mkdir()
    shutil.copy(find_postgres_directory() / "initdb", program_directory)
    (program_directory / "postgres").write_text("#!/bin/sh\necho 'postgres (PostgreSQL) 99.0'")
    (program_directory / "postgres").chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(program_directory), prepend=os.pathsep)
        store.restart_member(index)
        wait_until(
            lambda: f"needs PostgreSQL {version}, and 99 is installed" in describe_status(store, primary)
        )
        store.wipe_member(index)
        store.restart_member(index)
        wait_until(lambda: f"runs PostgreSQL {version} and this member 99" in describe_status(store, primary))
    assert not get_data_path(store, index).exists()
    store.kill_member(index)
