"""The layout of PostgreSQL's WAL files, with the default sizes of a segment and a page."""

import contextlib
import os
import re
import sys
from pathlib import Path

_SEGMENT_BYTES = 1 << 24
_PAGE_BYTES = 8192
_PAGE_HEADER_BYTES = 24
_SEGMENT_HEADER_BYTES = 40
_HISTORY_ENTRY_PATTERN = re.compile(rb"^(\d+)\t([0-9A-F]+/[0-9A-F]+)", re.MULTILINE)


def parse_segment_lsn(name_suffix: str) -> int:
    """A segment's name ends with the LSN's upper 32 bits, and the index of the segment within those."""
    return (int(name_suffix[:8], 16) << 32) + int(name_suffix[8:], 16) * _SEGMENT_BYTES


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return (int(high, 16) << 32) + int(low, 16)


def may_split_record(lsn: int) -> bool:
    """A primary flushes and sends part of a record only up to the end of a page."""
    return lsn % _PAGE_BYTES == 0


def is_incomplete_record(data_path: Path, start_lsn: int, end_lsn: int) -> bool:
    """Return whether the WAL between the LSNs is the start of one record, and thus holds no commit."""
    if not may_split_record(end_lsn):
        return False
    first_page_lsn = start_lsn + -start_lsn % _PAGE_BYTES
    header_bytes = sum(map(_get_header_bytes, range(first_page_lsn, end_lsn, _PAGE_BYTES)))
    name_suffix = _format_segment_suffix(start_lsn)
    paths = sorted(data_path.glob(f"pg_wal/{'?' * 8}{name_suffix}"))
    if not paths:
        return False
    with paths[-1].open("rb") as segment:
        segment.seek(start_lsn % _SEGMENT_BYTES + _get_header_bytes(start_lsn))
        record_bytes = int.from_bytes(segment.read(4), sys.byteorder)
    return record_bytes > end_lsn - start_lsn - header_bytes


def complete_timeline_segments(data_path: Path) -> None:
    """Copy the WAL that precedes each timeline switch into the first segment of the new timeline.

    A standby that has replayed up to a switch receives that segment again from its first byte, in a new file.
    PostgreSQL reads only the file of the newest timeline, so an interrupted transfer hides confirmed commits.
    """
    # In ascending order, because several timelines can begin in one segment.
    for history_path in sorted(data_path.glob("pg_wal/*.history")):
        entries = _HISTORY_ENTRY_PATTERN.findall(history_path.read_bytes())
        if not entries:
            continue
        switch_lsn = parse_lsn(entries[-1][1].decode())
        name_suffix = _format_segment_suffix(switch_lsn)
        path = history_path.with_name(history_path.stem + name_suffix)
        ancestor_paths = (path.with_name(f"{int(entry[0]):08X}{name_suffix}") for entry in reversed(entries))
        # A clone has no file of an ancestor, and a restartpoint can recycle either file at any time.
        if ancestor_path := next(filter(Path.exists, ancestor_paths), None):
            with contextlib.suppress(FileNotFoundError):
                _copy_segment_prefix(ancestor_path, path, switch_lsn)


def _copy_segment_prefix(source_path: Path, target_path: Path, end_lsn: int) -> None:
    """Copy the segment's bytes before `end_lsn`, unless `source_path` lacks one of their pages."""
    byte_count = end_lsn % _SEGMENT_BYTES
    with source_path.open("rb") as source, target_path.open("r+b") as target:
        prefix = source.read(byte_count)
        # Bytes 8 to 15 of a page's header hold its LSN.
        has_all_pages = all(
            int.from_bytes(prefix[offset + 8 : offset + 16], sys.byteorder) == end_lsn - byte_count + offset
            for offset in range(0, byte_count, _PAGE_BYTES)
        )
        if has_all_pages and target.read(byte_count) != prefix:
            target.seek(0)
            target.write(prefix)
            target.flush()
            os.fsync(target.fileno())


def _format_segment_suffix(lsn: int) -> str:
    return f"{lsn >> 32:08X}{lsn % (1 << 32) // _SEGMENT_BYTES:08X}"


def _get_header_bytes(lsn: int) -> int:
    if lsn % _PAGE_BYTES:
        return 0
    return _PAGE_HEADER_BYTES if lsn % _SEGMENT_BYTES else _SEGMENT_HEADER_BYTES
