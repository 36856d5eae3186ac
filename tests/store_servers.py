"""Real servers for each kind of store. Tests that use PostgreSQL or S3 have the marker `replicated_store`.

Import the fixtures that a module uses, with those that they use.
"""

import contextlib
import os
import secrets
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import psutil
import psycopg
import pytest

from splittune.processes import exit_with_parent
from splittune.simulation.replicated_store import ReplicatedStore
from splittune.upgrade.store.postgresql_programs import (
    find_program_directory,
    give_to_service_user,
    start_program,
)
from tests.faults.proxy import reserve_port
from tests.polling import wait_until
from tests.programs import find_program

BUCKET_NAME = "ledger"


class PostgresqlServer(contextlib.ExitStack):
    """A stock server on the loopback interface. With `primary`, it is a standby of that one."""

    def __init__(self, *options, encoding="UTF8", primary=None):
        super().__init__()
        # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.port = self.enter_context(reserve_port())
        self.url = build_postgresql_url(self.port)
        self._options = options
        give_to_service_user(self.directory)
        if primary:
            self.run_program("pg_basebackup", "-NRD", "data", "-c", "fast", "-d", primary.url)
        else:
            self.run_program("initdb", "-N", "-Atrust", "-Uowner", "--locale=C", "-E", encoding, "data")
        self.start()
        self.callback(self.kill)

    def run_program(self, name, *arguments):
        command = [find_program_directory() / name, *arguments]
        assert start_program(command, self.directory, stdout=subprocess.DEVNULL).wait() == 0

    def start(self):
        command = [
            find_program_directory() / "postgres",
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "-p",
            str(self.port),
        ]
        self._process = start_program([*command, "-k", self.directory, *self._options], self.directory)
        wait_until(lambda: psycopg.pq.PGconn.ping(self.url.encode()) == psycopg.pq.Ping.OK)

    def kill(self):
        """Crash. Unlike SIGKILL, SIGQUIT releases the shared memory."""
        self.send_signal(signal.SIGCONT)
        self._process.send_signal(signal.SIGQUIT)
        self._process.wait()

    def send_signal(self, signal_number):
        if self._process.poll() is None:
            self._process.send_signal(signal_number)
            for process in psutil.Process(self._process.pid).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

    def run_query(self, query, url=None):
        with psycopg.connect(url or self.url, autocommit=True) as connection:
            cursor = connection.execute(query)
            return cursor.fetchall() if cursor.description else None

    def create_database(self):
        """Return the URL of a new database."""
        name = f"test_{secrets.token_hex(4)}"
        self.run_query(f"CREATE DATABASE {name}")
        return build_postgresql_url(self.port, database=name)

    def start_pgbouncer(self):
        """Return the port of a pooler in transaction mode."""
        port = self.enter_context(reserve_port())
        (self.directory / "users.txt").write_text('"owner" ""\n')
        (self.directory / "pgbouncer.ini").write_text(
            f"[databases]\n* = host=127.0.0.1 port={self.port}\n"
            f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
            "pool_mode = transaction\nauth_type = trust\nauth_file = users.txt\nserver_login_retry = 1\n"
        )
        command = [find_program("pgbouncer"), "pgbouncer.ini"]
        self.callback(self.enter_context(start_program(command, self.directory)).kill)
        wait_until(lambda: psycopg.pq.PGconn.ping(build_postgresql_url(port).encode()) == psycopg.pq.Ping.OK)
        return port


def build_postgresql_url(*ports, user="owner", database="postgres"):
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
    return f"postgresql://{user}@{hosts}/{database}?sslmode=disable&gssencmode=disable"


class S3Server(contextlib.ExitStack):
    """MinIO on the loopback interface. Its URLs have credentials, so no client looks for any elsewhere."""

    def __init__(self):
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.port = self.enter_context(reserve_port())
        self._console_port = self.enter_context(reserve_port())
        self._secret = secrets.token_hex(16)
        (self.directory / "data" / BUCKET_NAME).mkdir(parents=True)
        self.start()
        self.callback(self.kill)

    def start(self):
        addresses = [f"--address=127.0.0.1:{self.port}", f"--console-address=127.0.0.1:{self._console_port}"]
        self.process = subprocess.Popen(
            [find_program("minio"), "server", "--quiet", *addresses, "data"],
            cwd=self.directory,
            env={
                "PATH": os.defpath,
                "HOME": str(self.directory),
                "MINIO_ROOT_USER": "splittune",
                "MINIO_ROOT_PASSWORD": self._secret,
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",
                # Otherwise it refuses a directory on the root file system.
                "MINIO_CI_CD": "on",
            },
            preexec_fn=exit_with_parent,
        )
        wait_until(self._is_ready)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def create_url(self, port=None):
        """Return the URL of a new prefix."""
        return (
            f"s3://{BUCKET_NAME}/{secrets.token_hex(4)}?endpoint=http://127.0.0.1:{port or self.port}"
            f"&region=us-east-1&access_key_id=splittune&secret_access_key={self._secret}"
        )

    def _is_ready(self):
        assert self.process.poll() is None
        url = f"http://127.0.0.1:{self.port}/minio/health/cluster"
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=10):
            return True


@pytest.fixture(scope="module")
def postgresql_server():
    with PostgresqlServer() as server:
        yield server


@pytest.fixture(scope="module")
def s3_server():
    with S3Server() as server:
        yield server


@pytest.fixture
def replicas(tmp_path):
    """The three members of a new `splittune store`. Their logs are shown if the test fails."""
    try:
        with ReplicatedStore(tmp_path / "replicas") as store:
            yield store
    finally:
        for path in sorted(tmp_path.glob("replicas/member*.log")):
            print(f"{path.name}:", *path.read_text(errors="replace").splitlines()[-30:], sep="\n")


STORE_KINDS = [
    "directory",
    "replicas",
    *(pytest.param(kind, marks=pytest.mark.replicated_store) for kind in ("postgresql", "s3")),
]


@pytest.fixture(params=STORE_KINDS)
def object_store_url(request, tmp_path):
    """The URL of an empty store of each kind. It uses the three fixtures above."""
    match request.param:
        case "directory":
            return f"file:{tmp_path / 'store'}"
        case "replicas":
            return request.getfixturevalue("replicas").url
        case "postgresql":
            return request.getfixturevalue("postgresql_server").create_database()
        case "s3":
            return request.getfixturevalue("s3_server").create_url()
