"""The client of one member of `splittune store`."""

import asyncio
import io
import ssl
from collections.abc import Sequence

import aiohttp
import msgspec

from splittune.config.replicated_store import MemberAddress
from splittune.errors import StoreUnavailableError
from splittune.objects.interface import Listing
from splittune.objects.limits import compute_transfer_timeout
from splittune.objects.replica_protocol import (
    CACHE_ALPN_PROTOCOL,
    MEMBER_HEADER,
    PATH_PREFIX,
    AddedNames,
    MemberStatus,
    NamePage,
    create_tls_context,
)

_MAX_SINGLE_WRITE_BYTES = 2**20
_DELETION_NAME_COUNT = 256
"""In one request, which must end within the timeout although freeing a large file takes milliseconds."""


class ReplicaClient:
    def __init__(
        self,
        address: MemberAddress,
        context: ssl.SSLContext,
        timeout_seconds: float,
        addresses_by_member: dict[str, MemberAddress],
    ) -> None:
        """The clients of one store share `addresses_by_member`."""
        self.address = address
        self._context = context
        self._timeout_seconds = timeout_seconds
        self._addresses_by_member = addresses_by_member
        self._session: aiohttp.ClientSession | None = None
        self._is_closed = False

    async def put_object(self, name: str, sealed: bytes) -> None:
        await self.send_request("PUT", f"objects/{name}", sealed)

    async def get_object(self, name: str) -> bytes | None:
        return await self.send_request("GET", f"objects/{name}") or None

    async def get_objects(self, names: Sequence[str]) -> dict[str, bytes]:
        """Return at least the first of `names`, with b"" for each that has no intact copy."""
        reply = await self.send_request("POST", "reads", msgspec.msgpack.encode(names))
        return msgspec.msgpack.decode(reply, type=dict[str, bytes])

    async def put_and_list_objects(
        self, name: str, sealed: bytes, prefix: str, start_after: str = ""
    ) -> Listing:
        """`put_object` and then `list_objects`, in one round trip."""
        reply = await self.send_request(
            "PUT", f"objects/{name}", sealed, prefix=prefix, start_after=start_after
        )
        return await self._complete_listing(prefix, msgspec.msgpack.decode(reply, type=NamePage))

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        return await self._complete_listing(prefix, await self.list_page(prefix, start_after))

    async def _complete_listing(self, prefix: str, page: NamePage) -> Listing:
        listing = page.listing
        while not page.is_last:
            page = await self.list_page(prefix, listing.names[-1])
            if page.listing.boot_id != listing.boot_id:
                raise StoreUnavailableError(f"the store member {self.address} restarted during a listing")
            listing.names.extend(page.listing.names)
        return listing

    async def list_page(self, prefix: str, start_after: str) -> NamePage:
        reply = await self.send_request("GET", "names", prefix=prefix, start_after=start_after)
        return msgspec.msgpack.decode(reply, type=NamePage)

    async def list_added_names(self, cursor: str) -> AddedNames:
        reply = await self.send_request("GET", "additions", cursor=cursor)
        return msgspec.msgpack.decode(reply, type=AddedNames)

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        for start in range(0, len(names), _DELETION_NAME_COUNT):
            body = msgspec.msgpack.encode(names[start : start + _DELETION_NAME_COUNT])
            await self.send_request("POST", "deletions", body, required_name=required_name)

    async def select_deleted_names(self, names: Sequence[str]) -> list[str]:
        """Return those of at most `PAGE_NAME_COUNT` names whose deletion the member remembers."""
        reply = await self.send_request("POST", "tombstones", msgspec.msgpack.encode(names))
        return msgspec.msgpack.decode(reply, type=list[str])

    async def clear_tombstones(self) -> None:
        """Call it on all members before a deleted object is written again, or their repair deletes it."""
        await self.send_request("DELETE", "tombstones")

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        await self.send_request("POST", "confirmations", prefix=prefix, boot_id=boot_id)

    async def read_status(self) -> MemberStatus:
        return msgspec.msgpack.decode(await self.send_request("GET", "status"), type=MemberStatus)

    async def close(self) -> None:
        self._is_closed = True
        if self._session:
            await self._session.close()

    async def send_request(self, method: str, path: str, body: bytes = b"", **query: str) -> bytes:
        if self._is_closed:
            raise StoreUnavailableError(f"the connection to the store member {self.address} is closed")
        self._session = self._session or aiohttp.ClientSession(
            f"https://{self.address}{PATH_PREFIX}",
            connector=aiohttp.TCPConnector(ssl=self._context, limit=0),
            timeout=aiohttp.ClientTimeout(),
            read_bufsize=2**22,
        )
        timeout_seconds = compute_transfer_timeout(self._timeout_seconds, len(body))
        # aiohttp would block the event loop while it encrypts a large `bytes` body in one piece.
        data = io.BytesIO(body) if len(body) > _MAX_SINGLE_WRITE_BYTES else body or None
        try:
            async with (
                asyncio.timeout(timeout_seconds) as timeout,
                self._session.request(method, path, params=query, data=data) as response,
            ):
                timeout_seconds = compute_transfer_timeout(
                    self._timeout_seconds, response.content_length or 0
                )
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)
                reply = await response.read()
        except aiohttp.ClientConnectorCertificateError:
            cause = "it has another secret than the url's password derives from"
        except TimeoutError:
            cause = f"it did not respond within {timeout_seconds:.3g} s"
        except OSError as error:
            cause = error.strerror or "it closed the connection"
        except aiohttp.ClientError as error:
            cause = str(error)
        else:
            member = response.headers.get(MEMBER_HEADER, "")
            if (other := self._addresses_by_member.setdefault(member, self.address)) != self.address:
                cause = f"it is the same member as {other}; the url must name three different ones"
            elif response.status == 200:
                return reply
            elif response.status == 404:
                cause = "it runs another release of splittune; restart all members with this one"
            else:
                cause = reply.decode(errors="replace")
        raise StoreUnavailableError(f"cannot use the store member {self.address}: {cause}")


def create_replica_clients(
    addresses: Sequence[MemberAddress], password: str, timeout_seconds: float, *, is_cache: bool = False
) -> list[ReplicaClient]:
    context = create_tls_context(password, is_server=False)
    if is_cache:
        context.set_alpn_protocols([CACHE_ALPN_PROTOCOL])
    addresses_by_member: dict[str, MemberAddress] = {}
    return [ReplicaClient(address, context, timeout_seconds, addresses_by_member) for address in addresses]
