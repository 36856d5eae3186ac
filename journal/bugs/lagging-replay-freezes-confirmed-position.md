# Damaged data was not awaited for the commits that it had yet to replay

- **Found by** an independent tester (a model), as a gap in [an earlier fix](intact-disk-votes-as-empty.md). A reader's snapshot delayed the replay on the sole standby for 12 s. Then the primary returned with an old disk, and that standby with a corrupt `pg_control`. The third member was elected without a forced recovery, and lacked 377 of 526 confirmed commits.
- **Cause:** A standby recorded the primary's confirmed position only once it had replayed that far, but it confirms the WAL that it has flushed.
- **Fix:** It compares the position with the end of its flushed WAL.
- **Test:** `test_standby_with_a_lagging_replay_records_the_commits_that_it_has_flushed`. In the tester's script, the store now waits and `status` names the damaged member, in 3 of 3 runs on PostgreSQL 15 and 18. With the same reader and no damage, it resumed and lost none of 489 commits.
- **Cost:** None known.
