import asyncio
import contextlib
from unittest import mock

import pytest

from splittune.config.store_url import get_store_directory
from splittune.errors import RefusalError, StoreUnavailableError
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.operations.lifecycle import read_run_constants
from splittune.ledger.records import RunState, Stream
from splittune.protocol.aggregation import RunReport
from splittune.rpc.commands import open_command_ledger
from splittune.shard import deployment_tracker, store_client
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.drain import DrainState
from splittune.shard.lease import LeaseHolder
from splittune.shard.run_tracker import RunTracker
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition
from tests.ledger.fixtures import PHONE_IDS, build_phone_update, build_submission, build_update


@pytest.fixture(autouse=True)
def keep_view_current(monkeypatch):
    monkeypatch.setattr(deployment_tracker, "MAX_VIEW_AGE_SECONDS", 3600)


@pytest.fixture
def access(tmp_path):
    return create_access(tmp_path)


@contextlib.asynccontextmanager
async def start_tracker(servers, *arguments):
    deployment = DeploymentTracker("a", servers.store, servers.aggregators, *arguments)
    tracker = RunTracker(deployment, servers.access.run_id)
    run = mock.Mock(build_report=lambda: RunReport() if tracker.has_view else None)
    lease = LeaseHolder("a", "", DrainState(), {tracker.run_id: run})
    renewals = deployment.hold_lease(lease.build_report, lease.apply_renewal)
    task = asyncio.create_task(run_until_first_ends(renewals, tracker.follow_run()))
    try:
        yield tracker
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


def run_scenario(access, scenario, *arguments):
    async def run_with_tracker(servers):
        async with start_tracker(servers, *arguments) as tracker:
            await wait_for_condition(lambda: tracker.has_view)
            await scenario(servers, tracker)

    run_with_servers(access, run_with_tracker)


async def fill_rounds(servers):
    updates = [*(build_update(0, index) for index in range(6)), build_phone_update(0, range(6))]
    await servers.aggregators.commit_submission(
        build_submission(await servers.store.call_ledger(read_run_constants), "a", updates)
    )


async def wait_for_halt(servers):
    """Return its reason."""
    async with asyncio.timeout(60):
        while (status := await servers.store.call_ledger(Ledger.read_status)).state is not RunState.HALTED:
            await asyncio.sleep(0.01)
    return status.halt_reason


def test_versions_of_both_streams_are_adopted_between_lease_renewals(access, monkeypatch):
    async def scenario(servers, tracker):
        await wait_for_condition(lambda: tracker.shards)
        for name in ("MIN_RENEWAL_SECONDS", "MAX_RENEWAL_SECONDS"):
            monkeypatch.setattr(deployment_tracker, name, 3600)
        await tracker.refresh_view()
        await fill_rounds(servers)
        await wait_for_condition(lambda: tracker.shard_version.number and tracker.phone_version.number)
        assert set(tracker.view.version_numbers.values()) == {0}
        assert (tracker.get_canonical(0), tracker.get_canonical(1)) == (
            b"canonical",
            tracker.phone_version.canonical,
        )
        await tracker.refresh_view()
        assert set(tracker.view.version_numbers.values()) == {1}

    run_scenario(access, scenario)


@pytest.mark.parametrize("stream", Stream)
@pytest.mark.parametrize("number", [1, 2])
def test_version_that_a_phone_saw_is_reached_or_halts_the_run(access, stream, number):
    async def scenario(servers, tracker):
        await fill_rounds(servers)
        while (digest := await servers.store.call_ledger(Ledger.read_version_digest, stream, 1)) is None:
            pass
        await tracker.confirm_version(stream, 1, digest)
        assert (tracker.shard_version if stream is Stream.SHARD else tracker.phone_version).number == 1
        with pytest.raises(RefusalError, match="ledger_rollback"):
            await tracker.confirm_version(stream, number, b"another digest")
        assert f"{stream} version {number}" in await wait_for_halt(servers)

    run_scenario(access, scenario)


def test_refresh_is_refused_when_the_view_expires(access, monkeypatch):
    async def scenario(servers, tracker):
        await servers.stop_all_aggregators()
        monkeypatch.setattr(deployment_tracker, "MAX_VIEW_AGE_SECONDS", 0.3)
        with pytest.raises(RefusalError, match="store_unavailable"):
            await tracker.refresh_view()

    run_scenario(access, scenario)


def test_shard_reads_all_revocations_in_pages_before_it_serves(access, monkeypatch):
    monkeypatch.setattr(deployment_tracker, "REVOCATION_PAGE_SIZE", 2)
    with open_command_ledger(access) as ledger:
        for phone_id in PHONE_IDS[:4]:
            ledger.delete_phone_references(phone_id)
        ledger.revoke_phone(PHONE_IDS[4])
    phone_ids = []

    async def scenario(servers, tracker):
        assert tracker.deployment.revoked_phone_ids == {PHONE_IDS[4]}

    run_scenario(access, scenario, phone_ids.extend)
    assert phone_ids == list(PHONE_IDS[:5])


def test_revocation_is_read_while_phones_fill_the_queue_of_calls(access):
    async def scenario(servers, tracker):
        servers.store._queue.pending_count = store_client.MAX_PENDING_CALLS
        await servers.leader.call_operation(Ledger.withdraw_phone, b"", PHONE_IDS[0])
        await wait_for_condition(lambda: PHONE_IDS[0] in tracker.deployment.revoked_phone_ids)

    run_scenario(access, scenario)


def test_renewal_whose_connection_is_lost_is_repeated_before_its_timeout(access):
    async def scenario(servers, tracker):
        await tracker.refresh_view()
        servers.leader.transport._connections[servers.leader.leader, 0].transport.pause_reading()
        async with asyncio.timeout(60):
            await tracker.refresh_view()

    run_scenario(access, scenario)


def test_halt_whose_write_fails_is_repeated(access):
    async def scenario(servers, tracker):
        with (
            mock.patch.object(
                servers.leader, "call_operation", side_effect=StoreUnavailableError("no reply")
            ),
            pytest.raises(RefusalError),
        ):
            await tracker.confirm_version(Stream.SHARD, 0, b"another digest")
        await wait_for_halt(servers)
        await wait_for_condition(lambda: tracker.view.run_state is RunState.HALTED)

    run_scenario(access, scenario)


def test_shard_reports_no_run_before_it_can_serve_it(access):
    async def scenario(servers):
        may_load, wait_for_version = asyncio.Event(), servers.aggregators.wait_for_version

        async def wait_for_permission(*arguments):
            await may_load.wait()
            return await wait_for_version(*arguments)

        servers.aggregators.wait_for_version = wait_for_permission
        async with start_tracker(servers) as tracker:
            await asyncio.sleep(0.5)
            assert not (await servers.store.call_ledger(Ledger.read_status)).shards
            may_load.set()
            await wait_for_condition(lambda: tracker.shards)

    run_with_servers(access, scenario)


def test_shard_that_starts_before_its_store_serves_once_that_appears(tmp_path):
    access = create_access(tmp_path)
    store_path = get_store_directory(access.store.url)
    store_path.rename(tmp_path / "unmounted")

    async def scenario(servers):
        servers.leader.timeout_seconds = 0.2
        async with start_tracker(servers) as tracker:
            await asyncio.sleep(1)
            with pytest.raises(RefusalError, match="store_unavailable"):
                tracker.require_current()
            servers.leader.timeout_seconds = 60
            (tmp_path / "unmounted").rename(store_path)
            await servers.start_aggregators()
            await wait_for_condition(lambda: tracker.shards)
            tracker.require_current()

    run_with_servers(access, scenario, 0)
