"""One table of a PostgreSQL service: its durability, its settings, its failovers, and its other tables."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.postgresql_connections import is_single_local_server, parse_url
from tests.faults.proxy import TcpProxy, reserve_port
from tests.objects.clients import StoreClient, retry_operation
from tests.polling import wait_until
from tests.store_servers import PostgresqlServer, build_postgresql_url, postgresql_server  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.replicated_store

SELECT_WAITERS = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def use_all_operations(client):
    client.put_objects([f"log/{index % 4}" for index in range(32)])
    client.delete_objects(["log/0", "log/1"])
    assert (client.list_names("log/"), client.get_content("log/2")) == (["log/2", "log/3"], b"content")


def require_standby(server, names="*"):
    server.run_query(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    server.run_query("SELECT pg_reload_conf()")
    wait_until(lambda: server.run_query("SHOW synchronous_standby_names") == [(names,)])


@pytest.fixture
def servers():
    """A primary and its synchronous standby."""
    with PostgresqlServer() as primary, PostgresqlServer(primary=primary) as standby:
        require_standby(primary)
        wait_until(lambda: primary.run_query("SELECT sync_state FROM pg_stat_replication") == [("sync",)])
        yield primary, standby


def test_only_a_command_reads_a_read_only_primary_and_only_if_no_other_can_exist(servers):
    primary, standby = servers
    with StoreClient(url := build_postgresql_url(standby.port, primary.port)) as client:
        client.put_objects(["log/a"])
    primary.run_query("ALTER DATABASE postgres SET default_transaction_read_only = on")
    with StoreClient(url, is_command=True) as client:
        assert (client.list_names("log/"), client.get_content("log/a")) == (["log/a"], b"content")
        with pytest.raises(StoreUnavailableError, match="read-only"):
            client.put_objects(["log/b"])
    with StoreClient(url) as client, pytest.raises(StoreUnavailableError, match="read-only"):
        client.list_names("log/")
    standby.kill()
    with StoreClient(url, is_command=True) as client, pytest.raises(StoreUnavailableError, match="read-only"):
        client.list_names("log/")


def test_tables_of_another_application_are_untouched(postgresql_server):
    url = postgresql_server.create_database()
    postgresql_server.run_query(
        "CREATE TABLE schema_version AS SELECT 2 AS version; CREATE TABLE phones ()", url
    )
    query = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'"
    with StoreClient(url, create=False) as client:
        assert client.list_names("log/") == []
        with pytest.raises(StoreUnavailableError, match="no table splittune_objects"):
            client.put_objects(["log/a"])
    with StoreClient(url) as client:
        use_all_operations(client)
    columns = [row for row in postgresql_server.run_query(query, url) if row[0] != "splittune_objects"]
    assert columns == [("schema_version", "version")]
    assert postgresql_server.run_query("TABLE schema_version", url) == [(2,)]


def test_harmless_settings_of_a_managed_service_fail_no_operation():
    options = [
        "--default_transaction_isolation=serializable",
        "--client_min_messages=debug1",
        "--idle_session_timeout=200ms",
        "--standard_conforming_strings=off",
        "--bytea_output=escape",
    ]
    with PostgresqlServer(*options, encoding="LATIN1") as server:
        server.run_query(
            "CREATE ROLE tenant LOGIN; CREATE SCHEMA tenant AUTHORIZATION tenant;"
            "REVOKE ALL ON pg_stat_activity FROM PUBLIC;"
            "REVOKE ALL ON FUNCTION pg_logical_emit_message(boolean, text, text), pg_control_system(),"
            "pg_terminate_backend(integer, bigint) FROM PUBLIC"
        )
        with StoreClient(build_postgresql_url(server.port, user="tenant")) as client:
            client.put_objects(["log/0"])
            server.run_query(
                "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS "
                "$$BEGIN RAISE WARNING 'audited'; RETURN NULL; END$$;"
                "CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON tenant.splittune_objects "
                "INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()"
            )
            wait_until(lambda: not server.run_query("SELECT FROM pg_stat_activity WHERE usename = 'tenant'"))
            client.put_objects(["log/1"])
        server.run_query("ALTER ROLE tenant SET idle_session_timeout = 0")
        with StoreClient(build_postgresql_url(server.port, user="tenant")) as client:
            use_all_operations(client)


def test_server_that_is_not_durable_is_refused_before_any_write():
    with PostgresqlServer("--fsync=off") as server:
        with StoreClient(server.url) as client, pytest.raises(ConfigurationError, match="fsync = off"):
            client.put_objects(["log/a"])
        assert server.run_query("SELECT to_regclass('splittune_objects')") == [(None,)]


def test_only_a_direct_connection_to_one_local_server_needs_no_standby(postgresql_server):
    server = postgresql_server
    with StoreClient(f"postgresql://owner@:{server.port}/postgres?host={server.directory}") as client:
        use_all_operations(client)
    with contextlib.closing(TcpProxy(server.port)) as proxy:
        url = build_postgresql_url(proxy.port)
        with StoreClient(url) as client, pytest.raises(ConfigurationError, match="behind a proxy"):
            client.list_names("log/")
        with StoreClient(url, declared_durable=True) as client:
            use_all_operations(client)
    for hosts in ("db.example.com", "127.0.0.1:1,127.0.0.1:2", "localhost/?hostaddr=10.0.0.1"):
        assert not is_single_local_server(parse_url(f"postgresql://{hosts}"))


@pytest.mark.parametrize("fault", ["cancel", "no_standby_names"])
def test_unreplicated_write_is_not_acknowledged(fault):
    with PostgresqlServer("--synchronous_commit=off", "--client_min_messages=error") as server:
        with StoreClient(server.url) as client:
            client.put_objects(["log/a"])
        require_standby(server)
        with (
            StoreClient(build_postgresql_url(server.start_pgbouncer())) as client,
            ThreadPoolExecutor() as pool,
        ):
            result = pool.submit(client.put_objects, ["log/b"])
            wait_until(lambda: server.run_query(SELECT_WAITERS))
            if fault == "cancel":
                # Each retry finds the row in place, and must wait for the standby again.
                query = f"SELECT pg_cancel_backend(pid) FROM ({SELECT_WAITERS}) AS waiters"
                wait_until(lambda: not server.run_query(query) and result.done())
            else:
                require_standby(server, "")
            with pytest.raises((StoreUnavailableError, ConfigurationError), match="replication"):
                result.result()


def test_commits_that_time_out_do_not_use_up_the_connections():
    with PostgresqlServer("--max_connections=8", "--synchronous_standby_names=absent") as server:
        for _ in range(12):
            with (
                StoreClient(server.url, timeout_seconds=0.5) as client,
                pytest.raises(StoreUnavailableError, match="waits for a synchronous standby"),
            ):
                client.put_objects(["log/a"])


@pytest.mark.parametrize("has_pooler", [False, True])
def test_client_follows_a_failover_and_a_deposed_primary_answers_no_listing(servers, has_pooler):
    primary, standby = servers
    ports = [server.start_pgbouncer() if has_pooler else server.port for server in servers]
    url = build_postgresql_url(*ports)
    with (
        StoreClient(url, timeout_seconds=1) as client,
        StoreClient(url, timeout_seconds=1) as stale_client,
        StoreClient(build_postgresql_url(*ports[::-1])) as standby_first_client,
    ):
        use_all_operations(standby_first_client)
        for each_client in (client, stale_client):
            assert retry_operation(each_client.list_names) == ["log/2", "log/3"]
        primary.send_signal(signal.SIGSTOP)
        with pytest.raises(StoreUnavailableError, match="unresponsive"):
            client.put_objects(["log/4"])
        standby.run_query("SELECT pg_promote()")
        with PostgresqlServer(primary=standby):
            require_standby(standby)
            retry_operation(lambda: client.put_objects(["log/5"]))
            primary.send_signal(signal.SIGCONT)
            assert retry_operation(stale_client.list_names) == ["log/2", "log/3", "log/5"]


def test_connection_error_names_the_cause_at_every_host(postgresql_server):
    with reserve_port() as closed_port:
        url = build_postgresql_url(postgresql_server.port, closed_port, database="absent")
        with (
            StoreClient(url) as client,
            pytest.raises(StoreUnavailableError, match=r'"absent" does not exist.*Connection refused'),
        ):
            client.list_names("log/")
