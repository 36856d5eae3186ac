"""A store whose members and clients communicate over links with latency.

Each member listens on 127.0.0.1, and has its address on 127.0.0.2, where a relay forwards both of its ports.
Unlike a production proxy, the relay ends a stream with a FIN only if its sender did, as the rule requires.
"""

import asyncio
import contextlib
import dataclasses
import math
import socket
import struct
import threading
import time

from splittune.replication.local_store import ReplicatedStore

RELAY_HOST = "127.0.0.2"
ROUND_TRIP_SECONDS = 0.004
_CHUNK_BYTES = 1 << 18


@dataclasses.dataclass
class PortRelay:
    port: int
    bytes_per_second: float = math.inf
    """Of each direction of each connection. Zero blocks the port."""
    accepts_connections: bool = True
    tasks: set = dataclasses.field(default_factory=set)
    """The event loop holds only weak references to them."""

    @contextlib.contextmanager
    def apply_conditions(self, **conditions):
        previous = vars(self).copy()
        vars(self).update(conditions)
        try:
            yield
        finally:
            vars(self).update(previous)

    async def relay_connection(self, client_reader, client_writer):
        writers = [client_writer]
        self.tasks.add(asyncio.current_task())
        try:
            while not self.accepts_connections:
                await asyncio.sleep(0.05)
            server_reader, server_writer = await asyncio.open_connection(
                "127.0.0.1", self.port, limit=_CHUNK_BYTES
            )
            writers.append(server_writer)
            async with asyncio.TaskGroup() as tasks:
                for reader, writer in ((client_reader, server_writer), (server_reader, client_writer)):
                    chunks = asyncio.Queue(8)
                    tasks.create_task(self._receive_chunks(reader, chunks))
                    tasks.create_task(self._send_chunks(chunks, writer))
        except* (OSError, asyncio.CancelledError):
            for writer in writers:
                with contextlib.suppress(OSError):
                    reset_option = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    writer.get_extra_info("socket").setsockopt(*reset_option)
                writer.transport.abort()
        finally:
            self.tasks.remove(asyncio.current_task())
            for writer in writers:
                writer.close()

    async def _receive_chunks(self, reader, chunks):
        chunk = None
        while chunk != b"":
            chunk = await reader.read(_CHUNK_BYTES)
            await chunks.put((time.monotonic() + ROUND_TRIP_SECONDS / 2, chunk))

    async def _send_chunks(self, chunks, writer):
        chunk = None
        while chunk != b"":
            arrival_seconds, chunk = await chunks.get()
            await asyncio.sleep(arrival_seconds - time.monotonic())
            while not self.bytes_per_second:
                await asyncio.sleep(0.05)
            await asyncio.sleep(len(chunk) / self.bytes_per_second)
            writer.write(chunk)
            await writer.drain()
        writer.write_eof()


class RelayedStore(ReplicatedStore):
    """`relays[index]` carries the PostgreSQL port of member `index`."""

    def _load_members(self, stack):
        members = super()._load_members(stack)
        self.relays = [PortRelay(member.address.port) for member in members]
        state_relays = [PortRelay(member.address.state_port) for member in members]
        stack.enter_context(_run_relays(self.relays + state_relays))
        return [
            dataclasses.replace(
                member,
                address=dataclasses.replace(member.address, host=RELAY_HOST),
                peers=tuple(dataclasses.replace(peer, host=RELAY_HOST) for peer in member.peers),
            )
            for member in members
        ]


@contextlib.contextmanager
def _run_relays(relays):
    stop = threading.Event()

    async def serve_ports():
        servers = [
            await asyncio.start_server(relay.relay_connection, RELAY_HOST, relay.port, limit=_CHUNK_BYTES)
            for relay in relays
        ]
        await asyncio.to_thread(stop.wait)
        for server in servers:
            server.close()

    thread = threading.Thread(target=asyncio.run, args=[serve_ports()])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
