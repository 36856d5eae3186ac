# A leader that lacks one run's model resigned to a follower that no shard reaches

A model as tester found it in the fix 83d2de3b, which makes such a leader hand over its role.

**How it showed.** Aggregator A cannot load a second run's model, and B is cut off from the shards. The healthy first run had gaps of 16 and 36 s between receipts, with 10 or 11 resignations in 45 s (2 of 2).
With the model on both, the longest gap was 0.9 s. Nothing was lost.

**Cause.** The leader resigned at B's first report, whether or not a shard reached B. B was then replaced, and A resigned again.

**Fix.** Each shard pings one follower a second, in rotation. A follower reports its last request from a shard. The leader gives way only if that was in the last 2 s and after its own election,
or if it has no shard. The pings also open the connections that the next election needs. They cost a handover up to one rotation.

| The tester's script, once each | Resignations | Longest gap | Receipts in 45 s |
| --- | --- | --- | --- |
| f48a332c | 10 | 20.8 s | 80 |
| With the fix | 1, the first handover | 0.7 s | 1,732 |

The phones needed four times the text. With the script's own, they finished 16 and 21 s before its end, which it counted as a gap. I first took that for a second cause.

| Rejected | Reason |
| --- | --- |
| A backoff between resignations | Each attempt stops all runs for a resignation and two elections. |
| The report without the pings | A small fleet sends a follower nothing, so the leader would never give way. |

**Test.** `aggregator/test_isolated_leader.py::test_leader_that_cannot_load_a_run_gives_way_only_once_a_shard_reaches_the_follower`
