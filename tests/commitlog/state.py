"""A state machine for the tests of the commit log."""

import contextlib

import msgspec

from splittune.commitlog import LogFollower
from splittune.errors import NotLeaderError


class RecordList:
    def __init__(self):
        self.records = []

    def apply_record(self, record):
        self.records.append(record)

    async def restore_snapshot(self, parts):
        self.records = []
        async for part in parts:
            self.records += msgspec.msgpack.decode(part)

    def encode_parts(self):
        middle = len(self.records) // 2
        return [msgspec.msgpack.encode(part) for part in (self.records[:middle], self.records[middle:])]


async def claim_log(stores, state=None, **options):
    """Retry a claim that lost to a failed one, which the first listing had not shown."""
    follower = LogFollower(stores, state)
    for _ in range(9):
        with contextlib.suppress(NotLeaderError):
            return await follower.claim(**options)
    return await follower.claim(**options)
