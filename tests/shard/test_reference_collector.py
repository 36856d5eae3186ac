import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from splittune.codec.interface import Reference
from splittune.references.directory import CacheDirectory
from splittune.shard import reference_storage
from splittune.shard.reference_collector import ReferenceCollector
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.store_client import StoreClient
from tests.ledger_fixtures import (
    PLANNED_TOKEN_COUNT,
    TRAINING,
    build_phone_update,
    build_update,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

PHONE_ID = bytes(16)


class CollectorHarness:
    def __init__(self, ledger, storage):
        self.ledger = ledger
        self.storage = storage
        tracker = SimpleNamespace(store=StoreClient(ledger))
        self.gate = SimpleNamespace(tracker=tracker, is_run_closed=False, needs_phone_updates=lambda: True)
        self.collector = ReferenceCollector(self.gate, storage)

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


@pytest.mark.parametrize("cause", ["phone update", "complete schedule", "closed run"])
def test_phone_that_exceeds_its_plan_keeps_the_batches_with_an_epoch_left(harness, ledger, cause):
    ledger.report_plan(PHONE_ID, 0)
    harness.save_step(0, b"active")
    harness.save_step(1, b"complete", epoch_index=TRAINING.epochs - 1)
    ledger.report_plan(PHONE_ID, 0)
    for _ in range(2):
        assert harness.collect_references() == {b"active", b"complete"}
    if cause == "phone update":
        ledger.commit_group("s", [build_phone_update(0, (0, 1), phone_id=PHONE_ID)])
    harness.gate.needs_phone_updates = lambda: cause != "complete schedule"
    harness.gate.is_run_closed = cause == "closed run"
    assert harness.collect_references() == {b"active"}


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
