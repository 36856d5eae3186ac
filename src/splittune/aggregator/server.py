"""One aggregator: its interface for shards, its lease, and the threads that commit rounds."""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from splittune.aggregator.api import AggregatorApi
from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.open_round import Quantize
from splittune.aggregator.service import RETRY_SECONDS, Aggregator
from splittune.aggregator.version_feed import VersionFeed
from splittune.config.training import TrainingSettings
from splittune.errors import SplittuneError, StoreUnavailableError
from splittune.protocol.refusals import MAX_BACKOFF_SECONDS, compute_max_backoff_seconds
from splittune.store.groups import GroupCommit
from splittune.store.leases import MAX_OBSERVATION_GAP_SECONDS
from splittune.store.ledger import Ledger
from splittune.store.records import AggregatorContact, AggregatorLease, Stream
from splittune.training.stream_optimizer import StreamOptimizer

RENEWAL_SECONDS = 0.5
MAX_RENEWAL_AGE_SECONDS = 2.5
"""With an older renewal, the aggregator refuses all requests, so that its shards move to another."""

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class AggregatorAddress:
    host: str | None = None
    """Where shards reach this aggregator. Default: the address from which it reaches the store."""
    port: int = 0
    """Default: a free port."""
    listen_host: str | None = None
    """Default: `host`."""


def _compute_outage_backoff_seconds(renewal_gap_seconds: float) -> float:
    """Return the longest retry hint that a phone can have received between two renewals."""
    is_outage = renewal_gap_seconds > MAX_RENEWAL_AGE_SECONDS
    return compute_max_backoff_seconds(renewal_gap_seconds) if is_outage else 0.0


class AggregatorServer:
    """Construct it inside the event loop that runs `serve`."""

    def __init__(
        self,
        ledger: Ledger,
        settings: TrainingSettings,
        optimizers: Mapping[Stream, StreamOptimizer],
        quantize: Quantize,
        stop: threading.Event,
    ) -> None:
        self._ledger = ledger
        self._stop = stop
        self._feeds = {stream: VersionFeed(ledger, stream) for stream in Stream}
        # With differential privacy, the rounds of both streams close together.
        parts = (
            [optimizers]
            if settings.differential_privacy.is_enabled
            else [dict([item]) for item in optimizers.items()]
        )
        self._round_committers = [
            Aggregator(
                ledger, settings, part, quantize, feeds=self._feeds, contact_clock=self._get_contact_seconds
            )
            for part in parts
        ]
        self._combiner = CommitCombiner(ledger, self._announce_groups)
        self._start_time = time.monotonic()
        self._renewal_time = -math.inf
        self._last_contact: AggregatorContact | None = None
        self._contact_seconds = 0.0
        self._hint_expiry_time = -math.inf
        """Until then, phones may wait for a retry hint from the last outage."""
        self._renewal_lock = threading.RLock()

    def _get_contact_seconds(self) -> float:
        """Return a monotonic time that advances by at most `MAX_OBSERVATION_GAP_SECONDS` per renewal."""
        with self._renewal_lock:
            age_seconds = max(time.monotonic() - max(self._renewal_time, self._hint_expiry_time), 0)
            return self._contact_seconds + min(age_seconds, MAX_OBSERVATION_GAP_SECONDS)

    def has_store_contact(self) -> bool:
        return time.monotonic() - self._renewal_time < MAX_RENEWAL_AGE_SECONDS

    def collect_metrics(self) -> dict[str, float]:
        metrics = Counter(self._combiner.counters)
        for committer in self._round_committers:
            metrics.update(committer.collect_metrics())
        metrics["is_standby"] //= len(self._round_committers)
        return {**metrics, "store_contact": float(self.has_store_contact())}

    async def serve(self, address: AggregatorAddress, signing_key: bytes) -> None:
        """Serve until the run is sealed or halted, or until `stop` is set."""
        loop = asyncio.get_running_loop()
        # Lookups of old digests use the default executor, and must leave the other threads their connections.
        loop.set_default_executor(ThreadPoolExecutor(1))
        ledger = self._ledger
        contact = self._retry_call(lambda: (ledger.run_constants, ledger.find_local_address()))
        if contact is None:
            return
        run, local_address = contact
        api = AggregatorApi(
            run, self._combiner, self._feeds, self.has_store_contact, ledger.settings.timeout_seconds
        )
        host = address.host or local_address
        async with api.serve_shards(host, address.port, address.listen_host, signing_key) as lease:
            logger.info("the aggregator serves shards at %s", lease.url)
            with ThreadPoolExecutor(len(self._round_committers) + 1, "aggregator") as executor:
                futures: list[asyncio.Future[None]] = [
                    asyncio.create_task(self._combiner.run()),
                    loop.run_in_executor(executor, self._hold_lease, lease),
                    *(
                        loop.run_in_executor(executor, part.run, self._stop)
                        for part in self._round_committers
                    ),
                ]
                try:
                    done, _ = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
                finally:
                    self._stop.set()
                await asyncio.gather(*done, *futures[1:])

    def _announce_groups(self, commit: GroupCommit) -> None:
        for committer in self._round_committers:
            committer.receive_groups(commit.groups)

    def _hold_lease(self, lease: AggregatorLease) -> None:
        while not self._stop.is_set():
            self._retry_call(lambda: self._renew_lease(lease))
            self._stop.wait(RENEWAL_SECONDS)
        with contextlib.suppress(SplittuneError):
            self._ledger.release_aggregator_lease(lease)

    def _renew_lease(self, lease: AggregatorLease) -> None:
        version_numbers, self._combiner.aggregator_count, store_time = self._ledger.renew_aggregator_lease(
            lease, self._last_contact
        )
        if self._last_contact is None:
            backoff_seconds = self._read_earlier_backoff_seconds(store_time)
            for committer in self._round_committers:
                committer.defer_draining(backoff_seconds)
        for stream, number in version_numbers.items():
            self._feeds[stream].follow_store(number)
        with self._renewal_lock:
            self._contact_seconds = self._get_contact_seconds()
            now = time.monotonic()
            if self._last_contact is not None:
                hint_expiry_time = now + _compute_outage_backoff_seconds(now - self._renewal_time)
                self._hint_expiry_time = max(self._hint_expiry_time, hint_expiry_time)
            self._renewal_time = now
        deferral_seconds = (committer.drain_deferral_seconds for committer in self._round_committers)
        backoff_seconds = max(self._hint_expiry_time - now, *deferral_seconds)
        self._last_contact = AggregatorContact(renewed_at=store_time, backoff_seconds=backoff_seconds)

    def _read_earlier_backoff_seconds(self, store_time: float) -> float:
        """Return for how long phones may obey retry hints from before this process's first renewal."""
        contacts = self._ledger.list_aggregator_contacts()
        renewal_time = max((contact.renewed_at for contact in contacts), default=store_time)
        gap_seconds = max(store_time - renewal_time, time.monotonic() - self._start_time)
        expiry_time = max((item.renewed_at + item.backoff_seconds for item in contacts), default=store_time)
        # A failover can set the store's clock back.
        remaining_seconds = min(expiry_time - store_time, MAX_BACKOFF_SECONDS)
        return max(_compute_outage_backoff_seconds(gap_seconds), remaining_seconds)

    def _retry_call(self, call: Callable[[], Result]) -> Result | None:
        """Return the call's result once the store is available, or None once `stop` is set."""
        is_first_attempt = True
        while not self._stop.is_set():
            try:
                return call()
            except StoreUnavailableError as error:
                if is_first_attempt:
                    logger.warning("no contact with the store: %s", error)
                is_first_attempt = False
                self._stop.wait(RETRY_SECONDS)
        return None
