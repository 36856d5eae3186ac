import asyncio
import threading
from unittest import mock

import pytest
import sqlalchemy as sa

from splittune.errors import RefusalError, StoreUnavailableError
from splittune.shard import run_tracker
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.run_tracker import RunTracker
from splittune.shard.store_client import StoreClient
from splittune.shard.watermark import Watermark, WatermarkFile
from splittune.store import schema
from splittune.store.ledger import Ledger
from splittune.store.records import RunState, ShardLease, Stream
from splittune.store.rotations import Rotation, SecretKind
from tests.ledger_fixtures import (
    PHONE_IDS,
    build_phone_update,
    build_update,
    create_small_run,
    execute_statement,
    propose_round,
    sqlite_ledger,  # noqa: F401
)

# ruff: noqa: F811


@pytest.fixture(autouse=True)
def keep_view_current(monkeypatch):
    monkeypatch.setattr(run_tracker, "MAX_VIEW_AGE_SECONDS", 3600)


async def wait_for_condition(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


def run_scenario(ledger, scenario, delete_references=lambda orders: None, **options):
    async def run_with_tracker():
        tracker = RunTracker(
            StoreClient(ledger), AggregatorClient(ledger, b"key"), delete_references, **options
        )
        task = asyncio.create_task(tracker.follow_ledger(lambda: ShardLease(shard_id="a", url="", load=0)))
        try:
            await wait_for_condition(lambda: tracker.has_view)
            await scenario(tracker)
        finally:
            task.cancel()

    asyncio.run(run_with_tracker())


def commit_rounds(ledger, step_index):
    ledger.commit_group("s", [build_update(0, step_index), build_phone_update(0, (step_index,))])
    for stream in Stream:
        assert ledger.commit_round(propose_round(ledger, stream=stream))


def test_versions_of_both_streams_are_read_from_the_store_while_no_aggregator_runs(sqlite_ledger):
    async def scenario(tracker):
        commit_rounds(sqlite_ledger, 0)
        await wait_for_condition(lambda: tracker.shard_version.number == tracker.phone_version.number == 1)
        assert tracker.get_canonical(0) == b"canonical"
        assert tracker.get_canonical(1) == sqlite_ledger.read_version(Stream.PHONE).canonical
        await tracker.refresh_view()
        assert set(tracker.view.version_numbers.values()) == {1}

    run_scenario(sqlite_ledger, scenario)


@pytest.mark.parametrize("stream", Stream)
@pytest.mark.parametrize("number", [1, 2])
def test_version_that_a_phone_saw_is_reached_or_halts_the_run(sqlite_ledger, stream, number):
    async def scenario(tracker):
        commit_rounds(sqlite_ledger, 0)
        await tracker.confirm_version(stream, 1, sqlite_ledger.read_version_digest(stream, 1))
        with pytest.raises(RefusalError, match="ledger_rollback"):
            await tracker.confirm_version(stream, number, b"another digest")

    run_scenario(sqlite_ledger, scenario)
    assert f"{stream} version {number}" in sqlite_ledger.read_status().halt_reason


@pytest.mark.parametrize("stream", Stream)
def test_version_that_does_not_extend_the_held_one_halts_the_run(sqlite_ledger, stream):
    async def scenario(tracker):
        statement = schema.rounds.update().filter_by(stream=stream).values(digest=b"forked")
        execute_statement(sqlite_ledger.settings, statement)
        sqlite_ledger.commit_group("s", [build_update(), build_phone_update()])
        sqlite_ledger.commit_round(propose_round(sqlite_ledger, stream=stream))
        await wait_for_condition(lambda: sqlite_ledger.read_status().state is RunState.HALTED)
        assert tracker.shard_version.number == tracker.phone_version.number == 0

    run_scenario(sqlite_ledger, scenario)


def test_lease_that_appears_during_an_outage_is_used_only_after_its_renewal(sqlite_ledger):
    renew_lease = sqlite_ledger.renew_lease
    known, restored = (ShardLease(shard_id=name, url=f"https://{name}", load=0) for name in "bc")

    def fail_renewal(lease):
        sqlite_ledger.renew_lease = renew_lease
        renew_lease(restored)
        raise StoreUnavailableError("no reply")

    async def scenario(tracker):
        renew_lease(known)
        await tracker.refresh_view()
        sqlite_ledger.renew_lease = fail_renewal
        for _ in range(2):
            await tracker.refresh_view()
            assert tracker.verified_shards[1:] == [known]
        renew_lease(restored)
        await tracker.refresh_view()
        assert tracker.verified_shards[1:] == [known, restored]

    with mock.patch("splittune.store.leases.MAX_OBSERVATION_GAP_SECONDS", 0):
        run_scenario(sqlite_ledger, scenario)


def test_refresh_is_refused_when_the_view_expires(sqlite_ledger, monkeypatch):
    may_return = threading.Event()
    renew_lease = sqlite_ledger.renew_lease

    async def scenario(tracker):
        sqlite_ledger.renew_lease = lambda lease: may_return.wait(60) and renew_lease(lease)
        monkeypatch.setattr(run_tracker, "MAX_VIEW_AGE_SECONDS", 0.3)
        with pytest.raises(RefusalError, match="store_unavailable"):
            await tracker.refresh_view()
        may_return.set()

    run_scenario(sqlite_ledger, scenario)


def test_shard_obeys_the_revocations_for_itself_and_for_all_shards(sqlite_ledger):
    sqlite_ledger.delete_phone_references(PHONE_IDS[0], "a")
    sqlite_ledger.delete_phone_references(PHONE_IDS[1], "b")
    sqlite_ledger.revoke_phone(PHONE_IDS[2])
    deleted_ids = []

    async def scenario(tracker):
        assert tracker.revoked_phone_ids == {PHONE_IDS[2]}

    run_scenario(
        sqlite_ledger,
        scenario,
        lambda orders: deleted_ids.extend(order.phone_id for order in orders.values()),
    )
    assert deleted_ids == [PHONE_IDS[0], PHONE_IDS[2]]


def test_store_that_loses_a_rotation_halts_the_run(sqlite_ledger):
    async def scenario(tracker):
        sqlite_ledger.append_rotation(Rotation(SecretKind.ADMIN_SECRET, b"hash"))
        await tracker.refresh_view()
        execute_statement(sqlite_ledger.settings, schema.runs.update().values(rotations=None))
        await wait_for_condition(lambda: sqlite_ledger.read_status().state is RunState.HALTED)

    run_scenario(sqlite_ledger, scenario)


@pytest.mark.parametrize(
    "statement",
    [schema.runs.update().values(rotations=None), schema.rounds.delete().filter_by(number=1)],
    ids=["rotation", "version"],
)
def test_shard_keeps_contact_with_the_store_whose_rollback_it_detected(sqlite_ledger, statement):
    commit_rounds(sqlite_ledger, 0)
    sqlite_ledger.append_rotation(Rotation(SecretKind.ADMIN_SECRET, b"hash"))

    async def scenario(tracker):
        execute_statement(sqlite_ledger.settings, statement)
        await wait_for_condition(lambda: tracker.view.run_state is RunState.HALTED)
        with pytest.raises(RefusalError, match="ledger_rollback"):
            tracker.require_current()

    run_scenario(sqlite_ledger, scenario)


def test_halt_whose_write_fails_is_repeated(sqlite_ledger):
    async def scenario(tracker):
        with (
            mock.patch.object(sqlite_ledger, "halt_run", side_effect=StoreUnavailableError("no reply")),
            pytest.raises(RefusalError),
        ):
            await tracker.confirm_version(Stream.SHARD, 0, b"another digest")
        await wait_for_condition(lambda: sqlite_ledger.read_status().state is RunState.HALTED)

    run_scenario(sqlite_ledger, scenario)


@pytest.mark.parametrize("is_intact", [True, False])
def test_running_shard_continues_only_if_its_missing_store_returns_intact(sqlite_ledger, is_intact):
    async def scenario(tracker):
        sqlite_ledger.commit_group("s", [build_update()])
        await tracker.refresh_view()
        execute_statement(sqlite_ledger.settings, sa.text("ALTER TABLE runs RENAME TO hidden_runs"))
        await wait_for_condition(lambda: tracker.is_halted)
        if not is_intact:
            execute_statement(sqlite_ledger.settings, schema.unclaimed_groups.delete())
        execute_statement(sqlite_ledger.settings, sa.text("ALTER TABLE hidden_runs RENAME TO runs"))
        await wait_for_condition(
            lambda: not tracker.is_halted or sqlite_ledger.read_status().state is RunState.HALTED
        )
        assert tracker.is_halted != is_intact

    run_scenario(sqlite_ledger, scenario)


@pytest.mark.parametrize(
    ("statement", "is_halted"),
    [
        (sa.text("SELECT 1"), False),
        (schema.unclaimed_groups.delete(), True),
        (schema.rounds.update().filter_by(stream=Stream.PHONE).values(digest=b"forked"), True),
        (schema.runs.update().values(rotations=None), True),
        (schema.revocations.delete(), True),
    ],
    ids=["intact", "step", "version", "rotation", "revocation"],
)
def test_restarted_shard_halts_a_store_that_lacks_what_it_saw(sqlite_ledger, tmp_path, statement, is_halted):
    path = tmp_path / "watermark.json"
    commit_rounds(sqlite_ledger, 0)
    sqlite_ledger.commit_group("s", [build_update(1)])
    sqlite_ledger.append_rotation(Rotation(SecretKind.ADMIN_SECRET, b"hash"))
    sqlite_ledger.revoke_phone(PHONE_IDS[2])

    async def check_state(tracker):
        assert (tracker.view.run_state is RunState.HALTED) == is_halted

    run_scenario(sqlite_ledger, lambda tracker: wait_for_condition(path.exists), watermark_path=path)
    execute_statement(sqlite_ledger.settings, statement)
    run_scenario(sqlite_ledger, check_state, watermark_path=path)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_watermark_that_is_damaged_or_of_another_run_is_ignored(sqlite_ledger, tmp_path, is_damaged):
    path = tmp_path / "watermark.json"
    commit_rounds(sqlite_ledger, 0)
    run_scenario(sqlite_ledger, lambda tracker: wait_for_condition(path.exists), watermark_path=path)
    if is_damaged:
        path.write_bytes(path.read_bytes()[:-5])
    create_small_run(sqlite_ledger.settings, b"next run")
    with Ledger(sqlite_ledger.settings, b"next run") as ledger:
        run_scenario(ledger, lambda tracker: tracker.refresh_view(), watermark_path=path)


def test_watermark_with_a_flipped_bit_is_ignored(sqlite_ledger, tmp_path):
    path = tmp_path / "watermark.json"
    commit_rounds(sqlite_ledger, 0)
    run_scenario(sqlite_ledger, lambda tracker: wait_for_condition(path.exists), watermark_path=path)
    run_id = sqlite_ledger.run_id
    assert WatermarkFile(path, run_id).latest.counts
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert WatermarkFile(path, run_id).latest == Watermark(run_id)


def test_shard_takes_no_lease_before_it_can_serve(sqlite_ledger):
    read_version = sqlite_ledger.read_version
    lease_counts = []

    def count_leases_and_read(*arguments):
        lease_counts.append(len(sqlite_ledger.observe_leases()))
        return read_version(*arguments)

    async def scenario(tracker):
        await wait_for_condition(lambda: tracker.view.shards)

    sqlite_ledger.read_version = count_leases_and_read
    run_scenario(sqlite_ledger, scenario)
    assert lease_counts == [0, 0]
