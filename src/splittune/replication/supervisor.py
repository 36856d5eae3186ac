"""Keeps one member's etcd and Patroni running, whatever its disk holds."""

import contextlib
import logging
import subprocess
import threading
import time

from splittune.config.replicated_store import MemberSettings
from splittune.files import lock_directory, replace_file
from splittune.replication.api_client import ApiClient
from splittune.replication.credentials import TlsFiles, build_store_url, write_tls_files
from splittune.replication.disk_state import is_peer_empty, serve_disk_state
from splittune.replication.etcd_member import EtcdMember
from splittune.replication.patroni_member import PatroniMember
from splittune.replication.processes import kill_member_processes, require_service_access

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.5
_STOP_TIMEOUT_SECONDS = 20.0
_ETCD_STABLE_SECONDS = 30.0
_MAX_ETCD_FAILURE_COUNT = 3


def run_member(settings: MemberSettings, stop: threading.Event) -> None:
    """Run the member until `stop` is set. The clients' URL is written to the file `url` in its directory."""
    with lock_directory(settings.directory):
        settings.directory.chmod(0o755)
        require_service_access(settings.directory)
        # A supervisor that was killed leaves its servers running.
        kill_member_processes(settings.directory)
        url = build_store_url(settings.members, settings.secret)
        replace_file(settings.directory / "url", f"{url}\n".encode())
        tls_files = write_tls_files(settings)
        supervisor = _Supervisor(settings, tls_files)
        with serve_disk_state(settings, tls_files, supervisor.is_empty):
            if supervisor.is_empty():
                logger.info("the disk is empty; waiting for a running store, or for two empty peers")
            try:
                while not stop.is_set():
                    supervisor.supervise_servers(time.monotonic())
                    stop.wait(_POLL_SECONDS)
            finally:
                supervisor.stop_servers()


class _Supervisor:
    def __init__(self, settings: MemberSettings, tls_files: TlsFiles) -> None:
        self._settings = settings
        self._client = ApiClient(tls_files)
        self._etcd = EtcdMember(settings, tls_files, self._client)
        self._patroni = PatroniMember(settings, tls_files, self._client)
        self._etcd_process: subprocess.Popen | None = None
        self._patroni_process: subprocess.Popen | None = None
        self._etcd_start_seconds = 0.0
        self._etcd_failure_count = 0

    def is_empty(self) -> bool:
        return not self._etcd.has_data() and not self._patroni.has_data()

    def supervise_servers(self, now_seconds: float) -> None:
        if self._etcd_process and self._etcd_process.poll() is not None:
            logger.warning("etcd exited with status %d", self._etcd_process.returncode)
            was_stable = now_seconds - self._etcd_start_seconds > _ETCD_STABLE_SECONDS
            self._etcd_failure_count = 0 if was_stable else self._etcd_failure_count + 1
            self._etcd_process = None
        if self._etcd_process is None:
            self._etcd_process = self._start_etcd()
            self._etcd_start_seconds = now_seconds
        elif self._patroni_process is None or self._patroni_process.poll() is not None:
            # Patroni sleeps 5 s whenever it finds etcd not ready.
            if self._client.request_json(
                f"{self._settings.address.etcd_client_url}/v3/cluster/member/list", {}
            ):
                self._patroni_process = self._patroni.start_server()
        else:
            self._patroni.reclone_if_stalled(now_seconds)

    def stop_servers(self) -> None:
        # Patroni needs etcd to release the leader key, which spares the others the wait for its expiry.
        for process in filter(None, (self._patroni_process, self._etcd_process)):
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(_STOP_TIMEOUT_SECONDS)
        kill_member_processes(self._settings.directory)

    def _start_etcd(self) -> subprocess.Popen | None:
        settings = self._settings
        if self._etcd.has_data():
            # etcd exits soon after its start when its data is corrupt or older than its last vote.
            if self._etcd_failure_count >= _MAX_ETCD_FAILURE_COUNT and (process := self._etcd.join_cluster()):
                self._etcd_failure_count = 0
                return process
            return self._etcd.resume_server()
        may_create = settings.address == settings.members[0] and self.is_empty()
        if may_create and all(is_peer_empty(self._client, peer) for peer in settings.peers):
            return self._etcd.create_cluster()
        return self._etcd.join_cluster()
