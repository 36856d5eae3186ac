"""A check-in gets its answer while the leader is slow, unless the phone would act on an outdated one."""

import asyncio
import contextlib
import dataclasses
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from splittune.config.audience import Audience
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import PhoneResumption, RunState
from splittune.phone.session.shard_selection import ShardSelector
from splittune.protocol.messages import JoinRequest, ShardAddress
from splittune.shard.api import membership_service
from splittune.shard.api.deployment_service import DeploymentService
from splittune.shard.api.membership_service import MembershipService
from splittune.shard.shard_list import ShardList

RUN_ID, NEW_RUN_ID, PHONE_ID = bytes(16), b"n" * 16, b"p" * 16
DEFERRAL = RefusalError(RefusalCode.TOO_MANY_PHONES, retry_after_seconds=60)


def build_view(run_state, is_blocked=False):
    return SimpleNamespace(
        run_state=run_state, is_blocked=is_blocked, manifest_digest=bytes(32), audience=Audience()
    )


@dataclasses.dataclass
class OutdatedTracker:
    """A renewal adds the run `NEW_RUN_ID`."""

    runs: dict
    shard_count: int = 84
    has_recent_view: bool = True
    view = SimpleNamespace(next_run_url="")
    shard_list = ShardList()

    async def refresh_view(self):
        self.runs[NEW_RUN_ID] = build_view(RunState.OPEN)

    def require_current(self):
        assert self.has_recent_view or NEW_RUN_ID in self.runs


@pytest.mark.parametrize(
    ("view", "held_runs", "changes", "is_renewed"),
    [
        (build_view(RunState.OPEN), {}, {}, False),
        (build_view(RunState.OPEN), {RUN_ID: True}, {}, False),
        (build_view(RunState.SEALED), {RUN_ID: False}, {}, False),
        (build_view(RunState.OPEN), None, {}, True),
        (build_view(RunState.OPEN), {NEW_RUN_ID: True}, {}, True),
        (build_view(RunState.OPEN), {RUN_ID: False}, {}, True),
        (build_view(RunState.HALTED), {RUN_ID: True}, {}, True),
        (build_view(RunState.HALTED, is_blocked=True), {RUN_ID: False}, {}, True),
        (build_view(RunState.OPEN), {RUN_ID: True}, {"has_recent_view": False}, True),
        (build_view(RunState.OPEN), {RUN_ID: True}, {"shard_count": 12}, True),
    ],
)
def test_large_fleet_lists_runs_without_a_renewal_only_if_the_phone_would_erase_nothing(
    view, held_runs, changes, is_renewed
):
    service = DeploymentService(OutdatedTracker({RUN_ID: view}, **changes), None, None)
    reply = asyncio.run(service.list_runs(None, held_runs))
    assert [run.run_id for run in reply.runs] == [RUN_ID, NEW_RUN_ID][: 1 + is_renewed]


@pytest.mark.parametrize(("token", "credential"), [("current", None), ("retired", "credential")])
def test_large_fleet_asks_the_ledger_for_a_credential_only_with_a_retired_secret(token, credential):
    tracker = OutdatedTracker({RUN_ID: build_view(RunState.OPEN)})
    tracker.store, tracker.revoked_phone_ids = SimpleNamespace(call_ledger=AsyncMock(return_value=True)), ()
    keyring = SimpleNamespace(
        is_valid_secret=lambda kind, token: token == "current",
        signer=SimpleNamespace(issue_credential=lambda phone_id: "credential"),
    )
    reply = asyncio.run(DeploymentService(tracker, keyring, None).list_runs(PHONE_ID, {}, token))
    assert (reply.credential, len(reply.runs)) == (credential, 1 + bool(credential))


def create_membership(resume_phone, has_vacancy, is_run_closed, shard_id="a"):
    tracker = SimpleNamespace(
        require_current=lambda: None,
        shards=[SimpleNamespace(shard_id="a", is_draining=False)] * 5,
        deployment=SimpleNamespace(shard_id=shard_id),
    )
    fields = dict.fromkeys(field.name for field in dataclasses.fields(MembershipService))
    fields |= {
        "manifest_digest": bytes(32),
        "keyring": SimpleNamespace(derive_phrase_key=bytes, derive_filter_key=bytes),
        "signer": SimpleNamespace(sign_receipt=lambda *_: None),
        "records": SimpleNamespace(resume_phone=resume_phone),
        "gate": SimpleNamespace(
            tracker=tracker, is_run_closed=is_run_closed, require_store_contact=contextlib.nullcontext
        ),
        "router": SimpleNamespace(choose_shards=lambda *_: [ShardAddress("a", "https://a.test")]),
        "admission": SimpleNamespace(has_vacancy=lambda _: has_vacancy, defer_phone=lambda _: DEFERRAL),
    }
    return MembershipService(**fields)


@pytest.mark.parametrize(
    ("is_deferrable", "has_vacancy", "is_run_closed", "is_deferred"),
    [
        (True, False, False, True),
        (False, False, False, False),
        (True, True, False, False),
        (True, False, True, False),
    ],
)
def test_full_shard_defers_a_join_that_waits_for_the_ledger_and_still_reports_its_plan(
    monkeypatch, is_deferrable, has_vacancy, is_run_closed, is_deferred
):
    monkeypatch.setattr(membership_service, "MAX_DEFERRABLE_JOIN_SECONDS", 0)

    async def scenario():
        has_recovered, plan = asyncio.Event(), asyncio.Future()

        async def resume_phone(phone_id, request):
            await has_recovered.wait()
            plan.set_result(request.planned_token_count)
            return PhoneResumption(missing_receipts={}, saved_steps=[], checkpoint=b"", version_digests={})

        service = create_membership(resume_phone, has_vacancy, is_run_closed)
        request = JoinRequest(bytes(32), None, 1000, preferred_shard_id="a", is_deferrable=is_deferrable)
        join = asyncio.create_task(service.join_run(PHONE_ID, request, None))
        await asyncio.wait([join], timeout=None if is_deferred else 0.05)
        assert join.done() == is_deferred
        has_recovered.set()
        assert await plan == 1000
        if is_deferred:
            assert join.exception() is DEFERRAL
        else:
            assert (await join).is_run_closed == is_run_closed

    asyncio.run(asyncio.wait_for(scenario(), 60))


@pytest.mark.parametrize(
    ("shard_id", "step_count", "is_deferred"), [("a", 0, True), ("a", 1, False), ("other", 0, False)]
)
def test_full_shard_spares_a_phone_its_admit_unless_the_join_has_news(
    monkeypatch, shard_id, step_count, is_deferred
):
    monkeypatch.setattr(membership_service, "MAX_DEFERRABLE_JOIN_SECONDS", 600)
    steps = [SimpleNamespace(step_index=0, attempt_id=b"", batch_id=b"", epoch_index=0)] * step_count
    resumption = PhoneResumption(missing_receipts={}, saved_steps=steps, checkpoint=b"", version_digests={})
    service = create_membership(AsyncMock(return_value=resumption), False, False, shard_id)
    request = JoinRequest(bytes(32), None, 1000, preferred_shard_id="a", is_deferrable=True)
    with pytest.raises(RefusalError, match="too_many_phones") if is_deferred else contextlib.nullcontext():
        assert len(asyncio.run(service.join_run(PHONE_ID, request, None)).saved_steps) == step_count


def test_deferred_phone_asks_no_other_shard():
    asked_urls = []

    async def defer_join(url, *_):
        asked_urls.append(url)
        raise DEFERRAL

    with pytest.raises(RefusalError, match="too_many_phones"):
        asyncio.run(ShardSelector(["https://a.test", "https://b.test"], None).ask_shards((), defer_join))
    assert len(asked_urls) == 1
