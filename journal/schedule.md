# A schedule that needs no run length

## The problem

The rate fell linearly over `--planned-tokens`. A plan that was wrong by 10x cost 8% of perplexity on distilgpt2, and up to 31%
on pythia-14m. When each phone comes once, nobody knows the length until the last phone has come. And the largest phones then
train last and alone: in one SMS run of 925b52a, perplexity was 162.7 with 4 phones left, 176.2 at the end, and 161.6 for the
average of the last third of the versions.

## How the options were compared

With `benchmarks/accuracy/emulation.py`, exact gradients, 3 epochs and one seed, on users split from the training files. Two seeds
differed by 0.2 to 0.4%. "Small" is a third of a corpus (0.6 to 0.7 million planned tokens), with the head restricted to the
tokens that occur. "Full" is 1.7 to 2.2 million. Figures compare only within one table column or sentence.

## Decay by the remaining reported tokens

The rate is proportional to the reported tokens that remain, over their peak. If all phones join early, that is the linear
decay. If they replace each other, it is a constant rate that falls once no more arrive. One formula gives both usual
schedules, and the hint has no part in it. A real unsteered run held 67 to 96% of the peak rate from 10% to 84% of its length.

| Exponent on that fraction | Steered, small: languages, chat | Unsteered, full, pythia-14m on languages, two seeds |
| --- | --- | --- |
| 0.4 or 0.5 | 81.79, 35.92 | 173.6, 173.4 |
| 0.7 | | 172.9, 172.2 |
| 1 (**chosen**) | 82.47, 35.91 | 171.9, 170.8 |

## The average

A version's weight grows with a power of the tokens before it, which needs no length either. Full corpora, distilgpt2:

| Export | Steered: languages, forum, chat | Unsteered: languages, forum, chat |
| --- | --- | --- |
| Last version | 70.65, 43.07, 36.29 | 80.90, 44.53, 38.34 |
| Power 10 | 71.10, 43.04, 36.29 | 74.42, 43.92, 37.26 |
| Power 4 | 71.71, 43.13, 36.31 | 73.12, 43.57, 36.69 |
| Power 2 | 72.59, 43.34, 36.32 | 73.12, 43.53, 36.55 |

So the average gains up to 10% without steering, and costs up to 1.5% with it, on text where training has not converged. Power 6 was
chosen between the two. Counting a round's tokens by a higher power of its mean update weight gained 0.1 to 0.5% unsteered and cost
nothing steered, so they count by its square. Counting them by the remaining fraction too cost 0 to 1.6% steered, for no gain.

[export-average.md](export-average.md) has the present powers.

## When phones replace each other

**Wrong guess:** that one power would do for both. With it, real unsteered runs on the held-out files ended 3.4 to 5.1% (chat), 3.6 to 4.3%
(forum) and 13 to 15% (languages) above centralized training. The peak of the remaining tokens, over the reported ones, tells the two kinds of
run apart: it is 0.7 to 0.8 with steering, and about 0.25 without. Both remedies were then chosen on the tuning users (full, unsteered):

| Change | languages | chat |
| --- | --- | --- |
| None | 69.40 | 35.84 |
| The power falls with that ratio | 69.10 | 35.44 |
| The rate falls with its root | 68.47 | 35.60 |
| Both (**chosen**) | 68.19 | 35.32 |

From a ratio of 2/3 nothing changes, so the published steered runs, which are older than this rule, were not repeated.

## The rate

distilgpt2, small, rounds of about 3,500 tokens:

| Peak rate | languages | forum | chat |
| --- | --- | --- | --- |
| 0.0025 | 84.92 | 44.95 | 36.00 |
| 0.0045 | 82.47 | 44.39 | 35.91 |
| 0.008 | 82.92 | 44.18 | 36.10 |
| 0.0045 and 0.008, rounds of 1,700 with less staleness | 80.94, 79.39 | 43.72 | 35.68, 36.21 |

The default is 0.0055. On full languages, 0.009 cost 2.4% against it. SmolLM2-135M on small forum gave 28.29, 27.86 and 28.11 at 0.002,
0.0035 and 0.006, where the rule by width and depth gives 0.0043. pythia-14m gave 189.5, 183.0, 179.4 and 191.8 at 0.0008, 0.0016, 0.003
and 0.006, so the cap for GPT-NeoX remains, at 0.002. It is a fitted constant that no general rule replaced.

Weight decay of 0, 0.3 and 1 an epoch gave 82.60, 82.47, 83.39 (languages), 44.77, 44.39, 44.44 (forum) and 36.24, 35.91, 35.84 (chat).
On very little data (36,000 tokens, 5 epochs), half the rate or four times the decay is still 2% better than the defaults.

**Wrong guess:** that a run of thousands of rounds needs a lower rate. With 4,147 rounds, pythia-14m gave 58.68, 58.22 and 58.33 at
0.0008, 0.0016 and 0.003, the same optimum as with 175. The rate therefore falls with the root of the run's tokens only past 8
million tokens and 2,000 rounds. That part is an extrapolation: it keeps the adapters' random walk from growing with the run.

## Rank and alpha

The model changes by `alpha / rank x B x A`, and steps are normalized, so rank 1 took steps 8 times too long and diverged (60 to 269).
B's step is now divided by `alpha / rank`, which makes training independent of alpha. Above rank 8 it is also divided by the root
of `rank / 8`. Ranks 1, 8 and 64 gave 70.9, 63.4 and 60.4 on pythia-14m, and 37.41, 35.91 and 36.92 on distilgpt2 (small chat). The
last one overfits: it reaches 36.01 at about half the rate. On 36,000 tokens, pythia-14m went from 119.6 to 67.9, 65.1 and 67.7 at rank 1,
rank 8, and rank 256 with alpha 512.

## Gained nothing

Warm-up over 4 rounds instead of 10 (82.22, 35.95 against 82.47, 35.91). The phone stream at half or twice the rate (83.53, 82.50 and
36.07, 36.08). An initial A of three times the scale (82.83, 35.99; 8 to 15% worse on pythia-14m).

## Each plan decays

Phones that arrived one at a time after a larger one got a tenth of the rate, because the peak of the remaining tokens never fell. Now new
plans count with the peak rate, and old ones with their present rate, in proportion to their tokens. While phones replace each other, that
settles at a half, so the factor for low overlap was deleted. pythia-14m on languages, with the method of
[staleness.md](staleness.md#phones-in-a-round-and-the-limit-for-large-runs):

| Arrivals | Before | Now, with the lower limit |
| --- | --- | --- |
| Steered, two seeds | 106.34, 105.75 | 106.92, 105.94 |
| Unsteered | 109.89 | 109.63 |
| One at a time, the largest first | 121.14 (with momentum 0.93) | 117.92 |

A floor of one minus the overlap gave 116.23 in the last row, with that momentum too. It needs many small phones before it acts.

## The six factors of the rate

| Removed | Cost | Verdict |
| --- | --- | --- |
| Root of the overlap | 0.7% unsteered | Deleted: the decay now does the same |
| Round size | 4 and 6% on 25,000 tokens. Its floor for short runs: 3 and 4% | Kept |
| Its fall in long runs | 0.05% in 9,874 rounds | Deleted, also since it never stopped changing |
| Staleness damping | 1.0% at 8.6 rounds of staleness | Kept |
| Warm-up | 0.0% on pythia-14m (three seeds), -0.3% on distilgpt2, 0.3 and 0.4% on 25,000 tokens | Within the seeds' spread. Kept only because it was not ablated on Llama or 1B models |
| Mean update weight | -0.2% steered, 0.1% unsteered | Kept: a normalized step would otherwise give a lone outlier, or a private round of mostly noise, its full length |
| Decay | Not removed. Exponent 0.6 costs 0.4% | Kept |

## Private runs that idled

A private round holds one update of a phone, so the last phones waited 60 s for every step. That timeout now falls with the remaining
fraction of the run, to 2 s. Counting the phones with work left would be exact, but one abandoned phone would defeat it.
