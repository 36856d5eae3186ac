# Speed of the whole system

## The problem

The model code is near its roofline, but a run also waits for admission, the codec, the link and commits. These
measurements look for the time lost there. All are on 32-core AMD EPYC virtual machines with AVX2 and no bfloat16.
[docs/performance.md](../docs/performance.md) has the commands. No default changed as a result.

## Throughput, distilgpt2, tokens/s

| Candidate | Samples | Tokens | Runs |
| --- | --- | --- | --- |
| `simulate` at `b2b1702`, 5 steps in flight of 6 threads | single | 510,000 | 1,770, 1,728, 1,719 |
| Baseline commit, `none`, 16 steps in flight | single | 170,000 | 1,433, 2,174, 1,553 |
| Stock PEFT, 8, 16 and 32 threads | single | 5,684 | 427, 542, 527 (one run each) |
| Tuned PEFT, 32 threads | single | 8,501 | 1,648, 1,603, 1,575 |
| `simulate` at `4f3ddc1`, 2 steps in flight of 8 threads | packed | 73,436 | timeout, 782, 739 |
| Stock PEFT, 32 threads | packed | 9,939 | 1,212, 1,011, 1,206 |
| Tuned PEFT, 32 threads | packed | 9,939 | 1,840, 1,656, 1,803 |

The baseline's rate is bought with staleness: its one epoch ends at a perplexity of 50 to 53, against 42.5 for the three
epochs of `b2b1702`. The PEFT runs are short, so their first steps weigh more than in a long run. The timeout was 145 s for
the whole command, which the other two runs only just met.

The packed run took 94 s, in which the calling threads computed for 75 s in the shards' model and 46 s on phones. So on
average about 1.3 steps computed at once, on about 10 of 32 cores. The bottleneck is the limit on tokens in flight
together with `MAX_THREADS_PER_STEP`. A large packed run was not measured. It is not expected to reach 2x either: the stock
loop has no padding to lose there, and shard and phone together evaluate the head more than once.

Options:

- **More steps in flight.** Rejected: it costs accuracy ([staleness.md](staleness.md)).
- **12 threads per step, a larger `GOMP_SPINCOUNT`, larger `malloc` thresholds.** No result. Each of these runs, and the
  default beside them, hit a timeout of 100 s that was sized on the wrong guess that a 76,000-token run is as fast as a
  large one. `MAX_THREADS_PER_STEP = 8` and `GOMP_SPINCOUNT = 2000` therefore remain unmeasured choices. More threads for
  runs with two steps in flight is the first thing to try.

## Pipeline depth

Run seconds over compute seconds of one phone, 15 steps. The configurations ran side by side on disjoint cores.

| Link | Depth | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| 4g | 2 | 65.0 / 34.5 | 63.5 / 31.1 | 64.6 / 31.5 |
| 4g | 3 | 49.3 / 32.8 | 47.4 / 28.4 | 50.6 / 31.6 |
| 4g | 4 | 47.2 / 33.7 | 40.9 / 27.5 | 48.9 / 30.4 |
| 3g | 2 | 77.0 / 31.0 | 77.9 / 30.8 | 77.2 / 32.7 |
| 3g | 3 | 60.7 / 31.5 | 59.5 / 29.7 | 60.8 / 30.6 |
| 3g | 4 | 54.7 / 33.2 | 48.0 / 28.5 | 54.6 / 33.4 |

The link is not the bottleneck: the default codec needs 2 s of transfer on 4g and 14 s on 3g. A step takes about 2 s on
the phone and 5 s on one shard core, and a depth of 2 predicts 15 x 7 / 2 = 53 s before any transfer. Depth 4 had three
cores for five busy threads, and 15 steps leave a visible fill and drain of the pipeline, so its figures are pessimistic.

Depth 3 gains about 22% of the run time, but an estimated 1.65 GB at the 1B shape breaks the memory limit of 1.5 GB, so the
default stays 2. More threads per step on the shard would shorten the wait at no cost to the phone; `simulate` has one
`compute.threads_per_step` for both sides, so that was not measured. A link-bound case (`svd` on 3g, 190 s timeout) did not
finish, so overlap on a saturated link is unmeasured too.

## Load and latency

Load-test model, one shard worker, 4g. Each cell has the load, then p50 and p99 in seconds.

| Phones | Steps | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| 3 | 114 | 55%, 0.43, 0.71 | 61%, 0.43, 0.66 | 59%, 0.43, 0.63 |
| 5 | 171 | 83%, 0.53, 0.88 | 84%, 0.55, 0.96 | 86%, 0.57, 0.88 |
| 7 | 270 | 88%, 0.54, 0.87 | 86%, 0.53, 0.82 | 86%, 0.51, 0.99 |

The load includes the shard's event loop and store threads, so the worker alone is less busy than it suggests.
