"""The phone's side of admission: its offers, the shard's grants, and the sync of its adapters."""

import functools
import itertools
import zlib
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splittune.codec.interface import Reference, StepContext
from splittune.errors import FrameError, ReferenceMismatchError
from splittune.model.batch import TokenBatch
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import Sample
from splittune.phone.data.repetition import build_stored_batch
from splittune.phone.history import GrantEvent
from splittune.phone.state.records import HeldAdapters
from splittune.phone.step.dictionary import SessionDictionary
from splittune.phone.step.plan import Step
from splittune.protocol.attempt_ids import create_attempt_id
from splittune.protocol.messages import (
    MAX_LIST_LENGTH,
    AdapterSync,
    AdmitReply,
    AdmitRequest,
    Grant,
    StepOffer,
    encode_row_mask,
)
from splittune.references.pages import PagePlan


@dataclass(frozen=True)
class OfferedStep:
    step: Step
    offer: StepOffer
    samples: list[Sample]
    batch: TokenBatch
    reference: Reference
    page_plan: PagePlan | None


@dataclass(frozen=True, kw_only=True)
class PendingAdmission:
    offered_steps: list[OfferedStep]
    request: AdmitRequest


@dataclass(frozen=True, kw_only=True)
class AdmittedStep(OfferedStep):
    """One attempt of a step, with everything that it computes from."""

    coder_context: StepContext
    adapters: np.ndarray
    version_number: int
    max_update_token_count: int


class AdmissionClient:
    """Admissions must not overlap, since each names the adapters that the one before it left."""

    def __init__(self, context: SessionContext) -> None:
        self.dictionary = SessionDictionary(context)
        self._context = context
        self._progress = context.run.progress
        self._stored_adapters = context.run.read_adapters()
        self._held_adapters = self._stored_adapters
        self._weights: np.ndarray | None = None
        """Of `_held_adapters`, from the first grant on."""
        self._granted_epoch_indices: dict[bytes, int] = {}
        """Of the granted steps that may be unsaved, by batch ID."""
        self._queued_shard_id = ""
        """Of the session's last grant, or else of its first request."""

    def build_admission(
        self,
        steps: Sequence[Step],
        remaining_token_count: int,
        remaining_step_count: int,
        in_flight_step_count: int,
    ) -> PendingAdmission:
        held = self._held_adapters
        highest = self._progress.highest_phone_version
        if held is not None and (highest is None or highest.number < held.version.number):
            # The progress was lost. A sync replaces the stamp of `held`, which `join` has not checked.
            self._held_adapters = None
        offered_steps = list(map(self._prepare_offer, steps))
        self._granted_epoch_indices = {
            batch_id: epoch_index
            for batch_id, epoch_index in self._granted_epoch_indices.items()
            if epoch_index >= self._context.run.batches[batch_id].saved_epoch_count
        }
        shard_id = self._progress.shards[0].shard_id
        self._queued_shard_id = self._queued_shard_id or shard_id
        request = AdmitRequest(
            offers=tuple(offered.offer for offered in offered_steps),
            remaining_token_count=remaining_token_count,
            held_version_number=self._held_adapters.version.number if self._held_adapters else None,
            highest_phone_version=self._progress.highest_phone_version,
            highest_shard_version=self._progress.highest_shard_version,
            last_receipt=self._progress.last_receipt,
            dropped_batch_ids=tuple(itertools.islice(self._progress.dropped_batch_ids, MAX_LIST_LENGTH)),
            remaining_step_count=remaining_step_count,
            is_displaced=shard_id != self._queued_shard_id,
            interrupted_step_count=max(len(self._granted_epoch_indices) - in_flight_step_count, 0),
        )
        return PendingAdmission(offered_steps=offered_steps, request=request)

    async def accept_grants(self, admission: PendingAdmission, reply: AdmitReply) -> list[AdmittedStep]:
        """Return the attempts of the first offers. Raises FrameError or ReferenceMismatchError."""
        if not reply.grants:
            return []
        self._queued_shard_id = self._progress.shards[0].shard_id
        held, weights = await self._sync_adapters(reply.sync)
        self._context.run.record_grant(held.version, admission.request.dropped_batch_ids)
        attempts: list[AdmittedStep] = []
        for offered, grant in zip(admission.offered_steps, reply.grants, strict=False):
            self._granted_epoch_indices[offered.step.batch_id] = offered.step.epoch_index
            self._context.history.record_event(
                GrantEvent(
                    step_index=offered.step.step_index,
                    attempt_id=offered.offer.attempt_id.hex(),
                    shard_id=self._progress.shards[0].shard_id,
                    version_number=held.version.number,
                    version_digest=held.version.digest.hex(),
                    sync_bytes=len(reply.sync.frame) if reply.sync and not attempts else 0,
                    offered_reference_version=offered.reference.version,
                    shard_reference_version=grant.reference_version,
                    shard_reference_digest=grant.reference_digest.hex(),
                    offered_page_count=len(offered.page_plan.pages) if offered.page_plan else 0,
                    shard_page_count=grant.page_mask.bit_count(),
                )
            )
            dictionary = None
            if offered.page_plan is not None and not grant.reference_version:
                dictionary = self.dictionary.accept_pages(
                    offered.step.batch_id, offered.page_plan, grant.page_mask
                )
            coder_context = StepContext(
                layout=offered.batch.layout,
                reference=self._select_reference(offered, grant),
                dictionary=dictionary,
                epoch_index=offered.step.epoch_index,
                random_generator=np.random.default_rng(),
                run_progress=reply.run_progress_percent / 100,
                gradient_noise_factor=reply.gradient_noise_percent / 100,
            )
            attempts.append(
                AdmittedStep(
                    **vars(offered),
                    coder_context=coder_context,
                    adapters=weights,
                    version_number=held.version.number,
                    max_update_token_count=reply.max_update_token_count,
                )
            )
        return attempts

    @property
    def unstored_adapters(self) -> HeldAdapters | None:
        """The base of the next session's sync, unless the database has it."""
        return None if self._held_adapters is self._stored_adapters else self._held_adapters

    def _prepare_offer(self, step: Step) -> OfferedStep:
        context = self._context
        text = context.marker.mark_batch(step.batch_id)
        samples = context.build_samples(text)
        fields = (step.step_index, step.epoch_index, step.batch_id, len(samples), step.token_count)
        empty_reference = self.dictionary.build_empty_reference(step.batch_id)
        page_plan = self.dictionary.plan_page(step.batch_id)
        reference = context.references.load_reference(step.batch_id, text.reference_key, empty_reference)
        batch = build_stored_batch(text.segments, context.runtime.spec, context.run.record.samples)
        offer = StepOffer(
            attempt_id=create_attempt_id(context.attempt_key, *fields),
            step_index=step.step_index,
            epoch_index=step.epoch_index,
            batch_id=step.batch_id,
            sample_row_counts=list(batch.layout.sample_row_counts),
            reference_key=text.reference_key,
            reference_version=reference.version,
            reference_digest=reference.digest if reference.version else b"",
            row_mask=encode_row_mask(row for row, _ in batch.layout.repetitions),
            copy_counts=bytes(count for _, count in batch.layout.repetitions),
            omitted_label_count=batch.layout.omitted_label_count,
            dictionary=self.dictionary.build_offer(page_plan) if page_plan else None,
            added_label_count=batch.layout.added_label_count,
        )
        context.history.add_offer(offer.attempt_id)
        return OfferedStep(step, offer, samples, batch, reference, page_plan)

    def _select_reference(self, offered: OfferedStep, grant: Grant) -> Reference:
        reference = (
            offered.reference
            if grant.reference_version
            else self.dictionary.build_empty_reference(offered.step.batch_id)
        )
        if (grant.reference_version, grant.reference_digest) != (reference.version, reference.digest):
            self._context.references.delete_reference(offered.step.batch_id)
            raise ReferenceMismatchError("the grant names a reference that the phone does not hold")
        return reference

    async def _sync_adapters(self, sync: AdapterSync | None) -> tuple[HeldAdapters, np.ndarray]:
        held = self._held_adapters
        if sync is not None or held is None or self._weights is None:
            try:
                decode = functools.partial(self._decode_adapters, held, sync)
                held, weights = await self._context.workers.run_blocking(decode)
            except FrameError:
                # The next admission then downloads the whole adapters.
                self._held_adapters = None
                raise
            highest = self._progress.highest_phone_version
            if highest is not None and held.version.number < highest.number:
                raise FrameError(f"the shard granted version {held.version.number} after {highest.number}")
            self._held_adapters = held
            self._weights = weights
        return held, self._weights

    def _decode_adapters(
        self, held: HeldAdapters | None, sync: AdapterSync | None
    ) -> tuple[HeldAdapters, np.ndarray]:
        codec = self._context.runtime.codec.adapters
        if sync is not None:
            canonical = codec.decode_sync(
                sync.frame, held.canonical if held and sync.uses_held_version else None
            )
            if zlib.crc32(canonical) != sync.checksum:
                raise FrameError("the synchronized adapters do not match their checksum")
            held = HeldAdapters(version=sync.version, canonical=canonical)
        if held is None:
            raise FrameError("the grant has no sync, and the phone holds no adapters")
        return held, codec.dequantize(held.canonical)
