"""Damage that checksums miss is found by a comparison, and reaches no intact copy."""

import contextlib
import os
import random
import shutil
import struct

import psycopg
import pytest

from splittune.replication.comparison import (
    ComparisonTarget,
    CopyComparison,
    find_missing_pages,
    parse_committed_xids,
)
from splittune.replication.credentials import CLIENT_DATABASE, build_superuser_options
from splittune.replication.integrity import IntegrityCheck, find_commit_log_damage
from splittune.replication.records import Membership, MemberState, Role, Term
from splittune.replication.server_configuration import build_role_parameters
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

PAGE_BYTES = 8192
ROW_COUNT = 1000


def overwrite_last_block(path, content):
    with path.open("r+b") as file:
        file.seek(-PAGE_BYTES, os.SEEK_END)
        file.write(content)


DAMAGES = {
    "none": lambda path: None,
    "zeroed_block": lambda path: overwrite_last_block(path, bytes(PAGE_BYTES)),
    "misdirected_block": lambda path: path.write_bytes(
        path.read_bytes()[-PAGE_BYTES:] + path.read_bytes()[PAGE_BYTES:]
    ),
    "truncated_file": lambda path: os.truncate(path, PAGE_BYTES),
    "unreadable_file": lambda path: path.chmod(0),
    "missing_file": lambda path: path.unlink(),
    "zeroed_commit_log": lambda path: overwrite_last_block(
        path.parents[2] / "pg_xact/0000",
        (path.parents[2] / "pg_xact/0000").read_bytes()[:190].ljust(8192, b"\0"),
    ),
    "random_commit_log": lambda path: overwrite_last_block(
        path.parents[2] / "pg_xact/0000", random.Random(0).randbytes(PAGE_BYTES)
    ),
}


def connect_to_member(store, index):
    options = build_superuser_options(store.members[index]) | {"dbname": CLIENT_DATABASE}
    return psycopg.connect(**options, autocommit=True)


def insert_rows(store):
    """Return the path of the table's file."""
    with psycopg.connect(store.url, autocommit=True) as connection:
        # Vacuum would log images of the pages, whose replay repairs them.
        connection.execute("CREATE TABLE IF NOT EXISTS numbers (value int) WITH (autovacuum_enabled = off)")
        for _ in range(100):
            connection.execute("INSERT INTO numbers SELECT generate_series(1, %s)", [ROW_COUNT // 100])
        return connection.execute("SELECT pg_relation_filepath('numbers')").fetchone()[0]


def wait_for_replay(store):
    primary, *standbys = find_roles(store)
    lsn = run_query(store, primary, "SELECT pg_current_wal_lsn()")
    wait_until(
        lambda: all(run_query(store, i, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'") for i in standbys)
    )


def write_checkpoints(store):
    """Write all pages to all disks, so that no replay restores one."""
    for index in find_roles(store):
        run_query(store, index, "CHECKPOINT")
        wait_for_replay(store)


def count_rows_on_members(store):
    wait_for_replay(store)
    row_counts = []
    for index in range(3):
        with connect_to_member(store, index) as connection:
            row_counts.append(connection.execute("SELECT count(*) FROM numbers").fetchone()[0])
    return row_counts


def assert_repair(store, index, inode):
    store.restore_members()
    insert_rows(store)
    assert count_rows_on_members(store) == [2 * ROW_COUNT] * 3
    assert inode in [path.stat().st_ino for path in list_set_aside_paths(store, index)]


def lag_standby_and_kill_members(store, lagging, *indices):
    senders = f"pg_stat_replication WHERE application_name ^@ 'member{lagging}'"
    primary = store.find_primary()
    with pause_processes(find_processes(store, lagging, "walreceiver")):
        run_query(store, primary, f"SELECT pg_terminate_backend(pid, 5000) FROM {senders}")
        run_query(store, primary, "SELECT pg_logical_emit_message(true, 'test', '')")
        store.kill_member(*indices)


@pytest.mark.replicated_store
@pytest.mark.parametrize("damage", ["zeroed_block", "misdirected_block", "missing_file", "random_commit_log"])
def test_standby_that_returns_with_damage_is_cloned(store, damage):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    _, index, _ = find_roles(store)
    store.kill_member(index)
    DAMAGES[damage](get_data_path(store, index) / relative_path)
    assert_repair(store, index, get_data_path(store, index).stat().st_ino)


@pytest.mark.replicated_store
@pytest.mark.parametrize("damage", ["truncated_file", "unreadable_file", "zeroed_commit_log"])
def test_damaged_member_with_the_newest_wal_serves_no_client(store, load, damage):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary = store.find_primary()
    with pause_processes(find_processes(store, primary, "walsender")):
        record = "pg_logical_emit_message(true, 'test', '')"
        run_query(store, primary, f"SET synchronous_commit = local; SELECT {record}")
        store.kill_member(0, 1, 2)
    DAMAGES[damage](get_data_path(store, primary) / relative_path)
    assert_repair(store, primary, get_data_path(store, primary).stat().st_ino)


@pytest.mark.replicated_store
def test_standby_that_is_damaged_while_it_runs_serves_no_client(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, damaged, other = find_roles(store)
    DAMAGES["truncated_file"](get_data_path(store, damaged) / relative_path)
    inode = get_data_path(store, damaged).stat().st_ino
    lag_standby_and_kill_members(store, other, primary)
    assert_repair(store, damaged, inode)


def elect_damaged_sole_standby(store, load, relative_path, damage, *, misses_election=False):
    """Elect a damaged standby with a member that must clone it. Return it and its data's inode."""
    write_checkpoints(store)
    primary, damaged, absent = find_roles(store)
    store.kill_member(absent)
    wait_for_sole_standby(store, load, primary)
    if misses_election:
        store.restart_member(primary)
        primary = store.find_primary()
        (damaged,) = {0, 1, 2} - {primary, absent}
        wait_for_sole_standby(store, load, primary)
    else:
        store.wipe_member(absent)
    DAMAGES[damage](get_data_path(store, damaged) / relative_path)
    inode = get_data_path(store, damaged).stat().st_ino
    with pause_processes(find_processes(store, primary, "walsender")):
        record = "pg_logical_emit_message(true, 'test', '')"
        run_query(store, primary, f"SET synchronous_commit = local; SELECT {record}")
        store.kill_member(primary)
    store.restart_member(absent)
    wait_until(lambda: read_own_state(store, damaged).role is Role.PRIMARY)
    wait_until(
        lambda: (state := read_own_state(store, damaged)).last_error or state.membership.is_established
    )
    return damaged, inode


@pytest.mark.replicated_store
@pytest.mark.parametrize(
    ("relation", "damage", "misses_election"),
    [
        ("numbers", "zeroed_block", True),
        ("numbers", "truncated_file", False),
        ("numbers_index", "zeroed_block", False),
    ],
)
def test_clones_do_not_copy_the_damage_of_a_new_primary(store, load, relation, damage, misses_election):
    insert_rows(store)
    with psycopg.connect(store.url, autocommit=True) as connection:
        connection.execute("CREATE INDEX numbers_index ON numbers (value)")
        ((relative_path,),) = connection.execute("SELECT pg_relation_filepath(%s)", [relation])
    damaged, inode = elect_damaged_sole_standby(
        store, load, relative_path, damage, misses_election=misses_election
    )
    assert f"{relative_path} lacks block" in read_own_state(store, damaged).last_error
    assert_repair(store, damaged, inode)


@pytest.mark.replicated_store
def test_two_old_disks_do_not_replace_a_primary_that_fails_its_check(store, load):
    relative_path = insert_rows(store)
    with psycopg.connect(store.url, autocommit=True) as connection:
        connection.execute("CREATE INDEX ON numbers (value)")
    write_checkpoints(store)
    content = (get_data_path(store, store.find_primary()) / relative_path).read_bytes()
    for index in range(3):
        store.snapshot_member(index)
    store.restore_members()
    *_, absent = find_roles(store)
    damaged, _ = elect_damaged_sole_standby(store, load, relative_path, "zeroed_block", misses_election=True)
    (restored,) = {0, 1, 2} - {damaged, absent}
    store.roll_back_member(restored)
    store.restart_member(restored)
    assert load.count_new_commits(20) == 0
    store.kill_member(damaged)
    (get_data_path(store, damaged) / relative_path).write_bytes(content)
    store.restore_members()
    assert count_rows_on_members(store) == [ROW_COUNT] * 3


@pytest.mark.replicated_store
def test_damaged_primary_is_replaced_after_its_second_election(store, load):
    relative_path = insert_rows(store)
    with psycopg.connect(store.url, autocommit=True) as connection:
        connection.execute("CREATE INDEX ON numbers (value)")
    *_, absent = find_roles(store)
    damaged, _ = elect_damaged_sole_standby(store, load, relative_path, "zeroed_block", misses_election=True)
    (primary,) = {0, 1, 2} - {damaged, absent}
    term = read_own_state(store, damaged).term
    store.kill_member(absent)
    wait_until(lambda: read_own_state(store, damaged).role is Role.DETACHED)
    store.restart_member(absent)
    wait_until(lambda: (state := read_own_state(store, damaged)).primary_damage and state.term > term)
    store.restart_member(primary)
    commit_count = load.count_new_commits(20)
    store.wipe_member(damaged)
    assert commit_count


@pytest.mark.replicated_store
def test_clones_do_not_copy_a_missing_oldest_commit_log(store, tmp_path):
    """The check sees an empty `pg_xact` beside the primary's other files."""
    primary = store.find_primary()
    for name in ("base", "global"):
        (tmp_path / name).symlink_to(get_data_path(store, primary) / name)
    options = build_superuser_options(store.members[primary])
    check = IntegrityCheck(tmp_path, lambda **changes: psycopg.connect(**options | changes, autocommit=True))
    wait_until(lambda: check.damage is not None)
    assert check.damage == "pg_xact/0000 is missing"


@pytest.mark.replicated_store
@pytest.mark.parametrize("encoding", ["SQL_ASCII", "MULE_INTERNAL"])
def test_database_with_an_unusual_encoding_is_checked(store, load, encoding):
    run_query(
        store,
        store.find_primary(),
        f"CREATE DATABASE other ENCODING {encoding} LOCALE 'C' TEMPLATE template0",
    )
    elected, _ = elect_damaged_sole_standby(store, load, insert_rows(store), "none")
    assert store.find_primary() == elected
    run_query(store, elected, "DROP DATABASE other WITH (FORCE)")


@pytest.mark.replicated_store
def test_transaction_with_many_savepoints_is_no_damage(store, tmp_path):
    insert_rows(store)
    primary = store.find_primary()
    with psycopg.connect(store.url) as connection:
        ((first_xid,),) = connection.execute("SELECT txid_current()")
        connection.execute("""
            DO $$ BEGIN FOR value IN 1..40000 LOOP
                BEGIN INSERT INTO numbers VALUES (value); EXCEPTION WHEN OTHERS THEN RAISE; END;
            END LOOP; END $$
        """)
        run_query(store, primary, "CHECKPOINT")
        timestamp_xid = run_query(store, primary, "SELECT oldest_commit_ts_xid FROM pg_control_checkpoint()")
        data_path = get_data_path(store, primary)
        xids = (first_xid, first_xid + 40000, int(timestamp_xid))
        assert not any(find_commit_log_damage(data_path, *xids))
    run_query(store, primary, "CHECKPOINT")
    # Now that the savepoints have committed, the same zeros are damage.
    (tmp_path / "pg_xact").mkdir()
    statuses = (data_path / "pg_xact/0000").read_bytes()
    start = first_xid // 4 + 1000
    (tmp_path / "pg_xact/0000").write_bytes(statuses[:start] + bytes(4096) + statuses[start + 4096 :])
    (tmp_path / "pg_commit_ts").symlink_to(data_path / "pg_commit_ts")
    assert any(find_commit_log_damage(tmp_path, *xids))


@pytest.mark.parametrize(
    ("oldest_timestamp_xid", "file_page_count", "is_damaged"),
    [(3, 32, False), (2**32 - 1000, 32, False), (0, 32, True), (8, 32, True), (3, 20, True)],
)
def test_zeroed_commit_log_is_damage_unless_timestamps_were_recorded(
    tmp_path, oldest_timestamp_xid, file_page_count, is_damaged
):
    for path, content in (
        (tmp_path / "pg_xact/0000", b"\x55" + bytes(4096)),
        (tmp_path / "pg_commit_ts/0000", (b"\1" * 40).ljust(file_page_count * PAGE_BYTES, b"\0")),
    ):
        path.parent.mkdir()
        path.write_bytes(content)
    assert any(find_commit_log_damage(tmp_path, 3, 4 * 4097, oldest_timestamp_xid)) == is_damaged


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only commit timestamps explain the zeros")
def test_open_savepoints_are_no_damage_in_a_store_without_commit_timestamps(tmp_path):
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0000").write_bytes(b"\x55" + bytes(4096))
    assert not any(find_commit_log_damage(tmp_path, 3, 4 * 4097))


def test_commit_log_that_vacuum_truncated_after_the_checkpoint_is_no_damage(tmp_path):
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0001").write_bytes(b"\x55" * PAGE_BYTES)
    assert not any(find_commit_log_damage(tmp_path, 700, 2**20 + 4 * PAGE_BYTES))


@pytest.mark.replicated_store
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an index or another copy shows the loss")
def test_clones_do_not_copy_the_damage_of_a_table_without_an_index(store, load):
    elect_damaged_sole_standby(store, load, insert_rows(store), "zeroed_block")
    store.restore_members()
    # The primary still has the block in its cache.
    with connect_to_member(store, find_roles(store)[1]) as connection:
        assert connection.execute("SELECT count(*) FROM numbers").fetchone() == (ROW_COUNT,)


@pytest.mark.replicated_store
def test_clone_of_a_damaged_primary_keeps_the_intact_data_that_it_replaces(store, load):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, damaged, outdated = find_roles(store)
    store.kill_member(outdated)
    content = (get_data_path(store, outdated) / relative_path).read_bytes()
    wait_for_sole_standby(store, load, primary)
    recycle_wal(store, load, primary, damaged)
    DAMAGES["zeroed_block"](get_data_path(store, damaged) / relative_path)
    store.wipe_member(primary)
    store.restart_member(outdated)
    assert store.find_primary() == damaged
    copies = store.members[outdated].directory.glob(f"postgres/set-aside/*/{relative_path}")
    assert any(path.read_bytes() == content for path in copies)


def clone_damaged_primary(store, primary, cloned):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    store.wipe_member(cloned)
    wait_until(lambda: len(read_own_state(store, primary).membership.standbys) == 1)
    DAMAGES["zeroed_block"](get_data_path(store, primary) / relative_path)
    store.restart_member(cloned)


@pytest.mark.replicated_store
def test_damaged_clone_that_was_never_a_voter_clones_the_next_primary(store):
    relative_path = insert_rows(store)
    primary, _, cloned = find_roles(store)
    with contextlib.closing(psycopg.connect(store.url)) as connection:
        # This transaction prevents the clone's comparison until the failover.
        connection.execute("CREATE TABLE scratch (value int)")
        connection.execute("SAVEPOINT point; INSERT INTO scratch VALUES (1);" * 100)
        store.wipe_member(cloned)
        store.restart_member(cloned)
        wait_until(lambda: read_own_state(store, cloned).role is Role.STANDBY, 60)
        DAMAGES["zeroed_block"](get_data_path(store, cloned) / relative_path)
        store.kill_member(primary)
    store.restart_member(primary)
    store.find_primary()
    with psycopg.connect(store.url) as connection:
        assert connection.execute("SELECT count(*) FROM numbers").fetchone() == (ROW_COUNT,)
    insert_rows(store)
    store.restore_members()
    assert count_rows_on_members(store) == [2 * ROW_COUNT] * 3


@pytest.mark.replicated_store
def test_clone_of_a_serving_primary_makes_the_other_standby_compare_its_files(store):
    primary, _, cloned = find_roles(store)
    incarnation = read_own_state(store, primary).incarnation
    clone_damaged_primary(store, primary, cloned)
    wait_until(lambda: read_own_state(store, primary).incarnation != incarnation, 60)
    store.wait_until_healthy()
    assert count_rows_on_members(store) == [ROW_COUNT] * 3


@pytest.mark.replicated_store
def test_clone_in_the_same_term_keeps_the_data_that_it_replaces(store, load):
    primary, standby, outdated = find_roles(store)
    store.kill_member(outdated)
    inode = get_data_path(store, outdated).stat().st_ino
    wait_for_sole_standby(store, load, primary)
    recycle_wal(store, load, primary, standby)
    store.restore_members()
    names = {path.stat().st_ino: path.name for path in list_set_aside_paths(store, outdated)}
    assert names.get(inode, "").endswith("outdated")


@pytest.mark.replicated_store
@pytest.mark.parametrize("damage", ["syntax", "switch_lsn", "missing_file"])
def test_damaged_timeline_history_reaches_no_other_member(store, load, damage):
    primary, damaged, other = find_roles(store)
    load.wait_for_commits(400)
    path = max(get_data_path(store, damaged).glob("pg_wal/*.history"))
    content = path.read_bytes()
    if damage == "missing_file":
        path.unlink()
    else:
        path.write_bytes(b"q" + content[1:] if damage == "syntax" else content.replace(b"\t0/", b"\t1/"))
    lag_standby_and_kill_members(store, other, primary)
    assert store.find_primary() == damaged
    assert max(get_data_path(store, other).glob("pg_wal/*.history")).read_bytes().startswith(content)


@pytest.mark.replicated_store
def test_standby_that_cannot_write_a_checkpoint_is_cloned(store):
    relative_path = insert_rows(store)
    wait_for_replay(store)
    primary, damaged, _ = find_roles(store)
    DAMAGES["missing_file"](get_data_path(store, damaged) / relative_path)
    inode = get_data_path(store, damaged).stat().st_ino
    lag_standby_and_kill_members(store, damaged, primary)
    assert_repair(store, damaged, inode)


@pytest.mark.replicated_store
def test_new_primary_that_cannot_write_a_checkpoint_is_replaced(store, load):
    primary, faulty, other = find_roles(store)
    # Only a checkpoint reads this directory.
    path = get_data_path(store, faulty) / "pg_logical/snapshots"
    path.chmod(0)
    try:
        lag_standby_and_kill_members(store, other, primary)
        wait_until(lambda: not run_query(store, faulty, "SELECT pg_is_in_recovery()"))
        store.wipe_member(primary)
        store.restart_member(primary)
        assert store.find_primary() != faulty
    finally:
        path.chmod(0o700)


@pytest.mark.replicated_store
def test_server_whose_checkpointer_is_paused_is_restarted(store, load):
    _, index, _ = find_roles(store)
    incarnation = read_own_state(store, index).incarnation
    with pause_processes(find_processes(store, index, "checkpointer")):
        wait_until(lambda: read_own_state(store, index).incarnation != incarnation)


@pytest.mark.replicated_store
def test_only_a_compared_primary_runs_autovacuum(store):
    primary, *standbys = find_roles(store)
    wait_until(lambda: run_query(store, primary, "SHOW autovacuum") == "on")
    assert [run_query(store, index, "SHOW autovacuum") for index in standbys] == ["off", "off"]
    elected = MemberState(
        index=0, incarnation="a", role=Role.PRIMARY, membership=Membership(term=Term(1, "a"))
    )
    assert build_role_parameters(store.members[0], elected, None)["autovacuum"] == "off"


@pytest.mark.replicated_store
def test_standby_with_the_file_of_a_dropped_table_deposes_no_primary(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, standby, _ = find_roles(store)
    incarnation = read_own_state(store, primary).incarnation
    store.kill_member(standby)
    path = get_data_path(store, standby) / relative_path
    path.with_name("999999").write_bytes(path.read_bytes())
    store.restore_members()
    path.with_name("999999").unlink(missing_ok=True)
    assert read_own_state(store, primary).incarnation == incarnation


@pytest.mark.replicated_store
def test_standby_with_files_of_an_uncommitted_database_deposes_no_primary(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, standby, _ = find_roles(store)
    incarnation = read_own_state(store, primary).incarnation
    store.kill_member(standby)
    directory = get_data_path(store, standby) / "base/999999"
    directory.mkdir()
    (directory / "112").write_bytes((get_data_path(store, standby) / relative_path).read_bytes())
    store.restore_members()
    shutil.rmtree(directory, ignore_errors=True)
    assert read_own_state(store, primary).incarnation == incarnation


@pytest.mark.replicated_store
def test_vacuumed_and_unlogged_tables_are_no_damage(store, load):
    with psycopg.connect(store.url, autocommit=True) as connection:
        connection.execute("""
            CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY);
            CREATE TABLE partitioned (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE items (id int PRIMARY KEY, category int);
            CREATE INDEX ON items (category);
            CREATE INDEX ON items USING hash (id);
            INSERT INTO items SELECT id, id / 100 FROM generate_series(1, 30000) AS id;
            DELETE FROM items WHERE id NOT BETWEEN 10000 AND 20000
        """)
        connection.execute("VACUUM items")
        ((relative_path,),) = connection.execute("SELECT pg_relation_filepath('items_pkey')")
    write_checkpoints(store)
    primary, standby, empty = find_roles(store)
    with (get_data_path(store, standby) / relative_path).open("ab") as file:
        file.write(bytes(PAGE_BYTES))
    store.wipe_member(empty)
    wait_for_sole_standby(store, load, primary)
    store.kill_member(primary)
    store.restart_member(empty)
    assert store.find_primary() == standby


@pytest.mark.replicated_store
def test_table_whose_drop_waits_for_a_standby_is_no_damage(store):
    insert_rows(store)
    write_checkpoints(store)
    primary, returning, counted = find_roles(store)
    store.kill_member(returning)
    wait_until(lambda: "," not in run_query(store, primary, "SHOW synchronous_standby_names"))
    inode = get_data_path(store, returning).stat().st_ino
    with (
        contextlib.closing(connect_to_member(store, primary)) as connection,
        pause_processes(find_processes(store, counted, "walreceiver")),
    ):
        connection.pgconn.send_query(b"DROP TABLE numbers")
        store.restart_member(returning)
        wait_until(lambda: read_own_state(store, returning).is_unverified)
        wait_until(lambda: not read_own_state(store, returning).is_unverified)
    assert get_data_path(store, returning).stat().st_ino == inode


@pytest.mark.replicated_store
def test_damage_under_a_serving_primary_is_found_by_a_later_comparison(store, monkeypatch):
    monkeypatch.setattr("splittune.replication.comparison._MIN_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr("splittune.replication.comparison._MAX_DUTY_CYCLE", 1.0)
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, standby, _ = find_roles(store)
    slot_name = run_query(store, standby, "SHOW primary_slot_name")
    target = ComparisonTarget(store.members[primary].address, slot_name)
    comparison = CopyComparison(store.members[standby], target, lambda: None)
    try:
        assert wait_until(lambda: comparison.result) == ("", "")
        DAMAGES["zeroed_block"](get_data_path(store, primary) / relative_path)
        assert f"{relative_path} lacks block" in wait_until(lambda: comparison.result.primary_damage)
    finally:
        comparison.cancel()


@pytest.mark.replicated_store
def test_standby_that_returns_with_an_incorrect_checksum_is_cloned(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    _, index, _ = find_roles(store)
    store.kill_member(index)
    flip_byte(get_data_path(store, index) / relative_path, PAGE_BYTES - 8)
    inode = get_data_path(store, index).stat().st_ino
    store.restore_members()
    assert get_data_path(store, index).stat().st_ino != inode


@pytest.mark.replicated_store
def test_standby_that_returns_with_a_random_page_header_is_cloned(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, index, _ = find_roles(store)
    incarnation = read_own_state(store, primary).incarnation
    store.kill_member(index)
    overwrite_last_block(get_data_path(store, index) / relative_path, random.Random(0).randbytes(512))
    inode = get_data_path(store, index).stat().st_ino
    store.restore_members()
    assert get_data_path(store, index).stat().st_ino != inode
    assert read_own_state(store, primary).incarnation == incarnation


@pytest.mark.replicated_store
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the insert precedes the next comparison")
def test_file_that_is_truncated_under_the_primary_erases_no_copy(store):
    insert_rows(store)
    with psycopg.connect(store.url, autocommit=True) as connection:
        # The rewrite bypasses the cache, so the next query reads the disk.
        connection.execute("VACUUM FULL numbers")
        ((relative_path,),) = connection.execute("SELECT pg_relation_filepath('numbers')")
    os.truncate(get_data_path(store, store.find_primary()) / relative_path, 0)
    insert_rows(store)
    assert max(count_rows_on_members(store)) == 2 * ROW_COUNT


@pytest.mark.parametrize(
    ("page", "reference_page", "is_missing"),
    [
        (None, (50, 7), True),
        ((0, 0), (50, 7), True),
        ((40, 6), (50, 7), True),
        ((40, 7), (50, 7), False),
        ((60, 8), (50, 7), False),
        ((0, 0), (101, 7), False),
        (None, (0, 7), False),
    ],
)
def test_page_is_missing_if_it_lacks_a_write_before_the_checkpoint(page, reference_page, is_missing):
    headers, reference = (struct.pack("=III", 0, *item) if item else b"" for item in (page, reference_page))
    assert list(find_missing_pages(headers, reference, redo_lsn=100)) == [(0, 50)] * is_missing


@pytest.mark.parametrize(
    ("block", "is_damaged"),
    [
        pytest.param(b"\x56" * 3096 + bytes(1000), False, id="crash"),
        pytest.param(bytes(4096), True, id="zeroed"),
        pytest.param(b"", True, id="truncated"),
        pytest.param(random.Random(0).randbytes(4096), True, id="random"),
    ],
)
def test_commit_log_is_checked_without_another_copy(tmp_path, block, is_damaged):
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0000").write_bytes(b"\x55" * 4096 + block)
    assert any(find_commit_log_damage(tmp_path, 700, 4 * PAGE_BYTES)) == is_damaged


def test_only_committed_transactions_in_the_range_are_compared():
    # From the low bits: committed, aborted, in progress, sub-committed; then four that are committed.
    segment = bytes([0b11_00_10_01, 0b01_01_01_01])
    assert parse_committed_xids(segment, 0, 6) == 0b01_01_00_00_00_01
    assert parse_committed_xids(segment, 5, 100) == 0b01_01_01_00 << 8
