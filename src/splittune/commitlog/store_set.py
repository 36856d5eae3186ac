"""Runs operations on the stores of one log, without waiting for a slow minority."""

import asyncio
import collections
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Any, TypeVar

import msgspec

from splittune.commitlog.format import LOG_PREFIX, NAME_PATTERN, find_history_epoch
from splittune.errors import NotLeaderError, ObjectLostError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.objects.interface import (
    Listing,
    ObjectStore,
    bills_requests,
    get_content,
    is_intact,
    seal_object,
)

MAX_STRAGGLER_COUNT = 64
"""A store is skipped while it has this many operations that nobody awaits, which bounds their memory."""
HEDGE_DELAY_SECONDS = 0.25
CLOSE_TIMEOUT_SECONDS = 0.5
MAX_SUSPECT_COUNT = 256

Result = TypeVar("Result")


class Member:
    """One store, with names relative to the log's prefix."""

    def __init__(self, store: ObjectStore, prefix: str, hidden_epochs: Collection[str]) -> None:
        self.store = store
        self.stragglers: set[asyncio.Future[Any]] = set()
        self._prefix = prefix
        self._hidden_epochs = hidden_epochs

    async def put_object(self, name: str, sealed: bytes) -> None:
        await self.store.put_object(self._prefix + name, sealed)

    async def put_log_object(self, name: str, sealed: bytes, start_after: str) -> Listing | None:
        """Return a listing of `log/` that follows the write, if that takes no further request."""
        if put_and_list := getattr(self.store, "put_and_list_objects", None):
            arguments = self._prefix + LOG_PREFIX, start_after and self._prefix + start_after
            return self._convert_listing(await put_and_list(self._prefix + name, sealed, *arguments))
        await self.put_object(name, sealed)
        return None

    async def get_content(self, name: str) -> bytes | None:
        """Return None if the object is missing or damaged."""
        sealed = await self.store.get_object(self._prefix + name)
        return bytes(get_content(sealed)) if sealed and is_intact(self._prefix + name, sealed) else None

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        arguments = self._prefix + prefix, start_after and self._prefix + start_after
        return self._convert_listing(await self.store.list_objects(*arguments))

    def _convert_listing(self, listing: Listing) -> Listing:
        names = (name.removeprefix(self._prefix) for name in listing.names)
        if self._hidden_epochs:
            names = (name for name in names if find_history_epoch(name) not in self._hidden_epochs)
        # Other programs leave files, such as the partial ones of a copy, which must not pass for claims.
        return msgspec.structs.replace(listing, names=list(filter(NAME_PATTERN.fullmatch, names)))

    async def delete_objects(self, names: Collection[str], required_name: str = "") -> None:
        await self.store.delete_objects(
            [self._prefix + name for name in sorted(names)], required_name and self._prefix + required_name
        )

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        await self.store.confirm_boot(self._prefix + prefix, boot_id)


class StoreSet:
    """The independent stores that hold one log under `prefix`, which is empty or ends with `/`."""

    def __init__(
        self,
        stores: Sequence[ObjectStore],
        prefix: str = "",
        hidden_epochs: Collection[str] = (),
        *,
        may_await_all: bool = False,
    ) -> None:
        """Listings omit the entries, packs and snapshots of `hidden_epochs`.

        With `may_await_all`, a reader prefers a decided tail to an early answer, which an election needs.
        """
        self.may_await_all = may_await_all
        assert stores and (not prefix or prefix.endswith("/"))
        self.members = [Member(store, prefix, hidden_epochs) for store in stores]
        self.prefix = prefix
        self.is_billed = any(map(bills_requests, stores))
        self.majority_count = len(stores) // 2 + 1
        self.suspect_names: collections.deque[str] = collections.deque(maxlen=MAX_SUSPECT_COUNT)
        """Objects that a read or a listing has missed. The leader's scrubber checks them first."""
        self.observe_blob: Callable[[str, bytes], None] = lambda name, content: None
        """Gets each blob that this process has stored."""
        self._read_count = 0

    def is_majority(self, members: Collection[Member]) -> bool:
        return len(members) >= self.majority_count

    def is_all(self, members: Collection[Member]) -> bool:
        return len(members) == len(self.members)

    def seal_object(self, name: str, content: bytes) -> bytes:
        return seal_object(self.prefix + name, content)

    async def gather_results(
        self,
        operation: Callable[[Member], Awaitable[Result]],
        is_sufficient: Callable[[dict[Member, Result]], bool],
        *,
        is_bulk: bool = False,
    ) -> dict[Member, Result]:
        """Run `operation` on each member, and return once the results suffice. The others continue.

        Only a majority can suffice. Raises `StoreUnavailableError` once that is impossible.
        """
        members = [member for member in self.members if len(member.stragglers) < MAX_STRAGGLER_COUNT]
        # Abandoned writes of blobs must not stop the log, so the skipped members are its last resort.
        skipped_members = [] if is_bulk else [member for member in self.members if member not in members]
        tasks: dict[asyncio.Future[Result], Member] = {}
        results: dict[Member, Result] = {}
        errors: list[StoreUnavailableError] = []

        def start_operations(members: list[Member]) -> None:
            for member in members:
                tasks[suppress_exception_log(asyncio.ensure_future(operation(member)))] = member

        def may_suffice() -> bool:
            return bool(tasks) and len(results) + len(tasks) >= self.majority_count

        try:
            start_operations(members)
            while True:
                if not may_suffice():
                    start_operations(skipped_members)
                    skipped_members = []
                    if not may_suffice():
                        break
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in tasks if task.done()]:
                    member = tasks.pop(task)
                    try:
                        results[member] = task.result()
                    except NotLeaderError:
                        raise
                    except StoreUnavailableError as error:
                        errors.append(error)
                if is_sufficient(results):
                    return results
        finally:
            _abandon_tasks(tasks)
        if len(self.members) == 1 and errors:
            raise errors[0]
        raise StoreUnavailableError(
            f"{len(results)} of {len(self.members)} stores answered, which is no quorum (a restarted "
            f"replica counts only if all answer){''.join(f'; {error}' for error in errors)}"
        )

    async def write_object(self, name: str, content: bytes) -> None:
        """Return once a majority has stored the object."""
        sealed = self.seal_object(name, content)
        await self.gather_results(
            lambda member: member.put_object(name, sealed), self.is_majority, is_bulk=True
        )

    async def read_object(self, name: str) -> bytes:
        """Return the content of the first intact copy. A missing object is an error, never an answer."""
        self._read_count += 1
        offset = self._read_count % len(self.members)
        remaining = sorted(
            self.members[offset:] + self.members[:offset], key=lambda member: len(member.stragglers)
        )
        tasks: dict[asyncio.Future[bytes | None], Member] = {}
        last_error = None
        try:
            while remaining or tasks:
                if remaining:
                    member = remaining.pop(0)
                    tasks[suppress_exception_log(asyncio.ensure_future(member.get_content(name)))] = member
                timeout = HEDGE_DELAY_SECONDS if remaining else None
                await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in tasks if task.done()]:
                    del tasks[task]
                    try:
                        if (content := task.result()) is not None:
                            return content
                    except StoreUnavailableError as error:
                        last_error = error
        finally:
            _abandon_tasks(tasks)
        if last_error:
            raise StoreUnavailableError(f"no reachable store has {self.prefix}{name}: {last_error}")
        self.suspect_names.append(name)
        raise self.create_loss_error(name)

    def create_loss_error(self, name: str) -> ObjectLostError:
        return ObjectLostError(
            f"the object {self.prefix}{name} is missing or damaged in every store; put an intact copy "
            "back, or restore a backup"
        )

    async def close(self) -> None:
        """Let the writes to a slow minority finish, and close the stores."""
        stragglers = [task for member in self.members for task in member.stragglers]
        if stragglers:
            await asyncio.wait(stragglers, timeout=CLOSE_TIMEOUT_SECONDS)
            for task in stragglers:
                task.cancel()
            await asyncio.wait(stragglers)
        for member in self.members:
            await member.store.close()


def _abandon_tasks(tasks: dict[Any, Member]) -> None:
    for task, member in tasks.items():
        member.stragglers.add(task)
        task.add_done_callback(member.stragglers.discard)
