import random
from collections import Counter

import pytest

from splittune.ledger.records import ShardLease
from splittune.protocol.messages import JoinRequest
from splittune.shard.routing import Router, estimate_keyframe_fraction


def build_leases(loads, draining_index=None):
    return [
        ShardLease(shard_id=str(index), url=f"url {index}", load=load, is_draining=index == draining_index)
        for index, load in enumerate(loads)
    ]


def choose_shard_ids(router, leases, preferred=None, unreachable=(), token_count=1):
    request = JoinRequest(
        bytes(32), None, token_count, preferred_shard_id=preferred, unreachable_urls=unreachable
    )
    return [shard.shard_id for shard in router.choose_shards(request, leases, 0.0)]


def test_phone_stays_on_its_shard_whatever_the_load():
    assert choose_shard_ids(Router("0", 1, random.Random(0)), build_leases([0, 100]), preferred="1") == [
        "1",
        "0",
    ]


def test_draining_and_unreachable_shards_are_not_offered():
    router = Router("0", 1, random.Random(0))
    leases = build_leases([0, 0, 9], draining_index=0)
    assert choose_shard_ids(router, leases, preferred="0", unreachable=["url 1"]) == ["2"]
    assert choose_shard_ids(router, leases, unreachable=["url 1", "url 2"]) == []


def test_shard_offers_itself_although_the_phone_reports_it_as_unreachable():
    router = Router("0", 1, random.Random(0))
    assert choose_shard_ids(router, build_leases([0]), preferred="0", unreachable=["url 0"]) == ["0"]


def test_a_wave_spreads_evenly_although_reported_loads_do_not_change():
    router = Router("0", 1, random.Random(0))
    leases = build_leases([0] * 7 + [50])
    counts = Counter(choose_shard_ids(router, leases)[0] for _ in range(750))
    final_loads = [lease.load + counts[lease.shard_id] for lease in leases]
    assert max(final_loads) - min(final_loads) <= 6


def test_a_wave_is_divided_by_tokens_and_not_by_phones():
    router = Router("0", 4, random.Random(0))
    leases = build_leases([0, 0])
    token_counts = Counter()
    for token_count in [10_000] + [1000] * 10:
        token_counts[choose_shard_ids(router, leases, token_count=token_count)[0]] += token_count
    assert token_counts == {"0": 10_000, "1": 10_000}


def test_phone_of_a_lost_shard_stays_on_the_shard_that_it_asks_unless_that_is_much_busier():
    def choose_shard_id(own_load, seed):
        router = Router("0", 1, random.Random(seed))
        leases = build_leases([own_load] + [100] * 7)
        return choose_shard_ids(router, leases, preferred="lost")[0]

    assert {choose_shard_id(120, seed) for seed in range(20)} == {"0"}
    assert "0" not in {choose_shard_id(130, seed) for seed in range(20)}


@pytest.mark.parametrize("seed", range(5))
def test_fallbacks_are_on_other_machines_and_a_silent_machine_is_avoided(seed):
    leases = [
        ShardLease(shard_id=f"{host}{port}", url=f"https://{host}.test:{port}", load=0)
        for host in "abcdef"
        for port in range(1, 5)
    ]
    router = Router("b1", 1, random.Random(seed))
    shard_ids = choose_shard_ids(router, leases, preferred="a1", unreachable=["https://a.test:1"])
    assert sorted(shard_id[0] for shard_id in shard_ids) == [*"bcdef"]


@pytest.mark.parametrize(
    ("target_load", "epoch_index", "is_moved"),
    [(0, 0, True), (0, 3, True), (0, 4, False), (500, 0, True), (500, 3, False), (900, 0, False)],
)
def test_phone_moves_only_if_the_gain_outweighs_its_keyframes(target_load, epoch_index, is_moved):
    leases = build_leases([1000, 1000, target_load])
    keyframe_fraction = estimate_keyframe_fraction(epoch_index, epoch_count=5)
    target = Router("0", 1, random.Random(0)).choose_rebalancing_target(10, keyframe_fraction, leases, 0.0)
    assert target is (leases[2] if is_moved else None)


def test_shards_fill_an_added_shard_without_overloading_it():
    loads = [1000] * 15 + [0]
    routers = [Router(str(index), 1, random.Random(0)) for index in range(16)]
    for now in range(30):
        leases = build_leases(loads)
        for index, router in [*enumerate(routers)] * 10:
            if target := router.choose_rebalancing_target(10, 0.0, leases, now):
                assert target.shard_id == "15"
                loads[index] -= 10
                loads[15] += 10
    assert 650 < loads[15] <= min(loads[:15])
