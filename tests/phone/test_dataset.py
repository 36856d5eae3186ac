"""How batches follow an app's changing messages. No request is sent."""

import contextlib
import tempfile
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune import Message
from splittune.config.data import SampleSettings
from splittune.errors import DataError
from splittune.phone.data import dataset
from splittune.phone.data.batches import group_samples, tokenize_messages
from splittune.phone.data.dataset import create_batches, parse_messages
from splittune.phone.data.repetition import build_stored_batch
from splittune.phone.state.phone_state import open_database_state
from tests.phone.harness_phone import start_offline_run

BOS, EOS = range(2)
SPEC = SimpleNamespace(bos_token_id=BOS, eos_token_id=EOS, max_position_count=64)
TOKENIZER = SimpleNamespace(encode=lambda text, add_special_tokens: SimpleNamespace(ids=list(text.encode())))
RUNTIME = SimpleNamespace(tokenizer=TOKENIZER, spec=SPEC)

sample_settings = st.builds(
    SampleSettings, pack=st.booleans(), max_sample_tokens=st.just(8), batch_token_count=st.just(16)
)
# Each message repeats a letter that no other message has. Equal messages are common.
message_lists = st.lists(st.integers(1, 20).map(lambda length: chr(64 + length) * length), max_size=30)


@contextlib.contextmanager
def open_new_state(settings):
    with tempfile.TemporaryDirectory() as directory, open_database_state(Path(directory)) as state:
        start_offline_run(state, settings)
        yield state


def apply_messages(state, messages):
    """Return the numbers of deleted and of added messages, and the text of each batch."""
    listed = state.messages.list_messages(parse_messages(messages))
    state.erase_unlisted(listed)
    counts = state.deleted_message_count, state.add_messages(state.run, listed, RUNTIME)
    return *counts, {
        key: state.run.read_text(key) for key, item in state.run.batches.items() if item.has_text
    }


def count_tokens(*texts):
    return Counter(token for text in texts for segment in text.segments for token in segment.token_ids)


def list_samples(text, settings):
    return [[BOS, *sample] for sample in dataset.list_samples(text.segments, settings)]


@given(message_lists, sample_settings)
def test_first_batches_equal_those_of_a_fixed_corpus(messages, settings):
    with open_new_state(settings) as state:
        texts = apply_messages(state, messages)[-1]
    expected = group_samples(tokenize_messages(messages, TOKENIZER, SPEC, settings), settings)
    assert [list_samples(text, settings) for text in texts.values()] == expected


@given(st.lists(message_lists, min_size=2, max_size=5), sample_settings)
def test_batches_hold_exactly_the_current_messages_and_only_shrink(sessions, settings):
    old_texts, previous_counts = {}, Counter()
    with open_new_state(settings) as state:
        for messages in sessions:
            deleted_count, added_count, texts = apply_messages(state, messages)
            assert count_tokens(*texts.values()) == Counter(
                [*"".join(messages).encode(), *[EOS] * len(messages)]
            )
            counts = Counter(messages)
            assert added_count == (counts - previous_counts).total()
            assert deleted_count == (previous_counts - counts).total()
            for batch_id, old in old_texts.items():
                if (new := texts.get(batch_id, old)) != old:
                    assert count_tokens(new) < count_tokens(old) and new.reference_key != old.reference_key
            assert all(
                3 <= len(item) <= 9 for text in texts.values() for item in list_samples(text, settings)
            )
            old_texts, previous_counts = texts, counts


@given(message_lists, sample_settings, st.randoms())
def test_order_of_messages_and_new_ids_for_the_same_strings_change_no_batch(
    messages, settings, random_source
):
    def summarize_texts(texts):
        return {key: (text.reference_key, list_samples(text, settings)) for key, text in texts.items()}

    with open_new_state(settings) as state:
        expected = summarize_texts(apply_messages(state, messages)[-1])
        random_source.shuffle(messages)
        for listed in (messages, [Message(*item) for item in enumerate(messages)], messages):
            deleted_count, added_count, texts = apply_messages(state, listed)
            assert (deleted_count, added_count, summarize_texts(texts)) == (0, 0, expected)
        assert apply_messages(state, []) == (len(messages), 0, {})


@given(st.integers(2, 40), st.sets(st.integers(0, 39)), sample_settings)
def test_batches_have_every_token_outside_the_omitted_ranges_once(length, omitted_indexes, settings):
    ranges = [(index, index + 1) for index in omitted_indexes if index < length]
    batches = create_batches([(b"key", list(range(length)), ranges)], settings)
    segments = [segment for batch in batches for segment in batch]
    expected = set(range(length)) - omitted_indexes
    # A sample has at least two tokens.
    required = {index for index in expected if {index - 1, index + 1} & expected}
    token_ids = [token_id for segment in segments for token_id in segment.token_ids]
    assert required <= set(token_ids) <= expected and len(token_ids) == len(set(token_ids))
    assert all(segment.token_ids[0] == segment.start for segment in segments)


def test_packed_batch_that_release_0_5_0_stored_keeps_its_samples():
    stored = [[b"key", token_ids, 0, [], [], b"", b""] for token_ids in ([EOS], [5] * 9 + [EOS], [6, 6, EOS])]
    segments = msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=list[dataset.Segment])
    settings = SampleSettings(pack=True, max_sample_tokens=8)
    assert dataset.list_samples(segments, settings) == [[EOS, *[5] * 7], [5, 5, EOS, 6, 6, EOS]]
    assert build_stored_batch(segments, SPEC, settings).layout.first_label_count == 2


def test_packed_samples_start_at_a_message_after_a_deletion():
    settings = SampleSettings(pack=True, max_sample_tokens=8)
    with open_new_state(settings) as state:
        apply_messages(state, ["ax", "bxxx", "cxx", "dxxxx"])
        (text,) = apply_messages(state, ["bxxx", "cxx", "dxxxx"])[-1].values()
    assert bytes(sample[1] for sample in list_samples(text, settings)) == b"bcd"


def test_edited_long_message_is_counted_once():
    with open_new_state(SampleSettings(max_sample_tokens=4)) as state:
        apply_messages(state, ["abcdefghi", "j"])
        assert apply_messages(state, ["abcdXfghi"])[:2] == (2, 1)


@pytest.mark.parametrize(
    ("messages", "pattern"),
    [
        ([Message(1, "a"), Message(1.0, "b")], "two messages have the ID"),
        ([Message(None, "a")], "NoneType"),
        ({"id": "a"}, "type dict"),
        (Message("id", "a"), "type Message"),
    ],
)
def test_invalid_id_or_list_is_refused(messages, pattern):
    with pytest.raises(DataError, match=pattern):
        parse_messages(messages)


def test_ids_of_different_types_are_different():
    ids = [1, "1", b"1", 1.5, "", -1, 2**80, "\ud83d"]
    assert len(set(parse_messages([Message(item, "a") for item in ids]))) == len(ids)
