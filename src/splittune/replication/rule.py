"""The rule for who may vote, count as a copy, and be promoted.

Only voters do. A voter is one run of a server that has caught up from a primary, so a restarted server is
none, whatever its disk holds. A commit needs the primary and one standby of the voter set. An election, or a
change of the set, needs a quorum:

- all standbys of the set, or
- its primary and one standby, or
- all three members, voters or not.

Any two quorums have a member in common, and every quorum holds every confirmed commit, provided that one of
the commit's two copies still exists. The newest WAL of the quorum is promoted. See docs/operating/store.md.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from splittune.replication.records import (
    FORCED_TERM_INCREMENT,
    NO_TERM,
    Divergence,
    Membership,
    MemberState,
    Term,
    VoterSet,
)
from splittune.replication.settings import MEMBER_COUNT

COPY_COUNT = 2


def has_quorum(membership: Membership, members: Sequence[MemberState]) -> bool:
    # A sole standby needs no second vote, but its term must be on a second disk.
    if len(members) < COPY_COUNT:
        return False
    return is_whole_store(members) or has_all_voter_quorums(membership, members)


def has_all_voter_quorums(membership: Membership, members: Sequence[MemberState]) -> bool:
    incarnations = {member.incarnation for member in members}
    term = membership.term
    # A standby that exited in a primary's term has voted for no successor, and has no commit that it lacks.
    if any(member.incarnation == term.candidate and member.origin.source_term == term for member in members):
        incarnations |= find_exited_standbys(term, members)
    return all(has_voter_quorum(voter_set, incarnations, members) for voter_set in membership.all_sets)


def has_voter_quorum(voter_set: VoterSet, incarnations: set[str], members: Sequence[MemberState]) -> bool:
    if all(member.incarnation != voter_set.term.candidate for member in members):
        return bool(voter_set.standbys) and voter_set.standbys <= incarnations
    # The primary has every commit. It needs a standby only as proof that the standbys elected no successor.
    return not voter_set.standbys.isdisjoint(incarnations | find_exited_standbys(voter_set.term, members))


def find_exited_standbys(term: Term, members: Sequence[MemberState]) -> set[str]:
    """Return the standbys whose last term was `term`, or an earlier one of the same candidate.

    An exited standby thus counts for one running member, through which its quorums still intersect.
    """
    return {
        incarnation
        for member in members
        for incarnation, final_term in member.final_terms.items()
        if final_term <= term and final_term.candidate == term.candidate
    }


def is_whole_store(members: Sequence[MemberState]) -> bool:
    """Return whether all members run at the same time, and no commit can have had both copies erased."""
    incarnations = {member.incarnation for member in members}
    if len(members) < MEMBER_COUNT:
        return False
    if any(member.visible_peers != incarnations - {member.incarnation} for member in members):
        return False
    is_new_store = all(member.origin.synced_term == NO_TERM and not member.is_damaged for member in members)
    return is_new_store or sum(member.is_empty for member in members) < COPY_COUNT


def may_promote(candidate: MemberState, voters: Sequence[MemberState]) -> bool:
    """Return whether a quorum of the detached members `voters` has no commit that `candidate` lacks."""
    supporters = [
        voter
        for voter in voters
        if has_all_commits(candidate, voter) and not lacks_commits_of_damaged_disk(candidate, voter)
    ]
    return not candidate.is_empty and has_quorum(candidate.membership, supporters)


def has_all_commits(candidate: MemberState, other: MemberState) -> bool:
    """Compare two detached members. The newer WAL can lack commits only after two disks were old at once."""
    is_descendant = candidate.origin.continues_term(other.origin.confirmed_term)
    is_descendant &= candidate.origin.continues_term(*other.origin.confirmed_position)
    return is_descendant and other.vote_position <= candidate.log_position


def lacks_commits_of_damaged_disk(candidate: MemberState, other: MemberState) -> bool:
    """Return whether the data of `other`, which may be misjudged or repaired, must still be waited for."""
    origin = other.damaged_origin
    forced_count = candidate.membership.term.number // FORCED_TERM_INCREMENT
    is_given_up = forced_count > origin.source_term.number // FORCED_TERM_INCREMENT
    if not other.is_damaged or is_given_up or origin.store_id != candidate.origin.store_id:
        return False
    confirmed = replace(other, origin=origin, resigned_position=origin.confirmed_position)
    return not has_all_commits(candidate, confirmed)


def list_awaited_damaged_members(members: Sequence[MemberState]) -> list[MemberState]:
    """Return the members whose damaged data has confirmed commits that each detached member lacks."""
    candidates = [member for member in members if member.end_lsn is not None and not member.is_empty]
    return [
        member
        for member in members
        if candidates and all(lacks_commits_of_damaged_disk(candidate, member) for candidate in candidates)
    ]


def have_diverged(members: Sequence[MemberState]) -> bool:
    """Return whether each detached member lacks confirmed commits of another."""
    detached = [member for member in members if member.end_lsn is not None]
    return bool(detached) and not any(
        all(has_all_commits(candidate, other) or candidate.has_other_store(other) for other in detached)
        for candidate in detached
    )


def select_counted_standbys(membership: Membership) -> frozenset[str]:
    """Return the standbys whose copy confirms a commit. A new primary has none until it has its own set."""
    if any(voter_set.term != membership.term for voter_set in membership.all_sets):
        return frozenset()
    return frozenset.intersection(*(voter_set.standbys for voter_set in membership.all_sets))


def may_install_proposal(
    primary: MemberState, peers: Sequence[MemberState], standby_lsns: dict[str, int]
) -> bool:
    """Return whether a quorum knows the primary's proposal, and its standbys have every earlier commit."""
    membership = primary.membership
    assert membership.proposal is not None and primary.barrier_lsn is not None
    informed = [peer for peer in peers if peer.term == primary.term and peer.membership == membership]
    return has_quorum(membership, [primary, *informed]) and all(
        standby_lsns[standby] >= primary.barrier_lsn for standby in membership.proposal.standbys
    )


def can_stream(member: MemberState, primary: MemberState) -> bool:
    """Return whether the primary's retained WAL continues that of the detached `member`."""
    branch = primary.branch
    assert branch is not None and member.end_lsn is not None
    if member.end_lsn < branch.oldest_lsn:
        return False
    if member.origin.source_term == branch.parent_term:
        return member.end_lsn <= branch.parent_end_lsn
    return member.origin.source_term == primary.term


def assess_divergence(member: MemberState, end_lsn: int | None, primary: MemberState) -> Divergence:
    """Judge the data of `member`, whose WAL ends at `end_lsn`, before a clone of `primary` replaces it."""
    branch, source_term = primary.branch, member.origin.source_term
    assert branch is not None
    if source_term == primary.term:
        return Divergence.NONE
    if source_term != branch.parent_term or end_lsn is None:
        return Divergence.UNKNOWN
    # This data was never compared with the primary's, so it may have the only intact copy of a page.
    if end_lsn <= branch.parent_end_lsn:
        return Divergence.UNCONFIRMED
    was_forced = primary.term.number // FORCED_TERM_INCREMENT > source_term.number // FORCED_TERM_INCREMENT
    return Divergence.UNCONFIRMED if branch.is_elected_by_voters and not was_forced else Divergence.UNKNOWN
