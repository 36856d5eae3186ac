# What the fixes of 0.4.0 cost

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
