"""Large or erasable values, which any process stores beside the log."""

import asyncio
import contextlib

from splittune.commitlog.format import UPLOAD_MARKER, create_blob_name, create_pin_name
from splittune.commitlog.store_set import StoreSet
from splittune.errors import StoreUnavailableError

UPLOAD_PIN_INTERVAL_SECONDS = 4.0
"""Below half of the collection interval, so that each pass during an upload lists a new pin."""


async def write_blob(stores: StoreSet, content: bytes, position_index: int) -> str:
    """Store `content` on a majority, and return its name for `LogLeader.submit`.

    `position_index` is the index of a recent position. The leader refuses the name, and deletes the blob,
    once that position has been outdated for one collection interval, and the upload has ended.
    """
    name = create_blob_name(position_index)
    renewals = asyncio.create_task(_pin_upload(stores, position_index))
    try:
        await stores.write_object(name, content)
    finally:
        renewals.cancel()
    stores.observe_blob(name, content)
    return name


async def _pin_upload(stores: StoreSet, position_index: int) -> None:
    while True:
        await asyncio.sleep(UPLOAD_PIN_INTERVAL_SECONDS)
        with contextlib.suppress(StoreUnavailableError):
            await stores.write_object(create_pin_name(position_index, UPLOAD_MARKER), b"")


async def read_blob(stores: StoreSet, name: str) -> bytes:
    """Raises `ObjectLostError` for a deleted blob. A removed one stays for one collection interval."""
    return await stores.read_object(name)
