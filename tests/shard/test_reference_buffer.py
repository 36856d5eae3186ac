"""Shards' buffers on shared stores that hang, fail and refuse."""

import asyncio

import pytest

from splittune.codec.interface import Reference
from splittune.errors import StoreUnavailableError
from splittune.references.chain import extend_reference
from splittune.references.names import ReferenceOwner
from splittune.shard import reference_buffer, reference_client
from splittune.shard.reference_buffer import ReferenceBuffer

PHONE_ID, RUN_ID, ROOT_DIGEST, KEY = bytes(16), 16 * b"r", bytes(16), bytes(32)


class MemoryCache:
    max_call_count = 4

    def __init__(self):
        self.objects = {}
        self.error = None
        self.read_count = 0
        self.is_responsive = asyncio.Event()
        self.is_responsive.set()

    async def wait_for_disk(self):
        await self.is_responsive.wait()
        if self.error:
            raise self.error

    async def put_object(self, name, content):
        await self.wait_for_disk()
        self.objects[name] = content
        return True

    async def get_object(self, name):
        self.read_count += 1
        await self.wait_for_disk()
        return self.objects.get(name)

    async def list_page(self, prefix, start_after=""):
        await self.wait_for_disk()
        return sorted(name for name in self.objects if name.startswith(prefix) and name > start_after)

    async def delete_objects(self, names):
        await self.wait_for_disk()
        for name in names:
            self.objects.pop(name, None)

    async def close(self):
        pass


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(reference_buffer, "RETRY_INTERVAL_SECONDS", 0.01)


def open_buffer(*stores, memory_bytes=10**8):
    return ReferenceBuffer(stores, b"log", memory_bytes)


async def store_version(buffer, version, batch_id=b"a"):
    reference, owner = Reference(digest=ROOT_DIGEST), ReferenceOwner(PHONE_ID, RUN_ID, batch_id)
    for _ in range(version):
        reference = extend_reference(reference, bytes(1000), b"")
    buffer.store_content(owner, await buffer.encrypt_reference(owner, reference, KEY))


async def has_version(buffer, version, batch_id=b"a"):
    owner = ReferenceOwner(PHONE_ID, RUN_ID, batch_id)
    return bool(
        await buffer.load_reference(
            owner, ROOT_DIGEST, KEY, lambda item: item if item.version == version else None
        )
    )


def test_shard_reads_the_store_only_if_another_shard_has_replaced_its_copy():
    async def move_phone():
        store = MemoryCache()
        first, second = open_buffer(store), open_buffer(store)
        await store_version(first, 1)
        await first.flush_phone(PHONE_ID)
        assert await has_version(first, 1) and store.read_count == 0
        assert await has_version(second, 1)
        await store_version(second, 2)
        await second.close(600)
        assert await has_version(first, 2) and await has_version(first, 2)
        assert store.read_count == 2

    asyncio.run(move_phone())


def test_upload_goes_to_another_store_during_an_outage_and_a_deletion_reaches_both():
    async def fail_store():
        stores = [MemoryCache(), MemoryCache()]
        buffer = open_buffer(*stores)
        for version, error in ((1, None), (2, StoreUnavailableError("the member is down"))):
            stores[0].error = error
            await store_version(buffer, version)
            await buffer.close(600)
        stores[0].error = None
        assert [len(store.objects) for store in stores] == [1, 1]
        buffer = open_buffer(*stores)
        assert await has_version(buffer, 2)
        buffer.delete_phone(PHONE_ID)
        await buffer.flush_phone(PHONE_ID)
        assert not await has_version(buffer, 2) and not any(store.objects for store in stores)

    asyncio.run(fail_store())


def test_reference_stays_usable_during_an_outage_and_is_uploaded_afterwards():
    async def fail_store():
        store = MemoryCache()
        store.error, buffer = StoreUnavailableError("the store is down"), open_buffer(store)
        await store_version(buffer, 1)
        while not buffer.collect_metrics()["reference_failing_stores"]:
            await asyncio.sleep(0)
        await buffer.release_phone(PHONE_ID)
        assert await has_version(buffer, 1)
        store.error = None
        await buffer.close(600)
        assert await has_version(open_buffer(store), 1)
        assert not buffer.collect_metrics()["reference_failing_stores"]

    asyncio.run(fail_store())


@pytest.mark.parametrize("deletion", ["batch", "many_batches", "phone", "revocation"])
def test_deletion_follows_the_upload_that_a_hung_store_has_delayed(deletion):
    async def hang_store():
        store = MemoryCache()
        store.is_responsive.clear()
        buffer = open_buffer(store)
        for batch_id in (b"a", b"b"):
            await store_version(buffer, 1, batch_id)
        if deletion == "revocation":
            buffer.apply_revocations([PHONE_ID])
        elif deletion == "phone":
            buffer.delete_phone(PHONE_ID, RUN_ID)
        else:
            batch_ids = [b"a", b"b"] if deletion == "batch" else [index.to_bytes(16) for index in range(3000)]
            buffer.delete_batches(PHONE_ID, RUN_ID, batch_ids)
        store.is_responsive.set()
        await buffer.close(600)
        metrics = buffer.collect_metrics()
        assert (store.objects, metrics["reference_writes_total"], metrics["reference_memory_bytes"]) == (
            {},
            1,
            0,
        )

    asyncio.run(hang_store())


def test_hung_store_bounds_memory_and_calls_and_delays_only_one_read(monkeypatch):
    async def hang_store():
        store = MemoryCache()
        store.is_responsive.clear()
        buffer = open_buffer(store, memory_bytes=10_000)
        monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 0.01)
        assert not await has_version(buffer, 1)
        monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 600)
        assert not any(await asyncio.gather(*(has_version(buffer, 1) for _ in range(200))))
        assert store.read_count <= store.max_call_count
        for index in range(100):
            await store_version(buffer, 1, bytes([index]))
        assert 0 < buffer.collect_metrics()["reference_memory_bytes"] <= 10_000
        await buffer.close(0)

    asyncio.run(hang_store())


def test_store_that_refuses_gets_one_call_in_each_backoff(monkeypatch):
    monkeypatch.setattr(reference_client, "MIN_BACKOFF_SECONDS", 600)
    monkeypatch.setattr(reference_client, "MAX_BACKOFF_SECONDS", 600)

    async def overload_store():
        store = MemoryCache()
        store.error, buffer = StoreUnavailableError("the member is busy"), open_buffer(store)
        for _ in range(100):
            assert not await has_version(buffer, 1)
        assert store.read_count == 2

    asyncio.run(overload_store())
