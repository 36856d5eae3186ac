"""PostgreSQL's page checksum. The constants are those of its `storage/checksum_impl.h`."""

import functools
import itertools
import operator
import struct

PAGE_BYTES = 8192
_FNV_PRIME = 16777619
_LANE_SEEDS = struct.unpack(
    ">32I",
    bytes.fromhex(
        "5B1F36E9 B8525960 02AB50AA 1DE66D2A 79FF467A 9BB9F8A3 217E7CD2 83E13D2C "
        "F8D4474F E39EB970 42C6AE16 993216FA 7B093B5D 98DAFF3C F718902A 0B1C9CDB "
        "E58F764B 187636BC 5D7B3BB1 E73DE7DE 92BEC979 CCA6C0B2 304A0979 85AA43D4 "
        "783125BB 6CA8EAA2 E407EAC6 4B5CFC3E 9FBF8C76 15CA20BE F2CA9FD3 959BD756"
    ),
)


def has_valid_checksum(page: bytes, block_number: int) -> bool:
    """`block_number` counts from the start of the relation, over all of its files."""
    lanes = list(_LANE_SEEDS)
    # The stored checksum counts as zero, and each lane ends with two zero words.
    content = page[:8] + bytes(2) + page[10:] + bytes(8 * len(lanes))
    for index, word in zip(itertools.cycle(range(len(lanes))), memoryview(content).cast("I")):
        value = lanes[index] ^ word
        lanes[index] = (value * _FNV_PRIME ^ value >> 17) & 0xFFFFFFFF
    checksum = functools.reduce(operator.xor, lanes, block_number) % 0xFFFF + 1
    return page[8:10] == struct.pack("=H", checksum)
