"""Faults of a member's disk, whether or not the member runs, and the check of its repair."""

import contextlib
import os
import shutil
import subprocess

import pytest

from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import is_intact
from splittune.replica.disk import OBJECTS_DIRECTORY_NAME
from tests.polling import wait_until
from tests.replica.commit_load import PREFIX

DISK_FAULTS = ["old", "empty", "zeroed", "truncated", "misdirected"]


def get_objects(store, index):
    return ObjectDirectory(store.members[index].directory / OBJECTS_DIRECTORY_NAME, create=False)


def copy_into_running_member(source, destination):
    """Like `copytree`, but the member may delete an obsolete object or its directory during the copy."""
    for path in sorted(source.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            copy_path = destination / path.relative_to(source)
            copy_path.parent.mkdir(parents=True, exist_ok=True)
            if path.is_file():
                shutil.copy2(path, copy_path)


def damage_disk(store, index, fault):
    """Apply `fault` to every file. "old" needs an earlier `snapshot_member`."""
    directory = store.members[index].directory
    if fault in ("old", "empty"):
        shutil.rmtree(directory, ignore_errors=True)
        if fault == "old":
            copy_into_running_member(store.directory / f"snapshot{index}", directory)
        return
    previous_content = b"other"
    for parent, _, names in os.walk(directory):
        for name in set(names) - {"reserve"}:
            with contextlib.suppress(FileNotFoundError), open(f"{parent}/{name}", "r+b") as file:  # noqa: PTH123
                content = file.read()
                file.seek(0)
                # A misdirected write leaves another file's valid content.
                damaged = {"zeroed": bytes(len(content)), "truncated": content[: len(content) // 2]}
                file.truncate(file.write(damaged.get(fault, previous_content)))
                previous_content = content


def read_intact_names(store, index):
    objects, names = get_objects(store, index), set()
    for name in objects.iterate_names(PREFIX):
        if is_intact(name, objects.read_object(name) or b""):
            names.add(name)
    return names


def wait_for_repair(store):
    """Wait until every member has what any has now, except for what is deleted meanwhile."""
    expected = set().union(*(read_intact_names(store, index) for index in range(3)))

    def is_repaired():
        copies = [read_intact_names(store, index) & expected for index in range(3)]
        return copies[0] == copies[1] == copies[2]

    wait_until(is_repaired)


@contextlib.contextmanager
def mount_small_disk(directory, size_mib):
    directory.mkdir(parents=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory]
    if not shutil.which("mount") or subprocess.run(command, capture_output=True).returncode:
        pytest.skip("needs the right to mount a file system")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(directory):
    """Return the file that takes the free space."""
    assert directory.is_mount()
    with contextlib.suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(2**20))
    return directory / "filler"
