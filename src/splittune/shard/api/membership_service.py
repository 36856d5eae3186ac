"""The requests that begin and end a phone's session: join and leave."""

import time
from dataclasses import dataclass

from splittune.config.evaluation import EvaluationSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.client import Ledger
from splittune.ledger.records import PhoneRecord, SavedStep, Stream
from splittune.protocol.messages import (
    MAX_LIST_LENGTH,
    Enrolment,
    JoinReply,
    JoinRequest,
    LeaveReason,
    LeaveRequest,
    ListedStep,
    ShardAddress,
    UpdateReply,
)
from splittune.run.keyring import Keyring
from splittune.shard.admission.service import Admission
from splittune.shard.api.held_records import RecordChecker
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.routing import FALLBACK_SHARD_COUNT, Router
from splittune.shard.run_gate import RunGate
from splittune.shard.step.references import StepReferences
from splittune.shard.step.updates import UpdateService
from splittune.shard.store_client import StoreClient


@dataclass(frozen=True, kw_only=True)
class MembershipService:
    manifest_digest: bytes
    evaluation: EvaluationSettings
    keyring: Keyring
    records: RecordChecker
    store: StoreClient
    gate: RunGate
    router: Router
    admission: Admission
    references: StepReferences
    updates: UpdateService

    async def join_run(
        self, phone_id: bytes, request: JoinRequest, enrolment_secret: str | None
    ) -> JoinReply:
        """Report the phone's shard and progress, after checking the ledger against what the phone holds.

        `enrolment_secret` is None if the phone has presented a credential.
        """
        if request.manifest_digest != self.manifest_digest:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone's manifest is not this run's")
        tracker = self.gate.tracker
        tracker.require_current()
        if enrolment_secret is not None or self._requires_fresh_view(request):
            await tracker.refresh_view()
        # Read before the steps: to the phone, a closed run's list is final.
        is_closed = self.gate.is_run_closed
        if enrolment_secret is None:
            enrolment = None
            renewed = None
            steps = await self.records.resume_phone(phone_id, request)
            shards = self._choose_shards(request)
        else:
            # Signed first, so that a rotation during this request invalidates it if it invalidates a record.
            credential = self.keyring.signer.issue_credential(phone_id)
            proofs = self.keyring.retirement_proofs
            renewed = await self.records.renew_records(phone_id, request)
            shards = self._choose_shards(request)
            record = await self._enrol_phone(phone_id, request, enrolment_secret)
            enrolment = Enrolment(phone_id, credential, record.is_evaluating, proofs)
            steps = await self._list_saved_steps(phone_id, request) if record.step_count else []
        saved_steps = self._sign_steps(phone_id, steps)
        next_run_url = tracker.view.next_run_url or None
        phrase_key = None if is_closed else self.keyring.derive_phrase_key(phone_id)
        filter_key = None if is_closed else self.keyring.derive_filter_key(phone_id)
        return JoinReply(
            shards, enrolment, saved_steps, is_closed, next_run_url, renewed, phrase_key, filter_key
        )

    async def leave_run(self, phone_id: bytes, request: LeaveRequest) -> UpdateReply:
        self.admission.remove_phone(phone_id)
        await self.references.delete_batches(phone_id, request.dropped_batch_ids)
        if request.reason is not LeaveReason.SESSION_ENDED:
            await self.references.delete_phone(phone_id)
        reply = UpdateReply()
        if request.update is not None:
            reply = await self.updates.save_phone_update(phone_id, request.update)
        if request.reason is LeaveReason.FINISHED:
            await self.store.call_ledger(Ledger.record_completion, phone_id)
        if request.former_shard_ids:
            await self.store.call_ledger(Ledger.record_former_shards, phone_id, request.former_shard_ids)
        return reply

    async def withdraw_phone(self, phone_id: bytes) -> None:
        """Also succeeds for a phone that is already revoked, or whose enrolment never arrived."""
        await self.store.call_ledger(Ledger.withdraw_phone, phone_id)
        self.admission.remove_phone(phone_id)
        await self.references.delete_phone(phone_id)
        await self.gate.tracker.refresh_view()

    def _requires_fresh_view(self, request: JoinRequest) -> bool:
        """Whether a shard that has just started could be the phone's own, or fill its list of fallbacks."""
        shard_ids = {lease.shard_id for lease in self.gate.tracker.shards if not lease.is_draining}
        return request.preferred_shard_id not in shard_ids or len(shard_ids) <= FALLBACK_SHARD_COUNT

    def _choose_shards(self, request: JoinRequest) -> list[ShardAddress]:
        tracker = self.gate.tracker
        if all(lease.shard_id != request.preferred_shard_id for lease in tracker.shards):
            tracker.require_complete_shard_list()
        shards = self.router.choose_shards(request, tracker.shards, time.monotonic())
        if not shards:
            raise build_retryable_refusal(RefusalCode.SHARD_DRAINING, "every shard is draining")
        return shards

    async def _report_plan(self, phone_id: bytes, request: JoinRequest) -> PhoneRecord | None:
        """Return None if the phone is not enrolled."""
        return await self.store.call_ledger(
            Ledger.report_plan,
            phone_id,
            request.planned_token_count,
        )

    async def _enrol_phone(self, phone_id: bytes, request: JoinRequest, secret: str) -> PhoneRecord:
        try:
            token_id = self.keyring.authorize_enrolment(secret, request.enrolment_token, time.time())
        except RefusalError:
            # An enrolled phone has proved its identity with `enrolment_key`, and only needs a credential.
            if record := await self._report_plan(phone_id, request):
                return record
            raise
        phone_count = self.gate.tracker.view.progress.phone_count
        is_evaluating = self.evaluation.selects_phone(request.role, phone_id, phone_count)
        return await self.store.call_ledger(
            Ledger.enrol_phone,
            phone_id,
            is_evaluating,
            request.planned_token_count,
            token_id,
        )

    async def _list_saved_steps(self, phone_id: bytes, request: JoinRequest) -> list[SavedStep]:
        return await self.store.call_ledger(
            Ledger.list_saved_steps, phone_id, request.first_step_index, MAX_LIST_LENGTH
        )

    def _sign_steps(self, phone_id: bytes, steps: list[SavedStep]) -> tuple[ListedStep, ...]:
        signer = self.keyring.signer
        return tuple(
            ListedStep(
                receipt=signer.sign_receipt(Stream.SHARD, phone_id, step.step_index, step.attempt_id),
                batch_id=step.batch_id,
                epoch_index=step.epoch_index,
            )
            for step in steps
        )
