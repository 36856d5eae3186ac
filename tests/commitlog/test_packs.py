"""Packs, and the scrubber's cost and reports, on a virtual clock."""

import asyncio

import pytest

from splittune.commitlog import LogFollower, copy_log, has_log, read_blob, read_tip, repair_log, write_blob
from splittune.commitlog.format import PARTIAL_SUFFIX, create_epoch, format_pack_name, parse_pack_indices
from splittune.commitlog.restart import restart_log
from splittune.commitlog.scrubber import READS_PER_SECOND
from splittune.errors import LogExistsError, ObjectLostError
from tests.commitlog.network import PREFIX, Network, on_virtual_clock
from tests.commitlog.state import RecordList
from tests.commitlog.test_log import commit_records, count_requests, read_records, start_leader

PACK_ENTRY_COUNT = 10


@pytest.fixture(autouse=True)
def use_small_packs(monkeypatch):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", PACK_ENTRY_COUNT)


async def create_packed_log(network, record_count=55):
    state, leader = RecordList(), await start_leader(network)
    await commit_records(leader, record_count, state)
    await asyncio.sleep(30)
    return state, leader


async def read_history(reader):
    return [record async for _, records in reader.iterate_entries() for record in records]


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_packs_replace_entries_for_every_reader(replica_count):
    network, state, followed = Network(replica_count), RecordList(), RecordList()
    leader = await start_leader(network)
    follower = LogFollower(network.connect(), followed)
    await follower.catch_up()
    for _ in range(3):
        await commit_records(leader, 25, state)
        leader = await LogFollower(network.connect()).claim()
    await asyncio.sleep(30)
    assert sum(name.endswith(".entry") for name in network.list_names("log/")) <= PACK_ENTRY_COUNT + 1
    assert len(network.list_full_packs()) == leader.position.index // PACK_ENTRY_COUNT
    network.replicas[0].is_up = replica_count == 1
    await follower.catch_up()
    assert followed.records == await read_history(follower) == state.records
    backup = Network(1).connect()
    await copy_log(network.connect(), backup)
    assert await read_records(backup) == state.records


@on_virtual_clock
async def test_large_entries_fill_a_pack_by_size():
    network = Network(1)
    leader = await start_leader(network)
    for _ in range(5):
        leader.submit(bytes(2**20))
        await leader.commit()
    await asyncio.sleep(1)
    assert len(network.list_full_packs()) == 1
    assert sum(map(len, leader.chain.unpacked_entries)) < 2 * 2**20


@on_virtual_clock
async def test_backup_puts_a_lost_pack_back_beside_a_leader():
    network, backup = Network(1), Network(1).connect()
    state, leader = await create_packed_log(network)
    await copy_log(network.connect(), backup)
    await commit_records(leader, 25, state)
    name = network.list_full_packs()[1]
    network.replicas[0].damage_object(name)
    await asyncio.sleep(30)
    assert leader.lost_names == {name.removeprefix(PREFIX)}
    assert await repair_log(backup, network.connect()) == 1
    await asyncio.sleep(2)
    assert not leader.lost_names
    assert await read_history(leader) == state.records


@on_virtual_clock
async def test_log_continues_without_an_abandoned_pack():
    network = Network(1)
    state, leader = await create_packed_log(network)
    network.replicas[0].damage_object(network.list_full_packs()[1])
    await asyncio.sleep(30)
    assert leader.is_snapshot_due
    await leader.write_snapshot(state.encode_parts())
    leader.submit(b"abandon", [], leader.lost_names)
    state.apply_record(b"abandon")
    await commit_records(leader, 25, state)
    await asyncio.sleep(30)
    assert not leader.lost_names
    backup = Network(1).connect()
    await copy_log(network.connect(), backup)
    assert await read_records(backup) == await read_records(network.connect()) == state.records
    with pytest.raises(ObjectLostError):
        await read_history(leader)


@on_virtual_clock
async def test_takeover_after_a_rollback_knows_the_lost_blobs_before_its_first_commit():
    network, state = Network(1), RecordList()
    leader = await start_leader(network)
    old_files = dict(network.replicas[0].disk.files)
    name = await write_blob(leader.stores, b"v", leader.position.index)
    leader.submit(b"add", [name])
    await commit_records(leader, 3)
    await leader.close()
    follower = LogFollower(network.connect(), state)
    await follower.catch_up()
    disk, last_name = network.replicas[0].disk, network.list_names("log/")[-1]
    disk.files = old_files | {last_name: disk.files[last_name]}
    leader = await follower.claim()
    assert leader.lost_names == {name}
    await leader.close()
    assert await read_records(network.connect()) == state.records


@on_virtual_clock
async def test_scrub_rate_is_bounded_and_a_failed_read_is_checked_first():
    network = Network(1)
    _, leader = await create_packed_log(network)
    names = [await write_blob(leader.stores, b"v", leader.position.index) for _ in range(100)]
    leader.submit(b"first", names)
    for _ in range(2000):
        leader.submit(b"next", [await write_blob(leader.stores, b"v", leader.position.index)])
    await asyncio.sleep(20)
    read_count = count_requests(leader.stores, "get_object")
    await asyncio.sleep(10)
    assert 10 < (count_requests(leader.stores, "get_object") - read_count) / 10 <= 2 * READS_PER_SECOND

    network.replicas[0].damage_object(PREFIX + names[0])
    with pytest.raises(ObjectLostError):
        await read_blob(leader.stores, names[0])
    await asyncio.sleep(2)
    assert leader.lost_names == {names[0]}
    network.replicas[0].delete_objects([PREFIX + names[1]])
    await asyncio.sleep(12)
    assert leader.lost_names == set(names[:2])
    leader.submit(b"remove", [], names[:2])
    await leader.commit()
    assert not leader.lost_names


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_partial_pack_replaces_a_deleted_last_entry(replica_count):
    network = Network(replica_count)
    state, leader = await create_packed_log(network, 3)
    await leader.close()
    await asyncio.sleep(1)
    assert leader.position.index in parse_pack_indices(network.list_names("packs/")[-1].removeprefix(PREFIX))
    name = network.list_names("log/")[-1]
    for replica in network.replicas:
        del replica.disk.files[name]
        replica.restart()
    await LogFollower(network.connect(), loaded := RecordList(), [leader.position]).claim()
    assert loaded.records == state.records


def delete_objects(network, names):
    for replica in network.replicas:
        for name in names:
            replica.disk.files.pop(name, None)
        replica.restart()


async def create_log_with_deleted_tail(network, deleted_count):
    """Return the state, the last position, and a backup that lacks the last 3 records."""
    backup = Network(1).connect()
    state, leader = await create_packed_log(network, 10)
    await leader.write_snapshot(state.encode_parts())
    await copy_log(network.connect(), backup)
    await leader.close()
    leader = await LogFollower(network.connect()).claim()
    await commit_records(leader, 3, state)
    await asyncio.sleep(3)
    await leader.close()
    await asyncio.sleep(1)
    assert sum(leader.position.epoch in name for name in network.list_names("log/")) == 5
    delete_objects(network, network.list_names("log/")[-deleted_count:])
    return state, leader.position, backup


# The last epoch has 4 entries and a claim.
@pytest.mark.parametrize("deleted_count", [1, 4, 5, 7, 100])
@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_all_readers_find_the_tail_in_the_partial_pack(replica_count, deleted_count):
    network, copy = Network(replica_count), Network(1).connect()
    state, position, backup = await create_log_with_deleted_tail(network, deleted_count)
    assert await has_log(network.connect())
    assert (await read_tip(network.connect(), include_packs=True)).index == position.index
    follower = LogFollower(network.connect())
    assert await follower.catch_up() and await follower.catch_up()
    assert await read_history(follower) == state.records
    assert await copy_log(network.connect(), copy) == position
    assert await read_records(copy) == state.records
    with pytest.raises(LogExistsError):
        await copy_log(backup, network.connect())
    await repair_log(backup, network.connect())
    assert await read_records(network.connect()) == state.records

    leader = await follower.claim()
    await commit_records(leader, 2, state)
    await asyncio.sleep(60)
    await leader.commit()
    await leader.close()
    delete_objects(network, [name for name in network.list_names("packs/") if name.endswith(".partial")])
    assert await read_records(network.connect()) == state.records


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_recovery_keeps_the_entries_of_the_partial_pack(replica_count):
    network = Network(replica_count)
    state, position, _ = await create_log_with_deleted_tail(network, 5)
    leader = await restart_log(network.connect(), loaded := RecordList(), lambda is_empty: b"recovery")
    await leader.close()
    assert leader.contains_position(position) and loaded.records == state.records


@on_virtual_clock
async def test_damaged_partial_pack_of_deleted_entries_stops_the_log_until_a_recovery():
    network = Network(1)
    state, _, _ = await create_log_with_deleted_tail(network, 1)
    network.replicas[0].damage_object(network.list_names("packs/")[-1])
    with pytest.raises(ObjectLostError):
        await LogFollower(network.connect()).claim()
    leader = await restart_log(network.connect(), RecordList(), lambda is_empty: b"recovery")
    await leader.close()
    assert await read_records(network.connect()) == [*state.records[:-1], b"recovery"]


@on_virtual_clock
async def test_foreign_partial_pack_does_not_replace_the_second_copy_of_the_last_entries():
    network = Network(1)
    state, leader = await create_packed_log(network, 3)
    foreign_name = format_pack_name(range(2), create_epoch(leader.position.epoch)) + PARTIAL_SUFFIX
    await leader.stores.write_object(foreign_name, b"foreign")
    await leader.collect_garbage(immediately=True)
    await leader.close()
    delete_objects(network, network.list_names("log/")[-1:])
    network.replicas[0].damage_object(PREFIX + foreign_name)
    assert await read_records(network.connect()) == state.records


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_older_partial_pack_replaces_an_entry_if_the_newest_one_is_damaged(replica_count):
    network, state = Network(replica_count), RecordList()
    leader = await start_leader(network)
    for _ in range(2):
        await commit_records(leader, 2, state)
        await asyncio.sleep(2)
    await leader.close()
    for replica in network.replicas:
        replica.damage_object(network.list_names("packs/")[-1])
        replica.damage_object(network.list_names("log/")[-3])
    assert await read_records(network.connect()) == state.records


@on_virtual_clock
async def test_damaged_pack_that_a_recovery_has_given_up_does_not_hide_its_replacement():
    network = Network(1)
    _, leader = await create_packed_log(network, 25)
    await leader.close()
    network.replicas[0].damage_object(network.list_full_packs()[1])
    await (await restart_log(network.connect(), RecordList(), lambda is_empty: b"recovery")).close()
    # A cold start reads the last entry of the recovery's epoch, which is in the new pack.
    leader = await LogFollower(network.connect(), state := RecordList()).claim()
    await commit_records(leader, 25, state)
    await asyncio.sleep(30)
    assert await read_records(network.connect()) == state.records


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_claimant_fills_a_gap_before_the_parent_of_the_tail(replica_count):
    network, state = Network(replica_count), RecordList()
    leader = await start_leader(network)
    follower = LogFollower(network.connect())
    await commit_records(leader, 5, state)
    await leader.close()
    await follower.catch_up()
    gap_names = [PREFIX + leader.chain.get_entry_name(leader.position.index - count) for count in (2, 3)]
    for replica in network.replicas:
        replica.disk.delete_objects([*gap_names, *network.list_names("packs/")])
        replica.restart()
    await (await follower.claim(collection_interval_seconds=None)).close()
    assert await read_records(network.connect()) == state.records
