"""Blobs with a flipped bit are reported by `verify`, and never exported, trained on or decided by."""

import numpy as np
import pytest

from splittune.aggregator import open_round
from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.errors import LedgerRollbackError, ObjectLostError
from splittune.ledger import submissions
from splittune.ledger.blob_formats import encode_version
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import Stream
from tests.ledger.fixtures import (
    RUN_ID,
    VALUE_COUNT,
    build_phone_update,
    build_receipt,
    build_settings,
    build_submission,
    build_update,
    delete_partial_packs,
    enable_eager_paging,
    get_blob_path,
    open_new_run,
    propose_round,
)
from tests.polling import wait_until


@pytest.fixture
def ledger(tmp_path):
    with open_new_run(build_settings(tmp_path)) as opened:
        yield opened


@pytest.fixture
def flip_bit(tmp_path):
    def flip_bit_of_blob(name):
        path = get_blob_path(build_settings(tmp_path), name)
        content = bytearray(path.read_bytes())
        content[-3] ^= 16
        path.write_bytes(content)

    return flip_bit_of_blob


def get_run(ledger):
    return ledger.connection.node.state.runs[ledger.run_id].run


def get_stream(ledger, stream=Stream.SHARD):
    return get_run(ledger).streams[stream]


def replace_blob(ledger, name, content):
    """Unlike a flipped bit, this passes the store's checksum."""
    ledger.connection.run_coroutine(ledger.connection.node.stores.write_object(name, content))


def commit_rounds(ledger, step_indices):
    for index in step_indices:
        ledger.commit_group("s", [build_update(0, index)])
        assert ledger.commit_round(propose_round(ledger))


def count_violations(ledger):
    return verify_run(ledger, RunSettings(), [], allows_subset=True).violation_counts


@pytest.mark.parametrize("has_pending_versions", [False, True])
def test_damaged_average_is_refused_until_a_round_restarts_it(
    ledger, flip_bit, monkeypatch, has_pending_versions
):
    if has_pending_versions:
        monkeypatch.setattr(open_round, "MIN_PENDING_AVERAGE_VALUE_COUNT", VALUE_COUNT)
    commit_rounds(ledger, range(5))
    assert not count_violations(ledger)
    flip_bit(get_stream(ledger).optimizer.average_blob_name)
    assert count_violations(ledger) == {Check.VERSION_CHAIN: 1, Check.OBJECTS_INTACT: 1}
    with pytest.raises(LedgerRollbackError, match="running average is lost"):
        ledger.read_adapters()
    commit_rounds(ledger, [5])
    assert not count_violations(ledger)
    average = ledger.read_adapters().weights[-VALUE_COUNT:]
    np.testing.assert_array_equal(average, ledger.read_version(Stream.SHARD).weights)


@pytest.mark.parametrize("has_valid_checksum", [False, True])
def test_damaged_version_is_neither_exported_nor_extended_nor_served(ledger, flip_bit, has_valid_checksum):
    held = ledger.read_version(Stream.SHARD)
    commit_rounds(ledger, [0])
    name = get_stream(ledger).versions[1].blob_name
    if has_valid_checksum:
        replace_blob(ledger, name, encode_version(held))
    else:
        flip_bit(name)
    lost_counts = {} if has_valid_checksum else {Check.OBJECTS_INTACT: 1}
    assert count_violations(ledger) == {Check.VERSION_CHAIN: 1} | lost_counts
    for read in (
        lambda: ledger.read_adapters(1),
        lambda: ledger.peek_head(Stream.SHARD),
        lambda: ledger.read_latest_descendant(held),
    ):
        with pytest.raises(LedgerRollbackError, match="the store is damaged"):
            read()


def test_damaged_candidate_is_reported_and_not_exported(ledger, flip_bit):
    commit_rounds(ledger, [0])
    ledger.add_candidate(1)
    assert not count_violations(ledger)
    flip_bit(get_run(ledger).candidates[1][1])
    assert count_violations(ledger) == {Check.VERSION_CHAIN: 1, Check.OBJECTS_INTACT: 1}
    with pytest.raises(LedgerRollbackError, match="candidate 1"):
        ledger.read_candidate_adapters(1)


def test_damaged_optimizer_state_is_restarted(ledger, flip_bit):
    commit_rounds(ledger, range(3))
    flip_bit(get_stream(ledger).optimizer.state_blob_name)
    state = ledger.peek_head(Stream.SHARD).optimizer
    assert state.average.size and not (state.momentum.size or state.covariances.size)
    commit_rounds(ledger, [3])
    state = ledger.peek_head(Stream.SHARD).optimizer
    assert state.momentum.size and state.covariances.size
    assert not count_violations(ledger)


def test_damaged_sum_is_reported_and_not_applied(ledger, flip_bit):
    ledger.commit_group("s", [build_update()])
    (group,) = get_stream(ledger).groups.values()
    flip_bit(group.blob_name)
    assert count_violations(ledger) == {Check.ONE_ROUND: 1, Check.OBJECTS_INTACT: 1}
    with pytest.raises(LedgerRollbackError, match="gradient sum is lost"):
        propose_round(ledger)


def test_phone_with_a_damaged_history_saves_nothing_until_the_blob_is_back(ledger, flip_bit, monkeypatch):
    enable_eager_paging(monkeypatch)
    ledger.commit_group("s", [build_update()])
    wait_until(lambda: get_run(ledger).phones.segments)
    (segment,) = get_run(ledger).phones.segments.values()
    flip_bit(segment.blob_name)
    assert count_violations(ledger) == {Check.OBJECTS_INTACT: 1}
    retry = build_update(attempt_id=b"b")
    with pytest.raises(ObjectLostError):
        ledger.commit_group("s", [retry])
    flip_bit(segment.blob_name)
    assert ledger.commit_group("s", [retry]) == [build_receipt()]


def test_loss_of_any_blob_or_pack_is_a_violation(tmp_path, monkeypatch):
    enable_eager_paging(monkeypatch)
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 16)
    with open_new_run(build_settings(tmp_path)) as ledger:
        commit_rounds(ledger, range(30))
        ledger.add_candidate(1)
        ledger.commit_group("s", [build_update(0, 30)])
        node = ledger.connection.node
        wait_until(lambda: get_run(ledger).phones.segments and get_stream(ledger).round_pages)
        wait_until(lambda: node.leader.chain.packed_count > 16)
        ledger.connection.run_coroutine(node.leader.collect_garbage(immediately=True))
    delete_partial_packs(tmp_path)
    with open_ledger(build_settings(tmp_path), RUN_ID) as ledger:
        assert not count_violations(ledger)
        names = ledger.connection.node.follower.chain.live_blobs
        # The last packs may still have their entries beside them.
        for name in sorted(name for name in names if name.startswith("blobs/") or f"-{0:012}-" in name):
            path = get_blob_path(build_settings(tmp_path), name)
            path.rename(tmp_path / "removed")
            assert count_violations(ledger)[Check.OBJECTS_INTACT], name
            (tmp_path / "removed").rename(path)


def test_verify_accepts_a_sum_rounded_twice_and_finds_a_missing_submission(ledger, monkeypatch):
    monkeypatch.setattr(submissions, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)
    updates = [build_update(0, index) for index in range(100)]
    ledger.commit_submissions([build_submission(ledger.run_constants, "s", [update]) for update in updates])
    assert not count_violations(ledger)
    (group,) = get_stream(ledger).groups.values()
    partial_sum = build_submission(ledger.run_constants, "s", updates[1:]).shard_sum.gradient_sum
    replace_blob(ledger, group.blob_name, partial_sum)
    assert count_violations(ledger) == {Check.SKETCHES_MATCH: 1}


def test_version_whose_phone_weights_an_earlier_release_pruned_is_skipped(ledger):
    for index in range(2):
        ledger.commit_group("s", [build_update(0, index), build_phone_update(0, (index,))])
        for stream in (Stream.PHONE, Stream.SHARD):
            assert ledger.commit_round(propose_round(ledger, stream=stream))
    del get_stream(ledger, Stream.PHONE).versions[1]
    assert ledger.find_adapters(1) is None
    assert ledger.list_exportable_versions() == [0, 2]
