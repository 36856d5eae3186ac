"""Fetches or completes a phone package. Every file is checked against its digest, so no server is trusted."""

import contextlib
import numbers
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from splittune.codec.decoded_file import DECODED_DIRECTORY_NAME, is_replaced_by_decoded_file
from splittune.errors import ConfigurationError
from splittune.phone.arguments import parse_path, require_methods
from splittune.phone.client.downloader import Downloader
from splittune.phone.client.file_source import FileSource
from splittune.phone.client.shard_order import order_shard_urls
from splittune.phone.client.stopping import CallStoppedError, StopEvent, require_limit
from splittune.phone.client.transport import Link, create_client_context, create_public_context
from splittune.phone.package_directory import PackageDirectory
from splittune.phone.storage import report_storage_errors
from splittune.processes import share_one_heap
from splittune.protocol.enrolment_file import (
    EnrolmentFile,
    decode_enrolment_file,
    read_enrolment_file,
    require_enrolment_url,
)
from splittune.protocol.manifest import FILES_DIRECTORY_NAME, PhoneBundle, read_phone_bundle
from splittune.protocol.shard_url import parse_shard_url

MAX_ENROLMENT_FILE_BYTES = 2**20


@dataclass(frozen=True, kw_only=True)
class DownloadResult:
    is_complete: bool
    """False if `max_bytes` or `stop_event` ended the call. Another call continues the download."""
    downloaded_bytes: int
    """Contents of package files that this call received."""


def download_phone_package(
    enrolment_path: str | Path | EnrolmentFile,
    directory: str | Path,
    *,
    max_bytes: int | None = None,
    stop_event: StopEvent | None = None,
    timeout_seconds: float = 600.0,
    on_progress: Callable[[int, int], None] | None = None,
    link: Link | None = None,
) -> DownloadResult:
    """Make `directory` a copy of the run's `phone` directory, keeping the files that it already has.

    `enrolment_path` is a file or an HTTPS URL. `on_progress` receives the stored and the total bytes. Raises
    DownloadError if no server has a file, or if none was reachable for `timeout_seconds`.
    """
    require_limit("max_bytes", max_bytes)
    if not (isinstance(timeout_seconds, numbers.Real) and timeout_seconds >= 0):
        raise ConfigurationError(f"timeout_seconds is {timeout_seconds!r}; it must be at least 0")
    require_methods("stop_event", stop_event, "is_set", "wait")
    require_methods("on_progress", on_progress, "__call__")
    directory = parse_path("directory", directory)
    share_one_heap()
    downloader = Downloader(link or Link(), max_bytes, stop_event or threading.Event(), timeout_seconds)
    is_complete = False
    with contextlib.closing(downloader), contextlib.suppress(CallStoppedError):
        if isinstance(enrolment_path, EnrolmentFile):
            enrolment = enrolment_path
        elif isinstance(enrolment_path, str) and "://" in enrolment_path:
            previous = None
            with contextlib.suppress(ConfigurationError), report_storage_errors(directory):
                previous = read_phone_bundle(directory)
            enrolment = fetch_enrolment_file(downloader, enrolment_path, previous)
        else:
            path = parse_path("enrolment_path", enrolment_path)
            with report_storage_errors(path.parent):
                enrolment = read_enrolment_file(path)
        with report_storage_errors(directory):
            fetch_files(downloader, enrolment, directory, on_progress).finish_download()
        is_complete = True
    return DownloadResult(is_complete=is_complete, downloaded_bytes=downloader.downloaded_bytes)


def fetch_enrolment_file(downloader: Downloader, url: str, previous: PhoneBundle | None) -> EnrolmentFile:
    """`previous` supplies an authority that is trusted beside the system's."""
    require_enrolment_url(url)
    context = create_public_context(previous.authority_pem if previous else None)
    content = downloader.fetch_document(downloader.create_source(url, context), MAX_ENROLMENT_FILE_BYTES)
    return decode_enrolment_file(content.decode("utf-8-sig", "replace"), url)


def fetch_files(
    downloader: Downloader,
    enrolment: EnrolmentFile,
    directory: Path,
    on_progress: Callable[[int, int], None] | None,
    listed_urls: Sequence[str] = (),
) -> PackageDirectory:
    bundle = enrolment.create_bundle(directory)
    sources = _create_sources(downloader, enrolment, listed_urls)
    entries = list(dict.fromkeys(bundle.manifest.files.values()))
    total_bytes = sum(entry.byte_count for entry in entries)
    completed_bytes = 0
    # A slow link must not turn from a static server to the shards.
    needs_race = len(sources) > 1 and not enrolment.package_urls

    def report_progress(file_bytes: int) -> None:
        if on_progress:
            on_progress(completed_bytes + file_bytes, total_bytes)

    with report_storage_errors(directory):
        bundle.files.directory.mkdir(parents=True, exist_ok=True)
        package = PackageDirectory(bundle)
        for entry in entries:
            path = package.get_path(entry)
            if not (
                entry.matches_file(path)
                or is_replaced_by_decoded_file(path, directory / DECODED_DIRECTORY_NAME)
            ):
                if needs_race:
                    downloader.prefer_reachable_source(sources)
                    needs_race = False
                downloader.fetch_file(sources, package, entry, report_progress)
            completed_bytes += entry.byte_count
            report_progress(0)
    return package


def _create_sources(
    downloader: Downloader, enrolment: EnrolmentFile, listed_urls: Sequence[str]
) -> list[FileSource]:
    """Return the static servers, then the shards. Only shards receive the secret."""
    sources = []
    if enrolment.package_urls:
        context = create_public_context(enrolment.authority_pem)
        sources += [downloader.create_source(url.rstrip("/"), context) for url in enrolment.package_urls]
    context = create_client_context(enrolment.authority_pem)
    for url in order_shard_urls(listed_urls, enrolment.shard_urls):
        files_url = f"{parse_shard_url(url)}/{FILES_DIRECTORY_NAME}"
        sources.append(downloader.create_source(files_url, context, enrolment.enrolment_secret))
    return sources
