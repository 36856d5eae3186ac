"""Sessions between which a user adds and deletes messages."""

import contextlib
import random
from collections import Counter

import pytest

from splittune import train_phone
from splittune.errors import DataError
from splittune.phone.history import CommitEvent, DatasetEvent, GrantEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages
from tests.phone.harness_phone import (
    EPOCH_COUNT,
    SimulatedCrashError,
    assert_run_verifies,
    create_crash_hooks,
)
from tests.polling import wait_until

SECRET = "my PIN is 481516"


def count_saved_samples(phone):
    counts = Counter()
    for step in phone.list_saved_steps():
        counts[step.epoch_index] += step.sample_count
    return [counts[index] for index in range(EPOCH_COUNT)]


def test_deleted_message_is_erased_and_only_its_batch_loses_its_references(phone):
    messages = create_messages(60)
    phone.train([*messages[:30], SECRET, *messages[30:]], max_epochs=1)
    references = phone.select_batches(phone.list_own_references())
    assert phone.has_text_on_disk(SECRET)

    assert phone.train(messages, max_bytes=0).uplink_bytes == 0
    assert not phone.has_text_on_disk(SECRET)
    assert len(references - phone.list_own_references()) == 1
    phone.train(None, max_epochs=0)
    wait_until(lambda: phone.list_shard_references() == phone.list_own_references())

    samples = []
    assert phone.train(None, hooks=PhoneHooks(observe_samples=samples.extend)).is_finished
    assert phone.encode_text(SECRET) not in [sample[1:-1] for sample in samples]
    assert count_saved_samples(phone) == [61, 60, 60]
    versions = [event.reference_version for event in phone.read_events(CommitEvent) if event.epoch_index == 1]
    assert sorted(versions) == [0] + [1] * (len(references) - 1)


def test_phone_without_text_sends_nothing_and_trains_whenever_text_arrives(phone):
    for messages in (None, []):
        result = phone.train(messages)
        assert (result.planned_step_count, result.uplink_bytes) == (0, 0)
    assert phone.train(["hello"]).is_finished
    result = phone.train(["hello", "see you", "hello"])
    assert result.acknowledged_step_count == result.planned_step_count == 2 * EPOCH_COUNT
    assert count_saved_samples(phone) == [3] * EPOCH_COUNT
    record = phone.harness.ledger.read_phone(phone.phone_id)
    assert record.planned_token_count == record.acknowledged_token_count


def test_deleting_all_messages_deletes_all_references(phone, caplog):
    phone.train([SECRET], max_epochs=1)
    wait_until(phone.list_shard_references)
    result = phone.train([])
    assert (result.is_finished, result.deleted_message_count) == (True, 1)
    assert "messages is empty" in caplog.text
    assert not phone.has_text_on_disk(SECRET)
    assert not phone.list_own_references() and not phone.list_shard_references()


def test_messages_are_cleaned_like_those_of_a_file(phone):
    samples = []
    messages = ["half an emoji \ud83d", "", " \n", "two\r\nlines"]
    phone.train(messages, max_epochs=1, hooks=PhoneHooks(observe_samples=samples.extend))
    expected = map(phone.encode_text, ["half an emoji \ufffd", "two\nlines"])
    assert [sample[1:-1] for sample in samples] == list(expected)
    with pytest.raises(DataError):
        phone.train(["hello", None])
    assert phone.has_text_on_disk("two\nlines")


def test_no_sample_is_saved_twice_in_an_epoch_through_crashes_and_deletions(phone):
    random_source = random.Random(0)
    new_messages = (f"<{index}> {text}" for index, text in enumerate(create_messages(1000)))
    messages = [next(new_messages) for _ in range(50)]
    attempted_samples = []
    for _ in range(12):
        random_source.shuffle(messages)
        deleted = messages[:10]
        messages[:10] = [next(new_messages) for _ in deleted]
        start_index = len(attempted_samples)
        stage = random_source.choice(list(StepStage))
        hooks = create_crash_hooks(
            stage, random_source.randint(1, 4), observe_samples=attempted_samples.append
        )
        with contextlib.suppress(SimulatedCrashError):
            phone.train(messages, hooks=hooks)
        if random_source.random() < 0.5:
            phone.delete_progress()
        current = list(map(phone.encode_text, messages))
        assert all(sample[1:-1] in current for batch in attempted_samples[start_index:] for sample in batch)
        assert not any(map(phone.has_text_on_disk, deleted))
    assert phone.train(None, hooks=PhoneHooks(observe_samples=attempted_samples.append)).is_finished

    saved_steps = phone.list_saved_steps()
    sample_counts = {}
    for event in phone.read_events(DatasetEvent):
        sample_counts = {batch_id: size[0] for batch_id, size in event.batch_sizes.items()} | sample_counts
    assert sum(sample_counts.values()) == 50 + 11 * 10, "each message belongs to one batch for its whole life"
    assert len({(step.batch_id, step.epoch_index) for step in saved_steps}) == len(saved_steps)
    visit_counts = Counter(step.batch_id.hex() for step in saved_steps)
    assert {visit_counts[batch_id] for batch_id in event.batch_sizes} == {EPOCH_COUNT}
    assert len(phone.read_events(GrantEvent)) > len(saved_steps)
    assert_run_verifies(phone.harness)


def test_unchanged_long_message_with_a_late_crlf_is_kept(harness, tmp_path):
    messages = [" ".join(create_messages(80)) + "\r\nsee you soon"]
    first, second = (train_phone(harness.runtime, messages, tmp_path, max_bytes=0) for _ in range(2))
    assert (second.deleted_message_count, second.planned_step_count) == (0, first.planned_step_count)
