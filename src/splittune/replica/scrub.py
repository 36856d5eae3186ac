"""Finds the files that a member's disk has lost, gained or damaged. Both passes use a share of the time."""

import asyncio
import contextlib
import time
from collections.abc import Iterator

from splittune.replica.member import Member
from splittune.replica.repair import Repairer

PASS_INTERVAL_SECONDS = 1.0
IDLE_RATIO = 49
"""While they find nothing, the scan and the scrub each pause this many times as long as they work."""
SCRUB_NAME_COUNT = 100
MAX_SCRUB_PAUSE_SECONDS = 0.5
MIN_SCRUB_BYTES_PER_SECOND = 8 * 2**20
"""With the limit above, these are the scrub's rates on a machine that is so busy that each read is slow."""


class Scrubber:
    def __init__(self, member: Member, repairer: Repairer) -> None:
        self._member = member
        self._repairer = repairer
        self.scrub_count = 0
        self._unpaused_scan_count = 0
        """Passes of the scan, including the current one, that run without a pause."""

    async def scan_forever(self) -> None:
        """Compare the index with the directories."""
        while True:
            with contextlib.suppress(OSError):
                await self._pause_scan(PASS_INTERVAL_SECONDS)
                await self._scan_files()
            self._unpaused_scan_count = max(self._unpaused_scan_count - 1, 0)

    async def scrub_forever(self) -> None:
        """Verify the checksums."""
        while True:
            with contextlib.suppress(OSError):
                await self._scrub_objects()
                self.scrub_count += 1
            await asyncio.sleep(PASS_INTERVAL_SECONDS)

    async def _scan_files(self) -> None:
        member, steps = self._member, self._member.disk.objects.scan_files()
        while True:
            changes, cpu_seconds = await member.run_in_thread(_run_step, steps)
            if changes is None:
                return
            found_names, lost_names = changes
            self._report_loss(lost_names)
            await self._pause_scan(0 if found_names or lost_names else IDLE_RATIO * cpu_seconds)

    async def _pause_scan(self, seconds: float) -> None:
        """Wait for `seconds`, or until a read finds no file for an indexed name, and check such names."""
        member = self._member
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0 if self._unpaused_scan_count else seconds):
                await member.has_missing_names.wait()
        member.has_missing_names.clear()
        names, member.missing_names = member.missing_names, set()
        if names:
            _, lost_names = await member.run_in_thread(member.disk.objects.reconcile_names, names)
            if self._report_loss(lost_names):
                # The current pass may have read its directories before the loss.
                self._unpaused_scan_count = 2

    def _report_loss(self, removed_names: list[str]) -> bool:
        """Return whether any of `removed_names` has no tombstone, and then restart the comparisons."""
        if has_loss := any(name not in self._member.tombstones for name in removed_names):
            self._repairer.restart_comparisons()
        return has_loss

    async def _scrub_objects(self) -> None:
        member, start_after = self._member, ""
        while names := member.disk.objects.list_names("", start_after, SCRUB_NAME_COUNT):
            start_time = time.monotonic()
            # The page cache would hide damage on the disk.
            objects = await member.get_objects(names, bypasses_cache=True)
            await member.adopt_names([name for name, sealed in objects.items() if sealed])
            start_after, byte_count = max(objects), sum(map(len, objects.values()))
            del objects
            # Damage is seldom confined to one file, so the scrub hurries once it has found some.
            if member.damaged_names <= self._repairer.lost_names:
                max_pause_seconds = max(MAX_SCRUB_PAUSE_SECONDS, byte_count / MIN_SCRUB_BYTES_PER_SECOND)
                await asyncio.sleep(min(IDLE_RATIO * (time.monotonic() - start_time), max_pause_seconds))


def _run_step(
    steps: Iterator[tuple[list[str], list[str]]],
) -> tuple[tuple[list[str], list[str]] | None, float]:
    """Also return the step's processor time, which the member's load does not prolong."""
    start_seconds = time.thread_time()
    return next(steps, None), time.thread_time() - start_seconds
