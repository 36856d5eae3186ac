"""The requests that begin and end a phone's session: join and leave."""

import asyncio
import time
from dataclasses import dataclass

from msgspec.structs import replace

from splittune.config.evaluation import EvaluationSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.futures import suppress_exception_log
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
from splittune.run.credentials import Signer
from splittune.run.keyring import Keyring
from splittune.shard.admission.service import Admission
from splittune.shard.api.held_records import RecordChecker
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.routing import FALLBACK_SHARD_COUNT, Router
from splittune.shard.run_gate import MIN_STORE_WAIT_SECONDS, RunGate
from splittune.shard.step.references import StepReferences
from splittune.shard.step.updates import UpdateService
from splittune.shard.store_client import StoreClient

MAX_DEFERRABLE_JOIN_SECONDS = 0.5
"""A shard whose queue is full waits this long for the ledger. `admit` would defer the phone in any case."""


@dataclass(frozen=True, kw_only=True)
class MembershipService:
    manifest_digest: bytes
    evaluation: EvaluationSettings
    keyring: Keyring
    signer: Signer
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

        With `request.enrolment_key`, enrol it in the run. `enrolment_secret` is None if it has a credential.
        """

        async def join_with_store_contact() -> JoinReply:
            async with self.gate.require_store_contact(MIN_STORE_WAIT_SECONDS):
                return await self._join_run(phone_id, request, enrolment_secret)

        if not request.is_deferrable or self.admission.has_vacancy(phone_id):
            return await join_with_store_contact()
        # The task outlasts a deferral, because the run's schedule must count the phone's plan.
        task = suppress_exception_log(asyncio.create_task(join_with_store_contact()))
        await asyncio.wait([task], timeout=MAX_DEFERRABLE_JOIN_SECONDS)
        if self.gate.is_run_closed or (task.done() and self._is_reply_needed(phone_id, task.result())):
            return await task
        raise self.admission.defer_phone(request.planned_token_count)

    def _is_reply_needed(self, phone_id: bytes, reply: JoinReply) -> bool:
        """Otherwise it would only lead to an `admit` that this shard defers."""
        is_referred = reply.shards[0].shard_id != self.gate.tracker.deployment.shard_id
        has_news = bool(reply.enrolment or reply.saved_steps)
        return is_referred or has_news or self.admission.has_vacancy(phone_id)

    async def _join_run(
        self, phone_id: bytes, request: JoinRequest, enrolment_secret: str | None
    ) -> JoinReply:
        if request.manifest_digest != self.manifest_digest:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone's manifest is not this run's")
        tracker = self.gate.tracker
        tracker.require_current()
        if request.enrolment_key is not None or self._lacks_fallbacks():
            await tracker.refresh_view()
        # Read before the steps: to the phone, a closed run's list is final.
        is_closed = self.gate.is_run_closed
        if request.enrolment_key is None:
            enrolment = None
            renewed = None
            resumption = await self.records.resume_phone(phone_id, request)
            steps, checkpoint = resumption.saved_steps, resumption.checkpoint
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
            checkpoint = await self.store.call_ledger(Ledger.read_checkpoint, phone_id)
        saved_steps = self._sign_steps(phone_id, steps)
        phrase_key = None if is_closed else self.keyring.derive_phrase_key(phone_id)
        filter_key = None if is_closed else self.keyring.derive_filter_key(phone_id)
        return JoinReply(
            shards, enrolment, saved_steps, is_closed, renewed, phrase_key, filter_key, checkpoint
        )

    async def leave_run(self, phone_id: bytes, request: LeaveRequest) -> UpdateReply:
        self.admission.remove_phone(phone_id)
        await self.references.delete_batches(phone_id, request.dropped_batch_ids)
        await self.references.end_session(
            phone_id, is_finished=request.reason is not LeaveReason.SESSION_ENDED
        )
        reply = UpdateReply()
        if request.update is not None:
            reply = await self.updates.save_phone_update(phone_id, request.update)
        if request.reason is LeaveReason.FINISHED:
            await self.store.call_ledger(Ledger.record_completion, phone_id)
        return reply

    def convert_join_refusal(self, refusal: RefusalError, request: JoinRequest) -> RefusalError:
        """A phone that may not enrol must still learn that the run has closed, so that it erases its text."""
        is_own_run = request.manifest_digest == self.manifest_digest
        is_closed = self.gate.tracker.has_view and self.gate.is_run_closed
        if refusal.code is RefusalCode.UNAUTHORIZED and is_own_run and is_closed:
            return RefusalError(RefusalCode.RUN_CLOSED, "the run is closed")
        return refusal

    def _lacks_fallbacks(self) -> bool:
        """Whether a shard that has just started would enter the phone's list."""
        return sum(not lease.is_draining for lease in self.gate.tracker.shards) <= FALLBACK_SHARD_COUNT

    def _choose_shards(self, request: JoinRequest) -> list[ShardAddress]:
        tracker = self.gate.tracker
        if all(lease.shard_id != request.preferred_shard_id for lease in tracker.shards):
            tracker.require_complete_shard_list()
            if self.admission.is_full:
                # Any shard would defer the phone, so a referral would only cost another TLS handshake.
                request = replace(request, preferred_shard_id=tracker.deployment.shard_id)
        shards = self.router.choose_shards(request, tracker.shards, time.monotonic())
        if not shards:
            raise build_retryable_refusal(RefusalCode.SHARD_DRAINING, "every shard is draining")
        return shards

    async def _enrol_phone(self, phone_id: bytes, request: JoinRequest, secret: str | None) -> PhoneRecord:
        view = self.gate.tracker.view
        if not view.audience.includes_phone(phone_id):
            raise RefusalError(RefusalCode.UNAUTHORIZED, f"the run is only for {view.audience}")
        token_id = None
        try:
            if secret is not None:
                token_id = self.keyring.authorize_enrolment(secret, request.enrolment_token, time.time())
        except RefusalError:
            # An enrolled phone has proved its identity with `enrolment_key`, and only needs a credential.
            if not await self.store.call_ledger(Ledger.is_phone_enrolled, phone_id):
                raise
        phone_count = view.progress.phone_count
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
        return tuple(
            ListedStep(
                receipt=self.signer.sign_receipt(Stream.SHARD, phone_id, step.step_index, step.attempt_id),
                batch_id=step.batch_id,
                epoch_index=step.epoch_index,
            )
            for step in steps
        )
