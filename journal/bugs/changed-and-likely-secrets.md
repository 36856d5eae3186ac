# A changed secret, and a likely one, had no limit on copies

## A changed secret

- **Found by** a model's review of 72c04c1f. 14 users typed one one-word password 10 times, and then another 20 times. 6 of the new ones were among
  distilgpt2's three suggestions.
- **Cause:** A copy counted only if it made up three quarters of what had followed its context. After n other continuations, 3n copies were unmarked.
- **Fix:** The phone counts a label's own copies after its shortest context. The share, the two longer contexts and the contexts' totals are deleted.
  Stored counts stay valid, since they include that context. The same case now gives 0 of 14.
- **Test:** `test_copies_of_a_secret_are_counted_whatever_else_has_followed_its_context`.

## A likely secret

- **Found by** a model as tester. With 6 phones, up to 1 of 24 secrets was decoded.
- **Cause:** Further copies were trained on once their phrase had a loss of 4 nats, a probability of 2%. The allowed copies could take a secret there.
- **Fix:** The threshold is 1.5 nats, so the phrase is among the four likeliest continuations before any further copy counts. A row that fails it gets the
  gradient of "the label is unlikely", as an earlier run's did, or the model would become overconfident.
- **Tests:** `test_further_copies_train_no_label_below_the_four_likeliest`, `test_repeated_labels_leave_a_calibrated_model_unchanged`.
- **Limits:** The shard estimates the loss, with a standard deviation of 0.3 to 0.7 nats. The allowed copies alone can still make a secret likely.

## Cost

Emulations of pythia-14m without a codec: 150,000 tokens, 2 epochs, and about 21,000 held-out tokens of other users. Each cell is one run with seed 0, and such
runs have differed by about 0.3%. Marked labels are those past the limit.

| Rule | `languages`, 4 copies | Marked | Chat, 1 copy | Marked |
| --- | --- | --- | --- | --- |
| 72c04c1f | 147.44 | 3.0% | 68.42 | 7% |
| The share only for the shortest context | 148.37 (+0.6%) | 3.3% | | 11% |
| Own copies | 149.06 (+1.1%) | 3.8% | 69.06 (+0.9%) | 17% |
| Own copies; each label is judged alone, at 1.5 nats | 149.48 (+1.4%) | | 68.51 (+0.1%) | |
| **Own copies; a phrase is judged at 1.5 nats** | 149.41 (**+1.3%**) | | 69.34 (**+1.3%**) | |

The second row leaves the bug for a secret after one short word in varying sentences. The fourth is simpler and may be cheaper, but trains without limit on
each token of an unknown secret that has reached 22%. Neither attack was run.

**Wrong guess:** that the new marks would lower the weight of large phones. With one copy, the two largest users of each corpus had 22 to 32% of their rows marked, and a mean weight of at least 0.97.

## A chain of six

`benchmarks.accuracy.memorization` on real servers, with distilgpt2 and 14 phones, one seed. A throwaway patch added two secrets a user to the audit's 48, of one word and
of two. In every run, each was typed 20 times beside 10 copies of an old, an alternating or a mistyped one.

| After run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| One word, among the three suggestions, of 14 | 0 | 0 | 0 | 0 | 0 | 0 |
| Two words, among 10 beams, of 14 | **1** | **1** | **1** | **1** | 0 | 0 |
| The audit's secrets, of 48 | 0 | | | | | 0 |
| Its shared phrases, of 6 | 6 | | | | | 6 |
| Perplexity | 50.1 | 44.2 | 42.5 | 41.5 | 40.9 | 40.8 |

After run 1, that hit was the mistyped "rabbit forest": the second beam, with a probability of 0.3%. It was absent from a run in which nobody typed it. Other users' secrets had both
its words too, and a first run with words that no two secrets share gave 0 of 14. Each misspelling of a word is a new context for the next word, with its own allowed copy. We did
not separate that from the effect of the one allowed copy.

## What stays open

| Bug | Why |
| --- | --- |
| With new phone state, copies add up over runs | One user with n new states sends exactly what n users with a shared phrase send, and that phrase must be learnt. Only an identity that outlives the state could separate them. |
| The filter and its key confirm a guess | Whatever lets a phone recognize a phrase from its disk and a server's reply lets the holder of both do so. Without the filter, [secrets were decoded](secrets-across-runs.md). |
| [Later runs stop learning a shared phrase](later-runs-mask-shared-phrases.md) | A phone's second copy of a shared phrase is indistinguishable from that of a secret. Each rule that helped there trained on further copies of phrases that are not yet suggested, which is the second bug above. |
| [A message's first token](first-token-copy-limit.md) has no limit | All first labels share one row, and no first word reaches 1.5 nats. So a limit would apply to every greeting, which cost about 10% of perplexity on a mix with everyday messages. |

These are arguments from the earlier attempts. No new one was run.
