"""Stored weights with a flipped bit are reported by `verify`, and never exported or trained on."""

import numpy as np
import pytest

from splittune.aggregator import open_round
from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.errors import LedgerRollbackError
from splittune.store import schema
from splittune.store.database import Access
from splittune.store.records import Stream
from tests.ledger_fixtures import (
    VALUE_COUNT,
    build_phone_update,
    build_update,
    execute_statement,
    propose_round,
    sqlite_ledger,  # noqa: F401
)

# ruff: noqa: F811


def commit_rounds(ledger, step_indices):
    for index in step_indices:
        ledger.commit_group("s", [build_update(0, index)])
        assert ledger.commit_round(propose_round(ledger))


def flip_bit(ledger, column, *conditions):
    with ledger._open_transaction(Access.WRITE) as transaction:
        vector = transaction.read_value(column.table, column, *conditions)
        vector.view(np.uint32)[3] ^= 1 << 20
        transaction.update_rows(column.table, *conditions, **{column.name: vector})


def count_violations(ledger):
    return verify_run(ledger, RunSettings(), [], allows_subset=True).violation_counts


@pytest.mark.parametrize("has_pending_versions", [False, True])
def test_damaged_average_is_refused_until_a_round_restarts_it(
    sqlite_ledger, monkeypatch, has_pending_versions
):
    if has_pending_versions:
        monkeypatch.setattr(open_round, "MIN_PENDING_AVERAGE_VALUE_COUNT", VALUE_COUNT)
    commit_rounds(sqlite_ledger, range(5))
    assert not count_violations(sqlite_ledger)
    flip_bit(sqlite_ledger, schema.stream_heads.c.average, schema.stream_heads.c.stream == Stream.SHARD)
    assert count_violations(sqlite_ledger) == {Check.VERSION_CHAIN: 1}
    with pytest.raises(LedgerRollbackError, match="average of the shard stream"):
        sqlite_ledger.read_adapters()
    commit_rounds(sqlite_ledger, [5])
    assert not count_violations(sqlite_ledger)
    average = sqlite_ledger.read_adapters().weights[-VALUE_COUNT:]
    np.testing.assert_array_equal(average, sqlite_ledger.read_version(Stream.SHARD).weights)


def test_damaged_version_is_neither_exported_nor_extended(sqlite_ledger):
    commit_rounds(sqlite_ledger, [0])
    flip_bit(sqlite_ledger, schema.versions.c.weights, schema.versions.c.number == 1)
    for read in (lambda: sqlite_ledger.read_adapters(1), lambda: sqlite_ledger.peek_head(Stream.SHARD)):
        with pytest.raises(LedgerRollbackError, match="shard version 1 does not match its digest"):
            read()


def test_damaged_candidate_is_reported_and_not_exported(sqlite_ledger):
    commit_rounds(sqlite_ledger, [0])
    sqlite_ledger.add_candidate(1)
    assert not count_violations(sqlite_ledger)
    flip_bit(sqlite_ledger, schema.evaluation_candidates.c.weights)
    assert count_violations(sqlite_ledger) == {Check.VERSION_CHAIN: 1}
    with pytest.raises(LedgerRollbackError, match="candidate 1"):
        sqlite_ledger.read_candidate_adapters(1)


@pytest.mark.parametrize("column", schema.optimizer_states.c["momentum", "covariances"].values(), ids=str)
def test_damaged_optimizer_state_is_restarted(sqlite_ledger, column):
    commit_rounds(sqlite_ledger, range(3))
    flip_bit(sqlite_ledger, column, column.table.c.stream == Stream.SHARD)
    state = sqlite_ledger.peek_head(Stream.SHARD).optimizer
    assert state.average.size and not (state.momentum.size or state.covariances.size)
    commit_rounds(sqlite_ledger, [3])
    state = sqlite_ledger.peek_head(Stream.SHARD).optimizer
    assert state.momentum.size and state.covariances.size
    assert not count_violations(sqlite_ledger)


def test_damaged_pending_average_weight_is_refused_until_a_round_restarts_it(sqlite_ledger, monkeypatch):
    monkeypatch.setattr(open_round, "MIN_PENDING_AVERAGE_VALUE_COUNT", VALUE_COUNT)
    commit_rounds(sqlite_ledger, range(5))
    (weight,) = sqlite_ledger.peek_head(Stream.SHARD).pending_average_weights
    statement = schema.stream_heads.update().filter_by(stream=Stream.SHARD)
    execute_statement(sqlite_ledger.settings, statement.values(pending_average_weights=[weight + 8]))
    assert count_violations(sqlite_ledger) == {Check.VERSION_CHAIN: 1}
    with pytest.raises(LedgerRollbackError, match="average of the shard stream"):
        sqlite_ledger.read_adapters()
    commit_rounds(sqlite_ledger, [5])
    assert not count_violations(sqlite_ledger)


def test_version_whose_phone_weights_an_earlier_release_pruned_is_skipped(sqlite_ledger):
    for index in range(2):
        sqlite_ledger.commit_group("s", [build_update(0, index), build_phone_update(0, (index,))])
        for stream in (Stream.PHONE, Stream.SHARD):
            assert sqlite_ledger.commit_round(propose_round(sqlite_ledger, stream=stream))
    statement = schema.versions.delete().filter_by(stream=Stream.PHONE, number=1)
    execute_statement(sqlite_ledger.settings, statement)
    assert sqlite_ledger.find_adapters(1) is None
    assert sqlite_ledger.list_exportable_versions() == [0, 2]
