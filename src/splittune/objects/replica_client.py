"""The client of one member of `splittune store`."""

import asyncio
import collections
import socket
import ssl
from collections.abc import Sequence

import msgspec

from splittune.config.replicated_store import MemberAddress
from splittune.errors import StoreUnavailableError
from splittune.files import DECODE_ERRORS
from splittune.objects.interface import Listing
from splittune.objects.limits import compute_transfer_timeout
from splittune.objects.replica_connection import MessageConnection
from splittune.objects.replica_protocol import (
    CACHE_ALPN_PROTOCOL,
    RELEASE_MISMATCH_MESSAGE,
    AddedNames,
    MemberStatus,
    Method,
    NamePage,
    ReplyHead,
    Request,
    create_tls_context,
)

MAX_IDLE_SECONDS = 15.0
"""An older connection is not used again, since a firewall may have forgotten it."""
_DELETION_NAME_COUNT = 256
"""In one request, which must end within the timeout although freeing a large file takes milliseconds."""

_decode_head = msgspec.msgpack.Decoder(ReplyHead).decode
_decode_page = msgspec.msgpack.Decoder(NamePage).decode


class _Connection(MessageConnection):
    def __init__(self, timeout_seconds: float) -> None:
        super().__init__()
        self.release_time = 0.0
        self._timeout_seconds = timeout_seconds
        self._reply: asyncio.Future[tuple[ReplyHead, bytes]] | None = None
        self._head = ReplyHead("")
        self._timer: asyncio.TimerHandle | None = None

    async def send_request(self, head: bytes, body: bytes, deadline: float) -> tuple[ReplyHead, bytes]:
        """Raises OSError. The connection is closed unless the reply has arrived."""
        self._reply = reply = self.loop.create_future()
        self._timer = self.loop.call_at(deadline, self._fail_request, TimeoutError())
        try:
            if not self.transport or self.transport.is_closing():
                raise ConnectionResetError
            self.send_message(head, body)
            return await reply
        except BaseException:
            self.abort_connection()
            raise
        finally:
            self._timer.cancel()
            self._reply = None

    def receive_head(self, head: bytes, body_size: int, is_body_complete: bool) -> bool:
        try:
            self._head = _decode_head(head)
        except DECODE_ERRORS:
            self.refuse_protocol()
        if self._timer and self._reply and not is_body_complete:
            self._timer.cancel()
            timeout_seconds = compute_transfer_timeout(self._timeout_seconds, body_size)
            self._timer = self.loop.call_later(timeout_seconds, self._fail_request, TimeoutError())
        return True

    def receive_body(self, body: bytes) -> None:
        if self._reply and not self._reply.done():
            self._reply.set_result((self._head, body))
        else:
            self.abort_connection()

    def refuse_protocol(self) -> None:
        self._fail_request(OSError(0, RELEASE_MISMATCH_MESSAGE))

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._fail_request(ConnectionResetError())

    def _fail_request(self, error: OSError) -> None:
        self.abort_connection()
        if self._reply and not self._reply.done():
            self._reply.set_exception(error)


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
        self._busy_connections: set[_Connection] = set()
        self._idle_connections = collections.deque[_Connection]()
        """In the order of their release."""
        self._is_closed = False

    async def put_object(self, name: str, sealed: bytes) -> None:
        await self.send_request(Request(Method.PUT, name), sealed)

    async def get_object(self, name: str) -> bytes | None:
        return await self.send_request(Request(Method.GET, name)) or None

    async def get_objects(self, names: Sequence[str]) -> dict[str, bytes]:
        """Return at least the first of `names`, with b"" for each that has no intact copy."""
        reply = await self.send_request(Request(Method.GET_BATCH), msgspec.msgpack.encode(names))
        return msgspec.msgpack.decode(reply, type=dict[str, bytes])

    async def put_and_list_objects(
        self, name: str, sealed: bytes, prefix: str, start_after: str = ""
    ) -> Listing:
        """`put_object` and then `list_objects`, in one round trip."""
        reply = await self.send_request(Request(Method.PUT_AND_LIST, name, prefix, start_after), sealed)
        return await self._complete_listing(prefix, _decode_page(reply))

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        return await self._complete_listing(prefix, await self.list_page(prefix, start_after))

    async def list_page(self, prefix: str, start_after: str) -> NamePage:
        return _decode_page(await self.send_request(Request(Method.LIST, "", prefix, start_after)))

    async def list_added_names(self, cursor: str) -> AddedNames:
        reply = await self.send_request(Request(Method.LIST_ADDED, start_after=cursor))
        return msgspec.msgpack.decode(reply, type=AddedNames)

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        for start in range(0, len(names), _DELETION_NAME_COUNT):
            body = msgspec.msgpack.encode(names[start : start + _DELETION_NAME_COUNT])
            await self.send_request(Request(Method.DELETE, required_name), body)

    async def select_deleted_names(self, names: Sequence[str]) -> list[str]:
        """Return those of at most `PAGE_NAME_COUNT` names whose deletion the member remembers."""
        reply = await self.send_request(Request(Method.SELECT_DELETED), msgspec.msgpack.encode(names))
        return msgspec.msgpack.decode(reply, type=list[str])

    async def clear_tombstones(self) -> None:
        """Call it on all members before a deleted object is written again, or their repair deletes it."""
        await self.send_request(Request(Method.CLEAR_TOMBSTONES))

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        await self.send_request(Request(Method.CONFIRM_BOOT, prefix=prefix, boot_id=boot_id))

    async def read_status(self) -> MemberStatus:
        return msgspec.msgpack.decode(await self.send_request(Request(Method.STATUS)), type=MemberStatus)

    async def close(self) -> None:
        self._is_closed = True
        for connection in (*self._busy_connections, *self._idle_connections):
            connection.abort_connection()
        self._idle_connections.clear()
        # The transports close their sockets in the next iteration.
        await asyncio.sleep(0)

    async def send_request(self, request: Request, body: bytes = b"") -> bytes:
        timeout_seconds = compute_transfer_timeout(self._timeout_seconds, len(body))
        try:
            head, reply = await self._exchange_messages(
                msgspec.msgpack.encode(request), body, timeout_seconds
            )
        except ssl.SSLCertVerificationError:
            cause = "it has another secret than the url's password derives from"
        except TimeoutError:
            cause = f"it did not respond within {timeout_seconds:.3g} s"
            # Its machine may be gone, and each of them would cost another timeout after its replacement.
            while self._idle_connections:
                self._idle_connections.pop().abort_connection()
        except UnicodeError:
            cause = "its host name is invalid"
        except OSError as error:
            cause = error.strerror or "it closed the connection"
        else:
            if (other := self._addresses_by_member.setdefault(head.member, self.address)) != self.address:
                cause = f"it is the same member as {other}; the url must name three different ones"
            elif head.error is None:
                return reply
            else:
                cause = head.error
        raise StoreUnavailableError(f"cannot use the store member {self.address}: {cause}")

    async def _complete_listing(self, prefix: str, page: NamePage) -> Listing:
        listing = page.listing
        while not page.is_last:
            page = await self.list_page(prefix, listing.names[-1])
            if page.listing.boot_id != listing.boot_id:
                raise StoreUnavailableError(f"the store member {self.address} restarted during a listing")
            listing.names.extend(page.listing.names)
        return listing

    async def _exchange_messages(
        self, head: bytes, body: bytes, timeout_seconds: float
    ) -> tuple[ReplyHead, bytes]:
        """The member may have closed an idle connection. Every request may take effect twice."""
        loop, idle_connections = asyncio.get_running_loop(), self._idle_connections
        start_time = loop.time()
        deadline = start_time + timeout_seconds
        while idle_connections and idle_connections[0].release_time < start_time - MAX_IDLE_SECONDS:
            idle_connections.popleft().abort_connection()
        while True:
            is_reused = bool(idle_connections)
            connection = idle_connections.pop() if is_reused else await self._open_connection(deadline)
            self._busy_connections.add(connection)
            try:
                return await connection.send_request(head, body, deadline)
            except ConnectionResetError:
                if not is_reused:
                    raise
            finally:
                self._busy_connections.discard(connection)
                if connection.transport:
                    connection.release_time = loop.time()
                    idle_connections.append(connection)

    async def _open_connection(self, deadline: float) -> _Connection:
        if not self._is_closed:
            async with asyncio.timeout_at(deadline):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: _Connection(self._timeout_seconds),
                    self.address.host,
                    self.address.port,
                    ssl=self._context,
                    family=socket.AF_INET,
                )
            if not self._is_closed:
                return connection
            connection.abort_connection()
        raise StoreUnavailableError(f"the connection to the store member {self.address} is closed")


def create_replica_clients(
    addresses: Sequence[MemberAddress], password: str, timeout_seconds: float, *, is_cache: bool = False
) -> list[ReplicaClient]:
    context = create_tls_context(password, is_server=False)
    if is_cache:
        context.set_alpn_protocols([CACHE_ALPN_PROTOCOL])
    addresses_by_member: dict[str, MemberAddress] = {}
    return [ReplicaClient(address, context, timeout_seconds, addresses_by_member) for address in addresses]
