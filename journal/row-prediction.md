# Row prediction

## Problem
A phone's two uplink tensors were 517 of its 970 bytes a token on pythia-1b, and each batch was coded as if the phone had sent nothing before. Yet 64,000 tokens
of chat have about 6,100 distinct ones. The goal was about 170 bytes for both tensors, at no more noise.

An earlier study by a model predicted a keyframe's rows from all of the phone's decoded rows. At equal distortion that saved 38% to 75% of the activation and 21% to 61% of the
head gradient, and cluster means did best. It had exact phone weights and a profile fitted on real chat, charged indexes at fixed lengths, took 10 times the codec's time, and held 130 MB.

Unless stated, figures here are bytes a token on recorded pythia-1b tensors, with the real package and profile, at a data-rich run's noise. A phone has 500 full samples: `chat` joins
the largest users of the Self-dialogue Corpus, and `pt` the Portuguese users of `languages`. Each is one run of an uncommitted driver,
which `benchmarks.traffic.prediction` replaces. That one takes a file's users in order, and the exact hidden state. Times are processor times on one core of a loaded AMD EPYC (Zen 5).

## Result
Frozen adapters, 5 epochs, serialized frames, and no step in flight during another:

| Phone | Activation | Head gradient | Both | With 1 or 2 steps in flight |
| --- | --- | --- | --- | --- |
| `chat` | 312 to 181 | 171 to 78 | 483 to **259** | 264 (1) |
| `pt` | 421 to 201 | 250 to 66 | 671 to **267** | 275 (2) |
| 500 typed messages, 7 batches | 257 to 171 | 123 to 84 | 380 to **255** | 281 (1) |

The figures without prediction are of the first 16 batches. The activation's noise by epoch was 0.034, 0.025, 0.021, 0.016 and 0.012 nats. It is now 0.012 in all five.
The head gradient's is unchanged. **The goal of 170 is missed**: see [what is left](#what-is-left).

The adapters' change adds to the activation. No trajectory of 1B adapters was stored, so this is a stand-in: two trained adapters, scaled and mixed so that the activation
changes by 6%, 3%, 1.4% and 0.8% between epochs. `pt`, four of the first 16 batches:

| | Bytes by epoch | Sum | Noise by epoch, in thousandths of a nat |
| --- | --- | --- | --- |
| Without | 238, 65, 41, 56, 50 | 450 | 35, 25, 21, 15, 12 |
| With | 238, 5, 4, 2, 45 | 294 | 11, 14, 14, 15, 11 |

## What the dictionary holds
A prototype with the product's matrix code, `chat`, the activation at 0.013 nats, and 8,192 rows for each tensor unless stated. The first three kinds of page lag by one batch.

| Dictionary | Activation | Head gradient |
| --- | --- | --- |
| None | 263 | 172 |
| Each batch's worst-predicted rows, after its row rotations | 194 | 102 |
| The same without the rotations | 187 | 105 |
| The first, with 30% of the rows replaced by what the first predictor leaves | 202 | |
| Random rows | 193 | |
| Means of clusters within a batch | 179 | 97 |
| All rows of 40 batches (39,000 rows, over those batches) | 162 | 107 |
| Running means of clusters, joined at a cosine of 0.6 | 180 | 91 |
| At 0.8 | 160 | 75 |
| **At 0.86** | **154** | **75** |
| At 0.92 | 154 | 78 |
| At 0.86, with 4,096 rows | 183 for 175 (`pt`) | 77 |
| At 0.86, with 16,384 rows | 153 | |

I had designed, and announced, immutable pages of selected rows, because they need no versions. They cost 40 bytes more. The difference of two rows holds two contexts and two
quantization errors, and a row's difference from a mean only one. A tight cosine matters because it gives a frequent token one cluster for each common context.

So a page holds its batch's means with their counts, and a cluster's row is the weighted mean over the pages. Any subset of pages is then a dictionary, which makes a loss, a retry and a
pipelined step the same case. The decoder never builds the rows: it adds the pages' int8 rows directly. From four pages on, a step's page is their merge, which bounds the state at 24 to 30 MB.

## The search
40 batches of `chat`, against about 166 bytes. The product takes 120 ms a tensor, where the study took 900 to 2,200.

| Change | Activation | Kept |
| --- | --- | --- |
| One pass of candidates instead of two, at 60% of the time | 169 | no |
| Three passes, and a lower threshold for a predictor | 164 | no |
| Candidates from 128 columns instead of 256 | 168 | no |
| Selection on half of the columns | 169 | no |
| No gains for groups of columns | 166 | yes |
| Column weights from the tensor itself, not from the previous residual | 166 | yes |
| A mean that counts its past as at most 8 rows | 167 | as 24 |

Indexes and gains take about 6 bytes a token, and the residual's row rotations 5. Without those rotations the first prototype took 298 bytes instead of 187.

## What depends on what
Replaying a predicted frame in a later epoch would need the dictionary of its time. One deleted message would then cost every later batch a keyframe, and a shard would read a
phone's history. Instead both sides round the decoded activation into a snapshot, and the shard stores `g - e(h')` in place of the head frames.

| For each batch, `chat` | Before | Now |
| --- | --- | --- |
| Reference on both sides, without cut gradients | 490 bytes a token | 865 (`pt`: 1,030) |
| On the shard only | not measured | 600 (`pt`: 730) |

The snapshot adds 4.7% to the noise of later visits, and the table of results includes that. A page holds rows of many batches, so any deletion discards all pages. That costs no keyframe.
A phone writes about 7 MB of pages in each first visit. Encoding the activation peaks at 45 MB of temporary arrays instead of 42. It was 79 until the snapshot was coded in bands of columns.
A merge briefly holds the new page and its encrypted form, 17 MB each, beside the old pages.

Both sides need the same bits. Plain loops may be fused on Arm, so each factor is rounded until the product of value, factor and scale is exact in float32. Fused and unfused sums then agree.

## One precision at once
A layer that refines an activation codes quantization noise, which nothing predicts. With prediction the keyframe therefore has the target of the middle of the last epoch. Later visits
send the low-rank layer against that target, because a change that is left out acts like stale weights, and a dense layer only against the schedule.
A phone that runs all its epochs early in a run pays for precision that it did not get before.

The head gradient's minimum rate would have cancelled the whole gain. It exists to lower the noise of repetitive gradients, so the encoder now measures the noise that it gives without prediction,
in 70 ms, and codes the residual at that.

## Time
Milliseconds for one batch of `chat` in 5 visits, without the cut gradient. "Without" already stores the label term, which saves the shard about 150 ms in each later visit.

| | First activation | Later activations | Head gradient | Pages | Label term | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Phone, without | 468 | 1,811 | 230 | | | 2,509 |
| Phone, with | 700 | 1,568 | 458 | 18 | | 2,744 |
| Shard, without | 146 | 776 | 147 | | 898 | 1,967 |
| Shard, with | 255 | 802 | 157 | 18 | 995 | 2,227 |

With changing adapters the phone's activations took 2,100 instead of 2,300, and the shard's 940 instead of 810. So the phone's codec takes 1% to 9% longer, which is at most 1.5% of its estimated total.
A third of a later visit is the product that measures the samples' errors. A bound from the coefficients could usually replace it, but the reported error would no longer be exact.

## Accuracy
Paired emulations of pythia-14m on `languages`: 220 phones, 3 epochs, 2 million tokens, the 4,096 most frequent tokens only, exact phone weights and a data-rich run's noise.
Both runs of a pair store the label term, so "without" is the earlier coding but for that.

| Seed | Held-out loss without | With | Perplexity | Activation's bytes | Head gradient's |
| --- | --- | --- | --- | --- | --- |
| 1 | 4.4753 | 4.4736 | -0.17% | 69.8 to 71.3 | 18.6 to 13.6 |
| 2 | 4.4787 | 4.4769 | -0.17% | 69.8 to 71.5 | 18.6 to 13.7 |

`benchmarks.traffic.prediction_bias` on pythia-70m with random adapters: the last two of 9 batches of 14 users. Errors of the whitened adapter gradient are in percent of one batch's energy.
The bias is the mean product of different users' errors, and the last column that of one user's two batches, which would show correlated errors of equal tokens.

| Tensor | Prediction | Bytes | Shard's error | Its bias | Phone's error | Its bias | Same user: shard, phone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Activation, epoch 1 | no | 124 | 75 | -0.12 ± 0.23 | 84 | -0.10 ± 0.27 | 0.3, 0.8 |
| | yes | 130 | 37 | -0.08 ± 0.15 | 28 | 0.04 ± 0.13 | -0.2, 0.3 |
| Activation, epoch 3 | no | 24 | 50 | -0.06 ± 0.12 | 61 | 0.06 ± 0.14 | 0.5, 1.3 |
| | yes | 0 | 39 | 0.01 ± 0.17 | 32 | 0.02 ± 0.15 | -0.6, 0.4 |
| Head gradient | no | 82 | 5.2 | -0.01 ± 0.02 | 4.9 | -0.01 ± 0.02 | -0.1, -0.1 |
| | yes | 44 | 4.6 | -0.01 ± 0.02 | 4.6 | 0.00 ± 0.02 | 0.0, 0.0 |
| Cut gradient | no | 12.2 | | | 260 | -0.05 ± 0.33 | 0.4 |
| | yes | 14.4 | | | 219 | 0.09 ± 0.32 | -0.1 |

Every error is lower, and no bias is visible. But the activation's standard errors are as large as the biases that the study found at 1B (0.02 to 0.3), so this probe excludes only a large one.
The cut gradient's row weighting cannot use a residual's rotations, and uses groups that the phone sends. At equal bytes times error it takes 18% more bytes.
Prediction is now the default. [The pythia-1b runs with it](compression-gate.md#finer-frames-and-a-finer-package) also had other changes.

## Typed messages, at the sockets
`benchmarks.traffic.reference_job --typed` with distilgpt2, 3 epochs, 16-bit weights and data-rich settings, one run each. Release 0.4.0 also has other training rules and a torch runtime.

| Phones | Release | Training bytes a phone | Activation, bytes a token by epoch | Head gradient | Perplexity | Phone's seconds, of which codec |
| --- | --- | --- | --- | --- | --- | --- |
| 2 of 500 messages | 0.4.0 | 4.94 MB | 78, 45, 46 | 71 | 35.97 | 16, 5.8 |
| | With prediction | 4.53 MB | 105, 19, 38 | 51 | 36.31 | 58, 10.1 |
| 8 of 10 messages | 0.4.0 | 187 kB | | | 59.34 | 0.8, 0.19 |
| | With prediction | 189 kB | | | 59.73 | 1.5, 0.17 |

The goal was a third less with 500 messages, and no more with 10. The first saves 8%, and the second, whose single batch uses no dictionary, takes 1% more.
The adapters of so small a run change enough to undo the first visit's precision, and the other payloads are 40% of the bytes. Both perplexities are 0.7% to 0.9% higher, one of them without any
prediction; single runs on 100 held-out messages cannot say why. Most of the added processor time is outside the codec, in the NumPy model with 16-bit weights.

## What is left
The study's floor of 7 to 8 MB is about 120 bytes a token for everything. The activation is the distance from it.

- **The basis.** The profile decorrelates whole rows of the exact model on generated text, and not residuals of the package. On the residuals' covariance, the Gaussian rate is 281 bytes
  in the profile's basis, 263 in that of the other phone, and 190 in the phone's own (`pt`: 274, 239, 165). The last is fitted to the same rows, and a phone's own basis would need an identical
  eigendecomposition on both sides. A profile that is calibrated on residuals, with the package and one locale's text, should get a part. The head gradient gains nothing from another phone's basis.
- **The last epoch's dense layer**, 45 bytes, lowers the noise from 0.015 to 0.011 nats. Omitting it would keep the mean over the epochs far below the old one, but not the last epoch's.
- **The adapters' change** is not predicted across batches. On pythia-14m it is so large that prediction saves nothing of the activation.
- **The head gradient's noise** causes a third to a sixth of the activation's error in the study's probes. Moving bytes between them was not tried.

Sending `g - e(h')` instead of `g` would make the rows of equal labels identical. It was not built: that is one row for each distinct label, an exact substitution cipher of the text.

Overhead has little to give. A real distilgpt2 run took 0.9 kB a step for TLS, HTTP and admission, and 1% of the uplink for audits. That extrapolates to 0.5 MB, or 8 bytes a token, for the 1B job.
The earlier 45 bytes came from runs so short that one audit and the phones' probes dominated.

## What it reveals

pythia-1b, 12 batches of 1,024 tokens, one phone each of chat and of Portuguese tweets:

| Who | Measure | Without prediction | With it |
| --- | --- | --- | --- |
| Shard | Pairs of rows in one cluster that have equal tokens | | 98% to 99.9% |
| Shard | Pairs of equal tokens that share a cluster: activation, head gradient | | 20% and 59%, 75% and 85% |
| Network | Correlation of a step's size with its share of tokens that are new to the phone | 0.16, 0.35 | 0.98, 0.98 |
| Network | Size of a batch that repeats an earlier one, against that of recent batches | 95%, 106% | 37%, 43% |
