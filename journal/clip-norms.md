# Measuring the clip norm without any user's text

## The problem

An update is clipped to `C x sqrt(tokens)`. A constant cannot serve: the median norm over `sqrt(tokens)` is 10 for distilgpt2's shard stream and 70 for pythia-14m's. Release 0.4.0 took
the median of a shard's recent phones, which [was the cause of four bugs](update-weights.md). So `init` must measure `C`, and it has no private text.

## What predicts a run's norms

Each cell is the median for the phone stream / the shard stream, at rank 8. The runs are emulations with the codec `none`: `languages`, but `forum` for SmolLM2.

| Source | distilgpt2 | pythia-14m | SmolLM2-135M |
| --- | --- | --- | --- |
| **A run's updates, after its first sixth** | 6.2 to 7.2 / 9.6 to 11.6 | 43 to 59 / 63 to 79 | 3.3 to 3.7 / 13 to 15 |
| Bundled English text on a new adapter | 1.0 / 1.3 | 57 / 82 | |
| Bundled text in other languages on a new adapter | 1.5 / 1.8 | 81 / 95 | |
| English on random adapters with the trained ones' size | 1.8 to 2.1 / 2.7 to 3.5 | 54 to 80 / 68 to 92 | 2.8 to 4.8 / 4.6 to 5.1 |
| English on the trained adapters | 3.8 to 5.8 / 7.3 to 11.7 | 37 to 49 / 59 to 79 | 3.4 to 4.4 / 13 to 17 |
| **16 rounds of training on bundled text, the last 8** | 7.2 / 8.7 | 76 / 78 | 4.1 / 10.2 |

**The wrong guess** was that a few gradients of the new adapter would do. B starts at zero, so A has no gradient, and A is not yet aligned with the large directions of its input.
distilgpt2's norms grow eightfold in 30 rounds. Random weights of the right size recover only a third. The language matters little; the training does. So the probe trains, with the run's own
optimizer and learning rate, from the run's own initial adapter. It has 1,300 tokens, and each of its batches has one of the bundled languages.

It takes 8 s of CPU time for distilgpt2, 2 s for pythia-14m and 15 s for SmolLM2-135M, loading included, on a loaded machine. distilgpt2's package calibration took about 150 s.
The medians are cached. It was not timed at 1B.

## Checks

`C` is 2.5 times the probe's median.

| Run | `C` | Median of the run's last third | Note |
| --- | --- | --- | --- |
| distilgpt2, eight languages | 18 / 22 | 8 / 13 | |
| distilgpt2, an Arabic phone among English ones | 18 / 22 | 8 / 12 | The Arabic phone starts at 11 / 20 |
| pythia-1b, eight languages, six runs | 31 / 75 | 22 to 26 / 33 to 36 | Measured before the runs had ended. The phone stream's was still growing. |
| pythia-14m at rank 1, data-rich | 510 / 710 | about 55 / 77 | From the rounds' mean gradients. `C` is 9 times the median. |
| distilgpt2, the bundled example with 10 epochs | 18 / 22 | about 28 in the shard stream | 46 to 48 of 60 rounds had a clipped update |
| distilgpt2, runs 2 to 6 of a chain | Measured from each initial adapter | | No update was clipped. In the first run, 11% of the shard stream's were. |

**So no constant is right for a whole run.** The ratio of `C` to the median ranges from 0.8 to 9. That is tolerable only because clipping [does not shorten the step](update-weights.md#clipping-must-not-shorten-the-step):
too low a `C` then only gives all updates the same norm, and too high a one lets a faulty adapter gradient count for several honest ones.

Not built: a norm that the aggregator publishes with each version. It would follow the run, but it is state that phones can steer.

## Earlier runs

A manifest never changes, so one of 0.4.0 or earlier has no `clip_norms`. Each shard then runs the probe at its first start, from a new adapter, also if the run had an initial one.
