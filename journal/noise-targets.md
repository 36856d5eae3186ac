# Noise targets of the calibrated codec

## Problem
Which precision does each tensor need, in each epoch, for perplexity within 1% of uncompressed training?

All runs use `benchmarks/in_process.py`: distilgpt2, packed, 5 epochs, about 140,000 tokens, with 50,000 held-out tokens of other
users. Bits are per value of one tensor, summed over the epochs, with adapter traffic; uncompressed is 334.6. A row is one seed unless it shows two.
Two seeds of one setting differ by up to 0.25%, so smaller differences mean little. The optimizer changed between the tables, and each has its
own baseline. Frozen phone adapters cost 4.1%.

## Two false starts
The first sweep, 22 runs, ran on unstable optimizer defaults and measured only their noise. It did show that unstable training is
expensive: the activation's residuals took 2.9 bits instead of 0.75.

In the second every variant was about 2.8% worse than the baseline, whichever tensor was made finer. Fixing one bug, together
with new optimizer defaults, halved that. The shard stores `softmax(h Wᵀ) W` in compressed form, and I had set its noise relative to its own energy, most of which is the head's mean row. The
noise now follows the head gradient's. Compressing one tensor at a time from the start would have found it sooner.

## One tensor at a time
| Compressed | Bits of that tensor | Perplexity |
| --- | --- | --- |
| Adapter gradient and sync | 1.17 | +0.0% |
| Head gradient at 0.2, predicted on later visits | 0.88 | +0.0% |
| The same with the final hidden state at 0.5 | 0.83 | +0.1% |
| Cut gradient at 1.5 | 0.69 | +0.1% |
| Activation: keyframe at 0.02 nats, residuals at 0.03 | 1.43 | **+1.5%** |
| Activation: a new keyframe in every epoch at 0.02 | 5.5 | +0.8% |
| The same, unbiased | 6.8 | +0.2% |
| Activation: 0.005, then 0.007 | 3.05 | +0.4% |
| Activation: **0.02, then 0.01** | 2.26 | +0.4% |

I had assumed that the gradients were delicate and that the error bound was enough for the activation. It is the opposite. I had also assumed that
a fine keyframe followed by nearly empty residuals is best. But white noise in the activation is almost harmless, while the adapters' change that a residual
leaves out is the same in every batch, and acts like stale weights. So the later visits get the finer target, and the first epoch, whose precision is
lost to that change anyway, a coarse one. A run of one epoch uses the finer target: at 0.02 it lost 1.1%, and at 0.012, 0.7%.

## Other ways to spend the activation's bits
All tensors compressed, head gradient at 0.3, cut gradient at 2.

| Activation | Its bits | Perplexity |
| --- | --- | --- |
| 0.02, then 0.01 | 2.3 | +0.9%, +0.7% |
| Unbiased keyframe at 0.02, then 0.03 | 1.7 | +1.4% |
| The same, with a low-rank layer in every visit | 1.8 | +1.4% |
| Unbiased keyframe at 0.013, then 0.02 | 2.0 | +1.0% |
| Unbiased keyframe at 0.02, then 0.012 | 2.5 | +0.6% |
| At the error bound until epoch 4, then 0.01 | 2.0 | +0.9% |
| At the error bound until epoch 3, then 0.01 | 2.1 | +0.8% |

They lie near one curve, so the simplest stays. I also let the phone remember its keyframe's error and leave it out of the residual's target, so
that all bits went to the change (commit faab3ca, with the unbiased keyframe). It lost: +1.1% at 2.0 bits, where the plain scheme had +0.8% at 1.9.

Measured on recorded activations, at equal noise:

| Change to the residuals | Activation's bits over 5 epochs |
| --- | --- |
| Choose between keyframe and residual after the low-rank layer, not before. The first epoch's change is 54% of the norm, but 94% of it has rank 8. | 1.79 to 1.49 |
| Reuse the keyframe's row rotations | 1.380 to 1.363 |
| Keep a component at 4 times the noise edge instead of 1.6 | 1.40 to 1.35 |
| Rank limit of 16, 32 or 64 | no difference |

## The defaults
| Activation | Head gradient | Cut gradient | Hidden state | Bits | Perplexity |
| --- | --- | --- | --- | --- | --- |
| 0.014 | 0.25 | 1.5 | 0.5 | 4.35 | +0.8%, +0.8% |
| 0.01 | 0.25 | 1.5 | 0.5 | 4.64 | +0.7%, +0.8% |
| 0.007 | 0.25 | 1.5 | 0.5 | 5.01 | +0.6%, +0.7% |
| 0.01 | 0.17 | 1 | 0.5 | 5.69 | +0.4% |
| **0.008** | **0.2** | **1.5** | **0.5** | 4.99 | +0.6%, +0.4% |
| 0.008 | 0.3 | 1.5 | 0.5 | 4.87* | +0.6%, +0.7% |
| 0.008 | 0.2 | 3 | 0.5 | 4.46* | +0.8%, +0.9% |
| 0.008 | 0.2 | 1.5 | 0.25 | 5.22 | +0.4% |
| 0.008 | 0.2 | 1.5 | 0.7 | 4.90 | +0.7% |

\* With a finer adapter sync, which adds 0.13 bit.

The cheaper rows pass too, but within the seeds' noise of the limit. The hidden state costs only 0.04 bit, so a coarser one saves nothing. At 0.5 the phone's
own loss is 1.2 to 1.8 nats too high.

With the defaults, single messages cost +0.5% at 5.4 bits, and +0.4% at 5.9 on SmolLM2-135M. With 8 phones active at a time, so that a phone's epochs are close
together, packed samples cost +0.6% at 4.4 bits.

## Targets that follow the round size: no
I expected larger rounds to average more noise away. With 4 times the text, 3 epochs, and rounds 2.4 times as large, the defaults cost +0.25%, but
doubling the cut gradient's noise cost +0.7% and doubling the head gradient's +0.6%. That is no less than in the small run. A larger round averages the
gradient's own sampling noise just as much, so the ratio of the two stays. The targets are constants.

Skipping the cut gradient in random steps was not built. At about equal bits it adds more variance than a coarser unbiased code, whose cost already falls with the
inverse of its noise energy: a quarter of the steps at noise 1.5 has the energy 12, and all steps at noise 3 have 9. A low-rank prediction of the cut
gradient from the previous visit was not built either: the earlier copy is mostly noise.

## pythia-1b misses 100x
With the same defaults, one real pair of runs gave 79x at +0.35% perplexity. The target needs 21% fewer bytes. The activation's later visits are 36% of the traffic,
and that run's learning rate was about twice the model's default, so the default rate should leave less change to code; this was not measured. The spare accuracy suggests
that coarser targets could also reach 100x. One seed was too little evidence for a rule that depends on the model's size.
