"""Leadership, snapshots, paging and garbage collection, on stores in memory."""

import asyncio
import contextlib
import dataclasses
import random
from unittest import mock

import pytest

from splittune.commitlog import StoreSet
from splittune.errors import (
    ConfigurationError,
    NotLeaderError,
    RefusalCode,
    RefusalError,
    StoreUnavailableError,
)
from splittune.ledger import events, paging
from splittune.ledger.client import Ledger
from splittune.ledger.connection import StandaloneConnection
from splittune.ledger.creation import begin_log
from splittune.ledger.encoding import encode_value
from splittune.ledger.node import LedgerNode
from splittune.ledger.records import RunState, SavedStep, Stream
from tests.ledger.fixtures import (
    PHONE_IDS,
    RUN_ID,
    add_small_run,
    assert_applied_exactly_once,
    build_phone_update,
    build_receipt,
    build_update,
    dump_state,
    enable_eager_paging,
    propose_round,
)
from tests.objects.memory_store import MemoryStore
from tests.polling import wait_until


class FaultyStore(MemoryStore):
    """A view of shared objects, whose requests wait during an outage."""

    def __init__(self, objects):
        self.objects = objects
        self.is_reachable = True
        self.waiting_count = 0

    async def put_object(self, name, sealed):
        await self._wait_for_contact()
        await super().put_object(name, sealed)

    async def list_objects(self, prefix, start_after=""):
        await self._wait_for_contact()
        return await super().list_objects(prefix, start_after)

    async def _wait_for_contact(self):
        self.waiting_count += not self.is_reachable
        while not self.is_reachable:
            await asyncio.sleep(0.001)


class Objects(dict):
    """Lets a thread list the names while another writes."""

    def __iter__(self):
        return iter(self.copy())


@pytest.fixture
def objects():
    async def create_log():
        async with begin_log(StoreSet([FaultyStore(objects)])):
            pass

    objects = Objects()
    asyncio.run(create_log())
    with Ledger(StandaloneConnection(create_node(objects)), RUN_ID) as ledger:
        add_small_run(ledger, RUN_ID, ())
    return objects


def create_node(objects, **options):
    return LedgerNode(StoreSet([FaultyStore(objects)]), RUN_ID, **options)


def get_store(node):
    return node.stores.members[0].store


@pytest.fixture
def open_client(objects):
    with contextlib.ExitStack() as stack:

        def open_new_client():
            return stack.enter_context(Ledger(StandaloneConnection(create_node(objects)), RUN_ID))

        with open_new_client() as first:
            for phone_id in PHONE_IDS:
                first.enrol_phone(phone_id, False, 10**6)
        yield open_new_client


def test_no_result_read_or_refusal_leaves_a_leader_that_was_replaced(objects):
    async def run_scenario():
        old, new = create_node(objects), create_node(objects)
        await old.claim_leadership()
        get_store(old).is_reachable = False
        calls = [
            asyncio.create_task(old.call(*arguments, run_id=RUN_ID))
            for arguments in (
                (Ledger.enrol_phone, b"first", False, 0, b"token"),
                (Ledger.read_phone, b"first"),
                (Ledger.enrol_phone, b"second", False, 0, b"token"),
            )
        ]
        await new.claim_leadership()
        await new.call(Ledger.enrol_phone, b"second", False, 0, b"token", run_id=RUN_ID)
        assert not any(call.done() for call in calls)

        get_store(old).is_reachable = True
        assert [type(error) for error in await asyncio.gather(*calls, return_exceptions=True)] == [
            NotLeaderError
        ] * 3
        with pytest.raises(NotLeaderError):
            await old.run_leader()
        assert await old.read_locally(Ledger.read_phone, b"first", run_id=RUN_ID) is None
        with pytest.raises(RefusalError):
            await new.call(Ledger.enrol_phone, b"first", False, 0, b"token", run_id=RUN_ID)
        await new.close()

    asyncio.run(run_scenario())


def test_call_times_out_during_an_outage_and_its_retry_sees_its_effect(objects):
    async def run_scenario():
        node = create_node(objects, timeout_seconds=3600)
        await node.claim_leadership()
        get_store(node).is_reachable = False
        with (
            mock.patch.object(node, "_timeout_seconds", 0.5),
            pytest.raises(StoreUnavailableError, match="timeout_seconds"),
        ):
            await node.call(Ledger.enrol_phone, b"phone", True, run_id=RUN_ID)
        get_store(node).is_reachable = True
        assert (await node.call(Ledger.enrol_phone, b"phone", False, run_id=RUN_ID)).is_evaluating
        await node.close()

    asyncio.run(run_scenario())


def test_operation_that_fails_halfway_ends_the_leadership_and_leaves_nothing(objects):
    def enrol_and_fail(state):
        Ledger.enrol_phone(state, b"phone")
        raise ZeroDivisionError

    async def run_scenario():
        node = create_node(objects)
        await node.claim_leadership()
        with pytest.raises(ZeroDivisionError):
            await node.call(enrol_and_fail, run_id=RUN_ID)
        for call in (node.call(Ledger.read_phone, b"phone", run_id=RUN_ID), node.run_leader()):
            with pytest.raises(NotLeaderError):
                await call
        await node.claim_leadership()
        assert await node.call(Ledger.read_phone, b"phone", run_id=RUN_ID) is None
        await node.close()

    asyncio.run(run_scenario())


def test_reads_write_nothing_and_do_not_disturb_the_leader(objects, open_client):
    leader, reader = open_client(), open_client()
    leader.commit_group("s", [build_update()])
    leader.commit_round(propose_round(leader))
    names = set(objects)
    assert reader.read_status().update_count == len(list(reader.iterate_updates())) == 1
    assert reader.read_adapters().shard_version_number == 1
    assert set(objects) <= names and leader.connection.node.is_leader
    leader.commit_group("s", [build_update(1)])
    assert reader.read_status().update_count == 2


@pytest.mark.parametrize(
    "record",
    [encode_value([[99]]), encode_value([events.DeploymentCreated(7)])],
)
def test_record_of_a_newer_release_is_refused(open_client, record):
    writer = open_client()
    writer.set_run_state(RunState.OPEN)
    node = writer.connection.node
    writer.connection.run_coroutine(node.call(lambda state: node.leader.submit(record)))
    with pytest.raises(ConfigurationError, match="upgrade splittune"):
        open_client().read_status()


def test_only_needed_blobs_remain_and_the_archive_does_not_grow_with_rewrites(
    objects, open_client, monkeypatch
):
    enable_eager_paging(monkeypatch)
    monkeypatch.setattr(paging, "SEGMENT_BYTES", 10**6)
    ledger = open_client()
    phone_ids = [bytes([index]) for index in range(60)]
    for phone_id in phone_ids:
        ledger.enrol_phone(phone_id)
    state = ledger.connection.node.state.runs[RUN_ID]
    for step_index in range(len(phone_ids)):
        # Each segment loses all its phones but one.
        ledger.commit_group(
            "s", [build_update(0, step_index, phone_id=key) for key in phone_ids[step_index:]]
        )
        wait_until(lambda: not state.run.phones.tail_bytes)
        assert ledger.commit_round(propose_round(ledger))
    ledger.connection.run_coroutine(ledger.connection.node.leader.collect_garbage(immediately=True))

    segments = state.run.phones.segments.values()
    assert len(segments) < len(phone_ids) / 2
    expected_names = {segment.blob_name for segment in segments}
    for stream in state.run.streams.values():
        expected_names |= {item.blob_name for item in (*stream.versions.values(), *stream.round_pages)}
        expected_names |= {stream.optimizer.average_blob_name, stream.optimizer.state_blob_name} - {""}
    assert {name for name in objects if name.startswith("blobs/")} == expected_names
    assert [len(open_client().list_saved_steps(key)) for key in phone_ids[::20]] == [1, 21, 41]


@pytest.mark.parametrize("seed", range(4))
def test_competing_leaders_with_snapshots_and_paging_save_each_step_once(
    objects, open_client, monkeypatch, seed
):
    enable_eager_paging(monkeypatch)
    monkeypatch.setattr(paging, "MAX_TAIL_BYTES", 500)
    monkeypatch.setattr("splittune.commitlog.leader.MIN_SNAPSHOT_INTERVAL_BYTES", 30_000)
    generator = random.Random(seed)
    clients = [open_client() for _ in range(2)]
    receipts, visits = {}, set()
    for index in range(300):
        if generator.random() < 0.05:
            clients.pop().close()
            clients.insert(0, open_client())
        ledger = clients[generator.random() < 0.1]
        visit = {"batch_id": bytes([generator.randrange(40)]), "epoch_index": generator.randrange(2)}
        update = build_update(generator.randrange(4), generator.randrange(40), index.to_bytes(2), **visit)
        (outcome,) = ledger.commit_group("s", [update])

        key, visit_key = (update.phone_id, update.step_index), (update.phone_id, *visit.values())
        if key not in receipts and visit_key not in visits:
            receipts[key] = build_receipt(update.step_index, update.attempt_id, **visit)
            visits.add(visit_key)
        is_same = key in receipts and dataclasses.replace(receipts[key], **visit) == receipts[key]
        if is_same:
            assert isinstance(outcome, SavedStep) and outcome.attempt_id == receipts[key].attempt_id
            ledger.commit_group(
                "s", [build_phone_update(PHONE_IDS.index(update.phone_id), update.step_indices)]
            )
        else:
            assert outcome is RefusalCode.STEP_CONFLICT
        if ledger.peek_backlog().groups[Stream.SHARD] and generator.random() < 0.5:
            assert ledger.commit_round(propose_round(ledger))
    for stream in Stream:
        if ledger.peek_backlog().groups[stream]:
            assert ledger.commit_round(propose_round(ledger, stream=stream))
    for client in clients:
        client.close()

    from_snapshot = open_client()
    stored = {(step.phone_id, step.step_index): step.attempt_id for step in from_snapshot.iterate_updates()}
    assert stored == {key: receipt.attempt_id for key, receipt in receipts.items()}
    assert_applied_exactly_once(from_snapshot)
    snapshot_names = [name for name in objects if name.startswith("snapshots/")]
    assert snapshot_names and from_snapshot.connection.node.state.runs[RUN_ID].run.phones.segments
    for name in snapshot_names:
        del objects[name]
    from_entries = open_client()
    assert from_entries.read_status() == from_snapshot.read_status()
    assert dump_state(from_entries.connection.node.state) == dump_state(from_snapshot.connection.node.state)
