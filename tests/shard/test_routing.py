import asyncio
import contextlib
import dataclasses
import random
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from splittune.errors import RefusalCode
from splittune.ledger.records import ShardLease
from splittune.protocol.messages import AdmitRequest, JoinRequest
from splittune.shard import routing
from splittune.shard.routing import BUSY_MOVE_INTERVAL_SECONDS, Router
from splittune.shard.step.grants import GrantService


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
    ("target_load", "phone_load", "is_moved"),
    [(0, 10, True), (500, 10, True), (900, 10, False), (333, 333, True), (500, 500, False), (0, 1000, False)],
)
def test_phone_moves_only_to_a_shard_that_stays_far_less_loaded(target_load, phone_load, is_moved):
    leases = build_leases([1000, 1000, target_load])
    target = Router("0", 1, random.Random(0)).choose_rebalancing_target(phone_load, leases, 0.0)
    assert target is (leases[2] if is_moved else None)


def test_shards_fill_an_added_shard_without_overloading_it():
    loads = [1000] * 15 + [0]
    routers = [Router(str(index), 1, random.Random(0)) for index in range(16)]
    for now in range(30):
        leases = build_leases(loads)
        for index, router in [*enumerate(routers)] * 10:
            if target := router.choose_rebalancing_target(10, leases, now):
                assert target.shard_id == "15"
                loads[index] -= 10
                loads[15] += 10
    assert 650 < loads[15] <= min(loads[:15])


def test_phone_with_a_step_in_flight_moves_only_after_a_lasting_overload_and_alone():
    router = Router("0", 1, random.Random(0))

    def count_moves(loads, now):
        leases = build_leases(loads)
        targets = (
            router.choose_rebalancing_target(10, leases, now, has_step_in_flight=True) for _ in range(50)
        )
        return sum(target is not None for target in targets)

    seconds = BUSY_MOVE_INTERVAL_SECONDS
    assert [count_moves([1000, 0], index * seconds / 2) for index in range(5)] == [0, 0, 1, 0, 1]
    assert count_moves([0, 1000], 3 * seconds) == 0
    assert [count_moves([1000, 0], index * seconds) for index in (4, 5)] == [0, 1]


@pytest.mark.parametrize("seed", range(5))
def test_phones_that_always_have_a_step_in_flight_spread_over_idle_shards_and_then_stay(seed):
    """A phone asks every 10 s, and needs 20 s to reach its next shard."""
    phone_counts = [4, 4, 4, 4, 3, 3, 2, 2, 2, 2, 1, 1, 0, 0, 0, 0]
    routers = [Router(str(index), 1, random.Random(16 * seed + index)) for index in range(16)]
    moves = {}
    for now in range(0, 1200, 10):
        for source_index, target_index in moves.get(now - 20, ()):
            phone_counts[source_index] -= 1
            phone_counts[target_index] += 1
        leases = build_leases([1000 * count for count in phone_counts])
        for index, router in enumerate(routers):
            for _ in range(phone_counts[index]):
                if target := router.choose_rebalancing_target(1000, leases, now, has_step_in_flight=True):
                    moves.setdefault(now, []).append((index, int(target.shard_id)))
    assert phone_counts == [2] * 16
    assert sum(map(len, moves.values())) <= 30


def test_saturated_shard_refuses_the_next_step_of_a_phone_with_a_step_in_flight(monkeypatch):
    monkeypatch.setattr(routing, "BUSY_MOVE_INTERVAL_SECONDS", 0)
    leases = build_leases([1000, 0])
    fields = {field.name: AsyncMock() for field in dataclasses.fields(GrantService)}
    fields["gate"].tracker.shards = leases
    fields["gate"].require_store_contact = contextlib.nullcontext
    fields["references"].prepare_move = Mock()
    fields |= {
        "admission": Mock(is_saturated=True),
        "attempts": Mock(has_phone=lambda _: True),
        "router": Router("0", 1, random.Random(0)),
    }
    reply = asyncio.run(
        GrantService(**fields).admit_steps(bytes(16), AdmitRequest((), 10), bool, may_wait=True)
    )
    assert (reply.refusal.code, reply.refusal.detail) == (RefusalCode.REBALANCED, f"{leases[1].url} 1")
