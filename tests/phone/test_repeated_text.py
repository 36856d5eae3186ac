"""A phone neither plans nor sends the repeated messages of a batch that is mostly repeated."""

import pytest

from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, assert_run_verifies

PHRASE = "I am driving, and will reply later"
NEW_MESSAGES = ["Quick brown foxes jump", "Pack my box with liquor jugs"]


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    # The limit on copies follows the run's tokens for each weight. Here it is 1, even before a plan arrives.
    values = {"codec.name": "none", "training.planned_token_count": 1000, "model.lora_rank": 32}
    with start_harness(tmp_path_factory.mktemp("run"), values) as harness:
        yield harness
        assert_run_verifies(harness)


def test_new_messages_among_automatic_replies_have_the_full_weight(harness):
    phone = HarnessPhone(harness)
    previous = harness.ledger.read_status().progress
    messages = [PHRASE] * 100 + NEW_MESSAGES + [PHRASE] * 100
    result = phone.train(messages)
    steps = phone.list_saved_steps()
    first_steps = [step for step in steps if step.epoch_index == 0]
    copy_count = harness.settings.samples.max_phrase_repetitions
    assert sum(step.sample_count for step in first_steps) <= 2 * copy_count + len(NEW_MESSAGES)
    assert sum(step.sample_count for step in first_steps if step.weight == 1) == len(NEW_MESSAGES)
    assert result.is_finished and result.untrained_message_indexes == ()
    progress = harness.ledger.read_status().progress
    planned_token_count = progress.reported_token_count - previous.reported_token_count
    assert planned_token_count == sum(step.token_count for step in steps)


def test_messages_that_were_left_out_can_be_deleted_and_are_not_added_again(harness):
    phone = HarnessPhone(harness)
    step_count = phone.train([PHRASE] * 200).acknowledged_step_count
    assert phone.train([PHRASE] * 200).acknowledged_step_count == step_count
    result = phone.train([PHRASE] * 10 + NEW_MESSAGES)
    assert result.deleted_message_count == 190
    assert result.acknowledged_step_count == step_count + harness.settings.training.epochs


def test_ordinary_batch_keeps_its_frequent_messages(harness):
    phone = HarnessPhone(harness)
    phone.train(create_messages(20) + ["ok thanks"] * 10, max_epochs=1)
    assert sum(step.sample_count for step in phone.list_saved_steps()) == 30
