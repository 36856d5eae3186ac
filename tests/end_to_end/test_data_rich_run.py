"""A real cluster in which only a fraction of the steps trains the phone's adapters."""

from splittune.phone.history import CommitEvent, StepEndEvent
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, assert_run_verifies

EPOCH_COUNT = 5
SETTINGS = {
    "training.epochs": EPOCH_COUNT,
    "training.round_timeout_seconds": 1,
    "codec.calibrated.assumed_tokens_per_weight": 10_000,
    "codec.calibrated.data_rich_phone_fraction": 0.25,
}


def test_only_the_steps_with_a_cut_gradient_have_a_phone_update_and_the_run_verifies(tmp_path):
    messages = create_messages(300)
    with start_harness(tmp_path, SETTINGS) as harness:
        phone = HarnessPhone(harness)
        for _ in range(EPOCH_COUNT):
            phone.train(messages, max_epochs=1)
        harness.seal_run()
        assert_run_verifies(harness)
        steps = phone.list_saved_steps()
        phone_stream = harness.ledger.read_status().phone_stream

    step_indexes = {event.attempt_id: event.step_index for event in phone.read_events(CommitEvent)}
    training_indexes = {
        step_indexes[event.attempt_id]
        for event in phone.read_events(StepEndEvent)
        if event.cut_gradient_bytes
    }
    training_steps = [step for step in steps if step.phone_update_index is not None]
    assert {step.step_index for step in training_steps} == training_indexes
    assert 0.15 < len(training_steps) / len(steps) < 0.35
    assert phone_stream.token_count == sum(step.token_count for step in training_steps)
    assert phone_stream.version_number > 1
