"""The collector beside a slow store and a slow writer, on a virtual clock."""

import asyncio

import pytest

from splittune.commitlog import read_blob, write_blob
from tests.commitlog.network import PREFIX, Network, get_links, on_virtual_clock
from tests.commitlog.test_log import start_leader

MAX_RETENTION_SECONDS = 30


async def replace_blobs_forever(leader, removal_times):
    names = []
    while True:
        names.append(await write_blob(leader.stores, b"sum", leader.position.index))
        leader.submit(b"replace", names[-1:], names[-2:-1])
        await leader.commit()
        removal_times.update(dict.fromkeys(names[-2:-1], asyncio.get_running_loop().time()))
        await asyncio.sleep(1)


@pytest.mark.parametrize("operations", [("list_objects", "delete_objects"), ("delete_objects",)])
@on_virtual_clock
async def test_silent_replica_does_not_delay_the_deletions_of_the_others(operations):
    async def delay_request(operation, _):
        if operation in operations:
            await asyncio.sleep(20)

    network, removal_times = Network(3), {}
    leader = await start_leader(network)
    get_links(leader.stores)[0].before_request = delay_request
    writer = asyncio.create_task(replace_blobs_forever(leader, removal_times))
    for _ in range(120):
        await asyncio.sleep(1)
        min_time = asyncio.get_running_loop().time() - MAX_RETENTION_SECONDS
        overdue_names = {PREFIX + name for name, time in removal_times.items() if time < min_time}
        assert not overdue_names & (network.replicas[1].disk.files.keys() | network.replicas[2].disk.files)
    writer.cancel()
    assert len(overdue_names) > 60


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("upload_seconds", [15, 21, 60])
@on_virtual_clock
async def test_blob_whose_upload_outlasts_the_collection_interval_is_accepted(replica_count, upload_seconds):
    async def delay_request(operation, name):
        if operation == "put_object" and not delayed_names - {name}:
            delayed_names.add(name)
            await asyncio.sleep(upload_seconds)

    network, removal_times, delayed_names = Network(replica_count), {}, set()
    leader = await start_leader(network)
    writer = asyncio.create_task(replace_blobs_forever(leader, removal_times))
    await asyncio.sleep(17)
    slow_stores = network.connect()
    for link in get_links(slow_stores):
        link.before_request = delay_request
    name = await write_blob(slow_stores, b"optimizer state", leader.position.index)
    leader.submit(b"state", [name])
    await leader.commit()
    writer.cancel()
    await asyncio.sleep(MAX_RETENTION_SECONDS + 10)
    assert await read_blob(leader.stores, name) == b"optimizer state"
    assert set(network.list_names("blobs/")) - {PREFIX + name for name in leader.chain.live_blobs} == set()
