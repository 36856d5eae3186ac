# `verify` blamed healthy runs, and missed lost objects

**Found by** a model's review of 72c04c1f, and the second row by a model as tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Exit 1 during training on a slow store: an unclaimed group "has no updates" | The groups came from the leader's memory, and the updates from the committed entries | The groups come from the committed entries too |
| Exit 1 with lost updates while phones began the next run | A phone writes that run's history at the same path, which was classified first and read later | The reading ends at a first run ID or phone ID that is not the expected one |
| Exit 2 for a lost page of rounds or a lost pack, and 0 for a lost momentum or file | Each kind of blob had its own check, or none | One check reads every blob of the run, and any other loss is a violation too |
| Exit 0 for a saved attempt that the phone had offered but never sent | The MAC in an attempt's ID proves only the offer, and a missing `commit` event may have been lost | A session's `exit` event lists such attempts |

**Rejected.** A confirming request to the leader after the peek: after a failover between the two, the group never commits. Inferring "never sent" from a `grant` without a
`commit`: a history may lose any line, so only a positive statement is evidence.

**Open.** A session that is killed, or ends in an error, writes no `exit`. Its history equals that of a phone which sent the step and lost its last lines, so no check of
the history can tell them apart. That needs a proof in the step's last request, and a column for it in the ledger.

**Cost.** `verify` reads each blob once more, and the package's files. An `exit` event grows by 19 bytes for each refused attempt.

**Tests.** `test_group_whose_commit_is_in_progress_is_no_violation`, `test_history_that_is_replaced_during_the_check_passes`, `test_loss_of_any_blob_or_pack_is_a_violation`,
and `test_update_that_was_offered_but_never_sent_is_caught`, whose second case is expected to fail.
