# The main job at 0.5.0, against earlier versions

    CHECKOUT/.venv/bin/python -m benchmarks.speed.main_job --data TRAIN.jsonl --eval-data HELD_OUT.jsonl --seed SEED

distilgpt2 trains 3 epochs of 48 random users of the forum corpus over a 4G link, with each commit's default settings.
Stock PEFT scores every adapter on the same held-out tokens, so the perplexities are comparable. Two commits ran alternately
on an otherwise idle virtual machine with 32 AMD EPYC cores (AVX2), with seeds 1 to 3. An untimed run of 4 users preceded them,
so the model download and the calibration are not timed.

## Against the first version

| Seeds 1, 2, 3 | 7e5f128 | 6885e0c4 |
| --- | --- | --- |
| Trained tokens | 303,984 | 322,059 |
| Training traffic of a phone, MB | 16.65, 16.81, 16.67 | 1.50, 1.52, 1.52 |
| Its download, MB | 214.2 | 21.4 |
| Perplexity | 73.07, 73.11, 72.80 | 60.68, 60.60, 60.53 |
| Training, s | 437.6, 407.7, 425.8 | 109.7, 103.7, 97.4 |
| Step latency p50, s | 6.7, 6.5, 6.6 | 4.1, 3.9, 4.0 |
| Step latency p99, s | 22.6, 20.6, 20.9 | 13.0, 13.2, 12.8 |
| Processor time of the command, with scoring, s | 2,873, 2,475, 2,371 | 2,510, 2,542, 2,399 |

By the medians, training sends 11 times fewer bytes and takes a quarter of the time, at a 17% lower perplexity.
**The processor time did not fall**: its median is 1.4% higher, within the first version's range, for 6% more tokens.

The first version truncates long messages, so it trains fewer tokens. Its training defaults were [untuned](baseline.md),
so the difference in perplexity is no evidence about a codec.

## Against 0.4.0

The last three pairs have other users (`--user-seed` 11 to 13), on whom [the weight of large phones](dominant-phones.md) was not tuned. Each cell has cb0ce1d, and then 083ccc45.

| Seed, user seed | Tokens | Perplexity | Change | Training MB of a phone | Training, s | Step's p99, s | Processor time with scoring, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 0 | 322,000 | 58.90, 59.05 | +0.3% | 1.56, 1.49 | 113.6, 96.6 | 13.8, 10.6 | 2,765, 2,270 |
| 2, 0 | 322,000 | 58.66, 59.40 | +1.3% | 1.56, 1.49 | 117.7, 93.2 | 13.1, 11.1 | 2,707, 2,357 |
| 3, 0 | 322,000 | 58.82, 59.38 | +1.0% | 1.53, 1.53 | 120.2, 104.0 | 12.0, 12.2 | 2,669, 2,459 |
| 4, 11 | 295,000 | 58.89, 59.28 | +0.7% | 1.53, 1.44 | 111.4, 83.0 | 14.7, 10.4 | 2,591, 2,253 |
| 5, 12 | 358,000 | 57.79, 58.26 | +0.8% | 1.75, 1.69 | 122.8, 107.5 | 15.2, 13.1 | 2,863, 2,650 |
| 6, 13 | 197,000 | 61.18, 60.57 | -1.0% | 1.03, 1.01 | 88.2, 67.1 | 12.3, 11.2 | 1,881, 1,712 |

**Perplexity is still higher in five of six pairs**, by 0.5% on average, with a standard error of 0.3%. Its cause is unknown. Training takes 12 to 25% less time, and sends up to 5% fewer bytes.
The download is 21.4 MB in all runs. No run waited more than 12 s for the host, so cb0ce1d is faster here than in the next table.

## Against 0.4.0, without a weight for large phones

| Seeds 1, 2, 3 | cb0ce1d | f0d26214 |
| --- | --- | --- |
| Trained tokens | 322,062 | 322,059 |
| Training traffic of a phone, MB | 1.57, 1.57, 1.55 | 1.51, 1.50, 1.53 |
| Its download, MB | 21.4 | 21.4 |
| Perplexity | 58.87, 58.77, 58.72 | **60.12, 60.82, 60.54** |
| Training, s | 155.6, 142.8, 121.0 | 105.5, 96.9, 99.5 |
| All of `simulate`, s | 168.1, 154.7, 132.2 | 122.7, 113.9, 116.1 |
| Step latency p50, s | 5.1, 5.1, 4.7 | 4.2, 4.2, 3.9 |
| Step latency p99, s | 16.6, 13.6, 13.7 | 12.0, 13.6, 12.5 |
| Processor time of the command, with scoring, s | 2,883, 2,862, 2,717 | 2,605, 2,448, 2,425 |
| The virtual processors' wait for the host, s | 40, 26, 4 | 30, 11, 3 |

**That commit is worse in perplexity, with every seed: by 2.1%, 3.5% and 3.1%.** The ranges do not overlap, and the three runs of 6885e0c4 above agree.
The [last section](#the-cause-of-the-higher-perplexity) has the likely cause.

So its gains are not at equal accuracy. By the medians, it sends 4% fewer training bytes, and takes 30% less time to train and 14% less processor time.
In the third pair, which waited least for the host, training is 18% shorter. The ranges of p99 touch, so they show no clear gain.
Before training starts and after it ends, `simulate` takes 17 s, against 11 to 13 s.

## The cause of the higher perplexity

The three largest of the 48 users have 30%, 20% and 10% of the text, and the largest trains alone at the end. 0.4.0 weighted a phone down
above 10% of the recent tokens. The [stateless rules](update-weights.md) deleted that window. One run each with seed 2, on a loaded Zen 5 machine:

| | Perplexity |
| --- | --- |
| cb0ce1d | 58.97 |
| cb0ce1d with `MAX_PHONE_SHARE = 1.0` | 59.83 (+1.5%) |
| a74ae211 | 60.14 (+2.0%) |
| Its versions 224 and 256, of 297 | 59.99, 59.84 |

So the limit on a phone's share explains about three quarters of the difference in these runs. The rest is within the spread of the seeds.
The last 73 rounds gain nothing. **Wrong guess:** that the limit mattered only for unsteered runs. The emulations that justified its deletion
(-0.1% against 0.4.0) did not have this population. The runs had different loads, which also changes the order of steps.

[dominant-phones.md](dominant-phones.md) has the rule that replaced the window.
