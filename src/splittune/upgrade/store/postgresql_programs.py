"""Finds and starts PostgreSQL's server programs. Under root they run as an unprivileged user."""

import os
import pwd
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from splittune.errors import ConfigurationError
from splittune.processes import exit_with_parent

_DEBIAN_DIRECTORY = Path("/usr/lib/postgresql")


def find_program_directory(major_version: str = "[0-9]*") -> Path:
    """Debian keeps the programs off PATH, in one directory for each major version."""
    if paths := sorted(_DEBIAN_DIRECTORY.glob(f"{major_version}/bin/postgres")):
        return paths[-1].parent
    if path := shutil.which("postgres"):
        return Path(path).resolve().parent
    raise ConfigurationError("the program postgres is not on PATH; install PostgreSQL (Debian: postgresql)")


def give_to_service_user(directory: Path) -> None:
    if user := _get_service_user():
        for path in (directory, *directory.rglob("*")):
            os.chown(path, user.pw_uid, user.pw_gid, follow_symlinks=False)


def start_program(command: Sequence[str | Path], directory: Path, **streams: Any) -> subprocess.Popen:
    user = _get_service_user()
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


def _get_service_user() -> pwd.struct_passwd | None:
    """Return the user to switch to, or None if this process is unprivileged. PostgreSQL refuses root."""
    if os.geteuid() != 0:
        return None
    try:
        return pwd.getpwnam("postgres")
    except KeyError:
        return pwd.getpwnam("nobody")
