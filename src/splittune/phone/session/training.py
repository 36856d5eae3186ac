"""A training session from `join` to `leave`, with its recovery from failures."""

import asyncio
import concurrent.futures
import contextlib
import logging
import math
import re
import time

from splittune.errors import (
    ByteLimitError,
    CertificateError,
    FrameError,
    ReferenceMismatchError,
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
)
from splittune.locales import LOCALE_PATTERN, normalize_locale
from splittune.model.batch import build_token_batch
from splittune.phone.client.byte_budget import MIN_REPLY_BYTES
from splittune.phone.client.retry_policy import (
    REQUEST_ERRORS,
    is_fatal_for_join,
    is_shard_failure,
    requires_join,
)
from splittune.phone.client.stopping import StopEvent, wait_for_future
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import Sample
from splittune.phone.session.byte_limit import require_step_budget
from splittune.phone.session.evaluation import evaluate_candidates
from splittune.phone.session.membership import MembershipClient
from splittune.phone.session.opening import build_dataset_event
from splittune.phone.step.scheduler import StepScheduler
from splittune.phone.step.stop_timing import STOP_TIMEOUT_SECONDS
from splittune.phone.step.updates import UpdateOutbox
from splittune.phone.step.window import StepWindow
from splittune.protocol.messages import LeaveReason
from splittune.threads import start_thread

MIN_PASS_COUNT = 2
MAX_UPDATE_DELAY_SECONDS = 5.0
"""Time since the last saved step beyond which the phone sends its summed gradient before it sleeps."""
FAILOVER_SECONDS = 4.0
"""A sleeping phone checks its shard this long before its next step, which hides part of a failover."""
MAX_CHECK_INTERVAL_SECONDS = 20.0

logger = logging.getLogger(__name__)


class TrainingSession:
    def __init__(
        self, context: SessionContext, max_epochs: int | None, epoch_interval_seconds: float
    ) -> None:
        self.retry_after_seconds: float | None = None
        """The hint that ended the session."""
        self.byte_limit_error: ByteLimitError | None = None
        """Set if `max_bytes` ended the session before it made progress."""
        self.has_joined = False
        self._context = context
        self._progress = context.run.progress
        self._plan = context.plan
        self._retries = context.retries
        self._max_epochs = max_epochs
        self._epoch_interval_seconds = epoch_interval_seconds
        self._has_evaluated_all = False
        self._membership = MembershipClient(context)
        self._outbox = UpdateOutbox(context)
        self._scheduler = StepScheduler(context, StepWindow(self._compute_max_depth()), self._outbox)

    @property
    def is_finished(self) -> bool:
        if self._progress.is_membership_ended or self._context.run.record.is_text_erased:
            return True
        if self._progress.is_evaluating:
            return self._has_evaluated_all
        return self._progress.is_run_closed or not self._plan.remaining_token_count

    @property
    def has_pending_update(self) -> bool:
        """Whether another session must send a phone update, even if no step is left."""
        has_ended = self._progress.is_run_closed or self._context.run.record.is_text_erased
        return self._has_unsent_gradient() and not (has_ended or self._progress.is_membership_ended)

    def run_until_stopped(self, stop_event: StopEvent | None) -> None:
        """The event loop has its own thread, because the caller's may run another, as in a notebook."""
        stop_request: concurrent.futures.Future[None] = concurrent.futures.Future()
        outcome = start_thread(lambda: asyncio.run(self._run_session(stop_request)), "phone-session")
        try:
            wait_for_future(outcome, stop_event)
        finally:
            stop_request.set_result(None)
            concurrent.futures.wait([outcome])
        outcome.result()

    async def _run_session(self, stop_future: concurrent.futures.Future[None]) -> None:
        stop_request = asyncio.wrap_future(stop_future)
        training = asyncio.create_task(self._train_with_retries())
        try:
            await asyncio.wait([training, stop_request], return_when=asyncio.FIRST_COMPLETED)
            deadline = asyncio.get_running_loop().time() + STOP_TIMEOUT_SECONDS
            if not training.done():
                training.cancel()
                await asyncio.wait([training])
            if not training.cancelled():
                return training.result()
            with contextlib.suppress(TimeoutError, *REQUEST_ERRORS):
                async with asyncio.timeout_at(deadline):
                    await self._leave_run()
        finally:
            self._context.client.close_connections()
            self._context.run.record_session_end()
            self._context.run.try_commit(self._scheduler.admissions.unstored_adapters)

    async def _train_with_retries(self) -> None:
        while self.retry_after_seconds is None:
            try:
                if not self._membership.is_joined:
                    await self._join_run()
                if self._progress.is_membership_ended:
                    return
                if self._progress.is_evaluating:
                    await self._run_evaluations()
                    return
                await self._outbox.encode_closed_sums()
                await self._run_steps()
                await self._outbox.close_sum()
                if self._outbox.unsent_update_count and self._membership.accepts_updates:
                    await self._leave_run()
                    return
                break
            except ByteLimitError as error:
                if not self._retries.success_time and (self.has_pending_update or not self.is_finished):
                    self.byte_limit_error = error
                break
            except (RefusalError, ShardUnreachableError, FrameError, ReferenceMismatchError) as error:
                if isinstance(error, CertificateError) and not (
                    error.is_retryable or self._membership.is_joined
                ):
                    # With a wrong clock, even a finished phone could never learn that the run has closed.
                    raise
                has_update = self._has_unsent_gradient() and self._membership.accepts_updates
                if self.is_finished and not (has_update or self._context.state.identity.unconfirmed_batches):
                    # The request only asked for the run's state.
                    return
                await self._recover_from_failure(error)
        # Without this request, the shard frees the phone's resources after a timeout.
        with contextlib.suppress(*REQUEST_ERRORS):
            await self._leave_run()

    async def _run_steps(self) -> None:
        while not self._progress.is_run_closed and (delay_seconds := await self._run_scheduler()):
            if delay_seconds > self._context.settings.max_wait_seconds:
                self.retry_after_seconds = delay_seconds
                return
            await self._sleep_and_rejoin(delay_seconds)

    async def _run_scheduler(self) -> float | None:
        self._plan.rebuild_queue()
        batch_id = self._plan.next_batch_id if self._context.client.budget.is_limited else None
        with require_step_budget(self._context, self._read_samples(batch_id) if batch_id else []):
            return await self._scheduler.run_steps()

    async def _run_evaluations(self) -> None:
        batch_ids = (
            [] if self._context.run.record.is_text_erased else list(self._context.run.list_planned_batches())
        )
        if self._context.state.identity.former_role == "train":
            logger.warning(
                "role is evaluate, but this phone may have trained before, so it evaluates nothing"
            )
            batch_ids = []
        samples = [sample for batch_id in batch_ids for sample in self._read_samples(batch_id)]
        counts = self._context.run.record.locale_counts
        locale = normalize_locale(max(counts, key=counts.__getitem__, default=""))
        locale = locale if re.match(LOCALE_PATTERN, locale) else ""
        while (delay_seconds := await evaluate_candidates(self._context, samples, locale)) is not None:
            self._retries.reset_failures()
            # Even a short hint only estimates the next candidate, and many of them may follow each other.
            if math.isfinite(self._context.settings.max_wait_seconds):
                self.retry_after_seconds = delay_seconds
                return
            await self._sleep_and_rejoin(delay_seconds)
        if samples and not self._progress.is_run_closed:
            # The run may have been sealed during the session. Only `join` reports that.
            await self._join_run()
        self._has_evaluated_all = True

    async def _recover_from_failure(self, error: Exception) -> None:
        """Sleep until a retry is due, or set `retry_after_seconds`, or raise if no retry can help."""
        was_joined = self._membership.is_joined
        if is_fatal_for_join(error) and not was_joined:
            raise error
        if requires_join(error):
            self._membership.record_failure(error)
        if isinstance(error, ShardUnreachableError):
            await self._sleep(self._retries.record_unreachable_shard(error, time.monotonic()))
        elif not isinstance(error, RefusalError):
            self._retries.record_invalid_attempt(error)
            self._context.client.close_connections()
        elif error.code is RefusalCode.RUN_CLOSED:
            # In a private run, the refusal can also mean the participation limit. The next `join` tells.
            if self._context.runtime.settings.training.differential_privacy.is_enabled:
                self._plan.cancel_unsaved_steps()
            else:
                self._context.run.record_closure()
        else:
            may_wait = self._retries.record_refusal(error, time.monotonic())
            if was_joined and requires_join(error) and self._retries.take_immediate_retry():
                return
            if may_wait:
                await self._sleep(error.retry_after_seconds)
            else:
                self.retry_after_seconds = error.retry_after_seconds

    async def _sleep_and_rejoin(self, seconds: float) -> None:
        await self._sleep(seconds)
        if not self._membership.is_joined:
            await self._join_run()

    async def _sleep(self, seconds: float) -> None:
        """Return early if the phone's shard fails or the run ends."""
        end_time = time.monotonic() + seconds
        self._context.workers.trim_heap()
        if self._membership.is_joined:
            if end_time - (self._retries.success_time or end_time) > MAX_UPDATE_DELAY_SECONDS:
                await self._outbox.close_sum()
            try:
                while self._outbox.unsent_update_count:
                    await self._outbox.send_update()
            except REQUEST_ERRORS as error:
                is_silent = isinstance(error, ShardUnreachableError) and error.is_timeout
                if is_silent or (isinstance(error, RefusalError) and is_shard_failure(error)):
                    self._membership.record_failure(error)
                    return
        while self._membership.is_joined and not self._progress.is_run_closed:
            delay_seconds = min(end_time - FAILOVER_SECONDS - time.monotonic(), MAX_CHECK_INTERVAL_SECONDS)
            if delay_seconds < FAILOVER_SECONDS:
                break
            await asyncio.sleep(delay_seconds)
            if not await self._membership.check_shard():
                return
        await asyncio.sleep(end_time - time.monotonic())

    async def _join_run(self) -> None:
        has_other_work = self.is_finished or self._progress.is_evaluating or not self._outbox.is_empty
        await self._membership.join_run(is_deferrable=not (self.has_joined or has_other_work))
        if self._progress.is_membership_ended:
            return
        context = self._context
        will_train = not (self._progress.is_evaluating or self._progress.is_run_closed)
        if will_train and await context.marker.drop_repeated_text():
            context.history.record_dataset(build_dataset_event(context.run, 0, 0))
            await self._membership.join_run()  # It reports the smaller plan.
        if not self.has_joined:
            if self._max_epochs is not None:
                self._plan.limit_epochs(self._max_epochs)
            self._plan.spread_epochs(self._epoch_interval_seconds, time.time())
        self.has_joined = True
        budget = self._context.client.budget
        if budget.is_limited and not budget.control_bytes:
            body_bytes = await self._outbox.estimate_update_bytes() + 2 * MIN_REPLY_BYTES
            budget.control_bytes = budget.count_wire_bytes(body_bytes, needs_handshake=True)

    async def _leave_run(self) -> None:
        """Send the remaining updates, the last one with `leave`."""
        if not self._membership.is_joined:
            return
        outbox = self._outbox
        await outbox.close_sum()
        if not self._membership.accepts_updates:
            outbox.discard_updates()
        if outbox.is_empty and not self._progress.used_shard_ids:
            return
        while outbox.unsent_update_count > 1:
            await outbox.send_update()
        reason = LeaveReason.FINISHED if self.is_finished else LeaveReason.SESSION_ENDED
        with outbox.take_update() as update:
            reply = await self._membership.leave_run(reason, update)
        if update and (refusal := outbox.accept_reply(update, reply, precedes_commit=True)):
            raise refusal

    def _has_unsent_gradient(self) -> bool:
        return not self._outbox.is_empty or bool(self._context.run.list_replayed_batch_ids())

    def _read_samples(self, batch_id: bytes) -> list[Sample]:
        return self._context.build_samples(self._context.run.read_text(batch_id))

    def _compute_max_depth(self) -> int:
        settings, run = self._context.settings, self._context.run
        batches = run.list_planned_batches()
        if run.record.is_text_erased or not batches or run.expects_kill:
            return 1
        layout = build_token_batch(
            self._read_samples(max(batches, key=lambda key: batches[key].token_count))
        ).layout
        pass_count = settings.pass_budget_bytes // self._context.runtime.model.estimate_pass_bytes(layout)
        return min(settings.pipeline_depth, max(pass_count, MIN_PASS_COUNT))
