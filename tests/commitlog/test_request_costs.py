"""What the log asks of its store when it is idle, long or large, on a virtual clock."""

import asyncio

from splittune.commitlog import LogFollower, StoreSet, write_blob
from tests.commitlog.network import PREFIX, Link, Network, get_links, on_virtual_clock
from tests.commitlog.test_log import commit_records, start_leader


async def start_bucket_leader(network):
    await (await start_leader(network)).close()
    link = Link(network.replicas[0])
    link.is_billed = True
    return await LogFollower(StoreSet([link], PREFIX)).claim()


async def measure_request_rate(leader, seconds):
    [link] = get_links(leader.stores)
    request_count = link.request_counts.total()
    await asyncio.sleep(seconds)
    return (link.request_counts.total() - request_count) / seconds


@on_virtual_clock
async def test_idle_leader_sends_few_requests_to_a_bucket_and_still_finds_losses():
    network = Network(1)
    leader = await start_bucket_leader(network)
    names = sorted([await write_blob(leader.stores, b"v", leader.position.index) for _ in range(40)])
    leader.submit(b"blobs", names)
    await commit_records(leader, 100)
    await leader.write_snapshot([b"part"] * 5)
    await asyncio.sleep(5)
    assert await measure_request_rate(leader, 100) < 1.65

    entry_name = PREFIX + leader.chain.get_entry_name(50)
    network.replicas[0].delete_objects([PREFIX + names[0], entry_name])
    await asyncio.sleep(12)
    assert leader.lost_names == {names[0]} and entry_name in network.list_names()

    network.replicas[0].damage_object(PREFIX + names[1])
    await commit_records(leader, round(15 / (2 * network.round_trip_seconds)))
    assert leader.lost_names == set(names[:2]), "a log that grows is read back at the full rate"


@on_virtual_clock
async def test_idle_leader_reads_a_whole_bucket_back_eventually():
    network = Network(1)
    leader = await start_bucket_leader(network)
    names = [await write_blob(leader.stores, b"v", leader.position.index) for _ in range(10)]
    leader.submit(b"blobs", names)
    await leader.commit()
    await asyncio.sleep(60)
    network.replicas[0].damage_object(PREFIX + names[0])
    await asyncio.sleep(500)
    assert leader.lost_names == {names[0]}


@on_virtual_clock
async def test_idle_leader_lists_many_live_objects_seldom_and_still_deletes_garbage():
    network = Network(1)
    leader = await start_bucket_leader(network)
    writes = (write_blob(leader.stores, b"v", leader.position.index) for _ in range(6001))
    names = await asyncio.gather(*writes)
    leader.submit(b"blobs", names)
    leader.submit(b"removal", removed_blobs=names[:1])
    await leader.commit()
    await asyncio.sleep(35)
    assert PREFIX + names[0] not in network.list_names()
    await asyncio.sleep(35)
    [link] = get_links(leader.stores)
    link.listed_name_count = 0
    await asyncio.sleep(200)
    assert link.listed_name_count / 200 < 200


@on_virtual_clock
async def test_entry_objects_do_not_grow_with_the_log():
    """MinIO's listing takes time in proportion to all names of `log/`, whatever its `start_after`."""
    network = Network(1, round_trip_seconds=0.025)
    leader = await start_leader(network)
    name_counts = []
    for _ in range(40):
        await commit_records(leader, 100)
        name_counts.append(len(network.list_names("log/")))
    assert max(name_counts) < 1500


@on_virtual_clock
async def test_snapshots_of_a_medium_state_take_at_most_twice_the_bytes_of_the_entries():
    network = Network(1)
    leader = await start_leader(network)
    part, part_count = bytes(2**20), 24
    await leader.write_snapshot([part] * part_count)
    record_count = 0
    while not leader.is_snapshot_due:
        leader.submit(part)
        await leader.commit()
        record_count += 1
    assert record_count == part_count // 2
