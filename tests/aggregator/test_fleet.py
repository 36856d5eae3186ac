"""The leader's shares, with shards that follow the protocol in any order."""

import collections
import itertools
import random

import pytest

from splittune.aggregator.fleet import Fleet
from splittune.aggregator.shares import KEYFRAME_WINDOW_SECONDS, compute_fractions
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import NO_SHARES, Demand, RunReport, ShardReport
from splittune.shard.admission.capacity import FleetLimits
from splittune.shard.admission.service import Admission
from splittune.shard.admission.shard_resources import ShardResources

LEASE_SECONDS = 5
STEP_TOKEN_COUNT = 100
STEP_BYTES = 1000


class ModelShard:
    """Admits as many equal steps as its shares allow. Each step has its own phone, and sends keyframes."""

    def __init__(self, shard_id, load=1.0, token_limit=10**9, phone_limit=10**6, bytes_per_second=1e12):
        self.lease = ShardLease(shard_id=shard_id, url=shard_id, load=load)
        self.limits = {
            "token_limit": token_limit,
            "phone_limit": phone_limit,
            "keyframe_bytes_per_second": bytes_per_second,
        }
        self.run_id = b"run"
        self.shares = NO_SHARES
        self.step_count = self.sent_bytes = self.max_total_bytes = 0
        self._sequence_numbers = itertools.count()

    def build_report(self):
        has_work = self.lease.load > 0
        held_counts = (
            max(self.shares.token_count, self.step_count * STEP_TOKEN_COUNT),
            max(self.shares.phone_count, self.step_count),
            max(self.max_total_bytes - self.sent_bytes, self.step_count * STEP_BYTES),
        )
        sizes = (STEP_TOKEN_COUNT, 1, STEP_BYTES)
        run = RunReport(
            load=self.lease.load,
            demands=tuple(
                Demand(count, size * has_work, has_work)
                for count, size in zip(held_counts, sizes, strict=True)
            ),
            keyframe_total_bytes=self.sent_bytes,
            **self.limits,
        )
        return ShardReport(
            shard_id=self.lease.shard_id,
            sequence_number=next(self._sequence_numbers),
            runs={self.run_id: run},
        )

    def apply_shares(self, report, shares):
        if shares is not None:
            self.shares = shares
            self.max_total_bytes = report.runs[self.run_id].keyframe_total_bytes + shares.keyframe_bytes

    def renew_lease(self, fleet, now):
        report = self.build_report()
        self.apply_shares(report, answer_report(fleet, report, now))

    def admit_steps(self, max_step_count=1000):
        allowed_count = min(
            self.shares.token_count // STEP_TOKEN_COUNT,
            self.shares.phone_count,
            (self.max_total_bytes - self.sent_bytes) // STEP_BYTES,
            max_step_count,
        )
        self.step_count = max(self.step_count, allowed_count)

    def complete_steps(self, step_bytes=STEP_BYTES):
        step_count, self.step_count = self.step_count, 0
        self.sent_bytes += step_count * step_bytes
        return step_count


def answer_report(fleet, report, now):
    return fleet.grant_shares(report).get(*report.runs) if fleet.record_report(report, now) else None


def create_fleet(shards, now=0.0, is_inherited=False):
    fleet = Fleet(LEASE_SECONDS, now)
    for shard in shards:
        fleet.add_shard(shard.lease, 1, is_inherited=is_inherited)
    return fleet


def run_fleet(shards, duration_seconds, step_bytes=STEP_BYTES):
    """Steps take 0.3 s, and renewals are 0.1 s apart. Return the time and shard ID of each step."""
    fleet, steps, end_ticks = create_fleet(shards), [], {}
    for tick in range(10 * duration_seconds):
        for shard in shards:
            if tick == end_ticks.get(shard):
                steps += shard.complete_steps(step_bytes) * [(tick / 10, shard.lease.shard_id)]
            shard.renew_lease(fleet, tick / 10)
            if not shard.step_count:
                shard.admit_steps()
                end_ticks[shard] = tick + 3
    return steps


@pytest.mark.parametrize(
    ("loads", "expected_fraction"),
    [
        ((0, 0), 0.5),
        ((5, 0), 0.95),
        ((0, 5), 0.05),
        ((6, 4), 0.59),
        ((1, 1e18), 0.275),
        ((1e18, 1, 1, 1), 0.475),
    ],
)
def test_fractions_follow_the_loads_within_a_bound(loads, expected_fraction):
    fractions = compute_fractions(dict(enumerate(loads)))
    assert (fractions[0], sum(fractions.values())) == pytest.approx((expected_fraction, 1))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(
    ("limits", "max_step_count"),
    [
        ({"token_limit": 1000}, 10),
        ({"token_limit": 250}, 2),
        ({"token_limit": 1}, 1),
        ({"phone_limit": 3}, 3),
    ],
)
def test_limit_holds_with_lost_and_late_messages_and_new_leaders(seed, limits, max_step_count):
    random_source = random.Random(seed)
    shards = [ModelShard(name, **limits) for name in "abcd"]
    fleet, late_reports, totals = create_fleet(shards), [], []

    def renew_lease(shard):
        """Yields wherever others can act."""
        while True:
            report = shard.build_report()
            yield
            if random_source.random() < 0.1:
                late_reports.append(report)
                continue
            shares = answer_report(fleet, report, now)
            yield
            if random_source.random() < 0.9:
                shard.apply_shares(report, shares)

    renewals = {shard: renew_lease(shard) for shard in shards}
    for tick in range(3000):
        now, shard = tick / 100, random_source.choice(shards)
        next(renewals[shard])
        if random_source.random() < 0.3:
            shard.complete_steps()
        shard.admit_steps()
        if random_source.random() < 0.02:
            shard.lease = ShardLease(**vars(shard.lease) | {"load": random_source.choice([0, 1, 9])})
        if late_reports and random_source.random() < 0.05:
            answer_report(fleet, late_reports.pop(0), now)
        if random_source.random() < 0.003:
            # A client abandons its requests to the previous leader, and sends the next one none of them.
            fleet, late_reports = create_fleet(shards, now, is_inherited=True), []
            renewals = {shard: renew_lease(shard) for shard in shards}
        totals.append(sum(shard.step_count for shard in shards))
    assert max_step_count / 2 <= max(totals) <= max_step_count


@pytest.mark.parametrize("limits", [{"token_limit": 1}, {"token_limit": 250}, {"phone_limit": 1}])
def test_shards_take_turns_by_load_if_the_limit_is_below_one_step_each(limits):
    shards = [ModelShard(name, load, **limits) for name, load in zip("abcd", (3, 1, 1, 1), strict=True)]
    counts = collections.Counter(shard_id for _, shard_id in run_fleet(shards, 300))
    assert sum(counts.values()) > 700
    assert all(1.5 < counts["a"] / counts[name] < 4 for name in "bcd"), counts


def test_shard_with_all_the_work_gets_the_whole_phone_limit():
    shards = [ModelShard("idle", 0, phone_limit=4), ModelShard("busy", 1, phone_limit=4)]
    run_fleet(shards, 1)
    assert shards[1].step_count == 4


@pytest.mark.parametrize("step_bytes", [STEP_BYTES, 30 * STEP_BYTES], ids=["as estimated", "30 times larger"])
@pytest.mark.parametrize("bytes_per_second", [50, 2000])
def test_keyframes_keep_to_the_rate_whatever_their_estimates(step_bytes, bytes_per_second):
    shards = [ModelShard(name, bytes_per_second=bytes_per_second) for name in "abc"]
    times = [time for time, _ in run_fleet(shards, 1200, step_bytes)]
    burst_bytes = max(KEYFRAME_WINDOW_SECONDS * bytes_per_second, STEP_BYTES)
    excess_bytes = burst_bytes * step_bytes / STEP_BYTES
    assert 0.6 * 1200 * bytes_per_second < len(times) * step_bytes <= 1200 * bytes_per_second + excess_bytes
    if step_bytes == STEP_BYTES:
        window_counts = [sum(start <= time < start + 10 for time in times) for start in set(times)]
        assert max(window_counts) * step_bytes <= burst_bytes


def test_lowest_keyframe_rate_of_all_shards_applies():
    shards = [ModelShard("a", bytes_per_second=1000), ModelShard("b", bytes_per_second=1e6)]
    steps = [time for time, _ in run_fleet(shards, 100) if time > 10]
    assert 60 < len(steps) <= 100


def test_new_shard_gets_its_shares_at_once_after_many_former_ones():
    fleet = Fleet(LEASE_SECONDS, 0.0)
    for index in range(100):
        shard = ModelShard(str(index), token_limit=1000, bytes_per_second=1000)
        fleet.add_shard(shard.lease, 1)
        shard.renew_lease(fleet, 0.0)
        shard.admit_steps()
        assert shard.step_count == 10
        shard.step_count = 0
        shard.apply_shares(shard.build_report(), NO_SHARES)
        fleet.record_report(shard.build_report(), 0.0)
        fleet.remove_shard(str(index))


@pytest.mark.parametrize("is_inherited", [False, True])
def test_share_of_a_silent_shard_moves_once_its_lease_has_expired(is_inherited):
    silent, other = (ModelShard(name, token_limit=1000) for name in "ab")
    fleet = create_fleet([silent])
    silent.renew_lease(fleet, 0.0)
    if is_inherited:
        fleet = create_fleet([silent], is_inherited=True)
    fleet.add_shard(other.lease, 2)
    token_counts = []
    for now in range(1, 7):
        fleet.expire_leases(now)
        other.renew_lease(fleet, now)
        token_counts.append(other.shares.token_count)
    # The shard admits steps for 4 s after a renewal began, which was before the election.
    assert token_counts == [0, 0, 0, 1000 * is_inherited, 1000, 1000]


def test_pause_of_the_leader_expires_no_lease():
    fleet = create_fleet([ModelShard("a")])
    assert fleet.expire_leases(3600.0) == []


def test_replacement_of_a_lost_idle_shard_has_most_of_the_keyframe_budget():
    limits = FleetLimits(10**6, 10**6, keyframe_bytes_per_second=1000)
    admission = Admission(ShardResources(1, 10**6), 100, lambda: limits, 100)
    replacement = ModelShard("a", bytes_per_second=1000)
    fleet = create_fleet([replacement])
    for sequence_number in range(3):
        run = RunReport(demands=admission.measure_demands(), keyframe_bytes_per_second=1000)
        report = ShardReport(shard_id="a", sequence_number=sequence_number, runs={b"run": run})
        admission.apply_shares(answer_report(fleet, report, 0.0), 0)
    fleet.add_shard(replacement.lease, 2)
    replacement.renew_lease(fleet, 0.0)
    assert replacement.shares.keyframe_bytes == 9000


def test_runs_have_their_own_token_limits_and_share_the_keyframe_budget():
    shards = [ModelShard(name, token_limit=1000, bytes_per_second=2000) for name in "abcd"]
    for shard, run_id in zip(shards, (b"x", b"x", b"y", b"z"), strict=True):
        shard.run_id = run_id
    steps = [shard_id for time, shard_id in run_fleet(shards, 200) if time > 10]
    assert [shard.shares.token_count for shard in shards] == [500, 500, 1000, 1000]
    assert 300 < len(steps) <= 400 and min(map(steps.count, "abcd")) > 50


def test_shard_that_drops_a_run_releases_its_share_and_leaves_its_list():
    shards = leaving, staying = [ModelShard(name, token_limit=1000) for name in "ab"]
    fleet = create_fleet(shards)
    for now, shard in enumerate(3 * shards):
        shard.renew_lease(fleet, now / 10)
    leaving.run_id, leaving.shares = b"next", NO_SHARES
    for shard in shards:
        shard.renew_lease(fleet, 1.0)
    assert (leaving.shares.token_count, staying.shares.token_count) == (1000, 1000)
    assert [lease.shard_id for lease in fleet.list_shards(b"run")] == ["b"]
