"""When a finishing run stops training, and for how long it waits for its phones."""

import asyncio
import contextlib
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import sqlalchemy as sa

from splittune.aggregator import server as server_module
from splittune.aggregator.service import LAST_UPDATE_TIMEOUT_SECONDS, Aggregator
from splittune.errors import RefusalCode
from splittune.protocol.refusals import compute_max_backoff_seconds
from splittune.store.groups import GroupCommit
from splittune.store.ledger import Ledger
from splittune.store.records import AggregatorLease, RunState, SavedPhoneUpdate, SavedStep
from tests.aggregator.test_aggregator import ManualClock
from tests.ledger_fixtures import (
    OPTIMIZERS,
    PHONE_IDS,
    RUN_ID,
    TRAINING,
    build_phone_update,
    build_update,
    ledger,  # noqa: F401
    quantize,
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

OUTAGE_SECONDS = 200
HINT_SECONDS = int(compute_max_backoff_seconds(OUTAGE_SECONDS))


class FinishingRun:
    """A run after its cool-down that lacks a phone update. Its aggregator and store use one manual clock."""

    def __init__(self, ledger, clock, loop):
        self._ledger = ledger
        self._loop = loop
        self._clock = clock
        ledger.commit_group("s", [build_update()])
        ledger.finish_run()
        ledger.commit_group("s", [build_update(1)])
        self.restart_aggregator()

    def restart_aggregator(self):
        async def create_server():
            return server_module.AggregatorServer(
                self._ledger, TRAINING, OPTIMIZERS, quantize, threading.Event()
            )

        self._server = self._loop.run_until_complete(create_server())
        self._lease = AggregatorLease(url="a", certificate_digest=secrets.token_bytes(8), access_token="a")

    def poll_for_seconds(self, duration_seconds):
        """Return the run's state afterwards."""
        for _ in range(int(duration_seconds)):
            self._clock.seconds += 1
            with mock.patch.object(self._ledger._database, "current_time", sa.literal(self._clock.seconds)):
                self._server._renew_lease(self._lease)
            self._server._round_committers[0].poll_ledger()
        return self._ledger.read_status().state


@pytest.fixture
def clock(monkeypatch):
    clock = ManualClock()
    monkeypatch.setattr(server_module, "time", mock.Mock(monotonic=clock))
    monkeypatch.setattr(
        server_module, "Aggregator", lambda *arguments, **keywords: Aggregator(*arguments, clock, **keywords)
    )
    return clock


@pytest.fixture
def run(ledger, clock):
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        yield FinishingRun(ledger, clock, loop)


def assert_run_drains_after_hint(run, hint_seconds):
    """The store's record lags the aggregator by up to two renewals."""
    assert run.poll_for_seconds(hint_seconds + LAST_UPDATE_TIMEOUT_SECONDS - 4) is RunState.OPEN
    assert run.poll_for_seconds(8) is not RunState.OPEN


@pytest.mark.parametrize("restart_seconds", [[0], [10], [0, 10, 10]], ids=["at once", "later", "repeatedly"])
def test_aggregator_that_starts_after_an_outage_awaits_the_retry_hint(run, clock, restart_seconds):
    run.poll_for_seconds(2)
    clock.seconds += OUTAGE_SECONDS
    for seconds in restart_seconds:
        run.poll_for_seconds(seconds)
        run.restart_aggregator()
    assert_run_drains_after_hint(run, HINT_SECONDS - sum(restart_seconds))


def test_restart_without_an_outage_does_not_defer_draining(run):
    run.poll_for_seconds(2)
    run.restart_aggregator()
    assert_run_drains_after_hint(run, 0)


@pytest.mark.parametrize("restarts_aggregator", [False, True])
def test_resumed_run_awaits_the_retry_hint_of_its_pause(run, ledger, restarts_aggregator):
    ledger.set_run_state(RunState.PAUSED)
    assert run.poll_for_seconds(OUTAGE_SECONDS) is RunState.PAUSED
    ledger.set_run_state(RunState.OPEN)
    if restarts_aggregator:
        run.restart_aggregator()
    assert_run_drains_after_hint(run, HINT_SECONDS)


@pytest.mark.parametrize("sends_update", [True, False])
def test_run_without_planned_tokens_left_awaits_its_last_phone_update(ledger, clock, sends_update):
    for phone_id in PHONE_IDS:
        ledger.report_plan(phone_id, 0)
    aggregator = Aggregator(ledger, TRAINING, OPTIMIZERS, quantize, clock)
    ledger.commit_group("s", [build_update()])
    ledger.finish_run()
    aggregator.poll_ledger()
    assert ledger.read_status().state is RunState.OPEN
    if sends_update:
        assert isinstance(ledger.commit_group("s", [build_phone_update()])[0], SavedPhoneUpdate)
    else:
        clock.seconds += LAST_UPDATE_TIMEOUT_SECONDS + 1
    aggregator.poll_ledger()
    assert ledger.read_status().state is RunState.DRAINING


def commit_initial_steps(ledger):
    """A cool-down after these steps has 250 tokens, which is two and a half steps."""
    ledger.commit_group("s", [build_update(0, index) for index in range(50)])


def test_steps_in_flight_do_not_exceed_the_cool_down(ledger):
    commit_initial_steps(ledger)
    ledger.finish_run()
    outcomes = ledger.commit_group("s", [build_update(index) for index in range(1, 6)])
    assert [isinstance(outcome, SavedStep) for outcome in outcomes] == [True, True, False, False, False]
    assert outcomes[2:] == [RefusalCode.RUN_PAUSED] * 3
    assert ledger.read_status().progress.is_cooled_down
    # A step that still fits would otherwise race with draining, and lose its phone update.
    assert ledger.commit_group("s", [build_update(3, token_count=10)]) == [RefusalCode.RUN_PAUSED]
    replay, phone_update = ledger.commit_group("s", [build_update(1), build_phone_update(1)])
    assert replay == outcomes[0] and isinstance(phone_update, SavedPhoneUpdate)


def test_concurrent_commits_do_not_exceed_the_cool_down(ledger):
    commit_initial_steps(ledger)
    ledger.finish_run()
    barrier = threading.Barrier(len(PHONE_IDS))

    def commit_step(phone_index):
        with Ledger(ledger.settings, RUN_ID) as other:
            other.read_status()
            barrier.wait()
            other.commit_group("s", [build_update(phone_index, 50)])

    with ThreadPoolExecutor(len(PHONE_IDS)) as executor:
        list(executor.map(commit_step, range(len(PHONE_IDS))))
    assert ledger.read_status().update_count == 52


@pytest.mark.replicated_store
@pytest.mark.parametrize("store_settings", ["postgresql"], indirect=True)
def test_optimistic_commit_that_began_before_the_cool_down_does_not_exceed_it(ledger, monkeypatch):
    commit_initial_steps(ledger)
    read_excerpt = GroupCommit._read_excerpt

    def read_then_finish(*arguments, **keywords):
        monkeypatch.undo()
        excerpt = read_excerpt(*arguments, **keywords)
        with Ledger(ledger.settings, RUN_ID) as other:
            other.finish_run()
        return excerpt

    monkeypatch.setattr(GroupCommit, "_read_excerpt", read_then_finish)
    ledger.commit_group("s", [build_update(index) for index in range(1, 6)])
    assert ledger.read_status().update_count == 52
