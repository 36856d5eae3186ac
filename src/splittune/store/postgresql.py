"""The replicated store: PostgreSQL with synchronous standbys."""

import contextlib
import hashlib
import ipaddress
import os
import socket
import threading
import time
from collections.abc import Iterator
from typing import Any

import psycopg
import sqlalchemy as sa
from sqlalchemy.dialects import postgresql

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.sockets import read_socket_bytes
from splittune.store import pipeline
from splittune.store.database import (
    BULK_TIMEOUT_RATIO,
    POOL_SIZE,
    Access,
    Database,
    FetchRows,
    WriteConflictError,
)

CONNECT_TIMEOUT_SECONDS = 2
"""Per host. libpq allows no less."""
LOCK_TIMEOUT_FRACTION = 0.75

_BEGIN_STATEMENTS = {
    is_write: sa.text(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if is_write else 'REPEATABLE READ'}")
    for is_write in (False, True)
}

# A row is visible before it is replicated if its writer's replication wait was interrupted. This statement
# writes a WAL record without locking any row, so COMMIT waits until the standbys hold all that was read.
_CONFIRM_STATEMENT = sa.text("SELECT pg_logical_emit_message(true, 'splittune', '')")
_COMMIT_STATEMENT = sa.text("COMMIT")
_SELECT_DURABILITY = sa.text(
    "SELECT current_setting('synchronous_standby_names') AS standby_names, current_setting('fsync') AS fsync"
)

_READ_ONLY_ERRORS = (psycopg.errors.ActiveSqlTransaction, psycopg.errors.ReadOnlySqlTransaction)

_TIMEOUT_LOCK_CLASS = int.from_bytes(b"sptn")
"""Each transaction holds a shared advisory lock of this class, whose key is its timeout in milliseconds."""

# No timeout of PostgreSQL before version 17 ends a transaction whose client stopped inside a statement.
_TERMINATE_STATEMENT = sa.text(
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
    "WHERE usename = current_user AND datname = current_database() "
    "AND application_name = current_setting('application_name') "
    "AND wait_event IN ('ClientRead', 'ClientWrite') "
    "AND xact_start < clock_timestamp() - CAST(:timeout_fraction AS float8) * coalesce("
    "(SELECT max(objid::bigint) * interval '1 ms' FROM pg_locks WHERE pg_locks.pid = pg_stat_activity.pid "
    f"AND locktype = 'advisory' AND classid = {_TIMEOUT_LOCK_CLASS} AND objsubid = 2), "
    # A transaction without that lock is an earlier release's, or a backup with the URL's application_name.
    "CASE WHEN :has_own_name OR (:is_blocked AND pid IN "
    "(SELECT pid FROM pg_locks WHERE locktype IN ('advisory', 'transactionid'))) "
    "THEN current_setting('statement_timeout')::interval END)"
)

# A backend that waits for a standby does not notice that its client has timed out, and keeps its connection.
_TERMINATE_ABANDONED_COMMITS = (
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity, make_interval(secs => %s) AS timeout "
    "WHERE usename = current_user AND datname = current_database() "
    "AND application_name = current_setting('application_name') AND wait_event = 'SyncRep' "
    "AND xact_start < clock_timestamp() - timeout AND query_start < clock_timestamp() - timeout / 2"
)


class _BinaryCursor(psycopg.Cursor[Any]):
    """Receives results in binary format, in which a vector has half the size of its text form."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.format = psycopg.pq.Format.BINARY


class _SocketDeadline(contextlib.ExitStack):
    """Shuts a connection's socket down after `interval_count` timeouts, or after one without traffic.

    A paused server enforces none of its own timeouts, and its kernel still acknowledges TCP segments.
    """

    def __init__(self, timeout_seconds: float, interval_count: int) -> None:
        super().__init__()
        self._interval_count = interval_count
        self.has_stalled = False
        self._timeout_seconds = timeout_seconds
        self.has_expired = False

    def watch_connection(self, connection: Any) -> None:
        self.close()
        duplicate = self.enter_context(socket.socket(fileno=os.dup(connection.fileno())))
        is_closed = threading.Event()
        watcher = threading.Thread(target=self._watch_socket, args=[duplicate, is_closed], daemon=True)
        watcher.start()
        self.callback(watcher.join)
        self.callback(is_closed.set)

    def _watch_socket(self, duplicate: socket.socket, is_closed: threading.Event) -> None:
        for _ in range(self._interval_count):
            byte_counts = read_socket_bytes(duplicate) if self._interval_count > 1 else None
            if is_closed.wait(self._timeout_seconds):
                return
            if byte_counts is not None and byte_counts == read_socket_bytes(duplicate):
                self.has_stalled = True
                break
        self.has_expired = True
        with contextlib.suppress(OSError):
            duplicate.shutdown(socket.SHUT_RDWR)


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


def is_direct_connection(connection: psycopg.Connection[Any]) -> bool:
    """Return whether the server's client is this connection's own socket, and not a proxy."""
    with connection.transaction():
        ((client_port,),) = connection.execute("SELECT inet_client_port()")
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        return client_port == (None if duplicate.family == socket.AF_UNIX else duplicate.getsockname()[1])


def move_host(parameters: dict[str, Any], host: str, port: int, *, to_front: bool) -> dict[str, Any]:
    """Reorder a multi-host list. Each unreachable host before the primary costs a connect timeout."""
    hosts, ports = (str(parameters.get(name, "")).split(",") for name in ("host", "port"))
    members = list(zip(hosts, ports * len(hosts) if len(ports) == 1 else ports, strict=False))
    if len(members) < 2 or "hostaddr" in parameters:
        return parameters
    members.sort(key=lambda member: (member in ((host, str(port)), (host, ""))) != to_front)
    return parameters | {"host": ",".join(m[0] for m in members), "port": ",".join(m[1] for m in members)}


def describe_connection_errors(errors: list[str]) -> str:
    """Return the failure of every host on one line."""
    cause = " ".join("; ".join(errors).split())
    if "certificate verify failed" in cause:
        cause += "; the authority is the url's sslrootcert, or else ~/.postgresql/root.crt"
    return f"cannot connect to the store's primary: {cause}"


def _build_setup_statement(timeout_milliseconds: int) -> str:
    """Return the first statement of every transaction.

    A connection pooler may drop start-up options, and may run each transaction in another session.
    """
    settings = {
        # This changes nothing, but fails if a pooler's server has become read-only.
        "transaction_read_only": "off",
        "synchronous_commit": "on",
        "client_min_messages": "warning",
        "statement_timeout": timeout_milliseconds,
        # A paused client loses its locks before the transactions that wait for them time out.
        "idle_in_transaction_session_timeout": timeout_milliseconds // 2,
        "lock_timeout": int(timeout_milliseconds * LOCK_TIMEOUT_FRACTION),
        "tcp_user_timeout": timeout_milliseconds,
    }
    calls = [f"set_config('{name}', '{value}', true)" for name, value in settings.items()]
    calls.append(f"pg_advisory_xact_lock_shared({_TIMEOUT_LOCK_CLASS}, {timeout_milliseconds})")
    return f"SELECT {', '.join(calls)}, set_config('tcp_keepalives_idle', '30', false)"


class PostgresqlDatabase(Database):
    current_time = sa.literal_column("date_part('epoch', clock_timestamp())", sa.Double)
    has_concurrent_writes = True

    def __init__(self, settings: StoreSettings) -> None:
        url_parameters = parse_url(settings.url)
        self._timeout_seconds = settings.timeout_seconds
        self._is_declared_durable = settings.declared_durable
        self._is_local_server = is_single_local_server(url_parameters)
        self._has_own_name = "application_name" not in url_parameters
        self._has_confirmed = False
        self._thread_state = threading.local()
        timeout_milliseconds = int(settings.timeout_seconds * 1000)
        self._setup_statements = {
            count: sa.text(_build_setup_statement(count * timeout_milliseconds))
            for count in (1, BULK_TIMEOUT_RATIO)
        }
        self._termination_time = time.monotonic()
        self._parameters: dict[str, Any] = {
            "application_name": "splittune",
            "connect_timeout": CONNECT_TIMEOUT_SECONDS,
            "tcp_user_timeout": timeout_milliseconds,
            "keepalives_idle": 2,
            "keepalives_interval": 1,
            **url_parameters,
            "target_session_attrs": "any",
            "client_encoding": "UTF8",
        }
        self.engine = sa.create_engine(
            "postgresql+psycopg://",
            creator=self._connect,
            pool_size=POOL_SIZE,
            max_overflow=0,
            pool_timeout=settings.timeout_seconds,
            pool_use_lifo=True,
            hide_parameters=True,
            use_native_hstore=False,
            # psycopg's own BEGIN would take a round trip.
            isolation_level="AUTOCOMMIT",
        )
        pipeline.enable_deferral(self.engine)

    def _connect_to_primary(self) -> psycopg.Connection[Any]:
        """Ask each server for its role. libpq would trust the role that a pooler cached before a failover."""
        try:
            attempts = psycopg.conninfo.conninfo_attempts(self._parameters)
        except psycopg.OperationalError as error:
            raise StoreUnavailableError(describe_connection_errors([str(error)])) from None
        errors = []
        for attempt in attempts:
            parameters: dict[str, Any] = dict(attempt)
            with contextlib.ExitStack() as stack, _SocketDeadline(self._timeout_seconds, 1) as deadline:
                try:
                    # A generic plan that is prepared while a table is empty keeps scanning it as it grows.
                    connection = pipeline.PipelinedConnection.connect(
                        cursor_factory=_BinaryCursor, prepare_threshold=None, autocommit=True, **parameters
                    )
                    stack.callback(connection.close)
                    deadline.watch_connection(connection)
                    if connection.execute("SHOW transaction_read_only").fetchone() == ("off",):
                        connection.autocommit = False
                        stack.pop_all()
                        return connection
                    cause = "session is read-only"
                except psycopg.Error as error:
                    cause = "the server did not respond" if deadline.has_expired else str(error)
            errors.append(f"host {attempt.get('host', '')!r}, port {attempt.get('port', '')!r}: {cause}")
        raise StoreUnavailableError(describe_connection_errors(errors))

    def _connect(self) -> psycopg.Connection[Any]:
        connection = self._connect_to_primary()
        server = self._thread_state.server = (connection.info.host, connection.info.port)
        self._parameters = move_host(self._parameters, *server, to_front=True)
        if deadline := getattr(self._thread_state, "deadline", None):
            # SQLAlchemy queries its first connection before it hands it out.
            deadline.watch_connection(connection)
        if self._is_local_server and not is_direct_connection(connection):
            self._is_local_server = False
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege), connection.transaction():
            connection.execute(_TERMINATE_ABANDONED_COMMITS, [self._timeout_seconds])
        return connection

    @contextlib.contextmanager
    def _open_transaction(self, access: Access, is_bulk: bool) -> Iterator[sa.Connection]:
        interval_count = BULK_TIMEOUT_RATIO if is_bulk else 1
        deadline = self._thread_state.deadline = _SocketDeadline(self._timeout_seconds, interval_count)
        try:
            with deadline, self.engine.connect() as connection:
                try:
                    driver_connection: Any = connection.connection.driver_connection
                    deadline.watch_connection(driver_connection)
                    self._thread_state.server = (driver_connection.info.host, driver_connection.info.port)
                    with connection.begin():
                        self.defer_statement(connection, _BEGIN_STATEMENTS[access is Access.WRITE])
                        self.defer_statement(connection, self._setup_statements[interval_count])
                        if access is Access.UNCONFIRMED_READ:
                            yield connection
                            self.defer_statement(connection, _COMMIT_STATEMENT)
                        else:
                            fetch_durability = self.defer_statement(connection, _SELECT_DURABILITY)
                            yield connection
                            self._commit_replicated(connection, fetch_durability)
                finally:
                    # Another thread may take the connection as soon as it is back in the pool.
                    deadline.close()
        except sa.exc.DBAPIError as error:
            if isinstance(error.orig, psycopg.errors.InvalidTextRepresentation):
                raise WriteConflictError(
                    "the store rolled a transaction back after an invalid cast"
                ) from None
            if isinstance(error.orig, psycopg.errors.LockNotAvailable):
                self._terminate_stalled_transactions(is_blocked=True)
            if isinstance(error.orig, _READ_ONLY_ERRORS):
                self.engine.dispose()
                raise StoreUnavailableError("the store's server is no longer the primary") from None
            if not deadline.has_expired:
                raise
            # A deposed primary, or one whose disk hangs, may still accept connections.
            host, port = self._thread_state.server
            self._parameters = move_host(self._parameters, host, port, to_front=False)
            symptom = f"did not confirm a transaction within{f' {interval_count} times' if is_bulk else ''}"
            raise StoreUnavailableError(
                f"the store {'exchanged no byte for' if deadline.has_stalled else symptom} "
                f"timeout_seconds={self._timeout_seconds:g}; "
                f"the primary {host}:{port} is unresponsive, or waits for a synchronous standby"
            ) from None
        finally:
            self._thread_state.deadline = None

    def terminate_expired_transactions(self) -> None:
        # Even without a lock that others need, an open transaction keeps vacuum from removing any later row.
        if time.monotonic() >= self._termination_time + self._timeout_seconds:
            self._termination_time = time.monotonic()
            self._terminate_stalled_transactions(is_blocked=False)

    def _terminate_stalled_transactions(self, *, is_blocked: bool) -> None:
        """Roll back transactions that wait for clients past their timeouts, or sooner if `is_blocked`."""
        parameters = {
            "timeout_fraction": LOCK_TIMEOUT_FRACTION if is_blocked else 1.0,
            "is_blocked": is_blocked,
            "has_own_name": self._has_own_name,
        }
        with (
            contextlib.suppress(StoreUnavailableError),
            self.open_transaction(Access.UNCONFIRMED_READ) as connection,
        ):
            connection.execute(_TERMINATE_STATEMENT, parameters)

    def _commit_replicated(self, connection: sa.Connection, fetch_durability: FetchRows) -> None:
        """Send COMMIT with the deferred statements. `fetch_durability` is from the transaction's start."""
        driver_connection: Any = connection.connection.driver_connection
        if driver_connection.open_pipeline or not self._has_confirmed:
            self._require_durability(*fetch_durability()[0])
        self.defer_statement(connection, _CONFIRM_STATEMENT)
        self.defer_statement(connection, _COMMIT_STATEMENT)
        # Emptying `synchronous_standby_names` also ends the wait of a COMMIT that is in progress.
        fetch_durability = self.defer_statement(connection, _SELECT_DURABILITY)
        warnings: list[str] = []

        def record_warning(notice: psycopg.errors.Diagnostic) -> None:
            warnings.append(notice.message_primary or "")

        driver_connection.add_notice_handler(record_warning)
        try:
            connection.commit()
        finally:
            driver_connection.remove_notice_handler(record_warning)
        if warnings:
            # After a cancelled replication wait, COMMIT succeeds with only a warning.
            raise StoreUnavailableError(f"the store did not confirm replication: {warnings[0]}")
        self._require_durability(*fetch_durability()[0])
        self._has_confirmed = True

    def _require_durability(self, standby_names: str, fsync: str) -> None:
        # Losing durability during a run is an outage. Never having it is a misconfiguration.
        error_type = StoreUnavailableError if self._has_confirmed else ConfigurationError
        if fsync != "on" and not self._is_declared_durable:
            raise error_type(
                "the store has fsync = off, so a power loss could lose acknowledged updates; "
                "turn it on, or set declared_durable = true"
            )
        if not (standby_names or self._is_local_server or self._is_declared_durable):
            raise error_type(
                "the store is remote or behind a proxy, and its synchronous_standby_names is empty, so a "
                "failover could lose acknowledged updates; configure synchronous replication, "
                "or set declared_durable = true"
            )

    def defer_lock(self, connection: sa.Connection, name: bytes, *, shared: bool) -> None:
        # Unlike FOR SHARE on a row, an advisory lock writes nothing and does not starve an exclusive waiter.
        key = int.from_bytes(hashlib.sha256(name).digest()[:8], signed=True)
        function = sa.func.pg_advisory_xact_lock_shared if shared else sa.func.pg_advisory_xact_lock
        self.defer_statement(connection, sa.select(function(sa.cast(key, sa.BigInteger))))

    def defer_statement(
        self, connection: sa.Connection, statement: sa.Executable, parameters: Any = None
    ) -> FetchRows:
        return pipeline.defer_statement(connection, statement, parameters)

    def find_local_address(self) -> str:
        with self.open_transaction(Access.UNCONFIRMED_READ) as connection:
            driver_connection: Any = connection.connection.driver_connection
            with socket.socket(fileno=os.dup(driver_connection.fileno())) as duplicate:
                is_local = duplicate.family == socket.AF_UNIX
                return super().find_local_address() if is_local else duplicate.getsockname()[0]

    def build_store_id(self) -> sa.ColumnElement[str]:
        query = "SELECT system_identifier || '/' || 'runs'::regclass::oid FROM pg_control_system()"
        return sa.literal_column(f"({query})", sa.Text)

    def build_insert(self, table: sa.Table) -> Any:
        return postgresql.insert(table)

    def _is_missing_table(self, error: BaseException | None) -> bool:
        return isinstance(error, psycopg.errors.UndefinedTable)
