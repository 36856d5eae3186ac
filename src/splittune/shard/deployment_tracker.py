"""A shard's knowledge of its deployment: the runs, the other shards, the secrets and the revocations."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

from msgspec.structs import replace

from splittune.errors import (
    LedgerRollbackError,
    RefusalCode,
    RefusalError,
    SplittuneError,
    StoreUnavailableError,
)
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.operations.deployment import halt_generation
from splittune.ledger.records import DeploymentView, RunView
from splittune.ledger.rotations import Rotation
from splittune.protocol import aggregation
from splittune.protocol.aggregation import Membership, Renewal, ShardReport
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.outage import OutageTimer
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.shard_list import ShardList
from splittune.shard.store_client import StoreClient

MAX_FLEET_RENEWALS_PER_SECOND = 50
MIN_RENEWAL_SECONDS = 0.1
MAX_RENEWAL_SECONDS = 1.0
MAX_FLEET_REFRESHES_PER_SECOND = 200
MIN_REFRESH_SECONDS = 0.02
"""Between two renewals that `refresh_view` requests."""
MAX_VIEW_AGE_SECONDS = 4.0
PING_INTERVAL_SECONDS = 1.0
REVOCATION_PAGE_SIZE = 10_000

logger = logging.getLogger(__name__)


class DeploymentTracker:
    """Renews the shard's one lease, which covers all its runs."""

    view: DeploymentView

    def __init__(
        self,
        shard_id: str,
        store: StoreClient,
        aggregators: AggregatorClient,
        delete_references: Callable[[list[bytes]], None] = lambda phone_ids: None,
        apply_rotations: Callable[[tuple[Rotation, ...]], None] = lambda rotations: None,
        on_outage_end: Callable[[], None] = lambda: None,
    ) -> None:
        self._on_outage_end = on_outage_end
        self.shard_id = shard_id
        self.store = store
        self._renewal_store = StoreClient(store.leader)
        """Phones' requests cannot fill its queue."""
        self.aggregators = aggregators
        self._watermark = store.leader.transport.watermark
        self.revoked_phone_ids = self._watermark.revoked_phone_ids
        self._unlisted_phone_ids = set(self.revoked_phone_ids)
        """Revoked phones that the ledger's revocations, as far as they were read, do not list."""
        self.shard_list = ShardList()
        self._delete_references = delete_references
        self._apply_rotations = apply_rotations
        self._generation = 0
        self._rotations: tuple[Rotation, ...] = ()
        self._revocation_count = 0
        self._view_time = -math.inf
        """When the last successful renewal began."""
        self._halt_reason: str | None = None
        self._lost_log_reason: str | None = None
        """Why no aggregator can load the log. Unlike a halt, this ends if the store returns intact."""
        self._renewed = asyncio.Event()
        self._refresh_requested = asyncio.Event()
        self.outage = OutageTimer(lambda: None if self.has_recent_view else RefusalCode.STORE_UNAVAILABLE)

    @property
    def has_view(self) -> bool:
        return self._view_time > -math.inf

    @property
    def has_recent_view(self) -> bool:
        return time.monotonic() - self._view_time < MAX_VIEW_AGE_SECONDS

    @property
    def shard_count(self) -> int:
        return max(len(self.shard_list.leases), 1)

    @property
    def runs(self) -> Mapping[bytes, RunView]:
        return self.view.runs if self.has_view else {}

    @property
    def halt_reason(self) -> str | None:
        """Why no run may continue, if so."""
        return self._halt_reason or self._lost_log_reason or (self.has_view and self.view.halt_reason) or None

    def require_current(self) -> None:
        if self.halt_reason:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, self.halt_reason)
        self.require_recent_view()

    def require_recent_view(self) -> None:
        """Unlike `require_current`, this passes in a halted deployment whose log can be read."""
        if not self.has_recent_view:
            if self.halt_reason:
                raise RefusalError(RefusalCode.LEDGER_ROLLBACK, self.halt_reason)
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE)

    async def wait_for_renewal(self) -> None:
        """Return after the next attempt, also one that fails."""
        await self._renewed.wait()

    async def refresh_view(self) -> None:
        """Return once the view has all that was committed before this call."""
        call_time = time.monotonic()
        self._refresh_requested.set()
        while self._view_time <= call_time:
            self.require_recent_view()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._view_time + MAX_VIEW_AGE_SECONDS - time.monotonic()):
                    await self.wait_for_renewal()

    async def recheck_halt(self) -> None:
        """Wait for a renewal before a halt refuses a request. That refusal is fatal, and a halt can end."""
        call_time = time.monotonic()
        self._refresh_requested.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_VIEW_AGE_SECONDS):
                while self._view_time <= call_time:
                    await self.wait_for_renewal()

    async def halt_deployment(self, reason: str) -> NoReturn:
        if self._halt_reason is None:
            logger.error("ledger_rollback: %s", reason)
            self._halt_reason = reason
        await self.store.call_ledger(halt_generation, self._generation, reason)
        raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)

    async def hold_lease(
        self, build_report: Callable[[], ShardReport], on_renewal: Callable[[ShardReport, Renewal], None]
    ) -> None:
        """Run until cancelled."""
        await run_until_first_ends(self._renew_periodically(build_report, on_renewal), self._ping_followers())

    async def _ping_followers(self) -> NoReturn:
        leader, index = self.store.leader, random.getrandbits(16)
        while True:
            await asyncio.sleep(PING_INTERVAL_SECONDS)
            if followers := leader.aggregators[1:]:
                contact = followers[(index := index + 1) % len(followers)]
                with contextlib.suppress(SplittuneError):
                    await leader.transport.send_request(
                        contact, aggregation.PING_PATH, b"", exchanges_watermarks=False
                    )

    async def _renew_periodically(
        self, build_report: Callable[[], ShardReport], on_renewal: Callable[[ShardReport, Renewal], None]
    ) -> NoReturn:
        has_failed = False
        while True:
            start_time = time.monotonic()
            is_requested = self._refresh_requested.is_set()
            self._refresh_requested.clear()
            try:
                # A lease attracts phones, so the shard first reads the revocations and the secrets.
                report = build_report() if self.has_view else None
                renewal = await self._renew_lease(report, start_time, is_requested)
                if report is not None:
                    on_renewal(report, renewal)
                has_failed, self._lost_log_reason = False, None
            except (StoreUnavailableError, RefusalError) as error:
                if not has_failed:
                    logger.warning("no contact with the ledger: %s", error)
                has_failed = True
                if isinstance(error, StoreUnavailableError):
                    # The leader's client raises LedgerRollbackError until it has found a leader.
                    self._lost_log_reason = None
            except LedgerRollbackError as error:
                if self._lost_log_reason is None:
                    logger.error("ledger_rollback: %s", error)
                self._lost_log_reason = str(error)
            self.outage.update_outage()
            self._renewed.set()
            self._renewed.clear()
            await self._wait_for_next_renewal(start_time)

    async def _wait_for_next_renewal(self, start_time: float) -> None:
        def compute_delay(min_seconds: float, fleet_rate: float) -> float:
            interval_seconds = min(max(self.shard_count / fleet_rate, min_seconds), MAX_RENEWAL_SECONDS)
            return start_time + interval_seconds - time.monotonic()

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(compute_delay(MIN_RENEWAL_SECONDS, MAX_FLEET_RENEWALS_PER_SECOND)):
                await self._refresh_requested.wait()
        await asyncio.sleep(compute_delay(MIN_REFRESH_SECONDS, MAX_FLEET_REFRESHES_PER_SECOND))

    async def _renew_lease(
        self, report: ShardReport | None, start_time: float, is_requested: bool = True
    ) -> Renewal:
        leader = self.store.leader
        if report is not None:
            is_idle = not (is_requested or any(run.phone_count for run in report.runs.values()))
            report = replace(report, membership_number=self.shard_list.membership_number, is_idle=is_idle)
        renewal = await leader.call_method(aggregation.RENEW_SHARD, report, MAX_VIEW_AGE_SECONDS)
        view, membership = renewal.view, renewal.membership
        self.shard_list.apply_membership(membership, renewal.run_shards)
        leader.aggregators, leader.client_count = membership.aggregators, self.shard_count
        leases = tuple(self.shard_list.leases.values())
        self.aggregators.follow_membership(Membership(leases, membership.aggregators), self.shard_id)
        if view.generation > self._generation:
            self._adopt_generation(view)
        elif self.has_view and self.view.halt_reason and not view.halt_reason:
            # The intact store has replaced an old copy, which numbered its later revocations differently.
            self._halt_reason = None
            self._reset_revocations()
        if self._halt_reason is not None and not view.halt_reason:
            # The write in `halt_deployment` has failed, and the other shards still serve.
            await self._renewal_store.call_ledger(halt_generation, self._generation, self._halt_reason)
        # A halted deployment's store may lack rotations, whose retired secrets must stay retired.
        if len(view.rotations) > len(self._rotations):
            self._rotations = view.rotations
            self._apply_rotations(view.rotations)
        while view.revocation_count > self._revocation_count:
            await self._apply_revocations()
        if self._unlisted_phone_ids:
            await self._renewal_store.call_ledger(
                Ledger.restore_withdrawals, sorted(self._unlisted_phone_ids)
            )
            self._unlisted_phone_ids = set()
        if not self.has_recent_view:
            self._on_outage_end()
        self.view, self._view_time = view, max(start_time - renewal.age_seconds, self._view_time)
        return renewal

    def _adopt_generation(self, view: DeploymentView) -> None:
        """The operator has accepted the log as it is, after a loss."""
        self._generation, self._halt_reason = view.generation, None
        self._reset_revocations()
        self._rotations = view.rotations
        self._apply_rotations(view.rotations)

    def _reset_revocations(self) -> None:
        self._revocation_count, self._unlisted_phone_ids = 0, set(self.revoked_phone_ids)

    async def _apply_revocations(self) -> None:
        start_index = self._revocation_count
        entries = await self._renewal_store.call_ledger(
            Ledger.list_revocations, start_index, REVOCATION_PAGE_SIZE
        )
        if not entries:
            raise StoreUnavailableError(f"the ledger has no revocation {start_index}")
        revoked_ids = {entry.phone_id for entry in entries if entry.is_revoked}
        self._watermark.record_revocations(revoked_ids)
        self._unlisted_phone_ids -= revoked_ids
        self._delete_references([entry.phone_id for entry in entries])
        self._revocation_count += len(entries)
