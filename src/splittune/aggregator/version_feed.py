"""The latest confirmed version of one stream, as an aggregator serves it to shards."""

import asyncio
import contextlib
import math
import threading
import time

from splittune.errors import LedgerRollbackError
from splittune.protocol.aggregation import VERSION_WAIT_SECONDS, VersionRequest, encode_version
from splittune.store.ledger import Ledger
from splittune.store.records import AdapterVersion, RoundProposal, Stream

MAX_DIGEST_COUNT = 1024


class VersionFeed:
    """Holds only durable versions, each a descendant of the one before. Threads write; the loop reads."""

    def __init__(self, ledger: Ledger, stream: Stream) -> None:
        self._ledger = ledger
        self._stream = stream
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._version: AdapterVersion | None = None
        self._request_time = -math.inf
        self._served_number = -1
        self._replies: dict[bool, bytes] = {}
        """By `VersionRequest.is_rounded`."""
        self._digests: dict[int, bytes] = {}
        self._changed = asyncio.Event()

    def follow_store(self, stored_number: int) -> None:
        """Read the latest version, if the store has a newer one and a shard uses this feed."""
        is_used = time.monotonic() - self._request_time < 2 * VERSION_WAIT_SECONDS
        with self._lock:
            if self._version is None or (is_used and stored_number > self._version.number):
                self._publish_version(self._read_latest_version())

    def add_committed_round(self, proposal: RoundProposal) -> None:
        with self._lock:
            is_child = self._version is not None and self._version.digest == proposal.parent_digest
            self._publish_version(proposal.head.version if is_child else self._read_latest_version())

    async def wait_for_descendant(self, request: VersionRequest) -> bytes | None:
        """Return the encoded version, or None after `VERSION_WAIT_SECONDS` without a newer one."""
        self._request_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(VERSION_WAIT_SECONDS):
                while self._served_number <= request.held_number:
                    await self._changed.wait()
        number, reply = self._served_number, self._replies.get(request.is_rounded)
        if number < request.held_number:
            return None
        digest = self._digests.get(request.held_number) or await asyncio.to_thread(
            self._ledger.read_version_digest, self._stream, request.held_number
        )
        if digest != request.held_digest:
            raise LedgerRollbackError(f"the store lacks {self._stream} version {request.held_number}")
        return reply if number > request.held_number else None

    def _read_latest_version(self) -> AdapterVersion:
        if self._version is None:
            return self._ledger.read_version(self._stream)
        try:
            return self._ledger.read_latest_descendant(self._version)
        except LedgerRollbackError as error:
            self._ledger.halt_run(str(error))
            return self._version

    def _publish_version(self, version: AdapterVersion) -> None:
        self._version = version
        replies = {is_rounded: encode_version(version, is_rounded=is_rounded) for is_rounded in (False, True)}

        def wake_requests() -> None:
            self._served_number = version.number
            self._replies = replies
            self._digests[version.number] = version.digest
            if len(self._digests) > MAX_DIGEST_COUNT:
                del self._digests[min(self._digests)]
            self._changed.set()
            self._changed.clear()

        self._loop.call_soon_threadsafe(wake_requests)
