"""A packed message that spans batches, of which a session sent only some."""

import pytest

from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an app tracks only whole messages")
def test_no_token_of_a_partly_trained_message_is_trained_again_with_new_state(tmp_path):
    message = " ".join(create_messages(60))
    with start_harness(
        tmp_path, {"codec.name": "none", "training.epochs": 1, "samples.pack": True}
    ) as harness:
        phone, new_phone = HarnessPhone(harness), HarnessPhone(harness)
        with pytest.raises(SimulatedCrashError):
            phone.train(
                [message], {"pipeline_depth": 1}, hooks=create_crash_hooks(StepStage.REFERENCE_STORED)
            )
        untrained_indexes = phone.train([message], max_bytes=0).untrained_message_indexes
        new_phone.train([message for _ in untrained_indexes])
        steps = phone.list_saved_steps() + new_phone.list_saved_steps()
        assert sum(step.token_count for step in steps) == len(phone.encode_text(message)) + 1
