"""What an aggregator does for as long as it leads: it grants leases, and commits the rounds."""

import asyncio
import dataclasses
import logging
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

import msgspec

from splittune.aggregator.fleet import Fleet
from splittune.aggregator.retry_hints import RetryHints, SavedHints
from splittune.aggregator.service import Aggregator
from splittune.aggregator.version_feed import VersionFeed
from splittune.commitlog import LogPosition
from splittune.errors import (
    ConfigurationError,
    FrameError,
    NotLeaderError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import OPERATIONS, enrolment, lifecycle
from splittune.ledger.records import AdapterVersion, RunState, RunStatus, ShardLease, Stream
from splittune.ledger.state import LedgerState
from splittune.ledger.vectors import DamagedWeightsError
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Method, Renewal, ShardReport
from splittune.rpc.watermark import Watermark

TICK_SECONDS = 0.25
LEASE_KEY_PREFIX = "lease/"
HINTS_KEY = "retry-hints"

logger = logging.getLogger(__name__)

CreateCommitters = Callable[..., list[Aggregator]]
"""Takes the `ledger` and the keyword-only arguments of `Aggregator`."""


class Leadership:
    """Create it right after the claim. The methods with a `state` run inside `LedgerNode.call`."""

    def __init__(
        self,
        node: LedgerNode,
        ledger: Ledger,
        contact: AggregatorContact,
        lease_seconds: float,
        watermark: Watermark,
        feeds: Mapping[Stream, VersionFeed],
        create_committers: CreateCommitters,
    ) -> None:
        self.contact_time = time.monotonic()
        """When the store last confirmed this leader."""
        self.fleet = Fleet(lease_seconds, time.monotonic())
        self._handlers: dict[Method[Any, Any], Callable[[LedgerState, Any], Any]] = {
            aggregation.CONFIRM_LEADERSHIP: lambda state, request: None,
            aggregation.RENEW_SHARD: self._renew_shard,
            aggregation.RELEASE_SHARD: self._release_shard,
            aggregation.DRAIN_SHARD: self._drain_shard,
            aggregation.RENEW_AGGREGATOR: self._renew_aggregator,
        }
        self._node = node
        self._ledger = ledger
        self._watermark = watermark
        self._has_lost_version = self._has_logged_halt = False
        self._contact = contact
        self._feeds = feeds
        self._loop = asyncio.get_running_loop()
        self._shards: tuple[ShardLease, ...] = ()
        """A copy of the fleet's list, for the threads that commit rounds."""
        metadata = node.state.deployment.metadata
        for key, value in metadata.items():
            if key.startswith(LEASE_KEY_PREFIX):
                lease, number = msgspec.msgpack.decode(value, type=tuple[ShardLease, int])
                self.fleet.add_shard(lease, number, is_inherited=True)
                node.state.lease_numbers[lease.shard_id] = number
        saved = (
            msgspec.msgpack.decode(metadata[HINTS_KEY], type=SavedHints) if HINTS_KEY in metadata else None
        )
        self._hints = RetryHints(saved, time.time())
        self.fleet.renew_aggregator(contact, time.monotonic())
        self.check_watermark(watermark.position)
        self.committers = create_committers(
            ledger,
            publish_version=self._publish_version,
            list_shards=lambda: self._shards,
            are_phones_waiting=lambda: self._hints.are_phones_waiting(time.time()),
        )

    @property
    def has_lost_object(self) -> bool:
        return self._has_lost_version or any(committer.has_lost_object for committer in self.committers)

    def collect_metrics(self) -> dict[str, float]:
        metrics: Counter[str] = Counter()
        for committer in self.committers:
            metrics.update(committer.collect_metrics())
        return dict(metrics)

    async def run(self, stall_timeout_seconds: float) -> None:
        """Raise once this process no longer leads, and its threads have ended.

        If its rounds stall for `stall_timeout_seconds`, it leaves the log to another aggregator.
        """
        stop = threading.Event()
        executor = ThreadPoolExecutor(len(Stream), "rounds")
        try:
            await run_until_first_ends(
                self._node.run_leader(),
                self._tick_periodically(),
                self._watch_rounds(stall_timeout_seconds),
                self._commit_rounds(executor, stop),
            )
        finally:
            stop.set()
            await self._node.resign()
            await asyncio.to_thread(executor.shutdown)

    def check_watermark(self, position: LogPosition | None) -> None:
        """Halt the run if the log lacks `position`. A deposed leader cannot commit that."""
        node = self._node
        if not node.is_leader:
            raise NotLeaderError("this aggregator no longer leads")
        if position is not None and not node.contains_position(position):
            reason = (
                f"the store lacks entry {position.index} of epoch {position.epoch}, which it had confirmed"
            )
            node.apply(lifecycle.halt_run, reason)

    def advance_watermark(self) -> LogPosition | None:
        """A halted log may be an old copy. Its positions would halt the intact one, should that return."""
        node = self._node
        if not node.is_leader:
            raise NotLeaderError("this aggregator no longer leads")
        if node.state.run.lifecycle.state is RunState.HALTED:
            return None
        self._watermark.record_position(node.position)
        return node.position

    async def answer_request(self, path: str, body: bytes) -> bytes:
        node = self._node
        if operation := OPERATIONS.get(path.removeprefix(aggregation.LEDGER_PATH)):
            result = await node.call(operation, *operation.decode_arguments(body))
            if isinstance(result, RunStatus):
                result = dataclasses.replace(result, shards=self.fleet.list_shards())
            return operation.encode_result(result)
        if (method := aggregation.METHODS.get(path)) is None:
            raise FrameError(f"an aggregator has no method {path}; all servers need the same release")
        request = aggregation.decode_message(body, method.request_type)
        if method is aggregation.READ_BLOBS:
            return aggregation.encode_message(await asyncio.gather(*map(node.read_blob, request)))
        if method is aggregation.WRITE_BLOBS:
            return aggregation.encode_message(await asyncio.gather(*map(node.write_blob, request)))
        return aggregation.encode_message(await node.call(self._handlers[method], request))

    async def _commit_rounds(self, executor: ThreadPoolExecutor, stop: threading.Event) -> None:
        loop = self._loop
        for stream, feed in self._feeds.items():
            while feed.number < self._node.state.version_numbers[stream]:
                try:
                    feed.publish_version(
                        await loop.run_in_executor(executor, self._ledger.read_version, stream)
                    )
                    self._has_lost_version = False
                except (StoreUnavailableError, DamagedWeightsError) as error:
                    if (
                        isinstance(error, ObjectLostError | DamagedWeightsError)
                        and not self._has_lost_version
                    ):
                        logger.error("the latest %s version is lost: %s", stream, error)
                        self._has_lost_version = True
                    await asyncio.sleep(TICK_SECONDS)
        await asyncio.gather(*(loop.run_in_executor(executor, item.run, stop) for item in self.committers))
        # The run has ended, but shards still need their leader.
        await asyncio.Future()

    async def _watch_rounds(self, timeout_seconds: float) -> NoReturn:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            min_time = time.monotonic() - timeout_seconds
            has_stalled = any(committer.progress_time < min_time for committer in self.committers)
            if has_stalled and len(self.fleet.list_aggregators()) > 1:
                logger.warning(
                    "the aggregator resigns, because a round has stalled for %.0f s", timeout_seconds
                )
                raise NotLeaderError("its rounds have stalled")

    def _publish_version(self, version: AdapterVersion) -> None:
        self._loop.call_soon_threadsafe(self._feeds[version.stream].publish_version, version)

    async def _tick_periodically(self) -> NoReturn:
        while True:
            try:
                await self._node.call(self._expire_leases)
                self.contact_time = time.monotonic()
                self._node.apply(self._record_contact)
                self.advance_watermark()
            except NotLeaderError:
                # `run_leader` has the reason.
                await asyncio.Future()
            except StoreUnavailableError:
                pass
            await asyncio.sleep(TICK_SECONDS)

    def _expire_leases(self, state: LedgerState) -> None:
        self.fleet.renew_aggregator(self._contact, time.monotonic())
        for shard_id in self.fleet.expire_leases(time.monotonic()):
            self._save_lease(state, shard_id)
        self._shards = self.fleet.list_shards()

    def _record_contact(self, state: LedgerState) -> None:
        run_state = state.run.lifecycle.state
        if run_state is RunState.HALTED and not self._has_logged_halt:
            logger.error("ledger_rollback: %s", state.run.lifecycle.halt_reason)
            self._has_logged_halt = True
        saved = self._hints.record_contact(run_state is RunState.PAUSED, time.time())
        if saved is not None and run_state in (RunState.OPEN, RunState.PAUSED):
            enrolment.write_metadata(state, HINTS_KEY, msgspec.msgpack.encode(saved))

    def _renew_shard(self, state: LedgerState, report: ShardReport | None) -> Renewal:
        lease_number, shares = 0, None
        if report is not None:
            shard_id = report.lease.shard_id
            if state.lease_numbers.get(shard_id) != report.lease_number:
                self.fleet.add_shard(report.lease, secrets.randbits(62) + 1)
                self._save_lease(state, shard_id)
            lease_number = state.lease_numbers[shard_id]
            if self.fleet.record_report(report, time.monotonic()):
                shares = self.fleet.grant_shares(report)
        membership = self.fleet.build_membership()
        return Renewal(lifecycle.read_view(state), membership, lease_number, shares)

    def _release_shard(self, state: LedgerState, report: ShardReport) -> None:
        shard_id = report.lease.shard_id
        if state.lease_numbers.get(shard_id) == report.lease_number:
            self.fleet.record_report(report, time.monotonic())
            self.fleet.remove_shard(shard_id)
            self._save_lease(state, shard_id)

    def _drain_shard(self, state: LedgerState, shard_id: str) -> None:
        if shard_id not in state.lease_numbers:
            raise ConfigurationError(
                f"shard_id is {shard_id!r}; the run's shards are {sorted(state.lease_numbers)}"
            )
        self.fleet.drain_shard(shard_id)
        self._save_lease(state, shard_id)

    def _renew_aggregator(self, state: LedgerState, contact: AggregatorContact) -> int:
        self.fleet.renew_aggregator(contact, time.monotonic())
        return len(self.fleet.list_aggregators())

    def _save_lease(self, state: LedgerState, shard_id: str) -> None:
        """Make the ledger agree with the fleet."""
        found = self.fleet.find_lease(shard_id)
        if found is None:
            del state.lease_numbers[shard_id]
        else:
            state.lease_numbers[shard_id] = found[1]
        enrolment.write_metadata(state, LEASE_KEY_PREFIX + shard_id, found and msgspec.msgpack.encode(found))
