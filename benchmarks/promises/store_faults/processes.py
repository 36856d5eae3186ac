"""Server processes. They fork from a process that has imported the package, so they restart quickly."""

import contextlib
import ctypes
import multiprocessing
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

_PR_SET_PDEATHSIG = 1
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(
    [
        "benchmarks.promises.store_faults.client",
        "splittune.aggregator.process",
        "splittune.audit.verification",
        *(f"splittune.cli.{name}" for name in ("main", "admin", "aggregator", "simulate", "status", "store")),
        "splittune.codec.calibrated.codec",
        "splittune.replica.process",
        "splittune.run.store_copies",
        "splittune.upgrade.store.member_data",
    ]
)


def _run_child(
    log_path: Path, group_id: int, function: Callable[..., None], arguments: tuple[Any, ...]
) -> None:
    os.setsid()
    os.setgid(group_id)
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)
    function(*arguments)


class ServerProcess:
    """Its port also serves as its group ID, by which the packet filter recognizes its sockets."""

    def __init__(self, log_path: Path, port: int, function: Callable[..., None], *arguments: Any) -> None:
        self.name = log_path.stem
        self.port = port
        self.log_path = log_path
        self._arguments = (log_path, port, function, arguments)
        self._process: Any = None

    @property
    def exit_code(self) -> int | None:
        """None unless the process has exited by itself."""
        return self._process and self._process.exitcode

    @property
    def is_started(self) -> bool:
        return self._process is not None

    def start(self) -> None:
        if self._process is None:
            self._process = _CONTEXT.Process(target=_run_child, args=self._arguments)
            self._process.start()

    def kill(self) -> None:
        if self._process is not None:
            processes = self._list_processes()
            self.send_signal(signal.SIGKILL)
            self._process.join()
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    while process.status() != psutil.STATUS_ZOMBIE:
                        time.sleep(0.005)
            self._process = None

    def wait_for_exit(self, timeout_seconds: float) -> int | None:
        self._process.join(timeout_seconds)
        return self.exit_code

    def send_signal(self, signal_number: int) -> None:
        """The optimizers of an aggregator get it too."""
        if self._process is not None and self._process.exitcode is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._process.pid, signal_number)
                os.killpg(self._process.pid, signal_number)

    def _list_processes(self) -> list[psutil.Process]:
        try:
            return psutil.Process(self._process.pid).children(recursive=True)
        except psutil.NoSuchProcess:
            return []
