"""Assigns imported tokens to the first list of messages, since earlier releases stored no identity of one."""

import secrets
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from splittune.phone.data.batches import encode_message
from splittune.phone.data.dataset import Segment, create_batches, cut_segment
from splittune.phone.data.reader import clean_message
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState
from splittune.phone.state.records import MessageRecord

_SHINGLE_LENGTH = 12


class _Part(NamedTuple):
    batch_id: bytes
    segment: Segment
    token_ids: tuple[int, ...]
    """Those that the segment's text has today."""


class _SimilarTexts:
    def __init__(self, texts: Iterable[str]) -> None:
        self._shingle_counts: list[int] = []
        self._indexes: defaultdict[str, list[int]] = defaultdict(list)
        for index, shingles in enumerate(map(_list_shingles, texts)):
            self._shingle_counts.append(len(shingles))
            for shingle in shingles:
                self._indexes[shingle].append(index)

    def has_text_within(self, text: str) -> bool:
        """Return whether `text` has at least half of the shingles of one of the texts."""
        counts = Counter(
            index for shingle in _list_shingles(text) for index in self._indexes.get(shingle, ())
        )
        return any(2 * count >= self._shingle_counts[index] for index, count in counts.items())


def _list_shingles(text: str) -> set[str]:
    return {text[start : start + _SHINGLE_LENGTH] for start in range(len(text) - _SHINGLE_LENGTH + 1)}


def match_imported_text(
    state: PhoneState, messages: Sequence[ListedMessage], load_runtime: Callable[[], TextRuntime]
) -> None:
    """Stage a record for each stored message. The caller commits, and erases those that are not listed.

    A message that was truncated gets batches with its remaining tokens.
    """
    run = state.run
    if run is None or not run.record.has_unmatched_text or run.record.is_text_erased:
        return
    runtime = load_runtime()

    def encode_text(text: str) -> list[int]:
        return encode_message(text, runtime.tokenizer, runtime.spec, run.record.samples)

    def encode_segment(token_ids: list[int]) -> tuple[int, ...]:
        """Release 0.1.0 did not clean a message's line ends."""
        has_eos = token_ids[-1] == runtime.spec.eos_token_id
        text = runtime.tokenizer.decode(token_ids[: len(token_ids) - has_eos], skip_special_tokens=False)
        cleaned_ids = encode_text(clean_message(text)) if "\r" in text else []
        return tuple(cleaned_ids[: len(cleaned_ids) - (not has_eos)] or token_ids)

    def assign_parts(key: bytes, record: MessageRecord, parts: Sequence[_Part], token_ids: list[int]) -> int:
        """Return the number of tokens that `parts` cover."""
        end = 0
        for part in parts:
            start, end = end, end + len(part.token_ids)
            cut = cut_segment(key, token_ids, start, end)
            segment = part.segment
            segment.message_key, segment.start = key, start
            segment.preceding_ids, segment.following_ids = cut.preceding_ids, cut.following_ids
        record.batch_ids = tuple(dict.fromkeys(part.batch_id for part in parts))
        state.messages.set_record(key, record)
        return end

    texts = {batch_id: run.read_text(batch_id) for batch_id, batch in run.batches.items() if batch.has_text}
    parts = [
        _Part(key, item, encode_segment(item.token_ids))
        for key, text in texts.items()
        for item in text.segments
    ]
    chains = _group_chains(parts, runtime.spec.eos_token_id)
    unmatched = []
    for message in messages:
        if message.text and state.messages.get_record(message.key) is None:
            token_ids = encode_text(message.text)
            record = MessageRecord(message.has_id, message.text_digest)
            # A last part with only EOS repeated the token before it.
            copies = chains.get(tuple(token_ids)) or chains.get((*token_ids[:-1], *token_ids[-2:]))
            if copies and token_ids:
                assign_parts(message.key, record, copies.popleft(), token_ids)
            else:
                unmatched.append((message.key, record, token_ids))

    # A truncated message has no EOS, and release 0.4.0 added its other parts after all other messages.
    leftovers: defaultdict[tuple[int, ...], list[_Part]] = defaultdict(list)
    max_length = max((len(part.segment.token_ids) for part in parts), default=0)
    for part in parts:
        is_last = part.token_ids[-1] == runtime.spec.eos_token_id
        if not part.segment.message_key and (is_last or len(part.segment.token_ids) == max_length):
            leftovers[part.token_ids[:2]].append(part)
    ends = {
        key: assign_parts(key, record, found, token_ids)
        for key, record, token_ids in unmatched
        if (found := _take_prefix(token_ids, leftovers))
    }
    # Earlier releases stored no ID, so only the text shows that a message is an edit of a sent one.
    sent_texts = _SimilarTexts(
        runtime.tokenizer.decode(part.segment.token_ids)
        for part in parts
        if not part.segment.message_key and run.batches[part.batch_id].may_be_trained
    )
    remainders = []
    for key, record, token_ids in unmatched:
        remainder = runtime.tokenizer.decode(token_ids[ends.get(key, 0) :])
        is_sent = record.has_id and sent_texts.has_text_within(remainder)
        if key in ends and not is_sent:
            remainders.append((key, token_ids, [(0, ends[key])]))
        elif key not in ends and is_sent:
            state.messages.mark_trained(key)
    for chain in (chain for copies in chains.values() for chain in copies):
        if deleted := [part for part in chain if not part.segment.message_key]:
            assign_parts(secrets.token_bytes(12), MessageRecord(False, b"deleted"), deleted, [])
    for batch_id, text in texts.items():
        run.stage_text(batch_id, text)
    state.add_batches(run, create_batches(remainders, run.record.samples))
    run.record.has_unmatched_text = False
    run.stage_run()


def _group_chains(parts: Sequence[_Part], eos_token_id: int) -> dict[tuple[int, ...], deque[list[_Part]]]:
    """Return the runs of consecutive parts up to each EOS, by their tokens."""
    chains: dict[tuple[int, ...], deque[list[_Part]]] = {}
    chain: list[_Part] = []
    for part in parts:
        chain.append(part)
        if part.token_ids[-1] == eos_token_id or part is parts[-1]:
            chains.setdefault(tuple(item for link in chain for item in link.token_ids), deque()).append(chain)
            chain = []
    return chains


def _take_prefix(token_ids: list[int], leftovers: dict[tuple[int, ...], list[_Part]]) -> list[_Part]:
    """Remove and return the parts that form the start of `token_ids`. The keys are their first tokens."""
    found: list[_Part] = []
    start = 0
    while start < len(token_ids):
        start = min(start, len(token_ids) - 2)
        candidates = leftovers.get(tuple(token_ids[start : start + 2]), [])
        matches = [
            index
            for index, part in enumerate(candidates)
            if part.token_ids == tuple(token_ids[start : start + len(part.token_ids)])
        ]
        if not matches:
            break
        found.append(candidates.pop(matches[0]))
        start += len(found[-1].token_ids)
    return found
