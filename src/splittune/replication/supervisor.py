"""Runs one member: observes its server and its peers, and computes, applies and publishes its next state."""

import contextlib
import logging
import os
import secrets
import signal
import threading
import time

from msgspec.structs import replace

from splittune.files import lock_directory, replace_file
from splittune.monitoring import serve_monitoring
from splittune.replication import rule
from splittune.replication.commit_probe import CommitProbe, ProbeTarget
from splittune.replication.comparison import ComparisonResult, ComparisonTarget, CopyComparison
from splittune.replication.credentials import TlsFiles, build_store_url, write_tls_files
from splittune.replication.data_directory import DamagedDataError
from splittune.replication.diagnosis import FailureDiagnosis
from splittune.replication.metrics import collect_member_metrics
from splittune.replication.peers import PeerMonitor, StatePublisher
from splittune.replication.processes import (
    find_postgres_version,
    kill_member_processes,
    require_service_access,
)
from splittune.replication.records import NO_TERM, Membership, MemberState, Role
from splittune.replication.recovery import take_recovery_request
from splittune.replication.server import RestartRequest, Server
from splittune.replication.server_configuration import activate_local_configuration, get_slot_name
from splittune.replication.settings import MemberSettings
from splittune.replication.status import StatusWriter, StoreStatus, describe_member
from splittune.replication.transitions import advance_member, find_failed_term, force_membership
from splittune.replication.watchdog import StallTimer, Watchdog

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.2
_DISK_PROBE_SECONDS = 1.0
_RESTART_DELAY_SECONDS = 1.0
_MAX_CLONE_FAILURE_COUNT = 3


def run_member(settings: MemberSettings, stop: threading.Event) -> None:
    """Run the member until `stop` is set. The clients' URL is written to the file `url` in its directory."""
    # libpq would apply these variables, which belong to other services, to the member's own connections.
    for name in [name for name in os.environ if name.startswith("PG")]:
        del os.environ[name]
    with lock_directory(settings.directory):
        settings.directory.chmod(0o755)
        require_service_access(settings.directory)
        find_postgres_version()
        # Only on Linux do the programs of a killed supervisor exit with it.
        kill_member_processes(settings.directory)
        url = build_store_url(settings.members, settings.secret)
        replace_file(settings.directory / "url", f"{url}\n".encode())
        _Supervisor(settings, write_tls_files(settings), stop).run_incarnations()


def _reject_damaged_data(server: Server, state: MemberState, peer_states: list[MemberState]) -> None:
    """Raise DamagedDataError if a standby has found damage, before this member serves or replicates.

    A new primary first resigns and votes. As a second empty disk, it would leave the intact member no quorum.
    """
    is_primary = state.role is Role.PRIMARY
    for peer in peer_states:
        if is_primary and peer.term == state.term and peer.primary_damage:
            server.reported_damage = peer.primary_damage
    is_in_use = state.membership.is_established if is_primary else state.role in (Role.STANDBY, Role.CLONING)
    if server.reported_damage and is_in_use:
        raise DamagedDataError(server.reported_damage)


def _verify_primary(server: Server, state: MemberState, peer_states: list[MemberState]) -> MemberState:
    """Check a new primary that a peer clones. If it fails, it waits for a member with all its WAL."""
    if state.membership.is_established:
        return replace(state, is_unverified=False)
    peers = [peer for peer in peer_states if peer.term == state.term]
    is_cloned = any(peer.role is Role.CLONING for peer in peers)
    damage = server.reported_damage or server.poll_integrity_check(may_start=is_cloned)
    if not damage:
        return replace(state, is_unverified=damage is None)
    return replace(state, is_unverified=True, primary_damage=damage, last_error=damage)


class _Supervisor:
    def __init__(self, settings: MemberSettings, tls_files: TlsFiles, stop: threading.Event) -> None:
        self._settings = settings
        self._stop = stop
        self._publisher = StatePublisher(settings, tls_files)
        self._peers = PeerMonitor(settings, tls_files)
        self._watchdog = Watchdog(
            settings.stall_timeout_seconds, self._publisher.send_heartbeat, self._kill_stalled_server
        )
        self._status_writer = StatusWriter(settings.directory)
        self._probe = CommitProbe(settings)
        self._diagnosis = FailureDiagnosis(settings, self._watchdog.record_progress)
        self._server: Server | None = None
        self._comparison: CopyComparison | None = None
        self._clone_counts: dict[str, int] = {}
        """The highest of each peer's incarnation, which the retries of a failed clone do not change."""
        self._election_timer = StallTimer()
        self._state = self._create_incarnation("")

    def run_incarnations(self) -> None:
        monitoring = serve_monitoring(
            self._settings.metrics_address,
            "store",
            self._collect_metrics,
            lambda: bool(self._collect_metrics()["member_counted"]),
        )
        is_damaged = False
        with self._publisher, self._peers, self._watchdog, self._probe, monitoring:
            while not self._stop.is_set():
                try:
                    self._run_incarnation(is_damaged)
                except RestartRequest as request:
                    logger.info("%s; restarting the server", request)
                    self._end_incarnation(self._state.last_error)
                    is_damaged = False
                except OSError as error:
                    logger.warning("%s; restarting the server", error)
                    self._end_incarnation(str(error))
                    if self._server and self._server.data.is_new:
                        self._diagnosis.has_new_data_failed = True
                    is_damaged = self._diagnosis.is_data_damaged(error)
                    self._stop.wait(_RESTART_DELAY_SECONDS)

    def _create_incarnation(self, last_error: str) -> MemberState:
        index = self._settings.members.index(self._settings.address)
        return MemberState(
            index=index, incarnation=f"member{index}_{secrets.token_hex(8)}", last_error=last_error
        )

    def _end_incarnation(self, last_error: str) -> None:
        """Give up the vote: once the server has stopped, the data is as unknown as after a reboot."""
        self._state = replace(self._create_incarnation(last_error), failed_term=find_failed_term(self._state))
        self._publisher.publish_state(self._state)
        with contextlib.suppress(OSError):
            self._status_writer.write_status(self._get_status())
        self._watchdog.record_progress()

    def _run_incarnation(self, is_damaged: bool) -> None:
        self._settings.directory.mkdir(mode=0o755, exist_ok=True)
        # After a failed start, the operator may have corrected the file.
        if self._server is None or not self._server.has_started:
            activate_local_configuration(self._settings)
        server = self._server = Server(self._settings, is_damaged=is_damaged)
        self._state = replace(self._state, term=server.data.term, server_version=server.version)
        next_probe_seconds = 0.0
        try:
            while not self._stop.is_set():
                self._watchdog.record_progress()
                self._peers.has_changed.clear()
                if self._advance_state(server):
                    continue
                if time.monotonic() >= next_probe_seconds:
                    self._status_writer.write_status(self._get_status())
                    server.probe_server()
                    next_probe_seconds = time.monotonic() + _DISK_PROBE_SECONDS
                self._peers.has_changed.wait(_POLL_SECONDS)
        except (OSError, RestartRequest):
            server.stop_server(signal.SIGQUIT)
            raise
        finally:
            self._select_comparison(None)
            server.data.cancel_clone()
            server.stop_server(signal.SIGINT)

    def _advance_state(self, server: Server) -> bool:
        """Return whether the state has changed."""
        previous = self._state
        server_status = server.observe_status()
        peer_states, final_terms = self._peers.get_snapshot()
        server_status = replace(server_status, suspected_membership=self._find_suspected_membership(server))
        state = advance_member(previous, server_status, peer_states, final_terms)
        state = self._expire_failed_term(state)
        # A clone can have its source's damage, which a clone of the next primary repairs.
        has_new_source = state.origin.source_term != server.data.origin.source_term
        if state.is_voter or (has_new_source and state.origin.synced_term != NO_TERM):
            self._diagnosis.record_success()
            server.data.mark_used()
        last_error = "" if state.is_voter else server.data.clone_error or state.last_error
        last_error = last_error or server.data.page_error
        state = replace(state, last_error=last_error, probe_error=self._probe.get_error())
        forced_incarnations = take_recovery_request(self._settings.directory)
        if state.incarnation in forced_incarnations and state.role is Role.DETACHED:
            logger.warning("forcing an election among %s", ", ".join(sorted(forced_incarnations)))
            state = force_membership(previous, forced_incarnations)
        primary = next((peer for peer in peer_states if peer.incarnation == state.term.candidate), None)
        state = replace(state, clone_count=server.data.clone_count + (state.role is Role.CLONING))
        _reject_damaged_data(server, state, peer_states)
        state = self._verify_files(state, primary, peer_states)
        if state.role is Role.PRIMARY:
            state = _verify_primary(server, state, peer_states)
        server.apply_state(state, primary)
        if state == previous:
            return False
        self._state = state
        self._publisher.publish_state(state)
        if describe_member(state) != describe_member(previous):
            logger.info("%s", describe_member(state))
        return True

    def _expire_failed_term(self, state: MemberState) -> MemberState:
        """A peer of release 0.3.0 ignores `failed_term`, so each member could wait for the other to stand."""
        progress = time.monotonic() if state.end_lsn is None else state.term
        if self._election_timer.measure_stall(progress) > self._settings.stall_timeout_seconds:
            return replace(state, failed_term=None)
        return state

    def _verify_files(
        self, state: MemberState, primary: MemberState | None, peer_states: list[MemberState]
    ) -> MemberState:
        """Compare a standby once in each term. Raises DamagedDataError if this member lacks data."""
        for peer in peer_states:
            if peer.clone_count > self._clone_counts.get(peer.incarnation, 0):
                self._clone_counts[peer.incarnation] = peer.clone_count
                # A clone copies the primary's damage, so only this member can still detect it.
                if self._comparison:
                    self._comparison.skip_interval()
        if state.role is not Role.STANDBY or state.origin.synced_term != state.term:
            has_matched = self._comparison and self._comparison.result == ComparisonResult()
            if not has_matched or state.origin.synced_term != state.term:
                self._select_comparison(None)
            # The primary would drop an unverified member, and its new membership would cancel the election.
            keeps_result = state.role is Role.DETACHED and state.origin.synced_term == state.term
            return replace(state, is_unverified=state.is_unverified or not keeps_result, primary_damage="")
        assert primary is not None
        address = self._settings.members[primary.index]
        self._select_comparison(ComparisonTarget(address, get_slot_name(state.term, state.index)))
        assert self._comparison is not None
        if (result := self._comparison.result) is None:
            return replace(state, is_unverified=True, last_error=self._comparison.error or state.last_error)
        if result.standby_damage:
            raise DamagedDataError(result.standby_damage)
        return replace(state, is_unverified=bool(result.primary_damage), primary_damage=result.primary_damage)

    def _select_comparison(self, target: ComparisonTarget | None) -> None:
        if self._comparison and self._comparison.target != target:
            self._comparison.cancel()
            self._comparison = None
        if target and self._comparison is None:
            self._comparison = CopyComparison(self._settings, target, self._peers.has_changed.set)

    def _find_suspected_membership(self, server: Server) -> Membership | None:
        """Probe the primary, if it is another member and is new or has the standbys to confirm a commit."""
        copies = self._get_status().list_copies()
        target = None
        is_new = bool(copies) and not copies[0].membership.is_established
        if (is_new or len(copies) >= rule.COPY_COUNT) and self._state.role is not Role.PRIMARY:
            target = ProbeTarget(self._settings.members[copies[0].index], copies[0].term, not is_new)
        is_failing = self._probe.is_target_failing(target)
        # No member can clone a primary that cannot write a checkpoint, or be compared with it.
        if is_new and target:
            is_failing |= server.data.clone_failure_count >= _MAX_CLONE_FAILURE_COUNT
        if (is_new and target) or (len(copies) == 1 and self._state.role is Role.STANDBY):
            is_failing |= bool(self._comparison and self._comparison.keeps_failing)
        return copies[0].membership if is_failing else None

    def _kill_stalled_server(self) -> None:
        if postmaster := self._diagnosis.trial_postmaster:
            postmaster.kill_processes()
        if self._server:
            self._server.kill_server()
        logger.warning(
            "the disk or PostgreSQL has not responded for %g s; PostgreSQL is killed",
            self._settings.stall_timeout_seconds,
        )

    def _get_status(self) -> StoreStatus:
        peer_states, _ = self._peers.get_snapshot()
        addresses = [str(address) for address in self._settings.members]
        return StoreStatus(addresses=addresses, own_state=self._state, peer_states=peer_states)

    def _collect_metrics(self) -> dict[str, float]:
        return collect_member_metrics(self._get_status(), self._settings.directory, self._watchdog.is_stalled)
