"""A member's cache is a child process, so that references never wait for the log's GIL, or it for them."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
from pathlib import Path
from typing import NoReturn

import msgspec

from splittune.event_loop import run_server_loop
from splittune.objects.replica_protocol import create_tls_context
from splittune.processes import exit_with_parent
from splittune.replica.cache_api import CacheApi
from splittune.replica.listener import wait_until_readable
from splittune.replica.server import RequestServer

logger = logging.getLogger(__name__)

RESTART_INTERVAL_SECONDS = 1.0
NICENESS = 5


class CacheProcess:
    """The parent's side. The child's standard input is a socket, which carries the connections."""

    def __init__(self, directory: Path, member_name: str, password: str) -> None:
        self._arguments = msgspec.json.encode([os.fspath(directory), member_name, password]) + b"\n"
        self._channel: socket.socket | None = None

    def send_connection(self, connection: socket.socket) -> None:
        """Raises OSError if the child has ended, or has stopped taking connections."""
        if self._channel:
            socket.send_fds(self._channel, [b"\0"], [connection.fileno()])

    async def run_forever(self) -> NoReturn:
        while True:
            try:
                logger.warning("the cache's process has ended with status %d", await self._run_child())
            except OSError as error:
                logger.warning("cannot start the cache's process: %s", error)
            await asyncio.sleep(RESTART_INTERVAL_SECONDS)

    async def _run_child(self) -> int:
        channel, child_channel = socket.socketpair()
        with channel:
            with child_channel:
                channel.sendall(self._arguments)
                # In its own group, it gets no SIGINT from a terminal.
                child = subprocess.Popen(
                    [sys.executable, "-P", "-m", __name__], stdin=child_channel.fileno(), process_group=0
                )
            try:
                channel.setblocking(False)
                self._channel = channel
                await wait_until_readable(channel)
            finally:
                self._channel = None
                child.kill()
        return await asyncio.to_thread(child.wait)


async def _serve_connections(channel: socket.socket, directory: str, member_name: str, password: str) -> None:
    context = create_tls_context(password, is_server=True)
    server = RequestServer(member_name, CacheApi(Path(directory)).routes, context)
    channel.setblocking(False)
    while True:
        await wait_until_readable(channel)
        with contextlib.suppress(OSError):
            message, descriptors, _, _ = socket.recv_fds(channel, 1, 1)
            if not message:
                os._exit(0)
            for descriptor in descriptors:
                server.start_task(server.serve_connection(socket.socket(fileno=descriptor)))


def main() -> None:
    exit_with_parent()
    os.nice(NICENESS)
    # A buffer would read past the line, and discard the descriptors that follow it.
    with open(0, "rb", buffering=0, closefd=False) as standard_input:
        arguments = msgspec.json.decode(standard_input.readline())
    run_server_loop(_serve_connections(socket.socket(fileno=os.dup(0)), *arguments))


if __name__ == "__main__":
    main()
