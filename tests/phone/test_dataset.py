import itertools
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.config.data import SampleSettings
from splittune.phone.data.batches import build_samples, group_samples
from splittune.phone.data.dataset import apply_messages, find_message_batches, keep_lower_marks

BOS, EOS = range(2)
SPEC = SimpleNamespace(bos_token_id=BOS, eos_token_id=EOS)

sample_settings = st.builds(
    SampleSettings, pack=st.booleans(), max_sample_tokens=st.just(8), batch_token_count=st.just(16)
)
# Each message repeats a token that no other message has. Equal messages are common.
message_lists = st.lists(st.integers(2, 20).map(lambda token: [token] * (token % 7 + 1) + [EOS]), max_size=30)


def count_tokens(segments):
    return Counter(itertools.chain.from_iterable(segments))


@given(message_lists, sample_settings)
def test_first_batches_equal_those_of_a_fixed_corpus(messages, settings):
    batches = apply_messages([], messages, SPEC, settings).batches
    expected = group_samples(build_samples(messages, SPEC, settings), settings)
    assert [build_samples(batch.segments, SPEC, settings) for batch in batches] == expected


@given(st.lists(message_lists, min_size=2, max_size=5), sample_settings)
def test_batches_hold_exactly_the_current_messages_and_only_shrink(sessions, settings):
    batches = []
    previous_counts = Counter()
    for messages in sessions:
        change = apply_messages(batches, messages, SPEC, settings)
        segments = [segment for batch in change.batches for segment in batch.segments]
        assert count_tokens(segments) == count_tokens(messages)
        counts = Counter(map(tuple, messages))
        assert change.added_message_count == (counts - previous_counts).total()
        assert change.deleted_message_count == (previous_counts - counts).total()
        assert change.excluded_message_count == 0
        new_batches = {batch.batch_id: batch for batch in change.batches}
        for old in batches:
            new = new_batches.get(old.batch_id)
            assert (new != old) == (old.batch_id in change.changed_batch_ids)
            if new not in (old, None):
                assert count_tokens(new.segments) < count_tokens(old.segments)
                assert new.reference_key != old.reference_key
        for batch in change.batches:
            assert all(3 <= len(sample) <= 9 for sample in build_samples(batch.segments, SPEC, settings))
        batches = change.batches
        previous_counts = counts


@given(message_lists, sample_settings, st.randoms())
def test_order_of_messages_changes_nothing(messages, settings, random_source):
    batches = apply_messages([], messages, SPEC, settings).batches
    random_source.shuffle(messages)
    assert apply_messages(batches, messages, SPEC, settings).batches == batches


@given(message_lists, sample_settings, st.randoms())
def test_marks_stay_with_their_tokens_after_a_deletion(messages, settings, random_source):
    def list_labels(batch):
        return [token for sample in build_samples(batch.segments, SPEC, settings) for token in sample[2:]]

    token_ids = itertools.count(2)
    messages = [[*(next(token_ids) for _ in message[1:]), EOS] for message in messages]
    # Each label's mark is its own token ID, which is unique except for EOS.
    batches = [
        msgspec.structs.replace(batch, repetitions=tuple(enumerate(list_labels(batch), start=1)))
        for batch in apply_messages([], messages, SPEC, settings).batches
    ]
    marked_ids = {token for batch in batches for token in list_labels(batch)} - {EOS}
    kept = random_source.sample(messages, len(messages) // 2)
    for batch in apply_messages(batches, kept, SPEC, settings).batches:
        for row, token in enumerate(list_labels(batch), start=1):
            assert token not in marked_ids or dict(batch.repetitions)[row] == token


@pytest.mark.parametrize("edited_index", [0, 1, 2])
def test_edited_long_message_is_counted_once(edited_index):
    settings = SampleSettings(max_sample_tokens=4)
    parts = [[10, 11, 12, 13], [14, 15, 16, 17], [18, SPEC.eos_token_id]]
    batches = apply_messages([], [*parts, [19, SPEC.eos_token_id]], SPEC, settings).batches
    parts[edited_index] = [20, *parts[edited_index][1:]]
    change = apply_messages(batches, parts, SPEC, settings)
    assert (change.added_message_count, change.deleted_message_count) == (1, 2)
    assert [segment for batch in change.batches for segment in batch.segments] == parts
    assert apply_messages(change.batches, parts, SPEC, settings).batches == change.batches


PACKED_SETTINGS = SampleSettings(pack=True, max_sample_tokens=8, batch_token_count=8)


def create_batch_of_one_token(message):
    """Return two batches, of which the first holds only the first token of `message`."""
    messages = [[2] * 6 + [EOS], message, [3] * (8 - len(message)) + [EOS]]
    batches = apply_messages([], messages, SPEC, PACKED_SETTINGS).batches
    batches = apply_messages(batches, [message], SPEC, PACKED_SETTINGS).batches
    assert [batch.segments for batch in batches] == [[message[:1]], [message[1:]]]
    return batches


def test_batch_of_one_token_can_be_recounted():
    batch = msgspec.structs.replace(create_batch_of_one_token([4, 5, EOS])[0], repetitions=())
    assert keep_lower_marks(batch, batch, SPEC, PACKED_SETTINGS) == batch


@pytest.mark.parametrize(("message", "expected_indices"), [([4, 5, EOS], [1]), ([4, EOS], [0, 1])])
def test_batch_of_one_token_keeps_a_message_untrained_only_if_it_has_no_sample(message, expected_indices):
    batches = create_batch_of_one_token(message)
    expected_ids = {batches[index].batch_id for index in expected_indices}
    assert find_message_batches(batches, [[message]], SPEC, PACKED_SETTINGS) == [expected_ids]
