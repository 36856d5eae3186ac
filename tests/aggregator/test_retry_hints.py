"""For how long a finishing run waits for phones that obey a retry hint."""

import pytest

from splittune.aggregator.retry_hints import SAVE_INTERVAL_SECONDS, RetryHints
from splittune.protocol.refusals import MAX_BACKOFF_SECONDS, compute_max_backoff_seconds

OUTAGE_SECONDS = 200
HINT_SECONDS = compute_max_backoff_seconds(OUTAGE_SECONDS)


class Leaders:
    """Successive leaders on one clock, and what they have saved."""

    def __init__(self):
        self.now = 1e9
        self.saved = None
        self.restart_leader()
        self.lead_for_seconds(30)

    def restart_leader(self):
        self.hints = RetryHints(self.saved, self.now)

    def lead_for_seconds(self, duration_seconds, is_paused=False):
        for _ in range(duration_seconds):
            self.now += 1
            self.saved = self.hints.record_contact(is_paused, self.now) or self.saved

    def measure_wait_seconds(self):
        start_time = self.now
        while self.hints.are_phones_waiting(self.now):
            self.lead_for_seconds(1)
        return self.now - start_time


@pytest.mark.parametrize("restart_seconds", [[], [0], [10], [0, 10, 10]], ids=str)
def test_leader_awaits_the_retry_hint_of_an_outage(restart_seconds):
    leaders = Leaders()
    leaders.now += OUTAGE_SECONDS
    for seconds in restart_seconds:
        leaders.lead_for_seconds(seconds)
        leaders.restart_leader()
    expected_seconds = HINT_SECONDS - sum(restart_seconds)
    assert leaders.measure_wait_seconds() == pytest.approx(expected_seconds, abs=SAVE_INTERVAL_SECONDS / 4)


def test_restart_without_an_outage_causes_no_wait():
    leaders = Leaders()
    leaders.lead_for_seconds(8)
    leaders.restart_leader()
    assert leaders.measure_wait_seconds() == 0


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_resumed_run_awaits_the_retry_hint_of_its_pause(restarts_leader):
    leaders = Leaders()
    leaders.lead_for_seconds(OUTAGE_SECONDS, is_paused=True)
    if restarts_leader:
        leaders.restart_leader()
    assert leaders.measure_wait_seconds() == pytest.approx(HINT_SECONDS, abs=SAVE_INTERVAL_SECONDS / 4)


@pytest.mark.parametrize("offset_seconds", [-1e6, 1e6])
def test_wrong_clock_delays_the_end_by_at_most_the_longest_hint(offset_seconds):
    leaders = Leaders()
    leaders.now += offset_seconds
    leaders.restart_leader()
    assert leaders.measure_wait_seconds() <= MAX_BACKOFF_SECONDS + 1


@pytest.mark.parametrize("outage_seconds", [0, OUTAGE_SECONDS])
def test_clock_that_steps_back_does_not_lengthen_the_wait(outage_seconds):
    leaders = Leaders()
    leaders.now += outage_seconds
    leaders.lead_for_seconds(1)
    leaders.now -= 3600
    leaders.lead_for_seconds(1)
    assert leaders.measure_wait_seconds() == pytest.approx(HINT_SECONDS * bool(outage_seconds), abs=2)


def test_leader_without_phones_saves_ever_less_often():
    hints = RetryHints(None, 0.0)
    save_times = [now for now in range(3600) if hints.record_contact(False, now, idle_seconds=now)]
    assert save_times[:3] == [10, 20, 30] and len(save_times) < 20
