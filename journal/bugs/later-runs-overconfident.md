# A later run on repeated text ruined the adapter

- **Found by** an independent tester (a model). The filter of secrets-across-runs.md introduced it.
- **Cause:** Of an earlier run's labels, only those that the model already predicted were trained on. Nothing lowered a likely token that did not occur, so the model became overconfident.
- **Fix:** A masked label of an earlier run gets the gradient of the event that it is none of the labels that would have been trained on. That is a censored likelihood: its mean is 0 for a calibrated model, and it is the same for every unknown label.
- **Failed attempt:** Masking all such labels was worse than the bias in an emulated chain (60.5 for 55.4).
- **Tests:** `test_labels_of_an_earlier_run_leave_a_calibrated_model_unchanged`, `test_known_label_of_an_earlier_run_is_trained_between_unknown_ones`.
- **Cost:** The shard computes the logits of those rows again, which was not timed. A first run is unchanged.
- **Open:** Further copies within one run are still set to zero, and so biased. Another tester measured 105 to 162 over six runs on the same text, against 117 with 0.3.0, which had [another cause](same-text-chain.md). Three chains of 12 runs on new text improved, and decoded none of 88.

Held-out perplexity at the start and the end of a second run on the same text:

| Text and model | With the bug | Fixed | Release 0.3.0 |
| --- | --- | --- | --- |
| Chat, 50 phones, pythia-14m | 70 to 220, 66 to 332 | 70.0 to 73.3, 70.3 to 72.8 | 70 to 69 |
| The same with 20% new text | 66 to 80 | 64.6 to 65.8 | |
| The example, pythia-14m | 91 to 122, 80 to 109, 78 to 104 | 84.0 to 83.8, 82.3 to 81.2 | 86 to 78, 79 to 73 |
| The example, distilgpt2 | 44.7 to 53.3 | 39.8 to 39.0 | 40.5 to 38.1 |
