"""Decides from the shard's view of the run whether a request may start or continue."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from splittune.config.training import TrainingSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState, Stream
from splittune.protocol.messages import AdmitRequest, JoinRequest, VersionStamp
from splittune.run.credentials import Signer
from splittune.shard.drain import DrainState
from splittune.shard.outage import OutageTimer
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.run_tracker import RunTracker
from splittune.training.progress import RunProgress
from splittune.training.round_plan import RoundPlan, plan_rounds
from splittune.training.traffic_plan import TrafficPlanner

CONTACT_CHECK_INTERVAL_SECONDS = 0.1
MIN_STORE_WAIT_SECONDS = 2.0
"""A request has this long also without a recent view, which a shard lacks for a moment after a pause."""

logger = logging.getLogger(__name__)


class RunGate:
    def __init__(
        self,
        settings: TrainingSettings,
        plan_traffic: TrafficPlanner,
        tracker: RunTracker,
        drain: DrainState,
        signer: Signer,
    ) -> None:
        self.tracker = tracker
        self.plan_traffic = plan_traffic
        self._settings = settings
        self._drain = drain
        self._signer = signer
        self._timeouts: dict[asyncio.Timeout, float] = {}
        """With the time from which each may expire, or 0 if it has no minimum."""
        self._is_excluded = False
        self._round_plan = plan_rounds(settings, RunProgress())
        self._plan_inputs: tuple[object, object] = (None, None)
        """The view and the shards of `_round_plan`. Both are immutable, and each renewal replaces them."""
        self.outage = OutageTimer(self._find_outage)

    @property
    def is_run_closed(self) -> bool:
        return self.tracker.view.run_state in (RunState.DRAINING, RunState.SEALED)

    @property
    def is_finishing(self) -> bool:
        """After the cool-down, phones end their sessions and send their updates before the run drains."""
        if not self.tracker.is_current:
            return False
        view = self.tracker.view
        return view.run_state is RunState.OPEN and view.progress.cool_down_fraction == 1

    def compute_round_plan(self) -> RoundPlan:
        if not self.tracker.has_view:
            return self._round_plan
        view, shards = self.tracker.view, self.tracker.shards
        if view is not self._plan_inputs[0] or shards is not self._plan_inputs[1]:
            self._plan_inputs = (view, shards)
            self._round_plan = plan_rounds(
                self._settings,
                view.progress,
                sum(lease.computing_token_count for lease in shards),
                sum(lease.admitted_token_count for lease in shards),
                phone_step_fraction=self.plan_traffic(view.progress).phone_step_fraction,
            )
        return self._round_plan

    def require_open_run(self) -> None:
        """Refuse unless a step may start."""
        self.tracker.require_current()
        self.require_future_steps()
        if code := self._find_outage():
            raise build_retryable_refusal(code)

    def require_future_steps(self) -> None:
        """Refuse if the phone must not wait for another step on this shard."""
        if self.tracker.has_view and self.is_run_closed:
            raise RefusalError(RefusalCode.RUN_CLOSED, "the run is finished")
        if self._drain.is_draining or self._is_excluded:
            raise build_retryable_refusal(RefusalCode.SHARD_DRAINING)

    def _find_outage(self) -> RefusalCode | None:
        if not self.tracker.is_current:
            return RefusalCode.STORE_UNAVAILABLE
        if self._drain.is_draining or self._is_excluded:
            return RefusalCode.SHARD_DRAINING
        view = self.tracker.view
        if view.run_state is RunState.PAUSED or self.is_finishing:
            return RefusalCode.RUN_PAUSED
        if view.unclaimed_token_counts[Stream.SHARD] > self.compute_round_plan().max_unclaimed_token_count:
            return RefusalCode.AGGREGATION_BACKLOG
        return None

    def verify_stamps(self, request: JoinRequest | AdmitRequest) -> dict[Stream, VersionStamp]:
        """Return the phone's versions. Raises FrameError if a signature is invalid."""
        self.tracker.require_current()
        held = {Stream.PHONE: request.highest_phone_version, Stream.SHARD: request.highest_shard_version}
        stamps = {stream: stamp for stream, stamp in held.items() if stamp is not None}
        for stream, stamp in stamps.items():
            self._signer.verify_version(stream, stamp)
        return stamps

    async def confirm_versions(self, request: AdmitRequest) -> None:
        """Return once the shard's versions are at least the phone's. Halts the run if the store lacks one."""
        for stream, stamp in self.verify_stamps(request).items():
            await self.tracker.confirm_version(stream, stamp.number, stamp.digest)

    @contextlib.asynccontextmanager
    async def require_store_contact(self, min_seconds: float = 0.0) -> AsyncIterator[None]:
        """Cancel the body with `store_unavailable` once the view expires, so that its phone can fail over.

        The body has at least `min_seconds`. Without them, a halt or the shard's exclusion also cancels it.
        """
        if not min_seconds:
            self.tracker.require_current()
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts[timeout] = min_seconds and time.monotonic() + min_seconds
                try:
                    yield
                finally:
                    self._timeouts.pop(timeout, None)
        except TimeoutError:
            self.tracker.require_current()
            code = RefusalCode.SHARD_DRAINING if self._is_excluded else RefusalCode.STORE_UNAVAILABLE
            raise build_retryable_refusal(code) from None

    async def monitor_store_contact(self) -> NoReturn:
        """Its end, when the shard stops serving the run, also cancels the waits."""
        try:
            while True:
                await asyncio.sleep(CONTACT_CHECK_INTERVAL_SECONDS)
                if self.tracker.is_excluded and not self._is_excluded:
                    logger.warning(
                        "the shard gives up its phones, because its passes are far slower than its peers'"
                    )
                self._is_excluded = self.tracker.is_excluded
                self.outage.update_outage()
                if not self.tracker.deployment.has_recent_view:
                    self._cancel_waits(time.monotonic())
                elif self._is_excluded or not self.tracker.is_current:
                    self._cancel_waits(0.0)
        finally:
            self._cancel_waits(math.inf)

    def _cancel_waits(self, now: float) -> None:
        for timeout in [timeout for timeout, min_time in self._timeouts.items() if min_time <= now]:
            del self._timeouts[timeout]
            timeout.reschedule(0.0)
