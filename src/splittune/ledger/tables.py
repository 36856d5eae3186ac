"""The tables that have a row for each phone."""

import itertools
from collections.abc import Iterator
from typing import Generic, TypeVar

from splittune.ledger.encoding import create_decoder, encode_value

Value = TypeVar("Value")

PART_BYTES = 2**21
_SAMPLE_ROW_COUNT = 256


class Table(Generic[Value]):
    """Keeps its values encoded, so they take a third of the memory, and a snapshot only copies them."""

    def __init__(self, value_type: type[Value]) -> None:
        self.rows: dict[bytes, bytes] = {}
        self._decode = create_decoder(value_type).decode  # type: ignore[arg-type]

    def __len__(self) -> int:
        return len(self.rows)

    def __contains__(self, key: bytes | None) -> bool:
        return key in self.rows

    def __getitem__(self, key: bytes) -> Value:
        return self._decode(self.rows[key])

    def __setitem__(self, key: bytes, value: Value) -> None:
        self.rows[key] = encode_value(value)

    def get(self, key: bytes) -> Value | None:
        encoded = self.rows.get(key)
        return None if encoded is None else self._decode(encoded)

    def pop(self, key: bytes) -> Value | None:
        encoded = self.rows.pop(key, None)
        return None if encoded is None else self._decode(encoded)

    def items(self) -> Iterator[tuple[bytes, Value]]:
        return zip(self.rows, map(self._decode, self.rows.values()), strict=True)


def split_rows(rows: dict[bytes, bytes]) -> Iterator[dict[bytes, bytes]]:
    """Yield `rows` in order, in parts of about `PART_BYTES`."""
    remaining = iter(rows.items())
    part: dict[bytes, bytes] = {}
    byte_count = 0
    while added := dict(itertools.islice(remaining, _SAMPLE_ROW_COUNT)):
        part |= added
        byte_count += sum(map(len, added)) + sum(map(len, added.values()))
        if byte_count >= PART_BYTES:
            yield part
            part, byte_count = {}, 0
    if part:
        yield part
