# Sampling the head's second product

## Problem

An evaluation of the head is two products with the vocabulary matrix: the logits, and `softmax(logits) W`. Over three epochs that was 52% of a
distilgpt2 step, and about a quarter of a pythia-1b shard's time once its blocks used int8. The second product could not use int8, because rounded rows
do not cancel the labels' rows ([int8-products.md](int8-products.md)).

## Design

The gradient is `softmax W - W[label]`, and the label is itself one sample of that softmax. So 256 further samples add at most 1/256 to the variance. A token
of probability `p` is selected with probability `min(1, 256 p)`, and `embedding_bag` sums the selected rows. Likely tokens stay exact, and so do the rows, which lets the
logits use int8. The weights are normalized to a sum of 1, which biases a rare token's probability by about 1/256 of itself.

- The BOS row counts once for each sample of a batch, so it gets 64 times as many samples.
- The seed is a checksum of the hidden state. With a fixed seed, a token below `1 / (256 * rows)` might never be selected, and nothing would lower its logit.
- A row's logsumexp is known only after the last tile. Keeping all logits would take 100 MB. Instead each tile keeps the candidates under a lower bound, the larger
  of its own logsumexp and the first tile's.

## What each part gains

Microseconds a row for the loss gradient of about 860 rows of chat, on one busy Zen 5 core, and the gradient's relative error against float32:

| Head | distilgpt2 | SmolLM2-135M | pythia-14m | Error |
| --- | --- | --- | --- | --- |
| float32 | 1,198 | 852 | 285 | |
| bfloat16 | 622 | 479 | 143 | 0.4 to 0.7% |
| Sampled | 368 | 292 | 117 | 2.2 to 2.5% |
| Sampled, int8 logits (chosen for shards) | 279 | 243 | too narrow | 2.4% |

The sampling kernel takes about 45 of those microseconds: 22 for the exponentials and the scan, and 16 ns for each candidate. Explicit vectors instead of numba's
automatic ones changed nothing measurable, and neither did replacing a variable shift by a product.

## Paired runs

`python -m benchmarks.accuracy.emulation`, seeds 1 to 3, on users split from the training files. In the first two rows every head was sampled, the phone's too, without int8 logits.
The emulation builds the shard's head from the phone's, so it no longer samples. For the last row it was changed to use a shard's head.

| Run | Perplexity against the dense head | Bytes |
| --- | --- | --- |
| distilgpt2, four languages, 139,000 tokens an epoch, default codec | +0.30, +0.11, -0.19% | **+1.6, +1.2, +1.9%** |
| SmolLM2-135M, chat, 67,000 tokens an epoch, codec `none` | +0.07, -0.18, +0.04% | equal |
| The same with 41,000 tokens and two seeds: only the shard samples, with int8 logits (chosen) | -0.19, +0.02% | |

## Why phones do not sample

The guess that 0.1% more variance costs no bytes was wrong. In one more pair, the head gradient's frames grew by 5.4% and no other tensor's by more than 0.4%. The cause was not
isolated. Probably the codec predicts rows with equal labels from each other, and independent noise spoils that. Traffic comes before speed, so only shards sample. A real phone streams its head
and could not have sampled anyway.

The cost that remains is storage. The shard's references hold the sampled term that cancels the phone's softmax, and were 8% larger in that pair, of which 1% is the phone's frames. A dense cancelled
term would avoid this for an estimated 3% of a pythia-1b shard's time.

## The cancelled term has no int8 logits

The paired runs above never combined int8 logits with the codec's coarse hidden state. Together they [bias the gradient](gradient-bias.md).

## Not built

- One noise sequence for all rows of a batch. The codec could predict it, but its error would not average out over the rows.
- Logits for part of the vocabulary only. That is biased.
