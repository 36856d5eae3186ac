"""From the times of a shard's passes to its exclusion by the leader."""

import random

import pytest
from msgspec.structs import replace

from splittune.aggregator.fleet import Fleet
from splittune.aggregator.slow_shards import select_slow_shards
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import RunReport, ShardReport
from splittune.protocol.messages import JoinRequest
from splittune.shard.admission.pass_speed import MAX_IDLE_SECONDS, PassSpeed
from splittune.shard.routing import Router
from splittune.shard.shard_list import ShardList

TICK_SECONDS = 0.125
FAULT_SECONDS = 20


class TimedShard:
    """One worker, which is busy unless the shard is excluded."""

    def __init__(self, shard_id, pass_seconds=0.2, token_count=1000):
        self.shard_id, self.pass_seconds, self.token_count = shard_id, pass_seconds, token_count
        self.speed, self.start_time, self.is_excluded = PassSpeed(), None, False

    def advance_worker(self, now):
        if self.start_time is not None and (self.is_excluded or now - self.start_time >= self.pass_seconds):
            self.speed.end_pass("pass", now, has_gradient=not self.is_excluded)
            self.start_time = None
        if self.start_time is None and not self.is_excluded:
            self.speed.start_pass("pass", self.token_count, 1, now)
            self.start_time = now


def run_fleet(shards, duration_seconds, inject_fault):
    """Return the times at which the first shard was excluded. `inject_fault` takes the time."""
    fleet, shard_list, excluded_times = Fleet(1e9, 0.0), ShardList(), []
    router = Router(shards[1].shard_id, 1, random.Random(0))
    for shard in shards:
        fleet.add_shard(ShardLease(shard_id=shard.shard_id, url="", load=0), 1)
    for tick in range(round(duration_seconds / TICK_SECONDS)):
        now = tick * TICK_SECONDS
        inject_fault(now)
        for shard in shards:
            shard.advance_worker(now)
            run = RunReport(
                load=1, token_seconds=shard.speed.poll_token_seconds(now, is_excluded=shard.is_excluded)
            )
            report = ShardReport(shard_id=shard.shard_id, sequence_number=tick, runs={b"run": run})
            fleet.record_report(report, now)
            fleet.grant_shares(report)
        membership = fleet.build_membership(replace(report, membership_number=shard_list.membership_number))
        shard_list.apply_membership(membership, {b"run": fleet.list_shards(b"run", membership.shards)})
        leases = {lease.shard_id: lease for lease in shard_list.run_shards[b"run"]}
        assert not any(lease.is_draining for lease in membership.shards), "a shard that drains would exit"
        assert not any(leases[shard.shard_id].is_draining for shard in shards[1:])
        shards[0].is_excluded = leases[shards[0].shard_id].is_draining
        request = JoinRequest(bytes(32), None, 1000, preferred_shard_id=shards[0].shard_id)
        chosen_ids = [item.shard_id for item in router.choose_shards(request, list(leases.values()), now)]
        assert (shards[0].shard_id in chosen_ids) != shards[0].is_excluded
        excluded_times += [now] * shards[0].is_excluded
    return excluded_times


@pytest.mark.parametrize("shard_count", [2, 3, 40])
@pytest.mark.parametrize("factor", [10, 1e9], ids=["slow", "hung"])
def test_shard_that_is_ten_times_slower_is_excluded_within_10_seconds(shard_count, factor):
    shards = [TimedShard(str(index)) for index in range(shard_count)]

    def slow_down(now):
        shards[0].pass_seconds = 0.2 * (factor if now >= FAULT_SECONDS else 1)

    excluded_times = run_fleet(shards, FAULT_SECONDS + 20, slow_down)
    assert FAULT_SECONDS < excluded_times[0] < FAULT_SECONDS + 10
    assert len(excluded_times) == round((FAULT_SECONDS + 20 - excluded_times[0]) / TICK_SECONDS)


def test_shard_that_has_recovered_returns_after_its_measurement_expires():
    shards = [TimedShard("0"), TimedShard("1")]

    def slow_down(now):
        shards[0].pass_seconds = 2.0 if FAULT_SECONDS <= now < 2 * FAULT_SECONDS else 0.2

    excluded_times = run_fleet(shards, 2 * MAX_IDLE_SECONDS, slow_down)
    assert excluded_times[-1] - excluded_times[0] == pytest.approx(MAX_IDLE_SECONDS, abs=2)


@pytest.mark.parametrize("cause", ["compilation", "pause", "small_steps", "three_times_slower"])
def test_shard_is_not_excluded_for_a_passing_or_small_delay(cause):
    shards = [TimedShard("0", token_count=5 if cause == "small_steps" else 1000), TimedShard("1")]

    def delay_passes(now):
        shards[0].pass_seconds = {
            "compilation": 15 if now < 15 else 0.2,
            "pause": 4 if FAULT_SECONDS <= now < FAULT_SECONDS + 4 else 0.2,
            "small_steps": 0.05,
            "three_times_slower": 0.6,
        }[cause]

    assert not run_fleet(shards, 2 * FAULT_SECONDS, delay_passes)


def test_shard_with_many_slow_workers_and_the_only_measured_shard_stay():
    reports = {"wide": RunReport(token_seconds=1.0, worker_count=16), "fast": RunReport(token_seconds=0.1)}
    assert not select_slow_shards(reports, ())
    assert not select_slow_shards({"slow": RunReport(token_seconds=1e6), "new": RunReport()}, {"slow"})
