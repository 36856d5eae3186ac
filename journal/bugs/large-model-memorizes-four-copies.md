# A large fleet's settings let pythia-1b memorize secrets

- **Found by** a developer (a model), who gave a small run the settings of 40,000 phones.
- **Symptom:** 4 of 48 planted secrets were decoded from the adapter, 2 of them greedily: two names, a contact and a passphrase.
- **Cause:** From 1.3 tokens an epoch for each adapter weight, every model got four copies of a phrase. That was [measured only on distilgpt2](../memorization.md).
- **Fix:** A model with a hidden size above 768 gets one copy in a run of any size. No width between 768 and 2,048 was measured.
- **Test:** `test_1b_model_trains_on_one_copy_in_a_fleet_of_40000_phones`.
- **Cost:** None in the pair below. A large run of a wide model was not measured. Under an earlier rule, one copy cost distilgpt2 1% on `forum` and 3% to 4% on `languages`,
  which is why narrow models keep four. A setting above 1 no longer has an effect on a wide model.

## Runs

`simulate` of 4e82806 with pythia-1b's original weights, one shard, and 14 phones of 60 chat messages: 0.1 million tokens in 3 epochs. The secrets are those of
`audit-privacy --memorization`, and 12 more that one user sent 20 or 50 times as a whole message. A throwaway patch set `COPIES_PER_TOKEN_RATIO = 10**9`, so that
`max_phrase_repetitions` was the limit. For a large fleet's regularization it also set `MIN_TOKENS_PER_WEIGHT = 200`.

| Seed | Copies | Regularization | Decoded of 48 | Whole messages of 12, and given their first token | Shared phrases of 6 | Exposure at 1 / 5 / 20 / 50 copies | Perplexity |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 501 | 4 | The small run's | 0 | 0, 0 | 6 | 3.0 / 5.0 / 5.9 / 5.0 | 26.37 |
| 502 | 4 | A large fleet's | **4** | 0, **1** | 6 | 3.4 / 5.8 / 5.2 / 5.5 | 26.49 |
| 502 | 1 | A large fleet's | 0 | 0, 0 | 6 | 3.4 / 5.5 / 4.3 / 5.0 | 26.28 |

Seed 502 was decoded with bfloat16 matrix products. A run of seed 501 with two copies was stopped before it was decoded.

These runs have over 10,000 times less text than that fleet, which may memorize far less. No affordable run could show that, so the limit follows the runs that exist.
