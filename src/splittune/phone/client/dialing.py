"""Opening a TCP connection: name resolution, racing a host's addresses, and HTTP proxies."""

import base64
import contextlib
import errno
import ipaddress
import os
import selectors
import socket
import time
import urllib.parse
import urllib.request
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

from splittune.errors import ConfigurationError
from splittune.phone.client.http_reply import USER_AGENT, HttpReply
from splittune.protocol.shard_url import LOCAL_HOSTS

ATTEMPT_DELAY_SECONDS = 0.25
"""Time after which the next address is tried beside the earlier ones. RFC 8305 recommends this value."""
MIN_TUNNEL_TIMEOUT_SECONDS = 0.1
TUNNEL_TIMEOUT_SECONDS = 20.0
"""A proxy resolves the name before it answers, and a resolver waits 5 s for each of up to three servers."""
_TUNNEL_READ_BYTES = 256

Address = tuple[socket.AddressFamily, Any]
"""An address family and a socket address."""
AddressCache = dict[tuple[str, int], list[Address]]
"""By host and port. The address that last accepted a connection is first, and the last to fail is last."""


def open_socket(
    host: str,
    port: int,
    timeout_seconds: float,
    *,
    scheme: str = "https",
    tunnel_timeout_seconds: float = TUNNEL_TIMEOUT_SECONDS,
    address_cache: AddressCache | None = None,
    add_bytes: Callable[[int, int], None] = lambda uplink_bytes, downlink_bytes: None,
    claim_bytes: Callable[[int], None] = lambda byte_count: None,
) -> socket.socket:
    """Connect to `host`, through the proxy of `scheme` unless `NO_PROXY` excludes it. Raises OSError.

    `timeout_seconds` applies to each address, and not to name resolution, which has the system's timeouts,
    or to a proxy's answer. `claim_bytes` precedes each exchange with a proxy, and `add_bytes` follows it.
    Only HTTPS is tunnelled.
    """
    address_cache = {} if address_cache is None else address_cache
    proxy = find_proxy(scheme, host, port)
    if proxy is None:
        return race_hosts([(host, port)], timeout_seconds, address_cache)[0]
    connected, _ = race_hosts([(proxy.hostname or "", proxy.port or 80)], timeout_seconds, address_cache)
    try:
        if scheme == "https":
            connected.settimeout(
                min(max(tunnel_timeout_seconds, MIN_TUNNEL_TIMEOUT_SECONDS), TUNNEL_TIMEOUT_SECONDS)
            )
            target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
            _open_tunnel(connected, proxy, target, add_bytes, claim_bytes)
    except BaseException:
        connected.close()
        raise
    return connected


def compute_tunnel_timeout(deadline: float, server_count: int) -> float:
    """A proxy is silent about an unreachable server, so half of the remaining time is kept for others."""
    return (deadline - time.monotonic()) / min(server_count, 2)


def demote_address(address_cache: AddressCache, socket_address: Any) -> bool:
    """Make later connections try the host's other addresses first. Return whether it has any."""
    has_alternative = False
    for key, addresses in list(address_cache.items()):
        others = [address for address in addresses if address[1] != socket_address]
        if not others:
            address_cache.pop(key, None)
        elif len(others) < len(addresses):
            address_cache[key] = sorted(addresses, key=lambda address: address not in others)
            has_alternative = True
    return has_alternative


def find_proxy(scheme: str, host: str, port: int) -> urllib.parse.SplitResult | None:
    if host in LOCAL_HOSTS:
        # To a proxy, they would name its own machine.
        return None
    proxies = urllib.request.getproxies()
    url = proxies.get(scheme)
    if not url or urllib.request.proxy_bypass(f"{host}:{port}") or _is_in_ranges(host, proxies.get("no", "")):
        return None
    try:
        proxy = urllib.parse.urlsplit(url if "://" in url else f"http://{url}")
        is_valid = proxy.scheme == "http" and bool(proxy.hostname) and proxy.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        # The value is not quoted, since it may hold a password.
        raise ConfigurationError(
            f"{scheme.upper()}_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT"
        )
    return proxy


def _is_in_ranges(host: str, no_proxy: str) -> bool:
    """Return whether `host` is an IP address in a listed CIDR range. As in curl, names are not resolved."""
    for entry in no_proxy.replace(",", " ").replace("[", "").replace("]", "").split():
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry, strict=False):
                return True
    return False


def format_proxy_authorization(proxy: urllib.parse.SplitResult) -> str:
    credential = urllib.parse.unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
    return f"Basic {base64.b64encode(credential).decode()}" if proxy.username else ""


def _open_tunnel(
    connected: socket.socket,
    proxy: urllib.parse.SplitResult,
    target: str,
    add_bytes: Callable[[int, int], None],
    claim_bytes: Callable[[int], None],
) -> None:
    lines = [f"CONNECT {target} HTTP/1.1", f"Host: {target}", f"User-Agent: {USER_AGENT}"]
    if authorization := format_proxy_authorization(proxy):
        lines.append(f"Proxy-Authorization: {authorization}")
    request = "\r\n".join([*lines, "", ""]).encode()
    claim_bytes(len(request))
    connected.sendall(request)
    add_bytes(len(request), 0)
    deadline = time.monotonic() + (connected.gettimeout() or TUNNEL_TIMEOUT_SECONDS)

    def receive(max_bytes: int) -> bytes:
        if time.monotonic() > deadline:
            raise TimeoutError("timed out")
        # Small reads leave most of an error page unread.
        claim_bytes(byte_count := len(connected.recv(min(max_bytes, _TUNNEL_READ_BYTES), socket.MSG_PEEK)))
        data = connected.recv(byte_count)
        add_bytes(0, len(data))
        return data

    # A TLS server sends nothing before the client's hello, so these reads cannot pass the end of the head.
    prefix = f"the proxy {proxy.hostname} of HTTPS_PROXY answered"
    try:
        reply = HttpReply(receive)
    except ConnectionError as error:
        raise ConnectionError(f"{prefix} without a valid head ({error})") from error
    if not 200 <= reply.status < 300:
        raise ConnectionError(f"{prefix} {reply.status} {reply.reason[:80]!r}")


def race_hosts(
    hosts: Iterable[tuple[str, int]], timeout_seconds: float, address_cache: AddressCache
) -> tuple[socket.socket, tuple[str, int]]:
    """Return the first connection to any address of `hosts`, and its host and port. Raises OSError.

    A name is resolved only once the addresses of the earlier ones have been tried.
    """
    unresolved, untried = deque(hosts), deque[Address]()
    resolved: dict[tuple[str, int], list[Address]] = {}
    error: OSError = TimeoutError("timed out")
    with selectors.PollSelector() as selector:
        try:
            while unresolved or untried or selector.get_map():
                try:
                    if unresolved and not untried:
                        host = unresolved.popleft()
                        untried += resolved.setdefault(host, address_cache.get(host) or _resolve_host(*host))
                    if untried:
                        candidate = _start_connection(address := untried.popleft())
                        selector.register(candidate, selectors.EVENT_WRITE, (candidate, host, address))
                        deadline = time.monotonic() + timeout_seconds
                except OSError as start_error:
                    error = start_error
                    continue
                has_next = bool(unresolved or untried)
                ready = selector.select(ATTEMPT_DELAY_SECONDS if has_next else deadline - time.monotonic())
                if not (ready or has_next):
                    raise TimeoutError("timed out")
                for key, _ in ready:
                    candidate, peer_host, peer = key.data
                    selector.unregister(candidate)
                    if not (error_number := candidate.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                        address_cache[peer_host] = sorted(resolved[peer_host], key=lambda item: item != peer)
                        candidate.settimeout(timeout_seconds)
                        return candidate, peer_host
                    candidate.close()
                    error = OSError(error_number, os.strerror(error_number))
            raise error
        except OSError:
            for host in resolved:
                address_cache.pop(host, None)
            raise
        finally:
            for key in selector.get_map().values():
                key.data[0].close()


def _resolve_host(host: str, port: int) -> list[Address]:
    return [(entry[0], entry[4]) for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]


def _start_connection(address: Address) -> socket.socket:
    family, socket_address = address
    candidate = socket.socket(family, socket.SOCK_STREAM)
    candidate.setblocking(False)
    error_number = candidate.connect_ex(socket_address)
    if error_number not in (0, errno.EINPROGRESS):
        candidate.close()
        raise OSError(error_number, os.strerror(error_number))
    return candidate
