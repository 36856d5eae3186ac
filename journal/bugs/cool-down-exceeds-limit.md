# Cool-downs trained on more than 5% of the tokens

- **Found by** an independent tester (a model): 5.3 to 7.0% in small runs.
- **Cause:** Shards stopped admitting steps once they saw 5% acknowledged. The steps in flight were still saved, and a small run admits
  up to 5% of its planned tokens at once. Such a step could also commit just before the run drained, and lose its phone update.
- **Fix:** The ledger refuses a step that would exceed the limit with `run_paused`, and records that the cool-down is complete. It then
  saves only replays and phone updates. The cool-down's first step is always saved, so a run of fewer than 20 steps still has one.
- **Result:** With 8 phones on 2 shards, and `finish` after 90 steps, 4.4% instead of 34% (two runs each).
- **Rejected:** Shards cannot stop early enough, because the steps in flight at `admin finish` can already exceed the limit.
- **Tests:** The last three of `tests/aggregator/test_cool_down.py`.
- **Cost:** One column. The steps in flight at the end are computed in vain, as at a pause. In a cool-down, a commit takes one more
  round trip. In its last 2^22 tokens, commits are serial, and on PostgreSQL each follows two attempts that are rolled back.
