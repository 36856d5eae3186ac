"""The shard, aggregator and fleet processes of a run on one machine."""

import contextlib
import json
import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO

from splittune.config.simulation import DEFAULT_SHARD_COUNT, ClusterSettings
from splittune.errors import SplittuneError
from splittune.processes import exit_with_parent

LOOPBACK_HOST = "127.0.0.1"
LOG_DIRECTORY_NAME = "logs"
MAX_RESTARTS = 5
STOP_TIMEOUT_SECONDS = 15.0


@contextlib.contextmanager
def reserve_shard_urls(shard_count: int) -> Iterator[list[str]]:
    """Yield loopback URLs on free ports, which Linux assigns to no other socket until the context ends.

    A socket that is bound but does not listen reserves its port, and still lets the shard listen on it.
    """
    with contextlib.ExitStack() as stack:
        urls = []
        for _ in range(shard_count):
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((LOOPBACK_HOST, 0))
            urls.append(f"https://{LOOPBACK_HOST}:{reservation.getsockname()[1]}")
        if sys.platform != "linux":
            stack.close()
        yield urls


def _start_module(
    arguments: Sequence[object], stdin: int, output: IO[bytes] | int
) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        # -P keeps the working directory out of the import path.
        [sys.executable, "-P", "-m", *map(str, arguments)],
        stdin=stdin,
        stdout=output,
        stderr=subprocess.STDOUT,
        # Ctrl-C then reaches only the parent, which stops its children.
        start_new_session=True,
        preexec_fn=exit_with_parent,
    )


class LocalCluster:
    """Runs `splittune` commands as child processes, each with a log file, and stops them all on exit."""

    def __init__(self, log_directory: Path) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._log_directory = log_directory
        self._arguments: dict[str, Sequence[object]] = {}
        self._restart_counts = Counter[str]()
        self._standbys = defaultdict[object, list[subprocess.Popen[bytes]]](list)

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop_processes()

    def stop_processes(self) -> None:
        while self._standbys:
            for standby in self._standbys.popitem()[1]:
                standby.kill()
                standby.communicate()
        aggregators = [process for name, process in self.processes.items() if name.startswith("aggregator")]
        others = [process for process in self.processes.values() if process not in aggregators]
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        try:
            # A shard that stops sends the leader its last traffic counts.
            for processes in (others, aggregators):
                for process in processes:
                    process.terminate()
                for process in processes:
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        process.wait(max(0.0, deadline - time.monotonic()))
        finally:
            for process in self.processes.values():
                process.kill()
                process.wait()

    def start_standbys(self, settings: ClusterSettings) -> None:
        """Start the interpreters that `start_process` will use for shards, aggregators and one fleet."""
        shard_count = settings.shards or DEFAULT_SHARD_COUNT
        for name, count in {"fleet": 1, "shard": shard_count, "aggregator": settings.aggregators}.items():
            while len(self._standbys[name]) < count:
                arguments = ["splittune.cli.standby", name]
                self._standbys[name].append(_start_module(arguments, subprocess.PIPE, subprocess.DEVNULL))

    def start_process(self, name: str, arguments: Sequence[object]) -> None:
        self._arguments[name] = arguments
        self._log_directory.mkdir(parents=True, exist_ok=True)
        log_path = self._get_log_path(name)
        with log_path.open("ab") as log_file:
            if standbys := self._standbys[arguments[0]]:
                process = self.processes[name] = standbys.pop()
                assert process.stdin is not None
                # `supervise_processes` restarts a standby that was killed.
                with contextlib.suppress(BrokenPipeError), process.stdin:
                    process.stdin.write(json.dumps(list(map(str, [log_path, *arguments]))).encode())
            else:
                self.processes[name] = _start_module(["splittune", *arguments], subprocess.DEVNULL, log_file)

    def supervise_processes(self) -> None:
        """Restart processes that a signal killed. Raise if one reported an error."""
        for name, process in self.processes.items():
            exit_code = process.poll()
            if exit_code is None or exit_code == 0:
                continue
            self._restart_counts[name] += 1
            if exit_code > 0 or self._restart_counts[name] > MAX_RESTARTS:
                raise SplittuneError(f"{name} exited with status {exit_code}. {self.describe_log(name)}")
            self.start_process(name, self._arguments[name])

    def describe_log(self, name: str) -> str:
        log_path = self._get_log_path(name)
        return "\n".join([f"The end of {log_path}:", *log_path.read_text(errors="replace").splitlines()[-3:]])

    def _get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"
