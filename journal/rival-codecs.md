# Comparing with other schemes

## Problem
Published ratios count different things: some leave out the first epoch or the adapters, and none shares our model, cut or accuracy limit.

## Choice
Each scheme is written on the `Codec` interface and runs through the real cluster. A `sitecustomize` module replaces the codec factory in every
process, so the product needs no plug-in mechanism. Rivals get our adapter codec, at a weight error of 0.2: 16-bit adapters would be a sixth of their
traffic, and are no part of their idea. Their gradients are rounded stochastically, and the shard does not audit them.

A rival is now a codec of the registry, through an entry point, and gets the default adapter codec. docs/reference/compression.md has its runs under two streams.

## Tuning
`benchmarks/in_process.py`: distilgpt2, packed, 58,000 tokens of users outside the benchmark, 5 epochs, seed 0, with the adapter codec at a noise ratio of 0.15 and a weight error of 0.1.
`benchmarks/rivals/configurations.py` explains the names. The smallest setting of each scheme that was near the limit went on to the real runs (bold).

| Setting | Ratio | Perplexity against `none` |
| --- | --- | --- |
| `int8` | 2.1x | +0.6% |
| `int-6-10-4-3` | 2.8x | 0.0% |
| **`int-6-8-4-4`** | 3.0x | +0.5% |
| `int-5-9-3-2` | 3.4x | +2.2% |
| `int-4-8-3-2` | 3.8x | +4.4% |
| `aq-4-4-8-8` | 2.3x | +4.4% |
| `aq-2-6-4-3-first-8-10` | 3.8x | +6.8% |
| `aq-2-6-3-2-first-6-9` | 4.5x | +1.8% |
| **`aq-2-4-3-2-first-6-8`** | 5.1x | +2.3% |
| `skip-0.1-0-0.2-0.5-int` | 2.9x | 0.0% |
| `skip-0.2-0-0.1-0.3-int` | 3.5x | +1.9% |
| **`skip-0.1-0.03-0-0-int`** | 3.5x | +0.7% |
| `rank-16-128-128-64-first-10` | 3.5x | +0.3% |
| **`rank-16-64-64-32-first-10`** | 4.3x | +0.8% |
| **`frozen-6-9-3`** | 5.0x | +5.1% |

AQ-SGD's results are not monotonic in its bits, and its activation error reaches 5.7 in the real runs: a few dimensions set each row's range, and the change of
the first epoch is large. No setting of it that was tried has equal accuracy; one with more bits would approach `int8`. No setting that was tried passes 4.3x without
missing the limit, and the default codec is more than ten times smaller than any of them.

## With row prediction
At b6116c56. The real runs are a **stand-in** for the 1B job: distilgpt2 with 16-bit weights, four phones of 64 full samples (chat and `forum`), 5 epochs, and the coding of that size.
Each is one run of `benchmarks.traffic`, so changes under 1% are noise. `benchmarks/results/traffic_joined_phones.jsonl` has the records.

| Scheme | MB a phone, at the sockets | Perplexity against `none` | pythia-1b: MB of a full phone |
| --- | --- | --- | --- |
| `none` | 258.5 | | 5,362 |
| **`calibrated`** | **7.5** | +0.05% | **48.5** |
| `aq-2-4-3-2-first-6-8` | 51.9 | +1.4% | 1,035 |
| `rank-16-64-64-32-first-10` | 61.3 | +1.6% | 1,185 |
| `skip-0.1-0.03-0-0-int` | 80.7 | -0.06% | 1,637 |
| `int-6-8-4-4` | 88.6 | +0.1% | 1,800 |

In the last column, the first two rows are the [real runs'](where-the-time-goes.md#bytes-and-accuracy) training traffic. The rivals' are **extrapolated** to 64,000 tokens from the four tensors' frames of two emulated batches in 5 epochs.
They omit the adapters, keep the settings that were tuned on distilgpt2, and have no perplexity. Skipping may save more in a long run.

## Wrong guesses
- The first tuning used real asynchronous runs, before the optimizer's defaults were stable. Settings with more bits came out about 1% worse than those with
  fewer, which was noise. Tuning needs the deterministic trainer; only the final figures need the cluster.
- One SmolLM2 run with single messages ended 22% above its baseline. The first suspect was the lattice: training sees quantized phone adapters, and the export has the exact ones.
  On a converged run, 30% noise on the phone's weights changed the first token's loss by at most 0.05 nats, so it was not that. Under `none` too, the first token's loss jumps from 6 to 16 at the
  end of the warm-up while the other tokens are unaffected. Halving the learning rate only shortened the spikes. The fix keeps early adapters off the BOS row ([staleness.md](staleness.md)). All
  SmolLM2 runs were then repeated once: the three seeds went from +0.3%, +22% and -1.5% to +0.4%, +0.3% and +0.5%, and the packed baseline's perplexity rose from 19.37 to 19.53. The benchmark now records
  each run's largest gradient norm.
- The unseen text was measured twice, because a training default changed. The first time gave -1.1%, -1.5% and +1.8% on single messages, and +1.3%, +2.0% and -24% packed. Both times one
  packed run of `none` ended above 100 instead of near 79, so a run of 14,000 tokens is still not stable.
