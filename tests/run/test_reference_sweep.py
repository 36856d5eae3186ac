import asyncio
import shutil

import pytest

from splittune.errors import StoreUnavailableError
from splittune.ledger.records import RunState
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT
from splittune.objects.cache_directory import DirectoryCache
from splittune.references.names import ReferenceOwner, build_reference_name, parse_reference_name
from splittune.references.pages import build_page_id
from splittune.run.reference_sweep import ReferenceSweep
from tests.cluster_harness import list_files
from tests.commitlog.network import run_on_virtual_clock
from tests.ledger.fixtures import (
    PLANNED_TOKEN_COUNT,
    TRAINING,
    build_update,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)

# ruff: noqa: F811

PHONE_ID = bytes(16)


class SweepHarness:
    def __init__(self, ledger, directory):
        self.ledger = ledger
        self.directory = directory
        self.cache = DirectoryCache(directory)

    def store_reference(self, batch_id, run_id=None, suffix=""):
        owner = ReferenceOwner(PHONE_ID, run_id or self.ledger.run_id, batch_id)
        assert asyncio.run(self.cache.put_object(build_reference_name(b"log", owner) + suffix, b"reference"))

    def save_step(self, step_index, batch_id, epoch_index=0):
        update = build_update(0, step_index, phone_id=PHONE_ID, batch_id=batch_id, epoch_index=epoch_index)
        assert self.ledger.commit_group("s", [update])[0].step_index == step_index
        self.store_reference(batch_id)

    def sweep_references(self):
        """Make one pass with a new sweep, and return the remaining batch IDs."""

        async def call_operation(operation, run_id, *arguments):
            return self.ledger.call(operation, *arguments)

        sweep = ReferenceSweep(self.cache, b"log", call_operation)
        while asyncio.run(sweep.sweep_page()):
            pass
        names = (str(path.relative_to(self.directory)) for path in list_files(self.directory))
        return {owner.batch_id for owner in map(parse_reference_name, names) if owner}


@pytest.fixture
def harness(ledger, tmp_path):
    ledger.enrol_phone(PHONE_ID, planned_token_count=PLANNED_TOKEN_COUNT)
    return SweepHarness(ledger, tmp_path / "cache")


def test_only_references_from_before_a_completion_are_deleted(harness, ledger):
    page_id = build_page_id(ledger.run_id, 0)
    harness.save_step(0, b"resumed")
    harness.save_step(1, b"old")
    harness.store_reference(page_id)
    assert harness.sweep_references() == {b"resumed", b"old", page_id}
    ledger.record_completion(PHONE_ID)
    harness.save_step(2, b"resumed", epoch_index=1)
    harness.save_step(3, b"new")
    assert harness.sweep_references() == {b"resumed", b"new", page_id}
    ledger.record_completion(PHONE_ID)
    assert not harness.sweep_references()


def test_phone_that_exceeds_its_plan_keeps_the_batches_with_an_epoch_left(harness, ledger):
    ledger.report_plan(PHONE_ID, 0)
    harness.save_step(0, b"active")
    harness.save_step(1, b"complete", epoch_index=TRAINING.epochs - 1)
    ledger.report_plan(PHONE_ID, 0)
    assert harness.sweep_references() == {b"active"}


def test_late_uploads_and_partial_files_of_a_withdrawn_phone_are_deleted(harness, ledger):
    harness.save_step(0, b"batch")
    ledger.withdraw_phone(PHONE_ID)
    assert not harness.sweep_references()
    harness.store_reference(b"batch")
    harness.store_reference(b"batch", suffix=".0a.partial")
    assert not harness.sweep_references()


def test_withdrawn_phone_is_swept_from_a_store_that_refuses_transfers(harness, ledger, monkeypatch):
    async def refuse_transfer(*arguments):
        raise StoreUnavailableError("it is overloaded")

    harness.save_step(0, b"batch")
    ledger.withdraw_phone(PHONE_ID)
    for name in ("get_object", "put_object"):
        monkeypatch.setattr(harness.cache, name, refuse_transfer)
    assert not harness.sweep_references()


def test_order_is_applied_once_and_again_on_an_old_disk(harness, ledger, tmp_path):
    harness.save_step(0, b"old")
    shutil.copytree(harness.directory, tmp_path / "backup")
    ledger.delete_phone_references(PHONE_ID)
    assert not harness.sweep_references()
    harness.save_step(1, b"new")
    assert harness.sweep_references() == {b"new"}
    shutil.rmtree(harness.directory)
    shutil.copytree(tmp_path / "backup", harness.directory)
    assert not harness.sweep_references()


def test_references_of_absent_and_sealed_runs_are_deleted_on_every_page(harness, ledger):
    harness.store_reference(b"open")
    for index in range(CACHE_PAGE_NAME_COUNT + 5):
        harness.store_reference(index.to_bytes(16), run_id=16 * b"\xff")
    assert harness.sweep_references() == {b"open"}
    ledger.set_run_state(RunState.DRAINING)
    assert ledger.seal_run()
    assert not harness.sweep_references()


def test_bucket_is_swept_seldom_until_the_log_grows():
    log_index, list_times = 5, []

    class EmptyBucket:
        is_billed = True

        async def list_page(self, prefix, start_after):
            list_times.append(asyncio.get_running_loop().time())
            return []

    async def call_operation(operation, run_id):
        return log_index

    async def run_scenario():
        nonlocal log_index
        task = asyncio.create_task(ReferenceSweep(EmptyBucket(), b"log", call_operation).sweep_forever())
        await asyncio.sleep(100.5)
        assert 5 <= len(list_times) <= 10
        log_index += 1
        await asyncio.sleep(1)
        assert list_times[-1] > 100.5
        task.cancel()

    run_on_virtual_clock(run_scenario())
