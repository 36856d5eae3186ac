"""One aggregator: it follows the leader or leads, and answers shards in either role."""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NoReturn

from splittune.aggregator.api import AggregatorApi
from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.following import Following
from splittune.aggregator.leadership import CreateCommitters, Leadership
from splittune.aggregator.service import BACKLOG_METRIC_NAMES, COUNTER_NAMES
from splittune.aggregator.version_feed import VersionFeed
from splittune.commitlog import LogPosition
from splittune.errors import LedgerRollbackError, NotLeaderError, ObjectLostError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.client import GroupCommit, Ledger
from splittune.ledger.connection import NodeConnection
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import Operation, lifecycle
from splittune.ledger.records import Stream
from splittune.ledger.submissions import Submission, require_valid_submission
from splittune.objects.opening import find_local_address
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact
from splittune.rpc.access import RunAccess
from splittune.rpc.leader import LeaderClient
from splittune.rpc.watermark import Watermark

RETRY_SECONDS = 0.25
ENTRY_CHECK_SECONDS = 1.0
MAX_CONTACT_AGE_SECONDS = 2.5
PROBE_HOLD_SECONDS = 1.0
MIN_STALL_TIMEOUT_SECONDS = 10.0
MAX_STALL_TIMEOUT_SECONDS = 600.0
STALL_TIMEOUT_RATIO = 4
"""To the longest stall that has ended, so that aggregators with slow rounds do not take turns forever."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class AggregatorAddress:
    host: str | None = None
    """Where other servers reach this aggregator. Default: the address from which it reaches the store."""
    port: int = 0
    """Default: a free port."""
    listen_host: str | None = None
    """Default: `host`."""


class _RoutedConnection(NodeConnection):
    """Sends operations to whichever aggregator leads, and vectors to the store."""

    def __init__(self, node: LedgerNode, leader: LeaderClient) -> None:
        super().__init__(node, asyncio.get_running_loop())
        self._leader = leader

    async def call_operation(self, operation: Operation[..., Any], args: Sequence[Any]) -> Any:
        if self.node.is_leader:
            with contextlib.suppress(NotLeaderError):
                return await self.node.call(operation, *args)
        return await self._leader.call_operation(operation, *args)


class AggregatorServer:
    """Construct it inside the event loop that runs `serve`."""

    def __init__(self, access: RunAccess, watermark: Watermark, create_committers: CreateCommitters) -> None:
        self.leadership: Leadership | None = None
        self._is_leading = asyncio.Event()
        self._access = access
        self._watermark = watermark
        self._create_committers = create_committers
        self._stores = access.open_stores()
        self._leader = access.create_leader_client(watermark)
        self._connection = _RoutedConnection(self._create_node(), self._leader)
        self._ledger = Ledger(self._connection, access.run_id)
        self._feeds = {stream: VersionFeed() for stream in Stream}
        self._combiner = CommitCombiner(
            self._ledger, access.store, self._announce_groups, self._count_aggregators
        )
        self._following = Following(self._leader, self._feeds, random.Random())
        self._loss: Exception | None = None
        """Why the log cannot be loaded, if it is missing or damaged."""
        self._unchecked_name: str | None = None
        self._stall_timeout_seconds = MIN_STALL_TIMEOUT_SECONDS
        self._counters = Counter(dict.fromkeys([*COUNTER_NAMES, "elections_won_total"], 0))

    @property
    def _node(self) -> LedgerNode:
        return self._connection.node

    def has_store_contact(self) -> bool:
        contact_time = (self.leadership or self._following).contact_time
        return time.monotonic() - contact_time < MAX_CONTACT_AGE_SECONDS

    def collect_metrics(self) -> dict[str, float]:
        """Thread-safe."""
        leadership = self.leadership
        metrics = Counter(dict.fromkeys(BACKLOG_METRIC_NAMES.values(), 0))
        for counters in (
            self._counters,
            self._combiner.counters,
            leadership.collect_metrics() if leadership else {},
        ):
            metrics.update(dict(counters))
        versions = self._node.state.version_numbers if self._node.has_state else dict.fromkeys(Stream, 0)
        return {
            **metrics,
            "version": versions[Stream.SHARD],
            "phone_version": versions[Stream.PHONE],
            "is_standby": float(leadership is None),
            "store_contact": float(self.has_store_contact()),
            "store_damaged": float(self._loss is not None or bool(leadership and leadership.has_lost_object)),
        }

    async def serve(self, address: AggregatorAddress) -> None:
        """Serve until cancelled. Shards need an aggregator also once the run is sealed or halted."""
        api = AggregatorApi(self._handle_request, self._access.store.timeout_seconds)
        host = address.host or await asyncio.to_thread(find_local_address, self._access.store)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._stores.close)
            stack.push_async_callback(self._leader.close)
            contact = await stack.enter_async_context(
                api.serve_clients(host, address.port, address.listen_host, self._access.signing_key)
            )
            logger.info("the aggregator serves at %s", contact.url)
            await run_until_first_ends(self._hold_role(contact), self._combiner.run())

    async def _hold_role(self, contact: AggregatorContact) -> NoReturn:
        last_failure = ""
        while True:
            try:
                await self._node.catch_up()
                self._loss, last_failure = None, ""
                await run_until_first_ends(self._follow_then_lead(contact), self._check_entries())
            except NotLeaderError as error:
                logger.info("the aggregator follows: %s", error)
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
            await asyncio.sleep(RETRY_SECONDS)

    async def _follow_then_lead(self, contact: AggregatorContact) -> None:
        await self._following.wait_for_failure(self._node, contact)
        # The previous leader may have stopped at a gap, which this follower's memory would hide.
        await self._require_entry(self._node.follower.get_parent_name())
        await self._node.claim_leadership(aggregation.encode_address(contact))
        await self._lead(contact)

    async def _check_entries(self) -> NoReturn:
        """Raise LedgerRollbackError if an entry that was recent at the previous check is lost.

        A commit reads only names, which a replica lists from memory, and a follower only new entries. Without
        this check, a run would continue on a log that no restarted aggregator can load.
        """
        while True:
            node = self._node
            next_name = (node.leader or node.follower).get_parent_name() if node.has_state else None
            try:
                await self._require_entry(self._unchecked_name)
                self._unchecked_name = next_name
            except LedgerRollbackError:
                self._unchecked_name = None
                raise
            except StoreUnavailableError:
                pass
            await asyncio.sleep(ENTRY_CHECK_SECONDS)

    async def _require_entry(self, name: str | None) -> None:
        try:
            if name:
                await self._stores.read_object(name)
        except ObjectLostError as error:
            raise LedgerRollbackError(str(error)) from None

    async def _lead(self, contact: AggregatorContact) -> None:
        node = self._node
        ledger = Ledger(NodeConnection(node, asyncio.get_running_loop()), self._access.run_id)
        lease_seconds = self._access.store.lease_seconds
        leadership = Leadership(
            node, ledger, contact, lease_seconds, self._watermark, self._feeds, self._create_committers
        )
        logger.info("the aggregator leads from entry %d", node.position.index)
        self._counters["elections_won_total"] += 1
        self.leadership = leadership
        self._is_leading.set()
        try:
            await leadership.run(self._stall_timeout_seconds)
        finally:
            self.leadership = None
            self._is_leading.clear()
            for committer in leadership.committers:
                timeout_seconds = min(
                    STALL_TIMEOUT_RATIO * committer.max_stall_seconds, MAX_STALL_TIMEOUT_SECONDS
                )
                self._stall_timeout_seconds = max(self._stall_timeout_seconds, timeout_seconds)
            self._counters.update({name: leadership.collect_metrics().get(name, 0) for name in COUNTER_NAMES})

    async def _handle_request(
        self, path: str, body: bytes, position: LogPosition | None
    ) -> tuple[bytes, LogPosition | None]:
        if path == aggregation.CONFIRM_LEADERSHIP.path:
            # Every shard probes during an election, and fast refusals would take the time that it needs.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_leading.wait(), PROBE_HOLD_SECONDS)
        leadership = self.leadership
        is_for_leader = path not in (aggregation.COMMIT_PATH, aggregation.VERSION_PATH)
        if leadership is not None:
            leadership.check_watermark(position)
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
            reply = await self._feeds[request.stream].wait_for_version(request)
        else:
            assert leadership is not None
            reply = await leadership.answer_request(path, body)
        if leadership := self.leadership:
            return reply, leadership.advance_watermark()
        return reply, self._watermark.position

    async def _commit_submission(self, submission: Submission) -> bytes:
        if not self._node.has_state:
            raise StoreUnavailableError("the aggregator is loading the ledger")
        require_valid_submission(lifecycle.read_run_constants(self._node.state), submission)
        return aggregation.encode_outcomes(await self._combiner.commit_submission(submission))

    def _create_node(self) -> LedgerNode:
        access = self._access
        return LedgerNode(self._stores, access.run_id, access.manifest, (), access.store.timeout_seconds)

    def _count_aggregators(self) -> int:
        return (
            len(self.leadership.fleet.list_aggregators())
            if self.leadership
            else self._following.aggregator_count
        )

    def _announce_groups(self, commit: GroupCommit) -> None:
        for committer in self.leadership.committers if self.leadership else ():
            committer.receive_groups(commit.groups)
