# A round with a few GB of sums never committed

**Found by** two independent testers (models). With pythia-1b's adapter sizes on PostgreSQL, a private run, or a run after an
outage of all aggregators, retried one round for ever and never sealed.

**Cause.** The round's transaction deleted all of its sums, at 0.3 to 1.3 GB/s in the testers' runs, under a 5 s deadline.

**Fix.** A round with over 64 MiB of sums only changes their rows' `run_id`, which does not touch the sums. The aggregator then
deletes them in transactions of 64 MiB: before its next round, after a takeover and before the seal. The round keeps its size and
draws its noise once. The schema is unchanged.

**Arithmetic.** A private round of 40,000 phones has up to 9,600 sums of 3.7 MB, or 35 GB. Its transaction now updates 9,600 small
rows (at most 20,000). Each deletion takes 0.05 to 0.22 s at the rates above.

**Cost**, extrapolated: that aggregator commits no round during those deletions, 27 to 120 s for 35 GB.

**Not changed.** SQLite still deletes in the round's transaction, and other writers wait for it.

**Test.** `tests/aggregator/test_large_rounds.py`.
