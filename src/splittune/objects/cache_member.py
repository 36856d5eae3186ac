"""The cache of one member of `splittune store`. Members do not replicate it."""

from collections.abc import Sequence

import msgspec

from splittune.objects.cache import CacheChanges
from splittune.objects.replica_client import ReplicaClient

CACHE_PATH = "cache/"


class MemberCache:
    """A `CacheStore`."""

    max_call_count = 4
    """Each needs a connection, whose handshake costs the member time before it can refuse a request."""

    def __init__(self, client: ReplicaClient) -> None:
        self._client = client

    async def put_object(self, name: str, content: bytes) -> bool:
        reply = await self._client.send_request("PUT", f"{CACHE_PATH}objects/{name}", content)
        return msgspec.msgpack.decode(reply, type=bool)

    async def get_object(self, name: str) -> bytes | None:
        return await self._client.send_request("GET", f"{CACHE_PATH}objects/{name}") or None

    async def list_page(self, prefix: str, start_after: str = "") -> list[str]:
        path = f"{CACHE_PATH}names"
        reply = await self._client.send_request("GET", path, prefix=prefix, start_after=start_after)
        return msgspec.msgpack.decode(reply, type=list[str])

    async def delete_objects(self, names: Sequence[str]) -> None:
        await self._client.send_request("POST", f"{CACHE_PATH}deletions", msgspec.msgpack.encode(names))

    async def apply_changes(self, changes: CacheChanges) -> list[bool]:
        body = msgspec.msgpack.encode(changes)
        reply = await self._client.send_request("POST", f"{CACHE_PATH}changes", body)
        return msgspec.msgpack.decode(reply, type=list[bool])

    async def close(self) -> None:
        await self._client.close()
