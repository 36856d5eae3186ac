"""Fetches or completes a phone package. Every file is checked against its digest, so no server is trusted."""

import contextlib
import os
import random
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from splittune.codec.weights.package_files import FileEntry
from splittune.errors import DownloadError
from splittune.phone.client.file_source import FileSource
from splittune.phone.client.transport import Link, create_client_context
from splittune.phone.package_directory import PackageDirectory
from splittune.phone.storage import lock_phone_directory, report_storage_errors
from splittune.protocol.enrolment_file import EnrolmentFile, read_enrolment_file
from splittune.protocol.manifest import FILES_DIRECTORY_NAME
from splittune.protocol.shard_url import parse_shard_url

_RETRY_DELAY_RANGE_SECONDS = (0.2, 30.0)


@dataclass(frozen=True, kw_only=True)
class DownloadResult:
    is_complete: bool
    """False if `max_bytes` or `stop_event` ended the call. Another call continues the download."""
    downloaded_bytes: int
    """File contents that this call received."""


def download_phone_package(
    enrolment_path: str | Path,
    directory: str | Path,
    *,
    max_bytes: int | None = None,
    stop_event: threading.Event | None = None,
    timeout_seconds: float = 600.0,
    on_progress: Callable[[int, int], None] | None = None,
    link: Link | None = None,
) -> DownloadResult:
    """Make `directory` a copy of the run's `phone` directory, keeping the files that it already has.

    `on_progress` receives the stored and the total bytes. Raises DownloadError if no server has a file, or if
    none was reachable for `timeout_seconds`.
    """
    enrolment = read_enrolment_file(Path(enrolment_path))
    bundle = enrolment.create_bundle(Path(directory))
    entries = list(dict.fromkeys(bundle.manifest.files.values()))
    total_bytes = sum(entry.byte_count for entry in entries)
    completed_bytes = 0

    def report_progress(file_bytes: int) -> None:
        if on_progress:
            on_progress(completed_bytes + file_bytes, total_bytes)

    with lock_phone_directory(bundle.files.directory), report_storage_errors(bundle.directory):
        downloader = _FileDownloader(
            package=PackageDirectory(bundle),
            sources=_create_sources(enrolment, link or Link()),
            max_bytes=max_bytes,
            stop_event=stop_event or threading.Event(),
            timeout_seconds=timeout_seconds,
            on_progress=report_progress,
        )
        for entry in entries:
            if not downloader.fetch_file(entry):
                return DownloadResult(is_complete=False, downloaded_bytes=downloader.downloaded_bytes)
            completed_bytes += entry.byte_count
            report_progress(0)
        downloader.package.finish_download()
    return DownloadResult(is_complete=True, downloaded_bytes=downloader.downloaded_bytes)


def _create_sources(enrolment: EnrolmentFile, link: Link) -> list[FileSource]:
    """Return the static servers, then the shards in random order. Only shards receive the secret."""
    shard_context = create_client_context(enrolment.authority_pem)
    authorization = f"Bearer {enrolment.enrolment_secret}"
    shards = [
        FileSource(f"{parse_shard_url(url)}/{FILES_DIRECTORY_NAME}", shard_context, link, authorization)
        for url in random.SystemRandom().sample(enrolment.shard_urls, len(enrolment.shard_urls))
    ]
    if not enrolment.package_urls:
        return shards
    public_context = ssl.create_default_context()
    public_context.load_verify_locations(cadata=enrolment.authority_pem)
    return [*(FileSource(url.rstrip("/"), public_context, link) for url in enrolment.package_urls), *shards]


@dataclass(kw_only=True)
class _FileDownloader:
    package: PackageDirectory
    sources: list[FileSource]
    max_bytes: int | None
    stop_event: threading.Event
    timeout_seconds: float
    on_progress: Callable[[int], None]
    downloaded_bytes: int = 0
    _written_bytes: int = 0

    @property
    def _must_stop(self) -> bool:
        return self.stop_event.is_set() or (
            self.max_bytes is not None and self.downloaded_bytes >= self.max_bytes
        )

    def fetch_file(self, entry: FileEntry) -> bool:
        """Try each source in turn until the file is complete. Return False if the download was stopped."""
        if entry.matches_file(self.package.get_path(entry)):
            return True
        errors: dict[FileSource, DownloadError] = {}
        contact_time = time.monotonic()
        while not self._must_stop:
            previous_bytes = self._written_bytes
            for source in sorted(
                self.sources, key=lambda item: self.package.count_wasted_transfers(item.url)
            ):
                if source not in errors or errors[source].is_retryable:
                    try:
                        return self._fetch_from_source(source, entry)
                    except DownloadError as error:
                        errors[source] = error
                        if error.is_retryable and not error.retry_after_seconds:
                            # Otherwise an unreachable server would cost a timeout for every file.
                            self.sources.remove(source)
                            self.sources.append(source)
            hint_seconds = max(error.retry_after_seconds for error in errors.values())
            if hint_seconds or self._written_bytes > previous_bytes:
                contact_time = time.monotonic()
            offline_seconds = time.monotonic() - contact_time
            is_retryable = any(error.is_retryable for error in errors.values())
            if offline_seconds >= self.timeout_seconds or not is_retryable:
                causes = "; ".join(f"{source.url}: {error}" for source, error in errors.items())
                raise DownloadError(
                    f"cannot download the phone package's file {entry.digest} ({causes})",
                    is_retryable=is_retryable,
                )
            min_seconds, max_seconds = _RETRY_DELAY_RANGE_SECONDS
            backoff_seconds = min(max(offline_seconds / 2, min_seconds), max_seconds)
            self.stop_event.wait(max(hint_seconds, backoff_seconds) * random.uniform(1, 1.5))
        return False

    def _fetch_from_source(self, source: FileSource, entry: FileEntry) -> bool:
        if cause := self.package.find_exclusion_cause(entry, source.url):
            raise DownloadError(cause, is_retryable=False)
        partial_path = self.package.get_partial_path(entry)
        with partial_path.open("ab") as file:
            resumed_bytes = file.tell()
            initial_downloaded_bytes = self.downloaded_bytes
            try:
                self._append_range(source, entry, file)
            except DownloadError as error:
                if self.downloaded_bytes > initial_downloaded_bytes and file.tell() == resumed_bytes:
                    self.package.record_wasted_transfer(entry, source.url, str(error))
                raise
            if file.tell() < entry.byte_count:
                return False
            file.flush()
            os.fsync(file.fileno())
        if entry.matches_file(partial_path):
            partial_path.replace(self.package.get_path(entry))
            return True
        cause = "the content does not match its digest"
        self.package.discard_partial_file(entry, cause)
        raise DownloadError(cause, is_retryable=resumed_bytes > 0)

    def _append_range(self, source: FileSource, entry: FileEntry, file: BinaryIO) -> None:
        max_bytes = entry.byte_count if self.max_bytes is None else self.max_bytes - self.downloaded_bytes
        with contextlib.closing(source.read_range(entry, file.tell(), max_bytes)) as chunks:
            for offset, chunk in chunks:
                self.downloaded_bytes += len(chunk)
                # A server that ignores `Range` repeats the bytes that are already stored.
                if new_part := chunk[file.tell() - offset :]:
                    self.package.record_source(entry, source.url)
                    self._written_bytes += file.write(new_part)
                self.on_progress(file.tell())
                if self.stop_event.is_set():
                    break
