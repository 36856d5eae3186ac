import random

import pytest

from splittune.aggregator.election import FailureDetector
from splittune.commitlog import LogTip

TIP = LogTip("1", "leader", 5)


def find_claim_time(observe, interval_seconds=0.1):
    """`observe(detector, now)` returns the tip. Return the time of the claim, or None after a minute."""
    detector = FailureDetector(random.Random(0))
    for index in range(round(60 / interval_seconds)):
        now = index * interval_seconds
        if detector.should_claim(observe(detector, now), "own", now):
            return now
    return None


def test_silent_leader_is_replaced_within_the_timeout():
    assert 2 <= find_claim_time(lambda detector, now: TIP) <= 2.6


def test_leader_whose_process_is_gone_is_replaced_sooner():
    assert find_claim_time(lambda detector, now: setattr(detector, "gone_address", TIP.address) or TIP) < 1


def test_log_without_an_aggregator_is_claimed_sooner():
    assert find_claim_time(lambda detector, now: LogTip("1", "", 5)) < 1


@pytest.mark.parametrize("round_trip_seconds", [0.01, 0.25, 0.45])
def test_command_on_a_slow_path_commits_before_it_is_replaced(round_trip_seconds):
    def observe(detector, now):
        round_trip_count = (now - 1) / round_trip_seconds
        if round_trip_count < 0:
            return detector.record_answer() or TIP
        return LogTip("2", "", 5 + (round_trip_count > 7) + (round_trip_count > 10), round_trip_count > 7)

    commit_time = 1 + 11 * round_trip_seconds
    assert commit_time < find_claim_time(observe) < commit_time + 0.8 + 9 * round_trip_seconds


def test_command_that_is_killed_before_its_first_entry_is_replaced_within_five_seconds():
    assert find_claim_time(lambda detector, now: LogTip("2", "", 5, has_entry=False)) < 4.5


@pytest.mark.parametrize("address", ["own", "gone"])
def test_failed_claims_during_an_outage_do_not_delay_the_next_one(address):
    detector = FailureDetector(random.Random(0))
    detector.gone_address = "gone"
    for epoch in range(10):
        tip = LogTip(str(epoch), address, 5)
        assert any(detector.should_claim(tip, "own", epoch + index / 10) for index in range(8))


def test_idle_leader_that_answers_is_kept():
    assert find_claim_time(lambda detector, now: detector.record_answer() or TIP) is None


def test_unreachable_leader_that_extends_the_log_is_kept():
    assert find_claim_time(lambda detector, now: LogTip("1", "leader", int(now))) is None


def test_leader_that_no_shard_reaches_is_replaced_although_it_answers_and_extends_the_log():
    claim_time = find_claim_time(
        lambda detector, now: detector.record_answer(isolated_seconds=now) or LogTip("1", "leader", int(now))
    )
    assert 2 <= claim_time <= 2.2


def test_isolation_justifies_one_claim_against_one_leader():
    detector = FailureDetector(random.Random(0))
    assert not detector.should_claim(TIP, "own", 0)
    detector.record_answer(isolated_seconds=3)
    assert [detector.should_claim(TIP, "own", now) for now in (0.1, 0.2)] == [True, False]
    detector.record_answer(isolated_seconds=3)
    assert not detector.should_claim(LogTip("2", "rival", 6), "own", 0.3)


def test_successive_leaders_that_no_shard_reaches_get_longer_terms():
    detector, now, terms = FailureDetector(random.Random(0)), 0.0, []
    for epoch in range(5):
        start_time = now
        while not detector.should_claim(LogTip(str(epoch), "rival", epoch), "own", now := now + 0.1):
            detector.record_answer(isolated_seconds=now - start_time)
        terms.append(round(now - start_time))
    assert terms == [2, 2, 2, 4, 8]


def test_pause_of_the_follower_is_no_evidence_against_the_leader():
    assert find_claim_time(lambda detector, now: TIP, interval_seconds=30) is None


def test_leaders_that_send_only_heartbeats_after_one_entry_get_longer_terms_until_one_is_stable():
    detector, now = FailureDetector(random.Random(0)), 0.0

    def measure_silence(epoch, answering_seconds=0):
        nonlocal now
        start_time = now + answering_seconds
        while not detector.should_claim(LogTip(str(epoch), "rival", epoch), "own", now := now + 0.1):
            detector.record_heartbeat()
            if now < start_time:
                detector.record_answer()
        return now - start_time

    silences = [measure_silence(epoch) for epoch in range(6)]
    assert max(silences[:3]) < 3 and silences[3] > 4 and silences[5] > 16
    assert measure_silence(6, answering_seconds=12) < 3


def test_each_of_six_leaders_that_are_paused_in_succession_is_replaced_within_5_seconds():
    detector, now = FailureDetector(random.Random(0)), 0.0
    for epoch in range(6):
        pause_time = now + 5
        while not detector.should_claim(LogTip(str(epoch), "rival", epoch), "own", now := now + 0.1):
            if now < pause_time:
                detector.record_answer()
        assert now - pause_time <= 5


@pytest.mark.parametrize("claim_seconds", [3, 10])
def test_claims_that_take_longer_than_the_timeout_stop_fencing_each_other(claim_seconds):
    """A rival claims again whenever this follower has fenced it."""
    detector = FailureDetector(random.Random(0))
    epoch, claim_time = 0, 0.0
    for index in range(1200):
        now = index / 10
        if now > claim_time + claim_seconds:
            return
        if detector.should_claim(LogTip(str(epoch), "rival", 5), "own", now):
            epoch, claim_time = epoch + 1, now
    pytest.fail("no claim was left alone for long enough")
