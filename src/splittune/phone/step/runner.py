"""The phone's side of one attempt of a step, from its grant to its share of a phone update."""

import functools
import time
from typing import Protocol

from splittune.codec.frames import read_frame_header
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.phone.client.byte_budget import ReservationError
from splittune.phone.client.transport import HandshakeError
from splittune.phone.context import SessionContext
from splittune.phone.history import CommitEvent, ReceiptEvent, RepetitionEvent, StepEndEvent
from splittune.phone.state.checkpoint import seal_checkpoint
from splittune.phone.step.admission import AdmittedStep
from splittune.phone.step.computation import PhoneComputation
from splittune.phone.step.dictionary import SessionDictionary
from splittune.phone.step.updates import UpdateOutbox
from splittune.protocol.messages import ListedStep, StepReply, StepRequest, StepStage, VersionStamp
from splittune.references.chain import extend_reference

_UNSAVED_REFUSAL_CODES = (RefusalCode.RUN_PAUSED, RefusalCode.RUN_CLOSED, RefusalCode.AHEAD_OF_RUN)
"""The ledger refuses only an unsaved step with these. Other refusals may follow its commit."""


class SendStepRequest(Protocol):
    async def __call__(self, request_name: str, request: StepRequest, *, is_last: bool) -> StepReply:
        """Send `forward` or `backward`. `is_last` says that the reply should carry the receipt."""


async def run_step(
    context: SessionContext,
    attempt: AdmittedStep,
    send_request: SendStepRequest,
    outbox: UpdateOutbox,
    dictionary: SessionDictionary,
) -> float:
    """Return the processor time in seconds."""
    step, run, hooks = attempt.step, context.run, context.hooks
    compute = context.workers.run_computation
    computation = PhoneComputation(context.runtime, attempt.batch, attempt.adapters, attempt.coder_context)
    if step.is_replay:
        # One try, so that a replay which cannot succeed delays no other step.
        run.batches[step.batch_id].replay_step_index = None
        run.try_commit()
    hooks.observe_samples(attempt.samples)
    hooks.observe_stage(StepStage.ADMITTED)

    # The forward pass and the loss.
    activation_frame = await compute(computation.run_forward)
    hidden_frame = head_frame = b""
    if computation.exchanges_head_tensors:
        reply = await send_request("forward", StepRequest(activation_frame), is_last=False)
        hooks.observe_stage(StepStage.FORWARD_DONE)
        hidden_frame = reply.frame
        head_frame = await compute(
            functools.partial(computation.run_head, hidden_frame, hooks.transform_gradient)
        )

    # The batch counts as trained before any request can save it.
    is_first_request = not run.batches[step.batch_id].may_be_trained
    if is_first_request:
        context.report_sent_batch(step.batch_id)
        # A later session may give the batch any index from `next_step_index` on.
        lowest_index = min(step.step_index, run.progress.next_step_index)
        with context.state.mark_sent(run.batches[step.batch_id], lowest_index):
            context.marker.commit_marks()
        context.history.record_event(RepetitionEvent(repeated_token_count=run.repeated_token_count))
    commit = _build_commit_event(attempt, computation, activation_frame, hidden_frame, head_frame)
    context.history.record_event(commit)
    hooks.observe_stage(StepStage.BEFORE_COMMIT)

    # The shard's backward pass and its commit.
    audit_rows = None
    checkpoint = b"" if step.epoch_index else seal_checkpoint(context.state, run.run_id)
    try:
        if not computation.exchanges_head_tensors:
            request = StepRequest(activation_frame, checkpoint=checkpoint)
            reply = await send_request("forward", request, is_last=True)
            hooks.observe_stage(StepStage.FORWARD_DONE)
        if reply.receipt is None:
            if reply.audit_sample_index is not None:
                audit_rows = computation.encode_audit_rows(reply.audit_sample_index)
            request = StepRequest(head_frame, audit_rows=audit_rows, checkpoint=checkpoint)
            reply = await send_request("backward", request, is_last=True)
            hooks.observe_stage(StepStage.BACKWARD_DONE)
    except (ReservationError, HandshakeError, RefusalError) as error:
        if is_first_request and (not isinstance(error, RefusalError) or error.code in _UNSAVED_REFUSAL_CODES):
            run.record_unsent(step.batch_id)
        raise
    if reply.receipt is None or reply.receipt.step_index != step.step_index:
        raise FrameError(f"the last reply of step {step.step_index} does not carry its receipt")
    hooks.observe_stage(StepStage.COMMITTED)
    if reply.frame:
        run.record_cut_gradient()
    if step.is_replay:
        context.plan.start_times.pop((step.batch_id, step.epoch_index), None)
        context.retries.record_success(time.monotonic())
    else:
        if reply.frame and may_replay(context):
            run.batches[step.batch_id].replay_step_index = step.step_index
        record_receipt(
            context, ListedStep(reply.receipt, step.batch_id, step.epoch_index), reply.shard_version
        )

    # The phone's backward pass. If an earlier attempt was saved, the batch's reference stays unchanged.
    is_saved_attempt = reply.receipt.attempt_id == attempt.offer.attempt_id
    if is_saved_attempt and attempt.page_plan and (page := await compute(computation.build_page)):
        dictionary.store_page(attempt.page_plan, page)
    has_next_epoch = step.epoch_index + 1 < run.record.epoch_count
    result = await compute(
        functools.partial(computation.run_backward, reply.frame, is_saved_attempt and has_next_epoch)
    )
    if result.link is not None:
        reference = extend_reference(attempt.coder_context.reference, *result.link)
        context.references.store_reference(step.batch_id, attempt.offer.reference_key, reference)
    elif is_saved_attempt or not has_next_epoch:
        context.references.delete_reference(step.batch_id)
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
    await outbox.add_gradient(attempt, result.adapter_gradient, reply.weighted_token_count)
    return computation.compute_seconds


def may_replay(context: SessionContext) -> bool:
    """A private run refuses a phone whose step is in the open round, or that has reached its limit."""
    return not context.runtime.settings.training.differential_privacy.is_enabled


def record_receipt(
    context: SessionContext, step: ListedStep, shard_version: VersionStamp | None = None
) -> None:
    """Record a saved step. One that this session has attempted is also committed and reported."""
    plan = context.plan
    plan.record_saved_step(step, shard_version)
    start_time = plan.start_times.pop((step.batch_id, step.epoch_index), None)
    if start_time is None:
        return
    context.history.record_event(
        ReceiptEvent(
            step_index=step.receipt.step_index,
            attempt_id=step.receipt.attempt_id.hex(),
            latency_seconds=round(time.monotonic() - start_time, 4),
            shard_version_number=shard_version.number if shard_version else None,
            shard_version_digest=shard_version.digest.hex() if shard_version else None,
        )
    )
    context.run.try_commit()
    context.retries.record_success(time.monotonic())
    context.observer.report_task(
        "training", 1 - plan.remaining_token_count / max(plan.planned_token_count, 1)
    )


def _build_commit_event(
    attempt: AdmittedStep,
    computation: PhoneComputation,
    activation_frame: bytes,
    hidden_frame: bytes,
    head_frame: bytes,
) -> CommitEvent:
    layout = attempt.batch.layout
    reference = attempt.coder_context.reference
    uplink_frames = [frame for frame in (activation_frame, head_frame) if frame]
    return CommitEvent(
        step_index=attempt.step.step_index,
        attempt_id=attempt.offer.attempt_id.hex(),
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
