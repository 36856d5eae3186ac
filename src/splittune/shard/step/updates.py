"""Weighs and commits the updates of both streams, and signs their receipts."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from splittune.codec.interface import AdapterCodec
from splittune.config.training import ClipNorms
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.futures import run_by_size
from splittune.ledger.records import AdapterVersion, PhoneUpdate, ShardUpdate, StoredReceipt, Stream
from splittune.monitoring import DurationHistogram, create_counters
from splittune.protocol.messages import Receipt, StepStage, UpdateReply, UpdateRequest, VersionStamp
from splittune.run.credentials import Signer
from splittune.shard.refusals import build_refusal_message
from splittune.shard.run_gate import MIN_STORE_WAIT_SECONDS, RunGate
from splittune.shard.step.attempts import Attempt
from splittune.shard.step.group_commit import GroupCommitter
from splittune.training.update_weight import WeightedUpdate, weigh_update

MAX_LOSS_PER_TOKEN = 100.0
COUNTER_NAMES = (
    "clipped_updates_total",
    "duplicate_commits_total",
    "phone_updates_total",
    "phone_update_tokens_total",
)


@dataclass(frozen=True, kw_only=True)
class GradientResult:
    version: AdapterVersion
    adapter_gradient: np.ndarray
    loss_sum: float
    """Estimated on the shard, because the phone sees a coarse final hidden state, or none."""
    weighted_token_count: int


@dataclass(frozen=True, kw_only=True)
class UpdateService:
    signer: Signer
    gate: RunGate
    get_lease_number: Callable[[], int]
    committer: GroupCommitter
    adapter_codec: AdapterCodec
    clip_norms: ClipNorms
    observe_stage: Callable[[StepStage], None]
    _counters: Counter[str] = field(default_factory=lambda: create_counters(COUNTER_NAMES))
    _commit_durations: DurationHistogram = field(default_factory=DurationHistogram)
    """Of shard updates, from the end of the gradient pass to the receipt."""

    def collect_metrics(self) -> dict[str, float]:
        return {
            **self.committer.collect_metrics(),
            **self._commit_durations.collect_metrics("commit_duration_seconds"),
            **self._counters,
        }

    async def save_shard_update(
        self, attempt: Attempt, result: GradientResult
    ) -> tuple[Receipt, VersionStamp]:
        """Return the step's receipt, which may name an earlier attempt, and the version of the pass."""
        if attempt.is_lease_expired:
            raise RefusalError(RefusalCode.ATTEMPT_EXPIRED, "the shard's lease has expired")
        lease_number = self.get_lease_number()
        start_time = time.monotonic()
        offer = attempt.offer
        layout = attempt.context.layout
        held_receipt = None
        if (held := attempt.held_receipt) is not None:
            held_receipt = StoredReceipt(step_index=held.step_index, attempt_id=held.attempt_id)
        gradient = result.adapter_gradient
        is_loss_valid = abs(result.loss_sum) < MAX_LOSS_PER_TOKEN * layout.token_count
        gradient, weight, _ = await self._weigh_update(
            gradient, layout.token_count, result.weighted_token_count, self.clip_norms.shard
        )
        update = ShardUpdate(
            phone_id=attempt.phone_id,
            attempt_id=offer.attempt_id,
            step_index=offer.step_index,
            batch_id=offer.batch_id,
            epoch_index=offer.epoch_index,
            sample_count=layout.sample_count,
            token_count=layout.token_count,
            loss_sum=result.loss_sum if is_loss_valid else None,
            version_number=result.version.number,
            gradient=gradient,
            weight=weight,
            held_receipt=held_receipt,
            lease_number=lease_number,
            checkpoint=attempt.checkpoint,
        )
        self.observe_stage(StepStage.BEFORE_COMMIT)
        async with self.gate.require_store_contact(MIN_STORE_WAIT_SECONDS):
            saved = await self.committer.commit_shard_update(update)
        self._commit_durations.record_duration(time.monotonic() - start_time)
        self.observe_stage(StepStage.COMMITTED)
        self._counters["duplicate_commits_total"] += saved.attempt_id != offer.attempt_id
        return (
            self.signer.sign_receipt(Stream.SHARD, attempt.phone_id, saved.step_index, saved.attempt_id),
            self.signer.sign_version(Stream.SHARD, result.version.number, result.version.digest),
        )

    async def save_phone_update(self, phone_id: bytes, request: UpdateRequest) -> UpdateReply:
        """A refusal is returned and not raised, so that it does not end the request that carries it."""
        try:
            return UpdateReply(receipt=await self._commit_phone_update(phone_id, request))
        except (RefusalError, FrameError) as error:
            return UpdateReply(refusal=build_refusal_message(error))

    async def _commit_phone_update(self, phone_id: bytes, request: UpdateRequest) -> Receipt:
        self.gate.tracker.require_current()
        if request.token_count == 0:
            raise FrameError("token_count is 0; it must be the sum over the update's steps")
        gradient = await asyncio.to_thread(self.adapter_codec.decode_gradient, request.gradient_frame)
        gradient, weight, _ = await self._weigh_update(
            gradient, request.token_count, request.weighted_token_count, self.clip_norms.phone
        )
        update = PhoneUpdate(
            phone_id=phone_id,
            attempt_id=request.update_id,
            step_indices=request.step_indexes,
            token_count=request.token_count,
            # The number is unsigned, so one above the store's must not count as evidence of a rollback.
            version_number=min(request.version_number, self.gate.tracker.phone_version.number),
            gradient=gradient,
            weight=weight,
        )
        self.observe_stage(StepStage.BEFORE_PHONE_UPDATE)
        async with self.gate.require_store_contact(MIN_STORE_WAIT_SECONDS):
            saved = await self.committer.commit_phone_update(update)
        self.observe_stage(StepStage.PHONE_UPDATE_COMMITTED)
        if saved.attempt_id == request.update_id:
            self._counters["phone_updates_total"] += 1
            self._counters["phone_update_tokens_total"] += request.token_count
        return self.signer.sign_receipt(Stream.PHONE, phone_id, saved.step_indices[0], saved.attempt_id)

    async def _weigh_update(
        self, gradient: np.ndarray, token_count: int, weighted_token_count: int, clip_norm: float
    ) -> WeightedUpdate:
        update = await run_by_size(
            gradient.nbytes, weigh_update, gradient, token_count, weighted_token_count, clip_norm
        )
        self._counters["clipped_updates_total"] += update.is_clipped
        return update
