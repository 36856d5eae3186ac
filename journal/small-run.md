# A small run's processor time, and the first start

## The problem

distilgpt2 with 48 users of `languages` (502,300 tokens, `--epochs 2 --link 4g`) trained at 2,700 tokens/s on 32 cores, and the command
used 9.4 ms of processor time a token. The goal was twice the rate or half the time. **Both are missed.** A cold `make demo` was to
reach its first step within 60 s on 4 cores, which is missed too.

    python benchmarks/speed/small_run.py --data languages/train.jsonl --eval-data languages/held_out.jsonl

Unless stated otherwise, the machine is an idle one with 32 virtual AMD EPYC cores and AVX2 only. The held-out text has 65,700 tokens.

## Where the time goes

One run each, before any change here. Two further runs of 0.4.0 passed a timeout of 230 s.

| | 0.4.0 | be569549 |
| --- | --- | --- |
| First step; half, 90% and all of the phones done; end (s) | 5; 126, 152, 175; 223 | 8; 116, 144, 171; 225 |
| Training tokens/s; perplexity | 2,950; 53.38 | 3,065; 53.58 |
| Processor seconds: start-up | 23 | 30 |
| Shards | 2,325 | 2,262 |
| Phones | 1,509 | 1,298 |
| Aggregators | 62 | 59 |
| Supervision and polling | 6 | 2 |
| Evaluation, report and export | 524 | 535 |
| Milliseconds a token | 8.9 | 8.3 |

- **Until 90% of the phones are done, the cores compute:** 25 of 32 are busy. Two thirds of the admitted tokens are in a pass or wait for one.
  A profile on Zen 5 gave TLS and HTTP 1.3% on the phones, the codecs 6%, and disk writes 2%. The fleet decodes the package once for all phones.
- **The tail** is 23 to 27 s at 8 busy cores. Four phones have half of the tokens, and the largest needs about 25 s of its uplink alone.
- **The limit.** The machine sustains about 44 GFLOP/s a core in float32 ([pass-processes.md](pass-processes.md)), and twice that in int8. The table has the
  products of an average token, since the first pass and the phone's head run on first visits only.

| Products | MFLOP | Ms at those rates | Measured ms |
| --- | --- | --- | --- |
| Phone: blocks 56, head 77 (float32) | 133 | 3.0 | 2.6 |
| Shard: gradient pass 191 and first pass 28 (int8), cancelled term 38 (float32) | 257 | 3.4 | 4.5 |
| Evaluation of 146,000 tokens (float32) | 47 | 1.1 | 1.1 |

So the run was within 15% of the time of its products, and only fewer products can shorten it.

**Wrong guesses:** that the run was far from the 1.4 ms of a gradient pass through waste (that figure is for Zen 5, and for a third of the products); that the report
scored the models twice (it only duplicated the code); and that the limit on computing tokens set the rate. `os.times` also hid half of the processor time, since no
parent waits for a shard's workers.

| be569549 with | Tokens/s | Shards', phones' seconds | Perplexity |
| --- | --- | --- | --- |
| The default of 2,048 computing tokens, 12 parts a pass | 3,065 | 2,262, 1,298 | 53.58 |
| 4,096, 5 parts | 3,096 | 2,254, 1,435 | 53.36 |
| 4,096, 4 shards, 4 parts, 2 threads a phone (another seed) | 3,087 | 2,060, 1,322 | 54.74 |

The last run reached 4,700 tokens/s in its middle, and then had a tail of 55 s. Two runs with 8,192 passed the timeout.

## The decoded hidden state has about 30 dimensions

The final hidden state travels in 3 bytes a row, so nearly all of its coefficients are zero. In six real batches its rank was 30 to 47, of 768. Both the phone's
logits and those of the shard's cancelled term are products of that matrix with the whole head. `model/low_rank.py` finds a basis from random
combinations of the rows, checks every row against it, and multiplies only the basis by the head. It needs no change of the codec or of the protocol.

Seconds for one batch of 660 to 900 rows, on one loaded Zen 5 core that was limited to AVX2:

| | Before | After | Relative difference |
| --- | --- | --- | --- |
| The phone's head | 1.86, 1.93, 1.48 | 1.21, 1.29, 1.09 | 2e-6 |
| The cancelled term | 0.88, 0.84 | 0.25, 0.16 | 3e-4, 2e-6 (its softmax is sampled) |

It applies to float32 products only. A shard with bfloat16 decodes the rows with rounding errors of full rank. On a phone with 8-bit products, all rows would share
the basis's rounding error, whose cost was not measured.

## How much staleness the optimizer tolerates

`experiments/staleness_tolerance.py`: the same users, distilgpt2 with its whole head, int8, no codec, half of the held-out text. One run each.

| Computing tokens | Change | Perplexity, seed 0 | Seed 1 |
| --- | --- | --- | --- |
| 2,048 | | 53.73 | 53.47 |
| 4,096 | | 54.23 | 54.10 |
| 8,192 | | 56.19 | |
| 4,096 | 1.4 times the rate | 53.96 | |
| | Twice B's step, at 0.7 times the rate | 54.36 | |
| | 160 axes | 54.22 | |
| | Phone rounds of a third of the size | 54.12 | |
| | Versions two steps ahead | 54.63 | |
| | Momentum 0.8, and 2.5 steps ahead | 54.03 | |
| | A second momentum of 0.95, a first of 0.3, and a warm-up of 2 rounds | 53.81 | |
| | Rounds of 1,024, and 2.5 steps ahead | 54.49 | |
| | The same with a second momentum of 0.97 | 53.29 | 53.43 |
| | Rounds of 1,024 with that momentum, and one step ahead as today | **53.18** | |
| 2,048 | That momentum | **52.64** | |
| 8,192 | Rounds of 1,024 with that momentum, and 5 steps ahead | 55.91 | |

The second momentum is added with twice the weight of the first. Rows with rounds of 1,024, or smaller phone rounds, do not damp the rate for staleness.

Twice the limit costs 0.9 and 1.2%, and four times 4.6%. **Wrong guess:** that looking further ahead compensates the delay. It never gained. The slow momentum does not
compensate it either: it gains 2% at today's limit, and doubling then costs 1% again. But that gain would pay for twice the limit. **Not adopted:** it adds a stored vector
to each stream, changes every run's result, was tried on one model and size, and long momentum lost in runs of 27 rounds ([staleness.md](staleness.md)). It is the lead
for accuracy, and for runs whose rate the limit does set.

## The result

Alternately, with seeds 1 to 3. a440b439 also has packed passes, and predicts rows by default.

| | 0.4.0 | a440b439 |
| --- | --- | --- |
| Training tokens/s | 2,764, 2,638, 2,841 | 3,002, 3,229, 3,165 |
| Processor ms a token | 9.2, 9.1, 8.9 | 8.3, 8.1, 8.1 |
| Phones' seconds in training | 1,562, 1,523, 1,502 | 1,199, 1,190, 1,181 |
| Shards' seconds in training | 2,441, 2,392, 2,344 | 2,287, 2,260, 2,218 |
| Perplexity | 53.26, 53.66, 53.42 | 53.48, 53.56, 53.85 |
| First step, s | 5.6, 5.0, 4.8 | 8.5, 8.7, 8.7 |
| From 90% of the phones to the last, s | 28, 39, 28 | 43, 28, 43 |
| Evaluation, report and export, s | 53, 51, 55 | 57, 57, 53 |

That is 1.15 times the rate in 0.90 of the processor time. Perplexity is 0.3% higher, within the spread of the seeds.

**Wrong guess:** that the factorization would save 1.5 ms a token. Against be569549, on another machine of the type, the phones saved 0.2 ms and the shards nothing.
The other changes between those commits may have cost as much; they were not separated, and no counter shows how often the factorization applied.

On the same machine, one run each of only 4,656 tokens on 32, 16 and 8 threads: stock PEFT trained 830, 594 and 628 tokens/s, and tuned PEFT 1,714, 1,146 and 1,066.

## The first start

With empty caches, also numba's, the demo's first step came after 131 s on 4 lightly loaded Zen 5 cores: imports 17 s, the package 69 s, the profile and the clip norms 35 s,
and the servers 10 s. The embedding's quantization and decoding use mostly one core. Two changes followed.

- **One BLAS thread in the probe for the clip norms.** On loaded cores, OpenBLAS's spinning threads made the probe and the bases' fit last 191 to 296 s instead of 7.
- **A child process calibrates the profile and runs the probe** while the package is calibrated, if memory suffices for both. It only fills the cache, with the same code.
  A thread would not be safe, since transformers changes torch's global defaults while it loads a model.

| Machine | First step before, s | After, s |
| --- | --- | --- |
| 4 Zen 5 cores at a load average of 90 to 170, alternately | 552, 622 | 353, 418 |
| 4 idle AVX2 cores | Not measured; 0.4.0 took 144 on all 32 | 154 |

Under that load the probe's fix is the whole gain, and the child gains nothing, because no core is idle. Idle Zen 5 cores were not timed again.

**60 s needs less work, not more overlap.** The time before the first step takes an estimated 260 processor seconds on Zen 5: 20% for sampling text, 15% for the profile's statistics, 15% for
the package's, 20% for quantization and 10% for compiling kernels. Less calibration text would change every profile and package, and was not tried.

## What stands in the way

Half of 0.4.0's time is 4.4 ms a token. The remaining products alone take an estimated 5.8 ms on this machine: 2.2 on the phones, 2.5 on the shards and 1.1 in the evaluation. The shards
use 4.5 ms, which is the largest unexplained part. Leads, none tried:

- The tail of 28 to 43 s, in which one or two large phones train at 1,200 to 2,000 tokens/s.
- The evaluation keeps only 10 of 32 cores busy, for 55 s.
- 16-bit products on phones without VNNI, for up to 1 ms.
- The first pass (0.3 ms) serves only for 30 coefficients a row, which a much smaller model could predict.
- The gradient pass reads the whole head (0.9 ms) to sample 256 tokens a row.
