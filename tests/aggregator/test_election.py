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


def test_pause_of_the_follower_is_no_evidence_against_the_leader():
    assert find_claim_time(lambda detector, now: TIP, interval_seconds=30) is None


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
