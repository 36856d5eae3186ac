"""The first segment of a timeline, if its transfer was interrupted, hides no WAL of an earlier timeline."""

import sys

import pytest

from splittune.replication.data_directory import prepare_standby_start

SEGMENT_LSN = 1 << 24
PAGE_BYTES = 8192
WAL = b"".join(
    (b"x" * 8 + (SEGMENT_LSN + index * PAGE_BYTES).to_bytes(8, sys.byteorder)).ljust(PAGE_BYTES, b"x")
    for index in range(10)
)


def write_timeline(data_path, switch_offsets, received_page_count):
    """Write the history and the segment of the timeline after `switch_offsets`. Return the segment's path."""
    path = data_path / "pg_wal" / f"{len(switch_offsets) + 1:08X}0000000000000001"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(WAL[: received_page_count * PAGE_BYTES].ljust(len(WAL), b"\0"))
    lines = [
        f"{timeline}\t0/{SEGMENT_LSN + offset:X}\tno recovery target specified\n"
        for timeline, offset in enumerate(switch_offsets, 1)
    ]
    if lines:
        path.with_name(f"{path.name[:8]}.history").write_text("\n".join(lines))
    return path


@pytest.mark.parametrize("received_page_counts", [[0], [2], [2, 1]])
def test_start_completes_a_partial_segment_up_to_the_switch(tmp_path, received_page_counts):
    write_timeline(tmp_path, [], 10)
    for switch_count, page_count in enumerate(received_page_counts, 1):
        path = write_timeline(tmp_path, [50_000] * switch_count, page_count)
    prepare_standby_start(tmp_path)
    assert path.read_bytes() == WAL[:50_000].ljust(len(WAL), b"\0")


@pytest.mark.parametrize("ancestor_page_count", [0, 3, 7])
def test_start_keeps_a_complete_segment(tmp_path, ancestor_page_count):
    write_timeline(tmp_path, [], ancestor_page_count)
    path = write_timeline(tmp_path, [50_000], 10)
    prepare_standby_start(tmp_path)
    assert path.read_bytes() == WAL
