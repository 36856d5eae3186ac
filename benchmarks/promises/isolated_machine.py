"""A machine of a rehearsal in private namespaces, whose power losses and partitions are real. Needs root."""

import contextlib
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from benchmarks.promises.deployment import ROLES, Fault
from benchmarks.promises.machine import Machine, wait_until
from benchmarks.promises.store_faults.isolation import LoopDisk, PacketFilter

DISK_BYTES = 2**31
"""The state and backups of 200 phones fill 512 MB, and no episode is meant to have a full disk."""

_PACKET_FILTER = PacketFilter()
_PACKET_FILTER_LOCK = threading.Lock()


class IsolatedMachine(Machine):
    """Its first port is also its program's group ID, by which the packet filter recognizes its sockets."""

    def __init__(
        self, shared_directory: Path, disks_directory: Path, records_directory: Path, name: str
    ) -> None:
        super().__init__(shared_directory, disks_directory, records_directory, name)
        self.disk = LoopDisk(self.disk_directory, DISK_BYTES)
        self.disk_directory /= "state"
        self.group_id = self._get_port(name)

    @contextlib.contextmanager
    def _hold_external_fault(self, fault: Fault) -> Iterator[bool]:
        with contextlib.ExitStack() as stack:
            if fault.kind == "power_loss":
                self._signal_processes(signal.SIGSTOP, signal.SIGSTOP)
                self.disk.cut_power()
                self.kill_program()
                wait_until(self._restore_power)
            else:
                with _PACKET_FILTER_LOCK:
                    stack.enter_context(_PACKET_FILTER.drop_packets(*self._list_matches(fault)))
            yield True
            with _PACKET_FILTER_LOCK:
                stack.close()

    def _restore_power(self) -> bool:
        """Return False while another machine's program has a file of a local store open."""
        with contextlib.suppress(subprocess.CalledProcessError):
            self.disk.restore_power()
            return True
        return False

    def _list_matches(self, fault: Fault) -> list[str]:
        def format_ports(name: str) -> str:
            return f"{self._get_port(name)}-{self._get_port(name) + 1}"

        if fault.kind == "one_way_partition":
            return [f"meta skgid {self.group_id} meta l4proto tcp", f"tcp sport {format_ports(self.name)}"]
        others = set(self.deployment.list_machines(*(fault.other_side or ROLES))) - set(fault.targets)
        return [
            f"meta skgid {self._get_port(source)} tcp dport {format_ports(target)}"
            for other in sorted(others)
            for source, target in ((self.name, other), (other, self.name))
        ]

    def _get_port(self, name: str) -> int:
        return int(self.deployment.addresses[name].split(":")[1])

    def _build_command(self) -> list[object]:
        address = f"127.0.0.1:{self._get_port(self.name) + 1}"
        return super()._build_command() + (["--address", address] if self.role == "aggregator" else [])
