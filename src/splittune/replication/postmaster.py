"""One run of a PostgreSQL server, from its start as a standby to its exit."""

import collections
import contextlib
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import psutil
import psycopg
from psycopg.rows import namedtuple_row

from splittune.replication.credentials import build_superuser_options
from splittune.replication.data_directory import prepare_standby_start
from splittune.replication.fence import FenceSession
from splittune.replication.processes import (
    find_postgres_directory,
    kill_member_processes,
    signal_processes,
    start_program,
    summarize_errors,
    write_service_file,
)
from splittune.replication.server_configuration import FENCE_PATH, write_configuration, write_role_parameters
from splittune.replication.settings import MemberSettings

_SHUTDOWN_TIMEOUT_SECONDS = 10.0
_SESSION_OPTIONS: dict[str, Any] = {
    # The watchdog kills a server that hangs. A timeout here would also expire when the machine is paused.
    "connect_timeout": 3600,
    "tcp_user_timeout": 10_000,
    "options": "-c synchronous_commit=local -c timezone=UTC -c jit=off -c statement_timeout=0",
}
_SETTINGS_QUERY = "SELECT array_agg(current_setting(name)) AS settings FROM unnest(%s::text[]) AS name"


class Postmaster:
    def __init__(self, settings: MemberSettings, data_path: Path, role_parameters: dict[str, str]) -> None:
        self.role_parameters = role_parameters
        self.has_connected = False
        self.is_consistent = False
        self.has_replayed_local_wal = False
        """The data is consistent, and the replay has reached the end of the WAL on disk."""
        self.has_failed_clone = False
        """A clone of this server met a corrupt page. PostgreSQL's statistics omit a file's only such page."""
        self._settings = settings
        self._data_path = data_path
        self._connection: psycopg.Connection[Any] | None = None
        self._fence_session: FenceSession | None = None
        self._log_lines: collections.deque[str] = collections.deque(maxlen=20)
        write_role_parameters(settings, role_parameters)
        configuration_path = write_configuration(settings, data_path)
        prepare_standby_start(data_path)
        self._process = start_program(
            [
                find_postgres_directory(data_path) / "postgres",
                *("-D", data_path, f"--config-file={configuration_path}"),
            ],
            data_path,
            stderr=subprocess.PIPE,
            errors="replace",
        )
        self._log_thread = threading.Thread(target=self._forward_log, daemon=True)
        self._log_thread.start()

    def describe_exit(self) -> str | None:
        """Return None while the server runs."""
        if (status := self._process.poll()) is None:
            return None
        if status < 0:
            return f"PostgreSQL was terminated by signal {-status}"
        self._log_thread.join(1.0)
        return f"PostgreSQL exited with status {status}: {summarize_errors(self._log_lines.copy())}"

    def open_connection(self, **overrides: Any) -> psycopg.Connection[Any]:
        options = build_superuser_options(self._settings) | _SESSION_OPTIONS | overrides
        return psycopg.connect(**options, autocommit=True, row_factory=namedtuple_row)

    def run_query(self, query: str, *parameters: object) -> Any:
        """Return the first row."""
        if self._connection and not self._connection.closed:
            try:
                return self._connection.execute(query, parameters or None).fetchone()
            except psycopg.OperationalError:
                if not self._connection.closed:
                    raise
        self._connection = self.open_connection()
        self.has_connected = True
        return self._connection.execute(query, parameters or None).fetchone()

    def apply_parameters(self, role_parameters: dict[str, str]) -> None:
        if role_parameters == self.role_parameters:
            return
        write_role_parameters(self._settings, role_parameters)
        self._process.send_signal(signal.SIGHUP)
        # A fence can override this setting.
        names = [name for name in role_parameters if name != "default_transaction_read_only"]
        values = [role_parameters[name] for name in names]
        while self.run_query(_SETTINGS_QUERY, names).settings != values:
            time.sleep(0.005)
        # The postmaster accepts the next connection only after it has signalled all of its children.
        self._close_connection()
        self.role_parameters = role_parameters

    def promote_by_signal(self, role_parameters: dict[str, str]) -> None:
        """Promote a server that accepts no connection, and return when it is a primary or has exited."""
        write_role_parameters(self._settings, role_parameters)
        self._process.send_signal(signal.SIGHUP)
        write_service_file(self._data_path / "promote", b"")
        self._process.send_signal(signal.SIGUSR1)
        while self._process.poll() is None:
            with contextlib.suppress(psycopg.OperationalError):
                if not self.run_query("SELECT pg_is_in_recovery() AS is_standby").is_standby:
                    # This logs the running transactions, after which the standbys accept connections too.
                    with self.open_connection() as connection:
                        connection.execute("CHECKPOINT")
                    return
            time.sleep(0.05)

    @property
    def is_fenced(self) -> bool:
        return (self._settings.directory / FENCE_PATH).exists()

    def maintain_fence_session(self) -> None:
        if self._fence_session and self._fence_session.is_running:
            return
        if self._fence_session:
            self._fence_session.close()
        self._fence_session = FenceSession(self._settings, self.open_connection())

    def find_awaited_segment(self) -> str | None:
        """Return the WAL segment of the startup process, unless that process is busy or stopped."""
        for process in self._list_processes():
            with contextlib.suppress(psutil.Error):
                match = re.search(r"startup .*([0-9A-F]{24})", " ".join(process.cmdline()))
                if match and process.status() == psutil.STATUS_SLEEPING:
                    return match[1]
        return None

    def has_paused_process(self, title: str = "") -> bool:
        for process in self._list_processes():
            with contextlib.suppress(psutil.Error):
                if process.status() == psutil.STATUS_STOPPED and title in " ".join(process.cmdline()):
                    return True
        return False

    def stop_processes(self, shutdown_signal: signal.Signals) -> None:
        """SIGINT first sends all WAL to the standbys. SIGQUIT stops at once."""
        self._process.send_signal(shutdown_signal)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(_SHUTDOWN_TIMEOUT_SECONDS)
        self.kill_processes()
        kill_member_processes(self._data_path)
        self._process.wait()
        self._close_connection()
        if self._fence_session:
            self._fence_session.close()

    def kill_processes(self) -> None:
        """Kill the server without waiting. Any thread may call this."""
        signal_processes(self._list_processes(), signal.SIGKILL)

    def _list_processes(self) -> list[psutil.Process]:
        if self._process.returncode is None:
            with contextlib.suppress(psutil.Error):
                postmaster = psutil.Process(self._process.pid)
                return [postmaster, *postmaster.children()]
        return []

    def _close_connection(self) -> None:
        if self._connection:
            self._connection.close()

    def _forward_log(self) -> None:
        assert self._process.stderr is not None
        with self._process.stderr as lines:
            for line in lines:
                # Every client that connects during a start or a shutdown causes such a line.
                if "the database system is" not in line:
                    self._log_lines.append(line)
                self.is_consistent |= "LOG:  consistent recovery state reached" in line
                if self.is_consistent and "LOG:  waiting for WAL to become available" in line:
                    self.has_replayed_local_wal = True
                if "WARNING:  checksum verification failed in file" in line:
                    self.has_failed_clone = True
                with contextlib.suppress(OSError):
                    sys.stderr.write(line)
