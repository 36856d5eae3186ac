"""One member's promises to the log, and its refusals."""

import asyncio
import ssl
import threading

import pytest

from splittune.config.replicated_store import MemberAddress
from splittune.errors import StoreUnavailableError
from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import seal_object
from splittune.objects.opening import open_replica_clients
from splittune.objects.replica_client import ReplicaClient
from splittune.objects.replica_protocol import (
    build_store_url,
    create_tls_context,
    derive_password,
)
from splittune.replica import member as member_module
from splittune.replica.disk import MemberDisk
from splittune.replica.status import read_member_statuses
from tests.objects.clients import StoreClient, format_entry_names, retry_operation
from tests.polling import wait_until
from tests.replica.disk_faults import damage_disk, get_objects


def test_confirmation_holds_for_one_log_and_one_boot(store):
    with StoreClient(store.url) as client:
        boot_id = client.get_listing("a/log/").boot_id
        for prefix, each_id in (("a/log/", boot_id), ("b/log/", "other")):
            client.run(client.store.confirm_boot(prefix, each_id))
        assert [client.get_listing(prefix).is_confirmed for prefix in ("a/log/", "b/log/")] == [True, False]
        store.restart_member(0)
        retry_operation(lambda: client.run(client.store.confirm_boot("a/log/", boot_id)))
        listing = client.get_listing("a/log/")
        assert listing.boot_id != boot_id and not listing.is_confirmed


def test_running_member_lists_the_names_that_its_disk_has_lost(store):
    store.kill_member(1, 2)
    names = format_entry_names(range(98, 104))
    with StoreClient(store.url) as client:
        client.put_objects(names[:3])
        store.restart_member(0)
        retry_operation(lambda: client.put_objects(names[3:]))
        damage_disk(store, 0, "empty")
        assert (client.list_names("log/"), client.get_content(names[-1])) == (names, None)


def test_running_member_lists_the_files_that_appear_on_its_disk(store):
    with StoreClient(store.url) as client:
        client.put_objects(["log/a"])
        get_objects(store, 0).write_object("log/b", seal_object("log/b", b""))
        wait_until(lambda: client.list_names("log/") == ["log/a", "log/b"])


def test_pages_join_the_names_on_the_disk_and_in_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(member_module, "TAIL_NAME_COUNT", 5)
    monkeypatch.setattr(member_module, "PAGE_NAME_COUNT", 4)
    names = format_entry_names(range(90, 110))

    async def list_names(member, start_after):
        page = await member.list_page("log/", start_after)
        return page.listing.names + ([] if page.is_last else await list_names(member, page.listing.names[-1]))

    async def check_members():
        writer = member_module.Member(MemberDisk(tmp_path, ""))
        for name in names[::2] + names[1::2]:
            await writer.put_object(name, b"")
        for member in (writer, member_module.Member(MemberDisk(tmp_path, ""))):
            for index, start_after in enumerate(["", *names]):
                assert await list_names(member, start_after) == names[index:]

    asyncio.run(check_members())


def test_name_is_listed_only_once_it_is_durable(tmp_path, monkeypatch):
    is_renamed, may_return, write_object = threading.Event(), threading.Event(), ObjectDirectory.write_object
    monkeypatch.setattr(
        ObjectDirectory,
        "write_object",
        lambda *arguments: (write_object(*arguments), is_renamed.set(), may_return.wait()),
    )

    async def check_member():
        member = member_module.Member(MemberDisk(tmp_path, ""))
        write = asyncio.ensure_future(member.put_object("log/a", b""))
        await asyncio.to_thread(is_renamed.wait)
        listed_names = (await member.list_page("log/", "")).listing.names
        may_return.set()
        await write
        assert (listed_names, (await member.list_page("log/", "")).listing.names) == ([], ["log/a"])

    asyncio.run(check_member())


def test_object_without_an_intact_copy_is_reported_and_does_not_spread(store):
    path = get_objects(store, 0).get_path("log/a")
    path.parent.mkdir(parents=True)
    path.write_bytes(b"damaged")
    wait_until(lambda: read_member_statuses(store.url)[store.members[0].address].metrics.get("lost_objects"))
    store.wait_until_healthy()
    assert [get_objects(store, index).list_names("") for index in range(3)] == [["log/a"], [], []]


def test_connections_need_the_secret_on_both_sides(store):
    settings = store.members[0]
    with (
        StoreClient(build_store_url(settings.members, "other" * 8)) as client,
        pytest.raises(StoreUnavailableError, match="another secret"),
    ):
        client.list_names()
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    stranger = create_tls_context("other", is_server=False)
    stranger.verify_mode = ssl.CERT_NONE

    async def read_status(context):
        client = ReplicaClient(settings.address, context, 60, {})
        try:
            return await client.read_status()
        finally:
            await client.close()

    own_context = create_tls_context(derive_password(settings.secret), is_server=False)
    assert asyncio.run(read_status(own_context)).metrics
    for context in (anonymous, stranger):
        with pytest.raises(StoreUnavailableError):
            asyncio.run(read_status(context))


def test_password_is_that_of_earlier_releases():
    assert derive_password("s" * 32) == "ad37f31db88d75e81e89e67b537d693c86b50ca79d32126a"


def test_member_under_two_names_counts_once(store):
    settings = store.members[0]
    addresses = [
        settings.address,
        MemberAddress(host="localhost", port=settings.address.port),
        settings.peers[0],
    ]

    async def list_all():
        clients = open_replica_clients(build_store_url(addresses, settings.secret), 60)
        try:
            return await asyncio.gather(
                *(each.list_objects("log/") for each in clients), return_exceptions=True
            )
        finally:
            for client in clients:
                await client.close()

    (error,) = (result for result in asyncio.run(list_all()) if isinstance(result, Exception))
    assert "the same member" in str(error)


def test_invalid_requests_are_refused_and_change_nothing(store):
    with StoreClient(store.url) as client:
        for operation, message in (
            (client.store.put_object("log/a", seal_object("log/b", b"")), "checksum"),
            (
                client.store.put_object(".partial/a", seal_object(".partial/a", b"")),
                "not a valid object name",
            ),
            (client.store.delete_objects(["../url"]), "not a valid object name"),
            (client.store.list_objects("../"), "not a valid prefix"),
            (client.store.select_deleted_names(["a" * 100] * 30_000), "size"),
        ):
            with pytest.raises(StoreUnavailableError, match=message):
                client.run(operation)
        assert client.list_names() == []
    assert (store.members[0].directory / "url").exists()


def test_disk_of_another_store_is_refused(store):
    store.kill_member(0)
    MemberDisk(store.members[0].directory, "other password").probe_writes()
    store.restart_member(0)
    with pytest.raises(StoreUnavailableError, match="belongs to a store with another secret"):
        store.wait_until_healthy()


def test_scrub_does_not_list_an_object_again_that_was_deleted_since_its_listing(tmp_path):
    async def list_after_scrub():
        member = member_module.Member(MemberDisk(tmp_path, ""))
        for name in names:
            await member.put_object(name, seal_object(name, b""))
        await member.delete_objects(names[:1])
        await member.adopt_names(names)
        page = await member.list_page("log/", "")
        member.close()
        return page.listing.names

    names = format_entry_names(range(2))
    assert asyncio.run(list_after_scrub()) == names[1:]
