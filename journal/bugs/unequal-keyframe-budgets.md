# A shard with a lower keyframe budget admitted nothing

- **Found by** an independent tester (a model). The claims of fleet-limit-claims.md introduced it.
- **Symptom:** While one shard had 5 MB/s and the other 256 MB/s, as in a rolling change, 4 of 8 phones saved nothing in 60 s.
- **Cause:** A shard subtracted the other's claim, in bytes, from its own smaller budget.
- **Fix:** A lease states its shard's budget, and a claim on a larger budget counts as the same share.
- **Test:** `test_shard_with_a_lower_keyframe_budget_keeps_its_share`.
- **Cost:** One column. During a rolling change, the larger budget bounds the fleet.
