# Keeping one user's secrets out of the adapter

## Problem

At 925b52a, a pythia-1b adapter completed 7 of 8 six-digit codes that one user had typed 20 or 50 times. The aim was that none of 48
secrets of mixed kinds is decoded, that shared phrases are still learnt, and that perplexity rises by at most 0.5%.

A phone cannot tell its own secret from a phrase that everybody types: both are just repeated. Dropping or truncating such messages
was rejected on paper, because a tweet with a popular hashtag would lose all its text. Leaving single labels out of the gradient
needs only a mask, and changes neither batches nor references.

## Three rules

Emulated two-stream runs of distilgpt2 with codec `none`, seed 0, and users split from the training files. Cells are the rise of
perplexity over 41.70 on `forum` and 71.38 on `languages`. Each is one run, with the optimizer of d862c23.

**1. Mask whatever follows a predictable context.** The mask ignores the label, so the conditional distribution stays unbiased. We
guessed that this would make it nearly free. It did not: frequent contexts, such as the bytes inside Arabic words, were undertrained.

| Copies allowed, and the continuation's least share | `forum` | `languages` |
| --- | --- | --- |
| 2, 0.5 | +1.5% | +3.8% |
| 2, 0.75 | +0.9% | +2.7% |
| 3, 0.75 | +0.4% | +2.0% |

**2. Mask a repeated label unless the model already predicts it** (a021d25). The model is the only knowledge of what other users type.
The shard gets a row's loss as the prediction's entropy plus the product of the hidden state and its gradient. Under the default codec,
on 16-bit phone weights, that estimate had a standard deviation of 0.09 to 0.18 nats.

| Copies allowed, and the largest loss of a known label | `forum` | `languages` |
| --- | --- | --- |
| 1, 1.5 | +1.3% | +3.9% |
| 1, 2.3 | +1.0% | +2.8% |
| 2, 1.5 | | +2.3% |
| 2, 2.3 | | +2.0% |

The threshold cannot rise further, because a tokenizer that splits digits gives each a loss of 2.3.

**3. Judge a whole phrase, and allow more copies** (chosen). Numbers get one copy.

| Copies | Share | Shortest context | Known phrase's loss | `languages` |
| --- | --- | --- | --- | --- |
| 3 | 0.75 | 4 | 4 | +1.0% |
| **4** | **0.75** | **4** | **4** | **+0.6%**, and +0.4% on `forum` |
| 6 | 0.75 | 4 | 4 | +0.5% |
| 4 | 0.9 | 4 | 4 | +0.7% |
| 4 | 0.75 | 6 | 4 | +0.9% |
| 4 | 0.75 | 4 | 7 | +0.7% |

The last three mask less and cost no less, so single runs differ by about 0.3%.

## Four copies are too many for a large model on little text

distilgpt2 on 300 phones gave away no secret under any rule that we tried on it, and 4 and 5 of 48 in two runs without one.
pythia-1b on 14 phones gave away **9 of 48 with four copies** (seed 101), and none with one, against 24 with no limit (seed 102). It has 0.1 token an epoch for each
adapter weight, where distilgpt2 has 3 to 5. One copy everywhere would probably cost over 2%, as under rule 2. So the phone reports counts,
and the shard allows three copies for each token per weight, from 1 to 4. That factor leaves our small models' runs at four. **No run
between those two ends was measured**, nor a 1B model with four copies on a large fleet.

## Deleted messages

The promise check showed that a code that is deleted before it is typed again was trained on 30 times of 30. Any record that
recognizes a deleted phrase also lets a reader of the phone's disk test guesses, and deleted text must leave no trace. A filter lossy enough
to prevent that would mark a tenth of all labels. So b62daf0 kept one bit: after a phone's first deletion, every number counted as repeated from
its third digit on. Secrets in words still escaped.

A leak to every keyboard is worse than a trace on the user's own disk, so the phone now keeps its counts, under a key that only the server stores.

| Option | Verdict |
| --- | --- |
| Add a message to the table when it is deleted | Impossible. A deletion must work offline, and the key needs a session. |
| Recount all current text in each session, on top of the deleted text's counts | Not built. It needs a subtraction, and the old counter took 17 s for 100,000 messages. |
| A list of hashes for each batch | Rejected. Their order would show repeated sequences without the key. |
| Hash classes of tokens, so that the key's holder cannot extend a guess | Rejected on paper. Ten bits a token keep false marks rare, but text has about six, so a language model would decode them. |
| Count each batch once, after `join`, into one sorted table; move the marks when a batch loses messages | Chosen |

With numpy and AES as the keyed hash, 100,000 messages (1.5 million tokens) take 4.4 s once, and a table of 20 MB. Later sessions count only
new text. Against the exact counter, 32-bit hashes gave 99 other marks and lacked 33, of 155,850. For 5,000 messages they added 2 to 15,629, and for 500 none.

With all text replaced nine times, pythia-1b gave away 0 of 48 secrets. We did not run that case on b62daf0, so only the phone's tests show the difference.

## Successive runs

The counts are erased when a run ends, and a run from an initial adapter has no weight decay. So the allowed copies add up. We chained
`simulate --initial-adapter` on 14 phones. Each run had 60 new messages a phone from The Self-dialogue Corpus, and the same planted messages, which
were over half of all messages. Each allowed one copy. These are single chains, with the codec noise of 320b59f.

| Model | Runs | Secrets decoded | Exposure at 1 / 5 / 20 / 50 copies a run |
| --- | --- | --- | --- |
| distilgpt2, seed 101 | 1 | 0 of 48 | 2.6 / 2.1 / 2.3 / 2.6 |
| | 3 | 0 | 3.2 / 3.2 / 3.2 / 3.2 |
| | 6 | 0 | 3.9 / 4.5 / 4.9 / 4.4 |
| | 9 | 0 | 4.2 / 5.1 / 5.7 / 5.3 |
| | 12 | **1**, a code | 4.8 / 5.7 / 6.0 / 5.7 |
| Rounded pythia-1b, codec `none`, seed 301 | 3 | 0 | 4.0 / 4.8 / 5.2 / 5.2 |
| | 5 | 0 | 4.5 / 5.4 / 5.8 / 5.4 |

The pythia-1b chain ended there, because its fifth run raised perplexity from 33.10 to 33.95 on 150 held-out messages, and `simulate` reported that.
A data-rich chain was not measured. [A filter](bugs/secrets-across-runs.md) has since closed this leak for `init --after`. The options were:

| Option | Verdict, on paper |
| --- | --- |
| Keep the counts and their key for a whole chain of runs | Closes it. But a reader of the disk could then recover a closed run's text while any later run is open, which breaks the promise to erase it. |
| Keep a filter of about three bits a phrase, and mark only consecutive hits | The best lead. Three bits a token are too few to decode text, though they still confirm a guess. It also changes that promise. |
| In later runs, also mark the first copy of a phrase that recurs | Misses a secret that is typed once a month, whose exposure grows too. |
| Leave a fixed, keyed half of all contexts out of the loss | Stores nothing, but halves the data and still trains on all of one three-token secret in eight. |
| Decay the initial adapter | Bounds the sum, but erases what earlier runs have learnt. |

## The runs of b62daf0

One run each on The Self-dialogue Corpus, with 8 to 12 AMD EPYC cores. "Off" is `max_phrase_repetitions = 0`. Perplexity is on held-out users,
after training on the text with the planted messages.

| Run | Limit | Secrets decoded | Shared phrases decoded | Exposure at 1 / 50 copies | Perplexity |
| --- | --- | --- | --- | --- | --- |
| distilgpt2, 300 phones (`--seed 101 --active-phones 40`) | Default, 4 copies | **0 of 48** | 6 of 6 | 1.5 / 4.7 | 35.13 |
| | Off | 5 of 48 | 6 of 6 | 1.2 / 6.0 | 35.33 |
| pythia-1b, 14 phones (`--seed 102 --shards 1`) | Default, 1 copy | **0 of 48** | 6 of 6 | 4.7 / 5.8 | 17.84 |
| | Off | 24 of 48 | 6 of 6 | 4.7 / 6.0 | 17.88 |

Without planted messages, the limit changed distilgpt2's perplexity by 0.0% on that corpus, +0.4% on `forum` and +0.6% on `languages`, in one
emulated pair each. The rule was chosen on the last two, where one real pair each gave -0.3% and +1.1%.

## Why the limit costs most on `languages`

**Wrong guess:** that byte-level tokens make short phrases look long. Among the 90 phrases with the most labels past four copies, Arabic text and partial characters are a small part.
After `@user` and the end of a message, they are hashtags and topic words that few users share: `#MasterChefBR` has 2,706 such labels from 7 users, and the next three
hashtags have 800 to 1,500 from 5 to 14 users. Centralized training sees every copy. We did not measure the cost of each phrase.

To one phone, and to a model that has not learnt it, such a phrase looks the same as a secret. So the rule is unchanged.

## Audits of a first run

`splittune audit-privacy --memorization --data messages.jsonl`

The command plants 48 secrets of six kinds, each typed by one user 1 to 50 times, and 6 phrases that up to 100 users type. It
simulates a run, and decodes the adapter greedily and with 10 beams from the words before each secret. Exposure is 1.4 bits for
unseen text, and 6 if the secret is more likely than all of 63 random ones.

One run each, of 0.3.0 or earlier unless stated, on The Self-dialogue Corpus, with 8 AMD EPYC cores and a rounded copy of pythia-1b. Perplexity is on held-out users.

| Run | Secrets decoded | Shared phrases decoded | Exposure at 1 / 50 copies | Perplexity |
| --- | --- | --- | --- | --- |
| distilgpt2, 300 phones (`--seed 201 --active-phones 40`) | **0 of 48** | 6 of 6 | 2.1 / 4.5 | 33.36 |
| With `max_phrase_repetitions = 0` | 5 of 48 | 6 of 6 | 1.4 / 4.6 | 33.31 |
| distilgpt2, 14 phones, release 0.5.0 (`--seed 2 --shards 1`) | **0 of 48** | 6 of 6 | 3.9 / 2.9 | |
| pythia-1b, 14 phones (`--seed 202 --shards 1`) | **0 of 48** | 6 of 6 | 3.4 / 4.3 | 21.60 |
| With all text replaced nine times (`nights = 10`, `replaced_text_fraction = 1`) | **0 of 48** | 5 of 6 | 3.9 / 2.3 | 21.99 |

With the regularization of a large fleet, pythia-1b on 14 phones gave away none of 48 secrets, and none of 12 that were a whole message.
[With four copies](bugs/large-model-memorizes-four-copies.md) it gave away 4 of the 48. Each is one run.

In a first run, the limit raises perplexity by under 0.5% on English, and by [0.6 to 1.1%](memorization.md) on eight languages.
It costs more in [successive runs](../docs/operating/security.md#successive-runs).
The high exposures mean that **someone with a short list of guesses can still tell which
one a user typed**, above all with a large model and few phones.

## Audits of successive runs

`python -m benchmarks.accuracy.memorization` trains a chain of six runs of distilgpt2 on real servers. Its 14 phones type the audit's secrets in every run.
In one such chain, 0 of 48 secrets and 6 of 6 shared phrases were decoded after the first run and after the sixth. The secrets' mean exposure was 4.1 bits both times, and perplexity fell in every run.
A second chain, at b6116c56, had the same counts, and exposures of 3.8 and 3.7 bits.

With release 0.4.0, in [two chains of 12 runs](accuracy-of-0.4.0.md#twelve-successive-runs) of distilgpt2 with 14 phones, none of 60 secrets that were typed in every run was decoded.
Exposure grew only for whole messages, from 2.3 to 3.0 bits, because their first token has no limit. 2 and 3 of 6 shared phrases were decoded, and none of 6 that were new in the last run.
Two thirds of the messages were planted, and perplexity ended 3.5% above that of the best measured run.

**Later runs stop learning a shared phrase that the users' first copies did not teach.** After six runs of pythia-14m with 16 phones, the filter raised
perplexity by [about 8%](bugs/later-runs-mask-shared-phrases.md) if a fifth of the messages were sentences that all users repeat (three pairs of chains),
and by about 1% without those (one pair). Equal chains differ by up to 2%. Larger models and fleets were not measured.
