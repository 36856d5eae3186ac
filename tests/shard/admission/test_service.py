import asyncio
import dataclasses
from collections import Counter

import pytest

from splittune.errors import RefusalError
from splittune.protocol.aggregation import Demand, Shares
from splittune.shard.admission.capacity import (
    FleetLimits,
    RunUsage,
    ShardLimits,
    compute_capacity,
)
from splittune.shard.admission.queue import Outcome, Slot
from splittune.shard.admission.service import Admission
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.admission.workers import Job, RunWork, WorkerScheduler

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
        SHARD,
        FleetLimits(100_000, 8000, 1e6),
        Shares(1 / shard_count, 100_000 // shard_count, 100, 0),
        remote_token_count,
    )
    assert capacity.admitted_token_count == expected_token_count
    assert capacity.gradient_token_count * shard_count == 8000


@pytest.mark.parametrize(("max_token_count", "expected_count"), [(0, 1), (2400, 2), (2600, 3)])
def test_gradient_limit_is_rounded_to_whole_passes(max_token_count, expected_count):
    scheduler, run = WorkerScheduler(worker_count=8), RunWork(max_gradient_token_count=max_token_count)
    for index in range(8):
        scheduler.add_job(Job(run, create_slot(index), True))
    assert len(scheduler.start_jobs()) == expected_count


def test_forward_passes_use_the_workers_that_the_gradient_limit_leaves_idle():
    scheduler, run = WorkerScheduler(worker_count=3), RunWork(max_gradient_token_count=1400)
    first, large, small = (
        Job(run, create_slot(index, count), True) for index, count in enumerate((1000, 900, 10))
    )
    forward = Job(run, create_slot(3), False)
    for job in (forward, small, large, first):
        scheduler.add_job(job)
    assert scheduler.start_jobs() == [first, forward]
    scheduler.remove_job(first)
    assert scheduler.start_jobs() == []
    run.release_slot(first.slot)
    assert scheduler.start_jobs() == [large, small]
    assert run.gradient_token_count == 910


@pytest.mark.parametrize(
    ("other_runs", "remote_token_count", "expected_token_count"),
    [
        ([RunUsage(500, 100)] * 7, 0, 3300),
        ([RunUsage(4000, 4000)], 0, 2000),
        ([RunUsage(10_000, 0)], 90_000, 40_000),
        ([RunUsage(50_000, 0)], 90_000, 25_000),
    ],
)
def test_run_gets_what_the_others_leave_but_at_least_an_equal_part(
    other_runs, remote_token_count, expected_token_count
):
    limits, shares = FleetLimits(100_000, 8000, 1e6), Shares(1, 100_000, 100, 0)
    capacity = compute_capacity(SHARD, limits, shares, remote_token_count, other_runs)
    assert capacity.admitted_token_count == expected_token_count


def count_started_tokens(scheduler, job_count):
    token_counts = Counter()
    for _ in range(job_count):
        [job] = scheduler.start_jobs()
        token_counts[job.run] += job.slot.token_count
        scheduler.remove_job(job)
    return token_counts


def test_runs_get_equal_tokens_whatever_their_step_sizes_and_their_past():
    scheduler, large, small, late = WorkerScheduler(worker_count=1), RunWork(), RunWork(), RunWork()
    for index in range(400):
        scheduler.add_job(Job(large, create_slot(index, 1000), False))
        scheduler.add_job(Job(small, create_slot(1000 + index, 100), False))
    assert count_started_tokens(scheduler, 110) == {large: 10_000, small: 10_000}
    for index in range(400):
        scheduler.add_job(Job(late, create_slot(2000 + index, 500), False))
    token_counts = count_started_tokens(scheduler, 130)
    assert [token_counts[run] for run in (large, small, late)] == pytest.approx([10_000] * 3, abs=1000)


def test_run_at_its_gradient_limit_delays_no_other_run():
    scheduler, blocked, other = WorkerScheduler(worker_count=3), RunWork(), RunWork()
    jobs = [Job(run, create_slot(index), True) for index, run in enumerate((blocked, blocked, other))]
    for job in jobs:
        scheduler.add_job(job)
    assert scheduler.start_jobs() == [jobs[0], jobs[2]]


def test_cancelled_waits_release_their_slot_and_worker():
    async def run_pass(admission, slot, may_finish):
        await admission.acquire_slot(slot, may_wait=True)
        try:
            async with admission.use_worker(slot, is_gradient_pass=True):
                await may_finish.wait()
        finally:
            admission.release_slot(slot, Outcome.COMPLETED)

    async def cancel_two_passes():
        admission = Admission(ShardResources(1, 50_000), 1000, lambda: FleetLimits(2000, 8000, 1e6), 100)
        admission.apply_shares(Shares(1, 2000, 100, 0), 0)
        may_finish = asyncio.Event()
        slots = [dataclasses.replace(create_slot(index), is_displaced=True) for index in range(4)]
        tasks = [asyncio.create_task(run_pass(admission, slot, may_finish)) for slot in slots]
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


def test_step_above_the_fleet_limit_is_reported_and_runs_alone_once_it_is_granted():
    async def admit_steps():
        admission = Admission(ShardResources(1, 50_000), 1000, lambda: FleetLimits(10, 8000, 1e6), 100)
        assert admission.measure_demands() == (Demand(), Demand(), Demand(max_count=10**6))
        tasks = [asyncio.create_task(admission.acquire_slot(create_slot(0), may_wait=True))]
        await asyncio.sleep(0)
        admission.apply_shares(Shares(1, 10, 5, 0), 0)
        assert admission.measure_demands()[:2] == (Demand(10, 1000, True), Demand(5, 1, True))
        admission.apply_shares(Shares(1, 1000, 5, 0), 0)
        await tasks[0]
        admission.apply_shares(Shares(1, 0, 0, 0), 0)
        assert admission.measure_demands()[:2] == (Demand(1000, 1000, True), Demand(1, 1, True))

    asyncio.run(admit_steps())


def test_check_in_gets_a_hint_at_once_behind_waiting_steps_and_keeps_its_position():
    async def request_slots():
        admission = Admission(ShardResources(1, 50_000), 1000, lambda: FleetLimits(1000, 1000, 1e6), 0)
        admission.apply_shares(Shares(1.0, 1000, 100, 0), 0)
        slots = [create_slot(index) for index in range(4)]

        async def start_request(slot):
            task = asyncio.create_task(admission.acquire_slot(slot, may_wait=True))
            await asyncio.sleep(0)
            return task

        admitted, waiting, *refused = [await start_request(slot) for slot in slots]
        assert admitted.done() and not waiting.done()
        assert all(task.done() and isinstance(task.exception(), RefusalError) for task in refused)
        later, earlier = [await start_request(slot) for slot in (slots[3], slots[2])]
        for slot in slots[:2]:
            admission.release_slot(slot, Outcome.FAILED)
        await earlier
        assert not later.done()

    asyncio.run(request_slots())
