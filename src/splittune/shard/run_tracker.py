"""A shard's knowledge of the run: its state, the other shards and the newest version of each stream."""

import asyncio
import contextlib
import logging
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import NoReturn

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.records import AdapterVersion, LedgerView, Revocation, RunState, ShardLease, Stream
from splittune.ledger.rotations import Rotation
from splittune.protocol import aggregation
from splittune.protocol.aggregation import Renewal, ShardReport
from splittune.protocol.round_pace import RoundPace
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.store_client import StoreClient

MAX_FLEET_RENEWALS_PER_SECOND = 50
MIN_RENEWAL_SECONDS = 0.1
MAX_RENEWAL_SECONDS = 1.0
MIN_REFRESH_SECONDS = 0.02
"""Between two renewals that `refresh_view` requests."""
PUSH_WAIT_SECONDS = 0.25
"""A version that a phone has seen is looked up in the ledger unless it arrives within this time."""
MAX_VIEW_AGE_SECONDS = 4.0
START_DELAY_SECONDS = 1.5
"""The time in which shards that start together take their leases."""
REVOCATION_PAGE_SIZE = 10_000
CANONICAL_BUDGET_BYTES = 128 * 2**20
MAX_CACHED_VERSION_COUNT = 4096

logger = logging.getLogger(__name__)


class RunTracker:
    """Renews the shard's lease and follows the ledger. The versions that it serves never decrease."""

    view: LedgerView

    def __init__(
        self,
        shard_id: str,
        store: StoreClient,
        aggregators: AggregatorClient,
        delete_references: Callable[[dict[int, Revocation]], None],
        apply_rotations: Callable[[tuple[Rotation, ...]], None] = lambda rotations: None,
    ) -> None:
        self.revoked_phone_ids: set[bytes] = set()
        self.shards: tuple[ShardLease, ...] = ()
        """Those that have a lease and are known to use this store, this one included."""
        self.store = store
        self._shard_id = shard_id
        self._aggregators = aggregators
        self._delete_references = delete_references
        self._apply_rotations = apply_rotations
        self._rotations: tuple[Rotation, ...] = ()
        self._versions: dict[Stream, AdapterVersion] = {}
        self._digests: dict[Stream, OrderedDict[int, bytes]] = {stream: OrderedDict() for stream in Stream}
        self._canonicals: OrderedDict[int, bytes] = OrderedDict()
        """Of the phone stream, by version number, least recently used first."""
        self._revocation_count = 0
        self._view_time = -math.inf
        """When the last successful renewal began."""
        self._first_view_time = math.inf
        self._pace = RoundPace(time.monotonic())
        self._halt_reason: str | None = None
        self._lost_log_reason: str | None = None
        """Why no aggregator can load the log. Unlike a halt, this ends if the store returns intact."""
        self._has_aggregators = asyncio.Event()
        self._changed = asyncio.Condition()
        self._refresh_requested = asyncio.Event()

    @property
    def shard_version(self) -> AdapterVersion:
        return self._versions[Stream.SHARD]

    @property
    def phone_version(self) -> AdapterVersion:
        return self._versions[Stream.PHONE]

    @property
    def has_view(self) -> bool:
        return self._view_time > -math.inf

    @property
    def has_recent_view(self) -> bool:
        return time.monotonic() - self._view_time < MAX_VIEW_AGE_SECONDS

    @property
    def is_current(self) -> bool:
        return self._halt_reason is None and self.has_recent_view

    @property
    def is_halted(self) -> bool:
        has_halted_view = self.has_view and self.view.run_state is RunState.HALTED
        return has_halted_view or bool(self._halt_reason or self._lost_log_reason)

    @property
    def shard_count(self) -> int:
        return max(1, len(self.shards))

    @property
    def round_seconds(self) -> float:
        return self._pace.get_round_seconds(time.monotonic())

    async def follow_ledger(
        self, build_report: Callable[[], ShardReport], on_renewal: Callable[[ShardReport, Renewal], None]
    ) -> None:
        """Renew the lease at the leader, and receive the versions of both streams from an aggregator."""
        await run_until_first_ends(
            self._hold_lease(build_report, on_renewal), *map(self._follow_versions, Stream)
        )

    async def _follow_versions(self, stream: Stream) -> NoReturn:
        await self._has_aggregators.wait()
        while True:
            held_number = self._versions[stream].number if stream in self._versions else -1
            if version := await self._aggregators.wait_for_version(stream, held_number):
                self._adopt_version(version)
                await self._notify_waiters()

    async def _hold_lease(
        self, build_report: Callable[[], ShardReport], on_renewal: Callable[[ShardReport, Renewal], None]
    ) -> NoReturn:
        has_failed = False
        while True:
            start_time = time.monotonic()
            self._refresh_requested.clear()
            try:
                # A lease attracts phones, so the shard first loads all that it needs to serve them.
                report = build_report() if self.has_view else None
                renewal = await self._renew_lease(report, start_time)
                if report is not None:
                    self._first_view_time = min(self._first_view_time, time.monotonic())
                    on_renewal(report, renewal)
                has_failed, self._lost_log_reason = False, None
            except (StoreUnavailableError, RefusalError) as error:
                if not has_failed:
                    logger.warning("no contact with the ledger: %s", error)
                has_failed = True
            except LedgerRollbackError as error:
                if self._lost_log_reason is None:
                    logger.error("ledger_rollback: %s", error)
                self._lost_log_reason = str(error)
            await self._notify_waiters()
            await self._wait_for_next_renewal(start_time)

    async def _wait_for_next_renewal(self, start_time: float) -> None:
        interval_seconds = max(self.shard_count / MAX_FLEET_RENEWALS_PER_SECOND, MIN_RENEWAL_SECONDS)
        due_time = start_time + min(interval_seconds, MAX_RENEWAL_SECONDS)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._refresh_requested.wait(), due_time - time.monotonic())
        await asyncio.sleep(start_time + MIN_REFRESH_SECONDS - time.monotonic())

    async def _renew_lease(self, report: ShardReport | None, start_time: float) -> Renewal:
        leader = self.store.leader
        await self.store.load_run_constants()
        renewal = await leader.call_method(aggregation.RENEW_SHARD, report, MAX_VIEW_AGE_SECONDS)
        view, membership = renewal.view, renewal.membership
        leader.aggregators, leader.client_count = membership.aggregators, len(membership.shards)
        self._aggregators.follow_membership(membership, self._shard_id)
        self._has_aggregators.set()
        if self._halt_reason is not None and view.run_state is not RunState.HALTED:
            # The write in `halt_run` has failed, and the other shards still serve.
            await self.store.call_ledger(Ledger.halt_run, self._halt_reason)
        # A halted run's store may lack rotations, whose retired secrets must stay retired.
        if len(view.rotations) > len(self._rotations):
            self._rotations = view.rotations
            self._apply_rotations(view.rotations)
        while view.revocation_count > self._revocation_count:
            await self._apply_revocations()
        if len(self._versions) == len(Stream):
            unknown_ids = membership.unreported_shard_ids - {lease.shard_id for lease in self.shards}
            self.shards = tuple(lease for lease in membership.shards if lease.shard_id not in unknown_ids)
            self.view, self._view_time = view, start_time
        return renewal

    async def _apply_revocations(self) -> None:
        start_index = self._revocation_count
        entries = await self.store.call_ledger(Ledger.list_revocations, start_index, REVOCATION_PAGE_SIZE)
        if not entries:
            raise StoreUnavailableError(f"the ledger has no revocation {start_index}")
        self.revoked_phone_ids.update(entry.phone_id for entry in entries if entry.is_revoked)
        self._delete_references(dict(enumerate(entries, start_index)))
        self._revocation_count += len(entries)

    def _adopt_version(self, version: AdapterVersion) -> None:
        self._versions[version.stream] = version
        _insert_bounded(self._digests[version.stream], version.number, version.digest)
        if version.stream is Stream.SHARD:
            self._pace.record_round(time.monotonic())
        else:
            max_count = max(CANONICAL_BUDGET_BYTES // len(version.canonical), 1)
            _insert_bounded(self._canonicals, version.number, version.canonical, max_count)

    async def _notify_waiters(self) -> None:
        async with self._changed:
            self._changed.notify_all()

    async def _wait_for_version(self, stream: Stream, number: int, timeout_seconds: float) -> bool:
        """Return whether the shard holds that version, or a later one."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds), self._changed:
                await self._changed.wait_for(lambda: number <= self._versions[stream].number)
        return number <= self._versions[stream].number

    def get_canonical(self, version_number: int | None) -> bytes | None:
        """Return the canonical form of a phone version that this shard served recently."""
        if version_number is None or version_number not in self._canonicals:
            return None
        self._canonicals.move_to_end(version_number)
        return self._canonicals[version_number]

    def require_current(self) -> None:
        if self.is_halted:
            reason = self._halt_reason or self._lost_log_reason or "the run is halted"
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)
        if not self.is_current:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE)

    def require_complete_shard_list(self) -> None:
        """Refuse while shards that started together with this one may have yet to take their leases."""
        self.require_current()
        if time.monotonic() - self._first_view_time < START_DELAY_SECONDS:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE, "the list of shards is incomplete")

    async def refresh_view(self) -> None:
        """Return once the view has all that was committed before this call."""
        self.require_current()
        call_time = time.monotonic()
        self._refresh_requested.set()
        while self._view_time <= call_time:
            with contextlib.suppress(TimeoutError):
                expiry_seconds = self._view_time + MAX_VIEW_AGE_SECONDS - time.monotonic()
                async with asyncio.timeout(expiry_seconds), self._changed:
                    await self._changed.wait()
            self.require_current()

    async def confirm_version(self, stream: Stream, number: int, digest: bytes) -> None:
        """Reach a version that a phone has seen, or halt the run if the ledger contradicts it."""
        self.require_current()
        if number > self._versions[stream].number:
            await self._wait_for_version(stream, number, PUSH_WAIT_SECONDS)
        stored_digest = self._digests[stream].get(number) or await self.store.call_ledger(
            Ledger.read_version_digest, stream, number
        )
        if stored_digest != digest:
            await self.halt_run(f"the store lacks {stream} version {number}, which a phone has received")
        _insert_bounded(self._digests[stream], number, digest)
        if number > self._versions[stream].number and not await self._wait_for_version(
            stream, number, self.store.leader.timeout_seconds
        ):
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE, f"{stream} version {number} is late")

    async def halt_run(self, reason: str) -> NoReturn:
        if self._halt_reason is None:
            logger.error("ledger_rollback: %s", reason)
            self._halt_reason = reason
        await self.store.call_ledger(Ledger.halt_run, reason)
        raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)


def _insert_bounded(
    cache: OrderedDict[int, bytes], number: int, value: bytes, max_count: int = MAX_CACHED_VERSION_COUNT
) -> None:
    cache[number] = value
    while len(cache) > min(max_count, MAX_CACHED_VERSION_COUNT):
        cache.popitem(last=False)
