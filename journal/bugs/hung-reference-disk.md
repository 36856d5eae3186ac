# A hung reference disk stalled a shard's phones (K65)

Found by an independent tester (a model): with one shard's disk frozen, 6 of 8 phones saved no step for 45 s, while
the shard kept its lease and showed no load.

**Cause.** A step awaited its reference's read and write without a timeout, on the executor that also weighs
updates. The lease's renewal and the metrics awaited that disk too.

**Fix.** `ReferenceStorage` has 32 queues of one thread each. A call is awaited for 5 s. While it is overdue, its
queue's phones send keyframes. A phone's calls stay in order, so a deletion is never overtaken by a late write.

**Tests.** `test_phones_train_with_keyframes_while_the_reference_disk_hangs`, `test_reference_storage.py`.

**Cost.** A call may wait for another phone's in its queue. A read slower than 5 s costs a keyframe.

`/metrics` no longer waits for the log on that disk, and a drained shard releases its lease and exits without it
(`test_shard_with_a_hung_metrics_file_serves_current_metrics_and_drains`).
