# A leader that lacks one run's model resigns to a follower that no shard reaches

**Open.** A model as tester found it in the fix 83d2de3b, which makes such a leader hand over its role.

**How it showed.** Aggregator A cannot load a second run's model, and B is cut off from the shards. The healthy first run had gaps of 16 and 36 s between receipts, with 10 or 11 resignations in 45 s (2 of 2).
With the model on both, the longest gap was 0.9 s. Nothing was lost.

**Cause.** `_renew_aggregator` in `aggregator/leadership.py` resigns at B's first report, whether or not a shard reaches B. B is then replaced, and A resigns again.

**Not tried.** Resign only for a follower that shards reach, or with a backoff. The earlier fix stays, since without it one fault stops a run's rounds for good, and this needs two. There is no test yet.
