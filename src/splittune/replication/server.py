"""Observes a member's PostgreSQL server, and makes it conform to the member's state.

The server always starts as a standby. If it crashes or hangs, or its data is replaced, the incarnation ends.
The incarnation outlives only the restarts after which the supervisor knows the data: to install a clone, to
demote a primary, which writes a last record and votes only after it has replayed that record, and to control
a standby that accepts no connection.
"""

import contextlib
import logging
import re
import signal
import time
from collections.abc import Iterator
from typing import Any

import psycopg

from splittune.replication import rule
from splittune.replication.credentials import CLIENT_DATABASE
from splittune.replication.data_directory import CORRUPT_PAGE_MESSAGE, DamagedDataError, DataDirectory
from splittune.replication.integrity import IntegrityCheck
from splittune.replication.postmaster import Postmaster
from splittune.replication.processes import find_postgres_version
from splittune.replication.records import Divergence, MemberState, Role, ServerStatus
from splittune.replication.server_configuration import (
    DETACHED_PARAMETERS,
    build_replication_options,
    build_role_parameters,
    get_slot_name,
    read_control_data,
    write_password_file,
)
from splittune.replication.settings import MEMBER_COUNT, MemberSettings
from splittune.replication.wal import (
    complete_timeline_segments,
    is_incomplete_record,
    may_split_record,
    parse_lsn,
    parse_segment_lsn,
)
from splittune.replication.watchdog import StallTimer

logger = logging.getLogger(__name__)

_MIN_REPLAY_TIMEOUT_SECONDS = 20.0
_READER_TIMEOUT_FACTOR = 0.75
"""The fraction of the replay timeout for which readers may block a standby that follows a primary."""
_BUSY_REPLAY_TIMEOUT_SECONDS = 1.0
"""After this stall, a startup process without a wait event counts as blocked by readers."""
_MISSING_WAL_TIMEOUT_SECONDS = 10.0
_LOST_WAL_TIMEOUT_SECONDS = 3.0
_SNAPSHOT_TIMEOUT_SECONDS = 1.0
_DAMAGED_DATA_RETRY_SECONDS = 60.0
_CONFIRMED_LSN_INTERVAL_SECONDS = 1.0

_FILE_ERROR_PATTERN = re.compile(r"\bbase/\d+|files are incompatible")
_TRANSIENT_ERROR_PATTERN = re.compile(r"Too many open|No space left|quota|memory|subdirectory|pg_internal")

_WRITE_RECORD = "SELECT (pg_logical_emit_message(true, 'splittune', '') - '0/0')::bigint AS lsn"
# The startup process waits in RecoveryRetrieveRetryInterval only after it has stopped the WAL receiver, and
# has read the WAL that was on disk when the server started.
_STANDBY_QUERY = """
    SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint AS lsn,
        EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval') AS is_idle,
        (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint AS received_lsn,
        pg_is_wal_replay_paused() AS is_paused
"""
# `max_standby_streaming_delay` cannot cancel a backend that waits for its client to read. After that delay,
# the startup process repeats the cancellation, and has no wait event.
_TERMINATE_READERS = """
    SELECT count(pg_terminate_backend(pid)) AS reader_count FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND state <> 'idle' AND pid <> pg_backend_pid() AND EXISTS (
        SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND (wait_event ^@ 'RecoveryConflict' OR wait_event_type IN ('Lock', 'BufferPin')
                OR (wait_event IS NULL AND %s))
    )
"""
_WAL_END_QUERY = """
    SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint AS lsn,
        (pg_last_wal_replay_lsn() - '0/0')::bigint AS replayed_lsn,
        to_char(coalesce(pg_last_xact_replay_timestamp(), checkpoint_time), 'YYYY-MM-DD HH24:MI:SS TZ')
            AS time
    FROM pg_control_checkpoint()
"""
_PRIMARY_QUERY = """
    SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint AS lsn,
        (SELECT min(substr(name, 9)) FROM pg_ls_dir('pg_wal') AS name
            WHERE name ~ '^[0-9A-F]{24}$') AS segment,
        (SELECT json_object_agg(application_name, flush_lsn - '0/0') FROM pg_stat_replication
            WHERE state = 'streaming' AND flush_lsn IS NOT NULL) AS standby_lsns,
        (SELECT max(flush_lsn - '0/0')::bigint FROM pg_stat_replication
            WHERE state = 'streaming' AND sync_state = 'quorum') AS confirmed_lsn,
        EXISTS (SELECT FROM pg_stat_database WHERE checksum_failures > 0) AS has_corrupt_pages
"""
_DROP_LOST_SLOTS = """
    SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE wal_status = 'lost' AND NOT active
"""
_CREATE_MISSING_SLOTS = """
    SELECT pg_create_physical_replication_slot(name) FROM unnest(%s::text[]) AS name
    WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)
"""


class RestartRequest(Exception):
    """The incarnation ends although nothing has failed."""


def _check_client_database(postmaster: Postmaster) -> None:
    """Raise DamagedDataError if a file of the clients' database prevents connections to it."""
    try:
        # A lock on the database can delay the connection.
        postmaster.open_connection(dbname=CLIENT_DATABASE, connect_timeout=2).close()
    except psycopg.OperationalError as error:
        message = " ".join(str(error).rpartition("FATAL:")[2].split())
        if _FILE_ERROR_PATTERN.search(message) and not _TRANSIENT_ERROR_PATTERN.search(message):
            raise DamagedDataError(f"the clients' database cannot be opened: {message}") from None


class Server:
    """The server of one incarnation. Methods raise OSError or RestartRequest to end the incarnation."""

    def __init__(self, settings: MemberSettings, *, is_damaged: bool) -> None:
        write_password_file(settings)
        self.data = DataDirectory(settings, is_damaged=is_damaged)
        self.version = find_postgres_version(self.data.path)
        self.has_started = False
        """Whether the latest server of this incarnation accepted a connection."""
        self.reported_damage = ""
        """What a standby has found that the data lacks."""
        self._settings = settings
        self._postmaster: Postmaster | None = None
        self._is_primary = False
        self._is_killed = False
        self._min_end_lsn = 0
        self._shutdown_control_data: list[dict[str, str]] = []
        """Of each shutdown by `_observe_standby_without_snapshot` since the WAL could last change."""
        self._divergence: Divergence | None = None
        self._is_clone_source_verified = False
        self._integrity_check: IntegrityCheck | None = None
        self._last_status = ServerStatus(origin=self.data.origin)
        self._stall_timer = StallTimer()
        self._lost_wal_timer = StallTimer()
        self._next_confirmed_lsn_seconds = 0.0
        self._pause_timer = StallTimer()
        self._standby_timers: dict[str, StallTimer] = {}
        self._replay_timeout_seconds = max(_MIN_REPLAY_TIMEOUT_SECONDS, 2 * settings.stall_timeout_seconds)

    def observe_status(self) -> ServerStatus:
        with self._detect_failure():
            if origin := self.data.poll_clone(is_source_verified=self._is_clone_source_verified):
                self.stop_server(signal.SIGQUIT)
                self.data.replace_data(origin, self._divergence or Divergence.UNKNOWN)
                self._min_end_lsn = 0
            if self._postmaster is None:
                self._last_status = self._observe_stopped_server()
            elif self._is_primary:
                self._last_status = self._observe_primary(self._postmaster)
            elif self._has_started(self._postmaster):
                self.has_started = True
                self._last_status = self._observe_standby(self._postmaster)
            elif self._postmaster.is_consistent:
                self._last_status = self._observe_standby_without_snapshot(self._postmaster)
            else:
                self._last_status = self._build_status()
        return self._last_status

    def apply_state(self, state: MemberState, primary: MemberState | None) -> None:
        """On return, the disk holds the term of `state`, and the server has its settings or is stopped."""
        with self._detect_failure():
            if self._postmaster and self._is_primary and state.role is not Role.PRIMARY:
                self._postmaster.apply_parameters(DETACHED_PARAMETERS)
                self._min_end_lsn = self._postmaster.run_query(_WRITE_RECORD).lsn
                self.stop_server(signal.SIGQUIT)
            if state.role is not Role.CLONING:
                self.data.cancel_clone()
                self._divergence = None
            self.data.save_state(state.term, state.origin)
            self.data.preserve_timeline_histories()
            if state.role is Role.INITIALIZING:
                self.data.initialize_data(state.incarnation)
            address = self._settings.members[primary.index] if primary else None
            parameters = build_role_parameters(self._settings, state, address)
            postmaster = self._postmaster
            if postmaster and postmaster.is_consistent and not postmaster.has_connected:
                if state.role is Role.PRIMARY:
                    complete_timeline_segments(self.data.path)
                    self._is_primary = self.has_started = True
                    postmaster.promote_by_signal(parameters)
                elif parameters != postmaster.role_parameters:
                    self.stop_server(signal.SIGQUIT)
            if self._postmaster:
                self._postmaster.apply_parameters(parameters)
                if state.role is Role.PRIMARY:
                    self._maintain_primary(self._postmaster, state)
            elif self.data.has_data:
                self.has_started = False
                self._postmaster = Postmaster(self._settings, self.data.path, parameters)
            if state.role is Role.CLONING:
                assert primary is not None
                self._start_clone(state, primary)

    def probe_server(self) -> None:
        """Hang if the server accepts no connection. A primary also writes a record for standbys to replay."""
        if self._postmaster and self._postmaster.has_connected:
            with contextlib.suppress(psycopg.Error), self._postmaster.open_connection() as connection:
                if self._is_primary:
                    connection.execute(_WRITE_RECORD)
            if self._postmaster.role_parameters["splittune.rejects_clients"] == "off":
                _check_client_database(self._postmaster)
            # After a failover, the comparison of files would wait for a checkpoint without end.
            self._limit_pause("checkpointer", is_paused=self._postmaster.has_paused_process("checkpointer"))

    def poll_integrity_check(self, *, may_start: bool) -> str | None:
        """Return `IntegrityCheck.damage` of this new primary, or None if no check has started."""
        if may_start and self._integrity_check is None and self._postmaster and self._is_primary:
            self._integrity_check = IntegrityCheck(self.data.path, self._postmaster.open_connection)
        return self._integrity_check.damage if self._integrity_check else None

    def stop_server(self, shutdown_signal: signal.Signals) -> None:
        if self._integrity_check:
            self._integrity_check.cancel()
            self._integrity_check = None
        if self._postmaster:
            self._postmaster.stop_processes(shutdown_signal)
        self._postmaster = None
        self._is_primary = False
        self._shutdown_control_data = []

    def kill_server(self) -> None:
        """Kill a server that hangs, and end its incarnation. Any thread may call this."""
        if postmaster := self._postmaster:
            self._is_killed = True
            postmaster.kill_processes()

    @contextlib.contextmanager
    def _detect_failure(self) -> Iterator[None]:
        self._require_same_server()
        try:
            yield
        except psycopg.Error as error:
            # A crash closes the connections shortly before the postmaster exits with the cause.
            time.sleep(0.1)
            self._require_same_server()
            raise ChildProcessError(f"PostgreSQL failed: {str(error).splitlines()[0]}") from None
        self._require_same_server()

    def _require_same_server(self) -> None:
        if self._is_killed:
            timeout_seconds = self._settings.stall_timeout_seconds
            raise TimeoutError(f"the disk or PostgreSQL did not respond for {timeout_seconds:g} s")
        self.data.require_same_data()
        if self._postmaster and (message := self._postmaster.describe_exit()):
            raise ChildProcessError(message)

    def _build_status(self, **fields: Any) -> ServerStatus:
        data = self.data
        return ServerStatus(
            origin=data.origin,
            is_cloning=data.is_cloning,
            is_damaged=data.is_damaged,
            damaged_origin=data.damaged_origin,
            **fields,
        )

    def _observe_stopped_server(self) -> ServerStatus:
        idle_seconds = self._stall_timer.measure_stall(self.data.is_cloning and time.monotonic())
        if self.data.is_damaged and idle_seconds > _DAMAGED_DATA_RETRY_SECONDS:
            raise RestartRequest("there is no primary to clone, and the data may have been repaired")
        return self._build_status(end_lsn=None if self.data.has_data else 0)

    def _has_started(self, postmaster: Postmaster) -> bool:
        try:
            return postmaster.has_connected or bool(postmaster.run_query("SELECT 1 AS value"))
        except psycopg.OperationalError as error:
            if "the database system is" in str(error):
                segment = None if postmaster.is_consistent else postmaster.find_awaited_segment()
                if segment and self._stall_timer.measure_stall(segment) > _MISSING_WAL_TIMEOUT_SECONDS:
                    raise DamagedDataError(f"the WAL from segment {segment} on is incomplete") from None
                self._limit_pause("start", is_paused=postmaster.has_paused_process())
            # Any other reply comes from a server that has finished its start.
            elif "FATAL" in str(error) or self._stall_timer.measure_stall("") > self._replay_timeout_seconds:
                raise
            return False

    def _limit_pause(self, name: str, *, is_paused: bool) -> None:
        pause_seconds = self._pause_timer.measure_stall(is_paused or time.monotonic())
        if pause_seconds > self._settings.stall_timeout_seconds:
            raise TimeoutError(f"PostgreSQL's {name} was paused for {pause_seconds:.0f} s") from None

    def _observe_primary(self, postmaster: Postmaster) -> ServerStatus:
        row = postmaster.run_query(_PRIMARY_QUERY)
        has_corrupt_pages = row.has_corrupt_pages or postmaster.has_failed_clone
        if has_corrupt_pages:
            self.data.page_error = CORRUPT_PAGE_MESSAGE
            # Without a counted standby, this disk may be needed for a quorum.
            if row.confirmed_lsn:
                raise DamagedDataError(self.data.page_error)
        confirmed_lsn = 0
        # A WAL that ends within a record is shorter after a restart.
        is_record_end = bool(row.confirmed_lsn) and not may_split_record(row.confirmed_lsn)
        if is_record_end and time.monotonic() >= self._next_confirmed_lsn_seconds:
            confirmed_lsn = row.confirmed_lsn
            self._next_confirmed_lsn_seconds = time.monotonic() + _CONFIRMED_LSN_INTERVAL_SECONDS
        # A WAL sender that hangs stays in pg_stat_replication. `probe_server` writes a record every second.
        standby_lsns: dict[str, int] = row.standby_lsns or {}
        self._standby_timers = {name: self._standby_timers.get(name) or StallTimer() for name in standby_lsns}
        return self._build_status(
            is_primary=not postmaster.is_fenced,
            lsn=row.lsn,
            oldest_lsn=parse_segment_lsn(row.segment),
            standby_lsns={
                name: lsn
                for name, lsn in standby_lsns.items()
                if self._standby_timers[name].measure_stall(lsn) <= self._replay_timeout_seconds
            },
            confirmed_lsn=confirmed_lsn,
            has_corrupt_pages=has_corrupt_pages,
        )

    def _observe_standby(self, postmaster: Postmaster) -> ServerStatus:
        row = postmaster.run_query(_STANDBY_QUERY)
        if row.is_paused:
            raise RestartRequest("the replay has paused, as it does when the primary has higher limits")
        is_attached = bool(postmaster.role_parameters["primary_conninfo"])
        has_replayed_all = row.is_idle and not is_attached
        stall_seconds = self._stall_timer.measure_stall(time.monotonic() if has_replayed_all else row.lsn)
        is_stalled = stall_seconds > self._replay_timeout_seconds
        # A detached member cannot vote until it has replayed all its WAL.
        reader_timeout_seconds = _READER_TIMEOUT_FACTOR * self._replay_timeout_seconds if is_attached else 0
        if stall_seconds > reader_timeout_seconds:
            result = postmaster.run_query(_TERMINATE_READERS, stall_seconds > _BUSY_REPLAY_TIMEOUT_SECONDS)
            if result.reader_count:
                logger.warning(
                    "readers have blocked the replay for %.1f s, and are terminated", stall_seconds
                )
        if is_attached:
            return self._build_status(lsn=row.lsn, received_lsn=row.received_lsn, is_stalled=is_stalled)
        if not has_replayed_all:
            if is_stalled and not self.data.is_cloning:
                raise TimeoutError(
                    f"PostgreSQL's replay did not respond for {self._replay_timeout_seconds:g} s"
                )
            return self._build_status(lsn=row.lsn)
        # Only an LSN that is read after the receiver has stopped is final.
        end = postmaster.run_query(_WAL_END_QUERY)
        has_lost_wal = end.replayed_lsn < self._min_end_lsn or (
            end.replayed_lsn < end.lsn and not is_incomplete_record(self.data.path, end.replayed_lsn, end.lsn)
        )
        if not has_lost_wal:
            return self._build_status(lsn=end.replayed_lsn, end_lsn=end.lsn, last_commit_time=end.time)
        # The startup process may not have read the last WAL yet. It tries again several times a second.
        if self._lost_wal_timer.measure_stall(end) > _LOST_WAL_TIMEOUT_SECONDS and not self.data.is_cloning:
            raise OSError(f"the WAL in {self.data.path} lacks records that this server has written")
        return self._build_status(lsn=row.lsn)

    def _observe_standby_without_snapshot(self, postmaster: Postmaster) -> ServerStatus:
        """A standby accepts no connection while its WAL has an open transaction with over 64 savepoints.

        See journal/bug-savepoints-prevent-start.md.
        """
        stall_seconds = self._stall_timer.measure_stall((postmaster, postmaster.find_awaited_segment()))
        if postmaster.role_parameters["primary_conninfo"] or not postmaster.has_replayed_local_wal:
            return self._build_status(is_stalled=stall_seconds > self._replay_timeout_seconds)
        readings = self._shutdown_control_data
        checkpoint_lsns = [parse_lsn(reading["Latest checkpoint location"]) for reading in readings]
        # Only a shutdown that has no restartpoint to write records the exact end of the replay.
        if len(readings) > 1 and checkpoint_lsns[-1] == checkpoint_lsns[-2]:
            end_lsn = parse_lsn(readings[-1]["Minimum recovery ending location"])
            if end_lsn <= checkpoint_lsns[-1] or end_lsn < self._min_end_lsn:
                raise DamagedDataError(f"the WAL in {self.data.path} is incomplete")
            checkpoint_time = readings[-1]["Time of latest checkpoint"]
            return self._build_status(lsn=end_lsn, end_lsn=end_lsn, last_commit_time=checkpoint_time)
        if readings or stall_seconds > _SNAPSHOT_TIMEOUT_SECONDS:
            self.stop_server(signal.SIGINT)
            reading = read_control_data(self.data.path)
            if reading["Database cluster state"] == "shut down in recovery":
                self._shutdown_control_data = [*readings, reading]
        return self._build_status()

    def _maintain_primary(self, postmaster: Postmaster, state: MemberState) -> None:
        if not self._is_primary:
            complete_timeline_segments(self.data.path)
            self._is_primary = True
            postmaster.run_query("SELECT pg_promote(true, 3600)")
        slot_names = [
            get_slot_name(state.term, index) for index in range(MEMBER_COUNT) if index != state.index
        ]
        with contextlib.suppress(psycopg.errors.ObjectInUse):
            postmaster.run_query(_DROP_LOST_SLOTS)
        postmaster.run_query(_CREATE_MISSING_SLOTS, slot_names)
        if state.membership.is_established:
            postmaster.maintain_fence_session()

    def _start_clone(self, state: MemberState, primary: MemberState) -> None:
        self._is_clone_source_verified = not primary.is_unverified
        if primary.server_version not in (None, self.version):
            self.data.postpone_clone(
                f"the primary runs PostgreSQL {primary.server_version} and this member {self.version}; "
                "install the primary's version"
            )
        if self._divergence is None:
            self._divergence = rule.assess_divergence(state, self._last_status.end_lsn, primary)
            # A former voter may have the last intact copy of a page, which repeated clones must not evict.
            if self._divergence is Divergence.NONE and not self.data.is_unused:
                self._divergence = Divergence.OUTDATED
        options = build_replication_options(self._settings, self._settings.members[primary.index])
        self.data.start_clone(options, get_slot_name(state.term, state.index), primary.origin)
