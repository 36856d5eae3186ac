"""Streams each member's states to the other two, as JSON lines over mutually authenticated TLS.

A stream that ends with a FIN proves that its last line is the last state of that incarnation: TCP delivers
the FIN after all data, and a member that keeps running ends a stream only with a reset.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import struct
import threading
import time
from typing import Self

import msgspec

from splittune.errors import ConfigurationError
from splittune.replication.credentials import TlsFiles
from splittune.replication.records import MemberState, Term
from splittune.replication.settings import MemberAddress, MemberSettings

logger = logging.getLogger(__name__)

_RECONNECT_SECONDS = 0.2
_CONNECT_TIMEOUT_SECONDS = 3.0
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class StatePublisher:
    """A context manager that sends this member's states to every peer that connects."""

    def __init__(self, settings: MemberSettings, tls_files: TlsFiles) -> None:
        self._address = (settings.listen_host, settings.address.state_port)
        self._context = tls_files.create_context(ssl.Purpose.CLIENT_AUTH)
        self._lock = threading.Lock()
        self._streams: list[ssl.SSLSocket] = []
        self._line = b""

    def __enter__(self) -> Self:
        try:
            self._listener = socket.create_server(self._address)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on port {self._address[1]}: {error.strerror}") from error
        threading.Thread(target=self._accept_peers, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        with self._lock:
            while self._streams:
                self._streams.pop().close()

    def publish_state(self, state: MemberState) -> None:
        """Return once the kernel holds `state` for every open stream."""
        with self._lock:
            self._line = msgspec.json.encode(state) + b"\n"
        self.send_heartbeat()

    def send_heartbeat(self) -> None:
        """Repeat the latest state, without blocking."""
        with self._lock:
            for stream in self._streams.copy():
                try:
                    stream.sendall(self._line)
                except OSError:
                    with stream, contextlib.suppress(OSError):
                        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                    self._streams.remove(stream)

    def _accept_peers(self) -> None:
        while self._listener.fileno() >= 0:
            try:
                connection, _ = self._listener.accept()
            except OSError:
                # Without free file descriptors, `accept` fails again at once.
                time.sleep(_RECONNECT_SECONDS)
            else:
                threading.Thread(target=self._open_stream, args=[connection], daemon=True).start()

    def _open_stream(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.settimeout(_CONNECT_TIMEOUT_SECONDS)
            stream = self._context.wrap_socket(connection, server_side=True)
            stream.setblocking(False)
            with self._lock:
                self._streams.append(stream)


class PeerMonitor:
    """A context manager that receives the peers' states in a thread."""

    def __init__(self, settings: MemberSettings, tls_files: TlsFiles) -> None:
        self.has_changed = threading.Event()
        self._settings = settings
        self._context = tls_files.create_context(ssl.Purpose.SERVER_AUTH)
        self._lock = threading.Lock()
        self._states: dict[MemberAddress, MemberState | None] = dict.fromkeys(settings.peers)
        self._final_terms: dict[str, Term] = {}
        self._is_stopped = False

    def __enter__(self) -> Self:
        for peer in self._settings.peers:
            threading.Thread(target=asyncio.run, args=[self._follow_peer(peer)], daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopped = True

    def get_snapshot(self) -> tuple[list[MemberState], dict[str, Term]]:
        """Return the states of the reachable peers, and the last term of each incarnation that has exited."""
        with self._lock:
            return [state for state in self._states.values() if state], self._final_terms.copy()

    async def _follow_peer(self, peer: MemberAddress) -> None:
        while not self._is_stopped:
            try:
                await self._read_stream(peer)
            except (OSError, msgspec.DecodeError) as error:
                self._replace_state(peer, None, has_exited=False)
                if isinstance(error, (ssl.SSLCertVerificationError, msgspec.DecodeError)):
                    logger.warning("%s has another secret, host name or release: %s", peer, error)
                    await asyncio.sleep(self._settings.peer_timeout_seconds)
            await asyncio.sleep(_RECONNECT_SECONDS)

    async def _read_stream(self, peer: MemberAddress) -> None:
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(peer.host, peer.state_port, ssl=self._context)
        try:
            while not self._is_stopped:
                async with asyncio.timeout(self._settings.peer_timeout_seconds):
                    line = await reader.readuntil()
                state = msgspec.json.decode(line, type=MemberState)
                previous = self._states[peer]
                has_exited = previous is not None and previous.incarnation != state.incarnation
                self._replace_state(peer, state, has_exited=has_exited)
        except asyncio.IncompleteReadError:
            self._replace_state(peer, None, has_exited=True)
        finally:
            writer.transport.abort()

    def _replace_state(self, peer: MemberAddress, state: MemberState | None, *, has_exited: bool) -> None:
        with self._lock:
            previous = self._states[peer]
            self._states[peer] = state
            if previous and has_exited:
                self._final_terms[previous.incarnation] = previous.term
        if state != previous:
            self.has_changed.set()
