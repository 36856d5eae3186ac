"""The limit on repeated phrases, across sessions and deletions."""

import msgspec
import pytest

from splittune.phone.state.directory import PhoneState
from splittune.phone.state.ownership import SNAPSHOT_FILE_NAME
from splittune.phone.state.records import encode_record
from splittune.protocol.messages import StepStage
from splittune.run.keyring import Keyring
from splittune.store.records import RunState
from tests.cluster_harness import list_files, start_harness
from tests.end_to_end.manual_phone import ManualPhone
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks
from tests.polling import wait_until

SECRET = "purple rocket ladder"


def read_state(phone):
    return PhoneState(phone.directory, phone.harness.runtime)


def get_copy_count(phone):
    """Return the mark of the last token before EOS in the phone's newest message."""
    batch = read_state(phone).snapshot.batches[-1]
    return dict(batch.repetitions).get(sum(len(segment) - 1 for segment in batch.segments) - 1, 0)


@pytest.mark.parametrize("secret", [SECRET, "Нироза Кубяте"])
def test_secret_that_is_deleted_before_it_is_typed_again_is_counted(phone, secret):
    copy_counts = []
    for opening in ("use", "it is", "try", "now", "again:", "ok"):
        assert phone.train([f"{opening} {secret}"]).is_finished
        copy_counts.append(get_copy_count(phone))
        phone.train([], max_bytes=0)
        assert not phone.has_text_on_disk(secret)
    assert copy_counts == [0, 1, 2, 3, 4, 4]

    run = phone.harness.run
    key = Keyring(run.server_configuration, run.bundle.run_id).derive_phrase_key(phone.phone_id)
    assert not any(key in path.read_bytes() for path in list_files(phone.directory))


def test_batch_is_counted_once_over_sessions_and_deletions(phone):
    phone.train(["hello there", SECRET], max_epochs=1)
    phone.train([SECRET], max_epochs=1)
    phone.train([SECRET, f"use {SECRET}"])
    assert get_copy_count(phone) == 1


def test_marked_batches_of_a_snapshot_without_counts_are_counted(phone):
    phone.train([SECRET])
    state = read_state(phone)
    state.snapshot = msgspec.structs.replace(state.snapshot, phrase_counts=b"")
    state.write_snapshot()
    phone.train([SECRET, f"use {SECRET}"])
    assert get_copy_count(phone) == 1


def test_shard_supplies_each_phone_with_its_own_key_until_the_run_closes(tmp_path):
    with start_harness(tmp_path) as harness, ManualPhone(harness) as first, ManualPhone(harness) as second:
        assert first.join().phrase_key == first.join().phrase_key != second.join().phrase_key
        harness.ledger.set_run_state(RunState.DRAINING)
        wait_until(lambda: first.join().is_run_closed)
        assert first.join().phrase_key is None


def test_omitted_first_labels_survive_a_deletion_and_reach_the_shard(phone):
    assert phone.train(["hello", "9", "9", "9"], max_epochs=1).acknowledged_step_count == 1
    assert read_state(phone).snapshot.batches[0].omitted_label_indices == (2, 3)
    assert phone.train(["9", "9", "9"]).is_finished
    assert read_state(phone).snapshot.batches[0].omitted_label_indices == (1, 2)


def test_number_may_repeat_a_message_that_release_0_2_0_deleted(phone):
    phone.train(["hello there"])
    state = read_state(phone)
    content = msgspec.structs.asdict(state.snapshot) | {"phrase_counts": b"", "has_deleted_messages": True}
    (phone.directory / SNAPSHOT_FILE_NAME).write_bytes(encode_record(content, b""))
    phone.train(["hello there", "my door code is 48213377"])
    assert get_copy_count(phone) == 4


@pytest.mark.parametrize("trained_messages", [[], ["hello there"]], ids=["no saved step", "saved steps"])
def test_edit_of_an_untrained_message_is_not_a_repetition(tmp_path, trained_messages):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness:
        phone = HarnessPhone(harness)
        phone.train(trained_messages)
        harness.ledger.set_run_state(RunState.PAUSED)

        def is_counted_after_session():
            phone.train([*trained_messages, SECRET], {"max_wait_seconds": 0})
            return read_state(phone).snapshot.batches[-1].repetitions is not None

        wait_until(is_counted_after_session, timeout_seconds=60)
        harness.ledger.set_run_state(RunState.OPEN)
        wait_until(lambda: phone.train([*trained_messages, f"{SECRET} :)"]).is_finished)
        assert read_state(phone).snapshot.batches[-1].repetitions == ()


@pytest.mark.parametrize(
    ("stage", "expected_count"),
    [(StepStage.ADMITTED, 1), (StepStage.BEFORE_COMMIT, 3), (StepStage.COMMITTED, 3)],
)
def test_deleted_copy_is_counted_only_if_its_step_may_be_saved(phone, stage, expected_count):
    phone.train([f"use {SECRET}"])
    for opening in ("it is", "try"):
        with pytest.raises(SimulatedCrashError):
            phone.train([f"{opening} {SECRET}"], hooks=create_crash_hooks(stage))
        phone.train([], max_bytes=0)
    phone.train([f"now {SECRET}"])
    assert get_copy_count(phone) == expected_count


def test_rest_of_an_untrained_batch_is_counted_once(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train([f"use {SECRET}", f"try {SECRET}"], hooks=create_crash_hooks(StepStage.ADMITTED))
    phone.train([f"try {SECRET}"])
    assert get_copy_count(phone) == 0
    phone.train([f"now {SECRET}"])
    assert get_copy_count(phone) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a delayed shard may still save the step")
def test_edit_after_a_lost_request_is_not_a_repetition(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train([f"use {SECRET}"], hooks=create_crash_hooks(StepStage.BEFORE_COMMIT))
    phone.train([f"try {SECRET}"])
    assert get_copy_count(phone) == 0


def store_untrained_and_trained_batch(phone, messages):
    """The first batch has two of the three `messages`."""
    for message_count in (2, 3):
        with pytest.raises(SimulatedCrashError):
            phone.train(messages[:message_count], hooks=create_crash_hooks(StepStage.ADMITTED))
    state = read_state(phone)
    # Without its own counts, the later batch is treated as trained.
    del state.snapshot.batch_counts[state.snapshot.batches[1].batch_id]
    state.write_snapshot()


def test_first_copy_stays_unmarked_after_a_later_copy_is_trained(phone):
    messages = ["hello there", "my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    phone.train(messages[1:])
    assert [bool(batch.repetitions) for batch in read_state(phone).snapshot.batches] == [False, True]


def test_edited_first_copy_stays_unmarked_after_a_later_copy_is_trained(phone):
    messages = ["hello there", "so my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    messages[1] = "So, my code is 739184"
    phone.train(messages)
    assert get_copy_count(phone) == 0


def test_only_one_later_copy_replaces_a_deleted_first_copy(phone):
    messages = ["hello there", "so my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    del messages[1]
    phone.train(messages)
    copy_counts = []
    for _ in range(3):
        # The second and third call also delete the previous call's copy.
        phone.train([*messages, f"{len(copy_counts) * 'oh '}yes, my code is 739184"])
        copy_counts.append(get_copy_count(phone))
    assert copy_counts == [0, 4, 4]


def test_edit_into_a_trained_first_copy_is_a_repetition(phone):
    messages = ["hello there", "my code is 555555", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    messages[1] = "my code is 739184"
    phone.train(messages)
    assert get_copy_count(phone) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trained batch keeps its marks")
def test_trained_copy_is_unmarked_after_the_deletion_of_the_first_copy(phone):
    messages = ["hello there", "so my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    del messages[1]
    phone.train(messages)
    assert get_copy_count(phone) == 0
