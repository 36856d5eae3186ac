"""A cache in a bucket."""

from collections.abc import Sequence

from splittune.objects.bucket import BucketStore
from splittune.objects.cache import (
    CACHE_DIRECTORY_NAME,
    CACHE_PAGE_NAME_COUNT,
    CacheChanges,
    apply_changes_separately,
)


class BucketCache:
    """A `CacheStore` without a budget, beside the log of the bucket at `url`, if that has one."""

    max_call_count = 32
    is_billed = True

    def __init__(self, url: str, timeout_seconds: float) -> None:
        location, separator, query = url.partition("?")
        cache_url = f"{location.rstrip('/')}/{CACHE_DIRECTORY_NAME}{separator}{query}"
        self._bucket = BucketStore(cache_url, timeout_seconds)

    async def put_object(self, name: str, content: bytes) -> bool:
        await self._bucket.put_object(name, content)
        return True

    async def get_object(self, name: str) -> bytes | None:
        return await self._bucket.get_object(name)

    async def list_page(self, prefix: str, start_after: str = "") -> list[str]:
        listing = await self._bucket.list_objects(prefix, start_after, CACHE_PAGE_NAME_COUNT)
        return listing.names[:CACHE_PAGE_NAME_COUNT]

    async def delete_objects(self, names: Sequence[str]) -> None:
        await self._bucket.delete_objects(names)

    async def apply_changes(self, changes: CacheChanges) -> list[bool]:
        return await apply_changes_separately(self, changes)

    async def close(self) -> None:
        await self._bucket.close()
