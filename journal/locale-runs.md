# One run for each locale, against centralized training

## Question

Languages arrive by time zone. A study by a model (emulations of 0.4.0, with a head of 4,096 tokens) found one adapter 8 to 23% above centralized training, one run for each
language 11 to 16% below it, and Portuguese far behind in both. The goal for the real system: at least 10% below one centralized adapter, and within 2% of centralized training of each language.

## Result: the first goal is met, and the second missed

pythia-14m, the eight-language corpus, 220 phones, 3 epochs in 3 nights, default settings, commit b6116c56. **One seed.** The same command at an earlier commit gave 83.3, and each language within 0.8%.

    splittune simulate --model EleutherAI/pythia-14m --data TRAIN --eval-data HELD_OUT --config nightly.toml [--run-per-locale]
    python -m benchmarks.accuracy.centralized train --model EleutherAI/pythia-14m --mode shuffled --learning-rate 0.003 --round-tokens 1024 --data TRAIN --eval-data HELD_OUT

`nightly.toml` has `fleet.arrivals = "nightly"`. The baselines ran in float32 with the study's best learning rate, which was not tuned again.

| Held-out perplexity | ar | de | en | es | fr | hi | it | pt | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Training phones | 33 | 40 | 26 | 25 | 27 | 38 | 23 | 8 | 220 |
| Held-out tokens | 24,219 | 2,711 | 1,962 | 4,011 | 4,366 | 8,558 | 8,602 | 1,437 | 55,866 |
| Base model | 70.6 | 955.0 | 451.5 | 683.0 | 578.7 | 1,425.0 | 864.9 | 956.4 | 295.5 |
| One centralized adapter | 33.0 | 316.7 | 277.4 | 215 | 146.2 | 578.2 | 227.6 | 143 | 110.5 |
| A single run for all languages | 37.6 | 417.7 | 385.6 | 226.0 | 239.0 | 847.2 | 267.2 | 276.2 | 138.4 |
| Centralized training of each | 26.2 | 231.9 | 216.7 | 153.9 | 102.2 | 373.6 | 155.5 | 86.0 | 80.7 |
| **One run for each locale** | 26.8 | 241.5 | 215.6 | 160.5 | 105.4 | 374.2 | 164.7 | 119.1 | **83.6** |
| Against one centralized adapter | -19% | -24% | -22% | -25% | -28% | -35% | -28% | -16% | **-24.4%** |
| Against centralized training of each | +2.5% | +4.2% | -0.5% | +4.3% | +3.2% | +0.2% | +5.9% | +38.5% | **+3.6%** |

The single run is 25% above the centralized adapter (95% interval over 43 users: 19 to 32%), which is worse than the study's emulations of three days (12.5%). The gain over one centralized adapter comes from
having eight adapters, since the two centralized baselines differ by 27% too. No larger model was measured.

## Why Portuguese lags

**The limit on a phone's copies of a phrase** ([memorization.md](memorization.md)), in a locale with 8 phones. Every Portuguese message has a hashtag, mostly one of six television programmes.
`#MasterChefBR` is in 991 of 2,968. Centralized training sees every copy. A phone trains on four, until the model has learnt the phrase from other phones, and there are too few of those.

| Loss of the one held-out user, nats a token | 329 tokens in hashtags | The other 1,108 | Perplexity |
| --- | --- | --- | --- |
| Base model | 7.76 | 6.60 | 956.3 |
| Centralized | 2.25 | 5.11 | 86.0 |
| The locale's run | **3.65** | 5.12 | 119.1 |
| The same with `samples.max_phrase_repetitions = 0` | 2.38 | 5.20 | 95.3 |

The whole gap is in the hashtags, and it closes without the limit. The other tokens are then 0.09 nats worse, which I did not explain. To one phone such a phrase looks like a secret, so the limit stays.
Its cost should fall with more phones in a locale; that is not measured.

## The rest of the gap is not explained

Portuguese is 0.8 of the 3.6 points. Italian, the next worst, in runs of its own with one shard, once each:

| Italian | Perplexity | Against centralized (155.5) |
| --- | --- | --- |
| Among the eight runs | 164.7 | +5.9% |
| Without the limit on copies | 165.0 | +6.1% |
| Without that limit, and with `--codec none` | 162.2 | +4.3% |
| With the limit and the codec, and `steered` arrivals instead of nights | 179.6 | **+15.5%** |

So neither the limit nor compression is the main cause there. What remains is the optimizer and the order. A round of such a run is one step, so it has one user's messages, where the baseline's
steps mix all users. That is a guess. The last row is a warning: a run of 260 steps whose 23 phones all train at once had 60 rounds of the phone stream, against 145, and a shard staleness of 1.3, against 0.7.
But the second row had 77 and 1.3 with no loss, so these do not explain it.

## A wrong baseline

The first comparison found Portuguese *better* than centralized training, 119.7 against 123.2. `--mode shuffled` ran the whole model in bfloat16, which
[corrupts the attention of small Pythia models](model-precision.md). Arabic gave it away, with 36.5 against the run's 26.8. In float32 the two baselines are 86.0 and 26.2.
That mode now uses float32. Earlier comparisons of distilgpt2 and pythia-1b with centralized training had the bfloat16 baseline, and may understate the gap. They were not repeated.
