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

from splittune.config.replicated_store import MEMBER_COUNT, PORTS_PER_MEMBER, MemberAddress, MemberSettings
from splittune.errors import StoreUnavailableError
from splittune.files import lock_directory, replace_file
from splittune.objects.replica_protocol import build_store_url
from splittune.replica.disk import RESERVE_FILE_NAME
from splittune.replica.status import describe_member, read_member_statuses

_LOOPBACK_HOST = "127.0.0.1"


class _Identity(msgspec.Struct):
    """What the directory keeps so that the URL is the same after a restart."""

    first_port: int
    secret: str
    format_version: int = 1


class ReplicatedStore:
    """A context manager that starts members 0 to 2 and waits until they are healthy."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.members: list[MemberSettings] = []
        self._processes: dict[int, subprocess.Popen] = {}
        self._paused_indices: set[int] = set()

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            stack.enter_context(lock_directory(self.directory))
            self.members = self._load_members(stack)
            stack.callback(self.kill_member, *range(MEMBER_COUNT))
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

    def wait_until_healthy(self, timeout_seconds: float = 180.0) -> None:
        """Wait until every member reports no problem, and has compared its objects with both peers."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            for index, process in self._processes.items():
                if process.poll() is not None:
                    log = self._get_log_path(index).read_text(errors="replace")
                    raise StoreUnavailableError(
                        f"store member {index} exited: {log.strip().splitlines()[-1:]}"
                    )
            statuses = read_member_statuses(self.url).values()
            if all(not s.problems and s.metrics["reachable_peers"] == MEMBER_COUNT - 1 for s in statuses):
                return
            if time.monotonic() > deadline:
                raise StoreUnavailableError(
                    f"the store was not healthy within {timeout_seconds:g} s: "
                    f"{' | '.join(map(describe_member, statuses))}; see the logs in {self.directory}"
                )
            time.sleep(0.1)

    def pause_member(self, index: int) -> None:
        """Freeze the member. Its sockets stay open."""
        self._paused_indices.add(index)
        self._signal_member(index, signal.SIGSTOP)

    def resume_member(self, index: int) -> None:
        self._signal_member(index, signal.SIGCONT)
        self._paused_indices.discard(index)

    def kill_member(self, *indices: int) -> None:
        """Kill the members. All are frozen first, so that none sees another die."""
        for index in indices:
            self.pause_member(index)
        for index in indices:
            if process := self._processes.pop(index, None):
                process.kill()
                process.communicate()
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
        # A system call that began before the signal can still rename a file.
        with contextlib.suppress(shutil.Error):
            ignore = shutil.ignore_patterns(RESERVE_FILE_NAME)
            shutil.copytree(self.members[index].directory, self._get_snapshot_path(index), ignore=ignore)
        self.resume_member(index)

    def roll_back_member(self, index: int) -> None:
        """Kill the member and replace its disk by its snapshot."""
        self.wipe_member(index)
        self._get_snapshot_path(index).rename(self.members[index].directory)

    def restart_member(self, index: int) -> None:
        """Start the member on whatever its disk holds, killing it first if it runs. Does not wait for it."""
        self.kill_member(index)
        with self._get_log_path(index).open("ab") as log:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", "splittune.simulation.store_member"],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
                start_new_session=True,
            )
        assert process.stdin
        process.stdin.write(msgspec.json.encode(self.members[index], enc_hook=str) + b"\n")
        self._processes[index] = process

    def restore_members(self) -> None:
        """Resume the paused members, start the killed ones, and wait until the store is healthy."""
        for index in range(MEMBER_COUNT):
            if index not in self._processes:
                self.restart_member(index)
            elif index in self._paused_indices:
                self.resume_member(index)
        self.wait_until_healthy()

    def _get_log_path(self, index: int) -> Path:
        return self.directory / f"member{index}.log"

    def _get_snapshot_path(self, index: int) -> Path:
        return self.directory / f"snapshot{index}"

    def _signal_member(self, index: int, signal_number: signal.Signals) -> None:
        if process := self._processes.get(index):
            process.send_signal(signal_number)

    def _load_members(self, stack: contextlib.ExitStack) -> list[MemberSettings]:
        path = self.directory / "store.json"
        if not path.exists():
            first_port = reserve_port_range(stack, MEMBER_COUNT * PORTS_PER_MEMBER)
            replace_file(path, msgspec.json.encode(_Identity(first_port, secrets.token_hex(32))))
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


def reserve_port_range(stack: contextlib.ExitStack, port_count: int) -> int:
    """Return the first of `port_count` consecutive free ports, below Linux's range for outgoing connections.

    On Linux no other call selects them until `stack` is closed, even while no server listens.
    """
    while True:
        first_port = random.SystemRandom().randrange(20000, 32000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as reservations:
            for offset in range(port_count):
                reservation = reservations.enter_context(socket.socket())
                reservation.bind((_LOOPBACK_HOST, first_port + offset))
                # Set after `bind`, it lets a member listen on the port, but not another reservation bind it.
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if sys.platform == "linux":
                stack.push(reservations.pop_all())
            return first_port
