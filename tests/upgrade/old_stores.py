"""The interrupted runs of all releases, and the stores in which those releases kept them."""

import contextlib
import json
import shutil
import sqlite3
import tarfile
import zlib
from pathlib import Path

import msgspec
import psycopg

from splittune.objects.replica_protocol import derive_password
from tests.store_servers import PostgresqlServer, build_postgresql_url

RELEASES = ["0_1_0", "0_2_0", "0_3_0", "0_4_0"]


class OldRun:
    """Unpacks a fixture, and holds the rows of its store by table."""

    def __init__(self, release, directory):
        self.release = release
        with tarfile.open(Path(__file__).with_name(f"interrupted_run_{release}.tar.xz")) as archive:
            archive.extractall(directory, filter="data")
        self.path = directory / "run"
        self.sqlite_path = self.path / "store.sqlite"
        self.sqlite_url = f"sqlite:///{self.sqlite_path}"
        self._schema = (directory / "postgresql_schema.sql").read_text()
        self.tables = self.read_tables()
        self.run_id = self.tables["runs"][0]["run_id"]
        self.steps = self.tables.get("updates") or self.tables["shard_updates"]

    def read_tables(self):
        with contextlib.closing(
            sqlite3.connect(f"{self.sqlite_path.as_uri()}?mode=ro", uri=True)
        ) as connection:
            connection.row_factory = sqlite3.Row
            names = [
                row[0] for row in connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
            ]
            return {
                name: [dict(row) for row in connection.execute(f"SELECT * FROM {name}")] for name in names
            }

    def execute_script(self, script):
        with contextlib.closing(sqlite3.connect(self.sqlite_path)) as connection:
            connection.executescript(script)

    def copy_to_postgresql(self, url):
        with psycopg.connect(url) as connection:
            connection.execute(self._schema)
            for name, rows in self.tables.items():
                for row in rows:
                    values = [
                        bool(value) if column.startswith("is_") and value is not None else value
                        for column, value in row.items()
                    ]
                    connection.execute(f"INSERT INTO {name} VALUES ({', '.join(['%s'] * len(row))})", values)


class OldMember(PostgresqlServer):
    """A stock server with the roles and the database of a member of `splittune store`."""

    def __init__(self, run=None, primary=None):
        super().__init__(primary=primary)
        self.ledger_url = build_postgresql_url(self.port, database="splittune")
        if run:
            self.run_query("CREATE ROLE postgres SUPERUSER LOGIN")
            self.run_query("CREATE DATABASE splittune")
            run.copy_to_postgresql(self.ledger_url)
        self._release = run.release if run else primary._release

    def save_disk(self, directory, term_number=1):
        """Crash, and leave the data in a state directory, with the records of the run's release."""
        self.kill()
        path = shutil.copytree(self.directory / "data", directory / "postgres" / "data")
        if self._release == "0_1_0":
            (path / "patroni.dynamic.json").write_text("{}")
            return path
        origin = {"synced_term": {"number": term_number, "candidate": "incarnation"}}
        if self._release != "0_2_0":
            origin["checksum"] = zlib.crc32(msgspec.json.encode(origin))
        (path / "splittune_origin.json").write_text(json.dumps(origin))
        return path


def build_former_url(store):
    """Return the URL that earlier releases wrote for the members of a `ReplicatedStore`."""
    hosts = ",".join(map(str, store.members[0].members))
    return (
        f"postgresql://splittune:{derive_password(store.members[0].secret)}@{hosts}/splittune"
        "?target_session_attrs=read-write&sslmode=require&channel_binding=require&connect_timeout=2"
    )
