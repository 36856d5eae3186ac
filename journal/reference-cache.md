# Reference cache: eviction that survives cyclic scans

The [shared store of references](shared-references.md) has replaced this cache, its index and its benchmark.

## Problem
References can outgrow a shard's disk, and every epoch reads all of them once. With a budget of 40% of the
working set, at least 30% of later lookups had to hit, within the budget and with no step waiting for
eviction. Some phones never return, so a cache that never evicts fills with useless files.

## Eviction
Hit rates are from `benchmarks/reference_cache.py` (600 phones of lognormal size, 4 epochs, a later link 10%
of the first) or, where stated, from `test_cyclic_scan_hits_with_40_percent_of_the_working_set`.

| Option | Result |
| --- | --- |
| LRU | 0% hits, with phones in turn or interleaved. |
| Evict after a fixed absence | Not built. It is LRU whenever epochs are further apart than the timeout, and that period ranges from seconds to days. |
| Refuse when full; evict after twice the 90th percentile of the last 64 long absences | Failed the test with 600 s between steps and a restart: 29 hits of 240. |
| **Refuse when full; evict after twice the longest recent absence** | 36.5, 36.5, 34.1% with phones in turn; 37.5, 36.0, 33.6% interleaved. The disk ended at 97.5% of the budget. |

The percentile was a wrong guess. It was meant to ignore outliers, but the gaps between a slow phone's steps
also count as absences, and they displaced the few samples that described the epoch's period. The maximum has
the opposite fault: one phone that returns after a week protects vanished phones for two weeks. That costs
hits in proportion to the vanished phones, whereas a timeout that is too short costs all hits. The maximum
expires unless an absence of half its length recurs.

The period is unknown during the first epoch, so a slow first epoch behaves as FIFO and ends with the last
phones resident. The index therefore remembers when it last saw phones that it does not hold (at most
100,000). The first phone to return reveals the period before a resident phone has been displaced.

The period was not persisted at first (bug-reference-eviction.md). A restart estimated it from the spread of the directories' write times. That
underestimates it when the resident phones are a small share of a scan that visits phones in turn; the cost
is then at most the hits of one epoch. This case was reasoned, not measured.

References grow on each visit, so the hit rate declines by epoch: the last 3% of the budget absorbs the first
growth, and after that a reference that does not fit is dropped, which makes room for the others.

## Index
The file system already indexes a phone's batches, so the index has one byte count and one time per phone:
1.05 MB for 5,000 phones and 315,000 files. A lookup opens its file without consulting the index, which is
why a restart serves in 5 to 7 ms while the rebuild takes 2.2 to 2.5 s (warm page cache).

A write during the rebuild cannot know the total. Refusing all writes would break the chain of every active
batch, so 2% of the budget is kept free for them.

Eviction renames a phone's directory under its lock and deletes the files afterwards. Deleting under the lock
would stall the other phones that share that lock.

Plain files were chosen from an earlier comparison of disk use over live data after deleting half of the
entries: 1.03 for files, 2.15 for SQLite, 2.25 for LMDB and 3.57 for RocksDB.

## Write latency
The slowest write under eviction was 217, 228 and 85 ms in the first three runs, which looked like a wait for
eviction. A full garbage collection in that process took 159 ms, because torch is imported. With `gc.freeze()`
it was 38, 56 and 29 ms, on a machine with a load average near 30.

ext4 starts writeback when a rename replaces a file, so unlinking first might have been faster. With 300 KB
references the medians were 0.42 to 1.07 ms for the rename and 0.40 to 0.95 ms for unlinking first. The atomic
rename stays.
