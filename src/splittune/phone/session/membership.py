"""A phone's `join` and `leave`: its enrolment, its shard, and what the ledger has saved of it."""

import asyncio
import itertools
import random
import time
from urllib.parse import urlsplit

from msgspec.structs import replace

from splittune.errors import (
    ByteLimitError,
    CertificateError,
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
)
from splittune.phone.client.retry_policy import MAX_IGNORED_HINT_COUNT, is_fatal_for_join, requires_join
from splittune.phone.context import SessionContext
from splittune.phone.history import JoinEvent
from splittune.phone.step.runner import record_receipt
from splittune.protocol.messages import (
    MAX_LIST_LENGTH,
    JoinReply,
    JoinRequest,
    LeaveReason,
    LeaveRequest,
    ListedStep,
    Message,
    ShardAddress,
    UpdateReply,
    UpdateRequest,
)
from splittune.protocol.refusals import MIN_BACKOFF_SECONDS

UNUSABLE_SECONDS = 10.0
"""The time for which a phone reports a shard that was silent or has lost the store."""
MAX_KNOWN_URLS = 16


class MembershipClient:
    def __init__(self, context: SessionContext) -> None:
        self.is_joined = False
        """False until `join_run` returns, and again after a failure that needs another `join`."""
        self.accepts_updates = True
        """False once the run has ended for all phones."""
        self._context = context
        self._progress = context.run.progress
        self._silent_times: dict[str, float] = {}
        """The time of each URL's latest timeout."""
        self._cut_off_times: dict[str, float] = {}
        """The time of each URL's latest `store_unavailable`."""
        self._rebalancing_target: ShardAddress | None = None

    def record_failure(self, error: Exception) -> None:
        """Call after an `error` for which `requires_join` holds."""
        if self.is_joined:
            self._record_shard_failure(self._progress.shards[0].url, error)
            self._context.client.close_connections()
        self.is_joined = False
        if isinstance(error, RefusalError) and error.code is RefusalCode.STEP_CONFLICT:
            self._context.run.record_step_conflict()
        if isinstance(error, RefusalError) and error.code is RefusalCode.REBALANCED:
            url, _, shard_id = error.detail.partition(" ")
            self._rebalancing_target = ShardAddress(shard_id, url)

    async def join_run(self) -> None:
        """Select a shard, and record the saved steps that the phone may not know of."""
        context = self._context
        run = context.run
        steps: list[ListedStep] = []
        is_final, self.is_joined = True, False
        while not self.is_joined:
            reply = await self._ask_shards(
                steps[-1].receipt.step_index + 1 if steps else run.first_listed_index
            )
            run.record_join_reply(reply)
            context.marker.set_keys(reply.phrase_key, reply.phrase_filter_key)
            context.client.close_connections(kept_url=reply.shards[0].url)
            self.accepts_updates = not reply.is_run_closed
            self.is_joined = len(reply.saved_steps) < MAX_LIST_LENGTH
            is_final &= reply.is_run_closed
            steps += reply.saved_steps
        if run.progress.is_membership_ended:
            return
        assert run.progress.enrolment is not None
        run.record_listing(steps, is_final, context.state.has_messages)
        for step in steps:
            record_receipt(context, step)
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
        context.state.record_join()
        context.marker.mark_trained_batches()

    async def check_shard(self) -> bool:
        """Return False if the phone must join again: its shard is lost or draining, or the run has ended."""
        try:
            await self._context.call_shard("check", Message(), Message)
        except (RefusalError, ShardUnreachableError, ByteLimitError) as error:
            if requires_join(error):
                self.record_failure(error)
        return self.is_joined

    async def leave_run(self, reason: LeaveReason, update: UpdateRequest | None = None) -> UpdateReply:
        """Free the phone's slot, and have the shards delete the references that it no longer needs."""
        progress = self._progress
        shard_id = progress.shards[0].shard_id
        request = LeaveRequest(
            reason=reason,
            update=update,
            dropped_batch_ids=tuple(itertools.islice(progress.dropped_batch_ids, MAX_LIST_LENGTH)),
            former_shard_ids=tuple(sorted(progress.used_shard_ids - {shard_id})[:MAX_LIST_LENGTH]),
        )
        reply = await self._context.call_shard("leave", request, UpdateReply)
        self._context.run.record_leave(request)
        return reply

    async def _ask_shards(self, first_step_index: int) -> JoinReply:
        """Ask the known shards in turn. The phone keeps its own shard if a rebalancing target fails."""
        target, self._rebalancing_target = self._rebalancing_target, None
        known_urls = self._list_known_urls(target)
        own_shard_id = self._progress.shards[0].shard_id if self._progress.shards else None
        failed_urls = _list_recent_urls(self._silent_times)
        refusals: list[RefusalError] = []
        failures: list[ShardUnreachableError] = []
        untried_urls = list(known_urls)
        while untried_urls:
            url = self._take_next_url(untried_urls)
            if len(refusals) > MAX_IGNORED_HINT_COUNT:
                await asyncio.sleep(min(refusals[-1].retry_after_seconds, MIN_BACKOFF_SECONDS))
            # If several shards lost the store, it was down for all, which is no reason to change shards.
            cut_off_urls = _list_recent_urls(self._cut_off_times)
            unusable_urls = {*failed_urls, *(cut_off_urls if len(cut_off_urls) == 1 else ())} - {url}
            request = JoinRequest(
                manifest_digest=self._context.runtime.bundle.manifest_digest,
                enrolment_key=None,
                planned_token_count=self._context.plan.planned_token_count,
                first_step_index=first_step_index,
                preferred_shard_id=target.shard_id if target and url == target.url else own_shard_id,
                unreachable_urls=tuple(unusable_urls),
            )
            try:
                return await self._send_join(url, request)
            except ShardUnreachableError as error:
                self._record_shard_failure(url, error)
                failed_urls.append(url)
                failures.append(error)
            except RefusalError as refusal:
                if is_fatal_for_join(refusal):
                    raise
                self._record_shard_failure(url, refusal)
                refusals.append(refusal)
        if refusals:
            raise refusals[-1]
        if certificate_errors := [error for error in failures if isinstance(error, CertificateError)]:
            if not certificate_errors[0].is_clock_behind:
                # A shard that is only unreachable may come back with a renewed certificate.
                certificate_errors[0].is_retryable |= len(certificate_errors) < len(known_urls)
            raise certificate_errors[0]
        raise failures[-1] if failures else ShardUnreachableError(f"no reply from {', '.join(known_urls)}")

    def _list_known_urls(self, target: ShardAddress | None) -> list[str]:
        """Return the target, the phone's shard, its fallbacks and other shards."""
        shard_urls = self._context.runtime.bundle.shard_urls
        seed_urls = random.sample(shard_urls, min(MAX_KNOWN_URLS, len(shard_urls)))
        urls = [*(shard.url for shard in (target, *self._progress.shards) if shard), *seed_urls]
        return list(dict.fromkeys(urls))

    def _take_next_url(self, urls: list[str]) -> str:
        """Remove and return the first URL that has not failed recently, and whose machine was not silent."""
        silent_urls = _list_recent_urls(self._silent_times)
        silent_hosts = {urlsplit(url).hostname for url in silent_urls}
        cut_off_urls = _list_recent_urls(self._cut_off_times)
        url = min(
            urls,
            key=lambda url: (url in silent_urls, urlsplit(url).hostname in silent_hosts, url in cut_off_urls),
        )
        urls.remove(url)
        return url

    async def _send_join(self, url: str, request: JoinRequest) -> JoinReply:
        """Present the stored credential, receipts and versions. Without valid ones, enrol again."""
        context = self._context
        progress = self._progress
        request = replace(
            request,
            last_receipt=progress.last_receipt,
            last_update_receipt=progress.last_update_receipt,
            highest_phone_version=progress.highest_phone_version,
            highest_shard_version=progress.highest_shard_version,
        )
        if progress.enrolment is not None:
            token = ".".join([progress.enrolment.credential, *progress.enrolment.retirement_proofs])
            try:
                return await context.client.send_request(url, "join", request, JoinReply, token=token)
            except RefusalError as refusal:
                # The signing key was rotated, or an imported signature is corrupt.
                if refusal.code not in (RefusalCode.MALFORMED, RefusalCode.UNAUTHORIZED):
                    raise
        request = replace(
            request,
            enrolment_key=context.state.identity.enrolment_key,
            role=context.state.identity.former_role
            if context.settings.role == "auto"
            else context.settings.role,
            enrolment_token=context.enrolment_token,
        )
        reply = await context.client.send_request(
            url, "join", request, JoinReply, token=context.runtime.bundle.enrolment_secret
        )
        if reply.enrolment is None and reply.is_run_closed:
            context.run.record_closure(ends_membership=True)
        elif reply.enrolment is None or reply.renewed_records is None:
            raise ShardUnreachableError(f"the reply of {url} to `join` has no enrolment")
        return reply

    def _record_shard_failure(self, url: str, error: Exception) -> None:
        if isinstance(error, RefusalError):
            if error.code is RefusalCode.STORE_UNAVAILABLE:
                self._cut_off_times[url] = time.monotonic()
        elif isinstance(error, ShardUnreachableError) and error.is_timeout:
            self._silent_times[url] = time.monotonic()


def _list_recent_urls(failure_times: dict[str, float]) -> list[str]:
    now = time.monotonic()
    return [url for url, failure_time in failure_times.items() if now - failure_time < UNUSABLE_SECONDS]
