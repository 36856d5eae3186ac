# An evaluating phone sent more tokens than the documented limit

A reviewer (a model) found that two documents gave different limits.

The phone raised `evaluation.batch_token_count` to `samples.max_sample_tokens`, so that one sample always fit. With long samples or a low
setting, the shard thus saw more of the user's text than promised. The phone now keeps to the setting, and truncates a longer first sample.
The shard accepts what it did before, so the protocol is unchanged.

**Cost.** Only where `max_sample_tokens` exceeds the setting, as it does not by default: phones score less text, and `simulate` runs more of them.

Test: `test_sample_longer_than_the_evaluation_batch_is_truncated`.
