"""Child processes that run functions on their parent's memory, each under its own GIL."""

import contextlib
import gc
import logging
import os
import pickle
import signal
import socket
import struct
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.connection import wait
from typing import Any, NoReturn, TypeVar

import numpy as np
import psutil

from splittune.errors import SplittuneError
from splittune.processes import exit_with_parent, release_free_memory

Result = TypeVar("Result")

IDLE_SECONDS = 2.0
"""A worker that gets no call for this long returns its free heap to the system."""
MAX_PAUSED_SECONDS = 5
"""A worker that is stopped for this long while its parent runs is killed."""
_LENGTH = struct.Struct("Q")

logger = logging.getLogger(__name__)


class WorkerExitError(SplittuneError):
    """All workers have exited. None is replaced, because their parent has started threads since the fork."""


class ForkedWorkers:
    """Thread-safe. Construct it on the main thread, before the process starts a thread or an OpenMP team.

    The workers exit with this process.
    """

    def __init__(self, functions: Sequence[Callable[..., Any]], process_count: int) -> None:
        self._functions = functions
        # The most recently used worker has the warmest caches.
        self._idle_connections: list[socket.socket] = []
        self._process_ids: dict[socket.socket, int] = {}
        """Of the workers that are not known to have exited."""
        self._condition = threading.Condition()
        self._cpu_seconds: dict[socket.socket, float] = {}
        self._monitor = threading.Thread(target=self._kill_paused_workers, daemon=True)
        """The first call starts it, since the process may fork until then."""
        for _ in range(process_count):
            connection, worker_connection = socket.socketpair()
            self._cpu_seconds[connection] = 0.0
            if (process_id := os.fork()) == 0:
                self._serve_calls(worker_connection)
            worker_connection.close()
            self._process_ids[connection] = process_id
            self._idle_connections.append(connection)

    @property
    def process_count(self) -> int:
        return len(self._process_ids)

    @property
    def cpu_seconds(self) -> float:
        """The processor time of all workers."""
        return sum(self._cpu_seconds.values())

    def call_function(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Wait for an idle worker, and call one of `functions` in it. Raises WorkerExitError.

        If the worker exits, another repeats the call, so the function must keep no state.
        """
        request = _pickle_value((self._functions.index(function), arguments))
        while True:
            with contextlib.suppress(ConnectionError), self._acquire_worker() as connection:
                _send_parts(connection, request)
                result, error, self._cpu_seconds[connection] = _receive_value(connection)
                break
        if error is not None:
            raise error
        return result

    @contextlib.contextmanager
    def _acquire_worker(self) -> Iterator[socket.socket]:
        """A ConnectionError in the body removes the worker."""
        with self._condition:
            if self._monitor.ident is None:
                self._monitor.start()
            self._condition.wait_for(lambda: self._idle_connections or not self._process_ids)
            if not self._process_ids:
                raise WorkerExitError("all worker processes have exited")
            connection = self._idle_connections.pop()
        try:
            yield connection
        except ConnectionError:
            connection.close()
            process_id = self._process_ids.pop(connection)
            logger.error("worker process %d has exited; this server is slower until it restarts", process_id)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(process_id, 0)
            raise
        finally:
            with self._condition:
                if connection in self._process_ids:
                    self._idle_connections.append(connection)
                    self._condition.notify()
                else:
                    self._condition.notify_all()

    def _kill_paused_workers(self) -> None:
        paused_seconds = dict.fromkeys(list(self._process_ids.values()), 0)
        while self._process_ids:
            time.sleep(1)
            for process_id in list(self._process_ids.values()):
                with contextlib.suppress(psutil.Error):
                    process = psutil.Process(process_id)
                    is_paused = process.status() == psutil.STATUS_STOPPED
                    paused_seconds[process_id] = paused_seconds[process_id] + 1 if is_paused else 0
                    if paused_seconds[process_id] >= MAX_PAUSED_SECONDS:
                        process.kill()

    def _serve_calls(self, connection: socket.socket) -> NoReturn:
        try:
            exit_with_parent()
            # A collection would copy the pages of all inherited objects.
            gc.freeze()
            # A terminal and systemd signal all processes, and the parent then still finishes its work.
            for signal_number in (signal.SIGINT, signal.SIGTERM):
                signal.signal(signal_number, signal.SIG_IGN)
            for parent_connection in self._cpu_seconds:
                parent_connection.close()
            while True:
                if not wait([connection], IDLE_SECONDS):
                    release_free_memory()
                function_index, arguments = _receive_value(connection)
                try:
                    outcome: tuple[Any, Exception | None] = self._functions[function_index](*arguments), None
                except Exception as error:
                    error.add_note(traceback.format_exc())
                    outcome = None, error
                _send_parts(connection, _pickle_value((*outcome, time.process_time())))
        except Exception as error:
            if not isinstance(error, ConnectionError):
                traceback.print_exc()
        finally:
            os._exit(1)


def _pickle_value(value: object) -> list[memoryview]:
    """Unlike in `multiprocessing`, each array is sent with one system call and no copy."""
    buffers: list[pickle.PickleBuffer] = []
    header = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    return [memoryview(header), *(buffer.raw() for buffer in buffers)]


def _send_parts(connection: socket.socket, parts: Sequence[memoryview]) -> None:
    for part in parts:
        connection.sendall(_LENGTH.pack(len(part)))
        connection.sendall(part)


def _receive_value(connection: socket.socket) -> Any:
    def receive_bytes(byte_count: int) -> memoryview:
        buffer = remaining = np.empty(byte_count, np.uint8).data
        while remaining:
            if not (received_count := connection.recv_into(remaining, flags=socket.MSG_WAITALL)):
                raise ConnectionResetError
            remaining = remaining[received_count:]
        return buffer

    def receive_part() -> memoryview:
        return receive_bytes(*_LENGTH.unpack(receive_bytes(_LENGTH.size)))

    return pickle.loads(receive_part(), buffers=iter(receive_part, None))
