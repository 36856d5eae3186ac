# The leader scrubs the log, and packs its entries

## Problem

A commit reads only names, and a follower only new entries. So if every copy of an older object was lost, running aggregators kept acknowledging updates on a log
that `verify`, a backup or a cold start could no longer read. A first fix above the log read one recent entry a second, and covered neither older entries nor
snapshots or blobs. Separately, each entry stayed a file forever: 1.7 million a day at 20 a second.

## Options

| Option | Why not |
| --- | --- |
| The leader stops at any loss | Its successor has the state in memory or from a snapshot, and acknowledges until it finds the same loss. The finding has to be in the log. |
| Halt the run for good | A copy that returns, or a false alarm while repair moves an object between replicas, would need an operator |
| Write a snapshot, and continue | Makes a cold start work, but `verify` has lost history, and a lost sum is a lost update |
| Delete entries below a snapshot | `verify` needs them, and the loss of two snapshots would end the run |
| Rebuild a lost segment of histories from the log | It reads the whole log (7 GB for 50 million steps) for 128 KiB, and covers one kind of blob. A pack is no more durable than a segment. `admin restore` covers all kinds. |

**Chosen.** Packing needs the unpacked entries anyway, so every process keeps them, at most about 4 MiB. Then a lost entry is simply written again, and a lost
snapshot is due again. A pack is a live blob that is never removed, so backups, repair and the scrubber needed no rule for it. What memory cannot replace is committed
to `lost_names`. The ledger decides which names stop updates, because rounds continue without an old version or the momentum.

## What went wrong on the way

- **Deleting an entry can remove a fence.** A replica that was confirmed after a restart may hold an entry of the new epoch, and not its claim. If it then lags and that
  entry is deleted, the old leader completes a commit through it. This was found by reasoning, and `test_interleavings.py` loses an acknowledged record without the rule that a
  replica keeps listing its highest entry. The spin model has no deletion.
- The last packed entry stays, since the commit that publishes a pack may have it as its parent, and a missing parent means a rollback.
- Refusing updates with a retryable error made phones wait as in an outage. A fault test that expects `ledger_rollback` showed it. Renewals now fail too.
- A follower that took over after a rollback gave 7 receipts in the second before its scrubber found the latest version lost. A fault test showed it in one of two runs. A claimant now reads
  the tail's parent, and checks the rest before its first commit if that is lost. The figures below precede this change.
- Two tests had required a stop where the log now becomes whole again. They now require the same bytes back, and a cold start with every update.
- A snapshot that replaces a lost one at the same position would sort by its random suffix, perhaps before the lost one. The request therefore commits an entry.

## Checks

| Check | Result |
| --- | --- |
| The simulation with 3 replicas, seeds 1000 to 1299, and packs of 3, 8 or 20 entries | No violation in 5,621 disk faults, 1,467 takeovers, 2,758 packs and 1,194 reported losses |
| `store_faults --store replicas --small-limits --seed 7`, with packs of 50 entries | No violation in 65 faults and 2,084 receipts |
| `store_faults --store directory --scenarios 'loss-*-processes'` | After a rollback, an erasure or deleted last entries, no further receipt. After zeroed entries or blobs, the run continued from memory, and the check after a restart of all servers found every receipt. `verify` reported the lost old versions. |

The first attempt at that simulation ended in an error of its own final check, which did not expect a failed claim on a minority to depose its leader. The model that wrote the scrubber
also changed the loss scenarios to accept a run that continues whole, and [another has checked that](many-runs-faults.md#review-of-changed-fault-tests).

### Speed against 0.4.0

The method is that of [the ledger's entry](ledger-state-machine.md#commits-under-load), alternating three times. Keys of 0.4.0 are its steps times 1.25. Values are in the order of the runs.

| | 0.4.0 | With packs and scrubbing |
| --- | --- | --- |
| 0 ms, saturated: keys a second | 2,374, 2,579, 2,382 | 3,003, 3,168, 2,251 |
| 0 ms, 20 steps a second: p99, ms | 408, 402, 399 | 195, 219, 538 |
| 60 ms, saturated: keys a second | 2,393, 2,234, 2,200 | 2,902, 2,309, 2,578 |
| 60 ms, 20 steps a second: p99, ms | none | 620, then none |

The time limit of each series was too short, and cut off the last row in five of six. The host withheld 9, 27 and 133 processor-seconds from the new version's series, and 2, 10 and 19 from
the others. Saturated with 60 ms, two of three values are below [the earlier 2,837 to 3,143](commit-pipeline.md). This comparison cannot say whether the host or the scrubber caused that.

A third series compared d493643a, with groups of 20 steps a second for 12 s and saturation for 8 s, on another idle machine with 32 virtual cores.

| | 0.4.0 | d493643a |
| --- | --- | --- |
| 0 ms, saturated: keys a second | 658, 1,314, 902 | 2,184, 1,626, 1,610 |
| 0 ms, 20 steps a second: p99, ms | 937, 531, 414 | 416, 876, 644 |
| 60 ms, saturated: keys a second | 858, 1,094, 1,006 | 1,693, 1,318, 1,522 |
| 60 ms, 20 steps a second: p99, ms | 1,557, 1,518, 1,248 | 1,409, 717, 733 |

**This series misses both goals,** 3,000 keys a second and 500 ms. 0.4.0 reached only 40% of its earlier rate too, so the machine was slower; why is unknown.
The host withheld 80, 4 and 5 processor-seconds from 0.4.0, and 26, 40 and 18 from the other. The ratio of the median rates is 1.8, against 1.3 before.

### The leader's memory

It rose by 27 to 40 MB for each 10 million steps. The cause is the cache of histories, which holds those of all phones with a tail, and so grows with a history's length until it reaches its limit of 268 MB.
`ledger_size --phones 62500 --limit-divisor 16 --nights 10` is the same load at a sixteenth of the size. A night corresponds to 10 million steps. One run:

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The cache's peak, MB | 0 | 7 | 12 | 16 | 18 | 18 | 18 | 19 | 19 | 19 |
| The leader's peak, MB | 351 | 404 | 407 | 413 | 419 | 417 | 424 | 430 | 423 | 428 |

The cache is full in the fifth night, which is where the full-size measurement had ended. The later rise of 9 MB is hardly above the variation between nights, so a smaller growth is
not excluded. The names of segments and packs do grow, by about 4,400 and 600 for each 10 million steps, which is an estimated 2 MB. A smaller cache would only reach its limit sooner, so it stays.

A repeat at full size, with many runs in the code and with partial packs, ran once on one core of a host at load 65 to 150. The last two columns continue the same store.

| Steps, in millions | 10 | 20 | 30 | 40 | 50 | 60, with a cache of 64 MiB | 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The cache's peak, MB | 0 | 114 | 190 | 267 | 269 | 68 | 270 |
| The leader's peak, MB | 1,163 | 1,399 | 1,393 | 1,491 | 1,600 | 1,295 | 1,594 |

So the peak stops rising at 1.6 GB. The smaller cache saves 300 MB, but would hold the histories of 10,000 active phones only up to an estimated 150 steps each. Beyond that, each commit would read segments.

## Limits

A loss is noticed only when the scrubber reaches it: at 2 MiB a second, a pass over 10 GB takes 80 minutes. A failed read or a missing name shortens that to seconds. The rates
were chosen, not tuned. Packs still grow with the steps, by one object for 30,000 updates.

## Two overlapping faults still wait for all three replicas

Suppose that A is down, B has restarted, and only C is confirmed. A newer leader may have committed through A and B while C was cut off, and B's disk may be from before that.
B and C then show exactly what they would show had nothing happened. So no rule can continue safely without A, unless it trusts B's disk. The wait stays.
