"""A message that spans batches, of which a session sent only some."""

import pytest

from splittune import Message, withdraw_phone
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks


@pytest.mark.parametrize("is_packed", [False, True])
def test_each_token_of_a_partly_trained_message_is_trained_once_over_two_withdrawals(tmp_path, is_packed):
    text = " ".join(create_messages(60))
    values = {"codec.name": "none", "training.epochs": 1, "samples.pack": is_packed}
    samples, attempts = [], []

    def crash_after_commit(stage):
        if stage is StepStage.COMMITTED:
            samples.extend(attempts[0])
            raise SimulatedCrashError

    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        for _ in range(2):
            attempts.clear()
            hooks = PhoneHooks(observe_stage=crash_after_commit, observe_samples=attempts.append)
            with pytest.raises(SimulatedCrashError):
                phone.train([Message(1, text)], {"pipeline_depth": 1}, hooks=hooks)
            assert withdraw_phone(harness.runtime, phone.directory)
        assert phone.train([Message(1, text)], hooks=PhoneHooks(observe_samples=samples.extend)).is_finished
        expected = [*phone.encode_text(text), harness.runtime.spec.eos_token_id]
        assert sum(step.token_count for step in harness.ledger.iterate_updates()) == len(expected)
    assert sorted(token_id for sample in samples for token_id in sample[1:]) == sorted(expected)


def test_edited_message_is_skipped_if_a_part_of_its_old_text_was_sent(phone):
    text = " ".join(create_messages(60))
    with pytest.raises(SimulatedCrashError):
        phone.train([Message(1, text)], {"pipeline_depth": 1}, hooks=create_crash_hooks(StepStage.COMMITTED))
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not phone.list_trained_texts([Message(1, f"so {text}")])
