import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from splittune.codec.interface import Reference
from splittune.references.directory import CacheDirectory
from splittune.shard import reference_storage
from splittune.shard.reference_collector import ReferenceCollector
from splittune.shard.reference_storage import ReferenceStorage
from tests.ledger.fixtures import (
    PLANNED_TOKEN_COUNT,
    TRAINING,
    build_update,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)

# ruff: noqa: F811

PHONE_ID = bytes(16)


class CollectorHarness:
    def __init__(self, ledger, storage):
        self.ledger = ledger
        self.storage = storage

        async def call_ledger(operation, *arguments):
            return ledger.connection.call(operation, *arguments)

        tracker = SimpleNamespace(store=SimpleNamespace(call_ledger=call_ledger))
        self.collector = ReferenceCollector(tracker, storage, "s")

    def save_step(self, step_index, batch_id, epoch_index=0):
        update = build_update(0, step_index, phone_id=PHONE_ID, batch_id=batch_id, epoch_index=epoch_index)
        assert self.ledger.commit_group("s", [update])[0].step_index == step_index
        asyncio.run(self.storage.store_reference(PHONE_ID, batch_id, Reference(digest=bytes(16)), bytes(32)))

    def collect_references(self):
        """Return the remaining batch IDs."""
        asyncio.run(self.collector.collect_references([PHONE_ID]))
        return asyncio.run(self.storage.list_batch_ids(PHONE_ID))


@pytest.fixture
def harness(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr(reference_storage, "DISK_TIMEOUT_SECONDS", 600)
    ledger.enrol_phone(PHONE_ID, planned_token_count=PLANNED_TOKEN_COUNT)
    with contextlib.closing(ReferenceStorage(tmp_path, 10**8, ledger.run_id)) as storage:
        yield CollectorHarness(ledger, storage)


def test_only_references_from_before_a_completion_are_deleted(harness, ledger):
    harness.save_step(0, b"resumed")
    harness.save_step(1, b"old")
    assert harness.collect_references() == {b"resumed", b"old"}
    ledger.record_completion(PHONE_ID)
    harness.save_step(2, b"resumed", epoch_index=1)
    harness.save_step(3, b"new")
    for _ in range(2):
        assert harness.collect_references() == {b"resumed", b"new"}
    ledger.record_completion(PHONE_ID)
    assert not harness.collect_references()


def test_phone_that_exceeds_its_plan_keeps_the_batches_with_an_epoch_left(harness, ledger):
    ledger.report_plan(PHONE_ID, 0)
    harness.save_step(0, b"active")
    harness.save_step(1, b"complete", epoch_index=TRAINING.epochs - 1)
    ledger.report_plan(PHONE_ID, 0)
    for _ in range(2):
        assert harness.collect_references() == {b"active"}


def test_references_of_a_phone_that_has_left_this_shard_are_deleted_until_it_returns(harness, ledger):
    harness.save_step(0, b"old")
    ledger.record_former_shards(PHONE_ID, ["another"])
    assert harness.collect_references() == {b"old"}
    ledger.record_former_shards(PHONE_ID, ["s"])
    assert not harness.collect_references()
    harness.save_step(1, b"new")
    assert harness.collect_references() == {b"new"}


def test_failed_deletion_and_late_write_are_collected_later(harness, ledger, monkeypatch):
    harness.save_step(0, b"old")
    ledger.record_completion(PHONE_ID)
    with monkeypatch.context() as patch:
        patch.setattr(CacheDirectory, "delete_file", lambda *_: 0)
        assert harness.collect_references() == {b"old"}
    for _ in range(2):
        assert not harness.collect_references()
    harness.save_step(0, b"old")
    assert not harness.collect_references()
