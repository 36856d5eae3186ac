"""Turns a phone's offers into admitted attempts."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from splittune.codec.interface import StepContext
from splittune.config.run import RunSettings
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.ledger.records import Stream
from splittune.model.batch import BatchLayout
from splittune.protocol.messages import (
    AdmitReply,
    AdmitRequest,
    Grant,
    StepOffer,
    StepStage,
    decode_repetitions,
)
from splittune.run.credentials import Signer
from splittune.shard.admission.queue import Slot
from splittune.shard.admission.service import Admission
from splittune.shard.participation import require_participation
from splittune.shard.refusals import build_refusal_message
from splittune.shard.routing import Router
from splittune.shard.run_gate import MIN_STORE_WAIT_SECONDS, RunGate
from splittune.shard.step.adapter_sync import SyncEncoder
from splittune.shard.step.attempts import Attempt, AttemptTable
from splittune.shard.step.references import StepReferences
from splittune.training.repetition_limit import compute_copy_limit
from splittune.training.update_weight import compute_share_factor


def parse_layout(offer: StepOffer, settings: RunSettings) -> BatchLayout:
    """Return the layout of a valid offer. Raises FrameError or RefusalError."""
    layout = BatchLayout(tuple(offer.sample_row_counts))
    if min(layout.sample_row_counts, default=0) < 1:
        raise FrameError("sample_row_counts must be a non-empty list of positive counts")
    if offer.epoch_index >= settings.training.epochs:
        raise FrameError(f"epoch_index is {offer.epoch_index}; the run has {settings.training.epochs} epochs")
    max_sample_tokens = settings.samples.max_sample_tokens
    max_token_count = settings.samples.max_batch_token_count
    if max(layout.sample_row_counts) >= max_sample_tokens or layout.token_count > max_token_count:
        raise RefusalError(
            RefusalCode.TOO_LARGE,
            f"the limits are {max_sample_tokens} tokens a sample and {max_token_count} a batch",
        )
    repetitions = decode_repetitions(offer.row_mask, offer.copy_counts, layout.row_count)
    if offer.omitted_label_count > layout.sample_count:
        raise FrameError(
            f"omitted_label_count is {offer.omitted_label_count}; the batch has {layout.sample_count} samples"
        )
    max_added_count = settings.samples.pack * (layout.token_count // 2 - layout.sample_count)
    if offer.added_label_count > max_added_count:
        raise FrameError(
            f"added_label_count is {offer.added_label_count}; expected at most {max_added_count}"
        )
    return BatchLayout(
        layout.sample_row_counts, repetitions, offer.omitted_label_count, offer.added_label_count
    )


@dataclass(frozen=True, kw_only=True)
class GrantService:
    settings: RunSettings
    adapter_value_count: int
    hidden_size: int
    max_keyframe_bytes_per_token: int
    signer: Signer
    gate: RunGate
    admission: Admission
    router: Router
    attempts: AttemptTable
    references: StepReferences
    sync_encoder: SyncEncoder
    observe_stage: Callable[[StepStage], None]

    async def admit_steps(
        self,
        phone_id: bytes,
        request: AdmitRequest,
        is_connected: Callable[[], bool],
        *,
        may_wait: bool,
        enclosing_reply_bytes: int = 0,
    ) -> AdmitReply:
        """Admit the offers in order until one is refused. With `may_wait`, the first may queue for a slot."""
        admitted: list[Attempt] = []
        refusal = None
        try:
            async with self.gate.require_store_contact(MIN_STORE_WAIT_SECONDS):
                await self.references.delete_batches(phone_id, request.dropped_batch_ids)
                if not (request.is_displaced or self.admission.has_vacancy(phone_id)):
                    self.gate.require_open_run()
                    raise self.admission.defer_phone(request.remaining_token_count)
                if request.last_receipt is not None:
                    self.signer.verify_receipt(Stream.SHARD, phone_id, request.last_receipt)
                await self.gate.confirm_versions(request)
            async with self.gate.require_store_contact():
                await self._admit_offers(phone_id, request, is_connected, admitted, may_wait=may_wait)
        except (RefusalError, FrameError) as error:
            refusal = build_refusal_message(error)
            if refusal.code in (RefusalCode.REBALANCED, RefusalCode.SHARD_DRAINING):
                self.references.prepare_move(phone_id)
        if not admitted:
            return AdmitReply((), refusal=refusal)
        round_plan = self.gate.compute_round_plan()
        traffic_plan = self.gate.plan_traffic(self.gate.tracker.view.progress)
        max_version_lag = traffic_plan.compute_max_version_lag(
            round_plan.phone_round_token_count,
            any(attempt.context.sends_cut_gradient for attempt in admitted),
        )
        sync = await self.sync_encoder.encode_sync(request, max_version_lag)
        reply_bytes = enclosing_reply_bytes + (len(sync.frame) if sync else 0)
        for attempt in admitted:
            self.attempts.expect_request(attempt, "forward", reply_bytes)
        delay_seconds = admitted[-1].slot.next_step_delay_seconds
        return AdmitReply(
            grants=tuple(
                Grant(item.context.reference.version, item.context.reference.digest, item.page_mask)
                for item in admitted
            ),
            turn_timeout_milliseconds=round(1000 * self.attempts.turn_timeout_seconds),
            max_update_token_count=round_plan.max_summed_token_count,
            run_progress_percent=round(100 * admitted[0].context.run_progress),
            gradient_noise_percent=round(100 * admitted[0].context.gradient_noise_factor),
            sync=sync,
            refusal=refusal,
            next_step_delay_milliseconds=None if delay_seconds is None else math.ceil(1000 * delay_seconds),
        )

    def compute_share_factor(self, attempt: Attempt) -> float:
        return compute_share_factor(
            attempt.planned_token_count,
            *self.admission.sample_phone_counts(),
            self.gate.tracker.view.progress,
        )

    async def _admit_offers(
        self,
        phone_id: bytes,
        request: AdmitRequest,
        is_connected: Callable[[], bool],
        admitted: list[Attempt],
        *,
        may_wait: bool,
    ) -> None:
        """Append each attempt to `admitted`, so that a refusal or a cancellation leaves the earlier ones."""
        if may_wait:
            self._rebalance_phone(phone_id, request)
        remaining_token_count = request.remaining_token_count
        planned_step_count = request.offers[0].step_index + request.remaining_step_count
        mean_token_count = remaining_token_count / (request.remaining_step_count or math.inf)
        for offer in request.offers:
            await self.references.delete_replaced_pages(phone_id, offer)
            context = await self._build_context(phone_id, offer, planned_step_count)
            remaining_token_count = max(remaining_token_count - context.layout.token_count, 0)
            slot = Slot(
                phone_id=phone_id,
                token_count=context.layout.token_count,
                remaining_token_count=remaining_token_count,
                remaining_step_count=max(request.remaining_step_count - len(admitted) - 1, 0),
                sends_keyframes=context.reference.version == 0,
                fallback_keyframe_bytes=self._estimate_fallback_bytes(context),
                is_displaced=request.is_displaced,
                precedes_retry=request.interrupted_step_count > len(admitted) + 1,
            )
            attempt = Attempt(
                phone_id=phone_id,
                offer=offer,
                context=context,
                slot=slot,
                planned_token_count=planned_step_count * mean_token_count,
                held_receipt=request.last_receipt,
                is_connected=is_connected,
            )
            await self._admit_attempt(attempt, may_wait=may_wait and not admitted)
            admitted.append(attempt)

    def _estimate_fallback_bytes(self, context: StepContext) -> int:
        """The first link of a reference is about as large as the activation's keyframe, or larger."""
        links = context.reference.links
        return (
            min(len(links[0]), context.layout.token_count * self.max_keyframe_bytes_per_token) if links else 0
        )

    def _rebalance_phone(self, phone_id: bytes, request: AdmitRequest) -> None:
        """Refuse with `rebalanced` if the phone should move to a shard that has far less load."""
        if request.is_displaced or not self.admission.is_saturated:
            return
        target = self.router.choose_rebalancing_target(
            request.remaining_token_count,
            self.gate.tracker.shards,
            time.monotonic(),
            has_step_in_flight=self.attempts.has_phone(phone_id),
        )
        if target is not None:
            self.admission.remove_phone(phone_id)
            raise RefusalError(RefusalCode.REBALANCED, f"{target.url} {target.shard_id}")

    async def _build_context(self, phone_id: bytes, offer: StepOffer, planned_step_count: int) -> StepContext:
        layout = parse_layout(offer, self.settings)
        self.gate.require_open_run()
        progress = self.gate.tracker.view.progress
        plan = self.gate.plan_traffic(progress)
        copy_limit = compute_copy_limit(
            self.settings, progress, self.adapter_value_count, hidden_size=self.hidden_size
        )
        return StepContext(
            layout=layout.allow_copies(copy_limit),
            reference=await self.references.select_reference(phone_id, offer),
            epoch_index=offer.epoch_index,
            random_generator=np.random.default_rng(),
            run_progress=plan.run_progress,
            gradient_noise_factor=plan.gradient_noise_factor,
            sends_cut_gradient=plan.trains_phone_adapters(phone_id, offer.step_index, planned_step_count),
        )

    async def _admit_attempt(self, attempt: Attempt, *, may_wait: bool) -> None:
        with self.attempts.remove_on_error(attempt):
            await require_participation(
                self.settings.training.differential_privacy,
                self.gate.tracker,
                attempt.phone_id,
                attempt.offer.step_index,
                attempt.slot.token_count,
                self.attempts.has_other_step(attempt),
            )
            await self.attempts.add_attempt(attempt, may_wait=may_wait)
            # Pages are far larger than a reference, so a waiting or refused offer must not load them.
            if not attempt.context.reference.version:
                dictionary, attempt.page_mask = await self.references.select_dictionary(
                    attempt.phone_id, attempt.offer
                )
                attempt.context = replace(attempt.context, dictionary=dictionary)
            # The run may have been paused or closed during the wait.
            self.gate.require_open_run()
        self.observe_stage(StepStage.ADMITTED)
