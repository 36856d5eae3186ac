"""Finding, starting and stopping a member's programs. Under root they run as an unprivileged user."""

import contextlib
import functools
import os
import pwd
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import psutil

from splittune.errors import ConfigurationError
from splittune.files import replace_file
from splittune.processes import exit_with_parent

_MIN_POSTGRES_VERSION = 15
_DEBIAN_DIRECTORY = Path("/usr/lib/postgresql")
_MAX_ERROR_LENGTH = 500
_PROGRAM_NAMES = ("postgres", "pg_basebackup", "initdb")


@functools.cache
def get_service_user() -> pwd.struct_passwd | None:
    """Return the user to switch to, or None if this process is unprivileged. PostgreSQL refuses root."""
    if os.geteuid() != 0:
        return None
    try:
        return pwd.getpwnam("postgres")
    except KeyError:
        return pwd.getpwnam("nobody")


def _change_owner(path: Path) -> Path:
    if user := get_service_user():
        os.chown(path, user.pw_uid, user.pw_gid)
    return path


def write_service_file(path: Path, content: bytes, *, is_durable: bool = False) -> Path:
    """Write a file that only the service user can read."""
    replace_file(path, content, is_durable=is_durable)
    return _change_owner(path)


def create_service_directory(path: Path) -> Path:
    path.mkdir(mode=0o700, exist_ok=True)
    return _change_owner(path)


def start_program(command: Sequence[str | Path], directory: Path, **streams: Any) -> subprocess.Popen:
    """Start `command` as the service user, in its own session so that the supervisor orders the shutdown."""
    user = get_service_user()
    return subprocess.Popen(
        command,
        cwd=directory,
        # PostgreSQL and libpq read settings from the environment, so it is not inherited.
        env={"PATH": os.environ.get("PATH", os.defpath), "HOME": str(directory), "LANG": "C.UTF-8"},
        start_new_session=True,
        preexec_fn=exit_with_parent,
        user=user.pw_uid if user else None,
        group=user.pw_gid if user else None,
        extra_groups=[] if user else None,
        **{"stdin": subprocess.DEVNULL, **streams},
    )


def run_program(command: Sequence[str | Path], directory: Path, input_text: str = "") -> str:
    """Return the standard output of `command`. Raises ChildProcessError if it fails."""
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    process = start_program(command, directory, errors="replace", **streams)
    output, log = process.communicate(input_text)
    if process.returncode != 0:
        raise ChildProcessError(
            f"{command[0]} exited with status {process.returncode}: {summarize_errors(log.splitlines())}"
        )
    return output


def summarize_errors(log_lines: Iterable[str]) -> str:
    """Return a failed program's last fatal message with the one before it, or else its last messages."""
    lines = [line.strip() for line in log_lines if line.strip()]
    fatal_indices = [index for index, line in enumerate(lines) if re.search("FATAL|PANIC|by signal", line)]
    lines = lines[: fatal_indices[-1] + 1][-2:] if fatal_indices else lines[-3:]
    return "; ".join(re.sub(r"^.*?\b[A-Z]{3,}:  ", "", line) for line in lines)[:_MAX_ERROR_LENGTH]


def require_service_access(directory: Path) -> None:
    if user := get_service_user():
        try:
            run_program(["test", "-x", directory], Path("/"))
        except ChildProcessError:
            raise ConfigurationError(
                f"the user {user.pw_name} cannot enter the directory {directory}; "
                "choose one whose parents every user may enter, such as /var/lib/splittune-store"
            ) from None


def find_postgres_directory(data_path: Path | None = None) -> Path:
    """Return the directory of the server programs. Debian keeps them off PATH, one for each major version.

    Only the version that wrote `data_path` can open it. New data gets the oldest supported version, so that
    a member with an empty disk still matches its peers after a newer one was installed.
    """
    if path := shutil.which("initdb"):
        return Path(path).resolve().parent
    directories = {float(path.parts[-3]): path.parent for path in _DEBIAN_DIRECTORY.glob("[0-9]*/bin/initdb")}
    if data_path is not None:
        with contextlib.suppress(OSError, ValueError, KeyError):
            return directories[float((data_path / "PG_VERSION").read_text())]
    if versions := [version for version in directories if version >= _MIN_POSTGRES_VERSION]:
        return directories[min(versions)]
    raise ConfigurationError("initdb is not on PATH; install PostgreSQL 15 or later (Debian: postgresql)")


def find_postgres_version(data_path: Path | None = None) -> int:
    """Return the major version of the server that `find_postgres_directory` selects."""
    return _query_postgres_version(find_postgres_directory(data_path))


@functools.cache
def _query_postgres_version(program_directory: Path) -> int:
    output = run_program([program_directory / "postgres", "--version"], Path("/"))
    version = int(re.findall(r"\d+", output)[0])
    if version < _MIN_POSTGRES_VERSION:
        raise ConfigurationError(
            f"PostgreSQL {version} is installed; install {_MIN_POSTGRES_VERSION} or later"
        )
    return version


def find_member_processes(directory: Path) -> list[psutil.Process]:
    """Return the PostgreSQL processes that run in `directory`, including those whose parent has died."""
    processes = []
    # The cache of `psutil.process_iter` hides a process whose ID belonged to another in the previous call.
    for process_id in psutil.pids():
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(process_id)
            if process.name() in _PROGRAM_NAMES and Path(process.cwd()).is_relative_to(directory):
                processes.append(process)
    return processes


def signal_processes(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_member_processes(directory: Path) -> None:
    """Kill the servers in `directory`, including any process that they start meanwhile."""
    while processes := find_member_processes(directory):
        signal_processes(processes, signal.SIGSTOP)
        signal_processes(processes, signal.SIGKILL)
        time.sleep(0.01)
