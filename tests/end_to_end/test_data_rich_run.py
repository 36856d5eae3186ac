"""A real cluster in which the phone's adapters complete their schedule before the run ends."""

import numpy as np

from splittune.ledger.records import Stream
from splittune.phone.history import CommitEvent, StepEndEvent
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, assert_run_verifies
from tests.polling import wait_until

EPOCH_COUNT = 5
SETTINGS = {
    "training.epochs": EPOCH_COUNT,
    "training.round_timeout_seconds": 1,
    "codec.calibrated.assumed_tokens_per_weight": 2400,
    "codec.calibrated.data_rich_phone_fraction": 0.25,
}


def test_late_steps_send_only_an_empty_residual_and_the_export_has_the_phones_last_version(tmp_path):
    messages = create_messages(300)
    with start_harness(tmp_path, SETTINGS) as harness:
        phone = HarnessPhone(harness)
        for _ in range(EPOCH_COUNT):
            phone.train(messages, max_epochs=1)
            wait_until(lambda: harness.ledger.read_status().phone_stream.unclaimed_token_count == 0)
        harness.seal_run()
        assert_run_verifies(harness)
        steps = phone.list_saved_steps()
        exported = harness.ledger.read_adapters()
        last_weights = harness.ledger.read_version(Stream.PHONE).weights

    first_steps, last_steps = ([step for step in steps if step.epoch_index == index] for index in (0, 4))
    assert len(first_steps) == len(last_steps) > 3
    assert all(step.phone_update_index is not None for step in first_steps)
    assert all(step.phone_update_index is None for step in last_steps)
    last_ends = phone.read_events(StepEndEvent)[-len(last_steps) :]
    assert {event.cut_gradient_bytes for event in last_ends} == {0}
    commits = phone.read_events(CommitEvent)
    first_bytes, last_bytes = (
        sum(sum(event.frame_bytes) for event in commits if event.epoch_index == index) for index in (0, 4)
    )
    assert last_bytes < first_bytes / 20
    assert exported.is_average and exported.phone_version_number > 0
    np.testing.assert_array_equal(exported.weights[: len(last_weights)], last_weights)
