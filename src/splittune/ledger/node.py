"""One process's copy of the ledger: it follows the log, and may lead it."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Any, NoReturn, TypeVar

from splittune.commitlog import LogFollower, LogLeader, LogPosition, StoreSet, read_blob, read_tip, write_blob
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogNotFoundError,
    NotLeaderError,
    SplittuneError,
    StoreUnavailableError,
)
from splittune.futures import suppress_exception_log
from splittune.ledger.operations import Operation, OperationKind
from splittune.ledger.operations.routing import call_on_state
from splittune.ledger.paging import archive_excess, run_with_loads
from splittune.ledger.phone_state import HistoriesNotLoadedError
from splittune.ledger.records import RunState
from splittune.ledger.run_state import BlobsNotLoadedError
from splittune.ledger.state import LedgerState
from splittune.ledger.writer import StateWriter

MAINTENANCE_INTERVAL_SECONDS = 0.25
MAX_POSITION_AGE_SECONDS = 2.0
"""A follower catches up before it names a blob after an older position, which the leader might refuse."""

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
Call = tuple[Operation[..., Any], bytes, Sequence[Any]]
"""An operation, the ID of its run, and its arguments."""


class LedgerNode:
    """Use it on one event loop. When it stops leading, it drops its state and becomes a new follower."""

    def __init__(
        self,
        stores: StoreSet,
        run_id: bytes,
        manifest: bytes | None = None,
        watermarks: Iterable[LogPosition] = (),
        timeout_seconds: float | None = None,
    ) -> None:
        """It refuses a log whose run `run_id` has another `manifest`. `timeout_seconds` limits a commit."""
        self.stores = stores
        self.run_id = run_id
        self._manifest = manifest
        self.has_served_client: Callable[[], bool] = lambda: True
        """False for an aggregator that has no watermark from this log since its start."""
        self._timeout_seconds = timeout_seconds
        self._follower_lock = asyncio.Lock()
        self._leader_task: asyncio.Task[NoReturn] | None = None
        self._watermarks = list(watermarks)
        self._become_follower()

    def _become_follower(self) -> None:
        self.state = LedgerState()
        self.follower = LogFollower(self.stores, self.state, self._watermarks)
        self._writer: StateWriter | None = None
        self._catch_up_time = -math.inf

    @property
    def leader(self) -> LogLeader | None:
        return self._writer.leader if self._writer else None

    @property
    def is_leader(self) -> bool:
        return self._writer is not None

    @property
    def has_state(self) -> bool:
        """False until the first `catch_up`, and again after it has stopped leading."""
        return self._catch_up_time > -math.inf

    @property
    def position(self) -> LogPosition:
        """The last entry that it knows to be committed. It needs `has_state`."""
        return (self.leader or self.follower).position

    @property
    def lost_names(self) -> set[str]:
        return (self.leader or self.follower).lost_names

    def contains_position(self, position: LogPosition) -> bool:
        return (self.leader or self.follower).contains_position(position)

    def may_be_old_copy(self, *, is_serving_client: bool = False) -> bool:
        """Whether the deployment or all its live runs are halted, or no client has accepted the log yet.

        Its watermarks would then halt the intact store, and its deletions reach a merged one.
        """
        run_states = {run.run.lifecycle.state for run in self.state.live_runs.values()}
        is_halted = bool(self.state.deployment.status.halt_reason) or run_states == {RunState.HALTED}
        return is_halted or not (is_serving_client or self.has_served_client())

    async def catch_up(self) -> bool:
        """Apply the committed entries. Return whether they have all that was acknowledged before the call."""
        async with self._follower_lock:
            if self._writer:
                return True
            start_time = time.monotonic()
            with self._report_missing_log():
                is_complete = await self.follower.catch_up()
            self._check_manifest()
            self._catch_up_time = start_time
            return is_complete

    async def apply_entries(self, contents: Sequence[bytes], leader_position: LogPosition) -> bool:
        """Apply a leader's `list_recent_entries`. Return False if `catch_up` must read the rest."""
        async with self._follower_lock:
            if self._writer or not self.has_state:
                return False
            self.follower.apply_committed_entries(contents)
            self._check_manifest()
            if is_complete := self.follower.contains_position(leader_position):
                self._catch_up_time = time.monotonic()
            return is_complete

    async def claim_leadership(self, address: str = "", failed_epoch: str | None = None) -> None:
        """Fence every earlier leader. It is safe at any time. Raises NotLeaderError after a lost race."""
        if not self.has_state:
            await self.catch_up()
        async with self._follower_lock:
            if self._writer is None:
                leader = await self.follower.claim(address, failed_epoch=failed_epoch)
                self._writer = StateWriter(self.state, leader)
                summary = self.state.deployment.summary
                # A closed log must have no record that the next store lacks.
                if summary.format_5_run_id and not summary.status.moved_to:
                    self._writer.apply(LedgerState.end_format_5)
                    leader.request_snapshot()
                self._leader_task = suppress_exception_log(asyncio.create_task(self._lead(self._writer)))
                self._leader_task.add_done_callback(self._forget_leader_task)

    async def run_leader(self) -> NoReturn:
        """Wait until it has stopped leading, and raise the reason: NotLeaderError or LedgerRollbackError."""
        if task := self._leader_task:
            await asyncio.wait([task])
            task.result()
        raise NotLeaderError("this process does not lead the ledger")

    async def resign(self) -> None:
        """Stop leading at once. The outcome of the waiting calls is unknown."""
        if self._writer:
            await self._stop_leading(self._writer)

    async def close(self) -> None:
        await self.resign()
        await self.stores.close()

    async def call(self, function: Callable[..., Result], *args: Any, run_id: bytes = b"") -> Result:
        """Call `function` on the leader's state, and return or raise only once the log covers the outcome.

        An operation of the kind PEEK returns at once.
        """
        writer = self._require_writer()
        run = functools.partial(writer.apply, function, *args, run_id=run_id)
        try:
            result = await run_with_loads(self.stores, writer.state, run)
        except SplittuneError as error:
            if not isinstance(error, StoreUnavailableError):
                await self._commit(writer)
            raise
        if not (isinstance(function, Operation) and function.kind is OperationKind.PEEK):
            await self._commit(writer)
        return result

    async def call_batch(self, calls: Sequence[Call]) -> list[Any]:
        """Do `call` for each of `calls`, and commit once. Return the result or the exception of each."""
        writer = self._require_writer()
        results: list[Any] = []
        loads = {}
        for index, (operation, run_id, args) in enumerate(calls):
            run = functools.partial(writer.apply, operation, *args, run_id=run_id)
            try:
                results.append(run())
            except Exception as error:
                results.append(error)
                if isinstance(error, HistoriesNotLoadedError | BlobsNotLoadedError):
                    loads[index] = run_with_loads(self.stores, writer.state, run)
        load_results = await asyncio.gather(*loads.values(), return_exceptions=True)
        for index, result in zip(loads, load_results, strict=True):
            results[index] = result
        await self._commit(writer)
        return results

    def apply(self, function: Callable[..., Result], *args: Any, run_id: bytes = b"") -> Result:
        """Like `call`, for a function that needs no history. `confirm_leadership` must follow at once."""
        return self._require_writer().apply(function, *args, run_id=run_id)

    async def confirm_leadership(self) -> None:
        """Return once the present state is committed, and no other leader preceded this call."""
        await self._commit(self._require_writer())

    async def read_locally(self, function: Callable[..., Result], *args: Any, run_id: bytes = b"") -> Result:
        """Call a function that records no event, on what this node has applied. Nothing confirms it."""
        if not self.has_state:
            await self.catch_up()
        self.state.lost_names = self.lost_names
        run = functools.partial(call_on_state, self.state, function, run_id, args)
        return await run_with_loads(self.stores, self.state, run)

    async def read_blobs(self, names: Sequence[str]) -> list[bytes]:
        return await asyncio.gather(*(read_blob(self.stores, name) for name in names))

    async def write_blobs(self, contents: Sequence[bytes]) -> list[str]:
        """Return their names. A blob is deleted unless an operation soon refers to it."""
        index = await self._find_recent_index()
        return await asyncio.gather(*(write_blob(self.stores, content, index) for content in contents))

    async def _find_recent_index(self) -> int:
        if not self.has_state:
            # An operator's command stores a new run's files without loading the state.
            with self._report_missing_log():
                return (await read_tip(self.stores, include_packs=True)).index
        if not self._writer and time.monotonic() > self._catch_up_time + MAX_POSITION_AGE_SECONDS:
            await self.catch_up()
        return self.position.index

    def _forget_leader_task(self, task: asyncio.Task[NoReturn]) -> None:
        """Its exception's traceback would keep the former state in memory."""
        if self._leader_task is task:
            self._leader_task = None

    def _require_writer(self) -> StateWriter:
        if self._writer is None:
            raise NotLeaderError("this process does not lead the ledger")
        return self._writer

    async def _commit(self, writer: StateWriter) -> None:
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await writer.leader.commit()
        except TimeoutError:
            raise StoreUnavailableError(
                f"the store did not confirm a commit within timeout_seconds={self._timeout_seconds:g}"
            ) from None
        except (NotLeaderError, LedgerRollbackError):
            await self._stop_leading(writer)
            raise

    async def _lead(self, writer: StateWriter) -> NoReturn:
        tasks = [
            asyncio.create_task(coroutine)
            for coroutine in (
                writer.leader.wait_until_stopped(),
                self._repeat_task(writer, archive_excess),
                self._repeat_task(writer, _write_due_snapshot),
                self._repeat_task(writer, self._restrict_collection_of_old_copy),
            )
        ]
        try:
            await asyncio.gather(*map(suppress_exception_log, tasks))
            raise NotLeaderError("this process has stopped leading the ledger")
        finally:
            for task in tasks:
                task.cancel()
            await self._stop_leading(writer)

    async def _repeat_task(
        self, writer: StateWriter, run_task: Callable[[StateWriter], Awaitable[None]]
    ) -> None:
        has_failed = False
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            writer.require_consistency()
            try:
                await run_task(writer)
                has_failed = False
            except StoreUnavailableError as error:
                if not has_failed and not isinstance(error, NotLeaderError):
                    logger.warning("the ledger's maintenance is retried: %s", error)
                has_failed = True

    async def _restrict_collection_of_old_copy(self, writer: StateWriter) -> None:
        """To an old copy, the live blobs of a returning replica look unreferenced."""
        writer.leader.is_collection_restricted = self.may_be_old_copy()

    async def _stop_leading(self, writer: StateWriter) -> None:
        if self._writer is writer:
            self._watermarks = [writer.leader.position]
            self._become_follower()
        await writer.leader.close()

    def _check_manifest(self) -> None:
        if self._manifest is not None and (found := self.state.runs.get(self.run_id)):
            require_manifest(self.run_id, found.run.header.manifest, self._manifest)

    @contextlib.contextmanager
    def _report_missing_log(self) -> Iterator[None]:
        try:
            yield
        except LogNotFoundError:
            raise LedgerRollbackError(
                f"the store holds no run {self.run_id.hex()}: it is old or its url is wrong"
            ) from None


async def _write_due_snapshot(writer: StateWriter) -> None:
    if writer.leader.is_snapshot_due:
        await writer.leader.write_snapshot(writer.state.cut_snapshot())


def require_manifest(run_id: bytes, stored_manifest: bytes, manifest: bytes) -> None:
    if stored_manifest != manifest:
        raise ConfigurationError(
            f"phone/manifest.json differs from the manifest of run {run_id.hex()} in the store; "
            "a run's settings cannot change, so restore the file that `init` wrote"
        )
