"""The store of one machine, and the URLs of all stores."""

import errno
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from splittune.config.store import StoreSettings
from splittune.config.store_url import StoreKind, get_store_directory, get_store_kind, resolve_store_url
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.files import ObjectDirectory
from splittune.objects.opening import open_object_stores
from tests.objects.clients import StoreClient, format_entry_names

PASSWORD = "5e" * 24
PAUSED_WRITER = """
import os, signal, sys
from tests.objects.clients import StoreClient
client = StoreClient(sys.argv[1])
client.put_objects(["log/first"])
os.fsync = lambda _: signal.raise_signal(signal.SIGSTOP)
client.put_objects(["log/second"])
"""


@pytest.mark.parametrize(
    ("url", "path"),
    [
        ("file:store", "/run/store"),
        ("file:///var/a?b#c%20", "/var/a?b#c%20"),
        ("file:/var/store", "/var/store"),
        ("sqlite:///store.sqlite", "/run/store.sqlite.objects"),
        ("sqlite:////var/store.sqlite", "/var/store.sqlite.objects"),
    ],
)
def test_path_is_literal_and_starts_at_the_run_directory(url, path):
    expected = Path(path.replace("/run", str(Path("/run").resolve())))
    assert get_store_directory(resolve_store_url(url, Path("/run"))) == expected


@pytest.mark.parametrize(
    "url",
    [
        "sqlite:///",
        "file:",
        "file://host/path",
        "store",
        f"mysql://user:{PASSWORD}@host/name",
        f"postgresql://user:{PASSWORD}@[host/name",
        f"s3://bucket?secret_acess_key={PASSWORD}",
        f"splittune://{PASSWORD}0@a,b,c",
        f"splittune://{PASSWORD}@a,b",
        f"splittune://{PASSWORD}@a,b,a:5440",
    ],
)
def test_invalid_url_is_refused_without_quoting_its_secret(url):
    with pytest.raises(ConfigurationError) as caught:
        open_object_stores(StoreSettings(url=url))
    assert PASSWORD not in str(caught.value)


def test_only_the_url_that_splittune_store_wrote_names_its_members():
    url = f"postgresql://splittune:{PASSWORD}@a:5440,b:5440,c:5440/splittune"
    query = "?target_session_attrs=read-write&sslmode=require&channel_binding=require&connect_timeout=2"
    assert get_store_kind(url + query) is StoreKind.REPLICAS
    assert get_store_kind(url + "?sslmode=verify-full") is StoreKind.POSTGRESQL


def test_missing_directory_is_created_only_on_request(tmp_path):
    url = f"file:{tmp_path}/a/b"
    with StoreClient(url, create=False) as client:
        assert client.list_names("log/") == []
        with pytest.raises(StoreUnavailableError, match="No such file"):
            client.put_objects(["log/a"])
        assert not list(tmp_path.iterdir())
        with StoreClient(url) as creator:
            creator.put_objects(["log/a"])
        client.put_objects(["log/b"])
        shutil.rmtree(tmp_path / "a")
        with pytest.raises(StoreUnavailableError):
            client.put_objects(["log/c"])


def test_writer_that_is_paused_inside_a_put_blocks_nobody(tmp_path):
    url = f"file:{tmp_path}"
    with subprocess.Popen([sys.executable, "-c", PAUSED_WRITER, url]) as writer, StoreClient(url) as client:
        try:
            assert os.WSTOPSIG(os.waitpid(writer.pid, os.WUNTRACED)[1]) == signal.SIGSTOP
            assert client.list_names("log/") == ["log/first"]
            client.put_objects(["log/second", "log/third"])
            client.delete_objects(["log/first"])
            assert client.list_names("log/") == ["log/second", "log/third"]
        finally:
            writer.kill()


def test_put_synchronizes_the_file_and_each_directory_entry_on_its_path(tmp_path, monkeypatch):
    """Also if a killed process has created the directories."""
    directory = ObjectDirectory(tmp_path / "store", create=True)
    (name,) = format_entry_names([5])
    path = directory.get_path(name)
    path.parent.mkdir(parents=True)
    synchronized = []
    monkeypatch.setattr(os, "fsync", lambda file: synchronized.append((os.fstat(file).st_ino, path.exists())))
    directory.write_object(name, b"content")
    assert synchronized[-2:] == [(path.stat().st_ino, False), (path.parent.stat().st_ino, True)]
    ancestors = {parent.stat().st_ino for parent in path.parents if parent.is_relative_to(tmp_path)}
    assert ancestors <= {inode for inode, _ in synchronized}


def test_listing_makes_the_names_of_another_process_durable(tmp_path, monkeypatch):
    writer, reader = (ObjectDirectory(tmp_path, create=True) for _ in range(2))
    writer.write_object("log/a", b"")
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda file: inodes.append(os.fstat(file).st_ino))
    assert [each.list_durable_names("log/") for each in (writer, reader, reader)] == [["log/a"]] * 3
    assert inodes == [(tmp_path / "log").stat().st_ino]


def test_listing_of_the_tail_reads_only_its_partitions(tmp_path, monkeypatch):
    directory = ObjectDirectory(tmp_path, create=True)
    names = format_entry_names(range(0, 300_000, 1000))
    monkeypatch.setattr(os, "fsync", lambda _: None)
    for name in names:
        directory.write_object(name, b"")
    read_paths, scan_directory = [], os.scandir
    monkeypatch.setattr(os, "scandir", lambda path: read_paths.append(path) or scan_directory(path))
    assert directory.list_names("log/", names[-2]) == names[-1:]
    assert directory.list_highest_names("log/", 3) == names[-3:]
    assert len(read_paths) < 15


def test_only_a_process_that_has_not_written_lists_names_whose_fsync_fails(tmp_path, monkeypatch):
    """After a journal abort, ext4 fails every fsync with EROFS. A backup must still be able to read it."""
    writer, other_writer, reader = (ObjectDirectory(tmp_path, create=True) for _ in range(3))
    writer.write_object("log/a", b"")
    other_writer.write_object("log/b", b"")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    with pytest.raises(OSError, match="Read-only"):
        writer.list_durable_names("log/")
    assert reader.list_durable_names("log/") == ["log/a", "log/b"]


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG, errno.EMFILE, errno.EACCES])
def test_object_on_a_bad_sector_is_lost_and_other_read_errors_are_outages(
    tmp_path, monkeypatch, error_number
):
    with StoreClient(f"file:{tmp_path}") as client:
        client.put_objects(["blobs/a"])
        monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(error_number, "cause")))
        if error_number in (errno.EIO, errno.EBADMSG):
            assert client.get_content("blobs/a") is None
        else:
            with pytest.raises(StoreUnavailableError, match="cause"):
                client.get_content("blobs/a")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_objects_that_root_writes_belong_to_the_stores_owner(tmp_path):
    os.chown(tmp_path, 65534, 65534)
    ObjectDirectory(tmp_path, create=False).write_object(format_entry_names([0])[0], b"content")
    assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.rglob("*")} == {(65534, 65534)}
