# `--pack` did not train a message's first word

- **Found by** a developer (a model), and confirmed by a model's review of 72c04c1f: distilgpt2's loss on first tokens stayed at the base
  model's 6.76 nats, against 4.56 without `--pack`. That was 16% of perplexity.
- **Cause:** The joined messages were cut every 128 tokens, so the BOS row learnt tokens from the middle of messages.
- **Fix:** A packed sample holds whole messages, or the same parts of a long one as without `pack`. A phone derives a batch's samples from its
  stored segments, and a shard holds references in that layout. So new segments carry a flag, and a batch without it keeps the old cuts.
- **Options that lost:** [another label for the BOS row](../long-run-cost.md#pack-does-not-train-a-messages-first-token) trains one token twice.
  A flag on the run would leave the bug in an unfinished run's new batches.
- **Tests:** `test_bos_row_is_trained_only_on_first_tokens_of_messages`, `test_packed_samples_start_at_a_message_after_a_deletion`,
  `test_packed_batch_that_release_0_5_0_stored_keeps_its_samples`.
- **Cost:** Packed samples are no longer full, so a phone has more of them, and their lengths show the shard where some messages end.
