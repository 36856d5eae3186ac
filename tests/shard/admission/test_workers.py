from collections import Counter

import pytest

from splittune.shard.admission.workers import Job, RunWork, WorkerScheduler
from tests.shard.admission.test_service import create_slot


def start_passes(worker_count, jobs):
    """Return the indexes of each pass's jobs."""
    scheduler = WorkerScheduler(worker_count)
    for job in jobs:
        scheduler.add_job(job)
    passes = {}
    for job in scheduler.start_jobs():
        passes.setdefault(scheduler.get_pass(job), []).append(jobs.index(job))
    return list(passes.values())


def test_waiting_jobs_are_spread_over_idle_workers_up_to_the_token_budget():
    run = RunWork(max_pass_token_count=300)
    jobs = [Job(run, create_slot(index, 100), False) for index in range(8)]
    assert start_passes(8, jobs) == [[index] for index in range(8)]
    assert start_passes(4, jobs) == [[0, 4], [1, 5], [2, 6], [3, 7]]
    assert start_passes(2, jobs) == [[0, 2, 4], [1, 3, 5]]


def test_pass_has_one_run_and_kind_and_a_bounded_number_of_steps():
    run, other_run = RunWork(max_pass_token_count=200), RunWork(max_pass_token_count=200)
    owners = [(run, "first"), (other_run, "first"), (run, "head"), *[(run, "first")] * 5]
    jobs = [Job(work, create_slot(index, 2), False, kind) for index, (work, kind) in enumerate(owners)]
    assert start_passes(1, jobs) == [[0, 3, 4]]


def test_packed_gradient_passes_respect_the_limit_and_the_order():
    run = RunWork(max_pass_token_count=1000, max_gradient_token_count=300)
    assert start_passes(1, [Job(run, create_slot(index, 100), True) for index in range(8)]) == [[0, 1, 2]]

    run = RunWork(max_pass_token_count=1000, max_gradient_token_count=10**6)
    jobs = [Job(run, create_slot(index, count), True) for index, count in enumerate([100, 1000, 100])]
    assert start_passes(1, jobs) == [[0]]


def test_runs_get_equal_tokens_whatever_their_step_sizes():
    scheduler = WorkerScheduler(1)
    token_counts = {RunWork(max_pass_token_count=1000): 100, RunWork(max_pass_token_count=1000): 1000}
    for index in range(100):
        for run, token_count in token_counts.items():
            scheduler.add_job(Job(run, create_slot(index, token_count), False))
    totals = Counter()
    for _ in range(10):
        for job in scheduler.start_jobs():
            totals[job.run] += job.slot.token_count
            scheduler.remove_job(job)
    assert list(totals.values()) == [5000, 5000]


@pytest.mark.parametrize(
    ("job_count", "token_count", "max_gradient_token_count", "expected_counts"),
    [
        (1, 1000, 10**6, [8]),
        (2, 1000, 10**6, [4, 4]),
        (20, 1000, 10**6, [1] * 8),
        (20, 1000, 2000, [4, 4]),
        (1, 250, 10**6, [2]),
    ],
)
def test_passes_share_the_workers_that_would_be_idle(
    job_count, token_count, max_gradient_token_count, expected_counts
):
    scheduler = WorkerScheduler(8, divides_passes=True)
    run = RunWork(max_gradient_token_count=max_gradient_token_count)
    for index in range(job_count):
        scheduler.add_job(Job(run, create_slot(index, token_count), True))
    assert [scheduler.get_pass(job).worker_count for job in scheduler.start_jobs()] == expected_counts


@pytest.mark.parametrize(("max_token_count", "busy_count"), [(1024, 8), (1200, 7)])
def test_shard_is_saturated_while_a_job_waits_behind_a_divided_pass(max_token_count, busy_count):
    scheduler = WorkerScheduler(8, divides_passes=True)
    run = RunWork(max_pass_token_count=1024, max_gradient_token_count=max_token_count)
    jobs = [Job(run, create_slot(index, 1024), True) for index in range(2)]
    for job in jobs:
        scheduler.add_job(job)
    assert scheduler.start_jobs() == jobs[:1]
    assert scheduler.busy_worker_count == busy_count and scheduler.is_saturated
    scheduler.remove_job(jobs[1])
    assert not scheduler.is_saturated
