"""The shard's side of an admitted step."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, field

import numpy as np
import torch
from msgspec.structs import replace

from splittune.codec.error_bound import require_finite
from splittune.codec.frames import read_frame_header
from splittune.codec.interface import TensorKind
from splittune.errors import ReferenceMismatchError, RefusalCode, RefusalError
from splittune.futures import run_by_size
from splittune.monitoring import DurationHistogram, create_counters
from splittune.protocol.messages import StepReply, StepRequest, StepStage
from splittune.shard.admission.queue import Outcome
from splittune.shard.step.attempts import Attempt, AttemptTable
from splittune.shard.step.coder_processes import CodecSource, CoderCall, CoderProcesses
from splittune.shard.step.error_audit import ErrorAuditor
from splittune.shard.step.grants import GrantService
from splittune.shard.step.model_passes import PassInput, PassKind
from splittune.shard.step.references import StepReferences
from splittune.shard.step.updates import GradientResult, UpdateService
from splittune.shard.step.worker_pool import WorkerPool
from splittune.training.shard_coder import DecodedInputs, ShardCoder
from splittune.training.update_weight import count_weighted_tokens

COUNTER_NAMES = (
    "acknowledged_steps_total",
    "acknowledged_tokens_total",
    "acknowledged_rows_total",
    "implausible_steps_total",
    "keyframe_bytes_total",
    "keyframe_steps_total",
)


@dataclass(frozen=True, kw_only=True)
class StepService:
    attempts: AttemptTable
    grants: GrantService
    workers: WorkerPool
    coders: CoderProcesses
    codec_source: CodecSource
    vocabulary_size: int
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
        context, layout = attempt.context, attempt.context.layout
        audit_sample_index = self.auditor.choose_sample(layout)
        with contextlib.ExitStack() as stack:
            call_coder = stack.enter_context(self.coders.open_coder(self.codec_source, context))
            activation, inputs = await call_coder(ShardCoder.decode_forward_request, activation_frame)
            needs_head_gradient = inputs is None

            hidden_frame = b""
            preparation = None
            if needs_head_gradient:
                hidden_frame = await self._run_first_pass(attempt, call_coder, activation)
                preparation = asyncio.create_task(self._prepare_correction(attempt, call_coder))
                stack.callback(preparation.cancel)
            self.observe_stage(StepStage.FORWARD_DONE)

            head_gradient_frame = None
            if needs_head_gradient or audit_sample_index is not None:
                backward = yield StepReply(hidden_frame, audit_sample_index=audit_sample_index)
                if backward.frame:
                    head_gradient_frame = backward.frame
                    self._record_upload(attempt, head_gradient_frame)
                if audit_sample_index is not None:
                    decoded_rows = activation[layout.get_sample_rows(audit_sample_index)]
                    await self._audit_sample(attempt, decoded_rows, backward.audit_rows)

            self.attempts.release_unused_keyframe_bytes(attempt)
            expected_rows = None
            if preparation is not None and (expected_rows := await preparation) is None:
                expected_rows = await self._evaluate_phone_head(attempt, call_coder)
            if inputs is None or head_gradient_frame is not None:
                inputs = await call_coder(ShardCoder.decode_inputs, head_gradient_frame, expected_rows)
            cut_gradient, is_plausible, result = await self._run_gradient_pass(attempt, activation, inputs)
            encoding = asyncio.create_task(call_coder(ShardCoder.encode_reply, cut_gradient, is_plausible))
            stack.callback(encoding.cancel)
            self.observe_stage(StepStage.BACKWARD_DONE)

            receipt, shard_version = await self.updates.save_shard_update(attempt, result)
            self.attempts.remove_attempt(attempt, Outcome.COMPLETED)
            cut_gradient_frame, link, page = await encoding

        if receipt.attempt_id == attempt.offer.attempt_id:
            self._record_acknowledgement(attempt)
            if link is not None:
                await self.references.append_link(attempt, link)
            if page:
                await self.references.store_page(attempt, page)
        self.observe_stage(StepStage.REFERENCE_STORED)
        yield StepReply(
            cut_gradient_frame, receipt, shard_version, weighted_token_count=result.weighted_token_count
        )

    async def handle_request(self, attempt: Attempt, request: StepRequest) -> StepReply:
        """Answer a claimed attempt's request, with the phone update and the admission that it carries."""
        if request.admission is not None:
            self.references.prefetch_references(attempt.phone_id, request.admission.offers)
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
        attempt.checkpoint = request.checkpoint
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

    async def _run_first_pass(self, attempt: Attempt, call_coder: CoderCall, activation: np.ndarray) -> bytes:
        step = PassInput(attempt.context.layout, activation)
        output, _ = await self.workers.run_pass(attempt, PassKind.FIRST, step)
        return await call_coder(ShardCoder.encode_hidden, output.rows)

    async def _prepare_correction(self, attempt: Attempt, call_coder: CoderCall) -> np.ndarray | None:
        """Runs while the phone evaluates its head. After a refusal, the next request does this work."""
        with contextlib.suppress(RefusalError):
            return await self._evaluate_phone_head(attempt, call_coder)
        return None

    async def _evaluate_phone_head(self, attempt: Attempt, call_coder: CoderCall) -> np.ndarray:
        step = PassInput(attempt.context.layout, await call_coder(ShardCoder.decode_hidden))
        output, _ = await self.workers.run_pass(attempt, PassKind.PHONE_HEAD, step)
        return output.rows

    async def _run_gradient_pass(
        self, attempt: Attempt, activation: np.ndarray, inputs: DecodedInputs
    ) -> tuple[np.ndarray, bool, GradientResult]:
        """Return the cut gradient, whether the head gradient is plausible, and what the shard commits."""
        layout, needs_cut_gradient = attempt.context.layout, attempt.context.sends_cut_gradient
        step = PassInput(layout, activation, inputs.label_term, inputs.gradient_sample, needs_cut_gradient)
        output, version = await self.workers.run_pass(attempt, PassKind.GRADIENT, step)
        if needs_cut_gradient:
            # A step whose reply cannot be encoded must fail before its commit.
            await run_by_size(output.rows.nbytes, require_finite, output.rows, TensorKind.CUT_GRADIENT.name)
        is_plausible = inputs.is_plausible and output.is_plausible
        self._counters["implausible_steps_total"] += not is_plausible
        weighted_token_count = count_weighted_tokens(layout, output.loss_sum, self.vocabulary_size)
        weighted_token_count = math.ceil(self.grants.compute_share_factor(attempt) * weighted_token_count)
        result = GradientResult(
            version=version,
            adapter_gradient=output.adapter_gradient,
            loss_sum=output.loss_sum,
            weighted_token_count=weighted_token_count if is_plausible else 0,
        )
        return output.rows, is_plausible, result

    async def _audit_sample(
        self, attempt: Attempt, decoded_rows: np.ndarray, audit_rows: bytes | None
    ) -> None:
        try:
            self.auditor.check_sample(torch.from_numpy(decoded_rows), audit_rows)
        except RefusalError:
            await self.references.delete_reference(attempt)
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
