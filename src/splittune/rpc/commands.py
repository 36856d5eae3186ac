"""The ledger as an operator's command uses it: through the leader if one answers, and else directly."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Sequence
from typing import Any

from splittune.commitlog import LogTip, read_tip
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
    RunNotFoundError,
    StaleBlobError,
    StoreUnavailableError,
)
from splittune.ledger.client import Ledger
from splittune.ledger.connection import RemoteCall, StandaloneConnection
from splittune.ledger.node import LedgerNode, require_manifest
from splittune.ledger.opening import open_node
from splittune.ledger.operations import Operation, OperationKind, lifecycle
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact
from splittune.rpc.access import RunAccess
from splittune.rpc.leader import PROBE_TIMEOUT_SECONDS, verify_leader
from splittune.rpc.transport import Transport
from splittune.rpc.watermark import Watermark

PROBE_INTERVAL_RATIO = 5
"""To the duration of a failed probe. Reads meanwhile use the store, unless another leader is elected."""


class _CommandConnection(StandaloneConnection):
    def __init__(self, access: RunAccess, resources: contextlib.ExitStack, is_read_only: bool) -> None:
        super().__init__(
            open_node(access.store, access.run_id, access.manifest, log_id=access.log_id, is_command=True),
            self.find_remote_call,
        )
        self._access = access
        self._resources = resources
        self._is_read_only = is_read_only
        self._transport = Transport(
            access.signing_key, Watermark(), silence_timeout_seconds=access.store.timeout_seconds
        )
        self._leader: AggregatorContact | None = None
        self._silent_epoch = ""
        self._next_probe_time = 0.0

    async def call_operation(self, operation: Operation[..., Any], run_id: bytes, args: Sequence[Any]) -> Any:
        if self._is_read_only and operation.kind is OperationKind.COMMAND:
            raise ConfigurationError(
                "the run's store is of an older release; start an aggregator to upgrade it"
            )
        if operation.kind is OperationKind.COMMAND:
            # Without a leader, a read costs nothing, but a write costs an election.
            self._silent_epoch = ""
        return await super().call_operation(operation, run_id, args)

    def close(self) -> None:
        if not self._loop.is_closed():
            self.run_coroutine(self._transport.close())
        super().close()
        self._resources.close()

    async def find_remote_call(self, node: LedgerNode) -> RemoteCall | None:
        if self._leader is None:
            # The node reports a store that is missing or damaged.
            with contextlib.suppress(
                StoreUnavailableError, LedgerRollbackError, LogNotFoundError, TimeoutError
            ):
                tip = await read_tip(node.stores)
                is_silent = tip.epoch == self._silent_epoch and time.monotonic() < self._next_probe_time
                if tip.address and not is_silent:
                    await self._probe_leader(node, tip)
        leader = self._leader
        return None if leader is None else functools.partial(self._call_leader, leader)

    async def _probe_leader(self, node: LedgerNode, tip: LogTip) -> None:
        contact, start_time = aggregation.decode_address(tip.address), time.monotonic()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await verify_leader(self._transport, node.stores, contact)
                with contextlib.suppress(RunNotFoundError):
                    stored = await self._call_leader(contact, lifecycle.read_manifest, node.run_id, ())
                    require_manifest(node.run_id, stored, self._access.manifest)
        except (StoreUnavailableError, TimeoutError):
            now = time.monotonic()
            self._silent_epoch, self._next_probe_time = (
                tip.epoch,
                now + PROBE_INTERVAL_RATIO * (now - start_time),
            )
            raise
        self._leader = contact

    async def _call_leader(
        self, contact: AggregatorContact, operation: Operation[..., Any], run_id: bytes, args: Sequence[Any]
    ) -> Any:
        path, body = aggregation.LEDGER_PATH + operation.name, operation.encode_arguments(run_id, args)
        try:
            reply = await self._transport.send_request(contact, path, body, exchanges_watermarks=False)
        except (ObjectLostError, StaleBlobError):
            raise
        except (StoreUnavailableError, LedgerRollbackError) as error:
            self._leader = None
            raise NotLeaderError(str(error)) from None
        return operation.decode_result(reply)


def has_leader(access: RunAccess) -> bool:
    """Return whether an aggregator answers as the leader of the run's log."""
    with contextlib.closing(_CommandConnection(access, contextlib.ExitStack(), True)) as connection:
        return connection.run_coroutine(connection.find_remote_call(connection.node)) is not None


def decide_last_entry(access: RunAccess) -> None:
    """Hold an election if no reader can tell whether the last entry is committed, as after a killed claim."""
    with contextlib.closing(_CommandConnection(access, contextlib.ExitStack(), False)) as connection:
        if not connection.run_coroutine(connection.node.catch_up()):
            # A higher claim decides it too.
            with contextlib.suppress(NotLeaderError):
                connection.run_coroutine(connection.node.claim_leadership())


def open_command_ledger(
    access: RunAccess, resources: contextlib.ExitStack | None = None, *, is_read_only: bool = False
) -> Ledger:
    """Return a client that does not connect yet. Closing it closes `resources`.

    Only a leader knows the running shards, so without one `read_status` lists none.
    """
    return Ledger(
        _CommandConnection(access, resources or contextlib.ExitStack(), is_read_only), access.run_id
    )
