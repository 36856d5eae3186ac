"""Keeps in memory the blobs that a backup can lack although it has all that was acknowledged.

If such a backup replaces the store under a leader, the aggregators write the later entries again. A round
among them would then name a version that no store has.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable
from typing import NoReturn

import msgspec

from splittune.commitlog import LogLeader, LogPosition
from splittune.commitlog.format import Entry
from splittune.errors import StoreUnavailableError
from splittune.ledger.node import LedgerNode

INTERVAL_SECONDS = 0.5
MAX_RETAINED_BYTES = 2**28
WRITE_RETENTION_INTERVAL_COUNT = 4
"""The leader's own blobs are kept from their write on, until it can tell whether they are needed."""


class RetainedBlobs:
    def __init__(self) -> None:
        self.contents: dict[str, bytes] = {}
        self._written = collections.ChainMap[str, bytes]()
        """One mapping for each interval, the newest first."""
        self._written_bytes = 0
        self._acknowledged_index = -1
        self._read_position = LogPosition(-1, "", b"")
        """It has read the blobs of the entries up to this one."""

    async def run(self, get_node: Callable[[], LedgerNode]) -> NoReturn:
        """The contents outlast the leadership, since another aggregator may be the one that fills the gap."""

        def record_write(name: str, content: bytes) -> None:
            if get_node().is_leader and self._written_bytes < MAX_RETAINED_BYTES:
                self._written[name] = content
                self._written_bytes += len(content)

        get_node().stores.observe_blob = record_write
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            node = get_node()
            with contextlib.suppress(StoreUnavailableError):
                contents = {**self._written, **self.contents}
                for name in node.lost_names & contents.keys():
                    await node.stores.write_object(name, contents[name])
                if node.leader:
                    await self._read_new_blobs(node.leader)
                    self._written.maps[:] = [{}, *self._written.maps[: WRITE_RETENTION_INTERVAL_COUNT - 1]]
                    self._written_bytes = sum(map(len, self._written.values()))

    async def _read_new_blobs(self, leader: LogLeader) -> None:
        chain, index = leader.chain, leader.acknowledged_position.index
        if index != self._acknowledged_index:
            # It reads nothing while acknowledgements follow each other.
            self._acknowledged_index, self.contents = index, {}
            return
        self.contents = {name: content for name, content in self.contents.items() if name in chain.live_blobs}
        if chain.contains_position(self._read_position):
            index = max(index, self._read_position.index)
        position = leader.position
        for encoded in chain.unpacked_entries[max(index + 1 - chain.packed_count, 0) :]:
            for name in msgspec.msgpack.decode(encoded, type=Entry).blob_changes:
                is_needed = name in chain.live_blobs and name not in {*self.contents, *chain.lost_names}
                if is_needed and sum(map(len, self.contents.values())) < MAX_RETAINED_BYTES:
                    self.contents[name] = self._written.get(name) or await leader.stores.read_object(name)
        self._read_position = position
