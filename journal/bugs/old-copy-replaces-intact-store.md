# The leader of an old copy replaces the history of a store that returns

**Fixed.** [A later change](../commit-log-histories.md) closed the two cases under "Open".

An operator mounts an old copy of the store by mistake, and the aggregators elect a leader on it. Its epoch is then higher than any in the intact store, unless that has had as many elections since the copy.
If the intact store was put back while that leader ran, the leader found its last entry missing, and wrote it again. So did the scrubber, for all unpacked entries. Readers take the highest epoch, so
they then saw the old history, and the collector later deleted the intact one's blobs. Watermarks halted the deployment, so nothing wrong was acknowledged, but the steps after the copy were gone.

I found it when a test of mine swapped the two directories under a running aggregator.

## Cause

Readers gave an epoch authority by its name alone. What justifies that authority is the takeover, in which the claimant read the tail *of that store*. A PUT has no condition, so no check by the writer can keep its
first write out of a replaced store. The readers have to decide.

## Options

| Option | Why not, or why |
| --- | --- |
| A process that knows the store to be old commits nothing | The leader may learn it only from a shard, after its first entry. The halt is itself an entry, and `status`, `verify` and `recover` read it there. |
| Entry i + 2 of an epoch that the chain leaves at i proves a fork | It misses an intact store that is one entry ahead, as in the original test: a deposed leader leaves the same names. It does not say which history is right, and recoveries leave such entries on purpose. |
| Ignore every epoch without a claim | Exact, but the loss of one small file would then discard a whole epoch, and the collector would delete its blobs. |
| **Ignore an epoch without a claim, if it has at most two entries and did not begin after the store's last one** | Chosen. A claim is written once, before the tail is read, and is never written again, so it is in exactly the store whose tail the epoch continues. |

The bound of two holds because every repeated write now checks the epoch first: the scrubber's, a claimant's, and the next commit. One entry is the leader's in flight, and the other is a claimant's copy of the tail. A single store
no longer gets that copy, since the tail was just read from it. Within the log's fault model no epoch is foreign, because a claim reaches a majority before its first entry is written, so the spin model is unchanged.

Snapshots and packs needed the same filter: a foreign manifest is the newest, and a foreign pack passes for one of a later epoch. Backups had no claims, and now get two.

A process whose chain contains the store's last entry still writes its lost entries again. That store has only lost a suffix, and a refusal would halt a deployment that can heal.

A real run showed a case that I had missed: between two mounts the store is empty, the scrubber starts to write every entry again, and one of them reaches the intact store. If that is the last one, the next commit finds its
parent. So nothing is written again to a store without entries.

The cost is one GET in a takeover, in a search for the leader, and before a deletion. A commit and a follower's poll have none.

## Tests

The intact store returns before and after each PUT of two successive leaders on one store, and at every fifth such point on three replicas. Nine mutations each remove one check. A sweep that included the GETs and LISTs
passed as well, but took 37 s. It missed three of the mutations, since another check stopped the leader first, so five now have their own sequences.

## Open

- **A DELETE in flight** reaches the intact store. It names only objects of the old copy that its history has given up, so the damage is limited to those that both stores had. The leader of a halted deployment
  deletes nothing, which leaves the case in which no watermark has reached it for two collection passes. Closing it needs a conditional DELETE, or a store identity in each request.
- **Replicas that return one at a time** get the old copy's claims by repair, also with no aggregator running. The higher epoch then hides the intact history. While the deployment is halted nothing is deleted, but no command
  selects the other history. Choosing the lower epoch automatically would let one forgotten disk roll back weeks of training, so it should be an option of `recover`, guided by a watermark.
