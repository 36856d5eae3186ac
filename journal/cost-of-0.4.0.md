# What the fixes of 0.4.0 cost

## At 319ce1a

fbc4e7c and 319ce1a ran alternately on an otherwise idle machine with 32 AMD EPYC cores, with seeds 701 to 703. The job is
`python -m benchmarks.accuracy --case default`: distilgpt2 on 80 users of the forum corpus, with mixed links and SQLite.
The outages are from `python -m benchmarks.promises.store_failover --faults kill pause --repeats 1`.

| | fbc4e7c | 319ce1a |
| --- | --- | --- |
| Training, s | 241, 132, 140 | 248, 146, 156 |
| CPU time of the job and the failovers, s | 4,077, 3,593, 3,463 | 3,995, 3,837, 3,867 |
| Trained tokens | 400,644 | 427,485 |
| Training traffic of a phone, MB | 1.20, 1.15, 1.21 | 1.25, 1.23, 1.28 |
| Its download, MB | 21.4 | 21.4 |
| Stock PEFT's perplexity | 54.26, 54.30, 53.46 | 53.79, 53.55, 52.99 |
| The base model's perplexity | 99.97 | 95.72 |
| Outage after a killed primary, s | 0.5, 0.5, 0.5 | 0.9, 0.9, 0.9 |
| Outage after a paused primary, s | 5.2, 5.4, 5.4 | 7.3, 7.3, 7.4 |

Training takes 3% to 11% longer and 4% to 7% more traffic, for 6.7% more tokens, since long messages are no longer truncated.
The evaluation also covers 12% more tokens, so the perplexities are not comparable. On its own tokens, fbc4e7c lowers the base model's by 46%, and 319ce1a by 44%.

## At 449efbb

An independent tester (a model) ran fbc4e7c and 449efbb alternately, on 8 cores of a shared machine with a load of 14 to 41.
The job is a default `simulate --link 4g` on 24 users of the forum corpus, with seeds 1 to 3. The outages are from
`python -m benchmarks.promises.store_failover --faults kill pause`. Larger tables make them longer, which was not measured.

| | fbc4e7c | 449efbb |
| --- | --- | --- |
| Duration, s | 48, 48, 51 | 51, 49, 50 |
| All bytes of a phone, MB | 22.1 each | 22.1 each |
| Its training traffic, kB | 615, 604, 614 | 634, 636, 623, for 3.6% more tokens |
| Perplexity | 60.90, 60.72, 60.09 | 58.71, 58.56, 58.58 |
| The base model's perplexity | 95.75 | 87.87 |
| Outage after a killed primary, s | 0.5, 0.5, 0.6 | 0.8, 0.9, 0.8 |
| Outage after a paused primary, s | 5.4, 5.3, 5.2 | 7.3, 7.3, 7.3 |

The perplexities are not comparable, since the evaluation now covers all of a long message.

One pair of distilgpt2 runs at 449efbb had 70 users, mixed links and the replicated store. With a repetitive phone first, short and
killed sessions, and two new primaries lost with their disks, no receipt or phone update was missing. Stock PEFT's perplexity was
52.40, against 52.73 without them. That run took 610 s and 206 MB of training traffic, against about 280 s and 110 MB.
