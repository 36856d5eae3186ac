"""A shard's knowledge of one run: its state, its shards and the newest version of each stream."""

import asyncio
import contextlib
import logging
import math
import time
from collections import OrderedDict
from typing import NoReturn

from splittune.errors import RefusalCode, RefusalError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.operations import lifecycle
from splittune.ledger.records import AdapterVersion, RunState, RunView, ShardLease, Stream
from splittune.ledger.submissions import RunConstants
from splittune.protocol.round_pace import RoundPace
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.refusals import build_retryable_refusal

PUSH_WAIT_SECONDS = 0.25
"""A version that a phone has seen is looked up in the ledger unless it arrives within this time."""
START_DELAY_SECONDS = 1.5
"""The time in which shards that start to serve a run together report it."""
CANONICAL_BUDGET_BYTES = 128 * 2**20
"""Of all runs together."""
MAX_CACHED_VERSION_COUNT = 4096

logger = logging.getLogger(__name__)


class RunTracker:
    """Follows one run in the deployment's view. The versions that it serves never decrease."""

    constants: RunConstants
    _last_view: RunView

    def __init__(self, deployment: DeploymentTracker, run_id: bytes) -> None:
        self.deployment = deployment
        self.run_id = run_id
        self.store = deployment.store.select_run(run_id)
        self._versions: dict[Stream, AdapterVersion] = {}
        self._digests: dict[Stream, OrderedDict[int, bytes]] = {stream: OrderedDict() for stream in Stream}
        self._canonicals: OrderedDict[int, bytes] = OrderedDict()
        """Of the phone stream, by version number, least recently used first."""
        self._first_report_time = math.inf
        self._pace = RoundPace(time.monotonic())
        self._halt_reason: str | None = None
        self._watermark = self.store.leader.transport.watermark
        self._history_number = self._watermark.history_number
        self._is_stopped = False
        self._changed = asyncio.Condition()

    @property
    def view(self) -> RunView:
        """The last one, if the run has left the deployment."""
        return self.deployment.runs.get(self.run_id) or self._last_view

    @property
    def shards(self) -> tuple[ShardLease, ...]:
        return self.deployment.shard_list.run_shards.get(self.run_id, ())

    @property
    def is_excluded(self) -> bool:
        """Whether the leader finds this shard too slow. It then lists it as draining in the run alone."""
        lease = self.deployment.shard_list.leases.get(self.deployment.shard_id)
        return (
            lease is not None
            and not lease.is_draining
            and any(item.is_draining and item.shard_id == lease.shard_id for item in self.shards)
        )

    @property
    def shard_version(self) -> AdapterVersion:
        return self._versions[Stream.SHARD]

    @property
    def phone_version(self) -> AdapterVersion:
        return self._versions[Stream.PHONE]

    @property
    def has_view(self) -> bool:
        """Whether the shard has read all that it needs to serve the run."""
        return len(self._versions) == len(Stream)

    @property
    def is_current(self) -> bool:
        is_followed = self.has_view and not self._is_stopped
        return is_followed and self._halt_reason is None and self.deployment.has_recent_view

    @property
    def halt_reason(self) -> str | None:
        view = self.deployment.runs.get(self.run_id)
        is_halted = view is not None and view.run_state is RunState.HALTED
        return (
            self._halt_reason or self.deployment.halt_reason or ("the run is halted" if is_halted else None)
        )

    @property
    def round_seconds(self) -> float:
        return self._pace.get_round_seconds(time.monotonic())

    async def follow_run(self) -> None:
        """Receive both streams' versions from an aggregator. After its end, every request is refused."""
        try:
            await self._load_constants()
            await run_until_first_ends(self._follow_renewals(), *map(self._follow_versions, Stream))
        finally:
            self._is_stopped = True

    async def _load_constants(self) -> None:
        while True:
            if view := self.deployment.runs.get(self.run_id):
                self._last_view = view
                with contextlib.suppress(RefusalError):
                    self.constants = await self.store.call_ledger(lifecycle.read_run_constants)
                    return
            await self.deployment.wait_for_renewal()

    async def _follow_renewals(self) -> NoReturn:
        while True:
            await self.deployment.wait_for_renewal()
            # No halt ends within one history. The versions and the halt that this object holds are another's.
            has_halt_ended = _is_halted(self._last_view) and not _is_halted(self.view)
            if has_halt_ended or self._history_number != self._watermark.history_number:
                raise StoreUnavailableError("the store was replaced, so the shard loads the run again")
            self._last_view = self.view
            if self._first_report_time == math.inf and any(
                lease.shard_id == self.deployment.shard_id for lease in self.shards
            ):
                self._first_report_time = time.monotonic()
            if self._halt_reason is not None and self.view.run_state is not RunState.HALTED:
                # The write in `halt_run` has failed, and the other shards still serve.
                with contextlib.suppress(RefusalError):
                    await self.store.call_ledger(Ledger.halt_run, self._halt_reason)

    async def _follow_versions(self, stream: Stream) -> NoReturn:
        while True:
            held_number = self._versions[stream].number if stream in self._versions else -1
            if version := await self.deployment.aggregators.wait_for_version(
                self.run_id, stream, held_number
            ):
                self._adopt_version(version)
                async with self._changed:
                    self._changed.notify_all()

    def _adopt_version(self, version: AdapterVersion) -> None:
        self._versions[version.stream] = version
        _insert_bounded(self._digests[version.stream], version.number, version.digest)
        if version.stream is Stream.SHARD:
            self._pace.record_round(time.monotonic())
        else:
            max_count = max(
                CANONICAL_BUDGET_BYTES // max(len(self.deployment.runs), 1) // len(version.canonical), 1
            )
            _insert_bounded(self._canonicals, version.number, version.canonical, max_count)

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
        if reason := self.halt_reason:
            raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)
        if self.deployment.has_view and self.run_id not in self.deployment.runs:
            raise build_absence_refusal(self.run_id)
        if not self.is_current:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE)

    def require_complete_shard_list(self) -> None:
        """Refuse while shards that started together with this one may have yet to report the run."""
        self.require_current()
        if time.monotonic() - self._first_report_time < START_DELAY_SECONDS:
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE, "the list of shards is incomplete")

    async def refresh_view(self) -> None:
        """Return once the view has all that was committed before this call."""
        self.require_current()
        await self.deployment.refresh_view()
        self.require_current()

    async def confirm_version(
        self, stream: Stream, number: int, digest: bytes, stored_digest: bytes | None = None
    ) -> None:
        """Reach a version that a phone has seen, or halt the run if the ledger contradicts it.

        `stored_digest` is the ledger's, if the caller has read it.
        """
        self.require_current()
        if number > self._versions[stream].number:
            await self._wait_for_version(stream, number, PUSH_WAIT_SECONDS)
        stored_digest = (
            stored_digest
            or self._digests[stream].get(number)
            or await self.store.call_ledger(Ledger.read_version_digest, stream, number)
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
            logger.error("ledger_rollback in run %s: %s", self.run_id.hex(), reason)
            self._halt_reason = reason
        await self.store.call_ledger(Ledger.halt_run, reason)
        raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)


def build_absence_refusal(run_id: bytes) -> RefusalError:
    return RefusalError(RefusalCode.RUN_CLOSED, f"the deployment no longer has the run {run_id.hex()}")


def _is_halted(view: RunView) -> bool:
    return view.run_state is RunState.HALTED and not view.is_blocked


def _insert_bounded(
    cache: OrderedDict[int, bytes], number: int, value: bytes, max_count: int = MAX_CACHED_VERSION_COUNT
) -> None:
    cache[number] = value
    while len(cache) > min(max_count, MAX_CACHED_VERSION_COUNT):
        cache.popitem(last=False)
