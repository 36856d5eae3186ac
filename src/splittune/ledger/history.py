"""One phone's saved steps and phone updates, packed in about 60 bytes a step."""

import struct
from collections.abc import Iterable, Sequence

import msgspec

from splittune.ledger.records import SavedPhoneUpdate, SavedStep, Stream

MAX_ATTEMPT_ID_BYTES = 8
MAX_BATCH_ID_BYTES = 16

# Lookups are substring searches. A step index is stored inverted, so that few other fields look like one.
_INDEX = struct.Struct("<i")
_VISIT = struct.Struct(f"<{MAX_BATCH_ID_BYTES + 1}pi")
_STEP = struct.Struct(f"<i{MAX_BATCH_ID_BYTES + 1}pi{MAX_ATTEMPT_ID_BYTES + 1}pii")
"""Step index, batch ID, epoch index, attempt ID, sample count and token count."""
_COVER = struct.Struct(f"<ii{MAX_ATTEMPT_ID_BYTES + 1}p")
"""Step index, and the lowest step index and attempt ID of the phone update that covers the step."""


class History(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Records are only appended, so two parts of a history are joined by concatenation."""

    max_step_index: int = -1
    """No step has a higher index, so that a new one needs no search. The next is the same for `covers`."""
    max_covered_index: int = -1
    steps: bytes = b""
    covers: bytes = b""

    def __add__(self, later: "History") -> "History":
        return History(
            max(self.max_step_index, later.max_step_index),
            max(self.max_covered_index, later.max_covered_index),
            self.steps + later.steps,
            self.covers + later.covers,
        )

    @property
    def lengths(self) -> tuple[int, int]:
        return len(self.steps), len(self.covers)

    @property
    def byte_count(self) -> int:
        return len(self.steps) + len(self.covers)

    def remove_prefix(self, lengths: tuple[int, int]) -> "History":
        parts = self.steps[lengths[0] :], self.covers[lengths[1] :]
        return History(self.max_step_index, self.max_covered_index, *parts)

    def has_visit(self, batch_id: bytes, epoch_index: int) -> bool:
        return _find_record(self.steps, _STEP, _VISIT.pack(batch_id, epoch_index), _INDEX.size) is not None

    def find_step(self, step_index: int) -> SavedStep | None:
        if (fields := self._find_step_fields(step_index)) is None:
            return None
        cover = self._find_cover(step_index)
        return _build_step(fields, None if cover is None else cover[1])

    def sum_counts(self, step_indices: Iterable[int]) -> tuple[int, int] | None:
        """Return the samples and the tokens of these steps, or None if one is not saved."""
        sample_count = token_count = 0
        for index in step_indices:
            if (fields := self._find_step_fields(index)) is None:
                return None
            sample_count += fields[-2]
            token_count += fields[-1]
        return sample_count, token_count

    def list_steps(self, start_index: int = 0, limit: int | None = None) -> list[SavedStep]:
        """Return the first `limit` steps from `start_index` on, in index order."""
        update_indices = {key: update_index for key, update_index, _ in _COVER.iter_unpack(self.covers)}
        steps = sorted(
            (step for step in _STEP.iter_unpack(self.steps) if ~step[0] >= start_index), reverse=True
        )
        return [_build_step(fields, update_indices.get(fields[0])) for fields in steps[:limit]]

    def find_phone_update(self, step_index: int) -> SavedPhoneUpdate | None:
        """Return the phone update that covers a step."""
        if (cover := self._find_cover(step_index)) is None:
            return None
        indices = sorted(~key for key, index, _ in _COVER.iter_unpack(self.covers) if index == cover[1])
        return SavedPhoneUpdate(attempt_id=cover[2], step_indices=tuple(indices))

    def find_attempt_id(self, stream: Stream, step_index: int) -> bytes | None:
        """Return the attempt ID of the update of `stream` that covers a step."""
        if stream is Stream.PHONE:
            return None if (cover := self._find_cover(step_index)) is None else cover[2]
        return None if (step := self.find_step(step_index)) is None else step.attempt_id

    def _find_step_fields(self, step_index: int) -> tuple | None:
        if step_index > self.max_step_index:
            return None
        return _find_record(self.steps, _STEP, _INDEX.pack(~step_index))

    def _find_cover(self, step_index: int) -> tuple | None:
        if step_index > self.max_covered_index:
            return None
        return _find_record(self.covers, _COVER, _INDEX.pack(~step_index))


def join_histories(parts: Sequence[History]) -> History:
    if len(parts) == 1:
        return parts[0]
    step_indices, covered_indices, steps, covers = zip(*map(msgspec.structs.astuple, parts), strict=True)
    return History(max(step_indices), max(covered_indices), b"".join(steps), b"".join(covers))


def pack_step(
    step_index: int, attempt_id: bytes, batch_id: bytes, epoch_index: int, sample_count: int, token_count: int
) -> History:
    record = _STEP.pack(~step_index, batch_id, epoch_index, attempt_id, sample_count, token_count)
    return History(max_step_index=step_index, steps=record)


def pack_phone_update(step_indices: Iterable[int], attempt_id: bytes) -> History:
    indices = sorted(step_indices)
    records = b"".join(_COVER.pack(~index, indices[0], attempt_id) for index in indices)
    return History(max_covered_index=indices[-1], covers=records)


def _find_record(records: bytes, layout: struct.Struct, key: bytes, key_offset: int = 0) -> tuple | None:
    """Return the fields of the last record that has `key` at `key_offset`."""
    end = len(records)
    while (position := records.rfind(key, 0, end)) >= 0:
        if position % layout.size == key_offset:
            return layout.unpack_from(records, position - key_offset)
        end = position + len(key) - 1
    return None


def _build_step(fields: tuple, phone_update_index: int | None) -> SavedStep:
    inverted_index, batch_id, epoch_index, attempt_id, sample_count, token_count = fields
    return SavedStep(
        step_index=~inverted_index,
        attempt_id=attempt_id,
        batch_id=batch_id,
        epoch_index=epoch_index,
        sample_count=sample_count,
        token_count=token_count,
        phone_update_index=phone_update_index,
    )
