import errno
import io
import json
from contextlib import closing
from pathlib import Path

from splittune.phone.client.transport import Link
from splittune.phone.history import FailureEvent, HistoryWriter, JoinEvent, StartEvent, read_history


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


def test_join_of_format_1_is_converted(tmp_path):
    common = {
        "phone_id": "ab",
        "batch_count": 2,
        "sample_count": 9,
        "version_number": 4,
        "version_digest": "cd",
    }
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
