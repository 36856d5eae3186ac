"""Translates a member's state into PostgreSQL's settings."""

import functools
import importlib.resources
import logging
import os
import re
from pathlib import Path
from typing import Any

import psutil
import psycopg

from splittune.replication import rule
from splittune.replication.credentials import (
    REPLICATION_ROLE,
    SUPERUSER_ROLE,
    TLS_OPTIONS,
    derive_password,
    write_tls_files,
)
from splittune.replication.processes import (
    find_postgres_directory,
    find_postgres_version,
    run_program,
    write_service_file,
)
from splittune.replication.records import MemberState, Role, Term
from splittune.replication.settings import MemberAddress, MemberSettings

logger = logging.getLogger(__name__)

DETACHED_PARAMETERS = {
    # An empty value would turn synchronous replication off. No connection has the name `nobody`.
    "synchronous_standby_names": "ANY 1 (nobody)",
    "primary_conninfo": "",
    "primary_slot_name": "",
    "default_transaction_read_only": "on",
    "splittune.rejects_clients": "off",
    # Before a new primary is compared, vacuum could remove rows that a damaged pg_xact calls aborted.
    "autovacuum": "off",
}
KEEPALIVE_OPTIONS = {"keepalives_idle": 5, "keepalives_interval": 2, "keepalives_count": 3}
_LIMIT_LABELS = {
    "max_connections": "max_connections",
    "max_worker_processes": "max_worker_processes",
    "max_wal_senders": "max_wal_senders",
    "max_prepared_transactions": "max_prepared_xacts",
    "max_locks_per_transaction": "max_locks_per_xact",
}
"""The settings that may not be lower on a standby than on its primary, with their names in pg_controldata."""
_MAX_CACHE_BYTES = 4 << 30
_ACCESS_RULES = (
    f"hostssl all {{role}} all scram-sha-256\nhostssl replication {REPLICATION_ROLE} all scram-sha-256\n"
)
_ACCESS_FILE_NAME = "pg_hba.conf"
_ACTIVE_LOCAL_FILE_NAME = "local.conf.active"
FENCE_PATH = "postgres/fence.conf"
_PASSWORD_FILE_NAME = "pgpass"


def get_slot_name(term: Term, member_index: int) -> str:
    """Only the primary of `term` has this slot, so a standby never receives the WAL of another term."""
    return f"term{term.number}_{term.candidate}_for{member_index}"


def write_password_file(settings: MemberSettings) -> None:
    """The file keeps the replication password out of command lines and logged settings."""
    line = f"*:*:*:{REPLICATION_ROLE}:{derive_password(settings.secret, REPLICATION_ROLE)}\n"
    write_service_file(settings.directory / _PASSWORD_FILE_NAME, line.encode())


def build_replication_options(settings: MemberSettings, primary: MemberAddress) -> dict[str, Any]:
    return {
        "host": primary.host,
        "port": primary.port,
        "user": REPLICATION_ROLE,
        "passfile": settings.directory / _PASSWORD_FILE_NAME,
        "connect_timeout": 5,
        **KEEPALIVE_OPTIONS,
        **TLS_OPTIONS,
    }


def build_role_parameters(
    settings: MemberSettings, state: MemberState, primary: MemberAddress | None
) -> dict[str, str]:
    """Return the settings that depend on `state`. PostgreSQL applies them on a reload."""
    parameters = DETACHED_PARAMETERS.copy()
    if state.role is Role.PRIMARY and (standbys := rule.select_counted_standbys(state.membership)):
        parameters["synchronous_standby_names"] = f"ANY 1 ({', '.join(sorted(standbys))})"
    if state.role is Role.PRIMARY:
        # Until a standby has compared its files, even a client's read could write damage to the WAL.
        if state.membership.is_established:
            parameters["default_transaction_read_only"] = "off"
            del parameters["autovacuum"]
        else:
            parameters["splittune.rejects_clients"] = "on"
    if state.role is Role.STANDBY:
        assert primary is not None
        options = build_replication_options(settings, primary) | {"application_name": state.incarnation}
        parameters["primary_conninfo"] = psycopg.conninfo.make_conninfo(**options)
        parameters["primary_slot_name"] = get_slot_name(state.term, state.index)
    return parameters


def write_role_parameters(settings: MemberSettings, role_parameters: dict[str, str]) -> None:
    role = SUPERUSER_ROLE if role_parameters["splittune.rejects_clients"] == "on" else "all"
    write_service_file(settings.directory / _ACCESS_FILE_NAME, _ACCESS_RULES.format(role=role).encode())
    write_service_file(settings.directory / "role.conf", _format_parameters(role_parameters).encode())


def activate_local_configuration(settings: MemberSettings) -> None:
    """The server reads a copy of `local.conf`, because it reloads its files at every change of role."""
    path = settings.directory / "local.conf"
    content = path.read_bytes() if path.exists() else b""
    write_service_file(settings.directory / _ACTIVE_LOCAL_FILE_NAME, content)


def write_configuration(settings: MemberSettings, data_path: Path) -> Path:
    """Write the files with which a server starts on `data_path`, and return the path of the main one."""
    directory = settings.directory
    programs = find_postgres_directory(data_path)
    tls_files = write_tls_files(settings)
    control_data = read_control_data(data_path)
    # Vacuum keeps pace with the deleted rows only while their pages are in this cache.
    defaults = {"shared_buffers": f"{min(psutil.virtual_memory().total // 4, _MAX_CACHE_BYTES) >> 20}MB"}
    if _supports_lz4(programs):
        # Rows of several MB hardly compress, and lz4 takes the least time to find that out.
        defaults["default_toast_compression"] = "lz4"
    if find_postgres_version(data_path) >= 16:
        # With a small buffer ring, vacuum waits for a WAL flush every few pages.
        defaults["vacuum_buffer_usage_limit"] = "256MB"
    required = {
        "listen_addresses": settings.listen_host,
        "port": settings.address.port,
        "unix_socket_directories": "",
        "hba_file": directory / _ACCESS_FILE_NAME,
        "ssl": "on",
        "ssl_cert_file": tls_files.certificate,
        "ssl_key_file": tls_files.key,
        "fsync": "on",
        "full_page_writes": "on",
        "synchronous_commit": "on",
        "hot_standby": "on",
        "wal_retrieve_retry_interval": "200ms",
        # After a primary turns this on, no member can recover from a crash until its next checkpoint.
        "track_commit_timestamp": control_data.get("track_commit_timestamp setting", "off"),
        # Only an election makes a primary.
        "restart_after_crash": "off",
        # `Postmaster` parses the server's stderr.
        "logging_collector": "off",
        "log_destination": "stderr",
        "log_min_messages": "warning",
        "log_error_verbosity": "terse",
        "lc_messages": "C",
    }
    sections = [
        importlib.resources.files("splittune.replication").joinpath("postgresql.conf").read_text(),
        _format_parameters(defaults),
        f"include_if_exists '{_ACTIVE_LOCAL_FILE_NAME}'\n",
        _format_parameters(required),
        "include 'role.conf'\n",
        f"include_if_exists '{FENCE_PATH}'\n",
    ]
    (directory / FENCE_PATH).unlink(missing_ok=True)
    path = write_service_file(directory / "postgresql.conf", "".join(sections).encode())
    sections.append(_format_parameters(_find_raised_limits(programs, control_data, path)))
    return write_service_file(path, "".join(sections).encode())


def read_control_data(data_path: Path) -> dict[str, str]:
    """Return the values that pg_controldata prints, by label."""
    programs = find_postgres_directory(data_path)
    program = programs / "pg_controldata"
    if not program.exists():
        # A directory of wrapper scripts may have only the common programs.
        program = Path(run_program([programs / "pg_config", "--bindir"], data_path).strip(), program.name)
    return dict(re.findall(r"^(.+?): *(.*)", run_program([program, data_path], data_path), re.MULTILINE))


def _find_raised_limits(
    programs: Path, control_data: dict[str, str], configuration_path: Path
) -> dict[str, int]:
    """Return the limits of the data's last primary that exceed the configured ones."""
    raised_limits = {}
    for name, label in _LIMIT_LABELS.items():
        configured = int(_read_parameter(programs, name, f"--config-file={configuration_path}"))
        limit = control_data.get(f"{label} setting", "")
        if limit.isdecimal() and int(limit) > configured:
            logger.warning("%s is %s as on the last primary, instead of %d", name, limit, configured)
            raised_limits[name] = int(limit)
    return raised_limits


@functools.cache
def _supports_lz4(programs: Path) -> bool:
    name = "default_toast_compression"
    try:
        _read_parameter(programs, name, f"--config_file={os.devnull}", f"--{name}=lz4")
    except ChildProcessError:
        return False
    return True


def _read_parameter(programs: Path, name: str, *options: str) -> str:
    return run_program([programs / "postgres", "-C", name, "-D", "/", *options], Path("/"))


def _format_parameters(parameters: dict[str, Any]) -> str:
    escapes = str.maketrans({"\\": "\\\\", "'": "''"})
    return "".join(f"{name} = '{str(value).translate(escapes)}'\n" for name, value in parameters.items())
