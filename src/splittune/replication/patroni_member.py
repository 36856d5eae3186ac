"""Configures and starts a member's Patroni, and has a standby cloned again when it cannot catch up."""

import contextlib
import importlib.resources
import json
import logging
import re
import shlex
import shutil
import subprocess
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psutil

from splittune.config.replicated_store import MemberSettings
from splittune.replication.api_client import ApiClient
from splittune.replication.credentials import (
    CLIENT_DATABASE,
    CLIENT_ROLE,
    TLS_OPTIONS,
    TlsFiles,
    derive_password,
)
from splittune.replication.processes import (
    PATRONI_LAUNCHER_NAME,
    create_service_directory,
    find_member_processes,
    find_patroni_interpreter,
    find_postgres_directory,
    start_program,
    write_service_file,
)

logger = logging.getLogger(__name__)

STALL_TIMEOUT_SECONDS = 15.0
_MAX_CACHE_BYTES = 4 << 30
# Patroni's strict mode has gaps: 4.1 writes an invalid value when it creates a store, and none when it
# promotes a member that had no standby. PostgreSQL then falls back to this value instead of asynchrony.
_BASE_CONFIGURATION = b"synchronous_standby_names = 'ANY 1 (*)'\n"
_RESOURCES = importlib.resources.files("splittune.replication")


def build_superuser_options(settings: MemberSettings) -> dict[str, dict[str, Any]]:
    """Return each member's libpq options, by member name."""
    password = derive_password(settings.secret, "postgres")
    common = {
        "user": "postgres",
        "password": password,
        "dbname": "postgres",
        "connect_timeout": 2,
        **TLS_OPTIONS,
    }
    return {settings.get_member_name(m): {"host": m.host, "port": m.port, **common} for m in settings.members}


class PatroniMember:
    def __init__(self, settings: MemberSettings, tls_files: TlsFiles, client: ApiClient) -> None:
        self._settings = settings
        self._client = client
        self._name = settings.get_member_name(settings.address)
        self._interpreter = find_patroni_interpreter()
        self._program_directory = find_postgres_directory()
        self._data_directory = create_service_directory(settings.directory / "postgres") / "data"
        self._configuration_path = self._write_configuration(tls_files)
        self._launcher_path = self._copy_script(PATRONI_LAUNCHER_NAME)
        self._stall: tuple[object, float] | None = None

    def has_data(self) -> bool:
        # A base backup writes this file last.
        return (self._data_directory / "global" / "pg_control").exists()

    def start_server(self) -> subprocess.Popen:
        if not self.has_data():
            # Patroni does not start on the remains of an interrupted clone.
            shutil.rmtree(self._data_directory, ignore_errors=True)
        command: list[str | Path] = [*self._interpreter, self._launcher_path, self._configuration_path]
        return start_program(command, self._settings.directory)

    def reclone_if_stalled(self, now_seconds: float) -> None:
        """Clone again if this standby neither streams nor replays beside a running primary.

        That happens when the primary has recycled the WAL that the standby needs.
        """
        url = self._settings.address.patroni_url
        members = (self._client.request_json(f"{url}/cluster") or {}).get("members", [])
        own = next((member for member in members if member["name"] == self._name), None)
        if own is None or own["role"] == "leader" or own["state"] in ("streaming", "creating replica"):
            self._stall = None
            return
        # Patroni reports no position until the server accepts connections.
        segment = self._find_replayed_segment()
        position = (own.get("lsn"), segment)
        is_syncing_files = own["state"] == "starting" and segment is None
        if (
            self._stall is None
            or self._stall[0] != position
            or is_syncing_files
            or not self._has_primary_peer()
        ):
            self._stall = (position, now_seconds)
        elif now_seconds - self._stall[1] >= STALL_TIMEOUT_SECONDS:
            logger.warning("no WAL replayed for %g s; cloning the primary", STALL_TIMEOUT_SECONDS)
            # `force` cancels Patroni's 60 s wait for a server that cannot become consistent.
            self._client.request_json(f"{url}/reinitialize", {"force": segment is not None})
            self._stall = None

    def _find_replayed_segment(self) -> str | None:
        """Return the WAL segment that PostgreSQL's startup process names in its title."""
        for process in find_member_processes(self._data_directory):
            with contextlib.suppress(psutil.Error):
                if match := re.search(r"startup .*([0-9A-F]{24})", " ".join(process.cmdline())):
                    return match[1]
        return None

    def _has_primary_peer(self) -> bool:
        replies = (self._client.request_json(f"{peer.patroni_url}/patroni") for peer in self._settings.peers)
        return any(reply and reply["role"] == "primary" and reply["state"] == "running" for reply in replies)

    def _write_configuration(self, tls_files: TlsFiles) -> Path:
        import yaml  # Installed with Patroni, whose presence the constructor has checked.

        settings, address = self._settings, self._settings.address
        authority, certificate, key = map(str, (tls_files.authority, tls_files.certificate, tls_files.key))
        api_url = urlsplit(address.patroni_url)
        configuration = yaml.safe_load(_RESOURCES.joinpath("patroni.yaml").read_bytes())
        configuration["name"] = self._name
        configuration["restapi"] = {
            "listen": f"{settings.listen_host}:{api_url.port}",
            "connect_address": api_url.netloc,
            "cafile": authority,
            "certfile": certificate,
            "keyfile": key,
            "verify_client": "required",
        }
        configuration["ctl"] = {"cacert": authority, "certfile": certificate, "keyfile": key}
        # Only the local etcd server is used, so that Patroni never waits for another machine that is gone.
        configuration["etcd3"] = {
            "proxy": address.etcd_client_url,
            "cacert": authority,
            "cert": certificate,
            "key": key,
        }
        configuration["bootstrap"]["post_bootstrap"] = self._write_bootstrap_script()
        configuration["postgresql"]["parameters"].update(
            ssl_cert_file=certificate,
            ssl_key_file=key,
            # Vacuum keeps pace with the deleted rows only while their pages are in this cache.
            shared_buffers=f"{min(psutil.virtual_memory().total // 4, _MAX_CACHE_BYTES) >> 20}MB",
        )
        configuration["postgresql"].update(
            listen=f"{settings.listen_host}:{address.port}",
            connect_address=str(address),
            data_dir=str(self._data_directory),
            bin_dir=str(self._program_directory),
            pgpass=str(self._data_directory.parent / "pgpass"),
            custom_conf=str(write_service_file(settings.directory / "base.conf", _BASE_CONFIGURATION)),
            pre_promote=self._write_fence_script(),
            authentication={
                kind: {"username": role, "password": derive_password(settings.secret, role), **TLS_OPTIONS}
                for kind, role in (("superuser", "postgres"), ("replication", "replicator"))
            },
        )
        return write_service_file(settings.directory / "patroni.yaml", yaml.safe_dump(configuration).encode())

    def _write_bootstrap_script(self) -> str:
        """Return the command that creates the clients' role and database."""
        password = derive_password(self._settings.secret, CLIENT_ROLE)
        script = (
            f"CREATE ROLE {CLIENT_ROLE} LOGIN CREATEDB PASSWORD '{password}' IN ROLE pg_read_all_stats;\n"
            f"CREATE DATABASE {CLIENT_DATABASE} OWNER {CLIENT_ROLE};\n"
        )
        path = write_service_file(self._settings.directory / "bootstrap.sql", script.encode())
        return shlex.join([str(self._program_directory / "psql"), "--set=ON_ERROR_STOP=1", f"--file={path}"])

    def _copy_script(self, name: str) -> Path:
        return write_service_file(self._settings.directory / name, _RESOURCES.joinpath(name).read_bytes())

    def _write_fence_script(self) -> str:
        """Return the command that Patroni runs before a promotion."""
        directory = self._settings.directory
        members = json.dumps(build_superuser_options(self._settings)).encode()
        script_path = self._copy_script("fence.py")
        members_path = write_service_file(directory / "fence.json", members)
        return shlex.join([*self._interpreter, str(script_path), self._name, str(members_path)])
