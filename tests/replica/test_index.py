"""A member's listings read no directory, and its index follows the disk."""

import asyncio
import os
import threading
from unittest.mock import Mock

import pytest

from splittune.objects import files
from splittune.objects.files import ObjectDirectory
from splittune.replica import index as index_module
from splittune.replica.disk import MemberDisk
from splittune.replica.index import IndexedDirectory
from splittune.replica.member import Member
from tests.objects.clients import format_entry_names


def scan_files(directory):
    steps = list(directory.scan_files())
    return tuple([name for step in steps for name in step[column]] for column in range(2))


def test_member_lists_without_reading_a_directory(tmp_path, monkeypatch):
    names = ["a/blobs/1", "a/blobs/2", *format_entry_names(range(3), prefix="a/log/"), "b/blobs/1"]
    MemberDisk(tmp_path, "").objects.write_objects(dict.fromkeys(names[1:], b""))
    member = Member(MemberDisk(tmp_path, ""))
    member.disk.probe_writes()

    async def list_names():
        await member.list_page("a/log/", "")
        monkeypatch.setattr(os, "scandir", Mock(side_effect=AssertionError))
        await member.put_object(names[0], b"")
        return [(await member.list_page(prefix, "")).listing.names for prefix in ("", "a/blobs/", "a/log/")]

    assert asyncio.run(list_names()) == [names, names[:2], names[2:5]]


def test_listing_of_a_shared_directory_ends_although_each_pass_finds_a_new_blob(tmp_path, monkeypatch):
    directory, scan_directory, names = ObjectDirectory(tmp_path, create=True), os.scandir, []

    def write_and_scan(path):
        assert len(names) < 100
        names.append(f"blobs/{len(names):03}")
        directory.write_object(names[-1], b"")
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", write_and_scan)
    assert directory.list_names("blobs/") == names


def test_scan_finds_the_files_that_others_have_added_and_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "SCAN_NAME_COUNT", 3)
    names, other = format_entry_names(range(95, 107)), ObjectDirectory(tmp_path, create=True)
    directory = IndexedDirectory(tmp_path)
    directory.write_objects(dict.fromkeys(names[1::2], b""))
    _, cursor = directory.list_added_names("")
    other.write_objects(dict.fromkeys(names[::2], b""))
    other.delete_objects(lost_names := [names[1], names[5], names[-1]])
    assert scan_files(directory) == (names[::2], lost_names)
    assert directory.list_names("") == other.list_names("")
    assert directory.list_added_names(cursor)[0] == names[::2]
    assert scan_files(directory) == ([], [])


def test_scan_ignores_the_changes_since_it_has_read_a_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "SCAN_NAME_COUNT", 1)
    directory = IndexedDirectory(tmp_path)
    directory.write_objects({"blobs/a": b"", "blobs/b": b""})
    steps = directory.scan_files()
    next(steps)
    directory.delete_objects(["blobs/b"])
    directory.write_object("blobs/c", b"")
    assert all(step == ([], []) for step in steps)
    assert directory.list_names("") == ["blobs/a", "blobs/c"]


def test_scan_does_not_index_a_write_before_it_is_durable(tmp_path, monkeypatch):
    directory, is_renamed, may_sync = IndexedDirectory(tmp_path), threading.Event(), threading.Event()
    directory.write_object("blobs/a", b"")
    monkeypatch.setattr(files, "sync_directory", lambda _: (is_renamed.set(), may_sync.wait()))
    writer = threading.Thread(target=directory.write_object, args=("blobs/b", b""))
    writer.start()
    is_renamed.wait()
    scan_files(directory)
    listed_names = directory.list_names("")
    may_sync.set()
    writer.join()
    assert (listed_names, directory.list_names("")) == (["blobs/a"], ["blobs/a", "blobs/b"])


def test_unreadable_directory_is_an_error_and_no_empty_listing(tmp_path, monkeypatch):
    ObjectDirectory(tmp_path, create=True).write_object("blobs/a", b"")
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", Mock(side_effect=PermissionError(13, "Permission denied")))
        directory = IndexedDirectory(tmp_path)
    with pytest.raises(OSError, match="Permission denied"):
        directory.list_names("")
    scan_files(directory)
    assert directory.list_names("") == ["blobs/a"]


def test_additions_are_unknown_after_a_restart_or_too_many(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "MAX_ADDED_NAME_COUNT", 2)
    directory = IndexedDirectory(tmp_path)
    _, first_cursor = directory.list_added_names("")
    directory.write_objects({"b": b"", "a": b""})
    names, cursor = directory.list_added_names(first_cursor)
    assert names == ["b", "a"]
    directory.write_object("c", b"")
    assert [directory.list_added_names(item)[0] for item in (first_cursor, cursor)] == [None, ["c"]]
    assert IndexedDirectory(tmp_path).list_added_names(first_cursor)[0] is None


def test_batch_synchronizes_each_file_before_any_rename_and_then_each_directory(tmp_path, monkeypatch):
    directory, names = ObjectDirectory(tmp_path, create=True), format_entry_names(range(98, 102))
    paths, synchronized = list(map(directory.get_path, names)), []

    def record_sync(descriptor):
        synchronized.append((os.fstat(descriptor).st_ino, sum(path.exists() for path in paths)))

    monkeypatch.setattr(os, "fsync", record_sync)
    directory.write_objects(dict.fromkeys(names, b"content"))
    assert {(path.stat().st_ino, 0) for path in paths} <= set(synchronized)
    assert {(path.parent.stat().st_ino, len(paths)) for path in paths} <= set(synchronized)
