# Two fixes made everyday messages train badly

Found by an independent tester (a model), with 10 phones that all repeat 40 model-written messages such as "ok" and "on my way".

**Causes.** Phones omitted a repeated message's first token after four copies, which flattened the distribution of first words. And the
repetition weight counted all marked rows, also those that the shard trains on, and all first labels as one row.

**Fix.** Only numbers are omitted. The weight follows the labels that are really masked.

Held-out perplexity with pythia-14m, one figure for each run:

| Code | Only such messages | Mixed with real chat | One phone with 300 copies of a long message first |
| --- | --- | --- | --- |
| 0.3.0 | 4.26, 4.07 | 38.5, 39.8 | 41,878 |
| With both faults | 8.00, 8.10 | 43.7, 43.3 | |
| Only numbers omitted | 5.46 | 39.4 | 222 |
| And the weight by masked rows | 5.45, 5.07 | 38.5, 38.6 | 225, 236 |
| And counted in labels (the fix) | 4.26, 4.29 | 39.5 | 194 |

The last column is the tiny run of [update-weight-statistics.md](update-weight-statistics.md), which reaches 88 without that phone. A phone
with 2,000 copies of "on my way" beside ten with real chat gave 79.5, for 77.7 without it.

**Tests.** `test_short_repeated_messages_keep_their_weight`, `test_repetitions_that_the_shard_trains_on_keep_their_weight` and
`test_only_first_labels_that_are_numbers_are_omitted`.

**Cost.** A first token that is no number [has no copy limit](first-token-copy-limit.md), as in 0.3.0.
