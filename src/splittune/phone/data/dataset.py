"""A phone's batches, and how they follow its changing messages (journal/phone-sessions.md)."""

import itertools
import secrets
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from splittune.config.data import SampleSettings
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, Repetitions, build_token_batch
from splittune.phone.data.batches import Sample, SequenceSpec, build_samples, group_samples
from splittune.phone.data.phrase_filter import encode_filter_hashes, select_filter_hashes
from splittune.phone.data.repetition import (
    RepetitionCounter,
    build_repetitions,
    expand_repetitions,
    find_omitted_labels,
    mask_row_labels,
)

BATCHES_PER_COUNT = 64
"""Each count copies the table of phrases, and its temporary arrays grow with its tokens."""


class StoredBatch(msgspec.Struct, frozen=True, kw_only=True):
    """A batch only ever loses messages, so the ledger's key (phone, batch, epoch) also covers each sample."""

    batch_id: bytes
    reference_key: bytes
    """Encrypts the batch's references on both sides. A deletion replaces it, which makes them unreadable."""
    cohort_index: int
    """Equal for the batches that one session added."""
    segments: list[list[int]]
    """The token IDs of each message, or of each part of a long one, which may continue in the next batch."""
    repetitions: Repetitions | None = None
    """None until `mark_repetitions` has counted the batch."""
    omitted_label_indices: tuple[int, ...] = ()
    """The samples whose first label is a repetition. The batch's references depend on it."""
    filter_hashes: bytes = b""
    """One for each token. If the batch is trained, they enter the phrase filter at a deletion or close."""


@dataclass(frozen=True, kw_only=True)
class DatasetChange:
    batches: list[StoredBatch]
    changed_batch_ids: Sequence[bytes] = ()
    """Of the batches that lost a message, or all of them."""
    added_message_count: int = 0
    deleted_message_count: int = 0
    excluded_message_count: int = 0
    """Current messages that are in no batch."""


def apply_messages(
    batches: Sequence[StoredBatch],
    messages: Sequence[list[int]],
    spec: SequenceSpec,
    settings: SampleSettings,
) -> DatasetChange:
    """Return the batches that hold exactly the encoded `messages`, whose order does not matter."""
    unmatched_counts = Counter(map(tuple, messages))
    reusable_counts = _count_reusable_parts(list_stored_messages(batches, spec, settings), messages, spec)
    kept_masks: list[list[bool]] = [[] for _ in batches]
    kept_count = 0
    deleted = []
    for parts in _iterate_messages(batches, spec, settings):
        message = tuple(itertools.chain.from_iterable(segment for _, segment in parts))
        is_kept = _take_message(reusable_counts, message) and _take_message(unmatched_counts, message)
        kept_count += is_kept
        if not is_kept:
            deleted.append(message)
        for batch_index, _ in parts:
            kept_masks[batch_index].append(is_kept)
    added = [message for message in messages if _take_message(unmatched_counts, tuple(message))]

    kept_batches = []
    changed_batch_ids = []
    for batch, kept_mask in zip(batches, kept_masks, strict=True):
        if not all(kept_mask):
            changed_batch_ids.append(batch.batch_id)
            batch = delete_segments(batch, kept_mask, spec, settings)
        if batch.segments:
            kept_batches.append(batch)
    cohort_index = max((batch.cohort_index + 1 for batch in batches), default=0)
    return DatasetChange(
        batches=kept_batches + _create_batches(added, cohort_index, spec, settings),
        changed_batch_ids=changed_batch_ids,
        added_message_count=_count_messages(added, spec),
        deleted_message_count=_count_messages(deleted, spec),
        excluded_message_count=len(messages) - kept_count - len(added),
    )


def mark_repetitions(
    batches: Sequence[StoredBatch], counter: RepetitionCounter, spec: SequenceSpec, settings: SampleSettings
) -> Iterator[StoredBatch]:
    """Count the batches, and yield each with `repetitions`. Those that it already has are kept."""
    for group, preceding_ids in _group_batches(batches, spec, settings):
        batch_samples = [build_samples(batch.segments, spec, settings) for batch in group]
        all_samples = list(itertools.chain.from_iterable(batch_samples))
        copy_counts = counter.count_copies(
            all_samples,
            preceding_ids if settings.pack else None,
            regrouped_samples=_regroup_samples(all_samples, preceding_ids, spec, settings),
        )
        hashes = counter.filter_hashes
        for batch, samples in zip(group, batch_samples, strict=True):
            batch_counts, copy_counts = np.split(copy_counts, [sum(len(sample) - 1 for sample in samples)])
            batch_hashes, hashes = np.split(hashes, [len(batch_counts)])
            repetitions = batch.repetitions or build_repetitions(batch_counts, samples)
            omitted_indices = batch.omitted_label_indices
            if batch.repetitions is None:
                omitted_indices = find_omitted_labels(batch_counts, samples, settings.max_phrase_repetitions)
            yield msgspec.structs.replace(
                batch,
                repetitions=repetitions,
                omitted_label_indices=omitted_indices,
                # A recount may lack the batch in which this one's first message starts.
                filter_hashes=batch.filter_hashes or encode_filter_hashes(batch_hashes),
            )


def _group_batches(
    batches: Sequence[StoredBatch], spec: SequenceSpec, settings: SampleSettings
) -> Iterator[tuple[list[StoredBatch], list[int]]]:
    """Yield consecutive batches of one cohort, and tokens that end with the segment that precedes them.

    Those tokens start at a multiple of `max_sample_tokens` in their message.
    """
    for _, group in itertools.groupby(batches, lambda batch: batch.cohort_index):
        cohort = list(group)
        preceding_ids: list[int] = []
        for start in range(0, len(cohort), BATCHES_PER_COUNT):
            counted_batches = cohort[start : start + BATCHES_PER_COUNT]
            yield counted_batches, preceding_ids
            for segment in itertools.chain.from_iterable(batch.segments for batch in counted_batches):
                if preceding_ids[-1:] == [spec.eos_token_id]:
                    preceding_ids = []
                part_start = len(preceding_ids) - len(preceding_ids) % settings.max_sample_tokens
                preceding_ids = preceding_ids[part_start:] + segment


def _regroup_samples(
    samples: Sequence[Sample], preceding_ids: list[int], spec: SequenceSpec, settings: SampleSettings
) -> list[Sample]:
    """Return the tokens in the contexts that the phrase filter has with the opposite value of `pack`.

    Without `pack`, contexts end where a long message is divided. With it, they continue.
    """
    stream = [spec.bos_token_id, *preceding_ids, *(token_id for sample in samples for token_id in sample[1:])]
    if not settings.pack:
        return [stream]
    return [
        sample
        for message in split_segments([stream], spec, settings)
        for sample in build_samples([message], spec, settings) or [[spec.bos_token_id, *message]]
    ]


def count_marked_copies(
    batches: Iterable[StoredBatch], counter: RepetitionCounter, spec: SequenceSpec, settings: SampleSettings
) -> None:
    """Count only the tokens that are marked as repeating a phrase of this run."""
    for batch in batches:
        if batch.repetitions or batch.omitted_label_indices:
            marks = _expand_marks(batch, spec, settings)
            samples = build_samples(batch.segments, spec, settings)
            counter.count_copies(samples, label_mask=(marks > 0) & (marks != EARLIER_RUN_COPY_COUNT))


def keep_lower_marks(
    batch: StoredBatch, previous: StoredBatch, spec: SequenceSpec, settings: SampleSettings
) -> StoredBatch:
    """Limit the marks of a recounted `batch` to those of `previous`.

    The new count includes later copies in trained batches, whose marks already count this batch's copies.
    """
    counts = np.stack([_expand_marks(version, spec, settings) for version in (batch, previous)])
    copy_counts = np.where((counts == EARLIER_RUN_COPY_COUNT).any(0), EARLIER_RUN_COPY_COUNT, counts.min(0))
    samples = build_samples(batch.segments, spec, settings)
    return msgspec.structs.replace(
        batch,
        repetitions=build_repetitions(copy_counts, samples),
        omitted_label_indices=find_omitted_labels(copy_counts, samples, settings.max_phrase_repetitions),
    )


def _expand_marks(batch: StoredBatch, spec: SequenceSpec, settings: SampleSettings) -> np.ndarray:
    samples = build_samples(batch.segments, spec, settings)
    if not samples:
        return np.zeros(0, np.int64)
    marked = build_token_batch(samples, batch.repetitions or (), batch.omitted_label_indices)
    return expand_repetitions(marked, settings.max_phrase_repetitions)


def delete_segments(
    batch: StoredBatch, is_kept: list[bool], spec: SequenceSpec, settings: SampleSettings
) -> StoredBatch:
    """The remaining tokens keep their marks, since the deleted copies of a phrase were trained on."""
    segments = list(itertools.compress(batch.segments, is_kept))
    token_mask = np.repeat(is_kept, list(map(len, batch.segments)))
    repetitions, omitted_indices = batch.repetitions, batch.omitted_label_indices
    if repetitions or omitted_indices:
        max_count = settings.max_phrase_repetitions
        counts = _expand_marks(batch, spec, settings)
        kept_counts = counts[token_mask]
        samples = build_samples(segments, spec, settings)
        if samples and EARLIER_RUN_COPY_COUNT in counts:
            # Packed samples are cut anew. A former first label has no mark, and must not count as new text.
            had_row = mask_row_labels(build_samples(batch.segments, spec, settings))[token_mask]
            kept_counts[mask_row_labels(samples) & ~had_row & (kept_counts == 0)] = EARLIER_RUN_COPY_COUNT
        repetitions = build_repetitions(kept_counts, samples) if samples else ()
        omitted_indices = find_omitted_labels(kept_counts, samples, max_count) if samples else ()
    return msgspec.structs.replace(
        batch,
        segments=segments,
        reference_key=secrets.token_bytes(32),
        repetitions=repetitions,
        omitted_label_indices=omitted_indices,
        filter_hashes=select_filter_hashes(batch.filter_hashes, token_mask),
    )


def list_stored_messages(
    batches: Sequence[StoredBatch], spec: SequenceSpec, settings: SampleSettings
) -> list[tuple[int, ...]]:
    return [
        tuple(token_id for _, segment in parts for token_id in segment)
        for parts in _iterate_messages(batches, spec, settings)
    ]


def find_message_batches(
    batches: Sequence[StoredBatch],
    messages: Iterable[list[list[int]]],
    spec: SequenceSpec,
    settings: SampleSettings,
) -> list[set[bytes]]:
    """Return the IDs of the batches that hold each message, which is a list of its encoded parts.

    A deletion can leave a packed batch with one token, which is no sample. Such a batch is never trained on,
    and is listed only if no other batch holds a part of the message.
    """
    empty_ids = {batch.batch_id for batch in batches if not build_samples(batch.segments, spec, settings)}
    copies: dict[tuple[int, ...], deque[set[bytes]]] = defaultdict(deque)
    for parts in _iterate_messages(batches, spec, settings):
        tokens = tuple(token_id for _, segment in parts for token_id in segment)
        batch_ids = {batches[batch_index].batch_id for batch_index, _ in parts}
        copies[tokens].append(batch_ids - empty_ids or batch_ids)
    return [
        {batch_id for part in map(tuple, message) if copies[part] for batch_id in copies[part].popleft()}
        for message in messages
    ]


def split_segments(
    samples: Iterable[Sample], spec: SequenceSpec, settings: SampleSettings
) -> list[list[int]]:
    """Return the segments from which `build_samples` builds `samples` again."""
    if not settings.pack:
        return [sample[1:] for sample in samples]
    segments: list[list[int]] = [[]]
    for token_id in itertools.chain.from_iterable(sample[1:] for sample in samples):
        segments[-1].append(token_id)
        if token_id == spec.eos_token_id:
            segments.append([])
    return [segment for segment in segments if segment]


def _create_batches(
    messages: Sequence[list[int]], cohort_index: int, spec: SequenceSpec, settings: SampleSettings
) -> list[StoredBatch]:
    return [
        StoredBatch(
            batch_id=secrets.token_bytes(16),
            reference_key=secrets.token_bytes(32),
            cohort_index=cohort_index,
            segments=split_segments(samples, spec, settings),
        )
        for samples in group_samples(build_samples(messages, spec, settings), settings)
    ]


def _iterate_messages(
    batches: Sequence[StoredBatch], spec: SequenceSpec, settings: SampleSettings
) -> Iterator[list[tuple[int, list[int]]]]:
    """Yield the segments of each stored message, with the index of their batch."""
    parts = []
    for batch_index, batch in enumerate(batches):
        for segment in batch.segments:
            parts.append((batch_index, segment))
            if not settings.pack or segment[-1] == spec.eos_token_id:
                yield parts
                parts = []


def _count_reusable_parts(
    stored_parts: Iterable[tuple[int, ...]], parts: Sequence[list[int]], spec: SequenceSpec
) -> Counter[tuple[int, ...]]:
    """A message with a new part reuses at most its first part, which is all that release 0.3.0 stored."""
    stored_counts = Counter(stored_parts)
    reusable_counts: Counter[tuple[int, ...]] = Counter()
    first_parts = []
    ends = {index + 1 for index, part in enumerate(parts) if part[-1] == spec.eos_token_id}
    for start, end in itertools.pairwise(sorted({0, *ends, len(parts)})):
        counts = Counter(map(tuple, parts[start:end]))
        if all(reusable_counts[part] + count <= stored_counts[part] for part, count in counts.items()):
            reusable_counts.update(counts)
        else:
            first_parts.append(tuple(parts[start]))
    return reusable_counts + Counter(first_parts)


def _count_messages(parts: Sequence[Sequence[int]], spec: SequenceSpec) -> int:
    """Only a message's last part ends with EOS. A message that release 0.3.0 truncated has no such part."""
    return sum(part[-1] == spec.eos_token_id for part in parts) or len(parts)


def _take_message(counts: Counter[tuple[int, ...]], message: tuple[int, ...]) -> bool:
    """Remove one copy of `message` from `counts`, and return whether there was one."""
    if not counts[message]:
        return False
    counts[message] -= 1
    return True
