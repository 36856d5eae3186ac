"""The phone's side of one attempt of a step."""

import contextlib
import secrets
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import torch

from splittune.codec.frames import read_frame_header
from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.errors import FrameError, ReferenceMismatchError
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.phone.client import ShardClient
from splittune.phone.history import CommitEvent, GrantEvent, HistoryWriter
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.schedule import Step
from splittune.phone.storage import Progress, Snapshot
from splittune.phone.transport import Connection
from splittune.protocol.messages import (
    ATTEMPT_ID_BYTES,
    AdmitRequest,
    CommitRequest,
    FrameReply,
    Grant,
    Receipt,
    StepStage,
)
from splittune.references.cache import ReferenceCache
from splittune.references.chain import compute_root_digest, extend_reference

Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class PhoneHooks:
    """Ways for the embedding program to pace and observe a phone."""

    enter_compute: Callable[[], AbstractContextManager[object]] = contextlib.nullcontext
    """Entered around each stretch of computation."""
    observe_stage: Callable[[StepStage], None] = lambda stage: None


@dataclass(frozen=True, kw_only=True)
class Attempt:
    step: Step
    attempt_id: bytes
    batch: TokenBatch
    reference: Reference
    adapters: torch.Tensor
    next_step_time: float | None
    """Monotonic time at which the next step is due, or None if the shard has no queue."""


class _CpuTimer:
    """Processor time of one attempt."""

    def __init__(self, hooks: PhoneHooks) -> None:
        self.compute_seconds = 0.0
        self.codec_seconds = 0.0
        self._hooks = hooks

    @contextlib.contextmanager
    def time_compute(self) -> Iterator[None]:
        with self._hooks.enter_compute():
            start_seconds = time.thread_time()
            yield
            self.compute_seconds += time.thread_time() - start_seconds

    def call_codec(self, function: Callable[..., Result], *arguments: Any) -> Result:
        start_seconds = time.thread_time()
        result = function(*arguments)
        self.codec_seconds += time.thread_time() - start_seconds
        return result


@dataclass(frozen=True, kw_only=True)
class StepRunner:
    runtime: PhoneRuntime
    snapshot: Snapshot
    progress: Progress
    client: ShardClient
    references: ReferenceCache
    history: HistoryWriter
    hooks: PhoneHooks

    @property
    def phone_id(self) -> bytes:
        assert self.progress.enrolment is not None
        return self.progress.enrolment.phone_id

    def request_admission(
        self,
        connection: Connection,
        step: Step,
        *,
        may_wait: bool,
        expired_attempt_count: int,
    ) -> Attempt:
        """Obtain a slot, the agreed reference and the newest adapters. Calls must not overlap."""
        bundle, progress = self.runtime.bundle, self.progress
        assert progress.highest_version is not None
        profile_digest = bytes.fromhex(bundle.manifest.profile_digest)
        empty = Reference(
            digest=compute_root_digest(bundle.run_id, profile_digest, self.phone_id, step.batch_id)
        )
        key = self._derive_reference_key(step)
        offered = self.references.load(self.phone_id, step.batch_id, empty.digest, key) or empty
        batch = build_token_batch(step.samples)
        request = AdmitRequest(
            attempt_id=secrets.token_bytes(ATTEMPT_ID_BYTES),
            step_index=step.index,
            epoch_index=step.epoch_index,
            batch_id=step.batch_id,
            sample_row_counts=list(batch.layout.sample_row_counts),
            reference_version=offered.version,
            reference_digest=offered.digest,
            reference_key=key,
            highest_version=progress.highest_version,
            held_version_number=progress.held_version_number,
            may_wait=may_wait,
            expired_attempt_count=expired_attempt_count,
            position=step.position,
        )
        grant = self.client.send_request(connection, "admit", request, Grant)
        delay_milliseconds = grant.next_step_delay_milliseconds
        next_step_time = None if delay_milliseconds is None else time.monotonic() + delay_milliseconds / 1000
        self.history.record_event(
            GrantEvent(
                step_index=step.index,
                attempt_id=request.attempt_id.hex(),
                shard_id=self.client.shard.shard_id,
                version_number=grant.version.number,
                version_digest=grant.version.digest.hex(),
                sync_bytes=len(grant.sync_frame or b""),
                offered_reference_version=offered.version,
                shard_reference_version=grant.reference_version,
                shard_reference_digest=grant.reference_digest.hex(),
            )
        )
        reference = offered if grant.reference_version else empty
        if (grant.reference_version, grant.reference_digest) != (reference.version, reference.digest):
            raise ReferenceMismatchError("the grant names a reference that the phone does not hold")
        adapters = self._sync_adapters(grant)
        self.hooks.observe_stage(StepStage.ADMITTED)
        return Attempt(
            step=step,
            attempt_id=request.attempt_id,
            batch=batch,
            reference=reference,
            adapters=adapters,
            next_step_time=next_step_time,
        )

    def _sync_adapters(self, grant: Grant) -> torch.Tensor:
        progress, adapter_codec = self.progress, self.runtime.codec.adapters
        if progress.highest_version is not None and grant.version.number < progress.highest_version.number:
            raise FrameError(f"the shard granted version {grant.version.number}, older than one already seen")
        canonical = progress.held_canonical
        # If decoding or the checksum fails, the next attempt downloads the whole adapters.
        progress.held_version_number = None
        if grant.sync_frame is not None:
            canonical = adapter_codec.decode_sync(
                grant.sync_frame, canonical if grant.sync_uses_held_version else None
            )
        if canonical is None or zlib.crc32(canonical) != grant.adapter_checksum:
            raise FrameError("the synchronized adapters do not match adapter_checksum")
        progress.highest_version, progress.held_canonical = grant.version, canonical
        progress.held_version_number = grant.version.number
        return adapter_codec.dequantize(canonical)

    def run_attempt(
        self, connection: Connection, attempt: Attempt, wait_for_previous: Callable[[], Receipt | None]
    ) -> Receipt:
        """Run an admitted attempt. It commits once `wait_for_previous` returns the last step's receipt."""
        model, codec, step, layout = (
            self.runtime.model,
            self.runtime.codec,
            attempt.step,
            attempt.batch.layout,
        )
        timer, random_generator = _CpuTimer(self.hooks), np.random.default_rng()
        context = StepContext(
            layout=layout,
            reference=attempt.reference,
            epoch_index=step.epoch_index,
            random_generator=random_generator,
        )
        activation_frame = hidden_frame = head_frame = b""
        audit_rows = None

        with timer.time_compute():
            coder = timer.call_codec(codec.open_step, context)
            forward_pass = model.forward(attempt.batch, attempt.adapters)
            activation_frame = timer.call_codec(coder.encode, TensorKind.CUT_ACTIVATION, forward_pass.output)
        reply = self.client.send_request(
            connection, f"forward/{attempt.attempt_id.hex()}", activation_frame, FrameReply
        )
        if reply.audit_sample_index is not None:
            if reply.audit_sample_index >= layout.sample_count:
                raise FrameError(f"audit_sample_index is {reply.audit_sample_index}, past the last sample")
            audit_rows = encode_half_precision(
                forward_pass.output[layout.get_sample_rows(reply.audit_sample_index)]
            )
        self.hooks.observe_stage(StepStage.FORWARD_DONE)

        if coder.exchanges_head_tensors:
            hidden_frame = reply.frame
            with timer.time_compute():
                final_hidden = timer.call_codec(coder.decode, TensorKind.FINAL_HIDDEN, hidden_frame)
                _, head_gradient = model.head.compute_loss_gradient(final_hidden, attempt.batch)
                head_frame = timer.call_codec(coder.encode, TensorKind.HEAD_GRADIENT, head_gradient)
                del final_hidden, head_gradient
            reply = self.client.send_request(
                connection, f"backward/{attempt.attempt_id.hex()}", head_frame, FrameReply
            )
            self.hooks.observe_stage(StepStage.BACKWARD_DONE)

        with timer.time_compute():
            cut_gradient = timer.call_codec(coder.decode, TensorKind.CUT_GRADIENT, reply.frame)
            gradient = (
                forward_pass.backward(cut_gradient)
                if cut_gradient.any()
                else torch.zeros_like(attempt.adapters)
            )
            gradient_frame = timer.call_codec(codec.adapters.encode_gradient, gradient, random_generator)
            link, activation_error = timer.call_codec(coder.build_link), coder.max_activation_error
            del forward_pass, cut_gradient, coder

        request = CommitRequest(
            attempt.attempt_id, step.index, wait_for_previous(), gradient_frame, audit_rows
        )
        uplink_frames = [frame for frame in (activation_frame, head_frame) if frame]
        self.history.record_event(
            CommitEvent(
                step_index=step.index,
                attempt_id=attempt.attempt_id.hex(),
                epoch_index=step.epoch_index,
                batch_id=step.batch_id.hex(),
                sample_count=layout.sample_count,
                token_count=layout.token_count,
                row_count=layout.row_count,
                reference_version=attempt.reference.version,
                reference_digest=attempt.reference.digest.hex(),
                frame_bytes=[
                    len(frame) for frame in (activation_frame, hidden_frame, head_frame, reply.frame)
                ],
                keyframe_bytes=sum(
                    len(frame) for frame in uplink_frames if read_frame_header(frame).is_keyframe
                ),
                adapter_gradient_bytes=len(gradient_frame),
                audit_bytes=len(audit_rows or b""),
                activation_error=activation_error,
                compute_seconds=round(timer.compute_seconds, 4),
                codec_seconds=round(timer.codec_seconds, 4),
            )
        )
        self.hooks.observe_stage(StepStage.BEFORE_COMMIT)
        receipt = self.client.send_request(connection, "commit", request, Receipt)
        self.hooks.observe_stage(StepStage.COMMITTED)

        is_last_epoch = step.epoch_index + 1 == self.runtime.settings.training.epochs
        if link is not None and receipt.attempt_id == attempt.attempt_id and not is_last_epoch:
            reference = extend_reference(attempt.reference, *link)
            self.references.store(self.phone_id, step.batch_id, reference, self._derive_reference_key(step))
        self.hooks.observe_stage(StepStage.REFERENCE_STORED)
        return receipt

    def _derive_reference_key(self, step: Step) -> bytes:
        return self.snapshot.derive_key(b"reference" + step.batch_id)
