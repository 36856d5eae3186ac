"""A phone's `join` and `leave`: its enrolment, its shard, and what the ledger has saved of it."""

import contextlib
import functools
import itertools

from msgspec.structs import replace

from splittune.errors import (
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
)
from splittune.phone.client.retry_policy import REQUEST_ERRORS, requires_join
from splittune.phone.context import SessionContext
from splittune.phone.history import JoinEvent
from splittune.phone.session.opening import build_dataset_event
from splittune.phone.session.shard_selection import ShardSelector
from splittune.phone.state.checkpoint import (
    record_join_checkpoint,
    record_withdrawal_checkpoint,
    skip_lost_ids,
)
from splittune.phone.state.phone_state import is_same_deployment
from splittune.phone.state.withdrawals import read_withdrawals, record_confirmation
from splittune.phone.step.runner import may_replay, record_receipt
from splittune.phone.storage import report_storage_errors
from splittune.protocol.messages import (
    MAX_LIST_LENGTH,
    JoinReply,
    JoinRequest,
    LeaveReason,
    LeaveRequest,
    ListedStep,
    Message,
    MessageType,
    UpdateReply,
    UpdateRequest,
    WithdrawReply,
    WithdrawRequest,
)
from splittune.protocol.runs import RunsReply, RunsRequest


class MembershipClient:
    def __init__(self, context: SessionContext) -> None:
        self.is_joined = False
        """False until `join_run` returns, and again after a failure that needs another `join`."""
        self.accepts_updates = True
        """False once the run has ended for all phones."""
        self._context = context
        self._progress = context.run.progress
        self._selector = ShardSelector(
            context.runtime.bundle.shard_urls,
            lambda url: context.client.send_request(url, "ping", None, Message, token=""),
            context.listed_urls,
        )
        self._answering_url = ""

    def record_failure(self, error: Exception) -> None:
        """Call after an `error` for which `requires_join` holds."""
        if self.is_joined:
            self._selector.record_failure(self._progress.shards[0].url, error)
            self._context.client.close_connections()
        self.is_joined = False
        if isinstance(error, RefusalError) and error.code is RefusalCode.STEP_CONFLICT:
            self._context.run.record_step_conflict()

    async def join_run(self, *, is_deferrable: bool = False) -> None:
        """Select a shard, and record the saved steps that the phone may not know of."""
        context = self._context
        run = context.run
        steps: list[ListedStep] = []
        is_final, is_list_complete, self.is_joined = True, False, False
        is_deferrable = is_deferrable and not read_withdrawals(context.state.directory)
        while not is_list_complete:
            try:
                first_index = steps[-1].receipt.step_index + 1 if steps else run.first_listed_index
                reply = await self._selector.ask_shards(
                    run.progress.shards,
                    functools.partial(self._send_join, first_index, is_deferrable and not steps),
                )
            except RefusalError as refusal:
                if refusal.code is not RefusalCode.RUN_CLOSED:
                    raise
                # The run has no list of saved steps for this phone.
                self.accepts_updates = False
                run.record_closure(ends_membership=True)
                await self._fetch_next_run_url()
                return
            run.record_join_reply(reply)
            context.marker.set_keys(reply.phrase_key, reply.phrase_filter_key)
            context.client.close_connections(kept_url=reply.shards[0].url)
            self.accepts_updates = not reply.is_run_closed
            is_list_complete = len(reply.saved_steps) < MAX_LIST_LENGTH
            is_final &= reply.is_run_closed
            steps += reply.saved_steps
        assert run.progress.enrolment is not None
        state = context.state
        if not reply.checkpoint and any(step.batch_id not in run.batches for step in steps):
            # An earlier release saved these steps.
            state.identity.assume_lost_ids()
        run.record_listing(steps, is_final, bool(state.listed_messages))
        if may_replay(context):
            run.plan_replays(steps)
        for step in steps:
            record_receipt(context, step)
        await self._confirm_withdrawals()
        record_join_checkpoint(state, reply.checkpoint, run)
        if skip_lost_ids(state):
            context.history.record_dataset(build_dataset_event(run, 0, 0))
        batches = run.list_planned_batches().values()
        context.history.record_event(
            JoinEvent(
                phone_id=run.progress.enrolment.phone_id.hex(),
                is_evaluating=run.progress.is_evaluating,
                batch_count=len(batches),
                sample_count=sum(batch.sample_count for batch in batches),
                saved_step_count=run.saved_step_count,
                saved_steps=[(step.receipt.step_index, step.receipt.attempt_id.hex()) for step in steps],
                attempt_key=context.attempt_key.hex(),
                first_proven_step_index=run.record.first_proven_step_index or 0,
            )
        )
        state.record_join(run)
        context.marker.mark_trained_batches()
        self.is_joined = True
        if reply.is_run_closed:
            await self._fetch_next_run_url()

    async def check_shard(self) -> bool:
        """Return False if the phone must join again: its shard is lost or draining, or the run has ended."""
        try:
            await self._context.call_shard("check", Message(), Message)
        except REQUEST_ERRORS as error:
            if requires_join(error):
                self.record_failure(error)
        return self.is_joined

    async def leave_run(self, reason: LeaveReason, update: UpdateRequest | None = None) -> UpdateReply:
        """Free the phone's slot, and have the shards delete the references that it no longer needs."""
        progress = self._progress
        request = LeaveRequest(
            reason=reason,
            update=update,
            dropped_batch_ids=tuple(itertools.islice(progress.dropped_batch_ids, MAX_LIST_LENGTH)),
        )
        reply = await self._context.call_shard("leave", request, UpdateReply)
        self._context.run.record_leave(request)
        return reply

    async def _ask_deployment(
        self, name: str, request: Message, reply_type: type[MessageType]
    ) -> MessageType:
        secret = self._context.runtime.bundle.enrolment_secret
        return await self._context.client.send_request(
            self._answering_url, name, request, reply_type, token=secret
        )

    async def _fetch_next_run_url(self) -> None:
        with contextlib.suppress(*REQUEST_ERRORS):
            self._progress.next_run_url = (
                await self._ask_deployment("runs", RunsRequest(), RunsReply)
            ).next_run_url

    async def _confirm_withdrawals(self) -> None:
        """Only the reply shows what the directory's earlier phones have sent."""
        context, directory = self._context, self._context.state.directory
        for path, pending in read_withdrawals(directory).items():
            if is_same_deployment(pending.deployment_id, context.runtime.bundle):
                request = WithdrawRequest(pending.enrolment_key)
                reply = await self._ask_deployment("withdraw", request, WithdrawReply)
                with report_storage_errors(directory):
                    record_withdrawal_checkpoint(context.state, reply.checkpoint, pending, context.run)
                    record_confirmation(path)

    async def _send_join(
        self,
        first_step_index: int,
        is_deferrable: bool,
        url: str,
        preferred_shard_id: str | None,
        unusable_urls: tuple[str, ...],
    ) -> JoinReply:
        """Present the stored credential, receipts and versions. Without valid ones, enrol again."""
        context, progress = self._context, self._progress
        self._answering_url = url
        request = JoinRequest(
            manifest_digest=context.runtime.bundle.manifest_digest,
            enrolment_key=None,
            planned_token_count=context.plan.planned_token_count,
            first_step_index=first_step_index,
            preferred_shard_id=preferred_shard_id,
            unreachable_urls=unusable_urls,
            last_receipt=progress.last_receipt,
            last_update_receipt=progress.last_update_receipt,
            highest_phone_version=progress.highest_phone_version,
            highest_shard_version=progress.highest_shard_version,
            is_deferrable=is_deferrable,
        )
        identity = context.state.identity
        enrolling = replace(
            request,
            enrolment_key=identity.enrolment_key,
            role=identity.former_role if context.settings.role == "auto" else context.settings.role,
            enrolment_token=context.enrolment_token,
        )
        reply = None
        if enrolment := progress.enrolment or identity.enrolment:
            token = ".".join([enrolment.credential, *enrolment.retirement_proofs])
            try:
                message = request if progress.enrolment else enrolling
                reply = await context.client.send_request(url, "join", message, JoinReply, token=token)
            except RefusalError as refusal:
                # The signing key was rotated, or an imported signature is corrupt.
                if refusal.code not in (RefusalCode.MALFORMED, RefusalCode.UNAUTHORIZED):
                    raise
        secret = context.runtime.bundle.enrolment_secret
        reply = reply or await context.client.send_request(url, "join", enrolling, JoinReply, token=secret)
        if not (reply.enrolment or progress.enrolment):
            raise ShardUnreachableError(f"the reply of {url} to `join` has no enrolment")
        return reply
