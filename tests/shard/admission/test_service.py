import asyncio

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.shard.admission.capacity import (
    FleetLimits,
    ShardLimits,
    TokenReservation,
    compute_capacity,
    compute_token_fraction,
)
from splittune.shard.admission.queue import Outcome, Slot
from splittune.shard.admission.service import Admission
from splittune.shard.admission.workers import Job, WorkerScheduler

SHARD = ShardLimits(worker_count=1, max_admitted_token_count=50_000, batch_token_count=1000)


def create_slot(index, token_count=1000):
    options = {"remaining_token_count": 0, "sends_keyframes": False, "admitted_at": index}
    return Slot(phone_id=b"%d" % index, token_count=token_count, **options)


@pytest.mark.parametrize(
    ("shard_count", "remote_token_count", "expected_token_count"),
    [(1, 0, 4000), (1, 20_000, 24_000), (1, 90_000, 50_000), (4, 90_000, 25_000)],
)
def test_capacity_covers_the_links_up_to_the_limits(shard_count, remote_token_count, expected_token_count):
    capacity = compute_capacity(
        SHARD, FleetLimits(shard_count, 100_000, 8000, 100, 1e6, 1 / shard_count), remote_token_count
    )
    assert capacity.admitted_token_count == expected_token_count
    assert capacity.gradient_token_count * shard_count == 8000


@pytest.mark.parametrize(
    ("own_load", "other_loads", "expected_fraction"),
    [
        (0, [0], 0.5),
        (5, [0], 0.95),
        (0, [5], 0.05),
        (6, [4], 0.59),
        (1, [1e18], 0.275),
        (1e18, [1, 1, 1], 0.475),
    ],
)
def test_shares_follow_the_loads_within_a_bound(own_load, other_loads, expected_fraction):
    assert compute_token_fraction(own_load, other_loads) == pytest.approx(expected_fraction)


def test_share_of_an_idle_shard_holds_one_step():
    fractions = [compute_token_fraction(own, [other], 0.2) for own, other in ((0, 1000), (1000, 0))]
    assert fractions == pytest.approx([0.2, 0.8])


@settings(derandomize=True, deadline=None, database=None, max_examples=50)
@given(st.randoms(use_true_random=True))
def test_shards_never_exceed_the_fleet_limit_in_any_order_of_renewals(random):
    limit_token_count = 100
    reservations = [TokenReservation() for _ in range(3)]
    admitted_counts = [0] * 3
    stored_claims = [0] * 3

    def renew_lease(index):
        """Yields wherever another shard can act. The claims are read before the own one is committed."""
        while True:
            claim = reservations[index].claim_tokens(random.choice([10, 30, 90]), admitted_counts[index])
            yield
            unclaimed_token_count = limit_token_count - sum(stored_claims) + stored_claims[index]
            yield
            stored_claims[index] = claim
            yield
            reservations[index].confirm_claim(unclaimed_token_count)
            yield

    renewals = list(map(renew_lease, range(3)))
    totals = []
    for _ in range(1000):
        index = random.randrange(3)
        next(renewals[index])
        kept_count = random.choice([0, admitted_counts[index]])
        admitted_counts[index] = max(kept_count, reservations[index].token_count)
        totals.append(sum(admitted_counts))
    assert limit_token_count / 2 <= max(totals) <= limit_token_count


@pytest.mark.parametrize(("max_token_count", "expected_count"), [(0, 1), (2400, 2), (2600, 3)])
def test_gradient_limit_is_rounded_to_whole_passes(max_token_count, expected_count):
    scheduler = WorkerScheduler(worker_count=8)
    for index in range(8):
        scheduler.add_job(Job(create_slot(index), True))
    assert len(scheduler.start_jobs(max_token_count)) == expected_count


def test_forward_passes_use_the_workers_that_the_gradient_limit_leaves_idle():
    scheduler = WorkerScheduler(worker_count=3)
    first, large, small = (
        Job(create_slot(index, count), True) for index, count in enumerate((1000, 900, 10))
    )
    forward = Job(create_slot(3), False)
    for job in (forward, small, large, first):
        scheduler.add_job(job)
    assert scheduler.start_jobs(1400) == [first, forward]
    scheduler.remove_job(first)
    assert scheduler.start_jobs(1400) == []
    scheduler.release_slot(first.slot)
    assert scheduler.start_jobs(1400) == [large, small]
    assert scheduler.gradient_token_count == 910


def test_cancelled_waits_release_their_slot_and_worker():
    async def run_pass(admission, slot, may_finish):
        await admission.acquire_slot(slot, may_wait=True)
        try:
            async with admission.use_worker(slot, is_gradient_pass=True):
                await may_finish.wait()
        finally:
            admission.release_slot(slot, Outcome.COMPLETED)

    async def cancel_two_passes():
        admission = Admission(SHARD, lambda: FleetLimits(1, 2000, 8000, 100, 1e6, 1), 100)
        may_finish = asyncio.Event()
        tasks = [
            asyncio.create_task(run_pass(admission, create_slot(index), may_finish)) for index in range(4)
        ]
        await asyncio.sleep(0)
        before = admission.collect_metrics()
        tasks[1].cancel()
        tasks[2].cancel()
        may_finish.set()
        await asyncio.gather(tasks[0], tasks[3])
        return before, admission.collect_metrics()

    before, after = asyncio.run(cancel_two_passes())
    names = ("in_flight_tokens", "gradient_tokens", "worker_pending_tokens", "waiting_steps")
    assert [before[name] for name in names] == [2000, 1000, 2000, 2]
    assert [after[name] for name in names] == [0, 0, 0, 0]
