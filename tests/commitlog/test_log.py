"""The log's public interface, on a virtual clock."""

import asyncio
import random

import msgspec
import pytest

from splittune.commitlog import LogFollower, StoreSet, copy_log, create_log, read_blob, read_tip, write_blob
from splittune.commitlog.leader import MAX_BATCH_SIZE_BYTES
from splittune.commitlog.store_set import MAX_STRAGGLER_COUNT
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
    StaleBlobError,
    StoreUnavailableError,
)
from splittune.objects.interface import get_content, seal_object
from tests.commitlog.network import PREFIX, Network, get_links, on_virtual_clock
from tests.commitlog.state import RecordList, claim_log
from tests.objects.memory_store import MemoryStore

with_replica_counts = pytest.mark.parametrize("replica_count", [1, 3, 4, 5])


async def start_leader(network):
    async with create_log(network.connect()):
        pass
    leader = await LogFollower(network.connect()).claim("https://leader")
    await asyncio.sleep(2)
    return leader


async def commit_records(leader, count, state=None):
    for _ in range(count):
        record = b"%d" % leader.position.index
        leader.submit(record)
        if state:
            state.apply_record(record)
        await leader.commit()
    return leader.position


async def read_records(stores, watermarks=()):
    state = RecordList()
    assert await LogFollower(stores, state, watermarks).catch_up()
    return state.records


def count_requests(stores, operation):
    return sum(link.request_counts[operation] for link in get_links(stores))


@with_replica_counts
@on_virtual_clock
async def test_reader_sees_the_last_record_without_writing(replica_count):
    network = Network(replica_count)
    leader = await start_leader(network)
    leader.submit(b"first")
    leader.submit(b"second")
    position = await leader.commit()
    await leader.close()
    for replica in network.replicas:
        replica.restart()
    stores = network.connect()
    assert await read_records(stores) == [b"first", b"second"]
    assert (await read_tip(stores)).address == "https://leader"
    assert (await read_tip(stores)).index == position.index
    assert count_requests(stores, "put_object") == count_requests(stores, "confirm_boot") == 0


@with_replica_counts
@on_virtual_clock
async def test_deposed_leader_answers_neither_writes_nor_reads(replica_count):
    network = Network(replica_count)
    first = await start_leader(network)
    second = await LogFollower(network.connect()).claim()
    with pytest.raises(NotLeaderError):
        await first.commit()
    third = await LogFollower(network.connect()).claim()
    second.submit(b"late")
    with pytest.raises(NotLeaderError):
        await second.commit()
    await third.commit()
    assert await read_records(network.connect()) == []


@on_virtual_clock
async def test_idle_leader_writes_nothing_and_notices_its_successor():
    network = Network(3)
    leader = await start_leader(network)
    names = network.list_names()
    await asyncio.sleep(100)
    await leader.commit()
    assert network.list_names() == names
    await LogFollower(network.connect()).claim()
    with pytest.raises(NotLeaderError):
        await asyncio.wait_for(leader.wait_until_stopped(), 2)


@on_virtual_clock
async def test_every_waiting_commit_ends_when_the_leader_stops():
    network = Network(1)
    leader = await start_leader(network)
    network.replicas[0].is_up = False
    tasks = []
    for _ in range(3):
        leader.submit(bytes(MAX_BATCH_SIZE_BYTES))
        tasks.append(asyncio.create_task(leader.commit()))
        await asyncio.sleep(1)
    await leader.close()
    for call in (*tasks, leader.commit()):
        with pytest.raises(NotLeaderError):
            await call


@on_virtual_clock
async def test_cancelled_commit_survives_an_outage():
    network = Network(1)
    leader = await start_leader(network)
    network.replicas[0].is_up = False
    leader.submit(b"x")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(leader.commit(), 30)
    network.replicas[0].is_up = True
    await leader.commit()
    assert await read_records(network.connect()) == [b"x"]


@pytest.mark.parametrize(("replica_count", "can_commit"), [(3, False), (4, True), (5, True)])
@on_virtual_clock
async def test_one_replica_is_down_and_another_restarts(replica_count, can_commit):
    network = Network(replica_count)
    leader = await start_leader(network)
    network.replicas[0].is_up = False
    network.replicas[1].restart()
    task = asyncio.create_task(commit_records(leader, 1))
    await asyncio.sleep(30)
    assert task.done() == can_commit
    network.replicas[0].erase()
    network.replicas[0].is_up = True
    await asyncio.wait_for(task, 2)


@on_virtual_clock
async def test_rolling_replacement_of_all_disks():
    network = Network(3)
    leader = await start_leader(network)
    for replica in network.replicas:
        replica.is_up = False
        await commit_records(leader, 2)
        replica.erase()
        replica.is_up = True
        await asyncio.sleep(2)
        assert replica.is_confirmed
        for name in network.list_names():
            network.repair_object(name, replica)
    assert len(await read_records(network.connect())) == 6


@on_virtual_clock
async def test_leader_commits_beside_a_full_disk_while_the_others_restart():
    network = Network(3)
    leader = await start_leader(network)
    network.replicas[0].disk.is_full = True
    for replica in network.replicas[1:]:
        replica.restart()
    await asyncio.wait_for(commit_records(leader, 3), 2)


@on_virtual_clock
async def test_requests_to_a_hung_replica_are_bounded():
    network = Network(3)
    leader = await start_leader(network)
    link = get_links(leader.stores)[0]
    link.before_request = lambda *_: asyncio.Event().wait()
    link.request_counts.clear()
    await commit_records(leader, 300)
    assert link.request_counts.total() <= 70


@on_virtual_clock
async def test_concurrent_commits_share_entries_and_large_batches_are_split():
    leader = await start_leader(Network(1))
    first_index = leader.position.index
    await asyncio.gather(*(commit_records(leader, 1) for _ in range(100)))
    assert leader.position.index == first_index + 1
    for _ in range(20):
        leader.submit(bytes(2**20))
    await leader.commit()
    assert [len(records) async for _, records in leader.iterate_entries(first_index + 2)] == [4] * 5
    assert leader.is_snapshot_due
    await leader.write_snapshot([b"state"])
    assert not leader.is_snapshot_due


@with_replica_counts
@on_virtual_clock
async def test_only_a_complete_creation_makes_a_log(replica_count):
    network = Network(replica_count)
    with pytest.raises(InterruptedError):
        async with create_log(network.connect()) as leader:
            await commit_records(leader, 3)
            raise InterruptedError
    for operation in (LogFollower.catch_up, LogFollower.claim):
        with pytest.raises(LogNotFoundError):
            await operation(LogFollower(network.connect()))
    async with create_log(network.connect()) as leader:
        leader.submit(b"second attempt")
    leader = await LogFollower(network.connect()).claim()
    with pytest.raises(LogExistsError):
        async with create_log(network.connect()):
            pass
    await leader.commit()
    assert await read_records(network.connect()) == [b"second attempt"]


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_at_most_one_concurrent_creation_succeeds(replica_count):
    async def try_creation(network, record):
        await asyncio.sleep(network.generator.random() * 0.2)
        try:
            async with create_log(network.connect()) as leader:
                leader.submit(record)
        except (LogExistsError, StoreUnavailableError):
            return []
        return [record]

    success_count = 0
    for seed in range(30):
        network = Network(replica_count, random.Random(seed))
        results = await asyncio.gather(*(try_creation(network, record) for record in (b"a", b"b", b"c")))
        if records := [record for result in results for record in result]:
            assert await read_records(network.connect()) == records
            success_count += 1
    assert success_count > 15


@on_virtual_clock
async def test_logs_share_a_store():
    store = MemoryStore()
    for name in ("a", "ab"):
        async with create_log(StoreSet([store], f"runs/{name}/")) as leader:
            leader.submit(name.encode(), [await write_blob(leader.stores, b"", 0)])
    leader = await LogFollower(StoreSet([store], "runs/a/")).claim()
    await leader.collect_garbage(immediately=True)
    assert await read_records(StoreSet([store], "runs/ab/")) == [b"ab"]
    assert sum("/blobs/" in name for name in store.objects) == 2
    # The checksum covers the prefix.
    store.objects |= {name.replace("/ab/", "/c/"): sealed for name, sealed in store.objects.items()}
    with pytest.raises(ObjectLostError):
        await read_records(StoreSet([store], "runs/c/"))


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_rollback_of_all_disks_is_detected(replica_count):
    network = Network(replica_count)
    leader = await start_leader(network)
    old_position = await commit_records(leader, 1)
    await asyncio.sleep(1)
    old_disks = [dict(replica.disk.files) for replica in network.replicas]
    watermark = await commit_records(leader, 3)
    follower = LogFollower(network.connect())
    await follower.catch_up()

    def restore_disks():
        for replica, files in zip(network.replicas, old_disks, strict=True):
            replica.disk.files = dict(files)
            replica.restart()

    restore_disks()
    for operation in (follower.catch_up, LogFollower(network.connect(), None, [watermark]).claim):
        with pytest.raises(LedgerRollbackError, match=f"entry {watermark.index}"):
            await operation()
    with pytest.raises(LedgerRollbackError):
        await leader.commit()

    # A leader without the watermark forks the history, and grows it past the watermark's index.
    await asyncio.sleep(1)
    restore_disks()
    leader = await LogFollower(network.connect()).claim()
    await commit_records(leader, 10)
    await leader.write_snapshot([])
    assert leader.contains_position(old_position)
    assert not leader.contains_position(watermark)
    with pytest.raises(LedgerRollbackError):
        await read_records(network.connect(), [watermark])


@pytest.mark.parametrize("name_index", [-1, -3])
@on_virtual_clock
async def test_damaged_entry_of_a_single_store_stops_the_log(name_index):
    network = Network(1)
    leader = await start_leader(network)
    await commit_records(leader, 5)
    await leader.close()
    name = network.list_names("log/")[name_index]
    network.replicas[0].damage_object(name)
    names = network.list_names()
    with pytest.raises(ObjectLostError, match=name):
        await LogFollower(network.connect()).claim()
    assert network.list_names() == names


@on_virtual_clock
async def test_other_format_version_is_refused():
    store = MemoryStore()
    async with create_log(StoreSet([store])):
        pass
    name = max(store.objects)
    fields = msgspec.msgpack.decode(get_content(store.objects[name])) | {"format_version": 99}
    store.objects[name] = seal_object(name, msgspec.msgpack.encode(fields))
    with pytest.raises(ConfigurationError, match="format version 99"):
        await read_records(StoreSet([store]))


@on_virtual_clock
async def test_requests_do_not_grow_with_the_history():
    network, state = Network(1), RecordList()
    leader = await start_leader(network)
    await commit_records(leader, 300, state)
    await leader.write_snapshot(state.encode_parts())
    link = get_links(leader.stores)[0]
    link.listed_name_count = 0
    await commit_records(leader, 5, state)
    assert link.listed_name_count == 2 * 5
    stores = network.connect()
    leader = await LogFollower(stores, RecordList()).claim()
    await read_tip(stores)
    assert count_requests(stores, "get_object") < 20
    assert get_links(stores)[0].listed_name_count < 30
    assert [record async for _, records in leader.iterate_entries() for record in records] == state.records


@pytest.mark.parametrize("damaged_count", [1, 2])
@pytest.mark.parametrize("suffix", [".000001", ".manifest"])
@on_virtual_clock
async def test_lost_snapshots_only_cost_time(damaged_count, suffix):
    network, state = Network(1), RecordList()
    leader = await start_leader(network)
    for _ in range(3):
        await commit_records(leader, 4, state)
        await leader.write_snapshot(state.encode_parts())
    await leader.collect_garbage()
    names = [name for name in network.list_names("snapshots/") if name.endswith(suffix)]
    assert len(names) == 2
    for name in names[-damaged_count:]:
        network.replicas[0].damage_object(name)
    assert await read_records(network.connect()) == state.records


@on_virtual_clock
async def test_unreferenced_blobs_are_deleted_after_a_grace_period():
    network = Network(3)
    leader = await start_leader(network)
    live, removed, orphan = [await write_blob(leader.stores, b"v", leader.position.index) for _ in range(3)]
    leader.submit(b"add", [live, removed])
    await leader.commit()
    leader.submit(b"remove", [], [removed])
    await leader.commit()
    await asyncio.sleep(10)
    assert len(network.list_names("blobs/")) == 3
    await asyncio.sleep(21)
    assert network.list_names("blobs/") == [PREFIX + live]
    with pytest.raises(ObjectLostError):
        await read_blob(leader.stores, removed)
    successor = await LogFollower(network.connect()).claim()
    successor.check_blob(live)
    with pytest.raises(StaleBlobError):
        successor.submit(b"late", [orphan])
    await successor.commit()
    assert await read_records(network.connect()) == [b"add", b"remove"]


@on_virtual_clock
async def test_collection_reports_an_unreachable_replica_and_repeats():
    network = Network(3)
    leader = await start_leader(network)
    await write_blob(leader.stores, b"seed", leader.position.index)
    await asyncio.sleep(0.1)
    network.replicas[0].is_up = False
    assert not await leader.collect_garbage(immediately=True)
    network.replicas[0].is_up = True
    assert await leader.collect_garbage(immediately=True)
    assert network.list_names("blobs/") == []


@on_virtual_clock
async def test_backup_finishes_although_the_leader_deletes_its_first_blobs():
    network = Network(1)
    leader = await start_leader(network)
    first = await write_blob(leader.stores, b"first", leader.position.index)
    leader.submit(b"a", [first])
    await leader.commit()
    source, backup = network.connect(), StoreSet([MemoryStore()])

    async def replace_blob(operation, name):
        if name == PREFIX + first:
            leader.submit(b"b", [await write_blob(leader.stores, b"second", leader.position.index)], [first])
            await leader.collect_garbage(immediately=True)

    get_links(source)[0].before_request = replace_blob
    await copy_log(source, backup)
    restored = await LogFollower(backup).claim()
    assert [await read_blob(backup, name) for name in restored.chain.live_blobs] == [b"second"]


@on_virtual_clock
async def test_interrupted_copy_has_all_records_or_no_log_and_can_be_completed():
    network, state = Network(3), RecordList()
    leader = await start_leader(network)
    await commit_records(leader, 3, state)
    await leader.write_snapshot(state.encode_parts())
    blob = await write_blob(leader.stores, b"v", leader.position.index)
    leader.submit(b"blob", [blob])
    watermark = await leader.commit()

    complete = Network(1).connect()
    await copy_log(network.connect(), complete)
    for write_count in range(count_requests(complete, "put_object")):
        target = Network(1)
        destination = target.connect()

        async def fail_late_writes(operation, name, destination=destination, write_count=write_count):
            if count_requests(destination, "put_object") > write_count:
                raise StoreUnavailableError("interrupted")

        get_links(destination)[0].before_request = fail_late_writes
        with pytest.raises(StoreUnavailableError):
            await copy_log(network.connect(), destination)
        await asyncio.sleep(1)
        if target.list_names("packs/"):
            assert await read_records(target.connect(), [watermark]) == [*state.records, b"blob"]
            assert await read_blob(target.connect(), blob) == b"v"
        else:
            with pytest.raises(LogNotFoundError):
                await LogFollower(target.connect()).claim()
        assert await copy_log(network.connect(), target.connect()) == watermark
        assert await read_records(target.connect(), [watermark]) == [*state.records, b"blob"]
        assert await read_blob(target.connect(), blob) == b"v"


@on_virtual_clock
async def test_copy_extends_an_earlier_copy_and_refuses_a_diverged_one():
    network, backup = Network(3), Network(1).connect()
    leader = await start_leader(network)
    await commit_records(leader, 20)
    await copy_log(network.connect(), backup)
    write_count = count_requests(backup, "put_object")
    position = await commit_records(leader, 2)
    assert await copy_log(network.connect(), backup) == position
    assert count_requests(backup, "put_object") == write_count + 3, "two entries and a partial pack"
    assert await copy_log(network.connect(), network.connect()) == position
    await LogFollower(backup).claim()
    with pytest.raises(LogExistsError):
        await copy_log(network.connect(), backup)


@on_virtual_clock
async def test_foreign_files_are_ignored_and_kept():
    network = Network(1)
    leader = await start_leader(network)
    names = [f"{PREFIX}{directory}/notes.txt" for directory in ("log", "blobs", "snapshots")]
    names.append(network.list_names("log/")[-1] + ".tmp")
    for name in names:
        network.replicas[0].put_object(name, b"text")
    await commit_records(leader, 1)
    await leader.collect_garbage(immediately=True)
    assert len(await read_records(network.connect())) == 1
    assert set(names) <= set(network.list_names())


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_round_trips_of_a_commit_a_read_and_a_takeover(replica_count):
    network = Network(replica_count, round_trip_seconds=0.06)
    leader = await start_leader(network)

    async def count_round_trips(coroutine):
        start_time = asyncio.get_running_loop().time()
        await coroutine
        return round((asyncio.get_running_loop().time() - start_time) / network.round_trip_seconds)

    await leader.commit()
    assert await count_round_trips(commit_records(leader, 1)) == 2
    assert await count_round_trips(leader.commit()) == 1
    follower = LogFollower(network.connect())
    await follower.catch_up()
    assert await count_round_trips(follower.claim()) <= 10


@on_virtual_clock
async def test_abandoned_blob_writes_do_not_stop_commits():
    network = Network(3)
    async with create_log(network.connect()):
        pass
    leader = await claim_log(network.connect())

    async def block_blob_writes(operation, name):
        if operation == "put_object" and "blobs/" in name:
            await asyncio.sleep(600)

    for link in get_links(leader.stores):
        link.before_request = block_blob_writes
    writes = (write_blob(leader.stores, b"blob", 0) for _ in range(MAX_STRAGGLER_COUNT))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*writes), 1)
    with pytest.raises(StoreUnavailableError):
        await write_blob(leader.stores, b"blob", 0)
    leader.submit(b"record")
    await asyncio.wait_for(leader.commit(), 1)


@on_virtual_clock
async def test_replica_with_many_abandoned_writes_is_asked_once_the_others_are_no_quorum():
    async def delay_blob_writes(operation, name):
        if operation == "put_object" and "blobs/" in name:
            await asyncio.sleep(60)

    network = Network(3)
    async with create_log(network.connect()):
        pass
    for replica in network.replicas:
        replica.restart()
    stores = network.connect()
    get_links(stores)[0].before_request = delay_blob_writes
    await asyncio.gather(*(write_blob(stores, b"blob", 0) for _ in range(MAX_STRAGGLER_COUNT)))
    assert await read_records(stores) == []


@on_virtual_clock
async def test_failed_snapshot_is_deleted_and_not_repeated_at_once():
    async def refuse_manifest(operation, name):
        if operation == "put_object" and name.endswith(".manifest"):
            raise StoreUnavailableError("the disk is full")

    network = Network(1)
    leader = await start_leader(network)
    get_links(leader.stores)[0].before_request = refuse_manifest
    leader.request_snapshot()
    with pytest.raises(StoreUnavailableError):
        await leader.write_snapshot([b"part"])
    assert network.list_names("snapshots/") and not leader.is_snapshot_due
    await asyncio.sleep(11)
    assert not network.list_names("snapshots/") and leader.is_snapshot_due


@on_virtual_clock
async def test_follower_applies_only_those_entries_of_a_leader_that_extend_its_chain():
    network, state, followed = Network(3), RecordList(), RecordList()
    leader = await start_leader(network)
    follower = LogFollower(network.connect(), followed)
    await follower.catch_up()
    start_index = follower.chain.next_index
    await commit_records(leader, 4, state)
    leader.submit(b"uncommitted")
    contents = leader.list_recent_entries(start_index, 2**20)
    assert leader.list_recent_entries(start_index, sum(map(len, contents)) - 1) == contents[:3]
    await leader.close()
    await asyncio.sleep(1)
    request_count = count_requests(follower.stores, "get_object")
    for part in (contents[1:], contents[:2], contents):
        follower.apply_committed_entries(part)
        assert follower.tip.index == follower.position.index
    assert (followed.records, follower.position) == (state.records, leader.position)
    assert count_requests(follower.stores, "get_object") == request_count

    successor = await claim_log(network.connect(), address="https://successor")
    follower.apply_committed_entries(successor.list_recent_entries(follower.chain.next_index, 2**20))
    assert follower.position == leader.position
    await follower.catch_up()
    assert (follower.position, follower.tip.address) == (successor.position, "https://successor")


@on_virtual_clock
async def test_confirmed_time_precedes_the_last_check_and_covers_every_record():
    network = Network(1)
    leader, get_time = await start_leader(network), asyncio.get_running_loop().time
    await leader.commit()
    leader.submit(b"x")
    start_time = get_time()
    assert leader.confirmed_time is None
    await asyncio.sleep(network.round_trip_seconds)
    assert leader.confirmed_time is None
    await asyncio.sleep(2 * network.round_trip_seconds)
    assert start_time <= leader.confirmed_time < get_time()
    await LogFollower(network.connect()).claim()
    await asyncio.sleep(2)
    assert leader.confirmed_time is None
