import contextlib
import json
import selectors
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune import download_phone_package, withdraw_phone
from splittune.errors import ConfigurationError, DownloadError, ShardUnreachableError
from splittune.phone.client import dialing
from splittune.phone.client.dialing import open_socket
from splittune.protocol.messages import Message, encode_message
from tests.phone.harness_phone import SimulatedCrashError

HOST = "shard.test"
"""Resolved by the tests, never by the system."""


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in ("https_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


@pytest.fixture
def silent_address():
    """Linux drops the SYN packets for a listener whose backlog is full."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),
    ):
        yield full.getsockname()


def resolve_to(monkeypatch, addresses):
    """Return the list of the hosts that are looked up."""
    hosts = []

    def get_address_info(host, port, **options):
        hosts.append(host)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    return hosts


def test_silent_first_address_is_passed_over(monkeypatch, listener, silent_address):
    resolve_to(monkeypatch, [silent_address, listener.getsockname()])
    with open_socket(HOST, 443, timeout_seconds=3600) as connected:
        assert connected.getpeername() == listener.getsockname()


def test_only_silent_addresses_time_out(monkeypatch, silent_address):
    resolve_to(monkeypatch, [silent_address] * 2)
    with pytest.raises(TimeoutError):
        open_socket(HOST, 443, timeout_seconds=0.1)


def test_slow_lookup_is_outside_the_timeout_and_is_not_repeated(monkeypatch, listener):
    hosts = resolve_to(monkeypatch, [listener.getsockname()])
    select, timeouts = selectors.PollSelector.select, []
    # Each lookup takes an hour.
    monkeypatch.setattr(dialing, "time", SimpleNamespace(monotonic=lambda: 3600 * len(hosts)))
    monkeypatch.setattr(
        selectors.PollSelector,
        "select",
        lambda self, seconds: timeouts.append(seconds) or select(self, seconds),
    )
    address_cache = {}
    for _ in range(2):
        open_socket(HOST, 443, timeout_seconds=60, address_cache=address_cache).close()
    assert (hosts, timeouts) == ([HOST], [60, 60])


def test_cached_address_that_fails_is_looked_up_again(monkeypatch, listener, silent_address):
    resolve_to(monkeypatch, [listener.getsockname()])
    address_cache = {(HOST, 443): [(socket.AF_INET, silent_address)]}
    with pytest.raises(TimeoutError):
        open_socket(HOST, 443, timeout_seconds=0.1, address_cache=address_cache)
    with open_socket(HOST, 443, timeout_seconds=30, address_cache=address_cache) as connected:
        assert connected.getpeername() == listener.getsockname()


def test_ipv6_address_connects():
    try:
        listener = socket.create_server(("::1", 0), family=socket.AF_INET6)
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    with listener, open_socket("::1", listener.getsockname()[1], timeout_seconds=30) as connected:
        assert connected.getpeername() == listener.getsockname()


@contextlib.contextmanager
def serve_proxy_reply(listener, reply):
    """Yield the future of the request that the proxy receives."""

    def answer_request():
        with listener.accept()[0] as client:
            request = client.recv(4096)
            client.sendall(reply)
        return request

    with ThreadPoolExecutor(1) as executor:
        yield executor.submit(answer_request)


def test_proxy_gets_the_target_and_credential_and_its_bytes_are_counted(monkeypatch, listener):
    hosts = resolve_to(monkeypatch, [listener.getsockname()])
    monkeypatch.setenv("HTTPS_PROXY", "http://user:p%40ss@proxy.test:3128")
    reply = b"HTTP/1.1 200 Connection established\r\n\r\n"
    counts = []
    with serve_proxy_reply(listener, reply) as request:
        open_socket(HOST, 8443, 30, add_bytes=lambda *byte_counts: counts.extend(byte_counts)).close()
    assert hosts == ["proxy.test"]
    assert request.result().startswith(b"CONNECT shard.test:8443 HTTP/1.1\r\n")
    assert b"\r\nProxy-Authorization: Basic dXNlcjpwQHNz\r\n" in request.result()
    assert sum(counts) == len(request.result()) + len(reply)


@pytest.mark.parametrize("reply", [b"HTTP/1.1 407 Denied\r\n\r\n", b"HTTP/1.1 200 OK\r\n", b""])
def test_refusal_of_the_proxy_is_reported_without_the_password(monkeypatch, listener, reply):
    resolve_to(monkeypatch, [listener.getsockname()])
    monkeypatch.setenv("HTTPS_PROXY", "user:secret@proxy.test:3128")
    with serve_proxy_reply(listener, reply), pytest.raises(OSError, match="HTTPS_PROXY answered") as error:
        open_socket(HOST, 443, 30)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(("host", "no_proxy"), [(HOST, "other.test,.test"), ("127.0.0.1", "")])
def test_excluded_and_local_hosts_bypass_the_proxy(monkeypatch, listener, host, no_proxy):
    hosts = resolve_to(monkeypatch, [listener.getsockname()])
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    open_socket(host, 443, 30).close()
    assert hosts == [host]


@pytest.mark.parametrize("url", ["socks5://proxy.test:1080", "http://proxy.test:port", "http://"])
def test_unusable_proxy_url_is_refused(monkeypatch, url):
    resolve_to(monkeypatch, [])
    monkeypatch.setenv("HTTPS_PROXY", url)
    with pytest.raises(ConfigurationError, match="HTTPS_PROXY"):
        open_socket(HOST, 443, 30)


def test_slow_lookup_of_the_proxy_is_outside_the_timeout(monkeypatch, listener):
    resolve_to(monkeypatch, [listener.getsockname()])
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    timeouts = []
    monkeypatch.setattr(
        dialing, "_open_tunnel", lambda connected, *_: timeouts.append(connected.gettimeout())
    )
    open_socket(HOST, 443, timeout_seconds=dialing.TUNNEL_TIMEOUT_SECONDS - 1).close()
    assert timeouts == [dialing.TUNNEL_TIMEOUT_SECONDS]


def test_wait_for_the_proxy_ends_with_a_download_or_withdrawal(monkeypatch, listener, phone, tmp_path):
    timeouts = []

    def expire_tunnel(connected, *arguments):
        timeouts.append(connected.gettimeout())
        raise TimeoutError

    phone.train(["hello"], max_bytes=0)
    monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{listener.getsockname()[1]}")
    monkeypatch.setattr("splittune.phone.client.dialing.LOCAL_HOSTS", ())
    monkeypatch.setattr("splittune.phone.client.dialing._open_tunnel", expire_tunnel)
    monkeypatch.setattr("splittune.phone.client.hedged_request.TIMEOUT_SECONDS", 0.5)
    assert not withdraw_phone(phone.harness.runtime, phone.directory)
    assert max(timeouts) <= 0.5
    timeouts.clear()
    with pytest.raises(DownloadError):
        download_phone_package(phone.harness.run.enrolment_path, tmp_path, timeout_seconds=0.5)
    assert max(timeouts) <= 0.5


@pytest.fixture
def proxied_enrolment_path(monkeypatch, listener, phone, tmp_path):
    """Lists two shards, behind a proxy whose tunnel raises SimulatedCrashError with its timeout."""

    def report_timeout(connected, *arguments):
        raise SimulatedCrashError(connected.gettimeout())

    enrolment = json.loads(phone.harness.run.enrolment_path.read_text())
    enrolment["shard_urls"].append(f"https://127.0.0.1:{listener.getsockname()[1]}")
    path = tmp_path / "enrolment.json"
    path.write_text(json.dumps(enrolment))
    phone.train(["hello"], max_bytes=0)
    monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{listener.getsockname()[1]}")
    monkeypatch.setattr("splittune.phone.client.dialing.LOCAL_HOSTS", ())
    monkeypatch.setattr("splittune.phone.client.dialing._open_tunnel", report_timeout)
    return path


def test_wait_for_the_proxy_leaves_time_for_other_servers(proxied_enrolment_path, tmp_path):
    with pytest.raises(SimulatedCrashError) as download:
        download_phone_package(proxied_enrolment_path, tmp_path / "package", timeout_seconds=30)
    assert download.value.args[0] <= 15


def test_withdrawal_asks_the_next_shard_while_the_proxy_is_silent(proxied_enrolment_path, phone, monkeypatch):
    first_request = threading.Lock()
    has_returned = threading.Event()
    expired_urls = []

    def confirm_unless_first(connection, *arguments, **options):
        if first_request.acquire(blocking=False):
            has_returned.wait(180)
            expired_urls.append(connection.url)
            raise ShardUnreachableError
        return 200, encode_message(Message())

    monkeypatch.setattr("splittune.phone.client.transport.Connection.post", confirm_unless_first)
    try:
        assert withdraw_phone(proxied_enrolment_path, phone.directory) and not expired_urls
    finally:
        has_returned.set()


def test_withdrawal_with_several_shards_waits_for_a_slow_proxy(proxied_enrolment_path, phone):
    with pytest.raises(SimulatedCrashError) as withdrawal:
        withdraw_phone(proxied_enrolment_path, phone.directory)
    assert withdrawal.value.args[0] > 15.2


def test_race_passes_over_silent_hosts_and_caches_only_the_winner(listener, silent_address):
    address_cache = {}
    connected, host = dialing.race_hosts([silent_address, listener.getsockname()], 3600, address_cache)
    with connected:
        assert connected.getpeername() == host == listener.getsockname()
    assert list(address_cache) == [host]
