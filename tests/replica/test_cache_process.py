"""A member's cache is a process of its own behind the member's port."""

import asyncio

import psutil

from splittune.config.store import StoreSettings
from splittune.objects.opening import open_cache_stores
from tests.objects.clients import StoreClient, retry_operation
from tests.polling import wait_until


def find_cache_process(store):
    port = store.members[0].address.port
    (member,) = (
        child
        for child in psutil.Process().children()
        if "splittune.simulation.store_member" in child.cmdline()
        and any(item.laddr.port == port for item in child.net_connections())
    )
    return wait_until(member.children)[0]


def open_first_cache(store):
    return open_cache_stores(StoreSettings(url=store.url, timeout_seconds=120))[0]


def test_log_is_served_while_the_cache_is_paused_with_requests_in_progress(store):
    cache, process = open_first_cache(store), find_cache_process(store)
    with StoreClient(store.url) as client:
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)

        async def start_writes():
            return [asyncio.create_task(cache.put_object(f"a/{index}", b"content")) for index in range(4)]

        writes = client.run(start_writes())
        client.put_objects(["log/a"])
        assert client.list_names("log/") == ["log/a"]
        assert not any(write.done() for write in writes)
        process.resume()
        client.run(asyncio.wait(writes))
        assert all(write.result() for write in writes)
        client.run(cache.close())


def test_cache_process_is_replaced_after_a_kill_and_ends_with_its_member(store):
    cache = open_first_cache(store)
    with asyncio.Runner() as runner:
        assert runner.run(cache.put_object("a/b", b"content"))
        find_cache_process(store).kill()
        assert retry_operation(lambda: runner.run(cache.list_page("a/"))) == ["a/b"]
        runner.run(cache.close())
    process = find_cache_process(store)
    store.kill_member(0)

    def has_ended():
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_ended)
