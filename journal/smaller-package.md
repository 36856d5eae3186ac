# From 100 MB to 69 MB

## Problem
The package was 92% of a pythia-1b phone's bytes for typed messages. The target was 70 MB, at half of the 1% of perplexity that
compression may cost. [phone-package.md](phone-package.md) has the first design.

A prototype reached 66.8 MB by empirical entropy, at +0.57% (`forum`) and +0.31% (`languages`) after 98,000 tokens. It had shipped
bases, a linear repair on the shard, and two token tables in place of GPT-NeoX's embedding and first MLP. It found no gain in a low-rank
head, in predicting the head from the embedding, or in two-sided rounding. One of its packages zeroed the rows of newline and comma,
and cost 7%.

## Method
- **Divergence:** Kullback-Leibler, from the exact model's predictions, in hundredths of a nat, on 3,000 tokens of each corpus.
- **Cost:** percent of held-out perplexity against the same run on exact weights. One epoch of shuffled `forum` and `languages` messages
  together, synchronous rounds of 4,000 tokens, the optimizer of 0.2.0, no tensor codec. pythia-1b trained on 220,000 tokens, on a rounded
  copy of the checkpoint, and its two seeds agree within 0.16. distilgpt2 trained on 600,000, and its seeds differ by up to 0.9.

## Result for pythia-1b
| Weights | MB | `forum` | `languages` |
| --- | --- | --- | --- |
| Water-filling and the repair, with the old prior and head metric | 65.5 | +1.11, +1.27 | +0.86, +1.01 |
| Only its embedding and blocks | 46.3 | +0.30 | +0.47 |
| The same without the repair | 46.3 | +0.75 | +0.78 |
| Only its blocks | 29.5 | +0.18 | +0.17 |
| Only its head | 19.2 | +0.60 | +0.06 |
| Only a head that is weighted by its logits' error | 15.4 | +0.61 | +0.01 |
| Constant norm, row prediction, a third English in the prior; head rows weighted 0.2 of the logits | 62.8 | +0.43, +0.41 | +0.57, +0.61 |
| The same with 1.5 | 63.7 | +0.30, +0.29 | +0.58, +0.48 |
| **What `init` builds with those rules** | 64.0 | +0.46 | +0.30 |

## The trellis needed no change
I expected to need a codebook with zero in both parities for low rates. On Gaussian values the existing trellis is 0.07 to 0.08 bit
above the rate-distortion bound from 0.3 to 3 bits, once the output is scaled. The variant with zero had 0.11 to 0.17 from 0.6 to 1.6 bits,
with three untrained rate penalties. Paths through rows of mixed rates lose nothing down to 0.6 bit, and 0.03 bit down to 0.3.

## No basis is shipped
MB at equal weighted error, from the spectra, without the basis itself:

| pythia-1b | Principal axes | 64 of them | No axes at the decoder |
| --- | --- | --- | --- |
| Embedding | 15.3 | 16.1 | 16.5 |
| Head | 19.7 | 20.3 | 20.5 |

A basis takes 1.6 MB at 3 bits a value, more than it saves, and a product for each row read. So the encoder water-fills in the metric's
eigenbasis and transforms back. Bits a value, with the weighted error converted to bits (lower is better):

| | Embedding | MLP input | MLP output |
| --- | --- | --- | --- |
| Unbiased rounding, at least 1.2 bits | 2.128 | 2.837 | 2.720 |
| One factor that shrinks the whole row | 2.403 | 3.187 | 4.128 |
| One Cholesky solve for all rows' levels | 1.996 | 2.771 | 2.641 |
| **A level for each row, in the eigenbasis** | 1.964 | 2.768 | 2.641 |

That extrapolates to 5 MB. The eigenvectors of an 8,192-wide metric take 150 s of one core, and gain about 0.8 MB over Cholesky.

## Rows keep their norm
Ordinary water-filling shortens a coarse row. The norm layer then scales it up again, along the sensitive axes too. The embedding's divergence
on `forum` rose from 3.9 at 16.8 MB to 10.7 at 12.0 MB, where the rates predict 6.5. At constant norm it had 3.3 at 17.5 MB.
The blocks gained as well: 1.72 and 1.71 (`languages`) at 27.4 MB, against 1.71 and 1.48 at 29.5 MB. Halving their attenuation, or damping
their metrics more, gave the same divergence for the same bytes.

## Rows predict rows
Net bits saved a value, with greedy parents among more frequent rows:

| Parents | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| pythia-1b embedding | 0.11 | 0.13 | 0.14 | 0.14 | 0.09 |
| pythia-1b head | 0.13 | 0.16 | 0.18 | 0.18 | 0.14 |
| distilgpt2 embedding | 0.20 | 0.25 | 0.29 | 0.26 | 0.12 |
| A block's matrix, at best | 0.02 | 0.02 | 0.03 | 0.02 | -0.03 |

In real bytes the two pythia-1b tables lost 2.0 and 2.3 MB. Predictions are rounded to quarter steps, so all clients decode the same integers,
and reading a row needs no parent. The price is 2 more bits a value in the decoded copy, and slower decoding.

## The prior
Tempered predictions, the mean root of the probabilities, and a Zipf law over token IDs gained at most 4% of weighted error. The mix of languages matters:
English was an eighth of the prompts, and is now 30%. With that, the embedding's divergence at about 19 MB went from 2.36 to 2.06 on
`forum`, and 0.91 to 0.74 on chat. A power of 0.8 on the frequencies was best. At 1, `forum` had 10.5 at 13 MB.

With `--languages en` and the messages of half of the `forum` users, the weights had 41.5 MB, and cost +0.46 in training on the other half (one run).
But the federated evaluation read 3.2% high, so a prior file now multiplies the noise by 0.7, which gives 48.0 MB.

## The repair
It lowers the blocks' divergence by 15 to 22%, and the embedding's not at all, yet it halves the cost of both. Adapters fit the linear part of an error first.
Ridges of 0.02, 0.1 and 0.4 gave 1.68, 1.71 and 1.79.

## Token tables: not built
At the prototype's noise, the embedding and the first MLP extrapolate to 27.7 MB without row prediction, against its tables' 25.1 MB. The tables would need
a shipped basis, a predictor, a second path through the first block, and no adapter on that MLP, for one family.

## Small models
| distilgpt2 | MB | `forum` | `languages` |
| --- | --- | --- | --- |
| The noise of pythia-1b | 15.6 | +0.80, +0.54 | +1.01, +0.15 |
| With head rows weighted 1.5 | 16.6 | +0.71, +0.37 | +0.79, +0.23 |
| With a third of the noise in the blocks | 17.1 | +0.04, +0.24 | +0.65, +0.04 |
| A third everywhere | 20.6 | -0.29, +0.31 | +0.22, -0.25 |

The same noise costs a small model as much, and saves it far fewer bytes. So the noise grows with the root of the size, from half of pythia-1b's.

## The check in `init`
Its limit of 0.05 nats is about twice pythia-1b's divergence, and is not derived from training runs. The random Qwen3-1.7B shape fails it at 0.074, and is refined to
164 MB. A random model predicts all tokens alike, so no row is cheap. I kept the limit, and missed that shape's target of 130 MB.

## Federated evaluation
Evaluating phones compute with the package. Percent of perplexity over the exact model, after the shard's correction for the head, on 16,000 tokens:

| pythia-1b | `forum` | `languages` |
| --- | --- | --- |
| Before training | +1.4 | +0.3 |
| After | +1.5 | +0.7 |

That is well below the divergence, so subtracting all of it would read too low. The shard subtracts 0.4 of what `init` measured, about 1.0.
The factor was chosen on these four figures. With the prior file it falls short: the error is +0.3 before training, and +1.5 after.

## Calibration time
Sampling tasks now mix prompts, in batches of 96 sequences instead of 22. For distilgpt2's package that took 35 s of processor time for 12,000 tokens,
against 99 s for 22,000. Row prediction and the check took back most of what that saved.
Not tried: calibrating the profile beside the package, because loading a Transformers model changes PyTorch's default type for all threads.

## Sizes of other packages

| Model | `run/phone/` | Its weights in 16 bits | First `init` |
| --- | --- | --- | --- |
| pythia-1b | 74.6 MB: blocks 27.6, head 21.7, embedding 20.5, profile 4.3 | 614 MB | 13 min and 26 GB of memory on 8 cores |
| pythia-1b, with `--languages en` | 64.8 MB: blocks 21.0, head 23.6, embedding 15.3, and the same profile | | 39 core-minutes, without the profile |
| A rounded copy, with `--languages en` | 59.5 MB | | |
| pythia-1b, with that and 10,000 messages as `--prior-file` | 52.8 MB | | |
| distilgpt2 | 21.5 MB | 107 MB | 1.5 min on 4 cores |
| SmolLM2-135M | 17.9 MB | 71 MB | 2 min on 4 cores |
| Qwen3-1.7B's shape, **random weights** | 164 MB | | |
| Gemma-3-1B's shape, **random weights** | 85 MB | | |

The second is from b6116c56, and no run has trained with it. With the [long run's](where-the-time-goes.md#bytes-and-accuracy) 48.5 MB of training, it would give 113 MB.
All rows but the first two are from 0.4.0 or earlier, when large packages had more noise. The last two are from `python -m benchmarks.package.random_checkpoint`. They predict all tokens alike.
