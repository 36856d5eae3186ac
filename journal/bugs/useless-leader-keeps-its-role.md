# A leader that committed no rounds kept its role, and one that worked lost it

Found by a model's review of 72c04c1f.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A leader whose uploads all timed out never resigned | Each failed attempt counted as progress | The failed attempts' time adds up to the stall. The pauses between them do not, since a full disk fails at once on every aggregator. | A leader with a follower also resigns once the whole store has hung for 10 s |
| A leader that resigned over a hung round never followed again | It waited for that thread without a limit | It abandons the thread after 5 s. The ledger refuses an outdated round. | The thread stays |
| Two idle aggregators that reached the store, but not each other, took turns every 2 to 3 s. With a dead shard, no step was admitted. | Only a reply or a new entry showed a follower that the leader worked | A leader that another has deposed before writes an empty entry twice a second, while shards reach it and no follower does | Those entries, until a follower returns |
| All shards exited if the leader failed while PostgreSQL had no synchronous standby | Each search opens the store anew, and a new connection takes that for a wrong setting | It is an outage once the client has had a leader | |
| A leader that could not load a run's model kept its role, although a follower had loaded it (found by a model as tester) | Failed runs did not count as stalled | A follower reports its loaded runs. The leader resigns if that covers all unfinished ones, and then waits 3 s, so that it does not elect itself. | One failover |
| A drained shard that was cut off for longer than its lease served again (found by a model as tester) | Only the lease held the order | The leader remembers it for that process. Its successor does not. | |
| `recover` over a slow path kept losing the log to an aggregator | A command's claim had a fixed time for its first entry | That time doubles for each deposed command, up to 28 s | After killed commands, a takeover waits that long |
| A run was sealed without its cool-down while its only shard was down (found by a model as tester) | Only the leader's own outages suspended the timeouts | So does the expiry of the last lease while phones wait, for up to 5 minutes. Shards that stop by themselves, or a failover meanwhile, cause no wait, since shards also scale to zero. | If no shard returns, the seal is up to 10 minutes later |

Heartbeats from every leader lost: they would cost an idle bucket 170,000 writes a day, and protect a leader that no shard reaches. They would also have halted every backup, before [watermarks ignored such entries](watermark-halts-intact-store.md).

## Open

If the leader and a shard die together, the new leader grants no share until that shard's restarted lease expires, which takes 5 s. A shorter inherited lease would expire the living shards of a large fleet while they reconnect. It was not tried.

Tests: `tests/aggregator/test_useless_leader.py`, with an expected failure for the open case, and `test_recovery_ends_beside_a_running_aggregator`.
