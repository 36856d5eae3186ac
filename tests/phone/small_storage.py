"""A real file system that a test can fill. Its mount is private to one process and that one's children."""

import contextlib
import os
import subprocess
import sys

import pytest

ISOLATION_COMMAND = ["unshare", "--mount", "--map-root-user"]


def call_with_private_mounts(function, directory, *arguments):
    """Call `function(directory, *arguments)` in a process that may use `mount_small_storage`."""
    if subprocess.run([*ISOLATION_COMMAND, "true"], check=False).returncode:
        pytest.skip("this user may not create a mount namespace")
    script = (
        f"import pathlib, {function.__module__} as module; "
        f"module.{function.__name__}(pathlib.Path({str(directory)!r}), *{arguments!r})"
    )
    command = [*ISOLATION_COMMAND, sys.executable, "-c", script]
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    result = subprocess.run(command, capture_output=True, text=True, env=environment, check=False)
    assert result.returncode == 0, result.stderr[-4000:]


def mount_small_storage(directory):
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,nr_inodes=256", "tmpfs", directory], check=True)
    return directory


@contextlib.contextmanager
def fill_storage(directory, *, uses_all_inodes=False):
    """Take every free block of a `mount_small_storage`, for the body."""
    paths = [directory / f"filler-{index}" for index in range(256 if uses_all_inodes else 1)]
    for path in paths:
        with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass
    try:
        yield
    finally:
        for path in paths:
            path.unlink(missing_ok=True)
