"""What an aggregator does while another one leads: it applies the log, and watches for that one's failure."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Mapping
from typing import NoReturn

from splittune.aggregator.election import FailureDetector
from splittune.aggregator.version_feed import VersionFeed
from splittune.commitlog import LogPosition
from splittune.errors import LedgerRollbackError, NotLeaderError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.node import LedgerNode
from splittune.ledger.records import Stream
from splittune.protocol import aggregation
from splittune.protocol.aggregation import VERSION_WAIT_SECONDS, AggregatorContact
from splittune.rpc.leader import PROBE_TIMEOUT_SECONDS, LeaderClient, verify_leader
from splittune.rpc.transport import AggregatorGoneError

POLL_SECONDS = 0.1
RENEWAL_SECONDS = 0.25


class Following:
    def __init__(
        self, leader: LeaderClient, feeds: Mapping[Stream, VersionFeed], random_source: random.Random
    ) -> None:
        self.contact_time = -math.inf
        """When a leader last answered."""
        self.aggregator_count = 1
        self._leader = leader
        self._watermark = leader.transport.watermark
        self._feeds = feeds
        self._detector = FailureDetector(random_source)
        self._verified_contact: AggregatorContact | None = None

    async def wait_for_failure(self, node: LedgerNode, contact: AggregatorContact) -> None:
        """Return when this aggregator, which has `contact`, should claim the log."""
        await run_until_first_ends(
            self._follow_log(node, aggregation.encode_address(contact)),
            self._renew_periodically(node, contact),
            *(self._follow_versions(stream) for stream in Stream),
        )

    def adopt_watermark(self, position: LogPosition | None) -> None:
        """Take a client's watermark, which the leader then checks with this aggregator's next request.

        Positions of two epochs may belong to two histories, so that neither implies the other.
        """
        own = self._watermark.position
        if position is not None and (own is None or own.epoch != position.epoch):
            raise NotLeaderError("the client and this aggregator have not yet reached the same leader")
        self._watermark.record_position(position)

    async def _follow_log(self, node: LedgerNode, own_address: str) -> None:
        while not self._detector.should_claim(node.follower.tip, own_address, time.monotonic()):
            await asyncio.sleep(POLL_SECONDS)
            await node.catch_up()

    async def _renew_periodically(self, node: LedgerNode, own_contact: AggregatorContact) -> NoReturn:
        while True:
            if address := node.follower.tip.address:
                try:
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        await self._renew_lease(node, aggregation.decode_address(address), own_contact)
                except (StoreUnavailableError, LedgerRollbackError, TimeoutError) as error:
                    if isinstance(error, AggregatorGoneError):
                        self._detector.gone_address = address
            await asyncio.sleep(RENEWAL_SECONDS)

    async def _renew_lease(
        self, node: LedgerNode, contact: AggregatorContact, own_contact: AggregatorContact
    ) -> None:
        transport = self._leader.transport
        if contact != self._verified_contact:
            await verify_leader(transport, node.stores, contact)
            self._verified_contact = contact
            self._leader.adopt_leader(contact)
        self.aggregator_count = await transport.call_method(
            contact, aggregation.RENEW_AGGREGATOR, own_contact
        )
        self.contact_time = time.monotonic()
        self._detector.record_answer()

    async def _follow_versions(self, stream: Stream) -> NoReturn:
        """Fetch each version from the leader, while a shard asks this aggregator for that stream."""
        feed, transport = self._feeds[stream], self._leader.transport
        while True:
            if feed.is_used and (contact := self._verified_contact):
                request = aggregation.encode_message(aggregation.VersionRequest(stream, feed.number, False))
                with contextlib.suppress(StoreUnavailableError, LedgerRollbackError):
                    if reply := await transport.send_request(
                        contact, aggregation.VERSION_PATH, request, silence_seconds=VERSION_WAIT_SECONDS + 1
                    ):
                        feed.publish_version(aggregation.decode_version(reply))
                    continue
            await asyncio.sleep(POLL_SECONDS)
