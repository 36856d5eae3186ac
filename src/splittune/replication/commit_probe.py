"""Tests the primary as a client would: with a replicated commit in the clients' database, at its address."""

import math
import re
import select
import threading
from typing import Any, NamedTuple, Self

import psycopg

from splittune.replication.credentials import CLIENT_DATABASE, build_superuser_options
from splittune.replication.records import Term
from splittune.replication.settings import MemberAddress, MemberSettings
from splittune.replication.watchdog import StallTimer

_PROBE_INTERVAL_SECONDS = 0.5
# Both are multiples of `peer_timeout_seconds`.
_FIRST_OUTAGE_FACTOR = 1.6
_OUTAGE_MEMORY_FACTOR = 12
# A backend that waits for a standby outlives its connection, so each probe ends those of earlier probes.
_PROBE_STATEMENT = b"""
    SELECT pg_logical_emit_message(true, 'splittune', ''), count(pg_terminate_backend(pid))
    FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') AND wait_event = 'SyncRep'
"""
# This extends a file, and commits rows of the catalogs. Unlike a permanent table, it is in no dump.
_TABLE_STATEMENT = b"CREATE TEMPORARY TABLE probe ON COMMIT DROP AS SELECT 1 AS value;"
_TABLE_WRITE_INTERVAL = 4
"""Successful probes for each table write, which takes several KB of WAL."""


class ProbeTarget(NamedTuple):
    """Omits the voter set, whose change must not restart the measurement of an outage."""

    address: MemberAddress
    term: Term
    is_established: bool


class CommitProbe:
    """A context manager that probes in a thread."""

    def __init__(self, settings: MemberSettings) -> None:
        self._settings = settings
        self._target: ProbeTarget | None = None
        self._last_result: tuple[ProbeTarget | None, str] = (None, "")
        self._success_count = 0
        self._outage_timer = StallTimer()
        self._recovery_timer = StallTimer()
        self._last_outage: tuple[ProbeTarget | None, int] = (None, 0)
        self._stop = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._run_probes, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop.set()

    def get_error(self) -> str:
        """Return why the latest probe of the current target failed, or an empty string."""
        target, error = self._last_result
        return error if target == self._target else ""

    def is_target_failing(self, target: ProbeTarget | None) -> bool:
        """Probe `target` from now on. Return whether it has a long outage, or a second short one."""
        self._target = target
        timeout_seconds = self._settings.peer_timeout_seconds
        outage = (target, self._success_count)
        outage_seconds = self._outage_timer.measure_stall(outage)
        recovered_seconds = self._recovery_timer.measure_stall(self._last_outage)
        if target is None or outage_seconds <= timeout_seconds:
            return False
        if self._last_outage[0] != target or recovered_seconds > _OUTAGE_MEMORY_FACTOR * timeout_seconds:
            self._last_outage = outage
        return self._last_outage != outage or outage_seconds > _FIRST_OUTAGE_FACTOR * timeout_seconds

    def _run_probes(self) -> None:
        while not self._stop.wait(_PROBE_INTERVAL_SECONDS):
            if target := self._target:
                try:
                    self._probe_target(target)
                except (psycopg.Error, OSError) as error:
                    self._last_result = (target, str(error).partition("\n")[0])
                else:
                    self._last_result = (target, "")
                    self._success_count += 1

    def _probe_target(self, target: ProbeTarget) -> None:
        if not target.is_established:
            # A new primary can confirm no commit, but its standbys need a connection.
            self._run_statement(target.address, b"SELECT 1")
            return
        writes_table = bool(self._last_result[1]) or self._success_count % _TABLE_WRITE_INTERVAL == 0
        try:
            statement = _TABLE_STATEMENT * writes_table + _PROBE_STATEMENT
            self._run_statement(target.address, statement, dbname=CLIENT_DATABASE)
        except psycopg.OperationalError as error:
            # An operator may drop the database to restore a dump.
            if not re.search(r"database \S+ (does not exist|is not currently accepting)", str(error)):
                raise
            self._run_statement(target.address, _PROBE_STATEMENT)

    def _run_statement(self, address: MemberAddress, statement: bytes, **overrides: str) -> None:
        timeout_seconds = self._settings.peer_timeout_seconds
        options: dict[str, Any] = build_superuser_options(self._settings) | {
            "host": address.host,
            "port": address.port,
            "connect_timeout": math.ceil(timeout_seconds),
            "application_name": f"probe of {self._settings.get_member_name(self._settings.address)}",
            # These override the settings of the clients' database.
            "options": "-c default_transaction_read_only=off -c synchronous_commit=on -c statement_timeout=0",
            **overrides,
        }
        connection = psycopg.connect(**options)
        try:
            connection.pgconn.send_query(statement)
            while True:
                while connection.pgconn.is_busy():
                    if not select.select([connection], [], [], timeout_seconds)[0]:
                        raise TimeoutError(f"a commit took more than {timeout_seconds:g} s")
                    connection.pgconn.consume_input()
                if (result := connection.pgconn.get_result()) is None:
                    return
                if result.error_message:
                    raise psycopg.OperationalError(result.error_message.decode(errors="replace"))
        finally:
            connection.close()
