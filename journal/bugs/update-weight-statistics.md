# One phone, unsaved requests or a loss spike set all later weights near 0 (K29, K30, K31)

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Found by an independent tester (a model).

## How it showed

- After a first phone with 300 copies of one message, later updates had a mean weight of 5e-14. Perplexity ended at 41,878, against 88.
- 600 refused or duplicate requests of one phone gave the next updates a weight of 1e-52.
- After a loss spike, the updates that would undo it counted as outliers: 2 of 16 default runs ended 2 to 7 times worse.

`verify` passed in all three.

## Causes

The median was that of the last 256 requests, saved or not, of however few phones. An outlier entered it clipped, so it rose only 2.5 times in
128 updates.

The repetitive phone also harmed the model by itself (perplexity 810 with weights of 1). The phrase limit masks nearly all of its rows, so its
gradient is 5,000 times smaller than others. The optimizer normalizes every step, so that remainder moved the adapters at the full rate for 39 rounds.

## The fix

- Only saved updates count. Each phone has one norm, unclipped, and is compared only with other phones.
- A norm that the latest two other phones both reach is typical, so a loss spike costs two updates.
- A step with less than a quarter of new rows is weighted down in both streams, sets no statistic, and does not use up the warm-up.
- `verify` fails if over a quarter of a stream's tokens have a weight below 1e-4. The promise check requires a mean weight of 0.5.

## Failed attempts

- The first version had no bound on the shared change, a window of 32 phones, and needed 8 other phones. An independent tester (a model) showed that
  three harmful phones in a row then got a weight of 1, as did one of 8. Hence the ratio of 30, and the minimum of 4.
- With the statistics fixed and no repetition weight, perplexity was 1,005. With it, 197.
- Leaving masked tokens out of the run's length in the schedule gave 163 to 186, too little for another stored value. That run has only 6,000
  other tokens. The repetitive phone's plan makes it look 7 times as long, so the others' 21 steps form 12 rounds instead of 18.

## Cost

- With at most 4 phones on a shard, [only `max_update_norm` limits an update](harmful-phone-among-few.md).
- Three harmful phones whose updates follow each other are not weighted down if their norms are below 30 times the median.
- A phone update that goes to another shard than its steps has no repetition weight.

## Tests

`tests/training/test_update_weight.py`, `tests/end_to_end/test_repetitive_phone.py` and `test_discarded_training_is_caught`.
