"""Serves the runs' phone packages without delaying steps, which share the shard's event loop."""

import asyncio
import contextlib
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from http import HTTPStatus
from pathlib import Path

from aiohttp import web

from splittune.codec.weights.package_files import PackageFiles
from splittune.errors import RefusalCode, RefusalError
from splittune.protocol.manifest import FILES_DIRECTORY_NAME

FILE_ROUTE = f"/{FILES_DIRECTORY_NAME}/{{digest}}"
MAX_DOWNLOAD_COUNT = 512
"""Each holds up to 0.5 MB of buffers. Further requests are refused with a retry hint."""
MIN_DOWNLOAD_BYTES_PER_SECOND = 100_000
"""Fewer downloads are admitted if their shares of the rate would be smaller."""
RETRY_HINT_RANGE_SECONDS = (15, 45)
STALL_TIMEOUT_SECONDS = 120.0
"""A phone that accepts no chunk for this long loses its connection."""
_REFUSED_CONNECTION_SECONDS = 2.0
_CHUNK_BYTES = 128 << 10


class PackageFileService:
    """All downloads together get `bytes_per_second`, in equal shares."""

    def __init__(
        self,
        list_packages: Callable[[], Iterable[PackageFiles]],
        bytes_per_second: float,
        authorize: Callable[[web.Request], None],
    ) -> None:
        """`authorize` raises RefusalError."""
        self._list_packages = list_packages
        self._bytes_per_second = bytes_per_second
        self._max_download_count = min(MAX_DOWNLOAD_COUNT, bytes_per_second // MIN_DOWNLOAD_BYTES_PER_SECOND)
        self._authorize = authorize
        self._pacing_lock = asyncio.Lock()
        self._next_chunk_time = 0.0
        self._downloads: list[web.Request] = []
        """Oldest first."""
        self._sent_bytes = 0

    def collect_metrics(self) -> dict[str, float]:
        return {"package_downloads": len(self._downloads), "package_sent_bytes_total": self._sent_bytes}

    async def serve_file(self, request: web.Request) -> web.StreamResponse:
        try:
            self._authorize(request)
        except RefusalError as refusal:
            raise convert_download_refusal(refusal) from None
        path, byte_count = self._find_file(request.match_info["digest"])
        offsets = _parse_range(request, byte_count)
        if len(self._downloads) >= self._max_download_count and not self._preempt_download(request):
            if request.transport is not None:
                # An orderly close holds the connection's TLS buffers until a slow phone has confirmed it.
                asyncio.get_running_loop().call_later(_REFUSED_CONNECTION_SECONDS, request.transport.abort)
            hint_seconds = random.randint(*RETRY_HINT_RANGE_SECONDS)
            busy_response = web.Response(
                status=HTTPStatus.SERVICE_UNAVAILABLE, headers={"Retry-After": str(hint_seconds)}
            )
            busy_response.force_close()
            return busy_response

        response = web.StreamResponse(headers={"Accept-Ranges": "bytes"})
        response.content_length = len(offsets)
        if "Range" in request.headers:
            response.set_status(HTTPStatus.PARTIAL_CONTENT)
            response.headers["Content-Range"] = f"bytes {offsets.start}-{offsets.stop - 1}/{byte_count}"
        self._downloads.append(request)
        try:
            await response.prepare(request)
            with path.open("rb") as file:
                for offset in offsets[::_CHUNK_BYTES]:
                    chunk = await self._read_chunk(
                        file.fileno(), offset, min(_CHUNK_BYTES, offsets.stop - offset)
                    )
                    async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
                        await response.write(chunk)
                    self._sent_bytes += len(chunk)
        except (ConnectionError, FileNotFoundError, TimeoutError):
            if request.transport is not None:
                request.transport.abort()
        finally:
            self._remove_download(request)
        return response

    def _find_file(self, digest: str) -> tuple[Path, int]:
        for files in self._list_packages():
            for entry in files.entries.values():
                if entry.digest == digest and (files.directory / digest).is_file():
                    return files.directory / digest, entry.byte_count
        raise web.HTTPNotFound()

    def _preempt_download(self, request: web.Request) -> bool:
        """Abort a download of the address with the most, if it has two more than that of `request`."""
        counts = Counter(download.remote for download in self._downloads)
        oldest = max(self._downloads, key=lambda download: counts[download.remote], default=None)
        if oldest is None or counts[oldest.remote] < counts[request.remote] + 2:
            return False
        self._remove_download(oldest)
        if oldest.transport is not None:
            oldest.transport.abort()
        return True

    def _remove_download(self, request: web.Request) -> None:
        self._downloads = [download for download in self._downloads if download is not request]

    async def _read_chunk(self, descriptor: int, offset: int, byte_count: int) -> bytes:
        """The lock lets an iteration of the event loop encrypt at most one chunk."""
        async with self._pacing_lock:
            now = time.monotonic()
            chunk_seconds = byte_count / self._bytes_per_second
            # A chunk may make up for the lateness of the previous one.
            start_time = max(self._next_chunk_time, now - chunk_seconds)
            self._next_chunk_time = start_time + chunk_seconds
            await asyncio.sleep(start_time - now)
            return os.pread(descriptor, byte_count, offset)


def convert_download_refusal(refusal: RefusalError) -> web.HTTPException:
    if refusal.code is RefusalCode.UNAUTHORIZED:
        return web.HTTPForbidden(reason="Invalid enrolment secret")
    return web.HTTPServiceUnavailable()


def _parse_range(request: web.Request, byte_count: int) -> range:
    with contextlib.suppress(ValueError):
        offsets = range(byte_count)[request.http_range]
        if offsets or "Range" not in request.headers:
            return offsets
    raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{byte_count}"})
