# Long messages were truncated

**Found by** a developer (a model), who counted that 6.8% of the forum corpus's tokens were never trained on.

**Cause.** Without `pack`, `encode_messages` kept only the first `max_sample_tokens` of a message.

**Fix.** A long message becomes several samples. The first equals the truncated sample, so a stored batch keeps its ID,
and the remainder joins a new batch in the next session that passes the messages.

**Rejected.** Packing moves a token into a last sample that would hold only EOS. For a message of exactly
`max_sample_tokens`, that changes the first sample, which an upgraded phone would train on again. The last sample
repeats one token instead.

**Cost.** The added tokens cost traffic, time and memory: batching one message of 3 million words raised the peak by 78 MB instead of 17 MB,
in one run each. Held-out perplexity now covers them too, so it is not comparable with
earlier figures on text with long messages. In the first session after an upgrade, `deleted_message_count` omits
truncated messages that are deleted together with others. They are erased all the same.

**Two regressions**, found by an independent tester (a model). A long message with a CRLF after its first part was taken for format 1, and its later
parts were replaced in the next session (`test_unchanged_long_message_with_a_late_crlf_is_kept`). And parts were matched one by one, so an edit that left
the last part alone was not counted. A message now keeps its later parts only if all are stored (`test_edited_long_message_is_counted_once`).

**Tests.** `test_long_message_is_divided_into_samples` and
`test_truncated_stored_message_keeps_its_batch_and_gains_its_remainder` in `tests/phone/test_batches.py`.
