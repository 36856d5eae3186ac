import contextlib
import itertools
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError, RefusalCode
from splittune.store import creation, migrations, optimizer_states, reader, rounds, schema
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from splittune.store.records import RunState, ShardLease, Stream
from splittune.store.rounds import (
    compute_content_digest,
    compute_version_digest,
)
from splittune.store.sketch import compute_sketch
from splittune.store.versions import MAX_SPACED_VERSION_COUNT, RECENT_VERSION_COUNT
from tests.ledger_fixtures import (
    PHONE_IDS,
    PHONE_VALUE_COUNT,
    RUN_ID,
    TOKEN_COUNT,
    VALUE_COUNT,
    assert_applied_exactly_once,
    build_gradient,
    build_phone_update,
    build_receipt,
    build_update,
    create_aggregator,
    create_small_run,
    execute_statement,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    sqlite_ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


def test_empty_store_and_missing_run_are_rollbacks(store_settings):
    with Ledger(store_settings, b"another run") as missing:
        with pytest.raises(LedgerRollbackError):
            missing.read_manifest()
        open_new_run(store_settings).close()
        with pytest.raises(LedgerRollbackError, match="no run"):
            missing.find_saved_step(PHONE_IDS[0], 0)
        with pytest.raises(LedgerRollbackError, match="no run"):
            missing.commit_group("s", [build_update()])


def test_create_run_is_idempotent_and_runs_are_isolated(ledger, store_settings):
    ledger.commit_group("s", [build_update()])
    create_small_run(store_settings, RUN_ID, b"manifest")
    with pytest.raises(ConfigurationError, match="already exists"):
        create_small_run(store_settings, RUN_ID, b"other manifest")
    create_small_run(store_settings, b"second run", b"second manifest")
    assert (ledger.read_manifest(), ledger.read_status().update_count) == (b"manifest", 1)
    with Ledger(store_settings, b"second run") as second:
        assert (second.read_status().update_count, second.read_phone(PHONE_IDS[0])) == (0, None)


def test_only_one_round_extends_a_version(ledger):
    for phone_index in range(2):
        ledger.commit_group("s", [build_update(phone_index)])
    first, second = (propose_round(ledger, [group]) for group in ledger.peek_backlog().groups[Stream.SHARD])
    assert ledger.commit_round(second)
    assert not ledger.commit_round(first)
    assert not ledger.commit_round(second)
    assert ledger.peek_backlog().groups[Stream.SHARD] == first.groups
    np.testing.assert_array_equal(ledger.read_version(Stream.SHARD).weights, second.head.version.weights)
    stored = ledger.peek_head(Stream.SHARD).optimizer
    np.testing.assert_equal(vars(stored), vars(second.head.optimizer))


def test_round_with_a_group_that_the_store_lost_changes_nothing(ledger, store_settings):
    for phone_index in range(2):
        ledger.commit_group("s", [build_update(phone_index)])
    proposal = propose_round(ledger)
    groups = schema.unclaimed_groups
    execute_statement(store_settings, groups.delete().where(groups.c.group_id == proposal.groups[0].group_id))
    assert not ledger.commit_round(proposal)
    assert ledger.peek_backlog().groups[Stream.SHARD] == proposal.groups[1:]
    assert ledger.peek_head(Stream.SHARD).optimizer.momentum.size == 0
    assert ledger.commit_round(propose_round(ledger))


def test_old_versions_are_pruned_and_their_digests_stay_chained(ledger, monkeypatch):
    monkeypatch.setattr(reader, "UPDATE_PAGE_SIZE", 7)
    monkeypatch.setattr(reader, "ROUND_PAGE_SIZE", 7)
    round_count = 70
    for step_index in range(round_count):
        ledger.commit_group("s", [build_update(index, step_index) for index in range(2)])
        assert ledger.commit_round(propose_round(ledger))

    retained = ledger.list_retained_versions(Stream.SHARD)
    assert retained == [*range(0, 63, 8), *range(63, 71)]
    assert len(retained) <= RECENT_VERSION_COUNT + MAX_SPACED_VERSION_COUNT
    digest = RUN_ID
    for number, record in enumerate(ledger.iterate_rounds(Stream.SHARD)):
        digest = compute_version_digest(digest, record.content_digest)
        assert (record.number, record.digest, ledger.read_version_digest(Stream.SHARD, number)) == (
            number,
            digest,
            digest,
        )
        if version := ledger.find_version(Stream.SHARD, number):
            assert compute_content_digest(version.weights, version.canonical) == record.content_digest
    assert ledger.read_version(Stream.SHARD).digest == digest
    assert ledger.read_version_digest(Stream.SHARD, round_count + 1) is None
    with pytest.raises(ConfigurationError, match="version is 3"):
        ledger.read_version(Stream.SHARD, 3)
    keys = [(update.phone_id, update.step_index) for update in ledger.iterate_updates()]
    assert keys == list(itertools.product(PHONE_IDS[:2], range(round_count)))
    assert ledger.peek_backlog().groups[Stream.SHARD] == ()
    assert_applied_exactly_once(ledger)


def test_status_counts_claimed_and_unclaimed_updates(ledger):
    ledger.commit_group("s", [build_update(0), build_update(1, loss_sum=None)])
    ledger.commit_round(propose_round(ledger))
    ledger.commit_group("s", [build_update(0, 1)])
    ledger.enrol_phone(PHONE_IDS[0])
    status = ledger.read_status()
    assert (status.version_number, status.phone_count, status.recent_loss) == (1, len(PHONE_IDS), 3.0)
    assert (status.update_count, status.sample_count, status.token_count) == (3, 30, 3 * TOKEN_COUNT)
    assert status.unclaimed_token_count == TOKEN_COUNT
    assert [ledger.read_phone(phone_id).step_count for phone_id in PHONE_IDS[:3]] == [2, 1, 0]


def test_every_retained_shard_version_is_read_with_the_phone_version_of_its_time(ledger):
    expected = {0: (0, np.zeros(PHONE_VALUE_COUNT + VALUE_COUNT))}
    assert not ledger.read_adapters().is_average
    for number in range(1, 61):
        ledger.commit_group("s", [build_update(0, number), build_phone_update(0, (number,))])
        if number % 2:
            assert ledger.commit_round(propose_round(ledger, stream=Stream.PHONE))
        assert ledger.commit_round(propose_round(ledger))
        phone, shard = (ledger.read_version(stream) for stream in (Stream.PHONE, Stream.SHARD))
        expected[number] = (phone.number, np.concatenate([phone.weights, shard.weights]))

    for number in ledger.list_retained_versions(Stream.SHARD):
        adapters = ledger.read_adapters(number)
        np.testing.assert_equal((adapters.phone_version_number, adapters.weights), expected[number])
    assert ledger.list_retained_versions(Stream.PHONE)[:4] == [0, 2, 4, 6]
    assert ledger.find_adapters(3) is None
    with pytest.raises(ConfigurationError, match="version is 3"):
        ledger.read_adapters(3)

    average = ledger.read_adapters()
    assert (average.shard_version_number, average.phone_version_number, average.is_average) == (60, 30, True)
    parts = [ledger.peek_head(stream).optimizer.average for stream in (Stream.PHONE, Stream.SHARD)]
    np.testing.assert_array_equal(average.weights, np.concatenate(parts))


def test_run_seals_only_when_draining_with_nothing_unclaimed(ledger):
    assert ledger.seal_run() is RunState.OPEN
    ledger.set_run_state(RunState.PAUSED)
    ledger.set_run_state(RunState.OPEN)
    assert ledger.commit_group("s", [build_update()]) == [build_receipt()]
    with pytest.raises(ConfigurationError, match="cannot be set to sealed"):
        ledger.set_run_state(RunState.SEALED)
    ledger.set_run_state(RunState.DRAINING)
    assert ledger.seal_run() is RunState.DRAINING
    with pytest.raises(ConfigurationError, match="draining"):
        ledger.set_run_state(RunState.OPEN)
    ledger.commit_round(propose_round(ledger))
    assert ledger.seal_run() is RunState.SEALED
    ledger.set_run_state(RunState.DRAINING)
    assert ledger.read_status().state is RunState.SEALED


def test_older_schema_is_migrated_and_newer_schema_is_refused(ledger, store_settings, monkeypatch):
    ledger.close()

    def migrate_manifests(connection):
        connection.execute(schema.runs.update().values(manifest=b"migrated"))

    with monkeypatch.context() as patch:
        patch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, migrate_manifests)
        patch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
        with Ledger(store_settings, RUN_ID) as upgraded:
            assert upgraded.read_manifest() == b"migrated"
    with (
        Ledger(store_settings, RUN_ID) as outdated,
        pytest.raises(ConfigurationError, match="upgrade splittune"),
    ):
        outdated.read_manifest()


def test_dropped_tables_are_a_rollback(ledger, store_settings):
    execute_statement(store_settings, sa.schema.DropTable(schema.runs))
    with pytest.raises(LedgerRollbackError, match="no ledger"):
        ledger.commit_group("s", [build_update()])


def test_racing_shards_and_aggregators_apply_each_acknowledged_update_once(ledger, store_settings):
    """Four shards commit their own attempts of the same steps, in different orders, while the run drains."""
    has_progressed = threading.Event()
    stop = threading.Event()

    def run_shard(shard_index):
        random_generator = np.random.default_rng(shard_index)
        attempt_id = b"shard-%d" % shard_index
        winners = set()
        with Ledger(store_settings, RUN_ID) as own_ledger:
            for step_index in itertools.count():
                phone_indices = random_generator.permutation(len(PHONE_IDS))
                # The shards' phone updates overlap, because each sums another number of steps.
                covered_indices = range(max(step_index - shard_index, 0), step_index + 1)
                updates = [build_update(index, step_index, attempt_id) for index in phone_indices]
                updates += [
                    build_phone_update(index, covered_indices, attempt_id) for index in phone_indices[:2]
                ]
                split_index = random_generator.integers(1, len(updates))
                outcomes = own_ledger.commit_group("s", updates[:split_index])
                outcomes += own_ledger.commit_group("s", updates[split_index:])
                for update, outcome in zip(updates, outcomes, strict=True):
                    if not isinstance(outcome, RefusalCode):
                        winners.add(
                            (update.stream, update.phone_id, update.step_indices[0], outcome.attempt_id)
                        )
                    elif update.stream is Stream.SHARD:
                        assert outcome is RefusalCode.RUN_CLOSED
                if RefusalCode.RUN_CLOSED in outcomes:
                    break
                if step_index == 30:
                    has_progressed.set()
        return winners

    def run_aggregator():
        with Ledger(store_settings, RUN_ID) as own_ledger:
            create_aggregator(own_ledger).run(stop)

    with ThreadPoolExecutor(6) as executor:
        aggregators = [executor.submit(run_aggregator) for _ in range(2)]
        shards = [executor.submit(run_shard, index) for index in range(4)]
        try:
            has_progressed.wait(120)
            ledger.set_run_state(RunState.DRAINING)
            count_at_draining = ledger.read_status().update_count
            receipts = [future.result() for future in shards]
            for future in aggregators:
                future.result(120)
        finally:
            stop.set()

    steps = list(ledger.iterate_updates())
    phone_updates = list(ledger.iterate_phone_updates())
    assert len(steps) == count_at_draining >= 31 * len(PHONE_IDS)
    covered_token_count = sum(step.token_count for step in steps if step.phone_update_index is not None)
    assert sum(update.token_count for update in phone_updates) == covered_token_count > 0
    assert ledger.read_status().state is RunState.SEALED
    assert_applied_exactly_once(ledger)
    for stream, updates, value_count in (
        (Stream.SHARD, steps, VALUE_COUNT),
        (Stream.PHONE, phone_updates, PHONE_VALUE_COUNT),
    ):
        stored = {(update.phone_id, update.step_index, update.attempt_id) for update in updates}
        assert {item[1:] for winners in receipts for item in winners if item[0] is stream} == stored
        expected_sum = sum(build_gradient(*item, value_count) for item in stored)
        applied_sketch = sum(record.sketch for record in ledger.list_rounds(stream))
        np.testing.assert_allclose(applied_sketch, compute_sketch(expected_sum, RUN_ID), atol=1e-2)


def test_covariances_that_are_saved_in_parts_are_read_whole(ledger, monkeypatch):
    for step_index, part_bytes in enumerate((100, 1000)):
        monkeypatch.setattr(optimizer_states, "PART_BYTES", part_bytes)
        monkeypatch.setattr(optimizer_states, "PART_INTERVAL_SECONDS", 0)
        ledger.commit_group("s", [build_update(0, step_index)])
        head = propose_round(ledger).head
        ledger.save_optimizer_state(head, 1)
        stored = ledger.peek_head(Stream.SHARD).optimizer
        assert stored.covariances.nbytes > 2 * part_bytes
        np.testing.assert_array_equal(stored.covariances, head.optimizer.covariances)
        np.testing.assert_array_equal(stored.momentum, head.optimizer.momentum)


@pytest.mark.replicated_store
def test_shard_version_keeps_its_phone_version_during_concurrent_phone_rounds(replicated_store):
    with open_new_run(StoreSettings(url=replicated_store.url, timeout_seconds=600)) as ledger:

        def commit_phone_round(index):
            ledger.commit_group("s", [build_update(0, index), build_phone_update(0, (index,))])
            assert ledger.commit_round(propose_round(ledger, stream=Stream.PHONE))

        commit_phone_round(0)
        proposal = propose_round(ledger)
        with ledger._open_transaction(Access.WRITE) as transaction:
            rounds.commit_round(transaction, proposal)
            for index in range(RECENT_VERSION_COUNT):
                commit_phone_round(index + 1)
        assert ledger.read_adapters(1).shard_version_number == 1


def test_store_of_schema_version_3_is_upgraded_and_its_run_continues(ledger, store_settings):
    ledger.commit_group("s", [build_update()])
    ledger.commit_round(propose_round(ledger))
    ledger.add_candidate(1)
    weights = ledger.read_adapters().weights
    ledger.close()
    for statement in (
        "ALTER TABLE stream_heads DROP COLUMN average_digest",
        "ALTER TABLE stream_heads DROP COLUMN pending_digest",
        "ALTER TABLE optimizer_states DROP COLUMN state_digest",
        "ALTER TABLE evaluation_candidates DROP COLUMN weights_digest",
        "ALTER TABLE runs DROP COLUMN store_id",
        "ALTER TABLE runs RENAME legacy_version_count TO joint_version_count",
        "UPDATE schema_version SET version = 3",
    ):
        execute_statement(store_settings, sa.text(statement))
    with Ledger(store_settings, RUN_ID) as upgraded:
        np.testing.assert_array_equal(upgraded.read_adapters().weights, weights)
        np.testing.assert_array_equal(upgraded.read_candidate_adapters(1).weights, weights)
        upgraded.commit_group("s", [build_update(1)])
        assert upgraded.commit_round(propose_round(upgraded))
        assert upgraded.read_adapters().shard_version_number == 2


def test_running_process_refuses_a_store_that_was_upgraded(ledger, store_settings):
    ledger.commit_group("s", [build_update()])
    proposal = propose_round(ledger)
    versions = schema.schema_version
    execute_statement(store_settings, versions.update().values(version=schema.SCHEMA_VERSION + 1))
    for write in (lambda: ledger.commit_round(proposal), lambda: ledger.commit_group("s", [build_update(1)])):
        with pytest.raises(ConfigurationError, match="upgrade splittune"):
            write()
    execute_statement(store_settings, versions.update().values(version=schema.SCHEMA_VERSION))
    status = ledger.read_status()
    assert (status.version_number, status.update_count) == (0, 1)


def test_sqlite_upgrade_closes_a_connection_that_another_thread_was_using(sqlite_ledger, monkeypatch):
    sqlite_ledger.close()
    monkeypatch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, lambda connection: None)
    monkeypatch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
    monkeypatch.setattr(creation, "IDLE_TIMEOUT_SECONDS", 0)
    with contextlib.closing(creation.open_database(sqlite_ledger.settings)) as database:
        with database.open_transaction(Access.UNCONFIRMED_READ):
            # Another thread's `migrate_database` does this during the check of the schema version.
            database.close()
        creation.migrate_database(database, sqlite_ledger.settings)
        with database.open_transaction(Access.UNCONFIRMED_READ) as connection:
            assert migrations.read_schema_version(connection) == schema.SCHEMA_VERSION


def test_sqlite_store_is_not_upgraded_while_an_older_server_has_it_open(sqlite_ledger, monkeypatch):
    settings = sqlite_ledger.settings
    monkeypatch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, lambda connection: None)
    monkeypatch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
    monkeypatch.setattr(creation, "IDLE_TIMEOUT_SECONDS", 0)
    with Ledger(settings, RUN_ID) as upgraded:
        with pytest.raises(ConfigurationError, match="stop all shards and aggregators"):
            upgraded.read_manifest()
        sqlite_ledger.close()
        assert upgraded.read_manifest() == b"manifest"


@pytest.mark.replicated_store
def test_store_is_not_upgraded_while_a_server_behind_a_pooler_renews_its_lease(replicated_store, monkeypatch):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=60)
    with open_new_run(settings) as older:
        older.renew_lease(ShardLease(shard_id="a", url="", load=0))
    monkeypatch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, lambda connection: None)
    monkeypatch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
    monkeypatch.setattr(creation, "IDLE_TIMEOUT_SECONDS", 0)
    # As behind a pooler, the server has no connection between two renewals.
    statement = schema.shard_leases.update().values(renewal_id=b"renewed")
    clock = types.SimpleNamespace(sleep=lambda seconds: execute_statement(settings, statement))
    monkeypatch.setattr("splittune.store.migrations.clients.time", clock)
    with Ledger(settings, RUN_ID) as upgraded, pytest.raises(ConfigurationError, match="stop all shards"):
        upgraded.read_manifest()


@pytest.mark.replicated_store
def test_store_is_not_upgraded_while_an_older_server_uses_it(replicated_store, monkeypatch):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=60)
    open_new_run(settings).close()
    monkeypatch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, lambda connection: None)
    monkeypatch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
    # The older server needs no thread that keeps its connection active.
    monkeypatch.setattr(creation, "MIN_IDLE_SECONDS", 600)
    with Ledger(settings, RUN_ID) as upgraded:
        with contextlib.closing(creation.open_database(settings)) as older:
            older.find_local_address()
            with pytest.raises(ConfigurationError, match="stop all shards and aggregators"):
                upgraded.read_manifest()
        assert upgraded.read_manifest() == b"manifest"
