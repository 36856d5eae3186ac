import asyncio
import threading

import pytest

from splittune.codec.interface import Reference
from splittune.ledger.records import Revocation
from splittune.references.directory import CacheDirectory
from splittune.shard import reference_storage
from splittune.shard.reference_storage import ReferenceStorage
from tests.cluster_harness import list_files

PHONE_ID = bytes(16)
ROOT_DIGEST = bytes(16)
ORDERS = {3: Revocation(phone_id=PHONE_ID, is_revoked=False)}


def open_storage(directory):
    return ReferenceStorage(directory, 10**8, b"run")


async def store_reference(storage, batch_id=b"a"):
    await storage.store_reference(PHONE_ID, batch_id, Reference(digest=ROOT_DIGEST), bytes(32))


def count_references(directory):
    return sum(path.suffix == ".ref" for path in list_files(directory))


@pytest.mark.parametrize("deletion", ["batch", "many_batches", "phone", "order"])
def test_deletion_on_a_hung_disk_follows_the_overdue_write(tmp_path, monkeypatch, deletion):
    monkeypatch.setattr(reference_storage, "DISK_TIMEOUT_SECONDS", 0.05)
    resume = threading.Event()
    write_file = CacheDirectory.write_file
    monkeypatch.setattr(
        CacheDirectory, "write_file", lambda *arguments: resume.wait() and write_file(*arguments)
    )
    storage = open_storage(tmp_path)

    async def use_hung_disk():
        await store_reference(storage)
        await store_reference(storage, b"b")
        assert await storage.load_reference(PHONE_ID, b"a", ROOT_DIGEST, bytes(32)) is None
        if deletion == "order":
            storage.apply_orders(ORDERS)
        elif deletion == "phone":
            await storage.delete_phone(PHONE_ID)
        elif deletion == "batch":
            await storage.delete_batch(PHONE_ID, b"a")
        else:
            for index in range(2 * reference_storage.MAX_PENDING_DELETION_COUNT):
                await storage.delete_batch(PHONE_ID, index.to_bytes(16))

    try:
        asyncio.run(use_hung_disk())
        metrics = storage.collect_metrics()
        assert (metrics["reference_disk_stalled"], metrics["reference_failed_writes_total"]) == (1, 1)
    finally:
        resume.set()
    storage.close()
    metrics = storage.collect_metrics()
    assert (metrics["reference_disk_stalled"], metrics["reference_writes_total"]) == (0, 1)
    assert count_references(tmp_path) == 0


@pytest.mark.parametrize("is_refused", [False, True])
def test_restart_repeats_only_an_order_that_the_disk_has_refused(tmp_path, monkeypatch, is_refused):
    storage = open_storage(tmp_path)
    with monkeypatch.context() as patch:
        if is_refused:
            patch.setattr(CacheDirectory, "move_to_trash", lambda *_: None)
        asyncio.run(store_reference(storage))
        storage.apply_orders(ORDERS)
        asyncio.run(store_reference(storage))
        storage.close()
    restarted = open_storage(tmp_path)
    restarted.apply_orders(ORDERS)
    restarted.close()
    assert count_references(tmp_path) == (not is_refused)
