"""Kill a store member at each stage of an election and of the catch-up after it, and count lost commits.

Run from the repository root: python -m benchmarks.promises.store_elections
Each round starts an election under write load, kills one member at a stage, and restarts it with its disk
intact, old or empty. It prints one JSON line, and the command exits with status 1 after a loss or a stall.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from splittune.replication.credentials import write_tls_files
from splittune.replication.peers import PeerMonitor
from splittune.replication.records import MemberState, Role, Term
from tests.commit_load import CommitLoad
from tests.replicated_store_fixture import run_query
from tests.replication.member_faults import get_data_path
from tests.replication.network import RelayedStore

STAGE_TIMEOUT_SECONDS = 30
LINK_BYTES_PER_SECOND = 12.5e6
"""Until the kill, so that the transfer of a segment or a clone lasts long enough to be interrupted."""
LOCAL_CONFIGURATION = "shared_buffers = 128MB\nwal_keep_size = 96MB\nmax_wal_size = 128MB\n"
"""Keeps the snapshots small, and recycles WAL in every few rounds."""


@dataclasses.dataclass
class Observation:
    states: list[MemberState]
    """Of the members that are in a later term than the deposed primary, or detached."""
    new_file_names: list[set[str]]
    """The files of later timelines in each member's `pg_wal`."""

    def has_state(self, predicate: Callable[[MemberState], object]) -> bool:
        return any(map(predicate, self.states))

    def count_members_with(self, is_history: bool) -> int:
        return sum(
            any(name.endswith(".history") == is_history for name in names) for names in self.new_file_names
        )


STAGES: dict[str, Callable[[Observation], bool]] = {
    "detached": lambda seen: seen.has_state(lambda state: state.end_lsn),
    "candidate": lambda seen: seen.has_state(lambda state: state.role in (Role.CANDIDATE, Role.PRIMARY)),
    "promoting": lambda seen: seen.count_members_with(is_history=False) >= 1,
    "promoted": lambda seen: seen.has_state(lambda state: state.branch and state.branch.start_lsn),
    "attached": lambda seen: seen.has_state(lambda state: state.role is Role.STANDBY),
    "history-received": lambda seen: seen.count_members_with(is_history=True) >= 2,
    "segment-started": lambda seen: seen.count_members_with(is_history=False) >= 2,
    "caught-up": lambda seen: seen.has_state(lambda state: state.origin.synced_term == state.term > Term()),
    "proposed": lambda seen: seen.has_state(
        lambda state: state.branch and state.origin.synced_term == state.term
    ),
    "established": lambda seen: seen.has_state(
        lambda state: state.branch and state.membership.is_established
    ),
    "cloning": lambda seen: seen.has_state(lambda state: state.role is Role.CLONING),
}
VICTIMS = ("leader", "follower", "deposed")
DISKS = ("intact", "old", "empty")


class Campaign(RelayedStore):
    def restart_member(self, index: int) -> None:
        directory = self.members[index].directory
        directory.mkdir(exist_ok=True)
        (directory / "local.conf").write_text(LOCAL_CONFIGURATION)
        super().restart_member(index)

    def follow_members(self, stack: contextlib.ExitStack) -> None:
        """Receive the members' states as two of them do."""
        directory = self.directory / "observer"
        directory.mkdir()
        self.promoted_terms: set[Term] = set()
        self._monitors = [
            stack.enter_context(PeerMonitor(settings, write_tls_files(settings)))
            for settings in (dataclasses.replace(member, directory=directory) for member in self.members[:2])
        ]

    def list_states(self) -> list[MemberState]:
        states = [state for monitor in self._monitors for state in monitor.get_snapshot()[0]]
        # A member remembers the primaries that no poll saw.
        for state in states:
            self.promoted_terms.update((*state.origin.ancestor_terms, state.origin.source_term))
        return states

    def list_wal_files(self, index: int) -> set[str]:
        return {path.name for path in get_data_path(self, index).glob("pg_wal/" + "[0-9A-F]" * 8 + "*")}

    def wait_for_stage(self, stage: str, term: Term, timeline: str) -> bool:
        """Return False if the election ends without `stage`."""
        deadline = time.monotonic() + STAGE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            states = [
                state
                for state in self.list_states()
                if state.term > term or (stage == "detached" and state.role is Role.DETACHED)
            ]
            names = [{name for name in self.list_wal_files(i) if name[:8] > timeline} for i in range(3)]
            if STAGES[stage](Observation(states, names)):
                return True
            if len({state.index for state in states if state.is_voter and state.branch is None}) == 2 and all(
                state.membership.is_established and state.membership.term > term for state in states
            ):
                break
            time.sleep(0.002)
        return False

    def select_victim(self, victim: str, deposed: int, term: Term) -> int:
        """Before a term has begun, the leader is the standby with the lower index."""
        newest_term = max((state.term for state in self.list_states()), default=term)
        others = [index for index in range(3) if index != deposed]
        leader = int(newest_term.candidate.removeprefix("member")[0]) if newest_term > term else others[0]
        follower = next(index for index in others if index != leader)
        return {"leader": leader, "follower": follower, "deposed": deposed}[victim]

    def run_round(self, stage: str, victim: str, disk: str, generator: random.Random) -> dict[str, object]:
        restarts_all = stage != "cloning" and generator.random() < 0.25
        with CommitLoad(self.url, row_bytes=16384) as load:
            for index in range(3):
                shutil.rmtree(self.members[index].directory / "postgres/set-aside", ignore_errors=True)
                if disk == "old":
                    self.snapshot_member(index)
            load.wait_for_commits(generator.randrange(50, 400))
            deposed = self.find_primary()
            term = max(state.term for state in self.list_states())
            timeline = max(name[:8] for index in range(3) for name in self.list_wal_files(index))
            fault_time = time.monotonic()
            with contextlib.ExitStack() as stack:
                if stage == "cloning":
                    # Its WAL diverges, and the standbys do not wait for it.
                    stack.enter_context(self.relays[deposed].apply_conditions(bytes_per_second=1))
                    record = "pg_logical_emit_message(true, 'test', '')"
                    run_query(self, deposed, f"SET synchronous_commit = local; SELECT {record}")
                self.kill_member(*(range(3) if restarts_all else [deposed]))
                for relay in self.relays:
                    stack.enter_context(relay.apply_conditions(bytes_per_second=LINK_BYTES_PER_SECOND))
                for index in range(3) if restarts_all else [deposed]:
                    self.restart_member(index)
                has_reached_stage = self.wait_for_stage(stage, term, timeline)
                index = self.select_victim(victim, deposed, term)
                self.kill_member(index)
            if disk == "old":
                self.roll_back_member(index)
            elif disk == "empty":
                self.wipe_member(index)
            time.sleep(generator.choice([0, 0, 0.5, 2]))
            self.restore_members()
            load.wait_for_commits()
            lost_count = len(load.find_lost_commits())
            self.list_states()
            return {
                "restarts_all": restarts_all,
                "has_reached_stage": has_reached_stage,
                "outage_seconds": round(load.get_longest_outage(fault_time), 1),
                "commit_count": len(load.confirmation_times),
                "lost_count": lost_count,
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=list(STAGES))
    parser.add_argument("--victims", nargs="+", choices=VICTIMS, default=VICTIMS)
    parser.add_argument("--disks", nargs="+", choices=DISKS, default=DISKS)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    cases = list(itertools.product(arguments.stages, arguments.victims, arguments.disks)) * arguments.repeats
    generator.shuffle(cases)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        store = stack.enter_context(Campaign(Path(directory)))
        store.follow_members(stack)
        for stage, victim, disk in cases:
            result: dict[str, object] = {"stage": stage, "victim": victim, "disk": disk}
            try:
                result |= store.run_round(stage, victim, disk, generator)
            finally:
                # The first two terms create the store.
                result["total_election_count"] = len(store.promoted_terms - {Term()}) - 2
                print(json.dumps(result), flush=True)
                if result.get("lost_count") != 0:
                    for path in sorted(store.directory.glob("member*.log")):
                        print(path.name, *path.read_text().splitlines()[-80:], sep="\n", file=sys.stderr)
            if result["lost_count"]:
                sys.exit(1)


if __name__ == "__main__":
    main()
