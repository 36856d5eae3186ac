"""When a finishing run stops training, and for how long it waits for its phones."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.aggregator.service import LAST_UPDATE_TIMEOUT_SECONDS, Aggregator
from splittune.errors import RefusalCode
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState, SavedPhoneUpdate, SavedStep
from tests.aggregator.test_aggregator import ManualClock
from tests.ledger.fixtures import (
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

# ruff: noqa: F811


@pytest.mark.parametrize("sends_update", [True, False])
def test_run_without_planned_tokens_left_awaits_its_last_phone_update(ledger, sends_update):
    clock = ManualClock()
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


def test_concurrent_commits_do_not_exceed_the_cool_down(ledger, store_settings):
    commit_initial_steps(ledger)
    ledger.finish_run()
    barrier = threading.Barrier(len(PHONE_IDS))

    def commit_step(phone_index):
        with open_ledger(store_settings, RUN_ID) as other:
            other.read_status()
            barrier.wait()
            other.commit_group("s", [build_update(phone_index, 50)])

    with ThreadPoolExecutor(len(PHONE_IDS)) as executor:
        list(executor.map(commit_step, range(len(PHONE_IDS))))
    assert ledger.read_status().update_count == 52
