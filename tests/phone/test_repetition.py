import itertools
import string
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from tokenizers import ByteLevelBPETokenizer, pre_tokenizers

from splittune.audit.canaries import SECRET_GENERATORS, WORDS
from splittune.model.batch import build_token_batch
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.repetition import RepetitionCounter

MERGES = list(itertools.product(string.ascii_lowercase, repeat=2))
TOKENS = ["<s>", *sorted(pre_tokenizers.ByteLevel.alphabet()), *map("".join, MERGES)]
TOKENIZER = ByteLevelBPETokenizer({token: index for index, token in enumerate(TOKENS)}, MERGES)
TOKENIZER.add_special_tokens(["<s>"])


def encode_samples(texts):
    return [[0, *TOKENIZER.encode(text).ids, 0] for text in texts]


def find_repeated_rows(samples, max_repetition_count=1):
    return tuple(
        dict(RepetitionCounter(TOKENIZER, max_repetition_count).mark_batch(samples).layout.repetitions)
    )


@pytest.mark.parametrize("kind", SECRET_GENERATORS)
@pytest.mark.parametrize("seed", range(8))
def test_end_of_a_secret_is_trained_a_bounded_number_of_times_in_any_surroundings(kind, seed):
    random = Random(seed)
    secret = SECRET_GENERATORS[kind](random)
    counter = RepetitionCounter(TOKENIZER, 1)
    other_words = [word for word in WORDS.split() if word not in secret]
    trained_count = 0
    for _ in range(500):
        [sample] = encode_samples([" ".join([*random.sample(other_words, 3), secret])])
        last_token_row = len(sample) - 3
        trained_count += last_token_row not in dict(counter.mark_batch([sample]).layout.repetitions)
    assert trained_count == 1


@pytest.mark.parametrize("old_count", [1, 10, 200])
@pytest.mark.parametrize("secret", ["x", "ox", "purple rocket"])
@pytest.mark.parametrize("history", ["changed", "alternated", "mistyped"])
def test_copies_of_a_secret_are_counted_whatever_else_has_followed_its_context(history, secret, old_count):
    random = Random(0)
    others = [
        random.choice("abcdefgh") + secret[1:] if history == "mistyped" else "k" for _ in range(old_count)
    ]
    endings = others + [secret] * 20
    if history != "changed":
        random.shuffle(endings)
    counter = RepetitionCounter(TOKENIZER, 4)
    secret_rows = slice(-1 - len(TOKENIZER.encode(secret).ids), -1)
    copy_counts = []
    for ending in endings:
        counts = counter.count_copies(encode_samples([f"{random.choice(WORDS.split())} code: {ending}"]))
        if ending == secret:
            copy_counts.append(counts[secret_rows].min())
    assert copy_counts == [0, 1, 2, 3, *[4] * 16]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each misspelling is another context")
def test_word_after_a_misspelt_one_is_a_repetition():
    counter = RepetitionCounter(TOKENIZER, 1)
    counter.count_copies(encode_samples(["code: rabbit ox"]))
    assert counter.count_copies(encode_samples(["code: rabit ox"]))[-2] == 1


def test_rows_index_the_labels_of_the_batch():
    samples = encode_samples(["the pin 4821", "hello", "a pin 4821"])
    batch = build_token_batch(samples)
    repeated_labels = batch.labels[[row - 1 for row in find_repeated_rows(samples)]].tolist()
    assert min(find_repeated_rows(samples)) >= batch.layout.get_sample_rows(2).start
    assert TOKENIZER.decode(repeated_labels).endswith("21")


def test_stored_counts_recognize_a_phrase_only_under_their_key():
    def find_repetitions(counts):
        return (
            RepetitionCounter(TOKENIZER, 4, counts)
            .mark_batch(encode_samples(["purple rocket"]))
            .layout.repetitions
        )

    counts = PhraseCounts(b"a" * 16)
    assert find_repetitions(counts) == ()
    content = list(counts.tables)
    assert find_repetitions(PhraseCounts(b"a" * 16, content)) == find_repetitions(counts) != ()
    assert find_repetitions(PhraseCounts(b"b" * 16, content)) == ()


@given(st.lists(st.lists(st.tuples(st.integers(0, 5), st.integers(0, 2)))))
def test_counts_equal_those_of_an_exact_counter(additions):
    content = []
    earlier = []
    for phrases in additions:
        counts = PhraseCounts(bytes(16), content)
        expected = [(earlier + phrases[:index]).count(phrase) for index, phrase in enumerate(phrases)]
        assert counts.add_phrases(np.array(phrases, np.uint64).reshape(-1, 2)).tolist() == expected
        content = counts.tables
        earlier += phrases


def test_varied_continuations_of_a_frequent_context_are_all_trained():
    tokens = range(300, 400)
    samples = [[0, *TOKENIZER.encode("the").ids, token] for token in tokens]
    batch = build_token_batch(samples)
    last_rows = {batch.layout.get_sample_rows(index).stop - 1 for index in range(len(samples))}
    assert not last_rows & set(find_repeated_rows(samples))


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.text("ab é語", min_size=1, max_size=12), min_size=1, max_size=12))
def test_later_messages_do_not_change_the_rows_of_earlier_ones(texts):
    samples = encode_samples(texts)
    row_count = build_token_batch(samples).layout.row_count
    rows = find_repeated_rows(samples * 2)
    assert find_repeated_rows(samples) == tuple(row for row in rows if 0 < row < row_count)


def test_first_token_counts_toward_the_repetition_limit():
    counter = RepetitionCounter(TOKENIZER, 1)
    counter.count_copies(encode_samples(["9"] * 50))
    assert counter.count_copies(encode_samples(["9"]))[0] == 1


def test_only_first_labels_that_are_numbers_are_omitted():
    texts = [text for word in WORDS.split()[:6] for text in (f"so {word}", f"9 {word}", "purple rocket")]
    batch = RepetitionCounter(TOKENIZER, 4).mark_batch(encode_samples(texts))
    omitted_texts = [texts[index] for index in batch.omitted_label_indices]
    assert [text[0] for text in sorted(omitted_texts)] == [*"99999"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a phone cannot tell its own word from a common one"
)
def test_message_of_one_token_has_a_copy_limit():
    batch = RepetitionCounter(TOKENIZER, 4).mark_batch(encode_samples(["purple"] * 50))
    assert batch.layout.first_label_count <= 4


def test_number_after_a_packed_message_is_trained_once():
    counter = RepetitionCounter(TOKENIZER, 4, eos_token_id=0)
    copy_counts = []
    for word in WORDS.split()[:4]:
        first, second = encode_samples([word, "9"])
        copy_counts.append(counter.count_copies([first + second[1:]])[-2])
    assert copy_counts == [0, 4, 4, 4]


def test_number_that_starts_packed_messages_is_added_to_the_bos_row_once():
    first, second = encode_samples(["hello", "9"])
    batch = RepetitionCounter(TOKENIZER, 4, eos_token_id=0).mark_batch([first + second[1:] * 5])
    assert batch.added_labels == (second[1],)


def test_numbers_that_alternate_in_one_context_are_trained_once():
    counter = RepetitionCounter(TOKENIZER, 4)
    copy_counts = [counter.count_copies(encode_samples([f"pin {digit}"]))[-2] for digit in "7878"]
    assert copy_counts == [0, 0, 4, 4]
