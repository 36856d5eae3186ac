# The weight of an update

Shards sum updates before the aggregator sees them, so any defence must act on one update at a time. This entry has the stateless rules first, and then the rules of 0.2.0 to 0.4.0 that they replaced.
A later rule covers [large phones that finish alone](dominant-phones.md).

## The problem

Release 0.4.0 compared an update with the recent ones on its shard: medians of norms, a window of shares, a limit on the loss, and two exponents for old text. The ledger also kept a discount for repetitive tokens, which the
phone estimated. Each fix had added a rule, and these bugs remained:

- A flipped gradient of ordinary size kept its weight.
- So did [three harmful phones in a row, or one among four](bugs/harmful-phone-among-few.md), since they set the median.
- A [minority language](bugs/minority-language.md) was an outlier, and could end worse than in the base model.
- A [restart](bugs/restart-drops-repetition-weight.md) lost a step's weight before its phone update.
- A first phone that repeated a phrase which the model already predicts kept its weight, since nothing was masked. That cost 15% in emulations.

## What a study by a model found

It emulated pythia-14m with a head of 4,096 tokens and no codec. Perplexity, with added phones that have 6% of the tokens:

| Rules | No added phone | Garbage | Flipped | Times -100 | Repeats "ok thanks", first |
| --- | --- | --- | --- | --- | --- |
| None | 110.4 | 112.4 | 113.3 | 127.8 | |
| 0.4.0 | 110.5 | 110.6 | 113.4 | 110.8 | 127.1 |
| Clipping through the weight, the fraction of unmarked rows, and a test of the head gradient | 110.5 | 111.0 | 110.8 | 110.8 | 110.7 |
| The same with a third of the clip norm | 114.8 | | | | |
| Every update scaled to one norm, with the other two rules | 111.2 | 111.0 | 111.1 | 111.0 | |

The third row was the design. [clip-norms.md](clip-norms.md) and [flipped-gradients.md](flipped-gradients.md) cover its first and last rule. On distilgpt2 it then failed in five ways, each in a case that the study had not run.
All figures below are from `benchmarks.accuracy.update_weights` (distilgpt2, its whole head, the default codec, 55 phones), unless stated. Equal settings differ by about 0.3% between versions of the code.

## Clipping must not shorten the step

A round's step is multiplied by its mean weight, so clipping through the weight lowers the learning rate. The bundled example overfits for 10 epochs, and its norms grow to three times the probe's. Its last version's perplexity, in emulations:

| Rule | Seeds 0, 1 and 2 |
| --- | --- |
| 0.4.0 | 36.97, 34.45, 36.79 |
| Clipping through the weight, as designed | 40.13 |
| The same with twice the norm | 38.10 |
| No clipping | 37.93 |
| **Clipping only the gradient** | 37.38, 35.28, 36.35 |

A larger norm only moves the regime in which the rate falls silently. With the last rule a wrong norm costs little, as the study's last row shows. The private mode had always worked that way.

## Ordinary text must have the full weight

A twentieth of ordinary rows are marked, and in a later run of a chain the filter's noise marks an eighth more. The linear weight lowered the rate by as much: 60.56, 60.44 and 60.69, against 60.31, 60.28 and 60.80 with 0.4.0.
The weight is now 1 from half of the rows on: 60.23, 60.58 and 60.61, together with the change above and a shorter exported average. These differences are within the noise; the reason is the lost rate itself.

## Garbage needs the loss

With the full step, three phones with random tokens that trained last cost 17 to 30% (73.66, 78.61, 70.89). Spread over the run they cost 1%, which is all that the study had tried. Their norms, 25 to 50, are those of the overfitted example, so no clip norm separates them.

Their loss does. By Jensen's inequality, uniformly random tokens have a mean loss of at least `ln(vocabulary)` under any model. That is 10.8 for distilgpt2, where they had about 14. Honest steps have reached 8.9, in a loss spike.
The limit of 0.4.0 was 7.2, so it discarded some of them. The new one is 11.3, and is soft: the weight falls with the fourth power of the excess, and never reaches 0. The margin and the power were not tuned.

It does not catch random letters, whose loss is that of a hard language. A model that has diverged past the limit takes short steps, and so may not recover.

## A late plan raises the rate

Phones that joined last cost 2 to 4% even with the weight 0 (62.58, 62.16, 61.77). The guess was their small remaining weight, but flipped phones gave the same 62.56. The cause was the schedule. Their plan raised the rate from 5% to over half of its peak,
for the honest steps that were still in flight, and the [short exported average](export-average.md) followed those versions. The average now reaches further back when a plan has raised the rate. Runs whose phones join early keep their exponent.

## Tokens without weight must not count

The ledger's [discount](bugs/repetitive-phone-schedule.md) was deleted, since a phone with half of the tokens cost only 1.2% without it. **That was too small a test.** With 600 automatic replies beside the bundled example, which have over four times its tokens, the old bug was back.
pythia-14m, 4 epochs, two seeds:

| Rules | Perplexity |
| --- | --- |
| Without that phone | 73.8, 71.9 |
| 0.4.0 | 71.8, 73.2 |
| No discount | 247.0, 277.4 |
| The run's length is multiplied by `f`, the fraction of its tokens that have had a weight | 107.4, 112.6 |
| **That, and a round's mean weight is divided by `f`** | 75.8, 71.5 |

`f` comes from a sum that the schedule already keeps for the average, so nothing is stored for it. It is at least 0.1, and so amplifies the weights of a run in which all are low by up to ten times. Hence the square in the repetition weight, and
the rule that a single row between two marks does not count: packed old text has one for each message.

`f` does not correct the copy limit, the coding noise, the size of rounds or the weight decay. So a phone now [leaves such text out](repeated-text-on-the-phone.md), and `f` remains for faulty phones.

## The phone returns its steps' weight

| Where a step's weight waits for its phone update | Verdict |
| --- | --- |
| In the shard's memory, as in 0.4.0 | Lost by a restart or a move |
| In the ledger | A field for every step in the leader's memory, and a read before each phone update |
| In the cut gradient, scaled by the shard | The optimizer normalizes it away, since the round does not learn the weight |
| **On the phone, as one integer in the reply and in the update** | Chosen. It is unsigned: a phone that lies gains no more than by sending another gradient. |

## Results

[The manual](earlier-measurements.md#faulty-and-unusual-phones) has the table of the final rules, and [the chain of secrets](../docs/operating/security.md#successive-runs).
A run of distilgpt2 with 1.8 million tokens takes two hours of a core, so the design shares runs:

- **All kinds are in one run**, with 6% of the tokens each, and so 24% together. If no kind helps, a pass implies each kind's pass. Their mean weights were 0.0007 (repetitive), 0 (scaled and flipped) and 0.008 (garbage).
  The mean cost of 0.18% has a standard error of 0.25%.
- **A shard with four phones is the same run.** A weight depends only on its own update and on the manifest, so any division of the phones among shards gives the same weights. A whole *run* of four phones was not measured.
- **A restart loses only references**, so the emulation clears them, four times. The steps in flight keep their weights, which the phones hold. `tests/end_to_end/test_update_weights.py` has a restart and four phones on real servers, without a perplexity.
- The flipped and the scaled runs are equal, since both have the weight 0. The cases that come last repeat the honest run until their phones join, so their differences have almost no noise. They predate `f` and the square.

Below the size that was asked for: every run here has 210,000 planned tokens instead of 1.8 million, and the minority runs have 65,000. All are emulations. Only one unsteered honest run has the [final exported average](export-average.md#a-steeper-lower-limit),
which does not change a steered run. No unusual phone was tried in a data-rich run or at 1B.

### With row prediction and the compensated package

The same benchmark at b6116c56, with three seeds each. The minority runs were not repeated.

| Case | Perplexity by seed | Mean change (worst) | Against |
| --- | --- | --- | --- |
| `honest` | 60.13, 60.44, 60.61 | -0.11% (+0.27%) | 0.4.0 |
| `honest-unsteered` | 62.02, 62.33, 61.50 | -0.66% (-0.04%) | 0.4.0 |
| `all-kinds` | 60.22, 60.46, 60.94 | +0.24% (+0.54%) | `honest` |
| `repetitive-first` | 60.57, 60.71, 60.91 | +0.56% (+0.74%) | `honest` |

## The rules of 0.2.0 to 0.4.0

### The problem

One faulty phone of 17 raised perplexity by 16% in a run of 925b52a, and honest large phones did similar harm by training last and
alone. Shards sum updates before the aggregator sees them, so any defence must act on one update at a time.

Each update gets one weight from 0 to 1. A round's step is multiplied by its mean weight, so the same number bounds a phone's share,
removes outliers and shortens the step of a round of few phones. The method of measurement is that of [schedule.md](schedule.md).

### The wrong guess: that clipping is enough

Two phones of 48, with 3% of the tokens, were harmful (distilgpt2, small languages). Losing their data alone costs about 1.1%.

| Rule past a multiple of the median norm | Garbage text | Gradient times -100 | Gradient times -1 |
| --- | --- | --- | --- |
| Clip at 3 (925b52a clipped at 10) | +1.9% | +5.5% | +4.3% |
| Past 2, the weight falls with the sixth power of the norm | +1.2% | +1.1% | +3.7% |
| Past 1.5, with the fourth power | +1.1% | +1.2% | +3.5% |

A clipped update is still the largest of its round. A weight that falls faster than the norm grows removes it instead. Garbage text has
3 to 5 times the median norm, so it is caught too.

A tight limit harms honest phones whose language the model has yet to learn: with no harmful phone, the third rule was 1.0% worse than
the second. The choice is 2.5 and the fifth power. [update-weight-statistics.md](bugs/update-weight-statistics.md) says which updates set the median.
That rule [locked out a minority language](bugs/minority-language.md), so plausible outliers of the shard stream are now only clipped.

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

### One phone's share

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
