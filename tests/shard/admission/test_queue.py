import contextlib
import functools
import itertools
import math
import statistics
import tracemalloc
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.errors import RefusalCode, RefusalError
from splittune.shard.admission import queue as queue_module
from splittune.shard.admission.keyframe_budget import KeyframeBudget
from splittune.shard.admission.phone_order import MAX_BURST_TOKEN_COUNT
from splittune.shard.admission.queue import MAX_WAIT_SECONDS, MAX_WAITING_COUNT, AdmissionQueue, Outcome, Slot
from tests.shard.admission.load_simulation import (
    AdmissionSimulation,
    UnboundedQueue,
    Workload,
    create_capacity,
)


class QueueDriver:
    """Identifies each phone's latest slot by the phone's name."""

    def __init__(self, token_count=2000, **limits):
        self.capacity = create_capacity(token_count, **limits)
        self.keyframes = KeyframeBudget(100)
        self.keyframes.max_total_bytes = 10 * self.capacity.keyframe_bytes_per_second
        self.queue = AdmissionQueue(self.capacity, self.keyframes)
        self.slots = {}

    def request_step(
        self, name, token_count=1000, *, now=0.0, may_wait=True, remaining=0, keyframes=False, **fields
    ):
        slot = self.slots[name] = Slot(
            phone_id=str(name).encode(),
            token_count=token_count,
            remaining_token_count=remaining,
            sends_keyframes=keyframes,
            **fields,
        )
        return self.queue.request_slot(slot, may_wait=may_wait, now=now)

    def get_refusal(self, *arguments, **options):
        with pytest.raises(RefusalError) as error:
            self.request_step(*arguments, **options)
        return error.value

    def release_step(self, name, now=0.0, outcome=Outcome.FAILED):
        return [slot.phone_id.decode() for slot in self.queue.release_slot(self.slots[name], outcome, now)]

    def release_in_turn(self, name, now=0.0):
        """Release a slot and each one that this admits. Return their names in order of admission."""
        names = [name]
        for admitted_name in names:
            names += self.release_step(admitted_name, now)
        return names[1:]

    def poll_slots(self, now, capacity=None):
        results = self.queue.poll_slots(capacity or self.capacity, now)
        return [(slot.phone_id.decode(), refusal and refusal.code) for slot, refusal in results]


def test_waiting_steps_are_admitted_in_order_and_never_overtaken():
    driver = QueueDriver()
    assert driver.request_step("a", 1500)
    assert not driver.request_step("large", 1000)
    assert driver.get_refusal("piggybacked", 10, may_wait=False).code == "overloaded"
    assert not driver.request_step("small", 10)
    assert driver.release_step("a") == ["large", "small"]
    assert (driver.queue.admitted_token_count, driver.queue.waiting_count) == (1010, 0)


def test_step_larger_than_capacity_runs_alone():
    driver = QueueDriver(100)
    assert driver.request_step("a", 5000)
    assert not driver.request_step("b", 5000)
    assert driver.release_step("a") == ["b"]


def test_cancelling_the_first_waiting_step_admits_the_next_and_release_is_idempotent():
    driver = QueueDriver()
    for name, token_count in (("a", 1500), ("large", 1000), ("small", 10)):
        driver.request_step(name, token_count)
    assert driver.release_step("large") == ["small"]
    assert driver.release_step("large") == []
    assert driver.queue.admitted_token_count == 1510


def test_capacity_changes_at_run_time():
    driver = QueueDriver()
    assert [driver.request_step(name) for name in "abcd"] == [True, True, False, False]
    assert driver.poll_slots(0.1, create_capacity(3000)) == [("c", None)]
    assert driver.poll_slots(0.2) == []
    assert driver.release_step("a", 0.2) == []
    assert driver.release_step("b", 0.2) == ["d"]


def test_step_that_waits_too_long_is_refused():
    driver = QueueDriver()
    for name, token_count, now in (("a", 1500, 0.0), ("large", 1000, 0.0), ("small", 10, 3.0)):
        driver.request_step(name, token_count, now=now)
    assert driver.poll_slots(MAX_WAIT_SECONDS - 0.1) == []
    assert driver.poll_slots(MAX_WAIT_SECONDS) == [("large", "overloaded"), ("small", None)]


def test_refused_phone_keeps_its_position_across_a_leave():
    driver = QueueDriver(1000)
    driver.request_step("admitted")
    driver.get_refusal("refused", may_wait=False)
    driver.queue.remove_phone(b"refused", 0.0)
    for name in ("later", "refused"):
        assert not driver.request_step(name)
    assert driver.release_in_turn("admitted") == ["refused", "later"]


def test_overdue_phones_stop_lengthening_hints_and_are_then_removed():
    driver = QueueDriver(1000)
    driver.request_step("admitted")
    hints = [driver.get_refusal(name, may_wait=False).retry_after_seconds for name in "abcde"]
    driver.poll_slots(10.0)
    assert driver.get_refusal("later", now=10.0, may_wait=False).retry_after_seconds == hints[0] < hints[-1]
    assert driver.queue.phone_count == 7
    driver.poll_slots(100.0)
    assert driver.queue.phone_count == 1


def test_hints_are_spaced_just_below_the_measured_step_interval():
    driver = QueueDriver(1000)
    driver.request_step("measured")
    driver.release_step("measured", 1.5, Outcome.COMPLETED)
    driver.request_step("admitted", now=1.5)
    hints = [driver.get_refusal(index, now=1.5, may_wait=False).retry_after_seconds for index in range(5)]
    assert hints == pytest.approx([0.05, 0.6, 1.95, 3.3, 4.65])


def test_hints_follow_the_throughput_after_slow_steps_end_and_the_capacity_shrinks():
    driver = QueueDriver(64_000)
    for index in range(64):
        driver.request_step(index)
    for index in range(64):
        driver.release_step(index, 8.0, Outcome.COMPLETED)
    driver.poll_slots(8.0, create_capacity(1000))
    driver.request_step("admitted", now=8.0)
    hints = [driver.get_refusal(name, now=8.0, may_wait=False).retry_after_seconds for name in "abcdefgh"]
    assert max(hints) < 1


def test_longest_hint_grows_with_the_age_of_the_queue_and_hints_stay_spread():
    driver = QueueDriver(1000)
    driver.request_step("admitted")

    def list_hints(now):
        return [
            driver.get_refusal(index, now=now, may_wait=False).retry_after_seconds for index in range(3000)
        ]

    assert max(list_hints(0.0)) <= 8
    hints = list_hints(100.0)
    assert 200 < max(hints) <= 208
    assert max(len(list(group)) for _, group in itertools.groupby(sorted(map(int, hints)))) < 50


def test_early_retries_do_not_lengthen_the_hints_of_other_phones():
    def get_other_hint(retry_count):
        driver = QueueDriver(1000)
        driver.request_step("admitted")
        for name in [*"abc"] * retry_count:
            driver.get_refusal(name, may_wait=False)
        return driver.get_refusal("other", may_wait=False).retry_after_seconds

    assert get_other_hint(50) == get_other_hint(1) > 1


def test_memory_does_not_grow_past_the_limit_on_queued_phones(monkeypatch):
    monkeypatch.setattr(queue_module, "MAX_QUEUED_PHONE_COUNT", 2000)
    queue = QueueDriver(10**6).queue

    def request_steps(indices):
        for index in indices:
            slot = Slot(
                phone_id=b"%d" % index, token_count=1000, remaining_token_count=0, sends_keyframes=False
            )
            try:
                queue.request_slot(slot, may_wait=True, now=0.0)
            except RefusalError as refusal:
                assert refusal.retry_after_seconds > 0

    request_steps(range(3000))
    tracemalloc.start()
    request_steps(range(3000, 23_000))
    allocated_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert allocated_bytes < 10_000
    assert queue.waiting_count == MAX_WAITING_COUNT


def test_silent_phone_holds_only_its_share_and_blocks_no_other():
    driver = QueueDriver(6000, phone_token_count=2000)
    assert [driver.request_step("silent", remaining=10**6) for _ in range(4)] == [True, True, False, False]
    assert all(driver.request_step(index) for index in range(4))


def test_phone_with_most_of_the_remaining_tokens_gets_the_larger_share_after_one_step():
    driver = QueueDriver(9000, phone_token_count=1000, large_phone_token_count=2000)
    driver.request_step("large", remaining=50_000)
    first_slot = driver.slots["large"]
    driver.get_refusal("large", remaining=50_000, may_wait=False)
    driver.queue.release_slot(first_slot, Outcome.COMPLETED, 0.0)
    assert [driver.request_step("large", remaining=50_000) for _ in range(3)] == [True, True, False]
    assert all(driver.request_step(index, remaining=5000) for index in range(4))
    with pytest.raises(RefusalError):
        driver.request_step(3, remaining=4000, may_wait=False)


def test_phone_of_a_lost_shard_precedes_phones_that_have_had_no_step():
    driver = QueueDriver(1000)
    for name in ("admitted", "new"):
        driver.request_step(name)
    driver.request_step("moved", is_displaced=True)
    assert driver.release_in_turn("admitted") == ["moved", "new"]


def test_displaced_phones_have_priority_but_do_not_starve_the_others():
    driver = QueueDriver(1000)
    for name in "ab":
        driver.request_step(name)
        driver.release_step(name, 0.01, Outcome.COMPLETED)
    driver.request_step("admitted")
    driver.release_step("admitted")
    for name in ("admitted", "a", "b"):
        driver.request_step(name)
    for index in range(8):
        driver.request_step(str(index), is_displaced=True)
    assert driver.release_in_turn("admitted") == [*"012a345b67"]


@pytest.mark.parametrize(
    ("are_others_displaced", "max_step_count"), [(True, 3), (False, 2 * MAX_BURST_TOKEN_COUNT // 1000)]
)
@pytest.mark.parametrize("arrival_index", [0, 5, 50])
def test_new_phone_is_not_starved(are_others_displaced, max_step_count, arrival_index):
    """It waits for three of an endless series of displaced phones, or for one burst of each busy phone."""
    driver = QueueDriver(1000)
    for name in "ab":
        driver.request_step(name, remaining=10**6, is_displaced=are_others_displaced)
    names = ["a"]
    for index in range(arrival_index + max_step_count + 1):
        if index == arrival_index:
            driver.request_step("new")
        names += driver.release_step(names[-1], 0.01, Outcome.COMPLETED)
        if are_others_displaced:
            driver.request_step(str(index), is_displaced=True)
        elif names[-2] != "new":
            driver.request_step(names[-2], remaining=10**6)
    assert "new" in names


@pytest.mark.parametrize("remaining_token_count", [0, 20_000])
def test_endless_series_of_new_phones_does_not_starve_the_others(remaining_token_count):
    driver = QueueDriver(1000)
    for name in "ab":
        driver.request_step(name, remaining=20_000)
        driver.release_step(name, 0.01, Outcome.COMPLETED)
    for name in ("admitted", "a", "b"):
        driver.request_step(name, remaining=19_000)
    names = ["admitted"]
    for index in range(8):
        driver.request_step(str(index), remaining=remaining_token_count)
        names += driver.release_step(names[-1], 0.01, Outcome.COMPLETED)
    assert names.index("a") <= 4 and names.index("b") <= 8


@pytest.mark.parametrize("outcome", list(Outcome))
def test_only_a_saved_step_delays_the_next_one(outcome):
    driver = QueueDriver(10_000)
    for name in "abc":
        driver.request_step(name, remaining=300_000)
    driver.request_step("small", remaining=2000)
    driver.release_step("small", 1.0, outcome)
    if outcome is Outcome.COMPLETED:
        assert driver.get_refusal("small", now=1.0, remaining=1000).code == RefusalCode.AHEAD_OF_RUN
    else:
        assert driver.request_step("small", now=1.0, remaining=2000)


@pytest.mark.parametrize("is_displaced", [False, True])
@pytest.mark.parametrize(("interrupted_count", "expected_count"), [(1, 1), (3, 3), (100, MAX_PIPELINE_DEPTH)])
def test_no_pacing_separates_the_steps_that_a_failure_interrupted(
    is_displaced, interrupted_count, expected_count
):
    driver = QueueDriver(100_000)
    for name in "abc":
        driver.request_step(name, remaining=10**7)
    for index in range(expected_count):
        precedes_retry = index + 1 < interrupted_count
        assert driver.request_step(
            "small", remaining=10_000, is_displaced=is_displaced, precedes_retry=precedes_retry
        )
    assert driver.get_refusal("small", remaining=10_000, precedes_retry=True).code == RefusalCode.AHEAD_OF_RUN


def test_overdue_phones_are_no_load_until_they_return():
    driver = QueueDriver(9000)
    for name in "ab":
        driver.request_step(name, remaining=5000)
    driver.release_step("a")
    assert driver.queue.remaining_token_count == 11_000
    driver.poll_slots(3.0)
    assert driver.queue.remaining_token_count == 6000
    driver.request_step("a", remaining=5000, now=3.0)
    driver.poll_slots(4.0)
    assert driver.queue.remaining_token_count == 12_000


def test_phone_gets_one_step_at_a_time_from_an_expired_attempt_to_a_completed_one():
    driver = QueueDriver(10_000)
    second_admissions = []
    for outcome in [Outcome.EXPIRED] * 2 + [Outcome.COMPLETED] * 2:
        assert driver.request_step("slow")
        slot = driver.slots["slow"]
        second_admissions.append(driver.request_step("slow"))
        driver.release_step("slow", 1.0, outcome)
        driver.queue.release_slot(slot, outcome, 1.0)
    assert second_admissions == [True, False, False, True]


def test_small_phone_is_delayed_behind_large_phones_until_their_capacity_goes_unused():
    driver = QueueDriver(10_000)
    for name in "abc":
        driver.request_step(name, remaining=300_000)
    driver.request_step("small", remaining=2000)
    assert driver.slots["small"].next_step_delay_seconds >= 4
    assert driver.get_refusal("small", remaining=1000).code == RefusalCode.AHEAD_OF_RUN
    for now in (0.0, 50.0):
        driver.poll_slots(now)
    assert driver.request_step("small", now=50.0, remaining=1000)


@pytest.mark.parametrize(("phone_count", "is_paced"), [(4, True), (20, False)])
def test_idle_shard_paces_no_phone_unless_the_largest_would_finish_alone(phone_count, is_paced):
    driver = QueueDriver(1000)
    for index in range(phone_count):
        driver.request_step(index, remaining=300_000)
        driver.release_step(index, 1.0, Outcome.COMPLETED)
    for now in (1.0, 11.0):
        driver.poll_slots(now)
    assert driver.request_step("small", now=11.0, remaining=2000)
    assert (driver.slots["small"].next_step_delay_seconds is not None) == is_paced


def test_wrong_report_of_a_huge_plan_delays_no_other_phone():
    driver = QueueDriver(10_000)
    driver.request_step("faulty", remaining=2**31)
    for remaining in range(20_000, -1, -1000):
        assert driver.request_step("honest", remaining=remaining)
        assert driver.slots["honest"].next_step_delay_seconds is None
        driver.release_step("honest")


def test_step_that_waits_for_keyframe_bytes_blocks_only_later_keyframes():
    driver = QueueDriver(10_000, keyframe_bytes_per_second=10_000)
    assert driver.request_step("first", 500, keyframes=True)
    assert not driver.request_step("large", 900, keyframes=True)
    assert driver.get_refusal("small", 10, keyframes=True, may_wait=False).code == "keyframe_budget"
    assert driver.request_step("residual")
    assert driver.release_step("first") == ["large"]


@settings(derandomize=True, deadline=None, database=None, max_examples=150)
@given(st.randoms(use_true_random=False))
def test_limits_and_counters_hold_for_any_order_of_calls(random):
    driver = QueueDriver(4000, phone_token_count=2000, active_phone_count=3, keyframe_bytes_per_second=20_000)
    queue = driver.queue
    slots = []
    now = 0.0
    for _ in range(40):
        now += random.choice([0.0, 0.5, 6.0])
        name = random.randrange(6)
        options = {"remaining": random.choice([0, 1000, 90_000]), "keyframes": random.random() < 0.5}
        with contextlib.suppress(RefusalError):
            driver.request_step(name, random.randint(1, 1000), now=now, **options)
            slots.append(driver.slots[name])
        if slots and random.random() < 0.5:
            queue.release_slot(random.choice(slots), random.choice(list(Outcome)), now)
        queue.remove_phone(b"%d" % random.randrange(6), now)
        driver.poll_slots(now)
        assert queue.admitted_token_count <= 4000
        assert queue.active_phone_count <= 3
    for slot in slots:
        queue.release_slot(slot, Outcome.FAILED, now)
    driver.poll_slots(now + 10**6)
    assert queue.admitted_token_count == queue.active_phone_count == queue.phone_count == 0


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("paces_phones", [False, True])
@pytest.mark.parametrize(
    "options",
    [{}, {"slow_fraction": 1.0}, {"shard_seconds": 0.25}, {"capacity_step_count": 4}, {"load_factor": 1.5}],
    ids=["mixed", "3g", "compute_bound", "small_shard", "slight_overload"],
)
def test_overload_keeps_goodput_and_every_phone_finishes(options, paces_phones, seed):
    workload = Workload(seed=seed, **options)
    peak = AdmissionSimulation(workload, UnboundedQueue)
    run = AdmissionSimulation(workload, functools.partial(AdmissionQueue, paces_phones=paces_phones))
    assert len(run.completions) == run.phone_count * workload.steps_per_phone
    assert run.compute_goodput() > 0.9 * peak.compute_goodput()
    assert 0 < len(run.refusals) < 1.5 * len(run.completions)
    assert max(run.refusals_by_step.values()) <= 8
    assert max(run.latencies) < 1.25 * max(peak.latencies)
    assert all(refusal.retry_after_seconds > 0 for refusal in run.refusals)
    assert run.max_admitted_token_count <= workload.capacity_step_count * 1024
    assert run.max_waiting_count <= MAX_WAITING_COUNT
    assert run.queue.admitted_token_count == run.queue.active_phone_count == 0


def test_steady_overload_refuses_few_steps_and_admits_moved_phones_first():
    run = AdmissionSimulation(Workload(moved_phone_count=80))
    assert len(run.refusals) < 0.1 * len(run.completions)
    assert len(run.failover_latencies) == 80
    assert max(run.failover_latencies) < statistics.median(run.latencies)


@pytest.mark.parametrize("outage_seconds", [30, 120])
def test_goodput_recovers_after_an_outage(outage_seconds):
    workload = Workload(outage=(100, 100 + outage_seconds))
    peak = AdmissionSimulation(workload, UnboundedQueue)
    run = AdmissionSimulation(workload)
    assert run.count_tokens(110, 130) == 0
    assert run.compute_goodput() > 0.9 * peak.compute_goodput()
    assert len(run.refusals) < 1.5 * len(run.completions)


def test_cap_on_active_phones_holds_and_stays_in_use():
    run = AdmissionSimulation(Workload(capacity_step_count=320, load_factor=1, active_phone_limit=32))
    assert run.finished_count == 320
    assert run.max_active_count == 32
    assert statistics.mean(run.active_counts) > 0.9 * 32
    assert len(run.refusals) < len(run.completions)


def test_largest_phones_do_not_dominate_any_tenth_of_a_run():
    random = Random(1)
    workload = Workload(
        step_counts=tuple(3 * math.ceil(random.lognormvariate(0.3, 1.2)) for _ in range(280)),
        slow_fraction=0.0,
        shard_seconds=0.3,
        capacity_step_count=10,
        online_phone_count=40,
        max_online_wait_seconds=10,
    )
    peak = AdmissionSimulation(workload, UnboundedQueue)
    run = AdmissionSimulation(workload)
    [whole_run_count] = run.count_effective_phones(part_count=1)
    assert min(peak.count_effective_phones()) < 0.3 * whole_run_count
    assert min(run.count_effective_phones()) > 0.6 * whole_run_count
    assert run.compute_goodput() > 0.95 * peak.compute_goodput()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("paces_phones", [False, True])
@pytest.mark.parametrize(
    ("share", "slow_fraction", "min_utilization"), [(4e6, 0.2, 0.75), (4e6, 1.0, 0.55), (4e5, 0.2, 0.6)]
)
def test_simultaneous_keyframes_stay_within_the_budget_and_use_it(
    share, slow_fraction, min_utilization, paces_phones, seed
):
    workload = Workload(
        step_counts=(10,) * 200,
        capacity_step_count=200,
        slow_fraction=slow_fraction,
        keyframe_bytes_per_second=share,
        seed=seed,
    )
    run = AdmissionSimulation(workload, functools.partial(AdmissionQueue, paces_phones=paces_phones))
    assert len(run.completions) == 2000
    assert run.compute_max_window_bytes() <= 10 * share
    assert run.compute_keyframe_rate() > min_utilization * share
    assert len(run.refusals) < 2 * len(run.completions)
    assert max(run.latencies) < 1.5 * statistics.median(run.latencies)
