"""What an aggregator does for as long as it leads: it grants leases, and commits the rounds."""

import asyncio
import contextlib
import dataclasses
import logging
import secrets
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NoReturn

import msgspec

from splittune.aggregator.call_queue import CallQueue
from splittune.aggregator.connections import RoundConnection
from splittune.aggregator.fleet import Fleet, StoredLease
from splittune.aggregator.run_leadership import RunLeadership
from splittune.aggregator.served_run import ServedRun
from splittune.commitlog.leader import IDLE_CHECK_INTERVAL_SECONDS
from splittune.errors import (
    ConfigurationError,
    FrameError,
    NotLeaderError,
    StoreUnavailableError,
)
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import OPERATIONS, Operation, OperationKind, deployment, updates
from splittune.ledger.ordering import CommandOrder, run_in_order
from splittune.ledger.records import RunStatus, ShardLease
from splittune.ledger.state import LedgerState
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, AggregatorRenewal, Method, Renewal, ShardReport
from splittune.rpc.watermark import LedgerPosition, Watermark

TICK_SECONDS = 0.25
MAX_RENEWAL_GAP_SECONDS = 1.5
"""A shard renews its lease more often than this."""
MAX_PING_GAP_SECONDS = 2.0
"""A follower that no shard has reached for longer gets the log only after a shard's next ping."""
MAX_CONFIRMATION_AGE_SECONDS = IDLE_CHECK_INTERVAL_SECONDS + 0.25
MAX_RENEWAL_ENTRY_BYTES = 2**20
LEASE_KEY_PREFIX = "lease/"

logger = logging.getLogger(__name__)


class ResignationError(NotLeaderError):
    """The leader leaves the log to a follower."""


class Leadership:
    """Create it right after the claim. The methods with a `state` run inside `LedgerNode.call`."""

    def __init__(
        self,
        node: LedgerNode,
        contact: AggregatorContact,
        lease_seconds: float,
        watermark: Watermark,
        list_served_runs: Callable[[], Mapping[bytes, ServedRun]],
        count_busy_runs: Callable[[], int],
        has_rival: bool,
    ) -> None:
        """`has_rival` is set if another aggregator has deposed this one, and may be unable to reach it."""
        self._has_rival = has_rival
        self._has_better_follower = False
        self._election_time = time.monotonic()
        self.contact_time = time.monotonic()
        """When the store last confirmed this leader."""
        self.fleet = Fleet(lease_seconds, time.monotonic())
        self._handlers: dict[Method[Any, Any], Callable[[LedgerState, Any], Any]] = {
            aggregation.CONFIRM_LEADERSHIP: lambda state, request: None,
            aggregation.RENEW_SHARD: self._renew_shard,
            aggregation.RELEASE_SHARD: self._release_shard,
            aggregation.DRAIN_SHARD: self._drain_in_order,
        }
        self._node = node
        self.connection = RoundConnection(node)
        self._calls = CallQueue(node.call_batch)
        self._watermark = watermark
        node.has_served_client = lambda: watermark.is_current
        self._contact = contact
        self._list_served_runs = list_served_runs
        self._count_busy_runs = count_busy_runs
        self._runs: dict[RunLeadership, asyncio.Task[None]] = {}
        self.has_stalled = False
        """Whether it has resigned because a round made no progress."""
        for key, value in node.state.deployment.metadata.items():
            if key.startswith(LEASE_KEY_PREFIX):
                lease, number, process_id = msgspec.msgpack.decode(value, type=StoredLease)
                self.fleet.add_shard(lease, number, process_id, is_inherited=True)
                node.state.lease_numbers[lease.shard_id] = number
        self.fleet.renew_aggregator(contact, time.monotonic())
        if self.check_watermark(watermark.position):
            watermark.forget_history()

    @property
    def has_lost_object(self) -> bool:
        return any(run.has_lost_object for run in list(self._runs))

    async def run(self, stall_timeout_seconds: float) -> None:
        """Raise once this process no longer leads, and its threads have ended or hang.

        If its rounds stall for `stall_timeout_seconds`, it leaves the log to another aggregator.
        """
        try:
            await run_until_first_ends(
                self._node.run_leader(),
                self._tick_periodically(),
                self._watch_runs(stall_timeout_seconds),
                self._write_heartbeats(),
            )
        finally:
            for task in self._runs.values():
                task.cancel()
            await self._node.resign()
            for run in list(self._runs):
                await self._remove_run(run)

    def check_watermark(self, position: LedgerPosition | None) -> bool:
        """Halt the deployment if the log lacks an acknowledged entry. A deposed leader cannot commit that.

        Return whether it lacks only later entries of `position`.
        """
        node = self._require_leading_node()
        if position is None or node.contains_position(position):
            return False
        if node.contains_position(required := position.select_acknowledged()):
            return True
        reason = f"the store lacks entry {required.index} of epoch {required.epoch}, which it had confirmed"
        node.apply(deployment.halt_generation, position.generation, reason)
        return False

    def advance_watermark(self, answered_path: str = "") -> LedgerPosition | None:
        """Return None for a log that may be an old copy, since its positions would halt the intact one."""
        node = self._require_leading_node()
        if node.may_be_old_copy(is_serving_client=_is_client_request(answered_path)):
            return None
        generation = node.state.deployment.status.generation
        assert node.leader
        position = LedgerPosition(
            **msgspec.structs.asdict(node.position),
            generation=generation,
            acknowledged=node.leader.acknowledged_position,
        )
        self._watermark.record_position(position)
        return position

    @contextlib.contextmanager
    def track_shard_request(self) -> Iterator[None]:
        self.fleet.record_shard_request(time.monotonic(), has_ended=False)
        try:
            yield
        finally:
            self.fleet.record_shard_request(time.monotonic(), has_ended=True)

    async def call_operation(
        self, operation: Operation[..., Any], run_id: bytes, arguments: Sequence[Any]
    ) -> Any:
        if operation is updates.commit_updates:
            for run in self._runs:
                if run.served.run_id == run_id:
                    asyncio.get_running_loop().call_soon(run.announce_backlog)
        elif operation.kind is not OperationKind.PEEK:
            return await self._calls.submit_call((operation, run_id, arguments))
        return await self._node.call(operation, *arguments, run_id=run_id)

    async def answer_request(self, path: str, body: bytes) -> bytes:
        node = self._node
        if operation := OPERATIONS.get(path.removeprefix(aggregation.LEDGER_PATH)):
            run_id, arguments = operation.decode_arguments(body)
            if operation.is_for_run and operation.kind is not OperationKind.COMMAND:
                # An archived run's tables would stall the leader while they load, and fill its memory.
                await self._require_live_run(run_id)
            return self._encode_result(
                operation, run_id, await self.call_operation(operation, run_id, arguments)
            )
        if (method := aggregation.METHODS.get(path)) is None:
            raise FrameError(f"an aggregator has no method {path}; all servers need the same release")
        request = aggregation.decode_message(body, method.request_type)
        if method is aggregation.CACHE_SUMS:
            self.connection.cache_sums(request)
            return aggregation.encode_message(None)
        if method is aggregation.READ_BLOBS:
            return aggregation.encode_message(await node.read_blobs(request))
        if method is aggregation.WRITE_BLOBS:
            return aggregation.encode_message(await node.write_blobs(request))
        if method is aggregation.RENEW_AGGREGATOR:
            node.apply(self._renew_aggregator, request)
            await self._confirm_recently()
            return aggregation.encode_message(self._build_aggregator_renewal(request))
        if (
            method is aggregation.RENEW_SHARD
            and request
            and request.is_idle
            and self.fleet.has_lease(request)
        ):
            renewal = node.apply(self._renew_shard, request)
            age_seconds = await self._confirm_recently()
            return aggregation.encode_message(msgspec.structs.replace(renewal, age_seconds=age_seconds))
        return aggregation.encode_message(await node.call(self._handlers[method], request))

    async def _confirm_recently(self) -> float:
        """Return how long ago the store confirmed this leader and its state. An idle one sends no request."""
        leader = self._require_leading_node().leader
        now, confirmed_time = asyncio.get_running_loop().time(), leader.confirmed_time if leader else None
        if confirmed_time is not None and now < confirmed_time + MAX_CONFIRMATION_AGE_SECONDS:
            return now - confirmed_time
        await self._node.confirm_leadership()
        return 0.0

    def _encode_result(self, operation: Operation[..., Any], run_id: bytes, result: object) -> bytes:
        if isinstance(result, RunStatus):
            result = dataclasses.replace(result, shards=self.fleet.list_shards(run_id))
        return operation.encode_result(result)

    async def _require_live_run(self, run_id: bytes) -> None:
        """A deposed leader may not know the run, so only a confirmed one says that it is missing."""
        if run_id not in self._node.state.live_runs:
            await self._node.call(lambda state: state.get_run(run_id, is_live=True))

    def _require_leading_node(self) -> LedgerNode:
        if not self._node.is_leader:
            raise NotLeaderError("this aggregator no longer leads")
        return self._node

    async def _watch_runs(self, timeout_seconds: float) -> None:
        node, is_stalled = self._node, False
        while node.is_leader:
            served_runs = dict(self._list_served_runs())
            for run in list(self._runs):
                if served_runs.pop(run.served.run_id, None) is not run.served:
                    await self._remove_run(run)
            for run_id, served in served_runs.items():
                if state := node.state.runs.get(run_id):
                    run = RunLeadership(state, Ledger(self.connection, run_id), served)
                    self._runs[run] = asyncio.create_task(run.run())
            min_time = time.monotonic() - timeout_seconds
            committers = (
                item for run in self._runs if not run.served.has_failed for item in run.served.committers
            )
            # After a pause of this process, the threads need one tick to show their progress.
            was_stalled, is_stalled = is_stalled, any(item.progress_time < min_time for item in committers)
            if was_stalled and is_stalled and len(self.fleet.list_aggregators()) > 1:
                self.has_stalled = True
                logger.warning(
                    "the aggregator resigns, because a round has stalled for %.0f s", timeout_seconds
                )
                raise ResignationError("its rounds have stalled")
            if self._has_better_follower:
                raise ResignationError("a follower has loaded a run that it cannot load")
            await asyncio.sleep(TICK_SECONDS)
        # `run_leader` has the reason.
        await asyncio.Future()

    async def _remove_run(self, run: RunLeadership) -> None:
        self._runs[run].cancel()
        await run.wait_for_threads()
        del self._runs[run]

    async def _tick_periodically(self) -> NoReturn:
        while True:
            try:
                self._node.apply(self._expire_leases)
                await self._confirm_recently()
                self.contact_time = time.monotonic()
                self._node.apply(self._record_contact)
                self.advance_watermark()
            except NotLeaderError:
                # `run_leader` has the reason.
                await asyncio.Future()
            except StoreUnavailableError:
                pass
            await asyncio.sleep(TICK_SECONDS)

    async def _write_heartbeats(self) -> None:
        """A follower that cannot reach this leader deposes it unless the log grows."""
        leader, index = self._node.leader, -1
        while leader and self._has_rival:
            is_alone = len(self.fleet.list_aggregators()) == 1
            is_reached = self.fleet.get_shard_silence_seconds() < MAX_RENEWAL_GAP_SECONDS
            if is_alone and is_reached and leader.position.index == index:
                leader.submit_empty_entry()
            index = leader.position.index
            await asyncio.sleep(TICK_SECONDS)
        await asyncio.Future()

    def _expire_leases(self, state: LedgerState) -> None:
        self.fleet.renew_aggregator(self._contact, time.monotonic())
        busy_run_ids = self.fleet.list_runs_with_phones()
        for shard_id in self.fleet.expire_leases(time.monotonic()):
            self._save_lease(state, shard_id)
        for run in self._runs:
            run.record_shards(self.fleet.list_shards(run.served.run_id), run.served.run_id in busy_run_ids)

    def _record_contact(self, state: LedgerState) -> None:
        for run in self._runs:
            run.record_contact(state)

    def _renew_shard(self, state: LedgerState, report: ShardReport | None) -> Renewal:
        lease_number, shares = 0, {}
        if report is not None:
            shard_id = report.shard_id
            if self.fleet.needs_new_lease(report):
                lease = ShardLease(shard_id=shard_id, url=report.url, load=0, is_draining=report.is_draining)
                self.fleet.add_shard(lease, secrets.randbits(62) + 1, report.process_id)
                self._save_lease(state, shard_id)
            lease_number = state.lease_numbers[shard_id]
            if self.fleet.record_report(report, time.monotonic()):
                shares = self.fleet.grant_shares(report)
        view = deployment.read_deployment_view(state)
        membership = self.fleet.build_membership(report)
        run_shards = {run_id: self.fleet.list_shards(run_id, membership.shards) for run_id in view.runs}
        return Renewal(view, membership, lease_number, run_shards, shares)

    def _release_shard(self, state: LedgerState, report: ShardReport) -> None:
        shard_id = report.shard_id
        if state.lease_numbers.get(shard_id) == report.lease_number:
            self.fleet.record_report(report, time.monotonic())
            self.fleet.retire_process(shard_id, has_released=True)
            self._save_lease(state, shard_id)

    def _drain_in_order(self, state: LedgerState, request: tuple[CommandOrder, str]) -> bytes:
        order, shard_id = request
        return run_in_order(state, order, lambda: self._drain_shard(state, shard_id))

    def _drain_shard(self, state: LedgerState, shard_id: str) -> None:
        if shard_id not in state.lease_numbers:
            raise ConfigurationError(
                f"shard_id is {shard_id!r}; the deployment's shards are {sorted(state.lease_numbers)}"
            )
        self.fleet.drain_shard(shard_id)
        self._save_lease(state, shard_id)

    def _renew_aggregator(self, state: LedgerState, report: aggregation.AggregatorReport) -> None:
        self.fleet.renew_aggregator(report.contact, time.monotonic(), is_writing=report.is_writing)
        # A follower that lacks another run, or that no shard reaches, would only hand the log back.
        served = [run.served for run in self._runs if not _has_ended(state, run.served.run_id)]
        max_silence_seconds = min(time.monotonic() - self._election_time, MAX_PING_GAP_SECONDS)
        self._has_better_follower |= (
            any(item.has_failed and not item.create_committers.done() for item in served)
            and report.loaded_run_ids >= {item.run_id for item in served}
            and (report.shard_silence_seconds < max_silence_seconds or not self.fleet.list_shards())
        )

    def _build_aggregator_renewal(self, report: aggregation.AggregatorReport) -> AggregatorRenewal:
        leader = self._require_leading_node().leader
        writer_count = self.fleet.count_writers() - report.is_writing + bool(self._count_busy_runs())
        assert leader
        return AggregatorRenewal(
            position=leader.position,
            entries=leader.list_recent_entries(report.next_entry_index, MAX_RENEWAL_ENTRY_BYTES),
            other_writer_count=writer_count,
            shard_silence_seconds=self.fleet.get_shard_silence_seconds(),
            is_unknown_to_lost_shards=self.fleet.is_unknown_to_lost_shards(report.contact),
        )

    def _save_lease(self, state: LedgerState, shard_id: str) -> None:
        """Make the ledger agree with the fleet."""
        found = self.fleet.find_lease(shard_id)
        if found is None:
            del state.lease_numbers[shard_id]
        else:
            state.lease_numbers[shard_id] = found.number
        deployment.write_metadata(state, LEASE_KEY_PREFIX + shard_id, found and msgspec.msgpack.encode(found))


def _has_ended(state: LedgerState, run_id: bytes) -> bool:
    return run_id not in state.runs or state.runs[run_id].has_ended


def _is_client_request(path: str) -> bool:
    if operation := OPERATIONS.get(path.removeprefix(aggregation.LEDGER_PATH)):
        return operation.kind is OperationKind.COMMAND
    return path in (aggregation.RENEW_SHARD.path, aggregation.COMMIT_PATH)
