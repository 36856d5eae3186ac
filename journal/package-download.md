# Serving the package beside the steps

## Problem
A shard's event loop does all of its TLS. When a run starts, thousands of phones ask for the package at once.

## Options
`python -m benchmarks.package.concurrent_downloads` with the arguments of [phone-package.md](../docs/embedding/phone-package.md), 5,000
clients, three runs against one shard on an idle 8-core machine. Without downloads a step took 0.13 s, and at most 0.21 s.

| | Median step, s | Slowest step, s | Shard's memory after the third run |
| --- | --- | --- | --- |
| A shared byte rate, one chunk in each loop iteration, 500 downloads, 503 for the rest | 0.21, 0.24, 0.25 | 4.3, 15.6, 20.5 | 1.69 GB |
| **+ paced accepts, and refused connections aborted after 2 s** | 0.22, 0.24, 0.25 | 0.60, 0.76, 0.72 | 1.09 GB |

Wrong guess: that encrypting the files would be the problem. It was the handshakes, also of the phones that are then refused.
uvloop runs all that are ready in one iteration, and a step needs many iterations.

A fixed interval of 2 ms between accepts still left the loop saturated, with slowest steps of 1.7 and 4.5 s on a busy machine. So after
a full burst the acceptor also sleeps for as long as the loop has computed. The price is that a phone's new training connection
waits in the same backlog. A fleet should fetch its package from a static server.

## Memory after a burst
The shard's resident set grew with each burst. Wrong guess: a leak through reference cycles of TLS connections. After each of
two bursts, `mallinfo2` showed 176 MB in use, against 175 MB before, and one live `SSLObject`. The other 591 MB of the heap
were free. `configure_allocator` disables glibc's automatic trimming, and a shard never called `malloc_trim` while serving.
The heap's size did not change after the first burst, so later bursts only touched further pages of it. Probably that is because
a connection writes only the start of its receive buffer, which has another address each time.

The listener now trims the heap when the connection count has fallen by half, and by at least 64. A periodic trim was not built,
because steps would incur page faults on the released pages under a steady load. Resident GB with `--messages 200`, one run each:

| | Start | Burst 1 | After | Burst 2 | After | Burst 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.52 | 0.81 | 0.81 | 0.96 | 0.96 | 1.04 |
| **Trim after a burst** | 0.52 | 0.79 | 0.55 | 0.77 | 0.57 | 0.77, and 0.84 while the clients stopped |

The 25 MB that each burst still adds were not traced. The slowest steps were 0.7 to 0.9 s before and 1.0 to 2.3 s after, but two
or three pythia-1b runs shared the 4 cores then, against one before, so these times are not comparable. Timed in a further run,
a trim took at most 53 ms, during which other threads cannot allocate.

## Downloads beside steps, and the reported bytes

    python -m benchmarks.package.concurrent_downloads --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-14m \
        --set codec.name=none --set samples.batch_token_count=128 --set phone.pipeline_depth=1 --set shard.worker_count=2

One shard on 8 cores and loopback, three alternating runs:

| Clients that start a download at once | Median step | Slowest step |
| --- | --- | --- |
| 0 | 0.12 to 0.13 s | 0.18 to 0.19 s |
| 5,000 | 0.22 to 0.25 s | 0.60 to 0.76 s |

The shard then sent about 20 MB/s. It accepts at most 500 connections a second, so a phone that opens a new training connection
during such a burst waits behind it. Serve a fleet's package from a static server.

Its resident memory rose from 0.52 GB to at most 0.84 GB during a burst.

`python -m benchmarks.package.new_phone` compares a new phone's reported bytes with the kernel's count, which for release 0.4.0 was 0.15% higher: the download's TLS and headers.
