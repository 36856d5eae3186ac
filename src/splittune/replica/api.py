"""The requests for a member's objects."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import msgspec

from splittune.errors import StoreUnavailableError
from splittune.objects.interface import is_intact
from splittune.objects.limits import MAX_OBJECT_BYTES
from splittune.objects.replica_protocol import AddedNames, MemberStatus, Method
from splittune.replica.disk import get_log_prefix
from splittune.replica.member import Member
from splittune.replica.server import Call, Route

MAX_BULK_TRANSFER_COUNT = 24
"""Requests that use the disk at the same time. Those for a log's entries and claims do not count."""
_MIN_THREADED_CHECKSUM_BYTES = 2**17


class MemberApi:
    def __init__(
        self, member: Member, get_status: Callable[[], MemberStatus], measure_lag_seconds: Callable[[], float]
    ) -> None:
        self._member = member
        self._get_status = get_status
        self._measure_lag_seconds = measure_lag_seconds
        self._free_transfers = asyncio.Semaphore(MAX_BULK_TRANSFER_COUNT)
        self.write_times: dict[str, float] = {}
        """When a client last wrote to each log."""
        self.routes = {
            Method.PUT: Route(self._put_object, MAX_OBJECT_BYTES),
            Method.PUT_AND_LIST: Route(self._put_and_list_objects, MAX_OBJECT_BYTES),
            Method.GET: Route(self._get_object),
            Method.GET_BATCH: Route(self._get_objects),
            Method.LIST: Route(self._list_names),
            Method.LIST_ADDED: Route(self._list_added_names),
            Method.DELETE: Route(self._delete_objects),
            Method.SELECT_DELETED: Route(self._select_deleted_names),
            Method.CLEAR_TOMBSTONES: Route(self._clear_tombstones),
            Method.CONFIRM_BOOT: Route(self._confirm_boot),
            Method.STATUS: Route(self._send_status),
        }

    def _wait_for_disk(self, name: str) -> contextlib.AbstractAsyncContextManager[None]:
        return contextlib.nullcontext() if get_log_prefix(name) else self._free_transfers

    async def _put_object(self, call: Call) -> None:
        name, pending_names = call.get_name(), self._member.pending_names
        pending_names[name] += 1
        try:
            async with self._wait_for_disk(name):
                call.require_client()
                if not await self._has_correct_checksum(name, call.body):
                    raise StoreUnavailableError(f"the checksum of {name} is incorrect")
                await self._member.put_object(name, call.body)
        finally:
            pending_names[name] -= 1
            if not pending_names[name]:
                del pending_names[name]
        if prefix := get_log_prefix(name):
            self.write_times[prefix] = time.monotonic()

    async def _put_and_list_objects(self, call: Call) -> bytes:
        await self._put_object(call)
        return await self._list_names(call)

    async def _has_correct_checksum(self, name: str, sealed: bytes) -> bool:
        if len(sealed) < _MIN_THREADED_CHECKSUM_BYTES:
            return is_intact(name, sealed)
        return await self._member.run_in_thread(is_intact, name, sealed)

    async def _get_object(self, call: Call) -> bytes | None:
        """An empty body stands for no object, since each object has a checksum."""
        if sealed := self._member.disk.read_cached_object(name := call.get_name()):
            return sealed
        async with self._wait_for_disk(name):
            call.require_client()
            return await self._member.get_object(name)

    async def _get_objects(self, call: Call) -> bytes:
        async with self._free_transfers:
            call.require_client()
            return msgspec.msgpack.encode(await self._member.get_objects(call.decode_names()))

    async def _list_names(self, call: Call) -> bytes:
        return msgspec.msgpack.encode(
            await self._member.list_page(call.get_prefix(), call.request.start_after)
        )

    async def _list_added_names(self, call: Call) -> bytes:
        names, cursor = self._member.disk.objects.list_added_names(call.request.start_after)
        return msgspec.msgpack.encode(AddedNames(names, cursor, self._measure_lag_seconds()))

    async def _delete_objects(self, call: Call) -> None:
        async with self._free_transfers:
            call.require_client()
            await self._member.delete_objects(call.decode_names(), call.request.name and call.get_name())

    async def _select_deleted_names(self, call: Call) -> bytes:
        return msgspec.msgpack.encode(
            [name for name in call.decode_names() if name in self._member.tombstones]
        )

    async def _clear_tombstones(self, call: Call) -> None:
        self._member.tombstones.clear()

    async def _confirm_boot(self, call: Call) -> None:
        await self._member.confirm_boot(call.get_prefix(), call.request.boot_id)

    async def _send_status(self, call: Call) -> bytes:
        return msgspec.msgpack.encode(self._get_status())
