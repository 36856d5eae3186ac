# `--pack` did not train a message's first word

- **Found by** a developer (a model), and confirmed by a model's review of 72c04c1f: distilgpt2's loss on first tokens stayed at the base
  model's 6.76 nats, against 4.56 without `--pack`. That was 16% of perplexity.
- **Cause:** The joined messages were cut every 128 tokens, so the BOS row learnt tokens from the middle of messages.
- **Fix:** A packed sample holds whole messages, or the same parts of a long one as without `pack`. A phone derives a batch's samples from its
  stored segments, and a shard holds references in that layout. So new segments carry a flag, and a batch without it keeps the old cuts.
  Row 0 also gets the first labels of the messages inside a sample, and the offer's `added_label_count` lets the shard scale it.
- **Wrong guess:** that samples which start at a message suffice. The BOS row then has a tenth of its labels. One real run each, of distilgpt2 on 12 phones:

  | Samples | Loss of first tokens | Of later ones | Perplexity |
  | --- | --- | --- | --- |
  | Not packed (the review's run) | 4.56 | 3.70 | 42.71 |
  | Cut every 128 tokens | 6.76 | 3.69 | 49.04 |
  | Starting at a message | 5.78 | 3.69 | 46.20 |
  | **And with the added labels** | 4.32 | 3.73 | 43.40 |

- **Options that lost:** [another label for the BOS row](../long-run-cost.md#pack-does-not-train-a-messages-first-token) lost a label of each sample, and had no limit on a number's copies.
  A flag on the run would leave the bug in an unfinished run's new batches.
- **Tests:** `test_bos_row_is_trained_only_on_first_tokens_of_messages`, `test_packed_batch_has_the_bos_gradient_of_its_unpacked_messages`,
  `test_packed_samples_start_at_a_message_after_a_deletion`,
  `test_packed_batch_that_release_0_5_0_stored_keeps_its_samples`.
- **Cost:** Packed samples are no longer full, so a phone has more of them, and their lengths show the shard where some messages end.
  An offer is one byte longer. A first token inside a sample is trained in two contexts, after EOS and after BOS, each within the limit on copies.
