# The `svd` codec

## Problem
The scheme of SplitLite (arXiv 2608.23018) sends a full first epoch, then each sample's residual at rank 2r for
activations and 4r for gradients. It promises no error bound, and a typed message has fewer tokens than the rank.

## Design
- The residual of the whole batch is factorized, so short messages share a right factor.
- Each sample's rows are divided by a step that is proportional to its error budget. One quantizer then serves all
  samples, and a sample with a small norm is not drowned by the others.
- The first plan was to raise the rank from 2r or 4r until the bound holds. Instead, the encoder computes four times that
  rank once, and keeps the rank that minimizes the estimated bits of the factors and of a dense remainder. That needs one
  factorization, and gives rank 0 for a few rows, where a right factor is as large as the rows.
- Samples that are still outside their bound get the remainder, and a finer step until they are inside. If the result is
  not smaller than a keyframe, or fails the final check, a keyframe is sent.

## Error bounds
`benchmarks/in_process.py`: distilgpt2, packed, 58,000 tokens, 5 epochs, rounds of 2,048 tokens with nothing stale, a
learning rate of 0.003, seed 0. Two seeds of `none` differed by 0.05%. `none` sends 1,848 MB.

| Gradients | Activation | Final hidden | Gradient | MB | Perplexity against `none` |
| --- | --- | --- | --- | --- | --- |
| Truncated | 0.05 | 0.004 | 0.1 | 551 | +3.4% (seed 1: +3.7%) |
| Truncated | 0.1 | 0.004 | 0.1 | 537 | +4.2% |
| Truncated | 0.05 | 0.01 | 0.1 | 530 | +3.4% |
| Truncated | 0.05 | 0.004 | 0.2 | 545 | +13.2% |
| Unbiased | 0.01 | 0.004 | 0.1 | 591 | +0.3% |
| Unbiased | 0.02 | 0.004 | 0.2 | 567 | +0.3% |
| Unbiased | 0.02 | 0.004 | 0.4 | 560 | -0.1% |
| Unbiased | 0.02 | 0.01 | 0.2 | 550 | +0.2% |
| Unbiased | 0.05 | 0.01 | 0.1 | 542 | +0.7% |
| Unbiased | 0.05 | 0.01 | 0.2 | 529 | +0.6% |
| Unbiased | 0.05 | 0.01 | 0.4 | 521 | +0.4% |

The two groups ran with slightly different optimizer defaults, and each is compared with its own baseline.

**Wrong guess: that a tight bound makes truncation harmless.** Its cost grows with the square of the bound: 3.4% at 0.1,
and 13% at 0.2. A likely cause is that a sample whose head gradient changed by less than the bound keeps its old gradient,
so training goes on correcting an error that is already corrected. With subtractive dither on the remainder of every
sample, a bound four times as wide costs nothing measurable, and no more bytes.

The defaults are 0.03, 0.01 and 0.3. The 16-bit first epoch caps the ratio at 5 over 5 epochs, so finer tuning has little to
gain. The remainder is not exactly unbiased: the dither has 256 values, and a sample that misses its bound by chance is
rounded again with a finer step.

## Cost
A reference is replayed from its keyframe on every visit, so the time grows with the chain. Over 5 epochs the codec takes a
third of a distilgpt2 step's processor time, both sides together. Keeping decoded tensors would avoid that, at several
times the storage.
