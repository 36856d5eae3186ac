"""The state that members report to each other, and what a member observes of its own server.

An incarnation is the random name of one run of a member's server. Nothing on disk names the running
incarnation, so a restarted server inherits no vote. An LSN is a byte offset in the write-ahead log (WAL).
"""

import enum
from typing import Literal

import msgspec


class Term(msgspec.Struct, frozen=True, order=True):
    """One election, and the period in which its candidate is the primary."""

    number: int = 0
    candidate: str = ""
    """An incarnation, so that a member with an old disk cannot repeat a term."""


NO_TERM = Term()
FORCED_TERM_INCREMENT = 1 << 32
"""More elections than an absent member can have seen, so that its WAL is never the newest when it returns."""
MAX_ANCESTOR_COUNT = 32


class LogOrigin(msgspec.Struct, frozen=True, kw_only=True):
    """Identifies a member's WAL. It is stored with the data."""

    store_id: str = ""
    """PostgreSQL's system identifier, which a clone inherits."""
    source_term: Term = NO_TERM
    """The WAL is a prefix of the WAL of this term's primary. `NO_TERM` for an empty disk."""
    synced_term: Term = NO_TERM
    """The WAL holds all that this term's primary had at its promotion. `NO_TERM` before the first commit."""
    confirmed_term: Term = NO_TERM
    """The latest `synced_term` in which a voter set was installed, so that commits were confirmed."""
    ancestor_terms: tuple[Term, ...] = ()
    """The latest terms whose WAL that of `source_term` continues, and `synced_term`, in ascending order."""
    ancestor_end_lsns: tuple[int, ...] = ()
    """Where this WAL leaves each of the last `ancestor_terms`. Earlier releases recorded none."""
    confirmed_position: tuple[Term, int] = (NO_TERM, 0)
    """A term and an LSN up to which this WAL is known to be confirmed. It lags by a second or two."""

    def clamp_lsn(self, term: Term, lsn: int) -> int:
        """Return `lsn`, or the LSN at which this WAL left `term` if that is known and lower."""
        end_lsns = dict(zip(reversed(self.ancestor_terms), reversed(self.ancestor_end_lsns), strict=False))
        return min(lsn, end_lsns.get(term, lsn))

    def continues_term(self, term: Term, lsn: int = 0) -> bool:
        """Return False if this WAL left `term` before `lsn`, unless a forced recovery gave that up."""
        if self.source_term.number // FORCED_TERM_INCREMENT > term.number // FORCED_TERM_INCREMENT:
            return True
        if self.clamp_lsn(term, lsn) < lsn:
            return False
        is_truncated = len(self.ancestor_terms) == MAX_ANCESTOR_COUNT and term < self.ancestor_terms[0]
        return is_truncated or term in (NO_TERM, self.source_term, *self.ancestor_terms)

    def begin_term(self, term: Term, lsn: int) -> "LogOrigin":
        """Return the origin after a promotion in `term`, with a WAL that ends at `lsn`."""
        end_lsns = [min(end_lsn, lsn) for end_lsn in (*self.ancestor_end_lsns, lsn)]
        terms = [*self.ancestor_terms, self.source_term]
        if len(terms) > MAX_ANCESTOR_COUNT:
            # The vote ends where the WAL leaves `synced_term`, and no later ancestor added a commit.
            index = -MAX_ANCESTOR_COUNT if terms[0] == self.synced_term else -MAX_ANCESTOR_COUNT - 1
            del terms[index], end_lsns[index : index + 1]
        return msgspec.structs.replace(
            self, source_term=term, ancestor_terms=tuple(terms), ancestor_end_lsns=tuple(end_lsns)
        )


class VoterSet(msgspec.Struct, frozen=True, kw_only=True):
    """The primary of `term`, and the standbys that have caught up from it. All are incarnations."""

    term: Term = NO_TERM
    standbys: frozenset[str] = frozenset()


class Membership(msgspec.Struct, frozen=True, kw_only=True):
    """Who votes. Only the primary of `term` changes it, and every member keeps the newest that it sees."""

    term: Term = NO_TERM
    version: int = 0
    voter_sets: tuple[VoterSet, ...] = (VoterSet(),)
    """The sets that may have confirmed commits. The default has no voter: it stands for unknown ones."""
    proposal: VoterSet | None = None
    """The set that is about to replace `voter_sets`."""

    @property
    def all_sets(self) -> tuple[VoterSet, ...]:
        return (*self.voter_sets, self.proposal) if self.proposal else self.voter_sets

    @property
    def is_established(self) -> bool:
        """Whether the primary of `term` has installed a voter set, without which it confirms no commit."""
        return all(voter_set.term == self.term for voter_set in self.voter_sets)

    @property
    def standbys(self) -> frozenset[str]:
        return frozenset().union(*(voter_set.standbys for voter_set in self.all_sets))


class Branch(msgspec.Struct, frozen=True, kw_only=True):
    """How a primary's WAL continues that of its predecessor."""

    parent_term: Term
    parent_end_lsn: int
    parent_position: tuple[Term, int] | None = None
    """The primary's `vote_position` before its promotion."""
    is_elected_by_voters: bool = False
    """If so, no commit of `parent_term` after `parent_end_lsn` was confirmed, whichever disks were old."""
    start_lsn: int | None = None
    """The end of the WAL just after the promotion. None until then."""
    oldest_lsn: int = 0
    """The start of the WAL that the primary retains."""


class Role(enum.StrEnum):
    DETACHED = "detached"
    """Receives no WAL."""
    INITIALIZING = "initializing"
    CANDIDATE = "candidate"
    PRIMARY = "primary"
    STANDBY = "standby"
    CLONING = "cloning"


class Divergence(enum.StrEnum):
    """What a member's data may hold that the primary lacks."""

    NONE = "none"
    OUTDATED = "outdated"
    """No other commit, but possibly the intact copy of a damaged page."""
    UNCONFIRMED = "unconfirmed"
    UNKNOWN = "unknown"


class MemberState(msgspec.Struct, frozen=True, kw_only=True):
    """A member publishes a state only after its disk and its server conform to it."""

    format_version: Literal[1] = 1
    index: int
    incarnation: str
    term: Term = NO_TERM
    """The newest that the member has seen. It confirms no commit of an earlier term. Stored on disk."""
    role: Role = Role.DETACHED
    origin: LogOrigin = LogOrigin()
    end_lsn: int | None = None
    """The end of the WAL. None unless the server is detached and has replayed all of it."""
    last_commit_time: str = ""
    """Of the WAL up to `end_lsn`. It is only shown to operators."""
    has_voted: bool = False
    """`end_lsn` is final for `term`. Unset in the first state of a term, which thus precedes every vote."""
    membership: Membership = Membership()
    visible_peers: frozenset[str] = frozenset()
    """The incarnations whose states arrive."""
    final_terms: dict[str, Term] = {}
    """The last term of each standby of `membership` that this member saw exit."""
    branch: Branch | None = None
    """Set on the primary."""
    barrier_lsn: int | None = None
    """On the primary: the LSN that the standbys of the proposal must reach."""
    resigned_position: tuple[Term, int] | None = None
    """On a primary that resigned before it could confirm a commit: its `parent_position`."""
    failed_term: Term | None = None
    """The term in which an earlier incarnation's promotion failed. It only breaks ties between equal WALs."""
    is_damaged: bool = False
    """The disk has data that no server can use. `origin` is that of an empty disk."""
    damaged_origin: LogOrigin = LogOrigin()
    """Of that data, if it is readable. The member votes for no candidate without its confirmed commits."""
    is_unverified: bool = False
    """Unset on a standby whose files have matched its primary's, and on a primary that may be cloned."""
    primary_damage: str = ""
    """What the files of the primary of `term` lack, as a standby or that primary has found."""
    clone_count: int = 0
    """Of this incarnation, including one that runs. Unlike the role, it shows a clone that a peer missed."""
    suspected_membership: Membership | None = None
    """The membership under which this member's probes of the primary keep failing."""
    server_version: int | None = None
    """PostgreSQL's major version."""
    probe_error: str = ""
    """Why the latest probe of the primary failed. It is only shown to operators."""
    last_error: str = ""
    """The member's latest failure since it last was a voter. It is only shown to operators."""

    @property
    def is_empty(self) -> bool:
        return self.origin.source_term == NO_TERM

    @property
    def is_voter(self) -> bool:
        voter_sets = self.membership.voter_sets
        return any(self.incarnation in (voters.term.candidate, *voters.standbys) for voters in voter_sets)

    @property
    def log_position(self) -> tuple[Term, int]:
        """Orders the WALs of detached members, from old to new."""
        assert self.end_lsn is not None
        return self.origin.synced_term, self.end_lsn

    @property
    def vote_position(self) -> tuple[Term, int]:
        """The `log_position` up to which this member may hold confirmed commits."""
        if self.resigned_position:
            return self.resigned_position
        term, end_lsn = self.log_position
        # The member was no copy of any commit in a term after `synced_term`, even as that term's primary.
        return term, self.origin.clamp_lsn(term, end_lsn)

    def has_other_store(self, peer: "MemberState") -> bool:
        """Return whether the two disks hold commits of different stores, whose terms are not comparable."""
        have_commits = NO_TERM not in (self.origin.synced_term, peer.origin.synced_term)
        return have_commits and self.origin.store_id != peer.origin.store_id


class ServerStatus(msgspec.Struct, frozen=True, kw_only=True):
    """An observation that was made after the member's previous state took effect."""

    origin: LogOrigin
    lsn: int = 0
    """Flushed on a primary, replayed on any other server."""
    end_lsn: int | None = None
    """As in `MemberState`. Zero for an empty disk."""
    last_commit_time: str = ""
    is_primary: bool = False
    oldest_lsn: int = 0
    standby_lsns: dict[str, int] = {}
    """The flushed LSN of each incarnation that streams from this server."""
    confirmed_lsn: int = 0
    """On a primary: an LSN that a counted standby has flushed. Each change causes a write on every member."""
    has_corrupt_pages: bool = False
    is_cloning: bool = False
    is_stalled: bool = False
    """The server follows a primary, and replays nothing."""
    received_lsn: int | None = None
    """On a server that follows a primary: the end of the WAL that it has."""
    is_damaged: bool = False
    damaged_origin: LogOrigin = LogOrigin()
    suspected_membership: Membership | None = None
