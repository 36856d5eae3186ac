"""Keeps in memory the blobs that a backup can lack although it has all that was acknowledged.

If such a backup replaces the store under a leader, the aggregators write the later entries again. A round
among them would then name a version that no store has.
"""

import asyncio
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


class RetainedBlobs:
    def __init__(self) -> None:
        self.contents: dict[str, bytes] = {}
        self._acknowledged_index = -1
        self._read_position = LogPosition(-1, "", b"")
        """It has read the blobs of the entries up to this one."""

    async def run(self, get_node: Callable[[], LedgerNode]) -> NoReturn:
        """The contents outlast the leadership, since another aggregator may be the one that fills the gap."""
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            node = get_node()
            with contextlib.suppress(StoreUnavailableError):
                for name in node.lost_names & self.contents.keys():
                    await node.stores.write_object(name, self.contents[name])
                if node.leader:
                    await self._read_new_blobs(node.leader)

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
                    self.contents[name] = await leader.stores.read_object(name)
        self._read_position = position
