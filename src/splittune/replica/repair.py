"""Keeps a member's disk complete and intact, with no operator, and knows how complete it is.

Objects are immutable, so a copy from a peer is only a late PUT. It is safe at any time, and no commit or
election waits for it. A member compares all names with a peer once, and then asks only for its additions.
"""

import asyncio
import contextlib
import dataclasses
import logging
import math
import time
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from splittune.errors import StoreUnavailableError
from splittune.futures import run_until_first_ends, suppress_exception_log
from splittune.objects.interface import is_intact
from splittune.objects.replica_client import ReplicaClient
from splittune.replica.disk import get_log_prefix
from splittune.replica.member import Member

logger = logging.getLogger(__name__)

MAX_LAG_SECONDS = 2.0
"""A healthy member has every object that was committed this long ago."""
POLL_INTERVAL_SECONDS = 0.2
COPY_DELAY_SECONDS = 0.2
"""An object that a peer has just stored is usually on its way from its writer."""
PAGE_INTERVAL_SECONDS = 2.0
"""The comparison of all names continues at this pace, to find deletions and copies that were damaged."""
RETRY_INTERVAL_SECONDS = 1.0
MAX_BACKLOG_GROWTH_COUNT = 100_000
"""While the own disk hangs, the additions accumulate. A new comparison omits those that are deleted."""
BATCH_NAME_COUNT = 64
BATCH_COUNT = 4
"""Copied from each peer at the same time."""


class Checkpoint(NamedTuple):
    """A peer's objects at one time."""

    time: float = -math.inf
    entry_names: dict[str, str] = {}  # noqa: RUF012
    """The highest one of each log. The dictionary is never changed."""
    is_sufficient: bool = False
    """Whether each committed object was then on that peer or on this member, whatever either had lost."""


class _MissingObject(NamedTuple):
    checkpoint: Checkpoint
    """The peer's last one without the object."""
    discovery_time: float


@dataclasses.dataclass
class _Comparison:
    """What is known about one peer. It is discarded after any error, and once the own disk loses a file."""

    checkpoint: Checkpoint = dataclasses.field(default_factory=Checkpoint)
    entry_names: dict[str, str] = dataclasses.field(default_factory=dict)
    missing_objects: OrderedDict[str, _MissingObject] = dataclasses.field(default_factory=OrderedDict)
    is_discarded: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)

    def find_copied_checkpoint(self) -> Checkpoint:
        return next(iter(self.missing_objects.values()), self).checkpoint


class Repairer:
    def __init__(self, member: Member, peers: Sequence[ReplicaClient]) -> None:
        self._member = member
        self._comparisons = {peer: _Comparison() for peer in peers}
        self._copying_names: set[str] = set()
        self._deleted_names: set[str] = set()
        self.peer_errors = dict.fromkeys(peers, "not yet compared")
        """Why the latest comparison with a peer failed."""
        self._loss_time = time.monotonic()
        """The member may lack any object that it has acknowledged before this time."""
        self._complete_time = -math.inf
        """Of its latest checkpoint since then."""
        self.lost_names: set[str] = set()
        """Damaged objects of which no peer has an intact copy either."""
        self.copied_count = 0

    def find_checkpoint(self) -> Checkpoint:
        """Return the latest checkpoint before which this member has every committed object.

        Such an object has reached two members. So one peer suffices, unless either has lost objects since.
        """
        checkpoints = [comparison.find_copied_checkpoint() for comparison in self._comparisons.values()]
        candidates = [checkpoint for checkpoint in checkpoints if checkpoint.is_sufficient]
        candidates.append(min(checkpoints, key=lambda item: item.time))
        checkpoint = max(candidates, key=lambda item: item.time)
        self._complete_time = max(self._complete_time, checkpoint.time)
        return checkpoint

    def measure_lag_seconds(self) -> float:
        """Return the age of the latest checkpoint, or infinity without one or with damaged objects."""
        if not self._member.damaged_names <= self.lost_names:
            return math.inf
        self.find_checkpoint()
        return time.monotonic() - self._complete_time

    def count_missing_objects(self) -> int:
        return max(len(comparison.missing_objects) for comparison in self._comparisons.values())

    def has_overdue_objects(self) -> bool:
        """Return whether any peer, complete or not, has an object that this member has lacked for long."""
        return any(
            time.monotonic() > next(iter(item.missing_objects.values())).discovery_time + MAX_LAG_SECONDS
            for item in self._comparisons.values()
            if item.missing_objects
        )

    def restart_comparisons(self) -> None:
        """Call it when the disk has lost files."""
        self._loss_time, self._complete_time = time.monotonic(), -math.inf
        for peer in self._comparisons:
            self._discard_comparison(peer)

    async def repair_forever(self) -> None:
        await run_until_first_ends(
            *map(self._repair_from_peer, self._comparisons),
            self._replace_damaged_forever(),
            self._delete_forever(),
        )

    def _discard_comparison(self, peer: ReplicaClient) -> None:
        self._comparisons[peer].is_discarded.set()
        self._comparisons[peer] = _Comparison()

    async def _repair_from_peer(self, peer: ReplicaClient) -> None:
        while True:
            comparison = self._comparisons[peer]
            try:
                await run_until_first_ends(
                    self._follow_peer(peer, comparison),
                    self._copy_missing_forever(peer, comparison),
                    comparison.is_discarded.wait(),
                )
            except (OSError, StoreUnavailableError) as error:
                if self.peer_errors.get(peer) != str(error):
                    logger.warning("cannot repair from %s: %s", peer.address, error)
                self.peer_errors[peer] = str(error)
                self._discard_comparison(peer)
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            else:
                self._discard_comparison(peer)

    async def _follow_peer(self, peer: ReplicaClient, comparison: _Comparison) -> None:
        """Return once all names must be compared again."""
        cursor = (await peer.list_added_names("")).cursor
        start_after = await self._compare_page(peer, comparison, "")
        while start_after:
            start_after = await self._compare_page(peer, comparison, start_after)
        page_time = time.monotonic()
        max_missing_count = len(comparison.missing_objects) + MAX_BACKLOG_GROWTH_COUNT
        while len(comparison.missing_objects) <= max_missing_count:
            start_time = time.monotonic()
            added = await peer.list_added_names(cursor)
            if added.names is None:
                return
            self._record_names(comparison, added.names)
            # Until this member has been complete, the peer must also have what this member may have lost.
            min_time = self._loss_time if self._complete_time < self._loss_time else -math.inf
            is_sufficient = start_time - added.lag_seconds > min_time
            comparison.checkpoint = Checkpoint(start_time, dict(comparison.entry_names), is_sufficient)
            cursor = added.cursor
            self.peer_errors.pop(peer, None)
            if start_time > page_time + PAGE_INTERVAL_SECONDS:
                start_after = await self._compare_page(peer, comparison, start_after, is_repeated=True)
                page_time = time.monotonic()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _compare_page(
        self, peer: ReplicaClient, comparison: _Comparison, start_after: str, *, is_repeated: bool = False
    ) -> str:
        """Record what only the peer has, and delete what it has deleted. Return the next start, or ""."""
        pages = [await peer.list_page("", start_after), await self._member.list_page("", start_after)]
        last_name = min((page.listing.names[-1] for page in pages if not page.is_last), default="")
        peer_names, own_names = (
            [name for name in page.listing.names if name <= last_name] if last_name else page.listing.names
            for page in pages
        )
        self._record_names(
            comparison, sorted(set(peer_names).difference(own_names)) if is_repeated else peer_names
        )
        if (surplus_names := sorted(set(own_names).difference(peer_names))) and (
            deleted_names := await peer.select_deleted_names(surplus_names)
        ):
            self._member.tombstones.update(dict.fromkeys(deleted_names))
            self._deleted_names.update(deleted_names)
        return last_name

    async def _delete_forever(self) -> None:
        """Freeing many large files takes seconds, during which the peers' additions must be followed."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            # After `clear_tombstones`, a name may be written again.
            names = sorted(name for name in self._deleted_names if name in self._member.tombstones)
            self._deleted_names.clear()
            if names:
                with contextlib.suppress(OSError):
                    await self._member.delete_objects(names)

    def _record_names(self, comparison: _Comparison, peer_names: Iterable[str]) -> None:
        missing_object = _MissingObject(comparison.checkpoint, time.monotonic())
        for name in peer_names:
            if self._is_missing(name):
                comparison.missing_objects.setdefault(name, missing_object)
            if name.endswith(".entry") and (prefix := get_log_prefix(name)):
                comparison.entry_names[prefix] = max(name, comparison.entry_names.get(prefix, ""))

    def _is_missing(self, name: str) -> bool:
        return name not in self._member.disk.objects and name not in self._member.tombstones

    async def _copy_missing_forever(self, peer: ReplicaClient, comparison: _Comparison) -> None:
        while True:
            if not (names := self._select_due_names(comparison)):
                await asyncio.sleep(COPY_DELAY_SECONDS / 2)
                continue
            self._copying_names.update(names)
            try:
                await self._copy_objects(peer, names)
            finally:
                self._copying_names.difference_update(names)
            # The others have been deleted from the peer, or are damaged there.
            for name in names:
                del comparison.missing_objects[name]

    def _select_due_names(self, comparison: _Comparison) -> list[str]:
        """Also forget the objects before them that have arrived."""
        due_names, arrived_names = list[str](), []
        max_discovery_time = time.monotonic() - COPY_DELAY_SECONDS
        for name, missing_object in comparison.missing_objects.items():
            if not self._is_missing(name):
                arrived_names.append(name)
            elif missing_object.discovery_time > max_discovery_time:
                break
            elif name not in self._copying_names and name not in self._member.pending_names:
                due_names.append(name)
                if len(due_names) == BATCH_COUNT * BATCH_NAME_COUNT:
                    break
        for name in arrived_names:
            del comparison.missing_objects[name]
        return due_names

    async def _replace_damaged_forever(self) -> None:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            with contextlib.suppress(OSError):
                await self._replace_damaged_objects()

    async def _replace_damaged_objects(self) -> None:
        member, has_all_replies = self._member, True
        names = sorted(member.damaged_names)
        if names:
            # A read error may have been transient, or for an object that does not exist or is deleted.
            def is_damaged(name: str) -> bool:
                return name in member.disk.objects and not member.disk.has_intact_object(name)

            member.damaged_names.difference_update(
                await member.run_in_thread(lambda: [name for name in names if not is_damaged(name)])
            )
        for peer in sorted(self._comparisons, key=self.peer_errors.__contains__):
            try:
                await self._copy_objects(peer, [name for name in names if name in member.damaged_names])
            except StoreUnavailableError:
                has_all_replies = False
        lost_names = member.damaged_names.intersection(names if has_all_replies else ())
        if new_names := lost_names - self.lost_names:
            logger.error("no member has an intact copy of %s", ", ".join(sorted(new_names)[:5]))
        self.lost_names = lost_names

    async def _copy_objects(self, peer: ReplicaClient, names: Sequence[str]) -> None:
        """Store each of `names` of which `peer` has an intact copy."""
        batch_size = max(min(BATCH_NAME_COUNT, -(-len(names) // BATCH_COUNT)), 1)
        batches = (names[start : start + batch_size] for start in range(0, len(names), batch_size))

        async def copy_batches() -> None:
            for batch in batches:
                while batch := [name for name in batch if self._is_needed(name)]:
                    objects = await peer.get_objects(batch)
                    batch = batch[len(objects) :]
                    # After a cancellation, the member must still list what the thread writes.
                    write = suppress_exception_log(asyncio.ensure_future(self._store_copies(objects)))
                    await asyncio.wait([write])
                    write.result()

        workers = (copy_batches() for _ in range(BATCH_COUNT))
        for result in await asyncio.gather(*workers, return_exceptions=True):
            if result:
                raise result

    def _is_needed(self, name: str) -> bool:
        return self._is_missing(name) or name in self._member.damaged_names

    async def _store_copies(self, objects: dict[str, bytes]) -> None:
        member = self._member
        intact_objects = await member.run_in_thread(
            lambda: {name: sealed for name, sealed in objects.items() if is_intact(name, sealed)}
        )
        await member.put_objects(intact_objects)
        self.copied_count += len(intact_objects)
        if deleted_names := [name for name in intact_objects if name in member.tombstones]:
            await member.delete_objects(deleted_names)
