# Later runs of a chain stop learning shared phrases (open)

- **Found by** an independent tester (a model), together with [the unlearned numbers](later-runs-unlearn-numbers.md). Release 0.3.0, which has no filter, does not have it.
- **Symptom:** After six `init --after` runs, held-out perplexity is 8% above that with new phone state in each run.
- **Cause:** True hits of [the phrase filter](secrets-across-runs.md). A phone supplies an unpredicted label in one run only, and cannot distinguish a sentence of all users from its own secret.
  If those first copies leave the label's loss above 1.5 nats, and the phrase's above 4, the shard masks all later ones.
- **Test:** `test_second_run_continues_to_learn_a_shared_phrase` is expected to fail. Its second run lowers the loss by 0.004 nats, and by 0.97 with new phones, with which it passes.

## Measurements

Real chains of pythia-14m with 16 phones, each with 80 new messages a run. A fifth of the messages come from 22 templates that all phones share,
such as "see you at 7". Each number is one chain's held-out perplexity after run 6, on the same text.

| Filter | All text | Chat messages | Templates (37 to 43 after run 1) |
| --- | --- | --- | --- |
| Unchanged | 68.0, 68.5, 67.9 | 74.0, 74.1, 72.6 | 29.3, 30.9, 34.7 |
| True hits only, no random bits | 68.6, 67.8 | 73.1, 72.0 | 35.9, 36.9 |
| Random bits only | 63.3, 63.8 | 74.4, 75.3 | 12.4, 12.2 |
| None: new phone state in each run | 63.6, 63.2, 62.6 | 74.9, 74.3, 73.6 | 12.2, 12.6, 12.4 |

Equal chains differ by up to 1.5%, and an earlier unchanged one gave 69.3. The templates account for the whole gap. **Wrong guess:** the random bits, whose cost is below that noise.
Without templates, one pair gave 64.0 against 63.4. Larger models and fleets were not measured.

## Failed attempts

A centralized emulation with the phone's marks, Adam and a reduced vocabulary, one chain each. Each phone also typed one secret of three words in every run.

| Rule for an earlier run's label | All text | Templates | Loss of typed / unseen secrets, in nats |
| --- | --- | --- | --- |
| Unchanged | 55.4 | 6.4 | 41.3 / 41.3 |
| No filter | 53.8 | 4.5 | 16.3 / 21.3 |
| Mask it whatever its loss | 60.5 | 14.6 | 36.5 / 36.1 |
| Mark only consecutive hits | 54.7 | 6.4 | 40.6 / 40.6 |
| Train on it if its loss has risen since the run's start | 53.2 | 4.7 | 19.1 / 22.9 |
| Train on it up to a loss of 4 nats | 54.3 | 5.2 | 40.4 / 40.6 |

The first two attempts do not help the templates, and the third trains on the secrets again. The fourth closes two thirds of the gap and kept these secrets masked.
It was rejected on paper: with one token for each digit, a code's digits have a loss of 2.3, so every run would train on them.

Not tried: a shard could train on a marked label once several phones have sent it. The servers would then have to store a record of each phone's phrases.

The filter stays, because a secret in the adapter is worse than this loss of accuracy.
