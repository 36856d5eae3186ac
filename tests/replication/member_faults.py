"""Faults of a store member's disk and clone, and ways to observe their effect."""

import contextlib
import os
import subprocess

from splittune.errors import ConfigurationError
from splittune.replication.status import describe_store, read_status
from tests.polling import wait_until
from tests.replicated_store_fixture import filter_processes, find_processes, pause_processes, run_query


def get_data_path(store, index):
    return store.members[index].directory / "postgres/data"


def list_set_aside_paths(store, index):
    return sorted(store.members[index].directory.glob("postgres/set-aside/*"))


def wait_for_status(store, index):
    def read_recent_status():
        with contextlib.suppress(ConfigurationError):
            return read_status(store.members[index].directory)

    return wait_until(read_recent_status)


def read_own_state(store, index):
    return wait_for_status(store, index).own_state


def describe_status(store, index):
    return describe_store(wait_for_status(store, index))


def wait_for_sole_standby(store, load, primary):
    """Wait until the primary counts one standby, and that standby has had time to learn it."""
    wait_until(lambda: "," not in run_query(store, primary, "SHOW synchronous_standby_names"))
    load.wait_for_commits(400)


def find_postmaster(store, index):
    (checkpointer,) = find_processes(store, index, "checkpointer")
    return checkpointer.parent()


def pause_postmaster(store, index):
    return pause_processes([find_postmaster(store, index)])


def flip_byte(path, offset):
    with path.open("r+b") as file:
        (value,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 0xFF]), offset)


def recycle_wal(store, load, primary, standby):
    """Delete the WAL up to now from both members, as a checkpoint does after `wal_keep_size` more bytes."""
    last_segment = run_query(store, primary, "SELECT pg_walfile_name(pg_switch_wal())")
    load.wait_for_commits()
    run_query(store, primary, "CHECKPOINT")
    lsn = run_query(store, primary, "SELECT pg_current_wal_lsn()")
    wait_until(lambda: run_query(store, standby, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'"))
    run_query(store, standby, "CHECKPOINT")
    for index in (primary, standby):
        for path in store.members[index].directory.glob("postgres/data/pg_wal/" + "[0-9A-F]" * 24):
            if path.name[8:] <= last_segment[8:]:
                path.unlink()


@contextlib.contextmanager
def hold_clone(store, primary, index):
    """Restart member `index` with an empty disk, and pause its clone, except for the stream of WAL."""
    # This sparse file makes the clone last until it is paused.
    padding_path = store.members[primary].directory / "postgres/data/padding"
    padding_path.touch()
    padding_path.chmod(0o666)
    os.truncate(padding_path, 1 << 30)
    store.wipe_member(index)
    store.restart_member(index)
    wait_until(
        lambda: len(filter_processes(store, index, lambda process: process.name() == "pg_basebackup")) == 2
    )
    with pause_processes(find_processes(store, index, "pg_basebackup")):
        padding_path.unlink()
        yield


@contextlib.contextmanager
def mount_loop_device(directory):
    """Mount a new file system on `directory`. Needs root."""
    image_path = directory.with_suffix(".image")
    image_path.touch()
    os.truncate(image_path, 8 << 30)
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextlib.contextmanager
def freeze_file_system(mount_point):
    # On any other directory, fsfreeze would freeze the file system that contains it.
    assert mount_point.is_mount() and mount_point.with_suffix(".image").exists()
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
