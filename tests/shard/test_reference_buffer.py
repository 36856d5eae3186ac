"""Shards' buffers on shared stores that hang, fail and refuse."""

import asyncio
import random
from unittest import mock

import pytest

from splittune.codec.interface import Reference
from splittune.errors import StoreUnavailableError
from splittune.objects.cache import apply_changes_separately
from splittune.references.chain import extend_reference
from splittune.references.names import ReferenceOwner, build_reference_name
from splittune.shard import reference_client, reference_writer
from splittune.shard.reference_buffer import ReferenceBuffer

PHONE_ID, RUN_ID, ROOT_DIGEST, KEY = bytes(16), 16 * b"r", bytes(16), bytes(32)


class MemoryCache:
    max_call_count = 4

    def __init__(self, is_full=False):
        self.is_full = is_full
        self.batches = []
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
        if not self.is_full:
            self.objects[name] = content
        return not self.is_full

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

    async def apply_changes(self, changes):
        self.batches.append(changes)
        return await apply_changes_separately(self, changes)

    async def close(self):
        pass


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(reference_writer, "BATCH_INTERVAL_SECONDS", 0.01)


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
        await store_version(buffer, 1, b"a")
        while not store.batches:
            await asyncio.sleep(0)
        await store_version(buffer, 1, b"b")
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


def store_for_phones(buffer, phone_count, content=b"content"):
    for index in range(phone_count):
        buffer.store_content(ReferenceOwner(index.to_bytes(16), RUN_ID, b"a"), content)
        buffer.delete_batches(index.to_bytes(16), RUN_ID, [b"b"])


def test_changes_of_many_phones_share_a_request_and_only_a_flush_precedes_the_interval(monkeypatch):
    monkeypatch.setattr(reference_writer, "BATCH_INTERVAL_SECONDS", 600)

    async def send_changes():
        stores = [MemoryCache() for _ in range(3)]
        buffer = open_buffer(*stores)
        await store_version(buffer, 1, b"first")
        await buffer.flush_phone(PHONE_ID)
        store_for_phones(buffer, 30)
        for _ in range(100):
            await asyncio.sleep(0)
        assert [len(store.batches) for store in stores] == [1, 0, 0]
        assert await buffer.erase_batches(PHONE_ID, RUN_ID, [b"first"])
        assert [(len(store.batches), len(store.objects)) for store in stores] == [(2, 10), (1, 10), (1, 10)]

    asyncio.run(send_changes())


@pytest.mark.parametrize(("phone_count", "content_bytes"), [(500, 1), (20, 400), (3, 2000)])
def test_backlog_is_sent_in_bounded_batches_without_the_interval(monkeypatch, phone_count, content_bytes):
    monkeypatch.setattr(reference_writer, "BATCH_INTERVAL_SECONDS", 600)
    monkeypatch.setattr(reference_writer, "MAX_BATCH_BYTES", 1000)

    async def send_backlog():
        store = MemoryCache()
        store_for_phones(open_buffer(store), phone_count, bytes(content_bytes))
        async with asyncio.timeout(300):
            while len(store.objects) < phone_count:
                await asyncio.sleep(0)
        assert max(batch.byte_count for batch in store.batches) <= max(content_bytes, 1000)
        assert max(len(batch.objects) for batch in store.batches) <= reference_writer.MAX_BATCH_PHONE_COUNT

    asyncio.run(send_backlog())


def test_backlog_that_may_not_be_uploaded_leaves_the_event_loop_idle(monkeypatch):
    monkeypatch.setattr(reference_writer, "BATCH_INTERVAL_SECONDS", 600)
    may_upload = mock.Mock(return_value=False)

    async def hold_backlog():
        store_for_phones(ReferenceBuffer([MemoryCache()], b"log", 10**8, may_upload), 200)
        for _ in range(1000):
            await asyncio.sleep(0)
        assert 200 <= may_upload.call_count < 400

    asyncio.run(hold_backlog())


@pytest.mark.parametrize("has_space", [False, True])
def test_upload_that_a_full_store_refuses_goes_to_another_or_is_discarded(has_space):
    async def fill_store():
        buffer = open_buffer(MemoryCache(is_full=True), MemoryCache(is_full=not has_space))
        await store_version(buffer, 1)
        await buffer.flush_phone(PHONE_ID)
        metrics = buffer.collect_metrics()
        assert metrics["reference_writes_total"] == has_space == await has_version(buffer, 1)
        assert metrics["reference_refused_writes_total"] == (not has_space)

    asyncio.run(fill_store())


@pytest.mark.parametrize("seed", range(5))
def test_overlapping_batches_leave_exactly_the_last_change_of_each_name(monkeypatch, seed):
    monkeypatch.setattr(reference_writer, "BATCH_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(reference_writer, "MAX_BATCH_UPLOAD_COUNT", 3)
    generator = random.Random(seed)

    async def yield_randomly():
        for _ in range(generator.choice([0, 1, 30])):
            await asyncio.sleep(0)

    async def change_references():
        stores, expected = [MemoryCache() for _ in range(3)], {}
        for store in stores:
            store.wait_for_disk = yield_randomly
        buffer = open_buffer(*stores)
        for index in range(2000):
            phone_id, batch_id = (
                (index // 20 + generator.randrange(3)).to_bytes(16),
                generator.choice([b"a", b"b"]),
            )
            owner, action = ReferenceOwner(phone_id, RUN_ID, batch_id), generator.random()
            if action < 0.6:
                expected[owner] = index.to_bytes(2)
                buffer.store_content(owner, expected[owner])
            elif action < 0.9:
                expected.pop(owner, None)
                buffer.delete_batches(phone_id, RUN_ID, [batch_id])
            else:
                expected = {key: content for key, content in expected.items() if key.phone_id != phone_id}
                buffer.delete_phone(phone_id)
            await yield_randomly()
        await buffer.close(600)
        assert sorted(item for store in stores for item in store.objects.items()) == sorted(
            (build_reference_name(b"log", owner), content) for owner, content in expected.items()
        )

    asyncio.run(change_references())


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


def test_read_ends_when_an_earlier_call_to_the_hung_store_times_out(monkeypatch):
    async def hang_store():
        store = MemoryCache()
        store.is_responsive.clear()
        buffer = open_buffer(store)
        monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 0.2)
        first_read = asyncio.create_task(has_version(buffer, 1))
        await asyncio.sleep(0)
        monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 600)
        async with asyncio.timeout(60):
            assert not await has_version(buffer, 1) and not await first_read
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


def test_timed_out_batch_starts_no_upload_after_a_confirmed_deletion(monkeypatch):
    class StallingCache(MemoryCache):
        def __init__(self):
            super().__init__()
            self.is_stalled, self.may_resume, self.calls = asyncio.Event(), asyncio.Event(), []

        async def put_object(self, name, content):
            if not self.is_stalled.is_set():
                for constant_name in ("CALL_TIMEOUT_SECONDS", "FAILING_TIMEOUT_SECONDS"):
                    monkeypatch.setattr(reference_client, constant_name, 600)
                self.is_stalled.set()
                await self.may_resume.wait()
            return await super().put_object(name, content)

        async def apply_changes(self, changes):
            self.calls.append(asyncio.current_task())
            return await super().apply_changes(changes)

    async def delete_during_upload():
        buffer = open_buffer(store := StallingCache())
        monkeypatch.setattr(reference_client, "CALL_TIMEOUT_SECONDS", 0.01)
        for batch_id in (b"a", b"b"):
            await store_version(buffer, 1, batch_id)
        await store.is_stalled.wait()
        await buffer.flush_phone(PHONE_ID)
        assert await buffer.erase_batches(PHONE_ID, RUN_ID, [b"b"])
        store.may_resume.set()
        await asyncio.gather(*store.calls)
        assert list(store.objects) == [build_reference_name(b"log", ReferenceOwner(PHONE_ID, RUN_ID, b"a"))]

    asyncio.run(delete_during_upload())
