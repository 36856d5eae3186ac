# A few new messages in a batch with old ones were hardly learnt

- **Found by** an independent tester (a model): after `init --after`, phones passed their old messages and 3 to 5 new ones. The perplexity of the new messages' domain fell by 2% to 4%, and by 12% to 30% with the new messages alone.
- **Cause:** A regression of the [fix for chains on the same text](same-text-chain.md). Its quadratic weight applied to the whole step, new labels included.
- **Fix:** If such a step has [new labels](old-text-misclassified.md), its weight has the exponent 2/3. The shard scales the head gradient of the old labels and of row 0, so they keep the quadratic weight.
- **Test:** `test_few_new_messages_are_trained_without_the_old_ones_of_their_step`.
- **Cost:** A first run is unchanged. A mixed run can move further than one on the new messages alone: with 40 phones it was 6% better on the new domain and 6% worse on the old one.

Held-out perplexity of the new domain / of the old one, with pythia-14m, one real run each:

| Phones | Old and new messages | After run 1 | Run 2, fixed | Run 2 on the new messages alone |
| --- | --- | --- | --- | --- |
| 6 | 120 and 5 | 401 / 82.9 | 354 / 82.9 | 353 / 83.2 |
| 6 | 120 and 12 | 385 / 80.4 | 310 / 82.6 | 339 / 81.7 |
| 6 | 120 everyday phrases and 12 | 419 / 99.6 | 362 / 102.2 | 363 / 98.9 |
| 8 | 66 and 3 | 685 / 86.6 | 498 / 86.5 | 479 / 87.1 |
| 12 | 66 and 4 | 386 / 93.4 | 308 / 95.5 | 312 / 94.8 |
| 40 | 66 and 4 | 354 / 77.1 | 231 / 91.8 | 247 / 86.4 |
| 24 | 66 and 4, all chat | 94.0 / 76.6 | 96.2 / 78.2 | 95.7 / 78.4 |

A chain on the same text gave 103.3, 103.3, 103.4 and 103.4, even with the exponent 1/2.

## Failed attempts

The exponents 1/4 and 1/2 move too far: 225 / 94.6 and 228 / 92.2 with 40 phones, against 252 / 84.2 for the new messages alone. A threshold on the total of new labels also raised the weight of packed old text.
