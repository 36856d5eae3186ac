"""Connections to whichever server of a PostgreSQL URL is the primary, with deadlines on the client."""

import asyncio
import contextlib
import functools
import ipaddress
import os
import socket
import weakref
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import psycopg

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.sockets import read_socket_bytes

POOL_SIZE = 8
CONNECT_TIMEOUT_SECONDS = 2
"""Per host. libpq allows no less."""
_MIN_PROGRESS_BYTES = 2**20
"""A transaction may outlast its timeout while it transfers this much in each such interval."""

Connection = psycopg.AsyncConnection[Any]
Result = TypeVar("Result")

# A backend that waits for a standby does not notice that its client has timed out, and keeps its connection.
_TERMINATE_ABANDONED_COMMITS = (
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity, make_interval(secs => %s) AS timeout "
    "WHERE usename = current_user AND datname = current_database() "
    "AND application_name = current_setting('application_name') AND wait_event = 'SyncRep' "
    "AND xact_start < clock_timestamp() - timeout AND query_start < clock_timestamp() - timeout / 2"
)


class _StandbyError(StoreUnavailableError):
    pass


class _ReadOnlyError(StoreUnavailableError):
    pass


def parse_url(url: str) -> dict[str, Any]:
    """Return the libpq connection parameters of a URL."""
    try:
        return psycopg.conninfo.conninfo_to_dict(url)
    except psycopg.ProgrammingError:
        # The parser's message may quote the password.
        raise ConfigurationError("the store url is not a valid PostgreSQL connection URL") from None


def is_single_local_server(parameters: dict[str, Any]) -> bool:
    """Return whether libpq connection parameters name one server on this machine."""
    candidates = [parameters.get("hostaddr"), os.environ.get("PGHOSTADDR"), parameters.get("host")]
    host = next(filter(None, candidates), os.environ.get("PGHOST", ""))
    if "," in host or "service" in parameters:
        return False
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host in ("", "localhost") or host.startswith(("/", "@"))


def list_hosts(url: str) -> list[str]:
    """Return the hosts of a URL, with the loopback address for a Unix socket."""
    parameters = parse_url(url)
    hosts = parameters.get("hostaddr") or parameters.get("host") or os.environ.get("PGHOST", "")
    return ["127.0.0.1" if host[:1] in ("", "/", "@") else host for host in hosts.split(",")]


def describe_error(error: psycopg.Error) -> str:
    """A driver's later lines may quote values."""
    cause = str(error).partition("\n")[0]
    if "certificate verify failed" in cause:
        cause += "; the authority is the url's sslrootcert, or else ~/.postgresql/root.crt"
    return cause


class ConnectionPool:
    def __init__(self, url: str, timeout_seconds: float, *, accepts_read_only: bool) -> None:
        """A provider makes a primary read-only when its disk fills. `accepts_read_only` allows its use.

        Nothing confirms what it answers, so every other host of `url` must answer that it is a standby.
        """
        self.read_only_connections = weakref.WeakSet[Connection]()
        self._accepts_read_only = accepts_read_only
        url_parameters = parse_url(url)
        self.is_local_server = is_single_local_server(url_parameters)
        """Turns False if a proxy stands in between, since that may lead anywhere."""
        self._timeout_seconds = timeout_seconds
        self._parameters: dict[str, Any] = {
            "application_name": "splittune",
            "connect_timeout": CONNECT_TIMEOUT_SECONDS,
            "keepalives_idle": 2,
            "keepalives_interval": 1,
            **url_parameters,
            "target_session_attrs": "any",
            "client_encoding": "UTF8",
        }
        self._slots = asyncio.Semaphore(POOL_SIZE)
        self._idle_connections: list[Connection] = []
        self._tasks: set[asyncio.Task[Any]] = set()
        self._server_ranks: dict[tuple[str, str], int] = {}
        """Each unresponsive host before the primary costs a timeout, so the last primary is tried first."""

    async def run_operation(self, operation: Callable[[Connection], Awaitable[Result]]) -> Result:
        """Raises psycopg's error, or StoreUnavailableError if no primary responds."""
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await self._slots.acquire()
        except TimeoutError:
            raise StoreUnavailableError(f"all {POOL_SIZE} connections to the store are in use") from None
        # A cancelled caller leaves the operation running, so that the connection stays usable.
        task = asyncio.ensure_future(self._use_connection(operation))
        self._tasks.add(task)
        task.add_done_callback(self._release_slot)
        await asyncio.wait([task])
        return task.result()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._close_idle_connections()

    def _release_slot(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        self._slots.release()
        if not task.cancelled():
            task.exception()

    async def _close_idle_connections(self) -> None:
        while self._idle_connections:
            await self._idle_connections.pop().close()

    async def _use_connection(self, operation: Callable[[Connection], Awaitable[Result]]) -> Result:
        while self._idle_connections:
            connection = self._idle_connections.pop()
            if not _has_ended(connection):
                break
            await connection.close()
        else:
            connection = await self._connect_to_primary()
        try:
            result = await self._run_with_deadline(connection, operation)
        except BaseException:
            # The server may be a deposed primary.
            await connection.close()
            await self._close_idle_connections()
            raise
        self._idle_connections.append(connection)
        return result

    async def _run_with_deadline(
        self, connection: Connection, operation: Callable[[Connection], Awaitable[Result]]
    ) -> Result:
        """A paused server enforces none of its own timeouts, and its kernel still acknowledges TCP segments.

        The socket is shut down, since psycopg would answer a cancellation with a request to that server.
        """
        server = (connection.info.host, str(connection.info.port))
        with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
            task = asyncio.ensure_future(operation(connection))
            try:
                min_byte_count = 0
                while (byte_count := sum(read_socket_bytes(duplicate) or ())) >= min_byte_count:
                    min_byte_count = byte_count + _MIN_PROGRESS_BYTES
                    await asyncio.wait([task], timeout=self._timeout_seconds)
                    if task.done():
                        return task.result()
            finally:
                if not task.done():
                    with contextlib.suppress(OSError):
                        duplicate.shutdown(socket.SHUT_RDWR)
                    await asyncio.gather(task, return_exceptions=True)
        self._server_ranks[server] = max(self._server_ranks.values(), default=0) + 2
        raise StoreUnavailableError(
            f"the store did not confirm a transaction within timeout_seconds={self._timeout_seconds:g}; "
            f"the server {':'.join(server)} is unresponsive, or waits for a synchronous standby"
        )

    async def _connect_to_primary(self) -> Connection:
        """Ask each server for its role. libpq would trust the role that a pooler cached before a failover."""
        attempts = await psycopg.conninfo.conninfo_attempts_async(self._parameters)
        errors = []
        attempts.sort(key=lambda attempt: self._server_ranks.get(_get_server(attempt), 0))
        standby_count, read_only_attempts = 0, []
        for attempt in attempts:
            try:
                return await self._open_connection(attempt, accepts_read_only=False)
            except (psycopg.Error, StoreUnavailableError) as error:
                cause = describe_error(error) if isinstance(error, psycopg.Error) else error
                errors.append(f"{':'.join(_get_server(attempt))}: {cause}")
                standby_count += isinstance(error, _StandbyError)
                read_only_attempts += [attempt] * isinstance(error, _ReadOnlyError)
        # One host may have several addresses.
        read_only_servers = set(map(_get_server, read_only_attempts))
        other_count = sum(_get_server(attempt) not in read_only_servers for attempt in attempts)
        if self._accepts_read_only and len(read_only_servers) == 1 and standby_count == other_count:
            return await self._open_connection(read_only_attempts[0], accepts_read_only=True)
        raise StoreUnavailableError(f"cannot connect to the store's primary: {'; '.join(errors)}")

    async def _open_connection(self, attempt: Any, *, accepts_read_only: bool) -> Connection:
        async with contextlib.AsyncExitStack() as stack:
            # A pooler may run each transaction in another session, which lacks prepared statements.
            connection = await Connection.connect(autocommit=True, prepare_threshold=None, **attempt)
            stack.push_async_callback(connection.close)
            prepare = functools.partial(self._prepare_connection, accepts_read_only=accepts_read_only)
            await self._run_with_deadline(connection, prepare)
            self._server_ranks = {_get_server(attempt): -1}
            stack.pop_all()
            return connection

    async def _prepare_connection(self, connection: Connection, *, accepts_read_only: bool) -> None:
        query = "SELECT pg_is_in_recovery(), current_setting('transaction_read_only') != 'off'"
        ((is_standby, is_read_only),) = await (await connection.execute(query)).fetchall()
        if is_standby:
            raise _StandbyError("the session is read-only, since the server is a standby")
        if is_read_only:
            if not accepts_read_only:
                raise _ReadOnlyError("the session is read-only")
            self.read_only_connections.add(connection)
        if self.is_local_server:
            ((client_port,),) = await (await connection.execute("SELECT inet_client_port()")).fetchall()
            with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
                own_port = None if duplicate.family == socket.AF_UNIX else duplicate.getsockname()[1]
            self.is_local_server &= client_port == own_port
        with contextlib.suppress(psycopg.ProgrammingError, psycopg.NotSupportedError):
            await connection.execute(_TERMINATE_ABANDONED_COMMITS, [self._timeout_seconds])


def _get_server(parameters: Any) -> tuple[str, str]:
    return str(parameters.get("host", "")), str(parameters.get("port") or 5432)


def _has_ended(connection: Connection) -> bool:
    """An idle connection receives only the error with which a server ends it, as after an idle timeout."""
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        try:
            duplicate.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False
        except OSError:
            pass
    return True
