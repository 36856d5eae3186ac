"""The shard's side of an admitted step."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from splittune.codec.frames import read_frame_header
from splittune.errors import ReferenceMismatchError, RefusalCode, RefusalError
from splittune.monitoring import DurationHistogram, create_counters
from splittune.protocol.messages import StepReply, StepRequest, StepStage
from splittune.shard.admission.queue import Outcome
from splittune.shard.step.attempts import Attempt, AttemptTable
from splittune.shard.step.computation import ComputeResources, ShardComputation
from splittune.shard.step.error_audit import ErrorAuditor
from splittune.shard.step.grants import GrantService
from splittune.shard.step.references import StepReferences
from splittune.shard.step.updates import UpdateService
from splittune.shard.step.worker_pool import WorkerPool

COUNTER_NAMES = (
    "acknowledged_steps_total",
    "acknowledged_tokens_total",
    "acknowledged_rows_total",
    "keyframe_bytes_total",
    "keyframe_steps_total",
)


@dataclass(frozen=True, kw_only=True)
class StepService:
    attempts: AttemptTable
    grants: GrantService
    workers: WorkerPool
    resources: ComputeResources
    auditor: ErrorAuditor
    updates: UpdateService
    references: StepReferences
    observe_stage: Callable[[StepStage], None]
    _counters: Counter[str] = field(default_factory=lambda: create_counters(COUNTER_NAMES))
    _step_durations: DurationHistogram = field(default_factory=DurationHistogram)
    """Of acknowledged attempts, from the offer to the receipt."""

    async def _run_step(
        self, attempt: Attempt, activation_frame: bytes
    ) -> AsyncGenerator[StepReply, StepRequest]:
        """One attempt, from its cut activation to its receipt. Each `yield` is a reply to the phone."""
        self._record_upload(attempt, activation_frame)
        computation = ShardComputation(self.resources, attempt.context, activation_frame)
        audit_sample_index = self.auditor.choose_sample(attempt.context.layout)

        hidden_frame = b""
        preparation = None
        if computation.needs_head_gradient:
            hidden_frame = await self._run_first_pass(attempt, computation)
            preparation = asyncio.create_task(self._prepare_correction(attempt, computation))
        self.observe_stage(StepStage.FORWARD_DONE)

        head_gradient_frame = None
        if computation.needs_head_gradient or audit_sample_index is not None:
            backward = yield StepReply(hidden_frame, audit_sample_index=audit_sample_index)
            if backward.frame:
                head_gradient_frame = backward.frame
                self._record_upload(attempt, head_gradient_frame)
            if audit_sample_index is not None:
                await self._audit_sample(attempt, computation, audit_sample_index, backward.audit_rows)

        self.attempts.release_unused_keyframe_bytes(attempt)
        if preparation is not None:
            await preparation
        await self.workers.start_coding(attempt, computation.decode_inputs, head_gradient_frame)
        result = await self.workers.run_pass(attempt, computation.run_gradient_pass, is_gradient_pass=True)
        encoding = self.workers.start_coding(attempt, computation.encode_reply)
        self.observe_stage(StepStage.BACKWARD_DONE)

        receipt, shard_version = await self.updates.save_shard_update(attempt, result)
        self.attempts.remove_attempt(attempt, Outcome.COMPLETED)

        cut_gradient_frame, link = await encoding
        if receipt.attempt_id == attempt.offer.attempt_id:
            self._record_acknowledgement(attempt)
            if link is not None:
                await self.references.append_link(attempt, link)
        self.observe_stage(StepStage.REFERENCE_STORED)
        yield StepReply(
            cut_gradient_frame, receipt, shard_version, weighted_token_count=result.weighted_token_count
        )

    async def handle_request(self, attempt: Attempt, request: StepRequest) -> StepReply:
        """Answer a claimed attempt's request, with the phone update and the admission that it carries."""
        if request.update is None:
            return await self._advance_step(attempt, request)
        self.auditor.record_uplink(len(request.update.gradient_frame))
        reply, update_reply = await asyncio.gather(
            self._advance_step(attempt, request),
            self.updates.save_phone_update(attempt.phone_id, request.update),
        )
        return replace(reply, update=update_reply)

    def collect_metrics(self) -> dict[str, float]:
        return {**self._counters, **self._step_durations.collect_metrics("step_duration_seconds")}

    async def _advance_step(self, attempt: Attempt, request: StepRequest) -> StepReply:
        with self.attempts.remove_on_error(attempt):
            try:
                if attempt.replies is None:
                    attempt.replies = self._run_step(attempt, request.frame)
                    reply = await anext(attempt.replies)
                else:
                    reply = await attempt.replies.asend(request)
            except ReferenceMismatchError as error:
                raise RefusalError(RefusalCode.REFERENCE_MISMATCH, str(error)) from error
        if reply.receipt is None:
            self.attempts.expect_request(attempt, "backward", len(reply.frame))
        if request.admission is None:
            return reply
        admission = await self.grants.admit_steps(
            attempt.phone_id,
            request.admission,
            attempt.is_connected,
            may_wait=False,
            enclosing_reply_bytes=len(reply.frame),
        )
        return replace(reply, admission=admission)

    async def _run_first_pass(self, attempt: Attempt, computation: ShardComputation) -> bytes:
        await self.workers.start_coding(attempt, computation.decode_activation)
        hidden = await self.workers.run_pass(attempt, computation.run_first_pass, is_gradient_pass=False)
        return await self.workers.start_coding(attempt, computation.encode_hidden, hidden)

    async def _prepare_correction(self, attempt: Attempt, computation: ShardComputation) -> None:
        """Runs while the phone evaluates its head. After a refusal, the gradient pass does this work."""
        with contextlib.suppress(RefusalError):
            await self.workers.run_pass(
                attempt, lambda _: computation.prepare_correction(), is_gradient_pass=False
            )

    async def _audit_sample(
        self, attempt: Attempt, computation: ShardComputation, sample_index: int, audit_rows: bytes | None
    ) -> None:
        decoded_rows = await self.workers.start_coding(attempt, computation.decode_sample, sample_index)
        try:
            self.auditor.check_sample(decoded_rows, audit_rows)
        except RefusalError:
            await self.references.delete_batches(attempt.phone_id, [attempt.offer.batch_id])
            raise

    def _record_upload(self, attempt: Attempt, frame: bytes) -> None:
        self.auditor.record_uplink(len(frame))
        if read_frame_header(frame).is_keyframe:
            self.attempts.record_keyframe_bytes(attempt, len(frame))
            self._counters["keyframe_bytes_total"] += len(frame)

    def _record_acknowledgement(self, attempt: Attempt) -> None:
        self._counters["acknowledged_steps_total"] += 1
        self._counters["acknowledged_tokens_total"] += attempt.context.layout.token_count
        self._counters["acknowledged_rows_total"] += attempt.context.layout.row_count
        self._counters["keyframe_steps_total"] += attempt.context.reference.version == 0
        self._step_durations.record_duration(time.monotonic() - attempt.start_time)
