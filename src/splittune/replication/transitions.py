"""A member's next state, as a pure function of its state, its server and its peers' latest states.

Timeouts only decide which peers are passed in. No step depends on a clock for its safety.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from splittune.replication import rule
from splittune.replication.records import (
    FORCED_TERM_INCREMENT,
    Branch,
    Membership,
    MemberState,
    Role,
    ServerStatus,
    Term,
    VoterSet,
)


def advance_member(
    state: MemberState,
    server: ServerStatus,
    received_states: Sequence[MemberState],
    final_terms: Mapping[str, Term],
) -> MemberState:
    """`final_terms` holds the last term of each incarnation whose exit this member has observed."""
    received_states = [peer for peer in received_states if not state.has_other_store(peer)]
    membership = max(
        (member.membership for member in (state, *received_states)),
        key=lambda membership: (membership.term, membership.version),
    )
    origin = server.origin
    if [voter_set.term for voter_set in membership.voter_sets] == [origin.synced_term]:
        origin = replace(origin, confirmed_term=origin.synced_term)
    state = replace(
        state,
        origin=origin,
        end_lsn=server.end_lsn,
        last_commit_time=server.last_commit_time,
        is_damaged=server.is_damaged,
        damaged_origin=server.damaged_origin,
        suspected_membership=server.suspected_membership,
        membership=membership,
        visible_peers=frozenset(peer.incarnation for peer in received_states),
        final_terms={name: final_terms[name] for name in membership.standbys & final_terms.keys()},
    )
    newest_term = max(server.origin.source_term, *(member.term for member in (state, *received_states)))
    if newest_term > state.term:
        return replace(_detach(state), term=newest_term)

    peers = [peer for peer in received_states if state.incarnation in peer.visible_peers]
    if state.role is Role.PRIMARY:
        return _advance_primary(state, server, peers)
    term_owner = next((peer for peer in peers if peer.incarnation == state.term.candidate), None)
    # Members leave a primary that confirms no commits only if they can elect another.
    suspecting = [member for member in (state, *peers) if _suspects_primary(member, membership)]
    is_primary_rejected = rule.has_quorum(membership, suspecting)
    if term_owner and term_owner.term == state.term and term_owner.branch and not is_primary_rejected:
        return _follow_primary(state, server, term_owner, peers)
    if state.role not in (Role.DETACHED, Role.CANDIDATE) or state.end_lsn is None:
        return _detach(state)
    state = replace(state, has_voted=True)
    if term_owner and (term_owner.role is Role.CANDIDATE or term_owner.term < state.term):
        return state
    return _advance_election(state, server, peers)


def force_membership(state: MemberState, incarnations: frozenset[str]) -> MemberState:
    """Make `incarnations` a quorum, on the operator's command. Commits that none of them holds are lost."""
    term = Term(state.term.number + FORCED_TERM_INCREMENT, state.incarnation)
    membership = Membership(term=term, voter_sets=(VoterSet(standbys=incarnations),))
    return replace(_detach(state), term=term, membership=membership)


def find_failed_term(state: MemberState) -> Term | None:
    """Return the `failed_term` of the next incarnation, after that of `state` has ended."""
    is_promoting = state.term.candidate == state.incarnation and state.origin.synced_term != state.term
    return state.term if is_promoting else state.failed_term


def _suspects_primary(member: MemberState, membership: Membership) -> bool:
    """Ignore `membership.version`, which the primary increments when the first standby detaches."""
    if (suspected := member.suspected_membership) is None:
        return False
    return suspected.term == membership.term and suspected.is_established == membership.is_established


def _detach(state: MemberState) -> MemberState:
    return replace(state, role=Role.DETACHED, has_voted=False, branch=None, barrier_lsn=None)


def _advance_election(state: MemberState, server: ServerStatus, peers: Sequence[MemberState]) -> MemberState:
    assert state.end_lsn is not None
    detached = [state, *(peer for peer in peers if peer.end_lsn is not None)]
    if state.index == 0 and rule.is_whole_store(detached) and all(member.is_empty for member in detached):
        return replace(state, role=Role.INITIALIZING, end_lsn=None)
    # A term begins only once a quorum has lost its primary, so a member that was cut off deposes nobody.
    if not rule.may_promote(state, detached):
        return replace(state, role=Role.DETACHED)
    if state.role is Role.DETACHED:
        if _has_better_candidate(state, detached):
            return state
        term = Term(state.term.number + 1, state.incarnation)
        return replace(state, role=Role.CANDIDATE, term=term, has_voted=False)

    voters = [member for member in detached if member.term == state.term and member.has_voted]
    if not rule.may_promote(state, voters):
        return state
    # Until a member has caught up, `end_lsn` can include an incomplete record of a term before its source.
    has_caught_up = state.origin.synced_term == state.origin.source_term
    parent_end_lsn = state.end_lsn if has_caught_up else server.lsn
    supporters = [voter for voter in voters if rule.has_all_commits(state, voter)]
    return replace(
        state,
        role=Role.PRIMARY,
        origin=state.origin.begin_term(state.term, state.end_lsn),
        end_lsn=None,
        resigned_position=None,
        membership=Membership(term=state.term, voter_sets=state.membership.all_sets),
        branch=Branch(
            parent_term=state.origin.source_term,
            parent_end_lsn=parent_end_lsn,
            parent_position=state.vote_position,
            is_elected_by_voters=rule.has_all_voter_quorums(state.membership, supporters),
        ),
    )


def _has_better_candidate(state: MemberState, detached: Sequence[MemberState]) -> bool:
    """Return whether a peer with a newer WAL, or the same WAL and a lower index, reaches the same members.

    A member that has resigned stands only if no other can. One whose promotion failed in the current term
    ranks last among equal WALs.
    """

    def rank_candidate(member: MemberState) -> tuple[bool, tuple[Term, int], bool, int]:
        is_preferred = member.resigned_position is None and all(
            rule.has_all_commits(member, other) for other in detached if other.resigned_position
        )
        has_failed = member.failed_term == member.term
        return is_preferred and not member.is_empty, member.log_position, not has_failed, -member.index

    incarnations = {member.incarnation for member in detached}
    return any(
        rank_candidate(peer) > rank_candidate(state)
        and rule.has_all_commits(peer, state)
        and incarnations - {peer.incarnation} <= peer.visible_peers
        for peer in detached
    )


def _awaits_comparison(primary: MemberState, peers: Sequence[MemberState]) -> bool:
    """Return whether a peer is about to compare its files with a new primary, whose damage a clone copies."""
    return not primary.membership.is_established and any(
        peer.role is Role.STANDBY or (peer.end_lsn is not None and rule.can_stream(peer, primary))
        for peer in peers
        if peer.incarnation in primary.visible_peers
        and primary.incarnation in peer.visible_peers
        and peer.suspected_membership != primary.membership
    )


def _can_replace_primary(member: MemberState, primary: MemberState) -> bool:
    """Return whether `member` is detached, and has all the WAL with which the new `primary` was elected."""
    assert primary.branch is not None
    resigned = replace(primary, resigned_position=primary.branch.parent_position)
    return member.end_lsn is not None and rule.has_all_commits(member, resigned)


def _follow_primary(
    state: MemberState, server: ServerStatus, primary: MemberState, peers: Sequence[MemberState]
) -> MemberState:
    assert primary.branch is not None
    if primary.branch.start_lsn is None:
        return state
    needs_clone = state.end_lsn is not None and not rule.can_stream(state, primary)
    if primary.primary_damage and (needs_clone or _can_replace_primary(state, primary)):
        return _detach(state)
    if state.role is Role.CLONING:
        return replace(state, end_lsn=None) if server.is_cloning else _detach(state)
    is_wal_recycled = server.received_lsn is not None and server.received_lsn < primary.branch.oldest_lsn
    if needs_clone and _awaits_comparison(primary, peers):
        return state
    if server.is_stalled or is_wal_recycled or needs_clone:
        return replace(state, role=Role.CLONING, end_lsn=None, resigned_position=None)
    if state.end_lsn is not None:
        origin = replace(
            state.origin,
            source_term=state.term,
            ancestor_terms=primary.origin.ancestor_terms,
            ancestor_end_lsns=primary.origin.ancestor_end_lsns,
        )
        return replace(state, role=Role.STANDBY, origin=origin, end_lsn=None, resigned_position=None)
    if state.role is Role.STANDBY and server.lsn >= primary.branch.start_lsn:
        origin = replace(state.origin, synced_term=state.term)
        # A standby confirms the WAL that it has flushed, even while its replay lags.
        if primary.origin.confirmed_position[1] <= (server.received_lsn or server.lsn):
            origin = replace(origin, confirmed_position=primary.origin.confirmed_position)
        return replace(state, origin=origin)
    return state


def _advance_primary(state: MemberState, server: ServerStatus, peers: Sequence[MemberState]) -> MemberState:
    assert state.branch is not None
    membership = state.membership
    if not server.is_primary or not rule.has_quorum(replace(membership, proposal=None), [state, *peers]):
        return _detach(state)
    # No member can catch up from a primary that it cannot reach, or clone one that has a corrupt page.
    is_unreachable = bool(peers) and all(peer.suspected_membership == membership for peer in peers)
    has_successor = bool(state.primary_damage) and any(
        peer.origin.synced_term == state.term or _can_replace_primary(peer, state) for peer in peers
    )
    if not membership.is_established and (is_unreachable or server.has_corrupt_pages or has_successor):
        return replace(_detach(state), resigned_position=state.branch.parent_position)
    # A commit can wait for standbys that accept no connection until it ends. The demotion ends it.
    is_suspected = any(peer.suspected_membership == membership for peer in peers)
    has_standby = any(peer.incarnation in membership.standbys for peer in peers)
    if membership.is_established and not membership.proposal and is_suspected and not has_standby:
        return _detach(state)
    start_lsn = state.branch.start_lsn or server.lsn
    state = replace(state, branch=replace(state.branch, start_lsn=start_lsn, oldest_lsn=server.oldest_lsn))
    if membership.is_established and server.confirmed_lsn:
        position = (state.term, server.confirmed_lsn)
        state = replace(state, origin=replace(state.origin, confirmed_position=position))

    standbys = frozenset(
        peer.incarnation
        for peer in peers
        if peer.origin.synced_term == state.term
        and peer.incarnation in server.standby_lsns
        and not peer.is_unverified
    )
    voter_set = VoterSet(term=state.term, standbys=standbys)
    proposal = voter_set if standbys and membership.voter_sets != (voter_set,) else None
    if proposal != membership.proposal:
        return replace(
            state,
            origin=replace(state.origin, synced_term=state.term),
            membership=replace(membership, version=membership.version + 1, proposal=proposal),
            barrier_lsn=None,
        )
    if proposal is None:
        return state
    # Standbys outside the proposal stopped counting before this observation, so they confirmed no later LSN.
    state = replace(state, barrier_lsn=state.barrier_lsn or server.lsn)
    if not rule.may_install_proposal(state, peers, server.standby_lsns):
        return state
    installed = Membership(term=state.term, version=membership.version + 1, voter_sets=(proposal,))
    return replace(state, membership=installed, barrier_lsn=None)
