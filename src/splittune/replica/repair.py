"""Keeps a member's disk complete and intact, with no operator.

Objects are immutable, so a copy from a peer is only a late PUT. It is safe at any time, and no commit or
election waits for it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Sequence

from splittune.errors import StoreUnavailableError
from splittune.objects.interface import is_intact
from splittune.objects.replica_client import ReplicaClient
from splittune.replica.member import Member

logger = logging.getLogger(__name__)

MIN_PASS_INTERVAL_SECONDS = 1.0
MAX_PAUSE_SECONDS = 5.0
IDLE_RATIO = 19
"""While nothing is missing or damaged, the comparison and the scrub each run for a twentieth of the time."""
MAX_COPY_COUNT = 8
"""Objects that are copied at the same time."""
_SCRUB_NAME_COUNT = 100


def _compute_pause(busy_seconds: float) -> float:
    """The limit keeps a disk or a peer that stalled once from suspending the repair."""
    return min(IDLE_RATIO * busy_seconds, MAX_PAUSE_SECONDS)


class Repairer:
    def __init__(self, member: Member, peers: Sequence[ReplicaClient]) -> None:
        self._member = member
        self._peers = peers
        self.peer_errors = dict.fromkeys(peers, "not yet compared")
        """Why the latest comparison with a peer failed."""
        self.missing_counts = dict.fromkeys(peers, 0)
        """The objects of each peer that the current comparison has yet to copy."""
        self.lost_names: set[str] = set()
        """Damaged objects of which no peer has an intact copy either."""
        self.copied_count = 0
        self.scrub_count = 0

    async def repair_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer in self._peers:
                tasks.create_task(self._compare_forever(peer))
            tasks.create_task(self._scrub_forever())
            tasks.create_task(self._replace_damaged_forever())

    async def _compare_forever(self, peer: ReplicaClient) -> None:
        while True:
            pause_seconds = 0.0
            try:
                pause_seconds = await self._compare_names(peer)
                self.peer_errors.pop(peer, None)
            except (OSError, StoreUnavailableError) as error:
                if self.peer_errors.get(peer) != str(error):
                    logger.warning("cannot repair from %s: %s", peer.address, error)
                self.peer_errors[peer] = str(error)
            self.missing_counts[peer] = 0
            await asyncio.sleep(max(pause_seconds, MIN_PASS_INTERVAL_SECONDS))

    async def _compare_names(self, peer: ReplicaClient) -> float:
        """Copy what only the peer has, and delete what it has deleted. Return the pause that is due."""
        start_after = ""
        while True:
            start_time = time.monotonic()
            # The own disk is read later, so that it has most of the writes that are in progress.
            pages = [await peer.list_page("", start_after), await self._member.list_page("", start_after)]
            listing_seconds = time.monotonic() - start_time
            last_name = min((page.listing.names[-1] for page in pages if not page.is_last), default=None)
            peer_names, own_names = (
                {name for name in page.listing.names if last_name is None or name <= last_name}
                for page in pages
            )
            if (surplus_names := sorted(own_names - peer_names)) and (
                deleted_names := await peer.select_deleted_names(surplus_names)
            ):
                await self._member.delete_objects(deleted_names)
            missing_names = peer_names - own_names - self._member.tombstones.keys()
            self.missing_counts[peer] = len(missing_names)
            # The two comparisons start at opposite ends, so that they share the work.
            ordered_names = sorted(missing_names, reverse=peer is self._peers[0])
            copied_count = len(missing_names) - len(await self._copy_objects(ordered_names, [peer]))
            self.missing_counts[peer] = 0
            pause_seconds = _compute_pause(listing_seconds) if copied_count < MAX_COPY_COUNT else 0.0
            if last_name is None:
                return pause_seconds
            await asyncio.sleep(pause_seconds)
            start_after = last_name

    async def _scrub_forever(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                await self._scrub_objects()
                self.scrub_count += 1
            await asyncio.sleep(MIN_PASS_INTERVAL_SECONDS)

    async def _scrub_objects(self) -> None:
        member, start_after = self._member, ""
        while names := (await member.list_page("", start_after)).listing.names:
            for start in range(0, len(names), _SCRUB_NAME_COUNT):
                start_time, batch = time.monotonic(), names[start : start + _SCRUB_NAME_COUNT]
                damaged_names = await member.run_in_thread(member.disk.find_damaged_names, batch)
                member.mark_damaged(damaged_names)
                await member.adopt_names([name for name in batch if name not in member.damaged_names])
                # Damage is seldom confined to one file, so the scrub hurries once it has found some.
                if not member.damaged_names - self.lost_names:
                    await asyncio.sleep(_compute_pause(time.monotonic() - start_time))
            start_after = names[-1]

    async def _replace_damaged_forever(self) -> None:
        while True:
            await asyncio.sleep(MIN_PASS_INTERVAL_SECONDS)
            with contextlib.suppress(OSError, StoreUnavailableError):
                failures = await self._copy_objects(sorted(self._member.damaged_names), self._peers)
                lost_names = {name for name, has_all_replies in failures.items() if has_all_replies}
                if new_names := lost_names - self.lost_names:
                    logger.error("no member has an intact copy of %s", ", ".join(sorted(new_names)[:5]))
                self.lost_names = lost_names

    async def _copy_objects(self, names: Collection[str], peers: Sequence[ReplicaClient]) -> dict[str, bool]:
        """Return each name without an intact copy, and whether all `peers` replied. Raises if none does."""
        remaining_names, failures = iter(names), {}
        reachable_peers = list(peers)

        async def copy_remaining_objects() -> None:
            for name in remaining_names:
                if not await self._copy_object(name, reachable_peers):
                    failures[name] = len(reachable_peers) == len(peers)

        workers = (copy_remaining_objects() for _ in range(MAX_COPY_COUNT))
        for result in await asyncio.gather(*workers, return_exceptions=True):
            if result is not None:
                raise result
        return failures

    async def _copy_object(self, name: str, reachable_peers: list[ReplicaClient]) -> bool:
        """Return whether the member no longer needs the object. Removes a peer that fails from the list."""
        member = self._member
        if await member.run_in_thread(member.disk.has_intact_object, name):
            member.damaged_names.discard(name)
            return True
        for peer in list(reachable_peers):
            try:
                sealed = await peer.get_object(name)
            except StoreUnavailableError:
                if peer in reachable_peers:
                    reachable_peers.remove(peer)
                if not reachable_peers:
                    raise
                continue
            if sealed is not None and await member.run_in_thread(is_intact, name, sealed):
                await member.put_object(name, sealed)
                self.copied_count += 1
                if name in member.tombstones:
                    await member.delete_objects([name])
                return True
        return False
