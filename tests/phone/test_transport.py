import contextlib
import datetime
import http.server
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from splittune.errors import ByteLimitError, CertificateError, ConfigurationError, ShardUnreachableError
from splittune.phone.client import transport
from splittune.phone.client.transport import Connection, Link, create_client_context
from splittune.run.certificates import create_authority, create_server_context, issue_server_certificate
from tests.phone.test_dialing import resolve_to
from tests.polling import wait_until

AUTHORITY = create_authority()
RAW_REPLIES = {
    "/drop": b"",
    "/not-http": b"not HTTP\r\n\r\n",
    "/truncated": b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n12345",
    "/huge": b"HTTP/1.1 200 OK\r\nContent-Length: 99999999999999\r\n\r\n",
    "/chunked": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n12345\r\n0\r\n\r\n",
    "/truncated-chunked": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n12345\r\n",
    "/close": b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 5\r\n\r\n12345",
    "/silent-close": b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n12345",
}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        if self.path == "/early":
            self.wfile.write(RAW_REPLIES["/close"])
            self.close_connection = True
            return
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append((self.path, self.client_address, dict(self.headers)))
        if self.path in RAW_REPLIES:
            self.wfile.write(RAW_REPLIES[self.path])
            self.close_connection = True
            return
        if self.path == "/blocked":
            self.server.unblocked.wait()
        self.send_response_only(429 if self.path == "/refuse" else self.server.status)
        if self.path == "/proxied":
            self.send_header("Date", self.date_time_string())
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Server(http.server.ThreadingHTTPServer):
    def __init__(self, context):
        super().__init__(("127.0.0.1", 0), Handler)
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.context = context
        self.status = 200
        self.requests = []
        self.unblocked = threading.Event()
        self.connection_closed = threading.Event()

    def close_request(self, request):
        super().close_request(request)
        self.connection_closed.set()

    def handle_error(self, request, client_address):
        """Clients disconnect in the middle of a request in several tests."""


class RecordingLink(Link):
    def __init__(self):
        super().__init__()
        self.uploads = []
        self.downloads = []
        self.round_trip_count = 0

    def wait_for_upload(self, byte_count):
        self.uploads.append(byte_count)

    def wait_for_download(self, byte_count):
        self.downloads.append(byte_count)

    def wait_for_round_trip(self):
        self.round_trip_count += 1


@pytest.fixture
def server(tmp_path):
    with start_server(tmp_path) as server:
        yield server


@contextlib.contextmanager
def start_server(directory, hosts=("127.0.0.1",)):
    paths = (directory / "certificate.pem", directory / "key.pem")
    for path, pem in zip(paths, issue_server_certificate(*AUTHORITY, list(hosts)), strict=True):
        path.write_text(pem)
    with Server(create_server_context(*paths)) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.unblocked.set()
        server.shutdown()


@pytest.fixture
def connection(server):
    with create_connection(server.server_port) as connection:
        yield connection


def create_connection(port, link=None, ca_pem=AUTHORITY[0], connect_timeout_seconds=30):
    context = create_client_context(ca_pem)
    url = f"https://127.0.0.1:{port}"
    return contextlib.closing(Connection(url, context, link or Link(), connect_timeout_seconds))


def post_request(connection, path="/echo", body=b"body", **options):
    defaults = {"authorization": "Bearer secret", "timeout_seconds": 60, "max_reply_bytes": 10**6}
    return connection.post(path, body, **defaults | options)


def test_bulk_upload_sends_only_its_first_chunk_during_another(server):
    link = Link()
    body = bytes(100_000)
    unsent_counts = []
    with (
        create_connection(server.server_port, link) as bulk_connection,
        create_connection(server.server_port, link) as other_connection,
        ThreadPoolExecutor(1) as executor,
    ):
        with link.bulk_upload_lock:
            future = executor.submit(
                post_request, bulk_connection, body=body, on_progress=unsent_counts.append
            )
            wait_until(lambda: bulk_connection.uplink_bytes > 16_384)
            assert post_request(other_connection, body=body) == (200, body)
            assert unsent_counts == [len(body)]
        assert future.result() == (200, body)
    assert unsent_counts == sorted(unsent_counts, reverse=True) and unsent_counts[-1] == 0


def test_bodies_of_any_size_share_one_connection(server, connection):
    for size in (0, 1, 16_200, 16_384, 16_385, 10**6):
        body = Random(size).randbytes(size)
        assert post_request(connection, body=body) == (200, body)
    assert post_request(connection, "/refuse") == (429, b"body")
    assert len({address for _, address, _ in server.requests}) == 1
    host = f"127.0.0.1:{server.server_port}"
    assert server.requests[1][2] == {"Host": host, "Content-Length": "1", "Authorization": "Bearer secret"}


def test_counters_equal_the_bytes_that_a_relay_forwards(server):
    forwarded = {"uplink": 0, "downlink": 0}

    def forward_bytes(source, destination, direction):
        # The other direction's thread closes both sockets when it ends.
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                forwarded[direction] += len(data)
                destination.sendall(data)

    def run_relay():
        with listener.accept()[0] as phone, socket.create_connection(server.server_address) as shard:
            threading.Thread(target=forward_bytes, args=(shard, phone, "downlink"), daemon=True).start()
            forward_bytes(phone, shard, "uplink")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=run_relay, daemon=True).start()
        with create_connection(listener.getsockname()[1]) as connection:
            post_request(connection, body=bytes(100_000))
            assert forwarded == {"uplink": connection.uplink_bytes, "downlink": connection.downlink_bytes}
    assert min(forwarded.values()) > 100_500


def test_link_sees_every_byte_and_round_trip_of_its_connections(server):
    link = RecordingLink()
    with create_connection(server.server_port, link) as first:
        assert link.uplink_bytes == 0
        post_request(first)
        assert link.round_trip_count == 3  # TCP, TLS and the request.
        post_request(first, body=bytes(200_000))
        assert link.round_trip_count == 4
    with create_connection(server.server_port, link) as second:
        post_request(second)
    assert sum(link.uploads) == link.uplink_bytes == first.uplink_bytes + second.uplink_bytes
    assert sum(link.downloads) == link.downlink_bytes == first.downlink_bytes + second.downlink_bytes
    assert max(link.uploads) < 17_000


@pytest.mark.parametrize("path", ["/close", "/silent-close", "/chunked"])
def test_connection_closed_by_the_peer_is_replaced_before_reuse(server, connection, path):
    assert post_request(connection, path, max_reply_bytes=5) == (200, b"12345")
    server.connection_closed.wait()
    assert post_request(connection) == (200, b"body")


@pytest.mark.parametrize("path", ["/drop", "/not-http", "/truncated", "/truncated-chunked"])
def test_incomplete_reply_raises_and_the_request_is_not_resent(server, connection, path):
    post_request(connection)
    with pytest.raises(ShardUnreachableError) as error:
        post_request(connection, path)
    assert "secret" not in str(error.value)
    assert post_request(connection) == (200, b"body")
    assert [request[0] for request in server.requests] == ["/echo", path, "/echo"]


@pytest.mark.parametrize("path", ["/echo", "/huge", "/chunked"])
def test_oversized_reply_is_refused(connection, path):
    with pytest.raises(ShardUnreachableError, match="max_reply_bytes=3"):
        post_request(connection, path, max_reply_bytes=3)
    assert post_request(connection, body=b"next") == (200, b"next")


def test_late_reply_is_never_returned_for_the_next_request(server, connection):
    post_request(connection)
    with pytest.raises(ShardUnreachableError, match="timed out"):
        post_request(connection, "/blocked", b"late", timeout_seconds=0.2)
    server.unblocked.set()
    assert post_request(connection, body=b"next") == (200, b"next")


def test_abort_ends_a_silent_request_and_prevents_later_ones(server, connection):
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(post_request, connection, "/blocked")
        wait_until(lambda: server.requests and connection.silent_seconds > 0)
        connection.abort()
        assert isinstance(future.exception(), ShardUnreachableError)
    total_bytes = connection.total_bytes
    with pytest.raises(ShardUnreachableError, match="cancelled"):
        post_request(connection)
    assert connection.total_bytes == total_bytes
    assert not connection.is_open


def test_interrupt_closes_the_connection(server, connection):
    def interrupt_after_upload(unsent_bytes):
        if not unsent_bytes:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        post_request(connection, "/blocked", b"late", on_progress=interrupt_after_upload)
    server.unblocked.set()
    assert post_request(connection, body=b"next") == (200, b"next")


@pytest.mark.parametrize("max_total_bytes", [0, 1000, 30_000, 80_000])
def test_ciphertext_never_exceeds_max_total_bytes(connection, max_total_bytes):
    with pytest.raises(ByteLimitError):
        post_request(connection, body=bytes(50_000), max_total_bytes=max_total_bytes)
    assert connection.total_bytes <= max_total_bytes


@pytest.mark.parametrize(("is_listening", "message"), [(False, "refused"), (True, "timed out")])
def test_refused_or_unanswered_connection_raises(is_listening, message):
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if is_listening:
            listener.listen()
        with (
            create_connection(listener.getsockname()[1], connect_timeout_seconds=0.5) as connection,
            pytest.raises(ShardUnreachableError, match=message),
        ):
            post_request(connection, timeout_seconds=3600)


def test_certificate_of_another_authority_is_refused_before_the_request(server):
    with (
        create_connection(server.server_port, ca_pem=create_authority()[0]) as connection,
        pytest.raises(CertificateError, match="the run was replaced"),
    ):
        post_request(connection)
    assert server.requests == []


def test_certificate_that_is_not_yet_valid_points_to_the_clock(tmp_path, monkeypatch):
    monkeypatch.setattr("splittune.run.certificates._CLOCK_SKEW", datetime.timedelta(days=-2))
    monkeypatch.setattr("splittune.run.certificates._check_certificate_file", lambda path: None)
    with (
        start_server(tmp_path) as server,
        create_connection(server.server_port) as connection,
        pytest.raises(CertificateError, match="this device's clock shows 2"),
    ):
        post_request(connection)


def test_address_with_a_foreign_certificate_does_not_hide_the_next(tmp_path, monkeypatch):
    for name in ("stale", "current"):
        (tmp_path / name).mkdir()
    with (
        start_server(tmp_path / "stale", ["other.test"]) as stale,
        start_server(tmp_path / "current") as current,
    ):
        resolve_to(monkeypatch, [stale.server_address, current.server_address])
        # Under load, the second address could otherwise win the first race.
        monkeypatch.setattr("splittune.phone.client.dialing.ATTEMPT_DELAY_SECONDS", 600)
        with create_connection(443) as connection:
            assert post_request(connection) == (200, b"body")


def test_reply_that_precedes_the_end_of_its_upload_is_read(connection):
    assert post_request(connection, "/early", bytes(64 << 20)) == (200, b"12345")
    assert post_request(connection) == (200, b"body")


@pytest.mark.parametrize("max_bytes", [100, 3000, 30_000])
def test_concurrent_connections_share_the_limit_of_their_link(server, max_bytes):
    def post_until_limit(_):
        with (
            create_connection(server.server_port, link) as connection,
            pytest.raises(ByteLimitError),
        ):
            for _ in range(max_bytes):
                post_request(connection, body=bytes(1000))

    link = Link(max_bytes)
    with ThreadPoolExecutor() as executor:
        list(executor.map(post_until_limit, range(3)))
    assert link.uplink_bytes + link.downlink_bytes <= max_bytes


@pytest.mark.parametrize("max_total_bytes", [10, 200, 20_000])
def test_error_page_of_a_proxy_is_not_read_past_max_total_bytes(
    monkeypatch, silent_listener, max_total_bytes
):
    def refuse_tunnel():
        with contextlib.suppress(OSError), silent_listener.accept()[0] as peer:
            peer.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 40000\r\n\r\n" + bytes(40_000))
            while peer.recv(1000):
                pass

    monkeypatch.setattr(
        "urllib.request.getproxies", lambda: {"https": f"http://127.0.0.1:{silent_listener.getsockname()[1]}"}
    )
    monkeypatch.setattr("urllib.request.proxy_bypass", lambda host: False)
    threading.Thread(target=refuse_tunnel, daemon=True).start()
    connection = Connection("https://shard.test", create_client_context(AUTHORITY[0]), Link(), 30)
    with pytest.raises((ByteLimitError, ShardUnreachableError)):
        post_request(connection, max_total_bytes=max_total_bytes)
    assert connection.total_bytes <= max_total_bytes


def test_tls_1_2_is_refused(server, connection):
    server.context.minimum_version = server.context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ShardUnreachableError):
        post_request(connection)


def test_context_trusts_only_the_given_authority():
    assert len(create_client_context("\ufeff" + AUTHORITY[0].replace("\n", "\r\n")).get_ca_certs()) == 1
    for text in ("", "not PEM", AUTHORITY[1]):
        with pytest.raises(ConfigurationError, match="not a PEM certificate"):
            create_client_context(text)


@pytest.mark.parametrize("url", ["http://127.0.0.1:1", "127.0.0.1:1", "https://", "https://127.0.0.1:port"])
def test_invalid_url_is_refused(url):
    with pytest.raises(ConfigurationError, match="must have the form https://HOST"):
        Connection(url, create_client_context(AUTHORITY[0]), Link(), 1)


@pytest.mark.parametrize(("path", "expected"), [("/echo", None), ("/proxied", "splittune")])
def test_user_agent_is_repeated_only_for_a_proxy(server, connection, path, expected):
    for _ in range(2):
        post_request(connection, path)
    assert [headers.get("User-Agent") for _, _, headers in server.requests] == ["splittune", expected]


def test_line_break_in_a_credential_is_refused(server, connection):
    with pytest.raises(ConfigurationError, match="printable ASCII"):
        post_request(connection, authorization="Bearer secret\r\nOther: header")
    assert server.requests == []


@pytest.fixture
def silent_listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def test_next_request_avoids_an_address_that_accepts_tcp_and_is_silent(monkeypatch, server, silent_listener):
    resolve_to(monkeypatch, [silent_listener.getsockname(), server.server_address])
    with create_connection(443) as connection:
        with pytest.raises(ShardUnreachableError, match="timed out"):
            post_request(connection, timeout_seconds=0.2)
        assert post_request(connection) == (200, b"body")


@pytest.mark.parametrize("obstacle", [None, "no_sharing", "authority", "age"])
def test_released_socket_serves_only_an_equal_connection_soon_after(server, monkeypatch, obstacle):
    link = Link()
    monkeypatch.setattr(transport, "MAX_SPARE_SECONDS", -1 if obstacle == "age" else 3600)
    ca_pem = AUTHORITY[0] + (create_authority()[0] if obstacle == "authority" else "")
    with (
        contextlib.nullcontext() if obstacle == "no_sharing" else link.share_connection(),
        create_connection(server.server_port, link) as first,
        create_connection(server.server_port, link, ca_pem) as second,
    ):
        post_request(first)
        first.release_socket()
        assert post_request(second) == (200, b"body")
    assert len({address for _, address, _ in server.requests}) == (2 if obstacle else 1)
    assert first.total_bytes + second.total_bytes == link.uplink_bytes + link.downlink_bytes
    assert second.total_bytes and not first.is_open
