"""What an aggregator does while another one leads: it applies the log, and watches for that one's failure."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from typing import NoReturn

from splittune.aggregator.election import FailureDetector
from splittune.errors import LedgerRollbackError, NotLeaderError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.node import LedgerNode
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, AggregatorReport
from splittune.rpc.connection import AggregatorGoneError
from splittune.rpc.leader import PROBE_TIMEOUT_SECONDS, LeaderClient, verify_leader
from splittune.rpc.watermark import LedgerPosition

POLL_SECONDS = 0.1
RENEWAL_SECONDS = 0.25
MAX_ENTRY_AGE_SECONDS = 0.4
"""Renewals bring the log's entries. After this time without one, the follower reads the store."""
STORE_CHECK_SECONDS = 4.0
"""It also does so this often. A follower without the store must stop renewing, so that no shard uses it."""


class Following:
    def __init__(
        self,
        leader: LeaderClient,
        random_source: random.Random,
        build_report: Callable[[AggregatorContact], AggregatorReport],
    ) -> None:
        self._build_report = build_report
        self.contact_time = -math.inf
        """When a leader last answered."""
        self.refused_probe_time = -math.inf
        """When this aggregator last told a shard that was searching for the leader that it does not lead."""
        self.other_writer_count = 0
        self._entry_time = -math.inf
        self._leader = leader
        self._watermark = leader.transport.watermark
        self._detector = FailureDetector(random_source)
        self.verified_contact: AggregatorContact | None = None

    async def wait_for_failure(self, node: LedgerNode, contact: AggregatorContact) -> None:
        """Return when this aggregator, which has `contact`, should claim the log."""
        await run_until_first_ends(
            self._follow_log(node, aggregation.encode_address(contact)),
            self._renew_periodically(node, contact),
        )

    def adopt_watermark(self, position: LedgerPosition | None) -> None:
        """Take a client's watermark, which the leader then checks with this aggregator's next request.

        Positions of two epochs may belong to two histories, so that neither implies the other.
        """
        own = self._watermark.position
        if position is not None and (own is None or own.epoch != position.epoch):
            raise NotLeaderError("the client and this aggregator have not yet reached the same leader")
        self._watermark.record_position(position)

    async def _follow_log(self, node: LedgerNode, own_address: str) -> None:
        read_time = time.monotonic()
        while not self._detector.should_claim(node.follower.tip, own_address, time.monotonic()):
            start_time = asyncio.get_running_loop().time()
            await asyncio.sleep(POLL_SECONDS)
            if time.monotonic() > min(
                self._entry_time + MAX_ENTRY_AGE_SECONDS, read_time + STORE_CHECK_SECONDS
            ):
                await node.catch_up()
                read_time = time.monotonic()
            address, transport = node.follower.tip.address, self._leader.transport
            if address and transport.get_receive_time(aggregation.decode_address(address)) >= start_time:
                self._detector.record_heartbeat()

    async def _renew_periodically(self, node: LedgerNode, own_contact: AggregatorContact) -> NoReturn:
        while True:
            if address := node.follower.tip.address:
                try:
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        await run_until_first_ends(
                            self._renew_lease(node, aggregation.decode_address(address), own_contact),
                            _wait_for_other_claim(node, address),
                        )
                except (StoreUnavailableError, LedgerRollbackError, TimeoutError) as error:
                    if isinstance(error, AggregatorGoneError):
                        self._detector.gone_address = address
            await asyncio.sleep(RENEWAL_SECONDS)

    async def _renew_lease(
        self, node: LedgerNode, contact: AggregatorContact, own_contact: AggregatorContact
    ) -> None:
        transport = self._leader.transport
        if contact != self.verified_contact:
            await verify_leader(transport, node.stores, contact)
            self.verified_contact = contact
            self._leader.adopt_leader(contact)
        report = self._build_report(own_contact)
        renewal = await transport.call_method(contact, aggregation.RENEW_AGGREGATOR, report)
        self.contact_time, self.other_writer_count = time.monotonic(), renewal.other_writer_count
        # The reply's latency makes the estimate later, which delays a claim but cannot cause one.
        shard_contact_time = self.contact_time - renewal.shard_silence_seconds
        probe_time = self.contact_time if renewal.is_unknown_to_lost_shards else self.refused_probe_time
        self._detector.record_answer(isolated_seconds=probe_time - shard_contact_time)
        is_complete = await node.apply_entries(renewal.entries, renewal.position)
        self._entry_time = self.contact_time if is_complete else -math.inf


async def _wait_for_other_claim(node: LedgerNode, address: str) -> None:
    """A renewal at the silent predecessor must not use up the time in which the new leader has to answer."""
    while node.follower.tip.address == address:
        await asyncio.sleep(POLL_SECONDS)
