"""Packing and scrubbing on each kind of store."""

import asyncio
import errno

from splittune.commitlog import LogFollower, StoreSet, create_log, write_blob
from splittune.commitlog.format import parse_index
from splittune.config.store import StoreSettings
from splittune.objects import files
from splittune.objects.opening import clear_tombstones, open_object_stores
from tests.commitlog.state import RecordList
from tests.store_servers import object_store_url, postgresql_server, replicas, s3_server  # noqa: F401


async def wait_until(condition):
    while not await condition():
        await asyncio.sleep(0.05)


def test_leader_replaces_a_lost_entry_and_reports_a_lost_pack_and_blob(object_store_url, monkeypatch):  # noqa: F811
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 10)
    records = [b"%d" % index for index in range(25)]

    async def run_scenario(stores):
        async def list_names(prefix):
            listings = [await member.list_objects(prefix) for member in stores.members]
            return sorted({name for listing in listings for name in listing.names if "claim" not in name})

        async def is_packed():
            return parse_index((await list_names("log/"))[0]) >= 19

        async def is_reported():
            return leader.lost_names == {pack_name, blob_name} and entry_name in await list_names("log/")

        async def is_whole():
            return not leader.lost_names

        async def commit_records(new_records):
            for record in new_records:
                leader.submit(record, [blob_name])
                await leader.commit()

        # This leader has no collector, which would refuse the blob after a slow write.
        async with create_log(stores) as leader:
            blob_name = await write_blob(stores, b"vector", leader.position.index)
            await commit_records(records[:1])
        leader = await LogFollower(stores).claim("", 0.2)
        await commit_records(records[1:-3])
        await wait_until(is_packed)
        # The leader does not write a lost entry again once a further pack has it.
        monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 1000)
        await commit_records(records[-3:])
        pack_name = next(name for name in await list_names("packs/") if not name.endswith(".partial"))
        entry_name = (await list_names("log/"))[-3]
        contents = {name: await stores.read_object(name) for name in (pack_name, blob_name)}
        for member in stores.members:
            await member.delete_objects([pack_name, blob_name, entry_name])
        await wait_until(is_reported)
        await clear_tombstones(StoreSettings(url=object_store_url, timeout_seconds=60))
        for name, content in contents.items():
            await stores.write_object(name, content)
        await wait_until(is_whole)
        await leader.close()
        state = RecordList()
        await LogFollower(stores, state).catch_up()
        return state.records

    async def open_and_run():
        stores = StoreSet(open_object_stores(StoreSettings(url=object_store_url), create=True), "scrubbed/")
        try:
            return await asyncio.wait_for(run_scenario(stores), 120)
        finally:
            await stores.close()

    assert asyncio.run(open_and_run()) == records


def test_entry_whose_fsync_failed_is_written_again_before_it_commits(tmp_path, monkeypatch):
    """Linux reports a write error once, so a later fsync of the same directory proves nothing."""
    sync_directory, failed_inodes = files.sync_directory, {}

    def fail_first_sync_of_entry(directory):
        for path in directory.glob("*.entry"):
            if b"payload" in path.read_bytes() and not failed_inodes:
                failed_inodes[path] = path.stat().st_ino
                (tmp_path / "failed-file").hardlink_to(path)
                raise OSError(errno.EIO, "Input/output error")
        sync_directory(directory)

    async def commit_record():
        stores = StoreSet(open_object_stores(StoreSettings(url=f"file:{tmp_path}/store"), create=True))
        async with create_log(stores) as leader:
            await leader.publish()
            monkeypatch.setattr(files, "sync_directory", fail_first_sync_of_entry)
            leader.submit(b"payload")
            await leader.commit()
            ((path, failed_inode),) = failed_inodes.items()
            assert path.stat().st_ino != failed_inode
        await stores.close()

    asyncio.run(commit_record())
