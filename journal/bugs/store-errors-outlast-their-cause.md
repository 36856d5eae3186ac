# Three faults outlasted their cause

Found by a model's review of 72c04c1f.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two full disks, failed snapshots filled the third, and repair then filled the freed space again | A snapshot was retried four times a second under a new name, and its parts stayed until two others succeeded | It is retried after 10 s, and the collector deletes this leader's failed attempts | `test_failed_snapshot_is_deleted_and_not_repeated_at_once` |
| With as many shards as PostgreSQL allowed connections, a restarted aggregator never got one | Each searching shard kept its connection until it found a leader | A search of over 5 s connects for each read | `test_long_search_for_a_leader_does_not_keep_the_store_open` |
| After the leader's clock was set back by an hour, `finish` did not seal the run | The end of the wait for phones was a wall-clock time | It moves back with the clock | `test_clock_that_steps_back_does_not_lengthen_the_wait` |

Deleting all parts without a manifest lost: a recovery writes its snapshot while an aggregator already leads.

With a limit of 8 connections, which equals the leader's own pool, the aggregator is now elected but the shards then get none, and no step follows. With 10 connections and 10 shards, steps resumed 11.6 s after the kill.
