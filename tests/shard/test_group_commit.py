import asyncio
import dataclasses
import threading

import numpy as np
import pytest

from splittune.errors import LedgerRollbackError, RefusalCode, RefusalError, StoreUnavailableError
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.step import group_commit
from splittune.shard.step.group_commit import GroupCommitter
from splittune.store.records import RunState, Stream
from tests.ledger_fixtures import (  # noqa: F401
    PHONE_IDS,
    build_phone_receipt,
    build_phone_update,
    build_receipt,
    build_update,
    read_unclaimed_sum,
    sqlite_ledger,
)
from tests.polling import wait_until

# ruff: noqa: F811


def run_scenario(ledger, scenario):
    async def run_with_committer():
        committer = GroupCommitter(ledger, "s", AggregatorClient(ledger, b"key").commit_submission)
        task = asyncio.create_task(committer.run())
        try:
            return await scenario(committer, task)
        finally:
            task.cancel()

    return asyncio.run(run_with_committer())


def block_commits(ledger):
    """Return events that signal the start of a transaction and let it proceed."""
    has_started = threading.Event()
    may_proceed = threading.Event()
    commit_group = ledger.commit_group

    def commit_when_released(*arguments):
        has_started.set()
        assert may_proceed.wait(60)
        return commit_group(*arguments)

    ledger.commit_group = commit_when_released
    return has_started, may_proceed


def test_updates_that_arrive_during_a_commit_form_one_bounded_group(sqlite_ledger, monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_PENDING_UPDATE_COUNT", 4)
    has_started, may_proceed = block_commits(sqlite_ledger)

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

    assert run_scenario(sqlite_ledger, scenario) == [build_receipt()] * 3
    assert sorted(group.update_count for group in sqlite_ledger.peek_backlog().groups[Stream.SHARD]) == [1, 2]


@pytest.mark.parametrize("cancelled_indices", [[], [1], [2]])
def test_sum_that_is_prepared_during_a_commit_omits_cancelled_updates(sqlite_ledger, cancelled_indices):
    async def commit_updates():
        has_started, may_proceed = asyncio.Event(), asyncio.Event()

        async def submit(submission):
            has_started.set()
            await may_proceed.wait()
            return sqlite_ledger.commit_submission(submission)

        def start_commit(index):
            return asyncio.create_task(committer.commit_shard_update(build_update(index)))

        committer = GroupCommitter(sqlite_ledger, "s", submit)
        runner = asyncio.create_task(committer.run())
        commits = [start_commit(0)]
        await has_started.wait()
        commits += [start_commit(1), start_commit(2)]
        await asyncio.to_thread(wait_until, lambda: len(committer._next_group or ()) == 2)
        for index in cancelled_indices:
            commits[index].cancel()
        may_proceed.set()
        await asyncio.wait([*commits, start_commit(3)])
        runner.cancel()

    asyncio.run(commit_updates())
    expected_sum = sum(build_update(index).gradient for index in range(4) if index not in cancelled_indices)
    np.testing.assert_allclose(read_unclaimed_sum(sqlite_ledger), expected_sum, atol=1e-6)


def test_updates_of_both_streams_share_a_transaction(sqlite_ledger):
    async def scenario(committer, _):
        receipts = await asyncio.gather(
            committer.commit_shard_update(build_update()), committer.commit_phone_update(build_phone_update())
        )
        assert receipts == [build_receipt(), build_phone_receipt()]
        assert committer.collect_metrics()["group_commits_total"] == 1

    run_scenario(sqlite_ledger, scenario)


def test_silent_store_gets_updates_refused_on_a_deadline_and_the_queued_ones_dropped(sqlite_ledger):
    has_started, may_proceed = block_commits(sqlite_ledger)
    long_timeout_settings = sqlite_ledger.settings

    async def scenario(committer, _):
        first = asyncio.create_task(committer.commit_shard_update(build_update(0)))
        await asyncio.to_thread(has_started.wait)
        sqlite_ledger.settings = dataclasses.replace(long_timeout_settings, timeout_seconds=0.1)
        with pytest.raises(RefusalError, match="store_unavailable"):
            await committer.commit_shard_update(build_update(1))
        assert committer.collect_metrics()["pending_updates"] == 1
        sqlite_ledger.settings = long_timeout_settings
        may_proceed.set()
        await asyncio.gather(first, committer.commit_shard_update(build_update(2)))

    run_scenario(sqlite_ledger, scenario)
    assert [update.phone_id for update in sqlite_ledger.iterate_updates()] == [PHONE_IDS[0], PHONE_IDS[2]]


@pytest.mark.parametrize(
    ("error", "expected_code", "has_hint"),
    [
        (StoreUnavailableError("no reply"), RefusalCode.STORE_UNAVAILABLE, True),
        (LedgerRollbackError("no run"), RefusalCode.LEDGER_ROLLBACK, False),
    ],
)
def test_store_error_is_a_refusal_and_a_retry_gets_the_receipt(sqlite_ledger, error, expected_code, has_hint):
    def commit_then_fail(*arguments):
        del sqlite_ledger.commit_group
        sqlite_ledger.commit_group(*arguments)
        raise error

    sqlite_ledger.commit_group = commit_then_fail

    async def scenario(committer, _):
        with pytest.raises(RefusalError) as refusal:
            await committer.commit_shard_update(build_update())
        assert (refusal.value.code, refusal.value.retry_after_seconds > 0) == (expected_code, has_hint)
        return await committer.commit_shard_update(build_update(attempt_id=b"b"))

    assert run_scenario(sqlite_ledger, scenario) == build_receipt()


def test_paused_run_is_refused_with_a_hint(sqlite_ledger):
    sqlite_ledger.set_run_state(RunState.PAUSED)
    with pytest.raises(RefusalError) as refusal:
        run_scenario(sqlite_ledger, lambda committer, _: committer.commit_shard_update(build_update()))
    assert refusal.value.code is RefusalCode.RUN_PAUSED
    assert refusal.value.retry_after_seconds > 0


def test_stopping_refuses_pending_and_later_updates(sqlite_ledger):
    has_started, may_proceed = block_commits(sqlite_ledger)

    async def scenario(committer, task):
        pending = asyncio.create_task(committer.commit_shard_update(build_update(0)))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        for awaitable in (pending, committer.commit_shard_update(build_update(1))):
            with pytest.raises(RefusalError, match="store_unavailable"):
                await awaitable
        may_proceed.set()

    run_scenario(sqlite_ledger, scenario)
