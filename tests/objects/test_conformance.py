"""Every kind of store keeps the contract of `ObjectStore`."""

import asyncio
import random

import pytest

from splittune.config.store import StoreSettings
from splittune.objects.interface import seal_object
from splittune.objects.opening import find_local_address
from tests.objects.clients import StoreClient, format_entry_names
from tests.store_servers import object_store_url, postgresql_server, replicas, s3_server  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def client(object_store_url):
    with StoreClient(object_store_url) as client:
        yield client


def test_objects_are_written_read_and_deleted(client, object_store_url):
    assert (client.list_names("blobs/"), client.get_content("blobs/a")) == ([], None)
    client.delete_objects(["blobs/never-written"])
    contents = {
        "blobs/empty": b"",
        "blobs/small": b"\0\xff",
        "blobs/large": random.Random(0).randbytes(9 << 20),
    }
    for name, content in [*contents.items()] * 2:
        client.put_objects([name], content)

    with StoreClient(object_store_url, create=False) as other:
        assert {name: other.get_content(name) for name in contents} == contents
        other.delete_objects([])
        other.delete_objects(["blobs/absent", "blobs/large"])
        other.delete_objects(["blobs/empty"], "blobs/large")
        other.delete_objects(["blobs/small"], "blobs/empty")
    assert (client.list_names("blobs/"), client.get_content("blobs/large")) == (["blobs/empty"], None)
    assert find_local_address(StoreSettings(url=object_store_url)) == "127.0.0.1"


def test_listing_has_exactly_the_names_after_its_start_in_byte_order(client):
    names = [
        *format_entry_names([0, 1, 99, 100, 99_999, 100_000, 100_001], prefix="runs/a/log/"),
        *format_entry_names([7, 100_000], epoch=2, prefix="runs/a/log/"),
        *(f"runs/a/log/{epoch:010}-abcd-000000000000.claim" for epoch in (1, 2, 3)),
        *(f"runs/a/blobs/{name}" for name in ("a", "a-b", "a.b", "a0", "a_b", "ab")),
        *(f"runs/{run}/log/x.entry" for run in ("a-b", "a0", "b")),
    ]
    client.put_objects(names)
    starts = ["", "a", "runs/a/", "runs/a/log/", "z", *names, *(name[:-6] for name in names)]
    for prefix in ("runs/", "runs/a/log/", "runs/a/blobs/", "runs/c/log/"):
        for start in starts:
            expected = sorted(name for name in names if name.startswith(prefix) and name > start)
            assert client.list_names(prefix, start) == expected, (prefix, start)


def test_listing_and_deletion_continue_past_a_page(client):
    names = format_entry_names(range(1100))
    client.put_objects(names)
    assert client.list_names("log/") == names
    client.delete_objects(names[:-1])
    assert client.list_names("log/") == names[-1:]


def test_listing_beside_a_writer_has_each_higher_name_that_was_written_earlier(client):
    names = [f"blobs/{index:04}" for index in reversed(range(150))]

    async def write_names():
        for name in names:
            await client.store.put_object(name, seal_object(name, b""))

    async def check_listings():
        writer = asyncio.ensure_future(write_names())
        while not writer.done():
            listed = (await client.store.list_objects("blobs/")).names
            assert listed[::-1] == names[: len(listed)]
        await writer

    client.run(check_listings())


def test_store_is_usable_after_cancelled_operations(client):
    sealed = seal_object("blobs/a", bytes(2 << 20))

    async def cancel_operations():
        for step_count in range(20):
            task = asyncio.ensure_future(client.store.put_object("blobs/a", sealed))
            for _ in range(step_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])

    client.put_objects(["blobs/b"])
    client.run(cancel_operations())
    assert client.get_content("blobs/a") in (None, bytes(2 << 20))
    assert client.get_content("blobs/b") == b"content"
