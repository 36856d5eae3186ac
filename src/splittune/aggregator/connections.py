"""How an aggregator's threads reach the ledger. The leader gets sums without reading the store."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, Protocol

from splittune.errors import NotLeaderError
from splittune.futures import suppress_exception_log
from splittune.ledger.connection import NodeConnection
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import Operation
from splittune.protocol import aggregation
from splittune.rpc.leader import LeaderClient

MAX_CACHE_BYTES = 2**26
MAX_CACHED_SUM_COUNT = 1024
MAX_SENT_SUM_BYTES = 2**16
"""A larger one would delay its commit, so the leader reads it from the store."""


class RoundConnection(NodeConnection):
    """For the leader's rounds."""

    def __init__(self, node: LedgerNode) -> None:
        super().__init__(node, asyncio.get_running_loop())
        self._sums: dict[str, bytes] = {}
        """By blob name, the oldest first."""
        self._byte_count = 0

    def cache_sums(self, sums: Mapping[str, bytes]) -> None:
        """Call it on the event loop."""
        for name in sums.keys() - self._sums.keys():
            self._sums[name] = sums[name]
            self._byte_count += len(sums[name])
        while self._byte_count > MAX_CACHE_BYTES or len(self._sums) > MAX_CACHED_SUM_COUNT:
            self._byte_count -= len(self._sums.pop(next(iter(self._sums))))

    def read_blobs(self, names: Sequence[str]) -> list[bytes]:
        blobs = {name: blob for name in names if (blob := self._sums.get(name))}
        if missing_names := [name for name in names if name not in blobs]:
            blobs.update(zip(missing_names, super().read_blobs(missing_names), strict=True))
        return [blobs[name] for name in names]


class LocalLeader(Protocol):
    connection: RoundConnection

    def call_operation(
        self, operation: Operation[..., Any], run_id: bytes, arguments: Sequence[Any]
    ) -> Coroutine[Any, Any, Any]: ...


class CommitConnection(NodeConnection):
    """For group commits. It sends operations to whichever aggregator leads, and sums to the store."""

    def __init__(
        self, node: LedgerNode, leader: LeaderClient, find_local_leader: Callable[[], LocalLeader | None]
    ) -> None:
        super().__init__(node, asyncio.get_running_loop())
        self._leader = leader
        self._find_local_leader = find_local_leader

    async def call_operation(self, operation: Operation[..., Any], run_id: bytes, args: Sequence[Any]) -> Any:
        if local_leader := self._find_local_leader():
            with contextlib.suppress(NotLeaderError):
                return await local_leader.call_operation(operation, run_id, args)
        return await self._leader.call_operation(operation, run_id, *args)

    def write_blobs(self, contents: Sequence[bytes]) -> list[str]:
        names = super().write_blobs(contents)
        self._loop.call_soon_threadsafe(self._share_sums, dict(zip(names, contents, strict=True)))
        return names

    def _share_sums(self, sums: dict[str, bytes]) -> None:
        """They precede the commit on its connection. If they are lost, the leader reads the store."""
        if local_leader := self._find_local_leader():
            local_leader.connection.cache_sums(sums)
            return
        small_sums = {name: blob for name, blob in sums.items() if len(blob) <= MAX_SENT_SUM_BYTES}
        if small_sums and (contact := self._leader.leader):
            request = self._leader.transport.call_method(contact, aggregation.CACHE_SUMS, small_sums)
            suppress_exception_log(asyncio.create_task(request))
