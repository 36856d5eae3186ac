# Measurements of earlier code

The manual gives one current figure for each question. These are the runs that later ones replaced, with their methods, as the manual had them at b6116c56.
Figures without a release are from 0.3.0 or earlier, and a command is that of its time.

## Bytes and perplexity

The table has default settings, 3 epochs, users of very different sizes, and held-out users for perplexity. Bytes are a phone's mean in both
directions. "Uncompressed" is the same run with 16-bit weights and tensors (method and all runs).

| Model and text | All bytes, and uncompressed | Training traffic | Perplexity against uncompressed | Against tuned centralized PEFT |
| --- | --- | --- | --- | --- |
| distilgpt2, eight languages | 25 MB, 176 MB | 3.2 MB, 21x less | +0.3% (3 seeds) | +2.5% |
| distilgpt2, chat* | 24 MB, 149 MB | 2.1 MB, 20x less | +0.3% (2 seeds) | +1.6% |
| distilgpt2, a programmers' forum (0.4.0) | 24 MB, 153 MB | 2.1 MB, 22x less | +0.3% (2 seeds) | +0.7% (0.3.0, 1 seed) |
| pythia-1b, the forum* | 72 MB, 695 MB | 2.5 MB, 32x less | +0.9% (3 seeds) | -1.4% (untuned) |
| pythia-1b, eight languages (0.4.0) | 74 MB, 779 MB | 4.7 MB, 35x less | +1.2% (2 seeds) | +6.6%* (0.3.0, untuned) |

\* Measured with a coarser first activation and other differences from the defaults.
One further pythia-1b pair on the forum, with other noise targets, had +2.6% against uncompressed, and three with the defaults of 0.3.0 had +0.8%.
With those differences, distilgpt2 on the forum had +0.9% (3 seeds), and pythia-1b on eight languages -1.1% and +1.5%.

- Extrapolated to 40,000 phones with 500 full samples and 5 epochs, a pythia-1b phone of 0.4.0 transfers 119 MB instead of 5.9 GB. That uses the
  coarser coding of large runs, which costs pythia-14m 0.3% of perplexity (9 emulated pairs, standard error 0.3%).

## Accuracy

Releases up to 0.3.0 truncated long messages, and had other rules for the weight of an update. [accuracy-of-0.4.0.md](accuracy-of-0.4.0.md) has the runs of 0.4.0.
The centralized baseline of the larger models has one setting, and their pythia-1b is a copy with rounded weights. A run had about 3 to 8 AMD EPYC cores.

| Case | Difference from `default` |
| --- | --- |
| `unsteered` | Each phone comes once, in random order, and stays until it is done |
| `hint-high`, `hint-absent` | `planned_token_count` is ten times the truth, or absent |
| `harm-garbage`, `harm-flipped`, `harm-scaled` | One phone in 50 trains on random tokens, or multiplies its gradients by -1 or 100 |

Default settings, with `--seed 301 302 303 --set fleet.link=none --set cluster.evaluating_phones=0`:

| Model and corpus | Case | Perplexity by seed | Change, and loss reduction kept, against |
| --- | --- | --- | --- |
| distilgpt2, languages | none | 42.49, 42.47, 42.77 | centralized: +2.26%, 97.7% |
| distilgpt2, languages | default | 42.81, 42.81, 42.45 | none: +0.27%, 99.7%; centralized: +2.53%, 97.4% |
| distilgpt2, languages | unsteered-none, on `mixed` links | 44.55 | centralized: +7.00%, 92.9% |
| distilgpt2, languages | harm-scaled | 42.85 | default: +0.10%, 99.9% |
| distilgpt2, forum | default | 46.19 | centralized: +0.70%, 99.1% |

The unsteered and the harmed run also had evaluating phones. No run was compared with synchronous training.

With those options, one shard and its original weights, pythia-1b had 27.29, 27.30 and 27.23 with `none` on 80 users of forum, and 27.56, 27.50 and 27.41 by default (seeds 401 to 403):
+0.8%, with 98.8% kept. A repeat of the last run gave 27.52. One pair on another corpus, of ten languages, gave -1.5%.

### Other settings

The runs below had `first_epoch_noise_nats = 0.04`, [int8 logits](gradient-bias.md) in the head correction and 10% larger frames. distilgpt2 had 1.7 times the limit on
tokens in gradient passes. Links were `mixed`, except in pythia-1b's `none` runs.

| Model and corpus | `none` against centralized | `default` against `none` | Loss reduction kept | Pairs |
| --- | --- | --- | --- | --- |
| SmolLM2-135M, forum-small | -1.06% | -0.44% | 100.7% | 1 |
| distilgpt2, chat | +1.32% | +0.30% | 99.6% | 2 |
| distilgpt2, forum | +0.15% | +0.87% | 98.9% | 3 |
| pythia-1b, forum-small | -2.94% | +2.61% | 96.3% | 1 |
| pythia-1b, languages-small | +4.59% | | | |

On forum, with one seed each, `unsteered` ended 2.5% above centralized. Against `default`, `hint-high` had -0.5%, `hint-absent` and `harm-garbage` -0.2%, and `harm-flipped` +0.3%.

Three seeds span up to 0.7%, so a row with one seed is uncertain by about that much. A third chat pair, which only splittune itself evaluated, differed by 1.0%.

These unthrottled pythia-1b runs, of seeds 201 to 203, also had half the noise energy in the gradients and the final activation. Perplexities are splittune's own, and equal stock
PEFT's in the nine runs that left a record.

| Case | forum-small | languages-small |
| --- | --- | --- |
| none | 26.41, 26.65, 26.81 | 37.31, 35.68, unfinished |
| default | 26.79, 26.94, 26.84 | 36.89, 36.22, 36.44 |
| The codec alone | 26.69, 26.70 | |
| The package alone | 26.75, 26.80 | |

### Limits

With only a few active phones, as in languages-small, the server can [barely steer](pacing.md#the-order-of-steps-in-real-runs).
Emulations show two further limits:

- On 25,000 tokens, 8 epochs end up to 2.5% above the best number of epochs, and 16 up to 4.7%.
- With new phone state, each further run on the first run's own text ends about 3% worse than it began. New text improves the adapter, though not in every run.

### Faulty and unusual phones

Emulated runs of distilgpt2 with the default codec and package, on 55 phones of `languages` with 210,000 planned tokens. That is far smaller than the other runs on this page,
and no real run has confirmed them. Each group of added phones has 6% as many tokens. Each change is against the run of the same seed without them.

    python -m benchmarks.accuracy.update_weights --corpus languages --results runs.jsonl --case honest all-kinds minority ...

| Added phones | Their steps | Perplexity by seed | Change |
| --- | --- | --- | --- |
| None | | 60.29, 60.53, 60.53 | -0.02% (worst +0.42%) against 0.4.0 |
| None, unsteered | | 62.33 (seed 2) | -0.04% against 0.4.0. Three seeds with slightly earlier rules: -0.20% (worst +0.14%) |
| Four groups of three: "ok thanks", gradients times 100, random tokens, flipped gradients | Each group in a row, the first one first. The shard loses its references during each. | 60.60, 60.34, 60.74 | +0.18% (worst +0.51%) |
| One that repeats "ok thanks" | First, alone | 60.44, 61.01 | +0.32% (worst +0.79%) |
| Three with flipped gradients, or gradients times 100 | Spread | 60.14, 60.62 | -0.06% (worst +0.14%) |

With slightly earlier rules, three phones of any of these kinds, or with random letters, cost at most 0.15% when they came last. `benchmarks/results/update_weights.jsonl` has each run and its commit.

In 12 runs with one Arabic phone among 19 English ones (spread over the run, with 12 messages, last, unsteered or first), no update had a weight below 1. Arabic ended at 18.5 to 21.5, where the base model has 23.0,
except that a phone that trains first and leaves is mostly forgotten: 22.46.

## Traffic

### Where the bytes go

Bytes per token of the text, summed over the epochs, without row prediction:

| Payload | distilgpt2, `languages`, 3 epochs | pythia-1b, data-rich settings, 5 epochs | With `samples.batch_token_count = 4096` |
| --- | --- | --- | --- |
| Cut activation | 362 | 366 | 285 |
| Final hidden state | 3 | 5 | 4 |
| Head gradient | 171 | 151 | 110 |
| Cut gradient | 213 | 111 | 88 |
| Adapter gradient | 56 | 117 | 45 |
| Adapter sync | 52 | 175 | 76 |
| Audits, TLS, HTTP, retries | 31 | 45 | 48 |
| **Total** | **888** | **970** | **657** |
| Extrapolated to 500 full samples | | **50 MB** | **42 MB** |

16 bits would take 5.3 GB. The extrapolation assumes one adapter gradient and sync in 2.75 steps, or in every large step.
Each pythia-1b run had 8 phones of 32 full chat samples. Adapters that change more between epochs make the activation larger.

### Phones with little text

With distilgpt2 and 1,230 phones of about 10 chat messages, a phone's training traffic is 239 kB, **11 times less** than at 16 bits. Adapters are half of it.

### Method

```
B="python -m benchmarks.traffic --results runs.jsonl --set fleet.link=none --set package.quantize=false"
$B --corpus forum --seed 101 --codec none calibrated svd int-6-8-4-4 \
    aq-2-4-3-2-first-6-8 skip-0.1-0.03-0-0-int rank-16-64-64-32-first-10
python -m benchmarks.accuracy.corpora --data messages.jsonl --training-messages 12000 --output chat-12000
$B --corpus chat-12000 --seed 301 --set fleet.phones=1230 --set fleet.active_phones=24
python -m benchmarks.accuracy.emulated_pairs --results pairs.jsonl --corpus forum --seed $(seq 9) \
    --model EleutherAI/pythia-14m --set model.lora_rank=1 --set model.cut_block=1

printf "codec.calibrated.assumed_tokens_per_weight=2400\npackage.quantize=false" > fleet.toml
splittune simulate --data chat-8-phones.jsonl --model EleutherAI/pythia-1b --pack --epochs 5 \
    --seed 301 --shards 1 --config fleet.toml --output-dir run
python -m benchmarks.traffic.extrapolation run

python -m benchmarks.traffic.prediction --data messages.jsonl --set model.name=EleutherAI/pythia-1b \
    --set samples.pack=true --set training.epochs=5
python -m benchmarks.traffic.reference_job --corpus messages.jsonl forum/train.jsonl --output-dir job
```

Real runs count both directions at the phones' sockets, and emulations count frames. Each ran on AMD EPYC cores.

`forum` is the Slack corpus of Chatterjee et al. (MSR 2020), and chat The Self-dialogue Corpus (Fainberg et al. 2018). `languages` is from UMSAB (Barbieri et al. 2022).
`chat-8-phones.jsonl` has the first 4,096 tokens of 8 users.

## Speed

Machines are shared virtual AMD EPYC (Zen 5 unless stated), whose speed varies by a quarter. `MESSAGES.jsonl` is the Self-dialogue Corpus (Fainberg et al., 2018).

### Whole runs

    PYTHONPATH=CHECKOUT/src python benchmarks/speed/small_run.py --data TRAIN.jsonl --eval-data HELD_OUT.jsonl --seed 1

distilgpt2, 48 phones of eight languages on 4G, 2 epochs, 502,000 tokens. Alternating runs on 32 AVX2 cores, with warm caches and seeds 1 to 3:

| | Whole command, s | Training tokens/s | Processor ms a token | Held-out perplexity |
| --- | --- | --- | --- | --- |
| 0.5.0 | 233, 221, 221 | 3,002, 3,229, 3,165 | 8.3, 8.1, 8.1 | 53.5 to 53.9 |
| 0.4.0 | 240, 246, 237 | 2,764, 2,638, 2,841 | 9.2, 9.1, 8.9 | 53.3 to 53.7 |

Start-up takes 9 s, and the evaluation of 66,000 tokens 55 s. [Matrix products take most of the time](small-run.md). With empty
caches, `make demo` reaches its first step after 154 s on 4 of those cores.

With `python -m benchmarks.speed.throughput --corpus MESSAGES.jsonl`, one run each on 32 Zen 3 cores:

| Options | Tokens/s |
| --- | --- |
| `--users 96 --messages 99 --pack`, with `--link none`, `mixed`, `3g` | 3,038, 3,033, 3,067 |
| `--users 2500 --messages 3 --link none` | 2,122 |

With `--users 80 --pack`, the run has 404,000 tokens and unthrottled links. Stock PEFT uses float32, dropout and batches of 8. Tuned PEFT uses bfloat16
and no dropout. Both were timed on 12,000 tokens, alternately with splittune on 8 cores.

| splittune, tokens/s | Stock PEFT | Tuned PEFT |
| --- | --- | --- |
| 2,111, 2,210, 2,149 | 562, 512, 584 | 1,188, 1,154, 1,233 |

### Simulated phones

    python -m benchmarks.speed.simulation_memory --data MESSAGES.jsonl --model distilbert/distilgpt2 --epochs 2 --phones 32 --link none

With 2,500 messages on 32 cores and warm caches, in three runs of release 0.5.0, the first receipt came after 12 to 13 s. At the peak, the 32 phones and their
shared model took 2.9 to 3.3 GB, or 10 to 11 phones a GB, against 7.4 to 7.7 with release 0.4.0. The first phone started after 9 to 10 s, against 7. Between its computations, the median phone had about 30 MB of its own. The summary's
`phone_compute_seconds` counts one thread of each step.

### The 1B shape on 16 machines

One run of 11 minutes, set up as in deployment.md: 16 shards with 2 cores and 8 GB, two aggregators, TLS, the replicated store on
one-core machines, and 540 phones on `mixed` links. Phones took turns as directed, with 70 to 130 in a session at once. Every machine generated the same **random
weights** with `python -m benchmarks.speed.random_model`, so the run says nothing about accuracy or traffic. It had `package.quantize = false`, and
limits of 620,000 computing and 2 million admitted tokens. 94% of the steps were first visits. `verify` found no violation.

| | Tokens/s | Per shard core |
| --- | --- | --- |
| One shard with SQLite and 34 phones | 160 | 80 |
| 16 shards, after two minutes | 2,275 | 71 |
| 15 shards, in the two minutes after one machine was destroyed | 1,861 | 62 |

| Latency | |
| --- | --- |
| End of the gradient pass to the commit | Mean 0.83 s; within 1 s for 74% of 1,484 steps, and within 4 s for 99.3% |
| Grant to receipt | Median 44 s, p99 142 s. The shard computes for about 11 s of that. |
| Loss of a shard, for its 6 phones with a step in flight | A grant after 4 to 6 s, and a receipt after 21 to 57 s |

### Sizing a shard

| Topic | Fact |
| --- | --- |
| Memory | The shards above used nearly all of their 8 GB. Weights take twice as much in float32. |
| Threads | One core for each pass gives the most tokens per core. By default, a pass takes up to one for each 128 tokens while others would be idle. |
| Workers | Each running pass holds up to about 0.7 GB for pythia-1b. |
| Kernels | oneDNN's cache is limited to about 300 MB in each process. |
| Processes | Each worker is a child process, as is a coder for every second core. |
| bfloat16 | `auto` uses it where the processor has it (AVX512-BF16 or AMX). It is 1.6 to 2.4 times as fast as float32. Evaluation uses float32. |
| int8 | x86 shards use it for models that are at least 576 wide. pythia-1b's blocks are then 1.6 times as fast on Zen 5. |
| Head | Shards estimate its gradient from about 256 tokens a row, which halves its time and adds about 7% to the references. A `compute.precision` of `bfloat16` or `float32` disables both this and int8. |

### Reading data

`simulate` and `fleet` hold the text in about its own size of memory. With 20 million messages (1.6 GB), the first step
follows after 2 minutes, and each of the two processes peaks below 1.8 GB
(`splittune simulate --model EleutherAI/pythia-14m --codec none --active-phones 2`, 4 shared cores).

### A phone

    python -m benchmarks.phone.background_sessions --data MESSAGES.jsonl --messages 4393 --python PHONE_PYTHON \
        --set model.name=EleutherAI/pythia-1b --set samples.pack=true --set training.epochs=5 --set training.pace_phones=false

These figures are for `run_phone_session` in `splittune-phone`, with a package of 66 MB, on one Zen 5 core of a **heavily loaded** machine. Times are processor times, of one run each.
The run has one phone, so its coding is the finest and its references are the largest. The whole job ran as one session (`--speed 0.95 --first-session-seconds 4000 --max-session-seconds 4000`), against a **stand-in** shard of one block.

| pythia-1b phone | |
| --- | --- |
| Loading | 19 s at the first start, then 0.8 to 1.2 s |
| The whole job: 64,000 tokens, 5 epochs, every step with a backward pass | 18 minutes, with the download and the decoding |
| Peak resident memory | 284 MB in the job's first 92 of 315 steps |
| Peak storage | 254 MB of package and decoded files, and 179 MB of state: 433 MB. With the references of a large run, about 350 MB (**extrapolated**). |
| 600 messages against a real shard, in sessions that end with SIGKILL, at under a quarter of a core | All 50 steps in 10 sessions of 3 s to 10 minutes. 3 steps lost their phone update. A commit held its lock at 0.6% of the suspensions. |

Without 8-bit products (see
`compute.precision`), the blocks and the head take about three times as long. Their rounding adds 0.0001 nats a token to the
loss of pythia-1b, by the codec's estimate, and 0.001 for distilgpt2. The full distribution takes about 110 MB more, for numba.

## Capacity

### Growth

    python -m benchmarks.scale.growth DIRECTORY --phones 1000000 --steps 6700000 --former-shards 60000

Each size ran once, on one core of a fully loaded AMD EPYC (Zen 5). The steps have zero gradients, and the phones no history files. A request's processor time includes its client's and the store's.

| Phones, steps, former shards | Renewal, ms | Enrolment, ms | `join`, ms | The same with its history, ms | Commit, ms | `verify`, s |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000; 670,000; 6,000 | 3.0 | 4.6 | 4.9 | 5.1 | 10.3 | 8.7 |
| Ten times as many | 3.1 | 4.6 | 4.7 | 6.1 | 12.0 | 101 |

A shard's start still reads every revocation and withdrawal. The largest fleet that has trained had 84 shards. [500 stand-ins with timers](three-zones.md#500-shards) got their receipts within 192 ms at p99 (one run, without faults).

### 40,000 phones

One run with default limits, TLS and the replicated store. Every active phone is a process that downloads the package from the shards, and trains 2 epochs.

![The run over time](../benchmarks/results/scale_40000_phones.png)

| [Measurement](../benchmarks/results/scale_40000_phones.json) | Result |
| --- | --- |
| Phones | 40,000, with 5,008 at once. 39,235 finished, and the rest left for good by design. |
| Acknowledged | 675,778 steps and 652 million tokens, in 14.8 minutes |
| Rounds | 6,782 of the shard stream, and 2,133 of the phone stream |
| Traffic | 26 GB of downloads; 5.7 GB up and 2.4 GB down for training |
| Later-epoch steps that found their reference | 97.3% |
| A shard's memory | At most 870 MiB |
| `splittune verify`, all histories | No violation, in 118 s |

In the middle 90% of the steps, it trained 787,000 tokens/s on 64 shards, with a step latency of 1.4 s at p50 and 6.9 s at p99. Four machines were destroyed
meanwhile. Its store was PostgreSQL, and [the journal](scale.md#the-full-run) has its recovery times.

### Method

The machines are AMD EPYC (Zen 5) virtual machines. Their speed varies by up to a factor of 2, and their network is a tunnel
that uses their own cores.

| Role | Machines |
| --- | --- |
| 64 shards | 16 of 5 cores, one of them left to the tunnel |
| Store | 3 of 8 cores |
| 4 aggregators | 4 of 3 cores |
| Phones | 16 of 8 cores |

The model is so small that the run says nothing about accuracy. The text is The Self-dialogue Corpus (Fainberg et al. 2018), repeated.

```
python -m benchmarks.scale.load_test_model --text messages.jsonl --output-dir model \
    --hidden-size 32 --blocks 3 --vocabulary-size 2048 --steps 400

splittune init run --model "$PWD/model" --epochs 2 --store STORE_URL --config load.toml \
    --planned-tokens 680000000 --shard-url URL...
splittune aggregator run
taskset -c CORE splittune shard run --url URL --id ID --state-dir ID --config load.toml
tail -n 30000 messages.jsonl > evaluation.jsonl
splittune fleet run/enrolment.json --data messages.jsonl --eval-data evaluation.jsonl --state-dir phones \
    --config load.toml --part INDEX/16 --phones 40000 --active-phones 313 --link mixed

splittune admin run pause && splittune admin run finish         # then collect the state directories in run/records
splittune verify run
python -m benchmarks.scale.summary run/records --output run.json \
    --lost-shards ID... --store-loss --aggregator-loss UNIX_TIME...
python -m benchmarks.scale.plot run.json run.png
```

```toml
# load.toml
seed = 201
compute = { precision = "float32", threads_per_step = 1 }

[fleet]
mean_messages_per_phone = 500   # log-normal
arrivals = "unsteered"          # a sleeping phone stays active
dropout_fraction = 0.1
abandon_fraction = 0.2
start_time = 1800000000.0       # a minute ahead
```

### Overload

One shard with one worker, on 4 cores of a busy AMD EPYC (Zen 5) that also run the phones and SQLite. The same 80 phones train
without pacing: 8 at a time, and then all from the same second. Rates and latencies cover
the time until half of them have finished.

```
python -m benchmarks.scale.overload --model MODEL --data messages.jsonl --output-dir overload --active-phones 8 80
```

| Tokens/s with 8 | With 80 | p99 latency with 80 | Refused share of the uplink | Shard's MiB after each quarter |
| --- | --- | --- | --- | --- |
| 10,083 | 8,945 (89%) | 11.4 s | 0.55% | 561, 567, 567, 572 |
| 10,501 | 9,395 (89%) | 11.6 s | 0.66% | 567, 585, 574, 580 |
| 12,109 | 11,057 (91%) | 9.1 s | 0.56% | 580, 591, 571, 573 |

Every phone finished, and every refusal had a hint ([results](../benchmarks/results/scale_overload.jsonl)).

### Planning a 1B deployment

**Every result in this section is extrapolated.** The plan is for pythia-1b, 40,000 phones with 500 samples each, 5,000 of them
active, and 5 epochs. No real phone was measured.

The inputs are the package's size, the bytes of a token in full samples,
a CPU shard's speed and the commit path's rate with timers in place of the passes.
A reference is assumed to take 1,000 bytes a token, and the ledger 700 bytes a step.

| Extrapolated | Typed messages, 15 tokens | Full samples, 128 tokens |
| --- | --- | --- |
| Tokens of the run | 1.5 billion | 12.8 billion |
| Training traffic of one phone, without row prediction | At least 6 MB | 50 MB |
| All bytes of one phone | At least 81 MB | 125 MB |
| The same with `--codec none` | 1.2 GB | 5.9 GB |
| Downloads, and training traffic, of the whole run | 3 TB and 0.2 TB | 3 TB and 2 TB |
| References of 5,000 phones, or of all if they finish together | 0.04 TB or 0.3 TB | 0.3 TB or 2.6 TB |
| The ledger's rows | 1 GB | 9 GB |
| Default `computing_token_count` | 620,000 | 1,800,000 |
| Hours on 1,024 CPU cores (73,000 tokens/s) | 5.7 | 49 |
| `compute.threads_per_step` that fits those cores into that limit | 2 | 1 |
| Hours if only the commit path limits the run | 0.2 | 1.5 |

More threads per step lower the tokens per core, so the CPU hours are a lower bound. The limit reaches its value once half of the
phones have joined, if `--planned-tokens` is given, and otherwise once all have.

| Resource | Extrapolated need at 73,000 tokens/s | Setting |
| --- | --- | --- |
| Package | 5,000 phones that start together fetch 0.34 TB. Serve it from a CDN. | `init --package-url` |
| Phones' traffic | 67 Mbit/s up and 23 Mbit/s down | `shard.keyframe_bytes_per_second` |
| Store writes | About 40 MB/s of log on each member | `store.write_budget_bytes_per_second` |
| Store of references | Up to 0.3 TB, or 2.6 TB with full samples | `store.reference_url` |

## Faults

### Gaps between receipts

    python -m benchmarks.scale.ledger_load --store replicated --shards 8 --shape pythia-1b \
        --steps-per-second 3 --seconds 14 --fault kill

| The leader is | Longest gap between two receipts, in three runs |
| --- | --- |
| Killed | 1.3 to 1.9 s |
| Paused | 2.8 to 3.6 s |
| Paused, with 64 shards of the pythia-14m shape at one step a second | 4.2 and 4.5 s; [one run did not end](leader-election.md#64-shards-did-not-recover) |

Vectors are real, and timers stand in for the passes. All processes shared 6 cores of a fully loaded AMD EPYC (Zen 5). Every run that ended passed `verify`.

### Store campaigns

    python -m benchmarks.promises.store_faults /var/tmp/faults --store replicas --faults 300 --seed 3
    python -m benchmarks.promises.store_faults /var/tmp/losses --store s3 --scenarios 'loss-*' control backups

Real aggregators and a store of any kind serve recording clients in two runs, under a light load, through kills, pauses, partitions, power losses, and full or
damaged disks. The record is then compared with the ledger. `control` rolls back every copy without a watermark, and requires that comparison to fail.
The command needs root, `nft` and loop devices.

On 3 cores of a fully loaded machine, nothing was lost or repeated in 522 faults of `splittune store`, and 61 each of MinIO and PostgreSQL. A leader's failure alone
stopped receipts for at most 4.5 s, and overlapping faults for up to 17 s after their end. [Those runs](many-runs-faults.md) precede the partial packs, with which [24 of 24 losses of every copy](commit-log-histories.md#checks-on-real-processes) passed.

### The independent check

    python -m benchmarks.promises.rehearsal /var/tmp/check --model MODEL_DIRECTORY --seed 1
    python -m benchmarks.promises.check /var/tmp/check/records --self-test

Unlike `verify`, this check shares no code with the product. Its keyboards call the public API with changing text, and record
every request and reply below TLS. It reads the store by SQL, and files as bytes. Its 37 seeded
episodes have up to four faults: kills, pauses, power losses, partitions, old and empty disks on every role, hung
PostgreSQL servers, and `admin` commands. Finally, three old store disks must halt the run.

The 51 checks cover this page, failover, withdrawal, erasure, histories and the phrase key. One that compares
nothing fails, and `--self-test` plants a violation of each. The rehearsal takes 15 minutes on one machine. On several, run
`benchmarks.promises.machine` on each, and inject power losses and partitions externally.

With release 0.3.0 and its checks, all hold in a rehearsal with pythia-14m on 12 AMD EPYC cores (16,209 updates). On thirteen machines, with 96 phones at once,
49 hold without the [fixes for the other two](independent-check.md#two-failed-checks).
There, receipts stop for at most 11 s after a single fault, and 14 s after several.
