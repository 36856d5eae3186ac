import asyncio
import threading

import numpy as np
import pytest

from splittune.errors import RefusalCode, RefusalError, StoreUnavailableError
from splittune.ledger.records import RunState, Stream
from splittune.shard.step import group_commit
from splittune.shard.step.group_commit import GroupCommitter
from tests.ledger.fixtures import (  # noqa: F401
    PHONE_IDS,
    build_phone_receipt,
    build_phone_update,
    build_receipt,
    build_update,
    open_new_run,
    read_unclaimed_sum,
    store_settings,
)

# ruff: noqa: F811


@pytest.fixture
def ledger(store_settings):
    with open_new_run(store_settings) as opened:
        yield opened


def run_scenario(ledger, scenario):
    async def run_with_committer():
        committer = GroupCommitter(
            lambda: ledger.run_constants,
            "s",
            lambda item: asyncio.to_thread(ledger.commit_submission, item),
            60,
        )
        task = asyncio.create_task(committer.run())
        try:
            return await scenario(committer, task)
        finally:
            task.cancel()

    return asyncio.run(run_with_committer())


def block_commits(ledger):
    """Return events that signal the start of a commit and let it proceed."""
    has_started = threading.Event()
    may_proceed = threading.Event()
    commit_submission = ledger.commit_submission

    def commit_when_released(submission):
        has_started.set()
        assert may_proceed.wait(60)
        return commit_submission(submission)

    ledger.commit_submission = commit_when_released
    return has_started, may_proceed


def test_updates_that_arrive_during_a_commit_form_one_bounded_group(ledger, monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_PENDING_UPDATE_COUNT", 4)
    has_started, may_proceed = block_commits(ledger)

    async def scenario(committer, _):
        first = asyncio.create_task(committer.commit_shard_update(build_update(0)))
        await asyncio.to_thread(has_started.wait)
        others = [
            asyncio.create_task(committer.commit_shard_update(build_update(index))) for index in (1, 2, 3)
        ]
        await asyncio.sleep(0)
        with pytest.raises(RefusalError) as refusal:
            await committer.commit_shard_update(build_update(4))
        assert refusal.value.code is RefusalCode.OVERLOADED
        assert refusal.value.retry_after_seconds > 0
        assert not first.done()
        others.pop(0).cancel()
        may_proceed.set()
        return await asyncio.gather(first, *others)

    assert run_scenario(ledger, scenario) == [build_receipt()] * 3
    assert sorted(group.update_count for group in ledger.peek_backlog().groups[Stream.SHARD]) == [1, 2]


def test_group_with_a_duplicate_is_summed_again_without_it(ledger):
    async def scenario(committer, _):
        await committer.commit_shard_update(build_update(0))
        updates = [build_update(0, attempt_id=b"b"), build_update(1), build_update(2)]
        assert await asyncio.gather(*map(committer.commit_shard_update, updates)) == [build_receipt()] * 3

    run_scenario(ledger, scenario)
    expected_sum = sum(build_update(index).gradient for index in range(3))
    np.testing.assert_allclose(read_unclaimed_sum(ledger), expected_sum, atol=1e-6)


def test_updates_of_both_streams_share_a_submission(ledger):
    async def scenario(committer, _):
        receipts = await asyncio.gather(
            committer.commit_shard_update(build_update()), committer.commit_phone_update(build_phone_update())
        )
        assert receipts == [build_receipt(), build_phone_receipt()]
        assert committer.collect_metrics()["group_commits_total"] == 1

    run_scenario(ledger, scenario)


def test_silent_store_gets_updates_refused_on_a_deadline_and_the_queued_ones_dropped(ledger):
    has_started, may_proceed = block_commits(ledger)

    async def scenario(committer, _):
        first = asyncio.create_task(committer.commit_shard_update(build_update(0)))
        await asyncio.to_thread(has_started.wait)
        committer.timeout_seconds = 0.1
        with pytest.raises(RefusalError, match="store_unavailable"):
            await committer.commit_shard_update(build_update(1))
        assert committer.collect_metrics()["pending_updates"] == 1
        committer.timeout_seconds = 60
        may_proceed.set()
        await asyncio.gather(first, committer.commit_shard_update(build_update(2)))

    run_scenario(ledger, scenario)
    assert [update.phone_id for update in ledger.iterate_updates()] == [PHONE_IDS[0], PHONE_IDS[2]]


def test_store_error_is_a_refusal_and_a_retry_gets_the_receipt(ledger):
    def commit_then_fail(submission):
        del ledger.commit_submission
        ledger.commit_submission(submission)
        raise StoreUnavailableError("no reply")

    ledger.commit_submission = commit_then_fail

    async def scenario(committer, _):
        with pytest.raises(RefusalError) as refusal:
            await committer.commit_shard_update(build_update())
        assert (refusal.value.code, refusal.value.retry_after_seconds > 0) == (
            RefusalCode.STORE_UNAVAILABLE,
            True,
        )
        return await committer.commit_shard_update(build_update(attempt_id=b"b"))

    assert run_scenario(ledger, scenario) == build_receipt()


def test_paused_run_is_refused_with_a_hint(ledger):
    ledger.set_run_state(RunState.PAUSED)
    with pytest.raises(RefusalError) as refusal:
        run_scenario(ledger, lambda committer, _: committer.commit_shard_update(build_update()))
    assert refusal.value.code is RefusalCode.RUN_PAUSED
    assert refusal.value.retry_after_seconds > 0


def test_stopping_refuses_pending_and_later_updates(ledger):
    has_started, may_proceed = block_commits(ledger)

    async def scenario(committer, task):
        pending = asyncio.create_task(committer.commit_shard_update(build_update(0)))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        for awaitable in (pending, committer.commit_shard_update(build_update(1))):
            with pytest.raises(RefusalError, match="store_unavailable"):
                await awaitable
        may_proceed.set()

    run_scenario(ledger, scenario)
