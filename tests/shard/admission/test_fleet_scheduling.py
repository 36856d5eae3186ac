"""Phones keep the shards busy, in the discrete-event simulation of a fleet."""

import dataclasses

from tests.shard.admission.fleet_simulation import FAILURE_DETECTION_SECONDS, FleetSimulation, FleetWorkload

ONE_SHARD = FleetWorkload(
    scale=60, shard_count=1, phone_count=300, active_phone_count=83, commit_seconds=0.05, speed_spread=0
)


def test_shard_is_busy_30_seconds_after_its_slow_first_commits():
    run = FleetSimulation(dataclasses.replace(ONE_SHARD, slow_end_time=50, slow_commit_seconds=1.5))
    assert run.compute_busy_fraction(80, 110) > 0.85


def test_last_phone_returns_soon_after_a_slow_period_near_the_end():
    workload = dataclasses.replace(
        ONE_SHARD,
        phone_count=100,
        active_phone_count=100,
        killed_fraction=0,
        max_online_wait_seconds=10,
        slow_start_time=30,
        slow_end_time=200,
        slow_commit_seconds=5,
    )
    run = FleetSimulation(workload)
    assert run.duration_seconds < workload.slow_end_time + 1.5 * sum(run.busy_seconds.values())


def test_overload_is_deferred_and_leaves_no_long_tail():
    run = FleetSimulation(dataclasses.replace(ONE_SHARD, phone_count=500, max_online_wait_seconds=10))
    assert 300 < run.refusal_counts["deferred"] < 3 * 500
    assert run.compute_busy_fraction(run.duration_seconds - 40, run.duration_seconds) > 0.7


def test_remaining_shards_take_a_lost_shards_phones_at_once():
    workload = dataclasses.replace(
        ONE_SHARD, scale=20, shard_count=3, phone_count=400, active_phone_count=250, loss_time=30
    )
    run = FleetSimulation(workload)
    assert run.compute_busy_fraction(40, 70) > 0.9
    assert max(seconds for _, seconds in run.waits) < 20 - FAILURE_DETECTION_SECONDS
