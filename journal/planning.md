# `plan` measures a short real run

## Problem

Nothing told an operator what a run would cost. The goal is an estimate within 25% of two real runs that it was not tuned on.

## Options

| Option | Outcome |
| --- | --- |
| Formulas from the model's shape | Rejected on paper. An entropy coder's bytes follow the text and the model's calibration, and every change of the codec would outdate the formulas. |
| Steps in one process, with `training/step.py` | Rejected on paper. It needs its own optimizer loop, since residuals follow the adapters' change, and models of TLS, audits and the store. |
| **A `simulate` of a few phones, with the fleet's coding** | Chosen. `assumed_tokens_per_weight` already gives a small run a large one's noise targets, and the records already have the bytes and processor times. |

It trains 16,384 tokens an epoch, on up to 32 phones that are quantiles of the fleet's sizes. A large phone is cut to a quarter of that, and selected more often in proportion. That takes
about 90 s with pythia-14m or distilgpt2, and 12 minutes with pythia-1b, once the package is calibrated. Everything scales by tokens, except:

- Adapter gradients and syncs. Every measured step has one. A fleet's steps share them, up to 2.75, if `plan_rounds` gives large enough rounds.
- Dictionary pages, which stop growing.
- The log, which grows by steps and rounds.

## Against real runs

All are `simulate` with nightly arrivals and the codec of b6116c56, once each, on a heavily loaded Zen 5 machine. The rules were first written against [pythia-14m on eight languages](locale-runs.md).
A cell is the estimate's error with the final code, 1cd70d52.

| | A | B | C | D |
| --- | --- | --- | --- | --- |
| Model, text | distilgpt2, forum | pythia-70m, packed chat | distilgpt2, packed chat | distilgpt2, chat |
| Phones, epochs | 70, 2 | 120, 4 | 3 full ones, 2 | 100, 3 |
| Tokens; times the measurement's | 276,000; 9 | 810,000; 15 | 379,000; 16 | 198,000; 4 |
| Used for tuning | See below | See below | **Yes**, the pages | **No**: it ran after the last change |
| A phone's training bytes | 1.23 MB: +4% | 1.20 MB: -1% | 34.1 MB: +11% | 0.579 MB: -3% |
| Its processor time in steps | 3.13 s: +17% | 3.29 s: +9% | 104 s: +7% | 1.39 s: +5% |
| The same estimate against all time of the fleet's processes | +2% | -9% | **-27%** | -19% |
| The shards' processor time | 308 s: +15% | 743 s: +5% | 596 s: **-25%** | 233 s: -7% |
| Peak of the references | 217 MB: -15% | 240 MB: -5% | 213 MB: -17% | 77 MB: +3% |
| Peak of the ledger | 135 MB: **-27%** | 108 MB: -4% | 101 MB: -11% | 119 MB: +11% |
| Both | -20% | -5% | -15% | +8% |

The download is exact, since `plan` builds the package. The first estimates of A and B were made before those runs. In the order of the rows, they erred by +4, +8, -6, +5, -2, -14 and -7%,
and by 0, +1, -16, -1, -3, -27 and -10%. No constant was fitted to either, but repeating their estimates led to the last two corrections below.

[The real pythia-1b run](where-the-time-goes.md) had the coding of 40,000 phones, on other machines. `plan --model EleutherAI/pythia-1b --epochs 5 --pack --phones 40000` on 32 phones of the same corpora:

| | `plan` | Measured |
| --- | --- | --- |
| A phone's bytes; for training | 126.9 MB; 52.3 MB | 123.2 MB; 48.5 MB |
| Its processor time | 11 minutes | **18 minutes** on this processor, for a whole process with the finest coding. 26 on cores with under half the int8 rate. |
| A shard's tokens a processor second | 121 | 40 to 62 on those slower cores |
| Shards of 8 cores, for 5 nights of 6 hours | 204 | Not measured |
| References; the ledger | 4.4 TB; 4.5 GB | Not measured |

So the phone's time misses that check by 39%. `plan` counts only the steps' computation, and not the download, the decoding, the database or TLS. I did not measure how much of the difference those are.

## Corrections

| Wrong assumption | What showed it | Now |
| --- | --- | --- |
| References grow with the tokens. | C was overestimated by 45%. Over half of a short phone's bytes in the store are pages, and those are merged. | Pages count for at most 10,000 tokens of a phone. The 1B estimate fell from 9.1 to 4.4 TB. |
| Dividing a pass among cores costs nothing. | On 8 loaded cores, A's measurement took 68 processor seconds, against 38 on two. | One core for each pass, as on a busy shard. C's real shards did divide theirs, which is probably its -25%. |
| The store's final size is its size. | Two measurements of A ended at 115 and 56 MB. Garbage stays for 10 to 20 s, so it follows the speed. | The peak. It still varies, but a large run's references dwarf it. |

## Not checked

- **Shards and nights are arithmetic on the processor time.** They assume shards at 60% load for `--night-hours` a day. Real shards had 41 to 77%, and no run has lasted real nights.
- No compared run has over 120 phones, or 16 times the measurement's tokens, except the 1B one with 115 times. The log's growth in a large fleet is not compared with anything.
- Private runs and GPU shards are refused. Evaluating phones are not counted.
