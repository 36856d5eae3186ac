"""The store of one machine: a directory that its processes share."""

import asyncio
import errno
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from splittune.errors import StoreUnavailableError
from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import Listing
from splittune.objects.limits import compute_transfer_timeout

THREAD_COUNT = 16
_BULK_TIMEOUT_RATIO = 16
"""For operations whose size is not known in advance. A local disk has no failover that they could delay."""
_DAMAGE_ERROR_NUMBERS = (errno.EIO, errno.EBADMSG)
"""A bad sector, and a wrong checksum of the file system."""

Result = TypeVar("Result")


class DirectoryStore:
    def __init__(self, path: Path, timeout_seconds: float, *, create: bool) -> None:
        self._directory = ObjectDirectory(path, create=create)
        self._timeout_seconds = timeout_seconds
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "store")

    async def put_object(self, name: str, sealed: bytes) -> None:
        timeout_seconds = compute_transfer_timeout(self._timeout_seconds, len(sealed))
        await self._run_in_thread(lambda: self._directory.write_object(name, sealed), timeout_seconds)

    async def get_object(self, name: str) -> bytes | None:
        return await self._run_in_thread(lambda: self._read_undamaged_object(name))

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        return Listing(
            await self._run_in_thread(lambda: self._directory.list_durable_names(prefix, start_after))
        )

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        await self._run_in_thread(lambda: self._directory.delete_objects(names, required_name))

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        """The store is always confirmed."""

    async def close(self) -> None:
        self._executor.shutdown(wait=False)

    def _read_undamaged_object(self, name: str) -> bytes | None:
        try:
            return self._directory.read_object(name)
        except OSError as error:
            if error.errno not in _DAMAGE_ERROR_NUMBERS:
                raise
            return None

    async def _run_in_thread(self, operation: Callable[[], Result], timeout_seconds: float = 0.0) -> Result:
        timeout_seconds = timeout_seconds or _BULK_TIMEOUT_RATIO * self._timeout_seconds
        try:
            async with asyncio.timeout(timeout_seconds):
                return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
        except OSError as error:
            cause = error.strerror or f"its disk did not respond within {timeout_seconds:.3g} s"
            raise StoreUnavailableError(f"cannot use the store {self._directory.path}: {cause}") from None
