import random

from splittune.simulation.arrivals import ArrivalQueue, NightlyQueue, draw_first_nights


def test_new_phones_go_first_and_others_return_when_due():
    queue = ArrivalQueue([7, 8, 9], slot_count=2)
    assert [queue.start_session(0) for _ in range(3)] == [7, 8, None]

    queue.end_session(7, return_time=50)
    queue.end_session(8, return_time=0)
    assert [queue.start_session(1) for _ in range(2)] == [9, 8]

    queue.end_session(8, None)
    queue.end_session(9, None)
    assert (queue.start_session(49), queue.next_start_time, queue.is_empty) == (None, 50, False)
    queue.limit_due_times(20)
    assert queue.start_session(20) == 7
    queue.end_session(7, None)
    assert queue.is_empty


def test_locales_take_turns_each_day_and_only_one_locale_trains_at_once():
    locales = {index: "abc"[index % 3] for index in range(30)}
    queue = NightlyQueue(draw_first_nights(locales, random.Random(0)), slot_count=30)
    order = []
    while not queue.is_empty:
        active = list(iter(lambda: queue.start_session(0), None))
        assert len({locales[index] for index in active}) == 1
        for index in active:
            queue.end_session(index, None if index in order else 0)
        order += active
    assert sorted(order[:30]) == sorted(order[30:]) == list(locales)
    assert [locales[index] for index in order] == 2 * [
        locales[order[index // 10 * 10]] for index in range(30)
    ]
