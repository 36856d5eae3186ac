"""The choice among a download's servers, its retries and its limits."""

import functools
import os
import random
import ssl
import sys
import threading
import time
from collections.abc import Callable
from typing import BinaryIO, TypeVar

from splittune.codec.weights.package_files import FileEntry
from splittune.errors import CertificateError, DownloadError
from splittune.phone.client.byte_budget import RECORD_OVERHEAD_DIVISOR
from splittune.phone.client.dialing import compute_tunnel_timeout
from splittune.phone.client.file_source import FileSource
from splittune.phone.client.stopping import CallStoppedError, StopEvent, wait_for_future
from splittune.phone.client.transport import HttpConnection, Link
from splittune.phone.package_directory import PackageDirectory
from splittune.threads import ThreadPool

_RETRY_DELAY_RANGE_SECONDS = (0.2, 30.0)
_SILENCE_RANGE_SECONDS = (1.0, 20.0)
_REQUEST_OVERHEAD_BYTES = 8192
"""The HTTP heads, and a handshake with a public certificate chain."""
_SILENCE_FRACTION = 0.25
"""Of `timeout_seconds`, after which a silent server leaves the remaining time to the others."""

_MAX_RACED_SOURCE_COUNT = 6

Result = TypeVar("Result")


class Downloader:
    """Requests run on a second thread, so that not even name resolution delays a stop."""

    def __init__(
        self, link: Link, max_bytes: int | None, stop_event: StopEvent, timeout_seconds: float
    ) -> None:
        """With a `timeout_seconds` of 0, each server is asked once."""
        self.downloaded_bytes = 0
        self._link = link
        self._max_bytes = sys.maxsize if max_bytes is None else max_bytes
        self._stop_event = stop_event
        self._timeout_seconds = timeout_seconds
        self._contact_time = 0.0
        self._sources: list[FileSource] = []
        self._thread = ThreadPool(
            0, "phone-download", lambda: None, is_daemon=threading.current_thread().daemon
        )
        self._is_idle = True

    def create_source(self, url: str, ssl_context: ssl.SSLContext, secret: str = "") -> FileSource:
        min_seconds, max_seconds = _SILENCE_RANGE_SECONDS
        share_seconds = _SILENCE_FRACTION * self._timeout_seconds or max_seconds
        silence_seconds = min(max(share_seconds, min_seconds), max_seconds)
        self._sources.append(FileSource(url, ssl_context, self._link, silence_seconds, secret))
        return self._sources[-1]

    def close(self) -> None:
        for source in self._sources:
            source.abort()
        self._thread.shutdown(wait=self._is_idle)

    def fetch_document(self, source: FileSource, max_bytes: int) -> bytes:
        read = functools.partial(source.read_document, max_bytes)
        return self._try_sources([source], lambda _: self._run_request(read), source.url)

    def prefer_reachable_source(self, sources: list[FileSource]) -> None:
        """Move the first server that accepts a connection to the front. Each silent one would time out."""
        connections = [source.get_connection() for source in sources[:_MAX_RACED_SOURCE_COUNT]]
        if index := self._run_request(lambda: HttpConnection.connect_first(connections)):
            sources.insert(0, sources.pop(index))

    def fetch_file(
        self,
        sources: list[FileSource],
        package: PackageDirectory,
        entry: FileEntry,
        on_progress: Callable[[int], None],
    ) -> None:
        """Complete one file of `package`. Servers that fail move to the end of `sources`."""
        sources.sort(key=lambda source: package.count_wasted_transfers(source.url))
        fetch = functools.partial(self._fetch_from_source, package, entry, on_progress)
        self._try_sources(sources, fetch, f"the phone package's file {entry.digest}")

    def _try_sources(
        self, sources: list[FileSource], fetch: Callable[[FileSource], Result], description: str
    ) -> Result:
        errors: dict[FileSource, DownloadError] = {}
        self._contact_time = time.monotonic()
        while True:
            for source in [item for item in sources if item not in errors or _allows_retry(errors[item])]:
                if self._timeout_seconds:
                    deadline = self._contact_time + self._timeout_seconds
                    source.tunnel_timeout_seconds = compute_tunnel_timeout(deadline, len(sources))
                try:
                    return fetch(source)
                except DownloadError as error:
                    errors[source] = error
                    if error.is_retryable and not error.retry_after_seconds:
                        # Otherwise an unreachable server would cost a timeout for every file.
                        sources.remove(source)
                        sources.append(source)
                    elif error.retry_after_seconds:
                        self._contact_time = time.monotonic()
                if 0 < self._timeout_seconds <= time.monotonic() - self._contact_time:
                    break
            offline_seconds = time.monotonic() - self._contact_time
            if offline_seconds >= self._timeout_seconds or not any(map(_allows_retry, errors.values())):
                causes = "; ".join(f"{source.url}: {error}" for source, error in errors.items())
                raise DownloadError(
                    f"cannot download {description} ({causes})",
                    is_retryable=any(error.is_retryable for error in errors.values()),
                    status=errors[source].status,
                )
            min_seconds, max_seconds = _RETRY_DELAY_RANGE_SECONDS
            backoff_seconds = min(max(offline_seconds / 2, min_seconds), max_seconds) * random.uniform(1, 1.5)
            hint_seconds = max(error.retry_after_seconds for error in errors.values())
            delay_seconds = max(hint_seconds, min(backoff_seconds, self._timeout_seconds - offline_seconds))
            if self._stop_event.wait(delay_seconds):
                raise CallStoppedError

    def _fetch_from_source(
        self,
        package: PackageDirectory,
        entry: FileEntry,
        on_progress: Callable[[int], None],
        source: FileSource,
    ) -> None:
        def append_range(file: BinaryIO) -> None:
            max_bytes = self._max_bytes - self.downloaded_bytes
            if (wire_bytes := self._link.unspent_bytes) is not None:
                # A TLS record that the limit cuts would be lost whole.
                max_bytes = wire_bytes - wire_bytes // RECORD_OVERHEAD_DIVISOR - _REQUEST_OVERHEAD_BYTES
            if max_bytes <= 0:
                raise CallStoppedError
            chunks = source.read_range(entry, file.tell(), max_bytes)
            while item := self._run_request(lambda: next(chunks, None)):
                offset, chunk = item
                self.downloaded_bytes += len(chunk)
                if new_part := chunk[file.tell() - offset :]:
                    package.record_source(entry, source.url)
                    file.write(new_part)
                    self._contact_time = time.monotonic()
                on_progress(file.tell())

        if cause := package.find_exclusion_cause(entry, source.url):
            raise DownloadError(cause, is_retryable=False)
        partial_path = package.get_partial_path(entry, source.url)
        # Without O_APPEND, concurrent downloads write equal bytes at equal offsets, and need no lock.
        with os.fdopen(os.open(partial_path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            resumed_bytes = file.seek(0, os.SEEK_END)
            initial_downloaded_bytes = self.downloaded_bytes
            try:
                while file.tell() < entry.byte_count:
                    append_range(file)
            except DownloadError as error:
                # A server that ignores `Range` repeats the bytes that are already stored.
                if self.downloaded_bytes - initial_downloaded_bytes > 2 * (file.tell() - resumed_bytes):
                    package.record_wasted_transfer(entry, source.url, f"it ignores Range, and {error}")
                raise
            file.flush()
            os.fsync(file.fileno())
        if entry.matches_file(partial_path):
            partial_path.replace(package.get_path(entry))
        elif not entry.matches_file(package.get_path(entry)):  # A concurrent download may have completed it.
            cause = "the content does not match its digest"
            package.discard_partial_file(entry, source.url, cause)
            raise DownloadError(cause, is_retryable=resumed_bytes > 0)

    def _run_request(self, request: Callable[[], Result]) -> Result:
        if not self._stop_event.is_set():
            self._thread.add_threads(1)
            self._is_idle = False
            future = self._thread.submit(request)
            wait_for_future(future, self._stop_event)
            if future.done():
                self._is_idle = True
                return future.result()
        raise CallStoppedError


def _allows_retry(error: DownloadError) -> bool:
    """As in a session, a foreign certificate ends the call: the user must sign in to the network first."""
    return error.is_retryable and not isinstance(error.__cause__, CertificateError)
