"""An evaluating phone sends at most `evaluation.batch_token_count` tokens."""

from splittune.phone.hooks import PhoneHooks
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone


def test_sample_longer_than_the_evaluation_batch_is_truncated(tmp_path):
    values = {"codec.name": "none", "evaluation.batch_token_count": 16, "samples.max_sample_tokens": 48}
    token_counts = []

    def record_token_count(samples):
        if not token_counts:
            harness.seal_run()
        token_counts.append(sum(len(sample) - 1 for sample in samples))

    with start_harness(tmp_path, values | {"training.pace_phones": False}) as harness:
        harness.train_phone(0, create_messages(10))
        phone = HarnessPhone(harness)
        hooks = PhoneHooks(observe_samples=record_token_count)
        messages = ["a message that has more than sixteen tokens"]
        assert phone.train(messages, {"role": "evaluate"}, hooks=hooks).is_finished
    assert set(token_counts) == {16}
