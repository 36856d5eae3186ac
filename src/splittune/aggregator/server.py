"""One aggregator: it follows the leader or leads, and answers shards in either role."""

import asyncio
import contextlib
import functools
import logging
import math
import random
import time
from dataclasses import dataclass
from typing import Any, NoReturn

from splittune.aggregator.api import AggregatorApi
from splittune.aggregator.connections import CommitConnection
from splittune.aggregator.following import Following
from splittune.aggregator.leadership import Leadership, ResignationError
from splittune.aggregator.resumption import Resumption
from splittune.aggregator.retained_blobs import RetainedBlobs
from splittune.aggregator.served_run import LoadRun, ServedRun
from splittune.commitlog.chain import Chain
from splittune.commitlog.restart import fill_gap
from splittune.errors import (
    HistoryChangedError,
    LedgerRollbackError,
    NotLeaderError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.deployment_state import DeploymentState
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import Operation, lifecycle
from splittune.ledger.records import RunState
from splittune.ledger.run_state import RunLedger
from splittune.ledger.submissions import Submission, require_valid_submission
from splittune.monitoring import add_run_label
from splittune.objects.cache import CacheStore
from splittune.objects.opening import find_local_address, open_cache_stores
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, AggregatorReport
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import LedgerPosition, Watermark
from splittune.run.reference_sweep import ReferenceSweep

RETRY_SECONDS = 0.25
RESIGNATION_SECONDS = 3.0
"""A former leader would otherwise claim the log again before any follower notices its silence."""
BUSY_WRITER_SECONDS = 2.0
MAX_CONTACT_AGE_SECONDS = 2.5
PROBE_HOLD_SECONDS = 1.0
MIN_STALL_TIMEOUT_SECONDS = 10.0
MAX_STALL_TIMEOUT_SECONDS = 600.0
STALL_TIMEOUT_RATIO = 4
"""After each resignation over a stall, so that aggregators with slow rounds do not take turns forever."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class AggregatorAddress:
    host: str | None = None
    """Where other servers reach this aggregator. Default: the address from which it reaches the store."""
    port: int = 0
    """Default: a free port."""
    listen_host: str | None = None
    """Default: `host`."""
    fallback_port: int | None = None
    """Where it answers phones while no shard runs, on `listen_host` or else on all addresses."""


class AggregatorServer:
    """Construct it inside the event loop that runs `serve`."""

    def __init__(self, access: RunAccess, watermark: Watermark, load_run: LoadRun) -> None:
        self.leadership: Leadership | None = None
        self._is_leading = asyncio.Event()
        self._access = access
        self._watermark = watermark
        self._load_run = load_run
        self._stores = access.open_stores()
        self._leader = access.create_leader_client(watermark, is_shard=False)
        self._connection = CommitConnection(self._create_node(), self._leader, lambda: self.leadership)
        self._runs: dict[bytes, ServedRun] = {}
        self._history_number = watermark.history_number
        """Of the versions in `_runs`."""
        self._run_tasks: dict[ServedRun, asyncio.Task[None]] = {}
        self._following = Following(self._leader, random.Random(), self._build_report)
        self._retained_blobs = RetainedBlobs()
        self._resumption = Resumption(self._stores, watermark)
        self._loss: Exception | None = None
        """Why the log cannot be loaded, if it is missing or damaged."""
        self._rolled_back_chain: Chain | None = None
        """What this process had committed when it found the store replaced, until the log loads again."""
        self._stall_timeout_seconds = MIN_STALL_TIMEOUT_SECONDS
        self._election_count = 0
        self._shard_request_time = -math.inf

    @property
    def _node(self) -> LedgerNode:
        return self._connection.node

    def get_deployment(self) -> DeploymentState:
        return self._node.state.deployment

    def has_store_contact(self) -> bool:
        contact_time = (self.leadership or self._following).contact_time
        return time.monotonic() - contact_time < MAX_CONTACT_AGE_SECONDS

    def collect_metrics(self) -> dict[str, float]:
        """Thread-safe."""
        leadership, states = self.leadership, self._node.state.runs
        metrics: dict[str, float] = {}
        for run_id, run in list(self._runs.items()):
            metrics |= add_run_label(run.collect_metrics(states.get(run_id)), run_id)
        has_lost_object = bool(self._node.lost_names or (leadership and leadership.has_lost_object))
        return {
            **metrics,
            "demand_phones": leadership.fleet.count_phones() if leadership else 0,
            "elections_won_total": self._election_count,
            "failed_deletions_total": leader.failed_deletion_count if (leader := self._node.leader) else 0,
            # A leader that is cut off from the store cannot learn of its successor.
            "is_standby": float(leadership is None or not self.has_store_contact()),
            "store_contact": float(self.has_store_contact()),
            "store_damaged": float(self._loss is not None or has_lost_object),
        }

    async def serve(self, address: AggregatorAddress) -> None:
        """Serve until cancelled. Shards need an aggregator also once a run is sealed or halted."""
        api = AggregatorApi(self._handle_request, self._access.store.timeout_seconds)
        host = address.host or await asyncio.to_thread(find_local_address, self._access.store)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._stores.close)
            stack.push_async_callback(self._leader.close)
            contact = await stack.enter_async_context(
                api.serve_clients(host, address.port, address.listen_host, self._access.signing_key)
            )
            logger.info("the aggregator serves at %s", contact.url)
            sweeps = map(self._sweep_references, open_cache_stores(self._access.store))
            resumption = self._resumption.run(self._lacks_position)
            retention = self._retained_blobs.run(lambda: self._node)
            await run_until_first_ends(
                self._hold_role(contact), self._serve_runs(), resumption, retention, *sweeps
            )

    async def _sweep_references(self, store: CacheStore) -> None:
        """The leader does it, because shards may not run for many hours."""

        async def call_operation(operation: Operation[..., Any], run_id: bytes, *arguments: Any) -> Any:
            return await self._node.call(operation, *arguments, run_id=run_id)

        sweep = ReferenceSweep(store, self._access.log_id, call_operation)
        try:
            await sweep.sweep_forever(lambda: self.leadership is not None)
        finally:
            await store.close()

    async def _hold_role(self, contact: AggregatorContact) -> NoReturn:
        last_failure = ""
        while True:
            try:
                await self._node.catch_up()
                self._loss, self._rolled_back_chain, last_failure = None, None, ""
                await self._following.wait_for_failure(self._node, contact)
                address, tip = aggregation.encode_address(contact), self._node.follower.tip
                await self._node.claim_leadership(address, tip.epoch)
                await self._lead(contact, bool(self._election_count) and tip.address not in ("", address))
            except NotLeaderError as error:
                logger.info("the aggregator follows: %s", error)
                if isinstance(error, ResignationError):
                    await asyncio.sleep(RESIGNATION_SECONDS)
                continue
            except (LedgerRollbackError, StoreUnavailableError) as error:
                is_loss = isinstance(error, LedgerRollbackError | ObjectLostError)
                if type(error).__name__ != last_failure:
                    message = "ledger_rollback: %s" if is_loss else "no contact with the store: %s"
                    logger.log(logging.ERROR if is_loss else logging.WARNING, message, error)
                last_failure, self._loss = type(error).__name__, error if is_loss else None
                if isinstance(error, LedgerRollbackError):
                    # A node without watermarks loads whatever is left, in which `_lead` records the halt.
                    self._connection.node = self._create_node()
                    self._drop_runs(set(self._runs))
                elif is_loss:
                    with contextlib.suppress(StoreUnavailableError, LedgerRollbackError):
                        if chain := self._rolled_back_chain:
                            await fill_gap(self._stores, chain)
                            self._rolled_back_chain = None
                    with contextlib.suppress(StoreUnavailableError):
                        if await self._node.follower.is_behind_snapshot():
                            self._connection.node = self._create_node()
            await asyncio.sleep(RETRY_SECONDS)

    async def _lead(self, contact: AggregatorContact, has_rival: bool) -> None:
        node, leader = self._node, self._node.leader
        lease_seconds = self._access.store.lease_seconds
        leadership = Leadership(
            node, contact, lease_seconds, self._watermark, self._update_runs, self._count_busy_runs, has_rival
        )
        logger.info("the aggregator leads from entry %d", node.position.index)
        self._election_count += 1
        self.leadership = leadership
        self._is_leading.set()
        try:
            await leadership.run(self._stall_timeout_seconds)
        except LedgerRollbackError:
            self._rolled_back_chain = leader.chain if leader else None
            raise
        finally:
            self.leadership = None
            self._is_leading.clear()
            if leadership.has_stalled:
                timeout_seconds = STALL_TIMEOUT_RATIO * self._stall_timeout_seconds
                self._stall_timeout_seconds = min(timeout_seconds, MAX_STALL_TIMEOUT_SECONDS)

    async def _serve_runs(self) -> NoReturn:
        try:
            while True:
                self._update_runs()
                for task in self._run_tasks.values():
                    if task.done():
                        task.result()
                await asyncio.sleep(RETRY_SECONDS)
        finally:
            for task in self._run_tasks.values():
                task.cancel()
            await asyncio.gather(*self._run_tasks.values(), return_exceptions=True)

    def _update_runs(self) -> dict[bytes, ServedRun]:
        """Serve the runs that are not archived."""
        if self._history_number != self._watermark.history_number:
            self._history_number = self._watermark.history_number
            self._drop_runs(set(self._runs))
        if self._node.has_state:
            states = self._node.state.live_runs
            self._drop_runs(self._runs.keys() - states.keys())
            for run_id in states.keys() - self._runs.keys():
                run = ServedRun(
                    Ledger(self._connection, run_id),
                    self._access.store,
                    functools.partial(self._find_run_state, run_id),
                    self._count_writers,
                    self._count_aggregators,
                )
                # A run that is halted in an old copy of the store continues if the intact one returns.
                summary = states[run_id].run
                header = None if summary.lifecycle.state is RunState.SEALED else summary.header
                serving = run.serve(header, self._load_run, self._leader.transport, self._get_other_leader)
                self._runs[run_id], self._run_tasks[run] = run, asyncio.create_task(serving)
        return self._runs

    def _build_report(self, contact: AggregatorContact) -> AggregatorReport:
        loaded_ids = frozenset(run_id for run_id, run in self._runs.items() if run.create_committers.done())
        silence_seconds = time.monotonic() - self._shard_request_time
        next_index = self._node.position.index + 1
        return AggregatorReport(
            contact, loaded_ids, bool(self._count_busy_runs()), silence_seconds, next_index
        )

    def _drop_runs(self, run_ids: set[bytes]) -> None:
        for run_id in run_ids:
            self._run_tasks.pop(self._runs.pop(run_id)).cancel()

    async def _find_run(self, run_id: bytes) -> ServedRun:
        if self._node.has_state and (run := self._update_runs().get(run_id)):
            return run
        if self._node.is_leader:
            await self._node.call(lambda state: state.get_run(run_id, is_live=True))
        raise StoreUnavailableError(f"the aggregator has not loaded run {run_id.hex()}")

    def _lacks_position(self, position: LedgerPosition) -> bool:
        """Whether this process cannot load the log, or leads a halted one without `position`."""
        node = self._node
        if node.is_leader:
            return bool(node.state.deployment.status.halt_reason) and not node.contains_position(position)
        return self._loss is not None

    def _get_other_leader(self) -> AggregatorContact | None:
        return None if self.leadership else self._following.verified_contact

    async def _handle_request(
        self, path: str, body: bytes, position: LedgerPosition | None, is_from_shard: bool
    ) -> tuple[bytes, LedgerPosition | None]:
        if is_from_shard:
            self._shard_request_time = time.monotonic()
        if path == aggregation.PING_PATH:
            return b"", None
        if path == aggregation.CONFIRM_LEADERSHIP.path:
            # Every shard probes during an election, and fast refusals would take the time that it needs.
            try:
                await asyncio.wait_for(self._is_leading.wait(), PROBE_HOLD_SECONDS)
            except TimeoutError:
                if is_from_shard:
                    self._following.refused_probe_time = time.monotonic()
        self._resumption.record_watermark(position)
        leadership = self.leadership
        is_for_leader = path not in (aggregation.COMMIT_PATH, aggregation.VERSION_PATH)
        if leadership is not None:
            if leadership.check_watermark(position):
                # A deposed leader lacks its successor's entries too.
                await self._node.confirm_leadership()
                raise HistoryChangedError("the store lacks entries that acknowledged nothing")
        elif self._loss is not None:
            raise LedgerRollbackError(str(self._loss))
        elif is_for_leader:
            raise NotLeaderError("this aggregator does not lead")
        else:
            self._following.adopt_watermark(position)
        if path == aggregation.COMMIT_PATH:
            reply = await self._commit_submission(aggregation.decode_message(body, Submission))
        elif path == aggregation.VERSION_PATH:
            request = aggregation.decode_message(body, aggregation.VersionRequest)
            reply = (
                await (await self._find_run(request.run_id)).feeds[request.stream].wait_for_version(request)
            )
        else:
            assert leadership is not None
            with leadership.track_shard_request() if is_from_shard else contextlib.nullcontext():
                reply = await leadership.answer_request(path, body)
        if leadership := self.leadership:
            return reply, leadership.advance_watermark(path)
        return reply, self._watermark.position

    async def _commit_submission(self, submission: Submission) -> bytes:
        run = await self._find_run(submission.run_id)
        require_valid_submission(lifecycle.read_run_constants(self._node.state.runs[run.run_id]), submission)
        return aggregation.encode_outcomes(await run.combiner.commit_submission(submission))

    def _create_node(self) -> LedgerNode:
        access = self._access
        return LedgerNode(self._stores, access.run_id, access.manifest, (), access.store.timeout_seconds)

    def _find_run_state(self, run_id: bytes) -> RunLedger | None:
        return self._node.state.runs.get(run_id)

    def _count_busy_runs(self) -> int:
        min_time = time.monotonic() - BUSY_WRITER_SECONDS
        return sum(run.combiner.commit_time > min_time for run in self._runs.values())

    def _count_aggregators(self) -> int:
        """Count this one, and the others that commit."""
        leadership = self.leadership
        return 1 + (leadership.fleet.count_writers() if leadership else self._following.other_writer_count)

    def _count_writers(self) -> int:
        return self._count_aggregators() * self._count_busy_runs()
