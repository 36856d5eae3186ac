"""Weighs and commits the updates of both streams, and signs their receipts."""

import asyncio
import statistics
import time
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from splittune.codec.interface import AdapterCodec
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.monitoring import DurationHistogram, create_counters
from splittune.protocol.messages import Receipt, StepStage, UpdateReply, UpdateRequest, VersionStamp
from splittune.run.credentials import Signer
from splittune.shard.admission.fleet_claims import FleetClaims
from splittune.shard.refusals import build_refusal_message
from splittune.shard.run_tracker import RunTracker
from splittune.shard.step.attempts import Attempt
from splittune.shard.step.computation import GradientResult
from splittune.shard.step.group_commit import GroupCommitter
from splittune.store.records import PhoneUpdate, ShardUpdate, StoredReceipt, Stream
from splittune.training.update_weight import UpdateWeigher, compute_repetition_weight, count_discounted_tokens

MAX_REPETITIVE_STEP_COUNT = 4096
"""Steps whose repetition weight is kept for their phone update."""
MAX_LOSS_PER_TOKEN = 100.0
COUNTER_NAMES = ("duplicate_commits_total", "phone_updates_total", "phone_update_tokens_total")


@dataclass(frozen=True, kw_only=True)
class UpdateService:
    signer: Signer
    tracker: RunTracker
    claims: FleetClaims
    committer: GroupCommitter
    adapter_codec: AdapterCodec
    weighers: Mapping[Stream, UpdateWeigher]
    observe_stage: Callable[[StepStage], None]
    _repetition_weights: dict[tuple[bytes, int], float] = field(default_factory=dict)
    """By phone ID and step index."""
    _counters: Counter[str] = field(default_factory=lambda: create_counters(COUNTER_NAMES))
    _commit_durations: DurationHistogram = field(default_factory=DurationHistogram)
    """Of shard updates, from the end of the gradient pass to the receipt."""

    def collect_metrics(self) -> dict[str, float]:
        clipped_count = sum(weigher.clipped_count for weigher in self.weighers.values())
        return {
            **self.committer.collect_metrics(),
            **self._commit_durations.collect_metrics("commit_duration_seconds"),
            **self._counters,
            "clipped_updates_total": clipped_count,
        }

    async def save_shard_update(
        self, attempt: Attempt, result: GradientResult
    ) -> tuple[Receipt, VersionStamp]:
        """Return the step's receipt, which may name an earlier attempt, and the version of the pass."""
        if attempt.is_lease_expired:
            raise RefusalError(RefusalCode.ATTEMPT_EXPIRED, "the shard's lease has expired")
        lease_expiry_count = self.claims.expiry_count
        start_time = time.monotonic()
        offer = attempt.offer
        layout = attempt.context.layout
        held_receipt = None
        if (held := attempt.held_receipt) is not None:
            held_receipt = StoredReceipt(step_index=held.step_index, attempt_id=held.attempt_id)
        gradient = result.adapter_gradient.numpy()
        is_loss_valid = abs(result.loss_sum) < MAX_LOSS_PER_TOKEN * layout.token_count
        repetition_weight = compute_repetition_weight(layout, result.masked_row_count)
        weigher = self.weighers[Stream.SHARD]
        progress = self.tracker.view.progress
        arguments = (attempt.phone_id, gradient, layout.token_count, progress, repetition_weight)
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
            weight=await asyncio.to_thread(weigher.compute_weight, *arguments, result.is_plausible),
            held_receipt=held_receipt,
            lease_expiry_count=lease_expiry_count,
            discounted_token_count=count_discounted_tokens(layout.token_count, repetition_weight),
        )
        self.observe_stage(StepStage.BEFORE_COMMIT)
        saved = await self.committer.commit_shard_update(update)
        self._commit_durations.record_duration(time.monotonic() - start_time)
        self.observe_stage(StepStage.COMMITTED)
        self._counters["duplicate_commits_total"] += saved.attempt_id != offer.attempt_id
        if saved.attempt_id == offer.attempt_id:
            await asyncio.to_thread(weigher.record_update, *arguments)
        if repetition_weight < 1:
            self._repetition_weights[attempt.phone_id, saved.step_index] = repetition_weight
            if len(self._repetition_weights) > MAX_REPETITIVE_STEP_COUNT:
                del self._repetition_weights[next(iter(self._repetition_weights))]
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
        self.tracker.require_current()
        if request.token_count == 0:
            raise FrameError("token_count is 0; it must be the sum over the update's steps")
        gradient = await asyncio.to_thread(self.adapter_codec.decode_gradient, request.gradient_frame)
        step_weights = [self._repetition_weights.get((phone_id, index), 1) for index in request.step_indexes]
        repetition_weight = statistics.fmean(step_weights or [1])
        weigher = self.weighers[Stream.PHONE]
        arguments = (phone_id, gradient, request.token_count, self.tracker.view.progress, repetition_weight)
        update = PhoneUpdate(
            phone_id=phone_id,
            attempt_id=request.update_id,
            step_indices=request.step_indexes,
            token_count=request.token_count,
            # The number is unsigned, so one above the store's must not count as evidence of a rollback.
            version_number=min(request.version_number, self.tracker.phone_version.number),
            gradient=gradient,
            weight=await asyncio.to_thread(weigher.compute_weight, *arguments),
        )
        self.observe_stage(StepStage.BEFORE_PHONE_UPDATE)
        saved = await self.committer.commit_phone_update(update)
        self.observe_stage(StepStage.PHONE_UPDATE_COMMITTED)
        if saved.attempt_id == request.update_id:
            self._counters["phone_updates_total"] += 1
            self._counters["phone_update_tokens_total"] += request.token_count
            await asyncio.to_thread(weigher.record_update, *arguments)
        return self.signer.sign_receipt(Stream.PHONE, phone_id, saved.step_indices[0], saved.attempt_id)
