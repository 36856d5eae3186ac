import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.errors import ConfigurationError
from splittune.store import schema
from splittune.store.records import ShardLease
from tests.ledger_fixtures import (
    TOKEN_COUNT,
    build_request,
    build_update,
    execute_statement,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


def request_allowance(ledger, shard_id, token_count, **fields):
    lease = ShardLease(shard_id=shard_id, url="", load=0)
    return ledger.renew_lease(lease, build_request(token_count, **fields)).allowance_token_count


def test_leases_expire_and_draining_persists(ledger, store_settings):
    first, second = (ShardLease(shard_id=name, url=f"https://{name}", load=0.5) for name in "ab")
    ledger.renew_lease(second, build_request())
    ledger.commit_group("a", [build_update()])
    view = ledger.renew_lease(first, build_request())
    assert (view.shards, view.unclaimed_token_count) == ((first, second), TOKEN_COUNT)

    ledger.drain_shard("a")
    execute_statement(store_settings, schema.shard_leases.update().values(expires_at=1.0))
    assert ledger.renew_lease(first, build_request()).shards == (
        dataclasses.replace(first, is_draining=True),
    )
    ledger.release_lease("a")
    assert ledger.read_status().shards == ()
    assert ledger.renew_lease(first, build_request()).shards == (first,)
    with pytest.raises(ConfigurationError, match="shard_id is 'c'"):
        ledger.drain_shard("c")


def test_shard_that_was_killed_while_stopping_is_not_draining_after_a_restart(ledger):
    lease = ShardLease(shard_id="a", url="", load=0)
    stopping = dataclasses.replace(lease, is_draining=True)
    assert ledger.renew_lease(stopping, build_request()).shards == (stopping,)
    assert ledger.renew_lease(lease, build_request()).shards == (lease,)


def test_tokens_stay_reserved_until_their_steps_end_or_their_lease_does(ledger, store_settings):
    assert request_allowance(ledger, "a", 900) == 900
    assert request_allowance(ledger, "b", 500) == 100
    assert request_allowance(ledger, "a", 500, held_token_count=500, in_flight_token_count=700) == 500
    assert request_allowance(ledger, "b", 500) == 300

    execute_statement(store_settings, schema.shard_leases.update().values(expires_at=1.0))
    assert request_allowance(ledger, "b", 1000) == 1000
    assert request_allowance(ledger, "a", 500, held_token_count=500, in_flight_token_count=200) == 0
    assert request_allowance(ledger, "b", 1000, held_token_count=1000) == 1000
    assert request_allowance(ledger, "c", 500) == 0
    ledger.release_lease("b")
    assert request_allowance(ledger, "c", 1000) == 800


def test_concurrent_increases_do_not_exceed_the_limit(ledger):
    shard_ids, barrier = "abcd", threading.Barrier(4)

    def request_increase(shard_id):
        barrier.wait()
        return request_allowance(ledger, shard_id, 600)

    with ThreadPoolExecutor(4) as executor:
        for _ in range(20):
            assert sum(executor.map(request_increase, shard_ids)) <= 1000
            for shard_id in shard_ids:
                request_allowance(ledger, shard_id, 0)
