"""A member's view of the store. The supervisor writes it to disk every second, which also probes the disk."""

import fcntl
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from splittune.errors import ConfigurationError
from splittune.replication import rule
from splittune.replication.processes import write_service_file
from splittune.replication.records import MemberState, Role

DIVERGENCE_MESSAGE = (
    "the disks have diverged, and each lacks confirmed commits; "
    "start the members whose commits you give up with empty state directories"
)
_STATUS_PATH = "postgres/status.json"
_LOCK_PATH = "postgres/status.lock"
_MAX_AGE_SECONDS = 15.0


class StoreStatus(msgspec.Struct, frozen=True, kw_only=True):
    addresses: list[str]
    """By member index."""
    own_state: MemberState
    peer_states: list[MemberState]

    @property
    def states(self) -> list[MemberState]:
        return [self.own_state, *self.peer_states]

    def list_copies(self) -> list[MemberState]:
        """Return the primary and the reachable standbys that confirm its commits."""
        for primary in self.states:
            if primary.role is Role.PRIMARY and primary.term >= self.own_state.term:
                standbys = rule.select_counted_standbys(primary.membership)
                return [primary, *(state for state in self.states if state.incarnation in standbys)]
        return []

    def find_commit_error(self) -> str:
        """Return why the primary confirms no commit, if the latest probes of all other members failed."""
        errors = [state.probe_error for state in self.states if state.role is not Role.PRIMARY]
        return errors[0] if errors and all(errors) else ""


class StatusWriter:
    """Holds a lock that ends with the process, because the status file outlives it."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock_file: BinaryIO | None = None

    def write_status(self, status: StoreStatus) -> None:
        # The directory may have been replaced since the last call.
        previous_file, self._lock_file = self._lock_file, (self._directory / _LOCK_PATH).open("a+b")
        fcntl.flock(self._lock_file, fcntl.LOCK_SH)
        if previous_file:
            previous_file.close()
        write_service_file(self._directory / _STATUS_PATH, msgspec.json.encode(status), is_durable=True)


def _has_exited(directory: Path) -> bool:
    """The supervisors of earlier releases have no lock file."""
    try:
        with (directory / _LOCK_PATH).open("rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, FileNotFoundError):
        return False
    return True


def read_status(directory: Path) -> StoreStatus:
    path = directory / _STATUS_PATH
    if not path.exists() or time.time() - path.stat().st_mtime > _MAX_AGE_SECONDS or _has_exited(directory):
        raise ConfigurationError(
            f"no store member runs in --state-dir {directory}; name the directory of one running member"
        )
    return msgspec.json.decode(path.read_bytes(), type=StoreStatus)


def describe_member(state: MemberState) -> str:
    data_status = "empty disk" if state.is_empty else "voter" if state.is_voter else "not caught up"
    if state.is_damaged:
        data_status = "damaged data"
    elif state.is_empty and state.end_lsn is None and state.role is Role.DETACHED:
        data_status = "not started"
    peer_count = len(state.visible_peers)
    description = f"{state.role}, {data_status}, term {state.term.number}, reaches {peer_count} of 2 peers"
    if state.probe_error:
        description += f"; cannot commit on the primary: {state.probe_error}"
    return f"{description}; last error: {state.last_error}" if state.last_error else description


def describe_store(status: StoreStatus) -> str:
    descriptions = {
        state.index: "has the disk of another store"
        if status.own_state.has_other_store(state)
        else describe_member(state)
        for state in status.states
    }
    lines = [
        f"{address}: {descriptions.get(index, 'unreachable')}"
        for index, address in enumerate(status.addresses)
    ]
    copy_count = len(status.list_copies())
    if copy_count >= rule.COPY_COUNT and not status.find_commit_error():
        lines.append(f"The store confirms commits, and keeps {copy_count} copies.")
    else:
        lines.append("The store confirms no commits.")
        lines += [
            f"The damaged data of {status.addresses[state.index]} has confirmed commits "
            "that the ready members lack."
            for state in rule.list_awaited_damaged_members(status.states)
        ]
        if rule.have_diverged(status.states):
            lines.append(f"{DIVERGENCE_MESSAGE.capitalize()}.")
            lines += [
                f"{status.addresses[state.index]}: last commit at {state.last_commit_time}"
                for state in status.states
                if state.last_commit_time
            ]
    return "\n".join(lines)
