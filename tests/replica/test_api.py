"""What waits for a member's disk, and what does not."""

import asyncio
import threading

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from splittune.objects.interface import seal_object
from splittune.objects.replica_protocol import PATH_PREFIX
from splittune.replica.api import MAX_BULK_TRANSFER_COUNT, MemberApi
from splittune.replica.disk import MemberDisk
from splittune.replica.member import THREAD_COUNT, Member
from tests.objects.clients import StoreClient


def test_entry_does_not_wait_behind_blobs_and_abandoned_ones_are_not_written(tmp_path, monkeypatch):
    disk, may_write_blobs = MemberDisk(tmp_path, ""), threading.Event()
    disk.probe_writes()
    member, write_object = Member(disk), disk.write_object
    monkeypatch.setattr(
        disk,
        "write_object",
        lambda name, sealed: ("log/" in name or may_write_blobs.wait()) and write_object(name, sealed),
    )

    async def wait_for(condition):
        while not condition():
            await asyncio.sleep(0.01)

    async def send_requests():
        server = TestServer(MemberApi(member, "member", None, None).application, host="127.0.0.1")
        # Unlike a member, the test server would cancel the handlers.
        server._make_runner = lambda **_: asyncio.sleep(0, web.AppRunner(server.app))
        async with TestClient(server) as client:

            async def put_object(name):
                return (await client.put(f"{PATH_PREFIX}objects/{name}", data=seal_object(name, b""))).status

            writes = [asyncio.create_task(put_object(f"blobs/{index}")) for index in range(THREAD_COUNT + 1)]
            try:
                await wait_for(lambda: len(member.pending_names) == len(writes))
                assert await put_object("log/a") == 200
                for write in writes:
                    write.cancel()
                await wait_for(
                    lambda: sum(bool(item.transport) for item in server.runner.server.connections) <= 1
                )
            finally:
                may_write_blobs.set()
            await wait_for(lambda: not member.pending_names)

    asyncio.run(asyncio.wait_for(send_requests(), 180))
    assert len(disk.objects.list_names("blobs/")) == MAX_BULK_TRANSFER_COUNT


def test_write_returns_the_listing_that_follows_it(store):
    with StoreClient(store.url) as client:
        client.put_objects(["log/a", "log/c"])
        write = client.store.put_and_list_objects("log/b", seal_object("log/b", b""), "log/", "log/a")
        assert client.run(write) == client.get_listing("log/", "log/a")
        assert client.list_names("log/") == ["log/a", "log/b", "log/c"]
