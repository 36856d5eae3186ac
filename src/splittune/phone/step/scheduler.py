"""A phone's concurrent steps. All of its state belongs to the session's event loop."""

import asyncio
import contextlib
import dataclasses
import functools
import time
import traceback
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from splittune.errors import (
    ByteLimitError,
    FrameError,
    ReferenceMismatchError,
    RefusalCode,
    RefusalError,
)
from splittune.phone.client.byte_budget import HEAD_BYTES
from splittune.phone.client.retry_policy import REQUEST_ERRORS, is_shard_failure, requires_join
from splittune.phone.client.shard_client import convert_refusal
from splittune.phone.context import SessionContext
from splittune.phone.history import build_refusal_event
from splittune.phone.step.admission import AdmissionClient, AdmittedStep, PendingAdmission
from splittune.phone.step.runner import run_step
from splittune.phone.step.stop_timing import compute_grace_seconds
from splittune.phone.step.turns import TurnExtender
from splittune.phone.step.updates import UpdateOutbox
from splittune.phone.step.window import PipelineLoad, StepWindow
from splittune.protocol.messages import AdmitReply, Message, StepReply, StepRequest
from splittune.protocol.refusals import RefusalKind, get_refusal_kind

RECOVERABLE_ERRORS = (*REQUEST_ERRORS, FrameError, ReferenceMismatchError)


@dataclass
class _RunningStep:
    attempt: AdmittedStep
    unsent_bytes: int | None = None
    """Of the request that is being uploaded. None until the cut activation is encoded."""
    wire_bytes: int = 0
    has_sent_last_request: bool = False
    is_saved: bool = False
    successor: tuple[PendingAdmission, AdmitReply] | None = None
    """The piggybacked admission. It waits for the receipt, which an audit delays by a request."""


class StepScheduler:
    """Keeps enough steps in flight to cover the link. One admission is open at a time."""

    def __init__(self, context: SessionContext, window: StepWindow, outbox: UpdateOutbox) -> None:
        self.admissions = AdmissionClient(context)
        self._context = context
        self._plan = context.plan
        self._window = window
        self._outbox = outbox
        self._turns = TurnExtender(self._send_extension)
        self._tasks: set[asyncio.Task[None]] = set()
        self._steps: dict[asyncio.Task[None], _RunningStep] = {}
        """In order of admission."""
        self._is_admitting = False
        self._is_sending_update = False
        self._is_stopping = False
        self._next_admission_time = 0.0
        self._error: BaseException | None = None
        self._changed = asyncio.Event()

    async def run_steps(self) -> float | None:
        """Run steps until none is in flight. Return the seconds until the next one, or None if none is left.

        After a failure no step starts, and it is raised once the others have ended. Call again to retry.
        A cancellation is final, and is delayed by `_finish_uploaded_steps`. Rebuild the plan's queue first.
        """
        self._next_admission_time = 0.0
        self._is_admitting = False
        self._is_sending_update = False
        self.admissions.dictionary.release_all_slots()
        extender = asyncio.create_task(self._turns.extend_turns())
        try:
            while self._error is None or isinstance(self._error, RECOVERABLE_ERRORS):
                delay_seconds = self._next_admission_time - time.monotonic()
                if self._error is None:
                    self._start_requests()
                if not self._tasks:
                    break
                self._changed.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds if delay_seconds > 0 else None):
                        await self._changed.wait()
            if self._error is not None:
                raise self._error
            return delay_seconds if delay_seconds > 0 and self._plan.next_batch_id else None
        except asyncio.CancelledError:
            await self._finish_uploaded_steps()
            raise
        finally:
            for task in (*self._tasks, extender):
                task.cancel()
            await asyncio.gather(*self._tasks, extender, return_exceptions=True)
            self._error = None

    async def _finish_uploaded_steps(self) -> None:
        """Wait briefly for the steps that the shard saves in any case, so that they get a phone update."""
        self._is_stopping = True
        for task in self._tasks:
            step = self._steps.get(task)
            if step is None or not step.has_sent_last_request or step.unsent_bytes:
                task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=compute_grace_seconds(self._window.admission_seconds))
        if self._error is not None and not isinstance(self._error, RECOVERABLE_ERRORS):
            raise self._error

    def _start_requests(self) -> None:
        if admission := self._open_admission(self._measure_load()):
            self._start_task(self._request_admission(admission))
        # An update is piggybacked on a step's request if one is due, and on `leave` if no step is left.
        has_due_request = any(not step.has_sent_last_request for step in self._steps.values())
        is_waiting = self._is_admitting and not has_due_request
        if is_waiting and self._outbox.unsent_update_count and not self._is_sending_update:
            self._is_sending_update = True
            self._start_task(self._send_update())

    def _measure_load(self) -> PipelineLoad:
        steps = self._steps.values()
        budget = self._context.client.budget
        return PipelineLoad(
            step_count=len(steps),
            unencoded_step_count=sum(step.unsent_bytes is None for step in steps),
            unsent_bytes=sum(step.unsent_bytes or 0 for step in steps),
            budget_bytes=budget.step_bytes if budget.is_limited else None,
        )

    def _open_admission(self, load: PipelineLoad) -> PendingAdmission | None:
        if self._is_admitting or time.monotonic() < self._next_admission_time or self._error is not None:
            return None
        steps = self._plan.take_steps(self._window.count_startable_steps(load))
        if not steps:
            return None
        self._is_admitting = True
        in_flight_steps = [step.attempt.step for step in self._steps.values() if not step.is_saved]
        new_steps = [step for step in in_flight_steps if not step.is_replay]
        return self.admissions.build_admission(
            steps,
            self._plan.remaining_token_count - sum(step.token_count for step in new_steps),
            self._context.run.remaining_step_count - len(new_steps),
            len(in_flight_steps),
        )

    def _open_piggybacked_admission(self, step: _RunningStep) -> PendingAdmission | None:
        """Offer a successor on the last request of the oldest step, if the window is full.

        On any other request, the open admission would delay one that the link needs sooner.
        """
        load = self._measure_load()
        oldest_step = next(other for other in self._steps.values() if not other.is_saved)
        if step is not oldest_step or load.step_count < self._window.max_depth:
            return None
        return self._open_admission(dataclasses.replace(load, step_count=load.step_count - 1, unsent_bytes=0))

    async def _request_admission(self, admission: PendingAdmission) -> None:
        first_step = admission.offered_steps[0].step
        timer_key = (first_step.batch_id, first_step.epoch_index)
        start_time = time.monotonic()
        if not self._steps:
            self._plan.start_times.setdefault(timer_key, start_time)
            self._context.workers.trim_heap()
        try:
            reply = await self._context.call_shard(
                "admit", admission.request, AdmitReply, step_count=len(self._steps) + 1
            )
        except RefusalError as refusal:
            if refusal.code is RefusalCode.AHEAD_OF_RUN:
                # The step is not due yet, so the wait is not part of its latency.
                self._plan.start_times.pop(timer_key, None)
            if not self._steps:
                raise
            self._close_admission(admission, 0, refusal)
        else:
            self._window.record_admission(time.monotonic() - start_time)
            await self._accept_admission(admission, reply, start_time)

    async def _accept_admission(
        self, admission: PendingAdmission, reply: AdmitReply, start_time: float
    ) -> None:
        if reply.grants:
            self._turns.timeout_seconds = reply.turn_timeout_milliseconds / 1000
            self._turns.start_turns(
                offer.attempt_id for offer in admission.request.offers[: len(reply.grants)]
            )
        attempts = await self.admissions.accept_grants(admission, reply)
        for attempt in attempts:
            self._plan.start_times.setdefault((attempt.step.batch_id, attempt.step.epoch_index), start_time)
            step = _RunningStep(attempt)
            self._steps[self._start_task(self._run_step(step))] = step
        if reply.next_step_delay_milliseconds is not None:
            self._next_admission_time = time.monotonic() + reply.next_step_delay_milliseconds / 1000
        refusal = None
        if reply.refusal is not None:
            refusal = convert_refusal(reply.refusal)
            self._context.history.record_event(build_refusal_event("admit", refusal, 0))
        self._close_admission(admission, len(attempts), refusal)

    def _close_admission(
        self, admission: PendingAdmission, grant_count: int, refusal: RefusalError | None
    ) -> None:
        self._is_admitting = False
        for offered in admission.offered_steps[grant_count:]:
            self._release_batch(offered.step.batch_id)
        ends_burst = time.monotonic() < self._next_admission_time
        self._window.record_grants(grant_count, len(admission.offered_steps), ends_burst=ends_burst)
        if refusal is None:
            return
        if get_refusal_kind(refusal) is not RefusalKind.QUEUED:
            raise refusal
        retry_time = time.monotonic() + refusal.retry_after_seconds
        self._next_admission_time = max(self._next_admission_time, retry_time)

    def _release_batch(self, batch_id: bytes) -> None:
        self.admissions.dictionary.release_slot(batch_id)
        self._plan.release_batch(batch_id)

    async def _run_step(self, step: _RunningStep) -> None:
        send_request = functools.partial(self._send_step_request, step)
        try:
            compute_seconds = await run_step(
                self._context, step.attempt, send_request, self._outbox, self.admissions.dictionary
            )
        except (RefusalError, FrameError, ReferenceMismatchError) as error:
            if get_refusal_kind(error) in (None, RefusalKind.INVALID):
                self._context.references.delete_reference(step.attempt.step.batch_id)
            raise
        self._window.record_step(compute_seconds, step.wire_bytes)

    async def _send_step_request(
        self, step: _RunningStep, request_name: str, request: StepRequest, *, is_last: bool
    ) -> StepReply:
        """Send a step's request, with a piggybacked admission and update if they are due."""
        if step.unsent_bytes is None:
            self._window.record_activation(len(request.frame))
        self._set_unsent_bytes(step, len(request.frame))
        step.has_sent_last_request = is_last
        self._turns.end_turn(step.attempt.offer.attempt_id)
        admission = self._open_piggybacked_admission(step) if is_last else None
        with self._outbox.take_update() as update:
            reply = await self._context.call_shard(
                f"{request_name}/{step.attempt.offer.attempt_id.hex()}",
                replace(request, admission=admission and admission.request, update=update),
                StepReply,
                step_count=len(self._steps) + (self._is_admitting and admission is None),
                on_progress=functools.partial(self._set_unsent_bytes, step),
            )
        step.is_saved = reply.receipt is not None
        if not step.is_saved:
            self._turns.start_turns([step.attempt.offer.attempt_id])
        step.wire_bytes += len(request.frame) + len(reply.frame) + HEAD_BYTES
        accept_update = functools.partial(self._outbox.accept_reply, precedes_commit=True)
        if update and reply.update and (refusal := accept_update(update, reply.update)):
            self._record_error(refusal)
        if admission is not None:
            step.successor = (admission, reply.admission or AdmitReply(()))
        if step.successor is not None and step.is_saved and not self._is_stopping:
            self._start_task(self._accept_admission(*step.successor, time.monotonic()))
        return reply

    async def _send_extension(self) -> None:
        self._window.record_extension()
        await self._context.call_shard("extend", Message(), Message)

    async def _send_update(self) -> None:
        await self._outbox.send_update()
        self._is_sending_update = False

    def _set_unsent_bytes(self, step: _RunningStep, byte_count: int) -> None:
        step.unsent_bytes = byte_count
        self._changed.set()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        task.add_done_callback(self._finish_task)
        self._tasks.add(task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if step := self._steps.pop(task, None):
            self._turns.end_turn(step.attempt.offer.attempt_id)
            self._release_batch(step.attempt.step.batch_id)
        if not task.cancelled() and (error := task.exception()):
            if isinstance(error, RECOVERABLE_ERRORS):
                # The traceback would keep the step's forward pass alive until a garbage collection.
                traceback.clear_frames(error.__traceback__)
            self._record_error(error)
        self._changed.set()

    def _record_error(self, error: BaseException) -> None:
        """Keep the first failure, unless a later one needs more than a retry."""
        if self._error is None or _rank_error(error) > _rank_error(self._error):
            self._error = error
        if is_shard_failure(error):
            for task in self._tasks:
                if task not in self._steps or not self._steps[task].is_saved:
                    task.cancel()


def _rank_error(error: BaseException) -> tuple[bool, bool, bool]:
    return not isinstance(error, RECOVERABLE_ERRORS), isinstance(error, ByteLimitError), requires_join(error)
