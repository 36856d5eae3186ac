"""The phone's side of one attempt of a step."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from splittune.codec.frames import read_frame_header
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.phone.client.byte_budget import ReservationError
from splittune.phone.client.transport import HandshakeError
from splittune.phone.context import SessionContext
from splittune.phone.history import CommitEvent, StepEndEvent
from splittune.phone.step.admission import AdmittedStep
from splittune.phone.step.computation import PhoneComputation
from splittune.protocol.messages import Receipt, StepReply, StepRequest, StepStage, VersionStamp
from splittune.references.chain import extend_reference

_UNSAVED_REFUSAL_CODES = (RefusalCode.RUN_PAUSED, RefusalCode.RUN_CLOSED, RefusalCode.AHEAD_OF_RUN)
"""The ledger refuses only an unsaved step with these. Other refusals may follow its commit."""


@dataclass(frozen=True, kw_only=True)
class AttemptResult:
    adapter_gradient: np.ndarray | None
    weighted_token_count: int
    compute_seconds: float


class SendStepRequest(Protocol):
    async def __call__(self, request_name: str, request: StepRequest, *, is_last: bool) -> StepReply:
        """Send `forward` or `backward`. `is_last` says that the reply should carry the receipt."""


async def run_attempt(
    context: SessionContext,
    attempt: AdmittedStep,
    send_request: SendStepRequest,
    record_receipt: Callable[[Receipt, VersionStamp | None], None],
) -> AttemptResult:
    """If an earlier attempt of the step was saved, the batch's reference stays unchanged."""
    step = attempt.step
    hooks = context.hooks
    compute = context.workers.run_computation
    computation = PhoneComputation(context.runtime, attempt.batch, attempt.adapters, attempt.coder_context)
    hooks.observe_samples(step.batch.samples)
    hooks.observe_stage(StepStage.ADMITTED)

    activation_frame = await compute(computation.run_forward)
    hidden_frame = head_frame = b""
    if computation.exchanges_head_tensors:
        reply = await send_request("forward", StepRequest(activation_frame), is_last=False)
        hooks.observe_stage(StepStage.FORWARD_DONE)
        hidden_frame = reply.frame
        head_frame = await compute(
            functools.partial(computation.run_head, hidden_frame, hooks.transform_gradient)
        )

    audit_rows = None
    with _record_sent_batch(context, step.batch_id):
        commit = _record_commit(context, attempt, computation, activation_frame, hidden_frame, head_frame)
        if not computation.exchanges_head_tensors:
            reply = await send_request("forward", StepRequest(activation_frame), is_last=True)
            hooks.observe_stage(StepStage.FORWARD_DONE)
        if reply.receipt is None:
            if reply.audit_sample_index is not None:
                audit_rows = computation.encode_audit_rows(reply.audit_sample_index)
            request = StepRequest(head_frame, audit_rows=audit_rows)
            reply = await send_request("backward", request, is_last=True)
            hooks.observe_stage(StepStage.BACKWARD_DONE)
    if reply.receipt is None or reply.receipt.step_index != step.index:
        raise FrameError(f"the last reply of step {step.index} does not carry its receipt")
    hooks.observe_stage(StepStage.COMMITTED)
    record_receipt(reply.receipt, reply.shard_version)

    is_saved_attempt = reply.receipt.attempt_id == attempt.attempt_id
    has_next_epoch = step.epoch_index + 1 < context.runtime.settings.training.epochs
    builds_link = is_saved_attempt and has_next_epoch
    result = await compute(functools.partial(computation.run_backward, reply.frame, builds_link))
    if result.link is not None:
        reference = extend_reference(attempt.coder_context.reference, *result.link)
        context.references.store_reference(step.batch.stored, reference)
    elif is_saved_attempt and (has_next_epoch or result.adapter_gradient is None):
        # Otherwise a replay may need the reference, until the step has its phone update.
        context.references.delete_references([step.batch_id])
    context.history.record_event(
        StepEndEvent(
            attempt_id=commit.attempt_id,
            epoch_index=step.epoch_index,
            cut_gradient_bytes=len(reply.frame),
            audit_bytes=len(audit_rows or b""),
            compute_seconds=round(computation.compute_seconds - commit.compute_seconds, 4),
            codec_seconds=round(computation.codec_seconds - commit.codec_seconds, 4),
        )
    )
    hooks.observe_stage(StepStage.REFERENCE_STORED)
    return AttemptResult(
        adapter_gradient=result.adapter_gradient,
        weighted_token_count=reply.weighted_token_count,
        compute_seconds=computation.compute_seconds,
    )


@contextlib.contextmanager
def _record_sent_batch(context: SessionContext, batch_id: bytes) -> Iterator[None]:
    """Count the batch as trained from now on, unless the body's error proves that its step is unsaved."""
    state = context.state
    if state.may_be_trained(batch_id):
        yield
        return
    context.report_sent_batch(batch_id)
    state.sent_batches.add_batch(batch_id)
    try:
        yield
    except (ReservationError, HandshakeError, RefusalError) as error:
        if not isinstance(error, RefusalError) or error.code in _UNSAVED_REFUSAL_CODES:
            state.sent_batches.remove_batch(batch_id)
        raise


def _record_commit(
    context: SessionContext,
    attempt: AdmittedStep,
    computation: PhoneComputation,
    activation_frame: bytes,
    hidden_frame: bytes,
    head_frame: bytes,
) -> CommitEvent:
    layout = attempt.batch.layout
    reference = attempt.coder_context.reference
    uplink_frames = [frame for frame in (activation_frame, head_frame) if frame]
    event = CommitEvent(
        step_index=attempt.step.index,
        attempt_id=attempt.attempt_id.hex(),
        epoch_index=attempt.step.epoch_index,
        batch_id=attempt.step.batch_id.hex(),
        sample_count=layout.sample_count,
        token_count=layout.token_count,
        row_count=layout.row_count,
        reference_version=reference.version,
        reference_digest=reference.digest.hex(),
        frame_bytes=[len(activation_frame), len(hidden_frame), len(head_frame), 0],
        keyframe_bytes=sum(len(frame) for frame in uplink_frames if read_frame_header(frame).is_keyframe),
        activation_error=computation.activation_error,
        compute_seconds=round(computation.compute_seconds, 4),
        codec_seconds=round(computation.codec_seconds, 4),
    )
    context.history.record_event(event)
    context.hooks.observe_stage(StepStage.BEFORE_COMMIT)
    return event
