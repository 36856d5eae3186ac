"""Makes a primary read-only if its supervisor stops and its standbys leave.

Otherwise such a server would keep answering at the store's URL, with the data from before its successor's
election. It confirms no commit either way.
"""

import contextlib

import psycopg
from psycopg import sql

from splittune.replication.credentials import SUPERUSER_ROLE
from splittune.replication.server_configuration import FENCE_PATH
from splittune.replication.settings import MemberSettings

_TICKS_PER_SECOND = 10
# The supervisor sets the modification time of PG_VERSION in every step. Counting ticks instead of reading a
# clock ignores a pause of the whole machine.
_FENCE_STATEMENT = sql.SQL("""
    DO $fence$ DECLARE
        step_time timestamptz; last_step_time timestamptz; silent_tick_count int := 0;
        standby_lsn pg_lsn; last_standby_lsn pg_lsn; unconfirmed_tick_count int := 0;
    BEGIN
        LOOP
            step_time := (pg_stat_file('PG_VERSION')).modification;
            standby_lsn := max(flush_lsn) FROM pg_stat_replication WHERE state = 'streaming';
            silent_tick_count := CASE WHEN step_time = last_step_time THEN silent_tick_count + 1 ELSE 0 END;
            unconfirmed_tick_count :=
                CASE WHEN standby_lsn = last_standby_lsn THEN unconfirmed_tick_count + 1 ELSE 0 END;
            last_step_time := step_time;
            last_standby_lsn := standby_lsn;
            EXIT WHEN silent_tick_count > {max_tick_count}
                AND (standby_lsn IS NULL OR unconfirmed_tick_count > {max_tick_count});
            IF silent_tick_count > 2 * {ticks_per_second} THEN
                PERFORM pg_logical_emit_message(true, 'splittune', '');
            END IF;
            PERFORM pg_sleep(1.0 / {ticks_per_second});
            COMMIT;
        END LOOP;
        COPY (SELECT 'default_transaction_read_only = on') TO {path};
        PERFORM pg_reload_conf();
        PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE backend_type = 'client backend' AND usename <> {superuser};
    END $fence$
""")


class FenceSession:
    """The check runs in the server, so it continues while the supervisor is paused."""

    def __init__(self, settings: MemberSettings, connection: psycopg.Connection) -> None:
        self._connection = connection
        statement = _FENCE_STATEMENT.format(
            # A modification time has whole seconds.
            max_tick_count=round(max(settings.peer_timeout_seconds, 3) * _TICKS_PER_SECOND),
            ticks_per_second=_TICKS_PER_SECOND,
            path=str(settings.directory / FENCE_PATH),
            superuser=SUPERUSER_ROLE,
        )
        connection.pgconn.send_query(statement.as_bytes(connection))

    @property
    def is_running(self) -> bool:
        with contextlib.suppress(psycopg.Error):
            self._connection.pgconn.consume_input()
            return bool(self._connection.pgconn.is_busy())
        return False

    def close(self) -> None:
        self._connection.close()
