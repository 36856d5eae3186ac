import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from tokenizers import Tokenizer, models, pre_tokenizers

from splittune.config.data import SampleSettings
from splittune.errors import ConfigurationError
from splittune.phone.data.batches import (
    MAX_CHUNK_CHARACTERS,
    group_samples,
    join_messages,
    tokenize_messages,
)
from splittune.phone.data.repetition import RepetitionCounter

BOS, EOS, A, B = range(4)
SPEC = SimpleNamespace(bos_token_id=BOS, eos_token_id=EOS, max_position_count=128)
TOKENIZER = Tokenizer(models.BPE({"<s>": BOS, "</s>": EOS, "a": A, "b": B}, []))
seeded = settings(derandomize=True, database=None, deadline=None, max_examples=300)


def test_long_message_is_divided_into_samples():
    samples = tokenize_messages(
        ["a", "", "aba", "abab", "ababa"], TOKENIZER, SPEC, SampleSettings(max_sample_tokens=4)
    )
    assert samples == [
        [BOS, A, EOS],
        [BOS, A, B, A, EOS],
        [BOS, A, B, A],
        [BOS, B, EOS],
        [BOS, A, B, A, B],
        [BOS, A, EOS],
    ]


@seeded
@given(st.lists(st.text("ab", max_size=30)), st.integers(4, 12))
def test_packing_loses_no_token(texts, max_sample_tokens):
    sample_settings = SampleSettings(pack=True, max_sample_tokens=max_sample_tokens)
    samples = tokenize_messages(texts, TOKENIZER, SPEC, sample_settings)
    expected = [token for text in texts if text for token in [*map({"a": A, "b": B}.get, text), EOS]]
    assert [token for sample in samples for token in sample[1:]] == expected
    assert all(sample[0] == BOS and 2 <= len(sample) - 1 <= max_sample_tokens for sample in samples)
    for sample, following in itertools.pairwise(samples):
        first_length = [*following[:-1], EOS].index(EOS)
        assert len(sample) - 1 + first_length > max_sample_tokens, "the next message would have fitted"


def test_sample_longer_than_the_context_is_refused():
    with pytest.raises(ConfigurationError, match=r"max_sample_tokens is 129.*128"):
        tokenize_messages(["a"], TOKENIZER, SPEC, SampleSettings(max_sample_tokens=129))


@seeded
@given(st.lists(st.integers(2, 16), max_size=80), st.integers(4, 100))
def test_batches_keep_every_sample_and_are_balanced(lengths, batch_token_count):
    samples = [[BOS] + [index] * length for index, length in enumerate(lengths)]
    batches = group_samples(
        samples, SampleSettings(max_sample_tokens=16, batch_token_count=batch_token_count)
    )
    assert list(itertools.chain.from_iterable(batches)) == samples
    sizes = [sum(len(sample) - 1 for sample in batch) for batch in batches]
    assert all(0 < size <= batch_token_count + 16 for size in sizes)
    assert max(sizes, default=0) - min(sizes, default=0) <= 2 * 16


def test_one_extra_sample_makes_no_tiny_batch():
    assert [len(batch) for batch in group_samples([[BOS] + [A] * 128] * 9, SampleSettings())] == [4, 5]


class RecordingTokenizer:
    def __init__(self):
        self.lengths = []
        self._tokenizer = Tokenizer(models.WordLevel({"?": A, " word": B}, unk_token="?"))
        self._tokenizer.pre_tokenizer = pre_tokenizers.Split(" ", "merged_with_next")

    def encode(self, text, **options):
        self.lengths.append(len(text))
        return self._tokenizer.encode(text, **options)


@pytest.mark.parametrize("is_packed", [False, True])
def test_long_message_is_tokenized_in_chunks_that_split_no_word(is_packed):
    tokenizer = RecordingTokenizer()
    samples = tokenize_messages([" word" * 20_000], tokenizer, SPEC, SampleSettings(pack=is_packed))
    assert [token for sample in samples for token in sample[1:]] == [B] * 20_000 + [EOS]
    assert max(tokenizer.lengths) <= MAX_CHUNK_CHARACTERS


def test_long_message_without_spaces_loses_no_token():
    samples = tokenize_messages(["ab" * 20_000], TOKENIZER, SPEC, SampleSettings(pack=True))
    assert [token for sample in samples for token in sample[1:]] == [A, B] * 20_000 + [EOS]


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("max_sample_tokens", [4, 7, 128])
def test_joined_samples_are_whole_messages_up_to_the_context_length(max_sample_tokens, is_packed):
    texts = ["a" * length for length in (*range(1, 30), 127, 200)]
    sample_settings = SampleSettings(pack=is_packed, max_sample_tokens=max_sample_tokens)
    samples = list(join_messages(tokenize_messages(texts, TOKENIZER, SPEC, sample_settings), SPEC))
    assert samples[:-2] == [[BOS, *[A] * len(text), EOS] for text in texts[:-1]]
    assert samples[-2:] == [[BOS, *[A] * 128], [BOS, *[A] * 72, EOS]]


@pytest.mark.parametrize("is_packed", [False, True])
def test_bos_row_is_trained_only_on_first_tokens_of_messages(is_packed):
    """A keyboard predicts the first word of a message from that row."""
    samples = tokenize_messages(["abbbbb"] * 200, TOKENIZER, SPEC, SampleSettings(pack=is_packed))
    batch = RepetitionCounter(TOKENIZER, 0, eos_token_id=EOS).mark_batch(samples)
    assert set(np.delete(batch.first_labels, batch.omitted_label_indices)) == {A}
