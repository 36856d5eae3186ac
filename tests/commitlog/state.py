"""A state machine for the tests of the commit log."""

import contextlib

import msgspec

from splittune.commitlog import LogFollower
from splittune.errors import NotLeaderError


class RecordList:
    def __init__(self):
        self.records = []
        self.restored_part_count = 0

    def apply_record(self, record):
        self.records.append(record)

    async def restore_snapshot(self, parts):
        self.records, self.restored_part_count = [], 0
        async for part in parts:
            self.restored_part_count += 1
            self.records += msgspec.msgpack.decode(part)

    def encode_parts(self):
        middle = len(self.records) // 2
        return [msgspec.msgpack.encode(part) for part in (self.records[:middle], self.records[middle:])]


async def claim_log(stores, state=None, **options):
    return await retry_claim(LogFollower(stores, state), **options)


async def retry_claim(follower, **options):
    """Retry a claim that lost to an epoch which the first listing had not shown."""
    for _ in range(9):
        with contextlib.suppress(NotLeaderError):
            return await follower.claim(**options)
    return await follower.claim(**options)
