"""The latest committed version of one stream, as an aggregator serves it."""

import asyncio
import contextlib
import math
import time

from splittune.ledger.records import AdapterVersion, Stream
from splittune.ledger.vectors import LARGE_STREAM_VALUE_COUNT
from splittune.protocol.aggregation import VERSION_WAIT_SECONDS, VersionRequest, encode_version


class VersionFeed:
    """Use it on the event loop. The leader publishes its rounds, and a follower what the leader sends."""

    def __init__(self) -> None:
        self.number = -1
        self._version: AdapterVersion | None = None
        self._request_time = -math.inf
        self._replies: dict[bool, bytes] = {}
        """By whether the weights are rounded."""
        self._changed = asyncio.Event()

    @property
    def is_used(self) -> bool:
        return time.monotonic() - self._request_time < 2 * VERSION_WAIT_SECONDS

    def publish_version(self, version: AdapterVersion) -> None:
        if version.number > self.number:
            self.number, self._version, self._replies = version.number, version, {}
            self._changed.set()
            self._changed.clear()

    async def wait_for_version(self, request: VersionRequest) -> bytes:
        """Return the encoded version, or nothing after `VERSION_WAIT_SECONDS` without a newer one."""
        self._request_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(VERSION_WAIT_SECONDS):
                while self.number <= request.held_number:
                    await self._changed.wait()
        if (version := self._version) is None or version.number <= request.held_number:
            return b""
        is_large = version.stream is Stream.SHARD and version.weights.size >= LARGE_STREAM_VALUE_COUNT
        is_rounded = request.is_rounded and is_large
        if is_rounded not in self._replies:
            self._replies[is_rounded] = encode_version(version, is_rounded=is_rounded)
        return self._replies[is_rounded]
