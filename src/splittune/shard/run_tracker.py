"""A shard's knowledge of the run: its state, the other shards and the newest version of each stream."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.store_client import StoreClient
from splittune.shard.watermark import WatermarkFile
from splittune.store.polling import RoundPace
from splittune.store.records import AdapterVersion, Revocation, RunState, RunView, ShardLease, Stream
from splittune.store.rotations import Rotation

MAX_FLEET_RENEWALS_PER_SECOND = 50
MIN_RENEWAL_SECONDS = 0.1
MAX_RENEWAL_SECONDS = 1.0
MIN_REFRESH_SECONDS = 0.02
"""Between two renewals that `refresh_view` requests."""
RETRY_SECONDS = 0.25
PUSH_WAIT_SECONDS = 0.25
"""A version that a phone has seen is read from the store if no aggregator delivers it within this time."""
MAX_VIEW_AGE_SECONDS = 4.0
START_DELAY_SECONDS = 1.5
"""The time in which shards that start together take their leases."""
CANONICAL_BUDGET_BYTES = 128 * 2**20
MAX_CACHED_VERSION_COUNT = 4096

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class _MissingRunError(Exception):
    """The store does not hold the run, which it may still do again, for example after a restore."""


class RunTracker:
    """Renews the shard's lease and follows the ledger. The versions that it serves never decrease."""

    view: RunView

    def __init__(
        self,
        store: StoreClient,
        aggregators: AggregatorClient,
        delete_references: Callable[[dict[int, Revocation]], None],
        apply_rotations: Callable[[tuple[Rotation, ...]], None] = lambda rotations: None,
        watermark_path: Path | None = None,
    ) -> None:
        self.revoked_phone_ids: set[bytes] = set()
        self.store = store
        self._aggregators = aggregators
        self._ledger = store.ledger
        self._delete_references = delete_references
        self._apply_rotations = apply_rotations
        self._rotations: tuple[Rotation, ...] = ()
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="tracker")
        self._versions: dict[Stream, AdapterVersion] = {}
        self._digests: dict[Stream, OrderedDict[int, bytes]] = {stream: OrderedDict() for stream in Stream}
        self._canonicals: OrderedDict[int, bytes] = OrderedDict()
        """Of the phone stream, by version number, least recently used first."""
        self._revocation_count = 0
        self._unverified_urls: dict[bytes, str] = {}
        """The part of `RunView.lease_urls` that may have been written in another store."""
        self._view_time = -math.inf
        """When the last successful renewal began."""
        self._refresh_time = -math.inf
        """When `refresh_view` was last called."""
        self._first_view_time = math.inf
        self._pace = RoundPace(time.monotonic())
        self._has_failed = False
        self._halt_reason: str | None = None
        self._is_halt_saved = False
        self._is_run_missing = False
        """Whether `_halt_reason` ends once the store returns with all that this shard has seen."""
        self._watermark = WatermarkFile(watermark_path, store.ledger.run_id)
        self._polled = asyncio.Condition()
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
        return self._halt_reason is not None or (self.has_view and self.view.run_state is RunState.HALTED)

    @property
    def shard_count(self) -> int:
        return max(1, len(self.view.shards)) if self.has_view else 1

    @property
    def verified_shards(self) -> list[ShardLease]:
        """The shards to which phones may be sent, because they are known to use this store."""
        unverified_urls = set(self._unverified_urls.values())
        return [lease for lease in self.view.shards if lease.url not in unverified_urls]

    @property
    def round_seconds(self) -> float:
        return self._pace.get_round_seconds(time.monotonic())

    async def follow_ledger(
        self, build_lease: Callable[[], ShardLease], on_view: Callable[[], None] = lambda: None
    ) -> None:
        """Renew the lease at the store, and receive the versions of both streams from an aggregator."""
        async with self._aggregators.open_connections():
            coroutines = (self._hold_lease(build_lease, on_view), *map(self._follow_versions, Stream))
            tasks = list(map(asyncio.create_task, coroutines))
            try:
                await asyncio.gather(*tasks)
            finally:
                for task in tasks:
                    task.cancel()

    async def _follow_versions(self, stream: Stream) -> NoReturn:
        async with self._polled:
            await self._polled.wait_for(lambda: self.has_view)
        while True:
            try:
                if version := await self._aggregators.wait_for_descendant(self._versions[stream]):
                    self._adopt_version(version)
                    async with self._polled:
                        self._polled.notify_all()
            except LedgerRollbackError as error:
                with contextlib.suppress(RefusalError):
                    await self.halt_run(str(error))

    async def _hold_lease(
        self, build_lease: Callable[[], ShardLease], on_view: Callable[[], None]
    ) -> NoReturn:
        while True:
            # A lease attracts phones, so the shard first loads all that it needs to serve them.
            writes_lease = self.has_view
            try:
                await self._renew_lease(build_lease(), writes_lease=writes_lease)
                if self._is_run_missing:
                    self._halt_reason, self._is_run_missing = None, False
                if self._halt_reason is not None and not self._is_halt_saved:
                    # The write in `halt_run` has failed, and the other shards still serve.
                    with contextlib.suppress(RefusalError):
                        await self.halt_run(self._halt_reason)
                self._has_failed = False
                if not writes_lease:
                    continue
                self._first_view_time = min(self._first_view_time, time.monotonic())
                on_view()
            except StoreUnavailableError as error:
                if not self._has_failed:
                    logger.warning("no contact with the store: %s", error)
                self._has_failed = True
            except LedgerRollbackError as error:
                self._has_failed = True
                with contextlib.suppress(RefusalError):
                    await self.halt_run(str(error))
            except _MissingRunError as error:
                self._has_failed = True
                if self._halt_reason is None:
                    logger.error("ledger_rollback: %s", error)
                    self._halt_reason, self._is_run_missing = str(error), True
            async with self._polled:
                self._polled.notify_all()
            await self._wait_for_next_renewal()

    async def _wait_for_next_renewal(self) -> None:
        if self._has_failed:
            await asyncio.sleep(RETRY_SECONDS)
            return
        interval_seconds = max(self.shard_count / MAX_FLEET_RENEWALS_PER_SECOND, MIN_RENEWAL_SECONDS)
        due_time = self._view_time + min(interval_seconds, MAX_RENEWAL_SECONDS)
        try:
            await asyncio.wait_for(self._refresh_requested.wait(), due_time - time.monotonic())
        except TimeoutError:
            return
        await asyncio.sleep(self._view_time + MIN_REFRESH_SECONDS - time.monotonic())

    async def _call_ledger(self, method: Callable[..., Result], *arguments: Any) -> Result:
        """Use the tracker's own thread, so that phones' requests cannot delay a renewal or a version."""
        return await asyncio.get_running_loop().run_in_executor(self._executor, method, *arguments)

    async def _renew_lease(self, lease: ShardLease, *, writes_lease: bool) -> None:
        start_time = time.monotonic()
        is_refresh = self._refresh_time >= self._view_time
        self._refresh_requested.clear()
        earlier_numbers = {stream: version.number for stream, version in self._versions.items()}
        try:
            if not writes_lease:
                await self._call_ledger(self._ledger.cancel_drain, lease.shard_id)
            view = await self._call_ledger(self._ledger.renew_lease, lease if writes_lease else None)
        except LedgerRollbackError as error:
            raise _MissingRunError(str(error)) from None
        if view.run_state is not RunState.HALTED:
            await self._check_watermark(view)
        unverified_urls = self._find_unverified_urls(view, lease.url)
        aggregators = tuple(item for item in view.aggregators if item.url not in unverified_urls.values())
        self._aggregators.follow_view(dataclasses.replace(view, aggregators=aggregators), lease.shard_id)
        try:
            self._adopt_rotations(view.rotations)
            for stream, number in view.version_numbers.items():
                await self._reconcile_version(stream, number, earlier_numbers.get(stream, 0), is_refresh)
        except LedgerRollbackError:
            # After the halt, every renewal finds the same contradiction, which is no loss of contact.
            if not (self.has_view and self._is_halt_saved and view.run_state is RunState.HALTED):
                raise
        if view.revocation_count > self._revocation_count:
            await self._apply_revocations(lease.shard_id)
        if view.run_state is not RunState.HALTED:
            stamps = {stream: (version.number, version.digest) for stream, version in self._versions.items()}
            self._watermark.record_view(view, stamps)
        self.view = view
        self._unverified_urls = unverified_urls
        self._view_time = start_time

    def _find_unverified_urls(self, view: RunView, own_url: str) -> dict[bytes, str]:
        """Return the leases that appeared while this shard had no contact, and have not been renewed since.

        A physical backup has the original's store ID and leases. Their servers never renew them in the copy.
        """
        has_kept_contact = self.has_view and not self._has_failed
        known_urls = set(self.view.lease_urls.values()) if self.has_view else set()
        known_urls.difference_update(self._unverified_urls.values())
        return {
            renewal_id: url
            for renewal_id, url in view.lease_urls.items()
            if url != own_url
            and (renewal_id in self._unverified_urls if has_kept_contact else url not in known_urls)
        }

    async def _apply_revocations(self, shard_id: str) -> None:
        entries = await self._call_ledger(self._ledger.list_revocations, self._revocation_count)
        self.revoked_phone_ids.update(entry.phone_id for entry in entries if entry.is_revoked)
        indexed_entries = enumerate(entries, self._revocation_count)
        if orders := {index: entry for index, entry in indexed_entries if entry.shard_id in (None, shard_id)}:
            self._delete_references(orders)
        self._revocation_count += len(entries)

    async def _check_watermark(self, view: RunView) -> None:
        self._watermark.require_counts(view)
        if self.has_view:
            return
        for stream, (number, digest) in self._watermark.latest.versions.items():
            if await self._call_ledger(self._ledger.read_version_digest, stream, number) != digest:
                raise LedgerRollbackError(
                    f"the store lacks {stream} version {number}, which a shard has used"
                )

    def _adopt_rotations(self, rotations: tuple[Rotation, ...]) -> None:
        if rotations[: len(self._rotations)] != self._rotations:
            raise LedgerRollbackError("the store lacks a rotation of a secret that it had confirmed")
        if rotations != self._rotations:
            self._rotations = rotations
            self._apply_rotations(rotations)

    async def _reconcile_version(
        self, stream: Stream, stored_number: int, earlier_number: int, is_refresh: bool
    ) -> None:
        """Read a version that no aggregator delivers in time. `earlier_number` predates the renewal."""
        held = self._versions.get(stream)
        if held is None:
            self._adopt_version(await self._call_ledger(self._ledger.read_version, stream))
            return
        is_behind = stored_number > held.number and (is_refresh or not self._aggregators.has_aggregator)
        # After a failure, the store may hold another version under the same number.
        is_contradicted = stored_number < earlier_number or (
            self._has_failed
            and held.digest != await self._call_ledger(self._ledger.read_version_digest, stream, held.number)
        )
        if is_behind or is_contradicted:
            self._adopt_version(await self._call_ledger(self._ledger.read_latest_descendant, held))

    def _adopt_version(self, version: AdapterVersion) -> None:
        if version.stream in self._versions and version.number <= self._versions[version.stream].number:
            return
        self._versions[version.stream] = version
        _insert_bounded(self._digests[version.stream], version.number, version.digest)
        if version.stream is Stream.SHARD:
            self._pace.record_round(time.monotonic())
        else:
            max_count = max(CANONICAL_BUDGET_BYTES // len(version.canonical), 1)
            _insert_bounded(self._canonicals, version.number, version.canonical, max_count)

    def release_lease(self, shard_id: str) -> None:
        """Blocks until any renewal in progress has ended, so that it cannot restore the lease."""
        self._executor.submit(self._ledger.release_lease, shard_id).result()

    def get_canonical(self, version_number: int | None) -> bytes | None:
        """Return the canonical form of a phone version that this shard served recently."""
        if version_number is None or version_number not in self._canonicals:
            return None
        self._canonicals.move_to_end(version_number)
        return self._canonicals[version_number]

    def require_current(self) -> None:
        if self.is_halted:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, self._halt_reason or "the run is halted")
        if not self.is_current:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE)

    def require_complete_shard_list(self) -> None:
        """Refuse while shards that started together with this one may have yet to take their leases."""
        self.require_current()
        if time.monotonic() - self._first_view_time < START_DELAY_SECONDS:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE, "the list of shards is incomplete")

    async def refresh_view(self) -> None:
        """Return once the shard holds every version that was committed before this call."""
        self.require_current()
        call_time = self._refresh_time = time.monotonic()
        self._refresh_requested.set()
        while self._view_time <= call_time:
            with contextlib.suppress(TimeoutError):
                expiry_seconds = self._view_time + MAX_VIEW_AGE_SECONDS - time.monotonic()
                async with asyncio.timeout(expiry_seconds), self._polled:
                    await self._polled.wait()
            self.require_current()

    async def confirm_version(self, stream: Stream, number: int, digest: bytes) -> None:
        """Reach a version that a phone has seen, or halt the run if the ledger contradicts it."""
        self.require_current()
        if number > self._versions[stream].number and self._aggregators.has_aggregator:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PUSH_WAIT_SECONDS), self._polled:
                    await self._polled.wait_for(lambda: number <= self._versions[stream].number)
        if number > self._versions[stream].number:
            await self.refresh_view()
        stored_digest = self._digests[stream].get(number) or await self.store.call_ledger(
            self._ledger.read_version_digest, stream, number
        )
        if stored_digest != digest or number > self._versions[stream].number:
            await self.halt_run(f"the store lacks {stream} version {number}, which a phone has received")
        _insert_bounded(self._digests[stream], number, digest)

    async def halt_run(self, reason: str) -> NoReturn:
        if self._halt_reason is None or self._is_run_missing:
            if reason != self._halt_reason:
                logger.error("ledger_rollback: %s", reason)
            self._halt_reason, self._is_run_missing = reason, False
        try:
            await self.store.call_ledger(self._ledger.halt_run, reason)
        except RefusalError as error:
            self._is_run_missing |= error.code is RefusalCode.LEDGER_ROLLBACK
            raise
        self._is_halt_saved = True
        raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)


def _insert_bounded(
    cache: OrderedDict[int, bytes], number: int, value: bytes, max_count: int = MAX_CACHED_VERSION_COUNT
) -> None:
    cache[number] = value
    while len(cache) > min(max_count, MAX_CACHED_VERSION_COUNT):
        cache.popitem(last=False)
