import shutil
import signal
import subprocess

import psutil
import pytest

from splittune.replication import processes
from tests.replicated_store_fixture import run_query


def test_installing_another_major_version_does_not_change_the_server(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", "")
    monkeypatch.setattr(processes, "_DEBIAN_DIRECTORY", tmp_path)
    for version in ("9.6", "15", "16", "17"):
        (tmp_path / version / "bin").mkdir(parents=True)
        (tmp_path / version / "bin/initdb").touch()
    assert processes.find_postgres_directory(tmp_path) == tmp_path / "15/bin"
    (tmp_path / "PG_VERSION").write_text("16\n")
    assert processes.find_postgres_directory(tmp_path) == tmp_path / "16/bin"


@pytest.mark.replicated_store
def test_member_starts_on_a_build_without_lz4(store, monkeypatch):
    programs = processes.find_postgres_directory()
    directory = store.directory / "bin"
    directory.mkdir()
    for name in ("initdb", "pg_basebackup", "pg_controldata", "postgres"):
        (directory / name).write_text(f'#!/bin/bash\nexec {programs / name} "${{@/=lz4/=absent}}"')
        (directory / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(directory), prepend=":")
    store.restart_member(2)
    store.wait_until_healthy()
    assert run_query(store, 2, "SHOW default_toast_compression") == "pglz"


def test_server_with_a_reused_process_id_is_killed(tmp_path, monkeypatch):
    program = tmp_path / "postgres"
    program.symlink_to(shutil.which("sleep"))
    with subprocess.Popen([program, "10"], cwd=tmp_path) as server:
        (cached,) = (process for process in psutil.process_iter() if process.pid == server.pid)
        # psutil identifies a process by its ID and its start time.
        monkeypatch.setattr(cached, "_ident", (server.pid, 1.0))
        processes.kill_member_processes(tmp_path)
    assert server.returncode == -signal.SIGKILL
