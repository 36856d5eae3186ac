import base64
import shutil
import signal
import ssl
import time

import psycopg
import pytest
import urllib3

from splittune.replication import fence
from splittune.replication.patroni_member import build_superuser_options
from splittune.replication.processes import find_member_processes, signal_processes
from splittune.simulation.replicated_store import create_api_client
from tests.commit_load import CommitLoad
from tests.polling import wait_until
from tests.replicated_store_fixture import (
    filter_processes,
    find_processes,
    replicated_store,  # noqa: F401
    running_store,  # noqa: F401
)

pytestmark = pytest.mark.replicated_store


@pytest.fixture
def store(replicated_store):  # noqa: F811
    return replicated_store


@pytest.fixture
def load(store):
    """Writes throughout the test, which fails if the restored store lacks a confirmed commit."""
    with CommitLoad(store.url) as commit_load:
        yield commit_load
        store.restore_members()
        commit_load.wait_for_commits()
        assert commit_load.find_lost_commits() == set()


def run_query(store, index, query):
    options = build_superuser_options(store.members[index])[f"member{index}"]
    with psycopg.connect(**options, autocommit=True) as connection:
        cursor = connection.execute(query)
        return cursor.fetchone()[0] if cursor.description else None


def find_standbys(store):
    return sorted({0, 1, 2} - {store.find_primary()})


def get_leader_name(store, index):
    """Return the holder of Patroni's leader key, as member `index` sees it."""
    member = store.members[index]
    reply = create_api_client(member).request_json(f"{member.address.patroni_url}/cluster")
    entries = (reply or {}).get("members", [])
    return next((entry["name"] for entry in entries if entry["role"] == "leader"), None)


def test_replication_is_synchronous_even_where_patroni_sets_no_standbys(store):
    for index in range(3):
        assert run_query(store, index, "SHOW synchronous_standby_names").startswith("ANY 1 (")


@pytest.mark.parametrize("fault", ["kill_member", "pause_member", "wipe_member"])
def test_commits_survive_the_loss_of_the_primary(store, load, fault):
    primary = store.find_primary()
    getattr(store, fault)(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()


def test_commits_survive_killing_all_members(store, load):
    store.kill_member(0, 1, 2)


def test_first_member_with_an_empty_disk_waits_for_its_absent_peers(store, load):
    store.kill_member(0, 1, 2)
    store.wipe_member(0)
    store.restart_member(0)
    wait_until((store.members[0].directory / "patroni.yaml").exists)
    time.sleep(5)
    assert find_member_processes(store.members[0].directory) == []


def test_member_rejoins_from_an_old_disk(store, load):
    index = find_standbys(store)[0]
    directory = store.members[index].directory
    store.kill_member(index)
    old_directory = directory.rename(directory.with_name("old"))
    store.restore_members()
    store.wipe_member(index)
    old_directory.rename(directory)


def test_standby_is_cloned_again_after_its_wal_was_recycled(store, load):
    primary, standby = store.find_primary(), find_standbys(store)[0]
    store.kill_member(standby)
    required_segment = run_query(store, primary, "SELECT pg_walfile_name(pg_switch_wal())")
    for _ in range(2):
        load.wait_for_commits()
        run_query(store, primary, "CHECKPOINT")
        run_query(store, primary, "SELECT pg_switch_wal()")
    (store.members[primary].directory / "postgres/data/pg_wal" / required_segment).unlink()


def test_member_rejoins_after_an_interrupted_clone(store, load):
    index = find_standbys(store)[0]
    store.kill_member(index)
    shutil.rmtree(store.members[index].directory / "postgres/data/global")


def test_no_commit_is_confirmed_without_a_standby(store, load):
    primary = store.find_primary()
    # etcd keeps its quorum, so the primary keeps its role and only strict mode holds the commits back.
    standby_processes = [
        process
        for index in find_standbys(store)
        for process in filter_processes(store, index, lambda process: process.name() != "etcd")
    ]
    signal_processes(standby_processes, signal.SIGSTOP)
    try:
        wait_until(lambda: run_query(store, primary, "SHOW synchronous_standby_names") == "ANY 1 (*)")
        confirmed_count = len(load.confirmation_times)
        time.sleep(5)
        assert run_query(store, primary, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        assert len(load.confirmation_times) == confirmed_count
    finally:
        signal_processes(standby_processes, signal.SIGCONT)


def test_commits_of_a_primary_that_resumes_after_the_election_survive(store, load):
    primary, standbys = store.find_primary(), find_standbys(store)
    store.pause_member(primary)
    # The standbys time out and reconnect to the paused primary. Stopping their startup processes then
    # prolongs the moment in which the election is over and the loser has not yet switched.
    receivers = {index: find_processes(store, index, "walreceiver") for index in standbys}
    wait_until(lambda: not any(process.is_running() for index in standbys for process in receivers[index]))
    wait_until(lambda: all(find_processes(store, index, "walreceiver") for index in standbys))
    startups = {f"member{index}": find_processes(store, index, "startup") for index in standbys}
    for processes in startups.values():
        signal_processes(processes, signal.SIGSTOP)
    try:
        (winner,) = wait_until(lambda: startups.keys() & {get_leader_name(store, standbys[0])})
        signal_processes(startups[winner], signal.SIGCONT)
        time.sleep(2)
        postgres_processes = filter_processes(store, primary, lambda process: process.name() == "postgres")
        signal_processes(postgres_processes, signal.SIGCONT)
        load.wait_for_commits()
    finally:
        for processes in startups.values():
            signal_processes(processes, signal.SIGCONT)
    store.resume_member(primary)


def test_deposed_primary_that_resumes_while_the_leader_key_is_free_does_not_take_it(store, load):
    primary, standbys = store.find_primary(), find_standbys(store)
    load.wait_for_commits()
    # The pause then finds Patroni with a view in which it still leads, and with the standbys as voters.
    time.sleep(3)
    store.pause_member(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()
    # The key disappears like this when a resumed etcd leader revokes the lease of the new primary.
    others = [process for index in standbys for process in find_processes(store, index, "patroni.yaml")]
    signal_processes(others, signal.SIGSTOP)
    try:
        member, key = store.members[standbys[0]], base64.b64encode(b"/service/splittune/leader").decode()
        reply = create_api_client(member).request_json(
            f"{member.address.etcd_client_url}/v3/kv/deleterange", {"key": key}
        )
        assert (reply["deleted"], len(others)) == ("1", 2)
        store.resume_member(primary)
        time.sleep(5)
    finally:
        signal_processes(others, signal.SIGCONT)
    time.sleep(10)


def test_fence_holds_while_the_other_standby_follows_the_primary(store):
    members = build_superuser_options(store.members[0])
    assert not any(fence.has_attached_standby(f"member{index}", members) for index in find_standbys(store))


@pytest.mark.parametrize(
    "change", [{"password": "incorrect"}, {"sslmode": "disable", "channel_binding": "disable"}]
)
def test_postgres_requires_the_password_and_tls(store, change):
    with pytest.raises(psycopg.OperationalError, match=r"password authentication failed|no encryption"):
        psycopg.connect(store.url, **change)


@pytest.mark.parametrize("url_name", ["patroni_url", "etcd_client_url", "etcd_peer_url", "disk_state_url"])
def test_management_ports_require_a_member_certificate(store, url_name):
    member = store.members[0]
    url = getattr(member.address, url_name) + "/version"
    context = ssl.create_default_context(cafile=member.directory / "authority.pem")
    with pytest.raises((urllib3.exceptions.SSLError, urllib3.exceptions.ProtocolError)):
        urllib3.PoolManager(ssl_context=context, retries=False).request("GET", url)
    context.load_cert_chain(member.directory / "certificate.pem", member.directory / "key.pem")
    assert urllib3.PoolManager(ssl_context=context, retries=False).request("GET", url).status
