"""Single faults. Each context manager injects its fault on entry, and ends it on exit."""

import contextlib
import random
import signal
import time
from collections import Counter
from collections.abc import Iterator, Sequence

from benchmarks.promises.store_faults import damage
from benchmarks.promises.store_faults.deployment import Deployment, Server

REPAIR_TIMEOUT_SECONDS = 600.0
"""No time is promised. A replica finds a few damaged files only when its scrub reaches them."""


class FaultInjector:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.repair_seconds: list[float] = []
        self._snapshots: list[damage.Objects] = [{} for _ in deployment.disks]
        self._paused_servers: list[Server] = []
        self._needs_repair = False

    def log_message(self, message: str) -> None:
        with (self.deployment.directory / "faults.log").open("a") as log:
            print(f"{time.strftime('%X')}.{int(time.time() % 1 * 1000):03} {message}", file=log)

    @contextlib.contextmanager
    def _count_fault(self, kind: str, servers: Sequence[Server]) -> Iterator[None]:
        """A fault that hits several servers at once counts once."""
        self.counts[kind] += 1
        description = f"{kind} {' '.join(server.name for server in servers)}"
        self.log_message(f"begin {description}")
        yield
        self.log_message(f"end {description}")

    @contextlib.contextmanager
    def kill_servers(self, *servers: Server) -> Iterator[None]:
        with self._count_fault("kill", servers):
            for server in servers:
                server.kill()
            yield
            for server in servers:
                server.start()

    def restart_servers(self, *servers: Server) -> None:
        with self.kill_servers(*servers):
            pass

    @contextlib.contextmanager
    def pause_servers(self, *servers: Server) -> Iterator[None]:
        with self._count_fault("pause", servers), self._freeze_servers(servers):
            yield

    @contextlib.contextmanager
    def isolate_servers(self, *servers: Server) -> Iterator[None]:
        """Drop the packets between `servers` and all others."""
        others = [server for server in self.deployment.servers if server not in servers]
        with self._count_fault("partition", servers), self._drop_links(servers, others):
            yield

    @contextlib.contextmanager
    def cut_links(self, server: Server, others: Sequence[Server]) -> Iterator[None]:
        with self._count_fault("partial_partition", [server, *others]), self._drop_links([server], others):
            yield

    @contextlib.contextmanager
    def drop_replies(self, server: Server) -> Iterator[None]:
        """Requests on open connections still take effect."""
        packet_filter = self.deployment.packet_filter
        with (
            self._count_fault("lost_replies", [server]),
            packet_filter.drop_packets(f"tcp sport {server.port}"),
        ):
            yield

    @contextlib.contextmanager
    def fill_disk(self, index: int) -> Iterator[None]:
        deployment = self.deployment
        with (
            self._count_fault("full_disk", deployment.stores[index : index + 1]),
            deployment.disks[index].fill_space(),
        ):
            yield

    @contextlib.contextmanager
    def cut_power(self, *indices: int) -> Iterator[None]:
        """Lose the unsynced writes of those disks, and kill the processes that use them."""
        deployment = self.deployment
        servers = [deployment.stores[index] for index in indices] if deployment.stores else deployment.servers
        with self._count_fault("power_loss", servers):
            for server in servers:
                server.send_signal(signal.SIGSTOP)
            for index in indices:
                deployment.disks[index].cut_power()
            for server in servers:
                server.kill()
            for index in indices:
                deployment.disks[index].restore_power()
            yield
            for server in servers:
                server.start()

    def damage_disks(self, kinds: dict[int, str]) -> None:
        """Damage replicas, running or not, but keep one intact copy of each object.

        The first damage since a repair keeps nothing if it hits one disk, because each commit is on two.
        Otherwise the replicas are frozen, and the last copy of each object is spared.
        """
        deployment, directories = self.deployment, self.deployment.state_directories
        is_single = len(kinds) == 1 and not self._needs_repair
        self._needs_repair = True
        with self._freeze_servers([] if is_single else deployment.stores):
            spared_names: list[set[str]] = [set() for _ in directories]
            # The files differ between two runs, so they must not advance the schedule's generator.
            file_random = random.Random(self.random.random())
            if not is_single:
                for disk in deployment.disks:
                    disk.flush_writes()
                spared_names = damage.select_spared_names(directories, kinds, file_random)
            for index, kind in kinds.items():
                store = deployment.stores[index]
                with self._count_fault(f"{kind}_disk{'_while_running' * store.is_started}", [store]):
                    damage.damage_files(
                        directories[index], kind, self._snapshots[index], spared_names[index], file_random
                    )

    def take_snapshots(self) -> None:
        self._snapshots = list(map(damage.read_intact_objects, self.deployment.state_directories))

    def wait_for_repair(self, timeout_seconds: float = REPAIR_TIMEOUT_SECONDS) -> None:
        """Wait until every replica has an intact copy of each object that is not deleted meanwhile."""
        start_time, directories = time.monotonic(), self.deployment.state_directories
        pending_names = set().union(*map(damage.read_intact_objects, directories))

        def is_repaired() -> bool:
            nonlocal pending_names
            copies = [damage.select_intact_names(directory, pending_names) for directory in directories]
            pending_names = set.union(*copies) - set.intersection(*copies)
            return not pending_names

        try:
            self.deployment.wait_until(is_repaired, "repair", 0.5, timeout_seconds)
        finally:
            self.log_message(f"unrepaired: {len(pending_names)} {sorted(pending_names)[:3]}")
        if self._needs_repair:
            self.repair_seconds.append(time.monotonic() - start_time)
        self._needs_repair = False

    @contextlib.contextmanager
    def _freeze_servers(self, servers: Sequence[Server]) -> Iterator[None]:
        self._paused_servers += servers
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for server in servers:
                self._paused_servers.remove(server)
                if server not in self._paused_servers:
                    server.send_signal(signal.SIGCONT)

    def _drop_links(
        self, servers: Sequence[Server], others: Sequence[Server]
    ) -> contextlib.AbstractContextManager[None]:
        ports = [(server.port, other.port) for server in servers for other in others]
        ports += [(target, source) for source, target in ports]
        return self.deployment.packet_filter.drop_packets(
            *(f"meta skgid {source} tcp dport {target}" for source, target in ports)
        )
