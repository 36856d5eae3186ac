# A harmful phone on a shard with at most four phones keeps its full weight

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

- **Found by** an independent tester (a model), as a cost of [the fix for K29 to K31](update-weight-statistics.md).
- **Cause:** The median needs four other phones, so that no single phone sets it. With fewer, only `max_update_norm` applies.
- **Failed attempt (0618e40, undone):** With two or three other phones, the limit was 10 times the largest norm that any of them had had. With 4 phones of pythia-14m
  and three seeds, a phone that multiplies its gradients by -100 then gave a held-out perplexity of 68.9 to 70.6, instead of 76.9 to 79.3. In 205 updates, an honest phone reached at most 2.6 times that norm.
  But distilgpt2's norms vary far more. Another independent tester (a model) let two English phones finish before an Arabic one, whose third step was a loss spike of 20 to 50 times.
  Nothing undid it: Arabic perplexity ended at 90.5, 66.6 and 48.0, instead of 21.2, 20.1 and 17.4. That takes no harmful phone, so it was the worse bug.
- **Three harmful phones in a row** have the same norms as the first three updates after a loss spike, which must keep their weight (K31). So no rule on these norms
  separates them. Waiting for more phones only raises the number, and discards that many updates of each spike.
- **Tests:** `test_harmful_phone_among_four_is_weighted_down` and `test_consecutive_harmful_phones_are_weighted_down` are expected to fail.
