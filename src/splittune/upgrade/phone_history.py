"""Converts the events of release 0.1.0 (format 1) as they are read. Histories are never rewritten."""

from typing import Any

import msgspec

_Fields = dict[str, Any]


class _Format1Join(msgspec.Struct):
    next_step_index: int
    last_attempt_id: str | None
    missed_attempt_ids: list[str] = []
    """Of the steps just before that of `last_attempt_id`."""


class _Format1Grant(msgspec.Struct):
    attempt_id: str
    version_number: int


class _Format1Commit(msgspec.Struct):
    """Its attempt carried the updates of both streams."""

    step_index: int
    attempt_id: str
    epoch_index: int
    token_count: int
    adapter_gradient_bytes: int
    audit_bytes: int = 0
    time: float = 0.0


class HistoryConverter:
    """For the lines of one history, in order."""

    def __init__(self) -> None:
        self._grant_line = b""

    def convert_line(self, line: bytes) -> list[bytes]:
        """Return the line's events in the current format."""
        if b'"shard_reference_version"' in line:
            self._grant_line = line
        elif b'"next_step_index"' in line:
            return [_convert_join(line)]
        elif b'"adapter_gradient_bytes"' in line:
            return [line, *map(msgspec.json.encode, self._list_implied_events(line))]
        return [line]

    def _list_implied_events(self, line: bytes) -> list[_Fields]:
        commit = msgspec.json.decode(line, type=_Format1Commit)
        common = {"time": commit.time, "epoch_index": commit.epoch_index}
        events = [
            common
            | {"event": "step_end", "attempt_id": commit.attempt_id, "audit_bytes": commit.audit_bytes}
            | {"cut_gradient_bytes": 0, "compute_seconds": 0, "codec_seconds": 0}
        ]
        if commit.attempt_id.encode() in self._grant_line:
            version_number = msgspec.json.decode(self._grant_line, type=_Format1Grant).version_number
            events.append(
                common
                | {"event": "phone_update", "update_id": commit.attempt_id, "version_number": version_number}
                | {"step_indexes": [commit.step_index], "token_count": commit.token_count}
                | {"frame_bytes": commit.adapter_gradient_bytes}
            )
        return events


def _convert_join(line: bytes) -> bytes:
    old = msgspec.json.decode(line, type=_Format1Join)
    attempt_ids = [*old.missed_attempt_ids, old.last_attempt_id] if old.last_attempt_id else []
    saved_steps = list(enumerate(attempt_ids, old.next_step_index - len(attempt_ids)))
    fields = msgspec.json.decode(line, type=_Fields)
    return msgspec.json.encode(fields | {"saved_step_count": old.next_step_index, "saved_steps": saved_steps})
