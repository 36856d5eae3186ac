import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.shard.admission.keyframe_budget import KeyframeBudget


def create_budget(bytes_per_token=100, bytes_per_second=10_000):
    budget = KeyframeBudget(bytes_per_token)
    budget.set_share(bytes_per_second, 0.0)
    return budget


def try_reserve(budget, ticket, token_count, now):
    has_capacity = budget.has_capacity(token_count, now)
    if has_capacity:
        budget.reserve_bytes(ticket, token_count)
    return has_capacity


def complete_step(budget, token_count, byte_count, now, completed=True):
    assert try_reserve(budget, "step", token_count, now)
    budget.record_bytes("step", byte_count, now)
    budget.release_bytes("step", now, completed=completed)


def count_reservations(budget, token_count, now):
    return sum(try_reserve(budget, (now, index), token_count, now) for index in range(1000))


def test_reservation_lasts_until_its_bytes_leave_the_window():
    budget = create_budget()
    budget.reserve_bytes("slow", 1000)
    assert not try_reserve(budget, "other", 1000, 30.0)
    budget.record_bytes("slow", 100_000, 30.0)
    budget.release_bytes("slow", 30.0, completed=True)
    assert not try_reserve(budget, "other", 1000, 40.0)
    assert try_reserve(budget, "other", 1000, 40.2)


def test_release_returns_unused_bytes():
    budget = create_budget()
    budget.reserve_bytes("failed", 1000)
    budget.record_bytes("failed", 30_000, 0.0)
    budget.release_bytes("failed", 0.0, completed=False)
    assert count_reservations(budget, 100, 0.0) == 7


def test_bytes_without_a_reservation_are_counted_and_delay_steps():
    budget = create_budget()
    budget.record_bytes(None, 50_000, 0.0)
    complete_step(budget, 1, 30_100, 0.0, completed=False)
    assert (budget.unreserved_bytes, budget.get_window_bytes(0.0)) == (80_000, 80_100)
    assert count_reservations(budget, 100, 0.0) == 1


@pytest.mark.parametrize(("completed", "expected_count"), [(True, 86), (False, 10)])
def test_estimate_is_learned_from_completed_steps_only(completed, expected_count):
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000, 0.0, completed)
    assert count_reservations(budget, 100, 20.0) == expected_count


def test_estimate_rises_above_a_low_initial_value_and_cheap_steps_do_not_lower_it():
    budget = create_budget(bytes_per_token=1)
    complete_step(budget, 100, 20_000, 0.0)
    for _ in range(500):
        complete_step(budget, 100, 10, 0.0)
    assert count_reservations(budget, 100, 20.0) == 5


def test_overhead_of_small_steps_does_not_raise_the_estimate_of_large_steps():
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000, 0.0)
        complete_step(budget, 2, 180, 0.0)
    assert count_reservations(budget, 100, 20.0) == 86


def test_step_larger_than_the_limit_gets_a_window_to_itself():
    budget = create_budget()
    complete_step(budget, 10, 1000, 0.0)
    assert not try_reserve(budget, "large", 5000, 10.0)
    assert try_reserve(budget, "large", 5000, 10.2)
    assert not try_reserve(budget, "small", 10, 100.0)


def test_lower_share_applies_to_new_reservations():
    budget = create_budget()
    budget.set_share(3000, 1.0)
    assert count_reservations(budget, 100, 1.0) == 3


def test_higher_share_applies_one_window_after_the_last_increase():
    budget = create_budget()
    counts = []
    for now, bytes_per_second in [(1.0, 20_000), (5.0, 30_000), (14.9, 30_000), (15.0, 30_000)]:
        budget.set_share(bytes_per_second, now)
        counts.append(count_reservations(budget, 100, now))
    assert counts == [10, 0, 0, 20]


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(
    st.lists(st.tuples(st.integers(0, 5), st.integers(1, 1500), st.floats(0, 6)), min_size=20, max_size=80)
)
def test_window_limit_holds_for_any_order_of_events(events):
    budget = create_budget()
    now = 0.0
    reserved = {}
    records = []
    for ticket, token_count, delay_seconds in events:
        now += delay_seconds
        if ticket in reserved:
            records.append((now, 100 * reserved.pop(ticket)))
            budget.record_bytes(ticket, records[-1][1], now)
            budget.release_bytes(ticket, now, completed=True)
        elif try_reserve(budget, ticket, token_count, now):
            reserved[ticket] = token_count
    for start, _ in records:
        window = [byte_count for time, byte_count in records if start <= time <= start + 10]
        assert sum(window) <= 100_000 or len(window) == 1


def complete_phone_step(budget, phone_id, byte_count, now):
    budget.reserve_bytes("step", 100, phone_id)
    budget.record_bytes("step", byte_count, now)
    budget.release_bytes("step", now, completed=True)


@pytest.mark.parametrize("typical_phone_count", [1, 19])
def test_one_phone_does_not_raise_the_estimate_of_others(typical_phone_count):
    budget = create_budget()
    for index in range(19):
        complete_phone_step(budget, b"%d" % (index % typical_phone_count), 1000, 0.0)
    complete_phone_step(budget, b"uncompressed", 10_000, 0.0)
    assert count_reservations(budget, 100, 20.0) == 86
    assert budget.has_capacity(64, 20.0, b"0") and not budget.has_capacity(64, 20.0, b"uncompressed")


def test_estimate_follows_two_phones_and_returns_after_they_leave():
    counts = []
    for now in (1.0, 100.0):
        budget = create_budget()
        for phone_id in (b"first", b"second"):
            complete_phone_step(budget, phone_id, 10_000, 0.0)
        for index in range(18):
            complete_phone_step(budget, b"%d" % index, 1000, now)
        counts.append(count_reservations(budget, 100, 200.0))
    assert counts == [10, 86]


def test_whole_share_is_requested_only_after_a_shortage():
    budget = create_budget()
    budget.confirmed_claim_bytes = budget.count_requested_bytes(0.0)
    assert not try_reserve(budget, "step", 100, 0.0)
    assert [budget.count_requested_bytes(now) for now in (9.0, 11.0)] == [100_000, 6250]


def test_step_larger_than_the_limit_claims_only_the_share():
    budget = create_budget()
    assert try_reserve(budget, "large", 5000, 0.0)
    assert budget.count_used_bytes(0.0) == 100_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reservation is an estimate")
def test_keyframes_that_exceed_their_estimate_stay_within_the_budget():
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000, 0.0)
    for index in range(count_reservations(budget, 100, 20.0)):
        budget.record_bytes((20.0, index), 2000, 20.0)
    assert budget.get_window_bytes(20.0) <= 100_000
