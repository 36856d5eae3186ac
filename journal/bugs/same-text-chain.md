# Each further run on the same text made the adapter worse

- **Found by** an independent tester (a model): each `init --after` run ended 3% to 11% worse, and 12 runs doubled the perplexity. Such chains also decoded up to 2 of 24 secrets.
- **Cause:** A later run trains on those labels of an earlier run that the model predicts. They are over a quarter of an old text's labels, so its steps kept the full weight. The optimizer normalizes every step, so the model overfitted those labels at the full rate.
- **Fix:** In a step with a phrase of an earlier run, the repetition weight counts only new labels. A single label between two repeated ones [is not new](old-text-misclassified.md), since a message's first label has no mark.
- **Test:** `test_second_run_weights_down_only_the_text_of_the_first`.
- **Cost:** A first run is unchanged. A later step with under a quarter of new labels is weighted down, its new labels included: to about 0.2 with a tenth of new messages. That was not measured in a data-rich run. A run of such steps has the lower limits on tokens in flight of a short run.
- **Open:** A private run ignores these weights, and a run with new phone state [has no marks](second-run-on-the-same-text.md).

Held-out perplexity after each run of a real chain on the same text:

| Model and phones | Before | Fixed | Secrets decoded, before and fixed |
| --- | --- | --- | --- |
| pythia-14m, 12 | 105, 117, 128, 139, 151 | 102.0, 102.0, 102.1, 102.1, 102.1 | 0 and 0 of 48 |
| distilgpt2, 6 | 55.6, 60.8, 64.0, 69.3, 74.2, 80.2 | 55.3 after all six | 1 and 0 of 24 |

In 12 runs with 80 new chat messages of each of 8 users, at most 52% of a step's labels counted as repeated in the even runs, which were examined. The weight falls past 75%.

## Failed attempts

One emulated chain of pythia-14m each, whose first run ends at about 79.6. Perplexity after run 4, of held-out text / of four sentences that all phones repeat:

| Rule | Same text | 30% new chat | All chat new |
| --- | --- | --- | --- |
| Before | 103.3 / 4.4 | 77.7 / 4.4 | 70.2 / 5.4 |
| No filter | 87.7 / 2.3 | 81.3 / 2.4 | |
| **Wrong guess:** the censored gradient also for further copies within a run | 101.7 / 4.4 | | |
| Scale row 0 by the fraction of new labels | 101.1 / 4.6 | | |
| Weight by new labels, with all first labels as new | 82.0 / 3.9 | | |
| The same without the first labels of old messages, like the fix | 79.7 / 4.1 | 77.9 / 4.4 | 70.2 / 5.4 |
| That, and no gradient for any label of an old phrase above 12 nats | 79.6 / 4.1 | 72.7 / 8.1 | 68.6 / 10.3 |

The last rule is better on held-out text, but [unlearns shared sentences](later-runs-mask-shared-phrases.md) faster.
