"""A member's objects, and what it remembers about them for as long as its process runs.

A disk can lose its newest files at any time. After a restart the member says so with a new `boot_id`, and
counts for less until a leader confirms it. While it runs, it lists each log's newest names from memory, so no
change of the disk can make it forget a claim or an entry.
"""

import asyncio
import bisect
import dataclasses
import logging
import secrets
from collections import Counter, OrderedDict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from splittune.objects.interface import Listing
from splittune.objects.replica_protocol import PAGE_NAME_COUNT, NamePage
from splittune.replica.disk import MemberDisk, get_log_prefix, is_damage

logger = logging.getLogger(__name__)

TAIL_NAME_COUNT = 1024
MAX_TOMBSTONE_COUNT = 100_000
"""An object that returns after its tombstone was dropped is deleted again by the leader."""
THREAD_COUNT = 48
"""More than the API's bulk transfers and the repair can occupy, so that a log's request always finds one."""
MAX_BATCH_BYTES = 4 * 2**20
"""One read of several objects ends with the object that exceeds this size."""

Result = TypeVar("Result")


@dataclasses.dataclass
class _LogTail:
    names: list[str] = dataclasses.field(default_factory=list)
    """All of a log's durable names above `floor`, in ascending order."""
    floor: str = ""
    is_confirmed: bool = False

    def add_name(self, name: str) -> None:
        index = bisect.bisect_left(self.names, name)
        if name > self.floor and self.names[index : index + 1] != [name]:
            self.names.insert(index, name)
            if len(self.names) > TAIL_NAME_COUNT:
                self.floor = self.names.pop(0)

    def remove_names(self, names: set[str]) -> None:
        """Keep the highest entry's name, which may be a lagging member's only trace of an epoch."""
        highest_name = next((name for name in reversed(self.names) if name.endswith(".entry")), "")
        self.names = [name for name in self.names if name not in names or name == highest_name]


class Member:
    """The coroutines run on one event loop, and raise OSError if the disk fails."""

    def __init__(self, disk: MemberDisk) -> None:
        self.disk = disk
        self.boot_id = secrets.token_hex(8)
        self.damaged_names: set[str] = set()
        self.tombstones: OrderedDict[str, None] = OrderedDict()
        self.pending_names = Counter[str]()
        """Objects that have arrived and await the disk, so that the repair need not copy them."""
        self.missing_names: set[str] = set()
        """Indexed names whose file a read did not find. The scan checks them, since a change may race it."""
        self.has_missing_names = asyncio.Event()
        self._tails: dict[str, _LogTail] = {}
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "disk")

    async def put_object(self, name: str, sealed: bytes | bytearray) -> None:
        # The tail is loaded first, so that it has no name of a write that is not yet durable.
        tail = await self._load_tail(prefix) if (prefix := get_log_prefix(name)) else None
        await self.run_in_thread(self.disk.write_object, name, sealed)
        self.damaged_names.discard(name)
        if tail:
            tail.add_name(name)

    async def put_objects(self, objects: Mapping[str, bytes]) -> None:
        tails = {name: await self._load_tail(prefix) for name in objects if (prefix := get_log_prefix(name))}
        await self.run_in_thread(self.disk.write_objects, objects)
        self.damaged_names.difference_update(objects)
        for name, tail in tails.items():
            tail.add_name(name)

    async def get_object(self, name: str) -> bytes | None:
        try:
            sealed = await self.run_in_thread(self.disk.read_intact_object, name)
        except OSError as error:
            if not is_damage(error):
                raise
            self.mark_damaged([name])
            return None
        if sealed is None:
            self._record_missing_names([name])
        return sealed

    async def get_objects(self, names: Sequence[str], *, bypasses_cache: bool = False) -> dict[str, bytes]:
        """Return at least the first of `names`, with b"" for each that has no intact copy."""
        objects = await self.run_in_thread(
            lambda: self.disk.read_objects(names, MAX_BATCH_BYTES, bypasses_cache=bypasses_cache)
        )
        self.mark_damaged([name for name, sealed in objects.items() if sealed is None])
        self._record_missing_names([name for name, sealed in objects.items() if sealed == b""])
        return {name: sealed or b"" for name, sealed in objects.items()}

    async def list_page(self, prefix: str, start_after: str) -> NamePage:
        """Only a log's first listing reads the disk."""
        if get_log_prefix(prefix) is None:
            names = self._read_names(prefix, start_after)
            return NamePage(Listing(names, self.boot_id, False), len(names) < PAGE_NAME_COUNT)
        tail = await self._load_tail(prefix)
        floor, is_confirmed = tail.floor, tail.is_confirmed
        names = tail.names[bisect.bisect_right(tail.names, start_after) :]
        if start_after < floor:
            stored_names = self._read_names(prefix, start_after)
            older_names = stored_names[: bisect.bisect_right(stored_names, floor)]
            if len(older_names) == PAGE_NAME_COUNT:
                return NamePage(Listing(older_names, self.boot_id, is_confirmed), False)
            names = older_names + names
        return NamePage(Listing(names, self.boot_id, is_confirmed), True)

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        if required_name and not await self.run_in_thread(self.disk.has_intact_object, required_name):
            return
        for name in names:
            self.tombstones[name] = None
            self.damaged_names.discard(name)
        for prefix in {get_log_prefix(name) or "" for name in names} & self._tails.keys():
            self._tails[prefix].remove_names(set(names))
        while len(self.tombstones) > MAX_TOMBSTONE_COUNT:
            self.tombstones.popitem(last=False)
        await self.run_in_thread(self.disk.objects.delete_objects, names, required_name)

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        if boot_id == self.boot_id and get_log_prefix(prefix):
            (await self._load_tail(prefix)).is_confirmed = True

    async def adopt_names(self, intact_names: Sequence[str]) -> None:
        """List objects that have appeared on the disk without a PUT, as on a volume that was mounted late."""
        for name in intact_names:
            tail = self._tails.get(get_log_prefix(name) or "")
            if tail and name > tail.floor and name not in tail.names:
                await self.run_in_thread(self.disk.objects.sync_names, [name])
                # The object may have been deleted since the caller listed it.
                if name not in self.tombstones:
                    tail.add_name(name)

    def is_confirmed(self, prefix: str) -> bool:
        return prefix in self._tails and self._tails[prefix].is_confirmed

    def mark_damaged(self, names: Sequence[str]) -> None:
        if new_names := set(names) - self.damaged_names:
            logger.warning("%d objects are damaged, among them %s", len(new_names), min(new_names))
            self.damaged_names |= new_names

    async def run_in_thread(self, function: Callable[..., Result], *arguments: Any) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _record_missing_names(self, names: Sequence[str]) -> None:
        for name in names:
            if name in self.disk.objects and name not in self.tombstones:
                self.missing_names.add(name)
                self.has_missing_names.set()

    def _read_names(self, prefix: str, start_after: str) -> list[str]:
        return self.disk.objects.list_names(prefix, start_after, PAGE_NAME_COUNT)

    async def _load_tail(self, prefix: str) -> _LogTail:
        if prefix not in self._tails:
            # Of concurrent loads, only the first to end is used. No write has begun before that.
            self._tails.setdefault(prefix, await self.run_in_thread(self._read_tail, prefix))
        return self._tails[prefix]

    def _read_tail(self, prefix: str) -> _LogTail:
        tail = _LogTail()
        for name in self.disk.objects.list_highest_names(prefix, TAIL_NAME_COUNT + 1):
            tail.add_name(name)
        self.disk.objects.sync_names(tail.names)
        return tail
