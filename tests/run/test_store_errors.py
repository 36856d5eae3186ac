"""An operator's commands succeed through the ordinary errors of a store, and beside a silent leader."""

import asyncio
import random

import pytest

from splittune.audit.verification import verify_run
from splittune.commitlog import LogFollower
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import StoreUnavailableError
from splittune.ledger.creation import create_deployment
from splittune.ledger.opening import open_ledger
from splittune.objects.bucket import BucketStore
from splittune.objects.postgresql import PostgresqlStore
from splittune.objects.retrying import RetryingStore
from splittune.protocol.aggregation import AggregatorContact, encode_address
from splittune.rpc import commands
from splittune.run.store_copies import restore_run
from tests.commitlog.network import Network, get_links, on_virtual_clock
from tests.commitlog.test_log import commit_records, start_leader
from tests.ledger.fixtures import RUN_ID, open_new_run
from tests.run.test_store_moves import Stores
from tests.store_servers import postgresql_server, replicas, s3_server  # noqa: F401

# ruff: noqa: F811


def fail_requests(monkeypatch, store_type):
    """Fail a fifth of the requests, before or after their effect, but none more than twice in a row."""
    generator, failure_counts = random.Random(0), {}

    def add_failures(send_request):
        async def send_or_fail(store, *arguments):
            key = asyncio.current_task()
            may_fail, draw = failure_counts.get(key, 0) < 2, generator.random()
            if not (may_fail and draw < 0.1):
                result = await send_request(store, *arguments)
                if not (may_fail and draw < 0.2):
                    return result
            failure_counts[key] = failure_counts.get(key, 0) + 1
            raise StoreUnavailableError("503 SlowDown")

        return send_or_fail

    for name in ("put_object", "get_object", "list_objects", "delete_objects"):
        monkeypatch.setattr(store_type, name, add_failures(getattr(store_type, name)))
    return failure_counts


@pytest.mark.replicated_store
@pytest.mark.parametrize("store_type", [BucketStore, PostgresqlStore])
def test_commands_succeed_while_requests_fail(tmp_path, monkeypatch, request, store_type):
    stores = Stores(tmp_path)
    for name in ("second", "backup", "restored", "new"):
        stores.urls[name] = (
            request.getfixturevalue("s3_server").create_url()
            if store_type is BucketStore
            else request.getfixturevalue("postgresql_server").create_database()
        )
    failure_counts = fail_requests(monkeypatch, store_type)
    open_new_run(stores.get_settings("new")).close()
    stores.move("first", "second")
    stores.add_step("second")
    stores.back_up("second", "backup")
    restore_run(stores.get_access("restored"), stores.get_settings("backup"))
    with stores.open_ledger("restored") as ledger:
        findings = verify_run(ledger, RunSettings(), [], allows_subset=True)
    assert not findings.violation_counts and findings.update_counts.total() == 2
    assert len(failure_counts) > 20


@pytest.mark.parametrize(
    ("retries_timeouts", "has_answered", "expected_count"),
    [(False, True, 1), (True, False, 1), (True, True, 3)],
)
@on_virtual_clock
async def test_only_a_command_that_has_reached_the_store_repeats_a_timeout(
    retries_timeouts, has_answered, expected_count
):
    async def time_out(*_):
        await asyncio.sleep(5)
        raise StoreUnavailableError("timeout")

    (link,) = get_links(Network(1).connect())
    store = RetryingStore(link, 5, retries_timeouts=retries_timeouts)
    if has_answered:
        await store.list_objects("log/")
    link.before_request = time_out
    with pytest.raises(StoreUnavailableError):
        await store.get_object("log/a")
    assert link.request_counts["get_object"] == expected_count


@on_virtual_clock
async def test_command_decides_the_tail_although_a_member_with_a_failed_disk_answers_first():
    async def delay_request(*_):
        await asyncio.sleep(0.05)

    network = Network(3)
    leader = await start_leader(network)
    network.replicas[0].disk.is_full = True
    position = await commit_records(leader, 1)
    await leader.close()
    stores = network.connect()
    stores.may_await_all, get_links(stores)[2].before_request = True, delay_request
    follower = LogFollower(stores)
    assert await follower.catch_up() and follower.position == position


@pytest.mark.replicated_store
def test_deployment_is_created_while_a_member_is_stopped(replicas):
    settings = StoreSettings(url=replicas.url, timeout_seconds=60)
    replicas.kill_member(1)
    with pytest.raises(StoreUnavailableError, match="no quorum"):
        create_deployment(settings, RUN_ID)
    create_deployment(settings, RUN_ID, is_new_id=True)
    with open_ledger(settings, RUN_ID) as ledger:
        ledger.write_metadata("key", b"value")
        assert ledger.read_metadata()["key"] == b"value"


@pytest.mark.replicated_store
@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="a copy needs all members of its target")
def test_backup_is_restored_while_a_member_is_stopped(tmp_path, replicas):
    stores = Stores(tmp_path)
    stores.urls["second"] = replicas.url
    stores.back_up("first", "backup")
    replicas.kill_member(1)
    restore_run(stores.get_access("second"), stores.get_settings("backup"))
    assert stores.count_steps("second") == [1]


def test_reads_do_not_probe_a_silent_leader_again_but_a_write_does(tmp_path, monkeypatch):
    async def wait_for_ever(*_):
        probes.append(None)
        await asyncio.Event().wait()

    stores, probes = Stores(tmp_path), []
    with stores.open_ledger("first") as ledger:
        address = encode_address(AggregatorContact("https://127.0.0.1:1", b"", b""))
        ledger.connection.run_coroutine(ledger.connection.node.claim_leadership(address))
    monkeypatch.setattr(commands, "verify_leader", wait_for_ever)
    monkeypatch.setattr(commands, "PROBE_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(commands, "PROBE_INTERVAL_RATIO", 10**6)
    with commands.open_command_ledger(stores.get_access("first")) as ledger:
        assert [ledger.read_status().update_count for _ in range(5)] == [1] * 5
        assert len(probes) == 1
        ledger.write_metadata("key", b"value")
        assert len(probes) == 2
