import dataclasses

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.shard.admission.fleet_claims import (
    ROTATION_STEP_COUNT,
    FleetClaims,
    ResourceCounts,
    compute_phone_share,
    has_starved_peer,
)
from splittune.store.records import ShardClaim, ShardLease
from tests.ledger_fixtures import sqlite_ledger  # noqa: F401

LIMITS = ResourceCounts(100, 10, 1000)
OWN_CLAIM = ShardClaim("a", False, 0, *LIMITS)


def renew_claims(claims, now, *stored_claims):
    claims.add_claims(ShardLease(shard_id="a", url="", load=0), LIMITS, ResourceCounts(0, 0, 0))
    return claims.confirm_claims(stored_claims, LIMITS, now), claims.reserved_counts


@settings(derandomize=True, deadline=None, database=None)
@given(st.dictionaries(st.text("abc"), st.integers(0, 30), min_size=1), st.integers(1, 60), st.integers(0))
def test_phone_shares_sum_to_the_limit_and_are_fair(demands, phone_limit, token_count):
    shares = {
        shard_id: compute_phone_share(shard_id, demands, phone_limit, token_count) for shard_id in demands
    }
    assert sum(shares.values()) == phone_limit
    assert all(shares[shard_id] >= min(demands[shard_id], max(shares.values()) - 1) for shard_id in demands)


def test_phone_limit_below_the_shard_count_rotates():
    demands = dict.fromkeys("abc", 5)
    token_counts = [index * ROTATION_STEP_COUNT * NOMINAL_STEP_TOKEN_COUNT for index in range(3)]
    for shard_id in demands:
        assert sum(compute_phone_share(shard_id, demands, 1, count) for count in token_counts) == 1


@pytest.mark.parametrize(
    ("own_token_count", "peer_changes", "expected"),
    [
        (10, {}, True),
        (0, {}, False),
        (10, {"admitted_token_count": 1}, False),
        (10, {"demanded_phone_count": 0}, False),
        (10, {"claimed_phone_count": 0}, False),
    ],
)
def test_only_an_active_shard_yields_to_a_peer_that_waits_for_tokens(own_token_count, peer_changes, expected):
    waiting = ShardLease(shard_id="b", url="", load=1, demanded_phone_count=1, claimed_phone_count=1)
    own = dataclasses.replace(waiting, shard_id="a", admitted_token_count=own_token_count)
    assert has_starved_peer("a", [own, dataclasses.replace(waiting, **peer_changes)]) is expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shard yields only to a mean of 0 tokens")
def test_shard_yields_to_a_busier_peer_that_has_admitted_one_step_in_seconds():
    peer = ShardLease(
        shard_id="b", url="", load=3, admitted_token_count=20, demanded_phone_count=3, claimed_phone_count=3
    )
    own = dataclasses.replace(peer, shard_id="a", load=1, admitted_token_count=245, demanded_phone_count=1)
    assert has_starved_peer("a", [own, peer])


def test_only_the_keyframe_claim_outlasts_its_lease():
    claims = FleetClaims("a")
    expired_claim = ShardClaim("b", True, 0, *LIMITS)
    counts = [renew_claims(claims, now, OWN_CLAIM, expired_claim)[1] for now in (0, 10, 10.1)]
    assert counts == [(0, 0, 0), (100, 10, 0), LIMITS]


def test_claims_must_be_confirmed_again_after_an_expiry():
    claims = FleetClaims("a")
    renew_claims(claims, 0, OWN_CLAIM)
    assert renew_claims(claims, 600, OWN_CLAIM) == (True, LIMITS)
    renewed_claim = dataclasses.replace(OWN_CLAIM, expiry_count=1)
    assert renew_claims(claims, 610, renewed_claim) == (False, (0, 0, 0))
    assert renew_claims(claims, 611, renewed_claim) == (True, LIMITS)


def test_shard_with_a_lower_keyframe_budget_keeps_its_share(sqlite_ledger):  # noqa: F811
    shards = {"a": (FleetClaims("a"), 50_000), "b": (FleetClaims("b"), 1000)}
    for _ in range(3):
        for shard_id, (claims, budget_bytes) in shards.items():
            lease = ShardLease(shard_id=shard_id, url="", load=0)
            lease = claims.add_claims(lease, ResourceCounts(1, 1, budget_bytes // 2), ResourceCounts(0, 0, 0))
            limits = LIMITS._replace(keyframe_bytes=budget_bytes)
            claims.confirm_claims(sqlite_ledger.renew_lease(lease).claims, limits, 0)
    assert [claims.reserved_counts.keyframe_bytes for claims, _ in shards.values()] == [25_000, 500]
