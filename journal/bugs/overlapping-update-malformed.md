# A correct phone's update was refused as malformed

Found by the promise check's rehearsal in CI: one `forward` and one `backward` reply had `malformed` without a detail, which only the ledger sends.
That record was not kept, so the cause is inferred from the code, and then reproduced.

A session ends while its phone update of several steps is still on its way, as behind a paused shard or a store outage. The next session joins, sees
those steps as uncovered, and replays them. If the old update commits in between, each replay's update overlaps it in part. The ledger called that
`malformed`, which tells a client to stop after a few. A phone that is restored from a backup can cause the same. Nothing was lost or applied twice.

The same happened if the delayed request was a step, and a message of its batch was deleted in between: the phone's update had too few tokens.

Both refusals are now `step_conflict`. The promise check accepts that for an update only if the ledger shows one of the two causes, from another session.
An independent tester (a model) found that the check's first form also accepted an overlap within one session, and another that it accepted a wrong count for a step that `join` had listed.
`test_replay_that_a_delayed_update_overtakes_is_a_conflict` and `test_update_of_a_step_that_a_delayed_attempt_saved_with_more_text_is_a_conflict` show them.
The fix has no cost. Five rehearsals with four times as many killed and restored phones met neither case, so which one CI met is unknown.
