"""Turn one user's messages into token samples and batches."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol

from splittune.config.data import MAX_SAMPLE_TOKENS, SampleSettings
from splittune.errors import ConfigurationError

if TYPE_CHECKING:
    from tokenizers import Tokenizer

MAX_CHUNK_CHARACTERS = 16_384
"""Limit on the text in one call of the tokenizer, which needs about 200 bytes for each character."""

Sample = list[int]
"""BOS, then 2 to `max_sample_tokens` token IDs."""


class SequenceSpec(Protocol):
    """The part of a `ModelSpec` that shapes a sample."""

    @property
    def bos_token_id(self) -> int: ...

    @property
    def eos_token_id(self) -> int: ...

    @property
    def max_position_count(self) -> int: ...


def tokenize_messages(
    texts: Iterable[str], tokenizer: "Tokenizer", spec: SequenceSpec, settings: SampleSettings
) -> list[Sample]:
    """Return one user's samples. A message without tokens is skipped."""
    return build_samples(encode_messages(texts, tokenizer, spec, settings), spec, settings)


def encode_messages(
    texts: Iterable[str], tokenizer: "Tokenizer", spec: SequenceSpec, settings: SampleSettings
) -> list[list[int]]:
    """Return the token IDs of each message that has any. Long ones are split."""
    messages = filter(None, (encode_message(text, tokenizer, spec, settings) for text in texts))
    return [part for item in messages for part in split_stream(item, settings)]


def encode_message(
    text: str, tokenizer: "Tokenizer", spec: SequenceSpec, settings: SampleSettings
) -> list[int]:
    """Return the token IDs of `text`, then EOS, or no ID if it has no token."""
    if settings.max_sample_tokens > spec.max_position_count:
        raise ConfigurationError(
            f"max_sample_tokens is {settings.max_sample_tokens}; "
            f"it must be at most {spec.max_position_count}, the model's context length"
        )
    token_ids: list[int] = []
    for chunk in _split_text(text):
        # encode_batch would start a thread pool, which does not survive the fork of a phone.
        token_ids += tokenizer.encode(chunk, add_special_tokens=False).ids
    return [*token_ids, spec.eos_token_id] if token_ids else []


def pack_messages(messages: Iterable[list[int]], settings: SampleSettings) -> list[list[int]]:
    """Return the samples of results of `encode_messages`, without their BOS.

    No message is divided to fill a sample, since the BOS row would learn the token after the cut.
    """
    samples: list[list[int]] = []
    for token_ids in messages:
        if settings.pack and samples and len(samples[-1]) + len(token_ids) <= settings.max_sample_tokens:
            samples[-1] += token_ids
        else:
            samples.append(list(token_ids))
    return samples


def build_samples(
    messages: Iterable[list[int]], spec: SequenceSpec, settings: SampleSettings
) -> list[Sample]:
    return [[spec.bos_token_id, *token_ids] for token_ids in pack_messages(messages, settings)]


def select_evaluation_settings(max_position_count: int) -> SampleSettings:
    """Return the settings under which each message that fits the model's context is one sample."""
    return SampleSettings(max_sample_tokens=min(max_position_count, MAX_SAMPLE_TOKENS))


def join_messages(samples: Iterable[Sample], spec: SequenceSpec) -> Iterator[Sample]:
    """Yield the samples that the messages in `samples` have under `select_evaluation_settings`."""
    settings = select_evaluation_settings(spec.max_position_count)
    message: list[int] = []
    for token_id in itertools.chain.from_iterable(sample[1:] for sample in samples):
        message.append(token_id)
        if token_id == spec.eos_token_id:
            yield from build_samples(split_stream(message, settings), spec, settings)
            message = []


def _split_text(text: str) -> Iterator[str]:
    """Yield chunks of at most `MAX_CHUNK_CHARACTERS`, which end before a space where one is in reach."""
    start = 0
    while len(text) - start > MAX_CHUNK_CHARACTERS:
        space_index = text.rfind(" ", start + 1, start + MAX_CHUNK_CHARACTERS + 1)
        end = start + MAX_CHUNK_CHARACTERS if space_index < 0 else space_index
        yield text[start:end]
        start = end
    yield text[start:]


def split_stream(token_ids: list[int], settings: SampleSettings) -> list[list[int]]:
    max_length = settings.max_sample_tokens
    if len(token_ids) < 2:
        return []
    chunks = [token_ids[start : start + max_length] for start in range(0, len(token_ids), max_length)]
    if len(chunks[-1]) == 1:
        # A sample needs two tokens after BOS, and no token may be lost.
        chunks[-1].insert(0, chunks[-2].pop())
    return chunks


def group_samples(samples: Sequence[Sample], settings: SampleSettings) -> list[list[Sample]]:
    """Split samples, in order, into the fewest batches whose mean size is at most `batch_token_count`.

    The token stream is divided into equal intervals, and a sample joins the interval that holds its
    midpoint. Every batch is therefore within `max_sample_tokens` of the interval's length.
    """
    token_count = sum(len(sample) - 1 for sample in samples)
    batch_count = math.ceil(token_count / settings.batch_token_count)
    batches: list[list[Sample]] = [[] for _ in range(batch_count)]
    start = 0
    for sample in samples:
        end = start + len(sample) - 1
        batches[(start + end) * batch_count // (2 * token_count)].append(sample)
        start = end
    return [batch for batch in batches if batch]
