"""A shard's connections to the aggregators, which commit its sums and send it versions."""

import asyncio
import io
import logging
import math
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

import aiohttp

from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.monitoring import create_counters
from splittune.protocol import aggregation
from splittune.store import schema
from splittune.store.ledger import Ledger
from splittune.store.records import AdapterVersion, AggregatorLease, RunView, Stream
from splittune.store.submissions import Submission, compute_commit_interval
from splittune.store.update_rules import Outcome

SHARDS_PER_AGGREGATOR = 4
"""Each aggregator in use writes its own sums, so a further one is used only for each this many shards."""
MIN_HEDGE_SECONDS = 0.25
HEDGE_LATENCY_RATIO = 4
"""A submission also goes to another aggregator after this multiple of the mean latency."""
AVERAGED_COMMIT_COUNT = 16
DEMOTION_SECONDS = 5.0
"""An aggregator that another one has overtaken is the last choice for this long."""
SILENCE_SECONDS = aggregation.VERSION_WAIT_SECONDS + 1.0
PROBE_SECONDS = 0.25
FALLBACK_DELAY_SECONDS = 3.0
"""Shards that turned to the store whenever the aggregators answer late would keep it overloaded."""
MAX_FLEET_DIRECT_COMMITS_PER_SECOND = 500
WARNING_DELAY_SECONDS = 10.0

logger = logging.getLogger(__name__)


class _AggregatorError(Exception):
    """A request to an aggregator failed. Its outcome is unknown."""


@dataclass(eq=False)
class _Peer:
    lease: AggregatorLease
    fingerprint: aiohttp.Fingerprint
    probe: asyncio.Task[None] | None = None
    """Runs for as long as the aggregator is unavailable."""
    probe_start_time: float = -math.inf
    demotion_end_time: float = -math.inf


class AggregatorClient:
    """Any aggregator serves any shard. While none is available, the shard commits its own sums."""

    def __init__(self, ledger: Ledger, signing_key: bytes, *, rounds_weights: bool = False) -> None:
        """`rounds_weights` suits a shard that computes with bfloat16 adapters, and halves each version."""
        self.counters = create_counters(["hedged_commits_total", "direct_commits_total"])
        self._ledger = ledger
        self._signing_key = signing_key
        self._rounds_weights = rounds_weights
        self._peers: list[_Peer] = []
        """In this shard's order of preference."""
        self._mean_commit_seconds = MIN_HEDGE_SECONDS
        self._direct_executor = ThreadPoolExecutor(1, thread_name_prefix="direct-commit")
        self._shard_count = 1
        self._next_direct_time = -math.inf
        self._hedges_to_store = False
        """From a submission's timeout to an aggregator's next answer. A healthy one may fail to commit."""

    @property
    def has_aggregator(self) -> bool:
        """Whether an aggregator is available, or has been unavailable only briefly."""
        recent_time = time.monotonic() - FALLBACK_DELAY_SECONDS
        return any(peer.probe is None or peer.probe_start_time > recent_time for peer in self._peers)

    @asynccontextmanager
    async def open_connections(self) -> AsyncIterator[None]:
        """The other methods work only inside this context."""
        async with aiohttp.ClientSession(read_bufsize=aggregation.READ_BUFFER_BYTES) as self._session:
            try:
                yield
            finally:
                self._replace_peers([])

    def follow_view(self, view: RunView, shard_id: str) -> None:
        """Spread the shards evenly over the aggregators, and each aggregator's shards over the others."""
        self._shard_count = max(len(view.shards), 1)
        leases = list(view.aggregators)
        if len(leases) > 1:
            used_count = min(math.ceil(self._shard_count / SHARDS_PER_AGGREGATOR), len(leases))
            rank, first_index = divmod(sum(lease.shard_id < shard_id for lease in view.shards), used_count)
            first = leases.pop(first_index)
            leases = [first, *leases[rank % len(leases) :], *leases[: rank % len(leases)]]
        self._replace_peers(leases)

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return the first answer of any aggregator. The updates' keys make a second commit a duplicate."""
        body = aggregation.encode_message(submission)
        start_time = time.monotonic()
        hedge_seconds = max(HEDGE_LATENCY_RATIO * self._mean_commit_seconds, MIN_HEDGE_SECONDS)
        attempts: dict[asyncio.Task[list[Outcome | None]], _Peer | None] = {}
        try:
            async with asyncio.timeout(self._ledger.settings.timeout_seconds):
                while True:
                    targets: list[Any] = self._list_available_peers()[:2] if self.has_aggregator else [None]
                    if self._hedges_to_store and None not in targets:
                        targets.append(None)
                    for peer in [target for target in targets if target not in attempts.values()][:1]:
                        self.counters["hedged_commits_total"] += bool(attempts)
                        task = asyncio.create_task(self._attempt_commit(peer, submission, body))
                        attempts[suppress_exception_log(task)] = peer
                    if not attempts:
                        await asyncio.sleep(PROBE_SECONDS)
                        continue
                    done, _ = await asyncio.wait(
                        attempts,
                        timeout=hedge_seconds if targets else PROBE_SECONDS,
                        return_when=asyncio.FIRST_COMPLETED,
                    )
                    for task in done:
                        if task.exception() is None:
                            self._record_answer(list(attempts.values()), attempts[task], start_time)
                        elif attempts.pop(task) is not None or attempts:
                            continue
                        return task.result()
        except TimeoutError:
            self._hedges_to_store = True
            raise StoreUnavailableError(
                f"no commit was confirmed within timeout_seconds={self._ledger.settings.timeout_seconds:g}"
            ) from None
        finally:
            for task in attempts:
                task.cancel()

    async def wait_for_descendant(self, held: AdapterVersion) -> AdapterVersion | None:
        """Return a newer version, or None if none came soon. Raises LedgerRollbackError if `held` is lost."""
        peers = self._list_available_peers()[:1]
        if not peers:
            await asyncio.sleep(PROBE_SECONDS)
            return None
        is_large = held.stream is Stream.SHARD and held.weights.size >= schema.LARGE_STREAM_VALUE_COUNT
        request = aggregation.VersionRequest(
            held.stream, held.number, held.digest, self._rounds_weights and is_large
        )
        reply = self._send_request(peers[0], aggregation.VERSION_PATH, aggregation.encode_message(request))
        task = suppress_exception_log(asyncio.create_task(reply))
        try:
            while not task.done() and self._list_available_peers()[:1] == peers:
                await asyncio.wait([task], timeout=PROBE_SECONDS)
            return aggregation.decode_version(task.result()) if task.done() and task.result() else None
        except _AggregatorError:
            return None
        finally:
            task.cancel()

    async def _attempt_commit(
        self, peer: _Peer | None, submission: Submission, body: bytes
    ) -> list[Outcome | None]:
        if peer is None:
            await self._wait_for_write_budget(submission)
            self.counters["direct_commits_total"] += 1
            return await asyncio.wrap_future(
                self._direct_executor.submit(self._ledger.commit_submission, submission)
            )
        reply = await self._send_request(peer, aggregation.COMMIT_PATH, body, silence_seconds=None)
        return aggregation.decode_outcomes(reply)

    async def _wait_for_write_budget(self, submission: Submission) -> None:
        """Keep the direct commits of all shards within the budget. Later updates meanwhile form one sum."""
        await asyncio.sleep(max(self._next_direct_time - time.monotonic(), 0))
        byte_count = sum(len(total.gradient_sum) for total in submission.sums.values())
        budget_seconds = compute_commit_interval(self._ledger.settings, byte_count, self._shard_count)
        interval_seconds = max(budget_seconds, self._shard_count / MAX_FLEET_DIRECT_COMMITS_PER_SECOND)
        self._next_direct_time = time.monotonic() + interval_seconds

    def _record_answer(self, targets: list[_Peer | None], winner: _Peer | None, start_time: float) -> None:
        self._hedges_to_store &= winner is None
        now = time.monotonic()
        self._mean_commit_seconds += (now - start_time - self._mean_commit_seconds) / AVERAGED_COMMIT_COUNT
        for peer in filter(None, targets[: targets.index(winner)]):
            peer.demotion_end_time = now + DEMOTION_SECONDS

    def _list_available_peers(self) -> list[_Peer]:
        now = time.monotonic()
        available = [peer for peer in self._peers if peer.probe is None]
        return sorted(available, key=lambda peer: peer.demotion_end_time > now)

    def _replace_peers(self, leases: list[AggregatorLease]) -> None:
        previous = {peer.lease: peer for peer in self._peers}
        self._peers = [
            previous.get(lease) or _Peer(lease, aiohttp.Fingerprint(lease.certificate_digest))
            for lease in leases
        ]
        for peer in self._peers:
            if previous.pop(peer.lease, None) is None:
                self._start_probe(peer)
        for peer in previous.values():
            if peer.probe is not None:
                peer.probe.cancel()

    def _start_probe(self, peer: _Peer) -> None:
        if peer.probe is None and peer in self._peers:
            peer.probe_start_time = time.monotonic()
            peer.probe = asyncio.create_task(self._probe_peer(peer))

    async def _probe_peer(self, peer: _Peer) -> None:
        warning_time = time.monotonic() + WARNING_DELAY_SECONDS
        while peer.probe is not None:
            await asyncio.sleep(PROBE_SECONDS)
            try:
                await self._send_request(peer, aggregation.HEALTH_PATH, b"")
                peer.probe = None
            except _AggregatorError as error:
                if time.monotonic() > warning_time:
                    logger.warning("the aggregator at %s is unavailable: %s", peer.lease.url, error)
                    warning_time = math.inf

    async def _send_request(
        self, peer: _Peer, path: str, body: bytes, silence_seconds: float | None = SILENCE_SECONDS
    ) -> bytes:
        """Return the reply's body. After a failure, the aggregator is unavailable until a probe succeeds."""
        if not peer.lease.url.startswith("https://"):
            # aiohttp would ignore the fingerprint, and send the token and the sums unencrypted.
            self._start_probe(peer)
            raise _AggregatorError(f"the lease's url is {peer.lease.url!r}; it must start with https://")
        try:
            async with self._session.post(
                peer.lease.url + path,
                data=io.BytesIO(body),
                headers={"Authorization": aggregation.build_authorization(self._signing_key, peer.lease)},
                ssl=peer.fingerprint,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(connect=SILENCE_SECONDS, sock_read=silence_seconds),
            ) as response:
                reply = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            self._start_probe(peer)
            raise _AggregatorError(str(error) or type(error).__name__) from None
        if response.ok:
            return reply
        self._start_probe(peer)
        error_type = LedgerRollbackError if response.status == HTTPStatus.CONFLICT else _AggregatorError
        raise error_type(reply.decode(errors="replace"))
