# A harmful phone on a shard with at most four phones kept its full weight

- **Found by** an independent tester (a model), as a cost of [the fix for K29 to K31](update-weight-statistics.md).
- **Cause:** The median needs four other phones, so that no single phone sets it. With fewer, only `max_update_norm` applied.
- **Fix:** With two or three other phones, the limit is 10 times the largest norm that any of them has had. Their latest norms would bring K29 back:
  those vanish once the model knows a repetitive phone's text. A loss spike costs at most one update.
- **Tests:** `test_harmful_phone_among_at_most_four_is_weighted_down`, and the two tests after it.
- **Result:** With 4 phones of pythia-14m and three seeds, a phone that multiplies its gradients by -100 gave a held-out perplexity of 76.9 to 79.3 before, and 68.9 to 70.6 now.
- **Cost:** With a factor of +100, that phone's direction is useful, and discarding it is 2% worse: 69.1 to 70.1, for 67.7 to 69.0.
  In 205 updates of real pythia-14m runs, an honest phone reached at most 2.6 times that norm. Those runs had mixed languages,
  a phone with one word, or two phones that repeat one message.

## Open

- **One of two phones, an update before two other phones' first, or a factor below 10.** One other phone's tiny gradients look the same as this phone's large ones, which is K29. The median's factor of 2.5
  would weight down the honest phone above.
- **Three harmful phones in a row.** Their norms are the same input as the first three updates after a loss spike, which must keep their weight (K31). So no rule on norms
  separates them. Waiting for more phones only raises the number, and discards that many updates of each spike. Not built: excluding phones that have been
  outliers before, which does not cover their first update, and changes honest runs.
