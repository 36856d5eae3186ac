import dataclasses
import subprocess
import types

import pytest
import sqlalchemy as sa

from splittune.config.store import SQLITE_PREFIX
from splittune.errors import ConfigurationError, RefusalCode
from splittune.store import ledger as ledger_module
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from splittune.store.records import AggregatorLease, ShardClaim, ShardLease, Stream
from splittune.store.schema import runs, shard_leases
from tests.ledger_fixtures import (
    RUN_ID,
    TOKEN_COUNT,
    build_receipt,
    build_update,
    execute_statement,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401
from tests.run.test_operator_commands import copy_database

# ruff: noqa: F811

LEASE_SECONDS = 5
FIRST, SECOND = (
    ShardLease(shard_id=name, url=f"https://{name}", load=0.5, computing_token_count=7) for name in "ab"
)


@pytest.fixture
def renew_after(ledger, store_settings, monkeypatch):
    """Return a function that advances a shard's monotonic clock, renews FIRST, and returns the leases."""
    clock = types.SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(ledger_module, "time", clock)
    with Ledger(dataclasses.replace(store_settings, lease_seconds=LEASE_SECONDS), RUN_ID) as observer:

        def renew_lease(delay_seconds):
            clock.seconds += delay_seconds
            return observer.renew_lease(FIRST).shards

        yield renew_lease


@pytest.mark.parametrize("store_time", [0.0, 1e10])
def test_lease_expires_on_time_whatever_the_clock_of_the_primary_that_wrote_it(
    ledger, renew_after, monkeypatch, store_time
):
    with monkeypatch.context() as patch:
        patch.setattr(ledger._database, "current_time", sa.literal_column(str(store_time), sa.Double))
        ledger.renew_lease(SECOND)
    assert [renew_after(1) for _ in range(LEASE_SECONDS)] == [(FIRST, SECOND)] * LEASE_SECONDS
    assert renew_after(1) == (FIRST,)
    assert ledger.observe_leases() == ledger.read_status().shards == (FIRST,)
    ledger.renew_lease(SECOND)
    assert renew_after(1) == (FIRST, SECOND)


@pytest.mark.replicated_store
@pytest.mark.parametrize("store_settings", ["postgresql"], indirect=True)
def test_shard_that_stopped_inside_a_renewal_blocks_no_other_renewal(ledger, renew_after):
    ledger.renew_lease(SECOND)
    with ledger._open_transaction(Access.WRITE) as transaction:
        transaction.update_rows(shard_leases, load=1)
        assert [renew_after(1) for _ in range(LEASE_SECONDS + 2)][-3:] == [
            (FIRST, SECOND),
            (FIRST,),
            (FIRST,),
        ]
    assert renew_after(1) == ledger.observe_leases() == (FIRST,)


def test_store_outage_expires_no_lease(ledger, renew_after):
    ledger.renew_lease(SECOND)
    assert [renew_after(seconds) for seconds in (0, 60, 1)] == [(FIRST, SECOND)] * 3


def test_requested_draining_outlasts_the_expiry_of_a_lease_and_ends_with_its_release(ledger, renew_after):
    ledger.renew_lease(SECOND)
    ledger.drain_shard("b")
    assert [renew_after(1) for _ in range(LEASE_SECONDS + 1)][-1] == (FIRST,)
    assert ledger.renew_lease(SECOND).shards == (FIRST, dataclasses.replace(SECOND, is_draining=True))
    ledger.release_lease("b")
    assert ledger.read_status().shards == (FIRST,)
    assert ledger.renew_lease(SECOND).shards == (FIRST, SECOND)
    with pytest.raises(ConfigurationError, match="shard_id is 'c'"):
        ledger.drain_shard("c")


def test_shard_that_was_killed_while_stopping_is_not_draining_after_a_restart(ledger):
    stopping = dataclasses.replace(FIRST, is_draining=True)
    assert ledger.renew_lease(stopping).shards == (stopping,)
    assert ledger.renew_lease(FIRST).shards == (FIRST,)


def test_view_has_the_backlog_of_each_stream(ledger):
    ledger.commit_group("a", [build_update()])
    view = ledger.renew_lease(FIRST)
    assert view.unclaimed_token_counts == {Stream.SHARD: TOKEN_COUNT, Stream.PHONE: 0}
    assert view.progress.acknowledged_token_count == TOKEN_COUNT


def test_stopped_shard_stays_known_and_cannot_be_drained(ledger):
    ledger.renew_lease(FIRST)
    ledger.renew_lease(SECOND)
    ledger.release_lease("b")
    assert sorted(ledger.find_known_shards(("a", "b", "b", "c"))) == ["a", "b"]
    with pytest.raises(ConfigurationError, match="shard_id is 'b'"):
        ledger.drain_shard("b")


def test_view_keeps_an_expired_claim_and_counts_the_expiries(ledger, renew_after):
    lease = dataclasses.replace(SECOND, claimed_phone_count=3, claimed_keyframe_bytes=1e19)
    ledger.renew_lease(lease)
    assert [renew_after(1) for _ in range(LEASE_SECONDS + 1)][-1] == (FIRST,)
    assert ShardClaim("b", True, 0, 0, 3, 10**19) in ledger.renew_lease(None).claims
    expected_claims = {ShardClaim("a", False, 0, 0, 0, 0), ShardClaim("b", False, 1, 0, 3, 10**19)}
    assert [set(ledger.renew_lease(lease).claims) for _ in range(2)] == [expected_claims] * 2


def restore_backup(settings, directory):
    """Return the settings of a store that was restored from a backup of the store with `settings`."""
    if settings.url.startswith(SQLITE_PREFIX):
        copy_database(settings.url.removeprefix(SQLITE_PREFIX), directory / "copy")
        return dataclasses.replace(settings, url=f"{SQLITE_PREFIX}{directory / 'copy'}")
    dump = subprocess.check_output(["pg_dump", "--format=custom", settings.url])
    subprocess.run(["pg_restore", "--clean", "--dbname", settings.url], input=dump, check=True)
    return settings


@pytest.mark.parametrize("starts_aggregator", [False, True])
def test_servers_of_a_restored_store_do_not_see_those_of_the_original(
    ledger, store_settings, tmp_path, starts_aggregator
):
    original, restored = (
        AggregatorLease(url=f"https://{name}", certificate_digest=b"", access_token=name) for name in "cd"
    )
    ledger.renew_aggregator_lease(original)
    ledger.renew_lease(FIRST)
    with Ledger(store_settings, RUN_ID) as other:
        view = other.renew_lease(None)
    assert (view.shards, view.aggregators) == ((FIRST,), (original,))
    settings = restore_backup(store_settings, tmp_path)
    with Ledger(settings, RUN_ID) as shard, Ledger(settings, RUN_ID) as aggregator:
        if starts_aggregator:
            aggregator.renew_aggregator_lease(restored)
        view = shard.renew_lease(SECOND)
    assert (view.shards, view.aggregators) == ((SECOND,), (restored,) * starts_aggregator)


def test_dump_that_is_restored_under_a_running_shard_brings_no_leases(ledger, store_settings):
    ledger.renew_aggregator_lease(AggregatorLease(url="https://c", certificate_digest=b"", access_token="c"))
    assert ledger.renew_lease(FIRST).aggregators
    execute_statement(store_settings, runs.update().values(store_id="original"))
    assert not ledger.renew_lease(FIRST).aggregators


def test_step_is_saved_only_under_the_lease_that_admitted_it(ledger):
    def commit_step(step_index, expiry_count):
        update = build_update(0, step_index, lease_expiry_count=expiry_count)
        return ledger.commit_group(FIRST.shard_id, [update])[0]

    for lease in (FIRST, SECOND):
        ledger.renew_lease(lease)
    assert commit_step(0, 0) == build_receipt(0)
    statement = shard_leases.update().filter_by(shard_id=FIRST.shard_id).values(is_expired=True)
    execute_statement(ledger.settings, statement)
    assert commit_step(0, 0) == build_receipt(0)
    assert commit_step(1, 0) is RefusalCode.ATTEMPT_EXPIRED
    ledger.renew_lease(FIRST)
    assert commit_step(1, 0) is RefusalCode.ATTEMPT_EXPIRED
    assert commit_step(1, 1) == build_receipt(1)
