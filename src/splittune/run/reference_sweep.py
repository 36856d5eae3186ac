"""Deletes from a cache store the references that the ledger shows to be obsolete.

The sweep needs no record of who wrote what, so it also finds late uploads and the content of old disks.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NoReturn

import msgspec

from splittune.errors import SplittuneError
from splittune.files import DECODE_ERRORS
from splittune.ledger.operations import deployment, enrolment, phones
from splittune.ledger.records import DeploymentView, RunState
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheStore, delete_prefix
from splittune.objects.interface import bills_requests
from splittune.references.names import ReferenceOwner, build_phone_prefix, parse_reference_name
from splittune.references.pages import list_page_ids

MIN_PAUSE_SECONDS = 0.1
MAX_PAUSE_SECONDS = 1.0
IDLE_RATIO = 19
"""Between these pauses, a pass takes a twentieth of the time, since a member's listings delay its commits."""
IDLE_PAUSE_COUNT = 15
"""The pauses after each page of a bucket, while the log is as it was before the last complete pass."""
MAX_ORDERS_PER_PAGE = 256
CURSOR_NAME = "applied-orders"

CallOperation = Callable[..., Awaitable[Any]]
"""Takes an operation, a run ID and the operation's arguments."""


class ReferenceSweep:
    """Any number of sweeps may work on one store."""

    def __init__(self, store: CacheStore, log_id: bytes, call_operation: CallOperation) -> None:
        self._store = store
        self._log_id = log_id
        self._prefix = f"{log_id.hex()}/"
        self._call_operation = call_operation
        self._start_after = ""
        self._cursor = (0, 0)
        """The ledger's generation, and the number of its revocations that have been applied."""
        self._pass_log_index = self._swept_log_index = -1
        """When the current pass began, and the last complete one."""

    async def sweep_forever(self, is_enabled: Callable[[], bool] = lambda: True) -> NoReturn:
        while True:
            start_time, pause_seconds = time.monotonic(), MAX_PAUSE_SECONDS
            with contextlib.suppress(SplittuneError):
                if is_enabled() and await self._sweep_page_when_due():
                    pause_seconds = max(IDLE_RATIO * (time.monotonic() - start_time), MIN_PAUSE_SECONDS)
            await asyncio.sleep(min(pause_seconds, MAX_PAUSE_SECONDS))

    async def _sweep_page_when_due(self) -> bool:
        if not bills_requests(self._store):
            return await self.sweep_page()
        for _ in range(IDLE_PAUSE_COUNT):
            if (index := await self._call_operation(deployment.peek_log_index, b"")) != self._swept_log_index:
                break
            await asyncio.sleep(MAX_PAUSE_SECONDS)
        self._pass_log_index = self._pass_log_index if self._start_after else index
        try:
            has_pages = await self.sweep_page()
        except SplittuneError:
            self._pass_log_index = self._swept_log_index = -1
            raise
        self._swept_log_index = self._swept_log_index if has_pages else self._pass_log_index
        return has_pages

    async def sweep_page(self) -> bool:
        """Return whether the pass has further pages."""
        names = await self._store.list_page(self._prefix, self._start_after)
        self._start_after = names[-1] if len(names) == CACHE_PAGE_NAME_COUNT else ""
        owners = {name: owner for name in names if (owner := parse_reference_name(name))}
        if owners:
            # A reference is written after its step's commit, so the ledger now has the steps of all `names`.
            view = await self._call_operation(deployment.read_deployment_view, b"")
            # An overloaded member refuses the cursor's transfer, but still lists and deletes.
            with contextlib.suppress(SplittuneError):
                await self._apply_orders(view)
            owners_by_run = defaultdict(list)
            for owner in owners.values():
                owners_by_run[owner.run_id].append(owner)
            obsolete_owners = set()
            for run_id, run_owners in owners_by_run.items():
                if run_id not in view.runs or view.runs[run_id].run_state is RunState.SEALED:
                    obsolete_owners.update(run_owners)
                else:
                    # A run that has lost an object must not block the deletions in the others.
                    with contextlib.suppress(SplittuneError):
                        obsolete_owners.update(await self._select_finished(run_owners))
            if obsolete_names := [name for name, owner in owners.items() if owner in obsolete_owners]:
                await self._store.delete_objects(obsolete_names)
        return bool(self._start_after)

    async def _select_finished(self, owners: Sequence[ReferenceOwner]) -> list[ReferenceOwner]:
        """Of one run. The ledger counts a revoked phone as finished."""
        run_id, phone_ids = owners[0].run_id, list({owner.phone_id for owner in owners})
        finished_ids = await self._call_operation(phones.peek_finished_phones, run_id, phone_ids)
        if not finished_ids:
            return []
        active_batches = await self._call_operation(phones.peek_active_batches, run_id, list(finished_ids))
        resumed_ids = {phone_id for phone_id, _ in active_batches}
        active_batches |= {(key, page_id) for key in resumed_ids for page_id in list_page_ids(run_id)}
        return [
            owner
            for owner in owners
            if owner.phone_id in finished_ids and (owner.phone_id, owner.batch_id) not in active_batches
        ]

    async def _apply_orders(self, view: DeploymentView) -> None:
        """Delete newly revoked phones without waiting for the pass, and those of `delete-references`.

        The cursor is in the cache store, so that it returns to its old value together with an old disk.
        """
        end_cursor = (view.generation, view.revocation_count)
        if self._cursor == end_cursor:
            return
        cursors = [self._cursor]
        with contextlib.suppress(*DECODE_ERRORS):
            content = await self._store.get_object(self._prefix + CURSOR_NAME)
            cursors.append(msgspec.json.decode(content or b"", type=tuple[int, int]))
        start_index = max(
            (item[1] for item in cursors if (view.generation, 0) <= item <= end_cursor), default=0
        )
        orders = await self._call_operation(enrolment.list_revocations, b"", start_index, MAX_ORDERS_PER_PAGE)
        for order in orders:
            await delete_prefix(self._store, build_phone_prefix(self._log_id, order.phone_id))
        self._cursor = (view.generation, start_index + len(orders))
        if orders:
            await self._store.put_object(self._prefix + CURSOR_NAME, msgspec.json.encode(self._cursor))
