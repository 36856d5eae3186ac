# A restarted shard's first step exceeded the fleet's limit on tokens

- **Found by** the rehearsal of the promise check, once, on a loaded machine.
- **Symptom:** 2,128 tokens were admitted under a limit of 2,000: 1,870 on one shard, and a step of 258 on one that had just restarted.
- **Cause,** from the record and the code: an idle shard's share was 5%, or 100 tokens, and a step above a whole share runs alone.
- **Fix:** If the limit has room for the largest step on every shard, each share is at least that large.
- **Test:** `test_share_of_an_idle_shard_holds_one_step`.
- **Cost:** In a small run, shares follow the load less closely. The time was not measured.
