# Packed passes, and processes for passes and coders

Unless stated otherwise, figures are processor time on a virtual Zen 5 whose load average was 70 to 140 on 32 cores. A product ran 10 to 20% below its
peak there. Wall times on that machine mean little.

## Problem

A study by a model at cb0ce1d found three limits. A pass of 45 tokens cost 2 to 3 times as much for each token as a full one, since it reads all weights.
Work outside the passes held the GIL for 32 ms a step, which would stop a GPU shard near 30,000 tokens/s. And a shard had two ways to run a pass:
processes for narrow models, and threads with a cache of first passes for wide ones. On a cluster at 1B, the cache served 0 of 40 first passes, and
8 threads of a pass were idle for 46% of it.

## Design

- **A pass takes several steps.** Their rows are concatenated, and each keeps its own BOS row, attention bins, int8 center, sampling seed and adapter gradient.
- **The scheduler packs and divides.** Each idle worker gets one job. Only the jobs that are left join those passes, so nothing waits for a pass to fill.
  If too few tokens may compute to occupy the workers, a pass takes several, down to 128 tokens each.
- **Passes run in stateless children** at every width, divided by samples, with no barrier between operations. A GPU's passes run on two threads of the shard.
- **Coders run in children too.** A coder has state, so an attempt stays in one child, and a killed child costs its attempts one retry.
- The test of a head gradient's plausibility moved into the gradient pass, where the steps of a pass share one read of the head. The label term is stored during the commit.

| Option | Why not |
| --- | --- |
| Shared memory between the processes | Sockets are 6 to 9% of a coder's samples at the 1B shape. Shared memory needs an allocator, and recovery after a child dies. |
| TLS in the workers | A phone's connections would need one admission queue across processes. See the limit below. |
| Several runs or versions in one pass | It needs a LoRA product for each step. Runs take turns instead. |
| A fork server that replaces killed children, and that holds the packages of later runs | One more process whose death ends the shard. So a killed child is not replaced, `/health` does not show it, and a run with another package computes on threads, all as in 0.4.0. |
| Stateless coders that replay their frames | A first visit would decode its activation twice |
| Keeping the cache of first passes | It helps only where few rounds end, which probably includes the run of 4 phones below. |

## Isolation

`tests/model/test_packed_pass.py` multiplies one step's rows by NaN, infinities, 3e38 and denormals, and requires every bit of the other steps' results to stay.
These paths would have crossed between steps:

1. A mask does not stop NaN, so no attention bin holds two steps.
2. Padding rows copy the first step's BOS row, and empty slots read their gradient. It is now zeroed before each attention.
3. The head shifted all rows' logits if one overflowed, and the sampler's seed came from the pass's last row.
4. A later rewrite of the int8 center averaged the padding rows into the last step's center. The property test caught it on its first run.

The sizes of the other steps do change a step's rounding. Mean relative error against float32 for distilgpt2 in int8, on real messages:

| | Cut gradient | Adapter gradient |
| --- | --- | --- |
| 12 steps of three messages, alone at cb0ce1d | 3.6% | 2.7% |
| The same, alone | 3.6% | 2.8% |
| The same, packed. Alone, their forward products are bfloat16. | 4.0% | 3.1% |
| One step of 70 messages, at cb0ce1d and now | 3.6%, 3.6% | 1.8%, 1.7% |

No paired training run was made for packing.

## The pass alone

Milliseconds a token for a gradient pass. Both versions shared one core at the same time.

| | cb0ce1d | Now |
| --- | --- | --- |
| pythia-1b, 16 steps of 45 tokens | 13.2, 13.2, 13.6 | 6.5, 6.7, 6.7 |
| pythia-1b, 1,024 tokens | 6.5, 6.4, 6.1 | 6.0, 6.3, 6.3 |
| The same without a cut gradient, which skips the first block's input gradient | | 6.0, 5.9, 5.9 |
| pythia-1b, a part of 128 tokens | 8.9, 9.4, 8.6 | 9.2, 9.2, 8.5 |
| distilgpt2, 16 steps of 45 tokens | 1.51, 1.37, 1.35 | 0.66, 0.55, 0.58 |
| distilgpt2, 1,024 tokens | 0.65, 0.58, 0.62 | 0.55, 0.55, 0.58 |
| distilgpt2, a part of 128 tokens | 1.03, 1.05, 0.97 | 1.01, 0.90, 0.94 |

So eight parts cost 1.45 times the processor time of a whole 1B pass. Each reads the int8 weights twice and the bfloat16 weights once, and pads 129 rows to 144.

| Change | Its own gain |
| --- | --- |
| GELU's backward pass as a polynomial in one loop | 81 to 31 ms of a 1B pass |
| Centering and scaling in kernels, instead of about 12 torch calls for each product | With the row above, a distilgpt2 pass went from 553 to 514 ms (one profile each). The first version took 707: numba did not vectorize a loop whose inlined helper took the array. |
| One quantization of the hidden state for all tiles of the head | Not isolated. An estimated 6 ms for distilgpt2. |
| At most 1% of a core for measuring the children's memory | Not isolated. It was 12% of the samples of the shard's own process. |

## A whole shard

Acknowledged tokens per processor second in `benchmarks.speed.shard_efficiency`, alternately, with 3 epochs and `package.quantize = false`:

| | cb0ce1d | Now | Goal |
| --- | --- | --- | --- |
| pythia-1b, 4 phones with full steps, 2 workers | 117, 114, 115 | 110, 115, 115 | 155, or 60% of the roofline |
| pythia-1b, 32 phones with three messages, 1 worker | 48, 49 | 85, 93 (and 82, unpaired) | Twice |
| distilgpt2, 64 phones with three messages, 1 worker | 231, 240, 247 | 347, 363, 368 | Twice |

**All three goals are missed.** Full steps are at 44% of the roofline in both versions: 3.0 GFLOP a token at twice the bfloat16 peak of 390 GFLOP/s.
The first of the new runs precedes the last two changes above. The old shard may reuse first passes here, and their number was not recorded.

| Part of a 1B token's 8.7 ms | ms | Source |
| --- | --- | --- |
| The roofline | 3.9 | |
| The rest of a gradient pass. On a less loaded core it is 1.5, and the products run at their peak. | 2.3 | The table above |
| A first visit's first pass and the phone's head, over three epochs | 1.2 | A profile |
| Coding, connections, and polling, which grows with the wall time | 1.1 | The benchmark |

Beside the frozen products, no kind of operation exceeds 5% of a pass. The largest are the attention's products (270 ms of 5,360), quantizing (219) and the exact rows (91).
Fusing GELU into the quantizer would gain an estimated 2%. From the less loaded pass, an idle machine would reach about 58% with 3 epochs and 63% with 5.
That is an extrapolation.

A tiny distilgpt2 step now spends over half of its time outside the model: 24 ms in its coder, and most of the rest in the event loop. Neither profile has a dominant
function. Whole runs of tiny phones were not timed.

## The host of a GPU shard

`benchmarks.speed.gpu_shard --timer 220000` is a **stand-in**: a timer replaces the device, and replayed phones send frames of a random model with the 1B shape.
TLS, the codec and commits are real. The replay has no row prediction, and counts no copies or kernel launches of a pass. The shard had 16 cores, which it shared with
the phones, the aggregator and other jobs. The load average was about 140. 48 phones trained for 5 epochs, at 2,400 assumed tokens a weight.

| Six repeats | |
| --- | --- |
| Tokens/s | 24,800, 20,300, 23,300, 24,200, 12,300, 10,500 |
| Processor time of a step, with the codec's products on the timer | 182 to 200 ms |
| Of that, the shard's own process | 28 to 32 ms |
| Of that, the event loop | 9 to 10 ms |
| Processor time of a step with the products on the host, and a cut gradient in every step (4 cores, two repeats) | 316, 320 ms |

**The goal of 100,000 is not shown.** The shard obtained under 5 of its 16 cores. Commits took 1.5 s on average, at which the benchmark's 65,536 computing tokens allow 44,000 tokens/s.
By extrapolation, 16 free cores stop at 82,000 to 90,000 tokens/s, and the event loop at about 110,000. One further run is discarded: on 8 loaded cores and under a profiler,
it had 213 `store_unavailable` refusals, whose cause was not established.

The coders stand in the way first. In one profile, 39% of their time decoded the stored label term, which a random model makes dense. TLS would have to leave the event loop next.

### On idle cores

    taskset -c 16-31 python -m benchmarks.speed.gpu_shard --output-dir DIRECTORY --device cpu --timer 220000 \
        --set package.quantize=false --shard-cores 0-15 --phones 48 --repeats 7

The same **stand-in** ran at f0d3ff18 on an otherwise idle virtual AMD EPYC with AVX2 only, and the shard had 16 cores to itself.
The second column has `--phones 128 --repeats 4 --set training.computing_token_count=262144`.

| | 48 phones | 128 phones |
| --- | --- | --- |
| Tokens/s of the first repeat, which computes the timer's outputs on the CPU | 7,500 | 14,800 |
| Tokens/s of the other repeats | 30,400, 31,200, 30,400, 35,300, 34,600, 32,600 | 31,900, 35,600, 35,400 |
| Processor time of a step | 411 to 485 ms | 403 to 451 ms |
| Of that, the shard's own process | 36 to 43 ms | 37 to 41 ms |
| Of that, the event loop | 11 to 13 ms | 11 to 13 ms |
| Busy cores of the shard | 14.2 to 14.6 | 14.0 to 14.1 |
| `overloaded` refusals in a repeat | 96 to 145, for 960 steps | 306 to 385, for 2,560 steps |
| `attempt_expired` refusals in a repeat | 0 or 1 | 5 to 18 |

**The goal of 100,000 is missed by a factor of three.** The limit is processor time, of which 91% is in the shard's children, the coders.
More phones and computing tokens gain little. The goal allows 164 ms a step, and this event loop alone would stop at 80,000 to 96,000 tokens/s.

These runs neither confirm nor refute the extrapolation above, since their steps took over twice the processor time. They left
`codec.calibrated.assumed_tokens_per_weight` unset, so they have the traffic of a small run: 111 to 115 kB of downlink a step, against 35 to 36 kB.
The processor and the commit differ too, and the three causes were not separated.

## No GPU

Three requests for an H200 got no machine. Under an emulation of CUDA's placement rules, a shard with packed passes and forked coders trained six phones, and one step was within
0.5% of float32. That checks no kernel and no speed. Two likely limits on a real device are untested. The head correction runs on the host, between two copies. And each coder opens its
own CUDA context for its products, which takes turns with the passes.
