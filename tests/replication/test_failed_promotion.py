"""A member whose promotion fails must not prevent the election of another."""

import itertools
import types
from unittest import mock

import pytest
from msgspec.structs import replace

from splittune.replication import watchdog
from splittune.replication.credentials import write_tls_files
from splittune.replication.records import LogOrigin, MemberState, Role, ServerStatus, Term
from splittune.replication.settings import MemberAddress, MemberSettings
from splittune.replication.supervisor import _Supervisor
from splittune.replication.transitions import advance_member
from tests.replication.test_rule import assert_full_recovery, start_store

FAILED_TERM = Term(2, "exited")
ORIGIN = LogOrigin(source_term=Term(1), synced_term=Term(1))


def fail_promotions(monkeypatch, model, index):
    apply_state = model.apply_state

    def apply_state_or_crash(state, crash_probability=0.0):
        if state.index == index and state.role is Role.PRIMARY:
            # The supervisor saves the origin before the promotion, which then writes no record.
            model.disks[state.index].origin = state.origin
            model.crash_member(state.index)
        else:
            apply_state(state, crash_probability)

    monkeypatch.setattr(model, "apply_state", apply_state_or_crash)


@pytest.mark.parametrize("has_full_disk", [False, True])
def test_standby_that_cannot_create_a_wal_segment_prevents_no_failover(monkeypatch, has_full_disk):
    model, *_ = start_store(0)
    # Member 0 becomes a standby, and ranks first among equal WALs.
    model.kill_member(0)
    assert model.makes_progress()
    assert_full_recovery(model)
    primary = model.find_primary()
    for index in range(3):
        model.disks[index].wal = model.disks[primary].wal
    if has_full_disk:
        fail_promotions(monkeypatch, model, 0)
    model.kill_member(primary)
    model.run_events(40)
    model.start_member(primary)
    assert model.makes_progress()


NEWEST_WAL_WINS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no older WAL may be elected")


@pytest.mark.parametrize("has_full_disk", [False, pytest.param(True, marks=NEWEST_WAL_WINS)])
def test_former_primary_that_cannot_create_a_wal_segment_prevents_no_restart(monkeypatch, has_full_disk):
    model, *_ = start_store(0)
    primary = model.find_primary()
    for index in {0, 1, 2} - {primary}:
        model.kill_member(index)
    model.run_events(200)
    model.kill_member(primary)
    if has_full_disk:
        fail_promotions(monkeypatch, model, primary)
    for index in range(3):
        model.start_member(index)
    assert model.makes_progress()


@pytest.mark.parametrize(
    ("term", "end_lsns", "expected_index"),
    [
        (FAILED_TERM, (900, 900, 900), 1),
        (FAILED_TERM, (900, 899, 900), 2),
        (FAILED_TERM, (900, 899, 899), 0),
        (Term(3, "exited"), (900, 900, 900), 0),
    ],
)
def test_failed_promotion_only_breaks_ties_in_the_next_election(term, end_lsns, expected_index):
    states = [
        MemberState(
            index=index,
            incarnation=name,
            term=term,
            origin=ORIGIN,
            end_lsn=end_lsns[index],
            visible_peers=frozenset("abc") - {name},
            failed_term=FAILED_TERM if index == 0 else None,
        )
        for index, name in enumerate("abc")
    ]
    for state in states:
        peers = [peer for peer in states if peer is not state]
        role = advance_member(state, ServerStatus(origin=ORIGIN, end_lsn=state.end_lsn), peers, {}).role
        assert role is (Role.CANDIDATE if state.index == expected_index else Role.DETACHED)


def test_supervisor_keeps_failed_term_until_the_election_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(watchdog, "time", types.SimpleNamespace(monotonic=itertools.count().__next__))
    address, *peers = (MemberAddress(host="127.0.0.1", port=port) for port in (5440, 5445, 5450))
    settings = MemberSettings(address=address, peers=tuple(peers), directory=tmp_path, secret="s" * 32)
    supervisor = _Supervisor(settings, write_tls_files(settings), stop=None)
    term = Term(2, supervisor._state.incarnation)
    supervisor._state = replace(supervisor._state, role=Role.CANDIDATE, term=term, origin=ORIGIN)
    supervisor._end_incarnation("the promotion failed")
    supervisor._end_incarnation("the next start failed")
    server = mock.Mock(reported_damage="")
    server.data = types.SimpleNamespace(origin=ORIGIN, clone_error="", page_error="", clone_count=0)

    def advance_state(end_lsn):
        server.observe_status.return_value = ServerStatus(origin=ORIGIN, end_lsn=end_lsn)
        supervisor._advance_state(server)
        return supervisor._state.failed_term

    # Each call takes 1 s. The timeout of 10 s starts once the server has replayed its WAL.
    assert [advance_state(None) for _ in range(30)] == [term] * 30
    assert [advance_state(900) for _ in range(12)] == [term] * 11 + [None]
