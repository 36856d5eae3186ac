import errno
import io
import json
from contextlib import closing
from pathlib import Path
from unittest import mock

from splittune.phone.client.transport import Link
from splittune.phone.history import FailureEvent, HistoryWriter, JoinEvent, StartEvent, read_history
from splittune.upgrade.phone_history import HistoryConverter


class LimitedFile(io.FileIO):
    free_bytes = 10_000

    def write(self, data):
        if self.free_bytes == 0:
            raise OSError(errno.ENOSPC, "No space left on device")
        written_bytes = super().write(data[: self.free_bytes])
        self.free_bytes -= written_bytes
        return written_bytes


def test_full_storage_loses_only_the_events_that_did_not_fit(tmp_path, monkeypatch):
    path = tmp_path / "history.jsonl"
    path.write_bytes(b'{"event":"incomplete')
    file = LimitedFile(path, "a")
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", lambda *arguments, **keywords: file)
        writer = HistoryWriter(path, Link())
    with closing(writer):
        for request, free_bytes in (("partial", 10), ("refused", 0), ("complete", 10_000)):
            file.free_bytes = free_bytes
            writer.record_event(FailureEvent(request=request, url=""))
    start, failure = read_history(path)
    assert (type(start), failure.request) == (StartEvent, "complete")
    assert (start.follows_gap, failure.follows_gap) == (False, True)


def test_remainder_of_a_line_that_is_being_written_is_not_read_as_an_event(tmp_path):
    """Linux shows a write that crosses a page boundary one page at a time."""
    path = tmp_path / "history.jsonl"
    path.write_bytes(b'{"event":"failure","request":"join","url":"')
    converter = HistoryConverter()

    def complete_write(line):
        if line.startswith(b"{"):
            with path.open("ab") as file:
                file.write(b'","time":1.0}\n')
        return converter.convert_line(line)

    with mock.patch("splittune.phone.history.HistoryConverter") as converter_class:
        converter_class().convert_line = complete_write
        assert list(read_history(path)) == []
    assert [event.request for event in read_history(path)] == ["join"]


def test_join_of_format_1_is_converted(tmp_path):
    common = {"phone_id": "ab", "batch_count": 2, "sample_count": 9}
    lines = [
        {"next_step_index": 0, "last_attempt_id": None},
        {"next_step_index": 5, "last_attempt_id": "04", "missed_attempt_ids": ["03"], "uplink_bytes": 7},
    ]
    path = tmp_path / "history.jsonl"
    path.write_text("".join(json.dumps({"event": "join"} | common | line) + "\n" for line in lines))
    assert list(read_history(path)) == [
        JoinEvent(**common, saved_step_count=0, saved_steps=[]),
        JoinEvent(**common, saved_step_count=5, saved_steps=[(3, "03"), (4, "04")], uplink_bytes=7),
    ]
