"""Data that only seems damaged may be the last copy of a commit, so no election may ignore it."""

import os

import pytest
from msgspec.structs import replace

from splittune.errors import StoreUnavailableError
from splittune.replication import rule
from splittune.replication.data_directory import DATA_PATH, DataDirectory
from splittune.replication.diagnosis import FailureDiagnosis
from splittune.replication.records import LogOrigin, MemberState, ServerStatus, Term
from splittune.replication.recovery import select_survivors
from splittune.replication.settings import MemberAddress, MemberSettings
from splittune.replication.status import StoreStatus, describe_store
from splittune.replication.transitions import advance_member, force_membership
from tests.polling import wait_until
from tests.replicated_store_fixture import find_roles, run_query
from tests.replication.member_faults import flip_byte, get_data_path, read_own_state
from tests.replication.test_rule import assert_full_recovery, start_store
from tests.replication.test_undetected_damage import ROW_COUNT, count_rows_on_members, insert_rows


@pytest.fixture
def settings(tmp_path):
    address, *peers = (MemberAddress(host="127.0.0.1", port=port) for port in (5440, 5442, 5444))
    return MemberSettings(address=address, peers=tuple(peers), directory=tmp_path, secret="0" * 64)


@pytest.mark.parametrize(("next_message", "expected"), [("port in use", True), ("another failure", False)])
def test_data_is_damaged_only_if_it_fails_again_after_the_trial(
    settings, monkeypatch, next_message, expected
):
    monkeypatch.setattr(FailureDiagnosis, "_can_start_with_new_data", lambda self: True)
    diagnosis = FailureDiagnosis(settings, lambda: None)
    assert not any(diagnosis.is_data_damaged(ChildProcessError("port in use")) for _ in range(3))
    assert diagnosis.is_data_damaged(ChildProcessError(next_message)) == expected


def test_unreadable_data_directory_is_not_empty(settings, monkeypatch):
    (settings.directory / DATA_PATH).mkdir(parents=True)

    def deny_access(path):
        raise PermissionError(path)

    with monkeypatch.context() as patch, pytest.raises(PermissionError):
        patch.setattr(os, "scandir", deny_access)
        patch.setattr(os, "listdir", deny_access)
        DataDirectory(settings)


@pytest.mark.replicated_store
def test_damaged_data_with_the_last_copy_of_commits_is_awaited_until_it_is_repaired(store):
    primary, damaged, outdated = find_roles(store)
    store.snapshot_member(primary)
    store.kill_member(outdated)
    insert_rows(store)
    lsn = run_query(store, primary, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
    wait_until(lambda: read_own_state(store, damaged).origin.confirmed_position[1] >= lsn)
    store.kill_member(primary, damaged)
    store.roll_back_member(primary)
    control_path = get_data_path(store, damaged) / "global/pg_control"
    flip_byte(control_path, 40)
    for index in range(3):
        store.restart_member(index)
    wait_until(lambda: read_own_state(store, damaged).is_damaged, 60)
    with pytest.raises(StoreUnavailableError):
        store.find_primary(timeout_seconds=10)
    store.kill_member(damaged)
    flip_byte(control_path, 40)
    store.restore_members()
    assert count_rows_on_members(store) == [ROW_COUNT] * 3


@pytest.mark.parametrize(("received_lsn", "is_recorded"), [(999_999, False), (1_000_000, True)])
def test_standby_with_a_lagging_replay_records_the_commits_that_it_has_flushed(received_lsn, is_recorded):
    model, primary_index, standby_index, _ = start_store(0)
    primary, standby = model.processes[primary_index].state, model.processes[standby_index].state
    position = (primary.term, 1_000_000)
    primary = replace(primary, origin=replace(primary.origin, confirmed_position=position))
    replayed_lsn = len(model.disks[standby_index].wal)
    server = ServerStatus(origin=standby.origin, lsn=replayed_lsn, received_lsn=received_lsn)
    state = advance_member(standby, server, [primary], {})
    assert state.origin.confirmed_position == (position if is_recorded else standby.origin.confirmed_position)


def damage_last_copy(seed):
    """Return the model, and the index and earlier disk of the member with the last copy of some commits."""
    model, primary, damaged, outdated = start_store(seed)
    model.snapshot_member(primary)
    model.kill_member(outdated)
    assert model.makes_progress()
    model.kill_member(damaged)
    model.roll_back_member(primary)
    disk = model.disks[damaged]
    model.corrupt_member(damaged)
    model.restore_members()
    assert not model.makes_progress()
    return model, damaged, disk


def test_election_awaits_damaged_data_with_the_last_copy_of_commits():
    for seed in range(20):
        model, damaged, disk = damage_last_copy(seed)
        model.disks[damaged] = disk
        model.crash_member(damaged)
        assert_full_recovery(model)


@pytest.mark.parametrize("index", range(3))
def test_forced_recovery_gives_up_the_commits_of_damaged_data(index):
    model, damaged, _ = damage_last_copy(0)
    process = model.processes[index]
    status = StoreStatus(
        addresses=["a", "b", "c"], own_state=process.state, peer_states=list(process.peer_states.values())
    )
    assert f"damaged data of {'abc'[damaged]} has confirmed commits" in describe_store(status)
    incarnations = frozenset(state.incarnation for state in select_survivors(status))
    model.confirmed_wal = ()
    model.apply_state(force_membership(process.state, incarnations))
    assert_full_recovery(model)


@pytest.mark.parametrize(("store_id", "expected"), [("own", True), ("other", False)])
def test_damaged_data_of_another_store_is_not_awaited(store_id, expected):
    term = Term(1, "primary")
    origin = LogOrigin(store_id="own", source_term=term, synced_term=term)
    candidate = MemberState(index=0, incarnation="candidate", origin=origin, end_lsn=10)
    damaged_origin = replace(origin, store_id=store_id, confirmed_position=(term, 20))
    damaged = MemberState(index=1, incarnation="", end_lsn=0, is_damaged=True, damaged_origin=damaged_origin)
    assert rule.lacks_commits_of_damaged_disk(candidate, damaged) == expected
