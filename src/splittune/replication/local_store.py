"""The three members of the replicated store on one machine, with fault injection."""

import contextlib
import random
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Self

import msgspec
import psycopg

from splittune.errors import StoreUnavailableError
from splittune.files import lock_directory, replace_file
from splittune.replication.credentials import build_store_url, build_superuser_options
from splittune.replication.processes import find_member_processes, kill_member_processes, signal_processes
from splittune.replication.settings import MEMBER_COUNT, PORTS_PER_MEMBER, MemberAddress, MemberSettings

_LOOPBACK_HOST = "127.0.0.1"


class _Identity(msgspec.Struct):
    """What the directory keeps so that the URL is the same after a restart."""

    first_port: int
    secret: str
    format_version: int = 1


class ReplicatedStore:
    """A context manager that starts members 0 to 2 and waits until they replicate."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.members: list[MemberSettings] = []
        self._supervisors: dict[int, subprocess.Popen] = {}
        self._paused_indices: set[int] = set()

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            stack.enter_context(lock_directory(self.directory))
            self.directory.chmod(0o755)
            self.members = self._load_members(stack)
            stack.callback(self._stop_members)
            for index in range(MEMBER_COUNT):
                self.restart_member(index)
            self.wait_until_healthy()
            self._cleanup = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    @property
    def url(self) -> str:
        return build_store_url(self.members[0].members, self.members[0].secret)

    def find_primary(self, timeout_seconds: float = 90.0) -> int:
        """Wait for a primary that has a synchronous standby, and return its index."""
        return self._wait_for_primary(1, timeout_seconds)

    def wait_until_healthy(self, timeout_seconds: float = 180.0) -> None:
        """Wait until both standbys are in the primary's quorum."""
        self._wait_for_primary(MEMBER_COUNT - 1, timeout_seconds)

    def pause_member(self, index: int) -> None:
        """Freeze all processes of the member. Its sockets stay open."""
        self._paused_indices.add(index)
        # The second pass stops processes that were forked during the first.
        for _ in range(2):
            self._signal_member(index, signal.SIGSTOP)

    def resume_member(self, index: int) -> None:
        self._signal_member(index, signal.SIGCONT)
        self._paused_indices.discard(index)

    def kill_member(self, *indices: int) -> None:
        """Kill all processes of the members. All are frozen first, so that none sees another die."""
        for index in indices:
            self.pause_member(index)
        for index in indices:
            if supervisor := self._supervisors.pop(index, None):
                supervisor.kill()
                supervisor.communicate()
            kill_member_processes(self.members[index].directory)
            self._paused_indices.discard(index)

    def wipe_member(self, index: int) -> None:
        """Kill the member and delete its disk."""
        self.kill_member(index)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.members[index].directory)

    def snapshot_member(self, index: int) -> None:
        """Copy the member's disk at one instant, as a volume snapshot does."""
        self.pause_member(index)
        shutil.rmtree(self._get_snapshot_path(index), ignore_errors=True)
        # Unlike shutil.copytree, `cp -a` preserves the files' owner.
        subprocess.run(
            ["cp", "-a", self.members[index].directory, self._get_snapshot_path(index)], check=True
        )
        self.resume_member(index)

    def roll_back_member(self, index: int) -> None:
        """Kill the member and replace its disk by its snapshot."""
        self.wipe_member(index)
        self._get_snapshot_path(index).rename(self.members[index].directory)

    def restart_member(self, index: int) -> None:
        """Start the member on whatever its disk holds, killing it first if it runs. Does not wait for it."""
        self.kill_member(index)
        with self._get_log_path(index).open("ab") as log:
            supervisor = subprocess.Popen(
                [sys.executable, "-P", "-m", "splittune.replication.store_member"],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
                start_new_session=True,
            )
        assert supervisor.stdin
        supervisor.stdin.write(msgspec.json.encode(self.members[index], enc_hook=str) + b"\n")
        self._supervisors[index] = supervisor

    def restore_members(self) -> None:
        """Resume the paused members, start the killed ones, and wait until the store is healthy."""
        for index in range(MEMBER_COUNT):
            if index not in self._supervisors:
                self.restart_member(index)
            elif index in self._paused_indices:
                self.resume_member(index)
        self.wait_until_healthy()

    def _get_log_path(self, index: int) -> Path:
        return self.directory / f"member{index}.log"

    def _get_snapshot_path(self, index: int) -> Path:
        return self.directory / f"snapshot{index}"

    def _signal_member(self, index: int, signal_number: signal.Signals) -> None:
        if supervisor := self._supervisors.get(index):
            supervisor.send_signal(signal_number)
        signal_processes(find_member_processes(self.members[index].directory), signal_number)

    def _stop_members(self) -> None:
        # SIGQUIT is PostgreSQL's immediate shutdown, which unlike SIGKILL releases its shared memory.
        for index in range(MEMBER_COUNT):
            self.pause_member(index)
        for index, member in enumerate(self.members):
            servers = find_member_processes(member.directory)
            signal_processes(servers, signal.SIGQUIT)
            signal_processes(servers, signal.SIGCONT)
            deadline = time.monotonic() + 1.0
            while find_member_processes(member.directory) and time.monotonic() < deadline:
                time.sleep(0.02)
            self.kill_member(index)

    def _load_members(self, stack: contextlib.ExitStack) -> list[MemberSettings]:
        path = self.directory / "store.json"
        if not path.exists():
            replace_file(path, msgspec.json.encode(_Identity(_reserve_ports(stack), secrets.token_hex(32))))
        identity = msgspec.json.decode(path.read_bytes(), type=_Identity)
        addresses = [
            MemberAddress(host=_LOOPBACK_HOST, port=identity.first_port + index * PORTS_PER_MEMBER)
            for index in range(MEMBER_COUNT)
        ]
        return [
            MemberSettings(
                address=address,
                peers=tuple(peer for peer in addresses if peer != address),
                directory=self.directory / f"member{index}",
                secret=identity.secret,
                listen_host=_LOOPBACK_HOST,
            )
            for index, address in enumerate(addresses)
        ]

    def _wait_for_primary(self, standby_count: int, timeout_seconds: float) -> int:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for index, supervisor in self._supervisors.items():
                if supervisor.poll() is not None:
                    last_line = (
                        self._get_log_path(index).read_text(errors="replace").strip().rpartition("\n")[2]
                    )
                    raise StoreUnavailableError(f"store member {index} exited: {last_line}")
                if index not in self._paused_indices and self._count_quorum_standbys(index) >= standby_count:
                    return index
            time.sleep(0.2)
        raise StoreUnavailableError(
            f"no primary had {standby_count} synchronous standbys within {timeout_seconds:g} s; "
            f"see the logs in {self.directory}"
        )

    def _count_quorum_standbys(self, index: int) -> int:
        """Count the running, unpaused standbys whose copies confirm the commits of member `index`."""
        query = "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'quorum'"
        options = build_superuser_options(self.members[index])
        try:
            with psycopg.connect(**options, target_session_attrs="primary") as connection:
                names = {incarnation.partition("_")[0] for (incarnation,) in connection.execute(query)}
        except psycopg.OperationalError:
            return 0
        return sum(f"member{standby}" in names for standby in self._supervisors.keys() - self._paused_indices)


def _reserve_ports(stack: contextlib.ExitStack) -> int:
    """Return the first of enough consecutive free ports, below Linux's range for outgoing connections.

    On Linux no other store selects them until `stack` is closed, even while a member does not listen.
    """
    while True:
        first_port = random.SystemRandom().randrange(20000, 32000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as reservations:
            for offset in range(MEMBER_COUNT * PORTS_PER_MEMBER):
                reservation = reservations.enter_context(socket.socket())
                reservation.bind((_LOOPBACK_HOST, first_port + offset))
                # Set after `bind`, it lets a member listen on the port, but not another reservation bind it.
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if sys.platform == "linux":
                stack.push(reservations.pop_all())
            return first_port
