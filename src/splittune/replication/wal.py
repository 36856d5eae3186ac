"""The layout of PostgreSQL's WAL files, with the default sizes of a segment and a page."""

import sys
from pathlib import Path

_SEGMENT_BYTES = 1 << 24
_PAGE_BYTES = 8192
_PAGE_HEADER_BYTES = 24
_SEGMENT_HEADER_BYTES = 40


def parse_segment_lsn(name_suffix: str) -> int:
    """A segment's name ends with the LSN's upper 32 bits, and the index of the segment within those."""
    return (int(name_suffix[:8], 16) << 32) + int(name_suffix[8:], 16) * _SEGMENT_BYTES


def is_incomplete_record(data_path: Path, start_lsn: int, end_lsn: int) -> bool:
    """Return whether the WAL between the LSNs is the start of one record, and thus holds no commit."""
    # A primary splits a record only between pages.
    if end_lsn % _PAGE_BYTES:
        return False
    first_page_lsn = start_lsn + -start_lsn % _PAGE_BYTES
    header_bytes = sum(map(_get_header_bytes, range(first_page_lsn, end_lsn, _PAGE_BYTES)))
    name_suffix = f"{start_lsn >> 32:08X}{start_lsn % (1 << 32) // _SEGMENT_BYTES:08X}"
    paths = sorted(data_path.glob(f"pg_wal/{'?' * 8}{name_suffix}"))
    if not paths:
        return False
    with paths[-1].open("rb") as segment:
        segment.seek(start_lsn % _SEGMENT_BYTES + _get_header_bytes(start_lsn))
        record_bytes = int.from_bytes(segment.read(4), sys.byteorder)
    return record_bytes > end_lsn - start_lsn - header_bytes


def _get_header_bytes(lsn: int) -> int:
    if lsn % _PAGE_BYTES:
        return 0
    return _PAGE_HEADER_BYTES if lsn % _SEGMENT_BYTES else _SEGMENT_HEADER_BYTES
