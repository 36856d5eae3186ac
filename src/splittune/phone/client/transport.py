"""The phone's blocking HTTP client. TLS runs in memory, so that ciphertext is counted at the socket."""

import contextlib
import itertools
import math
import socket
import ssl
import struct
import sys
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

from urllib3.util.ssltransport import SSLTransport

from splittune.errors import ByteLimitError, CertificateError, ConfigurationError, ShardUnreachableError
from splittune.phone.client.dialing import (
    AddressCache,
    demote_address,
    find_proxy,
    format_proxy_authorization,
    open_socket,
    race_hosts,
)
from splittune.phone.client.http_reply import USER_AGENT, HttpReply
from splittune.protocol.shard_url import parse_shard_url

CONNECT_TIMEOUT_SECONDS = 3.0
TCP_TIMEOUT_SECONDS = 5
"""A peer that acknowledges neither data nor keep-alive probes for this long is dead."""
MAX_SPARE_SECONDS = 10.0
"""Idle time after which a shared connection is not used, since the network may have changed."""
_TCP_OPTIONS = {
    "TCP_NODELAY": 1,
    "TCP_KEEPIDLE": 2,
    "TCP_KEEPALIVE": 2,  # The name of TCP_KEEPIDLE on macOS.
    "TCP_KEEPINTVL": 1,
}
# Of Linux's `struct tcp_info`: last_data_recv and last_ack_recv in milliseconds, then the counters
# bytes_acked, data_segs_in and delivered. The last two also advance while TCP recovers from a loss.
_TCP_INFO = struct.Struct("=52xII60xQ24xI36xI")
# One full TLS record. Larger writes would grow the TLS buffer, which never shrinks.
_CHUNK_BYTES = 16384
# X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED of OpenSSL.
_NOT_YET_VALID_CODE = 9
_VALIDITY_PERIOD_CODES = (_NOT_YET_VALID_CODE, 10)
# OpenSSL pads a client's hello to 512 bytes by default, for a bug in old load balancers (RFC 7685).
_OP_TLSEXT_PADDING = 0x10

_Result = TypeVar("_Result")


class HandshakeError(ShardUnreachableError):
    """No connection was established, so the request was not sent."""


class Link:
    """Ciphertext counters shared by one phone's connections. A throttle overrides the `wait_` methods."""

    def __init__(self, max_bytes: int | None = None) -> None:
        self.unspent_bytes = max_bytes
        """What all connections together may still send and receive."""
        self.uplink_bytes = 0
        self.downlink_bytes = 0
        self.address_cache: AddressCache = {}
        self.bulk_upload_lock = threading.Lock()
        self._lock = threading.Lock()
        self._shares_connection = False
        self._spare: HttpConnection | None = None

    @contextlib.contextmanager
    def share_connection(self) -> Iterator[None]:
        """Keep the last `runs`, `describe` or download connection for the next request to that shard."""
        self._shares_connection = True
        try:
            yield
        finally:
            self._shares_connection = False
            if spare := self.swap_spare(None):
                spare.close()

    def swap_spare(self, connection: "HttpConnection | None") -> "HttpConnection | None":
        """Return the connection that is not kept, which the caller then owns."""
        with self._lock:
            if self._shares_connection or connection is None:
                self._spare, connection = connection, self._spare
        return connection

    def claim_bytes(self, byte_count: int) -> None:
        """Call before a transfer. Raises ByteLimitError if it would exceed `max_bytes`."""
        if self.unspent_bytes is not None:
            with self._lock:
                if byte_count > self.unspent_bytes:
                    raise ByteLimitError("the call's requests and replies exceed max_bytes")
                self.unspent_bytes -= byte_count

    def add_bytes(self, uplink_bytes: int, downlink_bytes: int) -> None:
        with self._lock:
            self.uplink_bytes += uplink_bytes
            self.downlink_bytes += downlink_bytes

    def list_reached_urls(self, shard_urls: Sequence[str]) -> list[str]:
        """Return those whose server has accepted a connection over this link, and has not failed since."""
        urls = shard_urls if self.address_cache else ()
        return [url for url in urls if parse_shard_url(url)[:2] in self.address_cache]

    def wait_for_upload(self, byte_count: int) -> None:
        """Called before `byte_count` bytes, at most one TLS record, are written to a socket."""

    def wait_for_download(self, byte_count: int) -> None:
        """Called after `byte_count` bytes were read from a socket."""

    def wait_for_round_trip(self) -> None:
        """Called once for each TCP handshake, TLS handshake and request."""


def create_client_context(ca_pem: str) -> ssl.SSLContext:
    """Return a TLS 1.3 context that trusts the certificates in `ca_pem` and no others."""
    context = _create_context()
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.options &= ~_OP_TLSEXT_PADDING
    _load_authority(context, ca_pem)
    return context


def create_public_context(ca_pem: str | None) -> ssl.SSLContext:
    """Return a context for static servers, which also accepts TLS 1.2 and the system's authorities."""
    context = _create_context()
    context.load_default_certs()
    if ca_pem is not None:
        _load_authority(context, ca_pem)
    return context


def _create_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The run's authority may be an intermediate one.
    return context


def _load_authority(context: ssl.SSLContext, ca_pem: str) -> None:
    try:
        context.load_verify_locations(cadata=ca_pem.removeprefix("\ufeff"))
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise ConfigurationError(f"the CA certificate is not a PEM certificate: {error}") from error


def _build_certificate_error(url: str, cause: ssl.SSLCertVerificationError) -> CertificateError:
    if cause.verify_code in _VALIDITY_PERIOD_CODES:
        clock = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime())
        fix = f"this device's clock shows {clock}; if that is right, the operator must renew the certificate"
    else:
        fix = (
            "either the network intercepts connections, as a captive portal does before sign-in, "
            "or the run was replaced, and this phone needs the new run's package"
        )
    error = CertificateError(f"the certificate of {url} is invalid ({cause.verify_message}): {fix}")
    error.is_retryable = cause.verify_code not in _VALIDITY_PERIOD_CODES
    error.is_clock_behind = cause.verify_code == _NOT_YET_VALID_CODE
    return error


class _MeteredSocket(socket.socket):
    """A socket whose reads and writes are counted, paced, and bounded by a deadline and a byte limit."""

    def __init__(self, connected: socket.socket, link: Link, add_bytes: Callable[[int, int], None]) -> None:
        super().__init__(fileno=connected.detach())
        self._link = link
        self.add_bytes = add_bytes
        self._is_awaiting_reply = False
        self.deadline = 0.0
        self.renewal_seconds: float | None = None
        """If set, each read has this much time, whatever the deadline."""
        self.remaining_bytes = sys.maxsize
        self.wait_start_time: float | None = None
        """Of the read or write that is blocked now."""
        self._progress_time = -math.inf
        self._progress_counters: list[int] = []

    def read_progress_time(self) -> float:
        """Return when data last arrived or was acknowledged. The kernel sends long after `send` returns."""
        if sys.platform in ("linux", "android"):
            with contextlib.suppress(OSError):
                info = self.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                data_age, ack_age, *counters = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
                if counters != self._progress_counters:
                    self._progress_counters = counters
                    segment_time = time.monotonic() - min(data_age, ack_age) / 1000
                    self._progress_time = max(self._progress_time, segment_time)
        return self._progress_time

    def sendall(self, data: Any, flags: int = 0) -> None:
        unsent = memoryview(data)
        if unsent:
            self._require_bytes(len(unsent))
            self._link.claim_bytes(len(unsent))
            self._link.wait_for_upload(len(unsent))
            self._is_awaiting_reply = True
        while unsent:
            sent_bytes = self._call_before_deadline(self.send, unsent)
            self.remaining_bytes -= sent_bytes
            self.add_bytes(sent_bytes, 0)
            unsent = unsent[sent_bytes:]

    def recv(self, size: int, flags: int = 0) -> bytes:
        self._require_bytes(1)
        if self.renewal_seconds is not None:
            self.deadline = time.monotonic() + self.renewal_seconds
        size, receive = min(size, self.remaining_bytes), super().recv
        if self._link.unspent_bytes is not None:
            # A claim that preceded the data would withhold bytes from concurrent requests.
            size = len(self._call_before_deadline(lambda count: receive(count, socket.MSG_PEEK), size))
            self._link.claim_bytes(size)
        data = self._call_before_deadline(receive, size)
        self.remaining_bytes -= len(data)
        self.add_bytes(0, len(data))
        if self._is_awaiting_reply:
            # After the first byte, so that the round trip does not overlap the shard's own time.
            self._is_awaiting_reply = False
            self._link.wait_for_round_trip()
        self._link.wait_for_download(len(data))
        return data

    def is_reusable(self) -> bool:
        """Between requests, anything readable is an end of stream, a reset or a TLS alert."""
        self.setblocking(False)
        try:
            super().recv(1, socket.MSG_PEEK)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def _require_bytes(self, byte_count: int) -> None:
        if byte_count > self.remaining_bytes:
            raise ByteLimitError("the request and its reply exceed max_total_bytes")

    def _call_before_deadline(self, operation: Callable[[Any], _Result], argument: object) -> _Result:
        now = time.monotonic()
        if now >= self.deadline:
            raise TimeoutError("timed out")
        self.settimeout(self.deadline - now)
        self.wait_start_time = now
        try:
            result = operation(argument)
            self._progress_time = time.monotonic()
            return result
        finally:
            self.wait_start_time = None


class HttpConnection:
    """One keep-alive connection, opened on first use. A failure closes it, and raises ShardUnreachableError.

    For one thread at a time, except that any thread may call `abort` and read the two ages in seconds.
    """

    def __init__(
        self, url: str, ssl_context: ssl.SSLContext, link: Link, connect_timeout_seconds: float
    ) -> None:
        parts = urllib.parse.urlsplit(url)
        self._scheme = parts.scheme
        self._host = (parts.hostname or "").encode("idna").decode()
        self._port = parts.port or (80 if parts.scheme == "http" else 443)
        self.url = url
        self.tcp_timeout_seconds = TCP_TIMEOUT_SECONDS
        """Applies to sockets that are opened later."""
        self.tunnel_timeout_seconds = math.inf
        """Shortens the wait for a proxy's answer, for a caller that has less time left."""
        self.uplink_bytes = 0
        self.downlink_bytes = 0
        self._host_header = parts.netloc.encode("idna").decode()
        self._ssl_context = ssl_context
        self._link = link
        self._connect_timeout_seconds = connect_timeout_seconds
        self._socket: _MeteredSocket | None = None
        self._stream: SSLTransport | _MeteredSocket | None = None
        self._peer_address: Any = None
        self._is_direct = False
        """Whether the last reply had no `Date`, which a proxy must add (RFC 9110, section 6.6.1)."""
        self._is_aborted = False
        self._is_in_request = False
        self._close_lock = threading.RLock()
        """Keeps `abort` from shutting down a descriptor that was closed and reused."""

    @property
    def is_open(self) -> bool:
        """Whether the next request needs no handshake. Read it between requests only."""
        return self._socket is not None and self._socket.is_reusable()

    @property
    def total_bytes(self) -> int:
        return self.uplink_bytes + self.downlink_bytes

    @property
    def silent_seconds(self) -> float:
        """Time for which the current request has been blocked on its socket, with no data in transfer."""
        metered = self._socket
        start_time = metered.wait_start_time if metered else None
        return 0.0 if start_time is None else min(time.monotonic() - start_time, self.idle_seconds)

    @property
    def idle_seconds(self) -> float:
        """Time since data was last transferred. It is infinite before the end of the handshake."""
        with self._close_lock:
            if self._socket is None or self._stream is None:
                return math.inf
            return time.monotonic() - self._socket.read_progress_time()

    @contextlib.contextmanager
    def stream_reply(
        self, target: str, headers: Mapping[str, str], timeout_seconds: float
    ) -> Iterator[HttpReply]:
        """Send a GET request. `timeout_seconds` covers the reply's head, and then each read of its body."""
        with self._open_reply("GET", target, headers, b"", timeout_seconds, sys.maxsize, None) as response:
            assert self._socket is not None
            self._socket.renewal_seconds = timeout_seconds
            yield response

    @contextlib.contextmanager
    def _open_reply(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes,
        timeout_seconds: float,
        max_total_bytes: int,
        on_progress: Callable[[int], None] | None,
    ) -> Iterator[HttpReply]:
        head = self._format_head(method, target, headers)
        end_bytes = self.total_bytes + max_total_bytes
        error_type: type[ShardUnreachableError] = HandshakeError
        try:
            self._set_in_request(True)
            deadline = self._open_stream(timeout_seconds, end_bytes)
            assert self._socket is not None and self._stream is not None
            error_type = ShardUnreachableError
            self._socket.deadline = deadline
            # Probes on an idle connection would cost bytes and keep the radio on.
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            is_sent = False
            # A server may refuse a request, and close the connection, before it has read the body.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                self._send_request(head, body, on_progress)
                is_sent = True
            response = HttpReply(self._stream.recv)  # type: ignore[arg-type]
            self._is_direct = "date" not in response.headers
            yield response
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
            if not (is_sent and response.allows_reuse()):
                self.close()
        except BaseException as error:
            # Also after an interrupt: the next request must never read this request's reply.
            self.close()
            if isinstance(error, OSError) and not self._is_aborted:
                self.avoid_address()
            if isinstance(error, ssl.SSLCertVerificationError):
                raise _build_certificate_error(self.url, error) from error
            if isinstance(error, OSError):
                reason = str(error) or type(error).__name__
                failure = error_type(
                    f"{method} {self._scheme}://{self._host_header}{target} failed: {reason}"
                )
                failure.is_timeout = isinstance(error, TimeoutError)
                raise failure from error
            raise
        finally:
            self._set_in_request(False)

    @staticmethod
    def connect_first(connections: Sequence["HttpConnection"]) -> int | None:
        """Race the TCP handshakes, and return the winner's index. One that needs a proxy ends the list."""
        direct = itertools.takewhile(
            lambda item: not find_proxy(item._scheme, item._host, item._port), connections
        )
        hosts, first = [(item._host, item._port) for item in direct], connections[0]
        with contextlib.suppress(OSError):
            if first._take_spare():
                return 0
            connected, host = race_hosts(hosts, first._connect_timeout_seconds, first._link.address_cache)
            with contextlib.ExitStack() as stack:
                winner = stack.enter_context(contextlib.closing(connections[hosts.index(host)]))
                winner._adopt_socket(connected)
                stack.pop_all()
            return hosts.index(host)
        return None

    def close(self) -> None:
        """Close the socket. A later request connects again."""
        with self._close_lock:
            if self._socket is not None:
                self._socket.close()
            self._socket = None
            self._stream = None

    def release_socket(self) -> None:
        """Close an idle TLS socket, or leave it to the link during `Link.share_connection`."""
        spare = HttpConnection(self.url, self._ssl_context, self._link, self._connect_timeout_seconds)
        with self._close_lock:
            if self._is_in_request or not isinstance(self._stream, SSLTransport):
                return
            spare._take_socket(self)
        if unused := self._link.swap_spare(spare):
            unused.close()

    def avoid_address(self) -> None:
        """Call after a failure of the server. If its host has another address, the next request uses that."""
        if demote_address(self._link.address_cache, self._peer_address):
            self.close()

    def abort(self) -> None:
        """Make the current request, and every later one, fail before it sends another byte."""
        with self._close_lock, contextlib.suppress(OSError):
            self._is_aborted = True
            if not self._is_in_request:
                self.close()
            elif self._socket is not None:
                self._socket.deadline = 0.0
                self._socket.shutdown(socket.SHUT_RDWR)

    def _set_in_request(self, is_in_request: bool) -> None:
        with self._close_lock:
            self._is_in_request = is_in_request
            if self._is_aborted:
                self.close()

    def _add_bytes(self, uplink_bytes: int, downlink_bytes: int) -> None:
        self.uplink_bytes += uplink_bytes
        self.downlink_bytes += downlink_bytes
        self._link.add_bytes(uplink_bytes, downlink_bytes)

    def _format_head(self, method: str, target: str, headers: Mapping[str, str]) -> bytes:
        if self._scheme == "http" and (proxy := find_proxy(self._scheme, self._host, self._port)):
            target = f"http://{self._host_header}{target}"
            headers = {**headers, "Proxy-Authorization": format_proxy_authorization(proxy)}
        if method == "GET" or not self._is_direct:
            # Web application firewalls refuse requests without it. A shard does not read it.
            headers = {**headers, "User-Agent": USER_AGENT}
        lines = [f"{method} {target} HTTP/1.1", f"Host:{self._host_header}"]
        lines += [f"{name}:{value}" for name, value in headers.items() if value]
        if not all(line.isascii() and line.isprintable() for line in lines):
            raise ConfigurationError("the request path and the credential must be printable ASCII")
        return "\r\n".join([*lines, "", ""]).encode()

    def _open_stream(self, timeout_seconds: float, end_bytes: int) -> float:
        """Return the request's deadline. An address with an invalid certificate does not hide the others."""
        refused_addresses = []
        while True:
            if not (self.is_open or self._take_spare()):
                self._connect_socket(end_bytes)
            assert self._socket is not None
            deadline = time.monotonic() + timeout_seconds
            self._socket.renewal_seconds = None
            self._socket.remaining_bytes = end_bytes - self.total_bytes
            try:
                if self._stream is None:
                    self._socket.deadline = min(deadline, time.monotonic() + self._connect_timeout_seconds)
                    self._stream = SSLTransport(
                        self._socket, self._ssl_context, self._host, suppress_ragged_eofs=False
                    )
                return deadline
            except ssl.SSLCertVerificationError:
                address = self._peer_address
                if address in refused_addresses or not demote_address(self._link.address_cache, address):
                    raise
                refused_addresses.append(address)
                self.close()

    def _take_spare(self) -> bool:
        """Take the link's spare socket if it leads to this server, under the same trusted authorities."""
        if (spare := self._link.swap_spare(None)) is None:
            return False
        with contextlib.closing(spare):
            is_usable = (
                (spare._scheme, spare._host, spare._port) == (self._scheme, self._host, self._port)
                and spare.idle_seconds < MAX_SPARE_SECONDS
                and spare.is_open
                and (authorities := spare._ssl_context.get_ca_certs(binary_form=True))
                and authorities == self._ssl_context.get_ca_certs(binary_form=True)
            )
            if is_usable:
                self._take_socket(spare)
                self._configure_socket()
        return bool(is_usable)

    def _take_socket(self, owner: "HttpConnection") -> None:
        assert owner._socket is not None
        owner._socket.add_bytes = self._add_bytes
        with self._close_lock:
            self.close()
            self._socket, self._stream, owner._socket, owner._stream = (
                owner._socket,
                owner._stream,
                None,
                None,
            )
            self._is_direct = owner._is_direct

    def _connect_socket(self, end_bytes: int) -> None:
        def claim_bytes(byte_count: int) -> None:
            if self.total_bytes + byte_count > end_bytes:
                raise ByteLimitError("the proxy's tunnel exceeds max_total_bytes")
            self._link.claim_bytes(byte_count)

        self.close()
        self._peer_address = None
        connected = open_socket(
            self._host,
            self._port,
            self._connect_timeout_seconds,
            scheme=self._scheme,
            tunnel_timeout_seconds=self.tunnel_timeout_seconds,
            address_cache=self._link.address_cache,
            add_bytes=self._add_bytes,
            claim_bytes=claim_bytes,
        )
        self._adopt_socket(connected)

    def _adopt_socket(self, connected: socket.socket) -> None:
        with self._close_lock:
            self._socket = _MeteredSocket(connected, self._link, self._add_bytes)
            self._stream = self._socket if self._scheme == "http" else None
        self._configure_socket()
        self._link.wait_for_round_trip()

    def _configure_socket(self) -> None:
        with self._close_lock:
            if self._is_aborted or (metered := self._socket) is None:
                raise ConnectionAbortedError("the request was cancelled")
        self._peer_address = metered.getpeername()
        timeout_options = {
            "TCP_KEEPCNT": self.tcp_timeout_seconds - _TCP_OPTIONS["TCP_KEEPIDLE"],
            "TCP_USER_TIMEOUT": 1000 * self.tcp_timeout_seconds,
        }
        for name, value in (_TCP_OPTIONS | timeout_options).items():
            if hasattr(socket, name):
                metered.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

    def _send_request(self, head: bytes, body: bytes, on_progress: Callable[[int], None] | None) -> None:
        assert self._stream is not None
        first_chunk_bytes = max(_CHUNK_BYTES - len(head), 0)
        is_queued = on_progress is not None and len(body) > first_chunk_bytes
        on_progress = on_progress or (lambda unsent_bytes: None)
        if is_queued:
            on_progress(len(body))
        # The first chunk never waits: its Content-Length makes the shard extend the attempt's deadline.
        self._stream.sendall(head + body[:first_chunk_bytes])
        with self._link.bulk_upload_lock if is_queued else contextlib.nullcontext():
            for start in range(first_chunk_bytes, len(body), _CHUNK_BYTES):
                on_progress(len(body) - start)
                self._stream.sendall(body[start : start + _CHUNK_BYTES])
        on_progress(0)


class Connection(HttpConnection):
    """A connection for the requests of the wire protocol."""

    def __init__(
        self, url: str, ssl_context: ssl.SSLContext, link: Link, connect_timeout_seconds: float
    ) -> None:
        self._path_prefix = parse_shard_url(url).path
        super().__init__(url, ssl_context, link, connect_timeout_seconds)

    def post(
        self,
        path: str,
        body: bytes,
        *,
        authorization: str,
        timeout_seconds: float,
        max_reply_bytes: int,
        max_total_bytes: int = sys.maxsize,
        headers: Mapping[str, str] | None = None,
        on_progress: Callable[[int], None] | None = None,
    ) -> tuple[int, bytes]:
        """Send one request, at most once, and return the status and body of the reply.

        `authorization` is the whole header value; an empty one omits the header. `timeout_seconds` covers the
        TLS handshake, uploading and downloading. Any failure closes the connection. It raises ByteLimitError
        if the ciphertext would exceed `max_total_bytes`, and ShardUnreachableError otherwise.

        `on_progress` receives the count of unsent bytes, and marks a bulk upload. A link sends those one
        after the other, because interleaved ones would all arrive as late as the last.
        """
        headers = {"Content-Length": str(len(body)), "Authorization": authorization, **(headers or {})}
        with self._open_reply(
            "POST", self._path_prefix + path, headers, body, timeout_seconds, max_total_bytes, on_progress
        ) as response:
            if (reply := response.read_body(max_reply_bytes)) is None:
                raise ConnectionError(f"the reply exceeds max_reply_bytes={max_reply_bytes}")
        return response.status, reply
