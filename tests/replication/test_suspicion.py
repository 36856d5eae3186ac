"""A change of the voter set must not cancel the election that replaces a failing primary."""

import itertools
import types

import pytest
from msgspec.structs import replace

from splittune.replication import watchdog
from splittune.replication.credentials import write_tls_files
from splittune.replication.records import Branch, Membership, MemberState, Role, ServerStatus, Term, VoterSet
from splittune.replication.settings import MemberAddress, MemberSettings
from splittune.replication.status import StoreStatus
from splittune.replication.supervisor import _Supervisor
from splittune.replication.transitions import advance_member

TERM = Term(2, "a")
FULL_MEMBERSHIP = Membership(term=TERM, voter_sets=(VoterSet(term=TERM, standbys=frozenset("bc")),))
REDUCED_MEMBERSHIP = replace(
    FULL_MEMBERSHIP, version=1, proposal=VoterSet(term=TERM, standbys=frozenset("c"))
)
NEW_MEMBERSHIP = Membership(term=TERM, voter_sets=(VoterSet(term=Term(1), standbys=frozenset("bc")),))


def create_states(membership):
    """Return a primary and two standbys."""
    common = {"term": TERM, "membership": membership, "visible_peers": frozenset("abc")}
    branch = Branch(parent_term=Term(1), parent_end_lsn=900, start_lsn=950)
    return (
        MemberState(index=0, incarnation="a", role=Role.PRIMARY, branch=branch, **common),
        MemberState(index=1, incarnation="b", role=Role.STANDBY, **common),
        MemberState(index=2, incarnation="c", role=Role.STANDBY, **common),
    )


@pytest.mark.parametrize(
    ("peer_suspicion", "expected_role"),
    [
        (FULL_MEMBERSHIP, Role.DETACHED),
        (None, Role.STANDBY),
        (NEW_MEMBERSHIP, Role.STANDBY),
        (Membership(), Role.STANDBY),
    ],
)
def test_suspicion_of_an_earlier_voter_set_counts_for_the_same_primary(peer_suspicion, expected_role):
    primary, standby, peer = create_states(REDUCED_MEMBERSHIP)
    server = ServerStatus(origin=standby.origin, suspected_membership=REDUCED_MEMBERSHIP)
    peer = replace(peer, suspected_membership=peer_suspicion)
    assert advance_member(standby, server, [primary, peer], {}).role is expected_role


@pytest.mark.parametrize(
    ("next_membership", "is_suspicion_expected"), [(REDUCED_MEMBERSHIP, True), (NEW_MEMBERSHIP, False)]
)
def test_outage_is_measured_across_changes_of_the_voter_set(
    tmp_path, monkeypatch, next_membership, is_suspicion_expected
):
    monkeypatch.setattr(watchdog, "time", types.SimpleNamespace(monotonic=itertools.count().__next__))
    address, *peers = (MemberAddress(host="127.0.0.1", port=port) for port in (5440, 5445, 5450))
    settings = MemberSettings(address=address, peers=tuple(peers), directory=tmp_path, secret="s" * 32)
    # The probe's thread is not started, so no probe succeeds.
    supervisor = _Supervisor(settings, write_tls_files(settings), stop=None)
    server = types.SimpleNamespace(data=types.SimpleNamespace(clone_failure_count=0))

    def find_suspicion(membership):
        primary, standby, peer = create_states(membership)
        status = StoreStatus(addresses=[], own_state=standby, peer_states=[primary, peer])
        monkeypatch.setattr(supervisor, "_get_status", lambda: status)
        return supervisor._find_suspected_membership(server)

    suspicions = [find_suspicion(FULL_MEMBERSHIP) for _ in range(10)]
    assert suspicions == [None] * 9 + [FULL_MEMBERSHIP]
    assert find_suspicion(next_membership) == (next_membership if is_suspicion_expected else None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the outage includes the time with one standby")
def test_primary_that_adds_a_standby_beside_a_hung_one_is_not_suspected_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(watchdog, "time", types.SimpleNamespace(monotonic=itertools.count().__next__))
    address, *peers = (MemberAddress(host="127.0.0.1", port=port) for port in (5440, 5445, 5450))
    settings = MemberSettings(address=address, peers=tuple(peers), directory=tmp_path, secret="s" * 32)
    supervisor = _Supervisor(settings, write_tls_files(settings), stop=None)
    server = types.SimpleNamespace(data=types.SimpleNamespace(clone_failure_count=0))
    sole_membership = Membership(term=TERM, voter_sets=(VoterSet(term=TERM, standbys=frozenset("c")),))
    extended_membership = replace(sole_membership, version=1, proposal=FULL_MEMBERSHIP.voter_sets[0])

    # Each call is one second without a commit, because the WAL receiver of `c` hangs.
    for membership in [sole_membership] * 6 + [extended_membership] * 6:
        primary, standby, peer = create_states(membership)
        status = StoreStatus(addresses=[], own_state=standby, peer_states=[primary, peer])
        monkeypatch.setattr(supervisor, "_get_status", lambda status=status: status)
        suspicion = supervisor._find_suspected_membership(server)
    # The primary removes `c` only after `wal_sender_timeout`, 15 s.
    assert suspicion is None
