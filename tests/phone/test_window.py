import pytest

from splittune.phone.step.window import MAX_UNSENT_BYTES, OFFER_LIMIT_INCREASE, PipelineLoad, StepWindow


def create_window(max_depth=8, admission_seconds=10.0):
    window = StepWindow(max_depth)
    window.record_admission(admission_seconds)
    return window


def count_steps(window, **load):
    idle = {"step_count": 0, "unencoded_step_count": 0, "unsent_bytes": 0}
    return window.count_startable_steps(PipelineLoad(**idle | load))


@pytest.mark.parametrize(("admission_seconds", "expected_count"), [(0.01, 1), (0.3, 2), (2, 4), (100, 5)])
def test_lookahead_covers_the_admission_time(admission_seconds, expected_count):
    window = create_window(max_depth=5, admission_seconds=admission_seconds)
    assert count_steps(window) == expected_count
    assert count_steps(window, step_count=1, unencoded_step_count=1) == expected_count - 1


def test_large_frames_limit_the_lookahead_and_their_backlog_stops_admission():
    window = create_window()
    window.record_activation(10 * MAX_UNSENT_BYTES)
    assert count_steps(window, step_count=1, unsent_bytes=MAX_UNSENT_BYTES + 1) == 0
    assert count_steps(window, step_count=1, unsent_bytes=MAX_UNSENT_BYTES) == 1
    assert count_steps(window, step_count=1) == 2


def test_wait_in_the_queue_does_not_raise_the_lookahead():
    window = create_window(admission_seconds=0.01)
    window.record_admission(10.0)
    assert count_steps(window) == 1


def test_refusal_limits_the_offers_of_one_admission_and_not_the_depth():
    window = create_window()
    window.record_grants(1, 8)
    for _ in range(round(1 / OFFER_LIMIT_INCREASE)):
        assert count_steps(window, step_count=4) == 1
        window.record_grants(1, 1)
    assert count_steps(window, step_count=4) == 2


def test_step_starts_only_if_the_budget_covers_it_and_those_in_flight():
    window = create_window()
    assert count_steps(window, budget_bytes=10**9) == 1
    window.record_step(1.0, 1000)
    assert count_steps(window, step_count=1, budget_bytes=3999) == 2
    assert count_steps(window, budget_bytes=999) == 0


def test_extension_limits_the_depth_until_a_step_needs_none():
    window = create_window()
    window.record_extension()
    counts = [count_steps(window, step_count=1)]
    for _ in range(2):
        window.record_step(1.0, 1000)
        counts.append(count_steps(window, step_count=1))
    assert counts == [0, 0, 7]


def test_delayed_next_step_limits_the_offers_to_the_grants():
    window = create_window()
    for _ in range(8):
        window.record_grants(1, 1, ends_burst=True)
        assert count_steps(window) == 1
