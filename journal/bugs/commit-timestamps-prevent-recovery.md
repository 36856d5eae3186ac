# A crash soon after an upgrade left intact disks unable to start

- **Found by** an independent tester (a model), as a regression of [another fix](savepoints-look-like-zeroed-block.md). Two members were killed 30 s after the first upgraded member's promotion. Neither started again, and a forced recovery lost 3,854 of 4,100 commits.
- **Cause:** That promotion turned `track_commit_timestamp` on in every member's `pg_control`. A crash recovery from an earlier checkpoint then records timestamps for transactions whose pages the WAL never creates, and fails on the short file.
- **Fix:** The setting never changes. A new store has it from its creation, and each server starts with the value in its `pg_control`, whatever `local.conf` says.
- **Rejected:** Extending the files before each start would not help the members that still run the earlier release.
- **Test:** `test_store_without_commit_timestamps_never_turns_them_on`. The tester's script lost 0 of 3,696 commits.
- **Cost:** Stores of earlier releases keep the bug with open savepoints, which stops commits but loses none.
