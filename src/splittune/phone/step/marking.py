"""Marks a batch's repeated phrases when it is first offered, with the keys from the reply to `join`."""

import asyncio
import itertools

import numpy as np

from splittune.errors import FrameError
from splittune.model.operations import list_slices
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.phrase_filter import (
    PhraseFilter,
    add_filter_hashes,
    create_filter_content,
    encode_filter_hashes,
)
from splittune.phone.data.repetition import RepetitionCounter, TokenTable, select_useful_parts
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.phone_state import PhoneState
from splittune.phone.state.records import BatchText
from splittune.phone.state.run import PhoneRun


class PhraseMarker:
    """Marks and counts stay in memory until a batch is sent, so text that is never sent is never counted."""

    def __init__(self, state: PhoneState, run: PhoneRun, runtime: TextRuntime) -> None:
        self._state = state
        self._run = run
        self._runtime = runtime
        self._tokens = TokenTable(runtime.tokenizer)
        self._keys: tuple[bytes, bytes] | None = None
        self._counter: RepetitionCounter | None = None
        self._counts = PhraseCounts()
        self._stored_tables: list[bytes] = []
        self._pending_texts: dict[bytes, BatchText] = {}
        self._new_filter: bytes | None = None

    def set_keys(self, phrase_key: bytes | None, filter_key: bytes | None) -> None:
        """Neither key may ever be written to storage."""
        self._keys = (phrase_key, filter_key) if phrase_key and filter_key else None

    def mark_batch(self, batch_id: bytes) -> BatchText:
        """Return the batch's text with its marks, which never change afterwards."""
        text = self._pending_texts.get(batch_id) or self._run.read_text(batch_id)
        is_marked = batch_id in self._pending_texts or self._run.batches[batch_id].is_marked
        if is_marked or not self._run.record.samples.max_phrase_repetitions:
            return text
        counter = self._counter = self._counter or self._create_counter()
        samples, label_mask, ranges = self._build_samples(text)
        hashes = counter.hash_filter_phrases(samples)[label_mask]
        # An imported batch may be counted already.
        is_counted = bool(text.segments[0].copy_counts)
        counts = b"" if is_counted else counter.count_copies(samples, label_mask).astype(np.uint8).tobytes()
        for segment, token_range in zip(text.segments, ranges, strict=True):
            segment.copy_counts = segment.copy_counts or counts[token_range]
            segment.filter_hashes = encode_filter_hashes(hashes[token_range])
        self._pending_texts[batch_id] = text
        return text

    async def drop_repeated_text(self) -> bool:
        """Stage the new batches without the parts that `select_useful_parts` rejects. Return whether any did.

        Call it before `mark_batch` for any of them. It counts their phrases only in a temporary copy.
        """
        run = self._run
        max_repetition_count = run.record.samples.max_phrase_repetitions
        batches = run.list_planned_batches()
        old_cohorts = {
            item.cohort_index for item in batches.values() if item.is_marked or item.may_be_trained
        }
        batch_ids = [key for key, item in batches.items() if item.cohort_index not in old_cohorts]
        if not (batch_ids and max_repetition_count and self._keys) or self._pending_texts:
            return False
        counts = PhraseCounts(self._keys[0], run.read_count_tables())
        # Only a plain string can be a message of an earlier run.
        has_strings = any(batches[batch_id].has_strings for batch_id in batch_ids)
        content = self._state.read_filter() if has_strings else b""
        phrase_filter = PhraseFilter(self._keys[1], content) if content else None
        counter = self._build_counter(counts, phrase_filter)
        changed_texts = {}
        for batch_id in batch_ids:
            await asyncio.sleep(0)  # A stop must not wait for a long history.
            text = run.read_text(batch_id)
            samples, label_mask, ranges = self._build_samples(text)
            copy_counts = list(map(counter.count_copies(samples, label_mask).__getitem__, ranges))
            if not all(is_useful := select_useful_parts(copy_counts, max_repetition_count)):
                changed_texts[batch_id] = BatchText(
                    segments=list(itertools.compress(text.segments, is_useful))
                )
        for batch_id, text in changed_texts.items():
            run.stage_text(batch_id, text)
        return bool(changed_texts)

    def mark_trained_batches(self) -> None:
        """Count the batches that an earlier release or a lost session may have sent."""
        for batch_id, batch in self._run.batches.items():
            if batch.has_text and batch.may_be_trained and not batch.is_marked and self._keys:
                self.mark_batch(batch_id)
        if self._pending_texts.keys() & {
            key for key, item in self._run.batches.items() if item.may_be_trained
        }:
            self.commit_marks()

    def commit_marks(self) -> None:
        """Commit the run's record, with all marks. A later batch's marks depend on those of earlier ones."""
        tables = list(self._counts.tables)
        changed = {
            index: item
            for index, item in enumerate(tables)
            if self._stored_tables[index : index + 1] != [item]
        }
        table_count = len(tables) if self._counter else self._run.record.count_table_count
        self._run.commit_marks(self._pending_texts, changed, table_count, self._new_filter)
        self._stored_tables, self._pending_texts, self._new_filter = tables, {}, None

    def _build_samples(self, text: BatchText) -> tuple[list[list[int]], np.ndarray, list[slice]]:
        """Return the segments with their contexts, a mask of their own tokens, and their ranges of those."""
        samples, lengths = [], list[int]()
        for segment in text.segments:
            parts = (segment.preceding_ids, segment.token_ids, segment.following_ids)
            samples.append([self._runtime.spec.bos_token_id, *parts[0], *parts[1], *parts[2]])
            lengths += map(len, parts)
        return (
            samples,
            np.tile([False, True, False], len(samples)).repeat(lengths),
            list_slices(lengths[1::3]),
        )

    def _create_counter(self) -> RepetitionCounter:
        if self._keys is None:
            raise FrameError("the reply to `join` has no phrase_key")
        record = self._run.record
        content = self._state.read_filter()
        if not content:
            token_count = sum(batch.token_count for batch in record.batches.values())
            content = self._new_filter = create_filter_content(token_count)
        for other in set(self._state.runs.values()) - {self._run}:
            # The stored filter gets a run's phrases only when its text is erased.
            content = add_filter_hashes(content, (item.filter_hashes for item in other.read_sent_segments()))
        self._stored_tables = self._run.read_count_tables()
        self._counts = PhraseCounts(self._keys[0], self._stored_tables)
        return self._build_counter(self._counts, PhraseFilter(self._keys[1], content))

    def _build_counter(self, counts: PhraseCounts, phrase_filter: PhraseFilter | None) -> RepetitionCounter:
        record = self._run.record
        return RepetitionCounter(
            self._tokens,
            record.samples.max_phrase_repetitions,
            counts,
            eos_token_id=self._runtime.spec.eos_token_id,
            has_uncounted_messages=record.has_uncounted_messages,
            phrase_filter=phrase_filter,
            has_earlier_runs=record.has_earlier_phrases,
        )
