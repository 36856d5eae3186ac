# Later runs of a chain unlearned numbers

- **Found by** an independent tester (a model). [A fix of the phrase filter](phrase-filter-reveals-codes.md) introduced it.
- **Cause:** A number had one entry for all sentences. After one " 7", later runs masked each " 7" that the model did not predict, while all other labels lowered its probability.
- **Fix:** Only a code has such an entry. Numbers with at most two digits before their trailing zeros, and years, have a word's context.
- **Failed attempt:** Also exempting a message's first number from the filter trained again on the first digit of a password. It is not needed: the probability of a leading number ends at 0.0141, for 0.0140 in the text.
- **Test:** `test_only_a_code_of_an_earlier_run_is_marked_in_a_new_sentence`.
- **Cost:** With the filter's key, evidence of a code that is a year or a round number adds up over its sentences, like that of a word.
- **Not measured:** Other frequent numbers, such as 365, still count as codes. With one token for each digit, the first digits of codes soon all count as repeated.

Held-out perplexity of number tokens with pythia-14m and 16 phones, one chain each. The tester measured the first two rows.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | All tokens, runs 1 and 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.3.0, without a filter | 138 | 121 | 112 | 94 | 94 | 88 | 77.4, 63.4 |
| With the bug | 132 | 195 | 250 | 235 | 345 | 415 | 76.4, 70.4 |
| Fixed | 139 | 128 | 119 | 106 | 117 | 108 | 76.8, 69.3 |

The last column shows [a gap of 9% to 0.3.0](later-runs-mask-shared-phrases.md) that this fix does not close. With the filter and before the bug, one chain went from 75.3 to 66.3.
