"""Runs a large stream's optimizer in a child process.

In a thread, its thousands of short array operations would each exchange the GIL with the threads that serve
shards, which slows both several times (journal/commit-path.md).
"""

import os
import pickle
import socket
import struct
import traceback
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

import numpy as np

from splittune.errors import SplittuneError
from splittune.processes import count_usable_cores
from splittune.training.stream_optimizer import OptimizerStep, StreamOptimizer

MIN_VALUE_COUNT = 2**18
MAX_THREAD_COUNT = 4

_LENGTH = struct.Struct("Q")


def move_to_child_process(optimizer: StreamOptimizer) -> None:
    """Make a large `optimizer` compute in a stateless child, which exits with this process.

    Call it before any thread starts or any socket is open, because it forks.
    """
    if optimizer.value_count < MIN_VALUE_COUNT:
        return
    parent_socket, child_socket = socket.socketpair()
    if os.fork() == 0:
        parent_socket.close()
        _serve_rounds(optimizer, child_socket)
    child_socket.close()

    def apply_round(*arguments: Any) -> OptimizerStep:
        try:
            _send_value(parent_socket, arguments)
            return _receive_value(parent_socket)
        except ConnectionError:
            raise SplittuneError("the optimizer's process has exited; restart the aggregator") from None

    optimizer.apply_round = apply_round  # type: ignore[assignment]


def _serve_rounds(optimizer: StreamOptimizer, connection: socket.socket) -> NoReturn:
    try:
        thread_count = min(max(count_usable_cores() // 2, 1), MAX_THREAD_COUNT)
        optimizer.map_matrices = ThreadPoolExecutor(thread_count, "optimizer").map
        while True:
            _send_value(connection, optimizer.apply_round(*_receive_value(connection)))
    except Exception as error:
        if not isinstance(error, ConnectionError):
            traceback.print_exc()
    finally:
        os._exit(0)


def _send_value(connection: socket.socket, value: object) -> None:
    """Unlike `multiprocessing`, send each array with one system call and no copy."""
    buffers: list[pickle.PickleBuffer] = []
    header = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    for part in (memoryview(header), *(buffer.raw() for buffer in buffers)):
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
