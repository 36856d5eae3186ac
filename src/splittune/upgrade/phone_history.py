"""Converts the `join` event of release 0.1.0 as it is read. Histories are never rewritten."""

from typing import Any

import msgspec


class _Format1Join(msgspec.Struct):
    next_step_index: int
    last_attempt_id: str | None
    missed_attempt_ids: list[str] = []
    """Of the steps just before that of `last_attempt_id`."""


def convert_history_line(line: bytes) -> bytes:
    if b'"next_step_index"' not in line:
        return line
    old = msgspec.json.decode(line, type=_Format1Join)
    attempt_ids = [*old.missed_attempt_ids, old.last_attempt_id] if old.last_attempt_id else []
    saved_steps = list(enumerate(attempt_ids, old.next_step_index - len(attempt_ids)))
    fields = msgspec.json.decode(line, type=dict[str, Any])
    return msgspec.json.encode(fields | {"saved_step_count": old.next_step_index, "saved_steps": saved_steps})
