"""A copy is proved by reading it, and completes beside a leader that deletes what it is copying."""

import asyncio
import contextlib

import pytest

from splittune.commitlog import LogFollower, copy_log, find_last_record, read_blob, repair_log, write_blob
from splittune.commitlog.leader import COLLECTION_INTERVAL_SECONDS
from splittune.errors import LogNotFoundError, ObjectLostError, StoreUnavailableError
from splittune.objects.postgresql_connections import POOL_SIZE
from tests.commitlog.network import PREFIX, Network, get_links, on_virtual_clock
from tests.commitlog.state import RecordList
from tests.commitlog.test_log import commit_records, read_records, start_leader

LIVE_BLOB_COUNT = 20


async def create_log_with_blob(network):
    state, leader = RecordList(), await start_leader(network)
    await commit_records(leader, 3, state)
    name = await write_blob(leader.stores, b"v", leader.position.index)
    leader.submit(b"blob", [name])
    state.apply_record(b"blob")
    await leader.write_snapshot(state.encode_parts())
    await leader.close()
    return state, name


async def replace_blobs_and_snapshots(leader, state):
    names = []
    while True:
        names.append(await write_blob(leader.stores, b"v", leader.position.index))
        leader.submit(b"round", names[-1:], names[-LIVE_BLOB_COUNT - 1 : -LIVE_BLOB_COUNT])
        state.apply_record(b"round")
        await (leader.commit() if len(names) % 10 else leader.write_snapshot(state.encode_parts()))
        await asyncio.sleep(0.5)


def limit_transfers(stores, operation_name, seconds_per_object):
    """Make the large objects share one link."""

    async def delay_transfer(operation, name):
        if operation == operation_name and ("/blobs/" in name or name[-6:].isdigit()):
            transferred_names.append(name)
            async with lock:
                await asyncio.sleep(seconds_per_object)

    lock, transferred_names = asyncio.Lock(), []
    get_links(stores)[0].before_request = delay_transfer
    return transferred_names


@pytest.mark.parametrize("slow_side", ["source", "destination"])
@on_virtual_clock
async def test_copy_that_takes_five_minutes_completes_in_one_pass_beside_rounds(slow_side):
    network, state = Network(1), RecordList()
    leader = await start_leader(network)
    rounds = asyncio.create_task(replace_blobs_and_snapshots(leader, state))
    await asyncio.sleep(60)
    source, backup, record_count = network.connect(), Network(1).connect(), len(state.records)
    slow_link = (source, "get_object") if slow_side == "source" else (backup, "put_object")
    transferred_names = limit_transfers(*slow_link, 300 / LIVE_BLOB_COUNT)
    await copy_log(source, backup)
    assert len(transferred_names) == LIVE_BLOB_COUNT + 2
    assert len(await read_records(backup)) >= record_count - 1

    await asyncio.sleep(3 * COLLECTION_INTERVAL_SECONDS + 1)
    rounds.cancel()
    remaining_names = network.list_names()
    assert not any("pinned" in name or name in transferred_names for name in remaining_names)


@on_virtual_clock
async def test_slow_reads_leave_a_connection_for_the_pins():
    async def wait_for_connection(operation, name):
        async with connections:
            if operation == "get_object" and "/blobs/" in name:
                read_names.append(name)
                await asyncio.sleep(100)

    network, connections, read_names = Network(1), asyncio.Semaphore(POOL_SIZE), []
    rounds = asyncio.create_task(replace_blobs_and_snapshots(await start_leader(network), RecordList()))
    await asyncio.sleep(60)
    get_links(source := network.connect())[0].before_request = wait_for_connection
    await copy_log(source, Network(1).connect())
    rounds.cancel()
    assert len(read_names) == LIVE_BLOB_COUNT


@on_virtual_clock
async def test_slow_restore_writes_nothing_to_its_backup():
    network, backup, restored = Network(1), Network(1), Network(1).connect()
    await create_log_with_blob(network)
    await copy_log(network.connect(), backup.connect())
    names = backup.list_names()
    limit_transfers(restored, "put_object", 60)
    await copy_log(backup.connect(), restored)
    assert backup.list_names() == names


@on_virtual_clock
async def test_copy_that_can_retain_nothing_does_not_blame_the_store():
    async def refuse_writes(operation, name):
        if operation == "put_object":
            raise StoreUnavailableError("read-only")

    network = Network(1)
    rounds = asyncio.create_task(replace_blobs_and_snapshots(await start_leader(network), RecordList()))
    await asyncio.sleep(60)
    source, backup = network.connect(), Network(1).connect()
    get_links(source)[0].before_request = refuse_writes
    limit_transfers(backup, "put_object", 5)
    with pytest.raises(StoreUnavailableError, match="the store is intact"):
        await copy_log(source, backup)
    rounds.cancel()


@on_virtual_clock
async def test_copy_writes_each_damaged_object_of_an_earlier_copy_again():
    network, backup = Network(1), Network(1)
    await create_log_with_blob(network)
    await copy_log(network.connect(), backup.connect())
    expected_files = dict(backup.replicas[0].disk.files)
    for name in expected_files:
        backup.replicas[0].damage_object(name)
        await copy_log(network.connect(), backup.connect())
        assert backup.replicas[0].disk.files == expected_files, name


@on_virtual_clock
async def test_copy_fails_if_the_destination_drops_a_confirmed_blob():
    async def drop_blob(operation, _):
        backup.replicas[0].disk.files.pop(PREFIX + name, None)

    network, backup = Network(1), Network(1)
    _, name = await create_log_with_blob(network)
    get_links(destination := backup.connect())[0].before_reply = drop_blob
    with pytest.raises(ObjectLostError, match="does not return it"):
        await copy_log(network.connect(), destination)


@on_virtual_clock
async def test_copy_lacks_a_lost_blob_only_with_the_callers_consent():
    async def accept_losses(_, names):
        lost_names.update(names)

    network, backup, lost_names = Network(1), Network(1), set()
    state, name = await create_log_with_blob(network)
    network.replicas[0].damage_object(PREFIX + name)
    with pytest.raises(ObjectLostError):
        await copy_log(network.connect(), backup.connect())
    with pytest.raises(LogNotFoundError):
        await read_records(backup.connect())
    await copy_log(network.connect(), backup.connect(), check_losses=accept_losses)
    assert lost_names == {name} and await read_records(backup.connect()) == state.records


@on_virtual_clock
async def test_repair_of_a_store_with_only_a_snapshot_never_opens_it_without_its_blobs():
    async def check_blob_if_open(operation, _):
        if operation == "put_object":
            with contextlib.suppress(Exception):
                await LogFollower(network.connect()).catch_up()
                observations.append(PREFIX + name in disk.files)

    network, backup, observations = Network(1), Network(1), []
    state, name = await create_log_with_blob(network)
    await copy_log(network.connect(), backup.connect())
    disk = network.replicas[0].disk
    disk.files = {name: content for name, content in disk.files.items() if "/snapshots/" in name}
    network.replicas[0].restart()
    get_links(destination := network.connect())[0].before_reply = check_blob_if_open
    await repair_log(backup.connect(), destination)
    assert observations and all(observations)
    assert await read_records(network.connect()) == state.records
    assert await read_blob(network.connect(), name) == b"v"


@on_virtual_clock
async def test_last_record_is_found_behind_packs_of_entries_without_one(monkeypatch):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 4)
    network = Network(1)
    leader = await start_leader(network)
    position = await commit_records(leader, 10)
    for index in range(30):
        await leader.raise_blob_floor(index)
    await asyncio.sleep(60)
    assert leader.chain.packed_count > position.index + 20
    assert await find_last_record(network.connect()) == position


@on_virtual_clock
async def test_log_that_awaits_packing_is_not_copied_into_one_object(monkeypatch):
    monkeypatch.setattr("splittune.commitlog.chain.MAX_UNPACKED_BYTES", 1000)
    network, backup = Network(1), Network(1)
    await commit_records(await start_leader(network), 50, state := RecordList())
    await copy_log(network.connect(), backup.connect())
    assert max(map(len, backup.replicas[0].disk.files.values())) < 1000
    assert await read_records(backup.connect()) == state.records


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
@on_virtual_clock
async def test_pack_is_rebuilt_from_a_backup_that_has_its_entries(monkeypatch, is_deleted, has_snapshot):
    network, backup, state = Network(1), Network(1).connect(), RecordList()
    leader = await start_leader(network)
    await commit_records(leader, 12, state)
    await copy_log(network.connect(), backup)
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 10)
    await commit_records(leader, 20, state)
    await asyncio.sleep(60)
    if has_snapshot:
        await leader.write_snapshot(state.encode_parts())
    await leader.close()
    files, name = network.replicas[0].disk.files, network.list_full_packs()[0]
    content = files.pop(name)
    if not is_deleted:
        files[name] = b"damaged"
    assert await repair_log(backup, network.connect())
    assert files[name] == content
