"""Replies that RFC 9110 and RFC 9112 allow, or that object stores send, on the phone's HTTP client."""

import contextlib
import hashlib
import socketserver
import threading

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.weights.package_files import FileEntry
from splittune.errors import DownloadError
from splittune.phone.client.dialing import find_proxy
from splittune.phone.client.file_source import FileSource
from splittune.phone.client.http_reply import MAX_HEAD_BYTES, HttpReply
from splittune.phone.client.transport import Link, create_public_context

CONTENT = b"0123456789"
ENTRY = FileEntry(digest=hashlib.sha256(CONTENT).hexdigest(), byte_count=len(CONTENT))
CHUNKED_BODY = b"4;name=value\r\n0123\r\n06\r\n456789\r\n0\r\nx-amz-checksum-crc32: AAAA\r\n\r\n"
INTERIM_HEADS = [b"HTTP/1.1 100 Continue\r\n\r\n", b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"]
FIELDS = [b"A:b", b"Empty:", b"Folded: a\r\n b", b"Latin: \xe9", b"Set-Cookie: a", b"Tab:\ta\t"]


def format_reply(*fields, status=b"200 OK", body=CONTENT):
    return b"\r\n".join([b"HTTP/1.1 " + status, *fields, b"", body])


def create_receiver(data, segment_bytes):
    unread = bytearray(data)

    def receive(max_bytes):
        segment = bytes(unread[: min(max_bytes, segment_bytes)])
        del unread[: len(segment)]
        return segment

    return receive


@st.composite
def generate_replies(draw):
    """Return a reply that delimits its body, and the body."""
    chunks = draw(st.lists(st.binary(min_size=1, max_size=300), max_size=5))
    body = b"".join(chunks)
    if draw(st.booleans()):
        extension = draw(st.sampled_from([b"", b";a", b';a="b"']))
        encoded = b"".join(b"%X%s\r\n%s\r\n" % (len(chunk), extension, chunk) for chunk in chunks)
        encoded += b"0\r\n" + draw(st.sampled_from([b"", b"Trailer-Field: a\r\n"])) + b"\r\n"
        framing = draw(st.sampled_from([b"Transfer-Encoding: chunked", b"transfer-encoding:Chunked "]))
    else:
        encoded = body
        framing = draw(st.sampled_from([b"Content-Length: N", b"content-length:0N", b"Content-Length: N, N"]))
        framing = framing.replace(b"N", b"%d" % len(body))
    fields = draw(st.permutations([framing, *draw(st.lists(st.sampled_from(FIELDS), max_size=6))]))
    status = draw(st.sampled_from([b"200 OK", b"200 ", b"200"]))
    interim_heads = draw(st.lists(st.sampled_from(INTERIM_HEADS), max_size=2))
    return b"".join(interim_heads) + format_reply(*fields, status=status, body=encoded), body


@settings(derandomize=True, deadline=None, max_examples=200)
@given(generate_replies(), st.integers(1, 2000))
def test_valid_reply_is_read_in_any_segments(example, segment_bytes):
    data, body = example
    reply = HttpReply(create_receiver(data, segment_bytes))
    assert (reply.status, reply.read_body(len(body))) == (200, body)
    assert reply.allows_reuse()
    assert not body or HttpReply(create_receiver(data, segment_bytes)).read_body(len(body) - 1) is None


@settings(derandomize=True, deadline=None, max_examples=200)
@given(generate_replies(), st.integers(0, 10**6))
def test_truncated_reply_is_an_error(example, offset):
    data, body = example
    with pytest.raises(ConnectionError):
        HttpReply(create_receiver(data[: offset % len(data)], 100)).read_body(len(body))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(generate_replies(), st.integers(0, 10**6), st.binary(max_size=4))
def test_damaged_reply_raises_only_connection_error(example, offset, replacement):
    data = bytearray(example[0])
    data[offset % len(data) : offset % len(data) + 1] = replacement
    with contextlib.suppress(ConnectionError):
        assert len(HttpReply(create_receiver(data, 100)).read_body(500) or b"") <= 500


@pytest.mark.parametrize(
    "data",
    [
        format_reply(b"Content-Length: 10", b"Content-Length: 9"),
        format_reply(b"Content-Length: -1"),
        format_reply(b"Large: " + 2 * MAX_HEAD_BYTES * b"a"),
    ],
    ids=["conflicting-lengths", "negative-length", "large-head"],
)
def test_invalid_head_is_refused(data):
    with pytest.raises(ConnectionError, match="invalid reply"):
        HttpReply(create_receiver(data, 1000))


@pytest.mark.parametrize(
    "data",
    [
        format_reply(b"Content-Length: 9"),
        format_reply(b"Content-Length: 10", b"Connection: keep-alive, Close"),
        format_reply(),
    ],
    ids=["surplus-bytes", "close-option", "no-length"],
)
def test_connection_is_not_reused(data):
    reply = HttpReply(create_receiver(data, 1000))
    assert reply.read_body(10)
    assert not reply.allows_reuse()


class ScriptedHandler(socketserver.StreamRequestHandler):
    def handle(self):
        self.server.connection_count += 1
        while head := b"".join(iter(lambda: self.rfile.readline().removeprefix(b"\r\n"), b"")):
            self.server.heads.append(head)
            self.wfile.write(self.server.replies.pop(0))


@contextlib.contextmanager
def open_source(*replies):
    with socketserver.TCPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.replies, server.heads, server.connection_count = list(replies), [], 0
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"http://127.0.0.1:{server.server_address[1]}"
        source = FileSource(url, create_public_context(None), Link(), timeout_seconds=30)
        try:
            yield source, server
        finally:
            source.abort()
            server.shutdown()


def read_file(source, start=0):
    chunks = list(source.read_range(ENTRY, start, 100))
    return b"".join(chunk for _, chunk in chunks)[start - chunks[0][0] :]


LENGTH = b"Content-Length: 10"
CHUNKED = b"Transfer-Encoding: chunked"
ACCEPTED_REPLIES = {
    "aws-chunked": format_reply(LENGTH, b"Content-Encoding: aws-chunked"),
    "aws-chunked-without-length": format_reply(CHUNKED, b"Content-Encoding: aws-chunked", body=CHUNKED_BODY),
    "empty-coding": format_reply(LENGTH, b"Content-Encoding:"),
    "capitalized-coding": format_reply(LENGTH, b"Content-Encoding: Identity"),
    "early-hints": INTERIM_HEADS[1] + format_reply(LENGTH),
    "status-203": format_reply(LENGTH, status=b"203 Non-Authoritative Information"),
    "many-fields": format_reply(LENGTH, *(b"x-amz-meta-%d: a" % index for index in range(150))),
    "chunked-overrides-length": format_reply(CHUNKED, b"Content-Length: 3", body=CHUNKED_BODY),
    "html-label": format_reply(CHUNKED, b"Content-Type: text/html", body=CHUNKED_BODY),
    "leading-zeros": format_reply(LENGTH, b"Content-Range: Bytes 00-09/010", status=b"206 Partial Content"),
}


@pytest.mark.parametrize("name", ACCEPTED_REPLIES)
def test_files_are_read_on_one_connection(name):
    with open_source(*[ACCEPTED_REPLIES[name]] * 2) as (source, server):
        assert [read_file(source), read_file(source)] == [CONTENT] * 2
    assert server.connection_count == 1
    assert all(b"\r\nUser-Agent:splittune\r\n" in head for head in server.heads)


def test_range_with_status_200_is_accepted():
    reply = format_reply(b"Content-Length: 6", b"Content-Range: bytes 4-9/10", body=CONTENT[4:])
    with open_source(reply) as (source, _):
        assert read_file(source, 4) == CONTENT[4:]


def test_redirect_is_percent_encoded():
    redirect = format_reply(b"Location: /a b/\xc3\xa9?c=%2F#d", b"Content-Length: 0", status=b"307", body=b"")
    with open_source(redirect, format_reply(LENGTH)) as (source, server):
        assert read_file(source) == CONTENT
    assert server.heads[1].startswith(b"GET /a%20b/%C3%A9?c=%2F HTTP/1.1\r\n")


@pytest.mark.parametrize(
    ("reply", "cause"),
    [
        (format_reply(CHUNKED, b"Content-Encoding: aws-chunked,GZIP", body=CHUNKED_BODY), "compression"),
        (format_reply(b"Content-Type: Text/HTML", body=b"\n<!DOCTYPE html><p>Sign in"), "web page"),
    ],
    ids=["compressed", "web-page"],
)
def test_reply_without_the_file_is_refused(reply, cause):
    with open_source(reply) as (source, _), pytest.raises(DownloadError, match=cause):
        read_file(source)


@pytest.mark.parametrize(
    ("host", "is_excluded"),
    [
        ("192.0.2.200", True),
        ("198.51.100.1", False),
        ("2001:db8:1::5", True),
        ("2001:db8:2::5", False),
        ("2001:db8:3::1", True),
        ("shard.test", False),
    ],
)
def test_no_proxy_excludes_cidr_ranges(monkeypatch, host, is_excluded):
    monkeypatch.setenv("https_proxy", "http://proxy.test:3128")
    monkeypatch.setenv("no_proxy", "other.test, 192.0.2.1/24,10.0.0.0/99,2001:db8:1::/48,[2001:db8:3:0::1]")
    assert (find_proxy("https", host, 443) is None) == is_excluded
