# The weight of an update

## The problem

One faulty phone of 17 raised perplexity by 16% in a run of 925b52a, and honest large phones did similar harm by training last and
alone. Shards sum updates before the aggregator sees them, so any defence must act on one update at a time.

Each update gets one weight from 0 to 1. A round's step is multiplied by its mean weight, so the same number bounds a phone's share,
removes outliers and shortens the step of a round of few phones. The method of measurement is that of [schedule.md](schedule.md).

## The wrong guess: that clipping is enough

Two phones of 48, with 3% of the tokens, were harmful (distilgpt2, small languages). Losing their data alone costs about 1.1%.

| Rule past a multiple of the median norm | Garbage text | Gradient times -100 | Gradient times -1 |
| --- | --- | --- | --- |
| Clip at 3 (925b52a clipped at 10) | +1.9% | +5.5% | +4.3% |
| Past 2, the weight falls with the sixth power of the norm | +1.2% | +1.1% | +3.7% |
| Past 1.5, with the fourth power | +1.1% | +1.2% | +3.5% |

A clipped update is still the largest of its round. A weight that falls faster than the norm grows removes it instead. Garbage text has
3 to 5 times the median norm, so it is caught too.

A tight limit harms honest phones whose language the model has yet to learn: with no harmful phone, the third rule was 1.0% worse than
the second. The choice is 2.5 and the fifth power. [update-weight-statistics.md](update-weight-statistics.md) says which updates set the median.
That rule [locked out a minority language](bug-minority-language.md), so plausible outliers of the shard stream are now only clipped.

**A flipped sign at the normal size is not detected.** Its norm rises to only 1.4 to 1.6 times the median. The table shows a bad case,
since each language has only about six phones there. On small chat it cost 0.6%, and docs/reference/accuracy.md has real runs. Two tests were considered and not
built, because each catches only this one fault: the skewness of the rows' estimated losses, and the correlation of the corrected head
gradient with the hidden state's coding error.

A third test was measured, on 24 emulated steps of the bundled example for each row. A flipped head gradient turns a row's estimated loss into
twice its entropy less its loss, which can be negative.

| Model and codec | Rows below -1 nat: honest | The same rows, flipped | Flipped steps detected at 4 standard deviations |
| --- | --- | --- | --- |
| pythia-14m, `calibrated` | 0% | 4.1% | 38% |
| distilgpt2, `calibrated` as in a data-rich run | 0.02% | 7.2% | 46% |
| distilgpt2, `svd` | 13.1% | 13.1% | 17% |

Honest `svd` steps reached 3.1 deviations, so a lower threshold would discard their training. A threshold for `calibrated` alone may work, but its
false positives in large models were not measured. No such test covers a phone's adapter gradient, so it was not built.

## One phone's share

Unsteered runs on languages:

| Limit on the share | distilgpt2, small: last version, average | pythia-14m, full: last version, average |
| --- | --- | --- |
| None | 112.3, 96.1 | |
| 12.5% | 102.0, 89.9 | 198.7, 172.9 |
| 12.5%, and the step falls with the square of the mean weight | | 193.1, 173.3 |
| 6% | | 188.6, 172.5 |
| 6%, and the square | | 179.6, 172.0 |

The limit matters, but once versions are averaged its value hardly does. Steered, 8% and 16% gave 67.94 and 67.87 (full languages). The
choice is 10%, since a tighter one slows every run with few active phones. The share is of the whole run's tokens, or a phone that
is alone on one of many shards would be weighted down.

An independent tester (a model) saw a weight below 0.5 in 183 of 597 steps of a run on forum. That was this limit: the four phones had 59% of the
tokens, and the lowest weight was 0.17. Emulated steered runs of pythia-14m on that text gave 101.9 and 103.3 with the limit, and 101.3 and 102.7
without it. It stays, because an unsteered run gains more than that 0.6%.
