"""Repair, scrub and health, with real disks and direct calls in place of the network, on a virtual clock."""

import asyncio
import collections
import contextlib
import errno
import itertools
import os
import shutil
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from splittune.errors import StoreUnavailableError
from splittune.objects.interface import seal_object
from splittune.objects.replica_protocol import AddedNames
from splittune.replica import repair, scrub
from splittune.replica.disk import MemberDisk
from splittune.replica.repair import MAX_LAG_SECONDS, Repairer
from splittune.replica.scrub import Scrubber
from tests.commitlog.network import InlineMember, run_on_virtual_clock
from tests.objects.clients import format_entry_names


class Node:
    """A member, and the `ReplicaClient` through which its peers reach it."""

    def __init__(self, directory):
        self.address = self.directory = directory
        self.is_reachable = True
        self.round_trip_seconds = 0.002
        self.request_counts = collections.Counter()
        self.peers, self._tasks = [], []

    def start(self):
        self.stop()
        self.member = InlineMember(MemberDisk(self.directory, ""))
        self.member.disk.has_reserve = True
        self.repairer = Repairer(self.member, self.peers)
        self.scrubber = Scrubber(self.member, self.repairer)
        loops = (self.repairer.repair_forever(), self.scrubber.scan_forever(), self.scrubber.scrub_forever())
        self._tasks = list(map(asyncio.create_task, loops))

    def stop(self):
        for task in self._tasks:
            assert task.cancel(), task.exception()

    def list_stored_names(self):
        return sorted(path.name for path in self.directory.rglob("*") if path.is_file())

    def is_complete(self):
        return self.repairer.find_checkpoint().time + MAX_LAG_SECONDS >= asyncio.get_running_loop().time()

    async def put_objects(self, names):
        await self.member.put_objects({name: seal_object(name, b"") for name in names})

    async def _begin_request(self, kind):
        self.request_counts[kind] += 1
        await asyncio.sleep(self.round_trip_seconds)
        if not self.is_reachable:
            raise StoreUnavailableError("unreachable")

    async def list_added_names(self, cursor):
        await self._begin_request("additions")
        return AddedNames(
            *self.member.disk.objects.list_added_names(cursor), self.repairer.measure_lag_seconds()
        )

    async def list_page(self, prefix, start_after):
        await self._begin_request("page")
        return await self.member.list_page(prefix, start_after)

    async def select_deleted_names(self, names):
        await self._begin_request("tombstones")
        return [name for name in names if name in self.member.tombstones]

    async def get_objects(self, names):
        await self._begin_request("read")
        return await self.member.get_objects(names)


def with_nodes(function):
    """Pass three running members with `EARLIER_NAMES`, whose pages have 100 names."""

    async def run_test(directory):
        clock = SimpleNamespace(monotonic=asyncio.get_running_loop().time, thread_time=lambda: 0.0)
        nodes = [Node(directory / str(index)) for index in range(3)]
        with contextlib.ExitStack() as stack:
            for module in (repair, scrub):
                stack.enter_context(mock.patch.object(module, "time", clock))
            stack.enter_context(mock.patch("splittune.replica.member.PAGE_NAME_COUNT", 100))
            stack.enter_context(mock.patch.object(os, "fsync"))
            for node in nodes:
                node.peers += [peer for peer in nodes if peer is not node]
                node.start()
                await node.put_objects(EARLIER_NAMES)
            await asyncio.sleep(1)
            assert all(node.is_complete() for node in nodes)
            await function(*nodes)
            for node in nodes:
                node.stop()

    def run_in_directory():
        with tempfile.TemporaryDirectory() as directory:
            run_on_virtual_clock(run_test(Path(directory)))

    return run_in_directory


EARLIER_NAMES = format_entry_names(range(500), prefix="a/log/")


@with_nodes
async def test_member_that_no_writer_reaches_is_complete_up_to_its_checkpoint(first, second, isolated):
    names = format_entry_names(range(200), prefix="b/log/")
    for index, name in enumerate(names):
        for node in (first, second):
            await node.put_objects([name])
        await asyncio.sleep(0.02)
        last_name = isolated.repairer.find_checkpoint().entry_names.get("b/log/", "")
        assert all(item in isolated.member.disk.objects for item in names if item <= last_name)
        assert isolated.is_complete()
        assert index < 50 or last_name >= names[index - 50]
    # Unlike the first comparison, the additions need no page of the earlier log.
    assert first.request_counts["page"] <= 2 * (6 + 3)


@with_nodes
async def test_member_is_incomplete_while_it_knows_of_no_recent_peer_or_copies(first, second, third):
    first.round_trip_seconds = second.round_trip_seconds = 3
    await asyncio.sleep(0.5)
    for node in (first, second):
        await node.put_objects(["b/blobs/1"])
    await asyncio.sleep(MAX_LAG_SECONDS)
    first.round_trip_seconds = second.round_trip_seconds = 0.1
    while "b/blobs/1" not in third.member.disk.objects:
        assert not third.is_complete()
        await asyncio.sleep(0.01)
    await asyncio.sleep(1)
    assert third.is_complete()


@with_nodes
async def test_empty_member_reports_all_that_it_lacks_and_copies_it_in_batches(first, second, replaced):
    shutil.rmtree(replaced.directory)
    replaced.start()
    max_missing_count = 0
    while not replaced.is_complete():
        max_missing_count = max(max_missing_count, replaced.repairer.count_missing_objects())
        await asyncio.sleep(0.01)
    assert replaced.list_stored_names() == first.list_stored_names()
    assert max_missing_count == replaced.repairer.copied_count == len(EARLIER_NAMES)
    assert first.request_counts["read"] + second.request_counts["read"] < len(EARLIER_NAMES) / 20


@with_nodes
async def test_two_empty_members_do_not_vouch_for_each_other(first, second, intact):
    intact.is_reachable = False
    for node in (first, second):
        shutil.rmtree(node.directory)
        node.start()
    await asyncio.sleep(5)
    assert not first.is_complete() and not second.is_complete()
    intact.is_reachable = True
    await asyncio.sleep(3)
    assert first.is_complete() and first.list_stored_names() == intact.list_stored_names()
    intact.is_reachable = False
    await asyncio.sleep(5)
    assert first.is_complete() and second.is_complete()


@with_nodes
async def test_lagging_member_does_not_vouch_for_one_that_has_lost_its_copy(holder, lagging, replaced):
    holder.is_reachable = replaced.is_reachable = False
    await asyncio.sleep(1)
    for node in (holder, replaced):
        await node.put_objects(["b/blobs/1"])
    await asyncio.sleep(0.1)
    shutil.rmtree(replaced.directory)
    replaced.start()
    replaced.is_reachable = True
    await asyncio.sleep(5)
    assert not lagging.is_complete() and not replaced.is_complete()
    holder.is_reachable = True
    await asyncio.sleep(3)
    for node in (lagging, replaced):
        assert node.is_complete() and "b/blobs/1" in node.member.disk.objects


@with_nodes
async def test_running_member_that_loses_a_file_is_incomplete_until_it_has_a_copy(first, second, faulty):
    faulty.member.disk.objects.get_path(EARLIER_NAMES[250]).unlink()
    first.round_trip_seconds = second.round_trip_seconds = 0.5
    await asyncio.sleep(1.1)
    while faulty.list_stored_names() != first.list_stored_names():
        assert not faulty.is_complete()
        await asyncio.sleep(0.5)


async def restart_with_slow_scan(node):
    """Return while the scan pauses for 49 s after its first step."""
    scrub.time.thread_time = itertools.count().__next__
    node.start()
    await asyncio.sleep(1.5)
    assert node.is_complete()


@with_nodes
async def test_scrub_that_finds_files_missing_ends_the_pause_of_the_scan(first, second, faulty):
    await restart_with_slow_scan(faulty)
    shutil.rmtree(faulty.directory)
    first.round_trip_seconds = second.round_trip_seconds = 0.5
    await asyncio.sleep(1.1)
    assert not faulty.is_complete() and faulty.member.disk.objects.list_names("") == []
    first.round_trip_seconds = second.round_trip_seconds = 0.002
    await asyncio.sleep(5)
    assert faulty.is_complete() and faulty.list_stored_names() == first.list_stored_names()


@with_nodes
async def test_read_that_finds_a_file_missing_removes_its_name_from_the_index(first, second, faulty):
    await restart_with_slow_scan(faulty)
    faulty.member.disk.objects.get_path(name := EARLIER_NAMES[0]).unlink()
    assert await faulty.member.get_object(name) is None
    await asyncio.sleep(0.001)
    assert name not in faulty.member.disk.objects and not faulty.is_complete()


@with_nodes
async def test_read_that_races_a_deletion_or_a_write_reports_no_loss(first, second, reader):
    await restart_with_slow_scan(reader)
    objects, deleted_name, written_name = reader.member.disk.objects, EARLIER_NAMES[0], "b/blobs/1"

    # Without a tombstone, as after `clear_tombstones`, the deletion is between its unlink and its indexing.
    objects._begin_change([deleted_name])
    objects.get_path(deleted_name).unlink()
    assert await reader.member.get_object(deleted_name) is None

    def read_before_write(name):
        objects.write_object(name, seal_object(name, b""))

    with mock.patch.object(reader.member.disk, "read_intact_object", read_before_write):
        assert await reader.member.get_object(written_name) is None
    assert reader.member.missing_names == {deleted_name, written_name}
    await asyncio.sleep(0.001)
    assert not reader.member.missing_names and written_name in objects and reader.is_complete()


@with_nodes
async def test_scrub_of_a_busy_member_reads_a_hundred_objects_a_second(first, second, busy):
    async def run_slowly(function, *arguments):
        await asyncio.sleep(0.2)
        return function(*arguments)

    busy.member.run_in_thread = run_slowly
    paths = [busy.member.disk.objects.get_path(name) for name in EARLIER_NAMES[50::200]]
    for path in paths:
        path.write_bytes(b"damaged")
    await asyncio.sleep(len(EARLIER_NAMES) / 100 + 3)
    assert all(path.read_bytes() != b"damaged" for path in paths)


@with_nodes
async def test_deletion_spreads_unless_the_tombstones_are_cleared_first(first, second, third):
    name = EARLIER_NAMES[0]
    await first.member.delete_objects([name])
    while name not in second.member.tombstones:
        await asyncio.sleep(0.001)
    assert name in second.member.disk.objects
    for node in (first, second, third):
        node.member.tombstones.clear()
        await node.put_objects([name])
    await first.member.delete_objects(EARLIER_NAMES[1:2])
    await asyncio.sleep(30)
    for node in (first, second, third):
        assert node.member.disk.objects.list_names("", "", 2) == [name, EARLIER_NAMES[2]]


@with_nodes
async def test_backlog_of_a_member_whose_disk_hangs_stays_bounded(first, second, stalled):
    with mock.patch.object(repair, "MAX_BACKLOG_GROWTH_COUNT", 10):
        stalled.start()
        stalled.member.run_in_thread = lambda *_: asyncio.Future()
        for index in range(30):
            await first.put_objects([f"b/blobs/{index}"])
            await asyncio.sleep(0.3)
            assert stalled.repairer.count_missing_objects() <= 12
            await first.member.delete_objects([f"b/blobs/{index}"])
    assert stalled.repairer.count_missing_objects() > 0


@with_nodes
async def test_failed_read_of_an_object_that_does_not_exist_is_no_loss(first, second, faulty):
    with mock.patch.object(faulty.member.disk.objects, "read_object", side_effect=OSError(errno.EIO, "")):
        assert await faulty.member.get_object("b/blobs/deleted") is None
    await asyncio.sleep(3)
    assert not faulty.member.damaged_names and not faulty.repairer.lost_names


@with_nodes
async def test_peer_with_damaged_copies_does_not_suffice(holder, damaged, lagging):
    holder.is_reachable = damaged.is_reachable = False
    await asyncio.sleep(1)
    for node in (holder, damaged):
        await node.put_objects(["b/blobs/1"])
    damaged.member.disk.objects.get_path("b/blobs/1").write_bytes(b"damaged")
    damaged.is_reachable = True
    await asyncio.sleep(5)
    assert not lagging.is_complete()
    holder.is_reachable = True
    await asyncio.sleep(5)
    assert lagging.is_complete() and "b/blobs/1" in lagging.member.disk.objects
