# Two fault tests on an overloaded machine

Found by one run of `make test-replicated-store`, which did not keep the members' logs.

## The final checks lost their connection

`test_primary_lost_during_a_commit` failed 40 s after its fault with "SSL connection has been closed unexpectedly". A killed or
demoted primary gives "unexpected eof" instead. A pause of the test's process for 3 s inside `read_status` gives the same message,
because the store ends a transaction that is idle for 2.5 s. So that is the inferred cause.

`finish_and_check` now reads the sealed run with the suite's timeout of 240 s, and passes with that pause. It does not retry,
which would hide a restart of the primary.

## Rerouting took 17 to 21 s

`test_phones_of_a_shard_without_the_store_are_acknowledged_by_another` allows 10 s. The shard's view expires after 4 s. A phone then
replays up to three saved steps whose replies it has missed, and only the receipt of a new step counts. The rest is thus processor time.

| Cores for the whole cluster | Runs | Seconds |
| --- | --- | --- |
| 4 | 20 | 5.5 to 6.9 |
| 2 | 6 | 7.0 to 7.9 |
| 1 | 4 | 11.8 to 13.7 |

The partitioned shard's share and claims cost little: a build that ignores them had a mean of 5.6 s instead of 5.9 s, in ten runs each.
Nothing was changed, so the test needs two cores.

Two runs on three shared cores of an overloaded machine took 17.6 and 18.6 s. Their eight phones were refused 3.8 to 4.6 s after the
partition, skipped the hint, had joined the other shard at 4.8 to 6.0 s, and had its first grant at 5.2 to 7.0 s. The remaining 5 to 12 s were the steps
themselves, since that shard then computed the pipelines of four phones at once.
