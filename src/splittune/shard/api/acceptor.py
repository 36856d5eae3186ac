"""Accepts TLS connections at a limited rate, so that a burst of handshakes cannot stall the event loop."""

import asyncio
import contextlib
import itertools
import socket
import ssl
import time
from collections.abc import Callable

ACCEPT_INTERVAL_SECONDS = 0.002
"""The minimum, on average. Further connections wait in the kernel's backlog."""
MAX_BURST_CONNECTION_COUNT = 16
MAX_HANDSHAKE_COUNT = 1024
"""Past this, the oldest unfinished handshake is aborted. Each may hold a descriptor and 256 KB for 60 s."""
_ERROR_DELAY_SECONDS = 0.1


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    ssl_context: ssl.SSLContext,
    max_burst_count: int = MAX_BURST_CONNECTION_COUNT,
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
            connections = [connection]
            with contextlib.suppress(OSError):
                while len(connections) < max_burst_count:
                    connections.append(listener.accept()[0])
            for connection in connections:
                handshake = asyncio.create_task(run_handshake(connection))
                handshakes[handshake] = None
                handshake.add_done_callback(handshakes.pop)
            start_processor_time = time.thread_time()
            await asyncio.sleep(len(connections) * ACCEPT_INTERVAL_SECONDS)
            for handshake in itertools.islice(handshakes, max(len(handshakes) - MAX_HANDSHAKE_COUNT, 0)):
                handshake.cancel()
            if len(connections) == max_burst_count:
                # On any processor, this leaves half of the event loop's time to open connections.
                await asyncio.sleep(time.thread_time() - start_processor_time)
    finally:
        for handshake in handshakes:
            handshake.cancel()
