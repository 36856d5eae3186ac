"""A clone shares its primary's damage, so the intact copy must be compared, elected and kept."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import psycopg
import pytest

from splittune.errors import StoreUnavailableError
from splittune.replication.comparison import ComparisonTarget, CopyComparison
from splittune.replication.local_store import ReplicatedStore
from splittune.replication.records import Role
from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, pause_processes, run_query
from tests.replication.member_faults import (
    flip_byte,
    get_data_path,
    list_set_aside_paths,
    read_own_state,
    recycle_wal,
    wait_for_sole_standby,
)
from tests.replication.test_failover import find_supervisor
from tests.replication.test_undetected_damage import (
    DAMAGES,
    ROW_COUNT,
    assert_repair,
    count_rows_on_members,
    insert_rows,
    lag_standby_and_kill_members,
    write_checkpoints,
)

pytestmark = pytest.mark.replicated_store


def test_commits_resume_promptly_after_two_primaries_in_a_row_are_damaged(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, damaged, intact = find_roles(store)
    DAMAGES["zeroed_block"](get_data_path(store, damaged) / relative_path)
    store.wipe_member(primary)
    store.restart_member(primary)
    assert store.find_primary(timeout_seconds=30) == intact


def test_damaged_voter_with_the_most_wal_votes_for_the_intact_member(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, damaged, intact = find_roles(store)
    DAMAGES["zeroed_block"](get_data_path(store, damaged) / relative_path)
    inode = get_data_path(store, damaged).stat().st_ino
    lag_standby_and_kill_members(store, intact, primary)
    store.wipe_member(primary)
    store.restart_member(primary)
    assert store.find_primary(timeout_seconds=45) == intact
    assert_repair(store, damaged, inode)


def test_clone_that_a_paused_standby_missed_makes_it_compare_its_files(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, paused, cloned = find_roles(store)
    incarnation = read_own_state(store, primary).incarnation
    set_aside_paths = list_set_aside_paths(store, cloned)
    with pause_processes([find_supervisor(store, paused)]):
        wait_until(lambda: len(read_own_state(store, primary).membership.standbys) == 1)
        DAMAGES["zeroed_block"](get_data_path(store, primary) / relative_path)
        # Recycled WAL causes a clone. Unlike a restart of the sole standby, it causes no election.
        with pause_processes(find_processes(store, cloned, "walreceiver")):
            senders = f"pg_stat_replication WHERE application_name ^@ 'member{cloned}'"
            run_query(store, primary, f"SELECT pg_terminate_backend(pid, 5000) FROM {senders}")
            for query in ("SELECT pg_switch_wal()", "CHECKPOINT") * 2:
                run_query(store, primary, query)
            lsn = run_query(store, primary, "SELECT pg_current_wal_lsn()")
            wait_until(lambda: run_query(store, paused, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'"))
            segment = run_query(store, primary, f"SELECT pg_walfile_name('{lsn}')")
            for path in get_data_path(store, primary).glob("pg_wal/" + "[0-9A-F]" * 24):
                if path.name[8:] < segment[8:]:
                    path.unlink()
        wait_until(lambda: list_set_aside_paths(store, cloned) != set_aside_paths, 60)
        wait_until(lambda: read_own_state(store, cloned).role is Role.STANDBY)
    wait_until(lambda: read_own_state(store, primary).incarnation != incarnation, 60)
    store.wait_until_healthy()
    assert count_rows_on_members(store) == [ROW_COUNT] * 3


def test_failed_comparison_after_a_match_is_repeated_soon(store, monkeypatch):
    primary, standby, _ = find_roles(store)
    slot_name = run_query(store, standby, "SHOW primary_slot_name")
    target = ComparisonTarget(store.members[primary].address, slot_name)
    errors, results = [], []

    def compare_servers(*_):
        if errors:
            raise errors.pop()
        results.append(("", ""))
        return results[-1]

    monkeypatch.setattr(CopyComparison, "_compare_servers", compare_servers)
    comparison = CopyComparison(store.members[standby], target, lambda: None)
    try:
        wait_until(lambda: comparison.result)
        errors.append(psycopg.OperationalError("the connection was closed"))
        comparison.skip_interval()
        wait_until(lambda: len(results) == 2)
    finally:
        comparison.cancel()


def create_set_aside_data(store, index, names):
    directory = store.members[index].directory / "postgres/set-aside"
    shutil.rmtree(directory, ignore_errors=True)
    for name in names:
        (directory / name).mkdir(parents=True)


def test_clones_in_one_term_evict_no_data_that_an_election_replaced(store, load):
    primary, standby, outdated = find_roles(store)
    names = ["000001-unconfirmed", "000002-unconfirmed", "000003-outdated", "000004-outdated"]
    create_set_aside_data(store, outdated, names)
    store.kill_member(outdated)
    wait_for_sole_standby(store, load, primary)
    recycle_wal(store, load, primary, standby)
    store.restore_members()
    expected = [*names[:2], "000004-outdated", "000005-outdated"]
    assert [path.name for path in list_set_aside_paths(store, outdated)] == expected


def test_restarted_clone_that_was_never_a_voter_is_not_set_aside(store, load):
    primary, standby, cloned = find_roles(store)
    with contextlib.closing(psycopg.connect(store.url)) as connection:
        # This transaction prevents the clone's comparison.
        connection.execute("CREATE TABLE scratch (value int)")
        connection.execute("SAVEPOINT point; INSERT INTO scratch VALUES (1);" * 100)
        store.wipe_member(cloned)
        store.restart_member(cloned)
        wait_until(lambda: read_own_state(store, cloned).role is Role.STANDBY, 60)
        store.kill_member(cloned)
    inode = get_data_path(store, cloned).stat().st_ino
    recycle_wal(store, load, primary, standby)
    store.restore_members()
    assert get_data_path(store, cloned).stat().st_ino != inode
    assert list_set_aside_paths(store, cloned) == []


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the first comparison to end admits clients")
def test_two_members_with_the_same_damage_await_the_comparison_of_the_third():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        relative_path = insert_rows(store)
        write_checkpoints(store)
        *damaged, intact = find_roles(store)
        lag_standby_and_kill_members(store, intact, 0, 1, 2)
        for index in damaged:
            DAMAGES["zeroed_block"](get_data_path(store, index) / relative_path)
        # These empty pages delay the comparison of the intact member.
        padding_path = get_data_path(store, intact) / "base/1/999999"
        padding_path.touch()
        padding_path.chmod(0o666)
        os.truncate(padding_path, 1 << 30)
        for index in range(3):
            store.restart_member(index)
        with contextlib.suppress(StoreUnavailableError):
            assert store.find_primary(timeout_seconds=40) == intact


@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="two disks count as empty")
@pytest.mark.parametrize("offset", [pytest.param(8000, id="row"), pytest.param(3, id="page_lsn")])
def test_standby_with_an_incorrect_checksum_keeps_the_quorum_of_a_new_primary(offset):
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        relative_path = insert_rows(store)
        write_checkpoints(store)
        primary, corrupt, empty = find_roles(store)
        lag_standby_and_kill_members(store, corrupt, 0, 1, 2)
        store.wipe_member(empty)
        flip_byte(get_data_path(store, corrupt) / relative_path, offset)
        inode = get_data_path(store, corrupt).stat().st_ino
        for index in range(3):
            store.restart_member(index)
        assert store.find_primary(timeout_seconds=60) == primary
        assert_repair(store, corrupt, inode)


@pytest.mark.parametrize(
    "is_corrupt_restarted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=StoreUnavailableError, reason="a restart forgets the incorrect checksum"
            ),
        ),
    ],
)
def test_corrupt_standby_is_not_elected_after_a_failover_during_its_clone(is_corrupt_restarted):
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        relative_path = insert_rows(store)
        write_checkpoints(store)
        primary, successor, corrupt = find_roles(store)
        flip_byte(get_data_path(store, corrupt) / relative_path, 8000)
        inode = get_data_path(store, corrupt).stat().st_ino
        # This sparse file makes the clone last until its source is killed.
        padding_path = get_data_path(store, successor) / "padding"
        padding_path.touch()
        padding_path.chmod(0o666)
        os.truncate(padding_path, 1 << 30)
        lag_standby_and_kill_members(store, corrupt, primary)
        wait_until((store.members[corrupt].directory / "postgres/partial/padding").exists, 60)
        store.kill_member(successor)
        padding_path.unlink()
        if is_corrupt_restarted:
            store.kill_member(corrupt)
            store.restart_member(corrupt)
        for index in (successor, primary):
            store.restart_member(index)
        assert store.find_primary(timeout_seconds=60) != corrupt
        assert_repair(store, corrupt, inode)


@pytest.mark.xfail(strict=False, raises=StoreUnavailableError, reason="a damaged member has the newest term")
def test_intact_former_primary_is_elected_after_both_standbys_fail_as_primaries():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        relative_path = insert_rows(store)
        with psycopg.connect(store.url, autocommit=True) as connection:
            connection.execute("CREATE INDEX ON numbers (value)")
        write_checkpoints(store)
        primary, *standbys = find_roles(store)
        term_number = read_own_state(store, primary).term.number
        for block_number, index in enumerate(standbys):
            with (get_data_path(store, index) / relative_path).open("r+b") as file:
                os.pwrite(file.fileno(), bytes(8192), 8192 * block_number)
        store.kill_member(primary)
        wait_until(lambda: read_own_state(store, standbys[0]).term.number > term_number)
        store.restart_member(primary)
        assert store.find_primary(timeout_seconds=30) == primary
