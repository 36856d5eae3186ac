# Large phones that finish alone

## The problem

The [main job](cost-of-0.5.0.md) had 2.1 to 3.5% more perplexity than with 0.4.0, whose window of shares the [stateless rules](update-weights.md) had deleted.
Its three largest users have 30%, 20% and 10% of the text. A real run's ledger shows that pacing does not give them that part of the steps:

| Tenth of the run | 1 | 2 to 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- |
| Tokens of the two largest phones | 0% | 25 to 36% | 64% | 95% | 100% |
| Phones with a step | 34 | 14 to 36 | 9 | 4 | 2 |

**The cause is that order, not the size of the phones.** An emulation that replays it ends at 57.10, and the same text in the ideal steered order at 54.98.
The emulations that justified the deletion had only the ideal order. The exported average, with its power of 32, covers only the last phone.

## Method

A throwaway loop drove `EmulatedRun` with distilgpt2, its whole head and no codec, for 3 epochs, and scored every second held-out message. So its figures compare only with each other.
Equal settings repeat exactly. The orders are the replayed one, `steered`, `unsteered`, and *late*, which is `steered` with each phone limited to a fraction of the rate.
**pythia-14m did not screen the rules**: in a late order, three of them were within 0.4% of no rule.

## Options

The replayed order, with seed 2 and then seed 3. `n` is the number of phones that have joined and not finished.

| Weight of a step | Perplexity | Change |
| --- | --- | --- |
| 1 | 57.10, 56.46 | |
| 1, with the average's power of 0.4.0, which is 6 | 56.30 | -1.4% |
| The window of 0.4.0, without the schedule's `f` | 55.41, 54.94 | -3.0%, -2.7% |
| The same with `f` | 55.47 | -2.9% |
| 10% over the phone's part of all plans | 56.47 | -1.1% |
| The same without `f` | 56.22 | -1.5% |
| The same with `f`, and the power 6 | 55.70 | -2.5% |
| 10% over its part of the remaining tokens | 56.87 | -0.4% |
| The cube of 30% over that part | 57.93 | +1.5% |
| `n` x 10%, for every phone | 55.35, 54.73 | -3.1%, -3.1% |
| `n` x 5%, for every phone | 55.14 | -3.4% |
| **`n` x 6.25%, only for large phones** | 55.00, 54.42 | -3.7%, -3.6% |

**Wrong guess:** that a phone's part of the plans, or of the remaining tokens, is the stateless form of the window. Both lower the weight while the phone is among many others, and is already served too little.
The second also cost the ideal order 0.7%. The window gained because it made the steps short, and the average ignore them, *once few phones were left*. The count of queued phones says that directly, and every shard already receives it with its lease.

## The rule

Let `m` be the larger of 5% and 3 over the peak of `n`, and `p` the phone's part of all plans. The weight is multiplied by the larger of `m x n` and `(m / p)^2`, up to 1.
So a run is unchanged if no phone exceeds `m`, or if at most three phones train at once. The bundled example has `m` = 37.5% and `p` = 26%.
The shard extrapolates the plan from the phone's step index and remaining steps, so neither the wire protocol nor the store changed.

**The first version divided by the enrolled phones instead of the peak, as 0.4.0 did, and harmed unsteered runs.** On 70 phones of `forum` it cost 5.5%, 3.0% and 3.6%, and on 55 of `languages` 0.8% and 0.4%.
The window of 0.4.0 cost the first of these runs 1.8%. Our guess is that the early phones there are overfitted one after another, and that the large phones' late steps undo that. Three other unsteered populations had gained 0.2 to 1.0%, which the peak gives up.

The peak is one integer in the shard's memory, so the rule is not strictly stateless. A shard that restarts after most phones have left gives the full weight, as before the rule. So does one whose queue still has phones that vanished, for up to 60 s.

## Results

Emulations, one seed for each figure. The constants were chosen on the first row's population.

| Population (largest phone) | Steered | Late | Unsteered |
| --- | --- | --- | --- |
| The main job's 48 (30%) | -0.1%* | -3.7%, -3.6% (replayed) | |
| 48 others of `forum` (41%) | | -2.4% | |
| 16 of `forum` (52%) | 0.0%* | -2.2% | |
| 70 of `forum`, as in `honest` (19%) | 0.0% | 0.0%, **+0.4%** | Equal, two seeds |
| 48 of `languages` (22%) | | -1.2% | |
| 55 of `languages`, as in `honest` (11%) | 0.0%* | | Equal |

\* With the first version, whose weights are at most those of the final one. In the replayed and late orders, all phones join at the start, so both versions are equal.

Real runs of `simulate --link 4g` on 11 loaded Zen 5 cores, scored by stock PEFT as in `benchmarks.speed.main_job`. The order differs between any two runs, and each pair is one seed.

| Population | efd4d3c8 | With the rule (083ccc45) |
| --- | --- | --- |
| The main job's | 60.23 (seed 2) | 58.90, 58.83, 59.16 (seeds 1 to 3) |
| The same with `--link mixed --active-phones 16`, and a `dropout_fraction` and `abandon_fraction` of 0.1 | 62.17 | 60.57 |
| 48 others of `forum` | 61.96 | 61.27 |
| 70 of `forum` | 60.67 | 60.26 |
| 48 of `languages` | 58.53 | 56.63 |

In a real demo, and in a real unsteered run of the 70 phones with 9 active, every tenth of the run had the mean weight 1.00.

`benchmarks.accuracy.update_weights` on `languages`, with seed 1: `honest` 60.20, `all-kinds` 60.52 (+0.5%), `repetitive-first` 60.62 (+0.7%) and `garbage-last` 60.20. At b6116c56 the first three had 60.13, 60.22 and 60.57.

### A minority language on a large phone

The benchmark's Arabic phone has 11 to 13% of the tokens, which is below `m`. With the largest of them, it kept the weight 1 in `minority-last` and `minority-unsteered`. To reach the rule, the other phones were cut from 40 messages to 12.
One seed. The base model has 188.6 in English and 23.01 in Arabic.

| Case | English, without and with the rule | Arabic |
| --- | --- | --- |
| `minority` | 113.4, 113.3 | 18.28, 18.33 |
| `minority-last` | 142.7, 122.6 | 19.22, **21.46** |
| `minority-unsteered` | 122.9, 122.9 | **25.23, 25.23** |

So a large phone that comes last gains less for its own language, and harms the others less. In the last row Arabic ends above the base model, with or without the rule.

## Not done

- **Serving the large phones at their share**, which would remove the order itself. A phone on a slow link would still finish late.
- Data-rich runs and the 1B model were not measured. A private run ignores the weights, so it is unchanged.
