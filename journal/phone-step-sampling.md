# Only some steps train the phone's adapters

## The problem

In the 1B job, the cut gradient, the adapter gradient and the sync take about 111, 42 and 66 bytes a token on a full phone. The aim was about 70 together, at almost no cost in accuracy.
[Ending the phone's schedule early](traffic-by-run-size.md#ending-the-phones-schedule-early) cost about 1% for half of them.
In a study by a model, one step in four cost 1.9% in a small run and 0.8% with three times the text, and five syncs in a run cost 0.2 to 0.5% more.

## The design

- **The size is the tokens of all epochs for each weight of the phone's adapters**, `T`. pythia-1b has an eighth of its weights there, and `T` is 12,000 with 5,000 phones and 97,000 with 40,000.
  The fraction is `7,300 / T`, and stops at `data_rich_phone_fraction`. A quarter is reached at the largest size measured.
- **The phone stream keeps its rounds**, since their number limits it. Each is smaller, and advances the schedule by all the steps from which it was selected.
- **A shard selects blocks of a phone's steps**, from the phone's ID and the step's index. It needs no state, and every phone has about the same bytes. A block is as long as a burst, so it has one or two syncs and updates.
  A choice by phone would leave the unlucky ones with all of today's bytes. A choice by epoch fails when phones join late.
- **The other steps get no sync** while the phone's adapters are under a tenth of the run old.
- The protocol did not change. A reply already could have an empty cut gradient, and the ledger never required a step's phone update.

## Accuracy

Paired emulations of pythia-14m at rank 1 on all three corpora: 1,427 phones, 3 million tokens an epoch, and the product's rounds and optimizer. They are **stand-ins** in four ways:

- The vocabulary is cut to 2,048 tokens, and there is no codec or package.
- The cut gradient's coding noise is imitated: each row is multiplied by a random factor, with the 1B job's relative energy of 2.16. The baseline has none, so the costs include that noise, which today's coding already has.
- Every fourth step of the fleet trains, not blocks of a phone's steps.
- Each other step has adapters of a random age, up to the lag.

| Cut, epochs | `T` | Option | Held-out loss by seed | Perplexity | Processor time |
| --- | --- | --- | --- | --- | --- |
| Block 2, 3 | 8,800 | Every step | 4.3041, 4.3137 | | 1,085 s |
| | | A quarter, lag 0.03 | 4.3162, 4.3216 | +1.2%, +0.8% | 952 s |
| | | The same, phone's rate times 1.5 | 4.3168, 4.3282 | +1.3%, +1.5% | 1,089 s |
| Block 1, 5 | 29,300 | Every step | 4.2881, 4.3043, 4.3027 | | 1,893 s |
| | | **A quarter, lag 0.1** | 4.2939, 4.3095, 4.3069 | +0.57%, +0.52%, +0.42% | 1,890 s |

The last row has a mean of 0.50% with a standard error of 0.05%, and keeps 99.4% of the loss reduction. The times are from a loaded machine, and show no saving beyond its noise.

**Wrong guesses.** I expected about 0.3% in the last row, since the phone has only a sixth of the weights there. I also thought that a higher rate might make up for a noisier direction.
It did not, and it raised the late drift of the activation by a third.

The study's runs and both sizes fit `38% x (sqrt(V) - 1) / sqrt(T)` within a third, where `V` is the factor on the variance of the phone's gradient: 12.6 here, and 3.2 with today's noise alone.
By that fit, which is an extrapolation, the selection itself costs 0.4% where it first reaches a quarter, and 0.2% in a fleet of 40,000 phones. One step in eight would cost that fleet 0.4%.

## Bytes

The product's emulation and codec, with pythia-14m, 5 epochs and a large fleet's settings. Like pythia-1b, it has 64 phone weights for each value of a row. Frames' bytes a token, one run each:

| Phones | Fraction | Cut gradient | Adapter gradient | Sync | Activation | All frames |
| --- | --- | --- | --- | --- | --- | --- |
| 40 with 10 messages | 1 | 20.4 | 85.0 | 125.0 | 103.4 | 360.8 |
| | 0.25 | 4.7 | 19.6 | 113.5 | 93.9 | 258.7 |
| 2 with 500 messages | 1 | 14.9 | 13.7 | 9.0 | 76.5 | 135.2 |
| | 0.25 | 3.3 | 3.2 | 2.8 | 64.5 | 94.9 |

A cut gradient costs no more as a keyframe than as a residual. A tiny phone still syncs in nearly every step, since its steps are a fifth of the run apart.
The activation's saving is an artefact: in runs this small, single updates close rounds, so the phone stream had 24 and 15 rounds instead of 36 and 33. In the large runs, the activation's drift between epochs was no smaller.

For a full pythia-1b phone I **estimate** 37 to 60 bytes a token: 28 of cut gradient, 10 to 20 updates of 24 kB, and as many syncs of 36 to 80 kB. No 1B run has measured it.

## The decision

It is off by default. The bytes meet the aim, but 0.5% is not almost nothing: the rest of the codec and the package need their share of the 1%, and no pair has had them all together.

Not measured: the cost of the lag or of the noise alone, a fraction of a half or an eighth, a fraction that falls with the learning rate, a finer cut gradient at a lower fraction, and any pair with the real codec.
The next one should be pythia-14m with the whole codec at `T` = 29,000, with fractions of 1, a half and a quarter. By the fit, a half costs 0.15% more than today, for about 80 bytes.
