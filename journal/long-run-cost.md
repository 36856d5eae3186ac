# Why do long runs lose more to compression?

**The stand-in's loss is explained, that of pythia-1b is not, and no default changed.** Two real pythia-1b runs of 10 million tokens lost [2.0% and 2.3%](where-the-time-goes.md#bytes-and-accuracy), and short emulations [0.84%](compression-gate.md#the-packages-cost-and-the-codecs).
A long 1B emulation takes about 30 core-hours, so all but the [last sections](#pythia-1b-with-900000-tokens) is a **stand-in**: pythia-14m at rank 32, with an eighth of the same 32 phones' text, for 5 epochs.
That is 2.6 tokens an epoch for each weight, against 2.0. Its package has `package.noise_factor = 128`, for a divergence of 0.021 nats against pythia-1b's 0.016, and quantizes only the embedding and the head. Its runs are at b6116c56, unless a section names another commit.

## The order of steps is not the cause
The compressed runs had six phones that joined 6% to 9% late, and run 2's last 99 rounds came from two phones. I expected that to explain half of the cost.
A throwaway script replayed each real run's 10,080 steps, joins and round sizes, with exact gradients and 128 tokens a step.

| Order | Perplexity by seed | Against the baseline's order |
| --- | --- | --- |
| The baseline's | 83.38, 83.17 | |
| Run 1's | 83.03, 83.75 | -0.4%, +0.7% |
| Run 2's | 82.98, 83.46 | -0.5%, +0.3% |
| The emulation's own | 82.87 | -0.6% |

An average with the power 8 instead of 32 changed them by at most 0.4%, in both directions.

## Each table's cost by itself does not grow with the run
The same script with one quantized table, against exact weights. The short runs have an eighth of that text again, and 3 epochs.

| Quantized | Short, three seeds | Long, two seeds |
| --- | --- | --- |
| The embedding, with the repair | +1.1%, +0.2%, +0.7% | -0.1%, +0.7% |
| The head | +1.3%, +0.9%, +1.3% | +0.7%, +1.6% |

The adapters were 2.0% to 3.0% better on the original embedding than on the one that they trained with, so they do not fit much of its error. That was the second wrong guess.

## The stand-in does lose more with everything on
Real runs of `benchmarks.accuracy`, with steps of 1,024 tokens, one shard and unthrottled links. Stock PEFT scored single messages, so the perplexities differ from those above. `benchmarks/results/accuracy_long_run.jsonl` has the records.

| Case | Perplexity by seed | Against `none` |
| --- | --- | --- |
| `none` | 96.26, 97.34 | |
| The package, and the coding of 40,000 phones | 100.33, 101.52 | **+4.2%, +4.3%** |
| The package alone | 100.23 | **+4.1%** |
| The codec alone, with the coding of its own size | 98.01 | +1.8% |

Two baselines of different seeds are 1.1% apart. The replay then removed one source of error at a time, with one seed:

| Change | Perplexity | Against the first row |
| --- | --- | --- |
| None: the package, and the coding of 40,000 phones | 88.12 | |
| No row prediction | 88.37 | +0.3% |
| A tenth of the activation's noise | 88.58 | +0.5% |
| A sixteenth of the head gradient's noise energy | 87.06 | -1.2% |
| A sixteenth of that of the cut gradient and the adapter gradient | 87.11 | -1.1% |
| The coding of its own size | 87.33 | -0.9% |

These rows mask repeated phrases, which the replays above did not, so they cannot be compared with 83.38. Differences of about 0.5% are noise.

So row prediction and the activation show no cost, and each gradient's noise about 1%. **The package is the main suspect:** in one real run it had nearly the whole loss by itself, and at 1B six times the gradients' noise was no worse.

That run's 4.1% disagrees with the 1.5% of the two tables above, and I did not find out why. The replay never quantized both tables at once, computed the head's gradient directly instead of through the head correction,
and scored packed samples instead of single messages. `adapter_weight_error` and `final_hidden_noise` were not varied.

## The stand-in's loss is the head's error, and a message's first token
Paired emulations at efd4d3c8 had the real runs' settings, and a rebuilt corpus: the largest users joined into 24 chat and 8 forum phones of 8,064 tokens each.
The held-out text is new too, with 40 users and 30,233 tokens. A throwaway script computed the label term from the head's rows, with a real shard's sampled heads, which is three times as fast.
`benchmarks.accuracy.package_parts` runs the same parts through the product's step, but the figures are not from it.

| Quantized | Packed samples, seeds 1 and 2 | Single messages | Those without their first token |
| --- | --- | --- | --- |
| Nothing | 91.16, 91.06 | 113.62, 112.46 | |
| The embedding, with the repair | +0.3%, +0.7% | -0.4%, +0.3% | -0.3%, +1.2% |
| **The head** | **+1.7%, +1.4%** | +1.5%, +2.6% | +1.2%, +2.5% |
| Both | +2.1%, +1.9% | **+4.1%**, +2.5% | +1.4%, +2.4% |
| Both, through the product's step | +2.0% | **+4.0%** | |

The last row reproduces the real runs, and agrees with the one above it. **So the head correction and the phone's arithmetic have no fault**, and the two tables' costs add up. That was the third wrong guess.

### `pack` does not train a message's first token
A packed sample starts inside a message, so the BOS row learns the frequencies of all tokens. Its loss on real first tokens is then high, and varies between runs: 6.40 and 6.45 nats without the package, and 6.94 and 6.48 with it.
Those tokens are 4.9% of the text, so they are 2.6 points of seed 1's 4.1%. The real runs' adapters are gone, so I could not check them.

It is a bug in its own right. At the start of a message, the packed pythia-1b adapter below ranks EOS, `.`, ` the` and `,` first, with a loss of 7.26 nats against the base model's 7.41.
It does not explain the 2% of the real 1B runs, since `benchmarks.timeline.score` scores packed samples.

I gave each packed sample, as its first label, the first token of the next message inside it:

| Single messages | As today | With that label | Loss of the first token, nats |
| --- | --- | --- | --- |
| Nothing quantized | 113.62, 112.46 | **106.10, 106.56** | 5.50, 5.47 |
| Both tables | +4.1%, +2.5% | +1.9%, +1.6% | 5.52, 5.51 |

**It was not adopted.** It drops one label of each sample, and trains another twice, which defeats the limit on the copies of a number. Omitting the label instead changes the layout of a batch whose label term a shard holds.
Samples should start at a message, but a phone derives a stored batch's samples from its text, so that needs a new stored format. A strict xfail in `tests/phone/test_batches.py` shows the bug.

### What removes the head's cost
The head has 1.14 bits a value, and its rows have an error of 4.6% of their variance, weighted by the corpus's frequencies. The worst rows are topic words that the prior misses by a factor of 100 to 200, such as ` movies` and ` racket`.

| The stand-in's head | MB | Cost on packed samples | Bias of the shard's gradient | Linear proxy |
| --- | --- | --- | --- | --- |
| Default | 0.92 | +1.7%, +1.4% | 0.063 ± 0.011 | 0.87% |
| A quarter of the noise | 1.58 | **+0.4%, +0.4%** | 0.016 ± 0.003 | 0.23% |
| A prior from 10,000 messages of other users | 0.77 | +1.6%, +1.5% | 0.069 ± 0.012 | 0.35% |
| The prior to the power 0.8 | 1.11 | | 0.042 ± 0.008 | 0.62% |
| The prior to the power 1.3, with half the noise | 0.86 | | | 0.91% |
| Almost no weight on the logits' error | 0.49 | | 0.163 ± 0.028 | 1.87% |
| The mean error of four heads with different rounding | 0.92 | | | 0.34% |

The bias is that of [the earlier probe](gradient-bias.md#the-error-of-the-adapter-gradient), with 64 batches, the trained adapters, and a whitening of 16 axes. The proxy is the loss that a free linear layer before the head would add.

- The cost is proportional to the noise. No other shape or prior gained more than its bytes explain.
- **The proxy misled me about the prior.** A better prior makes the other rows coarser, and their attenuation is systematic. Random signs on the rows' errors lower that head's bias from 0.069 to 0.010, and do not lower the default's.
- Phones with differently rounded packages would average the error, at no cost in bytes. A shard would need a head and a repair for each package. No run tested that.
- A shard could decode the labels and use the exact rows. I rejected that, since no text may leave a phone.

## pythia-1b with 900,000 tokens
The same script and users, with 28,200 tokens a phone, trained for one epoch: 896 steps, four at once, in 299 rounds of the shard stream. That is 2.5 times the text of the short emulations, and 9% of the real runs' steps.
The package is the default one of 74.6 MB. The product's own model scored packed samples in bfloat16, on the original weights. **Each row is one run, with one seed.**

| Lossy part | Perplexity | Change | At step 450, before the cool-down | Frames, bytes a token |
| --- | --- | --- | --- | --- |
| Nothing | 22.969 | | 23.753 | |
| The head | 23.020 | +0.22% ± 0.09 | | |
| The embedding and the blocks, with the repair | 23.061 | +0.40% ± 0.12 | +0.59% | |
| The whole package | 23.085 | +0.50% ± 0.12 | +0.72% | |
| The package, and the coding of its own size | 23.119 | **+0.65%** ± 0.14 | +0.90% | 1,042 |
| The package, and the coding of 40,000 phones | 23.151 | **+0.79%** ± 0.20 | +0.93% | 416 |

The standard errors are over the 46 held-out batches, and exclude the variation between seeds. The last two rows used the product's step, with a real shard's sampled heads.
In one epoch, the cut gradient has a fifth of the noise energy that five epochs have.

**This does not reproduce the real runs' 2%.** The cost is that of the short emulations, the package again has about two thirds of it, and it fell in the second half of the run.

**The stand-in does not represent pythia-1b**, whose head has under half of the package's cost. Its rows' error is 1.7% instead of 4.6%, and that of the embedding 3.0% instead of 0.9%. Equal divergences did not make the packages alike, since the head has no part in that figure.

The gradient probe gives the head even less. It had 32 batches, and the adapters of an exact run on the stand-in's text for one epoch. Cells are percent of one batch's gradient energy.

| Lossy part | Phone: error | Bias | Shard: error | Bias |
| --- | --- | --- | --- | --- |
| *The exact gradient, and its mean* | 100 | 0.81 ± 0.25 | 100 | 0.55 ± 0.18 |
| The head, 21.6 MB | 1.6 | 0.001 ± 0.002 | 1.9 | 0.001 ± 0.001 |
| The blocks, and the embedding of 20.5 MB | 24.5 | 0.171 ± 0.065 | 5.4 | 0.037 ± 0.004 |
| With a quarter of the embedding's noise, 32.1 MB | 15.9 | 0.069 ± 0.021 | 3.4 | 0.018 ± 0.002 |
| With half of it, and the prior from 10,000 messages, 21.9 MB | 18.7 | 0.091 ± 0.026 | 4.3 | 0.021 ± 0.003 |

On the package's embedding and blocks, the exact run's adapters are 1.06% worse than on the original ones, and the adapters that trained with the package 0.77% worse. To second order, fitting the error costs half of that difference, or 0.15%.

## Next
No default changed, because the two models need opposite changes: the stand-in a finer head, and pythia-1b a finer embedding.

- **Repeat the real baseline first.** Both real figures share one `none` run, and three shorter real `none` runs once [spanned 2.3%](compression-gate.md#problem).
- The real runs also had five epochs, 11 times the steps, and 13 to 16 passes at once. A paired emulation of that length would separate those from chance. It takes about 19 core-hours without the codec, extrapolated from 6.7 ms a token.
- At 1B, try moving bytes from the head to the embedding. No run has trained with that.
