"""The rule and the transition function under seeded faults, and the proof that each clause is needed."""

import copy

import pytest
from msgspec.structs import replace

from splittune.errors import ConfigurationError
from splittune.replication import rule, wal
from splittune.replication.records import (
    Branch,
    Divergence,
    LogOrigin,
    Membership,
    MemberState,
    Role,
    ServerStatus,
    Term,
    VoterSet,
)
from splittune.replication.recovery import select_survivors
from splittune.replication.status import StoreStatus, describe_store
from splittune.replication.transitions import advance_member, force_membership
from tests.replication.store_model import EMPTY_MEMBER, LINKS, LostCommitError, StoreModel

FAULT_WEIGHTS = {
    **{"start": 8, "restore": 3, "snapshot": 1, "roll_back": 3, "corrupt": 1},
    **{"kill": 2, "power_off": 1, "pause": 2, "isolate": 2, "cut": 1},
    **{"lag": 1, "hang": 1, "crash": 1, "block": 1, "suspect": 1},
}


def inject_random_fault(model):
    generator = model.random
    index = generator.randrange(3)
    (kind,) = generator.choices(list(FAULT_WEIGHTS), FAULT_WEIGHTS.values())
    if kind == "restore":
        model.restore_members()
    elif kind == "cut":
        model.cut_links = set(generator.sample(LINKS, generator.randrange(4)))
    elif kind in ("roll_back", "corrupt"):
        # Two copies survive the loss of one disk at a time. That disk may be replaced any number of times.
        index = index if model.damaged_index is None else model.damaged_index
        model.snapshot_member(index)
        if kind == "corrupt":
            model.corrupt_member(index)
        else:
            model.roll_back_member(
                index, generator.randrange(-4, 1), keeps_supervisor=generator.random() < 0.3
            )
        model.start_member(index)
    else:
        getattr(model, f"{kind}_member")(index)


def run_random_faults(seed):
    model = StoreModel(seed)
    slow_share = model.random.choice([0.0, 0.15, 0.3])
    crash_probability = model.random.choice([0.0, 0.0, 0.02])
    for _ in range(60):
        model.run_events(model.random.choice([0, 0, 1, 3, 10, 25, 40]), slow_share, crash_probability)
        # A new store's third member has an empty disk until its first clone.
        if model.confirmed_wal and all(
            disk.wal or i == model.damaged_index for i, disk in enumerate(model.disks)
        ):
            inject_random_fault(model)
        else:
            model.restore_members()
    return model


def start_store(seed):
    """Return a healthy store, its primary, and its standbys in random order."""
    model = StoreModel(seed)
    assert model.makes_progress()
    primary = model.find_primary()
    return model, primary, *model.random.sample(sorted({0, 1, 2} - {primary}), 2)


def assert_full_recovery(model):
    model.restore_members()
    assert model.makes_progress()
    assert model.count_copies() == 3


@pytest.mark.parametrize("first_seed", range(0, 400, 100))
def test_random_faults_lose_no_commit_and_need_no_operator(first_seed):
    for seed in range(first_seed, first_seed + 100):
        assert_full_recovery(run_random_faults(seed))


def resume_deposed_primary(seed):
    """It may read the newer term and the standbys' exits at once, and then see only an old disk."""
    model, primary, restored, other = start_store(seed)
    model.snapshot_member(restored)
    model.pause_member(primary)
    assert model.makes_progress()
    model.kill_member(other)
    model.roll_back_member(restored)
    model.start_member(restored)
    model.start_member(primary)
    model.run_events(20, slow_share=0.3)
    assert not model.makes_progress()


def test_exit_in_a_later_term_gives_a_deposed_primary_no_quorum():
    for seed in range(40):
        resume_deposed_primary(seed)


def test_exited_standby_does_not_complete_two_disjoint_quorums():
    first_term, second_term = Term(1, "old"), Term(2, "new")
    voter_set = VoterSet(term=first_term, standbys=frozenset({"new", "exited"}))
    membership = Membership(term=second_term, voter_sets=(voter_set,))
    for final_term in (first_term, second_term):
        for term in (first_term, second_term):
            primary = MemberState(
                index=1,
                incarnation=term.candidate,
                origin=LogOrigin(source_term=term),
                final_terms={"exited": final_term},
            )
            assert rule.has_quorum(membership, [primary, EMPTY_MEMBER]) == (term == final_term)


class AnyStandby:
    def __contains__(self, incarnation):
        return True


def count_restarted_voters(original):
    return lambda voter_set, incarnations, members: len(members) >= 2


def trust_a_lone_primary(original):
    def has_voter_quorum(voter_set, incarnations, members):
        return voter_set.term.candidate in incarnations or original(voter_set, incarnations, members)

    return has_voter_quorum


def trust_one_of_two_standbys(original):
    def has_voter_quorum(voter_set, incarnations, members):
        return bool(voter_set.standbys & incarnations) or original(voter_set, incarnations, members)

    return has_voter_quorum


def ignore_the_final_term(original):
    return lambda term, members: {incarnation for member in members for incarnation in member.final_terms}


def count_exited_standbys_without_a_primary(original):
    def has_voter_quorum(voter_set, incarnations, members):
        return original(voter_set, incarnations | rule.find_exited_standbys(voter_set.term, members), members)

    return has_voter_quorum


def ignore_the_proposal(original):
    return lambda membership, members: original(replace(membership, proposal=None), members)


def promote_any_wal(original):
    def may_promote(candidate, voters):
        return not candidate.is_empty and rule.has_quorum(candidate.membership, voters)

    return may_promote


def count_any_connection(original):
    return lambda membership: AnyStandby()


def count_proposed_standbys(original):
    return lambda membership: original(Membership(term=membership.term, voter_sets=membership.all_sets[-1:]))


def skip_the_barrier(original):
    return lambda primary, peers, standby_lsns: original(replace(primary, barrier_lsn=0), peers, standby_lsns)


def skip_the_acknowledgement(original):
    def may_install_proposal(primary, peers, standby_lsns):
        return original(
            primary, [replace(peer, membership=primary.membership) for peer in peers], standby_lsns
        )

    return may_install_proposal


WEAKENED_RULES = [
    ("has_voter_quorum", count_restarted_voters),
    ("has_voter_quorum", trust_a_lone_primary),
    ("has_voter_quorum", trust_one_of_two_standbys),
    ("has_voter_quorum", count_exited_standbys_without_a_primary),
    ("find_exited_standbys", ignore_the_final_term),
    ("assess_divergence", lambda original: lambda member, end_lsn, primary: Divergence.NONE),
    ("has_quorum", ignore_the_proposal),
    ("may_promote", promote_any_wal),
    ("select_counted_standbys", count_any_connection),
    ("select_counted_standbys", count_proposed_standbys),
    ("may_install_proposal", skip_the_barrier),
    ("may_install_proposal", skip_the_acknowledgement),
]


@pytest.mark.parametrize(("name", "weaken"), WEAKENED_RULES)
def test_random_faults_lose_commits_under_a_weaker_rule(monkeypatch, name, weaken):
    monkeypatch.setattr(rule, name, weaken(getattr(rule, name)))
    with pytest.raises(LostCommitError):
        for seed in range(40):
            resume_deposed_primary(seed)
        for seed in range(400):
            run_random_faults(seed)


def test_random_faults_lose_commits_if_a_partial_segment_hides_wal(monkeypatch):
    monkeypatch.setattr(wal, "complete_timeline_segments", lambda data_path: None)
    with pytest.raises(LostCommitError):
        for seed in range(400):
            run_random_faults(seed)


def test_random_faults_lose_commits_if_a_restarted_server_keeps_its_vote(monkeypatch):
    def restart_server(model, index):
        if process := model.processes.get(index):
            process.reset_server()
            origin = model.disks[index].origin
            model.apply_state(replace(process.state, role=Role.DETACHED, branch=None, origin=origin))

    monkeypatch.setattr(StoreModel, "crash_member", restart_server)
    with pytest.raises(LostCommitError):
        for seed in range(400):
            run_random_faults(seed)


@pytest.mark.parametrize(
    "fault", ["kill", "power_off", "pause", "isolate", "hang", "crash", "block", "corrupt", "suspect"]
)
def test_commits_continue_after_any_single_fault(fault):
    for seed in range(30):
        model, *indices = start_store(seed)
        getattr(model, f"{fault}_member")(indices[seed % 3])
        assert model.makes_progress()
        assert_full_recovery(model)


@pytest.mark.parametrize("restarted_count", [1, 3])
def test_new_primary_that_no_member_reaches_is_replaced(restarted_count):
    for seed in range(30):
        model, *indices = start_store(seed)
        model.block_member(indices[1])
        for index in indices[:restarted_count]:
            model.kill_member(index)
            model.start_member(index)
        model.run_events(40)
        assert model.makes_progress()


def wait_for_promotion(model, deposed):
    """Return the index of the new primary, before it has confirmed a commit."""
    model.kill_member(deposed)
    while all(process.state.role is not Role.PRIMARY for process in model.processes.values()):
        model.run_events(1)
    return model.find_primary()


def test_new_primary_continues_when_its_other_voter_restarts():
    for seed in range(30):
        model, deposed, *standbys = start_store(seed)
        (other,) = set(standbys) - {wait_for_promotion(model, deposed)}
        model.crash_member(other)
        assert model.makes_progress()


def test_standby_waits_for_the_third_member_when_the_new_primary_restarts():
    """With an old disk, the restarted member would lack the commits that only it confirmed."""
    for seed in range(10):
        model, deposed, *_ = start_store(seed)
        model.crash_member(wait_for_promotion(model, deposed))
        assert not model.makes_progress()
        assert_full_recovery(model)


def test_primary_waits_for_its_sole_standby_while_that_is_silent():
    """The silent standby could be elected with the other member, once that has an old disk."""
    for seed in range(10):
        model, _, first, second = start_store(seed)
        model.pause_member(first)
        assert model.makes_progress()
        model.power_off_member(second)
        model.start_member(first)
        assert not model.makes_progress()
        assert_full_recovery(model)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restarted disk cannot prove that it is current"
)
def test_commits_resume_with_two_intact_disks_after_a_double_fault():
    model, primary, restarted, _ = start_store(0)
    model.power_off_member(primary)
    model.power_off_member(restarted)
    model.start_member(restarted)
    assert model.makes_progress()


def test_double_fault_with_an_intact_disk_looks_like_one_with_an_old_disk():
    """So a rule that elects in the first case loses commits in the second."""
    models = []
    for has_old_disk in (False, True):
        model, primary, restarted, other = start_store(0)
        model.pause_member(other)
        model.cut_links = {(primary, other), (restarted, other)}
        model.snapshot_member(restarted)
        if has_old_disk:
            assert model.makes_progress()
            model.roll_back_member(restarted)
        model.power_off_member(primary)
        model.power_off_member(restarted)
        models.append(model)
    assert len(models[1].confirmed_wal) > max(len(models[1].disks[index].wal) for index in (restarted, other))
    assert models[0].disks[restarted] == models[1].disks[restarted]
    assert models[0].disks[other] == models[1].disks[other]
    assert models[0].processes[other].state == models[1].processes[other].state


def test_store_restarts_with_one_corrupt_disk():
    for seed in range(12):
        model, *_ = start_store(seed)
        for index in range(3):
            model.kill_member(index)
        model.corrupt_member(seed % 3)
        assert_full_recovery(model)


def test_three_corrupt_disks_are_no_new_store():
    model, *_ = start_store(0)
    for index in range(3):
        model.corrupt_member(index)
    assert not model.makes_progress()
    assert all(disk.is_damaged and not disk.wal for disk in model.disks)


@pytest.mark.parametrize("link", LINKS)
def test_commits_continue_when_one_link_is_cut(link):
    for seed in range(10):
        model, *_ = start_store(seed)
        model.cut_links = {link, link[::-1]} if seed % 2 else {link}
        assert model.makes_progress()


@pytest.mark.parametrize("snapshot_index", [0, 1])
@pytest.mark.parametrize("survivor_role", ["primary", "standby"])
def test_one_voter_with_every_commit_continues_with_any_second_disk(survivor_role, snapshot_index):
    for seed in range(10):
        model, primary, standby, restarted = start_store(seed)
        model.snapshot_member(restarted)
        model.roll_back_member(restarted, snapshot_index)
        assert model.makes_progress()
        if survivor_role == "primary":
            model.kill_member(standby)
        else:
            model.power_off_member(primary)
        model.start_member(restarted)
        assert model.makes_progress()
        assert_full_recovery(model)


def test_forced_election_outranks_the_member_that_returns():
    for seed in range(10):
        model, primary, *standbys = start_store(seed)
        for index in standbys:
            model.snapshot_member(index)
        for _ in range(3):
            for index in range(3):
                model.kill_member(index)
            assert_full_recovery(model)
        model.kill_member(primary)
        for index in standbys:
            model.roll_back_member(index)
            model.start_member(index)
        assert not model.makes_progress()

        model.confirmed_wal = ()
        states = [model.processes[index].state for index in standbys]
        model.apply_state(force_membership(states[0], frozenset(state.incarnation for state in states)))
        assert model.makes_progress()
        for index in standbys:
            model.kill_member(index)
        assert_full_recovery(model)


def test_two_empty_disks_need_the_operator():
    model, primary, standby, outdated = start_store(0)
    model.kill_member(outdated)
    assert model.makes_progress()
    for index in (primary, standby):
        model.roll_back_member(index, snapshot_index=0)
    model.restore_members()
    assert not model.makes_progress()


def test_disk_of_another_store_is_neither_promoted_nor_overwritten():
    other_model, *_ = start_store(0)
    other_model.kill_member(other_model.find_primary())
    assert_full_recovery(other_model)
    model, _, standby, _ = start_store(1)
    model.kill_member(standby)
    model.disks[standby] = copy.copy(other_model.disks[standby])
    model.restore_members()
    assert model.makes_progress()
    assert model.disks[standby] == other_model.disks[standby]


def test_forced_recovery_leaves_out_the_disk_of_another_store():
    other_model, *_ = start_store(0)
    other_model.kill_member(other_model.find_primary())
    assert_full_recovery(other_model)
    model, *_ = start_store(1)
    for index in range(3):
        model.kill_member(index)
    model.disks[2] = copy.copy(other_model.disks[2])
    model.restore_members()
    assert not model.makes_progress()
    own_state, *peer_states = (model.processes[index].state for index in range(3))
    status = StoreStatus(addresses=["a", "b", "c"], own_state=own_state, peer_states=peer_states)
    survivors = select_survivors(status)
    assert [state.index for state in survivors] == [0, 1]
    model.apply_state(force_membership(own_state, frozenset(state.incarnation for state in survivors)))
    assert model.makes_progress()


def restore_all_disks_from_a_backup(seed):
    """Return a store that continued from old disks, and a member with a snapshot of the abandoned history."""
    model, *_ = start_store(seed)
    for index in range(3):
        model.snapshot_member(index)
    for _ in range(3):
        model.kill_member(model.find_primary())
        assert_full_recovery(model)
    for index in range(3):
        model.snapshot_member(index)
        model.roll_back_member(index, snapshot_index=1)
    model.confirmed_wal = ()
    assert_full_recovery(model)
    return model, seed % 3


def test_disk_of_an_abandoned_history_does_not_replace_the_voters():
    for seed in range(6):
        model, index = restore_all_disks_from_a_backup(seed)
        model.roll_back_member(index)
        assert_full_recovery(model)


def test_restarted_store_with_diverged_disks_waits_until_one_history_is_erased():
    for seed in range(6):
        model, index = restore_all_disks_from_a_backup(seed)
        for other_index in range(3):
            model.kill_member(other_index)
        model.roll_back_member(index)
        model.restore_members()
        assert not model.makes_progress()
        own_state, *peer_states = (process.state for process in model.processes.values())
        status = StoreStatus(addresses=["a", "b", "c"], own_state=own_state, peer_states=peer_states)
        assert "diverged" in describe_store(status)
        with pytest.raises(ConfigurationError, match="diverged"):
            select_survivors(status)

        model.roll_back_member(index, snapshot_index=0)
        assert_full_recovery(model)


def restore_histories_that_split_in_one_term(seed, role_index, wait_for_commits):
    """Continue from snapshots of all disks, and then restart with one member's later snapshot."""
    model, *indices = start_store(seed)
    for index in indices:
        model.snapshot_member(index)
    confirmed_count = max(len(disk.wal) for disk in model.disks)
    wait_for_commits(model, confirmed_count, indices[role_index])
    model.snapshot_member(indices[role_index])
    for index in indices:
        model.roll_back_member(index, snapshot_index=1)
    model.confirmed_wal = ()
    assert_full_recovery(model)
    for index in indices:
        model.kill_member(index)
    model.roll_back_member(indices[role_index])
    model.restore_members()
    return model


@pytest.mark.parametrize("role_index", [0, 1])
def test_restarted_store_waits_if_a_disk_has_confirmed_commits_after_the_branch(role_index):
    for seed in range(6):
        model = restore_histories_that_split_in_one_term(
            seed, role_index, lambda model, confirmed_count, index: model.run_events(40)
        )
        assert not model.makes_progress()
        assert rule.have_diverged([process.state for process in model.processes.values()])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a disk records its confirmations with a delay")
def test_restarted_store_waits_if_only_the_last_commit_of_a_disk_is_after_the_branch():
    def wait_for_one_commit(model, confirmed_count, index):
        while min(len(model.confirmed_wal), len(model.disks[index].wal)) <= confirmed_count:
            model.run_events(1)

    for seed in range(6):
        assert not restore_histories_that_split_in_one_term(seed, 0, wait_for_one_commit).makes_progress()


@pytest.mark.parametrize(("synced_number", "expected"), [(1, False), (2, True)])
def test_incomplete_record_of_an_earlier_term_is_not_taken_for_the_parents_wal(synced_number, expected):
    """The candidate has complete records up to LSN 900, and part of another up to 950."""
    origin = LogOrigin(source_term=Term(2), synced_term=Term(synced_number))
    membership = Membership(voter_sets=(VoterSet(standbys=frozenset("a")),))
    common = {"term": Term(3, "a"), "origin": origin, "membership": membership, "has_voted": True}
    candidate = MemberState(index=0, incarnation="a", role=Role.CANDIDATE, **common)
    peer = MemberState(index=1, incarnation="b", end_lsn=940, visible_peers=frozenset("a"), **common)
    primary = advance_member(candidate, ServerStatus(origin=origin, lsn=900, end_lsn=950), [peer], {})
    assert primary.role is Role.PRIMARY
    assert rule.can_stream(peer, primary) == expected


@pytest.mark.parametrize(
    ("synced_term", "expected"), [(Term(1), Role.PRIMARY), (Term(2, "a"), Role.DETACHED)]
)
def test_primary_that_failed_its_check_resigns_for_a_standby_that_has_caught_up(synced_term, expected):
    term = Term(2, "a")
    origin = LogOrigin(source_term=term, synced_term=Term(1))
    membership = Membership(term=term, voter_sets=(VoterSet(term=Term(1), standbys=frozenset("ab")),))
    common = {"term": term, "origin": origin, "membership": membership, "visible_peers": frozenset("ab")}
    branch = Branch(parent_term=Term(1), parent_end_lsn=900, parent_position=(Term(1), 900), start_lsn=950)
    primary = MemberState(index=0, incarnation="a", role=Role.PRIMARY, branch=branch, **common)
    standby = MemberState(index=1, incarnation="b", role=Role.STANDBY, is_unverified=True, **common)
    state = advance_member(
        replace(primary, primary_damage="a block is missing"),
        ServerStatus(origin=origin, lsn=1000, is_primary=True),
        [replace(standby, origin=replace(origin, synced_term=synced_term))],
        {},
    )
    assert state.role is expected


@pytest.mark.parametrize("election_count", [32, 33, 1000])
def test_vote_excludes_the_wal_of_terms_without_a_standby(election_count):
    origin = LogOrigin(source_term=Term(1), synced_term=Term(1))
    for index in range(election_count):
        origin = origin.begin_term(Term(2 + index), 900 + index)
    assert MemberState(index=0, incarnation="a", origin=origin, end_lsn=1000).vote_position == (Term(1), 900)
    assert len(origin.ancestor_terms) == len(origin.ancestor_end_lsns) == 32
