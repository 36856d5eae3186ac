"""The limit on repeated phrases, across sessions and deletions."""

import pytest

from splittune.ledger.records import RunState
from splittune.phone.step.plan import StepPlan
from splittune.protocol.messages import StepStage
from splittune.run.keyring import Keyring
from tests.cluster_harness import list_files, start_harness
from tests.end_to_end.manual_phone import ManualPhone
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks
from tests.polling import wait_until

SECRET = "purple rocket ladder"


def get_copy_count(phone):
    """Return the mark of the last token before EOS in the phone's newest message."""
    layout = phone.read_marked_batches()[-1].layout
    return dict(layout.repetitions).get(layout.row_count - 2, 0)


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


def test_shard_supplies_each_phone_with_its_own_key_until_the_run_closes(tmp_path):
    with start_harness(tmp_path) as harness, ManualPhone(harness) as first, ManualPhone(harness) as second:
        assert first.join().phrase_key == first.join().phrase_key != second.join().phrase_key
        harness.ledger.set_run_state(RunState.DRAINING)
        wait_until(lambda: first.join().is_run_closed)
        assert first.join().phrase_key is None


def test_omitted_first_labels_survive_a_deletion_and_reach_the_shard(phone):
    assert phone.train(["hello", "9", "9", "9"], max_epochs=1).acknowledged_step_count == 1
    assert phone.read_marked_batches()[0].omitted_label_indices == (2, 3)
    assert phone.train(["9", "9", "9"]).is_finished
    assert phone.read_marked_batches()[0].omitted_label_indices == (1, 2)


@pytest.mark.parametrize("trained_messages", [[], ["hello there"]], ids=["no saved step", "saved steps"])
def test_edit_of_an_untrained_message_is_not_a_repetition(tmp_path, trained_messages):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness:
        phone = HarnessPhone(harness)
        phone.train(trained_messages)
        harness.ledger.set_run_state(RunState.PAUSED)
        wait_until(
            lambda: phone.train([*trained_messages, SECRET], {"max_wait_seconds": 0}).retry_after_seconds
        )
        harness.ledger.set_run_state(RunState.OPEN)
        wait_until(lambda: phone.train([*trained_messages, f"{SECRET} :)"]).is_finished)
        assert phone.read_marked_batches()[-1].layout.repetitions == ()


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


def test_copy_in_a_sent_batch_is_counted_although_its_request_was_lost(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train([f"use {SECRET}"], hooks=create_crash_hooks(StepStage.BEFORE_COMMIT))
    phone.train([f"try {SECRET}"])
    assert get_copy_count(phone) == 1


def store_untrained_and_trained_batch(phone, messages):
    """The first batch has two of the three `messages`, and only the second has a step."""
    for message_count in (2, 3):
        phone.train(messages[:message_count], max_bytes=0)
    with phone.edit_state() as state:
        first_id = next(iter(state.run.batches))
    release_batch = StepPlan.release_batch
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            StepPlan, "release_batch", lambda plan, key: key == first_id or release_batch(plan, key)
        )
        assert phone.train(messages, max_epochs=1).untrained_message_indexes == (0, 1)


def test_copy_that_is_sent_first_is_the_unmarked_one(phone):
    messages = ["hello there", "my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    phone.train(messages[1:])
    assert [bool(batch.layout.repetitions) for batch in phone.read_marked_batches()] == [True, False]


@pytest.mark.parametrize("edited_text", ["So, my code is 739184", "my code is 739184"])
def test_edit_of_an_untrained_message_repeats_the_trained_copy(phone, edited_text):
    messages = ["hello there", "so my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    messages[1] = edited_text
    phone.train(messages)
    assert get_copy_count(phone) == 4


def test_trained_copy_is_unmarked_after_the_deletion_of_an_untrained_earlier_copy(phone):
    messages = ["hello there", "so my code is 739184", "yes, my code is 739184"]
    store_untrained_and_trained_batch(phone, messages)
    del messages[1]
    phone.train(messages)
    assert get_copy_count(phone) == 0


def test_one_copy_of_batches_in_flight_together_stays_unmarked_after_a_crash(phone):
    messages = [f"{opening} code is 739184" for opening in ("my", "her", "his", "our")]
    for message_count in range(1, 5):
        phone.train(messages[:message_count], max_bytes=0)
    with pytest.raises(SimulatedCrashError):
        phone.train(messages, hooks=create_crash_hooks(StepStage.BEFORE_COMMIT))
    assert phone.train(messages).is_finished
    assert sum(not batch.layout.repetitions for batch in phone.read_marked_batches()) == 1
