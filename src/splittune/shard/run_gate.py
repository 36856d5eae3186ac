"""Decides from the shard's view of the run whether a request may start or continue."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from splittune.config.training import TrainingSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState, Stream
from splittune.protocol.messages import AdmitRequest, JoinRequest
from splittune.protocol.refusals import MIN_BACKOFF_SECONDS, draw_backoff_seconds
from splittune.run.credentials import Signer
from splittune.shard.drain import DrainState
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.run_tracker import RunTracker
from splittune.training.progress import RunProgress
from splittune.training.round_plan import RoundPlan, plan_rounds
from splittune.training.traffic_plan import TrafficPlanner

CONTACT_CHECK_INTERVAL_SECONDS = 0.1
MIN_PAUSE_HINT_SECONDS = 5.0
"""A pause ends a phone's session, so each retry costs a TLS handshake and a `join`."""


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
        self._timeouts: set[asyncio.Timeout] = set()
        self._outage_code: RefusalCode | None = None
        self._outage_start_time = 0.0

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
            progress = RunProgress(reported_token_count=0, acknowledged_token_count=0, phone_count=0)
            return plan_rounds(self._settings, progress, 0, 0)
        view = self.tracker.view
        return plan_rounds(
            self._settings,
            view.progress,
            sum(lease.computing_token_count for lease in self.tracker.shards),
            sum(lease.admitted_token_count for lease in self.tracker.shards),
            phone_end_token_count=self.plan_traffic(view.progress).phone_end_token_count,
        )

    def require_open_run(self) -> None:
        """Refuse unless a step may start."""
        self.tracker.require_current()
        self.require_future_steps()
        if code := self._find_outage():
            raise build_retryable_refusal(code)

    def require_future_steps(self) -> None:
        """Refuse if the shard will never start another step."""
        if self.tracker.has_view and self.is_run_closed:
            raise RefusalError(RefusalCode.RUN_CLOSED, "the run is finished")
        if self._drain.is_draining:
            raise build_retryable_refusal(RefusalCode.SHARD_DRAINING)

    def draw_outage_hint(self, code: RefusalCode) -> float | None:
        """Return the hint in seconds for a refusal with `code`, or None if no such outage is in progress."""
        if code is not self._update_outage():
            return None
        min_seconds = MIN_PAUSE_HINT_SECONDS if code is RefusalCode.RUN_PAUSED else MIN_BACKOFF_SECONDS
        return draw_backoff_seconds(time.monotonic() - self._outage_start_time, min_seconds)

    def _update_outage(self) -> RefusalCode | None:
        code = self._find_outage()
        if code is not self._outage_code:
            self._outage_code = code
            self._outage_start_time = time.monotonic()
        return code

    def _find_outage(self) -> RefusalCode | None:
        if not self.tracker.is_current:
            return RefusalCode.STORE_UNAVAILABLE
        if self._drain.is_draining:
            return RefusalCode.SHARD_DRAINING
        view = self.tracker.view
        if view.run_state is RunState.PAUSED or self.is_finishing:
            return RefusalCode.RUN_PAUSED
        if view.unclaimed_token_counts[Stream.SHARD] > self.compute_round_plan().max_unclaimed_token_count:
            return RefusalCode.AGGREGATION_BACKLOG
        return None

    async def confirm_versions(self, request: JoinRequest | AdmitRequest) -> None:
        """Return once the shard's versions are at least the phone's. Halts the run if the store lacks one."""
        self.tracker.require_current()
        stamps = {Stream.PHONE: request.highest_phone_version, Stream.SHARD: request.highest_shard_version}
        for stream, stamp in stamps.items():
            if stamp is not None:
                self._signer.verify_version(stream, stamp)
                await self.tracker.confirm_version(stream, stamp.number, stamp.digest)

    @contextlib.asynccontextmanager
    async def require_store_contact(self) -> AsyncIterator[None]:
        """Cancel the body with `store_unavailable` once the view expires, so that its phone can fail over."""
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts.add(timeout)
                try:
                    yield
                finally:
                    self._timeouts.discard(timeout)
        except TimeoutError:
            self.tracker.require_current()
            raise build_retryable_refusal(RefusalCode.STORE_UNAVAILABLE) from None

    async def monitor_store_contact(self) -> NoReturn:
        while True:
            await asyncio.sleep(CONTACT_CHECK_INTERVAL_SECONDS)
            self._update_outage()
            while self._timeouts and not self.tracker.is_current:
                self._timeouts.pop().reschedule(0.0)
