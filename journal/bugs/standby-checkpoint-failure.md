# A standby that could not write a checkpoint was never cloned

- **Found by** an independent tester (a model). The comparison of bug-zeroed-block-spreads.md introduced it.
- **Symptom:** After a relation file was deleted under a running standby and the primary failed, the store kept 2 copies for the 120 s that it was watched, in 3 of 3 runs.
- **Cause:** The comparison retried the standby's failing `CHECKPOINT` without end.
- **Fix:** That failure counts as damage of the standby, which sets its data aside and clones the primary.
- **Rejected:** A restart of the server would not repair a directory that only a checkpoint reads.
- **Test:** `test_standby_that_cannot_write_a_checkpoint_is_cloned`.
- **Cost:** A transient failure of that checkpoint also costs a clone.
