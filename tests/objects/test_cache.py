"""The cache stores of each kind, and the limits of a directory."""

import asyncio
import contextlib
import os
import shutil
import time
from types import SimpleNamespace

import pytest

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects import cache_directory
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheChanges, delete_prefix
from splittune.objects.cache_directory import BLOCK_BYTES, MAX_RESERVE_BYTES, DirectoryCache
from splittune.objects.opening import open_cache_stores, open_object_stores
from tests.cluster_harness import list_files
from tests.polling import wait_until
from tests.store_servers import replicas, s3_server  # noqa: F401

CONTENT = bytes(10 * BLOCK_BYTES)


@pytest.fixture(params=["directory", "replicas", pytest.param("s3", marks=pytest.mark.replicated_store)])
def settings(request, tmp_path):
    urls = {
        "directory": lambda: f"file:{tmp_path}",
        "replicas": lambda: request.getfixturevalue("replicas").url,
        "s3": lambda: request.getfixturevalue("s3_server").create_url(),
    }
    return StoreSettings(url=urls[request.param](), timeout_seconds=120)


async def retry_call(function, *arguments):
    """A member refuses transfers while it is busy."""
    async with asyncio.timeout(120):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await function(*arguments)
            await asyncio.sleep(0.5)


def test_objects_are_replaced_listed_in_pages_and_deleted_by_prefix(settings):
    names = [f"log/a/{index:04}.ref" for index in range(CACHE_PAGE_NAME_COUNT + 5)]

    async def use_store(store):
        assert await retry_call(store.get_object, names[0]) is None
        for start in range(0, len(names), 32):
            assert all(
                await asyncio.gather(
                    *(retry_call(store.put_object, name, b"old") for name in names[start:][:32])
                )
            )
        await retry_call(store.put_object, names[0], b"new")
        await retry_call(store.put_object, "log/b/0.ref", b"other")
        assert await retry_call(store.get_object, names[0]) == b"new"
        assert await store.list_page("log/") == names[:-5]
        assert await store.list_page("log/", names[-6]) == [*names[-5:], "log/b/0.ref"]
        await delete_prefix(store, "log/a/1")
        assert await store.list_page("log/", names[-7]) == [names[-6], "log/b/0.ref"]
        await store.delete_objects([names[0], "log/missing"])
        await delete_prefix(store, "log/a/")
        assert await store.list_page("log/") == ["log/b/0.ref"]
        objects = {"log/b/0.ref": b"after its deletion", "log/c/0.ref": b"", "log/d/0.ref": b"last"}
        changes = CacheChanges(["log/b/"], ["log/d/0.ref"], objects)
        assert await retry_call(store.apply_changes, changes) == [True] * 3
        assert await store.apply_changes(CacheChanges(["log/c/0"], ["log/d/0.ref"], {})) == []
        assert await store.list_page("log/") == ["log/b/0.ref"]
        assert await retry_call(store.get_object, "log/b/0.ref") == b"after its deletion"

    async def open_and_use():
        store, log_store = open_cache_stores(settings)[0], open_object_stores(settings)[0]
        try:
            await use_store(store)
            assert not (await log_store.list_objects("log/")).names
        finally:
            await store.close()
            await log_store.close()

    asyncio.run(open_and_use())


def test_postgresql_and_a_missing_directory_have_no_cache_unless_reference_url_names_one(tmp_path):
    url = "postgresql://owner@127.0.0.1/database"
    assert not open_cache_stores(StoreSettings(url=url))
    assert not open_cache_stores(StoreSettings(url=f"file:{tmp_path / 'unmounted'}"))
    (store,) = open_cache_stores(StoreSettings(url=url, reference_url=f"file:{tmp_path}"))
    assert store.path.parent == tmp_path
    for reference_url in (url, "file:relative", "bucket"):
        with pytest.raises(ConfigurationError, match="reference_url"):
            StoreSettings(reference_url=reference_url)


def test_directory_does_not_recreate_a_store_that_was_removed(tmp_path):
    with pytest.raises(StoreUnavailableError):
        asyncio.run(DirectoryCache(tmp_path / "store" / "references").put_object("a/b", CONTENT))
    assert not list(tmp_path.iterdir())


def write_objects(cache, indexes):
    return [asyncio.run(cache.put_object(f"a/{index}", CONTENT)) for index in indexes]


def test_full_directory_keeps_its_objects_and_refuses_new_ones(tmp_path):
    cache = DirectoryCache(tmp_path, 4.5 * len(CONTENT))
    for _ in range(2):
        assert write_objects(cache, range(10)) == [True] * 4 + [False] * 6
    assert not asyncio.run(cache.put_object("a/0", 2 * CONTENT))
    assert sorted(path.name for path in list_files(tmp_path)) == ["1", "2", "3"]


def test_budget_includes_the_files_of_other_processes_and_idle_ones_are_evicted(tmp_path):
    write_objects(DirectoryCache(tmp_path), range(4))
    cache = DirectoryCache(tmp_path, 4.5 * len(CONTENT))

    def is_accepted():
        (is_stored,) = write_objects(cache, [4])
        asyncio.run(cache.delete_objects(["a/4"]))
        return is_stored

    wait_until(lambda: not is_accepted())
    os.utime(tmp_path / "a" / "0", (0, time.time() - 2 * cache_directory.MAX_IDLE_SECONDS))
    wait_until(lambda: is_accepted() and not (tmp_path / "a" / "0").exists())
    assert sorted(path.name for path in list_files(tmp_path)) == ["1", "2", "3"]


def test_directory_leaves_a_reserve_to_the_log_and_returns_space_when_that_shrinks(tmp_path, monkeypatch):
    usage = SimpleNamespace(total=100 * MAX_RESERVE_BYTES, free=2 * MAX_RESERVE_BYTES)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    cache = DirectoryCache(tmp_path)
    assert write_objects(cache, [0]) == [True]
    usage.free = MAX_RESERVE_BYTES
    assert write_objects(cache, [1]) == [False]
    asyncio.run(cache.list_page("a/"))
    assert list_files(tmp_path)
    usage.free = MAX_RESERVE_BYTES // 4
    asyncio.run(cache.list_page("a/"))
    assert not list(tmp_path.iterdir())


def test_directory_starts_no_write_of_a_batch_whose_objects_were_cleared(tmp_path, monkeypatch):
    cache, changes = DirectoryCache(tmp_path), CacheChanges([], [], {"a/1": b"1", "a/2": b"2"})
    write_file = cache._write_file
    monkeypatch.setattr(cache, "_write_file", lambda *item: changes.objects.clear() or write_file(*item))
    assert asyncio.run(cache.apply_changes(changes)) == [True, False]
    assert [path.name for path in tmp_path.glob("a/*")] == ["1"]
