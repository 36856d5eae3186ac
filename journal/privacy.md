# Privacy: what the uplink reveals, and what mitigations buy

## Problem
No text leaves a phone, but the base weights are public, so a shard's operator can compare tensors with those
of known tokens. The question was whether a cheap change would allow a claim of privacy against the operator.

## Probes
- **Cut activation:** each token's prototype is its activation directly after BOS. A row is classified by
  Mahalanobis distance with a unigram prior; the covariance and prior come from 12 batches of other text.
- **Head gradient:** a row is `softmax(h W^T) W - W[label]`, and the shard knows `h`. The same classifier runs
  on the difference, with the rows of `W` as prototypes.
- **Adapter gradient:** tokens are ranked by alignment with the 8 rows of the first LoRA matrix's gradient.
  With 1,024 tokens in 768 dimensions this is weak: 32% against a control of 19% without compression (cut 5),
  and about 20% against 13% with it. The shard's own adapter gradient was not probed.

The first control shifted the predictions by half of the rows. Samples of equal length aligned their EOS
tokens, which gave 25% on random text; it is now a random permutation.

All figures are from `benchmarks/privacy_mitigations.py` on distilgpt2 (6 blocks) with the `calibrated` codec,
3,550 tokens of The Self-dialogue Corpus (Fainberg et al. 2018), and one seed. Recovery is a lower bound: no
probe uses a language model or checks its guess with a forward pass. Controls are 0.5 to 4%.

## A deeper cut
| Blocks on the phone | Tokens from the cut activation | Whole messages | Tokens from the head gradient | Phone's weights |
| --- | --- | --- | --- | --- |
| 1 | 100% | 99.8% | 100% | 186 MB |
| 2 (default) | 99.6% | 97.8% | 100% | 214 MB |
| 3 | 98.9% | 95.7% | 100% | 243 MB |
| 4 | 97.4% | 85.0% | 100% | 271 MB |
| 5 | 93.5% | 63.5% | 100% | 299 MB |

The residual stream keeps a token's identity through the whole model, and the head gradient does not depend
on the cut. Compression removes little: at cut 5 the uncompressed activation gave 96.3%.

## The last block on the phone
The uplink gradient is then the one at that block's input. One least-squares map from `W` gives its
prototypes, and the probe recovered 75.2% of the labels (21.7% of whole messages; no codec). The cut activation
is unchanged and still gives 99.6%. The phone pays 28 MB and a third block's computation. The shard could no
longer predict the gradient from the frozen head, so two more tensors would cross the link in each later epoch.

## Added noise
Gaussian noise is added before encoding; its norm is given as a multiple of the tensor's. Perplexity is after
60 synchronous steps with that noise and no codec, evaluated on held-out users without noise. The base model
has 89.1.

| Noise on activation, head gradient | Tokens from the activation | From the head gradient | Bits per activation value | Perplexity |
| --- | --- | --- | --- | --- |
| 0, 0 | 99.6% | 100% | 1.0 | 43.3 |
| 1, 1 | 99.2% | 100% | 3.2 | 71.1 |
| 2, 4 | 94.1% | 90.9% | 4.2 | 1,068 |
| 4, 8 | 47.6% | 31.0% | 5.2 | 2,779 |
| 8, 16 | 9.2% | 13.7% | 6.4 | 1,879 |

Training fails long before the probes do. Identifying a token takes about 16 bits spread over 768 values,
so it survives noise that the later blocks do not. Not tried: noise shaped to the probe, longer training with
a tuned learning rate, and noise on one tensor only, which would leave the other readable.

## Decision
None of the three is offered as protection. Shards are inside the trust boundary, and the documentation says
so. The network, the shards' disks and their logs are outside it, through TLS and encrypted references.

## The audit with default settings

Linear probes, which need only the public model and a little other text, classify the decoded tensors of first-epoch steps.

| Uplink tensor | Tokens tested | Recovered | Control | Whole messages |
| --- | --- | --- | --- | --- |
| cut activation | 3,550 | 99.6% | 0.6% | 97.8% |
| head gradient | 3,550 | 100% | 2.5% | 100% |
| the phone's adapter gradient | 1,381 distinct | 19.8% | 12.3% | no order is recovered |

Measured on distilgpt2 with default settings and The Self-dialogue Corpus (Fainberg et al. 2018).
The control is the same probe given the tensor of other text. Every figure
is a lower bound; the adapter gradient's probe is weak, so its low figure is no evidence of protection.
