import pytest

from splittune.shard.admission.keyframe_budget import KeyframeBudget

GRANT_BYTES = 100_000


def create_budget(bytes_per_token=100):
    budget = KeyframeBudget(bytes_per_token)
    renew_grant(budget)
    return budget


def renew_grant(budget):
    budget.max_total_bytes = budget.recorded_bytes + GRANT_BYTES


def try_reserve(budget, ticket, token_count):
    has_capacity = budget.has_capacity(token_count)
    if has_capacity:
        budget.reserve_bytes(ticket, token_count)
    return has_capacity


def complete_step(budget, token_count, byte_count, completed=True):
    assert try_reserve(budget, "step", token_count)
    budget.record_bytes("step", byte_count)
    budget.release_bytes("step", 0.0, completed=completed)


def count_reservations(budget, token_count):
    return sum(try_reserve(budget, index, token_count) for index in range(1000))


def count_renewed_reservations(budget, token_count):
    renew_grant(budget)
    return count_reservations(budget, token_count)


def test_reservation_outlasts_a_new_grant_until_its_bytes_arrive():
    budget = create_budget()
    budget.reserve_bytes("slow", 1000)
    assert not count_renewed_reservations(budget, 1000)
    budget.record_bytes("slow", GRANT_BYTES)
    budget.release_bytes("slow", 0.0, completed=True)
    assert not count_reservations(budget, 1000)
    assert count_renewed_reservations(budget, 1000) == 1


def test_release_returns_unused_bytes():
    budget = create_budget()
    budget.reserve_bytes("failed", 1000)
    budget.record_bytes("failed", 30_000)
    budget.release_bytes("failed", 0.0, completed=False)
    assert count_reservations(budget, 100) == 7


def test_bytes_without_a_reservation_are_counted_and_delay_steps():
    budget = create_budget()
    budget.record_bytes(None, 50_000)
    complete_step(budget, 1, 30_100, completed=False)
    assert (budget.unreserved_bytes, budget.recorded_bytes) == (80_000, 80_100)
    assert count_reservations(budget, 100) == 1


@pytest.mark.parametrize(("completed", "expected_count"), [(True, 86), (False, 10)])
def test_estimate_is_learned_from_completed_steps_only(completed, expected_count):
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000, completed)
    assert count_renewed_reservations(budget, 100) == expected_count


def test_estimate_rises_above_a_low_initial_value_and_cheap_steps_do_not_lower_it():
    budget = create_budget(bytes_per_token=1)
    complete_step(budget, 100, 20_000)
    for _ in range(500):
        complete_step(budget, 100, 10)
    assert count_renewed_reservations(budget, 100) == 5


def test_overhead_of_small_steps_does_not_raise_the_estimate_of_large_steps():
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000)
        complete_step(budget, 2, 180)
    assert count_renewed_reservations(budget, 100) == 86


def test_step_larger_than_the_grant_reports_its_size():
    budget = create_budget()
    assert not try_reserve(budget, "large", 5000)
    assert budget.step_bytes == 500_000


def complete_phone_step(budget, phone_id, byte_count, now):
    budget.reserve_bytes("step", 100, phone_id)
    budget.record_bytes("step", byte_count)
    budget.release_bytes("step", now, completed=True)
    renew_grant(budget)


@pytest.mark.parametrize("typical_phone_count", [1, 19])
def test_one_phone_does_not_raise_the_estimate_of_others(typical_phone_count):
    budget = create_budget()
    for index in range(19):
        complete_phone_step(budget, b"%d" % (index % typical_phone_count), 1000, 0.0)
    complete_phone_step(budget, b"uncompressed", 10_000, 0.0)
    assert count_renewed_reservations(budget, 100) == 86
    assert budget.has_capacity(64, b"0") and not budget.has_capacity(64, b"uncompressed")


def test_estimate_follows_two_phones_and_returns_after_they_leave():
    counts = []
    for now in (1.0, 100.0):
        budget = create_budget()
        for phone_id in (b"first", b"second"):
            complete_phone_step(budget, phone_id, 10_000, 0.0)
        for index in range(18):
            complete_phone_step(budget, b"%d" % index, 1000, now)
        counts.append(count_renewed_reservations(budget, 100))
    assert counts == [10, 86]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reservation is an estimate")
def test_keyframes_that_exceed_their_estimate_stay_within_the_grant():
    budget = create_budget()
    for _ in range(20):
        complete_step(budget, 100, 1000)
    for index in range(count_renewed_reservations(budget, 100)):
        budget.record_bytes(index, 2000)
    assert budget.recorded_bytes <= budget.max_total_bytes
