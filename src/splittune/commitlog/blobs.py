"""Large or erasable values, which any process stores beside the log."""

from splittune.commitlog.format import create_blob_name
from splittune.commitlog.store_set import StoreSet


async def write_blob(stores: StoreSet, content: bytes, position_index: int) -> str:
    """Store `content` on a majority, and return its name for `LogLeader.submit`.

    `position_index` is the index of a recent position. The leader refuses the name, and deletes the blob,
    once that position has been outdated for one collection interval.
    """
    name = create_blob_name(position_index)
    await stores.write_object(name, content)
    return name


async def read_blob(stores: StoreSet, name: str) -> bytes:
    """Raises `ObjectLostError` for a deleted blob. A removed one stays for one collection interval."""
    return await stores.read_object(name)
