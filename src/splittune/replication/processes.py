"""Finding, starting and stopping a member's programs. Under root they run as an unprivileged user."""

import contextlib
import functools
import os
import pwd
import shutil
import signal
import subprocess
import sys
import sysconfig
from collections.abc import Iterable, Sequence
from pathlib import Path

import psutil

from splittune.errors import ConfigurationError
from splittune.files import replace_file

PATRONI_LAUNCHER_NAME = "patroni_launcher.py"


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


def write_service_file(path: Path, content: bytes) -> Path:
    """Write a file that only the service user can read. Such files are regenerated on every start."""
    replace_file(path, content, is_durable=False)
    return _change_owner(path)


def create_service_directory(path: Path) -> Path:
    path.mkdir(mode=0o700, exist_ok=True)
    return _change_owner(path)


def start_program(
    command: Sequence[str | Path], directory: Path, *, is_quiet: bool = False
) -> subprocess.Popen:
    """Start `command` as the service user, in its own session so that the supervisor orders the shutdown."""
    user = get_service_user()
    # etcd, Patroni and libpq all read settings from the environment, so it is not inherited.
    environment = {
        "PATH": os.environ.get("PATH", os.defpath),
        "HOME": str(directory),
        "LANG": "C.UTF-8",
        "PYTHONPATH": sysconfig.get_path("purelib"),
    }
    return subprocess.Popen(
        command,
        cwd=directory,
        env=environment,
        stdin=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL if is_quiet else None,
        start_new_session=True,
        user=user.pw_uid if user else None,
        group=user.pw_gid if user else None,
        extra_groups=[] if user else None,
    )


def _can_run(command: Sequence[str | Path]) -> bool:
    try:
        return start_program(command, Path("/"), is_quiet=True).wait() == 0
    except OSError:
        return False


def require_service_access(directory: Path) -> None:
    user = get_service_user()
    if user and not _can_run(["test", "-x", directory]):
        raise ConfigurationError(
            f"the user {user.pw_name} cannot enter the directory {directory}; "
            "choose one whose parents every user may enter, such as /var/lib/splittune-store"
        )


def find_etcd() -> Path:
    if path := shutil.which("etcd"):
        return Path(path)
    raise ConfigurationError("etcd is not on PATH; install etcd 3.4 or later (Debian: etcd-server)")


def find_postgres_directory() -> Path:
    """Return the directory of the PostgreSQL server programs. Debian keeps them off PATH."""
    if path := shutil.which("initdb"):
        return Path(path).resolve().parent
    if paths := sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")):
        return paths[-1].parent
    raise ConfigurationError("initdb is not on PATH; install PostgreSQL 15 or later (Debian: postgresql)")


@functools.cache
def find_patroni_interpreter() -> list[str]:
    """Return a Python command with which the service user can import Patroni from this environment.

    An interpreter under root's home directory is closed to that user; the system's may serve instead,
    without its own packages (`-S`).
    """
    for command in ([sys.executable], [f"/usr/bin/python{sysconfig.get_python_version()}", "-S"]):
        if _can_run([*command, "-c", "import patroni.dcs.etcd3, psycopg"]):
            return command
    raise ConfigurationError(
        f"cannot import Patroni with {sys.executable}; install splittune[replicated-store], "
        "in an environment that unprivileged users can read"
    )


def find_member_processes(directory: Path) -> list[psutil.Process]:
    """Return the servers that run in `directory` and their children. PostgreSQL detaches from its parent."""
    processes: set[psutil.Process] = set()
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if Path(process.cwd()).is_relative_to(directory) and (
                process.name() in ("etcd", "postgres", "pg_basebackup")
                or any(argument.endswith(PATRONI_LAUNCHER_NAME) for argument in process.cmdline()[-2:-1])
            ):
                processes.update([process, *process.children(recursive=True)])
    return list(processes)


def signal_processes(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_member_processes(directory: Path) -> None:
    """Kill the servers in `directory`, including any process that they start meanwhile."""
    while processes := find_member_processes(directory):
        signal_processes(processes, signal.SIGSTOP)
        signal_processes(processes, signal.SIGKILL)
