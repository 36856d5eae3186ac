"""Three members that run the real transition function on models of the disks, servers and streams.

An LSN is an index into a list of flushed records, each of which fills a page. The random generator chooses
the order of all events.
"""

import collections
import copy
import dataclasses
import functools
import itertools
import random
import tempfile
from pathlib import Path

from msgspec.structs import replace

from splittune.replication import rule, wal
from splittune.replication.records import (
    NO_TERM,
    Divergence,
    LogOrigin,
    MemberState,
    Role,
    ServerStatus,
    Term,
)
from splittune.replication.status import StoreStatus
from splittune.replication.transitions import advance_member, find_failed_term
from tests.replication.test_timeline_segments import PAGE_BYTES, write_timeline

END_OF_STREAM = None
MAX_FAILED_PROBE_COUNT = 15
SEGMENT_PAGE_COUNT = 10
EMPTY_MEMBER = MemberState(index=0, incarnation="restarted", end_lsn=0)
LINKS = list(itertools.permutations(range(3), 2))


class LostCommitError(AssertionError):
    pass


@dataclasses.dataclass
class Disk:
    term: Term = NO_TERM
    origin: LogOrigin = dataclasses.field(default_factory=LogOrigin)
    wal: tuple = ()
    oldest_lsn: int = 0
    is_damaged: bool = False
    damaged_origin: LogOrigin = dataclasses.field(default_factory=LogOrigin)
    switch_lsns: tuple = ()
    """The start of each timeline after the first."""
    resent_lsn: int | None = None
    """The end of the newest timeline's first segment, while that lacks pages before the switch."""

    def read_wal(self):
        """Read the files, as a start or a promotion does. PostgreSQL prefers the newest timeline."""
        if self.resent_lsn is not None:
            start_lsn = self.resent_lsn - self.resent_lsn % SEGMENT_PAGE_COUNT
            switch_indices = tuple(lsn - start_lsn for lsn in self.switch_lsns if lsn >= start_lsn)
            page_count = count_readable_pages(
                wal.complete_timeline_segments, switch_indices, self.resent_lsn - start_lsn
            )
            self.wal = self.wal[: start_lsn + page_count]
            self.switch_lsns = tuple(lsn for lsn in self.switch_lsns if lsn <= len(self.wal))
            self.resent_lsn = None

    def receive_wal(self, source, page_count):
        """Stream up to the next timeline switch, and then that segment again from its first page."""
        if self.resent_lsn is not None:
            self.resent_lsn += page_count
            if self.resent_lsn >= len(self.wal):
                self.resent_lsn = None
            return
        end_lsn = len(self.wal) + page_count
        for switch_lsn in source.switch_lsns:
            if switch_lsn == len(self.wal) and switch_lsn not in self.switch_lsns:
                self.switch_lsns += (switch_lsn,)
                self.resent_lsn = switch_lsn - switch_lsn % SEGMENT_PAGE_COUNT
                return
            if switch_lsn > len(self.wal):
                end_lsn = min(end_lsn, switch_lsn)
        # Unlike PostgreSQL, the model does not check that the records continue the standby's WAL.
        self.wal += source.wal[len(self.wal) : end_lsn]


@functools.cache
def count_readable_pages(prepare_files, switch_indices, received_page_count):
    """Write one segment's file for each timeline, and return the valid pages of the newest after a start."""
    switch_offsets = [index * PAGE_BYTES for index in switch_indices]
    with tempfile.TemporaryDirectory() as directory:
        for timeline_index, page_count in enumerate((*switch_indices, received_page_count)):
            path = write_timeline(Path(directory), switch_offsets[:timeline_index], page_count)
        prepare_files(Path(directory))
        return (path.read_bytes()[::PAGE_BYTES] + b"\0").index(0)


class Process:
    """One supervisor. Its server keeps running while it is paused, and it waits while its server hangs."""

    def __init__(self, state):
        self.is_paused = False
        self.peer_states = {}
        self.final_terms = {}
        self.state = state
        self.reset_server()

    def reset_server(self):
        self.standby_lsns = {}
        self.is_cloning = False
        self.is_hung = False
        self.probe_progress = None
        self.failed_probe_count = 0


class StoreModel:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.disks = [Disk() for _ in range(3)]
        self.processes = {}
        self.cut_links = set()
        self.lagging_index = None
        self.blocked_index = None
        """The member whose server sends no WAL, although its supervisor communicates."""
        self.confirmed_wal = ()
        self.damaged_index = None
        """The member whose disk was replaced, until it has caught up."""
        self._snapshots = [[Disk()] for _ in range(3)]
        self._streams = {}
        self._term_wals = {}
        self._record_ids = itertools.count()
        for index in range(3):
            self.start_member(index)

    def start_member(self, index):
        if index not in self.processes:
            self.processes[index] = Process(self._create_incarnation(index))
        self.processes[index].is_paused = self.processes[index].is_hung = False

    def hang_member(self, index):
        """Stop the server, until it resumes or the watchdog restarts it."""
        if index in self.processes:
            self.processes[index].is_hung = True

    def crash_member(self, index):
        """Restart the server under its supervisor, whose streams stay open."""
        if index in self.processes:
            self.processes[index].reset_server()
            failed_term = find_failed_term(self.processes[index].state)
            self.apply_state(replace(self._create_incarnation(index), failed_term=failed_term))

    def block_member(self, index):
        self.blocked_index = index

    def suspect_member(self, index):
        """Make the probes of the other members fail once, whatever the primary does."""
        for other_index in self.processes.keys() - {index}:
            self.processes[other_index].failed_probe_count = MAX_FAILED_PROBE_COUNT + 10

    def pause_member(self, index):
        if index in self.processes:
            self.processes[index].is_paused = True

    def kill_member(self, index):
        for (source, _), (process, messages) in self._streams.items():
            if source == index and process is self.processes.get(index):
                messages.append(END_OF_STREAM)
        self.power_off_member(index)

    def power_off_member(self, index):
        self.processes.pop(index, None)
        self._streams = {link: stream for link, stream in self._streams.items() if link[1] != index}

    def isolate_member(self, index):
        self.cut_links = {link for link in LINKS if index in link}

    def lag_member(self, index):
        self.lagging_index = index

    def snapshot_member(self, index):
        self._snapshots[index].append(copy.copy(self.disks[index]))

    def roll_back_member(self, index, snapshot_index=-1, keeps_supervisor=False):
        """Snapshot 0 is the empty disk."""
        if not keeps_supervisor:
            self.kill_member(index)
        self.disks[index] = copy.copy(self._snapshots[index][snapshot_index % len(self._snapshots[index])])
        self.damaged_index = index
        self.crash_member(index)

    def corrupt_member(self, index):
        disk = self.disks[index]
        origin = disk.damaged_origin if disk.is_damaged else disk.origin
        self.disks[index] = Disk(term=disk.term, is_damaged=True, damaged_origin=origin)
        self.damaged_index = index
        self.crash_member(index)

    def restore_members(self):
        self.blocked_index = None
        self.cut_links = set()
        self.lagging_index = None
        for index in range(3):
            self.start_member(index)

    def find_primary(self):
        primaries = [
            process.state for process in self.processes.values() if process.state.role is Role.PRIMARY
        ]
        return max(primaries, key=lambda state: state.term).index

    def count_copies(self):
        return 1 + len(rule.select_counted_standbys(self.processes[self.find_primary()].state.membership))

    def run_events(self, round_count, slow_share=0.0, crash_probability=0.0):
        """In each round, run the events in random order. A random `slow_share` of them skips most rounds."""
        member_events = (self._write_record, self._copy_wal, self._confirm_commits)
        events = [(self._deliver_states, link) for link in LINKS]
        events += [(event, [index]) for event in member_events for index in range(3)]
        events += [(self._advance_member, [index, crash_probability]) for index in range(3)]
        events = [(*event, 0.1 if self.random.random() < slow_share else 1.0) for event in events]
        for _ in range(round_count):
            self.random.shuffle(events)
            for event, arguments, probability in events:
                if self.random.random() < probability:
                    event(*arguments)
            self._check_possible_elections()

    def makes_progress(self):
        self.run_events(80)
        confirmed_count = len(self.confirmed_wal)
        self.run_events(5)
        return len(self.confirmed_wal) > confirmed_count

    def apply_state(self, state, crash_probability=0.0):
        process = self.processes[state.index]
        disk = self.disks[state.index]
        previous = process.state
        disk.term = state.term
        disk.origin = state.origin
        if state.role is Role.INITIALIZING:
            disk.origin = LogOrigin(store_id=state.incarnation, source_term=Term(0, state.incarnation))
            disk.wal = (next(self._record_ids),)
        if state.role is not previous.role:
            process.standby_lsns = {}
            process.is_cloning = state.role is Role.CLONING
            if state.role is Role.PRIMARY:
                disk.read_wal()
                disk.switch_lsns += (len(disk.wal),)
                disk.wal += (next(self._record_ids),)
                self._term_wals[state.term] = disk.wal
        process.state = state
        if state != previous:
            for publisher, messages in self.random.sample(list(self._streams.values()), len(self._streams)):
                if publisher is process:
                    if self.random.random() < crash_probability:
                        self.kill_member(state.index)
                        break
                    messages.append(state)

    def _create_incarnation(self, index):
        disk = self.disks[index]
        disk.read_wal()
        incarnation = f"member{index}_{self.random.getrandbits(64):x}"
        return MemberState(index=index, incarnation=incarnation, term=disk.term, origin=disk.origin)

    def _check_possible_elections(self):
        """Check every promotion that the rule would allow if any members were cut off now."""
        for count in (1, 2, 3):
            for processes in itertools.combinations(self.processes.values(), count):
                states = [process.state for process in processes]
                if any(a.has_other_store(b) for a, b in itertools.combinations(states, 2)):
                    continue
                membership = max((state.membership for state in states), key=lambda m: (m.term, m.version))
                voters = [
                    replace(state, membership=membership, origin=disk.origin, end_lsn=len(disk.wal))
                    for state in states
                    for disk in [self.disks[state.index]]
                ]
                electorate = [*voters, EMPTY_MEMBER] if count == 1 else voters
                for candidate in voters:
                    wal = self.disks[candidate.index].wal[: len(self.confirmed_wal)]
                    if wal != self.confirmed_wal and rule.may_promote(candidate, electorate):
                        raise LostCommitError(f"member {candidate.index} lacks commits and may be promoted")

    def _advance_member(self, index, crash_probability):
        process = self.processes.get(index)
        disk = self.disks[index]
        if process is None or process.is_paused:
            return
        if process.is_hung:
            if self.random.random() < 0.05:
                self.crash_member(index)
            return
        role = process.state.role
        server = ServerStatus(
            origin=disk.origin,
            lsn=len(disk.wal),
            end_lsn=None if role in (Role.PRIMARY, Role.STANDBY) else len(disk.wal),
            is_primary=role is Role.PRIMARY,
            oldest_lsn=disk.oldest_lsn,
            standby_lsns=process.standby_lsns.copy(),
            confirmed_lsn=self._get_confirmed_lsn(process) if self.random.random() < 0.2 else 0,
            is_cloning=process.is_cloning,
            received_lsn=len(disk.wal) if role is Role.STANDBY else None,
            is_damaged=disk.is_damaged,
            damaged_origin=disk.damaged_origin,
            suspected_membership=self._probe_primary(process),
        )
        state = advance_member(process.state, server, list(process.peer_states.values()), process.final_terms)
        # The comparison of the files takes a few steps.
        is_compared = process.state.origin.synced_term == state.term and self.random.random() < 0.5
        is_verified = state.role is Role.STANDBY and (is_compared or not process.state.is_unverified)
        state = replace(state, is_unverified=not is_verified)
        if state != process.state and role in (Role.PRIMARY, Role.STANDBY):
            # The servers keep working between the observation and the new state.
            for event in (self._write_record, self._copy_wal, self._confirm_commits):
                for other_index in self.random.sample(range(3), 2):
                    event(other_index)
        if state.role is Role.CLONING and role is not Role.CLONING:
            self._check_divergence(process, state, server.end_lsn)
        self.apply_state(state, crash_probability)

    def _probe_primary(self, process):
        peer_states = list(process.peer_states.values())
        copies = StoreStatus(addresses=[], own_state=process.state, peer_states=peer_states).list_copies()
        is_new = bool(copies) and not copies[0].membership.is_established
        if (len(copies) < rule.COPY_COUNT and not is_new) or process.state.role is Role.PRIMARY:
            process.failed_probe_count = 0
            return None
        has_failed = process.probe_progress == len(self.confirmed_wal)
        if is_new:
            has_failed = copies[0].index == self.blocked_index
        process.failed_probe_count = max(0, process.failed_probe_count + (1 if has_failed else -3))
        process.probe_progress = len(self.confirmed_wal)
        return copies[0].membership if process.failed_probe_count > MAX_FAILED_PROBE_COUNT else None

    def _check_divergence(self, process, state, end_lsn):
        (primary,) = (
            peer for peer in process.peer_states.values() if peer.incarnation == state.term.candidate
        )
        wal = self.disks[state.index].wal
        is_deleted = rule.assess_divergence(state, end_lsn, primary) is Divergence.NONE
        if is_deleted and wal != self._term_wals[primary.term][: len(wal)]:
            raise LostCommitError(f"member {state.index} deletes records that the primary lacks")

    def _deliver_states(self, source, target):
        receiver = self.processes.get(target)
        if receiver is None or receiver.is_paused:
            return
        sender = self.processes.get(source)
        is_cut = (source, target) in self.cut_links
        publisher, messages = self._streams.get((source, target), (None, None))
        if publisher is None:
            if sender and not sender.is_paused and not is_cut:
                self._streams[source, target] = (sender, collections.deque([sender.state]))
        elif messages and not is_cut:
            for _ in range(self.random.randint(1, len(messages))):
                if (message := messages.popleft()) is not END_OF_STREAM:
                    last_state = receiver.peer_states.get(source, message)
                    if last_state.incarnation != message.incarnation:
                        receiver.final_terms[last_state.incarnation] = last_state.term
                    receiver.peer_states[source] = message
                elif last_state := self._close_stream(source, target):
                    receiver.final_terms[last_state.incarnation] = last_state.term
        elif (
            is_cut or publisher is not sender or sender.is_paused or sender.is_hung
        ) and self.random.random() < 0.3:
            self._close_stream(source, target)

    def _close_stream(self, source, target):
        del self._streams[source, target]
        return self.processes[target].peer_states.pop(source, None)

    def _write_record(self, index):
        process = self.processes.get(index)
        disk = self.disks[index]
        if process and process.state.role is Role.PRIMARY and not process.is_hung:
            disk.wal += (next(self._record_ids),)
            self._term_wals[process.state.term] = disk.wal
            disk.oldest_lsn = max(disk.oldest_lsn, (len(disk.wal) - 30) // 20 * 20)

    def _copy_wal(self, index):
        process = self.processes.get(index)
        disk = self.disks[index]
        if process is None or not (process.is_cloning or process.state.role is Role.STANDBY):
            return
        if process.is_hung or (index == self.lagging_index and self.random.random() < 0.9):
            return
        term = process.state.term
        for source, primary in self.processes.items():
            has_slot = primary.state.role is Role.PRIMARY and primary.state.term == term
            if not has_slot or primary.is_hung:
                continue
            source_disk = self.disks[source]
            if source == self.blocked_index or self.cut_links & {(source, index), (index, source)}:
                primary.standby_lsns.pop(process.state.incarnation, None)
            elif process.is_cloning:
                process.is_cloning = disk.is_damaged = False
                disk.origin = replace(source_disk.origin, synced_term=term)
                disk.wal, disk.switch_lsns, disk.resent_lsn = source_disk.wal, source_disk.switch_lsns, None
                disk.oldest_lsn = len(disk.wal)
            elif len(disk.wal) >= source_disk.oldest_lsn:
                disk.receive_wal(source_disk, self.random.randint(1, 8))
                primary.standby_lsns[process.state.incarnation] = len(disk.wal)

    def _get_confirmed_lsn(self, process):
        counted = rule.select_counted_standbys(process.state.membership)
        return max((lsn for standby, lsn in process.standby_lsns.items() if standby in counted), default=0)

    def _confirm_commits(self, index):
        process = self.processes.get(index)
        if process is None or process.state.role is not Role.PRIMARY or process.is_hung:
            return
        counted = rule.select_counted_standbys(process.state.membership)
        wal = self.disks[index].wal[: self._get_confirmed_lsn(process)]
        if wal[: len(self.confirmed_wal)] != self.confirmed_wal[: len(wal)]:
            raise LostCommitError(f"member {index} confirmed a WAL that lacks confirmed records")
        if len(wal) > len(self.confirmed_wal):
            self.confirmed_wal = wal
            damaged = self.processes.get(self.damaged_index)
            if damaged and (damaged is process or damaged.state.incarnation in counted):
                self.damaged_index = None
