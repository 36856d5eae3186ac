"""A limit on how many simulated phones compute at once."""

import contextlib
import fcntl
import os
import random
from collections.abc import Iterator
from pathlib import Path

from splittune.processes import release_free_memory


class ComputeSlots:
    """Slots are file locks, which the kernel releases when a phone is killed. A semaphore would leak them."""

    def __init__(self, directory: Path, slot_count: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._paths = [str(directory / str(index)) for index in range(slot_count)]

    @contextlib.contextmanager
    def hold_slot(self) -> Iterator[None]:
        descriptor = self._acquire_slot()
        try:
            yield
            release_free_memory()
        finally:
            os.close(descriptor)

    def _acquire_slot(self) -> int:
        """Take a free slot, or else wait for a random one."""
        paths = random.sample(self._paths, len(self._paths))
        for path in paths:
            descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o600)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if path is paths[-1] else fcntl.LOCK_NB))
                break
            except BlockingIOError:
                os.close(descriptor)
        return descriptor
