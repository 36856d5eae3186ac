"""A server of the operator's own, with unsafe defaults, behind a proxy that drops start-up options."""

import contextlib
import signal
import socket
import struct
import tempfile
from pathlib import Path

import psycopg
import pytest

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.replication.processes import create_service_directory, find_postgres_directory, start_program
from splittune.store.database import Access
from splittune.store.postgresql import PostgresqlDatabase
from splittune.store.records import ShardLease
from tests.faults.proxy import TcpProxy, reserve_port
from tests.ledger_fixtures import open_new_run
from tests.polling import wait_until

pytestmark = pytest.mark.replicated_store


class OptionDroppingProxy(TcpProxy):
    """Acts like PgBouncer with `ignore_startup_parameters = options`."""

    def _copy_bytes(self, source, destination):
        if source.getsockname()[1] == self.port:
            length, protocol = struct.unpack("!ii", source.recv(8, socket.MSG_WAITALL))
            fields = source.recv(length - 8, socket.MSG_WAITALL).split(b"\0")[:-2]
            pairs = [pair for pair in zip(fields[::2], fields[1::2], strict=True) if pair[0] != b"options"]
            body = b"".join(b"%s\0%s\0" % pair for pair in pairs) + b"\0"
            destination.sendall(struct.pack("!ii", len(body) + 8, protocol) + body)
        super()._copy_bytes(source, destination)


def build_url(port):
    return f"postgresql://owner@127.0.0.1:{port}/postgres?sslmode=disable&gssencmode=disable"


@contextlib.contextmanager
def start_server(*options, encoding="UTF8"):
    """Yield the URLs of a single server: over TCP, over its Unix socket, and through a proxy."""
    programs = find_postgres_directory()
    with tempfile.TemporaryDirectory() as name, reserve_port() as port:
        directory = create_service_directory(Path(name))
        command = [programs / "initdb", "--no-sync", "--auth=trust", "--username=owner", "data"]
        assert start_program([*command, "--locale=C", f"--encoding={encoding}"], directory).wait() == 0
        command = [
            programs / "postgres",
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "-p",
            str(port),
            "-k",
            name,
            *options,
        ]
        with (
            start_program(command, directory) as server,
            contextlib.closing(OptionDroppingProxy(port)) as proxy,
        ):
            try:
                wait_until(lambda: psycopg.pq.PGconn.ping(build_url(port).encode()) == psycopg.pq.Ping.OK)
                yield (
                    build_url(port),
                    f"postgresql://owner@:{port}/postgres?host={name}",
                    build_url(proxy.port),
                )
            finally:
                server.send_signal(signal.SIGQUIT)


def read_setting(url, name, access=Access.WRITE, **settings):
    database = PostgresqlDatabase(StoreSettings(url=url, timeout_seconds=60, **settings))
    with contextlib.closing(database), database.open_transaction(access) as connection:
        return connection.exec_driver_sql(f"SHOW {name}").scalar()


def test_transactions_set_their_own_durability_isolation_and_timeouts():
    defaults = ["--synchronous_commit=off", "--default_transaction_isolation=serializable"]
    with start_server(*defaults, "--client_min_messages=error") as (_, _, proxy_url):
        expected = {
            "synchronous_commit": "on",
            "transaction_isolation": "read committed",
            "client_min_messages": "warning",
            "lock_timeout": "45s",
        }
        assert {name: read_setting(proxy_url, name, declared_durable=True) for name in expected} == expected
        assert read_setting(proxy_url, "transaction_isolation", Access.UNCONFIRMED_READ) == "repeatable read"


def test_loopback_proxy_is_not_a_local_server():
    with start_server() as (tcp_url, socket_url, proxy_url):
        for url in (tcp_url, socket_url):
            assert read_setting(url, "synchronous_standby_names") == ""
        with pytest.raises(ConfigurationError, match="behind a proxy"):
            read_setting(proxy_url, "synchronous_standby_names")


def test_server_without_fsync_is_refused():
    with start_server("--fsync=off") as (url, _, _), pytest.raises(ConfigurationError, match="fsync = off"):
        read_setting(url, "fsync")


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "LATIN1"])
def test_ledger_works_in_a_database_of_another_encoding(encoding):
    with (
        start_server(encoding=encoding) as (url, _, _),
        open_new_run(StoreSettings(url=url, timeout_seconds=60)) as ledger,
    ):
        ledger.renew_lease(ShardLease(shard_id="zürich", url="", load=0))
        assert [shard.shard_id for shard in ledger.read_status().shards] == ["zürich"]


def test_commits_that_time_out_do_not_use_up_the_connections():
    with start_server("--max_connections=8", "--synchronous_standby_names=absent") as (url, _, _):
        for _ in range(12):
            with (
                contextlib.closing(
                    PostgresqlDatabase(StoreSettings(url=url, timeout_seconds=0.5))
                ) as database,
                pytest.raises(StoreUnavailableError, match="waits for a synchronous standby"),
                database.open_transaction(Access.READ),
            ):
                pass


def test_connection_error_names_the_cause_at_every_host():
    with start_server() as (url, _, _), reserve_port() as closed_port:
        url = url.replace("/postgres?", f",127.0.0.1:{closed_port}/absent?")
        with pytest.raises(StoreUnavailableError, match=r'"absent" does not exist.*Connection refused'):
            read_setting(url, "fsync")
