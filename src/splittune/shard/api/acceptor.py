"""Accepts TLS connections at a limited rate, so that a burst of handshakes cannot stall the event loop.

A connection that cannot be served is closed before its handshake, which is most of its cost.
"""

import asyncio
import contextlib
import itertools
import resource
import socket
import ssl
import time
from collections.abc import Callable

from splittune.sockets import read_tcp_state

ACCEPT_INTERVAL_SECONDS = 0.002
"""The minimum, on average. Further connections wait in the kernel's backlog."""
MAX_BURST_CONNECTION_COUNT = 16
MAX_HANDSHAKE_COUNT = 1024
"""Past this, the oldest unfinished handshake is aborted. Each may hold a descriptor and 256 KB for 60 s."""
MAX_BACKLOG_SECONDS = 1.0
"""A third of a phone's timeout for the handshake. It applies while over `MIN_SHED_BACKLOG_COUNT` wait."""
MIN_SHED_BACKLOG_COUNT = 128
"""A shorter backlog is served in time, also if a pause of the process has made it old."""
MAX_SHED_CONNECTION_COUNT = 256
"""In one iteration of the event loop."""
MAX_DESCRIPTOR_FRACTION = 7 / 8
"""Of the limit on open files. The rest is for the server's own files and connections."""
_ERROR_DELAY_SECONDS = 0.1


def get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    ssl_context: ssl.SSLContext,
) -> None:
    """Run until cancelled. `listener` must be listening and non-blocking."""
    loop = asyncio.get_running_loop()

    async def run_handshake(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(create_protocol, connection, ssl=ssl_context)

    # The keys are in the order of acceptance.
    handshakes: dict[asyncio.Task[None], None] = {}
    try:
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError:
                # The process has no free file descriptor, or the client has reset the connection.
                await asyncio.sleep(_ERROR_DELAY_SECONDS)
                continue
            connections = _accept_burst(listener, connection)
            for connection in connections:
                handshake = asyncio.create_task(run_handshake(connection))
                handshakes[handshake] = None
                handshake.add_done_callback(handshakes.pop)
            start_processor_time = time.thread_time()
            await asyncio.sleep(len(connections) * ACCEPT_INTERVAL_SECONDS)
            for handshake in itertools.islice(handshakes, max(len(handshakes) - MAX_HANDSHAKE_COUNT, 0)):
                handshake.cancel()
            if len(connections) == MAX_BURST_CONNECTION_COUNT:
                # On any processor, this leaves half of the event loop's time to open connections.
                await asyncio.sleep(time.thread_time() - start_processor_time)
    finally:
        for handshake in handshakes:
            handshake.cancel()


def _accept_burst(listener: socket.socket, connection: socket.socket) -> list[socket.socket]:
    """Return a burst of `connection` and those that follow it, and close the skipped ones."""
    connections = []
    with contextlib.suppress(OSError):
        for remaining_count in reversed(range(MAX_SHED_CONNECTION_COUNT)):
            if _can_serve(listener, connection):
                connections.append(connection)
            else:
                connection.close()
            if len(connections) == MAX_BURST_CONNECTION_COUNT or not remaining_count:
                break
            connection, _ = listener.accept()
    return connections


def _can_serve(listener: socket.socket, connection: socket.socket) -> bool:
    # The kernel assigns the lowest free descriptor, so this keeps the highest ones free.
    if connection.fileno() >= MAX_DESCRIPTOR_FRACTION * get_descriptor_limit():
        return False
    if (state := read_tcp_state(connection)) is None:
        return True
    if state.silent_seconds > MAX_BACKLOG_SECONDS and (listener_state := read_tcp_state(listener)):
        return state.is_established and listener_state.backlog_count <= MIN_SHED_BACKLOG_COUNT
    return state.is_established
