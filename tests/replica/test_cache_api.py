import asyncio
import os
import threading

import pytest

from splittune.errors import StoreUnavailableError
from splittune.objects import cache_directory
from splittune.objects.cache import CacheChanges
from splittune.objects.cache_directory import DirectoryCache
from splittune.objects.cache_member import MemberCache
from splittune.replica import cache_api
from tests.replica.serving import serve_routes, wait_for_condition


def test_overloaded_cache_refuses_writes_but_still_reads_and_deletes(tmp_path, monkeypatch):
    may_write, waiting_names, write_file = threading.Event(), [], DirectoryCache._write_file

    def write_slowly(cache, name, content):
        waiting_names.append(name)
        return may_write.wait() and write_file(cache, name, content)

    async def send_requests():
        async with serve_routes(cache_api.CacheApi(tmp_path).routes) as (_, client):
            cache = MemberCache(client)
            assert await cache.apply_changes(CacheChanges([], [], {"a/b": b"1", "a/c": b"2"})) == [True] * 2
            monkeypatch.setattr(DirectoryCache, "_write_file", write_slowly)
            names = [f"b/{index}" for index in range(cache_api.MAX_WRITE_COUNT)]
            writes = asyncio.gather(*(cache.put_object(name, b"") for name in names))
            try:
                await wait_for_condition(lambda: len(waiting_names) == len(names))
                monkeypatch.setattr(cache_api, "MAX_WRITE_WAIT_SECONDS", 0)
                with pytest.raises(StoreUnavailableError, match="overloaded"):
                    await cache.apply_changes(CacheChanges([], ["a/b"], {"a/d": b"3"}))
                assert (await cache.list_page("a/"), await cache.get_object("a/c")) == (["a/c"], b"2")
            finally:
                may_write.set()
            assert all(await writes)

    asyncio.run(send_requests())


def test_reference_is_written_to_the_disk_before_its_request_ends(tmp_path, monkeypatch):
    sizes = []
    monkeypatch.setattr(cache_directory, "_write_pages", lambda file: sizes.append(os.fstat(file).st_size))

    async def send_request():
        async with serve_routes(cache_api.CacheApi(tmp_path).routes) as (_, client):
            assert await MemberCache(client).put_object("a/b", b"content")
            assert sizes == [len(b"content")]

    asyncio.run(send_request())
