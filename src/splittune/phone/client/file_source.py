"""Reads files from one HTTP server: a shard, a static server or a CDN."""

import contextlib
import math
import re
import ssl
import string
import threading
from collections.abc import Generator, Iterator
from http import HTTPStatus
from urllib.parse import quote, urljoin, urlsplit

from splittune.codec.weights.package_files import FileEntry
from splittune.errors import DownloadError, ShardUnreachableError
from splittune.phone.client.http_reply import HttpReply
from splittune.phone.client.transport import CONNECT_TIMEOUT_SECONDS, HttpConnection, Link
from splittune.protocol.enrolment_file import require_enrolment_url, require_http_url

_CHUNK_BYTES = 65536
_MAX_HINT_SECONDS = 60
"""Above a shard's own hints. A proxy in front of it may send any value."""
_MAX_REDIRECT_COUNT = 5
_REDIRECT_STATUSES = (301, 302, 303, 307, 308)
_SUCCESS_STATUSES = (HTTPStatus.OK, HTTPStatus.NON_AUTHORITATIVE_INFORMATION, HTTPStatus.PARTIAL_CONTENT)
_TRANSIENT_CLIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
_CONTENT_RANGE = re.compile(r"bytes[ =](\d{1,18})-(\d{1,18})/(\d{1,18}|\*)", re.IGNORECASE)
_COMPRESSED_CODING = re.compile(r"\b(gzip|deflate|compress|br|zstd)\b", re.IGNORECASE)
"""Object stores return an upload's other labels, such as `aws-chunked`, with the unchanged file."""
_MARKUP_START = re.compile(rb"(\xef\xbb\xbf)?\s*<[!?a-z]", re.IGNORECASE)


class FileSource:
    """For one thread at a time, except that any thread may call `abort`. Reads raise DownloadError."""

    def __init__(
        self, url: str, ssl_context: ssl.SSLContext, link: Link, timeout_seconds: float, secret: str = ""
    ) -> None:
        """`timeout_seconds` limits the server's silence. A redirect drops the bearer token `secret`."""
        self.url = url
        self.tunnel_timeout_seconds = math.inf
        self._ssl_context = ssl_context
        self._link = link
        self._timeout_seconds = timeout_seconds
        self._secret = secret
        self._is_cleartext = urlsplit(url).scheme == "http"
        """If so, any reply may be from a captive portal."""
        self._connections: dict[str, HttpConnection] = {}
        self._is_aborted = False
        self._lock = threading.Lock()

    def read_range(
        self, entry: FileEntry, start: int, max_bytes: int
    ) -> Generator[tuple[int, bytes], None, None]:
        """Yield (offset, chunk) of a file under `url`. The server may start before `start`, and end early."""
        end = min(start + max_bytes, entry.byte_count)
        with self._open_url(f"{self.url}/{entry.digest}", f"bytes={start}-{end - 1}") as response:
            offsets = self._read_offsets(response, entry.byte_count, range(start, end))[:max_bytes]
            if start not in offsets:
                message = f"the server ignores Range, and does not reach byte {start} within max_bytes"
                raise DownloadError(message, is_retryable=False)
            offset = offsets.start
            while offset < offsets.stop:
                chunk = response.read_chunk(min(_CHUNK_BYTES, offsets.stop - offset))
                if not chunk:
                    raise DownloadError("the server closed the connection")
                if not offset and _is_web_page(response, chunk):
                    raise DownloadError("the reply is a web page", is_retryable=self._is_cleartext)
                yield offset, chunk
                offset += len(chunk)

    def read_document(self, max_bytes: int) -> bytes:
        """Return the content of `url` itself."""
        with self._open_url(self.url, "") as response:
            if (content := response.read_body(max_bytes)) is None:
                raise DownloadError(f"the reply exceeds {max_bytes} bytes", is_retryable=False)
        return content

    def get_connection(self, url: str | None = None) -> HttpConnection:
        """Return the one for the origin of `url`, by default that of the source."""
        origin = "{}://{}".format(*urlsplit(url or self.url))
        with self._lock:
            if self._is_aborted:
                raise DownloadError("the request was cancelled")
            if origin not in self._connections:
                timeout_seconds = min(CONNECT_TIMEOUT_SECONDS, self._timeout_seconds)
                self._connections[origin] = HttpConnection(
                    origin, self._ssl_context, self._link, timeout_seconds
                )
            return self._connections[origin]

    def abort(self) -> None:
        with self._lock:
            self._is_aborted = True
            for connection in self._connections.values():
                if self._secret:
                    connection.release_socket()
                connection.abort()

    @contextlib.contextmanager
    def _open_url(self, url: str, byte_range: str) -> Iterator[HttpReply]:
        headers = {"Range": byte_range, "Accept-Encoding": "identity"}
        for redirect_count in range(_MAX_REDIRECT_COUNT + 1):
            headers["Authorization"] = f"Bearer {self._secret}" if self._secret and not redirect_count else ""
            parts = urlsplit(url)
            target = (parts.path or "/") + (f"?{parts.query}" if parts.query else "")
            connection = self.get_connection(url)
            connection.tunnel_timeout_seconds = self.tunnel_timeout_seconds
            try:
                with connection.stream_reply(target, headers, self._timeout_seconds) as response:
                    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                        connection.avoid_address()
                    if response.status not in _REDIRECT_STATUSES:
                        self._require_success(response, redirect_count)
                        yield response
                        return
                    url = self._resolve_redirect(url, response.headers.get("location", ""), bool(byte_range))
            except ShardUnreachableError as error:
                raise DownloadError(str(error), is_retryable=error.is_retryable) from error
        raise DownloadError(f"more than {_MAX_REDIRECT_COUNT} redirects", is_retryable=self._is_cleartext)

    def _resolve_redirect(self, url: str, location: str, has_digest: bool) -> str:
        """Only a package file, which has a digest, may be redirected from HTTPS to HTTP."""
        with contextlib.suppress(ValueError):
            parts = urlsplit(urljoin(url, quote(location, safe=string.punctuation, encoding="latin-1")))
            require_url = require_http_url if has_digest else require_enrolment_url
            require_url(f"{parts.scheme}://{parts.netloc}")
            if location:
                return parts.geturl()
        raise DownloadError(f"invalid redirect to {location[:80]!r}", is_retryable=self._is_cleartext)

    def _require_success(self, response: HttpReply, redirect_count: int) -> None:
        if response.status in _SUCCESS_STATUSES:
            return
        is_transient = response.status >= 500 or response.status in _TRANSIENT_CLIENT_STATUSES
        # A shard's hint means that the phone is queued. A static server's may announce a long outage.
        hint = response.headers.get("retry-after", "") if self._secret and is_transient else ""
        raise DownloadError(
            f"HTTP {response.status} {response.reason}",
            is_retryable=is_transient or (self._is_cleartext and redirect_count > 0),
            retry_after_seconds=min(float(hint), _MAX_HINT_SECONDS) if hint.isdecimal() else 0,
            status=response.status,
        )

    def _read_offsets(self, response: HttpReply, file_bytes: int, requested: range) -> range:
        """Return the part of the file that the reply holds (RFC 9110, sections 14.4 and 15.3.7)."""
        offsets = range(file_bytes)
        # Some servers send a range with status 200.
        has_range = "content-range" in response.headers and response.length == len(requested) < file_bytes
        if response.status == HTTPStatus.PARTIAL_CONTENT or has_range:
            default = f"bytes {requested.start}-{requested[-1]}/*"
            content_range = response.headers.get("content-range", default)
            match = _CONTENT_RANGE.fullmatch(content_range)
            if match and match[3].lstrip("0") in ("*", str(file_bytes)) and int(match[2]) < file_bytes:
                offsets = range(int(match[1]), int(match[2]) + 1)
            else:
                offsets = range(0)
            if requested.start not in offsets:
                message = (
                    f"Content-Range is {content_range!r}; expected byte {requested.start} of {file_bytes}"
                )
                raise DownloadError(message, is_retryable=self._is_cleartext)
        coding = response.headers.get("content-encoding", "")
        if response.length != len(offsets) and _COMPRESSED_CODING.search(coding):
            message = f"the reply has Content-Encoding {coding[:80]!r}; store the file without compression"
        elif response.length not in (None, len(offsets)):
            message = f"the reply has {response.length} bytes; expected {len(offsets)}"
        else:
            return offsets
        raise DownloadError(message, is_retryable=self._is_cleartext)


def _is_web_page(response: HttpReply, first_chunk: bytes) -> bool:
    """Some servers label every file without an extension as HTML. A page of known length is found earlier."""
    is_html = response.headers.get("content-type", "").lower().startswith("text/html")
    return is_html and response.length is None and bool(_MARKUP_START.match(first_chunk))
