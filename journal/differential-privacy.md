# User-level differential privacy

The problem: the adapter goes to every keyboard, and a default pythia-1b adapter completed codes that one user had typed.
The server does not sample its phones, so no amplification applies, and a phone contributes to two streams in many rounds.
The guarantee and the current figures are in docs/operating/security.md.

## Bounding a phone

A phone of the target has about 20 steps. If k of them, each clipped to C, can fall into one round, its sensitivity is k × C.
In k different rounds it is √k × C, which needs 4.5 times less noise.

| Option | Verdict |
| --- | --- |
| Clip each update, and account for the worst case | Not built, for that factor. Shards serve a phone's steps in bursts, so the worst case would be the usual one. |
| Clip the sum of a phone's updates in a round | Not built. The store would hold a vector for each phone instead of one for each group. |
| One update of a phone in a round, clipped by the square root of its tokens, and a limit on tokens | Chosen. The squared effects add up to a constant, so the accounting does not depend on the number of rounds or on batch sizes. The limit on steps also bounds the phone stream, whose updates cover saved steps once. |

Three parts of the ordinary path would have broken the bound, and are off in a private run:

- The shard weighs an update against the median of recent ones, so one phone changes the weights of others.
- The learning rate follows a round's weighted tokens, which reveal gradient norms without noise.
- Rounding a group's sum to 16 bits lets a small update move it by more than its own norm.

The default `clip_norm` is meant to be far below real norms. Clipping then normalizes every update, and the optimizer
ignores the scale, so no norm needs tuning or a private estimate. Neither it nor the phone stream's quarter of the budget was tuned.

## Noise across crashes

| Option | Verdict |
| --- | --- |
| Fresh noise for every computation of a round | Safe only as long as no uncommitted result is ever seen. |
| Noise from a fixed key and the round's number | Rejected. After a crash, that round may hold other groups, and the two results would differ by exactly those groups. The key would also remove all past noise. |
| A seed for each round, which its commit overwrites, expanded together with the IDs of the round's groups | Chosen. |

## Rounds and learning rate

`benchmarks.accuracy.differential_privacy` with 72 of the Slack corpus's training users, codec `none`, and noise scaled to 40,000 phones.
Perplexity on other training users, one run each. The base model has 95.1, and the emulation without differential privacy 47.9.

| Epsilon | `round_count` | Default learning rate | Twice that |
| --- | --- | --- | --- |
| Almost no noise | 200 | 47.1 | |
| 10 | 200 | 48.9 | 48.6 |
| 10 | 80 | 48.9 | 48.0 |
| 1 | 200 | 58.4 | |
| 1 | 50 | 57.5 | |

Fewer rounds were no worse, so the default is 100. The learning rate stays, since twice the rate was tried on one model only.

That tuning set was too small to predict the cost: it kept 97% of the loss reduction at epsilon 10, and the whole corpus 87%.
The scaled noise does not fall with more users, while the run without it improves. With almost no noise the whole corpus keeps
97%, although the participation limit leaves out 31% of its tokens. So the noise is the main cost, and against a run of 40,000 real
phones without it, the share that is kept would be lower still. Noise that is correlated between rounds, as in DP-FTRL, was not
tried; it needs a minimum separation between a phone's rounds.

With the unscaled noise of epsilon 10, the 277 phones of the Slack corpus reached only 83.4 (25%).

The optimizer of 0.3.0 improved epsilon 10 from 36.2, 52.0 and 54.2 to 35.7, 50.2 and 51.6 on the three corpora. The share that is kept on eight
languages still fell from 85% to 81%, because the baseline is now a real run at 43.3, where it was an emulation at 48.1. The participation
limit leaves out 27% of that corpus's tokens.

## Accuracy at 40,000 phones

**Accuracy, extrapolated to 40,000 phones.** Held-out perplexity of distilgpt2, and the share of the loss reduction that is kept:

| Corpus, phones | Base model | Without | Epsilon 10 | Epsilon 4 | Epsilon 1 |
| --- | --- | --- | --- | --- | --- |
| Self-dialogue chat (Fainberg et al. 2018), 306 | 73.8 | 34.1 | 35.7 (94%) | 36.6 (91%) | 38.4 (84%) |
| Slack chats on software (Chatterjee et al. 2020), 277 | 100.7 | 45.9 | 50.2 (89%) | 53.5 (81%) | 60.9 (64%) |
| Tweets in eight languages (Barbieri et al. 2022), 220 | 108.2 | 43.3 | 51.6 (81%) | 55.5 (73%) | 62.2 (60%) |

`python -m benchmarks.accuracy.differential_privacy --set package.quantize=false`, one run each, against real uncompressed runs. It multiplies
the noise by phones / 40,000, so these adapters do not themselves have the stated epsilon. A model with larger adapters gets more noise, and was not measured.
