"""A member's one port, which serves two processes. A client's first TLS message says which one it needs."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import NoReturn

from splittune.errors import ConfigurationError
from splittune.objects.replica_protocol import CACHE_ALPN_PROTOCOL
from splittune.replica.server import RequestServer

BACKLOG_COUNT = 1024
HELLO_TIMEOUT_SECONDS = 60.0
ACCEPT_RETRY_SECONDS = 0.1
_MAX_HELLO_BYTES = 4096


def open_listener(host: str, port: int) -> socket.socket:
    try:
        listener = socket.create_server((host, port), backlog=BACKLOG_COUNT)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on port {port}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


async def accept_forever(
    listener: socket.socket, server: RequestServer, send_to_cache: Callable[[socket.socket], None]
) -> NoReturn:
    """A connection to the cache costs this process neither a handshake nor any of its requests."""

    async def route_connection(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            async with asyncio.timeout(HELLO_TIMEOUT_SECONDS):
                await wait_until_readable(connection)
            if CACHE_ALPN_PROTOCOL.encode() in connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK):
                send_to_cache(connection)
            else:
                await server.serve_connection(socket.socket(fileno=connection.detach()))

    while True:
        try:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
        except OSError:
            # The process may have no free descriptor.
            await asyncio.sleep(ACCEPT_RETRY_SECONDS)
        else:
            server.start_task(route_connection(connection))


async def wait_until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
