# A later run took short new messages for old text, and repacked old text for new

- **Found by** an independent tester (a model).
- **Symptoms:** A batch of old messages was hardly trained on if its new text had fewer than 8 tokens, and in about half of all cases with 10 to 14.
  With `--pack` and about one token per letter, as in Arabic, runs on the same text made the adapter worse once a message was deleted.
- **Cause:** The phrase filter's contexts ended at each cut of a packed sample, and the next run cuts at other positions. So old text had sequences of unmarked
  labels, and [the weight](new-messages-beside-old.md) required 8 in a row as evidence of new text. That is too few for Arabic, and too many for a short message
  with the filter's false positives.
- **Fix:** The filter's contexts continue across cuts and batches. A Bloom filter has no false negatives, so every label of an old message but its first now has a mark.
  Any two adjacent unmarked labels of a sample are new text, and the threshold is removed. A secret that a cut divides is now also found in later runs.
  The omitted first labels of old messages are no longer subtracted from the new labels.
- **Tests:** `tests/training/test_same_text_chain.py`. `test_single_unmarked_labels_do_not_count_as_new_text` replaces a test with unmarked fragments of 3 labels, which old text no longer has.
- **Cost:** A first run is unchanged.

Held-out perplexity in real chains of pythia-14m, one each:

| Text of each later run | Phones and runs | Before: first run, last run | Fixed |
| --- | --- | --- | --- |
| The same packed Arabic, less one message | 6 and 4 | 34.81, 35.12 | 35.14, 35.14 |
| The same, with another seed | 6 and 5 | 35.69, 36.40 | 35.77, 35.77 |
| The same packed chat, less one message | 6 and 3 | | 76.90, 76.90 |
| 66 old messages and one of under 40 characters from a new domain: that domain | 12 and 2 | 334, 331 | 332, 312 |
| The old domain in those runs | | 67.4, 67.3 | 66.7, 66.6 |

This fix caused [two further cases of old text that counted as new](repacked-old-text.md).
