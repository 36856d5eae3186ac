"""A member's one port, which serves two processes. A client's first TLS message says which one it needs."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from aiohttp import web

from splittune.errors import ConfigurationError
from splittune.objects.replica_protocol import CACHE_ALPN_PROTOCOL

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


class ConnectionServer:
    """Serves an application over TLS, on connections that are already accepted."""

    def __init__(self, runner: web.AppRunner, context: ssl.SSLContext) -> None:
        self._runner = runner
        self._context = context
        self._tasks: set[asyncio.Task[None]] = set()

    def add_connection(self, connection: socket.socket) -> None:
        self._start_task(self._start_tls(connection))

    async def accept_forever(
        self, listener: socket.socket, send_to_cache: Callable[[socket.socket], None]
    ) -> NoReturn:
        """A connection to the cache costs this process neither a handshake nor any of its requests."""
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:
                # The process may have no free descriptor.
                await asyncio.sleep(ACCEPT_RETRY_SECONDS)
            else:
                self._start_task(self._route_connection(connection, send_to_cache))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    async def _route_connection(
        self, connection: socket.socket, send_to_cache: Callable[[socket.socket], None]
    ) -> None:
        with connection, contextlib.suppress(OSError):
            async with asyncio.timeout(HELLO_TIMEOUT_SECONDS):
                await wait_until_readable(connection)
            if CACHE_ALPN_PROTOCOL.encode() in connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK):
                send_to_cache(connection)
            else:
                await self._start_tls(socket.socket(fileno=connection.detach()))

    async def _start_tls(self, connection: socket.socket) -> None:
        assert self._runner.server
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                self._runner.server, connection, ssl=self._context
            )


async def wait_until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
