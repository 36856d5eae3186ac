"""What waits for a member's disk, and what does not."""

import asyncio
import threading

from splittune.objects.interface import seal_object
from splittune.replica.api import MAX_BULK_TRANSFER_COUNT, MemberApi
from splittune.replica.disk import MemberDisk
from splittune.replica.member import THREAD_COUNT, Member
from tests.objects.clients import StoreClient
from tests.replica.serving import serve_routes, wait_for_condition


def test_entry_does_not_wait_behind_blobs_and_abandoned_ones_are_not_written(tmp_path, monkeypatch):
    disk, may_write_blobs = MemberDisk(tmp_path, ""), threading.Event()
    disk.probe_writes()
    member, write_object = Member(disk), disk.write_object
    monkeypatch.setattr(
        disk,
        "write_object",
        lambda name, sealed: ("log/" in name or may_write_blobs.wait()) and write_object(name, sealed),
    )

    async def send_requests():
        async with serve_routes(MemberApi(member, None, None).routes) as (server, client):
            names = [f"blobs/{index}" for index in range(THREAD_COUNT + 1)]
            writes = [asyncio.create_task(client.put_object(name, seal_object(name, b""))) for name in names]
            try:
                await wait_for_condition(lambda: len(member.pending_names) == len(writes))
                await client.put_object("log/a", seal_object("log/a", b""))
                for write in writes:
                    write.cancel()
                await wait_for_condition(lambda: len(server.connections) == 1)
            finally:
                may_write_blobs.set()
            await wait_for_condition(lambda: not member.pending_names)

    asyncio.run(send_requests())
    assert len(disk.objects.list_names("blobs/")) == MAX_BULK_TRANSFER_COUNT


def test_read_of_a_new_object_shows_the_file_and_not_a_copy_in_memory(tmp_path):
    member, sealed = Member(MemberDisk(tmp_path, "")), seal_object("log/a", b"content")

    async def send_requests():
        async with serve_routes(MemberApi(member, None, None).routes) as (_, client):
            await client.put_object("log/a", sealed)
            assert await client.get_object("log/a") == sealed
            member.disk.objects.get_path("log/a").write_bytes(sealed[:-1])
            assert await client.get_object("log/a") is None

    asyncio.run(send_requests())
    assert member.damaged_names == {"log/a"}


def test_write_returns_the_listing_that_follows_it(store):
    with StoreClient(store.url) as client:
        client.put_objects(["log/a", "log/c"])
        write = client.store.put_and_list_objects("log/b", seal_object("log/b", b""), "log/", "log/a")
        assert client.run(write) == client.get_listing("log/", "log/a")
        assert client.list_names("log/") == ["log/a", "log/b", "log/c"]
