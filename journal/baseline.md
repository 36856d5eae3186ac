# Baseline

Later versions are measured against commit `7e5f128137dc458954406352b744b63794789896`, the first that ran the main
job with `none` and `svd`.

    splittune simulate --model distilbert/distilgpt2 --data TRAIN.jsonl --eval-data HELD_OUT.jsonl \
        --phones 32 --shards 2 --epochs 3 --codec CODEC --link LINK [--pack] --output-dir DIRECTORY

The training data is the first 32 users of The Self-dialogue Corpus subset (4,138 messages, 58,727 tokens). The
held-out data is the first 40 messages of each of the last 30 users. Each run had an 8-core AMD EPYC virtual machine
to itself, and was run once.

| Samples | Codec | Link | MB per phone | Perplexity | Tokens/s | Step latency p50 / p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| single messages | base model | | | 71.26 | | |
| single messages | `none` | none | 32.94 | 40.17 | 2,103 | 2.9 / 13.4 |
| single messages | `none` | 4g | 32.98 | 41.27 | 598 | 11.2 / 16.1 |
| single messages | `svd` | none | 14.26 | 43.05 | 1,573 | 5.1 / 15.7 |
| single messages | `svd` | 4g | 13.85 | 41.20 | 1,165 | 5.1 / 17.1 |
| packed | base model | | | 106.81 | | |
| packed | `none` | none | 35.12 | 30.52 | 1,802 | 3.7 / 16.1 |
| packed | `none` | 4g | 35.14 | 30.41 | 542 | 10.7 / 17.1 |
| packed | `svd` | none | 15.12 | 30.57 | 1,361 | 5.2 / 22.3 |
| packed | `svd` | 4g | 14.89 | 30.29 | 1,070 | 4.9 / 19.2 |

The link cannot change the arithmetic, so the spread between the two links of a row (up to 4.5%) is run-to-run noise.
This commit's training defaults were untuned: eight rounds were in flight, and the shards clipped 25 of 216 honest
updates in one run. Its perplexities are therefore no evidence for or against a codec.

## Beside commit 9b100b7

The packed distilgpt2 data of `benchmarks/traffic` (110 phones, 169,000 tokens), 5 epochs, seed 0, no link throttle, and each
commit's default settings. The runs had different shares of one machine, so their times are not compared.

| Commit | Codec | MB per phone | Perplexity (base model: 112.29) |
| --- | --- | --- | --- |
| 7e5f128 | `none` | 49.24 | 31.32 |
| 7e5f128 | `svd` | 15.61 | 30.76 |
| 9b100b7 | `none` | 49.39 | 27.36 |
| 9b100b7 | `calibrated` | 0.95 | 27.43 |

The default now sends 16.5 times less than the baseline's best codec, at an 11% lower perplexity. The `none` rows show that the
perplexity is the training defaults' gain, not the codec's.

## The main table, measured twice

| Model | Samples | Commit 4545c8a | Commit 9b100b7 |
| --- | --- | --- | --- |
| distilgpt2 | packed | 53.6x, +0.26% | 52.3x, +0.15% |
| distilgpt2 | single | 48.9x, +0.42% | 48.4x, +0.30% |
| SmolLM2-135M | packed | 54.3x, +0.15% (2 seeds) | 53.2x, -0.03% |
| SmolLM2-135M | single | 52.1x, -0.03% | 50.7x, +0.17% |
| pythia-1b | packed | 98.9x, -0.38% | 99.5x, -1.28% |

All 13 `calibrated` runs were made at the second commit, and 6 of the 13 `none` runs; the rest did not fit the time. The small models' ratios fell by 1 to 3%.
In the first row, headers and refusals rose from 3.6% to 4.4% of the bytes, probably because these runs had fewer cores and their phones waited longer.
Its cut gradient grew by 10%, for a reason that was not found. pythia-1b's change of perplexity moved by 0.9 points on the same seed, so its
negative sign is no evidence that compression helps.
The runs read their codec profiles from a cache that was filled before commit 9b100b7. Whether a new calibration gives the same profiles was not checked.
