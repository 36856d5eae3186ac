"""The phones' requests that belong to no run that the shard serves."""

import random
import time
from collections.abc import Mapping
from dataclasses import dataclass, field

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState, RunView
from splittune.ledger.rotations import SecretKind
from splittune.protocol.messages import ShardAddress, WithdrawReply
from splittune.protocol.refusals import draw_backoff_seconds
from splittune.protocol.runs import MAX_LISTED_SHARD_COUNT, ListedRun, ListedState, RunsReply
from splittune.run.keyring import Keyring
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.shard.run_tracker import build_absence_refusal

MAX_REFRESHING_SHARD_COUNT = 12
"""In a larger fleet, `runs` avoids the renewals that it can."""
LISTED_STATES: dict[RunState, ListedState] = {
    RunState.OPEN: "open",
    RunState.PAUSED: "paused",
    RunState.DRAINING: "closed",
    RunState.SEALED: "closed",
    RunState.HALTED: "halted",
}


@dataclass(frozen=True)
class DeploymentService:
    """A phone takes a run's absence as its end, so only a view from after the request may contradict it."""

    tracker: DeploymentTracker
    keyring: Keyring
    references: ReferenceBuffer
    _first_refusal_times: dict[bytes, float] = field(default_factory=dict)
    """By run ID."""

    async def list_runs(
        self, phone_id: bytes | None, held_runs: Mapping[bytes, bool] | None = None, token: str = ""
    ) -> RunsReply:
        """`phone_id` is that of a phone that has proved it, and asks for a credential."""
        tracker, is_member = self.tracker, False
        # With a current enrolment secret, the phone can download and join without a credential.
        needs_credential = phone_id and not self.keyring.is_valid_secret(SecretKind.ENROLMENT_SECRET, token)
        if needs_credential or held_runs is None or not self._may_use_view(held_runs):
            is_member = phone_id is not None and await tracker.store.call_ledger(
                Ledger.is_phone_enrolled, phone_id
            )
            await tracker.refresh_view()
        if not tracker.view.next_run_url:
            # A halted deployment's store may be an old copy, whose runs continue if the intact one returns.
            tracker.require_current()
        credential = None
        if phone_id is not None and is_member and phone_id not in tracker.revoked_phone_ids:
            credential = self.keyring.signer.issue_credential(phone_id)
        checkpoint = b""
        if phone_id is not None and tracker.view.next_run_url and not tracker.halt_reason:
            checkpoint = await tracker.store.call_ledger(Ledger.read_checkpoint, phone_id)
        runs = tuple(
            ListedRun(
                run_id,
                view.manifest_digest,
                _get_listed_state(view),
                view.audience,
                self._choose_shards(run_id),
            )
            for run_id, view in tracker.runs.items()
        )
        return RunsReply(runs, tracker.view.next_run_url or None, credential, checkpoint)

    async def withdraw_phone(self, phone_id: bytes) -> WithdrawReply:
        """Also succeeds for a phone that is already revoked, or whose enrolment never arrived."""
        await self.tracker.store.call_ledger(Ledger.withdraw_phone, phone_id)
        self.references.delete_phone(phone_id)
        await self.references.flush_phone(phone_id)
        await self.tracker.refresh_view()
        self.tracker.require_current()
        return WithdrawReply(await self.tracker.store.call_ledger(Ledger.read_checkpoint, phone_id))

    async def build_unserved_refusal(self, run_id: bytes) -> RefusalError:
        await self.tracker.refresh_view()
        self.tracker.require_current()
        view = self.tracker.runs.get(run_id)
        if view is None:
            return build_absence_refusal(run_id)
        if view.run_state is RunState.HALTED:
            return RefusalError(RefusalCode.LEDGER_ROLLBACK, "the run is halted")
        elapsed_seconds = time.monotonic() - self._first_refusal_times.setdefault(run_id, time.monotonic())
        hint_seconds = draw_backoff_seconds(0.0 if self._choose_shards(run_id) else elapsed_seconds)
        return RefusalError(RefusalCode.STORE_UNAVAILABLE, "this shard does not serve the run", hint_seconds)

    def _may_use_view(self, held_runs: Mapping[bytes, bool]) -> bool:
        """Whether a large fleet can spare its leader a renewal, since the phone would erase nothing."""
        tracker = self.tracker
        open_ids = {
            key for key, view in tracker.runs.items() if _get_listed_state(view) in ("open", "paused")
        }
        is_consistent = all((run_id in open_ids) == has_text for run_id, has_text in held_runs.items())
        return is_consistent and tracker.has_recent_view and tracker.shard_count > MAX_REFRESHING_SHARD_COUNT

    def _choose_shards(self, run_id: bytes) -> tuple[ShardAddress, ...]:
        run_shards = self.tracker.shard_list.run_shards.get(run_id, ())
        leases = [lease for lease in run_shards if not lease.is_draining]
        random.shuffle(leases)
        leases.sort(key=lambda lease: lease.shard_id != self.tracker.shard_id)
        return tuple(ShardAddress(lease.shard_id, lease.url) for lease in leases[:MAX_LISTED_SHARD_COUNT])


def _get_listed_state(view: RunView) -> ListedState:
    return "paused" if view.is_blocked else LISTED_STATES[view.run_state]
