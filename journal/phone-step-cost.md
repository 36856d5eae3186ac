# What a small step costs a phone

## Problem

In the run of 40,000 phones, 128 slow cores host 5,008 phone processes. At f48a332c they spent 140 ms on a step, everything included, and twice the speed needs about 60.
The load-test model is so small that its step shows every fixed cost of a real phone's.

Times are processor ms on a shared Intel Xeon. Its load changes them by up to a third, so only the totals of adjacent runs compare well.

## Where the time went

`splittune fleet` with 100 phones at once on three cores, mixed links, 1,336 steps, one run each. Wrappers summed each function's thread time, since py-spy overcounts the places where threads wake.

| ms a step | f48a332c, load 85 | Kernels, tokens, threads and heap, load 35 | Also the shared connection, the offers and the faster codec, load 39 |
| --- | --- | --- | --- |
| All | 101.6 | 96.1 | 50.1 |
| The step's codec | 42.9 | 47.8 (unchanged code) | 13.5 |
| Forward pass, head, backward pass | 12.7 | 10.4 | 8.3 |
| The database's commits, 4.1 a step | 6.6 | 5.1 | 4.2 |
| Requests, with their handshakes | 5.7 | 5.3 | 3.5 |
| Offers, with the phrase marks | 4.5 | 3.6 | 2.9 |
| A session's start and end, with the download | 7.4 | 6.2 | 5.4 |
| The rest: event loop, threads, adapters, references | 21.8 | 17.7 | 12.3 |

Most of the gain is the codec's. The other parts fell from 59 to 37 ms, of which some is the machine's load: the model's code is the same in the last two columns.

On the cluster, a step then took the phones' machines 51 to 82 ms at the peak (commit 644df249), and they were 43 to 69% busy. 90% of the first 5,000 phones had a receipt after 18 s, as at f48a332c.
One machine lost 29% of its time to other tenants, delivered about 40 steps a second, and ended 300 s after the others. A fleet's parts are fixed, so no other machine could take its phones.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Softmax and norms in kernels, head tiles of 256 rows (three alternating runs; the forward pass includes a faster attention plan) | 3.1, 4.5, 1.8 ms forward, head, backward | 2.3, 3.9, 1.5 |
| The same for pythia-14m | 12.4, 223, 9.9 | 10.4, 212, 9.2 |
| The same for distilgpt2 and pythia-1b in 16 bits, whose products dominate | 1.51 and 5.56 s | 1.49 and 5.46 s |
| One table of decoded tokens for a session, and no NumPy call for each message | 2.9 ms of marking | 1.8 |
| Requests reuse threads | 1.0 ms to start them | 0.4 |
| One thread for a download, not one for each TLS record | 47 ms a package | 39 |
| A stored reference lists no directory, which was quadratic in a phone's batches | 1.3 ms | 0.9 |
| An idle phone trims its heap only after 16 MB of growth | 721 page faults a step, 26.8 MB of private memory | 474, and 29.0 MB |
| `runs`, `describe`, the download and `join` share a connection | 1.8 ms of handshakes | 0.9 |
| No second offer at the end of a paced burst | 292 refusals | 174, with newer shards |

An update's receipt now shares the commit of the step that carried it, and a request starts its two watchers only after 2 s. Neither was timed alone.

A new process has its first receipt after a median of 0.23 and 0.19 processor seconds, against 0.31 and 0.35. That includes the first step, and the copying of the parent's pages.
It still syncs 52 times before then. `run_phone_session` with distilgpt2 and 200 messages took 4.7, 4.6 and 6.8 s, against 5.0, 4.8 and 7.2. A first call, with its download, took 3.8 to 4.1 s against 5.8 to 6.1.
Those figures include the codec's changes.

## Silent addresses

With a third of the shipped addresses silent, a download waited for an expected 0.5 timeouts of 3 s, and the first `join` drew again. Now the download races the TCP handshakes of up to six shards,
250 ms apart, and the `join` asks the shard that the link has reached. A static server is not raced, because a slow link would then load the shards.
Without a download on the same link, `train_phone` still pays one timeout in a phone's life. `run_phone_session` had only listed shards before too.

## One large phone on 3G

176 steps against idle shards with generous limits, one run each. The uplink alone needs 12 s.

| Variant | Seconds | Wire kB |
| --- | --- | --- |
| **8 steps in flight** | 31.3, 30.8 | 1,577, 1,574 |
| No admission on a step's request | 30.5 | 1,501 |
| 12 steps in flight | 25.8 | 1,785 |

The depth bounds the first epoch: a step holds its slot for three round trips and its upload, about 1.4 s. A depth of 12 costs 13% more bytes, probably because concurrent steps cannot predict from each other's rows,
so it was not kept. The second row was not repeated. The largest phone of the load test has 340 steps, or about 60 s alone on 3G (extrapolated).

## What did not pay

- **`SCHED_BATCH` for the fleet**, against preemptions inside the GIL: 33 and 42 processor seconds, against 39 and 35.
- **Committing a gradient only with the next step** would save a commit in four. Rejected on paper: a kill after the batch's next epoch would lose that gradient, since only the last step is replayed.
- **Committing a grant or a receipt later** would let versions decrease across a restart.
- **The shard's fused softmax** would save about 1 ms a step. It needs AVX-512, so no real phone would run it. Not built.

## What stands in the way

The model's roofline is about 3.5 ms a step at 65 GFLOP/s, with a head in every second step. It takes 5.8 in a loop, and 8.3 in a fleet, where each process finds the caches cold.
A commit needs five syncs in SQLite's rollback journal, which erasure on a full disk requires. No other item exceeds 3 ms: a step has 3.3 requests, 3.5 computations and 150 context switches, all in Python.
