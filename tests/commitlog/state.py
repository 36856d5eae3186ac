"""A state machine for the tests of the commit log."""

import msgspec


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
