"""The cache of one member of `splittune store`. Members do not replicate it."""

from collections.abc import Sequence

import msgspec

from splittune.objects.cache import CacheChanges
from splittune.objects.replica_client import ReplicaClient
from splittune.objects.replica_protocol import Method, Request


class MemberCache:
    """A `CacheStore`."""

    max_call_count = 4
    """Each needs a connection, whose handshake costs the member time before it can refuse a request."""

    def __init__(self, client: ReplicaClient) -> None:
        self._client = client

    async def put_object(self, name: str, content: bytes) -> bool:
        return (await self.apply_changes(CacheChanges([], [], {name: content})))[0]

    async def get_object(self, name: str) -> bytes | None:
        return await self._client.send_request(Request(Method.CACHE_GET, name)) or None

    async def list_page(self, prefix: str, start_after: str = "") -> list[str]:
        reply = await self._client.send_request(Request(Method.CACHE_LIST, "", prefix, start_after))
        return msgspec.msgpack.decode(reply, type=list[str])

    async def delete_objects(self, names: Sequence[str]) -> None:
        await self.apply_changes(CacheChanges([], list(names), {}))

    async def apply_changes(self, changes: CacheChanges) -> list[bool]:
        reply = await self._client.send_request(Request(Method.CACHE_CHANGE), msgspec.msgpack.encode(changes))
        return msgspec.msgpack.decode(reply, type=list[bool])

    async def close(self) -> None:
        await self._client.close()
