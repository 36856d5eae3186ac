"""One table of a PostgreSQL service. Each operation is one transaction and one round trip."""

import contextlib
from collections.abc import Sequence
from typing import Any

import psycopg

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.interface import Listing
from splittune.objects.postgresql_connections import Connection, ConnectionPool, describe_error

TABLE_NAME = "splittune_objects"
_PAGE_NAME_COUNT = 20_000

_CREATE_STATEMENTS = (
    f"SELECT pg_advisory_xact_lock({int.from_bytes(b'sptnobjs')})",
    f'CREATE TABLE IF NOT EXISTS {TABLE_NAME} (name text COLLATE "C" PRIMARY KEY, content bytea NOT NULL) '
    # Most bytes are vectors, which are incompressible and are deleted within a minute.
    "WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0.01, vacuum_truncate = false)",
    f"ALTER TABLE {TABLE_NAME} ALTER content SET STORAGE EXTERNAL",
)
_UPSERT = (
    f"INSERT INTO {TABLE_NAME} VALUES ({{}}) ON CONFLICT (name) DO UPDATE SET content = excluded.content"
)
_DELETE_STATEMENT = (
    f"DELETE FROM {TABLE_NAME} WHERE name = ANY(%s) "
    f"AND (%s OR EXISTS (SELECT FROM {TABLE_NAME} WHERE name = %s))"
)
# A deposed primary answers reads from old data, and a row is visible before it is replicated if its writer's
# wait was interrupted. After this write, COMMIT waits until a standby has all that the transaction read.
_CONFIRMATION = (_UPSERT.format("'~' || pg_backend_pid() % 4096, ''"), None)
# A pooler may drop start-up options, and may run each transaction in another session.
_SETUP_STATEMENT = (
    "SELECT set_config('synchronous_commit', 'on', true), set_config('client_min_messages', 'warning', true)"
)
_SELECT_DURABILITY = "SELECT current_setting('synchronous_standby_names'), current_setting('fsync')"

Statement = tuple[str, Sequence[Any] | None]


class PostgresqlStore:
    def __init__(
        self,
        url: str,
        timeout_seconds: float,
        *,
        is_declared_durable: bool,
        create: bool,
        accepts_read_only: bool,
    ) -> None:
        self._pool = ConnectionPool(url, timeout_seconds, accepts_read_only=accepts_read_only)
        self._is_declared_durable = is_declared_durable
        self._may_create = create
        self._has_confirmed = False

    async def put_object(self, name: str, sealed: bytes) -> None:
        statement = (_UPSERT.format("%s, %b"), [name, sealed])
        if await self._run_transaction([statement]) is not None:
            return
        if self._may_create:
            await self._run_transaction([(text, None) for text in _CREATE_STATEMENTS])
        if await self._run_transaction([statement]) is None:
            raise StoreUnavailableError(f"the store's database has no table {TABLE_NAME}")

    async def get_object(self, name: str) -> bytes | None:
        query = f"SELECT content FROM {TABLE_NAME} WHERE name = %s"
        rows = await self._run_transaction([(query, [name])], is_confirmed=False)
        return rows[0][0] if rows else None

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        query = f"SELECT name FROM {TABLE_NAME} WHERE name > %s AND name < %s ORDER BY name LIMIT %s"
        names: list[str] = []
        while True:
            # Every character of a name sorts before "~".
            parameters = [names[-1] if names else max(prefix, start_after), prefix + "~", _PAGE_NAME_COUNT]
            rows = await self._run_transaction([(query, parameters), _CONFIRMATION]) or []
            names += [name for (name,) in rows]
            if len(rows) < _PAGE_NAME_COUNT:
                return Listing(names)

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        await self._run_transaction([(_DELETE_STATEMENT, [list(names), not required_name, required_name])])

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        """The store is always confirmed."""

    async def close(self) -> None:
        await self._pool.close()

    async def _run_transaction(
        self, statements: list[Statement], *, is_confirmed: bool = True
    ) -> list[Any] | None:
        """Return the rows of the first statement, or None if the table does not exist."""

        async def execute_statements(connection: Connection) -> list[Any] | None:
            is_writable = connection not in self._pool.read_only_connections
            if is_confirmed and is_writable and not self._has_confirmed:
                self._require_durability(
                    *(await (await connection.execute(_SELECT_DURABILITY)).fetchall())[0]
                )
            try:
                selected = [item for item in statements if is_writable or item is not _CONFIRMATION]
                return await self._execute_pipeline(connection, selected, is_confirmed and is_writable)
            except psycopg.errors.UndefinedTable:
                await connection.execute("ROLLBACK")
                return None

        try:
            return await self._pool.run_operation(execute_statements)
        except psycopg.errors.InsufficientPrivilege as error:
            if self._has_confirmed:
                raise StoreUnavailableError(f"cannot use the store: {describe_error(error)}") from None
            raise ConfigurationError(
                f"cannot use the store: {describe_error(error)}; the url's user must own the table "
                f"{TABLE_NAME}, or be allowed to create it"
            ) from None
        except psycopg.Error as error:
            raise StoreUnavailableError(f"cannot use the store: {describe_error(error)}") from None

    async def _execute_pipeline(
        self, connection: Connection, statements: list[Statement], is_confirmed: bool
    ) -> list[Any]:
        warnings: list[str] = []

        def record_warning(notice: psycopg.errors.Diagnostic) -> None:
            # After a cancelled wait for a standby, COMMIT succeeds with only this warning.
            if notice.source_function == "SyncRepWaitForLSN":
                warnings.append(notice.message_primary or "")

        with contextlib.ExitStack() as stack:
            connection.add_notice_handler(record_warning)
            stack.callback(connection.remove_notice_handler, record_warning)
            async with connection.pipeline():
                await connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                await connection.execute(_SETUP_STATEMENT)
                durability_cursors = [await connection.execute(_SELECT_DURABILITY)]
                cursors = [await connection.execute(*statement, binary=True) for statement in statements]
                await connection.execute("COMMIT")
                # Emptying `synchronous_standby_names` also ends the wait of a COMMIT that is in progress.
                durability_cursors.append(await connection.execute(_SELECT_DURABILITY))
        if warnings:
            raise StoreUnavailableError(f"the store did not confirm replication: {warnings[0]}")
        if is_confirmed:
            for cursor in durability_cursors:
                self._require_durability(*(await cursor.fetchall())[0])
            self._has_confirmed = True
        return await cursors[0].fetchall() if cursors[0].description else []

    def _require_durability(self, standby_names: str, fsync: str) -> None:
        # Losing durability during a run is an outage. Never having it is a misconfiguration.
        error_type = StoreUnavailableError if self._has_confirmed else ConfigurationError
        if fsync != "on" and not self._is_declared_durable:
            raise error_type(
                "the store has fsync = off, so a power loss could lose acknowledged updates; "
                "turn it on, or set declared_durable = true"
            )
        if not (standby_names or self._pool.is_local_server or self._is_declared_durable):
            raise error_type(
                "the store is remote or behind a proxy, and its synchronous_standby_names is empty, so a "
                "failover could lose acknowledged updates; configure synchronous replication, "
                "or set declared_durable = true"
            )
