"""Fixtures for tests marked `replicated_store`. Import both into the test module."""

import contextlib
import re
import signal
import tempfile
from pathlib import Path

import psutil
import psycopg
import pytest
import sqlalchemy

from splittune.replication.credentials import build_superuser_options
from splittune.replication.local_store import ReplicatedStore
from splittune.replication.processes import find_member_processes, signal_processes
from splittune.store.postgresql import parse_url

_LOG_LINE_COUNT = 60
_LOG_LINE_LENGTH = 240
_ROUTINE_LOG_PATTERN = re.compile(
    r"^\s|STATEMENT: |skipping missing configuration|received SIGHUP|could not receive data from client"
)


@pytest.fixture(scope="module")
def running_store():
    # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        yield store


@pytest.fixture
def replicated_store(running_store):
    """Three healthy members with no tables, whatever faults the previous test left."""
    try:
        running_store.restore_members()
        engine = sqlalchemy.create_engine(
            "postgresql+psycopg://", connect_args=parse_url(running_store.url), poolclass=sqlalchemy.NullPool
        )
        with engine.begin() as connection:
            connection.exec_driver_sql("DROP SCHEMA public CASCADE")
            connection.exec_driver_sql("CREATE SCHEMA public")
        yield running_store
    finally:
        print_member_logs(running_store)


def print_member_logs(store):
    """Print the last lines of each supervisor and server. pytest shows them only if the test fails."""
    for path in sorted(store.directory.glob("member*.log")):
        lines = path.read_text(errors="replace").splitlines()
        for has_supervisor_lines in (True, False):
            selected_lines = [
                line[:_LOG_LINE_LENGTH]
                for line in lines
                if (" supervisor: " in line) == has_supervisor_lines and not _ROUTINE_LOG_PATTERN.search(line)
            ]
            print(f"{path.name}:", *selected_lines[-_LOG_LINE_COUNT:], sep="\n")


def run_query(store, index, query):
    """Run `query` as the superuser of member `index`, and return its first value."""
    with psycopg.connect(**build_superuser_options(store.members[index]), autocommit=True) as connection:
        cursor = connection.execute(query)
        return cursor.fetchone()[0] if cursor.description else None


def find_roles(store):
    """Return the indices of the primary and the two standbys."""
    primary = store.find_primary()
    return primary, *sorted({0, 1, 2} - {primary})


@contextlib.contextmanager
def pause_processes(processes):
    signal_processes(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_processes(processes, signal.SIGCONT)


def filter_processes(store, index, predicate):
    """Return the processes of member `index` that satisfy `predicate`. Any of them may exit meanwhile."""
    matches = []
    for process in find_member_processes(store.members[index].directory):
        with contextlib.suppress(psutil.NoSuchProcess):
            if predicate(process):
                matches.append(process)
    return matches


def find_processes(store, index, title):
    """Return the processes with `title` in their command line, except forks that still have the parent's."""

    def has_title(process):
        return title in " ".join(process.cmdline())

    return filter_processes(
        store, index, lambda process: has_title(process) and not has_title(psutil.Process(process.ppid()))
    )
