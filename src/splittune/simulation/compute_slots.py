"""A limit on how many simulated phones compute at once."""

import contextlib
import fcntl
import os
import random
from collections.abc import Iterator
from pathlib import Path

from splittune.config.simulation import FleetSettings
from splittune.processes import count_usable_cores


class ComputeSlots:
    """Slots are file locks, which the kernel releases when a phone is killed. A semaphore would leak them."""

    def __init__(self, fleet_directory: Path, settings: FleetSettings) -> None:
        directory = fleet_directory / "slots"
        self.slot_count = settings.compute_slots or count_usable_cores()
        directory.mkdir(parents=True, exist_ok=True)
        self._paths = [str(directory / str(index)) for index in range(self.slot_count)]

    @contextlib.contextmanager
    def hold_slot(self) -> Iterator[None]:
        descriptor = self._acquire_slot()
        try:
            yield
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def hold_all_slots(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for _ in self._paths:
                stack.enter_context(self.hold_slot())
            yield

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
